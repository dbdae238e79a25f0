//! Tries again what has failed without damage: reads, so that whoever needed them comes again, and checkpoints.

use std::collections::BTreeSet;
use std::io;

use crate::format::SegmentNo;
use crate::{Log, RunNo, is_reclaimed};

/// In calls, so about four minutes.
const LONGEST_CHECKPOINT_PAUSE: u32 = 512;

/// What has failed since the last [`Log::retry`].
#[derive(Default)]
pub struct Failed {
    runs: BTreeSet<RunNo>,
    /// The segments that compaction passes over until then.
    pub segments: BTreeSet<SegmentNo>,
    error: Option<String>,
    is_overtaken: bool,
    /// While the last seal has left no checkpoint: for how many calls that has been so.
    checkpoint_age: Option<u32>,
}

impl Failed {
    /// Notes the outcome of a seal that has ended.
    pub fn note_checkpoint(&mut self, is_behind: bool) {
        self.checkpoint_age = is_behind.then(|| self.checkpoint_age.unwrap_or(0));
    }

    /// Whether it is time for another seal. Each leaves a segment until one succeeds, so the pauses double.
    fn is_checkpoint_due(&mut self) -> bool {
        let Some(age) = &mut self.checkpoint_age else { return false };
        *age += 1;
        *age < LONGEST_CHECKPOINT_PAUSE && age.is_power_of_two()
            || age.is_multiple_of(LONGEST_CHECKPOINT_PAUSE)
    }

    pub fn note_read(&mut self, run: RunNo, error: &io::Error) {
        self.runs.insert(run);
        self.is_overtaken |= is_reclaimed(error);
        self.error = Some(error.to_string());
    }
}

impl Log {
    /// Tries again the blocks and the checkpoint that have failed, and gives up blocks that are lost. Call it every
    /// [`RETRY_PAUSE`](crate::RETRY_PAUSE). Returns the runs of which a read has failed since the last call.
    pub fn retry(&mut self) -> Vec<RunNo> {
        self.drop_lost();
        let store = &mut self.store;
        // A new tail shows whether the disk can read at all.
        self.seal_soon |= store.files.retry(store.tail.name, |number| store.catalog.get(number).is_some());
        self.seal_soon |= self.failed.is_checkpoint_due();
        self.failed.segments.clear();
        self.withheld.tick();
        if self.failed.runs.is_empty() && store.files.failing().next().is_none() {
            self.failed.error = None;
        }
        std::mem::take(&mut self.failed.runs).into_iter().collect()
    }

    /// Says whether a read that fails is to block and make its own tries, as those of opening do.
    pub fn wait_for_reads(&mut self, waits: bool) {
        self.store.files.waits = waits;
    }

    /// Whether a read of a run has failed, without damage, since the last [`retry`](Self::retry).
    pub fn has_failed_reads(&self, run: RunNo) -> bool {
        self.failed.runs.contains(&run)
    }

    /// Whether a read has failed that would not in [a newer snapshot](Self::read_from).
    pub fn is_overtaken(&self) -> bool {
        self.failed.is_overtaken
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
