//! Knows which own writes this disk has taken since its last noticed fault (P4).
//!
//! The epoch that follows a fault is above the lost past only if the teammate that answered had heard of every earlier
//! one. If it had not, a value of that past can come back with the higher version. A *fresh* write is surely the newer of
//! the two, in any later boot, and is written again.
//!
//! A retired node may have missed any number of epochs, and need not know that it is retired. So the disk notes its *greeters*,
//! and the first member that greets it says whether all of those were retired. That comes before any of the member's records.

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, TypeId, Version, version_at};
use rille_wire::{Ancestry, Greeting, RunName};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::table::{self, Current};

/// Whose word this disk has had since its fault.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Greeters {
    nodes: NodeSet,
    /// The epoch that it started on the first one's word.
    first_epoch: u64,
    /// The last that the lost past can have reached, if that word has turned out to be a retired node's.
    past_epoch: u64,
}

impl Store {
    /// `None` if the disk has had no fault.
    fn greeters(&self) -> Option<Greeters> {
        table::load_with(&self.log, &[table::FRESH], |fields| fields.take_later())
    }

    /// If a greeting is a member's, and shows that only retired nodes have greeted this disk before, returns the first version
    /// that it gave on their word.
    pub fn misled_from(&self, from: NodeId, greeting: Greeting) -> Option<u64> {
        let Greeters { nodes, first_epoch, .. } =
            self.greeters().filter(|_| self.is_sound(from, greeting))?;
        (!nodes.is_empty() && greeting.retired.covers(nodes)).then(|| version_at(first_epoch, 0))
    }

    /// Notes a greeting, once it has started any epoch that it calls for.
    pub fn note_greeter(&mut self, from: NodeId, greeting: Greeting) {
        let is_new = |noted: &Greeters| !noted.nodes.contains(from) && self.is_sound(from, greeting);
        let Some(mut greeters) = self.greeters().filter(is_new) else { return };
        if greeters.nodes.is_empty() {
            greeters.first_epoch = self.versions.standing().epoch;
        } else if self.misled_from(from, greeting).is_some() {
            greeters.past_epoch = greeting.epoch;
        }
        greeters.nodes.insert(from);
        table::save(&mut self.log, &[table::FRESH], &greeters);
    }

    /// Notes a fault that this disk has noticed. What it has from before may have been replaced since.
    pub(crate) fn begin_fresh_writes(&mut self) {
        table::delete_tagged(&mut self.log, table::FRESH);
        self.log.put(&[table::FRESH], &[]);
    }

    /// Notes that a first log stands in for a used one. All that it has taken so far is held.
    pub(super) fn take_held_writes_for_fresh(&mut self) {
        self.begin_fresh_writes();
        let held = self.hold.iter().flat_map(|hold| hold.from.clone());
        for (no, from) in held.filter(|(no, _)| self.get(*no).is_some()).collect::<Vec<_>>() {
            self.note_fresh_write(no, from);
        }
    }

    /// Notes that an own run is about to be written from `offset` on.
    pub(crate) fn note_fresh_write(&mut self, no: RunNo, offset: u64) {
        let kind = self[no].name.kind;
        if self.log.get(&[table::FRESH]).is_some() && self.first_fresh_byte(kind).is_none() {
            let key = self.type_key(table::FRESH, kind);
            table::save(&mut self.log, &key, &(no, offset + 1));
        }
    }

    fn first_fresh_byte(&self, kind: TypeId) -> Option<(RunNo, u64)> {
        table::load(&self.log, &self.type_key(table::FRESH, kind))
    }

    /// Whether an own value is newer than `other`, which has the higher version and is from another disk of this node.
    ///
    /// A fresh value is newer than the past that the fault took. One that follows the first fresh write shows that this disk has
    /// been restored without knowing. One of a later epoch than the past's may be a later disk's, so there the clock decides.
    ///
    /// After a restore that went unnoticed, the clock decides too. If `other` is ahead of the present, the clock has gone back, and
    /// this disk's branch is the one that was written since.
    pub(crate) fn is_fresher(&self, value: Current, other: Current) -> bool {
        let first = self.first_fresh_byte(self[value.run].name.kind);
        let is_fresh = |it: Current| first.is_some_and(|first| self.precedes(first, (it.run, it.end)));
        let (epoch, past_epoch) = (value.version.epoch(), self.greeters().unwrap_or_default().past_epoch);
        let is_of_past = (epoch..=epoch.max(past_epoch)).contains(&other.version.epoch())
            || other.version.time() < value.version.time();
        let has_gone_back = (value.version.wall_ms()..other.version.wall_ms()).contains(&self.wall_ms)
            && self[other.run].rooted
            && (is_fresh(value) || self.greeters().is_none());
        // A copy does not say what it follows.
        (is_fresh(value) && !is_fresh(other) && is_of_past || has_gone_back)
            && self[other.run].ancestry != Ancestry::Proxy
    }

    /// Begins a hold if a run's next value shows a lost past that fresh writes may have to beat. Returns whether the value
    /// must wait for its end. A write that is made again before that would get a new epoch, and beat the replies to it.
    pub(crate) fn defers_lost_past(&mut self, no: RunNo, version: Version) -> bool {
        let RunName { kind, origin, .. } = self[no].name;
        let shows_past =
            origin == self.me && version.refined() > self.versions.top(origin) && !self.is_current(no);
        if shows_past && self.first_fresh_byte(kind).is_some() {
            self.versions.hear(origin, version);
            self.fall_behind();
        }
        self.is_deferred(no)
    }
}
