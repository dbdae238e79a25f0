//! Finds what keeps owed bytes from a teammate, so that status gives no time for bytes that cannot flow.
//!
//! A node knows only its neighbours' disks and team files. An obstacle further on shows as a type that has stalled.
//! So only an acknowledgement shows that a type flows to a far teammate.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::AllLinks;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::Class;
use rille_wire::{Obstacle, TypeMark};

use super::{DrainRoute, RouteReach, STANDSTILL, widest_chain};
use crate::Bulk;

/// How each type has fared on its way to one teammate, since that came into reach and was owed anything.
#[derive(Default)]
pub struct Arrivals(BTreeMap<TypeMark, TypeProgress>);

#[derive(Clone, Copy)]
struct TypeProgress {
    owed_since: Time,
    /// The bytes that the teammate is known to have, and when they last grew.
    has: u64,
    moved_at: Option<Time>,
    /// Whether nothing has arrived since the teammate was out of reach. A route may then be one that counts up to the horizon.
    was_away: bool,
}

impl Bulk {
    /// How many bytes of a type `node` has been brought, and whether it is owed more.
    fn brought(&self, store: &Store, node: NodeId, kind: TypeId) -> (u64, bool) {
        let mut is_owed = self.unwritten.iter().any(|&(of, to, bytes)| (of, to) == (kind, node) && bytes > 0);
        let mut has = 0;
        for (no, run) in store.runs_of(kind).filter(|(no, _)| store.owed_to(*no).contains(node)) {
            let unacked = run.ack(node).to..run.end;
            if !unacked.is_empty() && self.owed_of(store, no, node) > 0 {
                (has, is_owed) = (has + run.end - self.unconfirmed(no, unacked, node), true);
            } else if run.name.origin != node {
                has += run.end;
            }
        }
        (has, is_owed)
    }

    pub(super) fn note_arrivals<'a>(
        &mut self,
        now: Time,
        store: &Store,
        node: NodeId,
        routes: impl Iterator<Item = &'a DrainRoute>,
    ) {
        let mut sums = BTreeMap::<_, (u64, bool, bool)>::new();
        for (route, &kind) in routes.flat_map(|route| route.kinds.iter().map(move |kind| (route, kind))) {
            let (has, is_owed) = self.brought(store, node, kind);
            let sum = sums.entry(TypeMark::of(&store.schema.team, kind)).or_default();
            *sum = (sum.0 + has, sum.1 || is_owed, route.reach == RouteReach::Down);
        }
        let Arrivals(arrivals) = self.arrivals.entry(node).or_default();
        for (mark, (has, is_owed, was_away)) in sums {
            let new = TypeProgress { owed_since: now, has, moved_at: None, was_away };
            let arrival = arrivals.entry(mark).or_insert(new);
            if was_away {
                *arrival = new;
            } else if std::mem::replace(&mut arrival.has, has) < has {
                (arrival.moved_at, arrival.was_away) = (Some(now), false);
            }
            if !is_owed {
                (arrival.owed_since, arrival.was_away) = (now, false);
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
                _ if has_backlog || !arrival.is_some_and(is_old) => {
                    let has_moved = arrival.is_some_and(|it| it.moved_at > Some(it.owed_since));
                    (is_far && !has_moved).then_some(Obstacle::Unknown(mark))
                }
                _ if route.reach == RouteReach::Uncertain => Some(Obstacle::OutOfReach),
                _ => Some(Obstacle::Stalled(mark)),
            }
        };
        route
            .kinds
            .iter()
            .copied()
            .filter(|kind| self.brought(store, node, *kind).1)
            .filter_map(obstacle)
            .max()
    }
}
