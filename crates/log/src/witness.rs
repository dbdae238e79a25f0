//! Tells a log that is as its node left it from one that has been put back.
//!
//! No tool can set a file's *change time* (inode(7), utimensat(2)). So the caller makes a *witness*, an empty file that
//! is never touched again, and notes its change time in the table. Every copy of it has another. Each witness replaces
//! the last, so a tool that skips unchanged files finds none to skip in a backup from an earlier boot.
//!
//! That leaves a directory that is moved back, and a backup of the last boot of which only the tail is copied. Those show
//! in a change time that is not the modification time, since the log's own writes set both at once.
//!
//! Invariants:
//! - Times are only compared for equality, so a step of the clock is no sign.
//! - A witness is durable before it is noted, and is removed only after its successor's note, so a power cut is no sign.
//! - A sign lasts until a new witness has been noted, because the old one is voided before any write could erase it.

use std::io;

use serde::{Deserialize, Serialize};

use crate::format::SegmentName;
use crate::{Disk, Log};

const PREFIX: &str = "witness-";
const VOID: &str = "-void";

/// A file, and when it was made.
#[derive(Debug, Serialize, Deserialize)]
pub struct Witness {
    file: String,
    changed: u64,
}

impl Log {
    /// Whether a witness is still as it was made.
    pub fn has_witness(&self, Witness { file, changed }: &Witness) -> bool {
        self.disk.times(file).is_ok_and(|times| times.changed == *changed)
    }

    /// Makes a witness under a new `id`. The caller must put it in the table: the next commit removes all others.
    ///
    /// # Panics
    /// If a commit is running or has failed, or if the log is read-only.
    pub fn renew_witness(&mut self, id: u64) -> io::Result<Witness> {
        let (disk, file) = (&*self.disk, format!("{PREFIX}{id:012x}"));
        disk.create(&file)?.sync()?;
        disk.sync_names()?;
        let (changed, others) = (disk.times(&file)?.changed, witnesses(disk)?.filter(|other| *other != file));
        self.writer.as_mut().expect("the log is writable, and idle").old_witnesses = others.collect();
        Ok(Witness { file, changed })
    }
}

/// Has a log that is not open count as put back.
pub fn void_witnesses(disk: &dyn Disk) -> io::Result<()> {
    // Their number still shows a [mixture](crate::mixture).
    let mut valid = witnesses(disk)?.filter(|file| !file.ends_with(VOID));
    valid.try_for_each(|file| disk.rename(&file, &format!("{file}{VOID}")))?;
    disk.sync_names()
}

/// Voids the witnesses if the directory or the newest of its `files` was last changed by something else than a write.
pub(crate) fn void_witnesses_if_handled(disk: &dyn Disk, files: &[String]) -> io::Result<()> {
    let segments = files.iter().filter(|file| file.ends_with(".log"));
    let tail = segments.filter(|file| SegmentName::parse(file).is_some()).max();
    for name in tail.map(String::as_str).into_iter().chain(["."]) {
        if !disk.times(name)?.are_from_a_write() {
            return void_witnesses(disk);
        }
    }
    Ok(())
}

/// How many of `files` are witnesses, valid or not.
pub(crate) fn count(files: &[String]) -> usize {
    files.iter().filter(|file| file.starts_with(PREFIX)).count()
}

fn witnesses(disk: &dyn Disk) -> io::Result<impl Iterator<Item = String> + use<>> {
    Ok(disk.list()?.into_iter().filter(|file| file.starts_with(PREFIX)))
}
