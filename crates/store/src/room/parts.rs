//! Frees the room of records that cannot become whole here, once key records have none.
//!
//! - A relay or an observer declines one that is too large for it, and from then on only carries it.
//! - Any node drops its part of one whose rest only an absent guest has. It takes no more of that run until the guest is
//!   back, or somebody has more of it.
//!
//! Invariant: no record that this node has acknowledged whole is dropped.

use std::num::NonZeroU64;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};
use rille_wire::intervals::Class;

use super::shares::largest_in_budget;
use crate::Store;
use crate::runs::reader::{Reader, Step};

/// More than a record takes beside its payload.
const WRAPPING_BYTES: u64 = 1024;

impl Store {
    /// Lets go of the last record of a run, if that is such a one.
    pub fn shed_part(&mut self, no: RunNo) {
        let name = self[no].name;
        let is_stranded = self.absent_guests().contains(name.origin) && !self.retired.contains(name.origin);
        if self
            .room
            .stranded
            .get(&no)
            .is_some_and(|had| !is_stranded || had.end < self.furthest_elsewhere(no))
        {
            self.room.stranded.remove(&no);
        }
        let is_kept = name.origin != self.me && name.kind != self.schema.claims && !self.is_carried(no);
        if !(is_stranded || self.is_guest()) || !is_kept || self.has_room(Class::Key) {
            return;
        }
        let Some(record) = self.unfinished_record(no) else { return };
        let furthest = self.furthest_elsewhere(no).max(self[no].prefix());
        if furthest < record.end && is_stranded {
            self.room.stranded.insert(no, record.start..furthest);
            self.drop_part(no, record);
        } else if self.is_guest() && record.end - record.start > self.largest_record() + WRAPPING_BYTES {
            self.drop_part(no, record.clone());
            self.decline(no, record);
        }
    }

    /// If this node is a guest, the size above which it may have to decline a record.
    pub fn largest_kept(&self) -> Option<NonZeroU64> {
        NonZeroU64::new(self.largest_record() + WRAPPING_BYTES).filter(|_| self.is_guest())
    }

    /// Whether `node` is a guest that may have to decline a record of this size.
    pub fn is_too_large_for(&self, node: NodeId, bytes: u64) -> bool {
        let budget = self.room.budgets.get(&node).filter(|_| self.roles().guests().contains(node));
        budget.is_some_and(|budget| bytes > largest_in_budget(*budget) + WRAPPING_BYTES)
    }

    /// The offset from which no bytes of a run are taken, because their record could not become whole.
    pub(super) fn stranded_from(&self, no: RunNo) -> Option<u64> {
        self.room.stranded.get(&no).map(|had| had.start)
    }

    /// The longest prefix of a run that a teammate other than its origin is known to have.
    pub fn furthest_elsewhere(&self, no: RunNo) -> u64 {
        let others = self.awaited() - NodeSet::of(self[no].name.origin);
        others.iter().map(|node| self[no].ack(node).to).max().unwrap_or(0)
    }

    /// The place of the record within which the first needed byte of a run lies, if its start is here.
    fn unfinished_record(&mut self, no: RunNo) -> Option<Range<u64>> {
        let (start, durable) = (self.last_boundary(no), self[no].durable());
        let is_begun = start < durable && durable == self[no].prefix() && self[no].before_damage <= durable;
        match is_begun.then(|| Reader::default().skim(self, no, start))? {
            Step::Wait { needed } if needed > durable => Some(start..needed),
            _ => None,
        }
    }
}
