//! Tells a log that is as its node left it from one that has been put back.
//!
//! No tool can set a file's *change time* (inode(7), utimensat(2)). So the caller makes a *witness*, a file that
//! is never touched again, and notes its change time in the table. Every copy of it has another. Each witness replaces
//! the last, so a tool that skips unchanged files finds none to skip in a backup from an earlier boot.
//!
//! That leaves two things:
//! - A backup of the last boot, of which only the files that differ are copied. A tool that restores their times leaves
//!   the tail with a change time that is not its modification time, since the log's own writes set both at once. One that
//!   does not leaves the opposite on the [`Stamp`].
//! - A directory that is moved back, which gets such a change time too. The witness holds those of the directories above.
//!
//! Invariants:
//! - Times are never compared with a clock, so a step of the clock is no sign.
//! - A witness is durable before it is noted, and is removed only after its successor's note, so a power cut is no sign.
//! - A sign lasts until a new witness has been noted, because the old one is voided before any write could erase it.

use std::io;

use serde::{Deserialize, Serialize};

use crate::bad_blocks::{BadBlocks, OnError};
use crate::format::SegmentName;
use crate::{Disk, FileTimes, Log};

const PREFIX: &str = "witness-";
const STAMP_PREFIX: &str = "stamp-";
const VOID: &str = "-void";
/// A rename sets the times of the directory and of its parent within so many nanoseconds.
const ONE_MOMENT: u64 = 1_000_000_000;

/// A file, and when it was made.
#[derive(Debug, Serialize, Deserialize)]
pub struct Witness {
    file: String,
    changed: u64,
}

/// A file whose modification time each commit sets to another made-up second. So `rsync` does not skip it, and cannot
/// copy it without `--times` unless it makes its two times equal.
pub struct Stamp {
    file: String,
    commits: u32,
}

impl Stamp {
    /// `None` if there is no room, or the file system does not keep the two times apart.
    fn new(disk: &dyn Disk, file: String) -> Option<Self> {
        let mut stamp = Self { file, commits: 0 };
        let mut make = || {
            let file = disk.create(&stamp.file)?;
            stamp.advance(disk)?;
            // A copy writes nothing to an empty file.
            file.write_at(0, b"\n")?;
            stamp.advance(disk)?;
            file.sync().and_then(|()| disk.times(&stamp.file))
        };
        if make().is_ok_and(|times| !times.are_from_a_write()) {
            return Some(stamp);
        }
        disk.remove(&stamp.file).ok();
        None
    }

    /// The times lie in 2001, and are two seconds apart because some file systems keep no more.
    pub fn advance(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.commits = (self.commits + 1) % 4_000_000;
        disk.set_modified(&self.file, 1_000_000_000 + 2 * self.commits)
    }
}

fn stamp_of(witness: &str) -> String {
    witness.replacen(PREFIX, STAMP_PREFIX, 1)
}

impl Log {
    /// Whether a witness is still as it was made.
    pub fn has_witness(&self, Witness { file, changed }: &Witness) -> bool {
        self.disk.times(file).is_ok_and(|times| times.changed == *changed)
            && !self.disk.times(&stamp_of(file)).is_ok_and(FileTimes::are_from_a_write)
    }

    /// Whether [`mark_restored`] was called, or a sign was found, since a witness was last noted. A power cut can bring an
    /// earlier one back, so this is only for a log in which none is noted.
    pub fn has_void_witness(&self) -> bool {
        witnesses(&*self.disk).is_ok_and(|mut files| files.any(|file| file.ends_with(VOID)))
    }

    /// Makes a witness under a new `id`, in place of the `noted` one. The caller must put it in the table: the next commit
    /// removes all others.
    ///
    /// # Panics
    /// If a commit is running or has failed, or if the log is read-only.
    pub fn renew_witness(&mut self, id: u64, noted: Option<&Witness>) -> io::Result<Witness> {
        let (disk, file) = (&*self.disk, format!("{PREFIX}{id:012x}"));
        let writer = self.writer.as_mut().expect("the log is writable, and idle");
        let is_noted =
            |file: &str| noted.is_some_and(|noted| file == noted.file || file == stamp_of(&noted.file));
        let old = disk
            .list()?
            .into_iter()
            .filter(|file| file.starts_with(PREFIX) || file.starts_with(STAMP_PREFIX));
        let (kept, unused): (Vec<_>, _) = old.partition(|file| is_noted(file) || file.ends_with(VOID));
        // Starts whose first commit fails must not use up the inodes.
        unused.iter().try_for_each(|file| disk.remove(file))?;

        let witness = disk.create(&file)?;
        let above: Vec<_> =
            disk.times_above()?.iter().flat_map(|times| times.changed.to_le_bytes()).collect();
        if !above.is_empty() {
            // A full disk goes without.
            witness.write_at(0, &above).ok();
        }
        writer.stamp = Stamp::new(disk, stamp_of(&file));
        witness.sync().and_then(|()| disk.sync_names())?;
        let changed = disk.times(&file)?.changed;
        writer.old_witnesses = kept;
        Ok(Witness { file, changed })
    }

    /// Syncs the sealed segments, which whoever has put them back may not have done.
    pub fn sync_segments(&self) -> io::Result<()> {
        let sync = |file: String| match self.disk.open(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => file?.sync(),
        };
        self.store.catalog.iter().try_for_each(|segment| sync(segment.name.file()))
    }
}

/// Has a log that is not open count as put back, whether or not it has ever had a witness.
pub fn mark_restored(disk: &dyn Disk) -> io::Result<()> {
    if witnesses(disk)?.next().is_none() {
        disk.create(&format!("{PREFIX}none"))?.sync()?;
    }
    void_witnesses(disk)
}

/// The same for a log that has one.
pub fn void_witnesses(disk: &dyn Disk) -> io::Result<()> {
    // Their number still shows a [mixture](crate::mixture).
    let mut valid = witnesses(disk)?.filter(|file| !file.ends_with(VOID));
    valid.try_for_each(|file| disk.rename(&file, &format!("{file}{VOID}")))?;
    disk.sync_names()
}

/// Voids the witnesses if the directory or the newest of its `files` was last changed by something else than a write, or
/// if a directory above was moved.
pub(crate) fn void_witnesses_if_handled(disk: &dyn Disk, files: &[String]) -> io::Result<()> {
    let segments = files.iter().filter(|file| file.ends_with(".log"));
    let tail = segments.filter(|file| SegmentName::parse(file).is_some()).max();
    for name in tail.map(String::as_str).into_iter().chain(["."]) {
        if !disk.times(name)?.are_from_a_write() {
            return void_witnesses(disk);
        }
    }
    let above = disk.times_above()?;
    match witnesses(disk)?.any(|witness| !witness.ends_with(VOID) && has_moved_since(disk, &witness, &above))
    {
        true => void_witnesses(disk),
        false => Ok(()),
    }
}

/// Whether one of the directories `above` was renamed after the witness was made. Unlike a change of its mode, owner or
/// times, that also writes to its parent.
fn has_moved_since(disk: &dyn Disk, witness: &str, above: &[FileTimes]) -> bool {
    let read = || BadBlocks::default().read_whole(&*disk.open(witness)?, OnError::Fail);
    let noted = read().unwrap_or_default();
    let noted = noted.as_chunks().0.iter().map(|changed| u64::from_le_bytes(*changed));
    above.windows(2).zip(noted).any(|(times, noted)| {
        let (directory, parent) = (times[0], times[1]);
        directory.changed != noted
            && !directory.are_from_a_write()
            && parent.modified.saturating_add(ONE_MOMENT) >= directory.changed
    })
}

/// How many of `files` are witnesses, valid or not.
pub(crate) fn count(files: &[String]) -> usize {
    files.iter().filter(|file| file.starts_with(PREFIX)).count()
}

fn witnesses(disk: &dyn Disk) -> io::Result<impl Iterator<Item = String> + use<>> {
    Ok(disk.list()?.into_iter().filter(|file| file.starts_with(PREFIX)))
}
