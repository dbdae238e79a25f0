//! The units of a `latest` record's version: an epoch, the wall clock's milliseconds, and a counter.

/// The versions in one millisecond. Only a key that is written more often than that runs ahead of the clock.
pub const VERSIONS_PER_MS: u64 = 1 << 10;
/// The versions in one epoch. Half of them are Unix time, up to the year 2109, and the rest leave room to count.
pub const VERSIONS_PER_EPOCH: u64 = VERSIONS_PER_MS << 43;
