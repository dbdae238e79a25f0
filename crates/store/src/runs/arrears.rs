//! What a voter or member has pruned or skipped as a guest, and a keeper still lacks: its *arrears*.
//!
//! A keeper passes only bytes that every keeper has had, so its acknowledgement may go on covering them. A guest has no such duty.
//!
//! Invariant: a node confirms no record while it lacks bytes of its arrears, in that record or before it in the stream (P2).

use rille_log::RunNo;

use super::carry::kept_key;
use crate::{Store, table};

impl Store {
    pub(super) fn load_arrears(&mut self, no: RunNo) {
        self.runs.arrears.extend(table::load(&self.log, &key(no)).map(|end: u64| (no, end)));
    }

    /// Notes how far this node, which has become a voter or member, has passed a teammate's run.
    pub(crate) fn note_arrears(&mut self, no: RunNo) {
        if let Some(passed) = self.passed_bytes(no).last().filter(|_| self[no].name.origin != self.me) {
            table::save(&mut self.log, &key(no), &passed.end);
            self.runs.arrears.insert(no, passed.end);
        }
    }

    /// Ends a run's arrears once every keeper has passed them, or its origin has `pruned` them, which shows the same.
    pub fn clear_arrears(&mut self, no: RunNo, pruned: u64) {
        if self.runs.arrears.get(&no).is_some_and(|end| *end <= self.acked_by_all(no).max(pruned)) {
            self.runs.arrears.remove(&no);
            self.log.delete(&key(no));
        }
    }

    /// Whether a run has any, also if they have been fetched again. A node that is a guest once more vouches for nothing anyway.
    pub fn has_arrears(&self, no: RunNo) -> bool {
        self.runs.arrears.contains_key(&no) && !self.is_guest()
    }

    /// Whether this node lacks bytes of its arrears before `end`.
    pub(super) fn is_in_arrears(&self, no: RunNo, end: u64) -> bool {
        let lacks = |(no, end): (RunNo, u64)| {
            self.has_arrears(no)
                && !self.unheld(no, self.acked_by_all(no)..end.min(self.runs.arrears[&no])).is_empty()
        };
        !self.runs.arrears.is_empty() && std::iter::once((no, end)).chain(self.ancestors(no)).any(lacks)
    }
}

fn key(no: RunNo) -> Vec<u8> {
    [kept_key(no), vec![3]].concat()
}
