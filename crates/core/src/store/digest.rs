//! Digests of the current values, by which neighbours find out that theirs differ.
//!
//! Invariant: a stream's digest is the wrapping sum of the [`fingerprint`]s of its entries in the table.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{NodeId, TypeId};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::table::Current;
use super::tombstone::{deleted_key, plain_key};
use crate::wire::ShortKey;

pub struct Digests {
    /// For each type, the digest of each origin's values.
    sums: Vec<Vec<u32>>,
    /// For each run, the end of its last tombstone.
    tombstones: BTreeMap<RunNo, u64>,
    /// The keys that teammates name by their hashes.
    long_keys: FxHashMap<u64, Box<str>>,
}

impl Digests {
    pub fn new(types: usize, team_size: usize) -> Self {
        Self {
            sums: vec![vec![0; team_size]; types],
            tombstones: BTreeMap::new(),
            long_keys: FxHashMap::default(),
        }
    }

    pub fn of(&self, kind: TypeId, origin: NodeId) -> u32 {
        self.sums[kind.index()][origin.index()]
    }

    /// The places that a node must have reached for its digests to be comparable, since a tombstone changes those of
    /// every origin.
    pub fn tombstones(&self) -> impl Iterator<Item = (RunNo, u64)> {
        self.tombstones.iter().map(|(no, end)| (*no, *end))
    }

    /// The key that a teammate means, unless it is long and the table has never had it.
    pub(super) fn key<'a>(&'a self, name: &'a ShortKey) -> Option<&'a str> {
        match name {
            ShortKey::Whole(key) => Some(key),
            ShortKey::Hash(hash) => self.long_keys.get(hash).map(|key| &**key),
        }
    }

    /// Notes an entry of the table.
    pub(super) fn note_place(&mut self, key: &str, value: Current) {
        if let Some(hash) = ShortKey::hash_of(plain_key(key)) {
            self.long_keys.entry(hash).or_insert_with(|| plain_key(key).into());
        }
        if deleted_key(key).is_some() {
            let end = self.tombstones.entry(value.run).or_default();
            *end = value.end.max(*end);
        }
    }

    /// Follows a change of a key's version.
    pub(super) fn replace(&mut self, kind: TypeId, origin: NodeId, key: &str, [old, new]: [Option<u64>; 2]) {
        let (hash, digest) = (key_hash(key), &mut self.sums[kind.index()][origin.index()]);
        let [old, new] = [old, new].map(|version| version.map_or(0, |version| fingerprint(hash, version)));
        *digest = digest.wrapping_sub(old).wrapping_add(new);
    }
}

pub fn key_hash(key: &str) -> u64 {
    xxh3_64(key.as_bytes())
}

pub fn fingerprint(key_hash: u64, version: u64) -> u32 {
    xxh3_64_with_seed(&version.to_le_bytes(), key_hash) as u32
}
