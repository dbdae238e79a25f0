//! The order in which `all` types give up their *history*: the records that nobody is owed, and that every reader has passed.
//!
//! Key types give before mission-critical ones, and within a class the one with most gives first. The next gives only what
//! that could not. The newest history of each mission-critical type is *spared*, even if bulk writes are then refused.
//!
//! Invariant: spared history goes only if a teammate's record, or a time-sensitive one, has no other room.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::TypeId;
use rille_wire::intervals::Class;

use super::prune::Pruning;
use crate::Store;

/// What is spared of one type, if the budget allows.
const MOST_SPARED: u64 = 1 << 20;
/// All types together are spared this part of the budget at most. That is half of the room for moving in step.
const SPARED_PARTS: u64 = 32;

impl Store {
    /// Whether a run's delivered records stay until their room is needed.
    pub(super) fn has_history(&self, no: RunNo) -> bool {
        self.keeps_history(self[no].name.kind) && !self.is_carried(no)
    }

    pub(super) fn keeps_history(&self, kind: TypeId) -> bool {
        self.is_of_records(kind) && !self.schema.team.is_lane(&self.schema[kind])
    }

    /// Prunes types in their order until enough is freed. A run's history ends at its `limit`. Returns the runs that it shortened.
    pub(super) fn prune_history(
        &mut self,
        limit: &impl Fn(&Self, RunNo) -> u64,
        left: &mut u64,
    ) -> Vec<RunNo> {
        // What has been pruned counts as room only once compaction has followed.
        self.room.is_reclaiming &= self.log.wants_upkeep();
        if self.room.is_reclaiming && self.room.to_free < self.headroom() / 2 {
            return Vec::new();
        }
        let kinds = self.schema.ids().filter(|kind| self.keeps_history(*kind));
        let mut kinds: Vec<_> = kinds.map(|kind| (kind, self.history_of(kind, limit))).collect();
        kinds.sort_by_key(|(kind, runs)| Reverse((Class::of(&self.schema, *kind), total(runs))));
        let (before, mut shortened) = (*left, Vec::new());
        for (kind, runs) in kinds {
            if before - *left >= self.room.to_free {
                break;
            }
            let share = if shortened.is_empty() && self.needs_spared_room() { 0 } else { self.share(kind) };
            let ends = self.ends_sparing(share, &runs, limit);
            let limit = |store: &Self, no| ends.get(&no).copied().unwrap_or_else(|| limit(store, no));
            shortened
                .extend(runs.into_iter().map(|(_, no)| no).filter(|no| self.prune_run(*no, &limit, left)));
        }
        self.room.is_reclaiming |= !shortened.is_empty();
        shortened
    }

    /// The runs of a type that are not pruned to their ends, each after its bytes of history. The least come first.
    fn history_of(&self, kind: TypeId, limit: &impl Fn(&Self, RunNo) -> u64) -> Vec<(u64, RunNo)> {
        let runs = self.runs_of(kind).filter(|(no, run)| run.pruned < run.end && self.has_history(*no));
        let mut runs: Vec<_> = runs.map(|(no, _)| (self.held_bytes(no, 0..limit(self, no)), no)).collect();
        runs.sort_unstable();
        runs
    }

    /// How far each run may be pruned, so that `share` bytes stay. Each has an equal part, and leaves others what it does not need.
    fn ends_sparing(
        &mut self,
        mut share: u64,
        runs: &[(u64, RunNo)],
        limit: &impl Fn(&Self, RunNo) -> u64,
    ) -> BTreeMap<RunNo, u64> {
        let mut ends = BTreeMap::new();
        for (index, &(bytes, no)) in runs.iter().enumerate() {
            let (part, end) = (bytes.min(share / (runs.len() - index) as u64), limit(self, no));
            share -= part;
            match part {
                0 => None,
                _ if part == bytes => ends.insert(no, self[no].pruned.min(end)),
                _ => ends.insert(no, self.record_end(no, end.saturating_sub(part)).min(end)),
            };
        }
        ends
    }

    /// How many bytes of a type are spared.
    fn share(&self, kind: TypeId) -> u64 {
        let is_spared = |kind: &TypeId| {
            self.keeps_history(*kind) && Class::of(&self.schema, *kind) == Class::MissionCritical
        };
        let whole = self.schema.team.disk_budget.unwrap_or_else(|| self.disk_bytes()) / SPARED_PARTS;
        match is_spared(&kind) {
            true => MOST_SPARED.min(whole / self.schema.ids().filter(is_spared).count() as u64),
            false => 0,
        }
    }

    pub(super) fn spared_bytes(&self) -> u64 {
        let unowed = |store: &Self, no| store.unwanted_end(no, Pruning::All);
        let shares = self.schema.ids().map(|kind| (kind, self.share(kind))).filter(|(_, share)| *share > 0);
        shares.map(|(kind, share)| share.min(total(&self.history_of(kind, &unowed)))).sum()
    }

    /// Whether all room for draining is taken, or what values leave of it is too little for a record that waits.
    fn needs_spared_room(&self) -> bool {
        let is_stopped = || {
            let waiting = self.bulk_runs().filter(|(no, run)| run.prefix() < self.known_end(*no));
            let lacking =
                waiting.filter(|(no, _)| self.passes_values(*no)).map(|(no, _)| self.lacking_for_next(no));
            lacking.filter(|bytes| *bytes > 0).min().is_some_and(|bytes| bytes <= self.spared_bytes())
        };
        !self.log.wants_upkeep() && (self.is_full(Class::Key) || self.is_full_of_values() && is_stopped())
    }
}

fn total(runs: &[(u64, RunNo)]) -> u64 {
    runs.iter().map(|(bytes, _)| bytes).sum()
}
