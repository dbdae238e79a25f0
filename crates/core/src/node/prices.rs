//! Chooses the radio by whose air each time-sensitive type is admitted.
//!
//! That is the first that carries it. Every record of a stream must cross each link in time, so for those a slower radio counts
//! while a neighbour depends on it. Versions of a value are skipped there instead.

use rille_types::{NodeSet, Policy, TypeId};

use super::Node;
use crate::link::Links;
use crate::urgent::LONGEST_DELAY;

impl Node {
    /// Prices the records of a type for the links as they are now.
    pub(super) fn price(&mut self, kind: TypeId) {
        let recipients = self.schema[kind].to.unwrap_or(NodeSet::ANYBODY);
        let is_needed = |links: &&Links| {
            !(links.takers(kind) & links.neighbours & recipients).is_empty()
                && self.radios[links.radio].scheduler.medium.flight_time() < LONGEST_DELAY
        };
        let carriers = || self.links.own().filter(|links| links.carries(kind));
        let rate = |links: &&Links| links.intervals.base_rate;
        let needed = carriers().filter(|_| self.schema[kind].policy == Policy::All).filter(is_needed);
        if let Some(radio) = carriers().next().into_iter().chain(needed).min_by_key(rate) {
            self.urgent.price_by(kind, radio);
        }
    }
}
