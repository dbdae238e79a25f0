//! Hands answers to their callers, and ends the calls whose callers have left.
//!
//! Invariant: a claim that can be given up stays so until the driver has its answer. No commit lies between the two.
//!
//! Invariant: after that, its grant is released only on proof that its caller has not read the answer, and only if no other call can have learned of it.

use std::cell::RefCell;
use std::collections::VecDeque;

use rille_claims::{Outcome, Request};
use rille_types::{NodeId, Time};

use super::ClaimsHost;
use crate::node::Node;
use crate::{CallId, Notice};

/// How many grants can be released for a caller that has left just as its answer came.
const LAST_GRANTS: usize = 64;

/// The last claims that could be given up and have made a grant, with their tasks, while no other call has been about those.
#[derive(Default)]
pub struct LastGrants(RefCell<VecDeque<(u64, String)>>);

impl LastGrants {
    pub fn note_call(&mut self, request: &Request) {
        self.0.get_mut().retain(|(_, task)| !may_tell_of(request, task));
    }

    pub fn note_list(&self) {
        self.0.take();
    }

    fn add(&mut self, call: u64, task: String) {
        let grants = self.0.get_mut();
        grants.truncate(LAST_GRANTS - 1);
        grants.push_front((call, task));
    }

    fn take(&mut self, call: u64) -> Option<String> {
        let grants = self.0.get_mut();
        grants.remove(grants.iter().position(|(of, _)| *of == call)?).map(|(_, task)| task)
    }
}

fn may_tell_of(request: &Request, task: &String) -> bool {
    *request == Request::Mine || request.tasks().contains(task)
}

pub struct OpenCall {
    pub request: Request,
    deadline: Time,
}

impl OpenCall {
    pub fn new(now: Time, request: &Request) -> Self {
        let deadline =
            if let Request::ClaimWithin(_, within) = request { now + *within } else { Time::NEVER };
        Self { request: request.clone(), deadline }
    }
}

impl ClaimsHost {
    /// The first deadline of a call whose answer is withheld.
    pub(super) fn withheld_until(&self) -> Time {
        self.withheld
            .iter()
            .filter_map(|call| Some(self.open.get(call)?.deadline))
            .min()
            .unwrap_or(Time::NEVER)
    }
}

impl Node {
    /// Gives up a claim whose caller has left, if it [can be](Request::can_be_given_up) and has no answer yet.
    /// A [`Request::Mine`] ends without one.
    pub fn give_up_claim(&mut self, now: Time, CallId(call): CallId) {
        let Some(OpenCall { request, .. }) = self.claims.open.get(&call) else { return };
        if *request == Request::Mine {
            self.claims.open.remove(&call);
        } else if request.can_be_given_up() && self.claims.withheld.contains(&call) {
            return self.answer_claim(now, call, Outcome::GivenUp);
        }
        self.claims.machine.give_up(now, call);
        self.step_claims(now);
    }

    /// Releases the task that such a claim has just been granted. The driver must be sure that the caller will never read that answer.
    pub fn release_unread_grant(&mut self, now: Time, CallId(call): CallId) {
        if let Some(task) = self.claims.last_grants.take(call)
            && let Err(refusal) = self.claim(now, Request::Release(task.clone()))
        {
            tracing::warn!(task, %refusal, "a task stays held, though its claim was given up");
        }
    }

    /// Gives up all claims that can be, since the node is about to stop.
    pub(in crate::node) fn give_up_claims(&mut self, now: Time) {
        let open = self.claims.open.iter().filter(|(_, call)| call.request.can_be_given_up());
        for call in Vec::from_iter(open.map(|(call, _)| CallId(*call))) {
            self.give_up_claim(now, call);
        }
    }

    /// The machine has done with those calls, and has made no grant.
    pub(super) fn give_up_withheld(&mut self, now: Time) {
        let is_due = |call: &&u64| self.claims.open.get(call).is_some_and(|it| it.deadline <= now);
        for call in Vec::from_iter(self.claims.withheld.iter().filter(is_due).copied()) {
            self.answer_claim(now, call, Outcome::GivenUp);
        }
    }

    /// Answers a claim whose grant has become durable, unless it has been given up meanwhile.
    pub(in crate::node) fn hand_over_grant(&mut self, now: Time, call: u64, fence: u64) {
        self.claims.machine.hand_over(now, call, fence);
        self.claims.handing_over = Some(call);
        self.step_claims(now);
        self.claims.handing_over = None;
    }

    pub(super) fn answer_claim(&mut self, now: Time, call: u64, outcome: Outcome) {
        // The call ends with the boot, once the driver has taken up the growth.
        if !self.knows(named_by(&outcome)) {
            self.claims.withheld.insert(call);
            return;
        }
        let request = self.claims.open.remove(&call).map(|open| open.request);
        self.claims.withheld.remove(&call);
        // A node gives a claim up by itself, so that says nothing of its teammates.
        if outcome != Outcome::GivenUp {
            self.claims.watch.note_answer();
        }
        let is_grant = matches!(outcome, Outcome::Granted { .. } | Outcome::Picked { .. });
        if !is_grant || self.claims.handing_over != Some(call) {
            return self.commits.tell_after(now, Notice::Claim(CallId(call), outcome));
        }
        let task = match &outcome {
            Outcome::Picked { task, .. } => Some(task),
            _ => request.as_ref().and_then(Request::task),
        };
        let is_unshared =
            |task: &&String| self.claims.open.values().all(|it| !may_tell_of(&it.request, task));
        if let Some(task) = task.filter(is_unshared) {
            self.claims.last_grants.add(call, task.clone());
        }
        self.notices.push_back(Notice::Claim(CallId(call), outcome));
    }
}

fn named_by(outcome: &Outcome) -> Option<NodeId> {
    match *outcome {
        Outcome::Refused { holder: node }
        | Outcome::AlreadyCompleted { by: node }
        | Outcome::StillHeld { holder: node, .. }
        | Outcome::Spared { witness: node, .. }
        | Outcome::Revoked { from: node, .. } => Some(node),
        _ => None,
    }
}
