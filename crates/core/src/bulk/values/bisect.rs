//! Two nodes' search for the keys whose versions differ, in a tree of key hashes.
//!
//! Bucket 1 has every key, and the children of bucket `n` are `8n` to `8n + 7`, by the next three bits of the hash. A node
//! describes a bucket by its children's digests, or by its keys if they are few. The other describes in turn each child
//! that differs, so the cost follows the differences and the logarithm of the keys.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::store::values::digest::{fingerprint, is_same_key};
use crate::wire::{Contents, FAN_OUT, LIST_KEYS};

pub const ROOT: u64 = 1;
/// Buckets from here on are not split, which keeps their numbers within a frame's varints.
const FIRST_LEAF: u64 = 1 << 51;

/// One node's side of a search.
pub struct Bisection {
    /// The values as they were when it began, in the order of their hashes.
    values: Vec<Value>,
    /// The places in `values` of those that the peer lacks.
    lacked: BTreeSet<usize>,
}

struct Value {
    hash: u64,
    version: u64,
    key: String,
    is_taken: bool,
}

impl Bisection {
    /// Takes each value's hash, key and version.
    pub fn new<'a>(versions: impl Iterator<Item = (u64, &'a str, u64)>) -> Self {
        let value =
            |(hash, key, version): (_, &str, _)| Value { hash, version, key: key.into(), is_taken: false };
        let mut values: Vec<_> = versions.map(value).collect();
        values.sort_unstable_by_key(|value| value.hash);
        Self { values, lacked: BTreeSet::new() }
    }

    /// The first step.
    pub fn root(&self) -> (u64, Contents) {
        self.describe(ROOT, false)
    }

    /// Takes the peer's contents of a bucket. Returns the steps to send in reply.
    pub fn compare(&mut self, bucket: u64, theirs: &Contents) -> Vec<(u64, Contents)> {
        match theirs {
            Contents::Sums(sums) => {
                self.differing(bucket, sums).map(|child| self.describe(child, false)).collect()
            }
            Contents::List { keys, is_last } => {
                let places = self.places(bucket);
                let is_lacked = |Value { hash, version, is_taken, .. }: &Value| {
                    !is_taken && !keys.iter().any(|theirs| covers(*theirs, (*hash, *version)))
                };
                self.lacked.extend(places.clone().filter(|place| is_lacked(&self.values[*place])));
                let is_here = |&(hash, version): &(u64, u64)| {
                    self.values[places.clone()]
                        .iter()
                        .any(|ours| covers((ours.hash, ours.version), (hash, version)))
                };
                (!is_last && !keys.iter().all(is_here))
                    .then(|| self.describe(bucket, true))
                    .into_iter()
                    .collect()
            }
        }
    }

    /// The key and version of the next value that the peer lacks. Each is given once.
    pub fn take_lacked(&mut self) -> Option<(&str, u64)> {
        let value = &mut self.values[self.lacked.pop_first()?];
        value.is_taken = true;
        Some((&value.key, value.version))
    }

    /// The children of a bucket whose digests are not the peer's.
    pub fn differing(&self, bucket: u64, sums: &[u32]) -> impl Iterator<Item = u64> {
        let children = children(bucket).zip(sums).filter(move |_| bucket < FIRST_LEAF);
        children.filter(|(child, sum)| self.sum(*child) != **sum).map(|(child, _)| child)
    }

    pub fn describe(&self, bucket: u64, is_last: bool) -> (u64, Contents) {
        let values = &self.values[self.places(bucket)];
        if values.len() > LIST_KEYS && bucket < FIRST_LEAF {
            let mut sums = children(bucket).map(|child| self.sum(child));
            return (bucket, Contents::Sums(std::array::from_fn(|_| sums.next().unwrap_or(0))));
        }
        let keys = values.iter().take(LIST_KEYS).map(|value| (value.hash, value.version)).collect();
        (bucket, Contents::List { keys, is_last })
    }

    fn sum(&self, bucket: u64) -> u32 {
        let values = self.values[self.places(bucket)].iter();
        values.map(|value| fingerprint(value.hash, value.version)).fold(0, u32::wrapping_add)
    }

    fn places(&self, bucket: u64) -> Range<usize> {
        let bits = bucket.ilog2();
        let bucket_of = |value: &Value| 1 << bits | value.hash.checked_shr(u64::BITS - bits).unwrap_or(0);
        let start = self.values.partition_point(|value| bucket_of(value) < bucket);
        start..self.values.partition_point(|value| bucket_of(value) <= bucket)
    }
}

/// Whether a node with the first hash and version has no use for the second. Two values of one version go both ways.
fn covers(held: (u64, u64), other: (u64, u64)) -> bool {
    held == other || is_same_key(held.0, other.0) && held.1 > other.1
}

fn children(bucket: u64) -> Range<u64> {
    bucket * FAN_OUT as u64..(bucket + 1) * FAN_OUT as u64
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64;

    use super::*;
    use crate::store::values::digest::key_hash;

    #[test]
    fn each_side_finds_just_the_values_that_the_other_lacks_in_few_steps() {
        let mut rng = Pcg64::seed_from_u64(1);
        for (keys, changes) in [(0, 1), (3, 2), (7, 7), (40, 300), (20_000, 5)].repeat(10) {
            let common: BTreeMap<_, _> = (0..keys).map(|key| (key.to_string(), 5)).collect();
            let mut tables = [common.clone(), common];
            for _ in 0..changes {
                let key = rng.random_range(0..=keys * 2).to_string();
                tables[rng.random_range(0..2)].insert(key, rng.random_range(1..10));
            }
            let mut sides = tables.each_ref().map(|table| {
                Bisection::new(table.iter().map(|(key, version)| (key_hash(key), &**key, *version)))
            });
            let (mut steps, mut count) = (vec![(1, sides[0].root())], 0);
            while let Some((to, (bucket, contents))) = steps.pop() {
                count += 1;
                steps.extend(sides[to].compare(bucket, &contents).into_iter().map(|step| (1 - to, step)));
            }
            assert!(count <= 8 * changes, "{count} steps for {changes} changes");
            for (ours, side) in sides.iter_mut().enumerate() {
                let found =
                    std::iter::from_fn(|| side.take_lacked().map(|(key, version)| (key.into(), version)));
                let mut lacked = tables[ours].clone();
                lacked.retain(|key, version| tables[1 - ours].get(key) < Some(version));
                assert_eq!(found.collect::<BTreeMap<String, _>>(), lacked);
            }
        }
    }
}
