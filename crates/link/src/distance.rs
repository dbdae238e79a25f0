//! How many hops away each teammate is, by distance vector. A faint link counts for the tries that it takes.
//!
//! A link counts until it has been silent for a while, so that the ways outlast an outage. Distances to a node that has
//! gone count up to a *horizon*, which takes about 20 s at 1 Mbps. The horizon moves out as far as there are nodes
//! all along the way, like the gap in a push-relabel search. So a long line is covered, and a compact team counts no longer.

use rille_types::{NodeId, NodeSet, Time};

use super::Links;

/// No way is known. It exceeds the longest line, and leaves room to add a link.
pub const FAR: u8 = 200;
/// The most that four bits hold.
pub const LEAST_HORIZON: u8 = 15;

/// What a link counts for that delivers a quarter of its frames. A way that is longer than the horizon passes a node this near to it.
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

    /// Those of `nodes` to which no way is known.
    pub fn out_of_reach(&self, now: Time, nodes: NodeSet) -> NodeSet {
        (nodes - self.neighbours).iter().filter(|node| self.hops_to(now, *node) == FAR).collect()
    }

    /// The nodes that are known to be more than `hops` away, and are not heard here or by a neighbour.
    pub fn further_than(&self, now: Time, hops: u8) -> NodeSet {
        let (unheard, linked) = (self.members - self.heard - self.layout.beyond, self.linked(now));
        let is_further = |distance| hops < distance && distance < self.horizon;
        unheard.iter().filter(|node| is_further(self.hops_through(linked, *node))).collect()
    }

    pub fn hops_to(&self, now: Time, target: NodeId) -> u8 {
        self.within_horizon(self.hops_through(self.linked(now), target))
    }

    /// How many hops this node is from the first of the team to which it has a way.
    pub fn depth(&self, now: Time) -> u8 {
        let (earlier, linked) = (NodeSet::all(self.me.index()), self.linked(now));
        earlier
            .iter()
            .map(|node| self.hops_through(linked, node))
            .find(|hops| *hops < self.horizon)
            .unwrap_or(0)
    }

    /// Moves the horizon, and returns each node's distance.
    pub(super) fn survey_distances(&mut self, now: Time) -> Vec<u8> {
        let (team, linked) = (self.schema.team.everyone(), self.linked(now));
        let hops: Vec<_> = team.iter().map(|node| self.hops_through(linked, node)).collect();
        self.horizon = horizon(hops.clone());
        hops.into_iter().map(|hops| self.within_horizon(hops)).collect()
    }

    fn within_horizon(&self, hops: u8) -> u8 {
        if hops < self.horizon { hops } else { FAR }
    }

    fn linked(&self, now: Time) -> NodeSet {
        let is_linked = |node: &NodeId| {
            self.peer(*node).session.as_ref().is_some_and(|session| session.hears.contains(self.me))
        };
        self.usual(now).iter().filter(is_linked).collect()
    }

    fn hops_through(&self, linked: NodeSet, target: NodeId) -> u8 {
        linked.iter().map(|node| self.link_hops(node) + self.hops_from(node, target)).fold(FAR, u8::min)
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

/// The first distance that no way can have, because no node lies within a link's length before it.
fn horizon(mut hops: Vec<u8>) -> u8 {
    hops.sort_unstable();
    let extend = |horizon: u8, hops: u8| {
        if hops < horizon { (hops + FAINT_HOPS + 1).clamp(horizon, FAR) } else { horizon }
    };
    hops.into_iter().fold(LEAST_HORIZON, extend)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_horizon_passes_a_line_and_stops_short_of_nodes_that_have_counted_away_from_it() {
        assert_eq!(horizon(vec![1, 2, 15, 16, FAR]), LEAST_HORIZON);
        assert_eq!(horizon((1..=127).collect()), 132);
        assert_eq!(horizon((1..=20).chain([24]).collect()), 29);
        assert_eq!(horizon((1..=20).chain(25..40).collect()), 25);
        assert_eq!(horizon((1..=FAR + 15).collect()), FAR);
    }
}
