//! Indexes of the current values, by which neighbours find out that theirs differ.

use std::collections::BTreeMap;

use rille_types::{NodeId, TypeId};
use rustc_hash::FxHashMap;

use super::tombstone::{deleted_key, plain_key};
use super::tree::ValueTree;
use crate::intervals::Class;
pub use crate::key::key_hash;
use crate::store::Store;
use crate::store::table::{self, Checksum, Current};
use crate::wire::{Scope, ShortKey, TypeDigest};

/// The most that one call reads for the checksums that an upgraded table lacks, and the most entries that it looks at.
const CHECKED_BYTES: u64 = 256 << 10;
const CHECKED_ENTRIES: usize = 500;

pub struct Digests {
    /// For each type, its entries in each [`Scope`], if it is a bulk type.
    trees: Vec<[ValueTree; 2]>,
    /// For each type with entries that lack a checksum, the key from which to look for those.
    unchecked: BTreeMap<TypeId, String>,
    /// The keys that teammates name by their hashes.
    long_keys: FxHashMap<u64, Box<str>>,
}

impl Digests {
    pub fn new(types: usize) -> Self {
        let trees = (0..types).map(|_| Default::default()).collect();
        Self { trees, unchecked: BTreeMap::new(), long_keys: FxHashMap::default() }
    }

    /// The key that a teammate means, unless it is long and the table has never had it.
    pub fn key<'a>(&'a self, name: &'a ShortKey) -> Option<&'a str> {
        match name {
            ShortKey::Whole(key) => Some(key),
            ShortKey::Hash(hash) => self.long_keys.get(hash).map(|key| &**key),
        }
    }

    /// Follows a change of a key's entry.
    pub(super) fn set(&mut self, kind: TypeId, key: &str, origin: NodeId, new: Option<(Current, Checksum)>) {
        if let Some(hash) = ShortKey::hash_of(plain_key(key)) {
            self.long_keys.entry(hash).or_insert_with(|| plain_key(key).into());
        }
        if new.is_some_and(|(_, checksum)| checksum == [0; 2]) {
            self.unchecked.entry(kind).or_default();
        }
        let [all, tombstones] = &mut self.trees[kind.index()];
        all.set(key, origin, new);
        if deleted_key(key).is_some() {
            tombstones.set(key, origin, new);
        }
    }
}

impl Store {
    pub fn tree(&self, kind: TypeId, scope: Scope) -> &ValueTree {
        &self.digests.trees[kind.index()][scope as usize]
    }

    pub fn digest(&self, kind: TypeId) -> TypeDigest {
        let [all, tombstones] = self.digests.trees[kind.index()].each_ref().map(ValueTree::digest);
        TypeDigest { all, tombstones }
    }

    /// Gives some more of a type's entries the checksums that earlier versions did not keep.
    pub fn add_checksums(&mut self, kind: TypeId) {
        if !self.digests.unchecked.contains_key(&kind) || !self.has_room(Class::Key) {
            return;
        }
        let first = self.digests.unchecked.remove(&kind).unwrap_or_default();
        let (mut due, mut bytes) = (Vec::new(), 0);
        for (count, (key, origin, (value, checksum))) in
            table::checked_values(&self.log, self.type_prefix(kind), &first).enumerate()
        {
            if key != first && (count >= CHECKED_ENTRIES || bytes >= CHECKED_BYTES) {
                self.digests.unchecked.insert(kind, key.to_owned());
                break;
            } else if checksum == [0; 2] && self.get(value.run).is_some() {
                bytes += value.end - value.start;
                due.push((key.to_owned(), origin, value));
            }
        }
        for (key, origin, value) in due {
            // A read that finds damage may change the table. The entry then waits for the next boot.
            if let Some(content) =
                self.fetch(value).filter(|_| self.current(kind, &key, origin) == Some(value))
            {
                self.set_current(kind, &key, origin, Some((value, content.payload.checksum())));
            }
        }
    }
}
