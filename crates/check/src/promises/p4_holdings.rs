//! P4: in the end, every node holds the highest version that survives.
//!
//! Subscriptions cannot show that, since a node that has lost a value does not hand it over again when it regains it.
//! So a driver may list all that each node holds.

use rille_types::{NodeId, Time};
use rustc_hash::FxHashMap;

use super::p4_latest::Latest;
use crate::Promise;
use crate::facts::Facts;
use crate::history::Slot;
use crate::violation::Violations;

/// For each node that has been asked, the version of each slot.
#[derive(Default)]
pub struct Holdings(Vec<(NodeId, FxHashMap<usize, u64>)>);

impl Holdings {
    pub fn replace(&mut self, node: NodeId, versions: FxHashMap<usize, u64>) {
        self.0.retain(|(other, _)| *other != node);
        self.0.push((node, versions));
    }

    /// Each node and slot that is below the version that some node has or must have, with that version.
    fn behind<'a>(
        &'a self,
        facts: &'a Facts,
        latest: &'a Latest,
    ) -> impl Iterator<Item = (NodeId, usize, u64)> {
        let slots = if self.0.is_empty() { 0 } else { facts.history.slots.len() };
        (0..slots).flat_map(move |slot| {
            let held = move |versions: &FxHashMap<usize, u64>| versions.get(&slot).copied();
            let top = self
                .0
                .iter()
                .map(|(_, versions)| held(versions))
                .fold(latest.top_version(facts, slot), Ord::max);
            let audience = facts.audience(facts.history.slots[slot].origin, facts.history.slots[slot].kind);
            let behind = self
                .0
                .iter()
                .filter(move |(node, versions)| audience.contains(*node) && held(versions) < top);
            behind.map(move |(node, _)| (*node, slot, top.unwrap_or_default()))
        })
    }

    /// Each node and slot that has a version which was deleted, with that version.
    fn undeleted<'a>(
        &'a self,
        facts: &'a Facts,
        latest: &'a Latest,
    ) -> impl Iterator<Item = (NodeId, usize, u64)> {
        let held = self
            .0
            .iter()
            .flat_map(|(node, versions)| versions.iter().map(|(slot, version)| (*node, *slot, *version)));
        held.filter(|&(node, slot, version)| {
            let Slot { origin, kind, .. } = facts.history.slots[slot];
            facts.audience(origin, kind).contains(node) && latest.deletions.must_cover(facts, slot, version)
        })
    }

    pub fn agree(&self, facts: &Facts, latest: &Latest) -> bool {
        self.behind(facts, latest).chain(self.undeleted(facts, latest)).next().is_none()
    }

    /// The time to settle is over.
    pub fn demand_all(&self, facts: &Facts, latest: &Latest, violations: &mut Violations, end: Time) {
        let behind = self.behind(facts, latest).map(|fault| (fault, "does not hold"));
        let undeleted = self.undeleted(facts, latest).map(|fault| (fault, "holds the deleted"));
        for ((node, slot, version), objection) in behind.chain(undeleted) {
            violations.add(Promise::P4, end, node, || {
                let Slot { origin, kind, key } = &facts.history.slots[slot];
                let (origin, name) = (facts.name(*origin), &facts.def(*kind).name);
                format!("{objection} version {version} of {origin}'s {name} {key:?} in the end")
            });
        }
    }
}
