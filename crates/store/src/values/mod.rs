//! The current `latest` values, and the versions that rank them (P4).
//!
//! Invariants, which `check_trees` asserts:
//! - A bulk type's trees have exactly its entries in the table.
//! - The table has nothing that a tombstone beside it removes, nor what a deleted prefix does once that has been swept.

pub(super) mod bound;
pub(super) mod ceiling;
pub mod clock;
pub(super) mod coarse;
pub mod conflicts;
mod contested;
pub(super) mod current;
mod damage;
pub mod digest;
mod ended;
pub(super) mod enter;
pub(super) mod hold;
mod lags;
mod prefixes;
mod rescue;
pub(super) mod stale;
mod steps;
pub mod tombstone;
pub mod tree;
pub(super) mod versions;

use std::collections::BTreeSet;

use rille_log::RunNo;

use self::coarse::RefinedCopies;
use self::contested::Contested;
pub use self::current::Keyed;
use self::damage::Damage;
use self::digest::Digests;
use self::lags::Lags;
use self::prefixes::DeletedPrefixes;
pub use self::steps::EntryBudget;

/// What is kept in memory about the table of current values. The entries themselves are in the log.
pub struct ValueTable {
    digests: Digests,
    /// For each type.
    prefixes: Vec<DeletedPrefixes>,
    /// The runs whose records wait for a later [step](steps).
    put_off: BTreeSet<RunNo>,
    contested: Contested,
    damage: Damage,
    refined: RefinedCopies,
    overtaken: u64,
    pub lags: Lags,
    /// The proxy run that has got a [barrier](rescue) last, and the deletion of that.
    last_barrier: Option<(RunNo, crate::Current)>,
}

impl ValueTable {
    pub(super) fn new(types: usize) -> Self {
        Self {
            digests: Digests::new(types),
            prefixes: (0..types).map(|_| DeletedPrefixes::default()).collect(),
            put_off: BTreeSet::new(),
            contested: Contested::default(),
            damage: Damage::default(),
            refined: RefinedCopies::default(),
            overtaken: 0,
            lags: Lags::default(),
            last_barrier: None,
        }
    }

    /// How many of this disk's values have lost to one from another disk of this node, in this boot.
    pub fn overtaken(&self) -> u64 {
        self.overtaken
    }

    /// Whether anything waits for the next commit.
    pub fn wants_commit(&self) -> bool {
        // Steps take turns with commits, so that no commit has to save many steps' entries.
        self.contested.wants_commit()
            || !self.put_off.is_empty()
            || self.prefixes.iter().any(DeletedPrefixes::can_go_on)
    }

    pub(super) fn begin_commit(&mut self) {
        self.contested.begin_commit();
    }

    /// The runs that the finished commit lets subscribers go on in.
    pub fn finish_commit(&mut self) -> impl Iterator<Item = RunNo> + use<> {
        self.contested.take_settled()
    }
}
