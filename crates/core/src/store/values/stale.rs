//! When a superseded `latest` record becomes *void*, so that its room is freed and peers are told to skip it.
//!
//! That must not cost a replicated value. A relay voids a record at once, because it is a second disk for the
//! successor. The successor's origin does so if nobody has been sent the record, or everybody has it. Otherwise it waits until a
//! teammate has the successor, so that one absent node does not make it keep every version.
//!
//! A large record is *spared* while it is the next that a neighbour needs. One that is slower than the writer would otherwise
//! never finish any version.
//!
//! A record of an earlier boot counts as unsent if nobody has acknowledged any of it. If a teammate has it after all, that
//! one keeps it until it has the successor, and repair brings it to the others if the successor is lost.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeSet, Policy};

use super::tombstone::plain_key;
use crate::store::Store;
use crate::store::record::Content;
use crate::store::table::{self, Current};
use crate::wire::Ack;

/// A smaller record takes a few frames, and is not worth sparing.
const LEAST_SPARED_BYTES: u64 = 8 << 10;

pub(in crate::store) struct Spared {
    range: Range<u64>,
    key: String,
    version: u64,
}

impl Store {
    /// Notes that `loser` has given way to `winner`, another value of its key and origin or a tombstone.
    pub(super) fn supersede(&mut self, loser: Current, winner: Current) {
        if self.schema[self[loser.run].name.kind].policy != Policy::Latest {
            return self.note_prunable(loser);
        } else if self.keep_deleted(loser, winner) {
            return;
        }
        let is_unsent = match self.is_of_this_boot(loser.run, loser.end) {
            true => loser.start >= self[loser.run].sent,
            false => self.is_own_work(loser.run) && loser.start >= self.acked_by_any(loser.run),
        } || loser.start >= self.held_from(loser.run);
        if is_unsent {
            // No teammate is to get the loser, so the records that waited for it now wait for the winner.
            let prefix = table::place_key(table::REPLACED, loser);
            while let Some((key, _, earlier)) =
                self.first_replaced(&prefix).filter(|(key, ..)| key.starts_with(&prefix))
            {
                self.log.delete(&key);
                self.keep_stale(earlier, winner);
            }
        }
        let is_own = self[winner.run].name.origin == self.me;
        if !is_own || is_unsent || self.acked_by_all(loser.run) >= loser.end {
            self.drop_superseded(loser.run, loser.start..loser.end);
        } else {
            self.keep_stale(loser, winner);
        }
    }

    fn keep_stale(&mut self, loser: Current, winner: Current) {
        if self.is_of_this_boot(winner.run, winner.end) {
            // A tombstone supersedes the one before it, and a value of each origin.
            let key = [table::place_key(table::REPLACED, winner), table::encode(&(loser.run, loser.start))]
                .concat();
            table::save(&mut self.log, &key, &(winner, loser));
        } else {
            self.keep_for_all(loser);
        }
    }

    /// After a disk fault a winner may be lost, and then only the loser's own acknowledgements count.
    fn keep_for_all(&mut self, loser: Current) {
        table::save(&mut self.log, &stale_key(loser.run, loser.start), &loser.end);
    }

    /// Notes a second record of a current value. It stays as long as that does, because a peer may lack either.
    pub(super) fn keep_copy(&mut self, key: &str, copy: Current) {
        table::save(&mut self.log, &stale_key(copy.run, copy.start), &(copy.end, Some((key, copy.version))));
    }

    /// Voids a record, if it is kept as such a copy.
    pub(in crate::store) fn drop_copy(&mut self, no: RunNo, range: Range<u64>) {
        let key = stale_key(no, range.start);
        if self.log.get(&key).is_some() {
            self.log.delete(&key);
            self.drop_superseded(no, range);
        }
    }

    /// Voids the superseded own records whose successors a teammate has acknowledged.
    pub fn drop_replaced(&mut self) {
        let mut from = vec![table::REPLACED];
        while let Some((key, winner, loser)) = self.first_replaced(&from) {
            if self.get(winner.run).is_some() && self.acked_by_any(winner.run) >= winner.end {
                self.log.delete(&key);
                // A teammate acknowledges a void too.
                let is_held = self.holds(winner.run, &(winner.start..winner.end));
                let has_it = |ack: Ack| ack.from <= winner.start && winner.end <= ack.to;
                match is_held
                    && self.keepers(winner.run).iter().any(|node| has_it(self[winner.run].ack(node)))
                {
                    // Damage has taken its run's name, and the bytes went with that.
                    _ if self.get(loser.run).is_none() => {}
                    true => self.drop_superseded(loser.run, loser.start..loser.end),
                    false => self.keep_unless_deleted(loser),
                }
            } else {
                from = table::key(table::REPLACED, &(winner.run + 1).to_be_bytes());
            }
        }
    }

    /// Keeps a record for all, or until a teammate's tombstone supersedes it. That is on two disks.
    fn keep_unless_deleted(&mut self, loser: Current) {
        let Some(Content { key, version, .. }) = self.fetch(loser) else { return self.keep_for_all(loser) };
        table::save(
            &mut self.log,
            &stale_key(loser.run, loser.start),
            &(loser.end, Some((key, version)), true),
        );
    }

    /// The first such entry from a key on: its own key, the winner and the loser.
    fn first_replaced(&self, from: &[u8]) -> Option<(Vec<u8>, Current, Current)> {
        let (key, value) = self.log.entries_from(from).next().filter(|(key, _)| key[0] == table::REPLACED)?;
        let (winner, loser) = table::decode(value);
        Some((key.to_vec(), winner, loser))
    }

    /// Voids the superseded own records that every teammate has acknowledged by now, and the copies of superseded values.
    pub fn drop_stale(&mut self) {
        self.drop_deleted_for_room();
        let stale: Vec<_> = table::tagged(&self.log, table::STALE)
            .filter_map(|(key, value)| {
                let (run, start) = key.split_first_chunk()?;
                let (no, start) = (RunNo::from_be_bytes(*run), u64::from_be_bytes(start.try_into().ok()?));
                let (end, copied): (u64, Option<(String, u64)>) = table::decode_extended(value);
                let name = self.get(no)?.name;
                let is_original = || table::decode_extended::<(u64, Option<(String, u64)>), bool>(value).1;
                let may_go = match copied {
                    None => self.acked_by_all(no) >= end,
                    Some((key, version)) if is_original() => {
                        let is_theirs =
                            |it: Current| it.version > version && self[it.run].name.origin != self.me;
                        self.acked_by_all(no) >= end
                            || self.tombstone(name.kind, plain_key(&key)).is_some_and(is_theirs)
                    }
                    Some((key, version)) => self.is_superseded(name.kind, &key, name.origin, version),
                };
                may_go.then(|| (table::key(table::STALE, key), no, start..end))
            })
            .collect();
        for (key, no, range) in stale {
            self.log.delete(&key);
            self.drop_superseded(no, range);
        }
    }

    /// Notes the neighbours that are taking a run, and voids the spared records that none of them is in any more.
    pub fn follow_listeners(&mut self, no: RunNo, listeners: NodeSet) {
        for spared in self.replace_listeners(no, listeners) {
            if self.is_awaited(no, &spared.range) && !self.is_deleted(no, &spared) {
                self.spare(no, spared);
            } else {
                self.log.delete(&stale_key(no, spared.range.start));
                self.drop_superseded(no, spared.range);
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

    /// Whether a large record that has begun to cross is the next that a neighbour needs. Its acknowledgement may not show yet
    /// that it is in the middle of it.
    fn is_awaited(&self, no: RunNo, range: &Range<u64>) -> bool {
        let run = &self[no];
        let void_before = range.start.checked_sub(1).and_then(|last| self.log.voids(no).get(&last));
        let from = match self.is_current(no) && run.sent <= range.start {
            true => range.start + 1,
            false => void_before.map_or(range.start, |void| void.start),
        };
        range.end - range.start >= LEAST_SPARED_BYTES
            && run.listeners.iter().any(|node| (from..range.end).contains(&run.ack(node).to))
            && self.holds(no, range)
    }

    fn is_deleted(&self, no: RunNo, Spared { key, version, .. }: &Spared) -> bool {
        self.tombstone(self[no].name.kind, key).is_some_and(|tombstone| tombstone.version > *version)
    }

    /// The record in `range`, if a neighbour is in the middle of it and has a use for it.
    fn worth_sparing(&mut self, no: RunNo, range: &Range<u64>) -> Option<Spared> {
        let place = Current { version: 0, run: no, start: range.start, end: range.end };
        let Content { key, version, .. } = self.is_awaited(no, range).then(|| self.fetch(place))??;
        Some(Spared { range: range.clone(), key, version }).filter(|spared| !self.is_deleted(no, spared))
    }

    pub(in crate::store) fn drop_superseded(&mut self, no: RunNo, range: Range<u64>) {
        if self.release(no, range.start) {
            return;
        } else if let Some(spared) = self.worth_sparing(no, &range) {
            // This frees it if the node restarts first.
            table::save(&mut self.log, &stale_key(no, range.start), &range.end);
            return self.spare(no, spared);
        }
        // Damage may have made some of the bytes needed again.
        self.put_void(no, &range);
        self.log.void(no, range.clone());
        self.unpin(no, range.start);
    }
}

fn stale_key(no: RunNo, start: u64) -> Vec<u8> {
    table::key(table::STALE, &[&no.to_be_bytes()[..], &start.to_be_bytes()].concat())
}
