//! The checkpoint: all that the sealed segments add up to, so that opening need not read them.
//!
//! Each seal appends what changed, and the file is rewritten once it has doubled, so the cost follows the
//! changes and not the size of the table. Two copies are kept, because a peer cannot give the table back.

use std::io;

use super::write_file;
use crate::format::{
    self, CHECKPOINTS, Entry, FIRST_FRAME, FrameWriter, NEW_CHECKPOINT, Salt, Scan, SegmentNo, keep_newest,
    proof_of_sync,
};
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
    /// The end of its first commit, which is the size that it was last rewritten to.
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
        let mut ends = scan.frames.iter().filter(|frame| frame.ends_commit && frame.span.end <= readable);
        let Some(first) = ends.next() else { return Ok(Self::default()) };
        let last = ends.next_back().unwrap_or(first);
        let Some(Entry::Tail(tail)) = Entry::decode_all(last.body).last() else { return Ok(Self::default()) };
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

    /// Oldest first.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'a>> {
        self.bodies.iter().flat_map(|body| Entry::decode_all(body))
    }
}

/// The state of runs and segments at a seal, as encoded entries.
pub struct Snapshot {
    /// What changed since the last snapshot. If [`Checkpoint::needs_everything`], all, and the table too.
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
}

impl Checkpoint {
    pub fn new(newer: &CheckpointCopy, older: &CheckpointCopy) -> Self {
        let alike = newer.intact && older.intact && (newer.tail, newer.end) == (older.tail, older.end);
        let CheckpointCopy { tail: covered, base, end, .. } = *newer;
        Self { covered, needs_everything: !alike, base, end, journal: Vec::new(), condensed_journal: 0 }
    }

    /// Segments below this number are not needed for opening.
    pub fn covered(&self) -> SegmentNo {
        self.covered.unwrap_or(0)
    }

    pub fn needs_everything(&self) -> bool {
        self.needs_everything
    }

    /// The room that both copies take.
    pub fn footprint(&self) -> u64 {
        if self.end == 0 { 0 } else { 2 * format::in_blocks(u64::from(self.end) + 16) }
    }

    /// The most room that the next snapshot's table entries, and a rewrite, need beyond that.
    pub fn headroom(&self) -> u64 {
        self.footprint() / 2 + 3 * self.journal.len() as u64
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

    /// Notes that a snapshot was not written.
    pub fn skip(&mut self) {
        self.needs_everything = true;
        self.journal = Vec::new();
        self.condensed_journal = 0;
    }

    pub fn write(&mut self, disk: &dyn Disk, snapshot: &Snapshot) {
        let (journal, everything) = (std::mem::take(&mut self.journal), self.needs_everything);
        self.skip();
        let changes = Entry::decode_all(&snapshot.entries).chain([Entry::Tail(snapshot.tail)]);
        let written = if everything {
            self.rewrite(disk, encode_whole(changes))
        } else if self.end as usize + journal.len() + snapshot.entries.len() > 2 * self.base as usize + SMALL
        {
            self.merge(disk, Entry::decode_all(&journal).chain(changes))
                .and_then(|file| self.rewrite(disk, file))
        } else {
            self.append(disk, &keep_newest(Entry::decode_all(&journal).chain(changes)))
        };
        if written.is_ok() {
            (self.covered, self.needs_everything) = (Some(snapshot.tail), false);
        }
    }

    fn append(&mut self, disk: &dyn Disk, entries: &[Entry]) -> io::Result<()> {
        let (position, commit) = (self.end, encode(self.end, entries));
        self.end += commit.len() as u32;
        for name in CHECKPOINTS {
            let file = disk.open(name)?;
            file.write_at(position.into(), &commit)?;
            file.sync()?;
            file.write_at(self.end.into(), &proof_of_sync(CHECKPOINT_SALT, self.end))?;
        }
        Ok(())
    }

    /// A whole new file, from a copy that is still intact and `changes`.
    fn merge<'a>(&self, disk: &dyn Disk, changes: impl Iterator<Item = Entry<'a>>) -> io::Result<Vec<u8>> {
        for name in CHECKPOINTS {
            let Ok(bytes) = disk.open(name).and_then(|file| format::read_whole(&*file)) else { continue };
            if let Ok(copy) = CheckpointCopy::parse(name, &bytes)
                && copy.tail == self.covered
            {
                let changes: Vec<Entry> = changes.collect();
                return Ok(encode_whole(copy.entries().chain(changes)));
            }
        }
        Err(io::ErrorKind::InvalidData.into())
    }

    fn rewrite(&mut self, disk: &dyn Disk, mut file: Vec<u8>) -> io::Result<()> {
        let end = file.len() as u32;
        file.extend(proof_of_sync(CHECKPOINT_SALT, end));
        for name in CHECKPOINTS {
            write_file(disk, NEW_CHECKPOINT, &file)?;
            disk.rename(NEW_CHECKPOINT, name)?;
            disk.sync_names()?;
        }
        (self.base, self.end) = (end, end);
        Ok(())
    }
}

fn encode_whole<'a>(entries: impl Iterator<Item = Entry<'a>>) -> Vec<u8> {
    let mut entries = keep_newest(entries);
    entries.retain(|entry| !matches!(entry, Entry::Delete { .. } | Entry::Removed(_)));
    [format::header(), encode(FIRST_FRAME, &entries)].concat()
}

fn encode(position: u32, entries: &[Entry]) -> Vec<u8> {
    let mut frames = FrameWriter::new(CHECKPOINT_SALT, position, Vec::new());
    for entry in entries {
        if frames.is_too_full_for(entry.usual_size()) {
            frames.cut();
        }
        entry.encode(frames.buffer());
    }
    frames.finish()
}
