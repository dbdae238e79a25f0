//! Releases and completions that outlast a restart, and the tasks that a node can list without a majority.
//!
//! Invariants:
//! - A saved ending records what a caller has said. It names one grant with its renewals, and ends no other.
//! - A disk that has missed a boot of its node carries out none from before: that boot may have confirmed the grant again.
//! - No boot that has had an ending confirms its grant afterwards, since a backup may bring the ending back. So a relay keeps it too, and carries it out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;

use rille_types::{NodeId, Role};
use serde::{Deserialize, Serialize};

use crate::job::{Goal, Job};
use crate::saved::Key;
#[cfg(test)]
use crate::tests::Mistake;
use crate::value::Value;
use crate::{Claims, Closed, Outcome, TaskView};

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

    /// Returns the tasks whose endings it has dropped.
    pub fn forget(&mut self, closed: &Closed) -> Vec<String> {
        self.saved.extract_if(.., |task, _| closed.covers(task)).map(|(task, _)| task).collect()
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
    /// `None` if the node knows that its disk may be behind, or a copy.
    pub fn held(&self) -> Option<Vec<TaskView>> {
        let me = self.config.me;
        let held = self.tasks.iter().filter(|(task, register)| {
            [register.chosen_value(), register.accepted_value()].iter().all(|it| it.grant_of(me).is_some())
                && !self.endings.has(task)
                && !self.may_withdraw(task, &register.chosen_value())
        });
        self.knows_own_grants().then(|| held.map(|(task, _)| self.view(task)).collect())
    }

    /// Has a release or a completion answered with [`Outcome::Saved`] as soon as it is, if that is before a majority's answer.
    pub fn answer_when_saved(&mut self, task: &str, call: u64) {
        let jobs = self.calls.jobs.get_mut(task).into_iter().flatten();
        jobs.filter(|job| job.call == Some(call)).for_each(|job| job.needs_majority = false);
    }

    /// Whether this node is a relay with endings or withdrawals from an earlier role. It proposes those as an observer would.
    pub(crate) fn is_winding_up(&self) -> bool {
        let has_work = !self.endings.saved.is_empty() || !self.withdrawals.open.is_empty();
        has_work && self.role() == Role::Relay && !self.retired.contains(self.config.me) && !self.has_copy()
    }

    fn knows_own_grants(&self) -> bool {
        let is_behind = self.past.is_lost() || self.lacks_boots && !self.recovered;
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

    /// Drops the endings that have no caller in this boot, and the withdrawals of earlier ones.
    pub(crate) fn drop_inherited_endings(&mut self) {
        #[cfg(test)]
        if self.mistake == Some(Mistake::KeepInheritedEndings) {
            return;
        }
        for (task, queue) in &mut self.calls.jobs {
            for job in queue {
                match job.goal {
                    // It goes at once, or a relay would resume it.
                    Goal::End(_) => self
                        .outputs
                        .extend(self.endings.saved.remove(task).map(|_| Key::Ending(task.clone()).remove())),
                    Goal::Withdraw(it) if it.boot != self.config.boot => self.withdrawals.remove(task),
                    _ => continue,
                }
                *job = Job::new(Goal::Confirm, None);
                self.calls.stirred.insert(task.clone());
                self.endings.stir(task);
            }
        }
    }

    /// Saves how the first job that ends each task's present grant does so.
    pub(crate) fn save_endings(&mut self) {
        for task in take(&mut self.endings.stirred) {
            let (mut ending, key) = (self.endings_of(&task).flatten().next(), Key::Ending(task.clone()));
            // The grant may be long over, or a copy's.
            if ending
                .take_if(|it| self.endings.saved.get(&task) != Some(it) && !self.knows_own_grants())
                .is_some()
            {
                self.endings.stir(&task);
            }
            if self.endings.saved.get(&task) != ending.as_ref() {
                self.outputs.push_back(ending.map_or_else(|| key.remove(), |ending| key.save(&ending)));
                match ending {
                    Some(ending) => self.endings.saved.insert(task.clone(), ending),
                    None => self.endings.saved.remove(&task),
                };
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
        for job in self.calls.jobs.values_mut().flatten() {
            match &mut job.goal {
                Goal::End(ending) => ending.mistake = mistake,
                Goal::Withdraw(withdrawal) => withdrawal.mistake = mistake,
                _ => {}
            }
        }
    }
}
