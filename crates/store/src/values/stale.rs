//! When a superseded `latest` record becomes *void*, so that its room is freed and peers are told to skip it.
//!
//! Invariant: a node voids a record only for a successor that is durable on its own disk. So each disk that had the record goes on
//! holding it or something later, and no replicated write loses a disk, whatever teammates have or have said.
//!
//! When to void is then only a matter of what teammates get soonest. A relay does so at once. The successor's origin does if nobody
//! has been sent the record, or everybody has it. Otherwise it finishes sending the record: it keeps that until any one teammate is past
//! the successor, or if room is short past the record itself. An absent node has no say. One that has skipped the record gets a copy if the successor is lost.
//!
//! A large record is *spared* while it is the next that a neighbour needs. One that is slower than the writer would otherwise
//! never finish any version.
//!
//! Neither rule keeps a record whose rest would take far longer than its successor, such as a deletion. Its origin cuts it short
//! if no teammate can have it whole yet, or one that is away keeps it safe, and nobody spares it.
//!
//! A record of an earlier boot counts as unsent if nobody has acknowledged any of it. If a teammate has it after all, that
//! one keeps it until it has the successor, and repair brings it to the others if the successor is lost.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeSet, Policy, Version};
use rille_wire::{Ack, RunName};

use crate::Store;
use crate::record::Content;
use crate::table::{self, Current};

/// A smaller record takes a few frames, and is not worth sparing.
const LEAST_SPARED_BYTES: u64 = 8 << 10;
/// The rest of a record is not worth sending if it has this many times the bytes of its successor. Versions of a busy key
/// differ far less in size, and one of them must be finished.
const MOST_REST_RATIO: u64 = 8;
/// The kept records that one step judges, which takes a few milliseconds.
const STEP_RECORDS: usize = 2048;

pub(crate) struct Spared {
    range: Range<u64>,
    key: String,
    version: Version,
}

impl Store {
    /// Notes that `loser` has given way to `winner`, another value of its key and origin or a tombstone.
    pub(super) fn supersede(&mut self, loser: Current, winner: Current) {
        if self.schema[self[loser.run].name.kind].policy != Policy::Latest {
            return self.note_prunable(loser);
        }
        self.keep_or_drop(loser, winner);
    }

    fn keep_or_drop(&mut self, loser: Current, winner: Current) {
        let is_unsent = loser.start >= self.sent_until(loser).min(self.held_from(loser.run))
            || self.is_cut_short(loser, winner);
        if is_unsent {
            // No teammate is to get the loser, so the records that waited for it now wait for the winner.
            let prefix = table::place_key(table::REPLACED, loser);
            while let Some((key, _, earlier)) =
                self.first_replaced(&prefix).filter(|(key, ..)| key.starts_with(&prefix))
            {
                self.log.delete(&key);
                match self.is_cut_short(earlier, winner) {
                    true => self.keep_or_drop(earlier, winner),
                    false => self.keep_stale(earlier, winner),
                }
            }
        }
        let is_own = self[winner.run].name.origin == self.me;
        if !is_own || is_unsent || self.acked_by_all(loser.run) >= loser.end {
            self.drop_superseded(loser.run, loser.start..loser.end);
        } else {
            self.keep_stale(loser, winner);
        }
    }

    /// The offset from which no teammate is taken to have any of a record's run.
    fn sent_until(&self, record: Current) -> u64 {
        match self.is_of_this_boot(record.run, record.end) {
            true => self[record.run].unsent_from(record.end),
            false if self.is_own_work(record.run) => self.acked_by_any(record.run),
            false => u64::MAX,
        }
    }

    /// Whether the rest of a record that has begun to cross is not to be sent.
    fn is_cut_short(&self, loser: Current, winner: Current) -> bool {
        let Some(run) = self.get(loser.run) else { return false };
        // Its holder and its successor's are then two disks, and a node that has skipped it gets a copy if the successor is lost.
        let reached = match run.name.origin == self.me && self.is_replicated(loser) {
            true => run.listeners.iter().map(|node| run.ack(node).to).max().unwrap_or(0),
            false => self.sent_until(loser),
        };
        self.outweighs(loser.end.saturating_sub(reached.max(loser.start)), winner)
    }

    /// Whether a keeper has acknowledged all of a record, and has skipped none of it.
    fn is_replicated(&self, record: Current) -> bool {
        let has_it = |ack: Ack| ack.from <= record.start && record.end <= ack.to;
        self.keepers(record.run).iter().any(|node| has_it(self[record.run].ack(node)))
    }

    /// Whether the `rest` of a superseded record would take far longer than its successor, with the bases of that.
    fn outweighs(&self, rest: u64, successor: Current) -> bool {
        let bytes = || self.with_bases(successor).map(|place| place.end - place.start).sum::<u64>();
        rest > LEAST_SPARED_BYTES && rest > MOST_REST_RATIO * bytes()
    }

    fn keep_stale(&mut self, loser: Current, winner: Current) {
        // A tombstone supersedes the one before it, and a value of each origin.
        let key =
            [table::place_key(table::REPLACED, winner), table::encode(&(loser.run, loser.start))].concat();
        table::save(&mut self.log, &key, &(winner, loser));
    }

    /// Has a later [search](Self::drop_stale) void a superseded record, in the next boot at the latest.
    pub(crate) fn void_later(&mut self, no: RunNo, range: &Range<u64>) {
        table::save(&mut self.log, &stale_key(no, range.start), &range.end);
    }

    /// Notes a second record of a current value. It stays as long as that does, because a peer may lack either.
    pub(super) fn keep_copy(&mut self, key: &str, copy: Current) {
        table::save(&mut self.log, &stale_key(copy.run, copy.start), &(copy.end, Some((key, copy.version))));
    }

    /// Voids a record, if it is kept as such a copy.
    pub(crate) fn drop_copy(&mut self, no: RunNo, range: Range<u64>) {
        let key = stale_key(no, range.start);
        if self.log.get(&key).is_some() {
            self.log.delete(&key);
            self.drop_superseded(no, range);
        }
    }

    /// Voids the kept records whose successors a teammate is past. If room is short, it is enough that one is past the record.
    ///
    /// The first step starts `from` nothing, and each returns where the next does.
    pub fn drop_replaced(&mut self, from: &[u8]) -> Option<Vec<u8>> {
        let (mut from, is_short) = (table::key(table::REPLACED, from), !self.has_room_to_spare());
        for _ in 0..STEP_RECORDS {
            let (key, winner, loser) = self.first_replaced(&from)?;
            if self.is_passed(winner) || is_short && self.is_passed(loser) {
                self.log.delete(&key);
                // Damage may have taken its run's name, and the bytes with that.
                if self.get(loser.run).is_some() {
                    self.drop_superseded(loser.run, loser.start..loser.end);
                }
            } else if is_short {
                from = [key, vec![0]].concat();
            } else {
                from = table::key(table::REPLACED, &(winner.run + 1).to_be_bytes());
            }
        }
        Some(from.split_off(1))
    }

    /// Whether a teammate of any role needs no more of a record, or no keeper is left.
    fn is_passed(&self, Current { run, end, .. }: Current) -> bool {
        let is_past = |node| self[run].ack(node).to >= end;
        self.get(run).is_some() && (self.teammates().iter().any(is_past) || self.keepers(run).is_empty())
    }

    /// The first such entry from a key on: its own key, the winner and the loser.
    fn first_replaced(&self, from: &[u8]) -> Option<(Vec<u8>, Current, Current)> {
        let (key, value) = self.log.entries_from(from).next().filter(|(key, _)| key[0] == table::REPLACED)?;
        let (winner, loser) = table::decode(&self.log, (key, value), |fields| fields.take())?;
        Some((key.to_vec(), winner, loser))
    }

    /// Voids the copies of superseded values, and the superseded records that an earlier boot has left.
    ///
    /// The first step starts `from` nothing, and each returns where the next does.
    pub fn drop_stale(&mut self, from: &[u8]) -> Option<Vec<u8>> {
        let mut entries = table::tagged_from(&self.log, table::STALE, from);
        let stale: Vec<_> = entries
            .by_ref()
            .take(STEP_RECORDS)
            .filter_map(|(key, value)| {
                let (run, start) = key.split_first_chunk()?;
                let (no, start) = (RunNo::from_be_bytes(*run), u64::from_be_bytes(start.try_into().ok()?));
                let entry = table::key(table::STALE, key);
                let (end, copied): (u64, Option<(String, Version)>) =
                    table::decode(&self.log, (&entry, value), |it| it.take_extended())?;
                let name = self.get(no)?.name;
                let may_go = match copied {
                    None => !self.is_spared(no, start),
                    Some((key, version)) => self.is_superseded(name.kind, &key, name.origin, version),
                };
                may_go.then_some((entry, no, start..end))
            })
            .collect();
        let next = entries.map(|(key, _)| key.to_vec()).next();
        for (key, no, range) in stale {
            self.log.delete(&key);
            self.drop_superseded(no, range);
        }
        next
    }

    /// Notes the neighbours that are taking a run, and voids the spared records that none of them is in any more.
    pub fn follow_listeners(&mut self, no: RunNo, listeners: NodeSet) {
        for spared in self.replace_listeners(no, listeners) {
            // This is judged now and then, so that a small value that is replaced at once cancels no large one.
            let successor = self.current(self[no].name.kind, &spared.key, self[no].name.origin);
            let is_worthwhile = |rest| successor.is_none_or(|successor| !self.outweighs(rest, successor));
            if self.awaited_rest(no, &spared.range).is_some_and(is_worthwhile)
                && !self.is_deleted(no, &spared)
            {
                self.spare(no, spared);
            } else {
                self.log.delete(&stale_key(no, spared.range.start));
                if !self.release(no, spared.range.start) {
                    self.void_value(no, spared.range);
                }
            }
        }
    }

    /// Whether the byte at `offset` is of a record that is being spared.
    pub fn is_spared(&self, no: RunNo, offset: u64) -> bool {
        self[no].spared.iter().any(|spared| spared.range.contains(&offset))
    }

    /// Whether `offset` may lie in a record that is void here, and large enough for others to spare it.
    pub fn may_be_spared(&self, no: RunNo, offset: u64) -> bool {
        let is_large = |void: &Range<u64>| void.end - void.start >= LEAST_SPARED_BYTES;
        !self.is_ordered(no) && self.log.voids(no).get(&offset).is_some_and(is_large)
    }

    /// If a large record that has begun to cross is the next that a neighbour needs, the least that such a neighbour lacks of it.
    /// Its acknowledgement may not show yet that it is in the middle of it.
    fn awaited_rest(&self, no: RunNo, range: &Range<u64>) -> Option<u64> {
        let run = &self[no];
        let void_before = range.start.checked_sub(1).and_then(|last| self.log.voids(no).get(&last));
        let from = match self.is_current(no) && run.unsent_from(range.end) <= range.start {
            true => range.start + 1,
            false => void_before.map_or(range.start, |void| void.start),
        };
        let acked = run.listeners.iter().map(|node| run.ack(node).to);
        let furthest = acked.filter(|acked| (from..range.end).contains(acked)).max()?;
        (range.end - range.start >= LEAST_SPARED_BYTES && self.holds(no, range))
            .then(|| range.end - furthest.max(range.start))
    }

    fn is_deleted(&self, no: RunNo, Spared { key, version, .. }: &Spared) -> bool {
        let RunName { kind, origin, .. } = self[no].name;
        self.tombstone_over(kind, key, origin, *version).is_some_and(|tombstone| tombstone.version > *version)
    }

    /// The record in `range`, if a neighbour is in the middle of it and has a use for it.
    fn worth_sparing(&mut self, no: RunNo, range: &Range<u64>) -> Option<Spared> {
        let place = Current { version: Version::default(), run: no, start: range.start, end: range.end };
        let Content { key, version, .. } = self.awaited_rest(no, range).and_then(|_| self.fetch(place))?;
        Some(Spared { range: range.clone(), key, version: version.into() })
            .filter(|spared| !self.is_deleted(no, spared))
    }

    pub(crate) fn drop_superseded(&mut self, no: RunNo, range: Range<u64>) {
        if self.release(no, range.start) {
            return;
        } else if let Some(spared) = self.worth_sparing(no, &range) {
            self.void_later(no, &range);
            return self.spare(no, spared);
        }
        self.void_value(no, range);
    }

    fn void_value(&mut self, no: RunNo, range: Range<u64>) {
        // Damage may have made some of the bytes needed again.
        self.put_void(no, &range);
        self.log.void(no, range.clone());
        self.unpin(no, range.start);
    }
}

fn stale_key(no: RunNo, start: u64) -> Vec<u8> {
    table::key(table::STALE, &[&no.to_be_bytes()[..], &start.to_be_bytes()].concat())
}
