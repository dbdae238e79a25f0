//! P1: a flipped bit costs at most one frame of the log (`crates/log/format.md`).
//!
//! The checker cannot tell which, so it excuses the loss of each record by itself. Here it adds them up.

use rille_types::{NodeSet, Policy, Time};

use crate::facts::Facts;
use crate::history::{Entry, Stream};
use crate::violation::Violations;
use crate::{NodeChange, Phase, Promise};

const FRAME_BYTES: usize = 4096;

pub fn is_settled(facts: &Facts) -> bool {
    facts.history.streams.iter().all(|stream| excess(facts, stream).is_none())
}

/// The time to settle is over.
pub fn demand_all(facts: &Facts, violations: &mut Violations, end: Time) {
    for lost in facts.history.streams.iter().filter_map(|stream| excess(facts, stream)) {
        violations.add(Promise::P1, end, lost[0].origin, || {
            let (count, one) = (lost.len(), facts.describe(&lost[0]));
            format!("lost {count} records, which is more than its flipped bits can cost, such as {one}")
        });
    }
}

/// The saved records of a bulk `all` stream that no teammate has got, if damage is their only excuse and too little for them.
fn excess(facts: &Facts, stream: &Stream) -> Option<Vec<Entry>> {
    let (Facts { setup, world, .. }, &Stream { origin, kind, .. }) = (facts, stream);
    // A lost record takes its deltas along, and a pruned one may have reached no application.
    let is_plain = facts.def(kind).policy == Policy::All
        && facts.expiry(kind).is_none()
        && !setup.coded.contains(&kind)
        && !facts.may_prune(kind);
    let last_loss = world.last_loss(origin).filter(|_| is_plain)?;
    let losses = || world.losses.iter().filter(|loss| loss.node == origin);
    let flips = losses().filter(|loss| loss.cause == NodeChange::Damage).count();
    let replaced = losses().rfind(|loss| loss.cause != NodeChange::Damage).map(|loss| loss.at);
    let teammates = facts.keepers(origin, kind) - world.retiring - NodeSet::of(origin);
    let is_lost = |Entry { write, .. }: &Entry| {
        replaced < Some(write.called)
            && write.saved() <= last_loss
            && write.phase != Phase::History
            && NodeSet::of(origin).covers(write.given)
            && !teammates.is_empty()
    };
    let mut lost: Vec<_> = stream.entries().filter(is_lost).collect();
    lost.sort_by_key(|entry| entry.write.bytes);
    // Two records can reach beyond the frame.
    let within: usize = lost.iter().rev().skip(2 * flips).map(|entry| entry.write.bytes as usize).sum();
    (within > flips * FRAME_BYTES).then_some(lost)
}
