//! Chooses the radio by whose air each time-sensitive type is admitted.
//!
//! That is the first that carries it. Every record of a stream must cross each link in time, so for those a slower radio counts
//! while a neighbour depends on it. Versions of a value are skipped there instead.

use std::time::Duration;

use rille_link::Links;
use rille_types::{NodeSet, Policy, Time, TypeId};
use rille_urgent::LONGEST_DELAY;

use super::Node;

/// A jam ends links, so a teammate depends on the one radio that has heard it within this long. A queue of 64 frames takes as
/// long at 64 kbps.
const JAM_SILENCE: Duration = Duration::from_secs(2);

impl Node {
    /// Prices the records of a type for the links as they are now.
    pub(super) fn price(&mut self, now: Time, kind: TypeId) {
        let recipients = self.schema[kind].to.unwrap_or(NodeSet::ANYBODY);
        let carriers = || self.links.own().filter(|links| links.carries(kind));
        let is_around = |links: &Links, node| links.last_heard(node).is_some_and(|at| now < at + JAM_SILENCE);
        let is_needed = |links: &&Links| {
            let depends = |node| {
                links.neighbours.contains(node)
                    || carriers().all(|other| is_around(other, node) == (other.radio == links.radio))
            };
            // A node that has gone altogether lingers on a slow radio, whose frames come seldom and may have queued.
            let has_gone = |node| {
                let spoke_at = links.peer(node).session.as_ref().map_or(now, |session| session.spoke_at);
                let mut lost =
                    carriers().filter(|other| other.radio != links.radio && !other.heard.contains(node));
                lost.any(|other| {
                    other.peer(node).session.as_ref().is_some_and(|it| spoke_at <= it.expected_by)
                })
            };
            // On a shared radio a jam passes for such a delay, and writes that were not held to its air would keep that up.
            let is_gateway = links.intervals.is_dedicated
                && self.radios[links.radio].scheduler.medium.flight_time() >= LONGEST_DELAY;
            (links.takers(kind) & links.members & recipients)
                .iter()
                .any(|node| depends(node) && !has_gone(node))
                && !is_gateway
        };
        let rate = |links: &&Links| links.intervals.base_rate;
        let needed = carriers().filter(|_| self.schema[kind].policy == Policy::All).filter(is_needed);
        if let Some(radio) = carriers().next().into_iter().chain(needed).min_by_key(rate) {
            self.urgent.price_by(kind, radio);
            self.urgent.note_overhead(kind, self.radios[radio.radio].scheduler.medium.least_overhead());
        }
    }
}
