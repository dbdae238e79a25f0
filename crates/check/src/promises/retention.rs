//! History stays for as long as `keep` says: on the disk of an archive, until its age, and for the observers in a type's `to`.

use std::time::Duration;

use rille_types::{Keep, NodeId, NodeSet, Policy, Time};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;
use crate::{NodeChange, Phase, Promise, Record};

/// The fastest clock of a scenario counts an age in this share of the time.
const LEAST_AGE: f64 = 0.9;

/// The bulk `all` records that each node with a `keep` for them has given its application, since its disk's last fault.
#[derive(Default)]
pub struct Archives {
    given: FxHashMap<NodeId, Vec<(Entry, u64)>>,
}

/// Whether some node may have pruned `entry` for its age by `at`.
pub fn may_be_too_old(facts: &Facts, at: Time, entry: &Entry) -> bool {
    facts.setup.team.everyone().iter().any(|node| is_too_old_for(facts, at, node, entry))
}

fn is_too_old_for(facts: &Facts, at: Time, node: NodeId, entry: &Entry) -> bool {
    // A backlog is older than it is said to be.
    let is_reached =
        |age: Duration| entry.write.phase != Phase::Run || at >= entry.write.called + age.mul_f64(LEAST_AGE);
    facts.def(entry.kind).retention.age(node).is_some_and(is_reached)
}

/// Whether `node` may have pruned `entry` by `at`, if nobody lacked it.
pub fn may_prune(facts: &Facts, at: Time, node: NodeId, entry: &Entry) -> bool {
    facts.def(entry.kind).retention.of(node) != Some(Keep::Always)
        && (facts.setup.may_prune || is_too_old_for(facts, at, node, entry))
}

/// Whether `node` is an observer in the type's `to`, and a keeper with a sound disk has had to keep `entry` for it.
pub fn is_kept_for(facts: &Facts, at: Time, node: NodeId, entry: &Entry) -> bool {
    let (Facts { setup, world, .. }, def) = (facts, facts.def(entry.kind));
    let observers = def.to.unwrap_or(NodeSet::EMPTY) & setup.cast.guests & setup.cast.readers;
    let waits = |keeper: NodeId| match def.retention.of(keeper) {
        Some(Keep::WhileRoom) => false,
        Some(Keep::Delivered | Keep::Always) => true,
        Some(Keep::For(_)) | None => {
            (def.custodians() - setup.cast.guests).is_empty() && !is_too_old_for(facts, at, keeper, entry)
        }
    };
    let keepers = (facts.keepers(entry.origin, entry.kind) & NodeSet::all(setup.team.founders().len()))
        - world.retiring;
    (observers - world.retiring).contains(node)
        && keepers.iter().any(|keeper| world.last_loss(keeper).is_none() && waits(keeper))
}

impl Archives {
    pub fn delivered(&mut self, facts: &Facts, node: NodeId, entry: &Entry, record: &Record) {
        let def = facts.def(entry.kind);
        // A backup can be put back while its node hands records over.
        let is_sound = facts.world.last_loss(node).is_none_or(|lost| lost < entry.write.called);
        if def.policy == Policy::All && def.limits.is_none() && def.retention.of(node).is_some() && is_sound {
            self.given.entry(node).or_default().push((*entry, record.payload.hash));
        }
    }

    pub fn node_changed(&mut self, node: NodeId, change: NodeChange) {
        use NodeChange::*;
        if matches!(change, Wipe | NewLog | Rollback(_) | Restore(_) | Damage | Retire) {
            self.given.remove(&node);
        }
    }

    /// Takes all the records on a node's disk, of the types for which it has a `keep`.
    pub fn demand(
        &self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        node: NodeId,
        disk: &[Record],
    ) {
        let held: FxHashSet<_> = disk.iter().map(|it| (it.id.kind, it.id.origin, it.payload.hash)).collect();
        for (entry, hash) in self.given.get(&node).into_iter().flatten() {
            if !held.contains(&(entry.kind, entry.origin, *hash)) && !may_prune(facts, at, node, entry) {
                violations.add(Promise::P3, at, node, || {
                    format!("has pruned {} against its `keep`", facts.describe(entry))
                });
            }
        }
    }
}
