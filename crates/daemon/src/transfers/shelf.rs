//! The folder `files/`: each file's bytes, and beside them what this node has still to do about it.
//!
//! A state is saved after the bytes that it speaks of are fsynced. Bytes without a state are an upload that a crash has cut
//! off, and a whole incoming file without bytes has been removed.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use anyhow::{Context, Result};
use rille_log::HeldBlocks;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::notes::{FileId, Place, encode, id_text, parse_id};
use super::receiver::Incoming;
use super::sender::Outgoing;
use crate::directory::{create_dir, replace_file};

/// The room that files leave on the disk, in bytes, so that the log can still take chunks and two of the largest records.
pub const LEFT_FREE: u64 = 48 << 20;
/// The most bytes that are written before an fsync, so that no single one takes long.
pub const UNSYNCED_BYTES: u64 = 8 << 20;
pub const STATE: &str = "state";

#[derive(Serialize, Deserialize)]
pub enum Saved {
    Outgoing(Outgoing),
    Incoming(Incoming),
}

#[derive(Clone)]
pub struct Shelf(pub PathBuf);

impl Shelf {
    /// Every state, or `None` for a damaged one, with whether its bytes are there. It clears away all else.
    pub fn load(&self) -> Result<Vec<(FileId, Option<Saved>, bool)>> {
        let mut found = Vec::new();
        for id in self.ids()? {
            if !self.has_state(id)? {
                self.remove_bytes(id)?;
            } else {
                found.push((id, self.state(id)?, self.has_bytes(id)?));
            }
        }
        Ok(found)
    }

    pub fn ids(&self) -> io::Result<BTreeSet<FileId>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeSet::new()),
            entries => entries?,
        };
        entries
            .filter_map(|entry| entry.map(|it| parse_id(it.path().file_stem()?.to_str()?)).transpose())
            .collect()
    }

    pub fn has_state(&self, id: FileId) -> io::Result<bool> {
        self.state_path(id).try_exists()
    }

    pub fn has_bytes(&self, id: FileId) -> io::Result<bool> {
        self.path(id).try_exists()
    }

    /// `None` if it is damaged.
    pub fn state(&self, id: FileId) -> io::Result<Option<Saved>> {
        Ok(decode(&fs::read(self.state_path(id))?, self.has_bytes(id)?))
    }

    pub fn checksum(&self, id: FileId) -> io::Result<[u8; 32]> {
        let mut checksum = Sha256::new();
        io::copy(&mut File::open(self.path(id))?, &mut checksum).map(|_| checksum.finalize().into())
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
        create_dir(&self.0, 0o700).and_then(|()| replace_file(&self.state_path(id), checked(saved), 0o600))
    }

    /// Changes a flag or the stage of a saved state in place, since taking and cancelling files is what frees a full disk.
    /// Returns whether there is one.
    fn amend(&self, id: FileId, change: impl FnOnce(&mut Saved)) -> Result<bool> {
        let Some(mut saved) = self.has_state(id)?.then(|| self.state(id)).transpose()?.flatten() else {
            return Ok(false);
        };
        change(&mut saved);
        let file = File::options().write(true).open(self.state_path(id))?;
        let bytes = checked(&saved);
        // An older release's state is shorter. A power cut could keep the new bytes and the old length, so only a full disk risks that.
        if bytes.len() as u64 != file.metadata()?.len() && self.save(id, &saved).is_ok() {
            return Ok(true);
        }
        file.write_all_at(&bytes, 0)?;
        file.sync_data()?;
        Ok(true)
    }

    pub fn amend_outgoing(&self, id: FileId, change: impl FnOnce(&mut Outgoing)) -> Result<bool> {
        self.amend(id, |saved| {
            if let Saved::Outgoing(file) = saved {
                change(file)
            }
        })
    }

    pub fn amend_incoming(&self, id: FileId, change: impl FnOnce(&mut Incoming)) -> Result<bool> {
        self.amend(id, |saved| {
            if let Saved::Incoming(file) = saved {
                change(file)
            }
        })
    }

    /// Frees the room of a file's bytes. The disk must know of that before another file [takes the blocks](HeldBlocks).
    pub fn empty(&self, id: FileId) -> io::Result<()> {
        self.open(id).and_then(|file| file.set_len(0).and_then(|()| file.sync_data()))
    }

    /// Durably, since a file that comes back after a power cut would be handed over or sent again.
    pub fn remove_bytes(&self, id: FileId) -> Result<()> {
        if remove(self.path(id))? { Ok(File::open(&self.0)?.sync_all()?) } else { Ok(()) }
    }

    pub fn remove_all(&self, id: FileId) -> Result<()> {
        remove(self.state_path(id)).and_then(|_| remove(self.path(id))).map(drop)
    }

    pub(super) fn path(&self, id: FileId) -> PathBuf {
        self.0.join(id_text(id))
    }

    pub(super) fn state_path(&self, id: FileId) -> PathBuf {
        self.path(id).with_extension(STATE)
    }
}

/// Returns whether it was there.
fn remove(path: PathBuf) -> Result<bool> {
    let _held = HeldBlocks::of(&path);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        outcome => outcome.map(|()| true).with_context(|| format!("cannot remove {}", path.display())),
    }
}

fn checked(saved: &Saved) -> Vec<u8> {
    let (manifest, accepted_in) = match saved {
        Saved::Outgoing(file) => (&file.manifest, file.accepted_in),
        Saved::Incoming(file) => (&file.manifest, None),
    };
    let state = encode(&(saved, &manifest.follows, accepted_in, manifest.revision));
    [&crc32fast::hash(&state).to_le_bytes(), &state[..]].concat()
}

pub fn decode(checked: &[u8], has_bytes: bool) -> Option<Saved> {
    let (checksum, state) = checked.split_first_chunk()?;
    // A state of 0.6.0 lacks the last flags. Without its bytes, an outgoing file, whose first byte is 0, was cancelled.
    let flags = [u8::from(!has_bytes && state.first() == Some(&0)), 0];
    let padded = [state, &flags].concat();
    let (mut saved, rest) = postcard::take_from_bytes(&padded).ok()?;
    // One of 0.8.0 has nothing further.
    let (follows, accepted_in, revision): (Vec<Place>, _, _) =
        if rest.len() > flags.len() { postcard::from_bytes(rest).ok()? } else { Default::default() };
    let manifest = match &mut saved {
        Saved::Outgoing(file) => {
            // It lacks that flag too. An emptied copy is still there.
            (file.is_emptied, file.accepted_in) = (file.is_emptied && has_bytes, accepted_in);
            &mut file.manifest
        }
        Saved::Incoming(file) => &mut file.manifest,
    };
    (manifest.follows, manifest.revision) = (follows, revision);
    (u32::from_le_bytes(*checksum) == crc32fast::hash(state)).then_some(saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_of_0_8_0_is_read_and_keeps_what_is_added_to_it() {
        let manifest = ("file", "plan", "rover", 5u64, [7u8; 32], false, false, 900u64, None::<u64>);
        // An outgoing file in its first pass, with all of it queued.
        let state = encode(&(0u8, manifest, 0u32, [(0u64, 5u64)].as_slice(), false));
        let old = [&crc32fast::hash(&state).to_le_bytes(), &state[..]].concat();
        for has_bytes in [true, false] {
            let Some(Saved::Outgoing(mut file)) = decode(&old, has_bytes) else { panic!("it is damaged") };
            assert_eq!(
                (file.manifest.sent_ms, file.manifest.follows.len(), file.accepted_in),
                (900, 0, None)
            );
            assert!(!file.is_cancelled && !file.is_emptied);
            (file.manifest.follows, file.accepted_in) = (vec![Place { origin: 1, rank: (2, 3) }], Some(4));
            file.manifest.revision = 5;
            let new = checked(&Saved::Outgoing(file.clone()));
            let Some(Saved::Outgoing(read)) = decode(&new, has_bytes) else { panic!("it is damaged") };
            assert_eq!((read.manifest, read.accepted_in), (file.manifest, Some(4)));
        }
    }
}
