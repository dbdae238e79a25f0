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
pub use index::{Extent, OpenIndex, Page};
use rangemap::RangeSet;

use crate::format::{Entry, FIRST_FRAME, FRAME_BYTES, Frame, Scan, SegmentName, SegmentNo, Span};
use crate::{Disk, RunNo, intersect};

/// The most that one system call fetches.
const READ_BYTES: usize = 128 << 10;

/// Bytes that were asked for, and where they are.
struct Piece {
    wanted: Range<u64>,
    segment: SegmentName,
    extent: Extent,
}

/// A part of a run, as one commit stored it.
pub struct Chunk<'a> {
    pub offset: u64,
    pub bytes: &'a [u8],
    pub wall_ms: u64,
}

/// The segment that commits are appended to.
pub struct Tail {
    pub name: SegmentName,
    pub end: u32,
    pub index: OpenIndex,
    pub damaged: bool,
}

impl Tail {
    pub fn new(name: SegmentName) -> Self {
        Self { name, end: FIRST_FRAME, index: OpenIndex::default(), damaged: false }
    }

    /// Indexes a frame that a scan found, and passes its entries on.
    pub fn replay<'a>(&mut self, frame: &Frame<'a>, mut each: impl FnMut(&mut OpenIndex, Entry<'a>)) {
        if frame.span.start != std::mem::replace(&mut self.end, frame.span.end) {
            self.index.skip_damage();
        }
        for entry in Entry::decode_all(frame.body) {
            match entry {
                Entry::Data { .. } if frame.span.len() > FRAME_BYTES => continue,
                Entry::Data { run, offset, bytes } => {
                    self.index.add(run, offset..offset + bytes.len() as u64, frame.span.clone());
                }
                _ => {}
            }
            each(&mut self.index, entry);
        }
    }
}

pub struct Store {
    pub tail: Tail,
    pub catalog: Catalog,
    pub files: Files,
    /// Bytes that turned out to be unreadable.
    pub lost: Vec<(RunNo, Range<u64>)>,
    /// Ranges in which some bytes may no longer be found, because a segment was indexed again.
    pub suspect: Vec<(RunNo, Range<u64>)>,
    buffer: Vec<u8>,
}

impl Store {
    pub fn new(disk: Arc<dyn Disk>, catalog: Catalog, tail: Tail) -> Self {
        let files = Files::new(disk);
        Self { tail, catalog, files, lost: Vec::new(), suspect: Vec::new(), buffer: Vec::new() }
    }

    /// Adds a segment that will not grow any more. Its index stays in memory until a commit has written it.
    pub fn add_sealed(&mut self, sealed: Tail) {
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
        let Some(old) = self.remove(name.number) else { return Ok(()) };
        let scan = Scan::closed(name.salt, &bytes);
        let mut segment = Tail::new(name);
        scan.frames.iter().for_each(|frame| segment.replay(frame, |_, _| ()));
        segment.damaged = old.damaged || !scan.damage.is_empty() || scan.end != old.size;
        segment.end = old.size;
        self.add_sealed(segment);
        self.catalog.reassess(name.number, |segment| segment.doubt = segment.live);
        self.suspect.extend(old.pages.iter().map(|page| (page.run, page.range.clone())));
        Ok(())
    }

    /// Takes out of `missing` whatever segments from `oldest` on hold, and reports where each part is.
    fn locate(
        &mut self,
        run: RunNo,
        missing: &mut RangeSet<u64>,
        oldest: SegmentNo,
        mut found: impl FnMut(Piece),
    ) -> io::Result<()> {
        let (Some(first), Some(last)) = (missing.first(), missing.last()) else { return Ok(()) };
        let hull = first.start..last.end;
        let mut take = |missing: &mut RangeSet<u64>, segment, extent: &Extent| {
            for part in missing.overlapping(&extent.range) {
                found(Piece { wanted: intersect(part, &extent.range), segment, extent: extent.clone() });
            }
            missing.remove(extent.range.clone());
        };
        self.tail.index.overlapping(run, &hull).for_each(|extent| take(missing, self.tail.name, &extent));
        loop {
            let mut unreadable = None;
            'segments: for segment in self.catalog.holding(run, &hull) {
                if missing.is_empty() || segment.name.number < oldest {
                    break;
                }
                for page in segment.pages_within(run, &hull) {
                    if !missing.overlaps(&page.range) {
                        continue;
                    }
                    let Some(extents) = self.files.page(segment.name, page)? else {
                        unreadable = Some(segment.name);
                        break 'segments;
                    };
                    let from = &extents[extents.partition_point(|extent| extent.range.end <= hull.start)..];
                    for extent in from.iter().take_while(|extent| extent.range.start < hull.end) {
                        take(missing, segment.name, extent);
                    }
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
        self.locate(run, ranges, oldest, |_| ())
    }

    /// Passes on the bytes of `ranges` in order. Returns whether all were intact, and lists the others as lost.
    pub fn read(
        &mut self,
        run: RunNo,
        mut ranges: RangeSet<u64>,
        sink: &mut impl FnMut(Chunk),
    ) -> io::Result<bool> {
        let lost_before = self.lost.len();
        let mut pieces = Vec::new();
        self.locate(run, &mut ranges, 0, |piece| pieces.push(piece))?;
        self.lost.extend(ranges.into_iter().map(|range| (run, range)));
        pieces.sort_unstable_by_key(|piece| piece.wanted.start);

        let mut rest = &pieces[..];
        while let Some(first) = rest.first() {
            let (span, count) = nearby(rest);
            self.files.read(first.segment, span.clone(), &mut self.buffer)?;
            for piece in rest.split_off(..count).into_iter().flatten() {
                let frames = &self.buffer[(piece.extent.frames.start - span.start) as usize..];
                if unpack(run, piece, frames, sink).is_none() {
                    self.lost.push((run, piece.extent.range.clone()));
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
    let mut span = pieces[0].extent.frames.clone();
    let close = pieces.iter().take_while(|Piece { segment, extent: Extent { frames, .. }, .. }| {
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
fn unpack(run: RunNo, piece: &Piece, bytes: &[u8], sink: &mut impl FnMut(Chunk)) -> Option<()> {
    let (mut wanted, mut position) = (piece.wanted.clone(), piece.extent.frames.start);
    let mut bytes = &bytes[..piece.extent.frames.len()];
    loop {
        let frame = Frame::parse(piece.segment.salt, position, bytes)?;
        let mut wall_ms = 0;
        for entry in Entry::decode_all(frame.body) {
            match entry {
                Entry::Time(time) => wall_ms = time,
                Entry::Data { run: owner, offset, bytes } if owner == run => {
                    let end = wanted.end.min(offset + bytes.len() as u64);
                    if (offset..end).contains(&wanted.start) {
                        let bytes = &bytes[(wanted.start - offset) as usize..(end - offset) as usize];
                        sink(Chunk { offset: wanted.start, bytes, wall_ms });
                        wanted.start = end;
                    }
                    if wanted.is_empty() {
                        return Some(());
                    }
                }
                _ => {}
            }
        }
        (position, bytes) = (frame.span.end, &bytes[frame.span.len()..]);
    }
}
