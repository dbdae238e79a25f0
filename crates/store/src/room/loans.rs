//! Lets a full node repair a neighbour's value, by lending the copy room that is kept for draining.
//!
//! Invariant: a loan leaves the room of poses and claims alone, and ends once no neighbour is taking the copy. A teammate
//! that then lacks the value is sent another.

use rille_log::RunNo;

use crate::deltas::join::Place;
use crate::{Store, table};

/// Small copies together take no more than this part of the room for moving in step, so that mission-critical writes go on.
const STEP_SHARE: u64 = 4;

impl Store {
    /// Whether a copy of this size can have a loan.
    pub(crate) fn may_lend(&self, bytes: u64) -> bool {
        let lent = self.room.lent;
        (lent == 0 || lent + bytes <= self.step_room() / STEP_SHARE)
            && self.log.room() > self.least_room() + bytes * 9 / 8
    }

    pub(crate) fn lend(&mut self, copy: Place) {
        table::save(&mut self.log, &key(copy.run, copy.start), &copy);
        self.room.lent += copy.end - copy.start;
    }

    /// Call it once the runs are loaded.
    pub(crate) fn load_loans(&mut self) {
        self.room.lent = self.count_lent();
    }

    pub(super) fn count_lent(&self) -> u64 {
        self.loans().iter().map(|copy| copy.end - copy.start).sum()
    }

    /// The copies that have one.
    pub fn loans(&self) -> Vec<Place> {
        let loans = table::load_tagged(&self.log, table::LOAN).map(|(_, place)| place);
        loans.filter(|copy: &Place| !self.is_left_out(copy.run)).collect()
    }

    /// Voids a copy, unless damage has taken it or has made it the only one.
    pub fn repay(&mut self, Place { run, start, end }: Place) {
        self.log.delete(&key(run, start));
        self.room.lent -= end - start;
        if self.get(run).is_some() {
            // No later value stands in for it, so whoever gets its void must not vouch for it.
            self.note_skipped(run, end);
            self.drop_copy(run, start..end);
        }
    }
}

fn key(no: RunNo, start: u64) -> Vec<u8> {
    table::key(table::LOAN, &[&no.to_be_bytes()[..], &start.to_be_bytes()].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{content, store_with_run};

    #[test]
    fn a_repaid_copy_lies_within_no_acknowledgement() {
        let (mut store, run) = store_with_run();
        store.append(run, &content(b"copy"));
        let (staged, end) = (store.take_staged(), store[run].end);
        store.settle(staged);
        store.lend(Place { run, start: 0, end });
        assert_eq!((store.own_ack(run).from, store.own_ack(run).to), (0, end));
        store.repay(Place { run, start: 0, end });
        assert_eq!(store.own_ack(run).from, end);
    }

    #[test]
    fn a_loan_takes_no_more_work_for_the_many_before_it() {
        let (mut store, run) = store_with_run();
        (0..2000).for_each(|copy| store.lend(Place { run, start: copy * 30, end: copy * 30 + 30 }));
        let (may_lend, work) = rille_log::work::measure(|| store.may_lend(30));
        assert!(may_lend && work < 10, "{work} units");
        let share = store.step_room() / STEP_SHARE;
        assert!(!store.may_lend(share - 30));
        store.loans().into_iter().skip(1).for_each(|copy| store.repay(copy));
        assert!(store.may_lend(share - 30));
    }
}
