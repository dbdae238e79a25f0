//! What a cell's bytes mean.
//!
//! A cell has an *ordinal*, which counts through all its bit patterns in the order of their values. Its *level* is its
//! value in fixed point, so that floats are predicted with integers, across zero and across powers of two.

/// The bits of a level below an integer's last, and those of the largest float's level.
const FRACTION_BITS: u32 = 4;
const FLOAT_BITS: i64 = 36;
/// Infinities, NaNs and floats beyond the largest all have this level.
const MOST_LEVEL: i64 = 1 << (FLOAT_BITS + 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Unsigned,
    Signed,
    Float,
}

/// A little-endian number of 1, 2, 4 or 8 bytes. Floats have 4 or 8, and integers at most 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Number {
    pub bytes: usize,
    pub kind: Kind,
}

impl Number {
    pub const BYTE: Self = Self { bytes: 1, kind: Kind::Unsigned };
    pub const ALL: [Self; 8] = [
        Self::BYTE,
        Self { bytes: 1, kind: Kind::Signed },
        Self { bytes: 2, kind: Kind::Unsigned },
        Self { bytes: 2, kind: Kind::Signed },
        Self { bytes: 4, kind: Kind::Unsigned },
        Self { bytes: 4, kind: Kind::Signed },
        Self { bytes: 4, kind: Kind::Float },
        Self { bytes: 8, kind: Kind::Float },
    ];

    fn spare_bits(self) -> u32 {
        64 - 8 * self.bytes as u32
    }

    /// The least and the greatest ordinal.
    pub fn bounds(self) -> (i64, i64) {
        match self.kind {
            Kind::Unsigned => (0, (u64::MAX >> self.spare_bits()) as i64),
            _ => (i64::MIN >> self.spare_bits(), i64::MAX >> self.spare_bits()),
        }
    }

    /// The ordinal of a bit pattern. The low bytes of an ordinal give the pattern back in the same way.
    #[inline]
    pub fn ordinal(self, bits: u64) -> i64 {
        let signed = (bits << self.spare_bits()) as i64 >> self.spare_bits();
        match self.kind {
            Kind::Unsigned => bits as i64,
            Kind::Signed => signed,
            Kind::Float => signed ^ (signed >> 63 & i64::MAX >> self.spare_bits()),
        }
    }

    /// The ordinals of the first cell, and of every `step`th after it.
    pub fn read(self, bytes: &[u8], step: usize) -> Vec<i64> {
        fn cells<const N: usize>(number: Number, bytes: &[u8], step: usize) -> Vec<i64> {
            let widen = |cell: &[u8; N]| std::array::from_fn(|place| cell.get(place).copied().unwrap_or(0));
            bytes
                .as_chunks()
                .0
                .iter()
                .step_by(step)
                .map(|cell| number.ordinal(u64::from_le_bytes(widen(cell))))
                .collect()
        }
        match self.bytes {
            1 => cells::<1>(self, bytes, step),
            2 => cells::<2>(self, bytes, step),
            4 => cells::<4>(self, bytes, step),
            _ => cells::<8>(self, bytes, step),
        }
    }

    /// The inverse of [`read`](Self::read).
    pub fn write(self, ordinals: &[i64], bytes: &mut [u8], step: usize) {
        fn cells<const N: usize>(number: Number, ordinals: &[i64], bytes: &mut [u8], step: usize) {
            for (cell, ordinal) in bytes.as_chunks_mut::<N>().0.iter_mut().step_by(step).zip(ordinals) {
                cell.copy_from_slice(&number.ordinal(*ordinal as u64).to_le_bytes()[..N]);
            }
        }
        match self.bytes {
            1 => cells::<1>(self, ordinals, bytes, step),
            2 => cells::<2>(self, ordinals, bytes, step),
            4 => cells::<4>(self, ordinals, bytes, step),
            _ => cells::<8>(self, ordinals, bytes, step),
        }
    }

    /// The bits of a float below its exponent.
    pub fn mantissa_bits(self) -> i64 {
        if self.bytes == 4 { 23 } else { 52 }
    }

    /// A float's exponent as it is stored.
    pub fn exponent(self, ordinal: i64) -> i64 {
        (ordinal ^ ordinal >> 63) >> self.mantissa_bits()
    }

    /// That of infinities and NaNs.
    pub fn last_exponent(self) -> i64 {
        self.exponent(self.bounds().1)
    }
}

/// Turns ordinals into levels, which keeps their order.
#[derive(Clone, Copy)]
pub struct Scale {
    pub number: Number,
    /// The exponent of the largest float that has a level of its own. At least 1.
    pub exponent: i64,
}

impl Scale {
    #[inline]
    pub fn level(self, ordinal: i64) -> i64 {
        if self.number.kind != Kind::Float {
            return ordinal << FRACTION_BITS;
        }
        let (sign, mantissa_bits) = (ordinal >> 63, self.number.mantissa_bits());
        let exponent = self.number.exponent(ordinal).max(1);
        let mantissa = (ordinal ^ sign) - ((exponent - 1) << mantissa_bits);
        sign ^ match exponent > self.exponent {
            true => MOST_LEVEL,
            false => shifted(mantissa, FLOAT_BITS - mantissa_bits + exponent - self.exponent),
        }
    }

    /// The least ordinal whose level is at least `level`. It may lie beyond the number's bounds.
    #[inline]
    pub fn first_at(self, level: i64) -> i128 {
        if self.number.kind != Kind::Float {
            return (-(-level >> FRACTION_BITS)).into();
        }
        let (size, mantissa_bits) = (level.abs(), self.number.mantissa_bits());
        let ordinal = match size {
            0 => 0,
            _ if size > MOST_LEVEL => 1 << 63,
            _ => {
                let exponent = (self.exponent + i64::from(size.ilog2()) - FLOAT_BITS).max(1);
                let mantissa = -shifted(-size, mantissa_bits - FLOAT_BITS + self.exponent - exponent);
                i128::from(mantissa) + i128::from((exponent - 1) << mantissa_bits)
            }
        };
        if level < 0 { -ordinal } else { ordinal }
    }

    /// The binary logarithm of the distance between the levels of adjacent ordinals, near `level`.
    #[inline]
    pub fn step_bits(self, level: i64) -> u32 {
        match self.number.kind {
            Kind::Float => (level.unsigned_abs() >> self.number.mantissa_bits()).max(1).ilog2(),
            _ => FRACTION_BITS,
        }
    }
}

/// Times a power of two, rounded down.
#[inline]
fn shifted(value: i64, left: i64) -> i64 {
    if left >= 0 { value << left } else { value >> (-left).min(63) }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn an_ordinal_lies_among_those_of_its_level() {
        let mut random = rand_pcg::Pcg64::seed_from_u64(1);
        for number in Number::ALL.repeat(20_000) {
            let (least, greatest) = number.bounds();
            let ordinal =
                random.random_range(least..=greatest) >> random.random_range(0..20u32).saturating_sub(9);
            let near = number.exponent(ordinal) + random.random_range(-2..50);
            let scale = Scale { number, exponent: near.min(number.last_exponent()).max(1) };
            let level = scale.level(ordinal);
            let alike = scale.first_at(level)..scale.first_at(level + 1);
            assert!(alike.contains(&ordinal.into()), "{number:?} {ordinal:#x} {}", scale.exponent);
            let mut bytes = vec![0; number.bytes];
            number.write(&[ordinal], &mut bytes, 1);
            assert_eq!(number.read(&bytes, 1), [ordinal]);
        }
    }
}
