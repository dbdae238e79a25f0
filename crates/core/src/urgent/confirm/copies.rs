//! Keeps the confirmed copies of teammates' records from being pruned after a restart (P2).
//!
//! Their ages are unknown by then. So the disk notes the [running time](crate::urgent::lineage) by which they have expired.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::Time;

use crate::store::{Section, Store};
use crate::urgent::lineage::OwnBoots;

/// The key of the notes, in the section of the running time.
const KEY: &[u8] = &[0];
/// The copies that are logged within this share of a lifetime have one note.
const SLICES: u32 = 4;

/// By when the copies from a place in a run up to the next have expired.
pub struct ConfirmedCopies(BTreeMap<(RunNo, u64), Duration>);

impl ConfirmedCopies {
    /// Has the store spare the copies that may still live.
    pub fn load(now: Time, boots: &mut OwnBoots, store: &mut Store) -> Self {
        let copies = Self(store.load(Section::UrgentBoots, KEY).unwrap_or_default());
        for (&(run, start), expired_by) in &copies.0 {
            if let Some(limits) = store.get(run).and_then(|run| store.schema[run.name.kind].limits) {
                let left = boots.time_left(now, *expired_by).min(limits.expiry);
                store.note_surviving(run, start, now + left);
            }
        }
        copies
    }

    /// Stages that a copy which lives for `expiry` is about to be added to a run.
    pub(super) fn note(
        &mut self,
        now: Time,
        boots: &mut OwnBoots,
        store: &mut Store,
        run: RunNo,
        expiry: Duration,
    ) {
        let last = self.0.range((run, 0)..=(run, u64::MAX)).next_back();
        if last.is_none_or(|(_, expired_by)| boots.time_left(now, *expired_by) < expiry) {
            self.0.retain(|_, expired_by| !boots.time_left(now, *expired_by).is_zero());
            self.0.insert((run, store[run].top()), boots.deadline(now, expiry + expiry / SLICES));
            store.save(Section::UrgentBoots, KEY, &self.0);
        }
    }
}
