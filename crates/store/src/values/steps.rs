//! Limits how much is [entered](super::enter) at a time. A hole that is filled can release any number of records.
//!
//! Invariant: a run that a step has put off is entered further after the next commit.

use rille_log::RunNo;
use rille_types::TypeId;

use crate::Store;

/// The most records and bytes that one step enters. Each takes about 10 ms on a server.
const STEP_RECORDS: u32 = 4096;
const STEP_BYTES: u64 = 4 << 20;

/// What one step may still enter, so that time-sensitive records do not wait for it (P6).
pub struct EntryBudget {
    records: u32,
    bytes: u64,
}

impl EntryBudget {
    pub const STEP: Self = Self { records: STEP_RECORDS, bytes: STEP_BYTES };
    /// For a start, after which the table is taken to have all that an earlier boot may have shown.
    pub const UNLIMITED: Self = Self { records: u32::MAX, bytes: u64::MAX };

    /// Takes a record's share. Returns false if nothing was left.
    pub(super) fn spend(&mut self, bytes: u64) -> bool {
        self.spend_on(1, bytes)
    }

    /// The same for an entry that is swept, which takes far more searches of the table.
    pub(super) fn spend_on_sweep(&mut self, bytes: u64) -> bool {
        self.spend_on(4, bytes)
    }

    fn spend_on(&mut self, records: u32, bytes: u64) -> bool {
        let has_some = self.records > 0 && self.bytes > 0;
        (self.records, self.bytes) = (self.records.saturating_sub(records), self.bytes.saturating_sub(bytes));
        has_some
    }
}

impl Store {
    /// The runs that the last step had no time left for.
    pub fn put_off_runs(&self) -> impl Iterator<Item = RunNo> {
        self.values.put_off.iter().copied()
    }

    /// Whether received values of a type wait for a later step, or a sweep does.
    pub fn is_entering(&self, kind: TypeId) -> bool {
        self.is_sweeping(kind) || self.put_off_runs().any(|no| self[no].name.kind == kind)
    }
}
