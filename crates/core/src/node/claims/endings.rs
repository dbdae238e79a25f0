//! What a node can do about its own tasks without a majority.

use std::time::Duration;

use rille_claims::{Outcome, Request, TaskView};
use rille_types::Time;

use crate::node::Node;
use crate::{CallId, Refusal};

impl Node {
    /// A [claim](Self::claim) call that is answered as soon as it is saved, if it releases or completes a task that is [held](Self::held).
    /// Nor does it need teammates if the node has heard of the grant's end.
    pub fn claim_until_saved(&mut self, now: Time, request: Request) -> Result<CallId, Refusal> {
        let (call, task) = (self.admit_claim(now, &request)?, request.task().cloned().unwrap_or_default());
        if matches!(request, Request::Release(_) | Request::Complete(_))
            && self.claims.machine.has_no_grant(&task)
        {
            self.answer_claim(now, call.0, Outcome::NotHolder);
            return Ok(call);
        }
        self.claims.machine.request(now, call.0, request);
        self.claims.machine.answer_when_saved(&task, call.0);
        self.step_claims(now);
        Ok(call)
    }

    /// The tasks that this disk has been granted and has not been asked to end. One may have been taken away unheard.
    pub fn held(&self) -> Result<Vec<TaskView>, Refusal> {
        self.check_application()?;
        if self.retired().contains(self.store.me) {
            return Err(Refusal::Retired);
        }
        let held = self.claims.machine.held().ok_or_else(|| {
            let cause = match () {
                () if self.may_be_copy() => "another robot may be working on this node's tasks: see its status",
                () if self.has_unsettled_tasks() => "a claim from before this node's restart may have been granted, which only a majority can tell",
                () => "this node cannot tell which tasks it holds until enough voters have answered it",
            };
            Refusal::CatchingUp(cause.into())
        })?;
        self.claims.last_grants.note_list();
        Ok(held.into_iter().filter_map(|task| self.shown(task)).collect())
    }

    /// Whether that list waits only for the outcome of an earlier boot's claim.
    pub fn has_unsettled_tasks(&self) -> bool {
        self.claims.machine.has_unsettled_tasks()
    }

    /// Has the next commit start at once, for an ending that has just been staged.
    pub(super) fn sync_ending(&mut self, now: Time, task: String) {
        let finished = self.finished_commits();
        self.claims.unsynced.retain(|_, commit| *commit > finished);
        self.claims.unsynced.insert(task, self.counters.commits + 1);
        self.commits.within(now, Duration::ZERO);
    }

    pub(super) fn is_ending_synced(&self, task: &str) -> bool {
        self.claims.unsynced.get(task).is_none_or(|commit| *commit <= self.finished_commits())
    }

    fn finished_commits(&self) -> u64 {
        self.counters.commits - u64::from(self.commits.is_running())
    }
}
