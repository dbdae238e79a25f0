//! Who may send in the body of each cell. Every node works that out from its table, and no message announces it.
//!
//! Nodes within two hops are *rivals*: their frames would meet at a listener. Each cell ranks the nodes by a hash that
//! favours the better bids, and in that order a node wins if no rival has. Tables that differ a little give different
//! winners in only a few cells.
//!
//! Winners that are drawn at random leave gaps between them in which nobody may send. So a large team's cells favour the
//! nodes of one [phase](Grid) each, which lie three hops apart.

use rille_types::{NodeId, NodeSet, PerNode};
use rille_wire::Bid;

use super::grid::{Grid, PHASES};
use super::table::Entry;
use crate::scheduler::{Tuning, share};

/// In the cells of its phase, a node's bid counts this many times. At 300, a line of 32 delivered no more.
const PHASE_FAVOUR: f64 = 30.0;
/// Where a cell holds one frame, its owner keeps it with this fraction of a due. It speaks there anyway, so another winner's frame
/// would queue.
const HOME_CLAIM: f64 = 4.0;

pub struct Election {
    /// For each node, itself and the nodes that it has a link to, and itself and its rivals.
    circles: Vec<NodeSet>,
    rivals: Vec<NodeSet>,
    /// For each node, the cells of a round that its bid earns among its rivals.
    dues: Vec<f64>,
    /// For each phase, the nodes that its cells favour.
    phases: [NodeSet; PHASES as usize],
    /// How many times its due counts for a node's own cell.
    home_claim: f64,
    /// The nodes that have an own cell.
    all_owners: NodeSet,
}

impl Election {
    /// Among nodes that all hear each other.
    pub fn among(nodes: NodeSet, bids: &[Bid], grid: &Grid, frames: f64, tuning: &Tuning) -> Self {
        let circle = |node| if nodes.contains(node) { nodes } else { NodeSet::of(node) };
        let circles: Vec<_> = NodeSet::all(bids.len()).iter().map(circle).collect();
        Self::new(circles.clone(), circles, bids, grid, frames, tuning)
    }

    /// With each node's entry, if it has one.
    pub fn from_table(entries: &[Option<Entry>], grid: &Grid, frames: f64, tuning: &Tuning) -> Self {
        let all = NodeSet::all(entries.len());
        let hears = |node: NodeId| entries[node.index()].map_or(NodeSet::EMPTY, |entry| entry.hears & all);
        let mut circles: Vec<_> = all.iter().map(|node| NodeSet::of(node) | hears(node)).collect();
        all.iter().for_each(|node| hears(node).iter().for_each(|heard| circles[heard.index()].insert(node)));
        let two_hops = |near: &NodeSet| near.iter().fold(*near, |nodes, node| nodes | circles[node.index()]);
        let rivals = circles.iter().map(two_hops).collect();
        let bids: Vec<_> =
            entries.iter().map(|entry| entry.map(|entry| entry.bid).unwrap_or_default()).collect();
        Self { phases: grid.phases(), ..Self::new(circles, rivals, &bids, grid, frames, tuning) }
    }

    fn new(
        circles: Vec<NodeSet>,
        rivals: Vec<NodeSet>,
        bids: &[Bid],
        grid: &Grid,
        frames: f64,
        tuning: &Tuning,
    ) -> Self {
        let (nodes, bids) = (NodeSet::all(bids.len()), PerNode::from_iter(bids.iter().copied()));
        // Many nodes have the same rivals.
        let (mut among, mut shares) = (NodeSet::EMPTY, PerNode::filled(0.0));
        let due = |node: NodeId| {
            if bids[node].backlog > 0 && std::mem::replace(&mut among, rivals[node.index()]) != among {
                shares = share::shares(among, &bids, frames, tuning);
            }
            shares[node] * grid.cells as f64
        };
        let home_claim = if grid.is_all_homes() { HOME_CLAIM } else { 1.0 };
        Self {
            dues: nodes.iter().map(due).collect(),
            circles,
            rivals,
            phases: Default::default(),
            home_claim,
            all_owners: grid.cells_of(0).fold(NodeSet::EMPTY, |nodes, cell| nodes | grid.owners(cell)),
        }
    }

    pub fn rivals(&self, node: NodeId) -> NodeSet {
        self.rivals[node.index()]
    }

    /// Whether a node has rivals that it cannot hear, and that do not wait for its frames.
    pub fn has_hidden_rivals(&self, node: NodeId) -> bool {
        self.rivals[node.index()] != self.circles[node.index()]
    }

    /// The winners of a cell that is the own cell of `owners`.
    pub fn winners(&self, cell: i64, owners: NodeSet) -> NodeSet {
        let favoured = self.phases[(cell % PHASES) as usize];
        let rank = |node: NodeId| {
            let (due, draw) = (self.dues[node.index()], draw(cell, node));
            // A node's first cell is its own, where its bulk shares a frame with its pose. Nodes that have no bulk get
            // what is left over, in case they have some by then.
            let rank = match () {
                () if due == 0.0 && favoured.contains(node) => 1e8 * (1.0 + draw),
                () if due == 0.0 => 1e9 * (1.0 + draw),
                () if owners.contains(node) && draw < due * self.home_claim => draw / due - self.home_claim,
                () if favoured.contains(node) => -draw.ln() / due / PHASE_FAVOUR,
                () if self.all_owners.contains(node) => -draw.ln() / (due - 1.0).max(due / 100.0),
                () => -draw.ln() / due,
            };
            (rank, node)
        };
        let mut order: Vec<_> = NodeSet::all(self.dues.len()).iter().map(rank).collect();
        order.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        order.into_iter().fold(NodeSet::EMPTY, |winners, (_, node)| {
            if (self.rivals(node) & winners).is_empty() { winners | NodeSet::of(node) } else { winners }
        })
    }
}

/// A number between 0 and 1, by the finaliser of SplitMix64.
pub fn draw(cell: i64, node: NodeId) -> f64 {
    // No cell reaches the top bits, so they can take those of the place that do not fit below it.
    let bits = ((cell as u64) << 5 ^ u64::from(node.0 & 31) ^ u64::from(node.0 >> 5) << 62)
        .wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (((bits ^ bits >> 31) >> 11) as f64 + 0.5) / (1u64 << 53) as f64
}
