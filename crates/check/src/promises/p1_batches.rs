//! P1: a crash leaves a batch whole or absent.
//!
//! If any record of a batch that was cut off turns up, the others must, unless something else explains their absence.

use rille_types::{Policy, Time};

use super::p4_deletions::Deletions;
use crate::Promise;
use crate::facts::Facts;
use crate::history::Call;
use crate::violation::Violations;

/// The calls whose record is missing, though another of their batch has turned up.
fn missing<'a>(facts: &'a Facts, deletions: &Deletions) -> impl Iterator<Item = &'a Call> {
    let calls = || facts.history.unanswered().filter(|call| call.batch.is_some());
    let mut begun: Vec<_> = calls().filter(|call| call.has_turned_up()).map(|call| call.batch).collect();
    begun.dedup();
    calls().filter(move |call| {
        !call.has_turned_up() && begun.contains(&call.batch) && !is_excused(facts, deletions, call)
    })
}

fn is_excused(facts: &Facts, deletions: &Deletions, call: &Call) -> bool {
    let is_superseded = || {
        let mut writes = facts.history.writes_of(call.write.slot as usize);
        facts.history.life(call.origin) > 0
            || writes.any(|other| other.write.called >= call.write.called)
            || deletions.may_cover_call(facts, call.write.slot as usize, call.write.called)
    };
    // The history has no keys of `none` records, so any later one of the type may have superseded it.
    let is_followed = || {
        let mut writes = facts.history.stream(call.origin, call.kind).entries();
        let is_later = |other: &Call| {
            (other.origin, other.kind) == (call.origin, call.kind) && other.number > call.number
        };
        writes.any(|other| other.write.called >= call.write.called)
            || facts.history.unanswered().any(is_later)
    };
    // Nobody else has a `none` record, and only a named cursor keeps a superseded one from being pruned.
    let may_be_pruned = facts.may_prune(call.kind) && !facts.setup.named_cursors.contains(call.origin);
    facts.expiry(call.kind).is_some()
        || facts.world.lost_disks(call.write.called).contains(call.origin)
        || facts.def(call.kind).policy == Policy::Latest && is_superseded()
        || facts.def(call.kind).policy == Policy::None && may_be_pruned && is_followed()
}

pub fn is_settled(facts: &Facts, deletions: &Deletions) -> bool {
    missing(facts, deletions).next().is_none()
}

/// The time to settle is over.
pub fn demand_all(facts: &Facts, deletions: &Deletions, violations: &mut Violations, end: Time) {
    for call in missing(facts, deletions) {
        violations.add(Promise::P1, end, call.origin, || {
            let record = facts.describe_call(call.origin, call.kind, call.write.called);
            format!("a batch was saved in part: it lacks {record}")
        });
    }
}
