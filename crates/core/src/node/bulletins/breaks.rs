//! Doubts what a node had said before it was cut off, once a way leads to it again. Its news of that time has yet to come.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{BulletinPart, LinkState};

use super::BulletinFlood;

/// News crosses a line of twenty relays in this time. A shorter break has delayed it by no more than its own length.
const NEWS_TIME: Duration = Duration::from_secs(20);

/// Why a word on links may be out of date. The next edition ends that.
#[derive(Clone, Copy, Default)]
pub enum BreakDoubt {
    #[default]
    None,
    CutOffSince(Time),
    Until(Time),
}

impl BreakDoubt {
    pub fn lasts(self, now: Time) -> bool {
        matches!(self, Self::Until(end) if now < end)
    }
}

impl BulletinFlood {
    /// Notes which nodes are cut off or back, given this one's `neighbours`.
    pub(super) fn follow_reach(&mut self, now: Time, neighbours: NodeSet) {
        let named_by = |node: NodeId| LinkState::decode(&self.held.get(&(node, BulletinPart::Links))?.body);
        let (mut reached, mut ring) = (neighbours, neighbours);
        while !ring.is_empty() {
            ring = ring.iter().filter_map(named_by).fold(NodeSet::EMPTY, |all, it| all | it.neighbours)
                - reached;
            reached |= ring;
        }
        let before = std::mem::replace(&mut self.reached, reached);
        for node in ((before - reached) | (reached - before)).iter() {
            let Some(held) = self.held.get_mut(&(node, BulletinPart::Links)) else { continue };
            held.doubt = match held.doubt {
                _ if before.contains(node) => BreakDoubt::CutOffSince(now),
                BreakDoubt::CutOffSince(since) => BreakDoubt::Until(now + NEWS_TIME.min(now - since)),
                doubt => doubt,
            };
        }
    }
}
