//! What each listener gains by an offer.

use rille_types::{NodeId, NodeSet};
use smallvec::SmallVec;

/// Each in units of [`Gains::FULL`]. A frame is chosen from hundreds of offers, so this lists only the listeners, whatever the
/// team's size.
#[derive(Clone, Debug)]
pub struct Gains(SmallVec<[(NodeId, u16); 12]>);

impl Gains {
    /// What an ordinary listener gains.
    pub const FULL: f32 = 1000.0;

    pub fn new(listeners: NodeSet, mut gain: impl FnMut(NodeId) -> u16) -> Self {
        Self(listeners.iter().map(|node| (node, gain(node))).collect())
    }

    /// For ordinary listeners.
    pub fn full(listeners: NodeSet) -> Self {
        Self::new(listeners, |_| Self::FULL as u16)
    }

    /// Adds the listeners of `other`, whose gains replace any that they have here.
    pub fn join(&mut self, other: &Self) {
        self.0.retain(|(node, _)| other.0.iter().all(|(joining, _)| joining != node));
        self.0.extend_from_slice(&other.0);
    }

    /// For how many ordinary listeners `nodes` count.
    pub fn of(&self, nodes: NodeSet) -> f32 {
        let gains = self.0.iter().map(|&(node, gain)| u32::from(nodes.contains(node)) * u32::from(gain));
        gains.sum::<u32>() as f32 * Self::FULL.recip()
    }
}
