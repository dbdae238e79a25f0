//! Estimates how long each teammate will take to get what it is owed, from how fast it has been getting it.
//!
//! Types that leave by different radios drain side by side, so each radio has an estimate, and the longest counts.
//! A radio is shared by *transfers*: each origin's records on their way to the teammate, and to a node at each hop before it.
//! Each transfer goes on at its measured rate, and those that finish leave their air to the rest. Rates are measured
//! at the acknowledgements, so they allow for losses and for all other traffic.

mod obstacles;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rille_link::{AllLinks, Links};
use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Policy, Time, TypeId};
use rille_wire::Obstacle;
use rille_wire::rate::Rate;
use rustc_hash::FxHashMap;

pub use self::obstacles::Arrivals;
use crate::Bulk;

/// The time constant of the measured rates, in seconds. It spans several acknowledgements from a distant node.
const MEMORY: f64 = 20.0;
/// The seconds of progress before which a rate is too rough to use.
const LEAST_MEASURED: f64 = 3.0;
/// A neighbour's reported backlog counts beside its runs' known lengths only if it lasts for so many seconds. Reports lag.
const LEAST_MISSED: f64 = 10.0;
/// The share of a link's rate that bulk is taken to get until then, before losses. One clean hop carries about this much.
const NOMINAL_SHARE: f64 = 0.75;
/// A teammate that has stalled is taken to get this share of that, which keeps the estimate finite.
const LEAST_SHARE: f64 = 0.01;
/// A link is taken to deliver at least this share of its frames, which is the least that reports can say.
const LEAST_DELIVERY: f64 = 1.0 / 15.0;
/// How many hops a way may count beyond its nodes: those of a link that delivers a quarter of its frames.
const SPARE_HOPS: usize = 3;
/// A teammate on an uncertain route is taken to have left once it has got nothing for this long, which spans several relayed acknowledgements.
const STANDSTILL: Duration = Duration::from_secs(10);

/// A receiver for each hop to a teammate, with the tries that a frame takes there.
type Hops = BTreeMap<NodeId, f64>;

/// How some types get to a teammate.
#[derive(Clone)]
struct DrainRoute {
    kinds: Vec<TypeId>,
    /// The radio by which they leave this node.
    radio: usize,
    hops: Hops,
    reach: RouteReach,
}

#[derive(Clone, Copy, PartialEq)]
enum RouteReach {
    Down,
    /// It goes through relays, whose distances may count a radio that leaves one of the types out.
    Uncertain,
    Up,
}

/// By origin and receiver.
type Transfers = BTreeMap<(NodeId, NodeId), Transfer>;

/// Of each run and receiver, the bytes that are lacking: those that are held here, and the others. The ways to a large team's nodes
/// share most of their hops.
type Lacks = FxHashMap<(RunNo, NodeId), (u64, u64)>;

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

/// What has been measured of one teammate on one radio.
#[derive(Default)]
pub struct Progress {
    kinds: Vec<TypeId>,
    transfers: Transfers,
    /// When it was last looked at, if it was in reach then.
    seen_at: Option<Time>,
    /// The time that the transfers' recent figures cover.
    seconds: f64,
}

impl Bulk {
    /// The bytes of a run that are held here, and that `node` is not known to have.
    ///
    /// A far teammate's acknowledgements end at its first hole. If this node has that hole too, it can do no more for the bytes behind
    /// it than to pass them on, and whoever meets the teammate knows what that lacks.
    pub(crate) fn owed_of(&self, store: &Store, no: RunNo, node: NodeId) -> u64 {
        let unacked = store[no].ack(node).to..store[no].end;
        let lacking = |node| {
            let held = store.held(no).overlapping(&unacked);
            held.map(|range| self.unconfirmed(no, range.start.max(unacked.start)..range.end, node)).sum()
        };
        let hops = self.next_hops.get(&node).filter(|_| !store[no].done.contains(&unacked.start));
        hops.into_iter().flat_map(|hops| hops.iter()).chain([node]).map(lacking).min().unwrap_or(0)
    }

    fn unconfirmed(&self, no: RunNo, range: Range<u64>, node: NodeId) -> u64 {
        self.views.get(no as usize).map_or(range.end - range.start, |view| view.spread.lacking(range, node))
    }

    fn transfers_to(&self, store: &Store, node: NodeId, route: &DrainRoute, lacks: &mut Lacks) -> Transfers {
        let mut transfers = Transfers::new();
        let is_owed =
            |no: RunNo| route.kinds.contains(&store[no].name.kind) && store.owed_to(no).contains(node);
        for (no, run) in store.bulk_runs().filter(|(no, run)| is_owed(*no) && run.name.origin != node) {
            for receiver in route.hops.keys().copied().filter(|receiver| *receiver != run.name.origin) {
                let transfer = transfers.entry((run.name.origin, receiver)).or_default();
                let unacked = run.ack(receiver).to..run.end;
                transfer.written += run.end as f64;
                if !unacked.is_empty() {
                    let (here, elsewhere) = *lacks.entry((no, receiver)).or_insert_with(|| {
                        let elsewhere =
                            run.done.gaps(&unacked).map(|gap| self.unconfirmed(no, gap, receiver));
                        (self.owed_of(store, no, receiver), elsewhere.sum())
                    });
                    transfer.lacking += (here + elsewhere) as f64;
                    transfer.owed += if receiver == node { here as f64 } else { 0.0 };
                }
            }
        }
        for (_, _, bytes) in
            self.unwritten.iter().filter(|(kind, to, _)| *to == node && route.kinds.contains(kind))
        {
            for &receiver in route.hops.keys() {
                let transfer = transfers.entry((store.me, receiver)).or_default();
                transfer.written += *bytes as f64;
                transfer.lacking += *bytes as f64;
                transfer.owed += if receiver == node { *bytes as f64 } else { 0.0 };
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
        self.progress.retain(|(node, _), _| is_owed(*node));
        self.arrivals.retain(|node, _| is_owed(*node));
        let far = (store.teammates() - links.neighbours).iter();
        self.next_hops = far.filter_map(|node| Some((node, links.nearer_to(now, node)?))).collect();
        let mut lacks = Lacks::default();
        for node in store.teammates().iter().filter(|node| is_owed(*node)) {
            let routes = routes_to(now, store, links, node);
            self.note_arrivals(now, store, node, routes.values());
            for radio in links.own().map(|links| links.radio) {
                let key = (node, radio);
                if let Some(route) = routes.get(&radio).filter(|route| route.reach != RouteReach::Down) {
                    let transfers = self.transfers_to(store, node, route, &mut lacks);
                    self.progress.entry(key).or_default().note(now, node, route, transfers);
                } else if let Some(progress) = self.progress.get_mut(&key) {
                    progress.seen_at = None;
                    // A way through relays outlasts its links, so its rates include the time since they broke.
                    if progress.transfers.keys().any(|(_, receiver)| *receiver != node) {
                        self.progress.remove(&key);
                    }
                }
            }
        }
    }

    /// The time in reach until `node` has what it is owed now, and what keeps that from flowing. The time is
    /// `Duration::MAX` if more than reach is lacking.
    /// `waiting` is what each teammate says that it has yet to send.
    pub fn drain_time(
        &self,
        now: Time,
        store: &Store,
        links: &AllLinks,
        node: NodeId,
        waiting: impl Fn(NodeId) -> u64,
    ) -> (Duration, Option<Obstacle>) {
        let routes = routes_to(now, store, links, node);
        let obstacle =
            routes.values().filter_map(|route| self.obstacle_on(now, route, store, links, node)).max();
        let times = routes.values().map(|route| self.time_on(route, store, links, node, &waiting));
        match obstacle {
            None | Some(Obstacle::OutOfReach) => (times.max().unwrap_or_default(), obstacle),
            Some(_) => (Duration::MAX, obstacle),
        }
    }

    fn time_on(
        &self,
        route: &DrainRoute,
        store: &Store,
        links: &AllLinks,
        node: NodeId,
        waiting: impl Fn(NodeId) -> u64,
    ) -> Duration {
        let (transfers, way) = (self.transfers_to(store, node, route, &mut Lacks::default()), &route.hops);
        let owed_transfers = transfers.iter().filter(|(_, transfer)| transfer.owed > 0.0);
        let Some((&main, &Transfer { owed, .. })) =
            owed_transfers.max_by(|a, b| a.1.owed.total_cmp(&b.1.owed))
        else {
            return Duration::ZERO;
        };
        let mut rate = links[route.radio].rate(way.keys().copied().collect());
        for &kind in route.kinds.iter().filter(|kind| !links.takers(**kind).contains(node)) {
            let is_owed = |(no, _)| store.owed_to(no).contains(node) && self.owed_of(store, no, node) > 0;
            if store.runs_of(kind).any(is_owed) {
                rate = widest_chain(store, links, kind, node).map_or(rate, |widest| rate.min(widest));
            }
        }
        let nominal = NOMINAL_SHARE * f64::from(rate.bytes_a_second()) / way.values().sum::<f64>();
        let senders = transfers
            .iter()
            .filter(|((_, receiver), transfer)| *receiver == node && transfer.lacking > 0.0)
            .count();
        let measured =
            self.progress.get(&(node, route.radio)).filter(|progress| progress.seconds >= LEAST_MEASURED);
        // What a neighbour's backlog may consist of: the known runs of others, and what it has been sent of this node's.
        let others =
            transfers.iter().filter(|((origin, receiver), _)| *origin != store.me && *receiver == node);
        let own = store.bulk_runs().filter(|(_, run)| run.name.origin == store.me);
        let explained = others.map(|(_, transfer)| transfer.lacking).sum::<f64>()
            + own.map(|(_, run)| run.sent.saturating_sub(run.ack(node).to) as f64).sum::<f64>();
        // The bytes that a transfer has yet to carry, and how many it carries in a second.
        let outlook = |key @ (origin, _): (NodeId, NodeId)| {
            let lacking = transfers[&key].lacking;
            let Some(Progress { transfers: past, seconds, .. }) = measured else {
                return (lacking, if lacking > 0.0 { nominal / senders as f64 } else { 0.0 });
            };
            let Transfer { received, shrunk, .. } = past.get(&key).copied().unwrap_or_default();
            // Only its neighbours hear how long an origin's runs are, and they may miss that until it writes again.
            let reported = if origin == store.me { 0.0 } else { waiting(origin) as f64 };
            let is_missed = reported > (explained * 2.0).max(received / seconds * LEAST_MISSED);
            let reported = if is_missed || !links.neighbours.contains(origin) { reported } else { 0.0 };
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

/// The routes of all bulk types to `node`, by their radio.
fn routes_to(now: Time, store: &Store, links: &AllLinks, node: NodeId) -> BTreeMap<usize, DrainRoute> {
    let nearest = links.nearer_to(now, node).map(|relays| relays.iter().next().unwrap_or(node));
    let mut routes = BTreeMap::<_, DrainRoute>::new();
    let is_sent_in_bulk =
        |kind: &TypeId| !store.schema.has_deadline(*kind) && store.schema[*kind].policy != Policy::None;
    for kind in store.schema.team.type_ids().filter(is_sent_in_bulk) {
        let route = route_of(store, links, kind, nearest, node);
        let shared = routes.entry(route.radio).or_insert_with(|| route.clone());
        shared.kinds.push(kind);
        if shared.reach != route.reach {
            shared.reach = RouteReach::Uncertain;
        }
    }
    routes
}

/// `nearest` is the first hop of the shortest way over all radios, if one is known.
fn route_of(
    store: &Store,
    links: &AllLinks,
    kind: TypeId,
    nearest: Option<NodeId>,
    node: NodeId,
) -> DrainRoute {
    let radio_to = |hop| links.own().find(|radio| (radio.takers(kind) & radio.members).contains(hop));
    let takers = links.neighbours & links.takers(kind);
    let hears_it =
        |relay: &NodeId| radio_to(*relay).is_some_and(|it| it.session(*relay).hears.contains(node));
    let through = |hop: NodeId| {
        let radio = radio_to(hop)?;
        let (mut hops, reach) = match () {
            () if hop == node => ([(node, tries(radio.delivery(store.me, node)))].into(), RouteReach::Up),
            () if links.crosses_all(kind) => (hops_through(store, radio, hop, node)?, RouteReach::Up),
            () => (hops_through(store, radio, hop, node)?, RouteReach::Uncertain),
        };
        // Hops on this radio leave no air to one on another.
        hops.retain(|receiver, _| *receiver == node || radio.members.contains(node));
        Some(DrainRoute { kinds: Vec::new(), radio: radio.radio, hops, reach })
    };
    let first_hop = nearest.and_then(|nearest| {
        let detour = || takers.iter().min_by_key(|relay| (!hears_it(relay), links.hops_from(*relay, node)));
        let direct = [nearest, node].into_iter().find(|hop| takers.contains(*hop));
        if links.crosses_all(kind) { direct } else { direct.or_else(detour) }
    });
    first_hop.and_then(through).unwrap_or_else(|| {
        // One that is out of reach counts as a neighbour.
        let radio = radio_to(node).or_else(|| links.own().find(|radio| radio.carries(kind)));
        let radio = radio.unwrap_or(&links[links.main]);
        let hops = [(node, tries(1.0 - radio.losses.share(node)))].into();
        DrainRoute { kinds: Vec::new(), radio: radio.radio, hops, reach: RouteReach::Down }
    })
}

/// The rate of the slowest radio in the best chain of them that can bring a type to `node`, by the team file.
fn widest_chain(store: &Store, links: &AllLinks, kind: TypeId, node: NodeId) -> Option<Rate> {
    let (mut reached, mut rate) = (NodeSet::of(store.me), Rate::MOST);
    while !reached.contains(node) {
        let carriers = store.schema.team.radios().filter(|radio| radio.carries(kind));
        let (fastest, nodes) = carriers
            .map(|radio| (links[radio.index].intervals.top_rate, radio.nodes - store.retired))
            .filter(|(_, nodes)| !(*nodes & reached).is_empty() && !reached.covers(*nodes))
            .max_by_key(|(rate, _)| *rate)?;
        (reached, rate) = (reached | nodes, rate.min(fastest));
    }
    Some(rate)
}

/// The way to `node` through `relay`, if that has one. Beyond it, any node at a hop's distance stands for the one on the way.
fn hops_through(store: &Store, links: &Links, relay: NodeId, node: NodeId) -> Option<Hops> {
    let beyond = store.teammates() - links.neighbours;
    // The relay's distances count every radio, and its frames show whom it hears on this one.
    let unheard = links.members - links.session(relay).hears;
    let distance = |other| links.hops_from(relay, other).max(1 + u8::from(unheard.contains(other)));
    let at = |hops| beyond.iter().find(|other| distance(*other) == hops);
    let onward: Vec<_> = (1..distance(node)).filter_map(at).chain([node]).collect();
    // Distances to a node that has gone count up for a while, with no nodes along the way.
    let is_unheard = |other| !links.neighbours.iter().any(|it| links.session(it).hears.contains(other));
    if usize::from(distance(node)) > onward.len() + SPARE_HOPS
        || unheard.contains(onward[0]) && is_unheard(onward[0])
    {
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
    fn note(&mut self, now: Time, node: NodeId, route: &DrainRoute, mut transfers: Transfers) {
        let owed = |transfers: &Transfers| transfers.values().map(|transfer| transfer.owed).sum::<f64>();
        let had = |transfers: &Transfers| {
            let arriving = transfers.iter().filter(|((_, receiver), _)| *receiver == node);
            arriving.map(|(_, it)| it.written - it.lacking).sum::<f64>()
        };
        if self.kinds != route.kinds {
            (self.kinds, self.seen_at) = (route.kinds.clone(), None);
        }
        // The pace of a trickle says nothing of a backlog.
        if owed(&transfers) > 2.0 * owed(&self.transfers) {
            (self.seconds, self.transfers, self.seen_at) = (0.0, transfers, Some(now));
            return;
        }
        // Only what arrives shows that such a route is up.
        if route.reach == RouteReach::Uncertain && had(&transfers) <= had(&self.transfers) {
            self.seen_at = self.seen_at.filter(|at| now < *at + STANDSTILL);
            return;
        }
        let elapsed = self.seen_at.replace(now).map(|at| (now - at).as_secs_f64());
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
