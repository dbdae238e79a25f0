//! The living values that lose only by their epochs: see [`rille_store::values::conflicts`].

use rille_store::epoch_of;
use rille_store::values::conflicts::{Rank, conflict_among};
use rille_types::{NodeId, Time, TypeId, Version};
use rille_wire::Record;

use super::{Board, KeySlot};

impl Board {
    fn slots_of(&self, kind: TypeId, key: &str) -> impl Iterator<Item = (NodeId, &KeySlot)> + Clone {
        let of = |origin| (kind, key.to_owned(), NodeId(origin));
        self.slots.range(of(0)..=of(u8::MAX)).map(|((.., origin), slot)| (*origin, slot))
    }

    /// Follows a change of a key's slots.
    pub(super) fn review_epochs(&mut self, kind: TypeId, key: &str) {
        let has_several = {
            let mut epochs = self.slots_of(kind, key).map(|(_, slot)| epoch_of(slot.version));
            epochs.next().is_some_and(|first| epochs.any(|other| other != first))
        };
        match has_several {
            true => self.mixed.insert((kind, key.to_owned())),
            false => !self.mixed.is_empty() && self.mixed.remove(&(kind, key.to_owned())),
        };
    }

    /// The living value of a key that is later than the living winner by the clocks.
    pub fn conflict(&self, now: Time, kind: TypeId, key: &str) -> Option<&Record> {
        if self.mixed.is_empty() {
            return None;
        }
        let posts = self.slots_of(kind, key).filter_map(|(_, slot)| self.posts.get(&slot.post?));
        conflict_among(posts.filter(|post| post.lives(now)).map(|post| &post.record), |record| Rank {
            version: record.version.into(),
            origin: record.id.origin,
            is_tombstone: false,
        })
    }

    /// The keys of a type that have such a value.
    pub fn conflict_count(&self, now: Time, kind: TypeId) -> u64 {
        let keys = self.mixed.range((kind, String::new())..).take_while(|(of, _)| *of == kind);
        keys.filter(|(_, key)| self.conflict(now, kind, key).is_some()).count() as u64
    }

    /// The versions that the teammates of `me` have given a key.
    pub fn versions_of_others(&self, kind: TypeId, key: &str, me: NodeId) -> impl Iterator<Item = Version> {
        self.slots_of(kind, key).filter(move |(origin, _)| *origin != me).map(|(_, slot)| slot.version.into())
    }
}
