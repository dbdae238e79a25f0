//! The folder `files/`: each file's bytes, and beside them what this node has still to do about it.
//!
//! A state is saved after the bytes that it speaks of are fsynced. Bytes without a state are an upload that a crash has cut
//! off, and a state without bytes is a file that was removed.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::notes::{FileId, encode, id_text, parse_id};
use super::receiver::Incoming;
use super::sender::Outgoing;
use crate::directory::{create_dir, replace_file};

/// The room that files leave on the disk, in bytes, so that the log can still take chunks and two of the largest records.
const LEFT_FREE: u64 = 48 << 20;
/// The most bytes that are written before an fsync, so that no single one takes long.
pub const UNSYNCED_BYTES: u64 = 8 << 20;
const STATE: &str = "state";

#[derive(Serialize, Deserialize)]
pub enum Saved {
    Outgoing(Outgoing),
    Incoming(Incoming),
}

#[derive(Clone)]
pub struct Shelf(pub PathBuf);

impl Shelf {
    /// Every state, with whether its bytes are there. It clears away all else.
    pub fn load(&self) -> Result<Vec<(FileId, Saved, bool)>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut found = Vec::new();
        for path in entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()? {
            let Some(id) = path.file_stem().and_then(|stem| parse_id(stem.to_str()?)) else { continue };
            if path == self.state_path(id) {
                match decode(&fs::read(&path)?) {
                    Some(saved) => found.push((id, saved, self.path(id).try_exists()?)),
                    None => tracing::warn!("{} is damaged, so that file counts as lost here", path.display()),
                }
            } else if !self.state_path(id).try_exists()? {
                self.remove_bytes(id)?;
            }
        }
        Ok(found)
    }

    /// Sets room aside for a file, or fails with [`ErrorKind::StorageFull`] and leaves it empty.
    pub fn make(&self, id: FileId, size: u64) -> Result<File> {
        create_dir(&self.0, 0o700)?;
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(self.path(id))?;
        let disk = fstatvfs(&file)?;
        let free = (disk.f_bavail * disk.f_frsize).saturating_sub(LEFT_FREE);
        if size > free {
            let cause = format!("the file has {size} bytes, and the node's disk has room for {free}");
            return Err(io::Error::new(ErrorKind::StorageFull, cause).into());
        }
        match fallocate(&file, FallocateFlags::empty(), 0, size.max(1)) {
            // On ext3 or UBIFS the room cannot be held, and a later write may fail.
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(file.set_len(size).map(|()| file)?),
            Err(error) => Err(file.set_len(0).err().unwrap_or(error.into()).into()),
        }
    }

    pub fn open(&self, id: FileId) -> io::Result<File> {
        File::options().read(true).write(true).open(self.path(id))
    }

    pub fn read(&self, id: FileId, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.open(id)?.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    pub fn save(&self, id: FileId, saved: &Saved) -> Result<()> {
        let state = encode(saved);
        let checked = [&crc32fast::hash(&state).to_le_bytes(), &state[..]].concat();
        create_dir(&self.0, 0o700).and_then(|()| replace_file(&self.state_path(id), checked, 0o600))
    }

    /// Durably, since a file that comes back after a power cut would be handed over or sent again.
    pub fn remove_bytes(&self, id: FileId) -> Result<()> {
        if remove(self.path(id))? { Ok(File::open(&self.0)?.sync_all()?) } else { Ok(()) }
    }

    pub fn remove_all(&self, id: FileId) -> Result<()> {
        remove(self.state_path(id)).and_then(|_| remove(self.path(id))).map(drop)
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.0.join(id_text(id))
    }

    fn state_path(&self, id: FileId) -> PathBuf {
        self.path(id).with_extension(STATE)
    }
}

/// Returns whether it was there.
fn remove(path: PathBuf) -> Result<bool> {
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        outcome => outcome.map(|()| true).with_context(|| format!("cannot remove {}", path.display())),
    }
}

fn decode(checked: &[u8]) -> Option<Saved> {
    let (checksum, state) = checked.split_first_chunk()?;
    postcard::from_bytes(state).ok().filter(|_| u32::from_le_bytes(*checksum) == crc32fast::hash(state))
}
