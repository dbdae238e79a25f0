//! Doubts the way to a recipient that acknowledges nothing of what it lacks.
//!
//! Distances outlast an outage, so they show only after half a minute that a node has left. A relay that visits meanwhile may be
//! the one that drives there. So carriers are then given the bytes as if no way were known.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time};

use crate::{Bulk, Context};

/// The longest that a node keeps an acknowledgement to itself, unless its beacons are rarer.
const HOP_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct WayWatch {
    /// For each recipient beyond the neighbours that lacks bytes, when it should have acknowledged more.
    due: BTreeMap<NodeId, Time>,
    /// Those that have not.
    pub doubted: NodeSet,
}

impl WayWatch {
    pub fn note_progress(&mut self, node: NodeId) {
        self.due.remove(&node);
    }
}

impl Bulk {
    pub(crate) fn watch_ways(&mut self, cx: &Context) {
        let runs = || cx.store.bulk_runs().map(|(no, _)| no).filter(|no| cx.store.has_carriers(*no));
        let awaited =
            runs().fold(NodeSet::EMPTY, |nodes, no| nodes | lacking(cx.store, no)) - cx.links.neighbours;
        let WayWatch { due, doubted } = &mut self.ways;
        due.retain(|node, _| awaited.contains(*node));
        let hop_time = HOP_TIME.max(self.intervals.idle_beacon);
        let deadline = |node| cx.now + hop_time * cx.links.hops_to(cx.now, node).into();
        let in_reach = awaited.iter().filter(|node| cx.links.nearer_to(cx.now, *node).is_some());
        let late =
            in_reach.filter(|node| *due.entry(*node).or_insert_with(|| deadline(*node)) < cx.now).collect();
        let fresh = late - std::mem::replace(doubted, late);
        for no in runs().filter(|no| !fresh.is_empty() && !(lacking(cx.store, *no) & fresh).is_empty()) {
            self.wake(no);
        }
    }
}

/// The nodes for whose sake a run is carried, and that lack some of what is here.
pub(crate) fn lacking(store: &Store, no: RunNo) -> NodeSet {
    store.targets(no).iter().filter(|node| store[no].ack(*node).to < store[no].top()).collect()
}
