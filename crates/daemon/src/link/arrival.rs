//! Says when a datagram reached the host, on the node's clock.
//!
//! The kernel stamps each datagram with `CLOCK_REALTIME`, which may be stepped or slewed while the datagram waits.
//!
//! Invariant: an arrival is never put earlier than it was, because teammates bound the age of records by it. Where the
//! wall clock has moved against the node's, the later of the two readings is taken.

use rille_types::Time;

use crate::clock::Instant;

pub struct Arrivals {
    /// Every datagram that waits has come since.
    emptied: Instant,
}

impl Arrivals {
    /// For a socket that is about to be opened.
    pub fn new(now: Instant) -> Self {
        Self { emptied: now }
    }

    /// Notes that the socket was empty at some time after `before`.
    pub fn emptied(&mut self, before: Instant) {
        self.emptied = before;
    }

    /// When a datagram arrived that the kernel stamped with `unix_micros`, and that was read before `now`.
    pub fn of(&self, unix_micros: i64, now: Instant) -> Time {
        let by = |reading: Instant| reading.time.0.saturating_add_signed(unix_micros - reading.unix_micros);
        Time(by(self.emptied).max(by(now)).max(self.emptied.time.0).min(now.time.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIX: i64 = 1_800_000_000_000_000;

    /// The socket was empty at 1 s, a datagram came at 2 s, and it is read at 5 s. The wall clock is stepped by
    /// `before` microseconds before it comes, and by `after` while it waits.
    fn arrival(before: i64, after: i64) -> u64 {
        let at = |micros: i64, step| Instant { time: Time(micros as u64), unix_micros: UNIX + micros + step };
        Arrivals::new(at(1_000_000, 0)).of(UNIX + 2_000_000 + before, at(5_000_000, before + after)).0
    }

    #[test]
    fn the_time_in_the_queue_is_taken_off() {
        assert_eq!(arrival(0, 0), 2_000_000);
    }

    #[test]
    fn a_step_of_the_wall_clock_never_makes_an_arrival_earlier_nor_puts_it_in_the_future() {
        for step in [1, 700, 500_000, 3_600_000_000].into_iter().flat_map(|step| [step, -step]) {
            for arrival in [arrival(step, 0), arrival(0, step)] {
                assert!((2_000_000..=5_000_000).contains(&arrival), "{step}: {arrival}");
            }
        }
    }
}
