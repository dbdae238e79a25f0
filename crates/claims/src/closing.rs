//! Forgetting the tasks whose names begin with a prefix.
//!
//! Invariants:
//! - A node whose roster closes a name keeps nothing about it, takes no fact about it, and grants it to nobody.
//! - The list only grows. No majority answers a call under an earlier roster once it is chosen, so nobody waits for a sleeper.
//! - No task is held when its name is closed. The closer finds none, and its [notice](crate::notices) rules out new grants.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

use serde::{Deserialize, Serialize};

use crate::job::{Goal, Job};
use crate::notes::apart_keys;
use crate::saved::Key;
use crate::succession::ChangeCall;
use crate::value::Owner;
use crate::{Claims, Outcome, Output, Roster, TaskState, TaskView};

/// Every roster repeats them all.
pub const MOST_CLOSED: usize = 256;

/// Prefixes, none of which begins with another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closed(BTreeSet<String>);

impl Closed {
    /// Whether a name begins with one of them.
    pub fn covers(&self, name: &str) -> bool {
        let nearest = self.0.range::<str, _>((Unbounded, Included(name))).next_back();
        // The roster's own register has the empty name.
        nearest.is_some_and(|prefix| !prefix.is_empty() && name.starts_with(prefix))
    }

    /// In alphabetical order.
    pub fn prefixes(&self) -> impl ExactSizeIterator<Item = &String> {
        self.0.iter()
    }

    pub(crate) fn insert(&mut self, prefix: &str) -> Result<(), String> {
        if !self.covers(prefix) {
            self.0.retain(|longer| !longer.starts_with(prefix));
            self.0.insert(prefix.into());
        }
        if self.0.len() <= MOST_CLOSED {
            return Ok(());
        }
        Err(format!(
            "the team has {MOST_CLOSED} closed prefixes, and takes no more: close one that covers several of them"
        ))
    }
}

/// Whether a call may propose its roster, as far as tasks go.
pub enum Clearance {
    Clear,
    Awaited,
    /// The answer that names a held task.
    Refused(Outcome),
}

impl Claims {
    /// Whether the team has forgotten this name, as far as this node knows.
    pub fn is_closed(&self, task: &str) -> bool {
        #[cfg(test)]
        if self.mistake == Some(crate::tests::Mistake::ReuseClosedNames) {
            return false;
        }
        self.roster.closed.covers(task)
    }

    /// Whether a notice rules out a new grant of this task.
    pub(crate) fn may_soon_close(&self, task: &str) -> bool {
        #[cfg(test)]
        if self.mistake == Some(crate::tests::Mistake::IgnoreNotices) {
            return false;
        }
        self.notices.cover(task)
    }

    /// Takes the next step of a call whose barrier has passed. A notice can cost a roster, so it follows a barrier that has found nothing.
    pub(crate) fn clear_prefix(&mut self, call: &mut ChangeCall) -> Clearance {
        let Some(prefix) = &call.change.close else { return Clearance::Clear };
        match self.look_for_holders(prefix) {
            Clearance::Clear if !call.notice.is_given => {
                if call.notice.take_turn() {
                    self.notices.give(prefix);
                }
                call.barrier = self.barriers.request();
                Clearance::Awaited
            }
            clearance => clearance,
        }
    }

    /// Has the calls whose notices have ended with `before` give new ones: at once, unless a claim has asked for this roster.
    pub(crate) fn renew_notices(&mut self, before: &Roster) {
        for call in &mut self.calls.changes {
            match &call.change.close {
                _ if !before.differs_from(&self.roster) => call.notice.lose(),
                Some(prefix) if call.notice.is_given && !self.roster.closed.covers(prefix) => {
                    self.notices.give(prefix)
                }
                _ => {}
            }
        }
    }

    /// After a barrier, each grant that had a majority's promises by then shows as chosen or as an open round, which this settles.
    fn look_for_holders(&mut self, prefix: &str) -> Clearance {
        #[cfg(test)]
        if self.mistake == Some(crate::tests::Mistake::CloseHeldTasks) {
            return Clearance::Clear;
        }
        let mut clearance = Clearance::Clear;
        for (task, register) in self.tasks.beginning_with(prefix) {
            let (value, has_job) = (register.chosen_value(), self.calls.jobs.contains_key(task));
            match value.owner {
                _ if register.open_ballot().is_some() => {
                    if !has_job {
                        self.calls.push(task.clone(), Job::new(Goal::Confirm, None));
                    }
                    clearance = Clearance::Awaited;
                }
                // This node's own calls may be about to end the grant.
                Owner::Holder(holder) if holder == self.config.me && has_job => {
                    clearance = Clearance::Awaited
                }
                Owner::Holder(holder) if !self.retired.contains(holder) => {
                    return Clearance::Refused(Outcome::StillHeld {
                        task: task.clone(),
                        holder,
                        fence: value.fence,
                    });
                }
                _ => {}
            }
        }
        clearance
    }

    /// Drops all that the node knows of closed names, and tells watchers of the prefixes that `known` lacks.
    pub(crate) fn forget_closed(&mut self, known: &Closed) {
        let closed = self.roster.closed.clone();
        let tasks = self.tasks.forget(&closed).into_iter().map(Key::Task);
        let apart = self.apart.extract_if(.., |task| closed.covers(task)).flat_map(|task| apart_keys(&task));
        self.forgotten.extend(tasks.chain(apart).map(|key| key.remove()));
        self.endings.forget(&closed);
        self.withdrawals.forget(&closed);
        self.intents.forget(&closed);
        self.shared_fences.forget_closed(&closed);
        self.views_before.retain(|task, _| !closed.covers(task));
        self.calls.confirmed.retain(|task, _| !closed.covers(task));
        for unconfirmed in self.calls.inventories.iter_mut().filter_map(|it| it.unconfirmed.as_mut()) {
            unconfirmed.retain(|task| !closed.covers(task));
        }
        for (task, jobs) in Vec::from_iter(self.calls.jobs.extract_if(.., |task, _| closed.covers(task))) {
            jobs.into_iter()
                .filter_map(|job| job.call)
                .for_each(|call| self.conclude(call, &task, Outcome::Closed));
        }
        let view = |prefix: &String| TaskView { task: prefix.clone(), state: TaskState::Closed, fence: 0 };
        self.calls.answers.extend(closed.0.difference(&known.0).map(view).map(Output::Changed));
    }
}
