//! Counts the *crowd*: the nodes within two hops, which share this node's air. On a radio with one channel for all, the whole team does.
//! Beacons and summaries are timed for those.
//!
//! Too low a count jams the channel, and too high a one only costs time. So it starts high, rises at once, and falls late.
//!
//! Invariant: no team is timed for fewer nodes than the constants were chosen for.

use std::time::Duration;

use rille_types::{NodeSet, Time};
use rille_wire::intervals::{LARGEST_CROWD, USUAL_TEAM};

use super::Links;

/// How long a count stands before a lower one replaces it. A team of 32 takes about this long to meet at 1 Mbps.
const HOLD_TIME: Duration = Duration::from_secs(3);

impl Links {
    /// Its size, where it is counted. Without broadcast, a node cannot hear who shares its air.
    pub fn crowd(&self) -> Option<usize> {
        (self.intervals.broadcast && self.members.len() as u32 >= USUAL_TEAM)
            .then_some(self.intervals.crowd as usize)
    }

    /// The part of the team that it is. Air that is rationed among the whole team costs a node only so much.
    pub fn crowd_part(&self) -> f64 {
        self.crowd().map_or(1.0, |crowd| crowd as f64 / self.peers.len() as f64)
    }

    /// Counts the crowd. `origins`: how many summaries have news of.
    pub fn follow_crowd(&mut self, now: Time, origins: u32, is_one_channel: bool) {
        if self.crowd().is_none() {
            return;
        }
        let lately: NodeSet =
            self.usual(now).iter().filter(|node| self.last_heard(*node).is_some()).collect();
        let near = (lately | self.layout.beyond).len() as u32 + 1;
        let (mut count, before) = (near, self.intervals.crowd);
        if is_one_channel {
            count = count.max(LARGEST_CROWD.min(self.members.len() as u32 + 1));
        }
        // A node that is alone may meet anybody next.
        if self.neighbours.is_empty() {
            count = count.max(before);
        }
        if count < before && now < self.counted_at + HOLD_TIME {
            count = before;
        } else {
            self.counted_at = now;
        }
        self.intervals.set_crowd(count, near, origins);
    }
}
