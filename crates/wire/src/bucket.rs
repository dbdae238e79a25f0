//! A token bucket.

use std::time::Duration;

use rille_types::Time;

#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    per_second: f64,
    burst: f64,
    level: f64,
    updated: Time,
}

impl Bucket {
    /// Starts full.
    pub fn new(per_second: f64, burst: f64, now: Time) -> Self {
        Self { per_second, burst, level: burst, updated: now }
    }

    /// Takes `amount`, even into debt. Returns whether there was enough.
    pub fn spend(&mut self, now: Time, amount: f64) -> bool {
        self.level =
            (self.level + (now - self.updated).as_secs_f64() * self.per_second).min(self.burst) - amount;
        self.updated = now;
        self.level >= 0.0
    }

    /// When the debt, if any, is paid.
    pub fn solvent_at(&self) -> Time {
        self.updated + Duration::from_secs_f64((-self.level).max(0.0) / self.per_second)
    }
}
