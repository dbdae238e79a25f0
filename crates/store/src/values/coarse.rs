//! Lets the values that releases up to 0.5.0 wrote go on winning by their times (P4).
//!
//! Their versions are *coarse*, and below all of today's. In a team that is upgraded robot by robot, such a value can be the later
//! of two. A record never changes, and clients compare the numbers. So whichever node finds the two side by side copies the old one,
//! under today's version of its epoch and time. All nodes make the same copy.
//!
//! Invariants:
//! - A write's version is above the [refined] one of everything that its writer has seen, so no copy beats a reply.
//! - Neither of the two is entered beside the other before the copy is durable. So what readers get has one order, whether
//!   by [`Version`] or by number.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::Version;
use rille_wire::{Ancestry, LAST_EPOCH};

use super::tombstone::{deleted_key, plain_key};
use crate::Store;
use crate::record::Content;
use crate::table::{self, Current};

/// Today's version of a coarse one's epoch and time. Any other stays as it is.
pub fn refined(version: u64) -> u64 {
    Version::from(version).refined()
}

/// The copies that have yet to be entered, by the places of their originals.
#[derive(Default)]
pub(super) struct RefinedCopies(BTreeMap<(RunNo, u64), Current>);

impl Store {
    /// Copies the coarse entries of a key that would lose to an earlier one once `new` is entered. Returns whether `new` must wait,
    /// so that no reader sees the two meanwhile.
    pub(super) fn waits_for_refining(&mut self, key: &str, new: Current) -> bool {
        let mut must_wait = false;
        for value in self.wrongly_beaten(key, new) {
            if self[value.run].name.origin == self.me && self.hold.is_some() {
                // A held value must not leave, and the hold may give it another version.
                must_wait |= value != new;
            } else if let Some(copy) = self.refined_copy(value) {
                // A start enters all that an earlier boot may have shown.
                if self[copy.run].durable() < copy.end && self.first_stage.is_none() {
                    self.values.put_off.insert(new.run);
                    must_wait = true;
                }
            } else {
                self.wait_for_room(new.run);
                must_wait = true;
            }
        }
        must_wait
    }

    /// Of a key's entries, its early values and `new`, those that are later than one with a higher number, and that no entry supersedes.
    fn wrongly_beaten(&self, key: &str, new: Current) -> Vec<Current> {
        // The coarse versions of further epochs look like today's.
        if self.versions.standing().epoch >= LAST_EPOCH {
            return Vec::new();
        }
        let kind = self[new.run].name.kind;
        let entries: Vec<_> = self.entries_over(kind, plain_key(key)).chain([(key, new)]).collect();
        let rivals: Vec<_> = self.all_of_key(kind, plain_key(key)).chain([new]).collect();
        let is_due = |value: &&Current| {
            let (copy, origin) = (Version::from(value.version.refined()), self[value.run].name.origin);
            let supersedes = |&(key, other): &(&str, Current)| match self[other.run].name.origin == origin {
                true => other.version >= copy,
                false => deleted_key(key).is_some() && other.version > copy,
            };
            rivals.iter().any(|other| value.version.is_misranked(other.version))
                && !entries.iter().any(supersedes)
        };
        rivals.iter().filter(is_due).copied().collect()
    }

    /// Notes the place of an own value that gives way to its copy, and forgets that when the copy gives way in turn.
    pub(super) fn note_original(&mut self, key: &str, loser: Current, winner: Current) {
        if loser.version.is_misranked(winner.version) {
            self.save_original(key, loser, loser);
        } else if self.original(key, loser) != loser {
            self.log.delete(&self.original_entry(key, loser));
        }
    }

    /// Notes the `original` of the copies that have the refined version of `copy`.
    pub(super) fn save_original(&mut self, key: &str, copy: Current, original: Current) {
        let entry = self.original_entry(key, copy);
        table::save(&mut self.log, &entry, &original);
    }

    /// The coarse or [rescued](super::rescue) value of which an own one is a copy, or else itself. Only its place shows which of this node's disks wrote it.
    pub fn original(&self, key: &str, value: Current) -> Current {
        let is_copy = self[value.run].ancestry == Ancestry::Proxy;
        is_copy.then(|| table::load(&self.log, &self.original_entry(key, value))).flatten().unwrap_or(value)
    }

    fn original_entry(&self, key: &str, value: Current) -> Vec<u8> {
        let prefix = self.type_key(table::ORIGINAL, self[value.run].name.kind);
        [&prefix[..], &value.version.refined().to_be_bytes(), plain_key(key).as_bytes()].concat()
    }

    /// A copy of a value under its refined version, unless that takes room or bytes that are not here yet.
    pub(super) fn refined_copy(&mut self, value: Current) -> Option<Current> {
        let mut copies = std::mem::take(&mut self.values.refined);
        copies.0.retain(|_, copy| self.get(copy.run).is_some_and(|run| run.applied < copy.end));
        self.values.refined = copies;
        if let Some(copy) = self.values.refined.0.get(&(value.run, value.start)) {
            return Some(*copy);
        }
        let content = Content { version: value.version.refined(), ..self.fetch(value)? };
        if self.disk_room() <= self.room_kept_from_copies() + content.payload.bytes.len() as u64 {
            return None;
        }
        let copy = self.append_to_proxy(value.run, &content);
        self.values.refined.0.insert((value.run, value.start), copy);
        Some(copy)
    }
}
