//! What the team has given up of a run.

use std::ops::Range;

use rangemap::RangeSet;

use super::fields::{put_range, take_offset, take_range};
use crate::codec::{Put, Take};

/// How many holes are told exactly. This goes with every item about its run, so it must be short.
const TOLD_HOLES: usize = 3;

/// What the team has given up of a run, as far as one node knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct GivenUp {
    /// Bytes that have been given up, in order.
    pub holes: Vec<Range<u64>>,
    /// Where there may be more: a teammate had no room to tell, or this disk does not say why its voids are there.
    pub vague: Range<u64>,
    /// Where the first hole starts that was given up without asking the origin, because it is retired.
    pub forfeit: Option<u64>,
}

impl GivenUp {
    /// Whether the byte before `end` has been given up. `None` if this does not say.
    pub fn cuts(&self, end: u64) -> Option<bool> {
        let cuts = |bytes: &Range<u64>| bytes.start < end && end <= bytes.end;
        if self.holes.iter().any(cuts) { Some(true) } else { (!cuts(&self.vague)).then_some(false) }
    }

    /// Whether the team has given up anything.
    pub fn has_losses(&self) -> bool {
        !self.holes.is_empty() || !self.vague.is_empty() || self.forfeit.is_some()
    }

    /// Where its ranges start and end. The answer of [`cuts`](Self::cuts) changes nowhere else.
    pub fn edges(&self) -> impl Iterator<Item = u64> {
        self.holes.iter().chain([&self.vague]).flat_map(|bytes| [bytes.start, bytes.end])
    }

    /// Whether any byte before `end` was given up without asking the origin.
    pub fn is_forfeit(&self, end: u64) -> bool {
        self.forfeit.is_some_and(|start| start < end)
    }

    pub fn join(&self, other: &Self) -> Self {
        let holes: RangeSet<u64> = self.holes.iter().chain(&other.holes).cloned().collect();
        Self {
            holes: holes.into_iter().collect(),
            vague: span([&self.vague, &other.vague]),
            forfeit: self.forfeit.into_iter().chain(other.forfeit).min(),
        }
    }

    /// How many holes a frame gives.
    pub fn told_holes(&self) -> usize {
        self.holes.len().min(TOLD_HOLES)
    }

    /// Holes beyond the first few become vague.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (told, untold) = self.holes.split_at(self.told_holes());
        out.push(told.len() as u8);
        let mut after = 0;
        for hole in told {
            put_range(out, after, hole);
            after = hole.end;
        }
        put_range(out, 0, &span(untold.iter().chain([&self.vague])));
        out.put_varint(self.forfeit.map_or(0, |start| start + 1));
    }

    pub(super) fn decode(input: &mut Take) -> Option<Self> {
        let mut holes: Vec<Range<u64>> = Vec::new();
        for _ in 0..input.byte().filter(|count| usize::from(*count) <= TOLD_HOLES)? {
            holes.push(take_range(input, holes.last().map_or(0, |hole| hole.end))?);
        }
        let start = take_offset(input)?;
        let vague = span([&(start..start + take_offset(input)?)]);
        let forfeit = take_offset(input)?.checked_sub(1);
        Some(Self { holes, vague, forfeit })
    }
}

/// From the first byte of any of the ranges to the last.
fn span<'a>(ranges: impl IntoIterator<Item = &'a Range<u64>>) -> Range<u64> {
    let ranges = ranges.into_iter().filter(|range| !range.is_empty()).cloned();
    ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}
