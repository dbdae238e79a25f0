//! What applications and operators are shown.

use std::iter::repeat;
use std::mem::take;

use rille_types::{NodeId, NodeSet, Role};

use crate::calls::Calls;
use crate::job::{Goal, Job};
use crate::recovery::Past;
use crate::succession::{ChangeCall, ROSTER};
use crate::value::Owner;
use crate::{Claims, Fingerprint, Obstacle, Output, Pending, Request, TaskState, TaskView};

/// Why a request has no answer yet, and the nodes whose answer could help.
type Wait = (String, NodeSet);

impl Claims {
    /// Every task that this node has heard of.
    pub fn tasks(&self) -> Vec<TaskView> {
        self.tasks.iter().map(|(task, _)| self.view(task)).collect()
    }

    /// Whether this node has heard of a task, and so has an entry for it.
    pub fn has_task(&self, task: &str) -> bool {
        self.tasks.has(task)
    }

    /// The requests without an answer.
    pub fn pending(&self) -> Vec<Pending> {
        let (mut waits, mut saved) = (Vec::new(), Vec::new());
        for (task, queue) in &self.calls.jobs {
            for (job, is_saved) in queue.iter().zip(self.are_saved(task)) {
                let request = match job.goal {
                    Goal::Claim => Request::Claim(task.clone()),
                    Goal::Release => Request::Release(task.clone()),
                    Goal::Complete => Request::Complete(task.clone()),
                    Goal::End(ending) if ending.completes => Request::Complete(task.clone()),
                    Goal::End(_) | Goal::Withdraw(_) => Request::Release(task.clone()),
                    Goal::Revoke(terms) => Request::Revoke(task.clone(), terms),
                    Goal::Confirm | Goal::NextRoster => continue,
                };
                waits.push((request, self.explain_job(&queue[0])));
                saved.push(is_saved || matches!(job.goal, Goal::Withdraw(_)));
            }
        }
        for inventory in &self.calls.inventories {
            let job =
                inventory.unconfirmed.iter().flatten().find_map(|task| self.calls.jobs.get(task)?.front());
            let wait =
                job.map_or_else(|| self.explain_barrier(inventory.barrier), |job| self.explain_job(job));
            let choice =
                self.untried(inventory.call).map(|tasks| Request::ClaimAny(tasks.cloned().collect(), None));
            waits.push((choice.unwrap_or(Request::Mine), wait));
        }
        let Calls { retirements, changes, .. } = &self.calls;
        waits.extend(
            retirements.iter().map(|&(_, node)| (Request::Retire(node), self.explain_retirement(node))),
        );
        waits.extend(
            changes.iter().map(|call| (Request::Change(call.change.clone()), self.explain_change(call))),
        );
        for &node in self.calls.roll_calls.keys() {
            let wait = match self.retirements.can_spare(&self.roster, node) {
                true => (
                    "a majority and all teammates in reach must first listen for the node, and not hear it"
                        .into(),
                    self.awaited_witnesses(node) - NodeSet::of(self.config.me),
                ),
                false => self.explain_retirement(node),
            };
            waits.push((Request::Retire(node), wait));
        }
        let held_up = self.explain_closure();
        let pending = |((request, wait), is_saved)| {
            let (reason, waiting_for) = held_up.clone().unwrap_or(wait);
            Pending { request, reason, waiting_for, is_saved }
        };
        waits.into_iter().zip(saved.into_iter().chain(repeat(false))).map(pending).collect()
    }

    /// Whether its [obstacle](Self::obstacle) is a lost majority, which it can be only before the node has recovered.
    pub fn awaits_lost_majority(&self) -> bool {
        !self.recovered && self.obstacle() == Some(Obstacle::LostMajority)
    }

    /// What keeps this node from voting or from answering its calls. It takes no longer as tasks and calls grow.
    pub fn obstacle(&self) -> Option<Obstacle> {
        let ((repliers, recovered), replies_needed) =
            (self.peers.repliers(), self.replies_for_unnoticed_faults());
        let differences = self.differences();
        Some(match () {
            () if self.retired.contains(self.config.me) || self.role() == Role::Relay => return None,
            () if self.has_running_copy() => Obstacle::Copy,
            () if self.past == Past::SecondFirst => Obstacle::UsedBefore,
            () if differences.iter().any(|source| Fingerprint::is_hardware(*source)) => {
                Obstacle::OtherHardware
            }
            () if !differences.is_empty() => Obstacle::OtherDirectory,
            () if self.past == Past::Unplaced => Obstacle::UnknownHardware,
            () if !self.roster.declares(self.config.me) => Obstacle::NotAdded,
            () if (self.roster.voters() - self.retired).len() < self.roster.majority() => {
                Obstacle::NoMajority
            }
            () if !self.recovered && self.role() != Role::Voter => {
                Obstacle::Silence(self.teammates() - recovered)
            }
            () if !self.recovered && self.teammates().len() < replies_needed => Obstacle::NoRecovery,
            () if !self.recovered && (replies_needed..self.replies_needed()).contains(&repliers.len()) => {
                Obstacle::LostDisks(self.roster.voters() - NodeSet::of(self.config.me) - repliers)
            }
            () if !self.recovered && repliers.len() >= replies_needed && self.has_lost_majority() => {
                Obstacle::LostMajority
            }
            () if !self.recovered => Obstacle::Recovering(
                self.replies_needed().saturating_sub(repliers.len()),
                self.teammates() - repliers,
            ),
            () => {
                let running = self.calls.turns.any().and_then(|task| self.calls.jobs.get(task));
                let job = running.into_iter().chain(self.calls.jobs.values()).find_map(|queue| queue.front());
                let answered = match (self.barriers.awaited(), job) {
                    (Some(barrier), _) => self.barriers.acks(barrier, &self.peers),
                    (None, job) => job?.answered(&self.peers, &self.barriers),
                };
                Obstacle::Silence(self.teammates() - answered)
            }
        })
    }

    /// The other voters that cannot help, unless those of `group` that are known to vote are a majority.
    pub fn lacked_by(&self, group: NodeSet) -> Option<NodeSet> {
        let votes = |&node: &NodeId| self.peers.current(node).is_some_and(|head| head.recovered);
        let able: NodeSet = (group & self.roster.voters()).iter().filter(votes).collect();
        let is_short = able.len() + usize::from(self.votes()) < self.roster.majority();
        (is_short && self.role() != Role::Relay && !self.retired.contains(self.config.me))
            .then(|| self.teammates() - able)
    }

    /// The other voters that have started, and are known not to vote yet.
    pub fn recovering(&self) -> NodeSet {
        self.teammates()
            .iter()
            .filter(|node| self.peers.current(*node).is_some_and(|head| !head.recovered))
            .collect()
    }

    /// What holds up every call, if anything does.
    fn explain_closure(&self) -> Option<Wait> {
        if self.has_running_copy() {
            return Some(("another robot runs a copy of this node".into(), NodeSet::EMPTY));
        }
        if self.has_copy() {
            return Some((
                "this node has last run elsewhere, and may still be running there".into(),
                NodeSet::EMPTY,
            ));
        }
        if self.past == Past::Unplaced {
            return Some(("a copy of this node may be working on its tasks".into(), NodeSet::EMPTY));
        }
        if self.may_be_copy() {
            return Some((
                "this node's first log has been used before, perhaps by another robot".into(),
                NodeSet::EMPTY,
            ));
        }
        if !self.roster.declares(self.config.me) {
            return Some(("this node has not heard that the team has added it".into(), self.teammates()));
        }
        let (reason, silent) = self.explain_barrier(self.succession.collection?);
        Some((format!("the team is changing, which {reason}"), silent))
    }

    fn explain_job(&self, job: &Job) -> Wait {
        if !self.barriers.has_passed(self.fingerprint_barrier) {
            return self.explain_barrier(self.fingerprint_barrier);
        }
        if self.is_taking_over() && self.takeover_lacks_listeners() {
            let silent = self.teammates() - self.barriers.listeners(self.fingerprint_barrier, &self.peers);
            return ("more teammates must hear where this node runs since its restart".into(), silent);
        }
        let (mut reason, mut silent) = self.explain(job.answered(&self.peers, &self.barriers));
        if let Some(rival) = job.rival() {
            reason += "; another node has a round open on this task";
            silent |= NodeSet::of(rival) - self.retired;
        }
        (reason, silent)
    }

    fn explain_barrier(&self, barrier: u32) -> Wait {
        self.explain(self.barriers.acks(barrier, &self.peers))
    }

    fn explain(&self, answered: NodeSet) -> Wait {
        let votes = answered.len() + usize::from(self.votes());
        let mut reason = format!("has {votes} of the {} votes that make a majority", self.roster.majority());
        let mut silent = self.teammates() - answered;
        let (repliers, recovered) = self.peers.repliers();
        let recovering = (repliers - recovered).len();
        let (replies, needed) = (repliers.len(), self.replies_needed());
        if !self.recovered && self.role() == Role::Voter && replies < needed {
            reason += &format!(
                "; this node cannot vote until {needed} teammates answer its restart, and {replies} have"
            );
            silent |= self.teammates() - repliers;
        }
        if !self.recovered && self.has_lost_majority() {
            reason +=
                "; most voters have lost their disks, and may have forgotten nodes that the team has added";
        }
        if recovering > 0 {
            reason += &format!("; teammates that cannot vote yet after a restart: {recovering}");
        }
        let can_recover = self.teammates().len() >= self.roster.replies_needed(&self.config, 0);
        if !can_recover && (!self.recovered || recovering > 0) {
            reason += "; too few are left after retirements, unless disk_faults is lowered or an operator vouches for the disks";
        }
        (reason, silent)
    }

    /// How far the round for the next roster has come.
    fn explain_round(&self) -> Wait {
        let job = self.calls.jobs.get(ROSTER).and_then(|queue| queue.front());
        self.explain(job.map_or(NodeSet::EMPTY, |job| job.answered(&self.peers, &self.barriers)))
    }

    fn explain_retirement(&self, node: NodeId) -> Wait {
        if !self.roster.declares(node) {
            return ("the team has no such node".into(), NodeSet::EMPTY);
        }
        let (voters, majority) =
            (self.retirements.voters(node) & self.roster.voters(), self.roster.majority());
        if !self.retirements.leaving(&self.roster).contains(node) {
            ("retiring this node would leave fewer nodes than a majority".into(), NodeSet::EMPTY)
        } else if self.retired.contains(node) {
            let (reason, silent) = self.explain_round();
            (format!("the node is retired and is owed nothing, but shrinking the majority {reason}"), silent)
        } else {
            let reason = format!("{} of the {majority} nodes that make a majority agree", voters.len());
            (reason, self.teammates() - voters - NodeSet::of(node))
        }
    }

    fn explain_change(&self, call: &ChangeCall) -> Wait {
        let next = self.roster.changed(&self.config, self.retired, &call.change);
        let absent = next.as_ref().map_or(NodeSet::EMPTY, |next| {
            self.roster.promoted_needed_for(next, &self.config) - call.present
        });
        let needed = next.map_or(0, |next| self.roster.needed_for(&next, &self.config));
        let running = self.running(call.barrier) - self.retired;
        if !self.barriers.has_passed(call.barrier) {
            self.explain_barrier(call.barrier)
        } else if !absent.is_empty() {
            ("the new team has no majority without its new voter, which has not answered".into(), absent)
        } else if running.len() < needed {
            let reason = format!(
                "the new team needs {needed} of the present voters, and {} have answered",
                running.len()
            );
            (reason, self.teammates() - running)
        } else {
            self.explain_round()
        }
    }

    /// The other voters that are not retired.
    pub(crate) fn teammates(&self) -> NodeSet {
        self.roster.voters() - NodeSet::of(self.config.me) - self.retired
    }

    pub(crate) fn view(&self, task: &str) -> TaskView {
        let value = self.tasks.get(task).chosen_value();
        let confirmed = self.calls.confirmed.get(task) == Some(&value.fence);
        let state = match value.owner {
            Owner::Nobody | Owner::Roster(_) => TaskState::Free,
            Owner::Holder(holder) if self.retired.contains(holder) => TaskState::Free,
            Owner::Holder(holder) if holder == self.config.me && !confirmed => TaskState::Unconfirmed,
            Owner::Holder(holder) => TaskState::Held(holder),
            Owner::Finisher(node) => TaskState::Completed(node),
        };
        TaskView { task: task.into(), state, fence: value.fence }
    }

    /// Remembers how `task` looks before something that may change that.
    pub(crate) fn note_view(&mut self, task: &str) {
        if !self.views_before.contains_key(task) {
            self.views_before.insert(task.into(), self.view(task));
        }
    }

    /// Tells watchers of the net changes, so a node that catches up skips the states in between.
    pub(crate) fn show_changes(&mut self) {
        for (task, before) in take(&mut self.views_before) {
            let view = self.view(&task);
            if view != before {
                self.outputs.push_back(Output::Changed(view));
            }
        }
    }
}
