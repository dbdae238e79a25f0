//! The files that applications are still giving to the node.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Result;
use sha2::{Digest, Sha256};

use super::notes::FileId;
use super::shelf::{Shelf, UNSYNCED_BYTES};

/// How long an upload may pause before its room is freed. A client that then goes on starts again.
const PATIENCE: Duration = Duration::from_secs(60);
/// The same while another needs its place or its room. A client gives a piece each second, and does not say when it gives up.
const PATIENCE_IN_NEED: Duration = Duration::from_secs(3);
/// The most uploads at once. Each keeps a file open, of the hundred that the log and the clients leave.
const MOST: usize = 32;

pub struct Upload {
    file: File,
    checksum: Sha256,
    pub size: u64,
    pub bytes: u64,
    /// When its last piece was answered.
    touched: Instant,
}

impl Upload {
    /// Returns the checksum once all of the file is fsynced.
    pub fn append(&mut self, data: &[u8]) -> Result<Option<[u8; 32]>> {
        self.file.write_all(data)?;
        self.checksum.update(data);
        let before = self.bytes;
        self.bytes += data.len() as u64;
        let is_whole = self.bytes == self.size;
        if is_whole || before / UNSYNCED_BYTES != self.bytes / UNSYNCED_BYTES {
            self.file.sync_data()?;
        }
        self.touched = Instant::now();
        Ok(is_whole.then(|| self.checksum.clone().finalize().into()))
    }
}

#[derive(Default)]
pub struct Uploads {
    pub files: BTreeMap<FileId, Upload>,
    /// Every piece that had come by then has been taken. A pause ends there, since a later piece may be waiting for the node.
    pub served_until: Option<Instant>,
}

impl Uploads {
    pub fn is_full(&self) -> bool {
        self.files.len() >= MOST
    }

    pub fn begin(&mut self, shelf: &Shelf, id: FileId, size: u64) -> Result<()> {
        let file = shelf.make(id, size).inspect_err(|_| drop(shelf.remove_all(id)))?;
        self.files
            .insert(id, Upload { file, checksum: Sha256::new(), size, bytes: 0, touched: Instant::now() });
        Ok(())
    }

    fn paused_for(&self, time: Duration) -> impl Iterator<Item = (&FileId, &Upload)> {
        self.files.iter().filter(move |(_, upload)| Some(upload.touched + time) < self.served_until)
    }

    /// The most bytes that [dropping](Self::drop_idlest) would free.
    pub fn idle_bytes(&self) -> u64 {
        self.paused_for(PATIENCE_IN_NEED).map(|(_, upload)| upload.size).sum()
    }

    /// Drops the one that has paused for longest, for the sake of another. Returns whether it has.
    pub fn drop_idlest(&mut self, shelf: &Shelf) -> bool {
        let Some((&id, _)) = self.paused_for(PATIENCE_IN_NEED).min_by_key(|(_, upload)| upload.touched)
        else {
            return false;
        };
        self.files.remove(&id);
        shelf.remove_all(id).is_ok()
    }

    pub fn drop_abandoned(&mut self, shelf: &Shelf) -> Result<()> {
        let abandoned = Vec::from_iter(self.paused_for(PATIENCE).map(|(id, _)| *id));
        abandoned.into_iter().try_for_each(|id| {
            self.files.remove(&id);
            shelf.remove_all(id)
        })
    }
}
