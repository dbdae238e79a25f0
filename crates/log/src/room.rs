//! How much more the log may write.

use crate::Log;
use crate::format::{BLOCK, in_blocks};
use crate::write::{CHECKPOINT_COPIES, ROOM_FOR_SEAL, TailFile, Writer};

/// Opening reads one segment, so this bounds the time to start.
const LARGEST_SEGMENT: u64 = 8 << 20;
const SMALLEST_SEGMENT: u64 = 32 << 10;
/// About an hour of poses.
const LARGEST_RESERVE: u64 = 4 << 20;
/// The room for a few commits. A tail with less makes way for the reserve's file, unless that has no more.
const LEAST_TAIL: u64 = 4 * BLOCK;
/// A seal makes a segment, an index and two checkpoints.
const FILES_OF_A_SEAL: u64 = 4;

/// The sizes that follow from the budget.
pub struct Limits {
    pub budget: u64,
    /// A segment is sealed by the commit that takes it to this size.
    pub segment: u64,
    /// The same on a disk that has room for the budget.
    budgeted_segment: u64,
    pub reserve: u64,
    /// See [`Log::want_room`].
    pub wanted: u64,
    /// Whether the disk was last seen with too few inodes for a seal.
    pub lacks_files: bool,
}

impl Limits {
    pub fn new(budget: Option<u64>) -> Self {
        let budget = budget.unwrap_or(u64::MAX);
        Self {
            budget,
            segment: segment_for(budget),
            budgeted_segment: segment_for(budget),
            reserve: Log::reserve_for(budget),
            wanted: 0,
            lacks_files: false,
        }
    }

    /// Where other files leave less than the budget, segments are as for one of half that room. The reserve stays, for when
    /// those take more.
    pub fn follow(&mut self, usage: &Usage) {
        let share = usage.free.saturating_add(usage.files + usage.reserve);
        let of_disk = if share < self.budget { segment_for(share / 2) } else { LARGEST_SEGMENT };
        self.segment = self.budgeted_segment.min(of_disk);
    }

    /// How much of the table one commit adds to a checkpoint that is being rewritten.
    pub fn checkpoint_piece(&self) -> usize {
        self.segment as usize / 32
    }

    /// How much filler is laid ahead of small commits.
    pub fn filler_ahead(&self) -> u64 {
        self.segment / 32
    }
}

fn segment_for(budget: u64) -> u64 {
    (budget / 32).clamp(SMALLEST_SEGMENT, LARGEST_SEGMENT)
}

/// The state of the files after the last commit, which stays known while the next one runs.
#[derive(Default)]
pub struct Usage {
    /// All files but the reserve, with the indexes that a seal has yet to write.
    files: u64,
    pub reserve: u64,
    /// The disk's free space, and the room that the tail has beyond its length.
    free: u64,
    pub ahead: u64,
    /// The part of that room which a seal would use up. Without a tail, that of the reserve, if its file may become the tail.
    pub padding: u64,
    /// The free space when `files` were last true. A running commit takes some before it is counted there.
    settled_free: u64,
    /// Whether the free space was looked at while the running commit had an older figure.
    pub free_is_stale: bool,
    /// The part of the budget that compaction and checkpoints need, and that callers are not offered.
    headroom: u64,
    /// The part of that for checkpoints.
    checkpoint_headroom: u64,
    /// What the next seal appends to them.
    checkpoint_due: u64,
    /// The most that compacting one segment is given.
    largest_segment: u64,
    /// The size of the running commit.
    pub in_flight: u64,
    /// That of its table entries.
    pub table_in_flight: u64,
}

impl Log {
    /// Bytes that can still be staged within the budget and the disk's free space. Costs no system call.
    ///
    /// It counts the preallocated reserve, which keeps commits working when another process fills the disk.
    /// The log does not refuse what is staged beyond it; that commit may pass the budget, or fail.
    pub fn room(&self) -> u64 {
        self.room_leaving(0)
    }

    /// The part of that which the log holds already, or takes with its next commit. Other programs can take the rest unseen.
    pub fn sure_room(&self) -> u64 {
        self.room_leaving(self.free_space().min(ROOM_FOR_SEAL))
    }

    /// The room if so much of the disk is to stay free.
    fn room_leaving(&self, on_disk: u64) -> u64 {
        let on_disk = self.usage.free.saturating_add(self.usage.reserve).saturating_sub(on_disk);
        let room = self.room_in_budget().saturating_sub(self.checkpoint_growth()).min(on_disk);
        let room = room.saturating_sub(self.staged_bytes() as u64 + self.usage.in_flight);
        // Small commits can go on in the tail, but nothing is reclaimed without a seal.
        if self.limits.lacks_files { room.min(self.least_reserve()) } else { room }
    }

    /// The part of the [`room`](Self::room) that rewriting the checkpoints may need. A budget keeps that back, but of the
    /// disk it is offered, so that small commits can go on when others fill it.
    pub fn room_for_checkpoints(&self) -> u64 {
        self.room() - self.room_leaving(self.usage.checkpoint_headroom + self.checkpoint_growth())
    }

    /// The room that a table entry of this size takes at most, with its copies in the checkpoints.
    pub fn room_for_entry(bytes: usize) -> u64 {
        (1 + CHECKPOINT_COPIES) * bytes as u64
    }

    /// About how much more room the checkpoints may take before a rewrite, though the table does not grow.
    pub fn slack_of_checkpoints(&self) -> u64 {
        CHECKPOINT_COPIES * self.table.bytes() as u64 / 7
    }

    /// What the entries that are not yet committed will add to the checkpoints' headroom.
    fn checkpoint_growth(&self) -> u64 {
        CHECKPOINT_COPIES * (self.table.staged_bytes() as u64 + self.usage.table_in_flight)
    }

    /// The level of [`room`](Self::room) below which the caller should stop bulk writes. It rises while there is a
    /// segment above the usual size, after a large commit or from when the disk had more room.
    pub fn reserve(&self) -> u64 {
        let excess = self.usage.largest_segment.saturating_sub(self.limits.segment);
        self.least_reserve() + self.room_for_checkpoints() + excess
    }

    /// The same for bytes that will soon be discarded, without the [room for checkpoints](Self::room_for_checkpoints).
    /// Compacting a large segment may have to wait for that.
    pub fn least_reserve(&self) -> u64 {
        self.limits.reserve + self.limits.segment
    }

    /// The size of the reserve with a budget.
    pub fn reserve_for(budget: u64) -> u64 {
        (budget / 16).min(LARGEST_RESERVE)
    }

    /// The part of the reserve that only commits get, and no rewrite of the checkpoints.
    pub fn kept_reserve(&self) -> u64 {
        self.limits.reserve / 2
    }

    /// The most by which discarding could raise the [`room`](Self::room).
    pub fn segment_bytes(&self) -> u64 {
        self.store.catalog.footprint() + in_blocks(self.store.tail.end)
    }

    /// The disk's free bytes, as last seen.
    pub fn free_space(&self) -> u64 {
        self.usage.free.saturating_sub(self.usage.ahead)
    }

    /// Whether the disk has less room than the budget.
    pub fn is_disk_the_limit(&self) -> bool {
        self.usage.free.saturating_add(self.usage.reserve) < self.room_in_budget()
    }

    /// Whether the disk has too few inodes left for another segment.
    pub fn lacks_files(&self) -> bool {
        self.limits.lacks_files
    }

    pub(crate) fn count_files(&mut self) {
        self.limits.lacks_files = self.disk.free_files().is_ok_and(|files| files < FILES_OF_A_SEAL);
    }

    /// Looks at the disk's free space again.
    pub fn refresh_room(&mut self) {
        self.count_files();
        self.usage.free = self.disk.free_space().map_or(self.usage.free, |free| free + self.usage.ahead);
        if self.writer.is_some() {
            self.usage.settled_free = self.usage.free;
        }
        self.limits.follow(&self.usage);
        match &mut self.writer {
            Some(writer) => {
                writer.free = self.usage.free - self.usage.ahead;
                self.withheld.follow(self.usage.free.saturating_add(self.usage.files + self.usage.reserve));
            }
            None => self.usage.free_is_stale = true,
        }
    }

    /// Bytes that the log's files take, the reserve included.
    pub fn used(&self) -> u64 {
        let unwritten = self.store.files.unwritten.values().map(|index| in_blocks(index.len() as u64));
        self.usage.files.saturating_sub(unwritten.sum()) + self.usage.reserve
    }

    /// That, and all that other files leave of the disk.
    pub fn share_of_disk(&self) -> u64 {
        self.usage.settled_free.saturating_add(self.used())
    }

    /// What the files may take.
    pub fn budget(&self) -> u64 {
        self.limits.budget
    }

    /// Changes that. Segments and the reserve keep the sizes of the budget that the log was opened with.
    pub fn set_budget(&mut self, bytes: u64) {
        self.limits.budget = bytes;
    }

    /// The least budget that would leave so much [`room`](Self::room).
    pub fn budget_with_room(&self, room: u64) -> u64 {
        let Usage { files, headroom, in_flight, .. } = self.usage;
        (files + headroom + in_flight + self.checkpoint_growth() + self.staged_bytes() as u64)
            .saturating_add(room)
    }

    fn room_in_budget(&self) -> u64 {
        self.limits.budget.saturating_sub(self.usage.files + self.usage.headroom)
    }

    /// Says below how much [`room`](Self::room) the caller refuses writes, so that compaction then tries harder.
    pub fn want_room(&mut self, bytes: u64) {
        self.limits.wanted = bytes;
        // Only a seal lets the waste in the tail go, and no write may come to bring one.
        let tail = &self.store.tail;
        self.seal_soon |= self.room() < bytes
            && u64::from(tail.end) >= self.limits.segment / 4
            && u64::from(tail.end) >= 2 * tail.index.bytes();
        // A rewrite starts with a seal. The budget keeps room for one, but a disk that others have filled has none.
        // A checkpoint that has failed is tried again at a slower pace.
        if let Some(writer) = self.writer.as_ref().filter(|writer| !writer.is_sealing())
            && self.room() < bytes
            && self.covered == self.store.tail.name.number
            && self.free_space() > ROOM_FOR_SEAL
            && self.room_beyond_rewrite(&writer.checkpoint).is_some()
            && writer.checkpoint.is_wasteful(&self.table)
        {
            self.seal_soon |= !writer.checkpoint.is_rewriting();
            self.is_condensing = true;
        }
    }

    /// The room that compaction may fill before it removes a segment: within the budget, and on the disk. `released` is
    /// what the reserve would give back first.
    ///
    /// The tail's room ahead is for small commits. A log that has some counts only what the disk shows as free, since
    /// what the reserve gives back may go to root's share.
    pub(crate) fn room_for_upkeep(&self, released: u64) -> (u64, u64) {
        let Usage { free, ahead, reserve, .. } = self.usage;
        let on_disk = (free - ahead).saturating_add(if ahead > 0 { released } else { reserve / 2 });
        let in_budget = self.limits.budget.saturating_sub(self.usage.files).min(on_disk);
        [in_budget, on_disk].map(|room| room.saturating_sub(self.staged_bytes() as u64)).into()
    }

    /// The reserve is a part of the budget, so it shrinks as the last of the budget is used.
    pub(crate) fn reserve_after(&self, commit_bytes: u64) -> u64 {
        let step = (self.limits.reserve / 4).next_multiple_of(BLOCK).max(BLOCK);
        let size = self.room_in_budget().saturating_sub(commit_bytes).min(4 * step) / step * step;
        if self.wants_room_of_reserve() { size.min(self.kept_reserve()) } else { size }
    }

    /// What the reserve has beyond the half that upkeep never gets.
    pub(crate) fn spare_reserve(&self) -> u64 {
        self.usage.reserve.saturating_sub(self.kept_reserve())
    }

    /// The same for the room that the tail keeps ahead, which is half as much at most.
    pub(crate) fn ahead_after(&self, bytes: u64) -> u64 {
        self.room_in_budget().saturating_sub(bytes).min(self.limits.reserve) / 2
    }

    /// Whether the tail has room that a new one might not get. A log that must reclaim some is sealed all the same, while
    /// its checkpoints can still follow, unless that would use up the room in place of freeing it, or leave the next none.
    pub(crate) fn needs_room_of_tail(&self) -> bool {
        let Usage { free, ahead, padding, reserve, checkpoint_due, .. } = self.usage;
        // An earlier boot's filler is no reason to wait.
        let harmless = (self.limits.budgeted_segment / 32 + 8 * BLOCK).min(self.room() / 8);
        padding > harmless.max(free - ahead)
            || free.saturating_add(reserve).saturating_sub(padding) < LEAST_TAIL
            || ahead > LEAST_TAIL
                && free - ahead < ROOM_FOR_SEAL
                && self.room() > self.least_reserve() / 4 + checkpoint_due
    }

    pub(crate) fn usage_with(&self, writer: &Writer) -> Usage {
        let Limits { budget, segment, .. } = self.limits;
        let most = if budget == u64::MAX { LARGEST_SEGMENT } else { budget / 4 };
        let ahead = writer.tail.as_ref().map_or(0, TailFile::room);
        let for_new_tail = if writer.free < ROOM_FOR_SEAL { writer.reserve.size() } else { 0 };
        Usage {
            files: self.store.catalog.footprint() + writer.footprint(),
            reserve: writer.reserve.size(),
            free: writer.free + ahead,
            settled_free: writer.free + ahead,
            ahead,
            padding: writer.tail.as_ref().map_or(for_new_tail, TailFile::room_in_length),
            free_is_stale: false,
            headroom: segment + segment / 2 + 4 * BLOCK + writer.checkpoint.headroom(),
            checkpoint_headroom: writer.checkpoint.headroom(),
            checkpoint_due: writer.checkpoint.room_to_append(),
            largest_segment: self.store.catalog.largest_footprint().min(most),
            in_flight: 0,
            table_in_flight: 0,
        }
    }
}
