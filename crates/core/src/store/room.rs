//! Shares out the last of the disk. Bulk stops first, so that poses, warnings and claims go on.
//!
//! From the top down, the room is for: key records; mission-critical records; the [`Transit`](super::Transit), which
//! lets full nodes drain; time-sensitive records; claims. Nothing takes room from a part below its own.

use rille_log::RunNo;
use rille_types::{MAX_RECORD_BYTES, NodeSet};

use super::Store;
use crate::tempo::Class;

/// Pruning starts when a quarter of a budget is left, or this much, so that writes seldom have to wait for it.
const MOST_HEADROOM: u64 = 256 << 20;

/// What kept the last pruning from freeing more.
#[derive(Clone, Copy, Default)]
pub struct Obstacles {
    /// The bytes that teammates have yet to acknowledge, and those teammates.
    pub owed: u64,
    pub owed_to: NodeSet,
    /// The bytes that nobody is owed, but that a named cursor or a subscriber has yet to pass.
    pub unread: u64,
}

impl Store {
    /// The room that writes of a class must leave.
    pub fn room_kept_from(&self, class: Class) -> u64 {
        // An eighth more covers the log's framing of the smallest frames' bytes.
        let transit = self.largest_record() * 9 / 8;
        match class {
            Class::Claims => 0,
            Class::MissionCritical => self.log.reserve() + transit,
            Class::Key => self.log.reserve() * 5 / 4 + transit,
        }
    }

    /// The room that time-sensitive records must leave, for claims.
    pub fn room_kept_from_urgent(&self) -> u64 {
        self.log.reserve() / 8
    }

    /// The largest payload that a full teammate with a disk like this one can still take.
    pub fn largest_record(&self) -> u64 {
        (self.capacity() / 4).min(MAX_RECORD_BYTES as u64)
    }

    /// Whether records of a class may be written.
    pub fn has_room(&self, class: Class) -> bool {
        self.log.room() > self.room_kept_from(class)
    }

    /// Whether no records of a class may be received, not even in transit.
    pub fn is_full(&self, class: Class) -> bool {
        self.log.room() <= if class == Class::Claims { 0 } else { self.log.reserve() }
    }

    /// Whether to prune. `refused`: the largest write that has just been refused.
    ///
    /// Without a budget, history is kept until it is in the way.
    pub fn is_tight(&self, refused: u64) -> bool {
        let budget = self.schema.team.disk_budget;
        let headroom = budget.map_or(self.log.reserve(), |budget| (budget / 4).min(MOST_HEADROOM));
        self.log.room() < self.room_kept_from(Class::Key) + headroom.max(refused)
    }

    /// The offset from which received bytes of a run are refused for want of room, if there is one.
    pub fn limit(&self, no: RunNo) -> Option<u64> {
        if self.has_room(Class::of(&self.schema, self[no].name.kind)) {
            return None;
        }
        // The holes before any byte that is taken must still fit.
        let fitting = self[no].prefix() + self.log.room().saturating_sub(self.log.reserve());
        Some(self.transit_end(no).min(fitting))
    }

    /// In words, what takes the room and what would free it.
    pub fn why_full(&self) -> String {
        let (Obstacles { owed, owed_to, unread }, team) = (self.obstacles, &self.schema.team);
        let names: Vec<_> = owed_to.iter().map(|node| format!("{:?}", team.nodes[node.index()])).collect();
        let budget = team.disk_budget.filter(|_| !self.log.is_disk_the_limit());
        let causes = [
            (owed > 0).then(|| {
                format!(
                    "{owed} bytes are owed to {}: bring them into range, or retire them.",
                    names.join(", ")
                )
            }),
            (unread > 0)
                .then(|| format!("{unread} bytes are unread: delete named cursors that nobody reads.")),
            Some(match budget {
                Some(budget) => {
                    format!("Rille takes {} bytes of a `disk_budget` of {budget}.", self.log.used())
                }
                None => {
                    format!("Rille takes {} bytes, and other files the rest of the disk.", self.log.used())
                }
            }),
        ];
        causes.into_iter().flatten().collect::<Vec<_>>().join(" ")
    }

    /// The budget, or else all of the disk that other files leave.
    fn capacity(&self) -> u64 {
        self.schema.team.disk_budget.unwrap_or_else(|| self.log.room().saturating_add(self.log.used()))
    }
}
