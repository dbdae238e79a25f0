//! A `latest` record's version: an epoch, the wall clock's milliseconds, and a counter.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

/// The versions in one millisecond. Only a key that is written more often than that runs ahead of the clock.
pub const VERSIONS_PER_MS: u64 = 1 << 10;
/// The versions in one epoch. Half of them are Unix time, up to the year 2109, and the rest leave room to count.
pub const VERSIONS_PER_EPOCH: u64 = VERSIONS_PER_MS << 43;
/// Where the first epoch begins. Lower versions are *coarse*: releases up to 0.5.0 gave them, with one for each millisecond.
pub const FIRST_VERSION: u64 = 1 << 52;

/// The version that stands for a Unix time in an epoch.
pub fn version_at(epoch: u64, wall_ms: u64) -> u64 {
    FIRST_VERSION
        + epoch * VERSIONS_PER_EPOCH
        + wall_ms.saturating_mul(VERSIONS_PER_MS).min(VERSIONS_PER_EPOCH / 2)
}

/// The epoch of a version that is not coarse.
pub fn epoch_of(version: u64) -> u64 {
    version.saturating_sub(FIRST_VERSION) / VERSIONS_PER_EPOCH
}

/// A version of any release. The later one is the greater, though a coarse one has the lower number. So this type is the only
/// way to compare versions that may be coarse, and it compares with no bare number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(u64);

impl Version {
    /// As records, frames and clients have it.
    pub fn number(self) -> u64 {
        self.0
    }

    /// Whether a release up to 0.5.0 gave it.
    pub fn is_coarse(self) -> bool {
        (1..FIRST_VERSION).contains(&self.0)
    }

    /// Today's number for its epoch and time.
    pub fn refined(self) -> u64 {
        if self.is_coarse() { FIRST_VERSION + self.0 * VERSIONS_PER_MS } else { self.0 }
    }

    /// How many disk faults its writer had heard of.
    pub fn epoch(self) -> u64 {
        epoch_of(self.refined())
    }

    /// Its time and counter, without the epoch.
    pub fn time(self) -> u64 {
        self.refined().saturating_sub(FIRST_VERSION) % VERSIONS_PER_EPOCH
    }

    /// The Unix time that it stands for.
    pub fn wall_ms(self) -> u64 {
        self.time() / VERSIONS_PER_MS
    }

    /// Whether it is as late as `other`, and an application that compares the numbers would take it for the earlier.
    pub fn is_misranked(self, other: Self) -> bool {
        self.0 < other.0 && self.refined() >= other.refined()
    }

    /// Whether a reader that has seen `floor` goes back neither in time nor in number.
    pub fn reaches(self, floor: Self) -> bool {
        self >= floor && self.0 >= floor.0
    }
}

impl From<u64> for Version {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

/// A coarse version is just below its refined one.
impl Ord for Version {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.refined(), self.0).cmp(&(other.refined(), other.0))
    }
}

impl PartialOrd for Version {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
