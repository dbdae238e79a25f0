//! The state machine that the host drives.

use std::collections::{BTreeMap, VecDeque};

use rille_types::{BootId, NodeId, NodeSet, Time};

use crate::barrier::Barriers;
use crate::bids::Bids;
use crate::calls::Calls;
use crate::job::{Goal, Job};
use crate::peers::Peers;
use crate::recovery::replies_needed;
use crate::retirements::Retirements;
use crate::tasks::Tasks;
use crate::wire::{Message, Position};
use crate::{Config, Output, Request, TaskState, TaskView};

/// One node's part in the team's claims.
///
/// Inputs only take note. [`tick`](Self::tick) acts on all of them together, with at most one broadcast, so the host
/// should hand over everything that it has before it ticks and polls.
#[derive(Clone, Debug, Hash)]
pub struct Claims {
    pub(crate) config: Config,
    pub(crate) now: Time,
    /// An input has come since the last tick.
    woken: bool,
    /// Never saved: an old disk looks intact.
    pub(crate) recovered: bool,
    pub(crate) retired: NodeSet,
    pub(crate) tasks: Tasks,
    pub(crate) peers: Peers,
    pub(crate) barriers: Barriers,
    pub(crate) bids: Bids,
    pub(crate) retirements: Retirements,
    pub(crate) calls: Calls,
    /// This node's last message.
    pub(crate) sent: Option<Position>,
    pub(crate) snapshot_wanted: bool,
    pub(crate) next_snapshot: Time,
    pub(crate) views_before: BTreeMap<String, TaskView>,
    pub(crate) outputs: VecDeque<Output>,
    /// Plants a mistake: this many replies end recovery.
    #[cfg(test)]
    pub(crate) wrong_replies_needed: Option<usize>,
}

impl Claims {
    /// Starts a boot from the saved state, which may be old or empty. State that cannot be read counts as a lost disk.
    pub fn new<'a>(config: Config, saved: impl Iterator<Item = (&'a [u8], &'a [u8])>, now: Time) -> Self {
        let saved: Vec<_> = saved.collect();
        let mut claims = Self::empty(config.clone(), now);
        if !saved.iter().all(|(key, value)| claims.restore(key, value).is_some()) {
            claims = Self::empty(config, now);
            claims.outputs.extend(saved.iter().map(|(key, _)| Output::Save(key.to_vec(), None)));
        }
        claims.retired = claims.retirements.decided(&claims.config);
        claims.peers.learn_boot(claims.config.me, claims.config.boot);
        claims
    }

    fn empty(config: Config, now: Time) -> Self {
        Self {
            now,
            woken: true,
            recovered: false,
            retired: NodeSet::EMPTY,
            tasks: Tasks::default(),
            peers: Peers::new(&config),
            barriers: Barriers::default(),
            bids: Bids::default(),
            retirements: Retirements::default(),
            calls: Calls::default(),
            sent: None,
            snapshot_wanted: false,
            next_snapshot: Time::ZERO,
            views_before: BTreeMap::new(),
            outputs: VecDeque::new(),
            config,
            #[cfg(test)]
            wrong_replies_needed: None,
        }
    }

    /// Starts the call with number `call`.
    pub fn request(&mut self, now: Time, call: u64, request: Request) {
        self.wake(now);
        self.open_call(call, request);
    }

    /// Takes a broadcast of `from`, which may be an earlier boot of this node.
    ///
    /// A node's broadcasts come once and in order, across its boots too, while its disk and this node's last.
    /// What it sent in a past that its disk has lost may come at any time, in order within each boot.
    /// A message that cannot be read is dropped, and leaves a gap like a lost one.
    pub fn receive(&mut self, now: Time, from: NodeId, boot: BootId, message: &[u8]) {
        if let Some(message) = Message::parse(message, &self.config).filter(|_| self.config.declares(from)) {
            self.wake(now);
            self.hear(from, boot, message);
        }
    }

    /// Some broadcasts of `from` will never come: they were pruned, or lost with a disk.
    pub fn missed(&mut self, now: Time, from: NodeId) {
        if self.config.declares(from) && from != self.config.me {
            self.wake(now);
            self.peers.report_gap(from);
        }
    }

    /// Acts on the inputs so far, and on timers.
    pub fn tick(&mut self, now: Time) {
        self.now = now;
        if self.poll_at() > now {
            return;
        }
        self.woken = false;
        let just_recovered = !self.recovered && self.may_vote();
        if just_recovered {
            self.recovered = true;
            self.tasks.resume_voting(|ballot| self.peers.abandoned(ballot));
            self.calls.stir_all();
        }
        self.advance_retirements();
        self.confirm_own_tasks(just_recovered);
        let echoes_needed = self.config.majority() - usize::from(self.recovered);
        if self.barriers.advance(echoes_needed, &self.peers) {
            self.calls.stir_all();
        }
        self.accept_bids();
        self.advance_calls();
        // A team of one passes its barriers alone, so no message will wake it.
        self.woken = echoes_needed == 0 && self.barriers.is_due();
        self.speak(just_recovered);
        self.outputs.extend(self.calls.answers.drain(..));
        self.show_changes();
    }

    /// When [`tick`](Self::tick) is next due.
    pub fn poll_at(&self) -> Time {
        if self.woken {
            return self.now;
        }
        self.calls.timers.first().map_or(Time::NEVER, |(at, _)| *at).min(self.snapshot_at())
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        if self.woken {
            self.tick(self.now);
        }
        self.outputs.pop_front()
    }

    /// Whether this boot may vote yet.
    pub fn recovered(&self) -> bool {
        self.recovered
    }

    /// The nodes that are known to be retired.
    pub fn retired(&self) -> NodeSet {
        self.retired
    }

    fn wake(&mut self, now: Time) {
        (self.now, self.woken) = (now, true);
    }

    fn may_vote(&self) -> bool {
        let (repliers, recovered) = self.peers.repliers();
        #[cfg(test)]
        if let Some(needed) = self.wrong_replies_needed {
            return repliers.len() >= needed;
        }
        repliers.len() >= replies_needed(&self.config, (repliers - recovered).len())
    }

    fn advance_retirements(&mut self) {
        self.propose_retirements();
        let retired = self.retirements.decided(&self.config);
        if retired != self.retired {
            for view in self.tasks() {
                self.views_before.entry(view.task.clone()).or_insert(view);
            }
            self.retired = retired;
            self.calls.stir_all();
        }
        self.answer_retirements();
    }

    /// Starts fresh rounds for tasks that seem to be this node's, so that watchers find out without asking.
    fn confirm_own_tasks(&mut self, just_recovered: bool) {
        let tasks: Vec<&String> = match (self.recovered, just_recovered) {
            (false, _) => return,
            (true, true) => self.tasks.iter().map(|(task, _)| task).collect(),
            (true, false) => self.views_before.keys().collect(),
        };
        for task in tasks {
            if self.view(task).state == TaskState::Unconfirmed && !self.calls.jobs.contains_key(task) {
                self.calls.push(task.clone(), Job::new(Goal::Confirm, None));
            }
        }
    }
}
