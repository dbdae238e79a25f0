//! Independent streams of random numbers, so that a change to one part of a scenario leaves the rest alone.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::Scenario;

impl Scenario {
    /// The stream that the seed gives for one purpose and number.
    pub fn rng(&self, purpose: &str, number: u64) -> Pcg64Mcg {
        let words = purpose.bytes().map(u64::from).chain([number]);
        words.fold(Pcg64Mcg::seed_from_u64(self.seed), |mut rng, word| {
            Pcg64Mcg::seed_from_u64(rng.random::<u64>() ^ word)
        })
    }
}

/// A gap between the events of a Poisson process.
pub(crate) fn exponential(rng: &mut impl Rng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}

/// Draws from `0..count`, where `k` has the weight `(k + 1)^-skew`.
pub(crate) struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub(crate) fn new(count: usize, skew: f64) -> Self {
        let cumulative = (1..=count).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-skew);
            Some(*sum)
        });
        Self { cumulative: cumulative.collect() }
    }

    pub(crate) fn draw(&self, rng: &mut impl Rng) -> usize {
        let last = self.cumulative.len() - 1;
        let point = rng.random::<f64>() * self.cumulative[last];
        self.cumulative.partition_point(|&sum| sum <= point).min(last)
    }
}
