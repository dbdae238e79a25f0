//! Makes and takes the frames that go to one neighbour on a broadcast radio. They carry nothing but bulk.

use std::time::Duration;

use rille_bulk::Context;
use rille_types::{NodeSet, Time};
use rille_wire::{Direct, Draft, Envelope, Item, Preamble, Schedule, TICK_MICROS};

use super::{Node, Transmit};

impl Node {
    /// The direct frame to send now, if any.
    pub(super) fn poll_direct(&mut self, now: Time, radio: usize) -> Option<Transmit> {
        let scheduler = &mut self.radios[radio].scheduler;
        let (direct, size) = scheduler.trains.poll(now, &mut scheduler.medium)?;
        let (latency, links) = (scheduler.medium.latency(), &self.links[radio]);
        let preamble = Preamble { count: 0, pace: Duration::ZERO, hears: NodeSet::EMPTY, congestion: None };
        let mut draft = Draft::new(preamble, links.intervals.frame_bytes);
        if links.intervals.stamp_micros < TICK_MICROS {
            draft.allow_fine_stamp();
        }
        draft.push(&Item::Schedule(Schedule::Direct(direct)));
        draft.limit_room(size.saturating_sub(draft.bytes.total() as usize));
        if draft.room() > 0 {
            let listeners = NodeSet::of(direct.to) & links.served();
            let (bulk, mut cx) = self.bulk_on(now, radio);
            let mut offers = bulk.offers(&cx, listeners, false);
            if offers.size() == 0 {
                let scheduler = &mut self.radios[radio].scheduler;
                scheduler.trains.end(&mut scheduler.medium);
                return None;
            }
            bulk.fill(&mut cx, &mut offers, listeners, latency, &mut draft);
        }
        let (bytes, (frame, _)) = (draft.bytes, self.seal(now, radio, Some(direct.to), draft));
        tracing::trace!(radio, ?direct, ?bytes, "frame");
        Some(Transmit { radio, to: Some(direct.to), frame, bytes })
    }

    /// Takes an authentic direct frame of `bytes`.
    pub(super) fn take_direct(
        &mut self,
        (now, arrived): (Time, Time),
        radio: usize,
        envelope: Envelope,
        direct: Direct,
        items: &[Item],
        bytes: usize,
    ) {
        if direct.to != self.store.me || !self.links[radio].take_direct(envelope) {
            return;
        }
        self.counters.frames_received += 1;
        let scheduler = &mut self.radios[radio].scheduler;
        scheduler.trains.hear(arrived, &mut scheduler.medium, envelope.sender, direct, bytes);
        let (store, links) = (&mut self.store, &self.links);
        let mut cx = Context { now, store, links, radio: &links[radio], is_direct: true };
        items.iter().for_each(|item| self.bulk.receive(&mut cx, envelope.sender, item, &mut self.counters));
    }
}
