//! Tells teammates this node's wall clock, so that a deleted prefix spares the later writes of a slower one.
//!
//! Invariant: no frame has the clock until the team has deleted a prefix. From then on, a teammate that may not know it finds it in
//! every frame, and so before any deletion.

use std::time::Duration;

use rille_types::{MAX_NODES, NodeId, NodeSet, Time};
use rille_wire::{Draft, Item, WallClock};

use super::Node;

/// A teammate that has heard this node for so long has had one of its frames.
const TELLING_TIME: Duration = Duration::from_secs(5);
/// A smaller change of the clock or of its lag is no news.
const LEAST_CHANGE_MS: u64 = 500;

pub struct WallClocks {
    /// The clock when it was last news, and the time then.
    told: Option<(WallClock, Time)>,
    /// The teammates that may not know it.
    untold: NodeSet,
    /// Since when each of those has been hearing this node.
    hearing_since: [Time; MAX_NODES],
}

impl Default for WallClocks {
    fn default() -> Self {
        Self { told: None, untold: NodeSet::EMPTY, hearing_since: [Time::NEVER; MAX_NODES] }
    }
}

impl WallClocks {
    /// Notes a frame that may be of another boot than the last.
    pub fn meet(&mut self, node: NodeId) {
        self.untold.insert(node);
        self.hearing_since[node.index()] = Time::NEVER;
    }

    /// Notes a fresh frame. `is_steady`: its sender was a neighbour before, and still hears this node.
    pub fn hear(&mut self, now: Time, node: NodeId, is_steady: bool) {
        let since = &mut self.hearing_since[node.index()];
        *since = if is_steady { now.min(*since) } else { Time::NEVER };
        if is_steady && now - *since >= TELLING_TIME {
            self.untold.remove(node);
        }
    }

    fn follow(&mut self, now: Time, clock: WallClock, teammates: NodeSet) {
        let is_known = self.told.is_some_and(|(told, at)| {
            let expected = told.wall_ms + (now - at).as_millis() as u64;
            expected.abs_diff(clock.wall_ms).max(told.lag_ms.abs_diff(clock.lag_ms)) < LEAST_CHANGE_MS
        });
        if !is_known {
            *self = Self { told: Some((clock, now)), untold: teammates, ..Self::default() };
        }
    }
}

impl Node {
    pub(super) fn fill_wall_clock(&mut self, now: Time, radio: usize, audience: NodeSet, draft: &mut Draft) {
        let Some(clock) = self.store.clock_to_tell(now) else { return };
        self.wall_clocks.follow(now, clock, self.store.teammates());
        let links = &self.links[radio];
        let may_listen = |node| links.heard.contains(node) || links.is_calling(now, node);
        if (self.wall_clocks.untold & audience).iter().any(may_listen) {
            draft.push(&Item::WallClock(clock));
        }
    }
}
