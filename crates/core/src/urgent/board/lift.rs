//! Lets a time-sensitive value win by its time, though its writer had not heard of a teammate's disk fault (P4).
//!
//! Each node shows a copy of such a value, under the same time of its rival's epoch. Unlike those of `store/values/lift`, it is
//! neither saved nor sent: feeds and floors keep the version that its origin gave it.

use std::time::Duration;

use rille_types::{BootId, NodeId, Time, TypeId, Version, epoch_of};

use super::{Board, KeySlot, Post};
use crate::store::values::faults::{Faults, Pasts};
use crate::{Record, RecordId};

/// How long a value may be ahead of the news of its epoch's fault, which comes in another frame.
const NEWS_TIME: Duration = Duration::from_secs(5);

impl Post {
    /// A value's version is its identity in its boot, which may give that one to another key. So the copy names another boot.
    pub(super) fn lifted(&self, version: Version) -> Self {
        let epochs = version.epoch() - epoch_of(self.record.version);
        let boot = BootId::from_u64(self.record.id.boot.to_u64() + (epochs << 32));
        let id = RecordId { boot, seq: version.number(), ..self.record.id };
        Self::new(Record { id, version: version.number(), ..self.record.clone() }, None)
    }
}

impl Board {
    pub(super) fn slots_of(&self, kind: TypeId, key: &str) -> impl Iterator<Item = (NodeId, &KeySlot)> {
        let of = |origin| (kind, key.to_owned(), NodeId(origin));
        self.slots.range(of(0)..=of(u8::MAX)).map(|((.., origin), slot)| (*origin, slot))
    }

    /// A version that is behind none of a key's, in epoch or in time.
    pub fn latest_of(&self, kind: TypeId, key: &str) -> Version {
        self.slots_of(kind, key).fold(Version::default(), |latest, (_, slot)| latest.join(slot.shown))
    }

    /// The version under which an origin's value of a key is to be shown.
    pub(super) fn lifted(&self, (kind, key, origin): (TypeId, &str, NodeId), version: Version) -> Version {
        if self.faults.list().last().is_none_or(|last| last.epoch <= version.epoch()) {
            return version;
        }
        let beside = |(other, slot): (NodeId, &KeySlot)| {
            let is_lifted = slot.shown.number() != slot.version;
            let counted = self.faults.counted_in(
                slot.shown.epoch(),
                origin,
                version,
                if is_lifted { Pasts::Earlier } else { Pasts::All },
            );
            // What has been learnt since must not put it below its predecessor.
            let follows = other == origin && is_lifted && version.number() >= slot.version;
            let least = slot.shown.number() + u64::from(version.number() > slot.version);
            if follows { counted.max(least.into()) } else { counted }
        };
        self.slots_of(kind, key).map(beside).fold(version, Version::max)
    }

    /// The origins whose values of a key are later than one with a higher version.
    fn misranked(&self, kind: TypeId, key: &str) -> Vec<NodeId> {
        let is_passed = |it: Version| {
            self.slots_of(kind, key).any(|(_, rival)| rival.shown > it && rival.shown.time() <= it.time())
        };
        self.slots_of(kind, key).filter(|(_, slot)| is_passed(slot.shown)).map(|(origin, _)| origin).collect()
    }

    /// Shows those again under higher versions, as far as the known faults allow.
    pub(super) fn lift_rivals(&mut self, now: Time, kind: TypeId, key: String) {
        for origin in self.misranked(kind, &key) {
            let name = (kind, key.clone(), origin);
            let shown = self.lifted((kind, &key, origin), self.slots[&name].version.into());
            let slot = self.slots.get_mut(&name).expect("it was just listed");
            if shown <= slot.shown {
                self.undecided.insert((kind, key.clone()));
                continue;
            }
            slot.shown = shown;
            let Some(number) = slot.post else { continue };
            if let Some(post) = self.posts.get(&number).filter(|post| post.lives(now)) {
                let copy = post.lifted(shown);
                slot.post = Some(self.next);
                self.supersede(now, number);
                self.append(copy);
            }
        }
    }

    /// Takes the team's faults, and lifts the values that have waited for news of them.
    pub fn follow_faults(&mut self, now: Time, faults: &Faults) {
        if self.faults != *faults {
            self.faults = faults.clone();
            std::mem::take(&mut self.undecided)
                .into_iter()
                .for_each(|(kind, key)| self.lift_rivals(now, kind, key));
        }
    }

    /// Whether a value beats a later one only because that is about to be lifted, or is a floor from before a restart.
    pub(super) fn may_be_passed(
        &self,
        now: Time,
        record: &Record,
        (origin, slot): (NodeId, &KeySlot),
    ) -> bool {
        let version = Version::from(record.version);
        let awaits_news = || {
            self.faults.list().iter().all(|fault| fault.epoch < version.epoch())
                && self.slot(record).is_some_and(|own| now < own.written_by + NEWS_TIME)
        };
        slot.shown.time() > version.time()
            && (awaits_news()
                || self.faults.counted_in(version.epoch(), origin, slot.shown, Pasts::All) > version)
    }
}
