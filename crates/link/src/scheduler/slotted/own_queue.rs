//! Predicts when a broadcast radio will have sent this node's frames.
//!
//! The radio tells nothing, and listeners' reports of a queue wait in that same queue. So a node keeps its own part of
//! it short by counting: a frame that it hears while one of its own waits has taken that one's turn.
//!
//! Invariant: other nodes' frames only delay this node's, and no node is counted for more than three turns in two of its own.

use std::time::Duration;

use rille_types::{NodeId, PerNode, Time};
use rille_wire::intervals::ms;

/// While nothing is heard, every origin may be retransmitting into the same outage. Together they take this share of
/// the air, after a first burst of this much.
const BLIND_SHARE: f64 = 0.5;
const BLIND_BURST: Duration = ms(30);
/// A frame that has waited for less than this has found the channel free.
pub const FREE_WAIT: Duration = ms(1);

pub struct OwnQueue {
    /// When its frames will have left, if it has the channel to itself.
    drained_at: Time,
    /// The same beside the frames that it hears, and since when it has had frames waiting.
    empty_at: Time,
    busy_since: Time,
    /// The frames that it has sent since, and those of each node that have been counted against them.
    frames: u32,
    turns: PerNode<u32>,
    /// When a frame was last heard, and the airtime of the unscheduled frames since.
    heard_at: Time,
    blind_air: Duration,
}

impl OwnQueue {
    pub fn new(now: Time) -> Self {
        Self {
            drained_at: now,
            empty_at: now,
            busy_since: now,
            frames: 0,
            turns: PerNode::filled(0),
            heard_at: now,
            blind_air: Duration::ZERO,
        }
    }

    pub fn check_invariants(&self) {
        let Self { drained_at, empty_at, frames, .. } = *self;
        assert!(drained_at <= empty_at, "the radio is empty at {empty_at:?}, before {drained_at:?}");
        let turns = self.turns.values().copied().max().unwrap_or(0);
        assert!(turns <= (frames * 3).div_ceil(2), "{turns} turns of one node beside {frames} frames");
    }

    pub fn drained_at(&self) -> Time {
        self.drained_at
    }

    pub fn empty_at(&self) -> Time {
        self.empty_at
    }

    /// When one of `origins` may send another unscheduled frame, if it still hears nothing.
    pub fn blind_at(&self, origins: usize) -> Time {
        self.heard_at + (self.blind_air * origins as u32).saturating_sub(BLIND_BURST).div_f64(BLIND_SHARE)
    }

    /// Notes a frame of this node's. `is_scheduled`: whether a home slot or the pacer has made room for it.
    pub fn push(&mut self, now: Time, air: Duration, is_scheduled: bool) {
        if self.empty_at <= now {
            (self.busy_since, self.frames, self.turns) = (now, 0, PerNode::filled(0));
        }
        self.frames += 1;
        (self.drained_at, self.empty_at) = (self.drained_at.max(now) + air, self.empty_at.max(now) + air);
        self.blind_air += if is_scheduled { Duration::ZERO } else { air };
    }

    /// Notes a frame that took `air` after it had waited for `wait`. Its sender's are lost at the rate `loss`.
    pub fn hear(&mut self, from: NodeId, arrived: Time, air: Duration, wait: Duration, loss: f64) {
        (self.heard_at, self.blind_air) = (arrived, Duration::ZERO);
        // The radio serves the nodes about equally, so one that never pauses cannot keep this one's frames waiting.
        if self.empty_at > arrived - air && self.turns[from] * 2 < self.frames * 3 {
            self.turns[from] += 1;
            self.empty_at += air.min(arrived - self.busy_since).div_f64(1.0 - loss.min(0.5));
        }
        // It found the channel free, which ends any error in the count.
        if wait < FREE_WAIT {
            self.empty_at = self.empty_at.min(self.drained_at.max(arrived));
        }
    }
}
