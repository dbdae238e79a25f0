//! Digests of the current values, by which neighbours find out that theirs differ.
//!
//! Invariant: a stream's digest is the wrapping sum of the [`fingerprint`]s of its entries in the table.

use rille_types::{NodeId, TypeId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// For each type, the digest of each origin's values.
pub struct Digests(Vec<Vec<u32>>);

impl Digests {
    pub fn new(types: usize, team_size: usize) -> Self {
        Self(vec![vec![0; team_size]; types])
    }

    pub fn of(&self, kind: TypeId, origin: NodeId) -> u32 {
        self.0[kind.index()][origin.index()]
    }

    /// Follows a change of a key's version.
    pub(super) fn replace(&mut self, kind: TypeId, origin: NodeId, key: &str, [old, new]: [Option<u64>; 2]) {
        let (hash, digest) = (key_hash(key), &mut self.0[kind.index()][origin.index()]);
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
