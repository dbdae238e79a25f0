//! Fits a prior for the grid coder to generated tiles, by logistic regression:
//! `cargo run --release -p rille-codec --example train -- FILE`
//!
//! Stored records need the prior that they were coded with. So a new prior is a new format, beside the old one.

use rand::{Rng, SeedableRng};
use rille_codec::training::{self, ALL_WEIGHTS, ODDS_UNIT, PRIOR_BYTES, Sample, WEIGHT_UNIT, WEIGHTS};
use rille_content::{Content, Source};

const TILES: u64 = 6_000;
/// AdaGrad's steps, and what its sums start from, which keeps rare features near zero.
const FEATURE_RATE: f32 = 0.2;
const WEIGHT_RATE: f32 = 0.05;
const FIRST_SUM: f32 = 1.0;

/// Each entry of the prior, and the sum of its squared gradients.
struct Fit(Vec<(f32, f32)>);

impl Fit {
    fn learn(&mut self, Sample { features, counters, bit }: Sample) {
        let inputs = || {
            let counters = counters.iter().map(|(entry, odds)| (*entry, *odds as f32 / 256.0, WEIGHT_RATE));
            features.iter().map(|entry| (*entry, 1.0, FEATURE_RATE)).chain(counters)
        };
        let odds: f32 = inputs().map(|(entry, input, _)| self.0[entry].0 * input).sum();
        let error = f32::from(bit) - 1.0 / (1.0 + (-odds).exp());
        for (entry, input, rate) in inputs() {
            let ((value, sum), gradient) = (&mut self.0[entry], error * input);
            *sum += gradient * gradient;
            *value += rate * gradient / sum.sqrt();
        }
    }

    fn prior(&self) -> Vec<u8> {
        let byte = |(entry, (value, _)): (usize, &(f32, f32))| match entry {
            ALL_WEIGHTS.. => (value * ODDS_UNIT as f32).round() as i8 as u8,
            _ if entry % WEIGHTS == WEIGHTS - 1 => WEIGHT_UNIT as u8,
            _ => (value * WEIGHT_UNIT as f32).round() as i8 as u8,
        };
        self.0.iter().enumerate().map(byte).collect()
    }
}

fn main() -> std::io::Result<()> {
    let path = std::env::args().nth(1).expect("the file to write");
    let (mut fit, mut random) = (Fit(vec![(0.0, FIRST_SUM); PRIOR_BYTES]), rand_pcg::Pcg64::seed_from_u64(1));
    // Each has its cell's bytes, and whether it is measured. The slow kinds give many samples a tile.
    let kinds = [
        (Content::Occupancy, 1, false, 8),
        (Content::ThreeState, 1, false, 8),
        (Content::LogOdds, 4, false, 1),
        (Content::Height, 2, true, 4),
        (Content::HeightF32, 4, true, 1),
        (Content::Terrain, 4, true, 1),
    ];
    let kinds: Vec<_> = kinds.iter().flat_map(|kind| std::iter::repeat_n(kind, kind.3)).collect();
    for seed in 0..TILES {
        let &(content, cell, is_measured, _) = kinds[random.random_range(0..kinds.len())];
        let side: usize = random.random_range(40..100);
        let mut source = Source::new(content, side * side * cell, seed);
        let mut version =
            |most: u32| (0..random.random_range(1..=most)).map(|_| source.next_version()).last();
        let mut base = version(30).expect("a version");
        training::observe(&base, None, is_measured, |sample| fit.learn(sample));
        for most in [1, 2, 6] {
            let bytes = version(most).expect("a version");
            training::observe(&bytes, Some(&base), is_measured, |sample| fit.learn(sample));
            base = bytes;
        }
    }
    std::fs::write(path, fit.prior())
}
