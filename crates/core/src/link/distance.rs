//! How many hops away each teammate is, by distance vector. A faint link counts for the tries that it takes.
//!
//! A link counts until it has been silent for a while, so that the ways outlast an outage. Distances to a node that has
//! gone count up to [`FAR`], which takes about 20 s at 1 Mbps.

use rille_types::{NodeId, NodeSet, Time};

use super::Links;

/// No way is known.
pub const FAR: u8 = 15;

/// What a link counts for that delivers a quarter of its frames. A way that is longer than [`FAR`] passes a node this near to it.
const FAINT_HOPS: u8 = 4;

impl Links {
    /// The neighbours that are nearer to `target` than this node is, if a way to it is known.
    pub fn nearer_to(&self, now: Time, target: NodeId) -> Option<NodeSet> {
        if self.neighbours.contains(target) && self.link_hops(target) == 1 {
            return Some(NodeSet::EMPTY);
        }
        let others = self.neighbours - NodeSet::of(target);
        let well_linked = others & self.earshot(self.me);
        // These deliver at once, even if this node's own link to it has only just gone.
        let is_beside =
            |node: &NodeId| self.well_heard(*node).contains(target) && self.hops_from(*node, target) == 1;
        let beside: NodeSet = well_linked.iter().filter(is_beside).collect();
        if !beside.is_empty() {
            return Some(beside);
        }
        // A faint link is taken only on a shortest way, or two listeners could each be left to the other.
        let hops = self.hops_to(now, target);
        let is_nearer = |node: &NodeId| self.link_hops(*node) + self.hops_from(*node, target) <= hops;
        (hops < FAR).then(|| others.iter().filter(is_nearer).collect())
    }

    /// Those of `nodes` to which no way is known, and whether the team reaches so far that there may be one all the same.
    pub fn out_of_reach(&self, now: Time, nodes: NodeSet) -> (NodeSet, bool) {
        let hops = (nodes - self.neighbours).iter().map(|node| (node, self.hops_to(now, node)));
        let (unknown, known): (Vec<_>, Vec<_>) = hops.partition(|(_, hops)| *hops == FAR);
        (
            unknown.into_iter().map(|(node, _)| node).collect(),
            known.iter().any(|(_, hops)| *hops >= FAR - FAINT_HOPS),
        )
    }

    pub(super) fn hops_to(&self, now: Time, target: NodeId) -> u8 {
        let is_linked = |node: &NodeId| {
            self.peer(*node).session.as_ref().is_some_and(|session| session.hears.contains(self.me))
        };
        let through = |node| self.link_hops(node) + self.hops_from(node, target);
        self.usual(now).iter().filter(is_linked).map(through).fold(FAR, u8::min)
    }

    /// What a node that has been heard has said, or else what its last frame shows.
    pub fn hops_from(&self, node: NodeId, target: NodeId) -> u8 {
        let shown = if self.session(node).hears.contains(target) { 1 } else { FAR };
        if node == target { 0 } else { self.peer(node).reports.hops(target).unwrap_or(shown) }
    }

    fn link_hops(&self, node: NodeId) -> u8 {
        if self.well_heard(node).contains(self.me) { 1 } else { self.peer(node).reports.tries(self.me) }
    }
}
