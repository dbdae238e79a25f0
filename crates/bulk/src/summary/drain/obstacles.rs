//! Finds what keeps owed bytes from a teammate, so that status gives no time for bytes that cannot flow.
//!
//! A node knows only its neighbours' disks and team files. An obstacle further on shows as a type that has stalled.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::AllLinks;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::Class;
use rille_wire::{Obstacle, TypeMark};

use super::{DrainRoute, RouteReach, STANDSTILL, widest_chain};
use crate::Bulk;

/// How each type that one teammate is owed has fared since it came into reach.
#[derive(Default)]
pub struct Arrivals(BTreeMap<TypeMark, TypeProgress>);

#[derive(Clone, Copy)]
struct TypeProgress {
    owed_since: Time,
    /// The bytes that the teammate is known to have, and when that last changed.
    has: u64,
    moved_at: Option<Time>,
    /// Whether nothing has arrived since the teammate was out of reach. A route may then be one that counts up to the horizon.
    was_away: bool,
}

impl Bulk {
    /// For each type of a route that `node` is owed, how many bytes of the unfinished runs it has.
    fn owed_types(&self, store: &Store, node: NodeId, route: &DrainRoute) -> BTreeMap<TypeId, u64> {
        let unwritten = self.unwritten.iter().filter(|(_, to, bytes)| *to == node && *bytes > 0);
        let mut owed: BTreeMap<_, _> = unwritten.map(|(kind, ..)| (*kind, 0)).collect();
        owed.retain(|kind, _| route.kinds.contains(kind));
        for (no, run) in route.kinds.iter().flat_map(|kind| store.runs_of(*kind)) {
            let unacked = run.ack(node).to..run.end;
            if !unacked.is_empty() && store.owed_to(no).contains(node) && self.owed_of(store, no, node) > 0 {
                *owed.entry(run.name.kind).or_default() += run.end - self.unconfirmed(no, unacked, node);
            }
        }
        owed
    }

    pub(super) fn note_arrivals<'a>(
        &mut self,
        now: Time,
        store: &Store,
        node: NodeId,
        routes: impl Iterator<Item = &'a DrainRoute>,
    ) {
        let mut sums = BTreeMap::new();
        for route in routes {
            for (kind, has) in self.owed_types(store, node, route) {
                let (sum, is_away) = sums.entry(TypeMark::of(&store.schema.team, kind)).or_insert((0, false));
                (*sum, *is_away) = (*sum + has, route.reach == RouteReach::Down);
            }
        }
        let Arrivals(arrivals) = self.arrivals.entry(node).or_default();
        arrivals.retain(|mark, _| sums.contains_key(mark));
        for (mark, (has, was_away)) in sums {
            let new = TypeProgress { owed_since: now, has, moved_at: None, was_away };
            let arrival = arrivals.entry(mark).or_insert(new);
            if was_away {
                *arrival = new;
            } else if arrival.has != has {
                (arrival.has, arrival.moved_at, arrival.was_away) = (has, Some(now), false);
            }
        }
    }

    /// The hardest obstacle to the types of a route that `node` is owed.
    pub(super) fn obstacle_on(
        &self,
        now: Time,
        route: &DrainRoute,
        store: &Store,
        links: &AllLinks,
        node: NodeId,
    ) -> Option<Obstacle> {
        // Bytes go there and their acknowledgement comes back, at a summary for each hop.
        let intervals = &links[route.radio].intervals;
        let flight = intervals.flight_time(intervals.summary_delay(Class::Key, true));
        let patience: Duration = STANDSTILL + flight * 2 * route.hops.len() as u32;
        let is_moving = |arrival: &TypeProgress| arrival.moved_at.is_some_and(|at| now < at + patience);
        let is_old = |arrival: &TypeProgress| now >= arrival.owed_since + patience;
        let arrivals = self.arrivals.get(&node).map(|Arrivals(arrivals)| arrivals);
        // A type that waits behind another's backlog has not stalled.
        let has_backlog = arrivals.is_some_and(|all| all.values().any(|it| is_old(it) && is_moving(it)));
        let next_hops = match links.nearer_to(now, node) {
            Some(relays) if !relays.is_empty() => relays,
            _ => links.neighbours & NodeSet::of(node),
        };
        let is_far = !links.neighbours.contains(node);
        let obstacle = |kind: TypeId| {
            let mark = TypeMark::of(&store.schema.team, kind);
            let arrival = arrivals.and_then(|arrivals| arrivals.get(&mark));
            let lacks_type = |hop: NodeId| {
                let kinds = &links.session(hop).kinds;
                kinds.is_known() && !kinds.shares(kind)
            };
            let is_full = links.peer(node).full.is_some_and(|full| Class::of(&store.schema, kind) >= full);
            match next_hops.iter().next() {
                _ if widest_chain(store, links, kind, node).is_none() => Some(Obstacle::NoRadio(mark)),
                _ if route.reach == RouteReach::Down => Some(Obstacle::OutOfReach),
                _ if arrival.is_some_and(is_moving) => None,
                Some(hop) if next_hops.iter().all(lacks_type) => Some(Obstacle::Unshared(hop, mark)),
                _ if is_full && !is_far => Some(Obstacle::Full),
                _ if is_far && arrival.is_some_and(|it| it.was_away && !is_old(it)) => {
                    Some(Obstacle::OutOfReach)
                }
                _ if has_backlog || !arrival.is_some_and(is_old) => None,
                _ if route.reach == RouteReach::Uncertain => Some(Obstacle::OutOfReach),
                _ => Some(Obstacle::Stalled(mark)),
            }
        };
        self.owed_types(store, node, route).into_keys().filter_map(obstacle).max()
    }
}
