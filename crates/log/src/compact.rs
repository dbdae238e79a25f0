//! Reclaiming room, a bounded step in each commit: a wasteful segment's needed bytes move to the tail, and the
//! commit that moves the last of them removes it.

use std::io;

use rangemap::RangeSet;

use crate::format::{FRAME_BYTES, SegmentName};
use crate::store::{Chunk, Page, Search, Segment, cost};
use crate::{Log, RunNo};

/// A step ends with the page that takes it past this. A page locates at most 1 MiB.
const STEP_BYTES: usize = 128 << 10;
/// With room to spare, a segment is compacted when that keeps at most so many thousandths of it.
const SHARE_KEPT: u64 = 250;
/// The same, when the caller is refusing writes.
const SHARE_KEPT_WHEN_WANTING: u64 = 750;
/// The same, when room is running out.
const SHARE_KEPT_WHEN_SHORT: u64 = 940;

/// Bytes on their way to the tail.
pub struct Moved {
    pub run: RunNo,
    pub offset: u64,
    pub bytes: Vec<u8>,
    pub wall_ms: u64,
}

/// What a step adds to its commit.
#[derive(Default)]
pub struct Compaction {
    pub moved: Vec<Moved>,
    pub removed: Vec<SegmentName>,
    /// The size of those.
    pub removed_bytes: u64,
}

enum Step {
    /// Find out how much of the segment is needed.
    Measure,
    /// Move some of that.
    Evacuate,
}

impl Log {
    /// The next step, if the reserve gave back `released` bytes.
    fn next_step(&self, released: u64) -> Option<(Step, &Segment)> {
        let (room, (in_budget, on_disk)) = (self.room(), self.room_for_upkeep(released));
        let is_wanting = room < self.limits.wanted.max(self.reserve());
        let share = match () {
            () if room < 2 * self.reserve() => SHARE_KEPT_WHEN_SHORT,
            () if is_wanting => SHARE_KEPT_WHEN_WANTING,
            () => SHARE_KEPT,
        };
        // Segments from a larger budget may all be too large to move within this one, and would then stay for good.
        let beyond_budget =
            || self.find_step(if room == 0 { share } else { SHARE_KEPT_WHEN_WANTING }, on_disk);
        self.find_step(share, in_budget).or_else(|| is_wanting.then(beyond_budget)?)
    }

    /// A step for a segment that keeps at most `share`, and whose needed bytes fit in `room`.
    fn find_step(&self, share: u64, room: u64) -> Option<(Step, &Segment)> {
        let is_ready = |number| number < self.covered && !self.failed.segments.contains(&number);
        self.store.catalog.wasteful(share).filter(|segment| is_ready(segment.name.number)).find_map(
            |segment| {
                if segment.share_kept(segment.live) <= share && u64::from(segment.live) <= room {
                    Some((Step::Evacuate, segment))
                } else {
                    (segment.doubt > 0).then_some((Step::Measure, segment))
                }
            },
        )
    }

    pub(crate) fn wants_compaction(&self) -> bool {
        self.next_step(self.spare_reserve()).is_some()
    }

    /// Whether compaction can go on only once the reserve has shrunk.
    pub(crate) fn wants_room_of_reserve(&self) -> bool {
        self.wants_compaction() && self.next_step(0).is_none()
    }

    /// A step that meets damage or an error changes nothing, and a later commit tries again.
    pub(crate) fn compact(&mut self) -> Compaction {
        let Some((step, segment)) = self.next_step(0) else { return Compaction::default() };
        let segment = segment.clone();
        let compaction = match step {
            Step::Measure => self.measure(&segment).map(|()| Compaction::default()),
            Step::Evacuate => self.evacuate(&segment),
        };
        self.drop_lost();
        let has_failed = compaction.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::InvalidData);
        if has_failed || !self.store.suspect.is_empty() {
            self.failed.segments.insert(segment.name.number);
        }
        compaction.unwrap_or_default()
    }

    fn measure(&mut self, segment: &Segment) -> io::Result<()> {
        let mut live = 0u32;
        for page in &segment.pages {
            live = live.saturating_add(cost_of(&self.needed(segment.name, page)?));
        }
        self.store.catalog.reassess(segment.name.number, |segment| (segment.live, segment.doubt) = (live, 0));
        Ok(())
    }

    fn evacuate(&mut self, segment: &Segment) -> io::Result<Compaction> {
        let (mut compaction, mut moved_cost) = (Compaction::default(), 0u32);
        for page in &segment.pages {
            if moved_cost as usize >= STEP_BYTES {
                let lower = |segment: &mut Segment| segment.live = segment.live.saturating_sub(moved_cost);
                self.store.catalog.reassess(segment.name.number, lower);
                return Ok(compaction);
            }
            // What earlier steps moved has a newer copy, so it is no longer needed here.
            let needed = self.needed(segment.name, page)?;
            moved_cost = moved_cost.saturating_add(cost_of(&needed));
            let search = Search::NewestFirst { down_to: segment.name.number };
            let intact =
                self.store.read(page.run, needed, search, &mut |chunk, _| compaction.add(page.run, chunk))?;
            if !intact || !self.store.suspect.is_empty() {
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        self.store.remove(segment.name.number);
        compaction.removed.push(segment.name);
        compaction.removed_bytes += u64::from(segment.size);
        Ok(compaction)
    }

    /// The held bytes of which the page has the newest copy.
    fn needed(&mut self, segment: SegmentName, page: &Page) -> io::Result<RangeSet<u64>> {
        if !self.runs.held(page.run).overlaps(&page.range) {
            return Ok(RangeSet::new());
        }
        let Some(rows) = self.store.files.page(segment, page)? else {
            self.store.reindex(segment)?;
            return Err(io::ErrorKind::InvalidData.into());
        };
        let mut needed = RangeSet::new();
        for extent in rows.overlapping(&page.range) {
            needed.extend(self.runs.held_within(page.run, &extent.range));
        }
        self.staged.within(page.run, &page.range).for_each(|(range, _)| needed.remove(range));
        self.store.subtract_stored(page.run, &mut needed, segment.number + 1)?;
        Ok(needed)
    }
}

fn cost_of(ranges: &RangeSet<u64>) -> u32 {
    cost(ranges.iter().map(|range| range.end - range.start).sum(), ranges.len() as u64)
}

impl Compaction {
    /// Small neighbours are joined under the first one's time, since their framing is much of the waste.
    fn add(&mut self, run: RunNo, Chunk { offset, bytes, wall_ms }: Chunk) {
        match self.moved.last_mut() {
            Some(last)
                if (last.run, last.offset + last.bytes.len() as u64) == (run, offset)
                    && (last.wall_ms == wall_ms || last.bytes.len() < FRAME_BYTES / 2) =>
            {
                last.bytes.extend(bytes);
            }
            _ => self.moved.push(Moved { run, offset, bytes: bytes.to_vec(), wall_ms }),
        }
    }
}
