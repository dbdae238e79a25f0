//! When the checkpoints are rewritten for their room.
//!
//! Invariant: their own growth never takes the room that rewriting them needs. Nothing else would stop that growth.
//! Where other files or an earlier version have taken that room, one of the two old files makes way.

use crate::Log;
use crate::write::{Checkpoint, ROOM_FOR_SEAL};

impl Log {
    /// What a rewrite that ended now would leave of the disk, if it fits.
    pub(crate) fn room_beyond_rewrite(&self, checkpoint: &Checkpoint) -> Option<u64> {
        let room = self.room_for_rewrite(checkpoint).saturating_add(self.room_of_old_copy(checkpoint));
        room.checked_sub(self.room_to_rewrite(checkpoint))
    }

    /// Like compaction it may have half of the reserve, and its seal frees the tail's room. Others may take what is given back, so
    /// small files are not worth it.
    fn room_for_rewrite(&self, checkpoint: &Checkpoint) -> u64 {
        let spare = self.spare_reserve() + self.usage.ahead.saturating_sub(self.usage.padding);
        self.free_space().saturating_add(if checkpoint.footprint() > ROOM_FOR_SEAL { spare } else { 0 })
    }

    /// That of the old file which must go first, or 0.
    fn room_of_old_copy(&self, checkpoint: &Checkpoint) -> u64 {
        let is_needed = checkpoint.footprint() > ROOM_FOR_SEAL
            && self.room_for_rewrite(checkpoint) < self.room_to_rewrite(checkpoint);
        if is_needed { checkpoint.spare_copy() } else { 0 }
    }

    /// Gives a rewrite its piece of the table, and returns whether it has all. While it is spread over commits, the old files
    /// and the new grow by up to the table's size again. So it is done at once if the disk lacks that room.
    pub(crate) fn copy_table(&self, checkpoint: &mut Checkpoint, piece_bytes: usize, seals: bool) -> bool {
        let needs_copy = self.room_of_old_copy(checkpoint) > 0;
        let is_short = |left| needs_copy || left < 2 * self.table.bytes() as u64 + self.usage.ahead;
        let is_urgent =
            checkpoint.is_wasteful(&self.table) && self.room_beyond_rewrite(checkpoint).is_some_and(is_short);
        checkpoint.replaces_copy = is_urgent && seals && needs_copy;
        let bytes = if is_urgent && seals { usize::MAX } else { piece_bytes };
        checkpoint.copy_table(&self.table, bytes, seals, self.is_condensing || is_urgent)
    }

    /// What a running rewrite leaves for the reserve and the tail's room together.
    pub(crate) fn room_beside_rewrite(&self, checkpoint: &Checkpoint) -> u64 {
        let all = self.free_space().saturating_add(self.usage.reserve + self.usage.ahead);
        let all = all.saturating_add(self.room_of_old_copy(checkpoint));
        let left = self.room_beyond_rewrite(checkpoint).filter(|_| checkpoint.is_rewriting());
        left.map_or(u64::MAX, |_| all - self.room_to_rewrite(checkpoint))
    }

    /// The margin is for the seal. It is no more than the rest, since others may take what the reserve gives back.
    fn room_to_rewrite(&self, checkpoint: &Checkpoint) -> u64 {
        let copies = checkpoint.room_to_rewrite(&self.table);
        copies + copies.min(ROOM_FOR_SEAL) + self.usage.in_flight
    }
}
