//! Says on a disk that has lately been slow that brief values may leave unsaved. Only a crash under such a *permit* casts doubt on
//! the survivors, so those of a healthy disk reach every reader.
//!
//! Invariant: each value that has left unsaved is in the commit that ends the permit, or in an earlier one.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_store::{Section, Store};
use rille_types::{Time, TypeId};
use rille_wire::Record;

use crate::rivals::SLOW_COMMIT;

/// A disk that has been slow is taken to be so again within this time.
const SLOW_MEMORY: Duration = Duration::from_secs(600);
/// A type's entry while the permit lasts. Otherwise it is the version up to which survivors are doubted.
const OPEN: u64 = u64::MAX;

#[derive(Default)]
pub struct Permit {
    /// For each `latest` type, no own value above this has had a successor that a crash has taken.
    doubted: BTreeMap<TypeId, u64>,
    wanted_until: Time,
    /// Whether the disk has it once the running commit has ended, and whether it also does now.
    is_staged: bool,
    is_durable: bool,
}

fn key(store: &Store, kind: TypeId) -> [u8; 3] {
    let [high, low] = store.type_prefix(kind);
    [high, low, 0]
}

impl Permit {
    /// Ends the last boot's. Its types may have been given longer lives since.
    pub(super) fn load(store: &mut Store) -> Self {
        let mut doubted = BTreeMap::new();
        for kind in store.schema.clone().urgent_latest() {
            let Some(mut top) = store.load(Section::UrgentIncomplete, &key(store, kind)) else { continue };
            if top == OPEN {
                top = store.highest_shown();
                store.save(Section::UrgentIncomplete, &key(store, kind), &top);
            }
            if store.schema.is_lasting(kind) {
                store.clock.extend_lead(top);
            }
            doubted.insert(kind, top);
        }
        Self { doubted, ..Self::default() }
    }

    /// Whether a crash may have taken a successor of an own survivor, which had left unsaved.
    pub fn may_have_successor(&self, survivor: &Record) -> bool {
        self.doubted.get(&survivor.id.kind).is_some_and(|top| survivor.version <= *top)
    }

    pub(super) fn is_durable(&self) -> bool {
        self.is_durable
    }

    pub fn begin_commit(&mut self, now: Time, store: &mut Store, is_stopping: bool) {
        let is_wanted = now < self.wanted_until && !is_stopping;
        if is_wanted != self.is_staged {
            let schema = store.schema.clone();
            for kind in schema.urgent_latest().filter(|kind| !schema.is_lasting(*kind)) {
                let top = if is_wanted { OPEN } else { self.doubted.get(&kind).copied().unwrap_or(0) };
                store.save(Section::UrgentIncomplete, &key(store, kind), &top);
            }
        }
        self.is_staged = is_wanted;
        self.is_durable &= is_wanted;
    }

    /// Takes the end of a commit that `took` so long.
    pub(super) fn settle(&mut self, now: Time, took: Duration) {
        self.is_durable = self.is_staged;
        if took > SLOW_COMMIT {
            self.wanted_until = now + SLOW_MEMORY;
        }
    }
}
