//! When the checkpoints are rewritten for their room.
//!
//! Invariant: their own growth never takes the room that rewriting them needs. Nothing else would stop that growth.

use crate::Log;
use crate::write::{Checkpoint, ROOM_FOR_SEAL};

impl Log {
    /// What a rewrite that ended now would leave of the disk, if it fits. Like compaction it may have half of the reserve.
    /// Others may take what that gives back, so small files are not worth it.
    pub(crate) fn room_beyond_rewrite(&self, checkpoint: &Checkpoint) -> Option<u64> {
        let spare = if checkpoint.footprint() > ROOM_FOR_SEAL { self.spare_reserve() } else { 0 };
        self.free_space().saturating_add(spare).checked_sub(self.room_to_rewrite(checkpoint))
    }

    /// Gives a rewrite its piece of the table, and returns whether it has all. While it is spread over commits, the old files
    /// and the new grow by up to the table's size again. So it is done at once if the disk lacks that room.
    pub(crate) fn copy_table(&self, checkpoint: &mut Checkpoint, piece_bytes: usize, seals: bool) -> bool {
        let is_short = |left| left < 2 * self.table.bytes() as u64;
        let is_urgent =
            checkpoint.is_wasteful(&self.table) && self.room_beyond_rewrite(checkpoint).is_some_and(is_short);
        let bytes = if is_urgent && seals { usize::MAX } else { piece_bytes };
        checkpoint.copy_table(&self.table, bytes, seals, self.is_condensing || is_urgent)
    }

    /// The size of the reserve that leaves a running rewrite its room.
    pub(crate) fn reserve_beside_rewrite(&self, checkpoint: &Checkpoint) -> u64 {
        let left = self.room_beyond_rewrite(checkpoint).filter(|_| checkpoint.is_rewriting());
        let unused =
            |_| self.free_space().saturating_add(self.usage.reserve) - self.room_to_rewrite(checkpoint);
        left.map_or(u64::MAX, unused)
    }

    /// The margin is for the seal. It is no more than the rest, since others may take what the reserve gives back.
    fn room_to_rewrite(&self, checkpoint: &Checkpoint) -> u64 {
        let copies = checkpoint.room_to_rewrite(&self.table);
        copies + copies.min(ROOM_FOR_SEAL) + self.usage.in_flight
    }
}
