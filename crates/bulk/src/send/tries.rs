//! Notices bytes that are sent to a listener again and again in vain.
//!
//! A mix that counts on bytes which the listener does not hold cannot be decoded, and the same mix would be chosen each
//! time. The listener usually says so (`dropped`). This keeps its stream moving if that is not heard.

use std::ops::Range;

/// More than loss usually explains.
const MOST_TRIES: u8 = 4;

/// How often this node has sent one listener the first byte that it needs of one run.
#[derive(Clone, Copy, Default)]
pub struct Tries {
    offset: u64,
    count: u8,
}

impl Tries {
    /// Notes that `range` was sent to a listener whose first hole is at `prefix`.
    pub fn note(&mut self, prefix: u64, range: &Range<u64>) {
        if range.contains(&prefix) {
            *self = Self { offset: prefix, count: self.at(prefix).saturating_add(1) };
        }
    }

    /// Whether `range` had better go to that listener unmixed.
    pub fn are_vain(&self, prefix: u64, range: &Range<u64>) -> bool {
        range.contains(&prefix) && self.at(prefix) >= MOST_TRIES
    }

    fn at(&self, offset: u64) -> u8 {
        if offset == self.offset { self.count } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_first_hole_that_outlasts_several_tries_goes_unmixed() {
        let mut tries = Tries::default();
        for _ in 0..MOST_TRIES {
            assert!(!tries.are_vain(32, &(32..96)));
            tries.note(32, &(32..96));
            tries.note(32, &(200..300));
        }
        assert!(tries.are_vain(32, &(32..96)));
        assert!(!tries.are_vain(32, &(200..300)) && !tries.are_vain(64, &(32..96)));
    }
}
