//! What a type's `keep` adds to pruning: history that must stay, and history that goes although there is room.
//!
//! An observer in a type's `to` is waited for by the type's *custodians*. While none of them is a voter or member, every keeper
//! waits, unless it is told not to.
//!
//! An age is this disk's running time since it stored the record, so no jump of a clock prunes anything.
//!
//! Invariant: `keep` only narrows or hastens the pruning of history. It has no say in what is owed or unread.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{Keep, NodeId, NodeSet, Time, TypeId};

use crate::{Store, table};

/// What is stored within one such slice of its `keep` goes together, which bounds the notes.
const SLICES: u32 = 32;
const SHORTEST_SLICE: Duration = Duration::from_secs(1);
/// A power cut takes at most this much from the ages.
const SAVING_GAP: Duration = Duration::from_secs(30);
/// In any more time between two counts the node has not run, as in a suspend.
const LONGEST_TICK: Duration = Duration::from_secs(2);

/// The running time. With a run's number: its marks.
const AGES: [u8; 2] = [table::RETENTION, 1];

/// All of a run before an offset had been stored by a running time.
type AgeMark = (u64, Duration);

#[derive(Default)]
pub struct Ages {
    running: Duration,
    saved: Duration,
    counted_at: Option<Time>,
    /// Oldest first.
    marks: BTreeMap<RunNo, Vec<AgeMark>>,
}

fn marks_key(no: RunNo) -> Vec<u8> {
    [&AGES[..], &no.to_be_bytes()].concat()
}

impl Store {
    /// Follows the team file. Ages begin when a type gets a duration, and again on a damaged disk, which may number its runs anew.
    pub(crate) fn load_retention(&mut self, is_damaged: bool) {
        let running = table::load(&self.log, &AGES).unwrap_or_default();
        let entries = table::tagged_from(&self.log, table::RETENTION, &AGES[1..]);
        let noted = entries.filter_map(|(key, _)| Some(RunNo::from_be_bytes(key[1..].try_into().ok()?)));
        let mut marks = BTreeMap::new();
        for no in noted.collect::<Vec<_>>() {
            let has_age = self.get(no).is_some_and(|run| self.age_limit(run.name.kind).is_some());
            match table::load(&self.log, &marks_key(no)).filter(|_| has_age && !is_damaged) {
                Some(saved) => _ = marks.insert(no, saved),
                None => self.log.delete(&marks_key(no)),
            }
        }
        self.room.ages = Ages { running, saved: running, counted_at: None, marks };
    }

    fn keep(&self, kind: TypeId) -> Option<Keep> {
        if self.is_kept_always(kind) { Some(Keep::Always) } else { self.schema[kind].retention.of(self.me) }
    }

    fn age_limit(&self, kind: TypeId) -> Option<Duration> {
        self.schema[kind].retention.age(self.me).filter(|_| !self.is_kept_always(kind))
    }

    /// Lets history grow older, and notes what has been stored since the last call.
    pub fn count_ages(&mut self, now: Time) {
        let ages = &mut self.room.ages;
        ages.running +=
            ages.counted_at.replace(now).map_or(Duration::ZERO, |last| (now - last).min(LONGEST_TICK));
        let limits = self.schema.ids().filter_map(|kind| Some((kind, self.age_limit(kind)?)));
        let runs = limits.flat_map(|(kind, limit)| self.runs_of(kind).map(move |(no, _)| (no, limit)));
        let (running, mut must_save) = (self.room.ages.running, false);
        for (no, limit) in runs.collect::<Vec<_>>() {
            let (slice, stored) = ((limit / SLICES).max(SHORTEST_SLICE), self[no].durable());
            let is_overdue = running - self.room.ages.saved >= slice.min(SAVING_GAP);
            let marks = self.room.ages.marks.entry(no).or_default();
            let (last_end, last_time) = marks.last().map_or((0, None), |(end, time)| (*end, Some(*time)));
            if stored < last_end || stored > last_end && last_time.is_none_or(|time| time + slice <= running)
            {
                // What has gone from the run's end will be new when it comes again.
                marks.retain(|(end, _)| *end < stored);
                marks.push((stored, running));
                let aged = marks.partition_point(|(_, time)| running.saturating_sub(*time) >= limit);
                marks.drain(..aged.saturating_sub(1));
                table::save(&mut self.log, &marks_key(no), marks);
                must_save = true;
            }
            let is_aging = last_time.is_some_and(|time| self.room.ages.saved.saturating_sub(time) < limit);
            must_save |= is_aging && is_overdue;
        }
        if must_save {
            self.room.ages.saved = running;
            table::save(&mut self.log, &AGES, &running);
        }
    }

    /// The offset before which a run has reached the age of its `keep`.
    pub(super) fn aged_end(&self, no: RunNo) -> u64 {
        let Ages { running, marks, .. } = &self.room.ages;
        let Some((limit, marks)) = self.age_limit(self[no].name.kind).zip(marks.get(&no)) else { return 0 };
        marks.iter().rfind(|(_, time)| running.saturating_sub(*time) >= limit).map_or(0, |(end, _)| *end)
    }

    /// The offset from which `keep` has a run stay, however short room is.
    pub(super) fn retained_from(&self, no: RunNo) -> u64 {
        match self.is_kept_always(self[no].name.kind) {
            true => 0,
            false => self.acked_by(no, self.awaited_observers(no)).max(self.aged_end(no)),
        }
    }

    /// The observers for which this node keeps a run.
    pub(super) fn awaited_observers(&self, no: RunNo) -> NodeSet {
        let (name, def) = (self[no].name, &self.schema[self[no].name.kind]);
        let observers = def.to.unwrap_or(NodeSet::EMPTY) & self.roles().observers() & self.teammates();
        let waits = || match self.keep(name.kind) {
            Some(Keep::WhileRoom) => false,
            Some(Keep::Delivered | Keep::Always) => true,
            Some(Keep::For(_)) | None => {
                (!self.is_guest() || name.origin == self.me)
                    && (def.custodians() & self.keepers(no)).is_empty()
            }
        };
        if !observers.is_empty() && self.keeps_history(name.kind) && waits() {
            observers
        } else {
            NodeSet::EMPTY
        }
    }

    /// The keepers that wait for this node, as an observer, and so may have what others have pruned of a run.
    pub fn keeping_for_me(&self, no: RunNo) -> NodeSet {
        self.keeping_for(no, NodeSet::of(self.me))
    }

    /// Whether an observer in reach will recall what it lacks of a run.
    pub fn is_kept_for_observer(&self, no: RunNo) -> bool {
        !self.keeping_for(no, self.targets(no) & self.roles().observers()).is_empty()
    }

    fn keeping_for(&self, no: RunNo, observers: NodeSet) -> NodeSet {
        let (def, keepers) = (&self.schema[self[no].name.kind], self.keepers(no));
        let is_named =
            self.keeps_history(self[no].name.kind) && def.to.is_some_and(|to| !(to & observers).is_empty());
        let waits = |node: &NodeId| match def.retention.of(*node) {
            Some(Keep::WhileRoom) => false,
            Some(Keep::Delivered | Keep::Always) => true,
            Some(Keep::For(_)) | None => (def.custodians() & keepers).is_empty(),
        };
        keepers.iter().filter(|_| is_named).filter(waits).collect()
    }

    /// Those whose word this observer needs before it skips pruned bytes, once `signed` have said that they hold none.
    ///
    /// A keeper speaks for those out of reach that have its `keep`. Not so for a named custodian, which may be there in case another loses its disk.
    pub fn awaited_before_skip(&self, no: RunNo, signed: NodeSet) -> NodeSet {
        let (keeping, def) = (self.keeping_for_me(no), &self.schema[self[no].name.kind]);
        let is_spoken_for = |node: &NodeId| {
            !(def.retention.of_nodes.contains_key(node) && def.custodians().contains(*node))
                && (keeping & signed).iter().any(|signer| def.retention.of(signer) == def.retention.of(*node))
        };
        keeping - self.out_of_reach().iter().filter(is_spoken_for).collect()
    }
}
