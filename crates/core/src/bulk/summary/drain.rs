//! Estimates how long each teammate will take to get what it is owed, from how fast it has been getting it.
//!
//! The channel is shared by *transfers*: each origin's records on their way to the teammate, and to a node at each hop before it.
//! Each transfer goes on at its measured rate, and those that finish leave their air to the rest. Rates are measured
//! at the acknowledgements, so they allow for losses and for all other traffic.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time};

use crate::bulk::Bulk;
use crate::link::AllLinks;
use crate::store::Store;

/// The time constant of the measured rates, in seconds. It spans several acknowledgements from a distant node.
const MEMORY: f64 = 20.0;
/// The seconds of progress before which a rate is too rough to use.
const LEAST_MEASURED: f64 = 3.0;
/// The share of a link's rate that bulk is taken to get until then, before losses. One clean hop carries about this much.
const NOMINAL_SHARE: f64 = 0.75;
/// A teammate that has stalled is taken to get this share of that, which keeps the estimate finite.
const LEAST_SHARE: f64 = 0.01;
/// A link is taken to deliver at least this share of its frames, which is the least that reports can say.
const LEAST_DELIVERY: f64 = 1.0 / 15.0;
/// How many hops a way may count beyond its nodes: those of a link that delivers a quarter of its frames.
const SPARE_HOPS: usize = 3;

/// A receiver for each hop to a teammate, with the tries that a frame takes there.
type Hops = BTreeMap<NodeId, f64>;

/// By origin and receiver.
type Transfers = BTreeMap<(NodeId, NodeId), Transfer>;

#[derive(Clone, Copy, Default)]
struct Transfer {
    /// How many bytes it has, how many of them the receiver lacks, and how many of those this node owes.
    written: f64,
    lacking: f64,
    owed: f64,
    /// Lately: how many the receiver has got, and by how many `lacking` has shrunk.
    received: f64,
    shrunk: f64,
}

/// What has been measured of one teammate.
#[derive(Default)]
pub struct Progress {
    transfers: Transfers,
    /// When it was last looked at, if it was in reach then.
    seen_at: Option<Time>,
    /// The time that the transfers' recent figures cover.
    seconds: f64,
}

impl Bulk {
    /// The bytes of a run that are held here, and that `node` is not known to have.
    pub(in crate::bulk) fn owed_of(&self, store: &Store, no: RunNo, node: NodeId) -> u64 {
        let unacked = store[no].ack(node).to..store[no].end;
        let held = store.held(no).overlapping(&unacked);
        held.map(|range| self.unconfirmed(no, range.start.max(unacked.start)..range.end, node)).sum()
    }

    fn unconfirmed(&self, no: RunNo, range: Range<u64>, node: NodeId) -> u64 {
        self.views.get(no as usize).map_or(range.end - range.start, |view| view.spread.lacking(range, node))
    }

    fn transfers_to(&self, store: &Store, node: NodeId, way: &Hops) -> Transfers {
        let mut transfers = Transfers::new();
        let is_owed =
            |no: RunNo| store[no].name.kind != store.schema.claims && store.owed_to(no).contains(node);
        for (no, run) in store.bulk_runs().filter(|(no, run)| is_owed(*no) && run.name.origin != node) {
            for receiver in way.keys().copied().filter(|receiver| *receiver != run.name.origin) {
                let transfer = transfers.entry((run.name.origin, receiver)).or_default();
                let unacked = run.ack(receiver).to..run.end;
                transfer.written += run.end as f64;
                if !unacked.is_empty() {
                    let here = self.owed_of(store, no, receiver);
                    let elsewhere: u64 =
                        run.done.gaps(&unacked).map(|gap| self.unconfirmed(no, gap, receiver)).sum();
                    transfer.lacking += (here + elsewhere) as f64;
                    transfer.owed += if receiver == node { here as f64 } else { 0.0 };
                }
            }
        }
        transfers
    }

    /// Every few seconds: notes how far each teammate has come. `is_owed` says who is owed anything.
    pub fn measure_progress(
        &mut self,
        now: Time,
        store: &Store,
        links: &AllLinks,
        is_owed: impl Fn(NodeId) -> bool,
    ) {
        for node in store.teammates().iter() {
            if !is_owed(node) {
                self.progress.remove(&node);
                continue;
            }
            if let Some(way) = way_to(now, store, links, node) {
                let transfers = self.transfers_to(store, node, &way);
                self.progress.entry(node).or_default().note(now, transfers);
            } else if let Some(progress) = self.progress.get_mut(&node) {
                progress.seen_at = None;
                // A way through relays outlasts its links, so its rates include the time since they broke.
                if progress.transfers.keys().any(|(_, receiver)| *receiver != node) {
                    self.progress.remove(&node);
                }
            }
        }
    }

    /// The time in reach until `node` has what it is owed now. `waiting` is what each teammate says that it has yet to send.
    pub fn drain_time(
        &self,
        now: Time,
        store: &Store,
        links: &AllLinks,
        node: NodeId,
        waiting: impl Fn(NodeId) -> u64,
    ) -> Duration {
        // One that is out of reach counts as a neighbour.
        let way = way_to(now, store, links, node)
            .unwrap_or_else(|| [(node, tries(1.0 - links.losses.share(node)))].into());
        let transfers = self.transfers_to(store, node, &way);
        let owed_transfers = transfers.iter().filter(|(_, transfer)| transfer.owed > 0.0);
        let Some((&main, &Transfer { owed, .. })) =
            owed_transfers.max_by(|a, b| a.1.owed.total_cmp(&b.1.owed))
        else {
            return Duration::ZERO;
        };
        let link_rate = f64::from(links.rate(NodeSet::of(node)).bytes_a_second());
        let nominal = NOMINAL_SHARE * link_rate / way.values().sum::<f64>();
        let senders = transfers
            .iter()
            .filter(|((_, receiver), transfer)| *receiver == node && transfer.lacking > 0.0)
            .count();
        let measured = self.progress.get(&node).filter(|progress| progress.seconds >= LEAST_MEASURED);
        // The bytes that a transfer has yet to carry, and how many it carries in a second.
        let outlook = |key @ (origin, _): (NodeId, NodeId)| {
            let lacking = transfers[&key].lacking;
            let Some(Progress { transfers: past, seconds, .. }) = measured else {
                return (lacking, if lacking > 0.0 { nominal / senders as f64 } else { 0.0 });
            };
            let Transfer { received, shrunk, .. } = past.get(&key).copied().unwrap_or_default();
            // Only its neighbours hear how long an origin's runs are.
            let reported = if origin == store.me || links.neighbours.contains(origin) {
                0.0
            } else {
                waiting(origin) as f64
            };
            match () {
                () if key == main => (lacking, (received / seconds).max(nominal * LEAST_SHARE)),
                () if reported > lacking => (reported, received / seconds),
                // An origin that writes as fast as it is served never leaves its air to the others.
                () => (lacking, (shrunk / seconds).max(0.0)),
            }
        };
        let at_present_rates = owed / outlook(main).1;
        let (mut air, mut air_rate) = (0.0, 0.0);
        for (&key, transfer) in &transfers {
            let (lacking, rate) = outlook(key);
            air += way[&key.1] * lacking.min(rate * at_present_rates).max(transfer.owed);
            air_rate += way[&key.1] * rate;
        }
        Duration::try_from_secs_f64(air / air_rate).unwrap_or(Duration::MAX)
    }
}

/// The way to `node`, if it is in reach. Beyond the first relay, any node at a hop's distance stands for the one on the way.
fn way_to(now: Time, store: &Store, links: &AllLinks, node: NodeId) -> Option<Hops> {
    let Some(relay) = links.nearer_to(now, node)?.iter().next() else {
        return links
            .neighbours
            .contains(node)
            .then(|| [(node, tries(links.delivery(store.me, node)))].into());
    };
    let beyond = store.teammates() - links.neighbours;
    let at = |hops| beyond.iter().find(|other| links.hops_from(relay, *other) == hops);
    let onward: Vec<_> = (1..links.hops_from(relay, node)).filter_map(at).chain([node]).collect();
    // Distances to a node that has gone count up for a while, with no nodes along the way.
    if usize::from(links.hops_from(relay, node)) > onward.len() + SPARE_HOPS {
        return None;
    }
    // The relay's report of the next hop is all that is heard of the rest.
    let onward_tries = tries(links.delivery(onward[0], relay));
    let first = (relay, tries(links.delivery(store.me, relay)));
    Some(onward.into_iter().map(|receiver| (receiver, onward_tries)).chain([first]).collect())
}

fn tries(delivery: f64) -> f64 {
    delivery.max(LEAST_DELIVERY).recip()
}

impl Progress {
    fn note(&mut self, now: Time, mut transfers: Transfers) {
        let owed = |transfers: &Transfers| transfers.values().map(|transfer| transfer.owed).sum::<f64>();
        let elapsed = self.seen_at.replace(now).map(|at| (now - at).as_secs_f64());
        // The pace of a trickle says nothing of a backlog.
        if owed(&transfers) > 2.0 * owed(&self.transfers) {
            (self.seconds, self.transfers) = (0.0, transfers);
            return;
        }
        // The clock starts with the first acknowledgement, which may have been long on its way.
        let mut has_begun = self.seconds > 0.0;
        let kept = (-elapsed.unwrap_or(0.0) / MEMORY).exp();
        for (key, transfer) in &mut transfers {
            let Some(before) = self.transfers.get(key) else { continue };
            // What the teammate has got while out of reach took an unknown time.
            let shrunk = elapsed.map_or(0.0, |_| before.lacking - transfer.lacking);
            let received = elapsed.map_or(0.0, |_| (shrunk + transfer.written - before.written).max(0.0));
            (transfer.received, transfer.shrunk) =
                (before.received * kept + received, before.shrunk * kept + shrunk);
            has_begun |= received > 0.0;
        }
        if has_begun {
            self.seconds = self.seconds * kept + elapsed.unwrap_or(0.0);
        }
        self.transfers = transfers;
    }
}
