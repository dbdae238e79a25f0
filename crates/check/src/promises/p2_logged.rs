//! P2: a voter or member with room has on its disk each lasting record that its application was given, or a newer version.

use std::time::Duration;

use rille_types::{NodeId, Policy, Time, TypeId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::living;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;
use crate::{NodeChange, Promise, Record, RecordId};

/// Records that live longer are lasting.
const BRIEF: Duration = Duration::from_secs(10);
/// A record that expires sooner after its arrival needs no disk.
const SWEEP_TIME: Duration = Duration::from_secs(1);
/// Time enough for a sweep, and for a wait for the records of an earlier boot.
const LOGGING_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Logged {
    /// The lasting records that each node must have logged, and when it was given them.
    given: FxHashMap<NodeId, Vec<(Time, Entry, Record)>>,
    /// The record that is handed over next, if its node says that it outlives the next sweep.
    outlasts_sweep: Option<(NodeId, RecordId)>,
    /// What each node's disk had when it was last shown, and at each damage in its present boot.
    shown: FxHashMap<NodeId, LoggedRecords>,
    exposed: FxHashMap<NodeId, Vec<LoggedRecords>>,
}

type SlotName = (TypeId, NodeId, String);

#[derive(Default)]
struct LoggedRecords {
    writes: FxHashSet<(SlotName, u64)>,
    /// The highest version of each value.
    tops: FxHashMap<SlotName, u64>,
}

fn slot(record: &Record) -> SlotName {
    (record.id.kind, record.id.origin, record.key.clone())
}

impl LoggedRecords {
    fn new(facts: &Facts, disk: &[Record]) -> Self {
        let mut tops = FxHashMap::default();
        for record in disk.iter().filter(|record| facts.def(record.id.kind).policy == Policy::Latest) {
            let top = tops.entry(slot(record)).or_insert(0);
            *top = record.version.max(*top);
        }
        Self { writes: disk.iter().map(|record| (slot(record), record.payload.hash)).collect(), tops }
    }

    fn has(&self, record: &Record) -> bool {
        self.writes.contains(&(slot(record), record.payload.hash))
            || self.tops.get(&slot(record)) > Some(&record.version)
    }
}

fn is_due(facts: &Facts, given: Time, at: Time) -> bool {
    given + facts.allow(LOGGING_TIME) + facts.setup.slowest_sync * 2 <= at
}

impl Logged {
    pub fn lives(&mut self, node: NodeId, id: RecordId, left: Duration) {
        self.outlasts_sweep = (left >= SWEEP_TIME).then_some((node, id));
    }

    pub fn delivered(&mut self, facts: &Facts, at: Time, node: NodeId, entry: &Entry, record: &Record) {
        let life = facts.life(entry.kind, facts.setup.team.everyone(), Time::ZERO, at);
        let is_lasting = life > Some(BRIEF) && facts.def(entry.kind).policy != Policy::None;
        let is_said_to_live = self.outlasts_sweep.take() == Some((node, record.id));
        // A record can be logged before its turn, and damaged in between.
        if self.exposed.get(&node).is_some_and(|disks| disks.iter().any(|disk| disk.has(record))) {
            return;
        }
        let lives_on = || {
            is_said_to_live || living::surely_lives(facts, entry, node, entry.write.called, at + SWEEP_TIME)
        };
        if is_lasting
            && lives_on()
            && !facts.may_prune(entry.kind)
            && facts.world.keepers.is_owed(node, node, at)
        {
            self.given.entry(node).or_default().push((at, *entry, record.clone()));
        }
    }

    pub fn node_changed(&mut self, facts: &Facts, at: Time, node: NodeId, change: NodeChange) {
        use NodeChange::*;
        match change {
            Damage => self.exposed.entry(node).or_default().extend(self.shown.remove(&node)),
            PowerOff | Stop => _ = (self.shown.remove(&node), self.exposed.remove(&node)),
            _ => {}
        }
        let Some(given) = self.given.get_mut(&node) else { return };
        match change {
            PowerOff | Stop | Pause => given.retain(|(given, ..)| is_due(facts, *given, at)),
            Wipe | NewLog | Rollback(_) | Restore(_) | Damage | Retire => given.clear(),
            PowerOn | Resume => {}
        }
    }

    /// Takes all the lasting records on a node's disk.
    pub fn demand(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        node: NodeId,
        disk: &[Record],
    ) {
        let disk = self.shown.entry(node).insert_entry(LoggedRecords::new(facts, disk)).into_mut();
        for (given, entry, record) in self.given.get(&node).into_iter().flatten() {
            if !disk.has(record)
                && is_due(facts, *given, at)
                && facts.world.keepers.is_owed(node, node, *given)
            {
                violations.add(Promise::P2, at, node, || {
                    format!(
                        "was given {} at {:.3} s, and has not logged it",
                        facts.describe(entry),
                        (*given - Time::ZERO).as_secs_f64()
                    )
                });
            }
        }
    }
}
