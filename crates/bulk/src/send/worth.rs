//! What a byte is worth, by its place. `journal/` has the runs behind the constants.

use crate::NodeView;

/// Bytes this far beyond a listener's first hole are halfway between full worth and [`FAR_WORTH`].
const NEAR_BYTES: f32 = 400_000.0;
const FAR_WORTH: f32 = 0.7;

/// A hole counts double if it holds up this many times its own bytes.
const RELEASE_RATIO: f32 = 10.0;
const MOST_RELEASE: f32 = 5.0;
/// A smaller hole takes a lane of a frame all the same.
const LEAST_HOLE_BYTES: u64 = 1400;

/// A bid takes no type to be worth more than this.
const MOST_BID_WEIGHT: f32 = 16.0;

/// What the bytes at `offset` count for to a listener, which can use them only once it has all that precede them.
pub fn nearness(listener: &NodeView, offset: u64) -> f32 {
    let ahead = offset.saturating_sub(listener.prefix) as f32;
    FAR_WORTH + (1.0 - FAR_WORTH) / (1.0 + ahead / NEAR_BYTES)
}

/// How much more a hole counts for because of the `held` bytes that the listener has right behind it.
///
/// Without this, a few holes that fit into no good mix hold up a stream for minutes.
pub fn release(hole: u64, held: u64) -> f32 {
    (1.0 + held as f32 / (hole.max(LEAST_HOLE_BYTES) as f32 * RELEASE_RATIO)).min(MOST_RELEASE)
}

/// What a byte counts for in the bid for air: the geometric mean of its worth and its number of listeners.
///
/// Worth orders one node's offers. Between nodes it would hand the air to whoever has a coarse tile for one listener,
/// and that tile would have found a place in a mix soon enough.
pub fn bid(weight: f32, gain: f32, listeners: usize) -> f32 {
    (weight.min(MOST_BID_WEIGHT) * gain * listeners as f32).sqrt()
}
