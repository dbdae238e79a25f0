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
    /// Whether task names fill what records leave of that disk. It is an item of its own.
    #[serde(skip)]
    pub is_filled: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Capacities {
    limited: BTreeMap<NodeId, Capacity>,
    is_unsaid: bool,
    unsaved: NodeSet,
}

impl Capacities {
    pub fn restore(&mut self, node: NodeId, (capacity, is_filled): (Capacity, bool)) {
        self.limited.insert(node, Capacity { is_filled, ..capacity });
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

    pub fn learn_filled(&mut self, node: NodeId) {
        self.learn(node, Capacity { is_filled: true, ..self.of(node) });
    }

    pub fn say(&mut self, me: NodeId, snapshot: bool, items: &mut Vec<Item>) {
        if take(&mut self.is_unsaid) || snapshot && self.of(me) != Capacity::default() {
            items.push(Item::Capacity(self.of(me)));
            items.extend(self.of(me).is_filled.then_some(Item::Filled));
        }
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        let unsaved = take(&mut self.unsaved).iter().map(|node| (node, self.of(node)));
        outputs.extend(unsaved.map(|(node, it)| Key::Capacity(node).save(&(it, it.is_filled))));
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
