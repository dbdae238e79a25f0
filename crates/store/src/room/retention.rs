//! What a type's `keep` adds to pruning: history that must stay, and history that goes although there is room.
//!
//! An age is this disk's running time since it stored the record, so no jump of a clock prunes anything.
//!
//! Invariant: `keep` only narrows or hastens the pruning of history. It has no say in what is owed or unread.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{Time, TypeId};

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
            false => self.observed_end(no).max(self.aged_end(no)),
        }
    }
}
