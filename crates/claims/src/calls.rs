//! The open calls, and the work that answers them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::{replace, take};

use rille_types::{NodeId, NodeSet, Role, Time};

use crate::job::{Context, Goal, Job, Step};
use crate::roll_call::RollCall;
use crate::succession::{ChangeCall, ROSTER};
use crate::turns::{Lane, Turns};
use crate::value::Owner;
use crate::withdrawals::Attempt;
use crate::{Claims, Outcome, Output, Request};

/// A [`Request::Mine`]: a barrier, then a confirmation of each task that is or could become this node's.
/// A [choice](crate::choices) begins with one, of its own tasks.
#[derive(Clone, Debug, Hash)]
pub struct Inventory {
    pub call: u64,
    pub barrier: u32,
    /// `None` until the barrier has passed.
    pub unconfirmed: Option<BTreeSet<String>>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Calls {
    /// For each task, in the order of the calls. Only the first one runs.
    pub jobs: BTreeMap<String, VecDeque<Job>>,
    pub turns: Turns,
    pub inventories: Vec<Inventory>,
    pub attempts: BTreeMap<u64, Attempt>,
    /// Their deadlines, each with its call.
    pub deadlines: BTreeSet<(Time, u64)>,
    pub retirements: Vec<(u64, NodeId)>,
    /// The retirements that have yet to find their nodes dead.
    pub roll_calls: BTreeMap<NodeId, RollCall>,
    pub changes: Vec<ChangeCall>,
    /// Tasks whose first job may be able to move.
    pub stirred: BTreeSet<String>,
    pub timers: BTreeSet<(Time, String)>,
    /// The fencing numbers of the tasks that this boot has found to be its node's.
    pub confirmed: BTreeMap<String, u64>,
    /// Held back until what they rest on has been saved.
    pub answers: Vec<Output>,
}

impl Calls {
    pub fn push(&mut self, task: String, job: Job) {
        self.stirred.insert(task.clone());
        self.jobs.entry(task).or_default().push_back(job);
    }

    pub fn are_open(&self) -> bool {
        !(self.jobs.is_empty()
            && self.inventories.is_empty()
            && self.changes.is_empty()
            && self.retirements.is_empty())
    }

    /// Whether anything is open but endings and confirmations that have no caller.
    fn has_callers(&self) -> bool {
        let is_ending = |job: &Job| matches!(job.goal, Goal::End(_) | Goal::Withdraw(_) | Goal::Confirm);
        !(self.jobs.values().flatten().all(is_ending)
            && self.inventories.is_empty()
            && self.changes.is_empty()
            && self.retirements.is_empty()
            && self.roll_calls.is_empty())
    }

    pub fn stir_all(&mut self) {
        self.stirred.extend(self.jobs.keys().cloned());
    }

    pub fn answer(&mut self, call: u64, outcome: Outcome) {
        if let Some(attempt) = self.attempts.remove(&call) {
            self.deadlines.remove(&(attempt.deadline, call));
        }
        self.answers.push(Output::Answer(call, outcome));
    }

    /// Drops the rounds and barriers of a roster that has ended.
    pub fn start_over(&mut self, mut new_barrier: impl FnMut() -> u32) {
        self.jobs.remove(ROSTER);
        self.turns = Turns::default();
        self.jobs.values_mut().flatten().for_each(Job::start_over);
        self.inventories.iter_mut().for_each(|inventory| inventory.barrier = new_barrier());
        self.changes.iter_mut().for_each(|change| change.start_over(new_barrier()));
        self.stir_all();
    }
}

impl Claims {
    pub(crate) fn open_call(&mut self, call: u64, request: Request) {
        if request.task().is_some_and(|task| self.is_closed(task)) {
            return self.calls.answer(call, Outcome::Closed);
        }
        request.task().inspect(|task| self.endings.stir(task));
        let calls = &mut self.calls;
        match request {
            Request::Claim(task) => calls.push(task, Job::new(Goal::Claim, Some(call))),
            Request::ClaimWithin(task, within) => {
                calls.begin_attempt(self.now, call, Some(within));
                calls.attempt(call, task);
            }
            Request::ClaimAny(tasks, within) => self.open_choice(call, tasks, within),
            Request::Release(task) => calls.push(task, Job::new(Goal::Release, Some(call))),
            Request::Complete(task) => calls.push(task, Job::new(Goal::Complete, Some(call))),
            Request::Revoke(task, terms) => calls.push(task, Job::new(Goal::Revoke(terms), Some(call))),
            Request::Change(change) => {
                calls.changes.push(ChangeCall::new(call, change, self.barriers.request()))
            }
            Request::Retire(node) => calls.retirements.push((call, node)),
            Request::Mine => {
                calls.inventories.push(Inventory {
                    call,
                    barrier: self.barriers.request(),
                    unconfirmed: None,
                });
            }
        }
    }

    /// Moves every call as far as it can go.
    pub(crate) fn advance_calls(&mut self) {
        if self.retired.contains(self.config.me) {
            return self.dismiss_calls(&Outcome::Retired);
        } else if self.role() == Role::Relay && self.calls.has_callers() {
            self.dismiss_calls(&Outcome::Impossible("this node is a relay: ask another".into()));
        }
        self.give_up_overdue();
        while self.calls.timers.first().is_some_and(|(at, _)| *at <= self.now) {
            self.calls.stirred.extend(self.calls.timers.pop_first().map(|(_, task)| task));
        }
        if !self.is_open() {
            return;
        }
        self.propose_roster();
        // A claim before the takeover would make a copy's grant pass for this boot's.
        if self.past.may_be_shared() || self.is_taking_over() {
            return self.run_jobs(ROSTER);
        }
        self.start_inventories();
        for task in take(&mut self.calls.stirred) {
            self.run_jobs(&task);
        }
        for lane in [Lane::Callers, Lane::Background] {
            while let Some(task) = self.calls.turns.next(lane, self.batch_bytes) {
                self.run_jobs(&task);
            }
        }
        self.finish_inventories();
    }

    pub(crate) fn propose_retirements(&mut self) {
        for &(_, node) in &self.calls.retirements {
            if self.may_retire(node) {
                self.retirements.agree(node, NodeSet::of(self.config.me));
            }
        }
    }

    pub(crate) fn may_retire(&self, node: NodeId) -> bool {
        self.takes_part()
            && !self.retired.contains(self.config.me)
            && self.retirements.can_spare(&self.roster, node)
    }

    fn run_jobs(&mut self, task: &str) {
        let is_awaited = |job: &Job| job.call.is_some() && job.needs_majority;
        let is_choice = |it: &Inventory| {
            self.untried(it.call).is_some()
                && it.unconfirmed.as_ref().is_some_and(|tasks| tasks.contains(task))
        };
        let has_caller = self.calls.jobs.get(task).is_some_and(|jobs| jobs.iter().any(is_awaited))
            || self.calls.inventories.iter().any(is_choice);
        let lane = if has_caller { Lane::Callers } else { Lane::Background };
        self.step_jobs(task, lane);
        let first = self.calls.jobs.get(task).and_then(VecDeque::front);
        match first.is_some_and(|job| job.has_open_round(&self.tasks.get(task))) {
            true => self.calls.turns.take(task, lane),
            false => self.calls.turns.end(task),
        }
    }

    fn step_jobs(&mut self, task: &str, lane: Lane) {
        let (votes, may_soon_close) = (self.votes(), self.may_soon_close(task));
        let has_turn = task == ROSTER || self.calls.turns.is_free(task, lane, self.batch_bytes);
        while self.calls.jobs.contains_key(task) {
            let may_hold = self.may_hold(task);
            let queue = self.calls.jobs.get_mut(task).expect("it has a queue");
            let Some(job) = queue.front_mut() else {
                self.calls.jobs.remove(task);
                return;
            };
            let mut context = Context {
                now: self.now,
                config: &self.config,
                roster: &self.roster,
                proposal: self.succession.proposal.as_ref(),
                votes,
                may_hold,
                has_turn,
                may_soon_close,
                shared_fence: self.shared_fences.of(task),
                retired: self.retired,
                leaving: self.retirements.leaving(&self.roster),
                peers: &self.peers,
                barriers: &mut self.barriers,
            };
            match job.step(&self.tasks.get(task), &mut context) {
                Step::Wait(Time::NEVER) => return,
                Step::AwaitTurn => {
                    self.tasks.add(task);
                    return self.calls.turns.wait(task, lane);
                }
                Step::AwaitRoster => {
                    self.woken |= !replace(&mut self.succession.is_awaited, true);
                    return;
                }
                Step::Wait(until) => {
                    self.calls.timers.insert((until, task.into()));
                    return;
                }
                Step::Say(fact) => {
                    let is_claim = job.goal == Goal::Claim;
                    self.note_own_step(task, &fact, is_claim);
                    self.learn(task, &fact);
                    self.tasks.announce(task, fact);
                }
                Step::Finish(outcome) => {
                    let (goal, call) = (job.goal, job.call);
                    if let (Some(call), &Outcome::Granted { fence }) = (call, &outcome)
                        && self.may_withdraw(task, &self.tasks.get(task).chosen_value())
                        && self.calls.awaits_sync(call, fence)
                    {
                        return;
                    }
                    let queue = self.calls.jobs.get_mut(task).expect("it has a queue");
                    queue.pop_front();
                    // An application that keeps giving up and asking again must not cost a round trip for each try.
                    if queue.len() > 1 && !queue[1].has_barrier() {
                        let barrier = self.barriers.request();
                        queue.iter_mut().for_each(|job| job.share_barrier(barrier));
                    }
                    self.confirm(task, goal);
                    if let Some(call) = call {
                        self.conclude(call, task, outcome);
                    }
                }
            }
        }
    }

    /// Records that a job has just seen the fresh value of `task`.
    fn confirm(&mut self, task: &str, goal: Goal) {
        self.note_view(task);
        self.endings.stir(task);
        self.settle_attempts(task);
        self.woken |= self.shared_fences.forget(task);
        self.woken |= self.calls.changes.iter().any(|call| call.change.close.is_some());
        let value = self.tasks.get(task).chosen_value();
        if value.owner == Owner::Holder(self.config.me) {
            self.calls.confirmed.insert(task.into(), value.fence);
        } else {
            self.calls.confirmed.remove(task);
        }
        // An inventory's confirmation may be queued behind other calls, and the last one covers all.
        if goal == Goal::Confirm && self.calls.jobs[task].iter().all(|job| job.goal != Goal::Confirm) {
            for unconfirmed in self.calls.inventories.iter_mut().filter_map(|each| each.unconfirmed.as_mut())
            {
                unconfirmed.remove(task);
            }
        }
    }

    /// A dead boot proposed a value only after a majority's promises, so the barrier shows each task where such a
    /// proposal could still surface: it has an open ballot.
    fn start_inventories(&mut self) {
        for index in 0..self.calls.inventories.len() {
            let inventory = &self.calls.inventories[index];
            if inventory.unconfirmed.is_some() || !self.barriers.has_passed(inventory.barrier) {
                continue;
            }
            let may_be_mine = |task: &&String| {
                let register = self.tasks.get(task);
                // The caller of an earlier job may have left, and it must not take effect after the answer.
                register.chosen_value().owner == Owner::Holder(self.config.me)
                    || register.open_ballot().is_some()
                    || self.calls.jobs.contains_key(*task)
            };
            let all = self.tasks.iter().map(|(task, _)| task).chain(self.calls.jobs.keys());
            let unconfirmed: BTreeSet<String> = match self.untried(inventory.call) {
                Some(tasks) => tasks.filter(may_be_mine).cloned().collect(),
                None => all.filter(|task| *task != ROSTER).filter(may_be_mine).cloned().collect(),
            };
            for task in &unconfirmed {
                self.calls.push(task.clone(), Job::confirm_after_barrier(&self.tasks.get(task)));
            }
            self.calls.inventories[index].unconfirmed = Some(unconfirmed);
        }
    }

    fn finish_inventories(&mut self) {
        let finished =
            |inventory: &mut Inventory| inventory.unconfirmed.as_ref().is_some_and(BTreeSet::is_empty);
        for Inventory { call, .. } in Vec::from_iter(self.calls.inventories.extract_if(.., finished)) {
            if self.untried(call).is_some() {
                self.choose(call);
                continue;
            }
            let held = self.calls.confirmed.keys();
            let held = held.filter_map(|task| Some((task.clone(), self.confirmed_fence(task)?))).collect();
            self.calls.answer(call, Outcome::Mine(held));
        }
    }

    /// A task that is on its way out of this node's hands has none: a teammate may have it by now.
    pub(crate) fn confirmed_fence(&self, task: &str) -> Option<u64> {
        let first = self.calls.jobs.get(task).and_then(VecDeque::front);
        self.calls.confirmed.get(task).copied().filter(|_| !first.is_some_and(Job::may_have_given_up))
    }

    /// A call to retire this very node stays, and is done like any other.
    fn dismiss_calls(&mut self, outcome: &Outcome) {
        let Calls { jobs, inventories, retirements, roll_calls, changes, answers, .. } =
            take(&mut self.calls);
        let (own, others): (Vec<_>, _) = retirements
            .into_iter()
            .partition(|(_, node)| *node == self.config.me && self.retired.contains(*node));
        // A grant to a retired node counts for nothing.
        let may_count = |job: &Job, is_saved: bool| {
            let is_ending = is_saved && matches!(job.goal, Goal::Release | Goal::Complete);
            job.has_proposed && (job.goal, outcome) != (Goal::Claim, &Outcome::Retired)
                || is_ending && *outcome != Outcome::Retired
        };
        let jobs = jobs.into_iter().flat_map(|(task, jobs)| {
            let is_saved = self.endings.has(&task);
            jobs.into_iter().filter_map(move |job| Some((job.call?, may_count(&job, is_saved))))
        });
        let begun = self.retirements.proposed();
        let calls = jobs
            .chain(inventories.into_iter().map(|inventory| (inventory.call, false)))
            .chain(changes.into_iter().map(|change| (change.call, change.is_due)))
            .chain(roll_calls.into_values().flat_map(|roll_call| roll_call.calls).map(|call| (call, false)))
            .chain(others.into_iter().map(|(call, node)| (call, begun.contains(node))));
        (self.calls.answers, self.calls.retirements) = (answers, own);
        for (call, may_take_effect) in calls {
            self.calls.answer(call, if may_take_effect { Outcome::Unknown } else { outcome.clone() });
        }
        #[cfg(test)]
        if self.mistake == Some(crate::tests::Mistake::RelayDropsEndings) {
            return self.endings.stir_all();
        }
        self.resume_endings();
    }
}
