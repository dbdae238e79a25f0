//! The air that this node's bulk gets whatever the queue seems to be.
//!
//! The queue is only a guess, and of all frames only bulk slows for it. So a wait that is no queue, or one that reports make by
//! themselves, would leave the air to frames that deliver nothing. Bulk therefore earns airtime as time passes, and with all that the node
//! sends beside records. The second follows the channel's real rate, which may be unknown. Times here are in seconds.
//!
//! Invariant: the ration grows, and no more than one frame of it is saved up.

use std::time::Duration;

const LEAST_RATE: f64 = 1e-4;

pub struct Ration {
    /// The airtime that has yet to be earned before the next frame, and the most that this can be.
    debt: f64,
    frame: f64,
    /// The share of the air that time earns.
    rate: f64,
}

impl Ration {
    /// For a radio whose longest frame takes `frame`.
    pub fn new(frame: Duration) -> Self {
        Self { debt: frame.as_secs_f64(), frame: frame.as_secs_f64(), rate: LEAST_RATE }
    }

    pub fn check_invariants(&self) {
        let Self { debt, rate, .. } = *self;
        assert!(
            rate >= LEAST_RATE && debt >= 0.0 && debt.is_finite(),
            "a ration of {rate} with a debt of {debt}"
        );
    }

    /// Follows the time, from now on at `rate`.
    pub fn advance(&mut self, elapsed: Duration, rate: f64) {
        self.earn(elapsed.mul_f64(self.rate));
        self.rate = rate.max(LEAST_RATE);
    }

    pub fn earn(&mut self, air: Duration) {
        self.debt = (self.debt - air.as_secs_f64()).max(0.0);
    }

    /// Notes bulk that has left. What goes beyond the ration is not held against it.
    pub fn spend(&mut self, air: Duration) {
        self.debt = (self.debt + air.as_secs_f64()).min(self.frame.max(air.as_secs_f64()));
    }

    /// How long until a frame has been earned.
    pub fn wait(&self) -> Duration {
        Duration::from_secs_f64(self.debt / self.rate)
    }
}
