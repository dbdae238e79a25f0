//! Finds the writes that lose only by their epochs, so that reads can report them (P4).
//!
//! A node that has not heard of a disk fault writes in an old epoch, and loses to earlier writes of those that have. No design can
//! tell that from an earlier write by a fast clock (`journal/conflicts.md`). So the highest version wins, and the write with the latest
//! time is its key's *conflict* if that is another.
//!
//! Invariants:
//! - A write's time is above every time that its node has of the key, whatever the epochs. So one that has seen both ends the conflict.
//! - A tombstone *hides* all that is below it, and *removes* only what is also earlier, or of its own origin. So does a deleted prefix,
//!   but for a value that is [rescued](super::rescue) from it. That counts as later.

use rille_types::{NodeId, TypeId, VERSIONS_PER_MS, Version};
use rille_wire::Scope;
use rille_wire::key::prefix_of;

use super::tombstone::{deleted_key, plain_key};
use crate::Store;
use crate::table::Current;

/// What orders one of a key's values or tombstones among the others.
#[derive(Clone, Copy)]
pub struct Rank {
    pub version: Version,
    pub origin: NodeId,
    pub is_tombstone: bool,
    pub is_prefix: bool,
}

impl Rank {
    /// A value outlives a tombstone of its own version. Subscribers are told to go by the version alone.
    fn order(self) -> impl Ord {
        (self.version, !self.is_tombstone, self.origin)
    }

    /// Whether this is a tombstone that keeps the `other` from subscribers, and from reads but as a conflict.
    pub(super) fn hides(self, other: Self) -> bool {
        self.is_tombstone && self.order() > other.order()
    }

    /// Whether it also leaves no doubt that the `other` came first.
    pub(super) fn removes(self, other: Self) -> bool {
        self.hides(other) && self.may_follow(other.version, other.origin) && !self.spares(other)
    }

    /// If this is the deletion of a prefix, the version of the teammates' values that are rescued from it. It is the last of a millisecond.
    pub(super) fn rescued_version(self) -> Option<Version> {
        let number = self.version.number();
        (self.is_prefix && !self.version.is_coarse() && number.is_multiple_of(VERSIONS_PER_MS))
            .then(|| number.saturating_sub(1).into())
    }

    pub(super) fn spares(self, other: Self) -> bool {
        self.rescued_version() == Some(other.version) && !other.is_tombstone && other.origin != self.origin
    }

    pub(super) fn may_follow(self, version: Version, origin: NodeId) -> bool {
        self.origin == origin || self.version.time() >= version.time()
    }
}

/// Of the `writes` of one key, the one that is later than the winner by the clocks, if there is one.
pub fn conflict_among<T>(writes: impl Iterator<Item = T> + Clone, rank: impl Fn(&T) -> Rank) -> Option<T> {
    let ranks = || writes.clone().map(|write| rank(&write));
    let winner = ranks().max_by_key(|rank| rank.order())?;
    // An origin's later writes beat its earlier ones with any clocks.
    let is_conflict = |it: Rank| {
        (it.version.time() > winner.version.time() || winner.spares(it))
            && !ranks().any(|other| other.origin == it.origin && other.order() > it.order())
    };
    let conflicts = writes.clone().filter(|write| is_conflict(rank(write)));
    conflicts.max_by_key(|write| (rank(write).version.time(), rank(write).order()))
}

impl Store {
    /// That of the entry of a record's `key`.
    pub(super) fn rank_of(&self, key: &str, entry: Current) -> Rank {
        let (version, origin) = self.rank(entry);
        Rank {
            version,
            origin,
            is_tombstone: deleted_key(key).is_some(),
            is_prefix: prefix_of(key).is_some(),
        }
    }

    /// The keys of a bulk type that have a conflict in the table.
    pub fn conflict_count(&self, kind: TypeId) -> u64 {
        self.tree(kind, Scope::All).conflicts() + self.values.prefixes[kind.index()].conflicts.len() as u64
    }

    /// Notes whether a record's key has a conflict that the tree cannot see, as it takes a deleted prefix.
    pub(super) fn review_prefix_conflict(&mut self, kind: TypeId, key: &str) {
        let (key, rank) = (plain_key(key), |(key, entry)| self.rank_of(key, entry));
        let has_conflict =
            |own: &[Rank], over: &[Rank]| conflict_among(own.iter().chain(over), |rank| **rank).is_some();
        let over: Vec<_> = self.deletions_over(kind, key).map(rank).collect();
        let is_unseen = prefix_of(key).is_none() && !over.is_empty() && {
            let own: Vec<_> = self.entries_of_key(kind, key).map(rank).collect();
            !own.is_empty() && has_conflict(&own, &over) && !has_conflict(&own, &[])
        };
        let conflicts = &mut self.values.prefixes[kind.index()].conflicts;
        if is_unseen {
            conflicts.insert(key.into())
        } else {
            conflicts.remove(key)
        };
    }

    /// The conflict of an application's key, entered or early, and whether it is a tombstone.
    pub fn conflict(&self, kind: TypeId, key: &str) -> Option<(Current, bool)> {
        if self.conflict_count(kind) == 0 && !self.early.has_any_of(kind) && !self.is_sweeping(kind) {
            return None;
        }
        let entries = self.entries_of_key(kind, key).chain(self.early.of_key(kind, key).map(|it| (key, it)));
        let mut entries = entries.peekable();
        entries.peek()?;
        let entries = entries.chain(self.deletions_over(kind, key));
        let writes: Vec<_> = entries.map(|(key, entry)| (entry, self.rank_of(key, entry))).collect();
        conflict_among(writes.iter(), |(_, rank)| *rank).map(|(entry, rank)| (*entry, rank.is_tombstone))
    }
}
