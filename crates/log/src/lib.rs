//! One series of checksummed segments that holds sparse byte runs and a small key-value table.
//!
//! ```
//! # use std::sync::Arc;
//! # use rille_log::{Log, SimDisk};
//! let disk = SimDisk::new(1);
//! let mut log = Log::open(Arc::new(disk.clone()), None)?;
//! log.insert(7, 100, b"tile");
//! let commit = log.begin_commit(0);
//! let outcome = commit.run(); // on any thread
//! log.finish_commit(outcome)?;
//!
//! disk.crash(2);
//! let mut bytes = Vec::new();
//! Log::open(Arc::new(disk), None)?.read(7, 100..104, &mut bytes)?;
//! assert_eq!(bytes, b"tile");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! `crates/log/format.md` describes the files, and the faults that they survive.

mod bad_blocks;
mod check;
mod commit;
mod compact;
mod condense;
mod disk;
mod format;
mod lease;
mod mixture;
mod open;
mod retry;
mod room;
mod runs;
mod spare;
mod staged;
mod store;
mod table;
mod withheld;
mod witness;
pub mod work;
mod write;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use bad_blocks::{RETRY_PAUSE, read_past_bad_blocks};
pub use check::{Damage, Loss, Report, check};
pub use disk::{
    Archive, Disk, DiskFile, DiskSnapshot, FileTimes, FsDisk, HarmlessChange, HeldBlocks, SimDisk,
    is_reclaimed, take_disk_turns,
};
use format::{Entry, SegmentNo};
pub use lease::Lease;
use rangemap::RangeSet;
pub use spare::release_room;
pub use store::FramePlace;
use store::{Chunk, Suspect};
pub use witness::{Witness, mark_restored, void_witnesses, void_witnesses_if_moved};
pub use write::{Commit, Committed, is_lack_of_room};

/// The caller's number for a sparse sequence of bytes. Numbers are small and dense.
pub type RunNo = u32;

/// Why a log could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Another version of Rille wrote the log.
    #[error(
        "{file} has format version {version}, and this Rille reads version {}; use the Rille that wrote it",
        format::VERSION
    )]
    Version {
        /// The file that says so.
        file: String,
        /// Its version.
        version: u32,
    },
    /// Reads of a file keep failing, in so much of it that the fault may lie elsewhere than in its blocks.
    #[error(
        "cannot read {0}: {1}; nothing was changed, so check the disk and start again. If the file stays unreadable, \
         replace it with what `ddrescue` saves of it, and teammates refill the rest"
    )]
    Unreadable(String, io::Error),
    /// The files are not all of one history.
    #[error(
        "{0} and {1} belong to different logs, as when a backup is copied over existing files; nothing was changed, so \
         move the log's directory away, and restore the backup into an empty one"
    )]
    Mixed(String, String),
}

/// Bytes could not be read. The log has taken what is damaged out of [`Log::held`]. If they are all still held, the disk
/// has failed for now: see [`Log::retry`].
#[derive(Debug, thiserror::Error)]
#[error("stored bytes are damaged or missing")]
pub struct Unreadable;

/// Changes are visible at once, and durable after the next commit. A crash keeps or loses each commit whole.
pub struct Log {
    disk: Arc<dyn Disk>,
    runs: runs::Runs,
    table: table::Table,
    staged: staged::Staged,
    store: store::Store,
    /// Away while a commit runs, and for good once one has failed.
    writer: Option<write::Writer>,
    limits: room::Limits,
    usage: room::Usage,
    withheld: withheld::Withheld,
    /// Opening needs no segment below this number, so those may be compacted.
    covered: SegmentNo,
    seal_soon: bool,
    /// Whether the checkpoints are being rewritten for the room that this frees.
    is_condensing: bool,
    opened_damaged: bool,
    /// The keys that opening found put after the last commit that it had to skip.
    put_since_damage: BTreeSet<Vec<u8>>,
    undecodable: std::sync::Mutex<BTreeSet<Vec<u8>>>,
    damaged_runs: BTreeSet<RunNo>,
    failed: retry::Failed,
    /// See [`describe_runs_by`](Self::describe_runs_by).
    run_tag: Option<u8>,
}

impl Log {
    /// Whether opening had to skip damaged commits, so that table entries may be old or missing, and runs may
    /// lack bytes. Each open says so until a commit has followed.
    pub fn opened_damaged(&self) -> bool {
        self.opened_damaged
    }

    /// Whether a commit that opening had to skip may have changed or deleted the entry that it found for `key`.
    pub fn may_be_outdated(&self, key: &[u8]) -> bool {
        self.opened_damaged && !self.put_since_damage.contains(key)
    }

    /// Notes an entry of which the caller can make no sense. Returns whether that is news.
    pub fn note_undecodable(&self, key: &[u8]) -> bool {
        self.undecodable.lock().is_ok_and(|mut keys| keys.insert(key.to_vec()))
    }

    /// The keys that have been noted so since the last call.
    pub fn take_undecodable(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.undecodable).into_inner().unwrap_or_default().into_iter().collect()
    }

    /// Deletes an entry, and has the log count as [opened damaged](Self::opened_damaged).
    pub fn delete_damaged(&mut self, key: &[u8]) {
        self.delete(key);
        self.opened_damaged = true;
    }

    /// Stores bytes of a run, none of which is held yet.
    pub fn insert(&mut self, run: RunNo, offset: u64, bytes: &[u8]) {
        let range = offset..offset + bytes.len() as u64;
        if !range.is_empty() {
            self.discard(run, range.clone());
            self.staged.insert(run, offset, bytes);
            self.runs.hold(run, range);
        }
    }

    /// Forgets whatever is held in `range`, so that its room can be reclaimed.
    pub fn discard(&mut self, run: RunNo, range: Range<u64>) {
        if !range.is_empty() && self.held(run).overlaps(&range) {
            self.runs.note_dead_copy(run, &range);
            self.forget(run, &range);
            self.staged.discards.push(Entry::Discard(run, range));
        }
    }

    /// Discards `range`, and adds it to [`voids`](Self::voids).
    pub fn void(&mut self, run: RunNo, range: Range<u64>) {
        if !range.is_empty() && (!covers(self.voids(run), &range) || self.held(run).overlaps(&range)) {
            self.forget(run, &range);
            self.runs.void(run, range.clone());
            self.staged.discards.push(Entry::Void(run, range));
        }
    }

    fn forget(&mut self, run: RunNo, range: &Range<u64>) {
        for part in self.runs.discard(run, range.clone()) {
            self.store.catalog.discard(run, &part);
        }
        self.store.tail.index.remove(run, range);
        self.staged.remove(run, range);
    }

    /// Every run that has been written to, in order.
    pub fn runs(&self) -> Vec<RunNo> {
        self.runs.numbers()
    }

    /// The bytes that can be read.
    pub fn held(&self, run: RunNo) -> &RangeSet<u64> {
        self.runs.held(run)
    }

    /// The bytes that are never to be held again.
    pub fn voids(&self, run: RunNo) -> &RangeSet<u64> {
        self.runs.voids(run)
    }

    /// Appends the bytes of `range`, all of which must be held, to `out`. On an error `out` is as it was.
    pub fn read(&mut self, run: RunNo, range: Range<u64>, out: &mut Vec<u8>) -> Result<(), Unreadable> {
        let length = out.len();
        self.visit(run, range, |chunk, _| out.extend(chunk.bytes)).inspect_err(|_| out.truncate(length))
    }

    /// Cuts a held range into the parts that were committed together, each with its commit's `wall_ms` and its place.
    ///
    /// Bytes that are only staged have the time 0. Compaction gives small neighbouring parts the first one's time.
    pub fn commit_times(
        &mut self,
        run: RunNo,
        range: Range<u64>,
    ) -> Result<Vec<(Range<u64>, u64, FramePlace)>, Unreadable> {
        let mut parts: Vec<(Range<u64>, u64, FramePlace)> = Vec::new();
        self.visit(run, range, |Chunk { offset, bytes, wall_ms }, place| match parts.last_mut() {
            Some((part, time, _)) if *time == wall_ms => part.end += bytes.len() as u64,
            _ => parts.push((offset..offset + bytes.len() as u64, wall_ms, place)),
        })?;
        Ok(parts)
    }

    fn visit(
        &mut self,
        run: RunNo,
        range: Range<u64>,
        mut sink: impl FnMut(Chunk, FramePlace),
    ) -> Result<(), Unreadable> {
        if range.is_empty() {
            return Ok(());
        }
        work::count(1 + (range.end - range.start) / format::BLOCK);
        let mut next = range.start;
        let outcome = loop {
            if !covers(self.held(run), &range) {
                return Err(Unreadable);
            }
            let outcome = self.visit_from(run, &mut next, range.end, &mut sink);
            let had_suspects = !self.store.suspect.is_empty();
            self.drop_lost();
            if outcome.is_ok() || !had_suspects || !self.store.suspect.is_empty() {
                break outcome;
            }
        };
        // An error, such as a lack of file descriptors, fails the read without condemning the bytes.
        let intact = outcome.inspect_err(|error| self.failed.note_read(run, error)).unwrap_or(false);
        if intact { Ok(()) } else { Err(Unreadable) }
    }

    /// Passes on held bytes, and moves `next` past them. Returns whether all were intact.
    fn visit_from(
        &mut self,
        run: RunNo,
        next: &mut u64,
        end: u64,
        sink: &mut impl FnMut(Chunk, FramePlace),
    ) -> io::Result<bool> {
        let range = *next..end;
        let (search, mut intact) = (self.runs.search_order(run, &range), true);
        for (staged, bytes) in self.staged.within(run, &range).chain([(end..end, &[][..])]) {
            if *next < staged.start {
                intact &=
                    self.store.read(run, std::iter::once(*next..staged.start).collect(), search, sink)?;
            }
            if !bytes.is_empty() {
                sink(Chunk { offset: staged.start, bytes, wall_ms: 0 }, FramePlace::default());
            }
            *next = staged.end;
        }
        Ok(intact)
    }

    /// Stops holding what the store has found to be unreadable.
    fn drop_lost(&mut self) {
        while let Some(suspect) = self.store.suspect.pop() {
            match self.unfound(&suspect) {
                Ok(unfound) => self.store.lost.extend(unfound.into_iter().map(|range| (suspect.run, range))),
                Err(_) => {
                    self.store.suspect.push(suspect);
                    break;
                }
            }
        }
        self.seal_soon |= std::mem::take(&mut self.store.has_reindexed);
        for (run, range) in std::mem::take(&mut self.store.lost) {
            if self.held(run).overlaps(&range) {
                self.discard(run, range);
                self.damaged_runs.insert(run);
            }
        }
    }

    /// The held bytes among the suspects of which no copy is left. One in an older segment counts only where it cannot
    /// be a dead copy, from before other bytes took the place.
    fn unfound(&mut self, &Suspect { run, ref ranges, segment }: &Suspect) -> io::Result<RangeSet<u64>> {
        let mut unfound: RangeSet<_> = ranges.intersection(self.runs.held(run)).collect();
        for range in ranges.iter() {
            self.staged.within(run, range).for_each(|(staged, _)| unfound.remove(staged));
        }
        self.store.subtract_stored(run, &mut unfound, segment)?;
        let is_reused = |range: &&Range<u64>| self.runs.may_have_dead_copy(run, range);
        let reused: Vec<_> = unfound.iter().filter(is_reused).cloned().collect();
        self.store.subtract_stored(run, &mut unfound, 0)?;
        unfound.extend(reused);
        Ok(unfound)
    }

    /// Runs that have lost held bytes to damage since the last call. Reads and commits both find damage.
    pub fn take_damaged(&mut self) -> Vec<RunNo> {
        std::mem::take(&mut self.damaged_runs).into_iter().collect()
    }

    /// Sets an entry of the table.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        work::count(1);
        self.table.put(key, value);
    }

    /// Has an entry, or its absence, outlive damage. The next commit writes it again, at both of its ends if it has
    /// several frames, and so does the commit after that.
    pub fn repeat(&mut self, key: &[u8]) {
        self.table.repeat(key);
    }

    /// Says that the entry whose key is `tag` and a run's big-endian number tells what that run's bytes are. Compaction
    /// then [repeats](Self::repeat) it with the bytes that it moves, or those could outlive every copy of it.
    pub fn describe_runs_by(&mut self, tag: u8) {
        self.run_tag = Some(tag);
    }

    /// Removes an entry of the table.
    pub fn delete(&mut self, key: &[u8]) {
        work::count(1);
        self.table.delete(key);
    }

    /// Reads an entry of the table.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        work::count(1);
        self.table.get(key)
    }

    /// The table's entries from `start` on, in key order.
    pub fn entries_from<'a>(&'a self, start: &[u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        work::counted(self.table.entries_from(start))
    }
}

/// Empty, and perhaps reversed, if the two do not overlap.
fn intersect(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}

fn covers(set: &RangeSet<u64>, range: &Range<u64>) -> bool {
    set.get(&range.start).is_some_and(|found| range.end <= found.end)
}
