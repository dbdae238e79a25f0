//! Radios that forward frames by themselves: a mesh that routes, and a hub.

use std::sync::{Arc, Mutex};

use rille_types::{NodeId, NodeSet};

use crate::access::Medium;
use crate::{Frame, Transmission};

/// Who forwards frames.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Routing {
    /// Nobody.
    #[default]
    None,
    /// Every radio. Unicast takes the path of least air, and broadcast is flooded.
    Mesh {
        /// How often each radio sends each broadcast.
        flood_copies: u32,
    },
    /// The radio of this node, through which everything goes.
    Hub(NodeId),
}

impl Routing {
    /// Those of `nodes` whose radios forward.
    pub fn forwarders(self, nodes: NodeSet) -> NodeSet {
        match self {
            Self::None => NodeSet::EMPTY,
            Self::Mesh { .. } => nodes,
            Self::Hub(hub) => nodes & NodeSet::of(hub),
        }
    }

    /// The most hops between two of so many nodes.
    pub fn most_hops(self, nodes: usize) -> u32 {
        let longest = nodes.max(2) as u32 - 1;
        match self {
            Self::None => 1,
            Self::Mesh { .. } => longest,
            Self::Hub(_) => longest.min(2),
        }
    }
}

/// What all hops of one frame share.
#[derive(Debug)]
pub(crate) struct Journey<Tag> {
    /// As its node sent it.
    frame: Arc<Frame<Tag>>,
    /// The radios that have had it.
    seen: Mutex<NodeSet>,
}

impl<Tag> PartialEq for Journey<Tag> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl<Tag: Clone> Medium<Tag> {
    /// Queues the first hop of a frame. Returns how many of its copies found the queue full.
    pub fn start_journey(&mut self, frame: Frame<Tag>, ready_ns: u64) -> u32 {
        let from = frame.from;
        let journey = Journey { frame: Arc::new(frame), seen: Mutex::new(NodeSet::of(from)) };
        self.queue_hop(&Arc::new(journey), from, ready_ns)
    }

    /// Turns a hop that has ended into what nodes see of it, and queues the next ones. Returns the radios that forward it.
    pub fn forward(&mut self, hop: &mut Transmission<Tag>, end_ns: u64) -> NodeSet {
        let Some(journey) = hop.journey.take() else { return NodeSet::EMPTY };
        let mut seen = journey.seen.lock().expect("nothing panics with the lock");
        let first_time = hop.delivered - *seen;
        hop.had = hop.heard & *seen;
        *seen |= first_time;
        (hop.frame, hop.delivered) = (journey.frame.clone(), journey.frame.addressed_among(first_time));
        let arrived = journey.frame.to.map_or(NodeSet::EMPTY, NodeSet::of);
        let forwarders = self.settings.routing.forwarders(first_time - arrived);
        let ready_ns = end_ns + self.settings.hop_latency.as_nanos() as u64;
        hop.forwarders_drops = forwarders.iter().map(|node| self.queue_hop(&journey, node, ready_ns)).sum();
        forwarders
    }

    /// Returns how many copies found the queue full.
    fn queue_hop(&mut self, journey: &Arc<Journey<Tag>>, from: NodeId, ready_ns: u64) -> u32 {
        let (to, copies) = match (self.settings.routing, journey.frame.to) {
            (Routing::Hub(hub), _) if from != hub => (Some(hub), 1),
            (Routing::Mesh { flood_copies }, None) => (None, flood_copies),
            (Routing::Mesh { .. }, Some(to)) => match self.next_hop(from, to) {
                None => return 0,
                next => (next, 1),
            },
            (_, to) => (to, 1),
        };
        let fitting = copies.min(self.settings.queue_frames.saturating_sub(self.queues.depth(from)) as u32);
        for _ in 0..fitting {
            self.queues.push(Frame { from, to, ..(*journey.frame).clone() }, ready_ns, Some(journey.clone()));
        }
        copies - fitting
    }

    /// The first hop of the path on which a full frame takes the least air, over links that work in both directions.
    /// This is Dijkstra's search, from the far end.
    fn next_hop(&self, from: NodeId, to: NodeId) -> Option<NodeId> {
        let mut open = self.links.powered;
        let mut best: Vec<Option<(u64, NodeId)>> = vec![None; self.links.reach.len()];
        *best.get_mut(to.index())? = Some((0, to));
        loop {
            let found =
                open.iter().filter_map(|node| best[node.index()].map(|(air, next)| (air, node, next)));
            let (air_ns, node, next) = found.min()?;
            if node == from {
                return Some(next).filter(|next| *next != from);
            }
            open.remove(node);
            let linked = self.links.listeners(node) & open;
            for other in linked.iter().filter(|other| self.links.reach[other.index()].contains(node)) {
                let path = (air_ns + self.speed_of_link(other, node).airtime_ns(self.settings.mtu), node);
                best[other.index()] = Some(best[other.index()].map_or(path, |known| known.min(path)));
            }
        }
    }
}
