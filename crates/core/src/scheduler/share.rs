//! What a node bids for its bulk, and what share of the air each bid earns.

use rille_types::{NodeId, NodeSet, Time};

use super::Tuning;
use crate::link::Links;
use crate::wire::Bid;

/// A bid's worth rises by this much each time that the value of a byte doubles, and is this for a value of one.
const WORTH_PER_DOUBLING: f64 = 12.0;
const WORTH_OF_ONE: f64 = 128.0;

/// What this node's bulk has lately been worth.
#[derive(Default)]
pub struct Worth {
    /// The binary logarithm of a byte's value to each listener.
    value: f64,
}

impl Worth {
    /// Notes what a byte of the last frame was worth to all its listeners together.
    pub fn note(&mut self, value: f64, links: &Links, tuning: &Tuning) {
        self.value += ((value / links.neighbours.len().max(1) as f64).max(0.01).log2() - self.value)
            * tuning.value_gain;
    }

    /// The number of listeners is known at once and lasts, while what a frame is worth to each is a noisy guess. A node
    /// that meets few teammates has no better moment to wait for, or a hub's poorest repairs would go first.
    pub fn of(&self, now: Time, links: &Links, tuning: &Tuning) -> u8 {
        let (listeners, meets) = (links.neighbours.len(), links.usual(now).len());
        let edge = (tuning.edge_circle / meets.max(1) as f64).max(1.0);
        let value = self.value + (listeners.max(1) as f64).log2() * tuning.listener_power + edge.log2();
        (value * WORTH_PER_DOUBLING + WORTH_OF_ONE).clamp(1.0, f64::from(Bid::PRESSED - 1)) as u8
    }
}

/// The share of the air that the bid of `node` earns among those of `nodes`, which include it.
pub fn share(node: NodeId, nodes: NodeSet, bids: &[Bid], tuning: &Tuning) -> f64 {
    if bids[node.index()].backlog == 0 {
        return 0.0;
    }
    let around = || nodes.iter().map(|node| bids[node.index()]).filter(|bid| bid.backlog > 0);
    let best = around().map(|bid| bid.worth).filter(|worth| *worth != Bid::PRESSED).max().unwrap_or(0);
    weight(bids[node.index()], best, tuning) / around().map(|bid| weight(bid, best, tuning)).sum::<f64>()
}

/// The air that a bid earns for each unit that the `best` one would with a full backlog.
fn weight(bid: Bid, best: u8, tuning: &Tuning) -> f64 {
    match bid {
        Bid { worth: Bid::PRESSED, .. } => tuning.pressed_weight,
        Bid { worth, backlog } => {
            let doublings = (f64::from(worth) - f64::from(best)) / WORTH_PER_DOUBLING;
            let fullness = (f64::from(backlog) / tuning.full_backlog).min(1.0);
            (doublings * tuning.preference).exp2().clamp(tuning.rarest.recip(), 1.0) * fullness * fullness
        }
    }
}
