//! What a node bids for its bulk, and what share of the air each bid earns.

use rille_types::{NodeId, NodeSet, PerNode};
use rille_wire::Bid;

use super::Tuning;
use crate::Links;

/// A bid's worth rises by this much each time that the value of a byte doubles, and is this for a value of one.
const WORTH_PER_DOUBLING: f64 = 12.0;
const WORTH_OF_ONE: f64 = 128.0;
/// The value that the cheapest pipe bids. It is like a usual broadcast's, since those that still bid beside it are for listeners that no pipe feeds.
const PIPE_VALUE: f64 = 2.0;

/// The frames that each step of a bid's backlog stands for, and from how many on it is the last, which has no limit.
const BACKLOG_FRAMES: [f64; Bid::MOST_BACKLOG as usize] =
    [0., 1., 2., 3., 4., 5., 6., 8., 10., 13., 16., 20., 25., 32., 40.];
const ENDLESS_FRAMES: u64 = 50;

/// What this node's bulk has lately been worth.
pub struct Worth {
    listener_power: f64,
    /// The binary logarithm of a byte's value to each listener.
    value: f64,
}

impl Worth {
    pub fn new(broadcast: bool, tuning: &Tuning) -> Self {
        Self {
            listener_power: if broadcast { tuning.listener_power } else { tuning.unicast_listener_power },
            value: 0.0,
        }
    }

    /// Notes what a byte of the last frame was worth to all its listeners together.
    pub fn note(&mut self, value: f64, links: &Links, tuning: &Tuning) {
        self.value += ((value / links.neighbours.len().max(1) as f64).max(0.01).log2() - self.value)
            * tuning.value_gain;
    }

    /// Has it count as at least `value` at once.
    pub fn raise(&mut self, value: f64, links: &Links) {
        self.value = self.value.max((value / links.neighbours.len().max(1) as f64).log2());
    }

    /// The number of listeners is known at once and lasts, while what a frame is worth to each is a noisy guess.
    pub fn of(&self, links: &Links) -> u8 {
        let value = self.value + (links.neighbours.len().max(1) as f64).log2() * self.listener_power;
        (value * WORTH_PER_DOUBLING + WORTH_OF_ONE).clamp(1.0, f64::from(Bid::PRESSED - 1)) as u8
    }
}

/// What a node's pipes ask for.
#[derive(Clone, Copy)]
pub struct PipeBid {
    /// How many times dearer they are than the cheapest around.
    pub dearness: f64,
    /// The air of their backlog, in full frames at the base rate.
    pub frames: u64,
}

impl PipeBid {
    /// The node's bid, if its `broadcasts` would have this one. Its listeners count on those for repairs, so pipes never lower it.
    pub fn beside(self, broadcasts: Bid, is_guarded: bool) -> Bid {
        let worth = (WORTH_OF_ONE + (PIPE_VALUE / self.dearness).log2() * WORTH_PER_DOUBLING).max(1.0) as u8;
        let backlog = backlog(self.frames).max(broadcasts.backlog);
        match broadcasts.backlog {
            0 => Bid { worth, backlog },
            // Only between guarded slots does a pipe need any.
            _ if !is_guarded => broadcasts,
            Bid::MOST_BACKLOG => Bid { worth: worth.max(broadcasts.worth), backlog },
            // A dear pipe's backlog must not be bid at the worth of a few broadcasts.
            _ if self.dearness > PIPE_VALUE => broadcasts,
            _ => Bid { worth, backlog },
        }
    }
}

/// The step of a bid's backlog that stands for `frames`.
pub fn backlog(frames: u64) -> u8 {
    BACKLOG_FRAMES.partition_point(|step| *step <= frames as f64) as u8 - 1
        + u8::from(frames >= ENDLESS_FRAMES)
}

/// The share of the air that each bid earns among those of `nodes`.
///
/// Shares follow worth, but none is more than its backlog fills of the `frames` that pass until bids are next counted.
/// A relay that sends as fast as it is fed would otherwise hold slots that it has nothing for.
pub fn shares(nodes: NodeSet, bids: &PerNode<Bid>, frames: f64, tuning: &Tuning) -> PerNode<f64> {
    let mut open: NodeSet = nodes.iter().filter(|&node| bids[node].backlog > 0).collect();
    let worths = open.iter().map(|node| bids[node].worth);
    let (best, mut weights) =
        (worths.filter(|worth| *worth < Bid::PRESSED).max().unwrap_or(0), PerNode::filled(0.0));
    open.iter().for_each(|node| weights[node] = weight(bids[node].worth, best, tuning));
    let most = |node: NodeId| {
        BACKLOG_FRAMES.get(usize::from(bids[node].backlog)).map_or(1.0, |backlog| backlog / frames)
    };
    let (mut air, mut shares) = (1.0, PerNode::filled(0.0));
    while !open.is_empty() {
        let unit = air / open.iter().map(|node| weights[node]).sum::<f64>();
        let filled: NodeSet = open.iter().filter(|&node| most(node) < weights[node] * unit).collect();
        let served = if filled.is_empty() { open } else { filled };
        served.iter().for_each(|node| shares[node] = most(node).min(weights[node] * unit));
        air -= filled.iter().map(most).sum::<f64>();
        open -= served;
    }
    shares
}

/// This node's share. Every poll asks for it, and few find other bids than the last.
#[derive(Default)]
pub struct OwnShare {
    inputs: (PerNode<Bid>, f64),
    share: f64,
}

impl OwnShare {
    /// Those that are not among `nodes` have no bids.
    pub fn among(
        &mut self,
        me: NodeId,
        nodes: NodeSet,
        bids: PerNode<Bid>,
        frames: f64,
        tuning: &Tuning,
    ) -> f64 {
        if (&bids, frames) != (&self.inputs.0, self.inputs.1) {
            *self = Self { share: shares(nodes, &bids, frames, tuning)[me], inputs: (bids, frames) };
        }
        self.share
    }
}

/// The air that a `worth` earns for each unit that the `best` one does. A node that is pressed counts as the best.
fn weight(worth: u8, best: u8, tuning: &Tuning) -> f64 {
    let doublings = (f64::from(worth) - f64::from(best)) / WORTH_PER_DOUBLING;
    (doublings * tuning.preference).exp2().clamp(tuning.rarest.recip(), 1.0)
}
