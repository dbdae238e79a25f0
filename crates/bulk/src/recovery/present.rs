//! Lets an observer start at the present: it declines the `all` records that its first neighbours hold when they meet.
//! Each of them says how much that was, since its summaries also have what has been written since.
//!
//! Invariant: during that meeting it takes no byte of a run before it has had such a word. The limit in its summaries asks for one.
//!
//! Its applications get a gap for them. It only carries them, while a teammate in reach lacks them, since it may be the way there.
//! Values and the chunks of files are taken as ever.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Role, Time};
use rille_wire::{Draft, Item};

use crate::{Bulk, Context};

/// For how long after the first summary neighbours count as the first ones. Neighbours tell a new boot of their runs at 5% of
/// the air, which for Kestrel's takes about two seconds.
const MEETING: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Present {
    until: Option<Time>,
    /// The runs whose present has been found.
    found: BTreeSet<RunNo>,
}

impl Bulk {
    pub fn start_at_present(&mut self) {
        self.present = Some(Present::default());
    }

    /// What the next boot needs to go on with a first meeting that is not over.
    pub fn leave_present(&mut self) -> Option<Present> {
        self.present.take().map(|present| Present { until: None, ..present })
    }

    pub fn take_present(&mut self, present: Option<Present>) {
        self.present = present;
    }

    /// Whether the first meeting goes on, in which this node also hears what its teammates have.
    pub(crate) fn is_finding_present(&mut self, now: Time) -> bool {
        self.present.take_if(|present| present.until.is_some_and(|until| until < now));
        self.present.as_ref().is_some_and(|present| present.until.is_some())
    }

    /// Whether this node is to start a run at the present, and has yet to hear where that is.
    fn lacks_present(&self, store: &Store, no: RunNo) -> bool {
        let name = store[no].name;
        self.present.as_ref().is_some_and(|present| !present.found.contains(&no))
            && store.role() == Role::Observer
            && store.has_carriers(no)
            && !(name.origin == store.me || store.schema[name.kind].files || store.is_carried(no))
    }

    /// The offset from which this node refuses the bytes of a run, if there is one.
    pub(crate) fn limit(&self, store: &Store, no: RunNo) -> Option<u64> {
        if self.lacks_present(store, no) { Some(store[no].prefix()) } else { store.limit(no) }
    }

    /// Tells of the limit again while there are bytes that it keeps out. The answer may have been lost.
    pub(crate) fn ask_for_present(&mut self, cx: &Context, no: RunNo) {
        if self.lacks_present(cx.store, no) && cx.store[no].prefix() < cx.store[no].end {
            self.introduce(cx, no);
        }
    }

    /// Whether a guest that has lately been met refuses all of a run, as one does that lacks its present.
    fn asks_for_present(&self, cx: &Context, no: RunNo, node: NodeId) -> bool {
        let view = &self.views[no as usize].nodes[node.index()];
        view.limit == Some(view.prefix)
            && (cx.store.roles().guests() & cx.store.owed_to(no)).contains(node)
            && cx.store.has_records(no)
            && cx.now < cx.links.session(node).since + 2 * MEETING
    }

    /// Tells the observers that have just been met what was here of a run by then.
    pub(crate) fn tell_history(&mut self, cx: &Context, no: RunNo, listeners: NodeSet, draft: &mut Draft) {
        let observers = listeners & cx.links.neighbours & cx.store.roles().guests() & cx.store.owed_to(no);
        for node in observers.iter().filter(|_| cx.store.has_records(no)) {
            let view = &self.views[no as usize].nodes[node.index()];
            let end = view.history;
            let is_news = view.prefix < end && cx.now < cx.links.session(node).since + MEETING;
            if is_news || self.asks_for_present(cx, no, node) {
                self.names.push(cx.store, no, listeners, draft, |run| Item::History { node, run, end });
            }
        }
    }

    /// Follows a neighbour's summary of a run.
    pub(crate) fn find_present(&mut self, cx: &Context, no: RunNo, from: NodeId) {
        if let Some(present) = &mut self.present {
            present.until.get_or_insert(cx.now + MEETING);
        }
        if self.asks_for_present(cx, no, from) {
            self.introduce_to(cx, no, NodeSet::of(from));
        }
    }

    /// Takes a neighbour's word that a run reached `end` when they met. Only its origin knows that it had not begun.
    pub(crate) fn decline_history(&mut self, cx: &mut Context, no: RunNo, from: NodeId, end: u64) {
        let is_word = self.lacks_present(cx.store, no) && (end > 0 || from == cx.store[no].name.origin);
        let Some(present) = &mut self.present else { return };
        present.until.get_or_insert(cx.now + MEETING);
        present.found.extend(is_word.then_some(no));
        let old = cx.store[no].prefix()..end;
        if is_word && !old.is_empty() {
            cx.store.decline(no, old.clone());
            self.tell(cx, no, old);
        }
    }
}
