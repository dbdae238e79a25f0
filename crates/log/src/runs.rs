//! Which bytes of each run are held, and which are void.

use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashMap;

use crate::format::Entry;
use crate::store::Search;
use crate::{RunNo, intersect};

static NOTHING: RangeSet<u64> = RangeSet::new();

#[derive(Default)]
struct Run {
    held: RangeSet<u64>,
    voids: RangeSet<u64>,
    /// No byte from here on has been discarded, other than by a void.
    discarded_below: u64,
    /// Since the last checkpoint.
    changed: bool,
}

#[derive(Default)]
pub struct Runs {
    runs: FxHashMap<RunNo, Run>,
}

impl Runs {
    pub fn numbers(&self) -> Vec<RunNo> {
        let mut numbers: Vec<_> = self.runs.keys().copied().collect();
        numbers.sort_unstable();
        numbers
    }

    pub fn held(&self, run: RunNo) -> &RangeSet<u64> {
        self.runs.get(&run).map_or(&NOTHING, |run| &run.held)
    }

    pub fn voids(&self, run: RunNo) -> &RangeSet<u64> {
        self.runs.get(&run).map_or(&NOTHING, |run| &run.voids)
    }

    /// The held parts of a range that is not empty.
    pub fn held_within(&self, run: RunNo, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.held(run).overlapping(range).map(|held| intersect(held, range))
    }

    fn change(&mut self, run: RunNo) -> &mut Run {
        let run = self.runs.entry(run).or_default();
        run.changed = true;
        run
    }

    pub fn hold(&mut self, run: RunNo, range: Range<u64>) {
        self.change(run).held.insert(range);
    }

    /// Returns the parts that were held.
    pub fn discard(&mut self, run: RunNo, range: Range<u64>) -> Vec<Range<u64>> {
        let parts: Vec<_> = self.held_within(run, &range).collect();
        if !parts.is_empty() {
            self.change(run).held.remove(range);
        }
        parts
    }

    /// Notes that segments may hold a dead copy of bytes that can be inserted again.
    pub fn note_dead_copy(&mut self, run: RunNo, range: &Range<u64>) {
        let run = self.change(run);
        run.discarded_below = run.discarded_below.max(range.end);
    }

    /// The order in which to search the segments for held bytes.
    pub fn search_order(&self, run: RunNo, range: &Range<u64>) -> Search {
        if self.may_have_dead_copy(run, range) {
            Search::NewestFirst { down_to: 0 }
        } else {
            Search::OldestFirst
        }
    }

    pub fn may_have_dead_copy(&self, run: RunNo, range: &Range<u64>) -> bool {
        self.runs.get(&run).is_none_or(|run| range.start < run.discarded_below || run.voids.overlaps(range))
    }

    pub fn void(&mut self, run: RunNo, range: Range<u64>) {
        self.change(run).voids.insert(range);
    }

    /// Takes a run from the checkpoint.
    pub fn restore(&mut self, run: RunNo, held: RangeSet<u64>, voids: RangeSet<u64>, discarded_below: u64) {
        self.runs.insert(run, Run { held, voids, discarded_below, changed: false });
    }

    /// Encodes the runs that changed since the last call, or all.
    pub fn checkpoint(&mut self, everything: bool, out: &mut Vec<u8>) {
        for (&run, Run { held, voids, discarded_below, changed }) in &mut self.runs {
            if std::mem::take(changed) || everything {
                let (held, voids) = ((&*held).into(), (&*voids).into());
                Entry::Run { run, held, voids, discarded_below: *discarded_below }.encode(out);
            }
        }
    }
}
