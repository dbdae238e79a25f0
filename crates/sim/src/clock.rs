//! A node's own two clocks, as functions of true time.

use rille_scenario::NodeSpec;
use rille_types::Time;

/// The true Unix time at time 0: the start of 2027.
pub const EPOCH_MS: u64 = 1_798_761_600_000;

/// Both clocks drift alike, as they share a crystal, and both run through a pause.
pub struct Clock {
    drift: f64,
    /// The wall clock's reading at time 0, as it would be with the steps so far.
    wall_zero_ms: i64,
    /// The true time at which the monotonic clock last started.
    started: Time,
    /// Its reading then.
    first_reading: Time,
    /// Changes whenever it starts again.
    pub name: u64,
    /// A planted bug: the "monotonic" clock is stepped with the wall clock.
    pub follows_wall: bool,
}

impl Clock {
    pub fn new(spec: &NodeSpec) -> Self {
        Self {
            drift: spec.drift_ppm / 1e6,
            wall_zero_ms: EPOCH_MS as i64 + spec.clock_offset_ms,
            started: Time::ZERO,
            first_reading: Time::ZERO,
            name: 0,
            follows_wall: false,
        }
    }

    /// Starts the monotonic clock again, at `reading`.
    pub fn restart(&mut self, now: Time, reading: Time) {
        (self.started, self.first_reading, self.name) = (now, reading, self.name + 1);
    }

    /// The same clock, if its monotonic one shows `reading` at time 0.
    pub fn showing(self, reading: Time) -> Self {
        Self { first_reading: reading, ..self }
    }

    pub fn step_wall(&mut self, now: Time, by_ms: i64) {
        self.wall_zero_ms += by_ms;
        if self.follows_wall {
            self.restart(now, Time(self.monotonic(now).0.saturating_add_signed(by_ms * 1000)));
        }
    }

    pub fn monotonic(&self, now: Time) -> Time {
        Time(self.first_reading.0 + self.drifted(now.0 - self.started.0))
    }

    /// Stops at 1970.
    pub fn wall_ms(&self, now: Time) -> u64 {
        (self.drifted(now.0) / 1000).saturating_add_signed(self.wall_zero_ms)
    }

    /// The first true time at which the monotonic clock shows `reading`, to within a microsecond after.
    pub fn when(&self, reading: Time) -> Time {
        if reading.0 > u64::MAX / 4 {
            return Time::NEVER;
        }
        let wanted = reading.0.saturating_sub(self.first_reading.0);
        let mut elapsed = (wanted as f64 / (1.0 + self.drift)) as u64;
        while self.drifted(elapsed) < wanted {
            elapsed += 1;
        }
        Time(self.started.0 + elapsed)
    }

    fn drifted(&self, micros: u64) -> u64 {
        micros.saturating_add_signed((micros as f64 * self.drift) as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_met_neither_early_nor_late() {
        for drift_ppm in [-100_000.0, -45.0, 0.0, 30.0, 100_000.0] {
            let mut clock = Clock::new(&NodeSpec {
                disk_budget: None,
                sleep: None,
                clock_offset_ms: 0,
                drift_ppm,
                cursor: false,
                batch_every: None,
            });
            clock.restart(Time(5_000_000), Time(700));
            for reading in (0..2000).map(|step| Time(700 + step * step * 7919)) {
                let shown = clock.monotonic(clock.when(reading));
                assert!(
                    (reading.0..=reading.0 + 2).contains(&shown.0),
                    "{drift_ppm} ppm: {reading:?}, {shown:?}"
                );
            }
        }
    }
}
