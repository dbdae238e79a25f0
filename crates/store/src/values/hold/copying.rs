//! Finds the held values that must be written again in the new epoch. It goes round the table in *laps*, a page in each step.
//!
//! Invariant: the hold ends only after a whole lap in which no value was due, and none was on its way to the table.

use rille_types::TypeId;
use rille_wire::key::prefix_of;

use super::Stage;
use crate::values::coarse::refined;
use crate::values::tombstone::{deleted_key, plain_key, tombstone_key};
use crate::values::versions::moved_to_epoch;
use crate::{Current, Store};

/// The most entries that one step looks at, and the most that it has copied. Each takes a few milliseconds.
const STEP_ENTRIES: usize = 4096;
const STEP_COPIES: usize = 2048;

/// Values that are written together, each with its new version.
type CopyBatch = Vec<(Current, u64)>;

pub(super) struct CopyLap {
    /// The type and the key from which it goes on.
    next: (TypeId, String),
    has_found: bool,
}

impl Store {
    /// Whether a further step is due once the next commit has ended.
    pub fn is_amid_lap(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.lap.is_some())
    }

    /// The next held values that are ready to be written again. One that has followed a held deletion comes in a batch with that.
    /// Ends the hold once none is left.
    pub fn values_to_copy(&mut self) -> Vec<CopyBatch> {
        let (Some(Stage::Copying(start)), Some(hold)) = (self.hold_stage(), &mut self.hold) else {
            return Vec::new();
        };
        let CopyLap { next: (first_kind, first_key), mut has_found } =
            hold.lap.take().unwrap_or(CopyLap { next: (TypeId(0), String::new()), has_found: false });
        let (start, mut ready, mut next) = (refined(start), Vec::new(), None);
        let kinds = || self.schema.ids().filter(|kind| self.schema.is_bulk_latest(*kind));
        let is_entered =
            !self.versions.has_pending_below(start) && !kinds().any(|kind| self.has_unentered_held(kind));
        has_found |= !is_entered;
        let entries = kinds().filter(|kind| *kind >= first_kind).flat_map(|kind| {
            self.entries(kind, if kind == first_kind { &first_key } else { "" })
                .map(move |entry| (kind, entry))
        });
        for (count, (kind, (key, origin, value))) in entries.enumerate() {
            if count == STEP_ENTRIES || ready.len() == STEP_COPIES {
                next = Some((kind, plain_key(key).to_owned()));
                break;
            } else if origin == self.me && self.is_due(key, value, start) {
                has_found |= !self.is_outlived(kind, key, start);
                if prefix_of(key).is_none_or(|prefix| is_entered && !self.has_due_under(kind, prefix, start))
                {
                    ready.extend(self.batch_of(kind, key, value, start));
                }
            }
        }
        if next.is_none() && !has_found {
            self.shelve_left_out_writes(start);
            self.set_stage(Stage::Ending);
        }
        self.hold.as_mut().expect("it is still there").lap = next.map(|next| CopyLap { next, has_found });
        ready.sort_unstable_by_key(|batch| batch.last().map(|(_, version)| *version));
        ready
    }

    /// Whether an own value of a record's key has yet to be copied to the epoch that begins at `start`.
    fn is_due(&self, key: &str, value: Current, start: u64) -> bool {
        value.version.refined() < start
            && value.start >= self.held_from(value.run)
            && self.is_intact(value)
            && self.prefix_deleter(self[value.run].name.kind, (key, value)).is_none()
    }

    /// Whether a record's key is a tombstone's that a value has followed for good. One that is not held gets no copy, so its
    /// tombstone must not wait for one.
    fn is_outlived(&self, kind: TypeId, key: &str, start: u64) -> bool {
        let is_final =
            |later: Current| later.version.refined() >= start || later.start < self.held_from(later.run);
        self.written_after(kind, key).is_some_and(is_final)
    }

    /// Whether a write that has followed the deletion of a prefix has yet to be copied. The deletion's copy would remove it.
    fn has_due_under(&self, kind: TypeId, prefix: &str, start: u64) -> bool {
        self.entries_under(kind, prefix).any(|(key, origin, value)| {
            origin == self.me
                && prefix_of(key) != Some(prefix)
                && self.is_due(key, value, start)
                && !self.is_outlived(kind, key, start)
        })
    }

    /// If a record's key is a tombstone's, the own value that has followed it.
    fn written_after(&self, kind: TypeId, key: &str) -> Option<Current> {
        self.current(kind, deleted_key(key)?, self.me)
    }

    /// `None` while another write of its key must be entered first.
    fn batch_of(&self, kind: TypeId, key: &str, value: Current, start: u64) -> Option<CopyBatch> {
        let version = moved_to_epoch(value.version, start);
        if let Some(later) = self.written_after(kind, key) {
            // Alone, a copy of a tombstone would delete a later write that has yet to be copied.
            let is_ready =
                later.version.refined() >= start && !self.versions.is_deletion_pending(kind, plain_key(key));
            return is_ready.then(|| vec![(value, version.min(later.version.refined()))]);
        }
        let tombstone =
            self.current(kind, &tombstone_key(key), self.me).filter(|it| self.is_due(key, *it, start));
        let deletion = tombstone.map(|it| (it, moved_to_epoch(it.version, start).min(version)));
        (!self.versions.is_pending(kind, key))
            .then(|| deletion.into_iter().chain([(value, version)]).collect())
    }
}
