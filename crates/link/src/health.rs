//! Says which links are too poor to rely on.

use std::time::Duration;

use rille_types::{NodeId, Time};

use super::Links;

/// A link that delivers less than this in either direction needs several tries for everything.
const POOR_DELIVERY: f64 = 0.5;
/// A poor link is often taken to be down for a moment. After this silence it is an outage.
const OUTAGE: Duration = Duration::from_secs(5);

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
}
