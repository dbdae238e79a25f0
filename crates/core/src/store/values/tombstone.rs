//! Deleted keys of `latest` types.
//!
//! A *tombstone* is an empty value whose key is the deleted one and a zero byte, which no application can write. So it
//! is saved, sent, held and repaired like any value, and a later write of the key does not replace it. It is kept for
//! good, because a backup can bring back what it has deleted at any time.
//!
//! Invariant: the table has one tombstone of a key at most, and no value with a lower version than that.

use rille_types::{NodeId, TypeId, Version};

pub use crate::key::{deleted_key, plain_key, tombstone_key};
use crate::store::Store;
use crate::store::table::Current;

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

    /// If a record's key is a tombstone's, the values that its key has now.
    pub fn values_of_deleted(&self, kind: TypeId, key: &str) -> Vec<Current> {
        let Some(deleted) = deleted_key(key) else { return Vec::new() };
        self.entries_of_key(kind, deleted)
            .filter(|(key, _)| *key == deleted)
            .map(|(_, value)| value)
            .collect()
    }
}
