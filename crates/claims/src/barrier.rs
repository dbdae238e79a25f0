//! Reading without a ballot.
//!
//! A node raises a numbered barrier, and recovered teammates acknowledge it. An ack follows all its sender's votes, so after
//! a majority's acks the node has heard of every promise and value that had a majority when the barrier went up.
//! Teammates that have not recovered acknowledge it too, which shows only that they have heard it.

use std::collections::BTreeMap;

use rille_types::{BootId, NodeId, NodeSet};

use crate::peers::Peers;
use crate::wire::Item;

#[derive(Clone, Debug, Default, Hash)]
pub struct Barriers {
    /// The newest that this boot has broadcast.
    raised: u32,
    /// The newest that it wants; at most one more.
    wanted: u32,
    /// The newest that a majority has acknowledged.
    passed: u32,
    heard: BTreeMap<NodeId, (BootId, u32)>,
    /// The same for teammates that have not recovered.
    heard_early: BTreeMap<NodeId, (BootId, u32)>,
    /// Each teammate's barrier that this boot has acknowledged, and whether it had recovered by then.
    acked: BTreeMap<NodeId, (BootId, u32, bool)>,
}

impl Barriers {
    /// The number of a barrier that goes up after this moment.
    pub fn request(&mut self) -> u32 {
        self.wanted = self.raised + 1;
        self.wanted
    }

    pub fn is_raised(&self, number: u32) -> bool {
        self.raised >= number
    }

    pub fn has_passed(&self, number: u32) -> bool {
        self.passed >= number
    }

    /// The oldest that has been raised and has not passed.
    pub fn awaited(&self) -> Option<u32> {
        (self.passed < self.raised).then_some(self.passed + 1)
    }

    /// Whether a message must go out to raise one.
    pub fn is_due(&self) -> bool {
        self.wanted > self.raised
    }

    /// What the next message says: the barrier that this node waits for, or 0. With `wants_all`, it goes on
    /// waiting after a majority has acknowledged.
    pub fn raise(&mut self, wants_all: bool) -> u32 {
        self.raised = self.wanted;
        if self.has_passed(self.raised) && !wants_all { 0 } else { self.raised }
    }

    pub fn hear_ack(&mut self, from: NodeId, boot: BootId, number: u32, recovered: bool) {
        if recovered { &mut self.heard } else { &mut self.heard_early }.insert(from, (boot, number));
    }

    /// The teammates whose ack of barrier `number` counts.
    pub fn acks(&self, number: u32, peers: &Peers) -> NodeSet {
        senders(&self.heard, number, peers)
    }

    /// The voters that have heard barrier `number`, recovered or not.
    pub fn listeners(&self, number: u32, peers: &Peers) -> NodeSet {
        self.acks(number, peers) | senders(&self.heard_early, number, peers)
    }

    /// Passes the barriers that `needed` teammates have acknowledged, and tells whether there were any.
    pub fn advance(&mut self, needed: usize, peers: &Peers) -> bool {
        let before = self.passed;
        while self.passed < self.raised && self.acks(self.passed + 1, peers).len() >= needed {
            self.passed += 1;
        }
        self.passed > before
    }

    /// Acknowledges each teammate's newest barrier once, and once more on recovering or for a snapshot.
    pub fn say_acks(&mut self, snapshot: bool, recovered: bool, peers: &Peers, items: &mut Vec<Item>) {
        for (node, head) in peers.heads().filter(|(_, head)| head.barrier > 0) {
            let barrier = (head.position.boot, head.barrier, recovered);
            if self.acked.insert(node, barrier) != Some(barrier) || snapshot {
                items.push(Item::Ack(node, head.position.boot, head.barrier));
            }
        }
    }
}

fn senders(acks: &BTreeMap<NodeId, (BootId, u32)>, number: u32, peers: &Peers) -> NodeSet {
    let counts = |node, boot, ack| ack >= number && peers.counts(node, boot);
    acks.iter().filter(|&(&node, &(boot, ack))| counts(node, boot, ack)).map(|(&node, _)| node).collect()
}
