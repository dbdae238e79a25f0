//! The few file operations that the log needs, so that it runs alike on a real disk and a simulated one.

mod fs;
mod held;
mod journal;
mod sim;
mod snapshot;
mod turns;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use fs::{FsDisk, HarmlessChange};
pub use held::HeldBlocks;
pub use sim::{Archive, SimDisk};
pub use snapshot::{DiskSnapshot, is_reclaimed};
pub use turns::take_disk_turns;

/// A directory of files: real, or simulated.
///
/// Changes to names are durable only after [`sync_names`](Self::sync_names).
pub trait Disk: Send + Sync {
    /// The names of the files, in any order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file that exists.
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Renames a file, in place of any called `to`, which may keep its room until [`sync_names`](Self::sync_names).
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Removes files, and durably frees their room. One that a [snapshot](DiskSnapshot) has open keeps that, unless it `is_needed`.
    fn reclaim(&self, names: &[String], _is_needed: bool) {
        names.iter().for_each(|name| drop(self.remove(name)));
    }
    /// Has the file system free the room of removed files now, on another thread. Btrfs would wait for up to 30 s.
    fn free_soon(&self) {}
    /// Makes every earlier create, rename and remove durable.
    fn sync_names(&self) -> io::Result<()>;
    /// Has the contents of one file and the times of another synced on another thread, within about a second if the disk
    /// keeps up. They must be the same files each time, and no answer may rest on it.
    fn sync_soon(&self, _contents: &str, _times: Option<&str>) {}
    /// The times of a file, or with `.` those of the directory.
    fn times(&self, name: &str) -> io::Result<FileTimes>;
    /// The times of the directories above this one on its file system, nearest first.
    fn times_above(&self) -> io::Result<Vec<FileTimes>>;
    /// Sets a file's modification time, counted from the Unix epoch.
    fn set_modified(&self, name: &str, time: Duration) -> io::Result<()>;
    /// Makes that time durable, which [`DiskFile::sync`] does not.
    fn sync_times(&self, name: &str) -> io::Result<()>;
    /// The bytes by which files can still grow.
    fn free_space(&self) -> io::Result<u64>;
    /// How many more files can be made, or `u64::MAX` if the file system sets no limit.
    fn free_files(&self) -> io::Result<u64>;
    /// Bits that no writer of payloads can guess. They come from here so that a simulation can seed them.
    fn random(&self) -> u64;
    /// Blocks between two tries of a read.
    fn pause(&self, time: Duration);
}

/// When a file last changed, in Unix nanoseconds modulo 2^64.
#[derive(Clone, Copy, Debug)]
pub struct FileTimes {
    /// Its contents, or a directory's names. Tools can set this.
    pub modified: u64,
    /// Those, or its name, owner, mode or times. No tool can set this.
    pub changed: u64,
    /// When it was made, if the file system keeps that. No tool can set this either.
    pub born: Option<u64>,
}

impl FileTimes {
    /// Whether the last change was one of its contents, and nothing has moved it or set its times since.
    pub fn are_from_a_write(self) -> bool {
        self.modified == self.changed
    }
}

/// An open file of a [`Disk`]. Changes are durable only after [`sync`](Self::sync).
pub trait DiskFile: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// How much of that length has room on the disk. A sparse copy has less than all.
    fn allocated(&self) -> io::Result<u64> {
        self.size()
    }
    /// Fills all of `buffer`, or fails.
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`. After an error any part of them may have been written.
    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts the file down to `size`.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Grows the file to `size`, taking the room from the disk without writing to it.
    fn allocate(&self, size: u64) -> io::Result<()>;
    /// Takes room for `range` from the disk, and leaves the length as it is. Cutting the file gives it back.
    fn set_aside(&self, _range: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Prepares a write of `range`, which may end beyond the length. Where a power cut during its sync could take the earlier
    /// contents too, this first makes the new length durable, as far as the disk has room. The file then ends in zeros.
    fn prepare_append(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }
    /// The length that the file can reach in the room that it has.
    fn capacity(&self) -> io::Result<u64> {
        Ok(0)
    }
    /// Whether the byte at `position` lies in a hole. Any write there fills that, also one of zeros. Room that was set
    /// aside may pass for one until it has been read.
    fn is_hole(&self, _position: u64) -> io::Result<bool> {
        Ok(false)
    }
    /// Whether overwriting a block takes a new one, which a file that the log has made never does.
    fn copies_on_write(&self) -> bool {
        false
    }
    /// Makes the contents durable. After an error, reads may go on showing bytes that never will be.
    /// It is an error too if the file no longer has the name that it was opened by.
    fn sync(&self) -> io::Result<()>;
    /// Shows that a snapshot has it open, until it is closed.
    fn mark_in_use(&self) {}
    /// Drops the cached copy of what has been synced, so that reads show what the medium holds.
    fn forget_cache(&self) -> io::Result<()>;
}
