//! The cheapest ways over pipes to the nodes that a type's `to` names, by distance vector in airtime.

use std::time::Duration;

use rille_types::{NodeId, NodeSet};
use rille_wire::{Cost, PipeNews};

use crate::Links;
use crate::piping::MOST_WAYS;

/// The present next hop counts as this share of its cost, since a new one is sent again what has not been acknowledged.
const LOYALTY: f64 = 0.75;

pub struct Ways {
    ways: Vec<PipeWay>,
}

struct PipeWay {
    to: NodeId,
    /// What a full frame takes on it, and the neighbour at which it begins if that is a pipe's.
    cost: Option<Duration>,
    next_hop: Option<NodeId>,
    /// What one takes to that node on another radio.
    elsewhere: Option<Duration>,
}

impl Ways {
    pub fn new(links: &Links) -> Self {
        let kinds = links.schema.ids().filter(|kind| links.schema.is_bulk(*kind) && links.carries(*kind));
        let named = kinds.filter_map(|kind| links.schema[kind].to).fold(NodeSet::EMPTY, |all, to| all | to);
        let way = |to| PipeWay { to, cost: None, next_hop: None, elsewhere: None };
        Self { ways: named.iter().take(MOST_WAYS).filter(|to| *to != links.me).map(way).collect() }
    }

    /// Notes what a full frame takes to each recipient on this node's other radios.
    pub fn note_elsewhere(&mut self, cost: impl Fn(NodeId) -> Option<Duration>) {
        self.ways.iter_mut().for_each(|way| way.elsewhere = cost(way.to));
    }

    /// Chooses among the `pipes` by their air and the neighbours' `news`. No way costs more than `most`.
    pub fn choose(&mut self, pipes: &[(NodeId, Duration)], news: &[PipeNews], most: Duration) {
        for way in &mut self.ways {
            let through =
                pipes.iter().filter_map(|&(node, air)| Some((air + way.beyond(node, news)?, Some(node))));
            let favoured = |(cost, node): &(Duration, Option<NodeId>)| {
                cost.mul_f64(if *node == way.next_hop { LOYALTY } else { 1.0 })
            };
            let all = through.chain(way.elsewhere.map(|cost| (cost, None)));
            let best = all.filter(|(cost, _)| *cost <= most).min_by_key(favoured);
            (way.cost, way.next_hop) = (best.map(|(cost, _)| cost), best.and_then(|(_, node)| node));
        }
    }

    /// Those of `nodes` that may shorten a way, and those that are nearer to its end than this node is.
    pub fn relays(&self, nodes: NodeSet, news: &[PipeNews]) -> [NodeSet; 2] {
        let is_nearer = |node: &NodeId| {
            let is_shorter =
                |way: &PipeWay, beyond| way.cost.is_none_or(|cost| beyond < cost.mul_f64(LOYALTY));
            self.ways.iter().any(|way| way.beyond(*node, news).is_some_and(|beyond| is_shorter(way, beyond)))
        };
        let is_lost = self.ways.iter().any(|way| way.cost.is_none());
        [if is_lost { nodes } else { NodeSet::EMPTY }, nodes.iter().filter(is_nearer).collect()]
    }

    pub fn told(&self) -> Vec<(NodeId, Cost)> {
        self.ways.iter().filter_map(|way| Some((way.to, Cost::of(way.cost?)))).collect()
    }

    /// Each recipient, and the neighbour at which its way begins.
    pub fn next_hops(&self) -> [Option<(NodeId, NodeId)>; MOST_WAYS] {
        std::array::from_fn(|index| self.ways.get(index).and_then(|way| Some((way.to, way.next_hop?))))
    }
}

impl PipeWay {
    /// What its rest costs from `node` on.
    fn beyond(&self, node: NodeId, news: &[PipeNews]) -> Option<Duration> {
        let told = news[node.index()].ways.iter().find(|(to, _)| *to == self.to);
        if node == self.to { Some(Duration::ZERO) } else { told.map(|(_, cost)| cost.time()) }
    }
}
