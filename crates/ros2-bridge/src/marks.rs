//! The marks of a transient-local topic's last messages, by which the next run [knows](crate::lives) a history from its first message.
//!
//! A mark stays true whether or not its message is saved. The file is not fsynced, as a power cut also ends this host's publishers.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rustix::fs::{FallocateFlags, fallocate};

use crate::lives::RECENT;
use crate::positions::{Life, Mark};

/// An entry has the number and stamp of its publisher's first message, and then its own.
const ENTRY_BYTES: usize = 32;

/// From the oldest on.
pub fn read(path: &Path) -> Vec<Life> {
    let bytes = fs::read(path).unwrap_or_default();
    let mark = |[number, stamp]: [[u8; 8]; 2]| Mark {
        number: i64::from_le_bytes(number),
        stamp: i64::from_le_bytes(stamp),
    };
    let entries = bytes.as_chunks().0.as_chunks().0.as_chunks().0;
    let recent = &entries[entries.len().saturating_sub(RECENT)..];
    recent.iter().map(|&[first, last]| Life { first: mark(first), last: mark(last) }).collect()
}

/// It blocks.
pub fn append(path: &Path, mut marks: Vec<Life>) -> Result<()> {
    let file = OpenOptions::new().create(true).write(true).truncate(false).open(path)?;
    let mut count = file.metadata()?.len() as usize / ENTRY_BYTES;
    let is_full = count >= 2 * RECENT;
    if is_full {
        (marks, count) = ([read(path), marks].concat(), 0);
    }
    let words = marks.iter().flat_map(|it| [it.first.number, it.first.stamp, it.last.number, it.last.stamp]);
    file.write_all_at(&words.flat_map(i64::to_le_bytes).collect::<Vec<_>>(), (count * ENTRY_BYTES) as u64)?;
    if is_full {
        file.set_len((marks.len() * ENTRY_BYTES) as u64)?;
    }
    // On a full disk, the room that it has must do.
    let _ = fallocate(&file, FallocateFlags::KEEP_SIZE, 0, (2 * RECENT * ENTRY_BYTES) as u64);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_keeps_the_last_marks_and_stays_small() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "torn").unwrap();
        let marks: Vec<_> = (0..5 * RECENT as i64).map(|number| Life::at(number, -number)).collect();
        marks.chunks(5000).for_each(|some| append(file.path(), some.to_vec()).unwrap());
        assert!(read(file.path()) == marks[4 * RECENT..]);
        assert!(fs::read(file).unwrap().len() < 3 * RECENT * ENTRY_BYTES);
    }
}
