//! The disk budget: what may take room, and what frees it.
//!
//! Invariants, which [`Store::check_room`] asserts:
//! - The room that a kind of write must leave includes all that is kept for more urgent ones.
//! - The log never works to less than the team file's budget.
//! - The transit is the one that is saved.
//! - The counts of the room that task names and loans take are true.
//! - Only runs of values wait for room in the table.

pub(super) mod absent;
mod always;
pub(super) mod claims;
mod custody;
pub(super) mod gate;
mod history;
mod intake;
pub(super) mod left_out;
pub(super) mod living;
mod loans;
mod obstacles;
mod overdraft;
mod parts;
mod passing;
pub(super) mod prune;
mod retention;
pub(super) mod shares;
pub(super) mod transit;
mod unentered;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rille_log::{Log, RunNo};
use rille_types::{NodeId, NodeSet, TypeId};

use self::obstacles::Obstacles;
use self::prune::Sweep;
use self::transit::Transit;
use self::unentered::Unentered;
use super::{Store, table};

/// What the store knows of its room beyond the log's own figures. Only this module can see or change it.
#[derive(Default)]
pub struct Room {
    transit: Option<Transit>,
    settings: gate::Settings,
    revision: u32,
    obstacles: Obstacles,
    ages: retention::Ages,
    sweeps: BTreeMap<RunNo, Sweep>,
    unentered: Unentered,
    /// The neighbours, with which a full node takes claim messages in step.
    in_range: NodeSet,
    /// What the entries of the claims take, with their copies in the checkpoints.
    of_tasks: u64,
    /// The bytes of the copies that have a loan.
    lent: u64,
    /// The `disk_budget` that each teammate has said it has.
    budgets: BTreeMap<NodeId, u64>,
    /// The [parts] that have been dropped, as far as anybody in reach had them.
    stranded: BTreeMap<RunNo, Range<u64>>,
    /// The types that a voter or member in range refuses, although it has room for others.
    refused: BTreeSet<TypeId>,
    far_ahead: BTreeSet<TypeId>,
    /// For each type, the size of the last write that was refused, until there is room for it.
    unwritten: BTreeMap<TypeId, u64>,
    /// The size of the write that waits for room, or 0.
    waiting_bytes: u64,
    /// That of the last write for which pruning and compaction were to make room.
    refused_bytes: u64,
    /// The carried bytes that have been let go since compaction last had nothing to do.
    dropped_bytes: u64,
    /// The bytes of the disk that files need to be free.
    wanted_free: u64,
    /// The bytes that pruning is to free.
    to_free: u64,
    /// Whether compaction has yet to follow the last pruning of history.
    is_reclaiming: bool,
}

impl Room {
    pub fn load(log: &Log) -> Self {
        Self {
            transit: table::load(log, &[table::TRANSIT]),
            of_tasks: claims::count_room_of_tasks(log),
            ..Self::default()
        }
    }
}

impl Store {
    /// Panics if an invariant of the room is broken.
    pub(super) fn check_room(&self) {
        self.check_shares();
        assert!(
            self.log.budget() >= self.schema.team.disk_budget.unwrap_or(u64::MAX),
            "the budget has shrunk"
        );
        assert_eq!(self.room.transit, table::load(&self.log, &[table::TRANSIT]), "the transit is not saved");
        assert_eq!(self.room.of_tasks, claims::count_room_of_tasks(&self.log), "the room of task names");
        assert_eq!(self.room.lent, self.count_lent(), "the room of loans");
        self.check_unentered();
    }
}
