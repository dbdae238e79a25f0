//! Follows reads that failed without damage, so that whoever needed them comes again.

use std::collections::BTreeSet;
use std::io;

use crate::format::SegmentNo;
use crate::{Log, RunNo};

/// What has failed since the last [`Log::retry_reads`].
#[derive(Default)]
pub struct Failed {
    runs: BTreeSet<RunNo>,
    /// The segments that compaction passes over until then.
    pub segments: BTreeSet<SegmentNo>,
    error: Option<String>,
}

impl Failed {
    pub fn note_read(&mut self, run: RunNo, error: &io::Error) {
        self.runs.insert(run);
        self.error = Some(error.to_string());
    }
}

impl Log {
    /// Tries again the blocks that have failed, and gives up those that are lost. Call it every
    /// [`RETRY_PAUSE`](crate::RETRY_PAUSE). Returns the runs of which a read has failed since the last call.
    pub fn retry_reads(&mut self) -> Vec<RunNo> {
        self.drop_lost();
        let store = &mut self.store;
        // A new tail shows whether the disk can read at all.
        self.seal_soon |= store.files.retry(store.tail.name, |number| store.catalog.get(number).is_some());
        self.failed.segments.clear();
        if self.failed.runs.is_empty() && store.files.failing().next().is_none() {
            self.failed.error = None;
        }
        std::mem::take(&mut self.failed.runs).into_iter().collect()
    }

    /// Whether a read of a run has failed, without damage, since the last [`retry_reads`](Self::retry_reads).
    pub fn has_failed_reads(&self, run: RunNo) -> bool {
        self.failed.runs.contains(&run)
    }

    /// Why reads are failing, if they are.
    pub fn read_error(&self) -> Option<String> {
        let error = self.failed.error.as_ref()?;
        Some(
            self.store
                .files
                .failing()
                .next()
                .map_or(error.clone(), |name| format!("{}: {error}", name.file())),
        )
    }
}
