//! Keeps the own values on a disk that may be a backup from following newer ones, which it may lack (P4).
//!
//! They are *doubted*. They are sent at once, and say so: a teammate shows one only where its floors would tell of a newer one.
//! This node has lost such floors, and shows them once a teammate has given back what it has.
//!
//! Invariant: a suspicion alone drops no value, and keeps none from a teammate.

use std::collections::{BTreeMap, BTreeSet};

use rille_store::{Section, Stage, Store};
use rille_types::{BootId, Time, TypeId};
use rille_wire::RecordId;
use serde::{Deserialize, Serialize};

use super::Urgent;

pub struct Doubts {
    types: BTreeMap<TypeId, Doubt>,
    /// No own value that the disk knew at the start has a higher version.
    top: u64,
}

#[derive(Serialize, Deserialize)]
struct Doubt {
    /// Whether no teammate has given back its values yet.
    is_open: bool,
    /// The boots that had living values when the suspicion arose.
    boots: BTreeSet<BootId>,
}

impl Doubts {
    /// The store's birth notes must have been loaded. The copies of teammates' values that the disk has now, of the `copied` types, wait too.
    pub(super) fn load(store: &mut Store, copied: BTreeSet<TypeId>) -> Self {
        if store.first_stage() == Some(Stage::Behind) {
            let is_stream = |key: &[u8; 2]| {
                store
                    .kind_of(u16::from_be_bytes(*key))
                    .is_some_and(|kind| !store.schema.is_urgent_latest(kind))
            };
            let mut types = store.types_with_births();
            types.extend(copied.into_iter().map(|kind| store.type_prefix(kind)));
            for key in types.into_iter().filter(|key| !is_stream(key)).collect::<Vec<_>>() {
                let doubt = Doubt { is_open: true, boots: store.boots_with_births(&key) };
                store.save(Section::UrgentHold, &key, &doubt);
            }
        }
        let load = |kind| Some((kind, store.load(Section::UrgentHold, &store.type_prefix(kind))?));
        Self { types: store.schema.urgent_latest().filter_map(load).collect(), top: store.saved_top() }
    }

    /// Takes the highest own version that a teammate has had. One that the disk does not know ends the doubted brief values,
    /// since teammates give none back, and nothing would tell which have been replaced.
    pub(super) fn take_top(&self, store: &mut Store, top: u64) {
        for (&kind, doubt) in &self.types {
            if top > self.top && !store.schema.is_lasting(kind) {
                store.forget_births_of(kind, |boot| doubt.boots.contains(&boot));
            }
        }
    }

    /// Whether an own value may have a successor that the disk lacks.
    pub(super) fn covers(&self, id: RecordId) -> bool {
        self.types.get(&id.kind).is_some_and(|doubt| doubt.boots.contains(&id.boot))
    }

    pub(super) fn is_open(&self, kind: TypeId) -> bool {
        self.types.get(&kind).is_some_and(|doubt| doubt.is_open)
    }

    /// Whether an own value may not be shown here yet.
    pub(super) fn hides(&self, id: RecordId) -> bool {
        self.is_open(id.kind) && self.covers(id)
    }
}

impl Urgent {
    /// Begins to show the doubted values of the types in which a teammate has given back all that it has.
    pub(super) fn close_doubts(&mut self, now: Time, store: &mut Store) {
        let mut closed = Vec::new();
        for (&kind, doubt) in &mut self.doubts.types {
            if doubt.is_open && self.level.is_answered(kind) {
                doubt.is_open = false;
                store.save(Section::UrgentHold, &store.type_prefix(kind), doubt);
                closed.push(kind);
            }
        }
        for kind in closed {
            self.begin_revival(now, store, kind);
            self.begin_restoring();
        }
    }
}
