//! All that a node has heard of the whole team. `rille-view` judges it.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeId, NodeSet};

use crate::{Figures, LinkState};

/// Each node's last word on itself, and what this node knows beside.
#[derive(Clone, Debug)]
pub struct Bulletins {
    pub me: NodeId,
    /// Those that are not retired.
    pub nodes: NodeSet,
    pub links: BTreeMap<NodeId, Bulletin<LinkState>>,
    pub figures: BTreeMap<NodeId, Bulletin<Figures>>,
    /// The bytes of bulk that this node owes to each.
    pub owed: BTreeMap<NodeId, u64>,
    /// Those to which it has no route. Routes follow a change only after many seconds, or minutes along a line.
    pub unrouted: NodeSet,
    /// Whether it has only just started, or been paused, and may have yet to meet its neighbours.
    pub is_meeting: bool,
    /// Whether it has been asking for long enough to have everybody's answer.
    pub has_waited: bool,
}

/// One part of what a node has said.
#[derive(Clone, Debug)]
pub struct Bulletin<T> {
    /// It said so at most this long ago.
    pub age: Duration,
    /// Whether a change since then would have been told, if that node is still in reach.
    pub is_current: bool,
    pub said: T,
}
