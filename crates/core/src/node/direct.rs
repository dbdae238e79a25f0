//! Makes and takes the frames that go to one neighbour on a broadcast radio. They carry nothing but bulk.

use std::time::Duration;

use rille_bulk::Context;
use rille_link::Links;
use rille_link::scheduler::PipeTurn;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::rate::Rate;
use rille_wire::{Direct, DirectKind, Draft, Envelope, FineClock, Item, Preamble, Schedule, TICK_MICROS};

use super::{Node, Transmit};

impl Node {
    /// The direct frame to send now, if any.
    pub(super) fn poll_direct(&mut self, now: Time, radio: usize) -> Option<Transmit> {
        let (to, draft) = loop {
            match self.radios[radio].scheduler.poll_pipes(now, &self.links[radio])? {
                PipeTurn::Bare(to, kind, bytes) => {
                    let mut draft = self.draft_direct(now, radio, to, kind);
                    if matches!(kind, DirectKind::Answer(_)) {
                        self.radios[radio].scheduler.fill_answer(now, &self.links[radio], to, &mut draft);
                    }
                    draft.pad(bytes);
                    break (to, draft);
                }
                PipeTurn::Bulk(to, origins) => {
                    if let Some(draft) = self.draft_burst(now, radio, to, origins) {
                        break (to, draft);
                    }
                }
            }
        };
        let (bytes, (frame, _)) = (draft.bytes, self.seal(now, radio, Some(to), draft));
        tracing::trace!(radio, to = to.0, ?bytes, "frame");
        Some(Transmit { radio, to: Some(to), frame, bytes })
    }

    fn draft_direct(&self, now: Time, radio: usize, to: NodeId, kind: DirectKind) -> Draft {
        let intervals = &self.links[radio].intervals;
        let preamble = Preamble { count: 0, pace: Duration::ZERO, hears: NodeSet::EMPTY, congestion: None };
        let mut draft = Draft::new(preamble, intervals.frame_bytes);
        if intervals.stamp_micros < TICK_MICROS {
            draft.allow_fine_stamp();
        }
        draft.push(&Item::Schedule(Schedule::Direct(Direct { to, clock: FineClock::of(now), kind })));
        draft
    }

    /// The next frame in the pipe to a neighbour, if what that lacks of these origins calls for one.
    fn draft_burst(&mut self, now: Time, radio: usize, to: NodeId, origins: NodeSet) -> Option<Draft> {
        let listeners = NodeSet::of(to) & self.links[radio].served();
        let granted = self.radios[radio].scheduler.pipes.granted(to);
        let (bulk, mut cx) = self.bulk_on(now, radio);
        cx.is_direct = true;
        let mut offers = bulk.offers_from(&cx, listeners, origins);
        let waiting = [granted, origins].map(|origins| bulk.waiting(&cx, &offers, origins));
        let scheduler = &mut self.radios[radio].scheduler;
        let burst = scheduler.burst(now, to, waiting)?;
        let latency = scheduler.medium.bulk_latency(now + burst.delay, Rate::MOST) + burst.delay;
        let mut draft = self.draft_direct(now, radio, to, burst.kind);
        let (bulk, mut cx) = self.bulk_on(now, radio);
        cx.is_direct = true;
        offers.keep(cx.store, burst.origins);
        bulk.fill(&mut cx, &mut offers, listeners, latency, &mut draft);
        Some(draft)
    }

    /// Tells a radio's pipes of the ways by other radios, and its links what pipes mean for bulk.
    pub(super) fn follow_pipes(&mut self, now: Time, radio: usize) {
        let (pipes, schema) = (&mut self.radios[radio].scheduler.pipes, &self.schema);
        if pipes.is_in_use(now) {
            let frame_bytes = self.links[radio].intervals.frame_bytes;
            pipes.note_other_ways(|to| {
                let is_way = |links: &&Links| {
                    let mut kinds =
                        schema.ids().filter(|kind| schema[*kind].to.is_some_and(|all| all.contains(to)));
                    links.radio != radio
                        && links.neighbours.contains(to)
                        && kinds.all(|kind| links.carries(kind))
                };
                let ways = self.links.own().filter(is_way);
                ways.map(|links| links.rate(NodeSet::of(to)).packet_time(frame_bytes)).min()
            });
        }
        self.links[radio].piping = pipes.piping(now);
    }

    /// Notes a frame of `bytes` with bulk. To the pipes of the other radios, it is bulk that needed no broadcast.
    pub(super) fn note_fed(&mut self, radio: usize, pipe: Option<NodeId>, items: &[Item], bytes: usize) {
        if items.iter().any(|item| matches!(item, Item::Mix(_))) {
            for (index, other) in self.radios.iter_mut().enumerate() {
                if index != radio || pipe.is_some() {
                    let frames = bytes as f64 / self.links[index].intervals.frame_bytes as f64;
                    other.scheduler.pipes.note_bulk(pipe.filter(|_| index == radio), frames);
                }
            }
        }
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
        scheduler.pipes.hear(arrived, &scheduler.medium, envelope.sender, direct, bytes);
        scheduler.take_pause(now, items);
        self.note_fed(radio, Some(envelope.sender), items, bytes);
        let (store, links) = (&mut self.store, &self.links);
        let mut cx = Context { now, store, links, radio: &links[radio], is_direct: true };
        items.iter().for_each(|item| self.bulk.receive(&mut cx, envelope.sender, item, &mut self.counters));
    }
}
