//! What a peer's stamps say about time here, without a common clock.

use std::time::Duration;

use rille_types::Time;

use super::plateau::{LEAST_STEP, Plateau};

/// Two clocks may run apart by one part in this many. Crystals stay within a tenth of that.
pub const DRIFT_DIVISOR: i64 = 1000;
/// Many hosts measure a suspend with a clock that ticks once a second, and so are wrong by this much either way.
pub const SUSPEND_ERROR: Duration = Duration::from_secs(1);
/// Covers the rounding of stamps, which may run a little ahead to stay unique.
pub const STAMP_SLACK_MICROS: i64 = 5000;
/// What a byte takes on the slowest channel that a team may share, of 50 kbps.
const SLOWEST_BYTE: Duration = Duration::from_micros(160);

/// A moment that a peer's clock read `theirs`, known to be no earlier than `ours`.
///
/// An echo gives one: the peer got our frame after we sent it. Delay anywhere only makes the bound looser.
#[derive(Clone, Copy, Debug)]
pub struct Anchor {
    pub theirs: i64,
    pub ours: i64,
}

impl Anchor {
    /// The earliest that it can have been here when the peer's clock read `theirs`.
    pub fn earliest(&self, theirs: i64) -> i64 {
        let since = theirs - self.theirs;
        self.ours + since - since.abs() / DRIFT_DIVISOR - STAMP_SLACK_MICROS
    }

    /// Takes `other` if its bound is tighter from now on.
    pub fn improve(&mut self, other: Self) {
        if other.earliest(other.theirs) > self.earliest(other.theirs) {
            *self = other;
        }
    }
}

/// Measures how long a peer's frames wait for the channel: their lag beyond the least seen on their present way.
#[derive(Clone, Debug)]
pub struct LagMeter {
    least: i64,
    at: Time,
    plateau: Plateau,
    /// Whether the least lag is beside the airtime of another rate. The next frame replaces it.
    pub is_stale: bool,
}

impl Default for LagMeter {
    fn default() -> Self {
        Self { least: i64::MAX / 2, at: Time::ZERO, plateau: Plateau::default(), is_stale: false }
    }
}

impl LagMeter {
    pub fn least(&self) -> i64 {
        self.least
    }

    pub fn wait(&mut self, now: Time, stamp: Time, (bytes, airtime): (usize, Duration)) -> Duration {
        let lag = now.0 as i64 - stamp.0 as i64 - airtime.as_micros() as i64;
        if self.is_stale {
            *self = Self::default();
        }
        // The least lag creeps up, or drift would look like a growing queue. After a silence it creeps less,
        // because a guess that is too high hides a real queue.
        let since = (now - self.at).as_micros() as i64;
        self.least =
            lag.min(self.least + since.min(1_000_000) / DRIFT_DIVISOR + since / (10 * DRIFT_DIVISOR));
        self.at = now;
        let wait = Duration::from_micros((lag - self.least) as u64);
        // Its bytes were sent after those of the frame before it, behind which it may have waited briefly.
        let own_time = (SLOWEST_BYTE * bytes as u32).min(Duration::from_micros(since as u64) + LEAST_STEP);
        let rise = self.plateau.rise(now, wait, own_time);
        self.least += rise.as_micros() as i64;
        wait - rise
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_holds_whichever_clock_is_fast() {
        for ppm in [-900, 0, 900] {
            let theirs = |ours: i64| 77_000_000 + ours + ours * ppm / 1_000_000;
            let anchor = Anchor { ours: 5_000_000, theirs: theirs(5_030_000) };
            for ours in [0, 5_000_000, 6_000_000, 3_600_000_000] {
                let error = ours - anchor.earliest(theirs(ours));
                assert!(
                    error >= 0 && error < 40_000 + (ours - 5_000_000).abs() / 500,
                    "{ppm} {ours} {error}"
                );
            }
        }
    }
}
