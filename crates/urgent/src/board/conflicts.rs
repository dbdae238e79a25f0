//! The living values that lose to earlier ones: by their [epochs](rille_store::values::conflicts), to a version with a [lead](crate::written),
//! or to their own origin's lost past.

use rille_store::Store;
use rille_types::{NodeId, Time, TypeId, Version};
use rille_wire::Record;

use super::{Board, KeySlot, Post};
use crate::written::Written;

impl Post {
    fn order(&self) -> (u64, NodeId) {
        (self.record.version, self.record.id.origin)
    }

    /// Whether it is surely later than another boot's value of its key and origin, and yet has the lower version.
    fn is_overtaken_by(&self, other: &Self) -> bool {
        self.record.version < other.record.version
            && self.record.id.boot != other.record.id.boot
            && self.written.surely_follows(other.written)
    }

    /// Whether it loses to another value, and is later by the versions' times, or `follows` it by when they were written.
    fn conflicts_with(&self, winner: &Self, follows: impl Fn(Written, Written) -> bool) -> bool {
        let time = |post: &Self| Version::from(post.record.version).time();
        self.order() < winner.order() && (time(self) > time(winner) || follows(self.written, winner.written))
    }
}

impl Board {
    fn slots_of(&self, kind: TypeId, key: &str) -> impl Iterator<Item = (NodeId, &KeySlot)> + Clone {
        let of = |origin| (kind, key.to_owned(), NodeId(origin));
        self.slots.range(of(0)..=of(u8::MAX)).map(|((.., origin), slot)| (*origin, slot))
    }

    fn posts_of_key(&self, kind: TypeId, key: &str) -> impl Iterator<Item = &Post> + Clone {
        self.slots_of(kind, key).filter_map(|(_, slot)| self.posts.get(&slot.post?))
    }

    /// The same, with those that their origins' lost pasts have overtaken.
    fn rivals_of_key(&self, kind: TypeId, key: &str) -> impl Iterator<Item = &Post> {
        let of = |origin| (kind, key.to_owned(), NodeId(origin));
        let overtaken = (!self.overtaken.is_empty()).then(|| self.overtaken.range(of(0)..=of(u8::MAX)));
        self.posts_of_key(kind, key).chain(overtaken.into_iter().flatten().map(|(_, post)| post))
    }

    /// Call it before a value meets the one in its slot, since only the higher version stays there.
    pub(super) fn note_overtaken(&mut self, new: &Post) {
        let held = self.slot(&new.record).and_then(|slot| self.posts.get(&slot.post?));
        if self.overtaken.is_empty() && held.is_none_or(|held| held.record.id.boot == new.record.id.boot) {
            return;
        }
        let name = (new.record.id.kind, new.record.key.clone(), new.record.id.origin);
        let winner = held.filter(|held| held.order() >= new.order()).unwrap_or(new);
        let losers = held.into_iter().chain([new]).chain(self.overtaken.get(&name));
        let last = losers.filter(|it| it.is_overtaken_by(winner)).max_by_key(|it| it.record.expires).cloned();
        match last {
            Some(post) => self.overtaken.insert(name.clone(), post),
            None => self.overtaken.remove(&name),
        };
        self.review_order(name.0, &name.1);
    }

    /// Follows a change of a key's values. Any of them can become the winner, as others expire.
    pub(super) fn review_order(&mut self, kind: TypeId, key: &str) {
        let posts: Vec<_> = self.rivals_of_key(kind, key).collect();
        match posts
            .iter()
            .any(|post| posts.iter().any(|other| post.conflicts_with(other, Written::could_follow)))
        {
            true => self.misordered.insert((kind, key.to_owned())),
            false => !self.misordered.is_empty() && self.misordered.remove(&(kind, key.to_owned())),
        };
    }

    /// The last living value of a key that may be later than the living winner.
    pub fn conflict(&self, now: Time, store: &Store, kind: TypeId, key: &str) -> Option<&Record> {
        if self.misordered.is_empty() {
            return None;
        }
        let winner =
            self.posts_of_key(kind, key).filter(|post| post.lives(now)).max_by_key(|post| post.order())?;
        let posts = self.rivals_of_key(kind, key).filter(|post| post.lives(now));
        let conflicts =
            posts.filter(|post| post.conflicts_with(winner, |it, other| it.may_follow(other, store)));
        conflicts
            .max_by_key(|post| (post.written.best_guess(store, post.record.version), post.order()))
            .map(|post| &post.record)
    }

    /// The keys of a type that have such a value.
    pub fn conflict_count(&self, now: Time, store: &Store, kind: TypeId) -> u64 {
        let keys = self.misordered.range((kind, String::new())..).take_while(|(of, _)| *of == kind);
        keys.filter(|(_, key)| self.conflict(now, store, kind, key).is_some()).count() as u64
    }

    /// The versions that the teammates of `me` have given a key.
    pub fn versions_of_others(&self, kind: TypeId, key: &str, me: NodeId) -> impl Iterator<Item = Version> {
        self.slots_of(kind, key).filter(move |(origin, _)| *origin != me).map(|(_, slot)| slot.version.into())
    }
}
