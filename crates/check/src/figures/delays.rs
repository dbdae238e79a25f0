//! A histogram of delays.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{add_each, packed};

/// The finest step.
const TICK_US: u64 = 100;
/// Up to this many ticks, each has its own bucket. From there, each power of ten has `DECADE` buckets.
const EXACT: u64 = 1000;
const DECADE: u64 = 900;

/// Delays rounded up to 0.1 ms and to three digits, so a percentile is at most 1% too high. The largest is exact.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delays {
    #[serde(with = "packed")]
    buckets: Vec<u64>,
    max_ticks: u64,
    /// What never arrived, and so counts as infinite.
    never: u64,
}

impl Delays {
    pub fn add(&mut self, delay: Duration) {
        let ticks = (delay.as_micros() as u64).div_ceil(TICK_US);
        self.max_ticks = self.max_ticks.max(ticks);
        let (mut digits, mut decades) = (ticks, 0);
        while digits >= EXACT {
            (digits, decades) = (digits.div_ceil(10), decades + 1);
        }
        let bucket = (digits + decades * DECADE) as usize;
        if bucket >= self.buckets.len() {
            self.buckets.resize(bucket + 1, 0);
        }
        self.buckets[bucket] += 1;
    }

    pub fn add_never(&mut self, count: u64) {
        self.never += count;
    }

    pub fn count(&self) -> u64 {
        self.buckets.iter().sum::<u64>() + self.never
    }

    pub fn merge(&mut self, other: &Self) {
        add_each(&mut self.buckets, &other.buckets);
        self.max_ticks = self.max_ticks.max(other.max_ticks);
        self.never += other.never;
    }

    /// Each delay that occurred, in milliseconds, with the number that took at most so long.
    pub fn cumulative(&self) -> impl Iterator<Item = (f64, u64)> {
        let used = (0u64..).zip(&self.buckets).filter(|(_, count)| **count > 0);
        used.scan(0, |sum, (bucket, count)| {
            *sum += count;
            let decades = bucket.saturating_sub(EXACT - DECADE) / DECADE;
            let ticks = (bucket - decades * DECADE).saturating_mul(10u64.saturating_pow(decades as u32));
            Some(((ticks.min(self.max_ticks) * TICK_US) as f64 / 1e3, *sum))
        })
    }

    /// The delay in milliseconds that `per_mille` of all do not exceed. `None` if it is infinite or there are none.
    pub fn percentile(&self, per_mille: u64) -> Option<f64> {
        let rank = (self.count() * per_mille).div_ceil(1000);
        self.cumulative().find(|&(_, count)| count >= rank).map(|(millis, _)| millis)
    }
}
