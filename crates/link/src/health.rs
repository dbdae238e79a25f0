//! What operators are told of links: which are steady, and which are too poor to rely on.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::{AllLinks, Links, Session};

/// A link that delivers less than this in either direction needs several tries for everything.
const POOR_DELIVERY: f64 = 0.5;
/// A poor link is often taken to be down for a moment. After this silence it is an outage.
const OUTAGE: Duration = Duration::from_secs(5);
/// On a slow radio it takes this many idle beacons.
const SILENT_BEACONS: u32 = 5;
/// A neighbour is overdue once this many of its promised frames have failed to come, which is sooner in a crowd.
const OVERDUE_FRAMES: u32 = 3;
/// A meeting is over by this time, so a teammate that still does not hear this node is deaf to it.
const ONE_WAY_TIME: Duration = Duration::from_secs(3);

impl Links {
    /// The share of frames that the link to `node` loses, if that is most and no neighbour makes up for it.
    pub fn harmful_loss(&self, now: Time, node: NodeId) -> Option<f64> {
        self.last_heard(node).filter(|at| now < *at + OUTAGE)?;
        let both_ways = |a, b| self.delivery(a, b).min(self.delivery(b, a));
        let delivery = match self.neighbours.contains(node) {
            true => both_ways(self.me, node),
            false => 1.0 - self.losses.share(node),
        };
        let is_relay = |relay| both_ways(self.me, relay).min(self.delivery(node, relay)) >= POOR_DELIVERY;
        (delivery < POOR_DELIVERY && !self.neighbours.iter().any(is_relay)).then_some(1.0 - delivery)
    }

    /// When `node` was last heard on a [steady](AllLinks::steady) link, both ways or one.
    pub fn last_steady(&self, node: NodeId) -> Option<Time> {
        self.last_arrival(node).filter(|_| self.has_stayed_one_way(node)).or(self.peer(node).linked_at)
    }

    fn has_stayed_one_way(&self, node: NodeId) -> bool {
        self.peer(node).arrived_at >= self.peer(node).unlinked_since + ONE_WAY_TIME
    }

    /// Whether frames of `node` keep coming, with a session or without.
    pub(super) fn is_arriving(&self, now: Time, node: NodeId) -> bool {
        let silence = OUTAGE.max(self.intervals.idle_beacon * SILENT_BEACONS);
        self.last_arrival(node).is_some_and(|at| now < at + silence)
    }
}

impl AllLinks {
    /// The neighbours that are overdue on every radio, for longer than a brief outage.
    pub fn overdue(&self, now: Time) -> NodeSet {
        let is_overdue = |node: &NodeId| {
            self.own().filter(|links| links.neighbours.contains(*node)).all(|links| {
                let Session { heard_at, expected_by, .. } = *links.session(*node);
                now >= heard_at + OUTAGE.max((expected_by - heard_at) * OVERDUE_FRAMES)
            })
        };
        self.neighbours.iter().filter(is_overdue).collect()
    }

    /// The teammates with a link both ways, and those that are only heard. Brief outages and meetings are left out.
    pub fn steady(&self, now: Time) -> (NodeSet, NodeSet) {
        let (mut neighbours, mut one_way) = (NodeSet::EMPTY, NodeSet::EMPTY);
        for links in self.own() {
            for node in links.members.iter() {
                let peer = links.peer(node);
                if links.neighbours.contains(node) || peer.linked_at.is_some_and(|at| now < at + OUTAGE) {
                    neighbours.insert(node);
                } else if links.is_arriving(now, node) && links.has_stayed_one_way(node) {
                    one_way.insert(node);
                }
            }
        }
        (neighbours, one_way - neighbours)
    }
}
