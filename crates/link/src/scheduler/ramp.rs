//! Holds the bulk of broadcasts to a few times what this node has really sent, on a radio that has proved fast.
//!
//! A listener's gauge rests on single frames. A shaper passes those at the cable's speed, and would then queue seconds of what is sent
//! at that. So bulk grows slowly enough for the [`alarm`](super::alarm) to stop it in time. What it has reached is kept until a listener tells less.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;
use rille_wire::rate::Rate;

/// Bulk may leave at this multiple of the most that has left in about this time. So it grows by e to the fourth in a second.
const HEADROOM: f64 = 2.5;
const MEMORY: Duration = ms(375);
/// What it has not used of that is saved for this long, since slots come by chance.
const SAVING_TIME: Duration = ms(60);

#[derive(Default)]
pub struct Ramp {
    /// In bytes a second: what has lately left, as of `sent_at`, and the most that this has been.
    sent: f64,
    most: f64,
    sent_at: Time,
    ready_at: Time,
}

impl Ramp {
    /// Notes a frame of bulk. Listeners have `told` a rate, and the `least` needs no proof.
    pub fn sent(&mut self, now: Time, bytes: usize, [least, told]: [Rate; 2]) {
        let elapsed = now - std::mem::replace(&mut self.sent_at, now);
        let [least, told] = [least, told].map(|rate| f64::from(rate.bytes_a_second()));
        self.sent =
            self.sent * (-elapsed.div_duration_f64(MEMORY)).exp() + bytes as f64 / MEMORY.as_secs_f64();
        self.sent = self.sent.min(told);
        self.most = self.most.max(self.sent).min(told);
        let time = Duration::from_secs_f64(bytes as f64 / (self.most * HEADROOM).max(least));
        // At a rate that is fixed, bulk does not wait for this, and runs up no debt.
        self.ready_at = self.ready_at.clamp(now - SAVING_TIME, now) + time;
    }

    /// When the next may leave.
    pub fn ready_at(&self) -> Time {
        self.ready_at
    }
}
