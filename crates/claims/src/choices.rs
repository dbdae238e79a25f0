//! Claiming one of several tasks.
//!
//! Invariant: a choice makes at most one grant, and none if the node holds one of its tasks. So it begins with an inventory
//! of those, which also settles what dead boots have proposed. It then claims one at a time, and goes on only after a refusal.

use std::time::Duration;

use crate::calls::Inventory;
use crate::value::Owner;
use crate::{Claims, Outcome};

impl Claims {
    pub(crate) fn open_choice(&mut self, call: u64, mut tasks: Vec<String>, within: Option<Duration>) {
        if tasks.is_empty() {
            return self.calls.answer(call, Outcome::NoneFree);
        }
        tasks.reverse();
        self.calls.begin_attempt(self.now, call, within).untried = Some(tasks);
        #[cfg(test)]
        if self.mistake == Some(crate::tests::Mistake::ChooseWithoutInventory) {
            return self.try_next_task(call);
        }
        self.calls.inventories.push(Inventory { call, barrier: self.barriers.request(), unconfirmed: None });
    }

    /// The tasks that a call has yet to try, in its caller's order, if it is a choice.
    pub(crate) fn untried(&self, call: u64) -> Option<impl Iterator<Item = &String>> {
        Some(self.calls.attempts.get(&call)?.untried.as_ref()?.iter().rev())
    }

    /// Goes on with a choice whose inventory is complete.
    pub(crate) fn choose(&mut self, call: u64) {
        let mut tasks = self.untried(call).into_iter().flatten();
        let held = tasks.find_map(|task| Some((task.clone(), self.confirmed_fence(task)?)));
        drop(tasks);
        match held {
            Some((task, fence)) => self.calls.answer(call, Outcome::Picked { task, fence }),
            None => self.try_next_task(call),
        }
    }

    /// Takes the outcome of a call's job on `task`.
    pub(crate) fn conclude(&mut self, call: u64, task: &str, outcome: Outcome) {
        match outcome {
            _ if self.untried(call).is_none() => self.calls.answer(call, outcome),
            Outcome::Granted { fence } => {
                self.calls.answer(call, Outcome::Picked { task: task.into(), fence })
            }
            _ => self.try_next_task(call),
        }
    }

    /// Since the inventory, each chosen value is one that its task has had during the call. So those that are taken cost no message.
    fn try_next_task(&mut self, call: u64) {
        let leaving = self.retirements.leaving(&self.roster) | self.retired;
        let may_be_free = |task: &&String| match self.tasks.get(task).chosen_value().owner {
            _ if self.is_closed(task) => false,
            Owner::Holder(holder) => holder == self.config.me || leaving.contains(holder),
            owner => owner == Owner::Nobody,
        };
        let place = self.untried(call).into_iter().flatten().position(|task| may_be_free(&task));
        let untried = self.calls.attempts.get_mut(&call).and_then(|it| it.untried.as_mut());
        match place.zip(untried).and_then(|(place, tasks)| tasks.drain(tasks.len() - 1 - place..).next()) {
            Some(task) => self.calls.attempt(call, task),
            None => self.calls.answer(call, Outcome::NoneFree),
        }
        self.woken = true;
    }
}
