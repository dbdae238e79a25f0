//! A binary range coder.
//!
//! The grid's code is written once, against [`Channel`], and serves both ends. That is what keeps them in step.

use super::model::Sample;

/// Chances are in 65,536ths, and never 0 or certain.
pub const CERTAIN: u32 = 1 << 16;
/// The range is kept above this, so that every chance gets a part of it.
const LEAST_RANGE: u32 = 1 << 24;

/// One end of a coded stream. An encoder returns what it is given. A decoder ignores that, and returns what it reads.
pub trait Channel {
    /// Whether what it is given is true.
    const KNOWS: bool;

    /// `chance` is that of `true`.
    fn bit(&mut self, bit: bool, chance: u32) -> bool;

    /// One of `count` equally likely values, of which there are at most [`CERTAIN`].
    fn digit(&mut self, value: u32, count: u32) -> u32;

    /// Shows what a modelled decision was based on.
    fn observe(&mut self, _: Sample) {}

    /// One of the equally likely values from 0 to `last`. A damaged stream gives one of those too.
    fn uniform(&mut self, value: u64, last: u64) -> u64 {
        if last < u64::from(CERTAIN) {
            return if last == 0 { 0 } else { self.digit(value as u32, last as u32 + 1).into() };
        }
        let low_bits = last.ilog2() - 15;
        let high = u64::from(self.digit((value >> low_bits) as u32, (last >> low_bits) as u32 + 1));
        let mask = (1 << low_bits) - 1;
        (high << low_bits | self.uniform(value & mask, mask)).min(last)
    }

    /// A number that is likelier to be small: Elias's gamma code of its successor, which must exist.
    fn number(&mut self, value: u64) -> u64 {
        let (wanted, mut bits) = (value.wrapping_add(1).max(1).ilog2(), 0);
        while bits < 63 && self.bit(bits < wanted, CERTAIN * 3 / 4) {
            bits += 1;
        }
        let least = (1 << bits) - 1;
        least + self.uniform(value.wrapping_sub(least), least)
    }
}

pub struct Encoder {
    bytes: Vec<u8>,
    /// Where the stream starts in `bytes`.
    start: usize,
    low: u32,
    range: u32,
}

impl Encoder {
    /// Starts a stream behind `bytes`.
    pub fn after(bytes: Vec<u8>) -> Self {
        Self { start: bytes.len(), bytes, low: 0, range: u32::MAX }
    }

    #[inline]
    fn narrow(&mut self, skipped: u32, range: u32) {
        let carries;
        (self.low, carries) = self.low.overflowing_add(skipped);
        if carries {
            for byte in self.bytes[self.start..].iter_mut().rev() {
                *byte = byte.wrapping_add(1);
                if *byte != 0 {
                    break;
                }
            }
        }
        self.range = range;
        while self.range < LEAST_RANGE {
            self.bytes.push((self.low >> 24) as u8);
            (self.low, self.range) = (self.low << 8, self.range << 8);
        }
    }

    /// Ends on the shortest number in the range. A decoder supplies the zeros after it.
    pub fn finish(mut self) -> Vec<u8> {
        let to_zero = self.low.wrapping_neg();
        self.narrow(if to_zero < self.range { to_zero } else { to_zero % LEAST_RANGE }, 1);
        while self.bytes.len() > self.start && self.bytes.pop_if(|byte| *byte == 0).is_some() {}
        self.bytes
    }
}

#[inline]
fn share(range: u32, chance: u32) -> u32 {
    ((u64::from(range) * u64::from(chance)) >> 16) as u32
}

impl Channel for Encoder {
    const KNOWS: bool = true;

    #[inline]
    fn bit(&mut self, bit: bool, chance: u32) -> bool {
        let part = share(self.range, chance);
        if bit {
            self.narrow(0, part)
        } else {
            self.narrow(part, self.range - part)
        }
        bit
    }

    fn digit(&mut self, value: u32, count: u32) -> u32 {
        let part = self.range / count;
        self.narrow(part * value, part);
        value
    }
}

pub struct Decoder<'a> {
    bytes: std::slice::Iter<'a, u8>,
    /// How far the stream's number lies above the range's start.
    offset: u32,
    range: u32,
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let mut decoder = Self { bytes: bytes.iter(), offset: 0, range: u32::MAX };
        (0..4).for_each(|_| decoder.pull());
        decoder
    }

    /// Whether the whole stream has been read, as it has after its last decision.
    pub fn is_at_end(&self) -> bool {
        self.bytes.as_slice().is_empty()
    }

    fn pull(&mut self) {
        self.offset = self.offset << 8 | u32::from(self.bytes.next().copied().unwrap_or(0));
    }

    #[inline]
    fn narrow(&mut self, skipped: u32, range: u32) {
        (self.offset, self.range) = (self.offset - skipped, range);
        while self.range < LEAST_RANGE {
            self.pull();
            self.range <<= 8;
        }
    }
}

impl Channel for Decoder<'_> {
    const KNOWS: bool = false;

    #[inline]
    fn bit(&mut self, _: bool, chance: u32) -> bool {
        let part = share(self.range, chance);
        let bit = self.offset < part;
        if bit {
            self.narrow(0, part)
        } else {
            self.narrow(part, self.range - part)
        }
        bit
    }

    fn digit(&mut self, _: u32, count: u32) -> u32 {
        let part = self.range / count;
        let value = (self.offset / part).min(count - 1);
        self.narrow(part * value, part);
        value
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn what_is_encoded_is_decoded() {
        fn play<C: Channel>(channel: &mut C, seed: u64) {
            let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
            for _ in 0..seed % 50 {
                let (chance, last) =
                    (random.random_range(1..CERTAIN), u64::MAX >> random.random_range(0..64));
                let (bit, value) = (random.random(), random.random_range(0..=last));
                let given = if C::KNOWS { value } else { 0 };
                assert_eq!(channel.bit(bit && C::KNOWS, chance), bit);
                assert_eq!(channel.uniform(given, last), value);
                assert_eq!(channel.number(given / 2), value / 2);
            }
        }
        for seed in 0..3000 {
            let mut encoder = Encoder::after(vec![0]);
            play(&mut encoder, seed);
            play(&mut Decoder::new(&encoder.finish()[1..]), seed);
        }
    }
}
