//! Every task's register, and which of them must be said or saved.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Bound::{Included, Unbounded};

use rille_types::NodeId;

use crate::Closed;
use crate::register::{Ballot, Register};
use crate::succession::ROSTER;
use crate::wire::{Fact, Item};

/// What a usual fact takes beside its task's name.
const FACT_BYTES: usize = 24;

#[derive(Clone, Debug, Default, Hash)]
pub struct Tasks {
    registers: BTreeMap<String, Register>,
    /// Tasks whose unsaid facts go into the next message.
    due: BTreeSet<String>,
    /// The steps of this node's own rounds, for the next message.
    announcements: Vec<(String, Fact)>,
    unsaved: BTreeSet<String>,
}

impl Tasks {
    pub fn restore(&mut self, task: String, register: Register) {
        self.registers.insert(task, register);
    }

    pub fn get(&self, task: &str) -> Register {
        self.registers.get(task).cloned().unwrap_or_default()
    }

    pub fn has(&self, task: &str) -> bool {
        self.registers.contains_key(task)
    }

    /// The tasks' registers, without the roster's.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Register)> {
        self.registers.iter().filter(|(task, _)| *task != ROSTER)
    }

    pub fn beginning_with(&self, prefix: &str) -> impl Iterator<Item = (&String, &Register)> {
        let later = self.registers.range::<str, _>((Included(prefix), Unbounded));
        later.take_while(move |(task, _)| task.starts_with(prefix))
    }

    /// Returns the tasks that it has dropped.
    pub fn forget(&mut self, closed: &Closed) -> Vec<String> {
        self.unsaved.retain(|task| !closed.covers(task));
        self.announcements.retain(|(task, _)| !closed.covers(task));
        self.registers.extract_if(.., |task, _| closed.covers(task)).map(|(task, _)| task).collect()
    }

    pub fn merge(&mut self, me: NodeId, task: &str, fact: &Fact) {
        if self.registers.entry(task.into()).or_default().merge(me, fact) {
            self.unsaved.insert(task.into());
        }
    }

    /// Has this node speak about `task` in its next message, unless by then it has nothing to add.
    pub fn mark_due(&mut self, task: &str) {
        self.due.insert(task.into());
    }

    /// Has this node's own step in a round said.
    pub fn announce(&mut self, task: &str, fact: Fact) {
        self.registers.entry(task.into()).or_default().mark_said(&fact);
        self.unsaved.insert(task.into());
        self.announcements.push((task.into(), fact));
    }

    /// Ends recovery. This node may have voted for anything that it learned meanwhile, so it says all that again.
    /// Its earlier boots' votes no longer count, so it also repeats those in rounds that may still be running.
    pub fn resume_voting(&mut self, abandoned: impl Fn(Ballot) -> bool) {
        for (task, register) in &mut self.registers {
            if register.open_ballot().is_some_and(|ballot| !abandoned(ballot)) {
                register.repeat_vote();
            }
            if register.has_unsaid() {
                self.due.insert(task.clone());
            }
        }
    }

    pub fn has_announcements(&self) -> bool {
        !self.announcements.is_empty()
    }

    pub fn say_due(&mut self, items: &mut Vec<Item>) {
        items.extend(self.announcements.drain(..).map(|(task, fact)| Item::Task(task, fact)));
        for task in take(&mut self.due) {
            if let Some(register) = self.registers.get_mut(&task).filter(|register| register.has_unsaid()) {
                items.extend(register.take_unsaid().map(|fact| Item::Task(task.clone(), fact)));
                self.unsaved.insert(task);
            }
        }
    }

    /// About the size of what [`say_all`](Self::say_all) gives.
    pub fn said_bytes(&self) -> u64 {
        let bytes =
            |(task, register): (&String, &Register)| register.facts().count() * (task.len() + FACT_BYTES);
        self.registers.iter().map(bytes).sum::<usize>() as u64
    }

    pub fn say_all(&self, items: &mut Vec<Item>) {
        for (task, register) in &self.registers {
            items.extend(register.facts().map(|fact| Item::Task(task.clone(), fact)));
        }
    }

    /// Has a name saved before its first round, so that the host counts its room.
    pub fn add(&mut self, task: &str) {
        if !self.has(task) {
            self.registers.insert(task.into(), Register::default());
            self.unsaved.insert(task.into());
        }
    }

    pub fn mark_unsaved(&mut self, task: &str) {
        self.unsaved.extend(self.has(task).then(|| task.into()));
    }

    pub fn take_unsaved(&mut self) -> BTreeSet<String> {
        take(&mut self.unsaved)
    }
}
