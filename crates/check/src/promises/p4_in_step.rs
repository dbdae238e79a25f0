//! P4: a node does not go on saying `in_step` beside a neighbour that has a deletion which it lacks.

use std::time::Duration;

use rille_types::{NodeId, Time};

use super::p4_deletions::Deletions;
use super::p4_latest::Read;
use crate::Promise;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;

/// Time enough for neighbours to notice that they differ: three idle beacons, of which two may be lost.
const NOTICE: Duration = Duration::from_secs(16);

/// Objects to each of a read's values that a neighbour has long known to be deleted.
pub fn read(
    facts: &Facts,
    deletions: &Deletions,
    violations: &mut Violations,
    at: Time,
    &Read { node, in_step, .. }: &Read,
    values: &[(Entry, u64)],
) {
    let Facts { setup, world, history } = facts;
    let notice = NOTICE.mul_f64(setup.tries);
    let since = at - notice;
    for (entry, version) in values.iter().filter(|_| in_step) {
        let slot = entry.write.slot as usize;
        if history.is_deletion(entry) || !deletions.may_cover(facts, slot, *version) {
            continue;
        }
        let knew = |&peer: &NodeId| {
            let known = deletions.known_since(facts, peer, slot, *version);
            known.is_some_and(|known| known < since)
                && world.last_loss(peer) < known
                && world
                    .during(since, at)
                    .iter()
                    .all(|moment| moment.neighbours_for(&setup.team, entry.kind, node).contains(peer))
        };
        let peers = world.acquaintances(&setup.team, node, since) & facts.audience(node, entry.kind);
        let is_recipient = facts.def(entry.kind).to.is_none_or(|to| to.contains(node));
        if let Some(peer) = peers.iter().filter(|_| is_recipient).find(knew) {
            violations.add(Promise::P4, at, node, || {
                let (value, peer) = (facts.describe(entry), facts.name(peer));
                format!("read {value} as in step, after {notice:.0?} beside {peer}, which has its deletion")
            });
        }
    }
}
