//! Tells a log that is as its node left it from one that has been put back.
//!
//! No tool can set a file's *change time* (inode(7), utimensat(2)). So the caller makes a *witness*, a file that
//! is never touched again, and notes its change time in the table. Every copy of it has another. Each witness replaces
//! the last, so a tool that skips unchanged files finds none to skip in a backup from an earlier boot.
//!
//! That leaves two things:
//! - A backup of the last boot, of which only the files that differ are copied. A tool that restores their times leaves
//!   the tail with a change time that is not its modification time, since the log's own writes set both at once. One that
//!   does not still cuts the tail to its length, and so frees the room beyond that, or writes all of it, and so fills its hole.
//!   Where the tail lacked one of the two, it leaves a sign on the [`Stamp`].
//! - A directory that is moved back, which gets such a change time too. The witness holds those of the directories above.
//!
//! Invariants:
//! - Times are never compared with a clock, so a step of the clock is no sign.
//! - A witness is durable before it is noted, and is removed only after its successor's note, so a power cut is no sign.
//! - A sign lasts until a new witness has been noted, because the old one is voided before any write could erase it.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::bad_blocks::{BadBlocks, OnError};
use crate::format::{SegmentName, SegmentNo};
use crate::store::Tail;
use crate::write::proven;
use crate::{Disk, FileTimes, Log};

const PREFIX: &str = "witness-";
const STAMP_PREFIX: &str = "stamp-";
const VOID: &str = "-void";
/// The modification time of a void witness whose stamp has been kept on purpose. 0.5.0 kept all, whatever the sign.
const STAMP_KEPT: Duration = Duration::from_secs(Stamp::FIRST_SECOND);
/// A rename sets the times of the directory and of its parent within so many nanoseconds.
const ONE_MOMENT: u64 = 1_000_000_000;

/// A file, and when it was made.
#[derive(Debug, Serialize, Deserialize)]
pub struct Witness {
    file: String,
    /// Its change time.
    changed: u64,
}

/// Where a commit ends: its segment, and the position in that.
type End = (SegmentNo, u32);

/// A file whose modification time is made up, and says where the last commit ends.
///
/// A tool that skips it leaves it ahead of the backup. One that copies it without its times makes its two times equal. It is set
/// after the commit's sync, so a power cut can only leave it behind: by about a second, and only while the tail shows a restore too.
pub struct Stamp {
    pub file: String,
}

impl Stamp {
    /// The times lie between 2001 and 2018.
    const FIRST_SECOND: u64 = 1_000_000_000;
    /// The seconds count segments, and start again after so many.
    const SEGMENTS: SegmentNo = 1 << 18;
    /// The nanoseconds are the position. Some file systems keep only even seconds, so those differ by position too.
    const STEPS: u32 = 1021;

    /// `None` if there is no room, or the file system does not keep the two times apart.
    fn new(disk: &dyn Disk, file: String) -> io::Result<Option<Self>> {
        let stamp = Self { file };
        let make = || {
            let file = disk.create(&stamp.file)?;
            stamp.set(disk, (0, 0))?;
            // A copy writes nothing to an empty file.
            file.write_at(0, b"\n")?;
            stamp.set(disk, (0, 0))?;
            file.sync().and_then(|()| disk.times(&stamp.file))
        };
        if make().is_ok_and(|times| !times.are_from_a_write()) {
            return Ok(Some(stamp));
        }
        // One that is half made would pass for a copy.
        unless_gone(disk.remove(&stamp.file)).map(|()| None)
    }

    pub fn set(&self, disk: &dyn Disk, (segment, position): End) -> io::Result<()> {
        let step = segment % Self::SEGMENTS * Self::STEPS + position % Self::STEPS;
        let time = Duration::new(Self::FIRST_SECOND + 2 * u64::from(step), position.min(999_999_999));
        disk.set_modified(&self.file, time)
    }

    /// Whether a stamp with these `times` was set by a commit that ends after the log does.
    fn is_ahead(times: FileTimes, (segment, position): End) -> bool {
        let time = Duration::from_nanos(times.modified);
        let stamped = time.as_secs().wrapping_sub(Self::FIRST_SECOND) / 2 / u64::from(Self::STEPS);
        let Some(stamped) = SegmentNo::try_from(stamped).ok().filter(|it| *it < Self::SEGMENTS) else {
            return false;
        };
        let lead = stamped.wrapping_sub(segment) % Self::SEGMENTS;
        time.subsec_nanos() > 0 && lead < Self::SEGMENTS / 2 && (lead, time.subsec_nanos()) > (0, position)
    }
}

fn stamp_of(witness: &str) -> String {
    witness.replacen(PREFIX, STAMP_PREFIX, 1)
}

impl Log {
    /// Voids the witnesses if a stamp among `files` tells of a commit that the log lacks, or the tail has been written over.
    pub(crate) fn void_witnesses_if_gone_back(&self, files: &[String]) -> io::Result<()> {
        let end = (self.store.tail.name.number, self.store.tail.end);
        let is_ahead = |file: &String| self.disk.times(file).is_ok_and(|times| Stamp::is_ahead(times, end));
        let has_gone_back = files.iter().filter(|file| file.starts_with(STAMP_PREFIX)).any(is_ahead);
        if has_gone_back || self.is_tail_written_over()? { void_witnesses(&*self.disk) } else { Ok(()) }
    }

    /// Whether it lacks the room or the hole that its proof tells of. The log withdraws the proof's word before it cuts the tail
    /// itself, but for after damage.
    fn is_tail_written_over(&self) -> io::Result<bool> {
        let Tail { name, zeros, .. } = self.store.tail;
        let capacity = proven(&*self.disk, name.salt).map_or(0, |proven| proven.capacity);
        if capacity == 0 || self.opened_damaged {
            return Ok(false);
        }
        let file = self.disk.open(&name.file())?;
        Ok(file.capacity()? < capacity.into()
            || !zeros.map_or(Ok(true), |zeros| file.is_hole(zeros.into()))?)
    }

    /// Whether a witness is still as it was made. A disk that fails to say is no sign.
    pub fn has_witness(&self, Witness { file, changed }: &Witness) -> io::Result<bool> {
        let times = |file: &str| unless_gone(self.disk.times(file).map(Some));
        Ok(times(file)?.is_some_and(|times| times.changed == *changed)
            && !times(&stamp_of(file))?.is_some_and(FileTimes::are_from_a_write))
    }

    /// When a witness's stamp was made. A backup from an earlier boot has another birth than its log has noted. Of the signs of a
    /// restore, only those that `chown -R` leaves too keep the stamp.
    pub fn stamp_birth(&self, witness: &Witness) -> Option<u64> {
        self.disk.times(&stamp_of(&witness.file)).ok()?.born
    }

    /// Whether a witness of 0.5.0, which noted no birth, has the stamp that was made with it, and this version has kept that.
    /// Its noted time then lies between the two files' births, as it does for no copy.
    pub fn has_first_stamp(&self, Witness { file, changed }: &Witness) -> bool {
        let times = [format!("{file}{VOID}"), stamp_of(file)].map(|file| self.disk.times(&file));
        let [Ok(witness), Ok(stamp)] = times else { return false };
        Duration::from_nanos(witness.modified) == STAMP_KEPT
            && witness.born.zip(stamp.born).is_some_and(|(first, second)| (first..=second).contains(changed))
    }

    /// Whether this boot keeps a stamp. It is false while a commit runs.
    pub fn has_stamp(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.stamp.is_some())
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
        let disk = &*self.disk;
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

        let file = format!("{PREFIX}{id:012x}{}", mark(kept.iter(), self.store.tail.name.number));
        let witness = disk.create(&file)?;
        let above: Vec<_> =
            disk.times_above()?.iter().flat_map(|times| times.changed.to_le_bytes()).collect();
        if !above.is_empty() {
            // A full disk goes without.
            witness.write_at(0, &above).ok();
        }
        writer.stamp = Stamp::new(disk, stamp_of(&file))?;
        crate::lease::make_files(disk);
        witness.sync().and_then(|()| disk.sync_names())?;
        let changed = disk.times(&file)?.changed;
        writer.old_witnesses = kept;
        Ok(Witness { file, changed })
    }

    /// Gives this boot's stamp another birth, so that no backup from before can bring it along. Returns that. If the disk
    /// fails, the boot goes on without a stamp.
    ///
    /// # Panics
    /// As [`renew_witness`](Self::renew_witness) does.
    pub fn renew_stamp(&mut self) -> Option<u64> {
        let (disk, writer) = (&*self.disk, self.writer.as_mut().expect("the log is writable, and idle"));
        let file = writer.stamp.take()?.file;
        // One that is gone already was removed as a sign.
        writer.stamp = disk.remove(&file).and_then(|()| Stamp::new(disk, file)).ok()?;
        disk.sync_names().ok()?;
        disk.times(&writer.stamp.as_ref()?.file).ok()?.born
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
    void_witnesses(disk)?;
    remove_stamps(disk)
}

/// The same for a log that has one, on a sign that may be a false alarm.
pub fn void_witnesses(disk: &dyn Disk) -> io::Result<()> {
    // Their number still shows a [mixture](crate::mixture).
    let valid: Vec<_> = witnesses(disk)?.filter(|file| !file.ends_with(VOID)).collect();
    valid.iter().try_for_each(|file| unless_gone(disk.rename(file, &format!("{file}{VOID}"))))?;
    match newest_segment(&disk.list()?).and_then(|tail| disk.times(&tail.file()).ok()) {
        Some(tail) if !tail.are_from_a_write() => {
            // If this fails, a log of 0.5.0 counts as one from an earlier boot.
            valid.iter().for_each(|file| drop(disk.set_modified(&format!("{file}{VOID}"), STAMP_KEPT)));
            disk.sync_names()
        }
        // A directory that is moved back has its own stamp, however many boots have run elsewhere.
        _ => remove_stamps(disk),
    }
}

fn remove_stamps(disk: &dyn Disk) -> io::Result<()> {
    let mut stamps = disk.list()?.into_iter().filter(|file| file.starts_with(STAMP_PREFIX));
    stamps.try_for_each(|file| unless_gone(disk.remove(&file)))?;
    disk.sync_names()
}

/// A missing file is no error: another process may just have voided it.
pub(crate) fn unless_gone<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

/// Voids the witnesses if the directory or the newest of its `files` was last changed by something else than a write, or
/// if a directory above was moved.
pub(crate) fn void_witnesses_if_handled(disk: &dyn Disk, files: &[String]) -> io::Result<()> {
    let tail = newest_segment(files).map(SegmentName::file);
    for name in tail.as_deref().into_iter().chain(["."]) {
        if !disk.times(name)?.are_from_a_write() {
            return void_witnesses(disk);
        }
    }
    void_witnesses_if_moved(disk)
}

/// The last of those alone.
pub fn void_witnesses_if_moved(disk: &dyn Disk) -> io::Result<()> {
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
    if is_unmarked(witness) {
        // Nothing lists the harmless changes of that time, so only a write in the same moment counts.
        let made = disk.times(witness).map_or(u64::MAX, |times| times.changed);
        return above.windows(2).any(|times| {
            let (directory, parent) = (times[0], times[1]);
            directory.changed > made
                && !directory.are_from_a_write()
                && parent.modified.abs_diff(directory.changed) <= ONE_MOMENT
        });
    }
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

/// Whether a valid witness is one of 0.4.0, which has no [`mark`] and holds no times.
fn is_unmarked(witness: &str) -> bool {
    witness.strip_prefix(PREFIX).is_some_and(|id| !id.contains('-'))
}

/// Whether the witnesses among `files`, valid or not, may be of two histories.
///
/// A start leaves two for a while. The new one's mark then shows that the log has not gone beyond what that start opened.
pub(crate) fn are_of_two_histories(files: &[String]) -> bool {
    let witnesses = || files.iter().filter(|file| file.starts_with(PREFIX));
    let newest = newest_segment(files).map_or(0, |name| name.number);
    let has_seen_the_rest = |new: &String| {
        // The tail may have yet to be created.
        let marks = [newest, newest + 1].map(|tail| mark(witnesses().filter(|file| *file != new), tail));
        marks.iter().any(|mark| new.trim_end_matches(VOID).ends_with(mark))
    };
    witnesses().count() > 1 && !witnesses().any(has_seen_the_rest)
}

/// The end of a new witness's name: a checksum of the names of the other witnesses among `files`, and of the tail's number.
fn mark<'a>(files: impl Iterator<Item = &'a String>, tail: SegmentNo) -> String {
    let witnesses = files.filter(|file| file.starts_with(PREFIX));
    let names: BTreeSet<_> = witnesses.map(|file| file.trim_end_matches(VOID)).collect();
    format!("-{:08x}", crc32fast::hash(format!("{}-{tail}", String::from_iter(names)).as_bytes()))
}

fn newest_segment(files: &[String]) -> Option<SegmentName> {
    files.iter().filter(|file| file.ends_with(".log")).filter_map(|file| SegmentName::parse(file)).max()
}

fn witnesses(disk: &dyn Disk) -> io::Result<impl Iterator<Item = String> + use<>> {
    Ok(disk.list()?.into_iter().filter(|file| file.starts_with(PREFIX)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FsDisk;

    #[test]
    fn a_witness_without_times_shows_a_later_move_of_a_directory_above() {
        for moves_last in [false, true] {
            let home = tempfile::tempdir().unwrap();
            let (robot, aside) = (home.path().join("robot"), home.path().join("aside"));
            let log = robot.join("node/log");
            std::fs::create_dir_all(&log).unwrap();
            for moves in [!moves_last, moves_last] {
                // File times advance in ticks.
                std::thread::sleep(Duration::from_millis(30));
                match moves {
                    true => std::fs::rename(&robot, &aside).and_then(|()| std::fs::rename(&aside, &robot)),
                    false => std::fs::write(log.join("witness-000000000001"), ""),
                }
                .unwrap();
            }
            let disk = FsDisk::open(log).unwrap();
            void_witnesses_if_handled(&disk, &[]).unwrap();
            assert_eq!(witnesses(&disk).unwrap().all(|file| file.ends_with(VOID)), moves_last);
        }
    }

    #[test]
    fn a_stamp_is_ahead_only_of_a_log_that_ends_before_its_commit() {
        let home = tempfile::tempdir().unwrap();
        let disk = FsDisk::open(home.path()).unwrap();
        let stamp = Stamp::new(&disk, "stamp".into()).unwrap().unwrap();
        let is_ahead = |end| Stamp::is_ahead(disk.times("stamp").unwrap(), end);
        assert!(!is_ahead((0, 16)) && !is_ahead((Stamp::SEGMENTS - 1, 16)));
        for segment in [1, Stamp::SEGMENTS - 1, Stamp::SEGMENTS, 5 * Stamp::SEGMENTS + 7] {
            stamp.set(&disk, (segment, 5000)).unwrap();
            assert!([(segment, 4999), (segment - 1, 9000)].into_iter().all(is_ahead));
            assert!(![(segment, 5000), (segment, 5001), (segment + 1, 16)].into_iter().any(is_ahead));
        }
    }
}
