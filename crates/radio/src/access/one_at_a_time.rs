//! One frame at a time for the whole team, from a waiting node that is drawn at random. Nothing collides.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rille_types::{NodeId, NodeSet, Time};

use super::{Arbiter, Medium, NEVER_NS};
use crate::{Frame, IP_UDP_HEADER_BYTES, Transmission};

pub(super) struct OneAtATime<Tag> {
    on_air: Option<OnAir<Tag>>,
}

struct OnAir<Tag> {
    frame: Arc<Frame<Tag>>,
    retry: u32,
    end_ns: u64,
    airtime_ns: u64,
    aborted: bool,
}

impl<Tag> OnAir<Tag> {
    /// The nodes that would hear it if it ended now, but for loss.
    fn listeners(&self, medium: &Medium<Tag>) -> NodeSet {
        let in_range = if self.aborted { NodeSet::EMPTY } else { medium.links.listeners(self.frame.from) };
        self.frame.addressed_among(in_range)
    }

    fn finish(self, medium: &mut Medium<Tag>) -> Transmission<Tag> {
        let listeners = self.listeners(medium);
        let heard = medium.links.survivors(self.frame.from, listeners, &mut medium.rng);
        if !self.aborted {
            medium.queues.end_try(self.frame.from, !heard.is_empty(), medium.settings.unicast_retries);
        }
        Transmission {
            frame: self.frame,
            end: Time(self.end_ns.div_ceil(1000)),
            airtime: Duration::from_nanos(self.airtime_ns),
            overhead: medium.settings.frame_overhead,
            listeners,
            collided: NodeSet::EMPTY,
            heard,
            delivered: heard,
            retry: self.retry,
        }
    }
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
        let airtime_ns = medium.settings.airtime_ns(head.frame.ip_bytes());
        let (frame, retry) = (head.frame.clone(), head.retry);
        self.on_air = Some(OnAir { frame, retry, end_ns: start_ns + airtime_ns, airtime_ns, aborted: false });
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
            None => now_ns.saturating_add(medium.settings.airtime_ns(IP_UDP_HEADER_BYTES)),
        }
    }

    fn foresee(&self, medium: &Medium<Tag>) -> Option<(&Arc<Frame<Tag>>, NodeSet)> {
        let on_air = self.on_air.as_ref()?;
        let heard = medium.links.foresee(on_air.frame.from, on_air.listeners(medium), medium.rng.clone());
        Some((&on_air.frame, heard))
    }
}
