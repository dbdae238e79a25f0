//! Retiring dead nodes.
//!
//! Retirements never conflict and are never undone, so they need no ballots. Whoever hears of one agrees to it, and
//! it takes effect once a majority has. An agreement can be lost with a disk, so the call waits for a majority of
//! *witnesses*, whose present boots have agreed. Only then does every later majority know of it.

use std::collections::BTreeMap;
use std::mem::take;

use rille_types::{BootId, NodeId, NodeSet};

use crate::peers::{Peers, Votes};
use crate::saved::Key;
use crate::wire::Item;
use crate::{Config, Output};

#[derive(Clone, Debug, Default, Hash)]
pub struct Retirements {
    voters: BTreeMap<NodeId, NodeSet>,
    witnesses: BTreeMap<NodeId, Votes>,
    unsaid: NodeSet,
    unsaved: NodeSet,
}

impl Retirements {
    pub fn restore(&mut self, node: NodeId, voters: NodeSet) {
        self.voters.insert(node, voters);
    }

    /// Adds `voters` and this node to those who agree to retire `node`.
    pub fn agree(&mut self, config: &Config, node: NodeId, voters: NodeSet) {
        let before = self.voters(node);
        let after = before | voters | NodeSet::of(config.me);
        if after != before {
            self.voters.insert(node, after);
            self.unsaved.insert(node);
        }
        // Saying the outcome too lets a node learn it when some of the voters have since died.
        if before.is_empty() || (before.len()..after.len()).contains(&(config.majority() - 1)) {
            self.unsaid.insert(node);
        }
    }

    /// Takes an agreement that a teammate said itself, in an unbroken chain.
    pub fn hear_witness(&mut self, node: NodeId, from: NodeId, boot: BootId) {
        self.witnesses.entry(node).or_default().insert(from, boot);
    }

    /// The nodes whose present boots are known to agree, this one included.
    pub fn witnesses(&self, config: &Config, node: NodeId, peers: &Peers) -> NodeSet {
        let teammates = self.witnesses.get(&node).map_or(NodeSet::EMPTY, |votes| votes.voters(peers));
        self.voters(node) & (teammates | NodeSet::of(config.me))
    }

    pub fn voters(&self, node: NodeId) -> NodeSet {
        self.voters.get(&node).copied().unwrap_or_default()
    }

    /// The nodes that are retired or about to be.
    pub fn proposed(&self) -> NodeSet {
        self.voters.keys().copied().collect()
    }

    pub fn decided(&self, config: &Config) -> NodeSet {
        self.proposed().iter().filter(|&node| self.voters(node).len() >= config.majority()).collect()
    }

    /// Whether a majority could still form without `node`.
    pub fn can_spare(&self, config: &Config, node: NodeId) -> bool {
        let remaining = config.team() - self.proposed();
        config.declares(node) && (!remaining.contains(node) || remaining.len() > config.majority())
    }

    /// Repeats every agreement in a message that names a boot, as a snapshot does: that boot has yet to be a witness,
    /// and to hear any.
    pub fn say(&mut self, items: &mut Vec<Item>) {
        let unsaid = take(&mut self.unsaid);
        let nodes =
            if items.iter().any(|item| matches!(item, Item::Boot(..))) { self.proposed() } else { unsaid };
        items.extend(nodes.iter().map(|node| Item::Retire(node, self.voters(node))));
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        let unsaved = take(&mut self.unsaved).iter();
        outputs.extend(unsaved.map(|node| Key::Retirement(node).save(&self.voters(node))));
    }
}
