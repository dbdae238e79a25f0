//! Which bytes of its teammates a node still takes when its own writes are refused.
//!
//! Invariant: but for the [`Transit`](crate::Transit) and bytes that this node has held before, all of them leave the
//! transit's room alone, until values have taken that for good. Nothing enters either room that a cursor or a `keep` here would hold
//! there, or that must wait for an earlier branch.

use rille_log::RunNo;
use rille_types::{Policy, TypeId};
use rille_wire::intervals::Class;

use crate::{Run, Store};

/// The runs that can each have a full window in the room for moving in step.
const WINDOWS: u64 = 4;
/// What `keep` has stay is modest up to this part of the budget.
const ARCHIVE_PARTS: u64 = 4;

impl Store {
    /// The offset before which a run's bytes may be taken, if they fit at all.
    pub(super) fn intake_end(&self, no: RunNo, class: Class) -> u64 {
        // What is entered has been here, and compaction frees the room that it had.
        let damaged = if self[no].prefix() < self[no].applied { self[no].applied } else { 0 };
        let end = self.transit_end(no).max(self.step_end(no, class)).max(self.spare_end(no));
        damaged.max(self.recalled_end(no)).max(end.min(self.readable_end(no)))
    }

    /// One window of what a teammate has recalled, once the last has been passed on. No transit is agreed for what every keeper has had.
    fn recalled_end(&self, no: RunNo) -> u64 {
        let prefix = self[no].prefix();
        let has_passed_on =
            self[no].is_fetching_recalled() && self.held_bytes(no, 0..prefix) < self.step_window();
        if has_passed_on { prefix + self.step_window() } else { 0 }
    }

    /// No transit is agreed for an observer's sake. So one that is waited for leaves the room for its holes, once that is short.
    pub(super) fn observed_limit(&self, no: RunNo) -> Option<u64> {
        let is_short = self.is_guest() && self.is_tight(0) && !self.keeping_for_me(no).is_empty();
        let spare = || self.log.room().saturating_sub(self.room_kept_from(self.class_of(no)));
        is_short.then(|| self[no].prefix() + spare() + self.step_window())
    }

    /// The offset from which readers wait for an earlier branch. Those bytes would keep the room that it needs.
    pub(super) fn readable_end(&self, no: RunNo) -> u64 {
        self.first_behind_branch(no).filter(|_| !self.is_carried(no)).unwrap_or(u64::MAX)
    }

    /// A little more of each run than everybody has.
    fn step_end(&self, no: RunNo, class: Class) -> u64 {
        let has_room = match class {
            _ if self.passes_values(no) && self.is_full_of_values() => self.lacking_for_next(no) == 0,
            Class::MissionCritical => self.room_after_transit() > 0,
            _ => self.log.room() + self.step_room() > self.room_kept_from(class),
        };
        match has_room && self[no].rooted && !self.stops_early(self[no].name.kind) {
            true => self.acked_by_all(no).max(self[no].delivered).min(self[no].prefix()) + self.step_window(),
            false => 0,
        }
    }

    /// Whether the transit's room would be taken even without any `all` record.
    pub(super) fn is_full_of_values(&self) -> bool {
        let lacking = (self.least_room() + self.transit_room()).saturating_sub(self.log.room());
        let records = self.bulk_runs().filter(|(no, _)| self.has_records(*no));
        lacking > 0 && records.map(|(no, _)| self.held_bytes(no, 0..u64::MAX)).sum::<u64>() * 9 / 8 < lacking
    }

    /// Whether key values leave some room for a run.
    pub(super) fn passes_values(&self, no: RunNo) -> bool {
        self.is_ordered(no) || self.class_of(no) == Class::MissionCritical
    }

    /// The room that is missing for the record that has begun to arrive. More of it would only keep what it takes.
    pub(super) fn lacking_for_next(&self, no: RunNo) -> u64 {
        let rest = self[no].glimpsed.end.saturating_sub(self[no].prefix()).max(1);
        (self.room_kept_from_run(no) + rest).saturating_sub(self.log.room())
    }

    pub(super) fn step_window(&self) -> u64 {
        self.step_room() / WINDOWS
    }

    /// What is worth room although an absent teammate keeps the run from moving in step.
    fn spare_end(&self, no: RunNo) -> u64 {
        let kept = self.room_kept_from(Class::MissionCritical) + self.log.least_reserve() / 8;
        let spare = self.log.room().saturating_sub(kept);
        let (run, held_end) = (&self[no], self.log.held(no).last().map_or(0, |held| held.end));
        let needed = |end: u64| run.done.gaps(&(0..end.max(1))).map(|gap| gap.end - gap.start).sum::<u64>();
        // By taking at most half each time, values leave room for the deletions that would free theirs.
        let if_fitting = |end: u64| if 2 * needed(end) <= spare { end } else { 0 };
        let holes = if_fitting(held_end.max(run.reached.min(run.top())));
        match self.schema.is_bulk_latest(run.name.kind) {
            _ if spare == 0 => 0,
            // Reads wait for these.
            true if self.is_behind() => u64::MAX,
            // Its origin keeps a record that it has begun to send, so the rest of that is in the way of a deletion.
            true => holes.max(if_fitting(run.end)).max(if needed(run.glimpsed.end) <= spare {
                run.glimpsed.end
            } else {
                0
            }),
            false => holes,
        }
    }

    /// The room above the transit's, once the bytes of the present transit are pruned.
    fn room_after_transit(&self) -> u64 {
        let is_pruned = |no: RunNo| {
            self.schema[self[no].name.kind].policy == Policy::All && !self.is_piling_up(self[no].name.kind)
        };
        let transit = self.transit().filter(|transit| self.is_agreed(transit) && is_pruned(transit.run));
        let passing = transit.map_or(0, |transit| self.held_bytes(transit.run, 0..transit.end));
        (self.log.room() + passing.min(self.transit_room()))
            .saturating_sub(self.least_room() + self.transit_room())
    }

    /// Whether a reader here is so far behind in a type, or `keep` has so much of it stay, that more would stay too.
    pub(super) fn is_piling_up(&self, kind: TypeId) -> bool {
        self.room.obstacles.unread(kind) + self.room.obstacles.retained(kind) > self.largest_record() / 2
    }

    /// Whether such a type stops while the others still have room. A modest archive does not yield to a backlog that will drain.
    pub(super) fn stops_early(&self, kind: TypeId) -> bool {
        let obstacles = &self.room.obstacles;
        obstacles.unread(kind) > self.largest_record() / 2
            || self.is_piling_up(kind) && obstacles.all_retained() > self.disk_bytes() / ARCHIVE_PARTS
    }

    /// Whether this node lacks the room for a transit up to `end` even after pruning, as when its budget has been lowered.
    pub fn is_too_full_for(&self, no: RunNo, end: u64) -> bool {
        let passing = |(other, run): (RunNo, &Run)| match self.schema[run.name.kind].policy {
            Policy::All if other == no => self.held_bytes(no, 0..end),
            Policy::All => self.held_bytes(other, 0..self.acked_by_all(other)),
            _ => 0,
        };
        let after_pruning = || self.log.room() + self.bulk_runs().map(passing).sum::<u64>();
        self[no].prefix() < end
            && !self.is_carried(no)
            && !(self.has_records(no) && self.is_full_of_values() && self.log.room() > self.least_room())
            && (self.log.room() == 0 || after_pruning() < self.least_room() + self.largest_record())
    }

    /// Whether a transit up to `end` has stopped here for that reason or for an earlier branch, and neither compaction nor another program will help.
    pub fn blocks_transit(&self, no: RunNo, end: u64) -> bool {
        self.limit(no).is_some_and(|limit| limit <= self[no].prefix())
            && (self.is_too_full_for(no, end) || self.readable_end(no) < end)
            && !self.log.wants_upkeep()
            && !self.log.is_disk_the_limit()
    }

    /// Whether a transit up to `end` would leave its room taken on this node.
    pub fn would_keep_transit(&self, no: RunNo, end: u64) -> bool {
        self[no].prefix() < end
            && !self.is_carried(no)
            && (self.is_piling_up(self[no].name.kind) || self.readable_end(no) < end)
            && self.log.room() < self.room_kept_from(Class::Key) + self.transit_room()
    }
}
