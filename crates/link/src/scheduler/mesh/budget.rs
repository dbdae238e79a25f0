//! Keeps the frames that no pacer holds back from overfilling a mesh.
//!
//! Feedback, tries and greetings answer each other, and a queue only makes them more. What is held back here leaves together in a later frame.
//!
//! Invariant: all nodes together take no more than [`SHARE`] beside their bulk and their savings, and each can have its equal part of that.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

const SHARE: f64 = 0.55;
/// Behind a longer queue than this the share falls in proportion, by up to this factor.
pub const QUEUE: Duration = ms(60);
const MOST_CUT: f64 = 3.0;
/// How far each account may be ahead of the time.
const SAVINGS: Duration = ms(60);
const MOST_DEBT: Duration = ms(2000);

#[derive(Default)]
pub struct MeshBudget {
    /// When this node's frames are paid for if all send as much, and when those of all nodes are.
    equal: Time,
    common: Time,
}

impl MeshBudget {
    /// Notes a frame that takes `air`, on a channel with this `queue`. If it is this node's, that is one of `sharers`.
    pub fn spend(&mut self, now: Time, air: Duration, queue: Duration, sharers: Option<usize>) {
        let time = air.mul_f64(queue.div_duration_f64(QUEUE).clamp(1.0, MOST_CUT) / SHARE);
        self.common = (self.common.max(now) + time).min(now + SAVINGS * 2);
        if let Some(sharers) = sharers {
            self.equal = self.equal.max(now) + time * sharers as u32;
            self.equal = self.equal.min(now + (time * sharers as u32 + SAVINGS).min(MOST_DEBT));
        }
    }

    /// From when this node may send.
    pub fn open_at(&self) -> Time {
        self.equal.min(self.common) - SAVINGS
    }
}
