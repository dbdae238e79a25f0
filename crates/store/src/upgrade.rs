//! Brings an older table to the present format. Versions 0.1.0 to 0.3.0 wrote format 1, 0.4.0 format 2, 0.5.0 format 3,
//! 0.6.0 format 4, 0.7.0 format 5, and 0.8.0 format 6.
//!
//! Every change is staged while the store opens, so the first commit makes all of them or none. Each step can be
//! repeated, in case damage takes the part of that commit which has the new format.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::NodeSet;
use rille_wire::{GivenUp, Standing};

use super::table::{self, Current};
use super::{Stage, Store};

/// Run number and start of a value that was sent again: its next place, as a [`Current`].
const SPARE: u8 = b'X';
/// The highest version that the node had given out when it first knew that its disk was behind.
const FIRST_LOSS: u8 = b'D';
/// How many spares of a value are followed. Damage can make their list a ring.
const MOST_SPARES: usize = 8;
/// The entries by which format 1 guessed the order of a node's boots. No later format may use their tags.
const RETIRED_TAGS: [u8; 9] = [FIRST_LOSS, b'd', b'J', b'K', b'O', b'Q', b'W', b'w', SPARE];
/// Type number and origin: in format 3, the keys of time-sensitive values that were shown without a floor.
const TRACE: u8 = b'~';
/// Until format 3, by how many milliseconds the answers to a busy key's writes had to wait for the clock.
const LEAD: u8 = b'v';
/// Until format 3, a version was this many times its epoch, plus milliseconds. That is below any later one of its epoch and time.
const OLD_EPOCH_SPAN: u64 = 1 << 43;

impl Store {
    /// Runs once the runs are loaded, and before the values are.
    pub(super) fn upgrade(&mut self, stored_format: u32) {
        if stored_format < 2 {
            self.upgrade_from_format_1();
        }
        if stored_format == 2 {
            self.upgrade_from_format_2();
        }
        if stored_format < 3 && self.run_count() > 0 {
            // There has been a boot, and it did not note whether it had subscriptions.
            self.log.put(&[table::SUBSCRIBED], &[]);
        }
        if stored_format < 4 {
            self.drop_traces();
        }
    }

    fn drop_traces(&mut self) {
        let traced: Vec<[u8; 2]> =
            table::tagged(&self.log, TRACE).filter_map(|(key, _)| key.first_chunk().copied()).collect();
        // The flag's first variant says that the floors were incomplete to the boot's end.
        traced.iter().for_each(|prefix| self.log.put(&table::key(table::INCOMPLETE, prefix), &[0]));
        [TRACE, LEAD].into_iter().for_each(|tag| table::delete_tagged(&mut self.log, tag));
        self.log.delete(&[table::LAST]);
    }

    /// Format 3 kept one span of what any node may have skipped, behind what was given up. An origin also noted how much a
    /// former recipient had taken, and what it had pruned without a recipient.
    ///
    /// This runs when a run is first loaded, which is in a later boot if the team file lacks its type.
    pub(super) fn upgrade_skips(&mut self, no: RunNo) {
        let key = table::key(table::GIVEN_UP, &no.to_be_bytes());
        let (_, skipped): (GivenUp, Range<u64>) = table::load_extended(&self.log, &key).unwrap_or_default();
        let untaken_key = [key, vec![2]].concat();
        let mut known = self.known_replicated(no).last().cloned().unwrap_or_default();
        let taken: u64 = table::load(&self.log, &untaken_key).unwrap_or(0);
        self.log.delete(&untaken_key);
        if !self.is_ordered(no) {
            self.note_skipped(no, skipped.end);
            known.start = known.start.max(skipped.end);
        } else if taken >= known.start {
            known = 0..known.end.max(taken);
        }
        self.save_replicated(no, &Some(known).into_iter().filter(|bytes| !bytes.is_empty()).collect());
    }

    fn upgrade_from_format_2(&mut self) {
        self.doubt_left_out_recipients();
        // Some disk of the team has had a fault, and this one would not have noted its own.
        if self.versions.standing().epoch > 0 {
            self.begin_fresh_writes();
        }
    }

    fn upgrade_from_format_1(&mut self) {
        let values = table::load_tagged(&self.log, table::CURRENT);
        let values: Vec<(_, Current)> =
            values.map(|(key, value)| (table::key(table::CURRENT, key), value)).collect();
        for (key, value) in values {
            let next = |place: &Current| table::load(&self.log, &table::place_key(SPARE, *place));
            let mut places = std::iter::successors(Some(value), next).take(MOST_SPARES + 1);
            if let Some(place) = places.find(|place| self.get(place.run).is_some() && !self.is_void(*place)) {
                table::save(&mut self.log, &key, &place);
            }
            self.versions
                .learn(Standing { epoch: value.version.number() / OLD_EPOCH_SPAN, ..Standing::default() });
        }
        let met = self.runs().fold(NodeSet::EMPTY, |met, (_, run)| met | NodeSet::of(run.name.origin));
        self.versions.learn(Standing { met, ..Standing::default() });
        if let Some(version) = table::load(&self.log, &[FIRST_LOSS]) {
            self.protect_writes_above(version);
        }
        RETIRED_TAGS.into_iter().for_each(|tag| table::delete_tagged(&mut self.log, tag));
    }

    /// In format 1, a write made after a fault rose once the lost past came back. So such writes are fresh ones now. While
    /// the node is still catching up, those that no teammate has acknowledged are held too.
    fn protect_writes_above(&mut self, version: u64) {
        self.begin_fresh_writes();
        let heads = self
            .schema
            .ids()
            .filter(|kind| self.schema.is_bulk_latest(*kind))
            .filter_map(|kind| self.head(kind));
        for head in heads.collect::<Vec<_>>() {
            let values = self.values_of(self[head].name.kind, self.me).map(|(_, value)| value);
            let is_due = |value: &Current| {
                value.version > version.into() && self.precedes((value.run, value.end), (head, u64::MAX))
            };
            let mut writes: Vec<_> =
                values.filter(is_due).map(|value| (value.run, value.start, value.end)).collect();
            // The last writes may have yet to be entered.
            let has_more = self[head].applied < self[head].top() && !self.opened_damaged();
            writes.extend(has_more.then_some((head, self[head].applied, u64::MAX)));
            // A run that teammates have made longer has the lost past at its end.
            writes
                .retain(|(no, ..)| self.log.get(&table::key(table::HEARD_END, &no.to_be_bytes())).is_none());
            let starts = writes.iter().map(|&(no, start, _)| (no, start));
            if let Some((no, start)) = starts.reduce(|a, b| if self.precedes(a, b) { a } else { b }) {
                self.note_fresh_write(no, start);
            }
            for (no, start, end) in writes {
                if self.is_behind() && end > self.acked_by_any(no) {
                    self.hold_earlier_writes(no, start, Stage::Behind);
                }
            }
        }
    }
}
