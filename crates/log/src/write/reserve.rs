//! Room set aside in a file, and given back bit by bit when another process has filled the disk.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use crate::format::{BLOCK, RESERVE, in_blocks};
use crate::{Disk, DiskFile};

/// The least that is given back at a time. The rest stays out of reach of whoever is filling the disk.
const STEP: u64 = 32 << 10;
/// The last part, in which a node starts. It is given back block by block, and taken again as soon as there is room.
const LAST: u64 = 2 * STEP;

/// Whether an error says that the disk is out of blocks or inodes.
pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Errors only leave the reserve at another size than was wanted, so they are not passed on.
pub struct Reserve {
    file: Option<Arc<dyn DiskFile>>,
    size: u64,
}

impl Reserve {
    pub fn open(disk: &dyn Disk) -> Self {
        let file = disk.open(RESERVE).ok();
        Self { size: file.as_ref().and_then(|file| file.allocated().ok()).unwrap_or(0), file }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Gives back room for a write that found none. Returns whether it did: a write that is too large to be
    /// saved this way must not use up what the small ones after it need.
    pub fn release(&mut self, bytes: usize) -> bool {
        let before = self.size;
        if bytes as u64 > before {
            return false;
        }
        let step = STEP.min(before.saturating_sub(LAST)).max(BLOCK);
        self.shrink_to(before.saturating_sub(in_blocks(bytes as u64).max(step)));
        self.size < before
    }

    pub fn shrink_to(&mut self, size: u64) {
        // A journalling file system hands the blocks out again only after the sync.
        if let Some(file) = self.file.as_ref().filter(|_| size < self.size)
            && file.truncate(size).is_ok()
        {
            self.size = size;
            file.sync().ok();
        }
    }

    /// Takes what `free` allows, but not the room that was just given back, except half of it for the last part. Returns whether it grew.
    pub fn grow_to(&mut self, disk: &dyn Disk, size: u64, free: u64) -> bool {
        let last = LAST.min(self.size + free / 2 / BLOCK * BLOCK);
        let size = size.min(last.max(self.size + free.saturating_sub(8 * STEP) / STEP * STEP));
        if size <= self.size {
            return false;
        }
        if self.file.is_none() {
            self.file = disk.create(RESERVE).and_then(|file| disk.sync_names().map(|()| file)).ok();
        }
        let Some(file) = &self.file else { return false };
        file.allocate(size).and_then(|()| file.sync()).ok();
        self.size = file.allocated().unwrap_or(self.size);
        true
    }
}
