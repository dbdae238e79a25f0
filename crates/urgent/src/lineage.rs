//! Orders the boots that have written this node's time-sensitive `all` and `none` streams (P3).
//!
//! A boot numbers its records of a type from 1, and each record names the earlier boots of its disk whose records may still
//! live. Nothing else orders boots. Versions can fall with a lost disk, and a write that has waited in its client is born
//! before its boot.
//!
//! Invariants:
//! - A boot's last sequence is saved in the commit of that record.
//! - A boot is named until its records have expired, and always by the first record after it.
//! - Every boot whose records may live is listed. A record names only the last, whose records name those before them.
//! - After a noticed disk fault the disk may not know its last record. The next record of each type is then number 2,
//!   so that every subscriber is told of a gap. Only the boots whose records it can still send stay listed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rille_link::clock::DRIFT_DIVISOR;
use rille_store::{Section, Stage, Store};
use rille_types::{BootId, Policy, Time, TypeId};
use rille_wire::RecordId;
use serde::{Deserialize, Serialize};

use super::{DiskId, old_numbers};

/// The most boots that a record names, at about 9 bytes each.
pub const MOST_BOOTS: usize = 32;
/// The most boots of a stream that may have living records. A token needs a mark for each.
pub const MOST_LIVING_BOOTS: usize = 256;
/// With more boots than a record names, the running time is staged this often.
const CROWDED_GAP: Duration = Duration::from_secs(1);
/// The key of the running time. The keys of two bytes in its section are type numbers. Each has its boots, and whether a fault
/// has followed them.
const RUNNING_TIME: &[u8] = &[];
/// The key of a flag: a fault may have taken records of types that this disk has not written.
const HAD_FAULT: &[u8] = &[2];
/// Follows a type number in the key of its longest lifetime.
const LONGEST_EXPIRY: &[u8] = &[0];

/// The boots that a record names, oldest first, each with its last sequence.
pub type EarlierBoots = Arc<[(BootId, u64)]>;

pub struct OwnBoots {
    boot: BootId,
    pub(super) disk: DiskId,
    /// For each type, oldest first.
    writers: BTreeMap<TypeId, Vec<WritingBoot>>,
    unsaved: BTreeSet<TypeId>,
    has_had_fault: bool,
    /// Those that have been listed for their survivors' sake.
    adopted: BTreeSet<(TypeId, BootId)>,
    /// When this boot began, and the running time then.
    start: (Time, Duration),
    saved_running_time: Duration,
    /// The last running time that anything on the disk waits for.
    last_deadline: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct WritingBoot {
    boot: BootId,
    last: u64,
    /// The running time by which its records have expired.
    expired_by: Duration,
}

impl OwnBoots {
    /// The store's birth notes must have been loaded.
    pub fn load(now: Time, store: &mut Store) -> Self {
        if store.first_stage() == Some(Stage::Behind) {
            store.save(Section::UrgentBoots, HAD_FAULT, &true);
            let entries = [Section::UrgentBoots, Section::UrgentLast].map(|section| store.section(section));
            let types = entries.into_iter().flatten().map(|(key, _)| key.to_vec());
            for key in types.filter(|key| key.len() == size_of::<u16>()).collect::<Vec<_>>() {
                let writers: Vec<WritingBoot> = store.load(Section::UrgentBoots, &key).unwrap_or_default();
                let surviving = store.boots_with_births(&key);
                let first = writers.iter().position(|it| surviving.contains(&it.boot));
                let kept = &writers[first.map_or(writers.len(), |first| first.saturating_sub(1))..];
                store.save(Section::UrgentBoots, &key, &(kept, true));
                store.delete(Section::UrgentLast, &key);
            }
        }
        let load = |kind| Some((kind, store.load(Section::UrgentBoots, &store.type_prefix(kind))?));
        let running_time = store.load(Section::UrgentBoots, RUNNING_TIME).unwrap_or_default();
        let writers: BTreeMap<_, Vec<WritingBoot>> = store.schema.ids().filter_map(load).collect();
        Self {
            boot: store.boot,
            disk: DiskId::load(store),
            last_deadline: writers.values().flatten().map(|it| it.expired_by).max().unwrap_or_default(),
            writers,
            unsaved: BTreeSet::new(),
            has_had_fault: store.load(Section::UrgentBoots, HAD_FAULT) == Some(true),
            adopted: BTreeSet::new(),
            start: (now, running_time),
            saved_running_time: running_time,
        }
    }

    pub fn check_invariants(&self) {
        for writers in self.writers.values() {
            assert!(writers.len() <= MOST_LIVING_BOOTS + 1, "{} boots are kept", writers.len());
            assert!(writers.iter().rev().skip(1).all(|it| it.boot != self.boot), "this boot is not the last");
        }
    }

    /// The sequence before this boot's first record of a type, while it has none.
    pub fn first_count(&self, store: &Store, kind: TypeId) -> u64 {
        match store.load_extended::<Vec<WritingBoot>, bool>(Section::UrgentBoots, &store.type_prefix(kind)) {
            Some((writers, has_fault)) => u64::from(has_fault || writers.is_empty()),
            None if self.has_had_fault => 1,
            None => old_numbers::first_count(store, kind),
        }
    }

    /// Whether an own record may be the first after a disk fault.
    pub(super) fn may_follow_fault(&self, id: RecordId) -> bool {
        self.has_had_fault && id.seq == 2
    }

    /// How long this boot must wait to write a type, if that would make too many boots with living records.
    pub fn wait_to_write(&self, now: Time, kind: TypeId) -> Option<Duration> {
        let writers =
            self.writers.get(&kind).filter(|it| it.last().is_some_and(|last| last.boot != self.boot))?;
        let surplus = &writers[..writers.len().saturating_sub(MOST_LIVING_BOOTS - 1)];
        surplus.iter().map(|it| it.expired_by).max()?.checked_sub(self.running_time(now))
    }

    /// The sum of this disk's uptimes. At least that much time has passed, whatever the clocks did in a power cut.
    fn running_time(&self, now: Time) -> Duration {
        let uptime = now - self.start.0;
        self.start.1 + uptime - uptime / DRIFT_DIVISOR as u32
    }

    /// The running time by which `span` will have passed. Later boots can tell what is [left](Self::time_left) of it.
    pub fn deadline(&mut self, now: Time, span: Duration) -> Duration {
        let deadline = self.running_time(now) + span;
        self.last_deadline = self.last_deadline.max(deadline);
        deadline
    }

    /// The most time that is left until a [`deadline`](Self::deadline).
    pub fn time_left(&mut self, now: Time, deadline: Duration) -> Duration {
        self.last_deadline = self.last_deadline.max(deadline);
        deadline.saturating_sub(self.running_time(now))
    }

    /// Whether the saved running time has yet to pass a deadline.
    pub fn has_deadlines(&self) -> bool {
        self.last_deadline > self.saved_running_time
    }

    /// The boots that an own record names. `None` for a survivor whose boot is not listed, as after an upgrade.
    pub fn before(&self, now: Time, id: RecordId) -> Option<EarlierBoots> {
        let writers = self.writers.get(&id.kind).map_or(&[][..], Vec::as_slice);
        let place = writers.iter().position(|it| it.boot == id.boot);
        let earlier = &writers[..place.or((id.boot == self.boot).then_some(writers.len()))?];
        let first = first_living(earlier, self.running_time(now))
            .min(earlier.len().saturating_sub(usize::from(id.seq == 1)))
            .max(earlier.len().saturating_sub(MOST_BOOTS));
        Some(earlier[first..].iter().map(|it| (it.boot, it.last)).collect())
    }

    /// Lists the boot of a survivor, if that is one of the oldest. Format 4 listed only the last 33. Survivors must come in order.
    pub fn adopt(&mut self, now: Time, id: RecordId, expiry: Duration) {
        let is_listed = self
            .writers
            .get(&id.kind)
            .is_none_or(|writers| writers.len() <= MOST_BOOTS || writers.iter().any(|it| it.boot == id.boot));
        if !is_listed || self.adopted.contains(&(id.kind, id.boot)) {
            self.adopted.insert((id.kind, id.boot));
            let (expired_by, writers) =
                (self.deadline(now, expiry), self.writers.entry(id.kind).or_default());
            writers.retain(|it| it.boot != id.boot);
            let place = writers.partition_point(|it| self.adopted.contains(&(id.kind, it.boot)));
            writers.insert(place, WritingBoot { boot: id.boot, last: id.seq, expired_by });
        }
    }

    /// Stages that a record, which lives for `expiry`, is this boot's last.
    pub fn note_written(&mut self, now: Time, store: &mut Store, id: RecordId, expiry: Duration) {
        let expired_by = self.deadline(now, expiry);
        let (running_time, writers) = (self.running_time(now), self.writers.entry(id.kind).or_default());
        if writers.is_empty() {
            old_numbers::end(store, id.kind);
        }
        writers.pop_if(|it| it.boot == id.boot);
        writers.push(WritingBoot { boot: id.boot, last: id.seq, expired_by });
        // The first record of the oldest living boot names one more, if it is sent as a survivor.
        let needed = first_living(writers, running_time).saturating_sub(1);
        writers.drain(..needed);
        self.unsaved.insert(id.kind);
    }

    /// Has a commit save what has been staged, and the running time until that has passed every deadline.
    pub fn begin_commit(&mut self, now: Time, store: &mut Store) {
        for kind in std::mem::take(&mut self.unsaved) {
            store.save(Section::UrgentBoots, &store.type_prefix(kind), &self.writers[&kind]);
        }
        if self.has_deadlines() {
            self.save_running_time(now, store);
        }
    }

    /// Stages that the last deadline has passed. A node that then stays idle until its power is cut would wait for it again.
    /// Where boots pile up, idle time is saved as it passes.
    pub fn sweep(&mut self, now: Time, store: &mut Store) {
        let is_crowded = self.writers.values().any(|writers| writers.len() > MOST_BOOTS);
        let due = self.last_deadline.min(if is_crowded {
            self.saved_running_time + CROWDED_GAP
        } else {
            Duration::MAX
        });
        if self.has_deadlines() && self.running_time(now) >= due {
            self.save_running_time(now, store);
        }
    }

    fn save_running_time(&mut self, now: Time, store: &mut Store) {
        self.saved_running_time = self.running_time(now);
        store.save(Section::UrgentBoots, RUNNING_TIME, &self.saved_running_time);
    }
}

/// Stages and returns the longest lifetime that each `all` type has had.
pub(super) fn note_expiries(store: &mut Store) -> BTreeMap<TypeId, Duration> {
    let schema = store.schema.clone();
    let longest = |kind: TypeId| {
        let (expiry, key) =
            (schema[kind].limits?.expiry, [&store.type_prefix(kind)[..], LONGEST_EXPIRY].concat());
        let saved: Duration = store.load(Section::UrgentBoots, &key).unwrap_or_default();
        if expiry > saved {
            store.save(Section::UrgentBoots, &key, &expiry);
        }
        Some((kind, expiry.max(saved)))
    };
    schema.ids().filter(|kind| schema[*kind].policy == Policy::All).filter_map(longest).collect()
}

/// The place of the first boot whose records may still live, or else the end.
fn first_living(writers: &[WritingBoot], running_time: Duration) -> usize {
    writers.iter().position(|it| it.expired_by > running_time).unwrap_or(writers.len())
}

/// Whether a record that names `earlier` comes after the records of `boot`.
pub fn names(earlier: Option<&EarlierBoots>, boot: BootId) -> bool {
    earlier.is_some_and(|earlier| earlier.iter().any(|(other, _)| *other == boot))
}

/// The record just before one that names `earlier`, if it has one that is known.
pub fn predecessor(id: RecordId, earlier: Option<&EarlierBoots>) -> Option<RecordId> {
    match id.seq {
        1 => earlier?.last().map(|&(boot, seq)| RecordId { boot, seq, ..id }),
        seq => Some(RecordId { seq: seq - 1, ..id }),
    }
}
