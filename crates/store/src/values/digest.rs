//! Indexes of the current values, by which neighbours find out that theirs differ.

use std::cell::Cell;
use std::collections::BTreeMap;

use rille_types::{NodeId, TypeId};
use rille_wire::intervals::Class;
pub use rille_wire::key::key_hash;
use rille_wire::key::prefix_of;
use rille_wire::{Scope, ShortKey, TypeDigest};
use rustc_hash::FxHashMap;

use super::ValueTable;
use super::tombstone::{deleted_key, plain_key};
use super::tree::ValueTree;
use crate::Store;
use crate::table::{self, Checksum, Current};

/// The most that one call reads for the checksums that an upgraded table lacks, and the most entries that it looks at.
const CHECKED_BYTES: u64 = 256 << 10;
const CHECKED_ENTRIES: usize = 500;
/// The most entries of a type whose trees are checked after each change.
const MOST_VERIFIED: usize = 64;

pub(super) struct Digests {
    /// For each type, its entries in each [`Scope`], if it is a bulk type.
    trees: Vec<[ValueTree; 3]>,
    /// For each type with entries that lack a checksum, the key from which to look for those.
    unchecked: BTreeMap<TypeId, String>,
    /// The keys that teammates name by their hashes.
    long_keys: FxHashMap<u64, Box<str>>,
    /// The type that has changed last, until its trees have been checked.
    changed: Cell<Option<TypeId>>,
}

impl Digests {
    pub(super) fn new(types: usize) -> Self {
        let trees = (0..types).map(|_| Default::default()).collect();
        Self { trees, unchecked: BTreeMap::new(), long_keys: FxHashMap::default(), changed: Cell::new(None) }
    }

    /// Follows a change of a key's entry.
    pub(super) fn set(&mut self, kind: TypeId, key: &str, origin: NodeId, new: Option<(Current, Checksum)>) {
        if let Some(hash) = ShortKey::hash_of(plain_key(key)) {
            self.long_keys.entry(hash).or_insert_with(|| plain_key(key).into());
        }
        if new.is_some_and(|(_, checksum)| checksum == [0; 2]) {
            self.unchecked.entry(kind).or_default();
        }
        self.changed.set(Some(kind));
        let [all, tombstones, prefixes] = &mut self.trees[kind.index()];
        all.set(key, origin, new);
        if deleted_key(key).is_some() {
            tombstones.set(key, origin, new);
        }
        if prefix_of(key).is_some() {
            prefixes.set(key, origin, new);
        }
    }
}

impl ValueTable {
    /// Has the indexes of a bulk type follow a change of a key's entry.
    pub(super) fn index(
        &mut self,
        kind: TypeId,
        key: &str,
        origin: NodeId,
        new: Option<(Current, Checksum)>,
    ) {
        self.digests.set(kind, key, origin, new);
        if let Some(prefix) = prefix_of(key) {
            self.prefixes[kind.index()].set(prefix, origin, new.map(|(deletion, _)| deletion));
        }
    }
}

impl Store {
    pub fn tree(&self, kind: TypeId, scope: Scope) -> &ValueTree {
        &self.values.digests.trees[kind.index()][scope as usize]
    }

    /// The key that a teammate means, unless it is long and the table has never had it.
    pub fn key_named<'a>(&'a self, name: &'a ShortKey) -> Option<&'a str> {
        match name {
            ShortKey::Whole(key) => Some(key),
            ShortKey::Hash(hash) => self.values.digests.long_keys.get(hash).map(|key| &**key),
        }
    }

    /// Forgets a long key's hash once no type has an entry for it.
    pub(super) fn forget_unused_key(&mut self, key: &str) {
        let Some(hash) = ShortKey::hash_of(key) else { return };
        let mut kinds = self.schema.ids().filter(|kind| self.schema.is_bulk_latest(*kind));
        if kinds.all(|kind| self.entries_of_key(kind, key).next().is_none()) {
            drop(kinds);
            self.values.digests.long_keys.remove(&hash);
        }
    }

    pub fn digest(&self, kind: TypeId) -> TypeDigest {
        let [all, tombstones, prefixes] =
            self.values.digests.trees[kind.index()].each_ref().map(ValueTree::digest);
        TypeDigest { all, tombstones, prefixes }
    }

    /// Panics unless the trees of the type that has changed last are those of its entries, if these are few.
    pub(crate) fn check_trees(&self) {
        let Some(kind) = self.values.digests.changed.take() else { return };
        let entries = table::checked_values(&self.log, self.type_prefix(kind), "");
        let entries: Vec<_> = entries.take(MOST_VERIFIED + 1).collect();
        if entries.len() > MOST_VERIFIED {
            return;
        }
        let mut built = Digests::new(kind.index() + 1);
        for (key, origin, entry @ (value, _)) in entries {
            built.set(kind, key, origin, Some(entry));
            let is_deleted =
                self.entries_of_key(kind, plain_key(key)).any(|it| self.deletes(it, (key, value)));
            assert!(!is_deleted, "{key:?} is in the table beside a tombstone that removes it");
            let is_left = !self.is_sweeping(kind) && self.prefix_deleter(kind, (key, value)).is_some();
            assert!(!is_left, "{key:?} has outlasted the sweep of a prefix");
        }
        assert!(
            built.trees[kind.index()] == self.values.digests.trees[kind.index()],
            "the trees of {kind:?} are stale"
        );
    }

    /// Gives some more of a type's entries the checksums that earlier versions did not keep.
    pub fn add_checksums(&mut self, kind: TypeId) {
        if !self.values.digests.unchecked.contains_key(&kind) || !self.has_room(Class::Key) {
            return;
        }
        let first = self.values.digests.unchecked.remove(&kind).unwrap_or_default();
        let (mut due, mut bytes) = (Vec::new(), 0);
        for (count, (key, origin, (value, checksum))) in
            table::checked_values(&self.log, self.type_prefix(kind), &first).enumerate()
        {
            if key != first && (count >= CHECKED_ENTRIES || bytes >= CHECKED_BYTES) {
                self.values.digests.unchecked.insert(kind, key.to_owned());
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
                self.set_current(kind, &key, origin, Some((value, content.checksum())));
            }
        }
    }
}
