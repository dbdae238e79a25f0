//! Lets a full node repair a neighbour's value, by lending the copy room that is kept for draining.
//!
//! Invariant: a loan leaves the room of poses and claims alone, and ends once no neighbour is taking the copy. A teammate
//! that then lacks the value is sent another.

use rille_log::RunNo;

use crate::store::deltas::join::Place;
use crate::store::{Store, table};

/// Small copies together take no more than this part of the room for moving in step, so that mission-critical writes go on.
const STEP_SHARE: u64 = 4;

impl Store {
    /// Whether a copy of this size can have a loan.
    pub(in crate::store) fn may_lend(&self, bytes: u64) -> bool {
        let lent: u64 = self.loans().iter().map(|copy| copy.end - copy.start).sum();
        (lent == 0 || lent + bytes <= self.step_room() / STEP_SHARE)
            && self.log.room() > self.least_room() + bytes * 9 / 8
    }

    pub(in crate::store) fn lend(&mut self, copy: Place) {
        table::save(&mut self.log, &key(copy.run, copy.start), &copy);
    }

    /// The copies that have one.
    pub fn loans(&self) -> Vec<Place> {
        let loans = table::tagged(&self.log, table::LOAN).map(|(_, entry)| table::decode(entry));
        loans.filter(|copy: &Place| !self.is_left_out(copy.run)).collect()
    }

    /// Voids a copy, unless damage has taken it or has made it the only one.
    pub fn repay(&mut self, Place { run, start, end }: Place) {
        self.log.delete(&key(run, start));
        if self.get(run).is_some() {
            self.drop_copy(run, start..end);
        }
    }
}

fn key(no: RunNo, start: u64) -> Vec<u8> {
    table::key(table::LOAN, &[&no.to_be_bytes()[..], &start.to_be_bytes()].concat())
}
