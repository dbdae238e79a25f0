//! Deleted keys of `latest` types.
//!
//! A *tombstone* is an empty value whose key is the deleted one and a zero byte, which no application can write. So it
//! is saved, sent, held and repaired like any value, and a later write of the key does not replace it. It is kept until
//! a [deleted prefix](super::prefixes) removes it, because a backup can bring back what it has deleted at any time.
//!
//! Invariant: the table has nothing below a key's highest tombstone but what may have been [written later](super::conflicts).

use std::ops::RangeInclusive;

use rille_types::{NodeId, TypeId, Version};
pub use rille_wire::key::{deleted_key, plain_key, tombstone_key};
use rille_wire::{Listed, Scope};

use super::conflicts::Rank;
use super::tree::{Coverage, ids_in, ids_of_key, is_tombstone, origin_of};
use crate::Store;
use crate::deltas::payload::Payload;
use crate::record::Content;
use crate::table::Current;

impl Store {
    /// Orders the values and tombstones of one key.
    pub fn rank(&self, value: Current) -> (Version, NodeId) {
        (value.version, self[value.run].name.origin)
    }

    /// Whether the `other` entry of a key is a tombstone that removes this `entry`. Each comes with its record's key.
    pub(super) fn deletes(&self, other: (&str, Current), entry: (&str, Current)) -> bool {
        self.rank_of(other.0, other.1).removes(self.rank_of(entry.0, entry.1))
    }

    /// The highest tombstone of an application's key itself.
    pub fn tombstone(&self, kind: TypeId, key: &str) -> Option<Current> {
        let tombstones = self.entries_of_key(kind, key).filter(|(key, _)| deleted_key(key).is_some());
        tombstones.map(|(_, tombstone)| tombstone).max_by_key(|it| self.rank(*it))
    }

    /// The key that a `tombstone` of an application's key names: that one, or one that stands for a prefix of it.
    pub fn key_deleted_by<'a>(&'a self, kind: TypeId, key: &'a str, tombstone: Current) -> &'a str {
        self.deletions_over(kind, key).find(|(_, it)| *it == tombstone).map_or(key, |(key, _)| plain_key(key))
    }

    /// The highest of a key or its prefixes that is an `origin`'s write with this `version`, or can stand in for it.
    pub fn tombstone_over(
        &self,
        kind: TypeId,
        key: &str,
        origin: NodeId,
        version: Version,
    ) -> Option<Current> {
        let is_over = |&(key, it): &(&str, Current)| {
            deleted_key(key).is_some()
                && it.version >= version
                && self.rank_of(key, it).may_follow(version, origin)
                && !self.rank_of(key, it).spares(Rank {
                    version,
                    origin,
                    is_tombstone: false,
                    is_prefix: false,
                })
        };
        self.entries_over(kind, key).filter(is_over).map(|(_, it)| it).max_by_key(|it| self.rank(*it))
    }

    /// The entry of a record's key and origin, unless a tombstone hides it.
    pub fn shown(&self, kind: TypeId, key: &str, origin: NodeId) -> Option<Current> {
        let (mut found, mut hider) = (None, None);
        for (other, entry) in self.entries_over(kind, plain_key(key)) {
            let rank = self.rank_of(other, entry);
            if (other, rank.origin) == (key, origin) {
                found = Some((entry, rank));
            } else if rank.is_tombstone && hider.is_none_or(|lower| rank.hides(lower)) {
                hider = Some(rank);
            }
        }
        found.filter(|(_, rank)| !hider.is_some_and(|it| it.hides(*rank))).map(|(entry, _)| entry)
    }

    /// An entry or an early value that the tombstone with this id in a neighbour's tree would hide, or be the [conflict](super::conflicts) of.
    pub fn deleted_by(&self, kind: TypeId, id: u64, version: Version) -> Option<Current> {
        let is_later = |entry: &Current| {
            entry.version.time() < version.time() && self[entry.run].name.origin != origin_of(id)
        };
        self.with_ids(kind, ids_of_key(id)).find(|entry| entry.version < version || is_later(entry))
    }

    /// Whether any tombstone in a bucket of the tree could remove one.
    pub fn has_key_in(&self, kind: TypeId, bucket: u64) -> bool {
        self.with_ids(kind, ids_in(bucket)).next().is_some()
    }

    fn with_ids(&self, kind: TypeId, ids: RangeInclusive<u64>) -> impl Iterator<Item = Current> {
        self.tree(kind, Scope::All).within(ids.clone()).chain(self.early.within(kind, ids))
    }

    /// Appends a copy of the tombstone that has this id in a neighbour's tree, if it [bears on](Self::deleted_by) an entry here. That entry gives its key.
    /// Like an own deletion, it may take some of the last room.
    pub fn copy_tombstone(&mut self, kind: TypeId, id: u64, version: Version) -> Option<Current> {
        let listed = Listed { id, version, checksum: [0; 2], is_passed: false };
        let is_lacking = self.tree(kind, Scope::All).coverage(&listed) == Coverage::Lacking;
        let deleted = self.deleted_by(kind, id, version).filter(|_| is_lacking && is_tombstone(id))?;
        let key = self.may_append_tombstone(origin_of(id)).then(|| self.fetch(deleted))??.key;
        self.append_tombstone(kind, plain_key(&key), origin_of(id), version)
    }

    fn may_append_tombstone(&self, origin: NodeId) -> bool {
        self.schema.team.everyone().contains(origin) && self.disk_room() > self.room_kept_from_deletion()
    }

    pub(super) fn append_tombstone(
        &mut self,
        kind: TypeId,
        key: &str,
        origin: NodeId,
        version: Version,
    ) -> Option<Current> {
        let (key, payload) = (tombstone_key(key), Payload::plain(Default::default()));
        let content = Content { key, version: version.number(), payload };
        self.may_append_tombstone(origin).then(|| self.append_to_proxy_of(kind, origin, &content))
    }

    /// If a record's key is a tombstone's, the values that its key has now.
    pub fn values_of_deleted(&self, kind: TypeId, key: &str) -> Vec<Current> {
        let Some(deleted) = deleted_key(key) else { return Vec::new() };
        self.entries_of_key(kind, deleted)
            .filter(|(key, _)| *key == deleted)
            .map(|(_, value)| value)
            .collect()
    }
}
