//! What a byte is worth, by its place and its listener. `journal/` has the runs behind the constants.

use rille_types::{NodeId, NodeSet, Time};

use super::{Context, NodeView};

/// Bytes this far beyond a listener's first hole are halfway between full worth and [`FAR_WORTH`].
const NEAR_BYTES: f32 = 400_000.0;
const FAR_WORTH: f32 = 0.7;
/// The worth of a run whose listener still lacks part of an earlier run of the stream.
const UNROOTED_WORTH: f32 = 0.27;

/// A hole counts double if it holds up this many times its own bytes.
const RELEASE_RATIO: f32 = 10.0;
const MOST_RELEASE: f32 = 5.0;
/// A smaller hole takes a lane of a frame all the same.
const LEAST_HOLE_BYTES: u64 = 1400;

/// What a listener gains in worth for each node that it hears and this one does not, up to [`MOST_BEHIND`].
const RELAY_BONUS: f32 = 0.1;
const MOST_BEHIND: usize = 3;
/// What it gains besides for each of them that this node never meets.
const GATEWAY_BONUS: f32 = 0.4;

/// A bid takes no type to be worth more than this.
const MOST_BID_WEIGHT: f32 = 16.0;

/// What the bytes at `offset` count for to a listener, which can use them only once it has all that precede them.
pub fn nearness(listener: &NodeView, offset: u64) -> f32 {
    if !listener.rooted && listener.told_at != Time::ZERO {
        return UNROOTED_WORTH;
    }
    let ahead = offset.saturating_sub(listener.prefix) as f32;
    FAR_WORTH + (1.0 - FAR_WORTH) / (1.0 + ahead / NEAR_BYTES)
}

/// How much more a hole counts for because of the `held` bytes that the listener has right behind it.
///
/// Without this, a few holes that fit into no good mix hold up a stream for minutes.
pub fn release(hole: u64, held: u64) -> f32 {
    (1.0 + held as f32 / (hole.max(LEAST_HOLE_BYTES) as f32 * RELEASE_RATIO)).min(MOST_RELEASE)
}

/// What a listener counts for: the share of frames that reach it, and more if it can pass bytes on to nodes out of range.
/// `usual`: the teammates that this node meets.
pub fn reach(cx: &Context, listener: NodeId, usual: NodeSet) -> f32 {
    let (links, me) = (cx.links, cx.store.me);
    let faint = links.heard - links.well_heard(me);
    let behind = links.well_heard(listener) - links.well_heard(me) - NodeSet::of(me);
    let strangers = behind - (usual - faint);
    let relay = RELAY_BONUS * behind.len().min(MOST_BEHIND) as f32 + GATEWAY_BONUS * strangers.len() as f32;
    // Few of its summaries arrive over a faint link, so it has much of what it seems to lack.
    let back = if faint.contains(listener) { links.delivery(listener, me) } else { 1.0 };
    (1.0 + relay) * (links.delivery(me, listener) * back) as f32
}

/// What a byte counts for in the bid for turns: the geometric mean of its worth and its number of listeners.
///
/// Worth orders one node's offers. Between nodes it would hand the air to whoever has a coarse tile for one listener,
/// and that tile would have found a place in a mix soon enough.
pub fn bid(weight: f32, gain: f32, listeners: usize) -> f32 {
    (weight.min(MOST_BID_WEIGHT) * gain * listeners as f32).sqrt()
}
