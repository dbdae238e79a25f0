//! What a node has pruned, and carries again for a new or emptied teammate that has recalled it.
//!
//! Invariant: such bytes count as needed only towards teammates. To this node's readers they stay pruned, and none is ever voided.

use rille_log::RunNo;

use crate::store::Store;

impl Store {
    /// Whether any pruned byte of a run is held or needed.
    pub fn has_recalled(&self, no: RunNo) -> bool {
        let pruned = self[no].pruned;
        self[no].prefix() < pruned
            || self.has_records(no) && self.held(no).first().is_some_and(|held| held.start < pruned)
    }

    /// Of the pruned bytes, drops those before `kept`, and needs those from `needed` on.
    pub fn set_recalled(&mut self, no: RunNo, kept: u64, needed: u64) {
        let run = self.runs.get_mut(no);
        let (unwanted, needed) = (0..kept.min(run.pruned), Some(needed).filter(|start| *start < run.pruned));
        let has_moved = std::mem::replace(&mut run.recalled_from, needed) != needed;
        let has_unwanted = !unwanted.is_empty() && self.held(no).overlaps(&unwanted);
        if has_unwanted {
            self.log.discard(no, unwanted);
        }
        if has_moved || has_unwanted {
            self.recount(no);
        }
    }
}
