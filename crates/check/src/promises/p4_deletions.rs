//! P4: a deleted key stays deleted.
//!
//! A deletion is a write like any other. It also *covers* every origin's lower versions of its key: those are owed to
//! nobody any more, and no node may hold them in the end unless the deletion was lost with a disk.

use rille_types::{NodeId, TypeId};
use rustc_hash::FxHashMap;

use super::may_be_lost;
use crate::facts::Facts;
use crate::history::{Entry, Slot};

/// For each type and key, its deletions under each version that has been seen.
#[derive(Default)]
pub struct Deletions(FxHashMap<(TypeId, String), Vec<(u64, Entry)>>);

impl Deletions {
    /// Notes that an application has seen a write under this version. Any but a deletion is ignored.
    pub fn note(&mut self, facts: &Facts, entry: &Entry, version: u64) {
        if facts.history.is_deletion(entry) {
            let key = facts.history.slots[entry.write.slot as usize].key.clone();
            let known = self.0.entry((entry.kind, key)).or_default();
            if known.iter().all(|(other, of)| (*other, of.origin) != (version, entry.origin)) {
                known.push((version, *entry));
            }
        }
    }

    /// The deletions of a slot's key, each with its rank among the key's writes.
    fn of(&self, facts: &Facts, slot: usize) -> impl Iterator<Item = ((u64, NodeId), &Entry)> {
        let Slot { kind, key, .. } = &facts.history.slots[slot];
        let known = (!self.0.is_empty()).then(|| self.0.get(&(*kind, key.clone()))).flatten();
        known.into_iter().flatten().map(|(version, entry)| ((*version, entry.origin), entry))
    }

    pub fn is_deletion(&self, facts: &Facts, slot: usize, version: u64) -> bool {
        self.of(facts, slot).any(|(rank, _)| rank == (version, facts.history.slots[slot].origin))
    }

    pub fn may_cover(&self, facts: &Facts, slot: usize, version: u64) -> bool {
        self.of(facts, slot).any(|(rank, _)| rank > (version, facts.history.slots[slot].origin))
    }

    /// The same, by a deletion that no lost disk excuses.
    pub fn must_cover(&self, facts: &Facts, slot: usize, version: u64) -> bool {
        let origin = facts.history.slots[slot].origin;
        self.of(facts, slot).any(|(rank, entry)| rank > (version, origin) && survives(facts, entry))
    }
}

/// "Replicated" stands for a write or a newer version. A value in place of a deletion deletes nothing.
fn survives(facts: &Facts, Entry { write, run, .. }: &Entry) -> bool {
    let slot = write.slot as usize;
    let mut deletion = facts.history.write_of(slot, *run, write.seq);
    deletion.write.replicated &=
        facts.history.writes_of(slot).all(|other| other.write.called <= write.called);
    !may_be_lost(facts, &deletion)
}
