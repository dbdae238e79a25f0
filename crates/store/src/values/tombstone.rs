//! Deleted keys of `latest` types.
//!
//! A *tombstone* is an empty value whose key is the deleted one and a zero byte, which no application can write. So it
//! is saved, sent, held and repaired like any value, and a later write of the key does not replace it. It is kept for
//! good, because a backup can bring back what it has deleted at any time.
//!
//! Invariant: the table has one tombstone of a key at most, and no value with a lower version than that.

use rille_types::{NodeId, TypeId, Version};
use rille_wire::Scope;
pub use rille_wire::key::{deleted_key, plain_key, tombstone_key};

use super::tree::{is_tombstone, origin_of};
use crate::Store;
use crate::deltas::payload::Payload;
use crate::record::Content;
use crate::table::Current;

impl Store {
    /// Orders the values and tombstones of one key.
    pub fn rank(&self, value: Current) -> (Version, NodeId) {
        (value.version, self[value.run].name.origin)
    }

    /// Whether a tombstone removes the entry of a record's `key`. Subscribers are told to go by the version alone.
    pub(super) fn deletes(&self, tombstone: Current, key: &str, entry: Current) -> bool {
        match deleted_key(key) {
            Some(_) => self.rank(tombstone) > self.rank(entry),
            None => tombstone.version > entry.version,
        }
    }

    pub fn tombstone(&self, kind: TypeId, key: &str) -> Option<Current> {
        self.entries_of_key(kind, key).find_map(|(key, value)| deleted_key(key).map(|_| value))
    }

    /// Appends a copy of the tombstone that has this id in a neighbour's tree, if it replaces an entry here. That entry gives its key.
    /// Like an own deletion, it may take some of the last room.
    pub fn copy_tombstone(&mut self, kind: TypeId, id: u64, version: Version) -> Option<Current> {
        let is_valid = is_tombstone(id) && self.schema.team.everyone().contains(origin_of(id));
        let deleted = self.tree(kind, Scope::All).of_key(id).find(|entry| entry.version < version)?;
        let fits = self.disk_room() > self.room_kept_from_deletion();
        let key = tombstone_key(plain_key(&(is_valid && fits).then(|| self.fetch(deleted))??.key));
        let content = Content { key, version: version.number(), payload: Payload::plain(Default::default()) };
        Some(self.append_to_proxy_of(kind, origin_of(id), &content))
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
