//! One series of checksummed segments that holds sparse byte runs and a small key-value table.

mod disk;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;

pub use disk::{Disk, DiskFile, FsDisk, SimDisk};

/// The caller's number for a sparse sequence of bytes. Numbers are small and dense.
pub type RunNo = u32;

/// Why a log could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Bytes could not be read. The log has taken what is damaged out of [`Log::held`].
#[derive(Debug, thiserror::Error)]
#[error("stored bytes are damaged or missing")]
pub struct Unreadable;

/// The writes and the fsync of one commit. It may run on any thread, while the log goes on being used.
pub struct Commit {}

impl Commit {
    /// Blocks until everything staged before [`Log::begin_commit`] is durable.
    pub fn run(self) -> Committed {
        todo!()
    }
}

/// The outcome of [`Commit::run`], for [`Log::finish_commit`].
pub struct Committed {}

/// Changes are visible at once, and durable after the next commit. A crash keeps or loses each commit whole.
pub struct Log {}

#[allow(unused_variables, clippy::ptr_arg)]
impl Log {
    /// Opens or creates the log. All that it then shows is durable.
    pub fn open(disk: Arc<dyn Disk>, budget: Option<u64>) -> Result<Self, OpenError> {
        todo!()
    }
    /// Whether opening had to skip damaged commits, so that table entries may be old or missing.
    pub fn opened_damaged(&self) -> bool {
        todo!()
    }
    /// Stores bytes of a run, none of which is held yet.
    pub fn insert(&mut self, run: RunNo, offset: u64, bytes: &[u8]) {
        todo!()
    }
    /// Forgets whatever is held in `range`, so that its room can be reclaimed.
    pub fn discard(&mut self, run: RunNo, range: Range<u64>) {
        todo!()
    }
    /// Discards `range`, and adds it to [`voids`](Self::voids).
    pub fn void(&mut self, run: RunNo, range: Range<u64>) {
        todo!()
    }
    /// The bytes that can be read.
    pub fn held(&self, run: RunNo) -> &RangeSet<u64> {
        todo!()
    }
    /// The bytes that are never to be held again.
    pub fn voids(&self, run: RunNo) -> &RangeSet<u64> {
        todo!()
    }
    /// Appends the held bytes of `range` to `out`. On an error `out` is as it was.
    pub fn read(&mut self, run: RunNo, range: Range<u64>, out: &mut Vec<u8>) -> Result<(), Unreadable> {
        todo!()
    }
    /// Runs that have lost bytes to damage since the last call.
    pub fn take_damaged(&mut self) -> Vec<RunNo> {
        todo!()
    }
    /// Sets an entry of the table.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        todo!()
    }
    /// Removes an entry of the table.
    pub fn delete(&mut self, key: &[u8]) {
        todo!()
    }
    /// Reads an entry of the table.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        todo!()
    }
    /// The table's entries from `start` on, in key order.
    pub fn entries_from<'a>(&'a self, start: &[u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        std::iter::empty()
    }
    /// The size of what the next commit would write. Zero if nothing has changed.
    pub fn staged_bytes(&self) -> usize {
        todo!()
    }
    /// Whether commits would reclaim room even with nothing staged.
    pub fn wants_upkeep(&self) -> bool {
        todo!()
    }
    /// Takes all that is staged, with a bounded step of upkeep. One commit runs at a time.
    pub fn begin_commit(&mut self, wall_ms: u64) -> Commit {
        todo!()
    }
    /// After an error this `Log` must be dropped; opening it again never shows the failed commit as durable.
    pub fn finish_commit(&mut self, outcome: Committed) -> io::Result<()> {
        todo!()
    }
    /// Bytes that can still be staged within the budget and the disk's free space. Costs no system call.
    pub fn room(&self) -> u64 {
        todo!()
    }
    /// The level of [`room`](Self::room) below which the caller should stop bulk writes.
    pub fn reserve(&self) -> u64 {
        todo!()
    }
    /// Looks at the disk's free space again.
    pub fn refresh_room(&mut self) {
        todo!()
    }
    /// Bytes that the log's files take.
    pub fn used(&self) -> u64 {
        todo!()
    }
}
