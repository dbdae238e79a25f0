//! Keeps long-lived `latest` values from regressing across a crash (P4), by storing the highest version shown. Other
//! values, and those whose floor finds no room, leave only a [trace](super::traces).

use rille_types::{NodeId, Policy, Time, TypeId};

use super::{BRIEF, Urgent, raised};
use crate::intervals::Class;
use crate::store::{Section, Store};
use crate::{Record, RecordId};

fn floor_key(store: &Store, kind: TypeId, key: &str, origin: NodeId) -> Vec<u8> {
    [&store.type_prefix(kind), &[origin.0][..], key.as_bytes()].concat()
}

impl Urgent {
    /// Whether the versions of a type's values are stored.
    pub(super) fn has_floors(&self, kind: TypeId) -> bool {
        let def = &self.schema[kind];
        def.policy == Policy::Latest && def.limits.is_some_and(|limits| limits.expiry > BRIEF)
    }

    /// Whether the best value here of its key may have lost to another origin's before the restart.
    pub fn may_have_lost(&self, now: Time, record: &Record) -> bool {
        let RecordId { kind, boot, .. } = record.id;
        let is_untold = || self.untold_origins(kind, &record.key).next().is_some();
        self.board.was_beaten(now, record, self.limits(kind).expiry)
            || boot != self.boot && !self.is_written_since_start(record) && is_untold()
    }

    /// The origins whose value of a key an earlier boot may have shown, in a version that this one does not know.
    fn untold_origins(&self, kind: TypeId, key: &str) -> impl Iterator<Item = NodeId> {
        self.traces.origins(kind, key).filter(move |origin| !self.board.has_shown(kind, key, *origin))
    }

    /// Whether a floor would tell of any newer value of this key and origin that an earlier boot has shown.
    pub(super) fn is_guarded(&self, Record { id, key, .. }: &Record) -> bool {
        self.has_floors(id.kind) && self.untold_origins(id.kind, key).all(|origin| origin != id.origin)
    }

    pub(super) fn is_written_since_start(&self, record: &Record) -> bool {
        record.expires >= Some(self.expires(record.id.kind, self.born.0 as i64))
    }

    /// Stages a value's floor or its trace.
    pub(super) fn note_shown(&mut self, now: Time, store: &mut Store, record: &Record) {
        if !self.has_floors(record.id.kind) {
            return self.traces.add(now, store, record);
        }
        let key = floor_key(store, record.id.kind, &record.key, record.id.origin);
        let saved = store.load(Section::UrgentFloors, &key);
        // No pruning frees a floor, so a new one stays out of the room that poses and the transit rely on.
        if saved.is_some() || store.has_room(Class::MissionCritical) {
            let floor = saved.unwrap_or(0).max(self.board.floor(record)).max(record.version);
            store.save(Section::UrgentFloors, &key, &floor);
        } else {
            self.traces.add(now, store, record);
        }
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
        self.board.sweep(now, |kind, key, origin| {
            if origin == self.me {
                raised::forget_value(store, kind, key);
            }
            let key = floor_key(store, kind, key, origin);
            if store.load::<u64>(Section::UrgentFloors, &key).is_some() {
                store.delete(Section::UrgentFloors, &key);
            }
        });
    }
}
