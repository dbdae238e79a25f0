//! Deleted prefixes of `latest` types.
//!
//! The deletion of a prefix is the [tombstone](super::tombstone) of a key that [stands for it](prefix_key). So it is saved, sent, held and
//! waited for like any other. It also counts as a tombstone of each key under it, and of each longer prefix, by the same
//! [rules](super::conflicts). All that reads or enters a value heeds it at once. A *sweep* then takes what it removes out of the table, in steps.
//!
//! Invariants:
//! - The index has exactly the table's deletions of prefixes.
//! - An entry that one of them removes lies ahead of a sweep. A start sweeps under all of them.
//! - No such deletion is written again above a lost past, since it would then remove values that nobody has deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use rille_log::RunNo;
use rille_types::{NodeId, TypeId, Version};
use rille_wire::Scope;
use rille_wire::key::{first_key, plain_key, prefix_key, prefix_of, tombstone_key};

use super::EntryBudget;
use super::conflicts::Rank;
use crate::Store;
use crate::record::Content;
use crate::table::Current;

/// What is kept in memory of one type's deleted prefixes.
#[derive(Default)]
pub(super) struct DeletedPrefixes {
    /// For each prefix, its records' key and each origin's deletion.
    index: BTreeMap<Box<str>, (String, BTreeMap<NodeId, Current>)>,
    /// The prefixes that are being swept, each with the key from which that goes on.
    sweeps: BTreeMap<Box<str>, String>,
    /// For each prefix, the first key that its sweep has left for want of room to [rescue](super::rescue) it, and the room that this takes.
    stalled: BTreeMap<Box<str>, (String, u64)>,
    /// The keys that have a conflict only because of these deletions.
    pub(super) conflicts: BTreeSet<Box<str>>,
    /// The latest time of any that the index has had.
    last_ms: u64,
}

impl DeletedPrefixes {
    /// Follows a change of a prefix's entry.
    pub(super) fn set(&mut self, prefix: &str, origin: NodeId, new: Option<Current>) {
        let empty = || (tombstone_key(&prefix_key(prefix)), BTreeMap::new());
        let (_, deletions) = self.index.entry(prefix.into()).or_insert_with(empty);
        deletions.remove(&origin);
        deletions.extend(new.map(|new| (origin, new)));
        if deletions.is_empty() {
            self.index.remove(prefix);
        }
        self.last_ms = self.last_ms.max(new.map_or(0, |new| new.version.wall_ms()));
        self.stalled.remove(prefix);
        self.sweeps.insert(prefix.into(), prefix.into());
    }

    fn is_sweeping(&self) -> bool {
        self.can_go_on() || !self.stalled.is_empty()
    }

    pub(super) fn can_go_on(&self) -> bool {
        !self.sweeps.is_empty()
    }

    /// The deletions of the prefixes that a key begins with, each with its record's key.
    fn over(&self, key: &str) -> impl Iterator<Item = (&str, Current)> {
        let mut rest = Some(key);
        let found = std::iter::from_fn(move || {
            loop {
                // Of a prefix that is before this one, the key can begin only with what the two have in common.
                let (prefix, entry) = self.index.range::<str, _>((Unbounded, Included(rest?))).next_back()?;
                let common = prefix.bytes().zip(key.bytes()).take_while(|(one, other)| one == other).count();
                let is_over = common == prefix.len();
                rest = common.checked_sub(is_over.into()).map(|len| &key[..key.floor_char_boundary(len)]);
                if is_over {
                    return Some(entry);
                }
            }
        });
        found.flat_map(|(key, deletions)| deletions.values().map(move |it| (key.as_str(), *it)))
    }
}

impl Store {
    fn prefixes(&self, kind: TypeId) -> &DeletedPrefixes {
        &self.values.prefixes[kind.index()]
    }

    /// The deletions of prefixes that count for a record's key, beside its own entries. Each comes with its record's key.
    pub(super) fn deletions_over(&self, kind: TypeId, key: &str) -> impl Iterator<Item = (&str, Current)> {
        self.prefixes(kind).over(first_key(key)).filter(move |(other, _)| plain_key(other) != plain_key(key))
    }

    /// The highest of those.
    pub fn prefix_deletion(&self, kind: TypeId, key: &str) -> Option<Current> {
        self.deletions_over(kind, key).map(|(_, it)| it).max_by_key(|it| self.rank(*it))
    }

    /// The highest of them that removes an `entry` of a record's key.
    pub(super) fn prefix_deleter(&self, kind: TypeId, entry @ (key, _): (&str, Current)) -> Option<Current> {
        let deleters = self.deletions_over(kind, key).filter(|other| self.deletes(*other, entry));
        deleters.map(|(_, it)| it).max_by_key(|it| self.rank(*it))
    }

    /// The deletions of prefixes that bear on the keys from `first` on, as long as those are `wanted`, and that no other hides.
    /// Each comes with the key that stands for its prefix.
    pub fn prefix_deletions(
        &self,
        kind: TypeId,
        first: &str,
        wanted: impl Fn(&str) -> bool,
    ) -> Vec<(String, Current)> {
        let later = self.prefixes(kind).index.range::<str, _>((Excluded(first), Unbounded));
        let later = (later.take_while(|(prefix, _)| wanted(prefix)))
            .flat_map(|(_, (key, deletions))| deletions.values().map(move |it| (key.as_str(), *it)));
        (self.prefixes(kind).over(first).chain(later))
            .filter(|(key, it)| self.shown(kind, key, self.rank(*it).1).is_some())
            .map(|(key, it)| (plain_key(key).to_owned(), it))
            .collect()
    }

    /// The entries whose keys begin with a prefix, its own deletions included.
    pub(super) fn entries_under(
        &self,
        kind: TypeId,
        prefix: &str,
    ) -> impl Iterator<Item = (&str, NodeId, Current)> {
        self.entries(kind, prefix).take_while(move |(key, ..)| key.starts_with(prefix))
    }

    pub(super) fn has_deleted_prefixes(&self, kind: TypeId) -> bool {
        !self.prefixes(kind).index.is_empty()
    }

    pub(super) fn last_prefix_deletion_ms(&self, kind: TypeId) -> u64 {
        self.prefixes(kind).last_ms
    }

    /// Whether the deletion of a prefix frees room, or repeats one that may have.
    pub fn has_any_under(&self, kind: TypeId, prefix: &str) -> bool {
        self.entries_under(kind, prefix).next().is_some() || self.prefix_deletion(kind, prefix).is_some()
    }

    /// Whether the table still has entries of a type that a deleted prefix may remove.
    pub fn is_sweeping(&self, kind: TypeId) -> bool {
        self.prefixes(kind).is_sweeping()
    }

    /// Goes on with a type's sweeps, as far as `budget` goes. Returns the values that this node must write again.
    pub fn sweep(&mut self, kind: TypeId, budget: &mut EntryBudget) -> Vec<Content> {
        let mut again = Vec::new();
        let room = self.room_to_rescue();
        let DeletedPrefixes { sweeps, stalled, .. } = &mut self.values.prefixes[kind.index()];
        sweeps.extend(
            stalled.extract_if(.., |_, (_, bytes)| *bytes < room).map(|(prefix, (key, _))| (prefix, key)),
        );
        while let Some((prefix, from)) = self.values.prefixes[kind.index()].sweeps.pop_first() {
            let (mut entries, mut next) = (Vec::new(), None);
            let mut last = None;
            for (key, _, entry) in self.entries(kind, &from).take_while(|(key, ..)| key.starts_with(&*prefix))
            {
                let is_new_key = last.replace(plain_key(key)) != Some(plain_key(key));
                if !budget.spend_on_sweep(entry.end - entry.start) && is_new_key {
                    next = Some(plain_key(key).to_owned());
                    break;
                }
                entries.extend((!self.follows_prefixes(kind, key, entry)).then(|| (key.to_owned(), entry)));
            }
            // What this step removes of the prefix's own deletions does not make it begin anew.
            let mut unswept = self.values.prefixes[kind.index()].stalled.remove(&prefix);
            for (key, entry) in entries {
                // What follows may free the room. Rescues keep their order, or they would take it.
                let must_follow = unswept.is_some() && self.rescued_version(&key, entry).is_some();
                if must_follow || !self.sweep_entry(kind, &key, entry, &mut again) {
                    unswept.get_or_insert((plain_key(&key).to_owned(), self.bytes_to_rescue(&key, entry)));
                }
            }
            let DeletedPrefixes { sweeps, stalled, .. } = &mut self.values.prefixes[kind.index()];
            sweeps.remove(&prefix);
            stalled.extend(unswept.map(|unswept| (prefix.clone(), unswept)));
            if let Some(next) = next {
                sweeps.insert(prefix, next);
                break;
            }
        }
        again
    }

    /// Whether an entry is both higher and later than the deletions of its prefixes, so that a sweep has nothing to do for it.
    fn follows_prefixes(&self, kind: TypeId, key: &str, Current { version, .. }: Current) -> bool {
        let follows = |other: Version| version.number() > other.number() && version.time() > other.time();
        !self.prefixes(kind).conflicts.contains(plain_key(key))
            && self.deletions_over(kind, key).all(|(_, deletion)| follows(deletion.version))
    }

    /// Returns false if the entry must wait for room.
    fn sweep_entry(&mut self, kind: TypeId, key: &str, entry: Current, again: &mut Vec<Content>) -> bool {
        let origin = self.rank(entry).1;
        // A read that has found damage may have changed the table.
        if self.current(kind, key, origin) != Some(entry) {
            return true;
        } else if let Some(deleter) = self.prefix_deleter(kind, (key, entry)) {
            if self.lacks_room_to_rescue(key, entry) {
                return false;
            }
            self.rescue(key, entry);
            self.set_current(kind, key, origin, None);
            self.forget_unused_key(plain_key(key));
            self.give_way(key, entry, deleter, again);
            return true;
        }
        self.review_prefix_conflict(kind, key);
        if self.hold.is_none()
            && self.deletions_over(kind, key).any(|(_, it)| entry.version.is_misranked(it.version))
        {
            self.refined_copy(entry);
        }
        true
    }

    /// Whether a teammate's deletion of a prefix, or one of another boot, must wait before it is entered. It could remove a held
    /// write by its provisional version, or take the place of one whose sweep has yet to end.
    pub(super) fn prefix_must_wait(
        &mut self,
        no: RunNo,
        budget: &mut EntryBudget,
        again: &mut Vec<Content>,
    ) -> bool {
        let kind = self[no].name.kind;
        if self[no].name.origin != self.me && (self.has_held_writes(kind) || self.is_unfit_to_rescue(kind)) {
            return true;
        }
        again.extend(self.sweep(kind, budget));
        if self.prefixes(kind).can_go_on() {
            self.values.put_off.insert(no);
        } else if self.is_sweeping(kind) {
            self.wait_for_room(no);
        }
        self.is_sweeping(kind)
    }

    /// Whether the table has a neighbour's deletion of a prefix, or one that removes it.
    pub fn has_prefix_deletion(&self, kind: TypeId, prefix: &str, origin: NodeId, version: Version) -> bool {
        let theirs = Rank { version, origin, is_tombstone: true, is_prefix: true };
        let mut ours = self.prefixes(kind).over(prefix).map(|(key, it)| self.rank_of(key, it));
        ours.any(|it| (it.version, it.origin) == (version, origin) || it.removes(theirs))
    }

    /// Appends a copy of it. Like an own deletion, that may take some of the last room.
    pub fn copy_prefix_deletion(
        &mut self,
        kind: TypeId,
        prefix: &str,
        origin: NodeId,
        version: Version,
    ) -> Option<Current> {
        self.append_tombstone(kind, &prefix_key(prefix), origin, version)
    }

    /// The prefix of the deletion that has this id in the tree, if it is one.
    pub fn prefix_with_id(&mut self, kind: TypeId, id: u64) -> Option<String> {
        let deletion = self.tree(kind, Scope::Prefixes).get(id)?;
        prefix_of(&self.fetch(deletion)?.key).map(str::to_owned)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_index_finds_just_the_prefixes_that_a_key_begins_with() {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
        let mut word = |most: usize| -> String {
            (0..rng.random_range(0..=most)).map(|_| ['a', 'é', 'è'][rng.random_range(0..3)]).collect()
        };
        for count in 0..40 {
            let (prefixes, mut deleted): (BTreeSet<_>, DeletedPrefixes) =
                ((0..count).map(|_| word(4)).collect(), Default::default());
            let entry = Current { version: 1.into(), run: 0, start: 0, end: 1 };
            prefixes.iter().for_each(|prefix| deleted.set(prefix, NodeId(0), Some(entry)));
            for key in (0..50).map(|_| word(6)) {
                let expected = prefixes.iter().rev().filter(|prefix| key.starts_with(*prefix));
                assert!(
                    deleted.over(&key).map(|(key, _)| first_key(key)).eq(expected),
                    "{key:?} in {prefixes:?}"
                );
            }
        }
    }
}
