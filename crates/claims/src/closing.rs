//! Forgetting the tasks whose names begin with a prefix.
//!
//! Invariants:
//! - A node whose roster closes a name keeps nothing about it, takes no fact about it, and grants it to nobody.
//! - The list only grows. No majority answers a call under an earlier roster once it is chosen, so nobody waits for a sleeper.
//! - No prefix is proposed while a majority shows a task there as held. A grant that races with the proposal stays its holder's alone.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

use serde::{Deserialize, Serialize};

use crate::saved::Key;
use crate::value::Owner;
use crate::{Claims, Outcome, Output, TaskState, TaskView};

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

/// What keeps a prefix from being closed.
pub enum Hindrance {
    /// The answer that names a task.
    Held(Outcome),
    /// This node's own calls may be about to end the grants.
    OwnCalls,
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

    /// After a barrier, the accepted values show each grant that had been made by then and that nobody has asked to end.
    pub(crate) fn hindrance(&self, prefix: &str) -> Option<Hindrance> {
        #[cfg(test)]
        if self.mistake == Some(crate::tests::Mistake::CloseHeldTasks) {
            return None;
        }
        let mut hindrance = None;
        for (task, register) in self.tasks.beginning_with(prefix) {
            let value = register.accepted_value();
            match value.owner {
                Owner::Holder(holder) if holder == self.config.me && self.calls.jobs.contains_key(task) => {
                    hindrance = Some(Hindrance::OwnCalls)
                }
                Owner::Holder(holder) if !self.retired.contains(holder) => {
                    return Some(Hindrance::Held(Outcome::StillHeld {
                        task: task.clone(),
                        holder,
                        fence: value.fence,
                    }));
                }
                _ => {}
            }
        }
        hindrance
    }

    /// Drops all that the node knows of closed names, and tells watchers of the prefixes that `known` lacks.
    pub(crate) fn forget_closed(&mut self, known: &Closed) {
        let closed = self.roster.closed.clone();
        let tasks = self.tasks.forget(&closed).into_iter().map(Key::Task);
        let endings = self.endings.forget(&closed).into_iter().map(Key::Ending);
        self.forgotten.extend(tasks.chain(endings).map(|key| key.remove()));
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
