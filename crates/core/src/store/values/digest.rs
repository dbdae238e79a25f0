//! Digests of the current values, by which neighbours find out that theirs differ.
//!
//! Invariant: a stream's digest is the wrapping sum of the [`fingerprint`]s of its entries in the table. Those cover key,
//! version and payload, since a node that was silently restored may give two values one version.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{NodeId, TypeId};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::tombstone::{deleted_key, plain_key};
use crate::intervals::Class;
pub use crate::key::key_hash;
use crate::store::Store;
use crate::store::table::{self, Checksum, Current};
use crate::wire::ShortKey;

/// The most that one call reads for the checksums that an upgraded table lacks, and the most entries that it looks at.
const CHECKED_BYTES: u64 = 256 << 10;
const CHECKED_ENTRIES: usize = 500;

pub struct Digests {
    /// For each type, the digest of each origin's values.
    sums: Vec<Vec<u32>>,
    /// Likewise, how many of them lack a checksum. And for each type, the key from which to look for those.
    unchecked: Vec<Vec<u64>>,
    next_unchecked: Vec<String>,
    /// For each run, the end of its last tombstone.
    tombstones: BTreeMap<RunNo, u64>,
    /// The keys that teammates name by their hashes.
    long_keys: FxHashMap<u64, Box<str>>,
}

impl Digests {
    pub fn new(types: usize, team_size: usize) -> Self {
        Self {
            sums: vec![vec![0; team_size]; types],
            unchecked: vec![vec![0; team_size]; types],
            next_unchecked: vec![String::new(); types],
            tombstones: BTreeMap::new(),
            long_keys: FxHashMap::default(),
        }
    }

    pub fn of(&self, kind: TypeId, origin: NodeId) -> u32 {
        self.sums[kind.index()][origin.index()]
    }

    /// Whether a stream's digest covers all its payloads, as other nodes' do.
    pub fn is_complete(&self, kind: TypeId, origin: NodeId) -> bool {
        self.unchecked[kind.index()][origin.index()] == 0
    }

    /// The places that a node must have reached for its digests to be comparable, since a tombstone changes those of
    /// every origin.
    pub fn tombstones(&self) -> impl Iterator<Item = (RunNo, u64)> {
        self.tombstones.iter().map(|(no, end)| (*no, *end))
    }

    /// The key that a teammate means, unless it is long and the table has never had it.
    pub(in crate::store) fn key<'a>(&'a self, name: &'a ShortKey) -> Option<&'a str> {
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

    /// Follows a change of a key's entry.
    pub(in crate::store) fn replace(
        &mut self,
        kind: TypeId,
        origin: NodeId,
        key: &str,
        entries: [Option<(Current, Checksum)>; 2],
    ) {
        let (hash, digest) = (key_hash(key), &mut self.sums[kind.index()][origin.index()]);
        let print = |(value, checksum): (Current, _)| fingerprint(value_hash(hash, checksum), value.version);
        let [old, new] = entries.map(|entry| entry.map_or(0, print));
        *digest = digest.wrapping_sub(old).wrapping_add(new);
        let [old, new] =
            entries.map(|entry| u64::from(entry.is_some_and(|(_, checksum)| checksum == [0; 2])));
        let unchecked = &mut self.unchecked[kind.index()][origin.index()];
        *unchecked = (*unchecked + new).saturating_sub(old);
    }
}

impl Store {
    /// The hash, key and version of each of one origin's values.
    pub fn hashed_values(&self, kind: TypeId, origin: NodeId) -> impl Iterator<Item = (u64, &str, u64)> {
        table::checked_values(&self.log, self.type_prefix(kind), "")
            .filter(move |(_, of, (value, _))| *of == origin && self.get(value.run).is_some())
            .map(|(key, _, (value, checksum))| (value_hash(key_hash(key), checksum), key, value.version))
    }

    /// Gives some more of a type's entries the checksums that earlier versions did not keep.
    pub fn add_checksums(&mut self, kind: TypeId) {
        if self.digests.unchecked[kind.index()].iter().all(|count| *count == 0) || !self.has_room(Class::Key)
        {
            return;
        }
        let first = std::mem::take(&mut self.digests.next_unchecked[kind.index()]);
        let (mut due, mut bytes) = (Vec::new(), 0);
        for (count, (key, origin, (value, checksum))) in
            table::checked_values(&self.log, self.type_prefix(kind), &first).enumerate()
        {
            if key != first && (count >= CHECKED_ENTRIES || bytes >= CHECKED_BYTES) {
                self.digests.next_unchecked[kind.index()] = key.to_owned();
                break;
            } else if checksum == [0; 2] && self.get(value.run).is_some() {
                bytes += value.end - value.start;
                due.push((key.to_owned(), origin, value));
            }
        }
        for (key, origin, value) in due {
            // A read that finds damage may change the table.
            if let Some(content) =
                self.fetch(value).filter(|_| self.current(kind, &key, origin) == Some(value))
            {
                self.set_current(kind, &key, origin, Some((value, content.payload.checksum())));
            }
        }
    }
}

/// A key's hash, with a checksum in place of the bits that [`is_same_key`] ignores.
fn value_hash(key_hash: u64, checksum: Checksum) -> u64 {
    key_hash ^ u64::from(u16::from_le_bytes(checksum))
}

pub fn is_same_key(hash: u64, other: u64) -> bool {
    hash ^ other <= u16::MAX.into()
}

pub fn fingerprint(key_hash: u64, version: u64) -> u32 {
    xxh3_64_with_seed(&version.to_le_bytes(), key_hash) as u32
}
