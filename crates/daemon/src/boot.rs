//! One boot of the node, with the callers that wait for its news.

use std::collections::HashMap;

use rille_claims::TaskView;
use rille_core::{CallId, Node, Notice, SubscriptionId};
use rille_types::BootId;
use tokio::sync::{broadcast, oneshot, watch};

use crate::above::Above;

/// A watcher that falls further behind is given the whole list again.
const TASK_CHANGES_KEPT: usize = 256;

/// Dropping a boot closes every channel that it handed out, which is how open calls fail.
pub struct Boot {
    pub id: BootId,
    pub node: Node,
    pub above: Option<Above>,
    callers: HashMap<CallId, Caller>,
    subscribers: HashMap<SubscriptionId, watch::Sender<()>>,
    task_changes: broadcast::Sender<TaskView>,
}

struct Caller {
    answer: oneshot::Sender<Notice>,
    /// A write's share of the memory. It is held until the commit, even if the caller leaves first.
    _room: Option<Box<dyn Send>>,
}

impl Boot {
    pub fn new(id: BootId, node: Node) -> Self {
        let task_changes = broadcast::Sender::new(TASK_CHANGES_KEPT);
        Self { id, node, above: None, callers: HashMap::new(), subscribers: HashMap::new(), task_changes }
    }

    /// Where the notice that answers `call` will come.
    pub fn answer_to(&mut self, call: CallId, room: Option<Box<dyn Send>>) -> oneshot::Receiver<Notice> {
        let (answer, receiver) = oneshot::channel();
        self.callers.insert(call, Caller { answer, _room: room });
        receiver
    }

    /// Forgets a wait for replication, unless it has been answered.
    pub fn cancel_wait(&mut self, call: CallId) {
        if self.callers.remove(&call).is_some() {
            self.node.cancel_wait(call);
        }
    }

    /// Changes whenever `subscription` may have events again.
    pub fn readiness_of(&mut self, subscription: SubscriptionId) -> watch::Receiver<()> {
        self.subscribers.entry(subscription).or_default().subscribe()
    }

    pub fn unsubscribe(&mut self, subscription: SubscriptionId) {
        self.subscribers.remove(&subscription);
        self.node.unsubscribe(subscription);
    }

    pub fn task_changes(&self) -> broadcast::Receiver<TaskView> {
        self.task_changes.subscribe()
    }

    /// Gives each notice to whoever waits for it. Those who have left are not an error.
    pub fn hand_out_notices(&mut self) {
        while let Some(notice) = self.node.poll_notice() {
            match notice {
                Notice::Saved(call, _)
                | Notice::Refused(call, _)
                | Notice::Replicated(call)
                | Notice::Expired(call)
                | Notice::Unconfirmed(call)
                | Notice::Retired(call)
                | Notice::CursorSaved(call)
                | Notice::Claim(call, _) => {
                    if let Some(caller) = self.callers.remove(&call) {
                        let _ = caller.answer.send(notice);
                    }
                }
                Notice::Task(view) => {
                    let _ = self.task_changes.send(view);
                }
                Notice::Readable(subscription) => {
                    if let Some(subscriber) = self.subscribers.get(&subscription) {
                        subscriber.send_replace(());
                    }
                }
            }
        }
    }
}
