//! Where in a segment each byte of a run lies: in memory for the tail, and as pages of a file once sealed.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::RunNo;
use crate::format::{self, FRAME_BYTES, Frame, FrameWriter, Salt, Span};

const EXTENTS_IN_PAGE: usize = 256;
const LABEL_BYTES: usize = 20;
const ROW_BYTES: usize = 12;
/// Pages are also cut at a segment's widest gaps within a run, so that a lookup passes over the segments that
/// hold only bytes on either side of it. Each cut costs memory for as long as the segment lasts.
const CUTS_AT_GAPS: usize = 24;

/// Adjacent bytes of a run, and the frames that hold them in order, among other things.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub range: Range<u64>,
    pub frames: Span,
}

/// What stays in memory of a page of an index file. A page has all of its segment's extents within `range`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub run: RunNo,
    pub range: Range<u64>,
    pub position: u32,
    pub extents: u16,
}

impl Page {
    pub fn span(&self) -> Span {
        self.position
            ..self
                .position
                .saturating_add(Frame::size_with(usize::from(self.extents) * ROW_BYTES + LABEL_BYTES))
    }

    /// What a page's frame starts with, so that a page of a replaced index cannot pass for it.
    fn label(&self) -> impl Iterator<Item = u8> {
        let Self { run, range, .. } = self;
        run.to_le_bytes().into_iter().chain(range.start.to_le_bytes()).chain(range.end.to_le_bytes())
    }

    /// Finds the page's rows in the bytes at its position, unless they are damaged.
    pub fn verify(&self, salt: Salt, bytes: &[u8]) -> Option<Rows> {
        let (label, rows) = Frame::parse(salt, self.position, bytes)?.body.split_at_checked(LABEL_BYTES)?;
        let rows = Rows { base: self.range.start, rows: rows.as_chunks().0.into() };
        self.label().eq(label.iter().copied()).then_some(rows)
    }

    fn encode(&self, salt: Salt, extents: &[&Extent]) -> Vec<u8> {
        let mut frame = FrameWriter::new(salt, self.position, Vec::new());
        let body = frame.buffer();
        body.extend(self.label());
        for Extent { range, frames } in extents {
            body.extend(((range.start - self.range.start) as u32).to_le_bytes());
            body.extend(frames.start.to_le_bytes());
            body.extend(((range.end - range.start) as u16).to_le_bytes());
            body.extend((frames.len() as u16).to_le_bytes());
        }
        frame.finish()
    }
}

/// A page's extents in order. Rows have one size, so they are searched as they lie in the file: most lookups
/// want one extent of a page, or only learn that it has none.
pub struct Rows {
    base: u64,
    rows: Box<[[u8; ROW_BYTES]]>,
}

impl Rows {
    pub fn size(&self) -> usize {
        size_of_val(&*self.rows)
    }

    pub fn overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = Extent> {
        let first = self.rows.partition_point(|row| self.extent(row).range.end <= range.start);
        let extents = self.rows[first..].iter().map(|row| self.extent(row));
        extents.take_while(|extent| extent.range.start < range.end).filter(|extent| !extent.range.is_empty())
    }

    fn extent(&self, row: &[u8; ROW_BYTES]) -> Extent {
        let [offset, position, lengths] = [0, 1, 2].map(|word| u32::from_le_bytes(row.as_chunks().0[word]));
        let start = self.base.saturating_add(offset.into());
        let range = start..start.saturating_add((lengths & 0xffff).into());
        Extent { range, frames: position..position.saturating_add(lengths >> 16) }
    }
}

#[derive(Default)]
struct RunIndex {
    /// By their starts. No two overlap.
    extents: BTreeMap<u64, Extent>,
    /// The end of the frame that was added last.
    newest: u32,
    /// Extents that start before this may not grow: their frames would take in replaced or damaged data.
    barrier: u32,
}

impl RunIndex {
    fn overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = &Extent> {
        let earlier = self.extents.range(..range.end).rev().map(|(_, extent)| extent);
        earlier.take_while(|extent| extent.range.end > range.start)
    }

    fn insert(&mut self, range: Range<u64>, frames: Span) {
        if !range.is_empty() {
            self.extents.insert(range.start, Extent { range, frames });
        }
    }

    fn add(&mut self, range: Range<u64>, frame: Span) {
        match self.extents.range_mut(..range.end).next_back() {
            Some((_, before)) if before.range.end > range.start => {
                self.remove(&range);
                return self.add(range, frame);
            }
            Some((_, before))
                if before.range.end == range.start
                    && before.frames.start >= self.barrier
                    && (before.frames.start..frame.end).len() <= FRAME_BYTES =>
            {
                (before.range.end, before.frames.end) = (range.end, frame.end);
            }
            _ => self.insert(range, frame.clone()),
        }
        self.newest = frame.end;
    }

    fn remove(&mut self, range: &Range<u64>) {
        for old in self.overlapping(range).cloned().collect::<Vec<_>>() {
            self.extents.remove(&old.range.start);
            self.insert(old.range.start..range.start, old.frames.clone());
            self.insert(range.end..old.range.end, old.frames);
            self.barrier = self.newest;
        }
    }
}

/// The index of a segment that is being written or scanned.
#[derive(Default)]
pub struct OpenIndex {
    runs: BTreeMap<RunNo, RunIndex>,
}

impl OpenIndex {
    /// Records data in `frame`. Small neighbouring writes share an extent, which keeps the index small and lets
    /// one read fetch them all.
    pub fn add(&mut self, run: RunNo, range: Range<u64>, frame: Span) {
        self.runs.entry(run).or_default().add(range, frame);
    }

    pub fn remove(&mut self, run: RunNo, range: &Range<u64>) {
        if let Some(index) = self.runs.get_mut(&run) {
            index.remove(range);
        }
    }

    /// Notes that damage lies between the frames added so far and the next.
    pub fn skip_damage(&mut self) {
        self.runs.values_mut().for_each(|index| index.barrier = index.newest);
    }

    /// The extents that have any of `range`, last first.
    pub fn overlapping(&self, run: RunNo, range: &Range<u64>) -> impl Iterator<Item = &Extent> {
        self.runs.get(&run).into_iter().flat_map(|index| index.overlapping(range))
    }

    /// The number of bytes that it locates.
    pub fn bytes(&self) -> u64 {
        let extents = self.runs.values().flat_map(|index| index.extents.values());
        extents.map(|extent| extent.range.end - extent.range.start).sum()
    }

    /// The pages, ordered by run and offset, and the contents of the index file.
    pub fn encode(&self, salt: Salt) -> (Box<[Page]>, Vec<u8>) {
        let narrow = self.widest_gap_within_a_page();
        let (mut pages, mut file) = (Vec::new(), format::header());
        for (&run, index) in &self.runs {
            let extents: Vec<_> = index.extents.values().collect();
            let clusters = extents.chunk_by(|left, right| right.range.start - left.range.end <= narrow);
            for extents in clusters.flat_map(|cluster| cluster.chunks(EXTENTS_IN_PAGE)) {
                let range = extents[0].range.start..extents[extents.len() - 1].range.end;
                let page = Page { run, range, position: file.len() as u32, extents: extents.len() as u16 };
                file.extend(page.encode(salt, extents));
                pages.push(page);
            }
        }
        (pages.into(), file)
    }

    fn widest_gap_within_a_page(&self) -> u64 {
        let neighbours =
            self.runs.values().flat_map(|index| index.extents.values().zip(index.extents.values().skip(1)));
        let mut gaps: Vec<_> = neighbours.map(|(left, right)| right.range.start - left.range.end).collect();
        gaps.sort_unstable();
        // Narrow gaps hide too little to be worth a page. Wide ones would not fit a row's offset.
        gaps.iter().rev().nth(CUTS_AT_GAPS).map_or(0, |&gap| gap).clamp(64 << 10, 8 << 20)
    }
}
