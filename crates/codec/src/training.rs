//! What `examples/train.rs` needs to fit a prior.

use crate::grid::model::QUESTIONS;
pub use crate::grid::model::{ODDS_UNIT, Sample, WEIGHT_UNIT, WEIGHTS};
pub use crate::grid::questions::PRIOR_BYTES;
use crate::grid::range::Channel;
use crate::grid::{self, Shape};

/// How many of the prior's first entries are weights.
pub const ALL_WEIGHTS: usize = QUESTIONS * WEIGHTS;

struct Observer<F>(F);

impl<F: FnMut(Sample)> Channel for Observer<F> {
    const KNOWS: bool = true;

    fn bit(&mut self, bit: bool, _: u32) -> bool {
        bit
    }

    fn digit(&mut self, value: u32, _: u32) -> u32 {
        value
    }

    fn observe(&mut self, sample: Sample) {
        self.0(sample)
    }
}

/// Shows each modelled decision that coding `bytes` takes. None depends on the present prior.
pub fn observe(bytes: &[u8], base: Option<&[u8]>, is_measured: bool, observer: impl FnMut(Sample)) {
    if let Some(&shape) = Shape::guess(bytes, true).first() {
        grid::code(&mut Observer(observer), Shape { is_measured, ..shape }, &mut bytes.to_vec(), base);
    }
}
