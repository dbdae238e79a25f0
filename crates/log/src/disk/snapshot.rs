//! A log's files as of one commit, while their node goes on writing, sealing and removing them.
//!
//! Invariant: a snapshot is what a power cut just after one reported commit would leave, without the witness. It never has a commit
//! whose sync may yet fail, since the node would then write other records in that place.
//!
//! The node takes no part. What it has reported is never written over, and an open file outlasts its name. So it is enough to open all
//! files while none comes or goes, and to end the last at the place that the proof's file names.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::{Disk, DiskFile, FileTimes};
use crate::bad_blocks::{BadBlocks, OnError, read_past_bad_blocks};
use crate::format::{CHECKPOINTS, FIRST_FRAME, SYNCED, SegmentName, proof_of_sync};
use crate::write::proven;

/// How often a step is tried while the node is in its way.
const TRIES: usize = 1000;
const PAUSE: Duration = Duration::from_millis(10);

/// Whether a read of a snapshot has failed because the node has needed that segment's room. What it still held of that is in a newer snapshot.
pub fn is_reclaimed(error: &io::Error) -> bool {
    error.kind() == ErrorKind::StaleNetworkFileHandle
}

/// A [`Disk`] that cannot be changed, and does not change. Segments that the node removes keep their room until it is dropped,
/// unless the node is short of room: those [cannot be read any more](is_reclaimed).
pub struct DiskSnapshot {
    source: Arc<dyn Disk>,
    files: BTreeMap<String, Arc<dyn DiskFile>>,
}

impl DiskSnapshot {
    /// That of a log which its node has opened. It has every commit that was reported before this call.
    pub fn of_running(source: Arc<dyn Disk>) -> io::Result<Self> {
        let disk = &*source;
        let first = retry(disk, "", || last_commit(disk, &data_files(disk)?).map(Some))?;
        // A commit is reported even if its proof cannot be written, so one without a proof must end either way.
        retry(
            disk,
            "the node does not finish a commit, as its disk may be failing; stop the node first",
            || {
                let names = data_files(disk)?;
                let has_ended =
                    last_commit(disk, &names)? != first || !has_commit_after(disk, &names, first)?;
                Ok(has_ended.then_some(()))
            },
        )?;
        let too_fast = "the node makes and removes files faster than they can be opened";
        Ok(Self { files: retry(disk, too_fast, || cut_at_last_commit(disk))?, source })
    }

    /// That of a log which nobody writes to during this call. `unlocked` is the same directory, where its node may start afterwards.
    pub fn of_stopped(locked: &dyn Disk, unlocked: Arc<dyn Disk>) -> io::Result<Self> {
        let names = data_files(locked)?;
        let tail = segments(&names).next_back().map(SegmentName::file);
        let proof = locked.list()?.into_iter().filter(|name| name == SYNCED);
        let mut files = BTreeMap::new();
        for name in names.into_iter().chain(proof) {
            let file = locked.open(&name)?;
            let kept = if name == SYNCED || Some(&name) == tail.as_ref() {
                // A start rewrites these. And the last commit of a killed node counts only once it is durable.
                file.sync().ok();
                file.forget_cache()?;
                Fixed::of_bytes(BadBlocks::default().read_whole(&*file, OnError::Skip)?)
            } else {
                Fixed::prefix(file, u64::MAX)?
            };
            files.insert(name, kept);
        }
        Ok(Self { source: unlocked, files })
    }

    /// Its files by name, so that each can be closed once it is read.
    pub fn into_files(self) -> BTreeMap<String, Arc<dyn DiskFile>> {
        self.files
    }
}

/// Makes an attempt until it gives something. A file may vanish under it.
fn retry<T>(disk: &dyn Disk, cause: &str, attempt: impl Fn() -> io::Result<Option<T>>) -> io::Result<T> {
    let mut last = io::Error::other(cause);
    for _ in 0..TRIES {
        match attempt() {
            Ok(Some(outcome)) => return Ok(outcome),
            Ok(None) => last = io::Error::other(cause),
            Err(error) if error.kind() == ErrorKind::NotFound => last = error,
            Err(error) => return Err(error),
        }
        disk.pause(PAUSE);
    }
    Err(last)
}

/// Where the last commit with a proof ends.
fn last_commit(disk: &dyn Disk, names: &BTreeSet<String>) -> io::Result<(SegmentName, u32)> {
    let last = segments(names).rev().take(3).find_map(|name| Some((name, proven(disk, name.salt)?.end)));
    let cause = format!("`{SYNCED}` names no commit of the log; stop the node first");
    last.ok_or_else(|| io::Error::new(ErrorKind::NotFound, cause))
}

fn has_commit_after(
    disk: &dyn Disk,
    names: &BTreeSet<String>,
    (last, end): (SegmentName, u32),
) -> io::Result<bool> {
    for segment in segments(names).filter(|segment| segment.number >= last.number) {
        let position = if segment == last { end } else { FIRST_FRAME };
        let (proof, mut found) = (proof_of_sync(segment.salt, position), [0; 16]);
        read_past_bad_blocks(&*disk.open(&segment.file())?, position.into(), &mut found)?;
        // A commit starts with the same mark as the proof that it replaces.
        if found[..4] == proof[..4] && found != proof {
            return Ok(true);
        }
    }
    Ok(false)
}

/// `None` if a file has come or gone meanwhile.
fn cut_at_last_commit(disk: &dyn Disk) -> io::Result<Option<BTreeMap<String, Arc<dyn DiskFile>>>> {
    let (names, mut files) = (data_files(disk)?, BTreeMap::new());
    // These come first, so that all which they name is whole by the time that it is measured.
    for name in CHECKPOINTS.into_iter().filter(|name| names.contains(*name)) {
        files.insert(name.to_owned(), Fixed::prefix(disk.open(name)?, u64::MAX)?);
    }
    let (last, end) = last_commit(disk, &names)?;
    for name in &names {
        let Some(segment) = SegmentName::parse(name) else { continue };
        let limit = match segment.number.cmp(&last.number) {
            std::cmp::Ordering::Equal if *name == segment.file() => end.into(),
            std::cmp::Ordering::Greater if *name == segment.file() => FIRST_FRAME.into(),
            std::cmp::Ordering::Greater => continue,
            _ => u64::MAX,
        };
        files.insert(name.clone(), Fixed::prefix(disk.open(name)?, limit)?);
    }
    files.insert(SYNCED.into(), Fixed::of_bytes(proof_of_sync(last.salt, end).into()));
    Ok((data_files(disk)? == names).then_some(files))
}

/// The segments, their indexes and the checkpoints.
fn data_files(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    let is_data = |name: &String| SegmentName::parse(name).is_some() || CHECKPOINTS.contains(&name.as_str());
    Ok(disk.list()?.into_iter().filter(is_data).collect())
}

fn segments(names: &BTreeSet<String>) -> impl DoubleEndedIterator<Item = SegmentName> {
    names.iter().filter(|name| name.ends_with(".log")).filter_map(|name| SegmentName::parse(name))
}

fn refuse<T>() -> io::Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for DiskSnapshot {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.files.get(name).cloned().ok_or_else(|| io::Error::new(ErrorKind::NotFound, name))
    }

    fn create(&self, _name: &str) -> io::Result<Arc<dyn DiskFile>> {
        refuse()
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        refuse()
    }

    fn sync_names(&self) -> io::Result<()> {
        refuse()
    }

    fn times(&self, name: &str) -> io::Result<FileTimes> {
        self.source.times(name)
    }

    fn times_above(&self) -> io::Result<Vec<FileTimes>> {
        self.source.times_above()
    }

    fn set_modified(&self, _name: &str, _time: Duration) -> io::Result<()> {
        refuse()
    }

    fn sync_times(&self, _name: &str) -> io::Result<()> {
        refuse()
    }

    fn free_space(&self) -> io::Result<u64> {
        self.source.free_space()
    }

    fn free_files(&self) -> io::Result<u64> {
        self.source.free_files()
    }

    fn random(&self) -> u64 {
        self.source.random()
    }

    fn pause(&self, time: Duration) {
        self.source.pause(time);
    }
}

/// A file of a snapshot.
enum Fixed {
    /// The first bytes of one that may grow.
    Prefix(Arc<dyn DiskFile>, u64),
    Bytes(Vec<u8>),
}

impl Fixed {
    fn prefix(file: Arc<dyn DiskFile>, limit: u64) -> io::Result<Arc<dyn DiskFile>> {
        file.mark_in_use();
        let size = file.size()?.min(limit);
        Ok(Arc::new(Self::Prefix(file, size)))
    }

    fn of_bytes(bytes: Vec<u8>) -> Arc<dyn DiskFile> {
        Arc::new(Self::Bytes(bytes))
    }
}

impl DiskFile for Fixed {
    fn size(&self) -> io::Result<u64> {
        Ok(match self {
            Self::Prefix(_, size) => *size,
            Self::Bytes(bytes) => bytes.len() as u64,
        })
    }

    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Range { start, end } = position..position.saturating_add(buffer.len() as u64);
        match self {
            _ if end > self.size()? => return Err(ErrorKind::UnexpectedEof.into()),
            Self::Prefix(file, _) => file.read_at(position, buffer).map_err(|error| match file.size() {
                Ok(0) => {
                    io::Error::new(ErrorKind::StaleNetworkFileHandle, "the node has needed a segment's room")
                }
                _ => error,
            })?,
            Self::Bytes(bytes) => buffer.copy_from_slice(&bytes[start as usize..end as usize]),
        }
        Ok(())
    }

    fn write_at(&self, _position: u64, _bytes: &[u8]) -> io::Result<()> {
        refuse()
    }

    fn truncate(&self, _size: u64) -> io::Result<()> {
        refuse()
    }

    fn allocate(&self, _size: u64) -> io::Result<()> {
        refuse()
    }

    fn sync(&self) -> io::Result<()> {
        refuse()
    }

    fn forget_cache(&self) -> io::Result<()> {
        match self {
            Self::Prefix(file, _) => file.forget_cache(),
            Self::Bytes(_) => Ok(()),
        }
    }
}
