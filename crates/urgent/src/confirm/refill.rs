//! Gives a node that has had a disk fault its [confirmed copies](super::copies) back (P2).
//!
//! Nobody knows which those were. So it logs all of its teammates' lasting records that may be from before this boot.

use rille_store::Store;
use rille_types::Time;

use crate::Urgent;
use crate::feed::Held;

/// The most records that one sweep logs, so that poses do not wait for it.
const SWEEP_RECORDS: usize = 256;

impl Urgent {
    pub(crate) fn log_lost_copies(&mut self, now: Time, store: &mut Store) {
        if !self.copies.may_be_lost || store.is_guest() || !store.has_room_to_spare() {
            return;
        }
        let mut left = SWEEP_RECORDS;
        for index in 0..self.feeds.len() {
            let feed = &self.feeds[index];
            if !feed.is_lasting || feed.origin == self.me || feed.has_survived {
                continue;
            }
            let is_due = |part: &&Held| {
                !part.saved
                    && part.record_seq > 0
                    && part.born < self.born.0 as i64
                    && part.is_live(now)
                    && (feed.is_latest || part.seq < feed.frontier())
            };
            let due = Vec::from_iter(feed.parts.iter().filter(is_due).map(|part| part.seq).take(left));
            left -= due.len();
            // A stream's record is logged with those before it.
            let implied = if feed.is_latest { 0 } else { due.len().saturating_sub(1) };
            for &seq in &due[implied..] {
                self.log_asked(now, store, index, seq);
            }
        }
    }
}
