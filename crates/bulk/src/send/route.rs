//! Finds the neighbours that bring a run nearer to the nodes that are owed it.
//!
//! A node that is owed bytes and is out of range gets them through any one neighbour that is nearer to it. If no way to
//! it is known, any neighbour may be the one that drives there, so all of them carry the bytes. A listener on a faint
//! link is left to a nearer neighbour in the same way, and only keeps what it overhears.

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};

use crate::recovery::ways;
use crate::{Bulk, Context};

/// What the carriers towards one node count for together, while they hold nothing. A hop short of the last gives nothing yet.
const CARRY_WORTH: f32 = 0.5;
/// That halves when one of them has this many seconds of the radio's rate to pass on, or bytes would pile up on the way.
const BACKLOG_SECONDS: f32 = 0.8;
/// What a node counts for that keeps a `latest` value without being owed it, or that may never meet one who is.
const SPARE_WORTH: f32 = 0.1;

pub struct Routes {
    /// The nodes that are sent all that they lack, and those of them that count in full.
    takers: NodeSet,
    owed: NodeSet,
    ways: Vec<Way>,
    /// How much more each listener counts for because the recipients are few.
    scale: f32,
}

/// Towards one node out of range that lacks some of the run.
struct Way {
    /// The neighbours of which one should have each byte.
    nodes: NodeSet,
    /// What each of them counts for.
    worth: f32,
}

impl Bulk {
    pub(crate) fn routes(&self, cx: &Context, no: RunNo) -> Routes {
        let (store, everyone) = (&*cx.store, cx.store.schema.team.everyone());
        let carriers = (cx.sharing(no) & self.views[no as usize].known) - store.retired;
        let has_way = |node: &NodeId| {
            cx.links
                .nearer_for(cx.now, store[no].name.kind, *node)
                .is_some_and(|way| !(way & carriers).is_empty())
        };
        let faint = cx.links.neighbours - cx.links.earshot(store.me);
        let direct = everyone - faint.iter().filter(has_way).collect();
        let mut routes = Routes { takers: direct, owed: everyone, ways: Vec::new(), scale: 1.0 };
        let readers = everyone & store.roles().readers();
        let to = store.addressees(no);
        let Some(to) = to.or((store.has_carriers(no) && readers != everyone).then_some(readers)) else {
            return routes;
        };
        // By its listeners alone a type for few would lose to every type for all. The full ratio would undo priorities.
        routes.scale = ((readers.len() - 1) as f32 / to.len().max(1) as f32).sqrt().max(1.0);
        routes.owed = store.owed_to(no) | store.targets(no);
        if store.has_carriers(no) {
            routes.takers &= routes.owed;
        }
        // A pipe takes a carried run only along the cheapest way in airtime, where that is known.
        let has_room = |node: &NodeId| self.views[no as usize].nodes[node.index()].limit.is_none();
        let next_hop = |target| {
            let node = cx.radio.piping.next_hop(target).filter(|_| cx.is_direct && store.has_carriers(no));
            node.filter(|node| carriers.contains(*node) && has_room(node))
        };
        let (mut piped, mut next_hops) = (NodeSet::EMPTY, NodeSet::EMPTY);
        for target in ways::lacking(store, no).iter() {
            if let Some(node) = next_hop(target) {
                piped.insert(target);
                next_hops.insert(node);
                continue;
            }
            if self.ways.doubted.contains(target) {
                routes.takers = direct;
            }
            match cx.links.nearer_for(cx.now, store[no].name.kind, target).map(|nearer| nearer & carriers) {
                None => routes.takers = direct,
                Some(nodes) if nodes.is_empty() => {}
                Some(nodes) => {
                    let backlog =
                        nodes.iter().map(|node| self.backlog(cx, no, node, target)).fold(0, u64::max);
                    let seconds = backlog as f32 / cx.links.rate(nodes).bytes_a_second();
                    let worth = CARRY_WORTH / (1.0 + seconds / BACKLOG_SECONDS) / nodes.len() as f32;
                    routes.ways.push(Way { nodes, worth });
                }
            }
        }
        routes.takers = (routes.takers - piped) | next_hops;
        routes
    }

    /// The bytes of a run's type that `carrier` has yet to pass on to `target`.
    fn backlog(&self, cx: &Context, no: RunNo, carrier: NodeId, target: NodeId) -> u64 {
        let waiting = cx.store.runs_of(cx.store[no].name.kind).map(|(no, run)| {
            self.views[no as usize].nodes[carrier.index()]
                .prefix
                .min(run.end)
                .saturating_sub(run.ack(target).to)
        });
        waiting.sum()
    }
}

impl Routes {
    /// The nodes that may be sent anything.
    pub fn listeners(&self) -> NodeSet {
        self.ways.iter().fold(self.takers, |nodes, way| nodes | way.nodes)
    }

    /// Those who should be sent some bytes, of the nodes that are `lacking` them and have no copy on its way.
    pub fn want(&self, lacking: NodeSet) -> NodeSet {
        let open = self.ways.iter().filter(|way| lacking.covers(way.nodes));
        open.fold(lacking & self.takers, |want, way| want | way.nodes)
    }

    /// For how many ordinary listeners `node` counts.
    pub fn worth(&self, node: NodeId) -> f32 {
        let carried: f32 = self.ways.iter().filter(|way| way.nodes.contains(node)).map(|way| way.worth).sum();
        self.scale
            * match () {
                () if self.owed.contains(node) => 1.0,
                () if self.takers.contains(node) => carried.max(SPARE_WORTH),
                () => carried,
            }
    }
}
