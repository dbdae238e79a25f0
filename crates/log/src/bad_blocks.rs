//! Tells a block that is lost from a read that fails for a while.
//!
//! Invariant: a read error alone discards nothing. A block is *given up*, and then reads as zeros that no checksum
//! accepts, only after it has failed at every try for a long time while the disk read other blocks. The more of a file
//! that would cost, the longer it takes.

use std::io;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;

use crate::format::BLOCK;
use crate::{Disk, DiskFile, is_reclaimed};

/// The time between two tries.
pub const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The tries after which a few blocks are given up, and after which any number is.
const TRIES: u32 = 20;
const TRIES_FOR_MANY: u32 = 600;
const FEW_BLOCKS: usize = 16;

/// What a read does about a block that fails.
#[derive(Clone, Copy)]
pub enum OnError<'a> {
    /// It fails too, and leaves the tries to [`BadBlocks::retry`].
    Fail,
    /// It makes the tries itself, and fails only if many blocks do.
    Wait(&'a dyn Disk),
    /// It gives the block up at once, which is safe if nothing is going to be changed.
    Skip,
}

/// Fills `buffer`, with zeros for the blocks that cannot be read at the first try.
pub fn read_past_bad_blocks(file: &dyn DiskFile, position: u64, buffer: &mut [u8]) -> io::Result<()> {
    BadBlocks::default().read(file, position, buffer, OnError::Skip)
}

struct Failing {
    block: Range<u64>,
    tries: u32,
}

/// The blocks of one file that cannot be read.
#[derive(Default)]
pub struct BadBlocks {
    given_up: RangeSet<u64>,
    /// The first that failed and is still being tried. It stands for any others.
    failing: Option<Failing>,
}

impl BadBlocks {
    /// Fills `buffer`. What is given up, or lies beyond the file's end, comes back as zeros.
    pub fn read(
        &mut self,
        file: &dyn DiskFile,
        position: u64,
        buffer: &mut [u8],
        on_error: OnError,
    ) -> io::Result<()> {
        if file.read_at(position, buffer).is_ok() {
            return Ok(());
        }
        buffer.fill(0);
        for part in blocks(position..file.size()?.min(position + buffer.len() as u64)) {
            let bytes = &mut buffer[(part.start - position) as usize..(part.end - position) as usize];
            while let Err(error) = file.read_at(part.start, bytes) {
                let start = part.start / BLOCK * BLOCK;
                if is_reclaimed(&error) {
                    return Err(error);
                } else if matches!(on_error, OnError::Skip) || self.given_up.contains(&start) {
                    self.given_up.insert(start..start + BLOCK);
                    bytes.fill(0);
                    break;
                }
                let failing = self.failing.get_or_insert(Failing { block: part.clone(), tries: 0 });
                match on_error {
                    OnError::Wait(disk) if failing.tries < TRIES => disk.pause(RETRY_PAUSE),
                    _ => return Err(error),
                }
                self.retry(file, || false);
            }
        }
        Ok(())
    }

    pub fn read_whole(&mut self, file: &dyn DiskFile, on_error: OnError) -> io::Result<Vec<u8>> {
        let size = u32::try_from(file.size()?).map_err(|_| io::Error::from(io::ErrorKind::FileTooLarge))?;
        let mut bytes = vec![0; size as usize];
        self.read(file, 0, &mut bytes, on_error).map(|()| bytes)
    }

    /// Makes one more try of the block that is failing. `disk_reads` says whether the disk reads other files.
    pub fn retry(&mut self, file: &dyn DiskFile, disk_reads: impl FnOnce() -> bool) {
        self.failing.take_if(|failing| can_read(file, &failing.block));
        let Some(Failing { tries, .. }) = &mut self.failing else { return };
        *tries += 1;
        if !tries.is_multiple_of(TRIES) {
            return;
        }
        // The cache says nothing about the disk.
        let Ok(size) = file.forget_cache().and_then(|()| file.size()) else { return };
        let few = FEW_BLOCKS.min(size.div_ceil(BLOCK) as usize / 2);
        let most = if *tries >= TRIES_FOR_MANY && disk_reads() { usize::MAX } else { few };
        let bad = blocks(0..size).filter(|block| !can_read(file, block));
        let bad: Vec<_> = bad.take(most.saturating_add(1)).collect();
        if bad.len() <= most {
            self.given_up.extend(bad.into_iter().map(|block| block.start..block.start + BLOCK));
            self.failing = None;
        }
    }

    /// Whether a block is being tried.
    pub fn is_failing(&self) -> bool {
        self.failing.is_some()
    }

    /// Whether so many blocks have failed for so long that only the rest of the disk can tell why.
    pub fn is_widespread(&self) -> bool {
        self.failing.as_ref().is_some_and(|failing| failing.tries >= TRIES)
    }

    /// The end of the last block that is given up, or 0.
    pub fn end(&self) -> u64 {
        self.given_up.last().map_or(0, |blocks| blocks.end)
    }
}

/// Whether the medium gives all of a file.
pub fn is_readable(file: &dyn DiskFile) -> bool {
    let size = file.forget_cache().and_then(|()| file.size());
    size.is_ok_and(|size| blocks(0..size).all(|block| can_read(file, &block)))
}

fn can_read(file: &dyn DiskFile, part: &Range<u64>) -> bool {
    file.read_at(part.start, &mut [0; BLOCK as usize][..(part.end - part.start) as usize]).is_ok()
}

/// Cuts a range at the bounds of blocks.
fn blocks(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = (range.start / BLOCK * BLOCK..range.end).step_by(BLOCK as usize);
    let parts = starts.map(move |start| start.max(range.start)..range.end.min(start + BLOCK));
    parts.filter(|part| !part.is_empty())
}
