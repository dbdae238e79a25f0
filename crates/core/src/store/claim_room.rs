//! Keeps claim messages from using up the room that claims need.
//!
//! A snapshot makes up for any of them, so a node that is short of room keeps only the newest for absent teammates. And
//! one without room takes them in step with its neighbours, so that each stretch can be pruned before the next comes.

use rille_log::RunNo;
use rille_types::NodeSet;

use super::Store;
use crate::tempo::Class;

impl Store {
    /// How much of a run nobody needs any more, once it has been read here.
    pub(super) fn unowed_end(&self, no: RunNo) -> u64 {
        let must_yield = self[no].name.kind == self.schema.claims && !self.has_room(Class::MissionCritical);
        let old = must_yield
            .then(|| self.acked_in_range(no).min(self[no].durable().saturating_sub(self.claims_window())));
        self.acked_by_all(no).max(old.unwrap_or(0))
    }

    /// The offset from which received claim messages are refused for want of room, if there is one.
    pub(super) fn claims_limit(&self, no: RunNo) -> Option<u64> {
        let run = &self[no];
        // The last windows may pass the budget. They are what frees it.
        let most = self.schema.team.disk_budget.map(|budget| budget.saturating_add(self.largest_record()));
        let is_spent = self.log.is_disk_the_limit() || most.is_none_or(|most| self.log.used() > most);
        match () {
            () if !self.is_full(Class::MissionCritical) => None,
            () if self.is_full(Class::Claims) && is_spent => Some(run.prefix()),
            () => Some(
                self.acked_in_range(no).clamp(run.pruned, run.prefix().max(run.pruned))
                    + self.claims_window(),
            ),
        }
    }

    /// Says which nodes are neighbours now.
    pub fn set_in_range(&mut self, nodes: NodeSet) {
        self.in_range = nodes;
    }

    fn acked_in_range(&self, no: RunNo) -> u64 {
        (self.keepers(no) & self.in_range)
            .iter()
            .map(|node| self[no].acked[node.index()])
            .min()
            .unwrap_or(u64::MAX)
    }

    fn claims_window(&self) -> u64 {
        self.largest_record() / 4 / self.schema.team.nodes.len() as u64
    }
}
