//! Lets a value win by its time, though an earlier one has a higher number (P4).
//!
//! That happens in two ways. Its writer had not heard of a teammate's disk fault, and stamped the epoch before. Or it ran a release
//! up to 0.5.0, whose versions are *coarse*, and below all of today's. A record never changes, and clients compare the numbers. So
//! whichever node finds the two side by side *lifts* the later: it copies that under today's version of its time, in the other's
//! epoch. All nodes make the same copy. The team's [faults](super::faults) say which values may change their epoch.
//!
//! Invariants:
//! - A write's version has a later time than everything that its writer has seen, so no copy beats a reply.
//! - Neither of the two is entered beside the other before the copy is durable. So what readers get has one order, whether
//!   by time or by number.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{NodeId, Version};

use super::faults::Pasts;
use super::tombstone::{deleted_key, plain_key};
use super::versions::LAST_EPOCH;
use crate::store::Store;
use crate::store::record::Content;
use crate::store::table::{self, Current};
use crate::wire::Ancestry;

/// Today's version of a coarse one's epoch and time. Any other stays as it is.
pub fn refined(version: u64) -> u64 {
    Version::from(version).refined()
}

/// The copies that have yet to be entered, by the places of their originals and their own versions.
#[derive(Default)]
pub(super) struct LiftedCopies(BTreeMap<(RunNo, u64, Version), Current>);

impl Store {
    /// What a version that a client or a teammate names counts as beside an entry.
    pub fn counted_against(&self, entry: Current, origin: NodeId, version: Version) -> Version {
        self.versions.faults.bulk.counted_in(entry.version.epoch(), origin, version, Pasts::All)
    }

    /// The version that a value needs, if it is as late as a rival with a higher number.
    fn lift_beside(&self, value: Current, rival: Current) -> Option<Version> {
        let origin = self[value.run].name.origin;
        let pasts = if self[rival.run].ancestry == Ancestry::Proxy { Pasts::Earlier } else { Pasts::All };
        let counted = || {
            self.versions
                .faults
                .bulk
                .counted_in(rival.version.epoch(), origin, value.version, pasts)
                .refined()
        };
        let lifted = (value.version.number() < rival.version.number()).then(counted)?;
        (lifted >= rival.version.refined()).then_some(lifted.into())
    }

    /// Whether two entries of a key are in another order than their numbers.
    pub(in crate::store) fn are_misranked(&self, one: Current, other: Current) -> bool {
        self.lift_beside(one, other).or_else(|| self.lift_beside(other, one)).is_some()
    }

    /// Whether a teammate's record would beat a later entry by an epoch whose fault has yet to be told. It may have been overheard.
    pub(in crate::store) fn is_ahead_of_news(&self, new: Current, entry: Current) -> bool {
        entry.version < new.version
            && entry.version.time() >= new.version.time()
            && self[new.run].name.origin != self.me
            && self.versions.awaits_news_of(new.version.epoch())
    }

    /// Has the runs go on that have waited for that.
    pub fn retry_after_news(&mut self) {
        self.values.put_off.append(&mut self.values.awaiting_news);
    }

    /// Copies the entries of a key that would lose to an earlier one once `new` is entered. Returns whether `new` must wait,
    /// so that no reader sees the two meanwhile.
    pub(super) fn waits_for_lifting(&mut self, key: &str, new: Current) -> bool {
        let mut must_wait = false;
        for (value, version) in self.wrongly_beaten(key, new) {
            if self[value.run].name.origin == self.me && self.hold.is_some() {
                // A held value must not leave, and the hold may give it another version. Its end waits for own records.
                must_wait |= self[new.run].name.origin != self.me;
            } else if let Some(copy) = self.lifted_copy(value, version) {
                // A start enters all that an earlier boot may have shown.
                if self[copy.run].durable() < copy.end && self.first_stage.is_none() {
                    self.values.put_off.insert(new.run);
                    must_wait = true;
                }
            } else if self.is_intact(value) {
                // A damaged one is lifted by the teammate that still has it.
                self.wait_for_room(new.run);
                must_wait = true;
            }
        }
        must_wait
    }

    /// Of a key's entries, its early values and `new`, those that are later than one with a higher number, and that no entry
    /// supersedes. Each comes with the version that it needs.
    fn wrongly_beaten(&self, key: &str, new: Current) -> Vec<(Current, Version)> {
        // The coarse versions of further epochs look like today's.
        if self.versions.standing().epoch >= LAST_EPOCH {
            return Vec::new();
        }
        let kind = self[new.run].name.kind;
        let entries: Vec<_> = self.entries_of_key(kind, plain_key(key)).chain([(key, new)]).collect();
        let rivals: Vec<_> = self.all_of_key(kind, plain_key(key)).chain([new]).collect();
        let due = |value: &Current| {
            let copy = rivals.iter().filter_map(|rival| self.lift_beside(*value, *rival)).max()?;
            let is_deletion = entries.iter().any(|(key, entry)| entry == value && deleted_key(key).is_some());
            let supersedes = |&(key, other): &(&str, Current)| match deleted_key(key) {
                Some(_) if is_deletion => self.rank(other) >= (copy, self.rank(*value).1),
                Some(_) => other.version > copy,
                None => !is_deletion && other.version >= copy && self.rank(other).1 == self.rank(*value).1,
            };
            (!entries.iter().any(supersedes)).then_some((*value, copy))
        };
        rivals.iter().filter_map(due).collect()
    }

    /// Whether an entry is a value under a higher number.
    pub(super) fn is_lifted_copy(&self, copy: Current, value: Current) -> bool {
        self[copy.run].ancestry == Ancestry::Proxy
            && self[copy.run].name.origin == self[value.run].name.origin
            && copy.version.time() == value.version.time()
            && copy.version.number() > value.version.number()
    }

    /// Notes the place of an own value that gives way to its copy, and forgets that when the copy gives way in turn.
    pub(super) fn note_original(&mut self, key: &str, loser: Current, winner: Current) {
        let original = self.original(key, loser);
        if original != loser {
            self.log.delete(&self.original_entry(key, loser));
        }
        if self.is_lifted_copy(winner, loser) {
            let entry = self.original_entry(key, winner);
            table::save(&mut self.log, &entry, &original);
        }
    }

    /// The value of which an own one is a lifted copy, or else itself. Only its place shows which of this node's disks wrote it.
    pub fn original(&self, key: &str, value: Current) -> Current {
        let is_copy = self[value.run].ancestry == Ancestry::Proxy;
        is_copy.then(|| table::load(&self.log, &self.original_entry(key, value))).flatten().unwrap_or(value)
    }

    fn original_entry(&self, key: &str, value: Current) -> Vec<u8> {
        let prefix = self.type_key(table::ORIGINAL, self[value.run].name.kind);
        [&prefix[..], &value.version.refined().to_be_bytes(), plain_key(key).as_bytes()].concat()
    }

    /// A copy of a value under another version, unless that takes room or bytes that are not here yet.
    fn lifted_copy(&mut self, value: Current, version: Version) -> Option<Current> {
        let mut copies = std::mem::take(&mut self.values.lifted);
        copies.0.retain(|_, copy| self.get(copy.run).is_some_and(|run| run.applied < copy.end));
        self.values.lifted = copies;
        if let Some(copy) = self.values.lifted.0.get(&(value.run, value.start, version)) {
            return Some(*copy);
        }
        let content = Content { version: version.number(), ..self.fetch(value)? };
        if self.disk_room() <= self.room_kept_from_copies() + content.payload.bytes.len() as u64 {
            return None;
        }
        let copy = self.append_to_proxy(value.run, &content);
        self.values.lifted.0.insert((value.run, value.start, version), copy);
        Some(copy)
    }
}
