//! Shares out the last of the disk. Bulk stops first, so that poses, warnings and claims go on.
//!
//! Nothing is pruned until every teammate has it. If nodes that are apart filled their budgets with their own
//! records, none could take the others' afterwards. So writes leave some *transit* room, in which the team moves
//! through each run in step: a node takes only a little more than everybody has.

use rille_log::RunNo;
use rille_types::MAX_RECORD_BYTES;

use super::Store;
use crate::tempo::Class;

/// The runs that can each have a full window in the transit room.
const WINDOWS: u64 = 32;

impl Store {
    /// The room that writes of a class must leave.
    pub fn room_kept_from(&self, class: Class) -> u64 {
        self.floor(class) + self.transit_room()
    }

    /// The room that time-sensitive records must leave, for claims.
    pub fn room_kept_from_urgent(&self) -> u64 {
        self.log.reserve() / 8
    }

    /// Whether records of a class may be written.
    pub fn has_room(&self, class: Class) -> bool {
        self.log.room() > self.room_kept_from(class)
    }

    /// Whether no records of a class may be received, not even in transit.
    pub fn is_full(&self, class: Class) -> bool {
        self.log.room() <= self.floor(class)
    }

    /// The offset from which received bytes of a run are refused for want of room, if there is one.
    pub fn limit(&self, no: RunNo) -> Option<u64> {
        let class = Class::of(&self.schema, self[no].name.kind);
        match () {
            () if self.has_room(class) => None,
            () if self.is_full(class) => Some(0),
            () if class == Class::Claims => None,
            () if !self[no].rooted => Some(0),
            () => Some(self.acked_by_all(no).min(self[no].prefix()) + self.transit_room() / WINDOWS + 1),
        }
    }

    fn floor(&self, class: Class) -> u64 {
        match class {
            Class::Claims => 0,
            Class::MissionCritical => self.log.reserve(),
            Class::Key => self.log.reserve() * 5 / 4,
        }
    }

    /// Without a budget nothing is pruned, so there is no use for it.
    fn transit_room(&self) -> u64 {
        let team = &self.schema.team;
        team.disk_budget.map_or(0, |budget| (budget / 8).min((MAX_RECORD_BYTES * team.nodes.len()) as u64))
    }
}
