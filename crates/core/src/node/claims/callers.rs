//! Hands answers to their callers, and ends the calls whose callers have left.
//!
//! Invariant: a claim that can be given up stays so until the driver has its answer. No commit lies between the two.

use rille_claims::{Outcome, Request};
use rille_types::{NodeId, Time};

use super::ClaimsHost;
use crate::node::Node;
use crate::{CallId, Notice};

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
        self.claims.open.remove(&call);
        self.claims.withheld.remove(&call);
        // A node gives a claim up by itself, so that says nothing of its teammates.
        if outcome != Outcome::GivenUp {
            self.claims.watch.note_answer();
        }
        let is_grant = matches!(outcome, Outcome::Granted { .. } | Outcome::Picked { .. });
        match is_grant && self.claims.handing_over == Some(call) {
            true => self.notices.push_back(Notice::Claim(CallId(call), outcome)),
            false => self.commits.tell_after(now, Notice::Claim(CallId(call), outcome)),
        }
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
