//! Saves how far the log has each teammate's lasting stream, so that a later boot knows that though it cannot date the copies (P2).
//!
//! Invariant: a record is noted only where it could be confirmed, and never before the commit that has it and all before it.

use std::time::Duration;

use rille_store::{Section, Store};
use rille_types::{BootId, Time};
use rille_wire::RecordId;
use serde::{Deserialize, Serialize};

use crate::Urgent;

/// Starts the key of a stream, in the section of the running time.
const KEY: u8 = 7;

/// The last such record of a boot.
#[derive(Serialize, Deserialize)]
struct LoggedEnd {
    boot: BootId,
    seq: u64,
    /// The running time by which it has expired.
    expired_by: Duration,
}

/// Damage may have taken any of the copies.
pub(super) fn forget_if_damaged(store: &mut Store) {
    let keys = store.section(Section::UrgentBoots).filter(|(key, _)| matches!(key, [KEY, _, _, _]));
    for key in keys.filter(|_| store.opened_damaged()).map(|(key, _)| key.to_vec()).collect::<Vec<_>>() {
        store.delete(Section::UrgentBoots, &key);
    }
}

/// Whether the log has a record and all living ones before it.
pub(super) fn covers(store: &Store, id: RecordId) -> bool {
    load(store, id).iter().any(|end| end.boot == id.boot && end.seq >= id.seq)
}

impl Urgent {
    /// Stages that this holds of a record.
    pub(super) fn note_logged_end(&mut self, now: Time, store: &mut Store, id: RecordId) {
        if self.schema.is_lasting(id.kind) && id.origin != self.me && id.seq > 0 && !covers(store, id) {
            let mut ends = load(store, id);
            ends.retain(|end| end.boot != id.boot && !self.boots.time_left(now, end.expired_by).is_zero());
            let expired_by = self.boots.deadline(now, self.limits(id.kind).expiry);
            ends.push(LoggedEnd { boot: id.boot, seq: id.seq, expired_by });
            store.save(Section::UrgentBoots, &key(store, id), &ends);
        }
    }
}

fn load(store: &Store, id: RecordId) -> Vec<LoggedEnd> {
    store.load(Section::UrgentBoots, &key(store, id)).unwrap_or_default()
}

fn key(store: &Store, id: RecordId) -> [u8; 4] {
    let [high, low] = store.type_prefix(id.kind);
    [KEY, high, low, id.origin.0]
}
