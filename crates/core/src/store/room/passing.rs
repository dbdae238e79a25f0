//! Keeps bytes flowing through a carrier that is full of what absent or slow recipients lack.
//!
//! It keeps most of that for them, and asks for no more of it. The rest of its room follows the recipients in reach: it
//! drops what they have just acknowledged, and takes what comes next. The keepers still have all that it drops.

use rille_log::RunNo;

use crate::store::Store;

impl Store {
    /// If a carrier is short of room, frees some and returns the offset before which it wants no more of a run.
    pub(in crate::store) fn pass_on(&mut self, no: RunNo) -> Option<u64> {
        if !self.has_guests() || !self.is_tight(0) {
            return None;
        }
        // An origin that has all of its run is no reason to drop any.
        let in_reach = self.targets(no) - self.out_of_reach();
        let place_of = |nodes| Some(self.acked_by(no, nodes)).filter(|acked| *acked < u64::MAX);
        let slowest = place_of(in_reach)?;
        let keepers = place_of(in_reach & self.keepers(no)).unwrap_or(slowest);
        // This much is kept ready for an observer that lags, and then the keepers have their turn.
        let ready = slowest..keepers.min(slowest + self.step_window());
        let is_void = |bytes| self.voids(no).gaps(&bytes).next().is_none();
        let passed =
            if ready.is_empty() || self.held(no).gaps(&ready).all(is_void) { keepers } else { slowest };
        if !self.has_room_to_spare() {
            let stride = self.step_room();
            self.let_go(no, slowest.saturating_sub(stride)..slowest);
            self.let_go(no, passed.saturating_sub(stride).max(ready.end)..passed);
        }
        Some(passed)
    }

    /// Whether this node carries a run for no recipient that it could pass more on to.
    pub(super) fn is_dead_end(&self, no: RunNo) -> bool {
        self.has_guests()
            && self.is_carried(no)
            && self.acked_by(no, self.targets(no) - self.out_of_reach()) == u64::MAX
    }
}
