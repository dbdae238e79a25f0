//! What a node has pruned or skipped, and carries for a new or emptied teammate that has recalled it.
//!
//! Invariant: such bytes count as needed only towards teammates. To this node's readers they stay a gap, and they stay settled.

use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;

use crate::{Run, Store};

impl Run {
    /// Whether the first byte that it needs is a recalled one.
    pub fn is_fetching_recalled(&self) -> bool {
        self.prefix() < self.pruned.max(self.durable())
    }
}

impl Store {
    /// Whether any pruned or skipped byte of a run is held or needed.
    pub fn has_recalled(&self, no: RunNo) -> bool {
        self[no].recalled_from.is_some()
            || self.has_records(no) && self.passed_bytes(no).iter().any(|bytes| self.held(no).overlaps(bytes))
    }

    /// Of those bytes, drops the ones before `kept`, and needs the ones from `needed` on.
    pub fn set_recalled(&mut self, no: RunNo, kept: u64, needed: u64) {
        let (passed, had_any) = (self.passed_bytes(no), self.has_recalled(no));
        self.runs.get_mut(no).recalled_from = passed.last().filter(|last| needed < last.end).map(|_| needed);
        match self[no].recalled_from {
            Some(_) => self.runs.recalled.insert(no),
            None => self.runs.recalled.remove(&no),
        };
        passed.into_iter().for_each(|bytes| self.log.discard(no, bytes.start..bytes.end.min(kept)));
        if had_any || self.has_recalled(no) {
            self.recount(no);
        }
    }

    /// Whether this node is fetching recalled bytes that precede a run in its stream.
    pub(super) fn is_fetching_before(&self, no: RunNo) -> bool {
        let lacks = |(run, len): (RunNo, u64)| self[run].is_fetching_recalled() && self[run].prefix() < len;
        !self.runs.recalled.is_empty() && self.ancestors(no).any(lacks)
    }

    /// The bytes of a run that are needed for a teammate, unless they are held.
    pub(crate) fn recalled(&self, no: RunNo) -> RangeSet<u64> {
        self.recalled_after(no, self[no].delivered)
    }

    /// The same for a carrier that wants nothing before `first`.
    pub(crate) fn recalled_after(&self, no: RunNo, first: u64) -> RangeSet<u64> {
        let run = &self[no];
        let Some(start) = run.recalled_from else { return RangeSet::new() };
        self.recallable(no, start.max(first)..run.pruned.max(run.durable()))
    }

    /// The pruned and skipped bytes in `range` that the team has not given up.
    fn recallable(&self, no: RunNo, range: Range<u64>) -> RangeSet<u64> {
        let pruned = 0..self[no].pruned;
        let unlost = self.voids(no).gaps(&pruned).chain(self.skipped_as_pruned(no));
        let within = |bytes: Range<u64>| bytes.start.max(range.start)..bytes.end.min(range.end);
        unlost.map(within).filter(|bytes| !bytes.is_empty()).collect()
    }

    /// Those of them that the disk does not have again. This node acknowledges them, and is no copy.
    pub fn unheld(&self, no: RunNo, range: Range<u64>) -> RangeSet<u64> {
        let recallable = self.recallable(no, range);
        let missing = recallable.iter().flat_map(|bytes| self.held(no).gaps(bytes));
        let unsynced =
            self.runs.unsynced.get(&no).into_iter().flat_map(|bytes| bytes.intersection(&recallable));
        missing.chain(unsynced).collect()
    }

    /// Whether recalled bytes wait for a commit.
    pub(crate) fn has_unsynced(&self, no: RunNo) -> bool {
        self.runs.unsynced.get(&no).is_some_and(|bytes| !bytes.is_empty())
    }

    pub(super) fn note_fetched(&mut self, no: RunNo, bytes: Range<u64>) {
        if self[no].recalled_from.is_some() && !bytes.is_empty() {
            self.runs.unsynced.entry(no).or_default().insert(bytes);
        }
    }

    pub(super) fn settle_fetched(&mut self, no: RunNo, bytes: &Range<u64>) {
        if let Some(unsynced) = self.runs.unsynced.get_mut(&no).filter(|_| !bytes.is_empty()) {
            unsynced.remove(bytes.clone());
        }
    }

    pub(super) fn passed_bytes(&self, no: RunNo) -> RangeSet<u64> {
        let mut passed = self.skipped_as_pruned(no);
        passed.extend(Some(0..self[no].pruned).filter(|pruned| !pruned.is_empty()));
        passed
    }
}
