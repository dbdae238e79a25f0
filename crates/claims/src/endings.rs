//! Releases and completions that outlast a restart, and the tasks that a node can list without a majority.
//!
//! Invariants:
//! - A saved ending records what a caller has said. It names one grant with its renewals, and ends no other.
//! - A disk that has missed a [confirmer](crate::confirmers) of its node carries out none from before: that boot may have confirmed the grant again.
//! - No boot that has had an ending confirms its grant afterwards, since a backup may bring the ending back. So a relay keeps it too, and carries it out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;

use rille_types::{NodeId, Role};
use serde::{Deserialize, Serialize};

use crate::job::{Goal, Job};
use crate::register::Register;
#[cfg(test)]
use crate::tests::Mistake;
use crate::value::{Owner, Value};
use crate::{Claims, Closed, Outcome, Output, TaskView};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ending {
    /// That of the grant, before any renewal.
    fence: u64,
    pub completes: bool,
    #[cfg(test)]
    #[serde(skip)]
    mistake: Option<Mistake>,
}

impl Ending {
    /// Whether `value` is its grant.
    pub fn ends(self, me: NodeId, value: &Value) -> bool {
        #[cfg(test)]
        match self.mistake {
            Some(Mistake::EndAnyGrant) => return value.grant_of(me).is_some(),
            Some(Mistake::EndNoRenewal) => return value.grant_of(me) == Some(self.fence),
            _ => {}
        }
        value.grant_of(me).is_some() && value.first_fence() == self.fence
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Endings {
    saved: BTreeMap<String, Ending>,
    /// The tasks whose jobs or chosen values have changed.
    stirred: BTreeSet<String>,
}

impl Endings {
    pub fn restore(&mut self, task: String, ending: Ending) {
        self.saved.insert(task, ending);
    }

    pub fn has(&self, task: &str) -> bool {
        self.saved.contains_key(task)
    }

    pub fn of(&self, task: &str) -> Option<Ending> {
        self.saved.get(task).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.saved.is_empty()
    }

    pub fn forget(&mut self, closed: &Closed) {
        self.saved.retain(|task, _| !closed.covers(task));
    }

    pub fn stir(&mut self, task: &str) {
        self.stirred.insert(task.into());
    }

    #[cfg(test)]
    pub fn stir_all(&mut self) {
        self.stirred.extend(self.saved.keys().cloned());
    }
}

impl Claims {
    /// The tasks that this disk has been granted and has not been asked to end. That is no grant: one may have been taken away unheard.
    ///
    /// `None` if the node knows that its disk may be behind, or a copy, or while a claim of an earlier boot may have been granted unheard.
    pub fn held(&self) -> Option<Vec<TaskView>> {
        let me = self.config.me;
        let held = self.tasks.iter().filter(|(task, register)| {
            [register.chosen_value(), register.accepted_value()].iter().all(|it| it.grant_of(me).is_some())
                && !self.endings.has(task)
                && !self.may_withdraw(task, &register.chosen_value())
        });
        (self.knows_own_grants() && !self.has_unsettled_tasks())
            .then(|| held.map(|(task, _)| self.view(task)).collect())
    }

    /// Whether only such a claim keeps it from giving its list.
    pub fn has_unsettled_tasks(&self) -> bool {
        self.knows_own_grants() && self.tasks.iter().any(|(task, register)| self.is_unsettled(task, register))
    }

    /// Whether the task may be this node's by a claim of another boot, and no caller will hear of that.
    /// A plain claim stands until its caller asks again, so it counts only once a voter has accepted its grant.
    pub(crate) fn is_unsettled(&self, task: &str, register: &Register) -> bool {
        if register.open_ballot().is_none() {
            return false;
        }
        let (me, value) = (self.config.me, register.accepted_value());
        let is_proposed = value.grant_of(me).is_some()
            && value.made_by.is_none_or(|it| it.boot != self.config.boot)
            && !self.may_withdraw(task, &value);
        (is_proposed || self.withdrawals.cut_off.contains(task))
            && register.chosen_value().grant_of(me).is_none()
    }

    /// Whether the task is known to be free or another's, and no round may have given it to this node since. Only this node's
    /// own claims could, and a boot that has recovered knows of all of those.
    pub fn has_no_grant(&self, task: &str) -> bool {
        let register = self.tasks.get(task);
        let is_settled = register.chosen_ballot().is_some() && register.open_ballot().is_none();
        let is_idle = self.calls.jobs.get(task).is_none_or(VecDeque::is_empty) && !self.endings.has(task);
        let is_elsewhere = match register.chosen_value().owner {
            Owner::Nobody => true,
            Owner::Holder(holder) => holder != self.config.me,
            Owner::Finisher(_) | Owner::Roster(_) => false,
        };
        self.recovered && self.is_open() && self.knows_own_grants() && is_settled && is_idle && is_elsewhere
    }

    /// Has a release or a completion answered with [`Outcome::Saved`] as soon as it is, if that is before a majority's answer.
    pub fn answer_when_saved(&mut self, task: &str, call: u64) {
        let jobs = self.calls.jobs.get_mut(task).into_iter().flatten();
        jobs.filter(|job| job.call == Some(call)).for_each(|job| job.needs_majority = false);
    }

    fn knows_own_grants(&self) -> bool {
        let is_behind = self.past.is_lost() || self.is_found_behind;
        !is_behind && !self.has_copy() && !self.retired.contains(self.config.me) && self.role() != Role::Relay
    }

    /// Queues the saved withdrawals and endings, while there are no other jobs.
    pub(crate) fn resume_endings(&mut self) {
        for (task, &withdrawal) in &self.withdrawals.open {
            self.calls.push(task.clone(), Job::new(Goal::Withdraw(withdrawal), None));
        }
        for (task, &ending) in &self.endings.saved {
            self.calls.push(task.clone(), Job::new(Goal::End(ending), None));
        }
    }

    /// Whether a job carries out an ending that has no caller in this boot, or a withdrawal of an earlier one.
    fn is_inherited(&self, job: &Job) -> bool {
        matches!(job.goal, Goal::End(_))
            || matches!(job.goal, Goal::Withdraw(it) if it.boot != self.config.boot)
    }

    pub(crate) fn has_inherited_endings(&self) -> bool {
        self.calls.jobs.values().flatten().any(|job| self.is_inherited(job))
    }

    pub(crate) fn drop_inherited_endings(&mut self) {
        #[cfg(test)]
        if self.mistake == Some(Mistake::KeepInheritedEndings) {
            return;
        }
        let mut jobs = take(&mut self.calls.jobs);
        for (task, queue) in &mut jobs {
            for job in queue {
                if !self.is_inherited(job) {
                    continue;
                }
                // It goes at once, or a relay would resume it.
                match std::mem::replace(job, Job::new(Goal::Confirm, None)).goal {
                    Goal::End(_) => drop(self.endings.saved.remove(task)),
                    _ => drop(self.withdrawals.open.remove(task)),
                }
                self.rewrite_notes(task);
                self.calls.answers.push(Output::Dropped(task.clone()));
                self.calls.stirred.insert(task.clone());
                self.endings.stir(task);
            }
        }
        self.calls.jobs = jobs;
    }

    /// Saves how the first job that ends each task's present grant does so.
    pub(crate) fn save_endings(&mut self) {
        for task in take(&mut self.endings.stirred) {
            let mut ending = self.endings_of(&task).flatten().next();
            // The grant may be long over, or a copy's.
            let is_listed = self.knows_own_grants()
                && self.tasks.get(&task).accepted_value().grant_of(self.config.me).is_some();
            if ending.take_if(|it| self.endings.saved.get(&task) != Some(it) && !is_listed).is_some() {
                self.endings.stir(&task);
            }
            if self.endings.saved.get(&task) != ending.as_ref() {
                match ending {
                    Some(ending) => {
                        self.endings.saved.insert(task.clone(), ending);
                        self.sync_notes(&task);
                    }
                    None => {
                        self.endings.saved.remove(&task);
                        self.rewrite_notes(&task);
                    }
                }
            }
            for (place, is_saved) in self.are_saved(&task).into_iter().enumerate() {
                let job = &mut self.calls.jobs.get_mut(&task).expect("it has jobs")[place];
                if let Some(call) = job.call.take_if(|_| is_saved && !job.needs_majority) {
                    self.calls.answer(call, Outcome::Saved);
                }
            }
        }
    }

    /// For each job of a task, whether the saved ending stands for it. It does for a repeat too, unless a claim lies between.
    pub(crate) fn are_saved(&self, task: &str) -> Vec<bool> {
        let saved = self.endings.saved.get(task).copied().filter(|_| self.knows_own_grants());
        let (mut has_ended, mut is_claimed_again) = (false, false);
        let is_saved = |(job, ending): (&Job, Option<Ending>)| {
            is_claimed_again |= has_ended && job.goal == Goal::Claim;
            has_ended |= ending.is_some();
            saved.is_some() && ending == saved && !is_claimed_again
        };
        self.jobs_of(task).zip(self.endings_of(task)).map(is_saved).collect()
    }

    /// For each job of a task, how it would end the present grant.
    fn endings_of(&self, task: &str) -> impl Iterator<Item = Option<Ending>> {
        let value = self.tasks.get(task).chosen_value();
        let is_final = !self.may_withdraw(task, &value);
        self.jobs_of(task).map(move |job| {
            let ending = match job.goal {
                Goal::Release | Goal::Complete => Ending {
                    fence: value.first_fence(),
                    completes: job.goal == Goal::Complete,
                    #[cfg(test)]
                    mistake: None,
                },
                Goal::End(ending) => ending,
                _ => return None,
            };
            (is_final && ending.ends(self.config.me, &value)).then_some(ending)
        })
    }

    fn jobs_of(&self, task: &str) -> impl Iterator<Item = &Job> {
        self.calls.jobs.get(task).into_iter().flat_map(VecDeque::iter)
    }

    /// Makes the endings that this boot has inherited follow its planted mistake.
    #[cfg(test)]
    pub(crate) fn plant_mistake(&mut self, mistake: Option<Mistake>) {
        self.mistake = mistake;
        if mistake == Some(Mistake::ForgetWithdrawals) {
            self.withdrawals.open.clear();
            self.calls.jobs.clear();
            self.resume_endings();
        }
        for job in self.calls.jobs.values_mut().flatten() {
            match &mut job.goal {
                Goal::End(ending) => ending.mistake = mistake,
                Goal::Withdraw(withdrawal) => withdrawal.mistake = mistake,
                _ => {}
            }
        }
    }
}
