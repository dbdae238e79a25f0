//! Keeps bytes flowing through a carrier that is short of room.
//!
//! It then takes only a *window* at the place of each recipient in reach, so a full or slow one holds up no other. What else it
//! carries gives way, as far as a keeper or the origin has it, in this order:
//!
//! 1. What a recipient has just acknowledged. So the start of what an absent one lacks stays.
//! 2. Once key records have no room, the rest: the least urgent first, and what those in reach have before what they lack.
//!
//! A full observer prunes what only absent keepers lack. They can recall that through it.
//!
//! Invariant: values never take the last of a relay's room, nor key records the last of that. On other nodes only a large value does.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{Role, Time};
use rille_wire::intervals::Class;

use crate::Store;

/// For how long one window is asked for while others are open too. Nobody may have its bytes.
const TURN: Duration = Duration::from_secs(4);

impl Store {
    /// If a carrier is short of room, frees some and returns the offset before which it wants no more of a run.
    pub(crate) fn pass_on(&mut self, now: Time, no: RunNo) -> Option<u64> {
        if !self.is_tight(0) {
            return None;
        }
        let places = self.places_in_reach(no);
        if self.has_room_to_spare() {
            return places.first().copied();
        }
        let strides = places.iter().map(|place| place.saturating_sub(self.step_room())..*place);
        for bytes in self.outside_windows(no, strides) {
            self.let_go(no, bytes);
        }
        let is_open = |place: &&u64| {
            let half = **place..self[no].end.min(**place + self.window(no) / 2 + 1);
            let may_come =
                |gap| self.voids(no).gaps(&gap).next().is_some() || self.recalled_after(no, 0).overlaps(&gap);
            !half.is_empty() && self.held(no).gaps(&half).any(may_come)
        };
        let open: Vec<_> = places.iter().filter(is_open).collect();
        let turn = ((now - Time::ZERO).as_secs() / TURN.as_secs()) as usize;
        open.get(turn % open.len().max(1)).copied().or(places.last()).copied()
    }

    /// Frees a stride or more of what this node carries, if a key record has no room and compaction will make none. Returns its run.
    pub fn drop_carried(&mut self) -> Option<RunNo> {
        // Pruning and compaction have their turn first.
        let waiting = self.room.waiting_bytes.min(self.room.refused_bytes);
        let needed = self.room_kept_from(Class::Key) + waiting;
        if self.log.wants_upkeep() {
            return None;
        }
        self.room.dropped_bytes = 0;
        if self.log.room() > needed {
            return None;
        }
        let first = self.yielding().max_by_key(|(no, bytes)| {
            let is_passed = self.places_in_reach(*no).first().is_some_and(|slowest| bytes.end <= *slowest);
            (self.class_of(*no), is_passed, bytes.end, Reverse(*no))
        });
        let (no, last) = first?;
        let (mut left, pieces) =
            (self.step_room() + (needed - self.log.room()).min(waiting), self.yielding_of(no));
        for bytes in pieces.into_iter().rev().filter(|bytes| bytes.end <= last.end) {
            let len = left.min(bytes.end - bytes.start);
            self.let_go(no, bytes.end - len..bytes.end);
            left -= len;
            self.room.dropped_bytes += len;
        }
        Some(no)
    }

    /// Says how large the write is that waits for room, or 0.
    pub fn set_waiting_write(&mut self, bytes: u64) {
        self.room.waiting_bytes = bytes;
    }

    /// The room that carried bytes would give to a write, or are about to.
    pub fn room_from_carried(&self) -> u64 {
        self.yielding_bytes() + self.room.dropped_bytes
    }

    pub(super) fn yielding_bytes(&self) -> u64 {
        self.yielding().map(|(_, bytes)| bytes.end - bytes.start).sum()
    }

    /// The offset from which a carrier refuses the bytes of a run, if there is one.
    pub(super) fn carried_limit(&self, no: RunNo) -> Option<u64> {
        let class = self.class_of(no);
        let is_lesser = |(other, _): (RunNo, _)| {
            let is_worth_a_stride =
                || self.held_bytes(other, self.kept(other)..u64::MAX) > 2 * self.step_room();
            self.class_of(other) > class && self.is_carried(other) && is_worth_a_stride()
        };
        let spare = self.log.room().saturating_sub(self.room_to_spare() + self.room.waiting_bytes);
        let is_dead_end = self.places_in_reach(no).is_empty();
        if self.has_room(class) && self.bulk_runs().any(is_lesser) {
            None
        } else if spare > 0 && self.has_room_to_spare() {
            // A fast link would send a mule far more than fits, before it heard of a limit.
            (is_dead_end && spare < self.headroom() / 2)
                .then(|| self.end_after_missing(no, spare + self.step_window()))
        } else {
            Some(if !is_dead_end && self.window(no) > 0 { self[no].delivered + self.window(no) } else { 0 })
        }
    }

    /// The offset before which this node needs `bytes` of a run.
    fn end_after_missing(&self, no: RunNo, mut bytes: u64) -> u64 {
        for gap in self[no].done.gaps(&(0..u64::MAX)) {
            if bytes <= gap.end - gap.start {
                return gap.start + bytes;
            }
            bytes -= gap.end - gap.start;
        }
        u64::MAX
    }

    /// How much of a run a full observer may prune whatever absent keepers lack, because one in reach has it.
    pub(super) fn passed_by_observer(&self, no: RunNo) -> u64 {
        let near = self.keepers(no) - self.out_of_reach();
        let is_full = self.role() == Role::Observer && !self.has_room(Class::Key) && !self.log.wants_upkeep();
        // A replicated record must stay on its writer's disk and on a second one.
        let is_needed =
            self[no].name.origin == self.me || (self.demoted() - self.handed_over()).contains(self.me);
        if is_full && !is_needed && self.has_records(no) && !near.is_empty() {
            self.acked_by(no, near)
        } else {
            0
        }
    }

    /// How far the recipients in reach have come in a run, from the slowest on. An origin that has all of it has no place.
    fn places_in_reach(&self, no: RunNo) -> Vec<u64> {
        let acked = (self.targets(no) - self.out_of_reach()).iter().map(|node| self[no].ack(node).to);
        let mut places: Vec<_> = acked.filter(|place| *place < u64::MAX).collect();
        places.sort_unstable();
        places.dedup();
        places
    }

    /// How many bytes are kept ready at each of those places. A window shrinks as it fills, so it leaves as much room as it takes.
    /// A node that keeps records leaves the room for their transit, unless that is of this run. Of the room of its own writes it takes only a step's window.
    fn window(&self, no: RunNo) -> u64 {
        let for_more_urgent = if self.class_of(no) == Class::Key { self.step_window() } else { 0 };
        let above = |kept: u64| self.log.room().saturating_sub(kept).min(self.step_room());
        let least = self.least_room() + for_more_urgent;
        if self.role() == Role::Relay || self.transit_end(no) > self[no].delivered {
            return above(least);
        }
        let unneeded = above(self.room_kept_from(Class::Key) + self.room.waiting_bytes);
        unneeded.max(above(least + self.transit_room()).min(self.step_window()))
    }

    /// What may go of some `ranges` of a run.
    fn outside_windows(&self, no: RunNo, ranges: impl Iterator<Item = Range<u64>>) -> RangeSet<u64> {
        let (kept, vouched) = (self.kept(no), self.vouched_end(no));
        let ranges = ranges.map(|bytes| bytes.start.max(kept)..bytes.end.min(vouched));
        let mut bytes: RangeSet<_> = ranges.filter(|bytes| !bytes.is_empty()).collect();
        // A window shrinks as it fills, which is no reason to drop its end.
        let window = 2 * self.window(no) + 1;
        self.places_in_reach(no).into_iter().for_each(|place| bytes.remove(place..place + window));
        bytes
    }

    /// The held bytes of a carried run that may go, in order.
    fn yielding_of(&self, no: RunNo) -> RangeSet<u64> {
        self.outside_windows(no, self.held(no).iter().cloned())
    }

    fn yielding(&self) -> impl Iterator<Item = (RunNo, Range<u64>)> {
        let carried = self.bulk_runs().map(|(no, _)| no).filter(|no| self.is_carried(*no));
        carried.flat_map(|no| self.yielding_of(no).into_iter().map(move |bytes| (no, bytes)))
    }
}
