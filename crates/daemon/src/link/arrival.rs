//! Says when a datagram reached the host, on the node's clock.
//!
//! The kernel stamps each datagram with `CLOCK_REALTIME`, which may be stepped or slewed while the datagram waits. Two
//! readings of that clock cannot show this, because corrections between them may cancel out.
//!
//! Invariant: an arrival is never put earlier than it was, because teammates bound the age of records by it. So a stamp
//! counts only if the clock has not been stepped since, and only for the wait that the fastest slew would leave.

use std::io;
use std::os::fd::OwnedFd;

use rille_types::Time;
use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use crate::clock::Instant;

/// The wall clock gains at most one part in this many of what it counts. adjtimex(2) lets its tick be a tenth too long,
/// and this leaves as much again for the kernel's own corrections.
const SLEW_DIVISOR: i64 = 5;

/// Learns from the kernel of each step of the wall clock, by a timer that a step cancels (timerfd_create(2)).
pub struct Steps(OwnedFd);

impl Steps {
    pub fn watch() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Realtime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        let never = Timespec { tv_sec: i64::MAX, tv_nsec: 0 };
        let flags = TimerfdTimerFlags::ABSTIME | TimerfdTimerFlags::CANCEL_ON_SET;
        timerfd_settime(&timer, flags, &Itimerspec { it_interval: Timespec::default(), it_value: never })?;
        Ok(Self(timer))
    }

    /// Whether there has been one since the last call.
    pub fn take(&self) -> bool {
        rustix::io::read(&self.0, &mut [0; 8]) != Err(Errno::AGAIN)
    }
}

pub struct Arrivals {
    /// Every datagram that waits has come since.
    emptied: Instant,
    /// Whether the wall clock may have been stepped since then.
    is_stepped: bool,
}

impl Arrivals {
    /// For a socket that was empty at some time after `before`, or is about to be opened.
    pub fn since(before: Instant) -> Self {
        Self { emptied: before, is_stepped: false }
    }

    /// When a datagram arrived that the kernel stamped with `unix_micros`, and that was read before `now`.
    /// `is_stepped` is what [`Steps::take`] says after `now`.
    pub fn of(&mut self, unix_micros: i64, now: Instant, is_stepped: bool) -> Time {
        self.is_stepped |= is_stepped;
        let waited = if self.is_stepped { 0 } else { (now.unix_micros - unix_micros).max(0) };
        let by_now = now.time.0.saturating_sub((waited - waited / SLEW_DIVISOR) as u64);
        // This covers the moment between a step and the kernel's news of it.
        let by_emptied = self.emptied.time.0.saturating_add_signed(unix_micros - self.emptied.unix_micros);
        Time(by_now.max(by_emptied).max(self.emptied.time.0).min(now.time.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIX: i64 = 1_800_000_000_000_000;

    fn at(micros: i64, gained: i64) -> Instant {
        Instant { time: Time(micros as u64), unix_micros: UNIX + micros + gained }
    }

    /// The socket was empty at 1 s, a datagram came at 4 s, and it is read at 5 s. The wall clock gains `before`
    /// microseconds before it comes, and `after` while it waits.
    fn arrival(before: i64, after: i64, is_stepped: bool) -> u64 {
        let (stamp, now) = (at(4_000_000, before).unix_micros, at(5_000_000, before + after));
        Arrivals::since(at(1_000_000, 0)).of(stamp, now, is_stepped).0
    }

    #[test]
    fn most_of_the_time_in_the_queue_is_taken_off() {
        assert_eq!(arrival(0, 0, false), 4_200_000);
    }

    #[test]
    fn no_correction_of_the_wall_clock_makes_an_arrival_earlier_or_puts_it_in_the_future() {
        let both_ways = |amounts: [i64; 4]| amounts.into_iter().flat_map(|amount| [amount, -amount]);
        for step in both_ways([1, 700, 500_000, 3_600_000_000]) {
            let untold = [arrival(step, 0, false), arrival(0, step, false)];
            for arrival in untold.into_iter().chain([arrival(step, -step, true), arrival(step, step, true)]) {
                assert!((4_000_000..=5_000_000).contains(&arrival), "a step of {step}: {arrival}");
            }
        }
        for slew in both_ways([1, 500, 83_333, 225_000]) {
            let arrival = arrival(-slew, slew, false);
            assert!((4_000_000..=5_000_000).contains(&arrival), "slews of {slew}: {arrival}");
        }
    }

    #[test]
    fn a_step_voids_the_stamps_of_all_datagrams_that_were_waiting() {
        let mut arrivals = Arrivals::since(at(1_000_000, 0));
        for is_stepped in [true, false] {
            assert_eq!(arrivals.of(UNIX + 2_000_000, at(5_000_000, 0), is_stepped), Time(5_000_000));
        }
    }
}
