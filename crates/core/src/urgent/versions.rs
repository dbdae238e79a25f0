//! Keeps a boot's versions above those of its node's earlier boots, even when the disk has lost them.
//!
//! Invariant: raising keeps the order that the node knows. All that it has written since the fault goes above the past, in its
//! order, also across a restart. No value goes above a teammate's that has replaced it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rille_types::{BootId, DEADLINE, NodeId, Policy, Time};

use super::feed::Feed;
use super::thinning::Outgoing;
use super::{Coder, Urgent, raised};
use crate::store::{Section, Stage, Store};
use crate::{Mark, Record, RecordId};

/// The entry of [`Section::UrgentLast`] that names the last boot that has started with a known fault, and no teammate's answer.
const BEHIND_BOOT: &[u8] = &[];

pub struct UrgentVersions {
    /// For each origin, the highest versions seen of the two boots with the highest, in falling order.
    highest: Vec<[Sighting; 2]>,
    /// For each origin, the highest version of an earlier boot that a later boot has fallen below, and until when
    /// a neighbour that is told so has records to send again.
    pub outranked: Vec<(u64, Time)>,
    /// The highest version that a lost past of this node is known to have used.
    lost: u64,
    /// An earlier boot's version below this is of a past that the survivors have followed.
    survivors_follow: u64,
    /// Whether this boot has found a fault, so that its floors may lack its node's last writes.
    has_old_floors: bool,
}

/// What is known here of one boot of an origin.
#[derive(Clone, Copy)]
struct Sighting {
    boot: BootId,
    version: u64,
    /// The boot had begun by then.
    since: Time,
}

impl UrgentVersions {
    pub fn new(team_size: usize, boot: BootId) -> Self {
        Self {
            highest: vec![[Sighting { boot, version: 0, since: Time::NEVER }; 2]; team_size],
            outranked: vec![(0, Time::ZERO); team_size],
            lost: 0,
            survivors_follow: 0,
            has_old_floors: false,
        }
    }

    /// Gives a record of this node's a new version, if its lost past outranks it.
    pub fn raise(&mut self, store: &mut Store, record: &mut Record) {
        if record.version <= self.lost {
            record.version = store.pass_all_versions();
            // Writes that are on their way to the disk must stay above it.
            self.lost = record.version;
            save_last(store, record);
            raised::note(store, record);
        }
    }

    /// Of the other boots of `origin` than this, the one that gave the highest version.
    fn rival(&self, origin: NodeId, boot: BootId) -> Sighting {
        let highest = self.highest[origin.index()];
        highest[usize::from(highest[0].boot == boot)]
    }
}

impl Urgent {
    /// Notes a version of `origin` that came in a record or from a client.
    pub fn note_version(&mut self, now: Time, origin: NodeId, boot: BootId, version: u64) {
        let highest = &mut self.versions.highest[origin.index()];
        let entry = &mut highest[usize::from(highest[0].boot != boot)];
        if version > entry.version {
            *entry = Sighting { boot, version, since: if entry.boot == boot { entry.since } else { now } };
        }
        highest.sort_by_key(|sighting| Reverse(sighting.version));
    }

    /// The highest version that another boot of `origin` than this gave.
    pub fn past_version(&self, origin: NodeId, boot: BootId) -> u64 {
        self.versions.rival(origin, boot).version
    }

    /// Puts another node's `all` record above that node's lost past, or subscribers would take it for an old one.
    /// The origin does so too once it is told, but only its neighbours can tell it.
    ///
    /// The record's boot was running at `running_at` or later. Boots do not overlap, so it came after any that had
    /// begun by then.
    pub(super) fn lift(&mut self, now: Time, store: &mut Store, record: &mut Record, running_at: Time) {
        let (origin, boot) = (record.id.origin, record.id.boot);
        let rival = self.versions.rival(origin, boot);
        if record.version <= rival.version && rival.since < running_at {
            record.version = rival.version + 1;
            store.clock.raise(record.version);
            self.note_version(now, origin, boot, record.version);
        }
    }

    /// Finds out whether the survivors, which are on the board, were written after a fault. Those of a backup were not.
    pub(super) fn date_survivors(&mut self, store: &mut Store) {
        // An echo up to there has been passed, or is of the boot that passed it.
        self.versions.lost = raised::highest(store);
        self.versions.has_old_floors = store.first_stage() == Some(Stage::Behind);
        let behind: Option<BootId> = store.load(Section::UrgentLast, BEHIND_BOOT);
        let is_behind =
            self.versions.has_old_floors || behind.is_some() && store.hold_stage() == Some(Stage::Behind);
        if is_behind {
            store.save(Section::UrgentLast, BEHIND_BOOT, &self.boot);
        }
        if is_behind || matches!(store.hold_stage(), Some(Stage::NewLog | Stage::Newcomer)) {
            self.versions.survivors_follow = u64::MAX;
        } else if self.board.posts_from(0).any(|(_, post)| Some(post.record.id.boot) == behind) {
            self.versions.survivors_follow = store.versions.at(0);
        } else if behind.is_some() {
            store.delete(Section::UrgentLast, BEHIND_BOOT);
        }
    }

    /// Learns of a version that an earlier boot of this node gave. If the disk had lost it, living records that
    /// it outranks are sent again above it, or listeners would take them for old ones.
    pub fn outrank(&mut self, now: Time, store: &mut Store, version: u64) {
        self.pass(now, store, version, None);
    }

    /// Keeps a value of an earlier boot, which was written by `born_by`, from replacing a later one of this node's.
    pub(super) fn outrank_value(&mut self, now: Time, store: &mut Store, old: &Record, born_by: Time) {
        let values = self.board.values(now, old.id.kind, &old.key);
        let own = values.take_while(|value| value.key == old.key).find(|value| value.id.origin == self.me);
        let is_later = |own: &&Record| own.id.boot == self.boot || born_by < self.born_at(now, own);
        let beaten = own.filter(|own| own.id.boot != old.id.boot && own.version <= old.version);
        self.pass(now, store, old.version, beaten.filter(is_later).cloned());
    }

    /// Whether an own value that has come back is from before the one that has left its floor. A disk that has not just had
    /// a fault has the floors of all its writes, so a higher version is of a past that it had lost by then.
    pub(super) fn precedes_floor(&self, value: &Record) -> bool {
        value.id.origin == self.me
            && !self.versions.has_old_floors
            && !self.board.has_shown(value.id.kind, &value.key, self.me)
            && (1..value.version).contains(&self.board.floor(value))
    }

    /// Sends the living records again, if `version` outranks one, or if a value is `beaten` by the past of its own key.
    fn pass(&mut self, now: Time, store: &mut Store, version: u64, beaten: Option<Record>) {
        store.clock.raise(version);
        if version <= self.versions.lost && beaten.is_none() {
            return;
        }
        self.versions.lost = version.max(self.versions.lost);
        tracing::debug!(version, "a lost past has used higher versions");
        let posts =
            self.board.posts_from(0).filter(|(_, post)| !post.superseded).map(|(_, post)| &post.record);
        let own = posts.filter(|record| record.id.origin == self.me && record.expires > Some(now));
        let (mut living, mut survivors): (Vec<_>, Vec<_>) =
            own.cloned().partition(|record| record.id.boot == self.boot);
        survivors.retain(|record| self.is_survivor(record));
        let is_lost = version < self.versions.survivors_follow
            && survivors.iter().all(|record| record.version != version)
            && survivors.iter().any(|record| record.version < version);
        if !is_lost {
            survivors.clear();
        }
        for records in [&mut living, &mut survivors] {
            records.retain(|record| Some(record) != beaten.as_ref() && !self.is_replaced(now, record));
        }
        if let Some(beaten) = beaten {
            if beaten.id.boot == self.boot { &mut living } else { &mut survivors }.push(beaten);
        } else if living.iter().chain(&survivors).all(|record| record.version > version) {
            return;
        }
        for own in self.feeds.iter_mut().filter(|feed| feed.is_own) {
            if own.is_latest {
                for value in living.iter().chain(&survivors) {
                    if value.id.kind == own.kind {
                        own.supersede_until(&value.key, value.version);
                    }
                }
            } else {
                let resent = own.parts.iter_mut().filter(|part| is_lost || part.record_boot == self.boot);
                resent.for_each(|part| part.superseded = true);
            }
        }
        let mut seen = BTreeSet::new();
        survivors.retain(|record| seen.insert((record.id, record.key.clone())));
        survivors.into_iter().for_each(|record| self.raise_survivor(now, store, record));
        living.sort_by_key(|record| (record.id.kind, record.id.seq));
        living.dedup_by_key(|record| record.id);
        for record in living {
            let born = self.born_at(now, &record);
            self.publish(now, store, (Record { version: 0, ..record }, None), born);
        }
    }

    /// The earliest that a record can have been written.
    fn born_at(&self, now: Time, record: &Record) -> Time {
        record.expires.map_or(now, |expires| expires - (self.expires(record.id.kind, 0) - Time::ZERO))
    }

    /// Whether an earlier boot's record is shared and has come from this disk, and not back from a teammate.
    fn is_survivor(&self, record: &Record) -> bool {
        self.find_feed(record.id.kind, self.me, self.boot).is_ok_and(|own| {
            let own = &self.feeds[own];
            !own.is_latest || own.newest(&record.key).is_some_and(|(version, _)| version == record.version)
        })
    }

    /// Whether an own value has lost to a teammate's that may have been written after it.
    fn is_replaced(&self, now: Time, value: &Record) -> bool {
        let (kind, born) = (value.id.kind, self.born_at(now, value));
        let replaces = |feed: &Feed| {
            let Some((version, first)) = feed.newest(&value.key) else { return false };
            let head = feed.record_at(first).map(|parts| &feed.parts[parts.start]);
            (version, feed.origin) > (value.version, self.me)
                && head.is_some_and(|head| head.born_at() + head.doubt >= born)
        };
        self.schema[kind].policy == Policy::Latest
            && (self.feeds.iter().filter(|feed| feed.kind == kind && feed.origin != self.me).any(replaces)
                || self.board.was_beaten(now, value, self.limits(kind).expiry))
    }

    /// Sends an earlier boot's record again, under a new version.
    fn raise_survivor(&mut self, now: Time, store: &mut Store, record: Record) {
        let (born, mut record) = (self.born_at(now, &record), Record { version: 0, ..record });
        self.versions.raise(store, &mut record);
        let RecordId { kind, origin, boot, .. } = record.id;
        if self.has_floors(kind) {
            self.note_shown(now, store, &record);
        }
        let def = &self.schema[kind];
        if def.is_numbered_by_version() {
            record.id.seq = record.version;
        }
        let coder = Coder::of_survivor(def, &record, self.born - born);
        self.add_to_feed(now - DEADLINE, Outgoing { record: record.clone(), coder, born, since: born });
        // Behind a later boot's records, subscribers would take it for a new one.
        if self.board.newest.get(&(kind, origin)).is_none_or(|(last, _)| last.boot == boot) {
            self.post(now, record);
        }
    }
}

/// The number that precedes a boot's first record of a stream, given the boot and version of the record before
/// that.
/// A subscriber that has read that record can so tell whether it has missed anything since, on any disk.
///
/// Near versions get numbers that lie far apart. Otherwise a disk that went back by one version, and a subscriber
/// that then missed one record, would cancel out. Two disks of a node can give out the same version, so the boot
/// counts too.
pub fn seq_after(boot: BootId, version: u64) -> u64 {
    /// 2^64 over the golden ratio, whose multiples are spread as evenly as any.
    const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
    let record = if version == 0 { 0 } else { version.wrapping_add(boot.to_u64().wrapping_mul(SPREAD)) };
    record.wrapping_mul(SPREAD) >> (u64::BITS - 27)
}

/// Whether `seq` is the number of a boot's first record, and `last` of `boot` is the record before that.
pub fn is_next(boot: BootId, last: Mark, seq: u64) -> bool {
    [last.version, with_seq(last)].into_iter().any(|version| seq_after(boot, version) + 1 == seq)
}

/// What stands for the version of a record that may share it with others.
fn with_seq(Mark { seq, version }: Mark) -> u64 {
    version ^ seq.rotate_left(32)
}

/// Notes this node's newest record of a type, for the next boot's [`seq_after`].
pub(super) fn save_last(store: &mut Store, &Record { id, version, .. }: &Record) {
    let last =
        if store.schema[id.kind].is_fast() { with_seq(Mark { seq: id.seq, version }) } else { version };
    store.save(Section::UrgentLast, &store.type_prefix(id.kind), &last);
}
