//! The file of the tail segment, and the room that it keeps ahead of the commits.
//!
//! Room that the [reserve](super::Reserve) gives back is of no use where root has taken the blocks that ext4 keeps for it.
//! Room that the tail already has is.
//!
//! That room and a hole also [show a restore](crate::witness): a tool that writes over the file cuts the one off, or fills the other.

use std::io;
use std::sync::Arc;

use crate::DiskFile;
use crate::format::{self, BLOCK, FILLER, FIRST_FRAME};

/// A disk with less free space than this may not take a new segment.
pub const ROOM_FOR_SEAL: u64 = 256 << 10;

pub struct TailFile {
    pub file: Arc<dyn DiskFile>,
    /// Its length, with the filler that this boot has laid.
    pub size: u64,
    /// The length that the [proof's file](super::proof) durably says it has.
    pub proven_size: u64,
    /// The length that the file had when this boot took it up. That of the reserve's is far ahead of the commits.
    first_length: u64,
    /// The length that it has room for.
    capacity: u64,
    /// Its length at the last sync that has changed that, and the [sure capacity](Self::sure_capacity) since.
    synced: (u64, u64),
    /// Whether the proof's file durably notes one.
    pub is_guarded: bool,
    /// No room is set aside before this, so that the block before it can be a hole.
    pub room_from: u64,
}

impl TailFile {
    pub fn new(file: Arc<dyn DiskFile>, size: u64, capacity: u64) -> Self {
        let first_length = file.size().unwrap_or(size);
        Self {
            file,
            size,
            first_length,
            proven_size: 0,
            capacity,
            synced: (0, 0),
            is_guarded: false,
            room_from: 0,
        }
    }

    /// Removes what a failed or torn commit has left behind `end`.
    ///
    /// The file keeps its length if the [proof's file](super::proof) `may_claim_filler` still, or if it `keeps_room` that the disk might not give again.
    pub fn clear(
        file: Arc<dyn DiskFile>,
        end: u64,
        may_claim_filler: bool,
        keeps_room: bool,
    ) -> io::Result<Self> {
        match () {
            () if may_claim_filler => Self::erase(file, end),
            () if keeps_room && let Ok(tail) = Self::erase(file.clone(), end) => Ok(tail),
            () => Self::cut(file, end),
        }
    }

    /// Removes all behind `end`. The [proof's file](super::proof) must claim no filler there, or that would look like damage.
    /// The file must be the next to be synced, since it [loses length](Self::close).
    fn cut(file: Arc<dyn DiskFile>, end: u64) -> io::Result<Self> {
        file.truncate(end)?;
        Ok(Self::new(file, end, 0))
    }

    /// Overwrites all behind `end` with filler.
    fn erase(file: Arc<dyn DiskFile>, end: u64) -> io::Result<Self> {
        let (size, capacity) = (file.size()?, file.capacity()?);
        file.write_at(end, &vec![FILLER; size.saturating_sub(end) as usize])?;
        Ok(Self { synced: (size, 0), ..Self::new(file, end, capacity) })
    }

    /// Gives back the room beyond its length. Returns the file if that is to be synced.
    ///
    /// The length stays. On ext4 without a journal a shorter one can reach the disk before the file's extents, and `e2fsck`
    /// then clears the last of those, with the commits that it holds.
    pub fn close(self) -> Option<Arc<dyn DiskFile>> {
        let size = self.file.size().ok()?;
        (self.file.capacity().ok()? > 0 && self.file.truncate(size).is_ok()).then_some(self.file)
    }

    /// The room that it has beyond its length.
    pub fn room(&self) -> u64 {
        self.capacity.saturating_sub(format::in_blocks(self.size))
    }

    /// Whether it had such room, and a write that failed has taken no other.
    pub fn is_within_room(&self) -> bool {
        self.room() > 0 && self.file.size().is_ok_and(|size| size <= self.capacity)
    }

    /// The part of its room which a seal would not give back, since the [length stays](Self::close).
    pub fn room_in_length(&self) -> u64 {
        self.first_length.saturating_sub(format::in_blocks(self.size))
    }

    /// Writes a commit, and filler up to the length `filled`. If the commit has the segment's block of `zeros`, the file gets a hole there, unless it reaches that far already.
    ///
    /// The block is never allocated, since `fast_commit` may have failed to replay a punched one (`journal/tail-room.md`).
    pub fn write(
        &mut self,
        position: u64,
        bytes: &[u8],
        zeros: Option<u64>,
        filled: Option<u64>,
    ) -> io::Result<()> {
        let end = position + bytes.len() as u64;
        let length = end.max(filled.unwrap_or(0));
        match zeros.filter(|zeros| *zeros > position) {
            Some(zeros) if self.file.size()? <= zeros => {
                let (before, rest) = bytes.split_at((zeros - position) as usize);
                self.file.write_at(position, before)?;
                self.file.write_at(zeros + BLOCK, &rest[BLOCK as usize..])?;
            }
            _ => {
                // A segment's first commit has no earlier one to lose.
                if length > self.size && position > FIRST_FRAME.into() {
                    self.file.prepare_append(self.size..length)?;
                }
                self.file.write_at(position, bytes)?;
            }
        }
        self.size = self.size.max(end);
        filled.into_iter().for_each(|filled| self.fill_to(filled));
        Ok(())
    }

    /// Reading the block first tells a hole from room that was set aside, which a file system may fill by itself.
    pub fn has_hole_at(&self, position: u64) -> bool {
        self.file.read_at(position, &mut [0]).and_then(|()| self.file.is_hole(position)).unwrap_or(false)
    }

    /// After a sync, if the segment's block of `zeros` is a hole: a capacity that no power cut takes, and that is above what a file of its length has
    /// once it was cut. Otherwise 0.
    ///
    /// Only a sync that records a new length is sure to record the room too. A file system may grant room without taking any.
    pub fn sure_capacity(&mut self, zeros: Option<u64>) -> u64 {
        if self.synced.0 != self.size {
            // A file's capacity counts the blocks that index it.
            let margin = 2 * BLOCK + format::in_blocks(self.size / 128);
            let sure = self.capacity.min(self.file.capacity().unwrap_or(0)).saturating_sub(margin);
            let has_hole = zeros.is_some_and(|zeros| self.has_hole_at(zeros));
            let shows_restore = has_hole && sure >= format::in_blocks(self.size) + margin;
            self.synced = (self.size, if shows_restore { sure } else { 0 });
        }
        self.synced.1
    }

    /// Tops its room up to `bytes` once a quarter is used, as far as the disk has them to spare. Returns whether it did.
    pub fn set_aside(&mut self, bytes: u64, free: u64) -> bool {
        let spare = free.saturating_sub(ROOM_FOR_SEAL) / BLOCK * BLOCK;
        let goal = format::in_blocks(self.size + bytes.min(self.room() + spare));
        let start = self.size.max(self.room_from);
        let is_due = self.room() < bytes / 4 * 3 && spare > 0 && start < goal;
        let has_grown = is_due && self.file.set_aside(start..goal).is_ok();
        if has_grown {
            self.capacity = goal;
        }
        has_grown
    }

    /// Goes block by block: one large write makes Linux cache large folios, each of which it then counts as
    /// written whole at every commit. Stops early on a full disk.
    fn fill_to(&mut self, length: u64) {
        while self.size < length {
            let filler = &[FILLER; BLOCK as usize][(self.size % BLOCK) as usize..];
            if self.file.write_at(self.size, filler).is_err() {
                break;
            }
            self.size += filler.len() as u64;
        }
    }
}
