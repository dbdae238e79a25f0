//! What a node saves about its own calls on a task.
//!
//! Invariant: it lies in the entry of the task's register, so it takes no room for a second copy of the name. A node that has had room
//! to claim its tasks has room to end them all.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::endings::Ending;
use crate::register::Register;
use crate::saved::Key;
use crate::wire::decode;
use crate::withdrawals::Withdrawal;
use crate::{Claims, Output};

/// The most that a task's entry has beside its name while no round is open, unless the task has been revoked.
pub const USUAL_ENTRY_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    ending: Option<Ending>,
    withdrawal: Option<Withdrawal>,
    /// A claim that can be given up has proposed a grant.
    is_attempted: bool,
}

/// The tasks whose endings or withdrawals have entries of their own, as in 0.8.0. Those stay until they change, since moving all would take room.
pub type Apart = BTreeSet<String>;

/// A task's entry.
pub fn parse(value: &[u8]) -> Option<(Register, Notes)> {
    let (register, notes): (Register, _) =
        decode(value).or_else(|| Some((decode(value)?, Notes::default())))?;
    Some((register.unpacked(), notes))
}

impl Claims {
    pub(crate) fn restore_notes(&mut self, task: &str, Notes { ending, withdrawal, is_attempted }: Notes) {
        ending.into_iter().for_each(|ending| self.endings.restore(task.into(), ending));
        self.withdrawals.open.extend(withdrawal.map(|it| (task.into(), it)));
        if is_attempted && self.tasks.get(task).open_ballot().is_some() {
            self.withdrawals.cut_off.insert(task.into());
        }
    }

    /// Has a task's notes saved, since they have changed.
    pub(crate) fn rewrite_notes(&mut self, task: &str) {
        self.tasks.mark_unsaved(task);
        if self.apart.remove(task) {
            self.forgotten.extend(apart_keys(task).map(|key| key.remove()));
        }
    }

    pub(crate) fn save_tasks(&mut self) {
        for task in self.tasks.take_unsaved() {
            let (register, notes) = (self.tasks.get(&task).packed(), self.notes(&task));
            let key = Key::Task(task);
            self.outputs.push_back(if notes == Notes::default() {
                key.save(&register)
            } else {
                key.save(&(register, notes))
            });
        }
    }

    /// The same, and at once.
    pub(crate) fn sync_notes(&mut self, task: &str) {
        self.rewrite_notes(task);
        self.calls.answers.push(Output::Ending(task.into()));
    }

    fn notes(&self, task: &str) -> Notes {
        let is_here = !self.apart.contains(task);
        Notes {
            ending: self.endings.of(task).filter(|_| is_here),
            withdrawal: self.withdrawals.open.get(task).copied().filter(|_| is_here),
            is_attempted: self.withdrawals.cut_off.contains(task) || self.attempted_rounds(task).is_some(),
        }
    }
}

/// The keys of a task that is [`Apart`].
pub fn apart_keys(task: &str) -> [Key; 2] {
    [Key::Ending(task.into()), Key::Withdrawal(task.into())]
}
