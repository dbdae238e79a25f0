//! The checkpoint: all that the sealed segments add up to, so that opening need not read them.
//!
//! Each seal appends what changed, and the file is rewritten once it has doubled, so the cost follows the
//! changes and not the size of the table. That happens sooner when room is wanted. Two copies are kept, because a peer cannot give the table back.

use std::io;
use std::ops::Range;

use super::ROOM_FOR_SEAL;
use super::reserve::{Reserve, is_lack_of_room};
use super::rewrite::Rewrite;
use crate::format::{
    self, CHECKPOINTS, Entry, Frame, FrameWriter, NEW_CHECKPOINTS, Salt, Scan, SegmentNo, keep_newest,
    proof_of_sync,
};
use crate::table::Table;
use crate::{Disk, OpenError};

/// Nothing after a hole in a checkpoint is used, so its salt need not be secret.
pub const CHECKPOINT_SALT: Salt = Salt(u64::from_le_bytes(*b"chkpoint"));
/// The two files, and their successors during a rewrite.
pub const CHECKPOINT_COPIES: u64 = 4;
/// Opening sorts one of so many pieces at a time.
const PIECES: usize = 16;
/// Files and journals smaller than this are not worth condensing.
const SMALL: usize = 16 << 10;

/// The commits of one copy, up to any damage.
#[derive(Default)]
pub struct CheckpointCopy {
    name: &'static str,
    /// Where the bodies of their frames lie.
    bodies: Vec<Range<usize>>,
    /// The first segment that it does not cover.
    tail: Option<SegmentNo>,
    /// The end of its first commit that covers a segment, which is the size that it was last rewritten to.
    base: u32,
    end: u32,
    /// Whether the file can be appended to.
    intact: bool,
}

impl CheckpointCopy {
    pub fn parse(file: &'static str, bytes: &[u8]) -> Result<Self, OpenError> {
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
        let bodies = scan
            .frames
            .iter()
            .filter(|frame| frame.span.end <= last.span.end)
            .map(|frame| frame.span.end as usize - frame.body.len()..frame.span.end as usize);
        Ok(Self {
            name: file,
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

    /// The better of two copies has the higher.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.tail, self.intact)
    }

    /// Turns the file's `bytes` into pieces of encoded entries, oldest first, so that each can be freed once it is used.
    pub fn into_pieces(self, mut bytes: Vec<u8>) -> Vec<Vec<u8>> {
        let mut pieces = Vec::new();
        for bodies in self.bodies.rchunks(self.bodies.len().div_ceil(PIECES).max(1)) {
            pieces.insert(0, bodies.iter().map(|body| &bytes[body.clone()]).collect::<Vec<_>>().concat());
            bytes.truncate(bodies[0].start);
            bytes.shrink_to_fit();
        }
        pieces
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
    /// If they differ and one is intact: its name, and the other's.
    mendable: Option<(&'static str, &'static str)>,
    base: u32,
    end: u32,
    /// What the runs and segments took at this boot's last rewrite.
    snapshot_bytes: usize,
    /// Changes to the table since the last snapshot, as encoded entries.
    journal: Vec<u8>,
    condensed_journal: usize,
    /// The journal of the snapshot that a seal has yet to write.
    sealed_journal: Vec<u8>,
    rewrite: Option<Rewrite>,
    /// Whether that needs the room of one of the old files.
    pub replaces_copy: bool,
}

impl Checkpoint {
    pub fn new(newer: &CheckpointCopy, older: &CheckpointCopy) -> Self {
        let alike = newer.intact && older.intact && (newer.tail, newer.end) == (older.tail, older.end);
        let CheckpointCopy { tail: covered, base, end, .. } = *newer;
        Self {
            covered,
            needs_everything: !alike,
            mendable: (newer.intact && !alike)
                .then(|| (newer.name, CHECKPOINTS[usize::from(newer.name == CHECKPOINTS[0])])),
            base,
            end,
            snapshot_bytes: 0,
            journal: Vec::new(),
            condensed_journal: 0,
            sealed_journal: Vec::new(),
            rewrite: None,
            replaces_copy: false,
        }
    }

    /// Copies an intact file over the other, if that differs. Unlike a rewrite, this needs no more room.
    pub fn mend(&mut self, disk: &dyn Disk) {
        let Some((intact, other)) = self.mendable.take() else { return };
        let draft = NEW_CHECKPOINTS[0];
        let copied = match copy_file(disk, intact, draft) {
            Err(error) if is_lack_of_room(&error) => {
                disk.remove(other).and_then(|()| copy_file(disk, intact, draft))
            }
            copied => copied,
        };
        let installed = copied.and_then(|()| disk.rename(draft, other)).and_then(|()| disk.sync_names());
        self.needs_everything = installed.inspect_err(|_| drop(disk.remove(draft))).is_err();
    }

    /// For a disk on which no seal fits: removes one of two intact files, if that leaves room to rewrite both.
    pub fn drop_bloated_copy(&mut self, disk: &dyn Disk, table: &Table) {
        if self.spare_copy() > self.room_to_rewrite(table) + 2 * ROOM_FOR_SEAL {
            self.drop_copy(disk);
        }
    }

    /// The room of one file, if the other is as good.
    pub fn spare_copy(&self) -> u64 {
        if self.needs_everything { 0 } else { self.end.into() }
    }

    fn drop_copy(&mut self, disk: &dyn Disk) {
        if !std::mem::replace(&mut self.needs_everything, true) {
            disk.remove(CHECKPOINTS[1]).and_then(|()| disk.sync_names()).ok();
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
            + CHECKPOINT_COPIES * (self.journal.len() + self.sealed_journal.len()) as u64
    }

    /// The room that both copies take for the table's changes since the last snapshot.
    pub fn room_to_append(&self) -> u64 {
        2 * (self.journal.len() + self.sealed_journal.len()) as u64
    }

    /// The room that the new copies have yet to take, if a rewrite ends with the next seal.
    pub fn room_to_rewrite(&self, table: &Table) -> u64 {
        let whole = footprint_of_copies((table.bytes() + self.snapshot_bytes) as u32);
        let begun = self.rewrite.as_ref().filter(|rewrite| rewrite.footprint() > 0);
        begun.map_or(whole, |rewrite| 2 * rewrite.unwritten(table) + self.room_to_append())
    }

    /// Whether a rewrite would free an eighth of the room.
    pub fn is_wasteful(&self, table: &Table) -> bool {
        self.end as usize + self.journal.len() > (table.bytes() + self.snapshot_bytes) * 8 / 7 + SMALL
    }

    pub fn is_rewriting(&self) -> bool {
        self.rewrite.is_some()
    }

    /// Gives a rewrite about `bytes` more of the table. A seal starts one if it is due, or `wanted` for its room. Returns
    /// whether one has it all.
    pub fn copy_table(&mut self, table: &Table, bytes: usize, seals: bool, wanted: bool) -> bool {
        let doubled = self.end as usize + self.journal.len() > 2 * self.base as usize + SMALL;
        if seals && (doubled || wanted || self.needs_everything) {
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

    /// Notes that a snapshot was not written. If only room was lacking, the next one includes it, and needs no rewrite.
    pub fn skip(&mut self, disk: &dyn Disk, snapshot: &Snapshot, error: &io::Error) {
        let missed = std::mem::take(&mut self.sealed_journal);
        self.needs_everything |= !is_lack_of_room(error);
        if !self.needs_everything {
            self.journal = [&missed[..], &snapshot.entries, &self.journal].concat();
        }
        self.abandon_rewrite(disk);
    }

    pub fn write(&mut self, disk: &dyn Disk, snapshot: &Snapshot, reserve: &mut Reserve) {
        let journal = std::mem::take(&mut self.sealed_journal);
        if std::mem::take(&mut self.replaces_copy) && self.has_new_copies() {
            self.drop_copy(disk);
        }
        match self.try_write(disk, &journal, snapshot, reserve) {
            Ok(()) if self.has_new_copies() => self.snapshot_bytes = snapshot.entries.len(),
            Ok(()) => self.covered = Some(snapshot.tail),
            Err(error) => {
                self.sealed_journal = journal;
                self.skip(disk, snapshot, &error);
            }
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
            _ => {
                self.needs_everything = true;
                self.abandon_rewrite(disk);
            }
        }
    }

    fn try_write(
        &mut self,
        disk: &dyn Disk,
        journal: &[u8],
        snapshot: &Snapshot,
        reserve: &mut Reserve,
    ) -> io::Result<()> {
        let table_changes = keep_newest(Entry::decode_all(journal));
        let rest = Entry::decode_all(&snapshot.entries).chain([Entry::Tail(snapshot.tail)]);
        let Some(rewrite) = &mut self.rewrite else { return self.append(disk, table_changes, rest, reserve) };
        // Pieces that are copied from now on have these changes in them.
        let missed = if rewrite.footprint() == 0 { Vec::new() } else { table_changes.clone() };
        if !rewrite.has_whole_table() {
            if rewrite.write(disk, missed).is_err() {
                self.abandon_rewrite(disk);
            }
            return self.append(disk, table_changes, rest, reserve);
        }
        match rewrite.write(disk, missed.into_iter().chain(rest.clone()).collect()) {
            // A failure must not make the next seal need the room that this one has not found.
            Err(_) if !self.needs_everything => {
                self.abandon_rewrite(disk);
                self.append(disk, table_changes, rest, reserve)
            }
            written => written,
        }
    }

    /// Writes the piece that this commit has copied, if any. After a failure, the next seal starts over.
    pub fn advance_rewrite(&mut self, disk: &dyn Disk) {
        if self.rewrite.as_mut().is_some_and(|rewrite| rewrite.write(disk, Vec::new()).is_err()) {
            self.abandon_rewrite(disk);
        }
    }

    fn abandon_rewrite(&mut self, disk: &dyn Disk) {
        self.replaces_copy = false;
        if let Some(rewrite) = self.rewrite.take() {
            rewrite.abandon(disk);
        }
    }

    fn append<'a>(
        &mut self,
        disk: &dyn Disk,
        table_changes: Vec<Entry<'a>>,
        rest: impl Iterator<Item = Entry<'a>>,
        reserve: &mut Reserve,
    ) -> io::Result<()> {
        let (position, commit) = (self.end, encode(self.end, table_changes.into_iter().chain(rest)));
        let end = position + commit.len() as u32;
        for name in CHECKPOINTS {
            let file = disk.open(name)?;
            if file.size()? > u64::from(position + Frame::size_with(0)) {
                // No frame of an earlier try may be left behind this one.
                file.truncate(position.into()).and_then(|()| file.sync())?;
            }
            // Only a checkpoint lets segments go, so it is worth the reserve.
            while let Err(error) = file.write_at(position.into(), &commit) {
                if !is_lack_of_room(&error) || !reserve.release(commit.len()) {
                    return Err(error);
                }
            }
            file.sync()?;
            file.write_at(end.into(), &proof_of_sync(CHECKPOINT_SALT, end)).ok();
        }
        self.end = end;
        Ok(())
    }
}

fn copy_file(disk: &dyn Disk, from: &str, to: &str) -> io::Result<()> {
    let (from, to, mut buffer) = (disk.open(from)?, disk.create(to)?, vec![0; 1 << 20]);
    let size = from.size()?;
    for position in (0..size).step_by(buffer.len()) {
        buffer.truncate((size - position) as usize);
        from.read_at(position, &mut buffer)?;
        to.write_at(position, &buffer)?;
    }
    to.sync()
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
