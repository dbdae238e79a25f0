//! Keeps a second copy of each own `all` record that a delta builds on, until a teammate has acknowledged it.
//!
//! Invariant: damage to one record costs no later one. The *spare* is a table entry of a later commit than its base, and
//! fills the hole as a teammate's copy would.

use std::collections::BTreeMap;
use std::ops::Range;

use rille_log::RunNo;

use crate::{Store, table};

/// The bytes of all spares, which are in memory with the table. Beyond this, deltas build only on acknowledged records.
const MOST_BYTES: u64 = 4 << 20;
/// Spares take at most this part of the log's room, since no write is charged for them.
const ROOM_PARTS: u64 = 64;
/// What one bad block can take: itself, and a frame of the log on either side. A spare that may lie this near to its base
/// is saved again once the run has grown by so much.
const BAD_BLOCK_BYTES: u64 = 12 << 10;

#[derive(Default)]
pub struct Spares {
    of_runs: BTreeMap<RunNo, RunSpares>,
    bytes: u64,
}

#[derive(Default)]
struct RunSpares {
    /// The start and the end of each base.
    places: BTreeMap<u64, u64>,
    /// The spares of the bases that start before this lie far from them.
    apart: u64,
}

fn key(no: RunNo, start: u64) -> Vec<u8> {
    table::key(table::SPARE, &table::encode(&(no, start)))
}

impl Spares {
    fn add(&mut self, no: RunNo, place: Range<u64>) {
        self.of_runs.entry(no).or_default().places.insert(place.start, place.end);
        self.bytes += place.end - place.start;
    }
}

impl Store {
    fn has_second_copy(&self, no: RunNo, place: &Range<u64>) -> bool {
        place.end <= self.acked_by_any(no)
            || self.spares.of_runs.get(&no).is_some_and(|run| run.places.contains_key(&place.start))
    }

    /// Whether an own `all` record has a second copy, or can be given one.
    pub(super) fn can_be_base(&self, no: RunNo, place: &Range<u64>) -> bool {
        let fits =
            || self.spares.bytes + (place.end - place.start) <= MOST_BYTES.min(self.log.room() / ROOM_PARTS);
        self.has_second_copy(no, place) || self.readable_until(no, place.start) >= place.end && fits()
    }

    /// Gives it one, if it can. Returns whether it has one.
    pub(super) fn secure_base(&mut self, no: RunNo, place: &Range<u64>) -> bool {
        if self.has_second_copy(no, place) {
            return true;
        }
        let bytes = self.can_be_base(no, place).then(|| self.read(no, place.clone())).flatten();
        let Some(bytes) = bytes else { return false };
        self.log.put(&key(no, place.start), &bytes);
        self.spares.add(no, place.clone());
        true
    }

    pub(crate) fn load_spares(&mut self) {
        for (key, bytes) in table::tagged(&self.log, table::SPARE) {
            let Ok((no, start)) = postcard::from_bytes::<(RunNo, u64)>(key) else { continue };
            self.spares.add(no, start..start + bytes.len() as u64);
        }
        let runs: Vec<_> = self.spares.of_runs.keys().copied().filter(|no| self.get(*no).is_some()).collect();
        runs.into_iter().for_each(|no| self.mend_bases(no));
    }

    /// Fills the holes that damage has made in a run's bases.
    pub(crate) fn mend_bases(&mut self, no: RunNo) {
        let places = self.spares.of_runs.get(&no).into_iter().flat_map(|run| &run.places);
        let holes = places.flat_map(|(&start, &end)| {
            self[no].done.gaps(&(start..end)).map(|hole| (start, hole)).collect::<Vec<_>>()
        });
        for (start, hole) in holes.collect::<Vec<_>>() {
            let spare = self.log.get(&key(no, start)).expect("each place has its entry");
            let bytes = spare[(hole.start - start) as usize..(hole.end - start) as usize].to_owned();
            self.put(no, hole.start, &bytes);
        }
    }

    /// Drops the spares that a teammate has made needless, and moves the others away from their bases.
    pub(crate) fn tend_spares(&mut self) {
        let mut of_runs = std::mem::take(&mut self.spares.of_runs);
        of_runs.retain(|&no, spares| {
            let (acked, durable) = match self.get(no) {
                Some(run) => (self.acked_by_any(no), run.durable()),
                None if self.is_left_out(no) => return true,
                None => (u64::MAX, 0),
            };
            while let Some(base) = spares.places.first_entry().filter(|base| *base.get() <= acked) {
                let (start, end) = base.remove_entry();
                self.log.delete(&key(no, start));
                self.spares.bytes -= end - start;
            }
            let near = spares.places.range(spares.apart..);
            for (&start, &end) in near.take_while(|(_, end)| **end + BAD_BLOCK_BYTES <= durable) {
                let spare = self.log.get(&key(no, start)).expect("each place has its entry").to_owned();
                self.log.delete(&key(no, start));
                self.log.put(&key(no, start), &spare);
                spares.apart = end;
            }
            !spares.places.is_empty()
        });
        self.spares.of_runs = of_runs;
    }
}
