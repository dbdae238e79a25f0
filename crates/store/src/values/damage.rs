//! Follows the current `latest` values whose bytes damage has taken.
//!
//! Such a value stays in the table while teammates are asked for it. If its place becomes void instead, it is lost here:
//! its entry goes, so that any other value of its key can take its place. A tombstone is written again instead, since its entry has all that it says.
//!
//! Invariant: no entry of a bulk type has a void place.

use std::collections::BTreeMap;
use std::ops::Range;

use rille_log::RunNo;
use rille_wire::RunName;

use super::lags::Lags;
use super::tombstone::{deleted_key, plain_key};
use crate::record::is_obsolete;
use crate::table::{self, Current};
use crate::{Store, StoreEvent};

#[derive(Default)]
pub(super) struct Damage {
    /// The values that were current when their damage was found, by run and start.
    values: BTreeMap<(RunNo, u64), (String, Current)>,
    /// Those that are lost, until the node takes them.
    lost: Vec<(String, Current)>,
    /// Whether damage has hit a `latest` record of this boot.
    pub(super) has_hit_this_boot: bool,
}

impl Store {
    /// Checks the table's values against the runs, and works out the digests and the tops.
    pub(crate) fn load_values(&mut self) {
        self.values.lags = Lags::load(&self.log);
        if self.log.opened_damaged() {
            // Every record is entered again, and one that was superseded may then be current.
            [table::REPLACED, table::STALE]
                .into_iter()
                .for_each(|tag| table::delete_tagged(&mut self.log, tag));
        }
        for kind in self.schema.ids().filter(|kind| self.schema.is_bulk_latest(*kind)).collect::<Vec<_>>() {
            let (mut dead, mut damaged) = (Vec::new(), Vec::new());
            for (key, origin, (value, checksum)) in
                table::checked_values(&self.log, self.type_prefix(kind), "")
            {
                self.versions.hear(origin, value.version);
                // Damage may have taken an entry's removal, and left the tombstone's entry.
                let removes =
                    |other: (&str, Current)| !self.is_void(other.1) && self.deletes(other, (key, value));
                if is_obsolete(key)
                    || self.get(value.run).is_none()
                    || self.is_void(value)
                    || self.log.opened_damaged() && self.entries_of_key(kind, plain_key(key)).any(removes)
                {
                    dead.push(self.current_key(kind, key, origin));
                    continue;
                }
                self.values.index(kind, key, origin, Some((value, checksum)));
                if !self.is_intact(value) {
                    damaged.push((key.to_owned(), value));
                }
            }
            dead.iter().for_each(|key| self.log.delete(key));
            for (key, value) in damaged {
                // Damage may have taken the run's end. The value needs a hole, to be fetched again or given up.
                self.learn_end(value.run, value.end);
                self.values.damage.values.insert((value.run, value.start), (key, value));
            }
        }
    }

    /// Notes the values that a run has just lost the bytes of.
    pub(crate) fn find_damaged_values(&mut self, no: RunNo) {
        let RunName { kind, origin, .. } = self[no].name;
        if !self.schema.is_bulk_latest(kind) {
            return;
        }
        self.note_damaged_values(no);
        self.values.damage.has_hit_this_boot |= self.is_current(no)
            && self[no].done.gaps(&(self[no].last_span().start..self.known_end(no))).next().is_some();
        // The table does not know the versions of records that it has yet to enter.
        if origin == self.me && self[no].done.gaps(&(self[no].applied..self.known_end(no))).next().is_some() {
            self.fall_behind();
        }
    }

    /// Notes the values of a run's stream that are not intact.
    pub(crate) fn note_damaged_values(&mut self, no: RunNo) {
        let RunName { kind, origin, .. } = self[no].name;
        let damaged = self.values_of(kind, origin).filter(|(_, value)| !self.is_intact(*value));
        let damaged: Vec<_> =
            damaged.map(|(key, value)| ((value.run, value.start), (key.to_owned(), value))).collect();
        self.values.damage.values.extend(damaged);
    }

    /// Removes the damaged values that a new void has cut.
    pub(crate) fn give_up_damaged(&mut self, no: RunNo, void: &Range<u64>) {
        let RunName { kind, origin, .. } = self[no].name;
        let cut = self
            .values
            .damage
            .values
            .extract_if((no, 0)..(no, void.end), |_, (_, value)| value.end > void.start);
        for (_, (key, value)) in cut.collect::<Vec<_>>() {
            if self.current(kind, &key, origin) != Some(value) {
                continue;
            } else if !self.is_void(value) {
                self.values.damage.values.insert((no, value.start), (key, value));
                continue;
            }
            let copy =
                deleted_key(&key).and_then(|it| self.append_tombstone(kind, it, origin, value.version));
            let entry = copy.and_then(|copy| Some((copy, self.fetch(copy)?.checksum())));
            self.set_current(kind, &key, origin, entry);
            if entry.is_some() {
                continue;
            }
            self.values.damage.lost.push((key, value));
            self.events.insert(StoreEvent::ValuesLost);
            if origin == self.me {
                self.fall_behind();
            }
        }
    }

    /// The keys and values behind [`StoreEvent::ValuesLost`].
    pub fn take_lost_values(&mut self) -> Vec<(String, Current)> {
        std::mem::take(&mut self.values.damage.lost)
    }
}
