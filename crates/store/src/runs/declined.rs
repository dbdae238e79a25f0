//! What an observer has skipped to start at the present, and the records that are too large for a guest.
//!
//! Invariants:
//! - Declined bytes are a gap to every reader, whether or not they are held, until the node becomes a voter or member.
//! - No later record is lost with them. One may be a delta on a declined record, which the node then fetches after all, and
//!   keeps for as long as any base.

use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_wire::GivenUp;

use super::carry::kept_key;
use super::reader::{Reader, Step};
use crate::deltas::bases::MOST_WINDOW_BITS;
use crate::{Run, Store, table};

/// No delta ends more than this many bytes after its base.
const REACH_BYTES: u64 = 1 << MOST_WINDOW_BITS;
/// A base may be a delta itself. Fetching so many times its distance from the present gets a chain of 16 in three round trips.
const FETCH_FACTOR: u64 = 4;
/// How much a tick reads in search of such deltas. With the smallest records that is a tenth of a step's bound.
const SEARCH_BYTES: u64 = 32 << 10;

impl Run {
    /// The declined bytes that this node needs only for others.
    pub(crate) fn needless(&self) -> RangeSet<u64> {
        let mut needless = self.declined.clone();
        self.declined_bases.iter().for_each(|bytes| needless.remove(bytes.clone()));
        needless
    }
}

impl Store {
    /// Makes a gap of the `missing` bytes.
    pub fn decline(&mut self, no: RunNo, missing: Range<u64>) {
        let run = self.runs.get_mut(no);
        run.declined.extend(run.done.gaps(&missing));
        run.delivered = missing.end;
        self.save_declined(no);
        self.note_skipped(no, self[no].declined_end());
        self.learn_given_up(no, &GivenUp::default());
        self.stage(no, missing);
    }

    /// Needs again what is declined and not yet pruned, since a voter or member is owed that.
    pub(crate) fn take_back_declined(&mut self, no: RunNo) {
        let run = self.runs.get_mut(no);
        if run.declined_end() > run.pruned {
            run.declined.remove(run.pruned..u64::MAX);
            run.declined_bases.clear();
            self.save_declined(no);
        }
    }

    fn save_declined(&mut self, no: RunNo) {
        let lists = [&self[no].declined, &self[no].declined_bases].map(|set| Vec::from_iter(set.clone()));
        table::save(&mut self.log, &key(no), &lists);
    }

    pub(super) fn load_declined(&self, no: RunNo, run: &mut Run) {
        let lists: [Vec<Range<u64>>; 2] = table::load(&self.log, &key(no)).unwrap_or_default();
        [run.declined, run.declined_bases] = lists.map(RangeSet::from_iter);
        run.delivered = run.declined_end();
    }

    /// The end of what is declined of a run, or the first byte before that which this node needs for itself.
    pub(super) fn needless_end(&self, no: RunNo) -> u64 {
        let (run, needless) = (&self[no], self[no].needless());
        let next = |&end: &u64| {
            let skipped =
                [self.voids(no), &needless].into_iter().find_map(|ranges| Some(ranges.get(&end)?.end));
            skipped.or(Some(self.held_until(no, end)).filter(|held| *held > end))
        };
        std::iter::successors(Some(run.pruned), next).fold(0, u64::max).min(run.declined_end())
    }

    /// Keeps what is declined of `bytes`, on which a delta may build.
    pub(crate) fn keep_as_base(&mut self, no: RunNo, bytes: Range<u64>) {
        if self[no].declined.overlaps(&bytes) && self[no].needless().overlaps(&bytes) {
            self.runs.get_mut(no).declined_bases.insert(bytes);
            self.save_declined(no);
        }
    }

    /// Has a base fetched, if its byte at `lacking` is gone only because it was declined. Returns whether it is.
    /// A declined value would not fit.
    pub(crate) fn fetch_declined_base(&mut self, no: RunNo, lacking: u64) -> bool {
        let run = &self[no];
        let is_gone = lacking < run.pruned || self.voids(no).contains(&lacking);
        let Some(&Range { start, end }) = run.declined.get(&lacking).filter(|_| !is_gone) else {
            return false;
        };
        if !self.is_ordered(no) {
            return false;
        }
        let len = ((end - lacking) * FETCH_FACTOR).min(REACH_BYTES);
        let first = end.saturating_sub(len).max(start).max(run.span_at(lacking).start);
        self.keep_as_base(no, first.min(lacking)..end);
        true
    }

    /// Reads the records that closely follow declined bytes, which has their bases fetched while teammates still hold those.
    pub fn search_declined_bases(&mut self) {
        let runs = self.bulk_runs().filter(|(_, run)| !run.declined.is_empty()).map(|(no, _)| no);
        let mut left = SEARCH_BYTES;
        for no in runs.collect::<Vec<_>>() {
            let mut reader = Reader::default();
            while left > 0
                && let Some(start) = self.next_to_search(no)
                && let Step::Record { end, .. } | Step::Gap { end } = reader.next(self, no, start)
            {
                (self.runs.get_mut(no).bases_found, left) = (end, left.saturating_sub(end - start));
            }
        }
    }

    fn next_to_search(&self, no: RunNo) -> Option<u64> {
        let from = self[no].bases_found.max(self[no].pruned);
        let last = self[no].declined.iter().find(|bytes| from < bytes.end + REACH_BYTES)?;
        Some(from.max(last.end))
    }

    /// Where the first declined bytes start that a delta may yet need, once each run may be pruned up to its `limit`.
    pub(crate) fn declined_in_window(&self, no: RunNo, limit: &impl Fn(&Self, RunNo) -> u64) -> Option<u64> {
        let is_passed = |end| self.is_window_passed(no, &(end..end), self.window_bits(), limit);
        self[no]
            .declined
            .iter()
            .find(|bytes| bytes.end > self[no].pruned && !is_passed(bytes.end))
            .map(|bytes| bytes.start)
    }
}

fn key(no: RunNo) -> Vec<u8> {
    [kept_key(no), vec![2]].concat()
}
