//! Has a write wait for the room that pruning has left to readers who lag or may come back, or that carried bytes take.
//!
//! - A write waits for [`LONGEST_WAIT`] at most, and nothing of it is stored meanwhile.
//! - Later writes of its types wait behind it. If one cannot, those that wait are decided at once.
//! - No time-sensitive record waits.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rille_types::{Time, TypeId};

use super::Node;
use crate::{Batch, CallId, Notice, Refusal, Write};

/// Readers are overtaken within two ticks, and compaction follows.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct RoomWaits {
    queue: VecDeque<RoomWait>,
    /// The types of all that has waited since the queue was last empty.
    kinds: BTreeSet<TypeId>,
    /// When pruning last spared readers, and the most bytes that it left for them.
    spared: (Time, u64),
}

struct RoomWait {
    call: CallId,
    since: Time,
    wall_ms: u64,
    batch: Batch,
}

impl RoomWaits {
    pub fn note_spared(&mut self, now: Time, bytes: u64) {
        self.spared = (now, bytes);
    }

    /// The bytes that are spared, or have been so lately that their room may have yet to come back.
    fn spared(&self, now: Time) -> u64 {
        let (at, bytes) = self.spared;
        if now < at + LONGEST_WAIT { bytes } else { 0 }
    }
}

impl Node {
    /// Has a batch wait for room, or else admits it.
    pub(super) fn wait_or_admit(&mut self, now: Time, wall_ms: u64, batch: Batch) -> Result<CallId, Refusal> {
        let (records, spared) = (batch.records(), self.room_waits.spared(now));
        let is_behind = records.iter().any(|record| self.room_waits.kinds.contains(&record.kind));
        if !self.waits_for_room(records, spared, is_behind) {
            if is_behind {
                self.decide_room_waits(now, true);
            }
            return self.admit(now, wall_ms, batch);
        }
        let call = self.next_call();
        self.room_waits.kinds.extend(records.iter().map(|record| record.kind));
        self.room_waits.queue.push_back(RoomWait { call, since: now, wall_ms, batch });
        // Its refusal is what has the readers give way.
        self.decide_room_waits(now, false);
        Ok(call)
    }

    fn waits_for_room(&mut self, records: &[Write], spared: u64, is_behind: bool) -> bool {
        let may_wait =
            |record: &Write| !self.schema.is_urgent(record.kind) && self.check_transit(record).is_ok();
        if self.admission.is_behind(records) || !records.iter().all(may_wait) {
            return false;
        }
        let (bytes, room) = self.need_and_room(records);
        (is_behind || bytes > room) && bytes <= room.saturating_add(spared + self.store.room_from_carried())
    }

    /// Accepts the waiting writes as far as they fit, and refuses those that are overdue. With `are_due`, all are.
    pub(super) fn decide_room_waits(&mut self, now: Time, are_due: bool) {
        while let Some(write) = self.room_waits.queue.pop_front() {
            let records = write.batch.records();
            let storable = self.check_storable(records);
            match storable {
                Ok(()) => self.accept(now, write.wall_ms, write.call, write.batch),
                Err(Refusal::DiskFull(_)) if !are_due && now < write.since + LONGEST_WAIT => {
                    let (bytes, _) = self.need_and_room(records);
                    self.store.set_waiting_write(bytes);
                    return self.room_waits.queue.push_front(write);
                }
                Err(refusal) => self.notices.push_back(Notice::Refused(write.call, refusal)),
            }
        }
        self.room_waits.kinds.clear();
        self.store.set_waiting_write(0);
    }
}
