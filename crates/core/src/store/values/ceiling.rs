//! Keeps a time-sensitive write above the values that were shown before a crash (P4).
//!
//! A teammate's time-sensitive value is shown without being saved, so a crash can take its version. The disk holds a
//! *ceiling* instead, which commits keep a little ahead of the versions that are coming in.
//!
//! Invariant: no such value is shown while its version is above the durable ceiling, and a boot's clock starts there.

use rille_log::Log;
use rille_types::Policy;

use crate::schema::Schema;
use crate::store::table;

/// How far a commit puts the ceiling ahead, in milliseconds of versions. A node that only listens commits this often,
/// and a boot that follows sooner starts with versions that are up to this far ahead of the wall clock.
const HEADROOM: u64 = 4000;
/// It moves in steps of this size, so that few commits write it. The last step is the time for a commit to raise it.
const STEP: u64 = 1000;

pub struct Ceiling {
    /// Whether the team has time-sensitive `latest` types.
    is_needed: bool,
    durable: u64,
    /// What it is once the running commit has ended.
    committing: u64,
    /// The highest version that has come in.
    received: u64,
}

impl Ceiling {
    pub(in crate::store) fn load(log: &Log, schema: &Schema) -> Self {
        let is_needed =
            schema.ids().any(|kind| schema.is_urgent(kind) && schema[kind].policy == Policy::Latest);
        let durable = table::load(log, &[table::CEILING]).unwrap_or(0);
        Self { is_needed, durable, committing: durable, received: 0 }
    }

    pub(in crate::store) fn durable(&self) -> u64 {
        self.durable
    }

    /// Notes a version that has come in. Returns whether it may be shown at once. If not, it may after the next commit.
    pub fn admit(&mut self, version: u64) -> bool {
        self.received = self.received.max(version);
        version <= self.durable
    }

    /// Whether a commit must start now, so that values need not wait for one.
    pub fn is_low(&self) -> bool {
        self.received > self.committing.saturating_sub(STEP)
    }

    /// `now` is the wall clock as a version. Following that too spares a value the wait after a silence, if the node makes
    /// other commits.
    pub(in crate::store) fn begin_commit(&mut self, log: &mut Log, now: u64) {
        let wanted = self.received.max(now).saturating_add(HEADROOM) / STEP * STEP;
        if self.is_needed && wanted > self.committing {
            self.committing = wanted;
            table::save(log, &[table::CEILING], &wanted);
        }
    }

    pub(in crate::store) fn finish_commit(&mut self) {
        self.durable = self.committing;
    }
}
