//! Lets the log pass its budget where that would otherwise leave no room for poses, deletions or a transit.
//!
//! Only two things can take that room and stay: a budget that is lowered below what the node must keep, and task names.
//! The node then has the room of one that is full, and all that it frees goes to pay the *overdraft* back.
//!
//! Invariant: nothing else makes an overdraft, and a restart does not. So records never make one grow.
//!
//! Teammates size their [windows](Store::is_window_passed) by the least budget that they have heard of, and only they can end
//! them. What larger ones keep here beyond a share does not count against the budget at all.

use rille_wire::intervals::Class;

use crate::{Store, table};

/// Windows are charged for at most this part of the budget. That covers teammates with four times as much.
const WINDOW_PARTS: u64 = 8;

impl Store {
    /// Goes on with the last boot's budget, as far as the node needs it.
    pub(crate) fn load_overdraft(&mut self) {
        // Versions up to 0.4.0 did not note it, and only a larger one can have left no room at all.
        let unnoted = if self.log.room() == 0 { u64::MAX } else { 0 };
        let last = table::load(&self.log, &[table::BUDGET]).unwrap_or(unnoted);
        self.set_budget(last.min(self.needed_budget()));
    }

    /// Pays back what the node no longer needs.
    pub(super) fn repay_overdraft(&mut self) {
        self.set_budget(self.log.budget().min(self.needed_budget()));
    }

    /// Follows an entry of the claims that has changed the room that it takes. Names are refused before twice the budget, but
    /// a teammate that has yet to hear of that may go on.
    pub(super) fn charge_claims(&mut self, before: u64, after: u64) {
        let budget = self.log.budget();
        let charged = budget.saturating_add(after).saturating_sub(before);
        if let Some(most) = self.schema.team.disk_budget.map(|budget| budget.saturating_mul(2)) {
            self.set_budget(charged.min(budget.max(self.needed_budget().min(most))));
        }
    }

    pub(super) fn is_overdrawn(&self) -> bool {
        self.log.budget() > self.least_budget()
    }

    /// The team file's, and what it is not charged for.
    fn least_budget(&self) -> u64 {
        let Some(budget) = self.schema.team.disk_budget else { return u64::MAX };
        budget.saturating_add(self.room.obstacles.in_windows().saturating_sub(budget / WINDOW_PARTS))
    }

    fn needed_budget(&self) -> u64 {
        self.log.budget_with_room(self.room_kept_from(Class::MissionCritical))
    }

    fn set_budget(&mut self, bytes: u64) {
        let bytes = bytes.max(self.least_budget());
        self.log.set_budget(bytes);
        table::save(&mut self.log, &[table::BUDGET], &bytes);
    }
}
