//! Frees the superseded records that were kept for teammates, in bounded steps between other work.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

use super::Node;

/// The pause between two steps, which is several times as long as one takes.
const STEP_GAP: Duration = ms(20);

#[derive(Default)]
pub struct Tidying {
    next_step: Option<Time>,
    /// How far the searches for replaced and for stale records have come, while they last.
    replaced_from: Option<Vec<u8>>,
    stale_from: Option<Vec<u8>>,
}

impl Tidying {
    pub fn due(&self) -> Time {
        self.next_step.unwrap_or(Time::NEVER)
    }

    /// Starts a search for the copies and leftovers that may go by now, unless one is under way.
    pub fn seek_stale(&mut self) {
        self.stale_from.get_or_insert_default();
    }
}

impl Node {
    pub(super) fn tidy(&mut self, now: Time) {
        let replaced_from = self.store.drop_replaced(&self.tidying.replaced_from.take().unwrap_or_default());
        let stale_from = self.tidying.stale_from.take().and_then(|from| self.store.drop_stale(&from));
        let next_step = (replaced_from.is_some() || stale_from.is_some()).then_some(now + STEP_GAP);
        self.tidying = Tidying { next_step, replaced_from, stale_from };
    }
}
