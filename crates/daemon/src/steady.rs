//! A clock that runs through suspend and keeps its pace while the time is being corrected.
//!
//! Linux has no such clock. `CLOCK_BOOTTIME` is slewed with the wall clock, under chrony by as much as a twelfth, and
//! teammates allow for a thousandth when they work out a record's age. `CLOCK_MONOTONIC_RAW` is never slewed, but stops
//! in suspend. So this adds to it the time spent suspended, by which `CLOCK_BOOTTIME` leads `CLOCK_MONOTONIC`.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

static HOST: Steady = Steady::new();
/// The kernel slews `CLOCK_BOOTTIME` by at most a tenth and a thousandth, which is less than one part in this many.
const SLEW_DIVISOR: u32 = 9;

/// One instant, in microseconds.
#[derive(Clone, Copy)]
pub struct Reading {
    pub steady: u64,
    /// On `CLOCK_BOOTTIME`, by which timers and clients go.
    pub boot_time: u64,
    /// How much of that was spent in suspend.
    pub suspended: u64,
}

impl Reading {
    pub fn now() -> Self {
        HOST.read(|id| {
            let time = clock_gettime(id);
            time.tv_sec * 1_000_000_000 + time.tv_nsec
        })
    }

    /// What `CLOCK_BOOTTIME` reads at `steady`, unless it is slewed meanwhile.
    pub fn boot_time_at(self, steady: u64) -> u64 {
        self.boot_time.saturating_add(steady).saturating_sub(self.steady)
    }

    /// The least that it reads at `steady`, however it is slewed meanwhile.
    pub fn least_boot_time_at(self, steady: u64) -> u64 {
        self.boot_time_at(steady) - steady.saturating_sub(self.steady) / u64::from(SLEW_DIVISOR)
    }

    /// The most time that can have passed since it read `boot_time`.
    pub fn most_time_since(self, boot_time: u64) -> Duration {
        let counted = Duration::from_micros(self.boot_time.saturating_sub(boot_time));
        counted + counted / (SLEW_DIVISOR - 1)
    }
}

/// How often the host has been suspended. Linux tells since version 5.4.
pub fn count_suspends() -> Option<u32> {
    std::fs::read_to_string("/sys/power/suspend_stats/success").ok()?.trim().parse().ok()
}

struct Steady {
    suspended_nanos: AtomicI64,
}

impl Steady {
    const fn new() -> Self {
        Self { suspended_nanos: AtomicI64::new(i64::MIN) }
    }

    fn read(&self, mut nanos_on: impl FnMut(ClockId) -> i64) -> Reading {
        // In this order a delay between the reads can only make the lead too small, so the largest is the truest.
        let boot_time = nanos_on(ClockId::Boottime);
        let lead = boot_time - nanos_on(ClockId::Monotonic);
        let suspended = self.suspended_nanos.fetch_max(lead, Ordering::Relaxed).max(lead);
        let steady = nanos_on(ClockId::MonotonicRaw) + suspended;
        Reading {
            steady: steady as u64 / 1000,
            boot_time: boot_time as u64 / 1000,
            suspended: suspended.max(0) as u64 / 1000,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a host that has run, been slewed and been suspended for these milliseconds, with a delay after the first read.
    fn read(clock: &Steady, [run, slewed, suspended, delay]: [i64; 4]) -> Reading {
        clock.read(|id| match id {
            ClockId::Boottime => (run + slewed + suspended) * 1_000_000,
            ClockId::Monotonic => (run + slewed + delay) * 1_000_000,
            _ => (run + delay) * 1_000_000,
        })
    }

    #[test]
    fn it_counts_suspend_but_neither_slew_nor_a_delay_between_reads() {
        let clock = Steady::new();
        let hosts =
            [[1000, 0, 0, 0], [13_000, 1000, 0, 0], [14_000, 1000, 60_000, 0], [15_000, 900, 60_000, 7]];
        assert_eq!(hosts.map(|host| read(&clock, host).steady / 1000), [1000, 13_000, 74_000, 75_007]);
    }

    #[test]
    fn a_deadline_is_as_far_away_on_a_clock_that_has_been_slewed() {
        let now = read(&Steady::new(), [13_000, 1000, 0, 0]);
        assert_eq!(now.boot_time_at(now.steady + 2_000_000), now.boot_time + 2_000_000);
        assert_eq!(now.boot_time_at(now.steady - 5), now.boot_time - 5);
    }

    #[test]
    fn the_slowest_slew_neither_puts_off_a_deadline_nor_shortens_an_age() {
        let clock = Steady::new();
        let (before, after) = (read(&clock, [1000, 0, 0, 0]), read(&clock, [11_000, -1010, 0, 0]));
        assert!(
            (after.boot_time - 200_000..=after.boot_time).contains(&before.least_boot_time_at(after.steady))
        );
        assert!((10_000..10_200).contains(&after.most_time_since(before.boot_time).as_millis()));
    }
}
