//! Keeps the mixes of which this node lacked more than one lane.
//!
//! When one of the two arrives, as it must anyway, the mix gives the other for nothing. The cache is only a shortcut:
//! whatever falls out of it, or is lost with the power, is still missing in the summaries and is sent again.
//!
//! Invariant: it has at most [`MOST_MIXES`], and each has bytes that may yet be of use.

use std::collections::VecDeque;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::NodeId;

/// About 200 KB at the largest MTU.
const MOST_MIXES: usize = 128;
/// What one bit of a sketch stands for.
const CELL_BYTES: u64 = 4096;

/// A segment whose label has been resolved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Term {
    /// `None` if the label means nothing here.
    pub run: Option<RunNo>,
    pub range: Range<u64>,
    /// Where in the body it starts.
    pub at: usize,
}

impl Term {
    /// Where some of its bytes lie in the body.
    pub fn place_of(&self, range: &Range<u64>) -> Range<usize> {
        let start = self.at + (range.start - self.range.start) as usize;
        start..start + (range.end - range.start) as usize
    }

    /// Its bytes that lie within `place`, if any.
    pub fn within(&self, place: &Range<usize>) -> Option<Range<u64>> {
        let mine = self.place_of(&self.range);
        let offset = |at: usize| self.range.start + (at - self.at) as u64;
        let (start, end) = (mine.start.max(place.start), mine.end.min(place.end));
        (start < end).then(|| offset(start)..offset(end))
    }
}

/// The run and range of each term whose label is known here.
pub fn resolved(terms: &[Term]) -> impl Iterator<Item = (RunNo, &Range<u64>)> {
    terms.iter().filter_map(|term| Some((term.run?, &term.range)))
}

pub struct PendingMix {
    pub from: NodeId,
    pub terms: Vec<Term>,
    pub body: Vec<u8>,
    /// How many of its bytes have yet to be of use.
    pub blocked: usize,
}

/// Each mix has the [`sketch`] of its terms beside it, so that a search passes over most without fetching them.
#[derive(Default)]
pub struct MixCache(VecDeque<(u64, PendingMix)>);

/// Bits of which two ranges of a run have one in common if they overlap, and seldom otherwise.
fn sketch(no: RunNo, range: &Range<u64>) -> u64 {
    let cells = (range.start / CELL_BYTES..=range.end / CELL_BYTES).take(64);
    cells.fold(0u64, |bits, cell| bits | 1 << (cell % 64)).rotate_left(no.wrapping_mul(23))
}

impl MixCache {
    /// Mixes enter at the back and never change, so only the newest is looked at.
    pub fn check_invariants(&self) {
        assert!(self.0.len() <= MOST_MIXES, "{} mixes are kept", self.0.len());
        if let Some((_, PendingMix { body, blocked, .. })) = self.0.back() {
            assert!((1..=body.len()).contains(blocked), "{blocked} of {} bytes wait", body.len());
        }
    }

    /// Adds a mix. Returns the oldest, if that has to make room.
    pub fn put(&mut self, mix: PendingMix) -> Option<PendingMix> {
        let bits = resolved(&mix.terms).fold(0, |bits, (no, range)| bits | sketch(no, range));
        self.0.push_back((bits, mix));
        (self.0.len() > MOST_MIXES).then(|| self.0.pop_front()).flatten().map(|(_, oldest)| oldest)
    }

    /// Takes out the mixes that have any of `range` in them.
    pub fn take(&mut self, no: RunNo, range: &Range<u64>) -> Vec<PendingMix> {
        let overlaps = |term: &Term| {
            term.run == Some(no) && term.range.start < range.end && range.start < term.range.end
        };
        let (wanted, mut taken) = (sketch(no, range), Vec::new());
        let has_any = |(bits, mix): &(u64, PendingMix)| bits & wanted != 0 && mix.terms.iter().any(overlaps);
        while let Some(index) = self.0.iter().position(has_any) {
            taken.extend(self.0.remove(index).map(|(_, mix)| mix));
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mix(start: u64) -> PendingMix {
        let terms = [1, 2].map(|no| Term { run: Some(no), range: start..start + 10, at: 0 }).into();
        PendingMix { from: NodeId(0), terms, body: vec![0; 10], blocked: 10 }
    }

    #[test]
    fn new_bytes_take_out_the_mixes_that_have_any_of_them_and_the_oldest_makes_room() {
        let mut mix_cache = MixCache::default();
        let dropped: Vec<_> = (0..=MOST_MIXES as u64).filter_map(|n| mix_cache.put(mix(n * 10))).collect();
        let starts =
            |mixes: &[PendingMix]| mixes.iter().map(|mix| mix.terms[0].range.start).collect::<Vec<_>>();
        assert_eq!(starts(&dropped), [0]);
        assert_eq!(starts(&mix_cache.take(2, &(19..30))), [10, 20]);
        assert!(mix_cache.take(1, &(19..30)).is_empty() && mix_cache.take(3, &(30..40)).is_empty());
    }
}
