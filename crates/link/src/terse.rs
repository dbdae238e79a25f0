//! Says when a frame may have the short header, which only a listener that knows its boot can read.
//!
//! Invariant: of two boots that do not know each other, one sends only full headers. A boot is terse only once it has had a
//! session with every listener, and two boots cannot each have met the one before the other.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::Envelope;

use super::Links;

/// One in this many frames has the full header, for a copy of this node and for a listener that it does not hear.
const FULL_EVERY: u8 = 16;
/// All have it for this long after a meeting, while greetings may be repeated.
const MEETING_TIME: Duration = Duration::from_secs(1);

impl Links {
    /// Whether the frame with this `count` may have the short header. `is_long`: whether the round is, as small frames take much of the air.
    pub fn may_be_terse(&self, now: Time, audience: NodeSet, count: u8, is_long: bool) -> bool {
        let knows_me = |node| self.peer(node).session.is_some() && !self.is_calling(now, node);
        (self.intervals.has_small_frames() || is_long)
            && !count.is_multiple_of(FULL_EVERY)
            && now >= self.met_at + MEETING_TIME
            && !(audience & self.neighbours).is_empty()
            && self.neighbours.covers(audience & self.heard)
            && !self.has_duplicate_node(now)
            && audience.iter().all(knows_me)
    }

    /// The boots that a short frame of `node` can be of, each with about the stamp that it has if it `arrived` then.
    pub fn expected(&self, arrived: Time, node: NodeId) -> impl Iterator<Item = Envelope> {
        let peer = self.peers.get(node.index());
        let proved = peer.and_then(|peer| peer.session.as_ref()).map(|it| (it.boot, it.stamp, it.heard_at));
        let newest = peer.and_then(|peer| peer.newest).map(|(it, at)| (it.boot, it.stamp, at));
        let other = newest.filter(|newest| proved.is_none_or(|proved| proved.0 != newest.0));
        let by_now = move |(boot, stamp, at)| Envelope { sender: node, boot, stamp: stamp + (arrived - at) };
        proved.into_iter().chain(other).map(by_now)
    }
}
