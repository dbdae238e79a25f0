//! The units of a `latest` record's version: an epoch, the wall clock's milliseconds, and a counter.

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
