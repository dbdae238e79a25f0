//! The sealed segments: which runs each has bytes of, and how much of it is still needed.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Search;
use super::index::Page;
use crate::format::{BLOCK, Entry, SegmentName, SegmentNo, in_blocks};
use crate::{RunNo, intersect};

/// A sealed segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    pub name: SegmentName,
    pub size: u32,
    /// The room that its needed bytes would take elsewhere, when that was last measured.
    pub live: u32,
    /// The most by which discards can have lowered `live` since. Finding out means reading the index.
    pub doubt: u32,
    /// Damaged segments are compacted whatever they hold.
    pub damaged: bool,
    /// Ordered by run and offset.
    pub pages: Box<[Page]>,
}

/// The room that `bytes` of runs take when they are stored afresh in so many pieces, with framing and index.
pub fn cost(bytes: u64, pieces: u64) -> u32 {
    bytes.saturating_add(bytes / 64).saturating_add(32 * pieces).try_into().unwrap_or(u32::MAX)
}

impl Segment {
    pub fn is_sound(&self) -> bool {
        let ordered =
            |left: &Page, right: &Page| (left.run, left.range.end) <= (right.run, right.range.start);
        self.pages.iter().all(|page| !page.range.is_empty()) && self.pages.is_sorted_by(ordered)
    }

    fn index_size(&self) -> u32 {
        self.pages.last().map_or(0, |page| page.span().end)
    }

    /// The room that its files take.
    pub fn footprint(&self) -> u64 {
        in_blocks(self.size) + in_blocks(self.index_size())
    }

    /// How many thousandths of its room it would take after compaction, if `live` were right.
    pub fn share_kept(&self, live: u32) -> u64 {
        let (live, size) = (u64::from(live), u64::from(self.size) + u64::from(self.index_size()));
        if self.damaged || live == 0 {
            0
        } else {
            // Rounding up to blocks must not pass for waste, or small segments would be compacted for ever.
            1000 * (live + BLOCK.min(size / 4)) / size.max(1)
        }
    }

    fn least_share_kept(&self) -> u64 {
        self.share_kept(self.live.saturating_sub(self.doubt))
    }

    pub fn pages_within(&self, run: RunNo, range: &Range<u64>) -> &[Page] {
        let first = self.pages.partition_point(|page| (page.run, page.range.end) <= (run, range.start));
        let rest = &self.pages[first..];
        &rest[..rest.partition_point(|page| (page.run, page.range.start) < (run, range.end))]
    }
}

/// The first to the last byte of a run in one segment.
struct Hull {
    segment: SegmentNo,
    range: Range<u64>,
}

#[derive(Default)]
pub struct Catalog {
    segments: BTreeMap<SegmentNo, Segment>,
    /// Oldest first.
    hulls: FxHashMap<RunNo, Vec<Hull>>,
    by_share_kept: BTreeSet<(u64, SegmentNo)>,
    by_footprint: BTreeSet<(u64, SegmentNo)>,
    footprint: u64,
    /// Since the last checkpoint.
    changed: BTreeSet<SegmentNo>,
}

impl Catalog {
    pub fn get(&self, number: SegmentNo) -> Option<&Segment> {
        self.segments.get(&number)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Segment> {
        self.segments.values()
    }

    /// The room that all sealed segments take.
    pub fn footprint(&self) -> u64 {
        self.footprint
    }

    pub fn largest_footprint(&self) -> u64 {
        self.by_footprint.last().map_or(0, |&(footprint, _)| footprint)
    }

    /// The segments that may keep no more than `share` thousandths, likeliest first.
    pub fn wasteful(&self, share: u64) -> impl Iterator<Item = &Segment> {
        self.by_share_kept.range(..(share + 1, 0)).map(|(_, number)| &self.segments[number])
    }

    /// The segments that may have bytes in `range`.
    pub fn holding(&self, run: RunNo, range: &Range<u64>, search: Search) -> impl Iterator<Item = &Segment> {
        let hulls = self.hulls.get(&run).into_iter().flatten();
        let mut hulls = hulls.filter(|hull| hull.range.start < range.end && range.start < hull.range.end);
        let next = move || match search {
            Search::NewestFirst { down_to } => hulls.next_back().filter(|hull| hull.segment >= down_to),
            Search::OldestFirst => hulls.next(),
        };
        std::iter::from_fn(next).map(|hull| &self.segments[&hull.segment])
    }

    pub fn insert(&mut self, segment: Segment) {
        let number = segment.name.number;
        self.remove(number);
        for pages in segment.pages.chunk_by(|left, right| left.run == right.run) {
            let range = pages[0].range.start..pages[pages.len() - 1].range.end;
            let hulls = self.hulls.entry(pages[0].run).or_default();
            hulls
                .insert(hulls.partition_point(|hull| hull.segment < number), Hull { segment: number, range });
        }
        self.by_share_kept.insert((segment.least_share_kept(), number));
        self.by_footprint.insert((segment.footprint(), number));
        self.footprint += segment.footprint();
        self.changed.insert(number);
        self.segments.insert(number, segment);
    }

    pub fn remove(&mut self, number: SegmentNo) -> Option<Segment> {
        let segment = self.segments.remove(&number)?;
        for page in &segment.pages {
            self.hulls.entry(page.run).or_default().retain(|hull| hull.segment != number);
        }
        self.by_share_kept.remove(&(segment.least_share_kept(), number));
        self.by_footprint.remove(&(segment.footprint(), number));
        self.footprint -= segment.footprint();
        self.changed.insert(number);
        Some(segment)
    }

    /// Changes `live`, `doubt` or `damaged`.
    pub fn reassess(&mut self, number: SegmentNo, change: impl FnOnce(&mut Segment)) {
        let Some(segment) = self.segments.get_mut(&number) else { return };
        self.by_share_kept.remove(&(segment.least_share_kept(), number));
        change(segment);
        self.by_share_kept.insert((segment.least_share_kept(), number));
        self.changed.insert(number);
    }

    /// Notes that held bytes were discarded.
    pub fn discard(&mut self, run: RunNo, range: &Range<u64>) {
        let freed_in = |page: &Page| {
            let overlap = intersect(&page.range, range);
            let bytes = overlap.end - overlap.start;
            cost(bytes, bytes.saturating_mul(page.extents.into()).div_ceil(page.range.end - page.range.start))
        };
        let freed = |segment: &Segment| {
            segment.pages_within(run, range).iter().map(freed_in).fold(0, u32::saturating_add)
        };
        let doubts: Vec<_> = self
            .holding(run, range, Search::OldestFirst)
            .map(|segment| (segment.name.number, freed(segment)))
            .collect();
        for (number, doubt) in doubts.into_iter().filter(|&(_, doubt)| doubt > 0) {
            self.reassess(number, |segment| segment.doubt = segment.doubt.saturating_add(doubt));
        }
    }

    /// Encodes what changed since the last call, or everything.
    pub fn checkpoint(&mut self, everything: bool, out: &mut Vec<u8>) {
        if everything {
            self.changed.extend(self.segments.keys());
        }
        for number in std::mem::take(&mut self.changed) {
            self.get(number)
                .map_or(Entry::Removed(number), |segment| Entry::Segment(Cow::Borrowed(segment)))
                .encode(out);
        }
    }

    /// Notes that the checkpoint has everything so far.
    pub fn forget_changes(&mut self) {
        self.changed.clear();
    }
}
