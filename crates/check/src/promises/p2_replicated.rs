//! P2: a write is replicated only once another node has it, and then survives the loss of any one disk.

use rille_types::{NodeId, NodeSet, Policy, Time};

use super::p1_saved;
use super::p4_latest::Latest;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;
use crate::{NodeChange, Phase, Promise, RecordId};

/// The nodes whose disks the writer of `entry` may have counted for it by `until`.
pub fn counted(facts: &Facts, entry: &Entry, until: Time) -> NodeSet {
    facts.world.keepers.counted(entry.origin, entry.write.called, until)
}

/// A wait ended in "replicated".
pub fn replicated(facts: &Facts, violations: &mut Violations, at: Time, entry: &Entry) {
    let informed = facts.world.informed(entry.origin, entry.write.called, at) - NodeSet::of(entry.origin);
    let objection = if facts.def(entry.kind).policy == Policy::None {
        "its type is never sent"
    } else if informed.is_empty() {
        "no other node has been in range since"
    } else if (informed & counted(facts, entry, at)).is_empty() {
        "only relays and observers have been in range since"
    } else {
        return;
    };
    violations.add(Promise::P2, at, entry.origin, || {
        format!("was told that {} is replicated, but {objection}", facts.describe(entry))
    });
}

/// A wait for `node` ended in "replicated". An application that reads is given an `all` record once its node has it.
pub fn received(facts: &Facts, violations: &mut Violations, at: Time, entry: &Entry, node: NodeId) {
    let (world, written) = (&facts.world, entry.write.called);
    let may_be_unread = facts.setup.applications_may_lag
        || facts.def(entry.kind).policy != Policy::All
        || facts.expiry(entry.kind).is_some()
        || world.last_unread(node, at).is_some_and(|until| until >= written)
        || world.last_loss(node).or(world.last_loss(entry.origin)).is_some();
    let may_hold = may_be_unread && world.informed(entry.origin, written, at).contains(node);
    if !entry.write.given.contains(node) && !may_hold {
        violations.add(Promise::P2, at, entry.origin, || {
            format!("was told that {} has {}, but it has not", facts.name(node), facts.describe(entry))
        });
    }
}

/// The time to settle is over, and a wait said at `at` that one of `nodes` has a bulk `all` record. A subscriber that keeps
/// reading is not overtaken by pruning, so only a lost disk or a pause can have kept it from the application.
pub fn demand_held(facts: &Facts, violations: &mut Violations, at: Time, id: RecordId, nodes: NodeSet) {
    let Some(entry) = facts.history.find(id).filter(|_| !facts.setup.applications_may_lag) else { return };
    let (world, written) = (&facts.world, Some(entry.write.called));
    let may_have_had = |node| {
        entry.write.given.contains(node)
            || !facts.setup.cast.readers.contains(node)
            || world.last_loss(node).max(world.last(node, NodeChange::Resume)) >= written
    };
    if !(nodes - NodeSet::of(entry.origin)).iter().any(may_have_had) {
        violations.add(Promise::P2, at, entry.origin, || {
            format!("was told that a teammate has {}, which it never got", facts.describe(&entry))
        });
    }
}

/// Whether one of `nodes` may have a `latest` value. An application that reads is given it, or what has replaced it.
pub fn may_hold_value(facts: &Facts, latest: &Latest, entry: &Entry, nodes: NodeSet) -> bool {
    let world = &facts.world;
    let may_hold = |node| {
        !(world.now().awake & facts.setup.cast.readers).contains(node)
            || world.last_loss(node).is_some()
            || latest.has_seen(facts, node, entry)
    };
    facts.setup.applications_may_lag
        || facts.expiry(entry.kind).is_some()
        || world.last_loss(entry.origin).is_some()
        || (nodes - NodeSet::of(entry.origin)).iter().any(may_hold)
}

/// A wait for a `latest` value ended in "replicated" at `at`, for one of `nodes`, and they have had a commit's time since.
pub fn value_held(
    facts: &Facts,
    latest: &Latest,
    violations: &mut Violations,
    at: Time,
    entry: &Entry,
    nodes: NodeSet,
) {
    if !may_hold_value(facts, latest, entry, nodes) {
        violations.add(Promise::P2, at, entry.origin, || {
            format!("was told that a teammate has {}, which reads an older value", facts.describe(entry))
        });
    }
}

/// A wait ended in "expired". That is also the only answer left for a record that its origin has lost, and for a
/// `latest` value that has lost to an older one.
pub fn expired(facts: &Facts, violations: &mut Violations, at: Time, entry: &Entry) {
    let may_have_lost = facts.def(entry.kind).policy == Policy::Latest
        && facts.history.life(entry.origin) > 0
        && !facts.history.conditions.are_met();
    // A record may be pruned before its writer hears of the first node that could have kept it.
    let asked = if facts.may_prune(entry.kind) { entry.write.called } else { at };
    let known = facts.world.acquaintances(&facts.setup.team, entry.origin, asked);
    let is_owed = !((facts.keepers(entry.origin, entry.kind) & known)
        - facts.world.retiring
        - NodeSet::of(entry.origin))
    .is_empty();
    if is_owed && facts.expiry(entry.kind).is_none() && !p1_saved::left_origin(facts, entry) && !may_have_lost
    {
        violations.add(Promise::P2, at, entry.origin, || {
            format!(
                "was told that {} has expired, but it is neither time-sensitive nor lost",
                facts.describe(entry)
            )
        });
    }
}

/// Whether the replication of `entry` stands for the writes before it. After a disk fault, those may be a gap.
pub fn vouches_for_earlier(facts: &Facts, entry: &Entry) -> bool {
    facts.def(entry.kind).policy == Policy::All && entry.rank.life == facts.history.life(entry.origin)
}

/// Whether it was reported as replicated, or a later record of its `all` stream was.
fn is_replicated(facts: &Facts, entry: &Entry) -> bool {
    let runs = &facts.history.stream(entry.origin, entry.kind).runs;
    let run = &runs[entry.run];
    entry.write.replicated
        || run.replicated_through >= Some(entry.write.seq)
        || runs.iter().any(|later| run.precedes(later) && later.replicated_through.is_some())
}

/// Whether a copy must still exist, whatever became of the origin's.
pub fn survives(facts: &Facts, entry: &Entry) -> bool {
    let (world, origin) = (&facts.world, NodeSet::of(entry.origin));
    let losses = || world.losses.iter().filter(|loss| loss.at >= entry.write.called);
    let left_origin = losses().find(|loss| loss.node == entry.origin).map_or(Time::NEVER, |loss| loss.at);
    let awaited = facts.setup.cast.keepers | counted(facts, entry, left_origin);
    let intact = awaited - world.lost_disks(entry.write.called);
    let holders = match entry.write.phase {
        Phase::History => facts.audience(entry.origin, entry.kind),
        Phase::Backlog | Phase::Run => entry.write.given - world.keepers.may_have_pruned(entry),
    };
    if !((holders & intact) - origin).is_empty() {
        return true;
    }
    let of_keepers = losses().filter(|loss| (world.keepers.possible(loss.at) | origin).contains(loss.node));
    let lost = of_keepers.map(|loss| loss.node).collect::<NodeSet>();
    (lost & (counted(facts, entry, Time::NEVER) | origin)).len() <= 1 && is_replicated(facts, entry)
}

/// Given that somebody never got `entry`, whether it was replicated and then lost with its origin's disk.
pub fn was_lost(facts: &Facts, entry: &Entry) -> bool {
    p1_saved::left_origin(facts, entry) && is_replicated(facts, entry)
}
