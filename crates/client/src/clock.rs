//! The clock that a node and its clients share.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Less than this is the error of reading the time in suspend.
const LEAST_SUSPEND: Duration = Duration::from_millis(10);
/// A kernel that counts suspends in these may count each too short by as much.
const COARSEST_TICK: Duration = Duration::from_secs(1);

/// The time on `CLOCK_BOOTTIME`, which never steps and runs through suspend. Records expire by this clock.
pub fn now() -> Duration {
    read(ClockId::Boottime)
}

/// How much of that time the host has spent in suspend. A delay between the two reads can only make it too small, so it is the
/// better of two tries.
pub fn suspended() -> Duration {
    let lead = || now().saturating_sub(read(ClockId::Monotonic));
    lead().max(lead())
}

/// The most that [`now`] can have missed of the suspends since [`suspended`] gave `then`. Nobody knows how many there were.
pub fn missed_since(then: Duration) -> Duration {
    match suspended().saturating_sub(then) {
        counted if counted < LEAST_SUSPEND => Duration::ZERO,
        counted => counted.max(COARSEST_TICK),
    }
}

/// Whether a deadline may have passed that was set when the host had been `suspended` for so long.
pub fn has_passed(deadline: Duration, suspended: Duration) -> bool {
    now() + missed_since(suspended) >= deadline
}

/// What a message of the node says of that. Up to version 0.7.0 it says nothing.
pub(crate) fn suspended_by(micros: Option<u64>) -> Duration {
    micros.map_or_else(suspended, Duration::from_micros)
}

fn read(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
