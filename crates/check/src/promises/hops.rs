//! A time-sensitive record goes as far as its type's `hops`, and no further.

use rille_types::{NodeId, NodeSet, Time, TypeId};

use crate::Promise;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;

fn limit(facts: &Facts, kind: TypeId) -> Option<u8> {
    facts.def(kind).limits?.hops
}

/// `origin`, and the nodes that up to `hops` steps of `next` lead to.
fn within(origin: NodeId, hops: u8, next: impl Fn(NodeId) -> NodeSet) -> NodeSet {
    (0..hops).fold(NodeSet::of(origin), |near, _| near.iter().fold(near, |near, node| near | next(node)))
}

/// The nodes that stay near enough to `origin` to be owed its records, from `from` to `until`.
pub fn in_range(facts: &Facts, (origin, kind): (NodeId, TypeId), from: Time, until: Time) -> NodeSet {
    let Some(hops) = limit(facts, kind) else { return NodeSet::ANYBODY };
    let moments = facts.world.during(from, until);
    within(origin, hops, |node| {
        let acquaintances = facts.world.acquaintances(&facts.setup.team, node, from);
        moments.iter().fold(acquaintances, |nodes, moment| nodes & moment.places[node.index()].neighbours)
    })
}

/// `node`'s application got `entry`. Nodes carry records as they move, so every link that there has been counts.
pub fn handed_over(facts: &Facts, violations: &mut Violations, at: Time, node: NodeId, entry: &Entry) {
    let is_too_far =
        |hops: &u8| !within(entry.origin, *hops, |node| facts.world.ever_linked(node)).contains(node);
    if let Some(hops) = limit(facts, entry.kind).filter(is_too_far) {
        violations.add(Promise::Service, at, node, || {
            format!("got {}, from further away than the type's {hops} hops", facts.describe(entry))
        });
    }
}
