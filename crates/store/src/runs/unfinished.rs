//! Writes that take several commits, and are still whole or absent after a crash (P1).
//!
//! Their early bytes go to the log alone. The run does not count them as done, so nothing reads, sends or acknowledges
//! them, and a table entry in the same commit marks them. The commit with the last bytes removes all of a write's marks
//! at once. Opening discards whatever is still marked.
//!
//! Marks and their removal are [repeated](Log::repeat), and the last commit is long, so no one block holds every copy.

use std::ops::Range;

use rille_log::{Log, RunNo};

use super::written;
use crate::{Store, StoreEvent, table};

fn key(no: RunNo) -> Vec<u8> {
    table::key(table::UNFINISHED, &no.to_be_bytes())
}

/// Drops the writes that a crash cut short.
///
/// Damage may have taken a later state of a mark, so all that the write can have reached goes, except what a finished
/// write has put there since. A mark of a version up to 0.4.0 does not say how far that is, and its removal was written
/// only once: after damage it may be that of a saved write, so its bytes stay.
pub(crate) fn discard(log: &mut Log) {
    let mark = |(key, _): (&[u8], _)| {
        Some((
            RunNo::from_be_bytes(key.try_into().ok()?),
            table::load_extended::<Range<u64>, Option<u64>>(log, &table::key(table::UNFINISHED, key))?,
        ))
    };
    for (no, (range, limit)) in table::tagged(log, table::UNFINISHED).filter_map(mark).collect::<Vec<_>>() {
        log.delete(&key(no));
        if let Some(limit) = limit.or((!log.may_be_outdated(&key(no))).then_some(range.end)) {
            log.discard(no, range.start.max(written::end(log, no).unwrap_or(0))..limit);
        }
    }
}

impl Store {
    /// The bytes of a run that wait for [`finish`](Self::finish). They belong to one write.
    pub(crate) fn unfinished(&self, no: RunNo) -> Option<Range<u64>> {
        table::load(&self.log, &key(no))
    }

    /// Stores the next bytes of an own write, which count only once it is finished.
    pub fn put_unfinished(&mut self, no: RunNo, offset: u64, bytes: &[u8]) {
        let start = self.unfinished(no).map_or(offset, |earlier| earlier.start);
        self.log.insert(no, offset, bytes);
        let mark = (start..offset + bytes.len() as u64, Some(self[no].end));
        table::save(&mut self.log, &key(no), &mark);
        self.log.repeat(&key(no));
    }

    /// Makes a run's unfinished bytes count from the next commit on.
    pub fn finish(&mut self, no: RunNo) {
        let Some(range) = self.unfinished(no) else { return };
        self.log.delete(&key(no));
        self.log.repeat(&key(no));
        // Compaction may have found some of them damaged. Those are a hole like any other.
        let held: Vec<_> = self.log.held(no).overlapping(&range).cloned().collect();
        for part in held {
            self.stage(no, part.start.max(range.start)..part.end.min(range.end));
        }
        if !self.holds(no, &range) {
            self.events.insert(StoreEvent::Damaged(no));
        }
    }
}
