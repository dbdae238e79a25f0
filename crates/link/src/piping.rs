//! What a radio's pipes, which carry bulk by unicast, tell the choice of bulk.

use rille_types::{NodeId, NodeSet};

/// Ways are known to the first so many recipients. Records for the others go by hops.
pub(crate) const MOST_WAYS: usize = 4;

/// What pipes mean for the choice of bulk.
#[derive(Clone, Copy, Default)]
pub struct Piping {
    /// Whether there have lately been pipes around here.
    pub is_in_use: bool,
    /// The neighbours whose key records broadcasts leave to pipes, and those whose mission-critical ones they do.
    pub fed: [NodeSet; 2],
    /// Those of the first to whom this node has a pipe itself, if slots are guarded. A broadcast has to win a body too, so what only these
    /// lack is left to pipes however short and urgent it is.
    pub piped: NodeSet,
    /// Whether the next broadcast may carry those all the same.
    pub may_trickle: bool,
    pub(crate) next_hops: [Option<(NodeId, NodeId)>; MOST_WAYS],
}

impl Piping {
    /// The neighbour whose pipe begins the cheapest way to a recipient.
    pub fn next_hop(&self, to: NodeId) -> Option<NodeId> {
        self.next_hops.iter().flatten().find(|(node, _)| *node == to).map(|(_, next_hop)| *next_hop)
    }
}
