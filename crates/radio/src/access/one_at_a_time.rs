//! One frame at a time for the whole team, from a waiting node that is drawn at random. Nothing collides.

use std::sync::Arc;

use rand::Rng;
use rille_types::{NodeId, NodeSet};

use super::on_air::OnAir;
use super::{Arbiter, Medium, NEVER_NS};
use crate::{Frame, Transmission};

pub(super) struct OneAtATime<Tag> {
    on_air: Option<OnAir<Tag>>,
}

impl<Tag> OneAtATime<Tag> {
    pub fn new() -> Self {
        Self { on_air: None }
    }

    /// Gives the free channel to one of the nodes that have a frame ready.
    fn start_next(&mut self, start_ns: u64, medium: &mut Medium<Tag>) {
        let mut ready = medium.queues.heads().filter(|head| head.ready_ns <= start_ns);
        let count = ready.clone().count();
        if count == 0 {
            return;
        }
        let head = ready.nth(medium.rng.random_range(0..count)).expect("the draw is below the count");
        self.on_air = Some(OnAir::start(head, start_ns, medium));
    }
}

fn first_ready_ns<Tag>(medium: &Medium<Tag>) -> u64 {
    medium.queues.heads().map(|head| head.ready_ns).min().unwrap_or(NEVER_NS)
}

impl<Tag: Send + Sync> Arbiter<Tag> for OneAtATime<Tag> {
    fn queued(&mut self, now_ns: u64, _node: NodeId, medium: &mut Medium<Tag>) {
        if self.on_air.is_none() {
            self.start_next(now_ns, medium);
        }
    }

    fn abort(&mut self, node: NodeId) {
        if let Some(on_air) = &mut self.on_air {
            on_air.aborted |= on_air.frame.from == node;
        }
    }

    fn advance(&mut self, now_ns: u64, medium: &mut Medium<Tag>) -> Option<Transmission<Tag>> {
        if self.on_air.is_none() {
            self.start_next(first_ready_ns(medium).min(now_ns), medium);
        }
        let on_air = self.on_air.take_if(|on_air| on_air.end_ns <= now_ns)?;
        let free_ns = on_air.end_ns;
        let sent = on_air.finish(medium);
        self.start_next(free_ns, medium);
        Some(sent)
    }

    fn earliest_end_ns(&self, medium: &Medium<Tag>) -> u64 {
        self.earliest_new_end_ns(first_ready_ns(medium), medium)
    }

    fn earliest_new_end_ns(&self, now_ns: u64, medium: &Medium<Tag>) -> u64 {
        match &self.on_air {
            Some(on_air) => on_air.end_ns,
            None => now_ns.saturating_add(medium.least_airtime_ns()),
        }
    }

    fn foresee(&self, medium: &Medium<Tag>) -> Option<(&Arc<Frame<Tag>>, NodeSet)> {
        let on_air = self.on_air.as_ref()?;
        let heard = medium.links.foresee(on_air.frame.from, on_air.listeners(medium), medium.rng.clone());
        Some((&on_air.frame, heard))
    }
}
