//! How much each node can store, so that no teammate makes it keep more.
//!
//! A node says its own in its chain, and again in each snapshot. What was last said counts while the node is away.

use std::collections::BTreeMap;
use std::mem::take;

use rille_types::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::saved::Key;
use crate::wire::Item;
use crate::{Claims, Output};

/// The limits of a node's storage, in bytes. A node that says nothing has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capacity {
    /// As in its team file.
    pub budget: Option<u64>,
    /// What its log can take of a small disk.
    pub disk: Option<u64>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Capacities {
    limited: BTreeMap<NodeId, Capacity>,
    is_unsaid: bool,
    unsaved: NodeSet,
}

impl Capacities {
    pub fn restore(&mut self, node: NodeId, capacity: Capacity) {
        self.limited.insert(node, capacity);
    }

    /// Returns whether it is news.
    pub fn learn(&mut self, node: NodeId, capacity: Capacity) -> bool {
        let is_news = self.of(node) != capacity;
        if is_news {
            self.limited.insert(node, capacity);
            self.unsaved.insert(node);
        }
        is_news
    }

    pub fn say(&mut self, me: NodeId, snapshot: bool, items: &mut Vec<Item>) {
        if take(&mut self.is_unsaid) || snapshot && self.of(me) != Capacity::default() {
            items.push(Item::Capacity(self.of(me)));
        }
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        outputs.extend(take(&mut self.unsaved).iter().map(|node| Key::Capacity(node).save(&self.of(node))));
    }

    fn of(&self, node: NodeId) -> Capacity {
        self.limited.get(&node).copied().unwrap_or_default()
    }
}

impl Claims {
    /// What this node has last said that it can store.
    pub fn capacity(&self) -> Capacity {
        self.capacities.of(self.config.me)
    }

    /// Tells the team what this node can store, if that has changed.
    pub fn set_capacity(&mut self, capacity: Capacity) {
        if self.capacities.learn(self.config.me, capacity) {
            (self.capacities.is_unsaid, self.woken) = (true, true);
        }
    }

    /// What the teammates have said, but for the retired and the relays.
    pub fn capacities(&self) -> impl Iterator<Item = (NodeId, Capacity)> {
        let all = self.capacities.limited.iter().map(|(node, capacity)| (*node, *capacity));
        let nodes = self.roster.roles.readers() - self.retired - NodeSet::of(self.config.me);
        all.filter(move |(node, _)| nodes.contains(*node))
    }
}
