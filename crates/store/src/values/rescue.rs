//! Keeps a teammate's deletion of a prefix from destroying own writes that are later, and look earlier by a slow clock.
//!
//! The deletion's payload says how far its node had heard of each stream. An own value beyond that is *rescued* if its
//! [lag](super::lags) may make it the later one: it is copied under the version just below the deletion's, which every node keeps as a
//! [conflict](super::conflicts). It cannot be let win, since the deletion may have removed a teammate's reply to it.
//!
//! Invariants:
//! - With any clocks, no value is rescued that the payload covers, and no copy is shown beside the deletion but as a conflict.
//! - The commit that removes a value has its copy.
//! - No node enters a copy without the deletion. In each proxy run a *barrier* precedes it, at which entering waits for that.

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::{BootId, FILE_NOTES, NodeId, Time, TypeId, Version};
use rille_wire::key::first_key;
use rille_wire::{Ancestry, RecordId, RunName, WallClock};

use super::lags::{Deleter, TOLERANCE_MS};
use super::tombstone::{deleted_key, plain_key};
use crate::deltas::payload::Payload;
use crate::record::Content;
use crate::table::{self, Current};
use crate::{Stage, Store};

/// The end of each of the teammates' runs: its origin, its last boot, and the offset in that.
type HeardEnds = Vec<(NodeId, BootId, u64)>;

/// A barrier is an empty record with the version of a deletion. Its key is this and the prefix, which no table takes.
const BARRIER: &str = "\0after ";

impl Store {
    /// Compares the clocks that teammates have told with this node's, in the commit that begins.
    pub(crate) fn save_lags(&mut self) {
        let writer = (self.boot, self.incarnation());
        self.values.lags.save(&mut self.log, writer, self.now, self.wall_ms);
    }

    /// This node's wall clock, if it has the deletion of a prefix or may carry one.
    pub fn clock_to_tell(&self, now: Time) -> Option<WallClock> {
        let has_deletion = |kind| self.has_deleted_prefixes(kind) && self.schema[kind].name != FILE_NOTES;
        let is_needed = self.values.lags.was_told() || self.schema.ids().any(has_deletion);
        is_needed.then(|| self.values.lags.clock(now))?
    }

    /// The payload for a deletion of a prefix, which is made at `wall_ms`. Its version may be later.
    pub fn heard_of(&self, kind: TypeId, wall_ms: u64) -> Bytes {
        let runs = self.runs_of(kind).map(|(_, run)| run);
        let runs =
            runs.filter(|run| run.name.origin != self.me && run.ancestry != Ancestry::Proxy && run.end > 0);
        let ends = runs.map(|run| run.id_at(run.end)).map(|id| (id.origin, id.boot, id.seq));
        table::encode(&(ends.collect::<HeardEnds>(), wall_ms)).into()
    }

    /// Whether the clock has been seen to be slow, or a deletion of one of a type's prefixes may show that.
    fn may_be_slow(&self, kind: TypeId) -> bool {
        self.values.lags.has_any() || self.ahead_ms(self.last_prefix_deletion_ms(kind)) > TOLERANCE_MS
    }

    /// How far a time is ahead of the wall clock, once a commit has read that.
    fn ahead_ms(&self, wall_ms: u64) -> u64 {
        self.values.lags.clock(self.now).map_or(0, |clock| wall_ms.saturating_sub(clock.wall_ms))
    }

    /// Whether own values of a type that a deleted prefix hides may yet be rescued.
    pub fn is_rescuing(&self, kind: TypeId) -> bool {
        let is_unentered = |no| self[no].ancestry == Ancestry::Proxy && self[no].applied < self[no].top();
        self.may_be_slow(kind) && (self.is_sweeping(kind) || self.stream(kind, self.me).any(is_unentered))
    }

    /// Whether a value is a copy that a deleted prefix spares.
    pub fn is_rescued(&self, key: &str, value: Current) -> bool {
        let mut deletions = self.deletions_over(self[value.run].name.kind, key);
        deletions.any(|(prefix, it)| self.rank_of(prefix, it).spares(self.rank_of(key, value)))
    }

    /// Appends a barrier to a proxy run, if the `copy` that is to follow is rescued and the last barrier is for another deletion.
    pub(super) fn append_barrier(&mut self, no: RunNo, copy: &Content) {
        let rank =
            self.rank_of(&copy.key, Current { version: copy.version.into(), run: no, start: 0, end: 0 });
        let mut deletions = self.deletions_over(self[no].name.kind, &copy.key);
        let Some((key, deletion)) = deletions.find(|(key, it)| self.rank_of(key, *it).spares(rank)) else {
            return;
        };
        drop(deletions);
        let (key, version) = (format!("{BARRIER}{}", first_key(key)), deletion.version.number());
        if self.values.last_barrier.replace((no, deletion)) != Some((no, deletion)) {
            self.append(no, &Content { key, version, payload: Payload::plain(Bytes::new()) });
        }
    }

    /// Whether a record is a barrier whose deletion the table lacks.
    pub(super) fn is_closed_barrier(&self, kind: TypeId, Content { key, version, .. }: &Content) -> bool {
        let highest = |prefix| self.prefix_deletion(kind, prefix).map(|it| it.version);
        key.strip_prefix(BARRIER).is_some_and(|prefix| highest(prefix) < Some((*version).into()))
    }

    /// Whether teammates' deletions of prefixes must wait until it is known which own values are the last: a lost past, or an own
    /// such deletion, may have replaced them.
    pub(super) fn is_unfit_to_rescue(&self, kind: TypeId) -> bool {
        self.may_be_slow(kind)
            && (self.hold_stage() == Some(Stage::Start) || self.versions.is_prefix_pending(kind))
    }

    /// Whether an entry is to be rescued once compaction has freed the room of earlier ones. That needs the log's reserve.
    pub(super) fn lacks_room_to_rescue(&mut self, key: &str, entry: Current) -> bool {
        self.room_to_rescue() <= self.bytes_to_rescue(key, entry)
            && self.rescued_version(key, entry).is_some()
    }

    pub(super) fn room_to_rescue(&self) -> u64 {
        self.disk_room().saturating_sub(self.room_kept_from_copies().max(self.log.reserve()))
    }

    pub(super) fn bytes_to_rescue(&self, key: &str, entry: Current) -> u64 {
        self.with_bases(entry).map(|place| place.end - place.start).sum::<u64>() + 2 * Self::room_for_key(key)
    }

    /// Copies an `entry` of a record's key that is about to give way to a deletion, if it is to be rescued.
    pub(super) fn rescue(&mut self, key: &str, entry: Current) {
        let Some(version) = self.rescued_version(key, entry) else { return };
        let Some(content) = self.fetch(entry) else { return };
        self.versions.hear(self.me, version);
        self.note_given(version);
        let copy = self.append_to_proxy(entry.run, &Content { version: version.number(), ..content });
        self.save_original(key, copy, self.original(key, entry));
    }

    /// Removes the own entries that a `record` supersedes, which is itself deleted on arrival. The sweep would take them for the last.
    pub(super) fn remove_older_own(&mut self, key: &str, record: Current, again: &mut Vec<Content>) {
        let RunName { kind, origin, .. } = self[record.run].name;
        let older = self.current(kind, plain_key(key), origin).filter(|old| old.version < record.version);
        if let Some(old) = older.filter(|_| origin == self.me && self.may_be_slow(kind)) {
            self.set_current(kind, plain_key(key), origin, None);
            self.give_way(plain_key(key), old, record, again);
        }
    }

    pub(super) fn rescued_version(&mut self, key: &str, value: Current) -> Option<Version> {
        let RunName { kind, origin, .. } = self[value.run].name;
        if origin != self.me || !self.may_be_slow(kind) || deleted_key(key).is_some() {
            return None;
        }
        // A file's notes are deleted once it is forgotten, and no program could end their conflicts.
        if self.schema[kind].name == FILE_NOTES {
            return None;
        }
        let replaces = |other @ (_, it): (&str, Current)| {
            self.deletes(other, (key, value)) || self.rank(it).1 == origin && it.version > value.version
        };
        if self.versions.is_pending(kind, key) || self.entries_of_key(kind, key).any(replaces) {
            return None;
        }
        let deleters = self.deletions_over(kind, key).filter(|other| self.deletes(*other, (key, value)));
        let (deleters, written) = (
            Vec::from_iter(deleters.map(|(key, it)| (it, self.rank_of(key, it)))),
            self.original(key, value),
        );
        let is_later = deleters.iter().all(|(it, _)| self.may_be_later(written, *it));
        deleters.iter().max_by_key(|(it, _)| it.version).filter(|_| is_later)?.1.rescued_version()
    }

    /// Whether an own write may be later than a teammate's deletion, by that one's clock, and was not known to it.
    fn may_be_later(&mut self, write: Current, deletion: Current) -> bool {
        let RunName { kind, origin: node, .. } = self[deletion.run].name;
        let Some(run) = self.get(write.run).filter(|_| node != self.me) else { return false };
        let writer = (run.id_at(write.end).boot, self.incarnation());
        let payload = self.fetch(deletion).and_then(|content| content.payload.open()).unwrap_or_default();
        // Format 6 has no such payload, and neither has the copy that a full node makes. The clocks then decide alone.
        let (heard, rest) = postcard::take_from_bytes::<HeardEnds>(&payload).unwrap_or_default();
        let ahead_ms = self.ahead_ms(postcard::from_bytes(rest).unwrap_or(0));
        let deleter = Deleter { node, boot: self[deletion.run].id_at(deletion.end).boot, ahead_ms };
        let had_heard = |(origin, boot, seq)| {
            let end = self.locate(RecordId { kind, origin, boot, seq });
            end.is_none_or(|end| self.precedes((write.run, write.start + 1), end))
        };
        self.values.lags.corrected(writer, write.version.wall_ms(), deleter)
            >= Some(deletion.version.wall_ms())
            && !heard.into_iter().filter(|(origin, ..)| *origin == self.me).any(had_heard)
    }
}
