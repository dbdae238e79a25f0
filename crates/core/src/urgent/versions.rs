//! Keeps a boot's versions above those of its node's earlier boots, even when the disk has lost them.

use std::cmp::Reverse;

use rille_types::{BootId, NodeId, Time};

use super::Urgent;
use crate::store::{Section, Store};
use crate::{Mark, Record};

pub struct Versions {
    /// For each origin, the highest versions seen of the two boots with the highest, in falling order.
    highest: Vec<[Sighting; 2]>,
    /// For each origin, the highest version of an earlier boot that a later boot has fallen below, and until when
    /// a neighbour that is told so has records to send again.
    pub outranked: Vec<(u64, Time)>,
    /// The highest version that a lost past of this node is known to have used.
    lost: u64,
}

/// What is known here of one boot of an origin.
#[derive(Clone, Copy)]
struct Sighting {
    boot: BootId,
    version: u64,
    /// The boot had begun by then.
    since: Time,
}

impl Versions {
    pub fn new(team_size: usize, boot: BootId) -> Self {
        Self {
            highest: vec![[Sighting { boot, version: 0, since: Time::NEVER }; 2]; team_size],
            outranked: vec![(0, Time::ZERO); team_size],
            lost: 0,
        }
    }

    /// Gives a record of this node's a new version, if its lost past outranks it.
    pub fn raise(&mut self, store: &mut Store, record: &mut Record) {
        if record.version <= self.lost {
            record.version = store.pass_all_versions();
            // Writes that are on their way to the disk must stay above it.
            self.lost = record.version;
            save_last(store, record);
            store.forget_births(record.id.kind);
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

    /// Learns of a version that an earlier boot of this node gave. If the disk had lost it, living records that
    /// it outranks are sent again above it, or listeners would take them for old ones.
    pub fn outrank(&mut self, now: Time, store: &mut Store, version: u64) {
        store.clock.raise(version);
        if version <= self.versions.lost {
            return;
        }
        self.versions.lost = version;
        tracing::debug!(version, "a lost past has used higher versions");
        let is_own = |record: &&Record| (record.id.origin, record.id.boot) == (store.me, store.boot);
        let posts =
            self.board.posts_from(0).filter(|(_, post)| !post.superseded).map(|(_, post)| &post.record);
        let mut living: Vec<Record> =
            posts.filter(is_own).filter(|record| record.expires > Some(now)).cloned().collect();
        if living.iter().all(|record| record.version > version) {
            return;
        }
        for own in self.feeds.iter_mut().filter(|feed| feed.is_own) {
            own.parts.iter_mut().for_each(|part| part.superseded = true);
        }
        living.sort_by_key(|record| (record.id.kind, record.id.seq));
        living.dedup_by_key(|record| record.id);
        for record in living {
            let born = record
                .expires
                .map_or(now, |expires| expires - (self.expires(record.id.kind, 0) - Time::ZERO));
            self.publish(now, store, (Record { version: 0, ..record }, None), born);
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
