//! P7: a node's list of its tasks needs no majority, but it has each task that the node holds, and none that it has ended.
//!
//! Only a disk fault that the node cannot notice excuses a list, until a majority has answered it. A node may refuse the
//! list after any disk fault, or once a restart has cut off a claim.

use std::collections::BTreeMap;

use rille_claims::{Outcome, Request};
use rille_types::{NodeId, Time};

use super::needless::{CLAIM_TIME, spans_together};
use super::p7_claims::{Call, Claims};
use crate::facts::Facts;
use crate::violation::{Violations, seconds};
use crate::{NodeChange, Promise};

#[derive(Default)]
pub struct Lists {
    /// Since when each running node has refused its list.
    refusing: BTreeMap<NodeId, Time>,
}

impl Lists {
    pub fn given(
        &mut self,
        (facts, claims): (&Facts, &Claims),
        violations: &mut Violations,
        (at, node): (Time, NodeId),
        listed: &[String],
    ) {
        self.end_refusal(facts, violations, at, node);
        let calls = || claims.calls.iter().filter(|call| call.node == node);
        let mut losses = facts.world.losses.iter().rev().filter(|loss| loss.node == node);
        let unnoticed = losses.find(|loss| !matches!(loss.cause, NodeChange::Wipe | NodeChange::Restore(_)));
        let is_listing = |call: &Call| matches!(call.outcome, Some(Outcome::Mine(_)));
        if unnoticed.is_some_and(|loss| !calls().any(|call| call.called > loss.at && is_listing(call))) {
            return;
        }
        let mut object = |evidence: String| violations.add(Promise::P7, at, node, || evidence);
        for title in claims.held_by(node).filter(|title| !listed.contains(title)) {
            object(format!("holds {title:?}, which `held` left out"));
        }
        for title in listed.iter().filter(|title| !claims.may_list(facts, node, title)) {
            object(format!("has {title:?} in `held`, which it has not won, or has ended"));
        }
    }

    pub fn refused(
        &mut self,
        (facts, claims): (&Facts, &Claims),
        violations: &mut Violations,
        (at, node): (Time, NodeId),
        is_misled: bool,
    ) {
        self.refusing.entry(node).or_insert(at);
        let is_cut_off = |call: &Call| {
            let is_claim = matches!(call.request, Request::Claim(_));
            call.node == node && is_claim && call.outcome.is_none() && call.ended != Time::NEVER
        };
        let is_founder = node.index() < facts.setup.team.founders().len();
        if is_founder && !is_misled && facts.history.life(node) == 0 && !claims.calls.iter().any(is_cut_off) {
            violations.add(Promise::Service, at, node, || "refuses `held`, though its disk is intact".into());
        }
    }

    /// The node has given its list, or its boot is over.
    pub fn end_refusal(&mut self, facts: &Facts, violations: &mut Violations, at: Time, node: NodeId) {
        let Some(since) = self.refusing.remove(&node) else { return };
        let mut spans = spans_together(facts, node, at).into_iter();
        if spans.any(|(from, until)| until > from.max(since) + facts.allow(CLAIM_TIME)) {
            violations.add(Promise::Service, at, node, || {
                format!(
                    "has had no answer to `held` since {:.3} s, though the team was together",
                    seconds(since)
                )
            });
        }
    }
}
