//! Whom a radio that forwards frames joins. Nodes cannot see its hops, so to them a path is one link.

use rille_scenario::{RadioSpec, Routing};
use rille_types::{NodeId, NodeSet};

use crate::spells::NEIGHBOUR_LATENCY;

/// How one radio forwards.
#[derive(Clone, Copy, Debug)]
pub struct Routes {
    routing: Routing,
    /// The most hops of a path whose ends are neighbours for the 500 ms.
    near_hops: usize,
}

impl Routes {
    /// `None` if the radio forwards nothing.
    pub fn of(radio: &RadioSpec) -> Option<Self> {
        let settings = radio.settings;
        let is_near = |hops: &u32| settings.latency + settings.hop_latency * (hops - 1) < NEIGHBOUR_LATENCY;
        let near_hops = (1..=settings.routing.most_hops(radio.nodes.len())).take_while(is_near).count();
        (settings.routing != Routing::None).then_some(Self { routing: settings.routing, near_hops })
    }

    /// For each node, those that a frame of its can get to, while the radios of `powered` forward.
    pub fn reach(&self, links: &[NodeSet], powered: NodeSet) -> Vec<NodeSet> {
        self.paths(links, powered, usize::MAX)
    }

    /// The same over few enough links, which work in both directions.
    pub fn near(&self, links: &[NodeSet], powered: NodeSet) -> Vec<NodeSet> {
        let mutual = |node: NodeId| {
            links[node.index()].iter().filter(|other| links[other.index()].contains(node)).collect()
        };
        self.paths(&NodeSet::all(links.len()).iter().map(mutual).collect::<Vec<_>>(), powered, self.near_hops)
    }

    fn paths(&self, links: &[NodeSet], powered: NodeSet, most_hops: usize) -> Vec<NodeSet> {
        let everyone = NodeSet::all(links.len());
        let forwarders = self.routing.forwarders(everyone);
        // A link between two nodes of which neither forwards carries nothing.
        let step = |node: NodeId| {
            links[node.index()] & if forwarders.contains(node) { everyone } else { forwarders }
        };
        let from = |node: NodeId| {
            let (mut found, mut senders) = (NodeSet::of(node), NodeSet::of(node));
            for _ in 0..most_hops.min(links.len()) {
                let fresh = senders.iter().fold(NodeSet::EMPTY, |set, sender| set | step(sender)) - found;
                found |= fresh;
                senders = fresh & forwarders & powered;
            }
            found - NodeSet::of(node)
        };
        everyone.iter().map(from).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(nodes: &[u8]) -> NodeSet {
        nodes.iter().map(|node| NodeId(*node)).collect()
    }

    #[test]
    fn a_mesh_joins_a_line_while_its_radios_have_power() {
        let mesh = Routes { routing: Routing::Mesh { flood_copies: 1 }, near_hops: 2 };
        let line = [set(&[1]), set(&[0, 2]), set(&[1, 3]), set(&[2])];
        assert_eq!(mesh.reach(&line, NodeSet::all(4))[0], set(&[1, 2, 3]));
        assert_eq!(mesh.near(&line, NodeSet::all(4))[0], set(&[1, 2]));
        assert_eq!(mesh.reach(&line, set(&[0, 1, 3]))[0], set(&[1, 2]));
    }

    #[test]
    fn a_ring_of_one_way_links_makes_no_neighbours() {
        let mesh = Routes { routing: Routing::Mesh { flood_copies: 1 }, near_hops: 2 };
        let ring = [set(&[1]), set(&[2]), set(&[0])];
        assert_eq!(mesh.reach(&ring, NodeSet::all(3))[0], set(&[1, 2]));
        assert_eq!(mesh.near(&ring, NodeSet::all(3))[0], NodeSet::EMPTY);
    }

    #[test]
    fn only_a_hubs_links_count() {
        let hub = Routes { routing: Routing::Hub(NodeId(0)), near_hops: 2 };
        let links = [set(&[1, 2]), set(&[0, 2, 3]), set(&[0, 1]), set(&[1])];
        assert_eq!(hub.near(&links, NodeSet::all(4)), [set(&[1, 2]), set(&[0, 2]), set(&[0, 1]), set(&[])]);
        assert_eq!(hub.reach(&links, set(&[1, 2, 3]))[1], set(&[0]));
    }
}
