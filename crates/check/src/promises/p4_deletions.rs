//! P4: a deleted key stays deleted.
//!
//! A deletion is a write like any other. It also *covers* every origin's lower versions of its key: those are owed to
//! nobody any more, and no node may hold them in the end unless the deletion was lost with a disk. A copy of
//! it under a higher version can be lost by itself, and the deletion then covers only what its first version does.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_types::{NodeId, Time, TypeId, prefix_in};
use rustc_hash::{FxHashMap, FxHashSet};

use super::may_be_lost;
use super::p1_saved::left_disk;
use super::p4_prefixes::is_over;
use crate::facts::Facts;
use crate::history::{Entry, Slot};

/// A deletion under one of its versions.
struct Deletion {
    version: u64,
    entry: Entry,
    /// When each node's application first and last saw it.
    seen: FxHashMap<NodeId, (Time, Time)>,
}

impl Deletion {
    /// Whether this is a copy that every disk known to have had it has lost. Within the conditions that is no excuse.
    fn is_lost_copy(&self, facts: &Facts) -> bool {
        let Entry { origin, write, .. } = &self.entry;
        self.version > write.version
            && !facts.history.conditions.are_met()
            && facts.world.lost_disks(write.called).contains(*origin)
            && self.seen.iter().all(|(&node, &(_, at))| left_disk(facts, node, at, at))
    }
}

#[derive(Default)]
pub struct Deletions {
    /// For each type and key, its deletions under each version that has been seen.
    by_key: FxHashMap<(TypeId, String), Vec<Deletion>>,
    /// The slot and the time of each deletion that was reported as replicated before any later write.
    replicated: FxHashSet<(u32, Time)>,
    /// The keys among those that stand for prefixes.
    prefixes: BTreeSet<(TypeId, String)>,
    /// The slot and version of a write, with the slot and time of a prefix's deletion that its writer had seen.
    followers: FxHashSet<((usize, u64), (u32, Time))>,
}

impl Deletions {
    /// Notes that `node`'s application has seen a write under this version. Any but a deletion is ignored.
    pub fn note(&mut self, facts: &Facts, at: Time, node: NodeId, entry: &Entry, version: u64) {
        if facts.history.is_deletion(entry) {
            let key = facts.history.slots[entry.write.slot as usize].key.clone();
            self.prefixes.extend(prefix_in(&key).map(|_| (entry.kind, key.clone())));
            let known = self.by_key.entry((entry.kind, key)).or_default();
            match known
                .iter_mut()
                .find(|other| (other.version, other.entry.origin) == (version, entry.origin))
            {
                Some(deletion) => deletion.seen.entry(node).or_insert((at, at)).1 = at,
                None => known.push(Deletion {
                    version,
                    entry: *entry,
                    seen: FxHashMap::from_iter([(node, (at, at))]),
                }),
            }
        }
    }

    /// "Replicated" stands for a write or a newer version, and a value in place of a deletion deletes nothing.
    pub fn note_replicated(&mut self, facts: &Facts, entry: &Entry) {
        let (slot, called) = (entry.write.slot, entry.write.called);
        if facts.history.is_deletion(entry)
            && facts.history.writes_of(slot as usize).all(|other| other.write.called <= called)
        {
            self.replicated.insert((slot, called));
        }
    }

    /// The deletions of the prefixes of a slot's key.
    fn of_prefixes(&self, facts: &Facts, slot: usize) -> impl Iterator<Item = &Deletion> {
        let Slot { kind, key, .. } = &facts.history.slots[slot];
        let over = self.prefixes.iter().filter(move |(of, deleted)| of == kind && is_over(deleted, key));
        over.flat_map(|name| &self.by_key[name])
    }

    /// Notes a saved write. Within the conditions, no copy of a deletion that its writer had seen may cover it.
    pub fn note_saved(&mut self, facts: &Facts, Entry { origin, write, .. }: &Entry) {
        let was_seen = |it: &&Deletion| it.seen.get(origin).is_some_and(|(first, _)| *first < write.called);
        let known = self.of_prefixes(facts, write.slot as usize).filter(was_seen).map(|it| it.entry.write);
        let known: Vec<_> =
            known.map(|it| ((write.slot as usize, write.version), (it.slot, it.called))).collect();
        self.followers.extend(known);
    }

    /// The deletions of a slot's key and its prefixes, each with its rank among the key's writes.
    fn of(&self, facts: &Facts, slot: usize) -> impl Iterator<Item = ((u64, NodeId), &Deletion)> {
        let Slot { kind, key, .. } = &facts.history.slots[slot];
        let known = (!self.by_key.is_empty()).then(|| self.by_key.get(&(*kind, key.clone()))).flatten();
        known
            .into_iter()
            .flatten()
            .chain(self.of_prefixes(facts, slot))
            .map(|deletion| ((deletion.version, deletion.entry.origin), deletion))
    }

    /// Whether `node`'s application has seen a deletion that covers this version.
    pub fn has_covered(&self, facts: &Facts, node: NodeId, slot: usize, version: u64) -> bool {
        self.of(facts, slot)
            .any(|((deleted, _), deletion)| deleted >= version && deletion.seen.contains_key(&node))
    }

    /// When `node`'s application first saw a deletion above this version.
    pub fn known_since(&self, facts: &Facts, node: NodeId, slot: usize, version: u64) -> Option<Time> {
        let above = self.of(facts, slot).filter(|((deleted, _), _)| *deleted > version);
        above.filter_map(|(_, deletion)| Some(deletion.seen.get(&node)?.0)).min()
    }

    /// The deletions that cover a write of a slot. Of its own version, they cover only another deletion.
    fn covering(&self, facts: &Facts, slot: usize, version: u64) -> impl Iterator<Item = &Deletion> {
        let write = (version, facts.history.slots[slot].origin);
        let is_deletion = self.of(facts, slot).any(|(rank, _)| rank == write);
        let covers = move |rank: (u64, NodeId)| rank.0 > version || is_deletion && rank > write;
        let is_followed = move |Deletion { entry: Entry { write, .. }, .. }: &Deletion| {
            facts.history.conditions.are_met()
                && self.followers.contains(&((slot, version), (write.slot, write.called)))
        };
        self.of(facts, slot)
            .filter(move |(rank, it)| covers(*rank) && !is_followed(it))
            .map(|(_, deletion)| deletion)
    }

    pub fn may_cover(&self, facts: &Facts, slot: usize, version: u64) -> bool {
        self.covering(facts, slot, version).next().is_some()
    }

    /// The same for a write whose version is unknown. It beats every deletion that its writer had seen by `called`,
    /// and every earlier one while the clocks alone decide.
    pub fn may_cover_call(&self, facts: &Facts, slot: usize, called: Time) -> bool {
        let writer = facts.history.slots[slot].origin;
        let clocks_decide = facts.setup.clocks_are_right && !facts.history.conditions.has_had_fault();
        // Versions are whole milliseconds.
        let is_earlier =
            |deletion: &Deletion| deletion.entry.write.called + Duration::from_millis(1) < called;
        self.of(facts, slot).any(|(_, deletion)| {
            deletion.seen.get(&writer).is_none_or(|seen| seen.0 > called)
                && !(clocks_decide && is_earlier(deletion))
        })
    }

    /// The same as `may_cover`, by a deletion that no lost disk excuses.
    pub fn must_cover(&self, facts: &Facts, slot: usize, version: u64) -> bool {
        self.covering(facts, slot, version)
            .any(|deletion| self.survives(facts, &deletion.entry) && !deletion.is_lost_copy(facts))
    }

    fn survives(&self, facts: &Facts, Entry { write, run, .. }: &Entry) -> bool {
        let mut deletion = facts.history.write_of(write.slot as usize, *run, write.seq);
        deletion.write.replicated &= self.replicated.contains(&(write.slot, write.called));
        !may_be_lost(facts, &deletion)
    }
}
