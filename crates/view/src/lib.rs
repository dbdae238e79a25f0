//! Works out the state of each node and link of a team, with its age and its evidence. [`judge`] is a pure function.
//!
//! As in link-state routing, a node is *in reach* if a chain of links leads to it, each by the current word of its nearer end.
//! Those ends are the *witnesses*: they would have told of a change. So no verdict depends on how long a word takes to come, and
//! the last word of a dead node keeps no link alive.
//!
//! Invariants:
//! - Only a witness shows a link to be up or gone.
//! - A node that may be behind one that has not spoken is unknown, and never out of reach, while there is a route to it.
//! - No debt has a time to drain unless it can flow.

mod debts;
mod links;
mod reach;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rille_types::{NodeId, NodeSet};
use rille_wire::{Bulletins, Debt, Obstacle};

use self::reach::Reach;

/// The whole team, as one node sees it.
#[derive(Clone, Debug, PartialEq)]
pub struct TeamView {
    /// Every node that is not retired.
    pub nodes: Vec<NodeView>,
    /// The links that are up, and those that have gone lately or lead out of reach.
    pub links: Vec<LinkView>,
}

/// The verdict on one node.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeView {
    /// Which it is.
    pub node: NodeId,
    /// How it stands.
    pub state: NodeState,
    /// The length of the shortest chain of links to it, if it is up.
    pub hops: Option<u8>,
    /// The witnesses that hear it, or else those that have stopped hearing it.
    pub witnesses: NodeSet,
    /// The age of the newest sign that it runs.
    pub seen: Option<Duration>,
    /// Of its debts that flow, the one that takes longest, and how long.
    pub slowest: Option<(Debt, Duration)>,
    /// Its debts that do not flow, as far as it has named them.
    pub blocked: Vec<(Debt, Obstacle)>,
    /// If it is cut off, the nodes in reach that are known to hold bytes for it, with the most first.
    pub held_by: Vec<(NodeId, u64)>,
}

/// How a node stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// It is in reach.
    Up,
    /// A witness hears it, but it has no link that works both ways.
    OneWay,
    /// Nobody in reach hears it.
    OutOfReach,
    /// The word that would tell has yet to come.
    Unknown,
}

impl NodeState {
    /// Whether nothing can get to the node, which is worth an alarm.
    pub fn is_cut_off(self) -> bool {
        matches!(self, Self::OneWay | Self::OutOfReach)
    }
}

/// The verdict on one link.
#[derive(Clone, Debug, PartialEq)]
pub struct LinkView {
    /// On a link that works one way, frames pass from the first to the second.
    pub ends: [NodeId; 2],
    /// How it stands.
    pub state: LinkCondition,
    /// The age of the word that decides. For one that has gone, the time since it last worked.
    pub age: Duration,
    /// The percentage of frames that its worse direction loses, if an end has said.
    pub loss: Option<u8>,
    /// The places of the radios on which it is up, if the team has several.
    pub radios: Vec<usize>,
}

/// How a link stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkCondition {
    /// Each end hears the other.
    Up,
    /// The same, but a quarter or more of the frames are lost.
    Lossy,
    /// Only one end hears the other.
    OneWay,
    /// It has been up, and neither end hears the other now.
    Gone,
    /// It was up when an end last spoke, and neither is a witness.
    Unknown,
}

/// Judges every node and link.
pub fn judge(bulletins: &Bulletins) -> TeamView {
    let reach = Reach::new(bulletins);
    let node = |node| {
        let (witnesses, seen) = reach.evidence(node);
        let (slowest, blocked) = debts::owed_by(&reach, node);
        let (state, hops, held_by) = (reach.state(node), reach.hops(node), debts::held_for(&reach, node));
        NodeView { node, state, hops, witnesses, seen, slowest, blocked, held_by }
    };
    TeamView { nodes: bulletins.nodes.iter().map(node).collect(), links: links::judge(&reach) }
}
