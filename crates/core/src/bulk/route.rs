//! Finds the neighbours that bring a run nearer to the nodes that are owed it.
//!
//! A node that is owed bytes and is out of range gets them through any one neighbour that is nearer to it. If no way to
//! it is known, any neighbour may be the one that drives there, so all of them carry the bytes.

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};

use super::Context;

/// What the carriers towards one node count for together. A hop short of the last is worth less than that one, or bytes
/// would pile up on the way.
const CARRY_WORTH: f32 = 0.5;
/// What a node counts for that keeps a `latest` value without being owed it, or that may never meet one who is.
const SPARE_WORTH: f32 = 0.1;

#[derive(Default)]
pub struct Routes {
    /// The nodes that are sent all that they lack, and those of them that count in full.
    takers: NodeSet,
    owed: NodeSet,
    /// For each node out of range that lacks some of the run, the neighbours of which one should have each byte.
    ways: Vec<NodeSet>,
}

impl Routes {
    /// `known`: the neighbours that have said what they hold of the run.
    pub fn new(cx: &Context, no: RunNo, known: NodeSet) -> Self {
        let (store, everyone) = (&*cx.store, cx.store.schema.team.everyone());
        if store.schema[store[no].name.kind].to.is_none() {
            return Self { takers: everyone, owed: everyone, ways: Vec::new() };
        }
        let owed = store.owed_to(no);
        let mut routes =
            Self { takers: if store.has_carriers(no) { owed } else { everyone }, owed, ways: Vec::new() };
        let lacks = |node: &NodeId| store[no].acked[node.index()] < store[no].top();
        for node in (owed & store.teammates()).iter().filter(lacks) {
            match cx.links.nearer_to(cx.now, node) {
                Some(nearer) => routes.ways.push((nearer & known) - store.retired),
                None => routes.takers = everyone,
            }
        }
        routes.ways.retain(|way| !way.is_empty());
        routes
    }

    /// The nodes that may be sent anything.
    pub fn listeners(&self) -> NodeSet {
        self.ways.iter().fold(self.takers, |nodes, way| nodes | *way)
    }

    /// Those who should be sent some bytes, of the nodes that are `lacking` them and have no copy on its way.
    pub fn want(&self, lacking: NodeSet) -> NodeSet {
        let open = self.ways.iter().filter(|way| lacking.covers(**way));
        open.fold(lacking & self.takers, |want, way| want | *way)
    }

    /// For how many ordinary listeners `node` counts.
    pub fn worth(&self, node: NodeId) -> f32 {
        if self.owed.contains(node) {
            return 1.0;
        }
        let ways = self.ways.iter().filter(|way| way.contains(node));
        ways.map(|way| CARRY_WORTH / way.len() as f32).sum::<f32>().max(SPARE_WORTH)
    }
}
