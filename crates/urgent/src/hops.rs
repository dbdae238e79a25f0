//! Keeps a type's records within its `hops` of their origin.
//!
//! A relayed part says how many hops it has left, counting the one that it is making. A copy that has taken a detour has fewer
//! than its listener's place allows, so a node goes by its own distance from the origin where that gives more.
//!
//! The count belongs to the feed, and follows its newest part. A stream is so passed on whole or not at all: a listener that
//! was sent only some of it would wait for the rest until that expired.
//!
//! Invariant: a node takes a part only if a chain of at most `hops` links has joined it to the origin, and has fewer than `hops` left.

use rille_link::Links;
use rille_types::{NodeId, Time, TypeId};
use rille_wire::Part;

use super::Urgent;
use super::feed::Feed;

impl Urgent {
    /// How many hops a part that has just come may go from here, unless it has come too far already.
    pub(super) fn hops_left_of(
        &self,
        now: Time,
        links: &Links,
        (kind, origin): (TypeId, NodeId),
        part: &Part,
    ) -> Option<u8> {
        let Some(hops) = self.limits(kind).hops else { return Some(0) };
        let distance = match () {
            () if origin == self.me || links.heard.contains(origin) => 1,
            () if links.layout.beyond.contains(origin) && hops > 1 => 2,
            () => links.hops_to(now, origin),
        };
        // A sender whose team file has a higher limit or none would go on sending what is not taken.
        let carried = part.relayed.and_then(|relayed| relayed.hops_left).unwrap_or(1).min(hops);
        carried.checked_sub(1).max(hops.checked_sub(distance))
    }
}

impl Feed {
    /// How many hops its parts may go from here, if its type has a limit.
    pub fn hops_left(&self, links: &Links) -> Option<u8> {
        self.hops.map(|hops| match () {
            () if self.origin == links.me => hops,
            () if links.heard.contains(self.origin) => hops - 1,
            () if links.layout.beyond.contains(self.origin) => self.hops_left.max(hops.saturating_sub(2)),
            () => self.hops_left,
        })
    }

    /// Whether a neighbour is near enough to the origin for its parts. One that has just lost it in a burst may be owed them by P6.
    pub fn is_within_hops(&self, links: &Links, node: NodeId) -> bool {
        self.hops_left(links) != Some(0)
            || node == self.origin
            || links.session(node).hears.contains(self.origin)
            || links.hops_from(node, self.origin) == 1
    }

    /// Takes the count of a copy of part `seq`, before that is inserted.
    pub fn note_hops_left(&mut self, seq: u64, left: u8) {
        self.hops_left = if seq >= self.top() { left } else { self.hops_left.max(left) };
    }
}
