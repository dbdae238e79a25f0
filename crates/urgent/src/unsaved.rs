//! Lets a brief value leave before its commit has ended, so that a slow disk does not make it late (P6).
//!
//! Its writer is answered after the commit (P1), and this node's own readers see it only then. A crash can so take a value that
//! teammates have had, and the disk covers that in advance. It cannot do that for a stream, whose subscribers must be told of just
//! the records that they have missed (`journal/unsaved-values.md`).
//!
//! Invariants:
//! - Only an accepted write leaves. Nothing refuses that any more, and a commit that fails ends the boot like a crash.
//! - It has no other record, since a batch is shown whole or not at all. Each earlier value of its type has left.
//! - Its version is below the durable ceiling, like that of a teammate's value that is shown. So the next boot starts above it, and
//!   takes no teammate's word of it for the sign of a disk fault.
//! - The disk has a durable [permit]. So the next boot's survivors say that they may have a successor.
//! - The disk has no [hold](super::hold), whose end would write such a survivor again, above that successor.

mod permit;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_store::Store;
use rille_store::values::clock::Stamp;
use rille_types::{Time, TypeId};
use rille_wire::Record;
use rille_wire::intervals::ms;

use self::permit::Permit;
use super::{Coder, Urgent};

/// How long a value waits for a disk whose last commit took no longer. Unless that stalls, it has saved it by then.
const PATIENCE: Duration = ms(30);
/// The bytes that one step may have to code on the node's thread, which takes under a millisecond. A larger value waits for its commit.
const STEP_BYTES: usize = 32 << 10;
/// What a value counts for in a step, at least.
const LEAST_BYTES: usize = 256;
const STEP_GAP: Duration = ms(1);

pub struct UnsavedValues {
    pub(super) permit: Permit,
    /// For each brief `latest` type that this boot has written.
    types: BTreeMap<TypeId, UnsavedQueue>,
    /// Whether the last commit took longer than the patience.
    is_disk_slow: bool,
}

/// The accepted values of a type whose commits have yet to end, in order.
#[derive(Default)]
struct UnsavedQueue {
    /// How many of them have left.
    sent: usize,
    /// The others. `None` stands for one that must wait for its commit.
    waiting: VecDeque<Option<UnsavedValue>>,
    /// The first of those does not leave before this, which is never while the disk does not cover it.
    paused_until: Time,
}

struct UnsavedValue {
    record: Record,
    coder: Coder,
    stamp: Stamp,
    born: Time,
    due: Time,
}

impl UnsavedQueue {
    fn due(&self) -> Time {
        let first = self.waiting.front().and_then(Option::as_ref);
        first.map_or(Time::NEVER, |value| value.due.max(self.paused_until))
    }
}

impl UnsavedValues {
    pub(super) fn load(store: &mut Store) -> Self {
        Self { permit: Permit::load(store), types: BTreeMap::new(), is_disk_slow: false }
    }

    /// When a value next leaves.
    pub fn due(&self) -> Time {
        self.types.values().map(UnsavedQueue::due).min().unwrap_or(Time::NEVER)
    }

    /// Notes that the first unsaved record of a type is durable. Returns whether it has left.
    pub(super) fn take_saved(&mut self, kind: TypeId) -> bool {
        let Some(queue) = self.types.get_mut(&kind) else { return false };
        let has_left = queue.sent > 0;
        if has_left {
            queue.sent -= 1;
        } else {
            queue.waiting.pop_front();
        }
        has_left
    }

    /// Has the next step look again at the values that the disk did not cover.
    pub(super) fn review(&mut self) {
        self.types.values_mut().for_each(|queue| queue.paused_until = Time::ZERO);
    }

    /// Takes the end of a commit that `took` so long.
    pub(super) fn settle(&mut self, now: Time, took: Duration) {
        self.permit.settle(now, took);
        self.is_disk_slow = took > PATIENCE;
        self.review();
    }
}

impl Urgent {
    /// Takes each shared record of this node's as it is accepted, and whether it `is_alone` in its write.
    pub fn note_accepted(
        &mut self,
        (now, born): (Time, Time),
        (record, coder): (&Record, &Coder),
        stamp: Stamp,
        is_alone: bool,
    ) {
        let kind = record.id.kind;
        if self.schema.is_urgent_latest(kind) && !self.has_floors(kind) {
            let due = if self.unsaved.is_disk_slow { now } else { now + PATIENCE };
            let value = (is_alone && coder.plain.len() <= STEP_BYTES).then(|| UnsavedValue {
                record: record.clone(),
                coder: coder.clone(),
                stamp,
                born,
                due,
            });
            self.unsaved.types.entry(kind).or_default().waiting.push_back(value);
        }
    }

    /// Gives their feeds the values that have waited long enough, as far as the disk covers them.
    pub fn send_unsaved(&mut self, now: Time, store: &mut Store) {
        let mut room = STEP_BYTES;
        while let Some(value) = self.next_unsaved(now, store, room) {
            room = room.saturating_sub(value.coder.plain.len().max(LEAST_BYTES));
            self.send_own(now, value.record, value.coder, value.born);
        }
    }

    fn next_unsaved(&mut self, now: Time, store: &mut Store, room: usize) -> Option<UnsavedValue> {
        let is_ready = self.unsaved.permit.is_durable() && self.hold.has_ended_durably();
        for queue in self.unsaved.types.values_mut().filter(|queue| queue.due() <= now) {
            let UnsavedValue { record, coder, stamp, born, .. } = queue.waiting.front()?.as_ref()?;
            if coder.plain.len() > room {
                queue.paused_until = now + STEP_GAP;
            } else if store.hear_urgent((now, *born), record.id.kind, &record.key, *stamp) && is_ready {
                queue.sent += 1;
                return queue.waiting.pop_front()?;
            } else {
                queue.paused_until = Time::NEVER;
            }
        }
        None
    }
}
