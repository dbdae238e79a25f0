//! The committed bytes of runs: finding them among the segments, and reading them back verified.
//!
//! The same bytes can be in several segments, after compaction or when inserted again. The newest copy counts.

mod catalog;
mod files;
mod index;

use std::io;
use std::ops::Range;
use std::sync::Arc;

pub use catalog::{Catalog, Segment, cost};
pub use files::{Files, InFlight};
use index::Extent;
pub use index::{OpenIndex, Page};
use rangemap::RangeSet;

use crate::format::{Entry, FIRST_FRAME, FRAME_BYTES, Frame, Salt, Scan, SegmentName, SegmentNo, Span};
use crate::{RunNo, intersect};

/// The most that one system call fetches.
const READ_BYTES: usize = 128 << 10;

/// Bytes that were asked for, and where they are.
struct Piece {
    wanted: Range<u64>,
    segment: SegmentName,
    frames: Span,
}

/// A part of a run, as one commit stored it.
pub struct Chunk<'a> {
    pub offset: u64,
    pub bytes: &'a [u8],
    pub wall_ms: u64,
}

/// Where a frame lies in the log. One that was written later has a higher place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FramePlace(SegmentNo, u32);

/// The segment that commits are appended to.
pub struct Tail {
    pub name: SegmentName,
    pub end: u32,
    pub index: OpenIndex,
    pub damaged: bool,
    /// Where its last [block of zeros](Entry::Zeros) starts.
    pub zeros: Option<u32>,
}

impl Tail {
    pub fn new(name: SegmentName) -> Self {
        Self { name, end: FIRST_FRAME, index: OpenIndex::default(), damaged: false, zeros: None }
    }

    /// Moves on to the next frame that a scan found, and returns its entries. The caller indexes the data.
    pub fn entries_of<'a>(&mut self, frame: &Frame<'a>) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        if frame.span.start != std::mem::replace(&mut self.end, frame.span.end) {
            self.index.skip_damage();
        }
        // Only table entries make a frame oversized, and an index could not describe data in one.
        let oversized = frame.span.len() > FRAME_BYTES;
        Entry::decode_all(frame.body).filter(move |entry| !(oversized && matches!(entry, Entry::Data { .. })))
    }
}

/// The order in which sealed segments are asked for bytes.
#[derive(Clone, Copy)]
pub enum Search {
    /// Always right, since the newest copy is the one that counts.
    NewestFirst { down_to: SegmentNo },
    /// For bytes of which no dead copy exists. Repairs trickle in long after most of a range has come, so this
    /// usually ends at the first segment that it asks, where the other order asks every one that has a repair.
    OldestFirst,
}

/// Bytes that a segment may have had the newest copy of.
pub struct Suspect {
    pub run: RunNo,
    pub ranges: RangeSet<u64>,
    pub segment: SegmentNo,
}

pub struct Store {
    pub tail: Tail,
    pub catalog: Catalog,
    pub files: Files,
    /// Bytes that turned out to be unreadable.
    pub lost: Vec<(RunNo, Range<u64>)>,
    /// Bytes that may no longer be found, because a damaged segment was indexed again.
    pub suspect: Vec<Suspect>,
    /// Whether an index has been made again, which only a seal writes.
    pub has_reindexed: bool,
    buffer: Vec<u8>,
}

impl Store {
    pub fn new(files: Files, catalog: Catalog, tail: Tail) -> Self {
        Self {
            tail,
            catalog,
            files,
            lost: Vec::new(),
            suspect: Vec::new(),
            has_reindexed: false,
            buffer: Vec::new(),
        }
    }

    /// Starts the next segment.
    pub fn seal_tail(&mut self, salt: Salt) {
        let next = Tail::new(SegmentName { number: self.tail.name.number + 1, salt });
        let sealed = std::mem::replace(&mut self.tail, next);
        self.add_sealed(sealed);
    }

    /// Adds a segment that will not grow any more. Its index stays in memory until a commit has written it.
    fn add_sealed(&mut self, sealed: Tail) {
        let (pages, file) = sealed.index.encode(sealed.name.salt);
        let live = cost(sealed.index.bytes(), pages.iter().map(|page| u64::from(page.extents)).sum());
        if !pages.is_empty() {
            self.files.unwritten.insert(sealed.name, Arc::new(file));
        }
        let (name, size, damaged) = (sealed.name, sealed.end, sealed.damaged);
        self.catalog.insert(Segment { name, size, live, doubt: 0, damaged, pages });
    }

    pub fn remove(&mut self, number: SegmentNo) -> Option<Segment> {
        self.catalog.remove(number).inspect(|segment| self.files.forget(segment.name, &segment.pages))
    }

    /// Builds a sealed segment's index again from whatever is left of the segment.
    pub fn reindex(&mut self, name: SegmentName) -> io::Result<()> {
        let bytes = self.files.read_whole(name)?;
        let Some(old) = self.catalog.get(name.number).cloned() else { return Ok(()) };
        let scan = Scan::closed(name.salt, &bytes);
        let is_damaged = !scan.damage.is_empty() || scan.end != old.size;
        for page in old.pages.iter().filter(|_| is_damaged) {
            let ranges = match self.files.page(name, page) {
                Ok(Some(rows)) => rows.overlapping(&page.range).map(|extent| extent.range).collect(),
                _ => std::iter::once(page.range.clone()).collect(),
            };
            self.suspect.push(Suspect { run: page.run, ranges, segment: name.number });
        }
        self.remove(name.number);
        let mut segment = Tail::new(name);
        for frame in &scan.frames {
            for entry in segment.entries_of(frame) {
                match entry {
                    Entry::Data { run, offset, bytes } => {
                        segment.index.add(run, offset..offset + bytes.len() as u64, frame.span.clone());
                    }
                    Entry::Discard(run, range) | Entry::Void(run, range) => segment.index.remove(run, &range),
                    _ => {}
                }
            }
        }
        segment.damaged = old.damaged || is_damaged;
        segment.end = old.size;
        self.add_sealed(segment);
        self.has_reindexed = true;
        self.catalog.reassess(name.number, |segment| segment.doubt = segment.live);
        Ok(())
    }

    /// Takes out of `missing` whatever the segments hold, and reports where each part is.
    fn locate(
        &mut self,
        run: RunNo,
        missing: &mut RangeSet<u64>,
        search: Search,
        mut found: impl FnMut(Piece),
    ) -> io::Result<()> {
        let (Some(first), Some(last)) = (missing.first(), missing.last()) else { return Ok(()) };
        let hull = first.start..last.end;
        let mut take = |missing: &mut RangeSet<u64>, segment, extent: &Extent| {
            for part in missing.overlapping(&extent.range) {
                found(Piece {
                    wanted: intersect(part, &extent.range),
                    segment,
                    frames: extent.frames.clone(),
                });
            }
            missing.remove(extent.range.clone());
        };
        self.tail.index.overlapping(run, &hull).for_each(|extent| take(missing, self.tail.name, extent));
        loop {
            let mut unreadable = None;
            'segments: for segment in self.catalog.holding(run, &hull, search) {
                if missing.is_empty() {
                    break;
                }
                for page in segment.pages_within(run, &hull) {
                    if !missing.overlaps(&page.range) {
                        continue;
                    }
                    let Some(rows) = self.files.page(segment.name, page)? else {
                        unreadable = Some(segment.name);
                        break 'segments;
                    };
                    rows.overlapping(&hull).for_each(|extent| take(missing, segment.name, &extent));
                }
            }
            match unreadable {
                Some(name) => self.reindex(name)?,
                None => return Ok(()),
            }
        }
    }

    /// Takes out of `ranges` whatever segments from `oldest` on hold.
    pub fn subtract_stored(
        &mut self,
        run: RunNo,
        ranges: &mut RangeSet<u64>,
        oldest: SegmentNo,
    ) -> io::Result<()> {
        self.locate(run, ranges, Search::NewestFirst { down_to: oldest }, |_| ())
    }

    /// Passes on the bytes of `ranges` in order. Returns whether all were intact, and lists the others as lost.
    /// Passes on none while the run has [suspects](Self::suspect).
    pub fn read(
        &mut self,
        run: RunNo,
        mut ranges: RangeSet<u64>,
        search: Search,
        sink: &mut impl FnMut(Chunk, FramePlace),
    ) -> io::Result<bool> {
        let lost_before = self.lost.len();
        let mut pieces = Vec::new();
        self.locate(run, &mut ranges, search, |piece| pieces.push(piece))?;
        if self.suspect.iter().any(|suspect| suspect.run == run) {
            // A piece may be a dead copy.
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.lost.extend(ranges.into_iter().map(|range| (run, range)));
        pieces.sort_unstable_by_key(|piece| piece.wanted.start);

        let mut rest = &pieces[..];
        while let Some(first) = rest.first() {
            let (span, count) = nearby(rest);
            self.files.read(first.segment, span.clone(), &mut self.buffer)?;
            for piece in rest.split_off(..count).into_iter().flatten() {
                let frames = &self.buffer[(piece.frames.start - span.start) as usize..];
                for unread in unpack(run, piece, frames, sink) {
                    // Compacting the segment will find whatever else the damage took.
                    self.lost.push((run, unread));
                    self.tail.damaged |= piece.segment == self.tail.name;
                    self.catalog.reassess(piece.segment.number, |segment| segment.damaged = true);
                }
            }
        }
        Ok(self.lost.len() == lost_before)
    }
}

/// The span of as many leading pieces as lie close together in one file, and their number.
fn nearby(pieces: &[Piece]) -> (Span, usize) {
    let mut span = pieces[0].frames.clone();
    let close = pieces.iter().take_while(|Piece { segment, frames, .. }| {
        let close = *segment == pieces[0].segment
            && frames.start >= span.start
            && (span.end..frames.start).len() <= FRAME_BYTES
            && (span.start..frames.end).len() <= READ_BYTES;
        if close {
            span.end = span.end.max(frames.end);
        }
        close
    });
    let count = close.count();
    (span, count)
}

/// Verifies the piece's frames, with which `bytes` start, as far as is needed to pass on the wanted bytes.
/// Returns those that it could not pass on. A damaged frame takes only its own bytes with it.
fn unpack(
    run: RunNo,
    piece: &Piece,
    bytes: &[u8],
    sink: &mut impl FnMut(Chunk, FramePlace),
) -> Vec<Range<u64>> {
    let (mut wanted, mut position) = (piece.wanted.clone(), piece.frames.start);
    let (mut unread, mut after_damage) = (Vec::new(), false);
    while position < piece.frames.end && !wanted.is_empty() {
        let rest = &bytes[(position - piece.frames.start) as usize..piece.frames.len()];
        let Some(frame) = Frame::parse(piece.segment.salt, position, rest) else {
            (position, after_damage) = (position + 1, true);
            continue;
        };
        let mut wall_ms = 0;
        for entry in Entry::decode_all(frame.body) {
            match entry {
                Entry::Time(time) => wall_ms = time,
                Entry::Data { run: owner, offset, bytes } if owner == run => {
                    if after_damage && offset > wanted.start && offset < wanted.end {
                        unread.push(std::mem::replace(&mut wanted.start, offset)..offset);
                    }
                    let end = wanted.end.min(offset + bytes.len() as u64);
                    if (offset..end).contains(&wanted.start) {
                        let bytes = &bytes[(wanted.start - offset) as usize..(end - offset) as usize];
                        let place = FramePlace(piece.segment.number, position);
                        sink(Chunk { offset: wanted.start, bytes, wall_ms }, place);
                        (wanted.start, after_damage) = (end, false);
                    }
                }
                _ => {}
            }
        }
        position = frame.span.end;
    }
    unread.extend((!wanted.is_empty()).then_some(wanted));
    unread
}
