//! Keeps a key's winner from falling after a crash has taken a value that had no [floor](super::floors) (P4).
//!
//! A later write of another origin can have a lower version, since a restart or a fast clock puts versions ahead. All that was
//! shown is below the disk's ceiling, but so is every fresh pose for some seconds. So the disk also notes which origins have
//! written each key, its *rivals*, and a key with one writer is never in doubt. Notes are kept for good, so only a writer's
//! first value of a key waits for a commit. A slow disk has no time for that (P6), and says in advance that notes may be missing.
//!
//! Invariant: no brief value is posted until its origin is durably noted for its key, or its version is marked as unnoted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_store::{Section, Store};
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::Record;
use rille_wire::intervals::{Class, ms};
use rille_wire::key::key_hash;
use rustc_hash::FxHashMap;

/// A type's keys share this many notes, which bounds those to some tens of kB. Keys that share one only have more rivals.
const NOTES: u64 = 1024;
/// P6 has room for the writer's commits and the reader's if each takes this long.
pub(super) const SLOW_COMMIT: Duration = ms(50);

/// A note's type and number.
type RivalNote = (TypeId, u16);

#[derive(Default)]
pub struct Rivals {
    durable: FxHashMap<RivalNote, NodeSet>,
    /// No earlier boot has shown a higher version.
    ceiling: u64,
    /// For each type, the version up to which earlier boots may have shown values without noting their origins.
    unnoted: BTreeMap<TypeId, u64>,
    /// The origins that the next commit notes, and those that the running one does.
    staged: BTreeSet<(RivalNote, NodeId)>,
    committing: BTreeSet<(RivalNote, NodeId)>,
    /// The types of which a note has had no room.
    roomless: BTreeSet<TypeId>,
    /// When the last commit began, and whether the last that has ended was slow.
    began: Time,
    is_slow: bool,
    /// Whether the last commit marks every version as unnoted, and whether values can rely on that.
    is_marked: bool,
    is_covered: bool,
}

fn note_of(record: &Record) -> RivalNote {
    (record.id.kind, (key_hash(&record.key) % NOTES) as u16)
}

impl Rivals {
    pub(super) fn load(store: &mut Store) -> Self {
        let ceiling = store.highest_shown();
        let note = |(entry, _): (&[u8], _)| {
            let [high, low, first, second] = *entry else { return None };
            let kind = store.kind_of(u16::from_be_bytes([high, low]))?;
            Some(((kind, u16::from_be_bytes([first, second])), store.load(Section::UrgentRivals, entry)?))
        };
        let durable = store.section(Section::UrgentRivals).filter_map(note).collect();
        let mut unnoted = BTreeMap::new();
        for kind in store.schema.clone().urgent_latest() {
            let key = store.type_prefix(kind);
            let saved = store.load(Section::UrgentRivals, &key).unwrap_or(0);
            let is_open = saved == u64::MAX || store.stored_format < 4;
            if is_open {
                store.save(Section::UrgentRivals, &key, &ceiling);
            }
            unnoted.insert(kind, if is_open || store.schema.is_lasting(kind) { ceiling } else { saved });
        }
        Self { durable, ceiling, unnoted, ..Self::default() }
    }

    /// Stages the note of a brief value that is to be shown. Returns whether that must wait for a commit.
    pub(super) fn note(&mut self, store: &mut Store, record: &Record) -> bool {
        let ((kind, number), origin) = (note_of(record), record.id.origin);
        if self.is_noted(record) {
            return false;
        }
        let prefix = store.type_prefix(kind);
        let key = [&prefix[..], &number.to_be_bytes()].concat();
        match store.load::<NodeSet>(Section::UrgentRivals, &key) {
            Some(staged) if staged.contains(origin) => {}
            // No pruning frees a note, so a new one stays out of the room that poses and the transit rely on.
            None if !store.has_room(Class::MissionCritical) => {
                self.roomless.insert(kind);
                store.save(Section::UrgentRivals, &prefix, &u64::MAX)
            }
            staged => {
                store.save(Section::UrgentRivals, &key, &(staged.unwrap_or_default() | NodeSet::of(origin)))
            }
        }
        self.staged.insert(((kind, number), origin));
        !self.is_covered
    }

    pub(super) fn begin_commit(&mut self, now: Time, store: &mut Store) {
        if self.is_marked != self.is_slow {
            for (&kind, &unnoted) in &self.unnoted {
                if !store.schema.is_lasting(kind) && !self.roomless.contains(&kind) {
                    let version = if self.is_slow { u64::MAX } else { unnoted };
                    store.save(Section::UrgentRivals, &store.type_prefix(kind), &version);
                }
            }
        }
        (self.began, self.is_marked) = (now, self.is_slow);
        self.is_covered &= self.is_marked;
        self.committing = std::mem::take(&mut self.staged);
    }

    pub(super) fn settle(&mut self, now: Time) {
        (self.is_slow, self.is_covered) = (now - self.began > SLOW_COMMIT, self.is_marked);
        for (note, origin) in std::mem::take(&mut self.committing) {
            self.durable.entry(note).or_default().insert(origin);
        }
    }

    fn is_noted(&self, record: &Record) -> bool {
        self.noted(record).contains(record.id.origin)
    }

    fn noted(&self, record: &Record) -> NodeSet {
        self.durable.get(&note_of(record)).copied().unwrap_or_default()
    }

    /// Those of the `team` of which an earlier boot may have shown a value that beats this one.
    pub(super) fn of(&self, record: &Record, team: NodeSet) -> NodeSet {
        let writers = match self.unnoted.get(&record.id.kind) {
            _ if record.version > self.ceiling => NodeSet::EMPTY,
            Some(unnoted) if record.version <= *unnoted => team,
            _ => self.noted(record),
        };
        writers - NodeSet::of(record.id.origin)
    }
}
