//! Stops this node's bulk for a while, and sees to it that no cause, nor all together, stops it for good.
//!
//! Invariant: over any stretch, pauses count for at most [`LONGEST`] more than twice the time between them. When they have
//! reached that, bulk has a [`TURN`] in which nothing pauses it.
//!
//! Frames leave only at polls. So a pause lasts until a poll finds it over, or one that each poll renews would count for next to nothing.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

/// The longest single pause. Its cause is looked at again by then.
const STEP: Duration = ms(500);
/// A backlog of warnings that takes longer than this is late anyway, and one that never crosses must not stop claims.
const LONGEST: Duration = ms(2000);
/// Long enough for several of this node's slots.
const TURN: Duration = ms(1000);
/// A pause for a queue counts this many times less. Bulk that is sent into a jam mostly makes other records late: at the
/// full price, half as many more were on a faded channel.
const QUEUE_DISCOUNT: u32 = 5;

pub struct Pauses {
    until: Time,
    /// The same without those for a queue.
    way_until: Time,
    /// Since when pauses have followed each other without a gap.
    since: Time,
    /// How much of [`LONGEST`] will be used by then.
    used: Duration,
    /// The last poll that found no pause.
    free_at: Time,
}

impl Pauses {
    pub fn new(now: Time) -> Self {
        Self { until: now, way_until: now, since: now, used: Duration::ZERO, free_at: now }
    }

    pub fn check_invariants(&self) {
        assert!(self.used <= LONGEST, "bulk has paused for {:?}", self.used);
    }

    /// When the last pause ends.
    pub fn until(&self) -> Time {
        self.until
    }

    /// Until when even the [ration](super::ration) waits. A queue that lasts longer is not cured by waiting.
    pub fn strict_until(&self) -> Time {
        self.way_until.max(self.until.min(self.since + LONGEST))
    }

    /// Notes a poll, once it has renewed the pauses that it will.
    pub fn note_poll(&mut self, now: Time) {
        if now >= self.until {
            self.free_at = now;
        }
    }

    /// Pauses for `time` from now, as far as that is allowed.
    pub fn pause(&mut self, now: Time, time: Duration) {
        self.extend(now, time, 1);
        self.way_until = self.way_until.max(self.until.min(now + time));
    }

    /// The same, so that a queue in the radios can drain.
    pub fn drain(&mut self, now: Time, time: Duration) {
        self.extend(now, time, QUEUE_DISCOUNT);
    }

    fn extend(&mut self, now: Time, time: Duration, discount: u32) {
        if time.is_zero() || self.used == LONGEST && now < self.until + TURN {
            return;
        }
        if now > self.until {
            self.since = now;
        }
        let free = if self.used == LONGEST { TURN } else { self.free_at - self.until };
        self.used = self.used.saturating_sub(free.mul_f64(LONGEST.div_duration_f64(TURN)));
        let start = self.until.max(self.free_at).max(now - STEP);
        let price = ((now + time.min(STEP) - start) / discount).min(LONGEST - self.used);
        (self.until, self.used) = (start + price * discount, self.used + price);
    }

    /// Notes that there has been nobody to send to, so that the pauses so far have cost nothing.
    pub fn forgive(&mut self) {
        self.used = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_never_drains_leaves_bulk_a_turn() {
        let mut pauses = Pauses::new(Time::ZERO);
        let first_free = (0..20_000).find(|millis| {
            pauses.drain(Time::ZERO + ms(*millis), ms(100));
            pauses.until() <= Time::ZERO + ms(*millis)
        });
        assert_eq!(first_free, Some(10_000));
    }

    #[test]
    fn a_third_of_the_polls_find_no_pause_though_each_renews_it() {
        for (gap, length) in [(1, 20), (19, 20), (21, 20), (90, 20), (100, 500), (70, 3000)] {
            let mut pauses = Pauses::new(Time::ZERO);
            let is_free = |poll: &u64| {
                let now = Time::ZERO + ms(poll * gap);
                pauses.pause(now, ms(length));
                pauses.note_poll(now);
                pauses.check_invariants();
                now >= pauses.until()
            };
            let free = (0..3000).filter(is_free).count();
            assert!((950..1100).contains(&free), "{gap}, {length}: {free}");
        }
    }
}
