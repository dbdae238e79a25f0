//! The checkpoint: all that the sealed segments add up to, so that opening need not read them.
//!
//! Each seal appends what changed, and the file is rewritten once it has doubled, so the cost follows the
//! changes and not the size of the table. Two copies are kept, because a peer cannot give the table back.

use std::io;

use super::rewrite::Rewrite;
use crate::format::{
    self, CHECKPOINTS, Entry, FrameWriter, Salt, Scan, SegmentNo, keep_newest, proof_of_sync,
};
use crate::table::Table;
use crate::{Disk, OpenError};

/// Nothing after a hole in a checkpoint is used, so its salt need not be secret.
pub const CHECKPOINT_SALT: Salt = Salt(u64::from_le_bytes(*b"chkpoint"));
/// Files and journals smaller than this are not worth condensing.
const SMALL: usize = 16 << 10;

/// The commits of one copy, up to any damage.
#[derive(Default)]
pub struct CheckpointCopy<'a> {
    bodies: Vec<&'a [u8]>,
    /// The first segment that it does not cover.
    pub tail: Option<SegmentNo>,
    /// The end of its first commit that covers a segment, which is the size that it was last rewritten to.
    base: u32,
    end: u32,
    /// Whether the file can be appended to.
    intact: bool,
}

impl<'a> CheckpointCopy<'a> {
    pub fn parse(file: &str, bytes: &'a [u8]) -> Result<Self, OpenError> {
        let scan = Scan::growing(CHECKPOINT_SALT, bytes);
        let intact = format::header_is_intact(file, bytes)? && scan.damage.is_empty() && scan.torn_bytes == 0;
        let readable = scan.damage.first().map_or(scan.end, |span| span.start);
        let ends = scan.frames.iter().filter(|frame| frame.ends_commit && frame.span.end <= readable);
        let mut seals = ends.filter_map(|frame| match Entry::decode_all(frame.body).last() {
            Some(Entry::Tail(tail)) => Some((frame, tail)),
            _ => None,
        });
        let Some(oldest @ (first, _)) = seals.next() else { return Ok(Self::default()) };
        let (last, tail) = seals.next_back().unwrap_or(oldest);
        let bodies =
            scan.frames.iter().filter(|frame| frame.span.end <= last.span.end).map(|frame| frame.body);
        Ok(Self {
            bodies: bodies.collect(),
            tail: Some(tail),
            base: first.span.end,
            end: last.span.end,
            intact,
        })
    }

    pub fn is_intact(&self) -> bool {
        self.intact
    }

    /// Oldest first.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'a>> {
        self.bodies.iter().flat_map(|body| Entry::decode_all(body))
    }
}

/// The state of runs and segments at a seal, as encoded entries.
pub struct Snapshot {
    /// What changed since the last snapshot. If a rewrite ends with this seal, all.
    pub entries: Vec<u8>,
    pub tail: SegmentNo,
}

pub struct Checkpoint {
    /// The first segment that the newer copy does not cover.
    covered: Option<SegmentNo>,
    /// Whether the files cannot be built on: they differ, or a snapshot was lost.
    needs_everything: bool,
    base: u32,
    end: u32,
    /// Changes to the table since the last snapshot, as encoded entries.
    journal: Vec<u8>,
    condensed_journal: usize,
    /// The journal of the snapshot that a seal has yet to write.
    sealed_journal: Vec<u8>,
    rewrite: Option<Rewrite>,
}

impl Checkpoint {
    pub fn new(newer: &CheckpointCopy, older: &CheckpointCopy) -> Self {
        let alike = newer.intact && older.intact && (newer.tail, newer.end) == (older.tail, older.end);
        let CheckpointCopy { tail: covered, base, end, .. } = *newer;
        Self {
            covered,
            needs_everything: !alike,
            base,
            end,
            journal: Vec::new(),
            condensed_journal: 0,
            sealed_journal: Vec::new(),
            rewrite: None,
        }
    }

    /// Segments below this number are not needed for opening.
    pub fn covered(&self) -> SegmentNo {
        self.covered.unwrap_or(0)
    }

    pub fn needs_everything(&self) -> bool {
        self.needs_everything
    }

    /// The room that both copies take, and the new ones so far.
    pub fn footprint(&self) -> u64 {
        footprint_of_copies(self.end) + self.rewrite.as_ref().map_or(0, Rewrite::footprint)
    }

    /// The most room that the next snapshot's table entries, and a rewrite, need beyond that.
    pub fn headroom(&self) -> u64 {
        let rewritten = self.rewrite.as_ref().map_or(0, Rewrite::footprint);
        footprint_of_copies(self.end).saturating_sub(rewritten)
            + 4 * (self.journal.len() + self.sealed_journal.len()) as u64
    }

    /// Gives a rewrite about `bytes` more of the table; a seal starts one if it is due. Returns whether one has it all.
    pub fn copy_table(&mut self, table: &Table, bytes: usize, seals: bool) -> bool {
        let doubled = self.end as usize + self.journal.len() > 2 * self.base as usize + SMALL;
        if seals && (doubled || self.needs_everything) {
            self.rewrite.get_or_insert_with(Rewrite::new);
        }
        self.rewrite.as_mut().is_some_and(|rewrite| {
            // Files that cannot be built on are replaced at once.
            rewrite.copy(table, if self.needs_everything { usize::MAX } else { bytes });
            rewrite.has_whole_table()
        })
    }

    pub fn record(&mut self, table_change: &Entry) {
        table_change.encode(&mut self.journal);
    }

    /// Keeps the journal in proportion to the keys that changed.
    pub fn condense_journal(&mut self) {
        if self.journal.len() > 2 * self.condensed_journal + SMALL {
            let journal = std::mem::take(&mut self.journal);
            keep_newest(Entry::decode_all(&journal)).iter().for_each(|entry| self.record(entry));
            self.condensed_journal = self.journal.len();
        }
    }

    /// Sets the changes so far aside for the next [`write`](Self::write).
    pub fn seal_journal(&mut self) {
        (self.sealed_journal, self.condensed_journal) = (std::mem::take(&mut self.journal), 0);
    }

    /// Notes that a snapshot was not written.
    pub fn skip(&mut self, disk: &dyn Disk) {
        (self.needs_everything, self.sealed_journal) = (true, Vec::new());
        self.abandon_rewrite(disk);
    }

    pub fn write(&mut self, disk: &dyn Disk, snapshot: &Snapshot) {
        match self.try_write(disk, snapshot) {
            Ok(()) if self.has_new_copies() => {}
            Ok(()) => self.covered = Some(snapshot.tail),
            Err(_) => self.skip(disk),
        }
    }

    /// After a [`write`](Self::write), whether it has ended a rewrite, whose files must now be installed.
    pub fn has_new_copies(&self) -> bool {
        self.rewrite.as_ref().is_some_and(Rewrite::has_whole_table)
    }

    /// Puts the new copies, which cover the segments below `tail`, in the place of the old ones.
    pub fn install(&mut self, disk: &dyn Disk, tail: SegmentNo) {
        match self.rewrite.as_ref().map(|rewrite| rewrite.install(disk)) {
            Some(Ok(end)) => {
                (self.base, self.end, self.rewrite) = (end, end, None);
                (self.covered, self.needs_everything) = (Some(tail), false);
            }
            _ => self.skip(disk),
        }
    }

    fn try_write(&mut self, disk: &dyn Disk, snapshot: &Snapshot) -> io::Result<()> {
        let journal = std::mem::take(&mut self.sealed_journal);
        let table_changes = keep_newest(Entry::decode_all(&journal));
        let rest = Entry::decode_all(&snapshot.entries).chain([Entry::Tail(snapshot.tail)]);
        let Some(rewrite) = &mut self.rewrite else { return self.append(disk, table_changes, rest) };
        // Pieces that are copied from now on have these changes in them.
        let missed = if rewrite.footprint() == 0 { Vec::new() } else { table_changes.clone() };
        if !rewrite.has_whole_table() {
            if rewrite.write(disk, missed).is_err() {
                self.abandon_rewrite(disk);
            }
            return self.append(disk, table_changes, rest);
        }
        rewrite.write(disk, missed.into_iter().chain(rest).collect())
    }

    /// Writes the piece that this commit has copied, if any. After a failure, the next seal starts over.
    pub fn advance_rewrite(&mut self, disk: &dyn Disk) {
        if self.rewrite.as_mut().is_some_and(|rewrite| rewrite.write(disk, Vec::new()).is_err()) {
            self.abandon_rewrite(disk);
        }
    }

    fn abandon_rewrite(&mut self, disk: &dyn Disk) {
        if let Some(rewrite) = self.rewrite.take() {
            rewrite.abandon(disk);
        }
    }

    fn append<'a>(
        &mut self,
        disk: &dyn Disk,
        table_changes: Vec<Entry<'a>>,
        rest: impl Iterator<Item = Entry<'a>>,
    ) -> io::Result<()> {
        let (position, commit) = (self.end, encode(self.end, table_changes.into_iter().chain(rest)));
        self.end += commit.len() as u32;
        for name in CHECKPOINTS {
            let file = disk.open(name)?;
            file.write_at(position.into(), &commit)?;
            file.sync()?;
            file.write_at(self.end.into(), &proof_of_sync(CHECKPOINT_SALT, self.end))?;
        }
        Ok(())
    }
}

/// The room that two copies take, each with its proof of sync behind `end`. Zero if they do not exist.
pub fn footprint_of_copies(end: u32) -> u64 {
    if end == 0 { 0 } else { 2 * format::in_blocks(u64::from(end) + 16) }
}

/// One commit of a checkpoint.
pub fn encode<'a>(position: u32, entries: impl Iterator<Item = Entry<'a>>) -> Vec<u8> {
    let mut frames = FrameWriter::new(CHECKPOINT_SALT, position, Vec::new());
    for entry in entries {
        if frames.is_too_full_for(entry.usual_size()) {
            frames.cut();
        }
        entry.encode(frames.buffer());
    }
    frames.finish()
}
