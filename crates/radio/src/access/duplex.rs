//! Each direction of each link has air of its own. A node's frames to different addressees pass each other, and a broadcast
//! takes all of its links at once.

use std::sync::Arc;

use rille_types::{NodeId, NodeSet};

use super::on_air::OnAir;
use super::{Arbiter, Medium, NEVER_NS};
use crate::{Frame, Transmission};

pub(super) struct Duplex<Tag> {
    on_air: Vec<OnAir<Tag>>,
}

impl<Tag> Duplex<Tag> {
    pub fn new() -> Self {
        Self { on_air: Vec::new() }
    }

    /// Starts each frame of `node` whose links no frame ahead of it needs.
    fn start_next(&mut self, now_ns: u64, node: NodeId, medium: &Medium<Tag>) {
        let others = NodeSet::all(medium.links.reach.len()) - NodeSet::of(node);
        let links = |frame: &Frame<Tag>| frame.addressed_among(others);
        let own = self.on_air.iter().filter(|on_air| on_air.frame.from == node);
        let mut taken = own.fold(NodeSet::EMPTY, |taken, on_air| taken | links(&on_air.frame));
        for queued in medium.queues.of(node) {
            let is_sent = || self.on_air.iter().any(|on_air| Arc::ptr_eq(&on_air.frame, &queued.frame));
            if (taken & links(&queued.frame)).is_empty() && !is_sent() {
                self.on_air.push(OnAir::start(queued, now_ns.max(queued.ready_ns), medium));
            }
            taken |= links(&queued.frame);
            if taken == others {
                break;
            }
        }
    }
}

impl<Tag: Send + Sync> Arbiter<Tag> for Duplex<Tag> {
    fn queued(&mut self, now_ns: u64, node: NodeId, medium: &mut Medium<Tag>) {
        self.start_next(now_ns, node, medium);
    }

    fn abort(&mut self, node: NodeId) {
        self.on_air.iter_mut().for_each(|on_air| on_air.aborted |= on_air.frame.from == node);
    }

    fn advance(&mut self, now_ns: u64, medium: &mut Medium<Tag>) -> Option<Transmission<Tag>> {
        let ends = self.on_air.iter().enumerate().map(|(place, on_air)| (on_air.end_ns, place));
        let (end_ns, place) = ends.min().filter(|(end_ns, _)| *end_ns <= now_ns)?;
        let sent = self.on_air.remove(place).finish(medium);
        self.start_next(end_ns, sent.frame.from, medium);
        Some(sent)
    }

    fn earliest_end_ns(&self, _medium: &Medium<Tag>) -> u64 {
        self.on_air.iter().map(|on_air| on_air.end_ns).min().unwrap_or(NEVER_NS)
    }

    fn earliest_new_end_ns(&self, now_ns: u64, medium: &Medium<Tag>) -> u64 {
        now_ns.saturating_add(medium.least_airtime_ns())
    }
}
