//! Tells which of its origin's disks has sent a record of a stream, since neither versions nor lost ages can (P3).
//!
//! Each record names its disk, and so does the mark that it leaves in a token. A disk that has met its team before it writes, and
//! has had no fault, is the first. That takes no bytes.

use std::cmp::Ordering;

use rille_store::{Section, Stage, Store};
use rille_types::{BootId, Time};
use serde::{Deserialize, Serialize};

use super::Post;

/// The key of this disk's id, among those of its [boots](super::lineage).
const KEY: &[u8] = &[12];
/// Set in the id of a disk that knows of a fault.
const FOLLOWS_FAULT: u16 = 1 << 15;
/// Set in the version of a mark whose lowest bits are a disk's id. No record's version has it.
const MARK_HAS_DISK: u64 = 1 << 63;

/// It is 0 for the first disk, and otherwise random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskId(pub(super) u16);

/// Orders the records of boots that do not name each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiskPlace((u16, bool), Time);

impl Post {
    /// Its disk's id goes before its age, since a backup's record with a loose date may seem older than it is.
    pub fn place(&self) -> DiskPlace {
        DiskPlace(self.disk.stage(), self.likely_expiry)
    }
}

impl DiskId {
    pub(super) const FIRST: Self = Self(0);

    /// That of this disk. Each noticed fault changes it.
    pub(super) fn load(store: &mut Store) -> Self {
        match store.first_stage() {
            Some(Stage::Behind) => Self::draw(store.boot, FOLLOWS_FAULT).saved(store),
            _ => store.load(Section::UrgentBoots, KEY).unwrap_or_default(),
        }
    }

    /// The id under which this disk may write. A new log that has met nobody may have taken the place of another.
    pub(super) fn for_writing(self, store: &mut Store) -> Self {
        match () {
            () if self != Self::FIRST => self,
            () if store.incarnation() != 0 => Self::draw(store.boot, FOLLOWS_FAULT).saved(store),
            () if store.hold_stage() == Some(Stage::NewLog) => Self::draw(store.boot, 0).saved(store),
            () => self,
        }
    }

    fn draw(boot: BootId, flag: u16) -> Self {
        Self(flag | (boot.to_u64() % u64::from(FOLLOWS_FAULT - 1) + 1) as u16)
    }

    fn saved(self, store: &mut Store) -> Self {
        store.save(Section::UrgentBoots, KEY, &self);
        self
    }

    /// Whether it came after another disk. `None` if their ids do not tell.
    pub fn follows(self, other: Self) -> Option<bool> {
        Some(self.stage().cmp(&other.stage())).filter(|order| order.is_ne()).map(Ordering::is_gt)
    }

    fn stage(self) -> (u16, bool) {
        (self.0 & FOLLOWS_FAULT, self != Self::FIRST)
    }

    /// The version of the mark that a record of this disk leaves.
    pub fn mark(self, version: u64) -> u64 {
        match self {
            Self::FIRST => version,
            Self(id) => MARK_HAS_DISK | version & !u64::from(u16::MAX) | u64::from(id),
        }
    }

    /// The disk of a mark with this version, and its record's version, which may be 64 ms too low.
    pub fn of_mark(version: u64) -> (Self, u64) {
        match version & MARK_HAS_DISK {
            0 => (Self::FIRST, version),
            _ => (Self(version as u16), version & !MARK_HAS_DISK & !u64::from(u16::MAX)),
        }
    }
}
