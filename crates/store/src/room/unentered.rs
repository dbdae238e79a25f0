//! Keeps values with new keys out of the table while that cannot grow.

use std::collections::{BTreeMap, BTreeSet};

use rille_log::{Log, RunNo};
use rille_types::TypeId;
use rille_wire::RunName;
use rille_wire::intervals::Class;

use crate::Store;

/// What a value's table entry takes beside its key. A checksum and a long run add a few, which the margin of a
/// record's own charge covers.
const ENTRY_BYTES: usize = 26;

/// Own values are entered whatever the room, if so few bytes of them are left.
const FEW_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub struct Unentered {
    /// Runs whose values cannot be entered until the table has room.
    waiting: BTreeSet<RunNo>,
    /// How far an earlier boot may have entered each run that the start could not enter whole.
    at_start: BTreeMap<RunNo, u64>,
}

impl Store {
    /// The room that the table entry of a value takes, with its copies in the checkpoints.
    pub fn room_for_key(key: &str) -> u64 {
        Log::room_for_entry(key.len() + ENTRY_BYTES)
    }

    /// Whether a run's next value must wait to be entered, because its key is new and the table cannot grow. Only this
    /// boot's writes have paid for their entries.
    pub(crate) fn must_wait_for_room(&mut self, no: RunNo, key: &str) -> bool {
        let (run, RunName { kind, origin, .. }) = (&self[no], self[no].name);
        let must_wait = self.is_table_full(no)
            && !self.is_of_this_boot(no, run.applied + 1)
            && (origin != self.me || run.durable().saturating_sub(run.applied) > FEW_BYTES)
            && self.current(kind, key, origin).is_none()
            && self.values_of_deleted(kind, key).is_empty();
        self.room.unentered.waiting.extend(must_wait.then_some(no));
        must_wait
    }

    /// The entries of teammates' small key values take more room than their bytes, and must leave some for mission-critical ones.
    fn is_table_full(&self, no: RunNo) -> bool {
        let RunName { kind, origin, .. } = self[no].name;
        let is_lesser = origin != self.me && self.schema.is_bulk(kind) && self.class_of(no) == Class::Key;
        let is_small = || self[no].durable().saturating_sub(self[no].applied) <= self.largest_record() / 2;
        self.log.room()
            <= match is_lesser && is_small() {
                true => self.room_kept_from_values(Class::Key) - self.step_room() / 4,
                false => self.log.least_reserve() / 2 + self.log.room_for_checkpoints(),
            }
    }

    /// The runs of a type whose values wait for room in the table.
    pub fn unentered(&self, kind: TypeId) -> impl Iterator<Item = RunNo> {
        self.room.unentered.waiting.iter().copied().filter(move |no| self[*no].name.kind == kind)
    }

    /// Whether an application may know of such a value: as its writer, or from a boot whose last entries a crash has taken.
    pub fn may_have_shown_unentered(&self, kind: TypeId) -> bool {
        self.unentered(kind).any(|no| {
            self[no].name.origin == self.me
                || self.room.unentered.at_start.get(&no).is_some_and(|end| self[no].applied < *end)
        })
    }

    /// Whether held writes of a type are among them.
    pub(crate) fn has_unentered_held(&self, kind: TypeId) -> bool {
        self.unentered(kind).any(|no| self.held_from(no) < u64::MAX)
    }

    /// The runs whose values have waited for a later step, or for room if there is some now.
    pub fn enterable(&self) -> impl Iterator<Item = RunNo> {
        self.room
            .unentered
            .waiting
            .iter()
            .copied()
            .filter(|no| !self.is_table_full(*no))
            .chain(self.put_off_runs())
    }

    /// Has a run's next value tried again after each commit and tick.
    pub(crate) fn wait_for_room(&mut self, no: RunNo) {
        self.room.unentered.waiting.insert(no);
    }

    /// Notes that a run has no whole record left to enter.
    pub(crate) fn stop_waiting_for_room(&mut self, no: RunNo) {
        self.room.unentered.waiting.remove(&no);
    }

    /// Notes the runs that the start has not entered whole.
    pub(crate) fn note_unentered_at_start(&mut self) {
        let unentered = self.runs().filter(|(_, run)| run.applied < run.durable());
        self.room.unentered.at_start = unentered.map(|(no, run)| (no, run.durable())).collect();
    }

    pub(super) fn check_unentered(&self) {
        let has_values = |no: &RunNo| self.schema.is_tabled(self[*no].name.kind);
        assert!(
            self.room.unentered.waiting.iter().all(has_values),
            "a run without values waits for the table"
        );
    }
}
