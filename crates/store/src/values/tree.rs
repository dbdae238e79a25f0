//! The current values of one type in the order of their keys' hashes, so that two nodes can find where theirs differ.
//!
//! Bucket 1 has every entry, and the children of bucket `n` are `8n` to `8n + 7`, by the next three bits of the hash. A
//! bucket is described by its children's sums, or by its entries if they are few. So the cost of a comparison follows the
//! differences and the logarithm of the keys. The tree is kept up to date with the table, so no step reads all of it.
//!
//! Invariants:
//! - The tree has exactly the table's entries, and each sum is the wrapping sum of its entries' fingerprints.
//! - A key's entries lie in one bucket, with the tombstones last. So a key that is deleted while it is being listed shows its
//!   value or its tombstone.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rille_log::RunNo;
use rille_types::{MAX_NODES, NodeId, Version};
use rille_wire::key::{key_hash, prefix_of};
use rille_wire::{Contents, FAN_OUT, LIST_ENTRIES, Listed, TreeBucket};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::conflicts::{Rank, conflict_among};
use super::tombstone::{deleted_key, plain_key};
use crate::table::{Checksum, Current};

/// Buckets from here on are not split, which keeps their numbers within a frame's varints and a key's entries together.
const FIRST_LEAF: u64 = 1 << 51;
/// Sums are kept for the buckets of this many bits of hash. Each then has about 250 of a million entries.
const SHELF_BITS: u32 = 12;
/// The last byte of an entry's id is its origin, with this bit for a tombstone. The rest is its key's hash.
const TOMBSTONE: u64 = 0x80;
const SLOT: u64 = 0xff;
const _: () = assert!(MAX_NODES as u64 <= TOMBSTONE);

#[derive(Default, PartialEq, Eq)]
pub struct ValueTree {
    shelves: BTreeMap<u64, Shelf>,
    sum: u32,
    conflicts: u64,
}

#[derive(Default, PartialEq, Eq)]
struct Shelf {
    sum: u32,
    /// In the order of their ids.
    leaves: Vec<Leaf>,
}

/// An entry of the table, in as few bytes as its fields allow.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Leaf {
    id: u64,
    version: Version,
    end: u64,
    len: u32,
    run: RunNo,
    checksum: Checksum,
}

/// How a node stands to an entry that a neighbour has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coverage {
    /// It has the entry, or what supersedes it.
    Covered,
    /// It has another payload under the same version, as after a silent restore. Only the payloads show which wins.
    Rival,
    Lacking,
}

impl Leaf {
    /// It covers the payload too, since a node that was silently restored may give two values one version.
    fn fingerprint(&self) -> u32 {
        let seed = self.id ^ u64::from(u16::from_le_bytes(self.checksum)) << u8::BITS;
        xxh3_64_with_seed(&self.version.number().to_le_bytes(), seed) as u32
    }

    fn value(&self) -> Current {
        Current { version: self.version, run: self.run, start: self.end - u64::from(self.len), end: self.end }
    }
}

/// Names the entry of a record's key and origin.
pub fn id_of(key: &str, origin: NodeId) -> u64 {
    key_hash(plain_key(key)) & !SLOT | u64::from(origin.0) | deleted_key(key).map_or(0, |_| TOMBSTONE)
}

pub fn is_tombstone(id: u64) -> bool {
    id & TOMBSTONE != 0
}

pub fn origin_of(id: u64) -> NodeId {
    NodeId((id & SLOT & !TOMBSTONE) as u8)
}

fn rank_of(id: u64, version: Version) -> Rank {
    Rank { version, origin: origin_of(id), is_tombstone: is_tombstone(id), is_prefix: false }
}

/// Whether the key of `id` has a conflict among the `leaves` of its shelf.
fn has_conflict(leaves: &[Leaf], id: u64) -> bool {
    let of_key = leaves[leaves.partition_point(|leaf| leaf.id < id & !SLOT)..].iter();
    conflict_among(of_key.take_while(|leaf| leaf.id <= id | SLOT), |leaf| rank_of(leaf.id, leaf.version))
        .is_some()
}

impl ValueTree {
    /// How many keys have a [conflict](super::conflicts).
    pub(super) fn conflicts(&self) -> u64 {
        self.conflicts
    }

    pub fn digest(&self) -> u32 {
        self.sum
    }

    /// Replaces or removes the entry of a record's key and origin.
    pub(super) fn set(&mut self, key: &str, origin: NodeId, new: Option<(Current, Checksum)>) {
        let (id, is_key) = (id_of(key, origin), prefix_of(key).is_none());
        let new = new.map(|(Current { version, run, start, end }, checksum)| {
            let len = (end - start).try_into().expect("a record is far shorter than 4 GiB");
            Leaf { id, version, end, len, run, checksum }
        });
        let Shelf { sum, leaves } = self.shelves.entry(shelf_of(id)).or_default();
        if leaves.len() == leaves.capacity() {
            // Doubling would leave a third of the tree's memory unused.
            leaves.reserve_exact(leaves.len() / 8 + 1);
        }
        let at = leaves.partition_point(|leaf| leaf.id < id);
        let old = leaves.get(at).copied().filter(|leaf| leaf.id == id);
        self.conflicts -= u64::from(is_key && has_conflict(leaves, id));
        leaves.splice(at..at + usize::from(old.is_some()), new);
        self.conflicts += u64::from(is_key && has_conflict(leaves, id));
        let [old, new] = [old, new].map(|leaf| leaf.map_or(0, |leaf| leaf.fingerprint()));
        for sum in [sum, &mut self.sum] {
            *sum = sum.wrapping_sub(old).wrapping_add(new);
        }
        if leaves.is_empty() {
            self.shelves.remove(&shelf_of(id));
        }
    }

    pub fn get(&self, id: u64) -> Option<Current> {
        self.leaves(id..=id).next().map(Leaf::value)
    }

    pub(super) fn within(&self, ids: RangeInclusive<u64>) -> impl Iterator<Item = Current> {
        self.leaves(ids).map(Leaf::value)
    }

    pub fn coverage(&self, theirs: &Listed) -> Coverage {
        let mut coverage = Coverage::Lacking;
        for ours in self.leaves(ids_of_key(theirs.id)) {
            if (ours.id, ours.version) == (theirs.id, theirs.version) {
                // After an upgrade, checksums are zero for a while.
                let checksums = [ours.checksum, theirs.checksum];
                let is_rival = ours.checksum != theirs.checksum && !checksums.contains(&[0; 2]);
                coverage = if is_rival { Coverage::Rival } else { Coverage::Covered };
            } else if ours.id == theirs.id && ours.version > theirs.version
                || rank_of(ours.id, ours.version).removes(rank_of(theirs.id, theirs.version))
            {
                return Coverage::Covered;
            }
        }
        coverage
    }

    /// What lies in a bucket. `is_passed`: whether the asker needs no more bytes of a value.
    pub fn describe(&self, bucket: TreeBucket, is_passed: impl Fn(Current) -> bool) -> Contents {
        let ids = ids_in(bucket.number);
        let leaves = || self.leaves(bucket.from.max(*ids.start()).min(*ids.end())..=*ids.end());
        let has_more = leaves().nth(LIST_ENTRIES).is_some();
        // One key may have more origins than a list has room for. Splitting its bucket would not part them.
        let has_other_key = |first: &Leaf| leaves().any(|leaf| leaf.id | SLOT != first.id | SLOT);
        if has_more
            && bucket.from == 0
            && bucket.number < FIRST_LEAF
            && leaves().next().is_some_and(has_other_key)
        {
            return Contents::Sums(std::array::from_fn(|index| self.sum(child(bucket.number, index))));
        }
        let list = |leaf: &Leaf| Listed {
            id: leaf.id,
            version: leaf.version,
            checksum: leaf.checksum,
            is_passed: is_passed(leaf.value()),
        };
        Contents::List { entries: leaves().take(LIST_ENTRIES).map(list).collect(), has_more }
    }

    /// The buckets that must be described next, after a neighbour has described one so.
    pub fn next_buckets(&self, TreeBucket { number, .. }: TreeBucket, theirs: &Contents) -> Vec<TreeBucket> {
        match theirs {
            Contents::Sums(sums) if number < FIRST_LEAF => {
                let children = sums.iter().enumerate().map(|(index, sum)| (child(number, index), *sum));
                // Nothing can be lacking of an empty bucket.
                let differing = children.filter(|(child, sum)| *sum != 0 && self.sum(*child) != *sum);
                differing.map(|(number, _)| TreeBucket { number, from: 0 }).collect()
            }
            Contents::List { entries, has_more: true } => {
                let from = entries.last().and_then(|last| last.id.checked_add(1));
                from.map(|from| TreeBucket { number, from }).into_iter().collect()
            }
            _ => Vec::new(),
        }
    }

    fn sum(&self, bucket: u64) -> u32 {
        let ids = ids_in(bucket);
        match bucket.ilog2() <= SHELF_BITS {
            true => self.shelves_of(&ids).map(|shelf| shelf.sum).fold(0, u32::wrapping_add),
            false => self.leaves(ids).map(Leaf::fingerprint).fold(0, u32::wrapping_add),
        }
    }

    fn shelves_of(&self, ids: &RangeInclusive<u64>) -> impl Iterator<Item = &Shelf> + use<'_> {
        self.shelves.range(shelf_of(*ids.start())..=shelf_of(*ids.end())).map(|(_, shelf)| shelf)
    }

    fn leaves(&self, ids: RangeInclusive<u64>) -> impl Iterator<Item = &Leaf> {
        let (first, last) = (*ids.start(), *ids.end());
        self.shelves_of(&ids)
            .flat_map(move |Shelf { leaves, .. }| &leaves[leaves.partition_point(|leaf| leaf.id < first)..])
            .take_while(move |leaf| leaf.id <= last)
    }
}

fn shelf_of(id: u64) -> u64 {
    id >> (u64::BITS - SHELF_BITS)
}

fn child(bucket: u64, index: usize) -> u64 {
    bucket * FAN_OUT as u64 + index as u64
}

pub(super) fn ids_of_key(id: u64) -> RangeInclusive<u64> {
    id & !SLOT..=id | SLOT
}

pub(super) fn ids_in(bucket: u64) -> RangeInclusive<u64> {
    let bits = bucket.ilog2();
    let first = bucket.checked_shl(u64::BITS - bits).unwrap_or(0);
    first..=first | u64::MAX >> bits
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64;

    use super::*;
    use crate::values::tombstone::tombstone_key;

    fn entry(version: u64, checksum: u8) -> Option<(Current, Checksum)> {
        Some((Current { version: version.into(), run: 0, start: 0, end: 1 }, [checksum, 0]))
    }

    /// What `ours` lacks of `theirs`, and how many questions it takes to find out.
    fn walk(ours: &ValueTree, theirs: &ValueTree) -> (BTreeSet<(u64, u64)>, usize) {
        let (mut open, mut lacking, mut questions) = (vec![TreeBucket::ROOT], BTreeSet::new(), 0);
        while let Some(bucket) = open.pop() {
            let contents = theirs.describe(bucket, |_| true);
            open.extend(ours.next_buckets(bucket, &contents));
            if let Contents::List { entries, .. } = contents {
                let lacked = entries.iter().filter(|entry| ours.coverage(entry) == Coverage::Lacking);
                lacking.extend(lacked.map(|entry| (entry.id, entry.version.number())));
            }
            questions += 1;
        }
        (lacking, questions)
    }

    #[test]
    fn a_walk_finds_just_the_values_that_are_lacking_in_few_questions() {
        let mut rng = Pcg64::seed_from_u64(1);
        let sizes = [(0, 1, 1), (3, 1, 2), (7, 2, 7), (1, 32, 3), (40, 12, 300), (20_000, 1, 5)];
        for (keys, origins, changes) in sizes.repeat(20) {
            let places = (0..keys).flat_map(|key| (0..origins).map(move |origin| (key, origin)));
            let common: BTreeMap<_, _> = places.map(|place| (place, 5)).collect();
            let mut tables = [common.clone(), common];
            for _ in 0..changes {
                let place = (rng.random_range(0..=keys * 2), rng.random_range(0..origins));
                tables[rng.random_range(0..2)].insert(place, rng.random_range(1..10));
            }
            let tree = |table: &BTreeMap<(i32, u8), u64>| {
                let mut tree = ValueTree::default();
                for (&(key, origin), &version) in table {
                    tree.set(&key.to_string(), NodeId(origin), entry(version, 1));
                }
                tree
            };
            let (found, questions) = walk(&tree(&tables[0]), &tree(&tables[1]));
            assert!(questions <= 8 * changes, "{questions} questions for {changes} changes");
            let mut lacked = tables[1].clone();
            lacked.retain(|place, version| tables[0].get(place) < Some(version));
            let lacked = tree(&lacked);
            assert_eq!(
                found,
                lacked.leaves(0..=u64::MAX).map(|leaf| (leaf.id, leaf.version.number())).collect()
            );
        }
    }

    #[test]
    fn a_tombstone_covers_lower_values_of_every_origin_and_lower_tombstones() {
        let (value, tombstone) = ("key", &*tombstone_key("key"));
        for (ours, theirs, expected) in [
            ((tombstone, 1, 6, 1), (value, 2, 5, 1), Coverage::Covered),
            ((tombstone, 3, 5, 1), (value, 2, 5, 1), Coverage::Lacking),
            ((tombstone, 3, 5, 1), (tombstone, 2, 5, 1), Coverage::Covered),
            ((tombstone, 1, 5, 1), (tombstone, 2, 5, 1), Coverage::Lacking),
            ((value, 2, 9, 1), (tombstone, 2, 5, 1), Coverage::Lacking),
            ((value, 3, 9, 1), (value, 2, 5, 1), Coverage::Lacking),
            ((value, 2, 5, 7), (value, 2, 5, 1), Coverage::Rival),
            ((value, 2, 5, 0), (value, 2, 5, 1), Coverage::Covered),
        ] {
            let [ours, theirs] = [ours, theirs].map(|(key, origin, version, checksum)| {
                let mut tree = ValueTree::default();
                tree.set(key, NodeId(origin), entry(version, checksum));
                tree
            });
            let Contents::List { entries, .. } = theirs.describe(TreeBucket::ROOT, |_| true) else {
                panic!()
            };
            assert_eq!(ours.coverage(&entries[0]), expected, "{entries:?}");
        }
    }
}
