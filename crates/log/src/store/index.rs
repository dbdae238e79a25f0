//! Where in a segment each byte of a run lies: in memory for the tail, and as pages of a file once sealed.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::RunNo;
use crate::format::{self, FRAME_BYTES, Frame, FrameWriter, Salt, Span};

const EXTENTS_IN_PAGE: usize = 256;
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
    pub size: u16,
    pub extents: u16,
}

/// An extent in a page: the distance from the last one's end, its length, and its frames' position and size.
type Row = (u64, u16, u32, u16);

impl Page {
    pub fn span(&self) -> Span {
        self.position..self.position.saturating_add(self.size.into())
    }

    /// Reads the page's extents from its bytes, unless they are damaged or belong to another page.
    pub fn decode(&self, salt: Salt, bytes: &[u8]) -> Option<Box<[Extent]>> {
        let body = Frame::parse(salt, self.position, bytes)?.body;
        let (run, rows): (RunNo, Vec<Row>) = postcard::from_bytes(body).ok()?;
        let mut end = 0u64;
        let mut extents = Vec::with_capacity(rows.len());
        for (distance, length, position, size) in rows {
            let start = end.checked_add(distance)?;
            end = start.checked_add(length.into()).filter(|&end| end > start)?;
            extents.push(Extent { range: start..end, frames: position..position.checked_add(size.into())? });
        }
        (run == self.run && self.range == (extents.first()?.range.start..end)).then(|| extents.into())
    }
}

#[derive(Default)]
struct RunIndex {
    /// The map joins neighbours of equal value. An extent's range as it was added keeps apart those that share
    /// frames without lying there in order.
    extents: RangeMap<u64, Extent>,
    /// The end of the frame that was added last.
    newest: u32,
    /// Extents that start before this may not grow: their frames would take in replaced or damaged data.
    barrier: u32,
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
        self.remove(run, &range);
        let index = self.runs.entry(run).or_default();
        let before = range.start.checked_sub(1).and_then(|offset| index.extents.get_key_value(&offset));
        let (range, frames) = match before {
            Some((before, Extent { frames, .. }))
                if frames.start >= index.barrier && (frames.start..frame.end).len() <= FRAME_BYTES =>
            {
                (before.start..range.end, frames.start..frame.end)
            }
            _ => (range, frame.clone()),
        };
        index.extents.insert(range.clone(), Extent { range, frames });
        index.newest = frame.end;
    }

    pub fn remove(&mut self, run: RunNo, range: &Range<u64>) {
        if let Some(index) = self.runs.get_mut(&run).filter(|index| index.extents.overlaps(range)) {
            index.extents.remove(range.clone());
            index.barrier = index.newest;
        }
    }

    /// Notes that damage lies between the frames added so far and the next.
    pub fn skip_damage(&mut self) {
        self.runs.values_mut().for_each(|index| index.barrier = index.newest);
    }

    pub fn overlapping(&self, run: RunNo, range: &Range<u64>) -> impl Iterator<Item = Extent> {
        let extents =
            self.runs.get(&run).into_iter().flat_map(|index| index.extents.overlapping(range.clone()));
        extents.map(|(range, added)| Extent { range: range.clone(), frames: added.frames.clone() })
    }

    /// The number of bytes that it locates.
    pub fn bytes(&self) -> u64 {
        self.runs
            .values()
            .flat_map(|index| index.extents.iter())
            .map(|(range, _)| range.end - range.start)
            .sum()
    }

    /// The pages, ordered by run and offset, and the contents of the index file.
    pub fn encode(&self, salt: Salt) -> (Box<[Page]>, Vec<u8>) {
        let narrow = self.widest_gap_within_a_page();
        let (mut pages, mut file) = (Vec::new(), format::header());
        for (&run, index) in &self.runs {
            let extents: Vec<_> = index.extents.iter().collect();
            let clusters = extents.chunk_by(|(left, _), (right, _)| right.start - left.end <= narrow);
            for extents in clusters.flat_map(|cluster| cluster.chunks(EXTENTS_IN_PAGE)) {
                let mut end = 0;
                let row = |(range, Extent { frames, .. }): &(&Range<u64>, &Extent)| {
                    let distance = range.start - std::mem::replace(&mut end, range.end);
                    (distance, (range.end - range.start) as u16, frames.start, frames.len() as u16)
                };
                let rows: Vec<Row> = extents.iter().map(row).collect();
                let position = file.len() as u32;
                let mut frame = FrameWriter::new(salt, position, rows.len() * 8);
                postcard::to_io(&(run, rows), frame.buffer()).expect("writing to a vector cannot fail");
                let (range, size) = (extents[0].0.start..end, frame.span().len() as u16);
                pages.push(Page { run, range, position, size, extents: extents.len() as u16 });
                file.extend(frame.finish());
            }
        }
        (pages.into(), file)
    }

    fn widest_gap_within_a_page(&self) -> u64 {
        let neighbours =
            self.runs.values().flat_map(|index| index.extents.iter().zip(index.extents.iter().skip(1)));
        let mut gaps: Vec<_> = neighbours.map(|((left, _), (right, _))| right.start - left.end).collect();
        gaps.sort_unstable();
        // Narrower gaps hide too little to be worth a page.
        gaps.iter().rev().nth(CUTS_AT_GAPS).map_or(0, |&gap| gap).max(16 * FRAME_BYTES as u64)
    }
}
