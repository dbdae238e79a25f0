//! Claims that end at a deadline or when their callers leave, and the grants that they may have made by then.
//!
//! Invariants:
//! - A withdrawal names the rounds of one call, and ends no grant that another has made.
//! - Only a caller gives a claim up. A crash withdraws nothing, since the answer may have been a grant.
//! - A claim can be given up until its answer is handed over, which is only once its grant is durable.
//! - Nobody is told that the node has a grant which may yet be withdrawn.
//! - The rules of [saved endings](crate::endings) hold for withdrawals too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_types::{BootId, Time};
use serde::{Deserialize, Serialize};

use crate::calls::Calls;
use crate::job::{Goal, Job};
#[cfg(test)]
use crate::tests::Mistake;
use crate::value::Value;
use crate::{Claims, Closed, Outcome, Output};

/// The rounds in which one claim may have made a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Withdrawal {
    pub boot: BootId,
    first_round: u64,
    last_round: u64,
    #[cfg(test)]
    #[serde(skip)]
    pub mistake: Option<Mistake>,
}

impl Withdrawal {
    /// The rounds of `earlier`, and this one.
    pub fn through(earlier: Option<Self>, boot: BootId, round: u64) -> Self {
        Self {
            boot,
            first_round: earlier.map_or(round, |it| it.first_round),
            last_round: round,
            #[cfg(test)]
            mistake: None,
        }
    }

    /// Whether `value` is a grant of these rounds.
    pub fn ends(self, value: &Value) -> bool {
        #[cfg(test)]
        if self.mistake == Some(Mistake::WithdrawAnyGrant) {
            return value.made_by.is_some_and(|it| it.node == crate::tests::ROVER);
        }
        let rounds = self.first_round..=self.last_round;
        value.made_by.is_some_and(|it| it.boot == self.boot && rounds.contains(&it.round))
    }
}

/// Those that no majority has yet. A task has at most one, which is its first job.
#[derive(Clone, Debug, Default, Hash)]
pub struct Withdrawals {
    pub open: BTreeMap<String, Withdrawal>,
    /// The tasks on which a crash has cut such a claim off, and whose fresh value no job has seen since.
    pub cut_off: BTreeSet<String>,
}

impl Withdrawals {
    pub fn forget(&mut self, closed: &Closed) {
        self.open.retain(|task, _| !closed.covers(task));
        self.cut_off.retain(|task| !closed.covers(task));
    }
}

/// An open claim that can be given up.
#[derive(Clone, Debug, Hash)]
pub struct Attempt {
    pub deadline: Time,
    /// The task among whose jobs it is, unless it has yet to choose one.
    pub task: Option<String>,
    /// For a [choice](crate::choices): the tasks that it has yet to try, the last one first.
    pub untried: Option<Vec<String>>,
    pub grant: Option<Grant>,
}

/// The fencing number of a grant that an attempt has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Grant {
    Unsynced(u64),
    Durable(u64),
}

impl Calls {
    pub fn begin_attempt(&mut self, now: Time, call: u64, within: Option<Duration>) -> &mut Attempt {
        let deadline = within.map_or(Time::NEVER, |within| now + within);
        self.deadlines.insert((deadline, call));
        self.attempts.entry(call).or_insert(Attempt { deadline, task: None, untried: None, grant: None })
    }

    /// Whether the answer to a call must wait for the host's [word](Claims::hand_over), which this asks for.
    pub fn awaits_sync(&mut self, call: u64, fence: u64) -> bool {
        let Some(attempt) = self.attempts.get_mut(&call) else { return false };
        if attempt.grant == Some(Grant::Durable(fence)) {
            return false;
        } else if attempt.grant.replace(Grant::Unsynced(fence)) != Some(Grant::Unsynced(fence)) {
            self.answers.push(Output::Granting(call, fence));
        }
        true
    }

    /// Has an attempt claim `task`.
    pub fn attempt(&mut self, call: u64, task: String) {
        self.attempts.get_mut(&call).expect("it has begun").task = Some(task.clone());
        self.push(task, Job::new(Goal::Claim, Some(call)));
    }
}

impl Claims {
    /// Answers a [`ClaimWithin`](crate::Request::ClaimWithin) or a [`ClaimAny`](crate::Request::ClaimAny) with
    /// [`Outcome::GivenUp`], unless it has an answer. A [`Mine`](crate::Request::Mine) just ends.
    pub fn give_up(&mut self, now: Time, call: u64) {
        self.wake(now);
        self.give_up_attempt(call);
        self.calls.inventories.retain(|it| it.call != call);
    }

    /// Takes the host's word that an [`Output::Granting`] is durable. If that grant still stands, the next outputs have its answer,
    /// which waits for no other.
    pub fn hand_over(&mut self, now: Time, call: u64, fence: u64) {
        let is_due = |attempt: &&mut Attempt| attempt.grant == Some(Grant::Unsynced(fence));
        let Some(attempt) = self.calls.attempts.get_mut(&call).filter(is_due) else { return };
        attempt.grant = Some(Grant::Durable(fence));
        self.calls.stirred.extend(attempt.task.clone());
        self.wake(now);
        self.tick(now);
        self.calls
            .attempts
            .entry(call)
            .and_modify(|it| _ = it.grant.take_if(|it| *it == Grant::Durable(fence)));
    }

    pub(crate) fn give_up_overdue(&mut self) {
        while let Some(&(_, call)) = self.calls.deadlines.first().filter(|(at, _)| *at <= self.now) {
            self.give_up_attempt(call);
        }
    }

    fn give_up_attempt(&mut self, call: u64) {
        let Some(Attempt { task, .. }) = self.calls.attempts.get(&call).cloned() else { return };
        self.calls.answer(call, Outcome::GivenUp);
        let Some(task) = task else { return self.calls.inventories.retain(|it| it.call != call) };
        let queue = self.calls.jobs.get_mut(&task).expect("an attempt has a job");
        let place = queue.iter().position(|job| job.call == Some(call)).expect("an attempt has a job");
        let withdrawal = queue[place].withdrawal();
        #[cfg(test)]
        let withdrawal = withdrawal
            .filter(|_| self.mistake != Some(Mistake::OnlyStopClaim))
            .map(|it| Withdrawal { mistake: self.mistake, ..it });
        match withdrawal {
            // It takes a new job, since the ballot of an intent may carry no other value.
            Some(withdrawal) => {
                queue[place] = Job::new(Goal::Withdraw(withdrawal), None);
                self.withdrawals.open.insert(task.clone(), withdrawal);
                self.sync_notes(&task);
            }
            // The node may have relied on this job to confirm an earlier grant.
            None if queue.len() == 1 => queue[place] = Job::new(Goal::Confirm, None),
            None => drop(queue.remove(place)),
        }
        self.endings.stir(&task);
        self.calls.stirred.insert(task);
    }

    /// Whether `value` is a grant that is being withdrawn, or whose claim can still be given up.
    pub(crate) fn may_withdraw(&self, task: &str, value: &Value) -> bool {
        #[cfg(test)]
        if self.mistake == Some(Mistake::ListUnansweredGrants) {
            return false;
        }
        let withdrawal = self.withdrawals.open.get(task).copied().or_else(|| self.attempted_rounds(task));
        withdrawal.is_some_and(|it| it.ends(value))
    }

    /// The rounds in which a claim that can still be given up may have made a grant.
    pub(crate) fn attempted_rounds(&self, task: &str) -> Option<Withdrawal> {
        let job = self.calls.jobs.get(task)?.front()?;
        job.withdrawal().filter(|_| job.call.is_some_and(|call| self.calls.attempts.contains_key(&call)))
    }

    /// A job has seen the task's fresh value, so no earlier claim can change that any more.
    pub(crate) fn settle_attempts(&mut self, task: &str) {
        if self.withdrawals.open.remove(task).is_some() | self.withdrawals.cut_off.remove(task) {
            self.rewrite_notes(task);
        }
    }
}
