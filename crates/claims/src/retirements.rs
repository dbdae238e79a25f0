//! Retiring dead nodes.
//!
//! Retirements never conflict and are never undone, so they need no ballots. Whoever hears of one agrees to it, and
//! it takes effect once a majority has, recovered or not. An agreement can be lost with a disk, so the call is done
//! only when the next roster has dropped the node (`succession`).
//!
//! The one exception keeps two voters. Of retirements that were asked for apart and would leave fewer, some wait until
//! the team has grown. The next roster settles which.

use std::collections::BTreeMap;
use std::mem::take;

use rille_types::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::Output;
use crate::roster::Roster;
use crate::saved::Key;
use crate::wire::Item;

/// Stands for the nodes that agree once a majority does, so that it is one under every roster.
const EVERYBODY: NodeSet = NodeSet::ANYBODY;

/// The nodes that agree to a retirement, as messages and the saved state hold them.
///
/// Releases up to 0.5.0 had 32 places, and wrote [`EVERYBODY`] as those. That stays so, because their messages remain
/// in logs however the team grows. The true set of the first 32 places is written as all 128 in exchange.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Agreed(NodeSet);

impl Agreed {
    pub fn new(voters: NodeSet) -> Self {
        Self(Self::exchange(voters))
    }

    pub fn voters(self) -> NodeSet {
        Self::exchange(self.0)
    }

    fn exchange(nodes: NodeSet) -> NodeSet {
        const FIRST_32: NodeSet = NodeSet::all(32);
        match nodes {
            EVERYBODY => FIRST_32,
            FIRST_32 => EVERYBODY,
            _ => nodes,
        }
    }
}

/// A team of one could never add a node.
const LEAST_VOTERS: usize = 2;

#[derive(Clone, Debug, Default, Hash)]
pub struct Retirements {
    voters: BTreeMap<NodeId, NodeSet>,
    unsaid: NodeSet,
    unsaved: NodeSet,
}

impl Retirements {
    pub fn restore(&mut self, node: NodeId, agreed: Agreed) {
        self.voters.insert(node, agreed.voters());
    }

    /// Adds `voters` to those who agree to retire `node`.
    pub fn agree(&mut self, node: NodeId, voters: NodeSet) {
        let before = self.voters(node);
        if !before.covers(voters) {
            self.voters.insert(node, before | voters);
            self.unsaved.insert(node);
            // Saying the outcome too lets a node learn it when some of the voters have since died.
            if before.is_empty() || voters == EVERYBODY {
                self.unsaid.insert(node);
            }
        }
    }

    pub fn voters(&self, node: NodeId) -> NodeSet {
        self.voters.get(&node).copied().unwrap_or_default()
    }

    /// The nodes that are retired or about to be.
    pub fn proposed(&self) -> NodeSet {
        self.voters.keys().copied().collect()
    }

    /// Puts into effect those that have a majority, and gives all the nodes that are retired.
    pub fn decide(&mut self, roster: &Roster) -> NodeSet {
        let has_majority = |&node: &NodeId| (self.voters(node) & roster.voters()).len() >= roster.majority();
        let decided: NodeSet =
            ((self.proposed() & roster.everyone()) - roster.retired).iter().filter(has_majority).collect();
        decided.iter().for_each(|node| self.agree(node, EVERYBODY));
        let effective: NodeSet = (decided & roster.voters())
            .iter()
            .take(roster.voters().len().saturating_sub(LEAST_VOTERS))
            .collect();
        effective | (decided - roster.voters()) | roster.retired
    }

    /// The nodes that are retired, or that may be under this roster.
    pub fn leaving(&self, roster: &Roster) -> NodeSet {
        if roster.voters().len() > LEAST_VOTERS { self.proposed() } else { self.proposed() - roster.voters() }
    }

    /// Whether a majority could still form without `node`.
    pub fn can_spare(&self, roster: &Roster, node: NodeId) -> bool {
        let remaining = roster.voters() - self.proposed();
        roster.declares(node) && (!remaining.contains(node) || remaining.len() > roster.majority())
    }

    pub fn say(&mut self, snapshot: bool, items: &mut Vec<Item>) {
        let nodes = take(&mut self.unsaid) | if snapshot { self.proposed() } else { NodeSet::EMPTY };
        items.extend(nodes.iter().map(|node| Item::Retire(node, Agreed::new(self.voters(node)))));
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        let unsaved = take(&mut self.unsaved).iter();
        outputs.extend(unsaved.map(|node| Key::Retirement(node).save(&Agreed::new(self.voters(node)))));
    }
}
