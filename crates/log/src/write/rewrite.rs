//! New copies of the checkpoint, written a piece with each commit, so that a large table holds up none.
//!
//! The pieces are ranges of the live table, each as of its own commit. Every seal in between adds the table's
//! changes since the seal before, and the last one adds the runs and segments. Later entries count over earlier
//! ones, so the whole is exact as of that last seal.

use std::io;

use super::checkpoint::{CHECKPOINT_SALT, encode, footprint_of_copies};
use crate::Disk;
use crate::format::{self, CHECKPOINTS, Entry, FIRST_FRAME, NEW_CHECKPOINTS, proof_of_sync};
use crate::table::Table;

pub struct Rewrite {
    /// The key from which the table has yet to be copied, if any is left.
    rest: Option<Vec<u8>>,
    /// Copied and not yet written, as encoded entries.
    piece: Vec<u8>,
    /// The bytes of the pieces that have been written.
    written: usize,
    /// The size of each new file. Zero until they exist.
    end: u32,
}

impl Rewrite {
    pub fn new() -> Self {
        Self { rest: Some(Vec::new()), piece: Vec::new(), written: 0, end: 0 }
    }

    pub fn has_whole_table(&self) -> bool {
        self.rest.is_none()
    }

    /// The room that both new files take.
    pub fn footprint(&self) -> u64 {
        footprint_of_copies(self.end)
    }

    /// About how much of the table each has yet to get.
    pub fn unwritten(&self, table: &Table) -> u64 {
        table.bytes().saturating_sub(self.written).max(self.piece.len()) as u64
    }

    /// Takes about `bytes` more of the table, all of whose changes must be in this commit or an earlier one.
    pub fn copy(&mut self, table: &Table, bytes: usize) {
        let Some(first) = self.rest.take() else { return };
        for (key, value) in table.entries_from(&first) {
            if self.piece.len() >= bytes {
                self.rest = Some(key.to_vec());
                break;
            }
            Entry::Put { key, value }.encode(&mut self.piece);
        }
    }

    /// Adds the piece, and then `entries`, to both new files. Nothing reads those before they are synced and
    /// renamed, so the proof of the sync can go first.
    pub fn write(&mut self, disk: &dyn Disk, entries: Vec<Entry>) -> io::Result<()> {
        let piece = std::mem::take(&mut self.piece);
        if piece.is_empty() && entries.is_empty() {
            return Ok(());
        }
        let commit = encode(self.end.max(FIRST_FRAME), Entry::decode_all(&piece).chain(entries));
        let mut bytes = if self.end == 0 { [format::header(), commit].concat() } else { commit };
        let end = self.end + bytes.len() as u32;
        bytes.extend(proof_of_sync(CHECKPOINT_SALT, end));
        for name in NEW_CHECKPOINTS {
            let file = if self.end == 0 { disk.create(name)? } else { disk.open(name)? };
            file.write_at(self.end.into(), &bytes)?;
            file.sync()?;
        }
        (self.end, self.written) = (end, self.written + piece.len());
        Ok(())
    }

    /// Puts the new files in the place of the old ones. Returns their size.
    pub fn install(&self, disk: &dyn Disk) -> io::Result<u32> {
        for (new, name) in NEW_CHECKPOINTS.into_iter().zip(CHECKPOINTS) {
            disk.rename(new, name)?;
            disk.sync_names()?;
        }
        Ok(self.end)
    }

    pub fn abandon(self, disk: &dyn Disk) {
        NEW_CHECKPOINTS.iter().for_each(|name| drop(disk.remove(name)));
    }
}
