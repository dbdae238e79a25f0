//! Keeps a listener from starving because it is dear to serve: on a weak link, at a far end, or behind a hub.
//!
//! The most bytes are delivered by serving those who are cheap to serve. So each dear one is due a part of the mean
//! progress around here, and what it has missed of that, its *deficit*, raises its worth until it gets that part.
//! A listener that keeps up, or to which this node has nothing to give, has no deficit.
//!
//! Invariant: deficits are bounded, so no listener counts for more than [`MOST_WEIGHT`] others.

use rille_types::{NodeId, NodeSet, PerNode};

/// The part of the mean progress that each listener is due. At 0.8, one that loses 30% got barely 0.6 of the mean.
const DUE: f32 = 0.85;
/// A listener is dear to serve below this part of the mean reception. Among equals progress differs with the mixes that
/// there are, and evening it out cost an eight-hour shift a tenth of its delivery.
const POOR_RECEPTION: f64 = 0.9;
/// Reception is averaged over this part of the updates so far, and at most this many, which are ten minutes. Where links
/// come and go, everybody has few of them at times. Deficits for that cost a shift 1% of its delivery.
const RECENT_SHARE: f64 = 0.25;
const MOST_UPDATES: f64 = 1200.0;
/// Each step of deficit, in seconds of the radio's rate, counts for one more listener.
const STEP_SECONDS: f32 = 0.5;
/// The steps that count for nothing. Summaries come in lumps, so progress seems uneven where it is not.
const FREE_STEPS: f32 = 1.5;
/// This bounds what the others give up: a listener that loses over two thirds cannot outweigh six of them.
const MOST_WEIGHT: f32 = 16.0;

#[derive(Default)]
pub struct Fairness {
    /// For each node, the bytes that it has got in order since the last update.
    progress: PerNode<f32>,
    deficits: PerNode<f32>,
    receptions: PerNode<Reception>,
    /// The deficit that counts for one more listener.
    step: f32,
}

/// A moving average that forgets more slowly as it gets older.
#[derive(Clone, Copy, Default)]
struct Reception {
    mean: f64,
    updates: f64,
}

impl Reception {
    fn add(&mut self, sample: f64) {
        self.updates = (self.updates + RECENT_SHARE).clamp(1.0, MOST_UPDATES);
        self.mean += (sample - self.mean) / self.updates;
    }
}

impl Fairness {
    pub fn new(bytes_a_second: f32) -> Self {
        Self { step: bytes_a_second * STEP_SECONDS, ..Self::default() }
    }

    pub fn check_invariants(&self) {
        for deficit in self.deficits.values() {
            assert!((0.0..=self.most_deficit()).contains(deficit), "a deficit of {deficit} bytes");
        }
    }

    fn most_deficit(&self) -> f32 {
        self.step * (FREE_STEPS + MOST_WEIGHT - 1.0)
    }

    pub fn note_progress(&mut self, node: NodeId, bytes: u64) {
        self.progress[node] += bytes as f32;
    }

    /// `lag`: the bytes that this node could give a neighbour. `reception`: the deliveries of a node's links, added up.
    pub fn update(
        &mut self,
        me: NodeId,
        neighbours: NodeSet,
        lag: impl Fn(NodeId) -> u64,
        reception: impl Fn(NodeId) -> f64,
    ) {
        let (progress, around) = (std::mem::take(&mut self.progress), neighbours | NodeSet::of(me));
        let due = DUE * around.iter().map(|node| progress[node]).sum::<f32>() / around.len() as f32;
        around.iter().for_each(|node| self.receptions[node].add(reception(node)));
        let reception = |node: NodeId| self.receptions[node].mean;
        let poor = POOR_RECEPTION * around.iter().map(reception).sum::<f64>() / around.len() as f64;
        for node in neighbours.iter() {
            let due = if reception(node) <= poor { due } else { 0.0 };
            let most = (lag(node) as f32).min(self.most_deficit());
            self.deficits[node] = (self.deficits[node] + due - progress[node]).clamp(0.0, most);
        }
    }

    /// For how many ordinary listeners `node` counts.
    pub fn weight(&self, node: NodeId) -> f32 {
        1.0 + (self.deficits[node] / self.step - FREE_STEPS).max(0.0)
    }
}
