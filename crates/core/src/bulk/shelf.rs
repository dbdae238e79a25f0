//! Keeps the mixes of which this node lacked more than one lane.
//!
//! When one of the two arrives, as it must anyway, the mix gives the other for nothing. The shelf is only a shortcut:
//! whatever falls off it, or is lost with the power, is still missing in the summaries and is sent again.

use std::collections::VecDeque;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::NodeId;

/// About 200 KB at the largest MTU.
const MOST_MIXES: usize = 128;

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

pub struct Shelved {
    pub from: NodeId,
    pub terms: Vec<Term>,
    pub body: Vec<u8>,
    /// How many of its bytes have yet to be of use.
    pub blocked: usize,
}

#[derive(Default)]
pub struct Shelf(VecDeque<Shelved>);

impl Shelf {
    /// Adds a mix. Returns the oldest, if that has to make room.
    pub fn put(&mut self, mix: Shelved) -> Option<Shelved> {
        self.0.push_back(mix);
        (self.0.len() > MOST_MIXES).then(|| self.0.pop_front()).flatten()
    }

    /// Takes out the mixes that have any of `range` in them.
    pub fn take(&mut self, no: RunNo, range: &Range<u64>) -> Vec<Shelved> {
        let overlaps = |term: &Term| {
            term.run == Some(no) && term.range.start < range.end && range.start < term.range.end
        };
        let mut taken = Vec::new();
        while let Some(index) = self.0.iter().position(|mix| mix.terms.iter().any(overlaps)) {
            taken.extend(self.0.remove(index));
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mix(start: u64) -> Shelved {
        let terms = [1, 2].map(|no| Term { run: Some(no), range: start..start + 10, at: 0 }).into();
        Shelved { from: NodeId(0), terms, body: vec![0; 10], blocked: 10 }
    }

    #[test]
    fn new_bytes_take_out_the_mixes_that_have_any_of_them_and_the_oldest_makes_room() {
        let mut shelf = Shelf::default();
        let dropped: Vec<_> = (0..=MOST_MIXES as u64).filter_map(|n| shelf.put(mix(n * 10))).collect();
        let starts = |mixes: &[Shelved]| mixes.iter().map(|mix| mix.terms[0].range.start).collect::<Vec<_>>();
        assert_eq!(starts(&dropped), [0]);
        assert_eq!(starts(&shelf.take(2, &(19..30))), [10, 20]);
        assert!(shelf.take(1, &(19..30)).is_empty() && shelf.take(3, &(30..40)).is_empty());
    }
}
