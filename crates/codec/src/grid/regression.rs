//! Predicts a cell from its neighbours, with weights that a running least-squares fit keeps up to date.

pub const INPUTS: usize = 12;
/// Weights are in these parts of one, and stay within ±8.
const UNIT_BITS: u32 = 12;
const MOST_WEIGHT: i64 = 8 << UNIT_BITS;
/// A sample is scaled so that the error expected of it is this. Rough ground then counts no more than smooth.
const SCALED_ERROR: i64 = 16;
const MOST_INPUT: i64 = 2047;
/// The first weights count as much as 24 samples whose inputs are as large as their errors.
const STIFFNESS: i64 = 24 * SCALED_ERROR * SCALED_ERROR;
/// The sums are halved after so many samples. With [`MOST_INPUT`], that also keeps them in 31 bits.
const HALF_LIFE: u32 = 240;
/// A fit that has had so many samples takes only some of the rest.
const ALL_TAKEN: u32 = 128;
const THEN_EVERY: u32 = 3;

pub struct Regression {
    first: [i64; INPUTS],
    weights: [i64; INPUTS],
    /// The sums of the inputs' products, and in the last row those with the value.
    sums: [[i32; INPUTS]; INPUTS + 1],
    offered: u32,
    samples: u32,
}

impl Regression {
    /// The first weights are in 64ths.
    pub fn new(weights: [i64; INPUTS]) -> Self {
        let first = weights.map(|weight| weight << (UNIT_BITS - 6));
        Self { first, weights: first, sums: [[0; INPUTS]; INPUTS + 1], offered: 0, samples: 0 }
    }

    /// Inputs have at most 40 bits.
    #[inline]
    pub fn predict(&self, inputs: &[i64; INPUTS]) -> i64 {
        inputs.iter().zip(&self.weights).map(|(input, weight)| input * weight).sum::<i64>() >> UNIT_BITS
    }

    pub fn learn(&mut self, inputs: &[i64; INPUTS], value: i64, expected_error: i64) {
        self.offered += 1;
        if self.offered > ALL_TAKEN && !self.offered.is_multiple_of(THEN_EVERY) {
            return;
        }
        let largest = inputs.iter().fold(value.abs(), |largest, input| largest.max(input.abs()));
        let factor = (1 << 46) / (expected_error * MOST_INPUT / SCALED_ERROR).max(largest).max(1);
        let scaled = |input: i64| ((input * factor * MOST_INPUT + (1 << 45)) >> 46) as i16;
        let inputs = inputs.map(scaled);
        for (row, other) in self.sums.iter_mut().zip(inputs.into_iter().chain([scaled(value)])) {
            row.iter_mut().zip(inputs).for_each(|(sum, input)| {
                *sum = sum.wrapping_add(i32::from(input) * i32::from(other));
            });
        }
        self.samples += 1;
        if self.samples.is_multiple_of(if self.samples < 64 { 4 } else { 16 }) {
            self.solve();
        }
        if self.samples.is_multiple_of(HALF_LIFE) {
            self.sums.as_flattened_mut().iter_mut().for_each(|sum| *sum /= 2);
        }
    }

    /// Two sweeps of Gauss and Seidel's method.
    fn solve(&mut self) {
        for input in (0..INPUTS).chain(0..INPUTS) {
            let row = &self.sums[input];
            let fitted: i64 =
                row.iter().zip(&self.weights).map(|(sum, weight)| i64::from(*sum) * weight).sum();
            let pull = (self.first[input] - self.weights[input]) * STIFFNESS;
            let slope = (i64::from(self.sums[INPUTS][input]) << UNIT_BITS) - fitted + pull;
            let step = slope / (i64::from(row[input]) + STIFFNESS);
            self.weights[input] = (self.weights[input] + step).clamp(-MOST_WEIGHT, MOST_WEIGHT);
        }
    }
}
