//! Finds the nodes that should do the repairs while others catch up.
//!
//! A node hears nothing while it sends. So a mix of repairs serves one listener fewer if it comes from a node that is behind
//! itself. Where all hear each other, the repairs therefore fall to the *depots*: the nodes that lack next to nothing.
//!
//! Depots only go first in the lottery. Any other holder still sends what no depot has, or leaves unsent.
//!
//! Invariant: the node that is furthest behind is no depot, so depots are never the whole team.

use rille_types::{NodeId, NodeSet, PerNode};

use crate::{Bulk, Context};

/// There are depots while a node is behind by this many seconds of the radio's rate. Losses alone leave less, and their repair
/// is quicker by all holders together. `journal/depots.md` has the runs behind these constants.
const BEHIND_SECONDS: f64 = 3.0;
/// A depot is behind by less than this share of the most that any node is.
const LEVEL_SHARE: f64 = 0.2;
/// How much more a depot's repairs count for in its bid. New bytes have more listeners, but are of no use behind a hole.
const REPAIR_BID: f32 = 1.15;

impl Bulk {
    /// The depots among this node and its neighbours. All work them out from the same summaries.
    pub(crate) fn find_depots(&self, cx: &Context) -> NodeSet {
        // Among hidden nodes, a sender's place matters more.
        if !cx.radio.intervals.broadcast || !cx.links.layout.beyond.is_empty() {
            return NodeSet::EMPTY;
        }
        let (me, mut lags) = (cx.store.me, PerNode::filled(0.0));
        for (no, run) in cx.store.bulk_runs() {
            let view = &self.views[no as usize];
            let takers = (cx.sharing(no) & view.known | NodeSet::of(me)) & cx.store.owed_to(no);
            let takers = takers - NodeSet::of(run.name.origin);
            let prefix = |node: NodeId| {
                if node == me { run.prefix() } else { view.nodes[node.index()].prefix.min(run.end) }
            };
            let best = takers.iter().map(prefix).max().unwrap_or(0);
            takers.iter().for_each(|node| lags[node] += (best - prefix(node)) as f64);
        }
        let most = lags.values().copied().fold(0.0, f64::max);
        if most < BEHIND_SECONDS * f64::from(cx.links.rate(cx.links.neighbours).bytes_a_second()) {
            return NodeSet::EMPTY;
        }
        (cx.links.neighbours | NodeSet::of(me))
            .iter()
            .filter(|node| lags[*node] < most * LEVEL_SHARE)
            .collect()
    }

    /// The factor in this node's bid for bytes that some neighbour has already, or that none has.
    pub(super) fn depot_bid(&self, cx: &Context, is_repair: bool) -> f32 {
        if is_repair && self.depots.contains(cx.store.me) { REPAIR_BID } else { 1.0 }
    }
}
