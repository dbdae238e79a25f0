//! The clock that a node and its clients share.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The time on `CLOCK_BOOTTIME`, which never steps and runs through suspend. Records expire by this clock.
pub fn now() -> Duration {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
