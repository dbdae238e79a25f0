//! What applications and operators are shown.

use std::mem::take;

use rille_types::{NodeId, NodeSet};

use crate::job::{Goal, Job};
use crate::recovery::replies_needed;
use crate::register::Owner;
use crate::{Claims, Output, Pending, Request, TaskState, TaskView};

impl Claims {
    /// Every task that this node has heard of.
    pub fn tasks(&self) -> Vec<TaskView> {
        self.tasks.iter().map(|(task, _)| self.view(task)).collect()
    }

    /// The requests without an answer.
    pub fn pending(&self) -> Vec<Pending> {
        let mut pending = Vec::new();
        for (task, queue) in &self.calls.jobs {
            for job in queue {
                let request = match job.goal {
                    Goal::Claim => Request::Claim(task.clone()),
                    Goal::Release => Request::Release(task.clone()),
                    Goal::Complete => Request::Complete(task.clone()),
                    Goal::Confirm => continue,
                };
                pending.push(self.explain_job(request, &queue[0]));
            }
        }
        for inventory in &self.calls.inventories {
            let job =
                inventory.unconfirmed.iter().flatten().find_map(|task| self.calls.jobs.get(task)?.front());
            pending.push(match job {
                Some(job) => self.explain_job(Request::Mine, job),
                None => self.explain(Request::Mine, self.barriers.echoes(inventory.barrier, &self.peers)),
            });
        }
        pending.extend(self.calls.retirements.iter().map(|&(_, node)| self.explain_retirement(node)));
        pending
    }

    fn explain_job(&self, request: Request, job: &Job) -> Pending {
        let mut pending = self.explain(request, job.answered(&self.peers, &self.barriers));
        if let Some(rival) = job.rival() {
            pending.reason += "; another node has a round open on this task";
            pending.waiting_for |= NodeSet::of(rival) - self.retired;
        }
        pending
    }

    fn explain(&self, request: Request, answered: NodeSet) -> Pending {
        let votes = answered.len() + usize::from(self.recovered);
        let mut reason = format!("has {votes} of the {} votes that make a majority", self.config.majority());
        let mut silent = self.teammates() - answered;
        let (repliers, recovered) = self.peers.repliers();
        let recovering = (repliers - recovered).len();
        if !self.recovered {
            let (replies, needed) = (repliers.len(), replies_needed(&self.config, recovering));
            reason += &format!(
                "; this node cannot vote until {needed} teammates answer its restart, and {replies} have"
            );
            if self.teammates().len() < needed {
                reason += "; too few are left after retirements, unless disk_faults is lowered";
            }
            silent |= self.teammates() - repliers;
        }
        if recovering > 0 {
            reason += &format!("; teammates that cannot vote yet after a restart: {recovering}");
        }
        Pending { request, reason, waiting_for: silent }
    }

    fn explain_retirement(&self, node: NodeId) -> Pending {
        let voters = self.retirements.witnesses(&self.config, node, &self.peers);
        let (reason, waiting_for) = if !self.config.declares(node) {
            ("the team has no such node".into(), NodeSet::EMPTY)
        } else if voters.is_empty() {
            ("retiring this node would leave fewer nodes than a majority".into(), NodeSet::EMPTY)
        } else {
            let reason = format!(
                "{} of the {} nodes that make a majority agree",
                voters.len(),
                self.config.majority()
            );
            (reason, self.teammates() - voters - NodeSet::of(node))
        };
        Pending { request: Request::Retire(node), reason, waiting_for }
    }

    fn teammates(&self) -> NodeSet {
        self.config.team() - NodeSet::of(self.config.me) - self.retired
    }

    pub(crate) fn view(&self, task: &str) -> TaskView {
        let value = self.tasks.get(task).chosen_value();
        let confirmed = self.calls.confirmed.get(task) == Some(&value.fence);
        let state = match value.owner {
            Owner::Nobody => TaskState::Free,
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
