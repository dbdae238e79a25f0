//! Keeps the bases of `latest` deltas from becoming void.
//!
//! Each delta that has been written or read *pins* its base. A pinned record that is superseded is only *released*, and
//! becomes void with the last of its deltas. If damage takes a base for good, its deltas become void with it.
//!
//! A delta that has crossed a teammate's deletion finds no base. It is void here and noted as skipped, and a copy brings its value.
//!
//! Invariant: no base of a pinning delta is void.

use std::collections::BTreeMap;
use std::ops::Range;

use rille_log::RunNo;

use super::join::Place;
use crate::{Current, Store, table};

#[derive(Default)]
pub struct Pins {
    /// For each base, by run and start: its end, and how many deltas pin it.
    bases: BTreeMap<(RunNo, u64), (u64, u32)>,
}

impl Pins {
    fn add(&mut self, base: Place) {
        self.bases.entry((base.run, base.start)).or_insert((base.end, 0)).1 += 1;
    }
}

fn key(tag: u8, no: RunNo, start: u64) -> Vec<u8> {
    [&[tag][..], &no.to_be_bytes(), &start.to_be_bytes()].concat()
}

impl Store {
    /// Each delta with its base.
    fn pinning(&self) -> impl Iterator<Item = (Place, Place)> {
        table::load_tagged(&self.log, table::BASE).map(|(_, places)| places)
    }

    /// Counts the pins, once the values are loaded.
    pub(crate) fn load_pins(&mut self) {
        if self.log.opened_damaged() {
            // Every record is entered again, and one that was superseded may then be current.
            [table::RELEASED, table::DELETED]
                .into_iter()
                .for_each(|tag| table::delete_tagged(&mut self.log, tag));
        }
        self.release_deleted();
        let pinning: Vec<_> = self.pinning().collect();
        pinning.iter().for_each(|(_, base)| self.pins.add(*base));
        for (delta, base) in pinning {
            // A crash can cut off a write that has pinned its base, and damage can take a run's name.
            let is_lost =
                self.get(delta.run).is_none_or(|run| run.end < delta.end) || self.get(base.run).is_none();
            if is_lost && !self.is_left_out(delta.run) {
                self.unpin(delta.run, delta.start);
            }
        }
        if self.log.opened_damaged() {
            // Reading a value pins its bases again, before entering the records anew would supersede them.
            let values: Vec<Current> =
                table::load_tagged(&self.log, table::CURRENT).map(|(_, value)| value).collect();
            for value in values {
                if self.get(value.run).is_some_and(|run| self.schema.is_bulk_latest(run.name.kind)) {
                    self.fetch(value);
                }
            }
        }
    }

    /// The base of the record at `start`, if that is a delta.
    pub(crate) fn base_of(&self, no: RunNo, start: u64) -> Option<Place> {
        table::load::<(Place, Place)>(&self.log, &key(table::BASE, no, start)).map(|(_, base)| base)
    }

    pub(super) fn pin(&mut self, delta: Place, base: Place) {
        if self.base_of(delta.run, delta.start) != Some(base) {
            self.pins.add(base);
            self.unpin(delta.run, delta.start);
            table::save(&mut self.log, &key(table::BASE, delta.run, delta.start), &(delta, base));
        }
    }

    /// Returns whether a superseded record must stay for now. It is then dropped with the last delta that pins it.
    pub(crate) fn release(&mut self, no: RunNo, start: u64) -> bool {
        let is_pinned = self.pins.bases.contains_key(&(no, start));
        if is_pinned {
            self.log.put(&key(table::RELEASED, no, start), &[]);
        }
        is_pinned
    }

    /// Notes that the record at `start` needs no base any more.
    pub(crate) fn unpin(&mut self, no: RunNo, start: u64) {
        let Some(base) = self.base_of(no, start) else { return };
        self.log.delete(&key(table::BASE, no, start));
        let (_, deltas) = self.pins.bases.get_mut(&(base.run, base.start)).expect("each entry is counted");
        *deltas -= 1;
        if *deltas == 0 {
            self.pins.bases.remove(&(base.run, base.start));
            let released = key(table::RELEASED, base.run, base.start);
            if self.log.get(&released).is_some() {
                self.log.delete(&released);
                if self.get(base.run).is_some() {
                    self.drop_superseded(base.run, base.start..base.end);
                }
            }
        }
    }

    /// Lets go of the deleted values that format 6 and older ones kept for their origins' deltas.
    fn release_deleted(&mut self) {
        let deleted: Vec<Place> = table::load_tagged(&self.log, table::DELETED).map(|(_, it)| it).collect();
        table::delete_tagged(&mut self.log, table::DELETED);
        deleted.into_iter().for_each(|value| self.void_later(value.run, &(value.start..value.end)));
    }

    /// Voids the deltas whose bases a new void has cut. Only damage lets that happen.
    pub(crate) fn void_dependants(&mut self, no: RunNo, void: &Range<u64>) {
        let is_cut = |start: u64, end: u64| self.log.voids(no).overlaps(&(start..end));
        let mut near = self
            .pins
            .bases
            .range((no, 0)..(no, void.end))
            .rev()
            .take_while(|(_, (end, _))| *end > void.start);
        if near.any(|((_, start), (end, _))| is_cut(*start, *end)) {
            let orphans = self.pinning().filter(|(_, base)| base.run == no && is_cut(base.start, base.end));
            orphans.collect::<Vec<_>>().into_iter().for_each(|(delta, _)| self.void_orphan(delta));
        }
    }

    /// Voids a delta whose base is gone. If it was a current value, that is lost here as damage would lose it.
    pub(super) fn void_orphan(&mut self, Place { run, start, end }: Place) {
        self.note_skipped(run, end);
        self.log.void(run, start..end);
        self.put_void(run, &(start..end));
        self.note_damaged_values(run);
        self.give_up_damaged(run, &(start..end));
        self.unpin(run, start);
        self.void_dependants(run, &(start..end));
    }
}
