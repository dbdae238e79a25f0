//! A try of a frame that nothing can collide with.

use std::sync::Arc;
use std::time::Duration;

use rille_types::{NodeSet, Time};

use super::Medium;
use crate::queues::Queued;
use crate::routing::Journey;
use crate::{Frame, Transmission};

pub(super) struct OnAir<Tag> {
    pub frame: Arc<Frame<Tag>>,
    pub end_ns: u64,
    /// Whether its sender has lost power, and with it the queue.
    pub aborted: bool,
    retry: u32,
    journey: Option<Arc<Journey<Tag>>>,
    airtime_ns: u64,
    overhead: Duration,
}

impl<Tag> OnAir<Tag> {
    pub fn start(queued: &Queued<Tag>, start_ns: u64, medium: &Medium<Tag>) -> Self {
        let (frame, speed) = (queued.frame.clone(), medium.speed_of(&queued.frame));
        let airtime_ns = speed.airtime_ns(medium.settings.packet_bytes(&frame.payload));
        let (end_ns, overhead) = (start_ns + airtime_ns, speed.frame_overhead);
        let (retry, journey) = (queued.retry, queued.journey.clone());
        Self { frame, end_ns, aborted: false, retry, journey, airtime_ns, overhead }
    }

    /// The nodes that would hear it if it ended now, but for loss.
    pub fn listeners(&self, medium: &Medium<Tag>) -> NodeSet {
        let in_range = if self.aborted { NodeSet::EMPTY } else { medium.links.listeners(self.frame.from) };
        self.frame.addressed_among(in_range)
    }

    pub fn finish(self, medium: &mut Medium<Tag>) -> Transmission<Tag> {
        let listeners = self.listeners(medium);
        let heard = medium.links.survivors(self.frame.from, listeners, &mut medium.rng);
        if !self.aborted {
            let place =
                medium.queues.of(self.frame.from).position(|queued| Arc::ptr_eq(&queued.frame, &self.frame));
            let place = place.expect("a frame is queued while it is sent");
            medium.queues.end_try(self.frame.from, place, !heard.is_empty(), medium.settings.unicast_retries);
        }
        Transmission {
            frame: self.frame,
            end: Time(self.end_ns.div_ceil(1000)),
            airtime: Duration::from_nanos(self.airtime_ns),
            overhead: self.overhead,
            listeners,
            collided: NodeSet::EMPTY,
            heard,
            had: NodeSet::EMPTY,
            delivered: heard,
            retry: self.retry,
            forwarders_drops: 0,
            journey: self.journey,
        }
    }
}
