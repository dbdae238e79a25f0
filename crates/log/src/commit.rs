//! The two ends of a commit that run on the log's own thread.

use std::io;
use std::sync::Arc;

use crate::compact::{Compaction, Moved};
use crate::format::{BLOCK, Entry, FRAME_BYTES, Salt};
use crate::staged::Encoder;
use crate::store::{Chunk, InFlight};
use crate::withheld::Removal;
use crate::write::{Plan, ROOM_FOR_SEAL, Seal, Snapshot, Writer};
use crate::{Commit, Committed, Log};

/// Opening reads the tail whole. This is days of poses.
const LONGEST_TAIL: u32 = 256 << 20;
/// Smaller segments get no [zeros](Entry::Zeros), which would be waste enough to have them compacted again and again.
const LEAST_SEGMENT_FOR_ZEROS: u64 = 512 << 10;

impl Log {
    /// The size of what the next commit would write. Zero if nothing has changed.
    pub fn staged_bytes(&self) -> usize {
        self.staged.bytes() + self.table.staged_bytes()
    }

    /// Whether commits would reclaim room or repair files even with nothing staged.
    pub fn wants_upkeep(&self) -> bool {
        let has_steps = |writer: &Writer| {
            writer.is_sealing()
                || self.is_condensing
                    && writer.checkpoint.is_rewriting()
                    && !writer.checkpoint.has_new_copies()
        };
        self.writer.as_ref().is_some_and(has_steps) || self.wants_seal() || self.wants_compaction()
    }

    /// Sealing early leaves damage behind, and writes the checkpoint and the indexes that are due.
    fn wants_seal(&self) -> bool {
        (self.seal_soon || self.store.tail.damaged) && self.may_seal()
    }

    /// No commit can follow a seal until there is a new file.
    fn may_seal(&self) -> bool {
        (!self.limits.lacks_files || self.store.tail.end > LONGEST_TAIL) && !self.needs_room_of_tail()
    }

    /// Takes all that is staged, with a bounded step of upkeep. One commit runs at a time.
    ///
    /// # Panics
    /// If a commit is running or has failed, if the log is read-only, or if 2 GiB are staged.
    pub fn begin_commit(&mut self, wall_ms: u64) -> Commit {
        let fills_tail = self.is_tail_filled_by(self.staged_bytes());
        if fills_tail {
            self.count_files();
        }
        // A seal or a move must not spend that room if others have filled the disk since the last look.
        if self.usage.ahead > 0 && (fills_tail || self.wants_upkeep()) {
            self.refresh_room();
        }
        let mut writer = self.writer.take().expect("the log is writable, and its last commit succeeded");
        let compaction = self.compact();
        if let Some(tag) = self.run_tag {
            for moved in &compaction.moved {
                self.repeat(&[&[tag][..], &moved.run.to_be_bytes()].concat());
            }
        }
        let (segment, position) = (self.store.tail.name, self.store.tail.end);
        // The copy outpaces the table's growth, so a rewrite always ends.
        let piece_bytes = self.limits.checkpoint_piece().max(2 * self.table.staged_bytes());
        self.usage.table_in_flight = self.table.staged_bytes() as u64;
        let repairs = self.opened_damaged && self.wants_seal();
        let (bytes, next_salt) = self.encode(wall_ms, &compaction, &mut writer);
        let (bytes, seals) = (Arc::new(bytes), next_salt.is_some());
        let zeros = self.store.tail.zeros.map(u64::from);
        self.store.files.in_flight =
            Some(InFlight { segment: segment.number, position, bytes: bytes.clone() });
        self.usage.in_flight = bytes.len() as u64;
        let rewritten = !writer.is_sealing() && self.copy_table(&mut writer.checkpoint, piece_bytes, seals);
        let left = self.room_beside_rewrite(&writer.checkpoint);
        let most_reserve = left.saturating_sub(self.usage.ahead).max(self.kept_reserve());
        let reserve = self.reserve_after(self.usage.in_flight).min(most_reserve);
        let ahead = self.ahead_after(self.usage.in_flight + reserve).min(left.saturating_sub(reserve));
        self.seal_soon |= rewritten;
        let seal = next_salt.map(|salt| self.seal(salt, rewritten, &mut writer));
        // One seal must end before the next begins, so it is not spread out if the new tail fills fast.
        let filled = bytes.len().max(self.store.tail.end as usize) as u64;
        let finishes_seal = repairs || filled >= self.limits.segment / 4;
        let unwritten = self.store.files.unwritten.iter().filter(|_| seals || writer.is_sealing());
        let indexes = unwritten.map(|(name, file)| (*name, file.clone())).collect();
        let Compaction { removed, removed_bytes, .. } = compaction;
        let removal = Some(Removal { bytes: removed_bytes, freed: 0 })
            .filter(|it| it.bytes > 0 && self.withheld.is_short);
        let next_room_from = if self.keeps_holes(&writer) { 2 * BLOCK } else { 0 };
        let plan = Plan {
            segment,
            position,
            bytes,
            zeros,
            next_room_from,
            segment_size: self.limits.segment,
            seal,
            finishes_seal,
            indexes,
            removed,
            removal,
            reserve,
            ahead,
        };
        Commit(Box::new((writer, plan)))
    }

    /// The commit's bytes, and the next segment's salt if it is this one's last.
    fn encode(
        &mut self,
        wall_ms: u64,
        compaction: &Compaction,
        writer: &mut Writer,
    ) -> (Vec<u8>, Option<Salt>) {
        let size =
            self.staged_bytes() + compaction.moved.iter().map(|moved| moved.bytes.len()).sum::<usize>();
        let may_seal = self.may_seal() && !writer.is_sealing();
        let wants_seal = self.wants_seal() && may_seal;
        if size == 0 && compaction.removed.is_empty() && !wants_seal {
            return (Vec::new(), None);
        }
        let adds_zeros = self.wants_zeros(writer, wants_seal || self.is_tail_filled_by(size));
        let mut commit = Encoder::new(&mut self.store.tail, Vec::with_capacity(size + size / 64 + 64));
        if adds_zeros {
            commit.begin_with_zeros();
        }
        // A commit of one frame is lost whole. A longer one must not keep its bytes and lose what they are.
        let may_be_cut = size > FRAME_BYTES / 2;
        self.table.take_repeated().filter(|_| may_be_cut).for_each(|entry| commit.push(&entry));
        let discarded: Vec<_> = self.staged.discarded().filter(|_| may_be_cut).collect();
        self.staged.encode(wall_ms, &mut commit);
        for &Moved { run, offset, ref bytes, wall_ms } in &compaction.moved {
            commit.data(run, Chunk { offset, bytes, wall_ms });
        }
        self.table.take_staged(|entry| {
            commit.push(entry);
            writer.checkpoint.record(entry);
        });
        for (run, range) in discarded {
            self.runs.held(run).gaps(&range).for_each(|gap| commit.push(&Entry::Discard(run, gap)));
        }
        compaction.removed.iter().for_each(|name| commit.push(&Entry::Removed(name.number)));
        let seals = wants_seal || u64::from(commit.end()) >= self.limits.segment && may_seal;
        let next_salt = seals.then(|| Salt(self.disk.random()));
        if let Some(salt) = next_salt {
            // The file keeps its length, so the segment's size must account for the filler.
            commit.pad_to(writer.tail.as_ref().and_then(|tail| tail.file.size().ok()).unwrap_or(0));
            [Entry::Sealed, Entry::Next(salt)].iter().for_each(|entry| commit.push(entry));
        }
        (commit.finish(), next_salt)
    }

    fn is_tail_filled_by(&self, bytes: usize) -> bool {
        u64::from(self.store.tail.end) + bytes as u64 >= self.limits.segment
    }

    /// Whether tails should have a hole, which only spares commits the sync of the stamp.
    fn keeps_holes(&self, writer: &Writer) -> bool {
        writer.stamp.is_some()
            && self.limits.segment >= LEAST_SEGMENT_FOR_ZEROS
            && self.free_space() >= ROOM_FOR_SEAL
    }

    /// Whether a commit should begin with the [zeros](Entry::Zeros) for that. Behind filler they would be no hole. A tail whose
    /// room leaves their block out needs them in any case.
    fn wants_zeros(&self, writer: &Writer, is_last: bool) -> bool {
        let (end, file) = (u64::from(self.store.tail.end), writer.tail.as_ref());
        let is_wanted = !is_last && self.keeps_holes(writer) && file.is_none_or(|file| file.size <= end);
        self.store.tail.zeros.is_none() && (is_wanted || file.is_some_and(|file| file.room_from > end))
    }

    /// Nothing is staged now, so the snapshot is exactly what the segments up to this one add up to.
    fn seal(&mut self, next_salt: Salt, everything: bool, writer: &mut Writer) -> Seal {
        self.store.seal_tail(next_salt);
        let next = self.store.tail.name;
        self.seal_soon = false;

        let mut entries = Vec::new();
        self.runs.checkpoint(everything, &mut entries);
        self.store.catalog.checkpoint(everything, &mut entries);
        writer.checkpoint.seal_journal();
        Seal::new(next, Snapshot { entries, tail: next.number })
    }

    /// After an error this `Log` must be dropped; opening it again shows the failed commit only if it is durable, and failed to end a [`Lease`](crate::Lease).
    pub fn finish_commit(&mut self, outcome: Committed) -> io::Result<()> {
        let Committed { commit: Commit(commit), outcome } = outcome;
        for name in outcome? {
            self.store.files.unwritten.remove(&name);
        }
        self.store.files.in_flight = None;
        let (mut writer, plan) = *commit;
        if let Some(removal) = plan.removal {
            self.withheld.note(removal);
        }
        if std::mem::take(&mut self.usage.free_is_stale) {
            writer.refresh_free();
        }
        self.take_back(writer);
        Ok(())
    }

    pub(crate) fn take_back(&mut self, writer: Writer) {
        self.usage = self.usage_with(&writer);
        self.limits.follow(&self.usage);
        self.covered = writer.checkpoint.covered();
        self.is_condensing &= writer.is_sealing() || writer.checkpoint.is_rewriting() || self.seal_soon;
        if !writer.is_sealing() {
            self.failed.note_checkpoint(self.covered < self.store.tail.name.number);
        }
        self.writer = Some(writer);
    }

    /// Commits on this thread.
    pub fn commit(&mut self, wall_ms: u64) -> io::Result<()> {
        let outcome = self.begin_commit(wall_ms).run();
        self.finish_commit(outcome)
    }
}
