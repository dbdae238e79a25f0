//! Shares out the last of the disk. Bulk stops first, so that poses, warnings and claims go on.
//!
//! From the top down, the room is for: own records; teammates' records in step; the [`Transit`](crate::Transit), which
//! lets full nodes drain; time-sensitive records; claims. Nothing takes room from a part below its own.
//! A large segment raises the log's reserve after its write was accepted, so only key records allow for that. Mission-critical
//! writes also reach into the second part, so that teammates' key records cannot stop them.

use std::collections::BTreeSet;

use rille_log::RunNo;
use rille_types::{MAX_RECORD_BYTES, Role, TypeId};
use rille_wire::intervals::Class;

use crate::Store;

/// Pruning starts when a quarter of a budget is left, or this much, so that writes seldom have to wait for it.
const MOST_HEADROOM: u64 = 256 << 20;

/// The largest payload that a node with this budget can still take when it is full.
pub fn largest_in_budget(budget: u64) -> u64 {
    budget / 4
}

impl Store {
    /// The room that writes of a class must leave.
    pub fn room_kept_from(&self, class: Class) -> u64 {
        match class {
            Class::Claims => 0,
            Class::MissionCritical => self.least_room() + self.transit_room() + self.step_room() / 2,
            Class::Key => {
                self.log.reserve() + self.log.least_reserve() / 4 + self.transit_room() + self.step_room()
            }
        }
    }

    /// The same for a bulk type. One that piles up, here or on a neighbour, stops while the others still have room.
    pub fn room_kept_from_type(&self, kind: TypeId) -> u64 {
        let class = Class::of(&self.schema, kind);
        let kept = self.room_kept_from(class);
        match () {
            () if self.stops_early(kind) || self.room.refused.contains(&kind) => self.room_to_spare(),
            // It could have filled the node by the time that it is refused. Room is freed only up to the limit of key records,
            // so those cannot leave more.
            () if class == Class::MissionCritical && self.room.far_ahead.contains(&kind) => {
                kept + self.step_room() / 4
            }
            () => kept,
        }
    }

    /// Says which types a voter or member in range refuses, although it has room for others, and in which this node is far ahead of one.
    pub fn set_refused(&mut self, refused: BTreeSet<TypeId>, far_ahead: BTreeSet<TypeId>) {
        (self.room.refused, self.room.far_ahead) = (refused, far_ahead);
    }

    /// Notes that a write of this size was refused for want of room.
    pub fn note_unwritten(&mut self, kind: TypeId, bytes: u64) {
        self.room.unwritten.insert(kind, bytes);
    }

    /// The types that have no room, and that pile up here or on a neighbour.
    pub fn stopped_types(&self) -> impl Iterator<Item = TypeId> {
        self.schema.ids().filter(|kind| {
            let piles_up = self.room.obstacles.retained(*kind) > 0 || self.stops_early(*kind);
            let needed = self.room.unwritten.get(kind).copied().unwrap_or(0);
            (piles_up || self.room.refused.contains(kind))
                && self.log.room() <= self.room_kept_from_type(*kind) + needed
        })
    }

    /// The room that time-sensitive records must leave, for claims.
    pub fn room_kept_from_urgent(&self) -> u64 {
        self.log.least_reserve() / 8
    }

    /// The room that a deletion must leave. It frees some only once upkeep has followed, and poses go on meanwhile.
    pub fn room_kept_from_deletion(&self) -> u64 {
        2 * self.room_kept_from_urgent()
    }

    /// The same for a copy of a held value, which frees its original. Of a full disk, other programs may take that room.
    pub fn room_kept_from_copies(&self) -> u64 {
        if self.log.is_disk_the_limit() { self.least_room() } else { self.room_kept_from_deletion() }
    }

    /// The largest payload that a full teammate with a disk like this one can still take.
    ///
    /// Without a budget nobody has agreed to set much room aside, so a small disk keeps half as much.
    pub fn largest_record(&self) -> u64 {
        let of_disk = || self.disk_bytes() / 8;
        self.schema.team.disk_budget.map_or_else(of_disk, largest_in_budget).min(MAX_RECORD_BYTES as u64)
    }

    /// Whether records of a class may be written.
    pub fn has_room(&self, class: Class) -> bool {
        self.log.room() > self.room_kept_from(class)
    }

    /// Whether key records will still fit when pruning has had a few more turns.
    pub fn has_room_to_spare(&self) -> bool {
        self.log.room() > self.room_to_spare() && self.lacking_for_files() == 0
    }

    pub(super) fn room_to_spare(&self) -> u64 {
        self.room_kept_from(Class::Key) + self.headroom() / 4
    }

    /// Whether no records of a class may be received, not even in transit.
    pub fn is_full(&self, class: Class) -> bool {
        self.log.room() <= if class == Class::Claims { 0 } else { self.least_room() }
    }

    /// Has compaction work for the room that writes need, and returns whether to prune too. `refused`: the largest write
    /// that has just been refused.
    ///
    /// Without a budget, history is kept until it is in the way. It stays then too, while dropping it frees nothing.
    pub fn make_room(&mut self, refused: u64) -> bool {
        self.repay_overdraft();
        self.room.refused_bytes = refused;
        let mut unwritten = std::mem::take(&mut self.room.unwritten);
        unwritten.retain(|kind, bytes| self.log.room() <= self.room_kept_from_type(*kind) + *bytes);
        self.room.unwritten = unwritten;
        let lacking = self.lacking_for_files();
        let for_files = if lacking > 0 { self.log.room() + lacking } else { 0 };
        let stopped = self.schema.ids().filter(|kind| self.schema.is_bulk(*kind));
        let for_stopped = stopped.map(|kind| self.room_kept_from_type(kind) + refused).max().unwrap_or(0);
        self.log.want_room(for_files.max(self.room_kept_from(Class::Key) + refused).max(for_stopped));
        // Compaction follows pruning, and may remove a segment only when there is some room again.
        let is_near = self.log.room() < self.room_kept_from(Class::Key) + 2 * self.headroom() + refused;
        self.log.set_short_of_space(lacking > 0 || is_near && self.log.is_disk_the_limit());
        let of_disk = self.lacking_headroom(refused).max(lacking);
        let of_budget = if self.log.is_disk_the_limit() { 0 } else { self.lacking_headroom(refused) };
        self.room.to_free = self.log.worth_dropping(of_disk).max(of_budget);
        of_disk > 0
    }

    /// See [`Node::want_free_space`](rille_wire::Node::want_free_space).
    pub fn want_free_space(&mut self, bytes: u64) {
        self.room.wanted_free = bytes;
    }

    /// See [`Node::free_space`](rille_wire::Node::free_space).
    pub fn free_space(&self) -> std::ops::Range<u64> {
        self.log.free_space()..self.log.free_space().saturating_add(self.most_prunable())
    }

    fn lacking_for_files(&self) -> u64 {
        self.room.wanted_free.saturating_sub(self.log.free_space())
    }

    pub(super) fn is_tight(&self, refused: u64) -> bool {
        self.lacking_headroom(refused) > 0
    }

    fn lacking_headroom(&self, refused: u64) -> u64 {
        (self.room_kept_from(Class::Key) + self.headroom().max(refused)).saturating_sub(self.log.room())
    }

    /// How long before key records would be refused pruning starts, in bytes.
    pub(super) fn headroom(&self) -> u64 {
        let budget = self.schema.team.disk_budget;
        budget.map_or(self.log.least_reserve(), |budget| (budget / 4).min(MOST_HEADROOM))
    }

    /// The offset from which received bytes of a run are refused for want of room, if there is one.
    pub fn limit(&self, no: RunNo) -> Option<u64> {
        let class = self.class_of(no);
        if class == Class::Claims {
            return self.claims_limit(no);
        } else if self.is_carried(no) {
            return self.carried_limit(no);
        } else if let Some(start) = self.stranded_from(no) {
            return Some(start);
        } else if self.has_room(class) && (self.has_room_to_spare() || !self.stops_early(self[no].name.kind))
        {
            return self.observed_limit(no);
        }
        // The holes before any byte that is taken must still fit.
        let fitting = self[no].prefix() + self.log.room().saturating_sub(self.room_kept_from_run(no));
        Some(self.intake_end(no, class).min(fitting))
    }

    /// The room that the received bytes of a run must leave. Values stay, so they leave some for `all` records, and key ones
    /// some more for mission-critical ones. A keeper must fit the largest value, though.
    pub(super) fn room_kept_from_run(&self, no: RunNo) -> u64 {
        let (next, prefix) = (&self[no].glimpsed, self[no].prefix());
        let is_large = next.contains(&prefix) && next.end - next.start > self.largest_record() / 2;
        match self.class_of(no) {
            _ if self.is_ordered(no) || is_large && self.role() != Role::Relay => self.least_room(),
            class => self.room_kept_from_values(class),
        }
    }

    pub(super) fn room_kept_from_values(&self, class: Class) -> u64 {
        let for_more_urgent = self.step_room() / 2 + self.log.slack_of_checkpoints().min(self.step_room());
        self.least_room() + self.step_room() + if class == Class::Key { for_more_urgent } else { 0 }
    }

    pub(super) fn class_of(&self, no: RunNo) -> Class {
        Class::of(&self.schema, self[no].name.kind)
    }

    pub(super) fn check_shares(&self) {
        let kept = [
            self.room_kept_from(Class::Claims),
            self.room_kept_from_urgent(),
            self.room_kept_from_deletion(),
            self.room_kept_from_copies(),
            self.least_room(),
            self.room_kept_from(Class::MissionCritical),
            self.room_kept_from(Class::Key),
        ];
        assert!(kept.is_sorted(), "a part of the room lies below a more urgent one: {kept:?}");
    }

    /// An eighth more than the largest record covers the log's framing of the smallest frames' bytes.
    pub(super) fn transit_room(&self) -> u64 {
        self.largest_record() * 9 / 8
    }

    /// The room that not even a transit may take.
    pub(super) fn least_room(&self) -> u64 {
        self.log.least_reserve() + self.log.room_for_checkpoints()
    }

    /// The room in which a node takes a little more of each run than everybody has. Small records then flow from all
    /// origins at once, which mixes better than one transit. Parts of large ones can jam it, and the transit clears that.
    pub(super) fn step_room(&self) -> u64 {
        self.largest_record() / 4
    }
}
