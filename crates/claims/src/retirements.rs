//! Retiring dead nodes.
//!
//! Retirements never conflict and are never undone, so they need no ballots. Whoever hears of one agrees to it, and
//! it takes effect once a majority has.

use std::collections::BTreeMap;
use std::mem::take;

use rille_types::{NodeId, NodeSet};

use crate::saved::Key;
use crate::wire::Item;
use crate::{Config, Output};

#[derive(Clone, Debug, Default, Hash)]
pub struct Retirements {
    voters: BTreeMap<NodeId, NodeSet>,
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

    pub fn say(&mut self, snapshot: bool, items: &mut Vec<Item>) {
        let unsaid = take(&mut self.unsaid);
        let nodes = if snapshot { self.proposed() } else { unsaid };
        items.extend(nodes.iter().map(|node| Item::Retire(node, self.voters(node))));
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        let unsaved = take(&mut self.unsaved).iter();
        outputs.extend(unsaved.map(|node| Key::Retirement(node).save(&self.voters(node))));
    }
}
