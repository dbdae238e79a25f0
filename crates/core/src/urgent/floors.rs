//! Keeps long-lived `latest` values from regressing across a crash (P4), by storing the highest version shown.

use rille_types::{NodeId, Policy, Time, TypeId};

use super::{BRIEF, Urgent};
use crate::Record;
use crate::store::{Section, Store};

fn floor_key(store: &Store, kind: TypeId, key: &str, origin: NodeId) -> Vec<u8> {
    [&store.type_prefix(kind), &[origin.0][..], key.as_bytes()].concat()
}

impl Urgent {
    /// Whether the versions of a type's values are stored.
    pub fn has_floors(&self, kind: TypeId) -> bool {
        let def = &self.schema[kind];
        def.policy == Policy::Latest && def.limits.is_some_and(|limits| limits.expiry > BRIEF)
    }

    /// Whether the best value here of its key may have lost to another origin's before the restart. Without floors that
    /// holds for any own survivor.
    pub fn may_have_lost(&self, now: Time, record: &Record) -> bool {
        let id = record.id;
        match self.has_floors(id.kind) {
            true => self.board.was_beaten(now, record, self.limits(id.kind).expiry),
            false => {
                self.schema[id.kind].policy == Policy::Latest && id.origin == self.me && id.boot != self.boot
            }
        }
    }

    pub(super) fn save_floor(&self, store: &mut Store, record: &Record) {
        let key = floor_key(store, record.id.kind, &record.key, record.id.origin);
        let floor = store
            .load(Section::UrgentFloors, &key)
            .unwrap_or(0)
            .max(self.board.floor(record))
            .max(record.version);
        store.save(Section::UrgentFloors, &key, &floor);
    }

    pub(super) fn load_floors(&mut self, store: &Store, now: Time) {
        for (entry, _) in store.section(Section::UrgentFloors) {
            if let [high, low, origin, key @ ..] = entry
                && let Some(floor) = store.load(Section::UrgentFloors, entry)
                && let Some(kind) = store.kind_of(u16::from_be_bytes([*high, *low]))
            {
                let (key, keep_until) =
                    (String::from_utf8_lossy(key).into(), now + self.limits(kind).expiry * 2);
                self.board.set_floor(kind, key, NodeId(*origin), floor, keep_until);
            }
        }
    }

    /// Drops the expired records, and the floors that have outlived their use.
    pub(super) fn sweep_board(&mut self, now: Time, store: &mut Store) {
        let schema = &self.schema;
        self.board.sweep(now, |kind, key, origin| {
            if schema[kind].limits.is_some_and(|limits| limits.expiry > BRIEF) {
                store.delete(Section::UrgentFloors, &floor_key(store, kind, key, origin));
            }
        });
    }
}
