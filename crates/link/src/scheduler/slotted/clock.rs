//! The slot clock, which neighbours keep alike without a leader and without the wall clock.
//!
//! It starts at zero at each boot. A node adds a frame's time in flight to the clock in that frame, and jumps forward
//! if the sum is ahead of its own. Delay can only make a frame look older, so this filters jitter.

use std::time::Duration;

use rille_types::Time;
use rille_wire::CLOCK_TICK_MICROS;

use crate::scheduler::latency::Latency;

pub struct SlotClock {
    /// The slot clock less this node's own.
    offset: i64,
}

impl SlotClock {
    pub fn new(now: Time) -> Self {
        Self { offset: -(now.0 as i64) }
    }

    pub fn read(&self, now: Time) -> i64 {
        now.0 as i64 + self.offset
    }

    /// When the clock will show `micros`.
    pub fn local(&self, micros: i64) -> Time {
        Time((micros - self.offset).max(0) as u64)
    }

    /// How far a sender's clock is ahead at least, if its frame showed `theirs` and its bytes took `bytes_time`.
    pub fn lead(&self, arrived: Time, theirs: i64, bytes_time: Duration, latency: &Latency) -> i64 {
        let flight = bytes_time.as_micros() as i64 + latency.least_micros() - CLOCK_TICK_MICROS;
        theirs + flight - self.read(arrived)
    }

    pub fn advance(&mut self, lead: i64) {
        self.offset += lead.max(0);
    }
}
