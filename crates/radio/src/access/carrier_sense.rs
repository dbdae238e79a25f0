//! Carrier sense with collisions, after the distributed coordination function of 802.11.
//!
//! - A station counts its backoff down only while it senses nothing. It senses the nodes that reach it.
//! - A listener stays with the first frame that it locks on to, and hears nothing while it sends.
//! - The addressee of a unicast frame acknowledges it without sensing, and passes on only the first copy. Those who
//!   sense the frame leave room for the acknowledgement. Random loss spares acknowledgements, collisions do not.
//!
//! All waits are in slots, and a slot is a fixed part of the frame overhead. So the default overhead gives
//! 802.11b's times, and a lone broadcaster sends as much as on the other kind of access. A frame on a link with a
//! speed of its own contends, and is acknowledged, in that link's slots.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rille_types::{NodeId, NodeSet, Time};

use super::{Arbiter, Medium, NEVER_NS};
use crate::{Frame, Speed, Transmission};

/// 802.11b has slots of 20 µs, and about 800 µs of overhead.
const SLOTS_IN_OVERHEAD: u64 = 40;
/// The contention window of a first try, and its limit as retries double it (802.11b).
const WINDOW: u64 = 32;
const MAX_DOUBLINGS: u32 = 5;
/// The overhead less DIFS (2.5 slots) and the mean backoff (15.5): the preamble and the MAC header.
const PREAMBLE_SLOTS: u64 = 22;
/// SIFS and an acknowledgement take 314 µs in 802.11b.
const ACKNOWLEDGEMENT_SLOTS: u64 = 16;
/// The range of the links' signals, as in the ns-3 rig of `bench/peers`.
const SIGNAL_SPREAD_DB: f64 = 12.0;
/// A frame that a listener has locked on to survives one that is less than this much stronger. To be locked on to
/// while another is on the air, it must itself be this much stronger. Fitted to ns-3: `journal/carrier-sense-radio.md`.
const CAPTURE_DB: f64 = 4.5;

fn slot_ns(speed: Speed) -> u64 {
    (speed.frame_overhead.as_nanos() as u64 / SLOTS_IN_OVERHEAD).max(2)
}

fn difs_ns(slot_ns: u64) -> u64 {
    slot_ns * 5 / 2
}

/// How long a packet is on the air.
fn length_ns(speed: Speed, bytes: usize) -> u64 {
    PREAMBLE_SLOTS * slot_ns(speed) + speed.bytes_ns(bytes)
}

fn frame_ns<Tag>(frame: &Frame<Tag>, medium: &Medium<Tag>) -> u64 {
    length_ns(medium.speed_of(frame), medium.settings.packet_bytes(&frame.payload))
}

pub(super) struct CarrierSense<Tag> {
    stations: Vec<Station>,
    on_air: Vec<Signal<Tag>>,
    /// By the lower node of a link, then the higher.
    signals_db: Vec<f64>,
}

#[derive(Clone, Copy, Default)]
struct Station {
    /// Until when it senses the air as busy.
    busy_until_ns: u64,
    backoff: Option<Backoff>,
    /// From the start of a try until it is known whether another follows.
    is_trying: bool,
    /// Whether the addressee has heard an earlier try of the frame at the head of the queue.
    was_heard: bool,
}

#[derive(Clone, Copy)]
struct Backoff {
    /// When the countdown begins or resumes.
    from_ns: u64,
    slots: u64,
    slot_ns: u64,
}

/// A frame or an acknowledgement on the air.
struct Signal<Tag> {
    from: NodeId,
    start_ns: u64,
    end_ns: u64,
    /// The nodes that were in its range when it began.
    reached: NodeSet,
    /// Those that locked on to it, and so miss whatever begins before its end.
    locked: NodeSet,
    /// Those of them at which nothing has destroyed it.
    intact: NodeSet,
    /// `None` once the node whose try it belongs to has lost power.
    content: Option<Content<Tag>>,
}

enum Content<Tag> {
    Data { frame: Arc<Frame<Tag>>, slot_ns: u64 },
    Acknowledgement { to: NodeId },
}

impl<Tag> Signal<Tag> {
    /// The node whose try it belongs to.
    fn owner(&self) -> NodeId {
        match self.content {
            Some(Content::Acknowledgement { to }) => to,
            _ => self.from,
        }
    }
}

impl<Tag> CarrierSense<Tag> {
    pub fn new(nodes: usize, medium: &mut Medium<Tag>) -> Self {
        Self {
            stations: vec![Station::default(); nodes],
            on_air: Vec::new(),
            signals_db: (0..nodes * nodes).map(|_| medium.rng.random_range(0.0..SIGNAL_SPREAD_DB)).collect(),
        }
    }

    /// When each station that has a frame will send it, if it senses nothing more.
    fn starts(&self) -> impl Iterator<Item = (u64, NodeId)> {
        self.stations.iter().zip(0..).filter_map(|(station, place)| {
            station.backoff.map(|backoff| (backoff.from_ns + backoff.slots * backoff.slot_ns, NodeId(place)))
        })
    }

    /// Draws a backoff for the first frame of `node`, unless it has one or is sending.
    fn contend(&mut self, now_ns: u64, node: NodeId, medium: &mut Medium<Tag>) {
        let station = &mut self.stations[node.index()];
        if let Some(head) = medium.queues.head(node)
            && station.backoff.is_none()
            && !station.is_trying
        {
            let slot_ns = slot_ns(medium.speed_of(&head.frame));
            station.backoff = Some(Backoff {
                slot_ns,
                from_ns: now_ns.max(head.ready_ns).max(station.busy_until_ns) + difs_ns(slot_ns),
                slots: medium.rng.random_range(0..WINDOW << head.retry.min(MAX_DOUBLINGS)),
            });
        }
    }

    /// Makes `nodes` hold their countdowns from `now_ns` until `until_ns`.
    fn defer(&mut self, nodes: NodeSet, now_ns: u64, until_ns: u64) {
        for node in nodes.iter() {
            let station = &mut self.stations[node.index()];
            station.busy_until_ns = station.busy_until_ns.max(until_ns);
            // One that starts in the same slot has not sensed the other yet.
            if let Some(backoff) = &mut station.backoff
                && backoff.from_ns + backoff.slots * backoff.slot_ns >= now_ns + backoff.slot_ns / 2
            {
                backoff.slots -= now_ns.saturating_sub(backoff.from_ns) / backoff.slot_ns;
                backoff.from_ns = backoff.from_ns.max(station.busy_until_ns + difs_ns(backoff.slot_ns));
            }
        }
    }

    /// Puts a signal on the air, and works out what it and the others there do to each other.
    fn emit(
        &mut self,
        from: NodeId,
        start_ns: u64,
        end_ns: u64,
        content: Content<Tag>,
        medium: &Medium<Tag>,
    ) {
        let reached = medium.links.listeners(from);
        let nodes = self.stations.len();
        let level = |a: NodeId, b: NodeId| self.signals_db[a.min(b).index() * nodes + a.max(b).index()];
        let mut locked = reached;
        for other in &mut self.on_air {
            locked.remove(other.from);
            other.locked.remove(from);
            let began_together = start_ns < other.start_ns + slot_ns(medium.settings.speed()) / 2;
            for listener in (reached & other.reached).iter() {
                let lead_db = level(from, listener) - level(other.from, listener);
                if began_together && lead_db > -CAPTURE_DB {
                    other.locked.remove(listener);
                }
                if lead_db >= CAPTURE_DB {
                    other.intact.remove(listener);
                }
                if lead_db < CAPTURE_DB || other.locked.contains(listener) {
                    locked.remove(listener);
                }
            }
            other.intact &= other.locked;
        }
        let content = Some(content);
        self.on_air.push(Signal { from, start_ns, end_ns, reached, locked, intact: locked, content });
    }

    fn start_try(&mut self, now_ns: u64, node: NodeId, medium: &Medium<Tag>) {
        let frame = medium.queues.head(node).expect("a station contends for a frame").frame.clone();
        let (end_ns, slot_ns) = (now_ns + frame_ns(&frame, medium), slot_ns(medium.speed_of(&frame)));
        let reserved_ns = if frame.to.is_some() { ACKNOWLEDGEMENT_SLOTS * slot_ns } else { 0 };
        let station = &mut self.stations[node.index()];
        (station.backoff, station.is_trying) = (None, true);
        self.defer(medium.links.listeners(node) | NodeSet::of(node), now_ns, end_ns + reserved_ns);
        self.emit(node, now_ns, end_ns, Content::Data { frame, slot_ns }, medium);
    }

    fn end_try(&mut self, now_ns: u64, node: NodeId, acknowledged: bool, medium: &mut Medium<Tag>) {
        let stays = medium.queues.end_try(node, 0, acknowledged, medium.settings.unicast_retries);
        let station = &mut self.stations[node.index()];
        station.is_trying = false;
        station.was_heard &= stays;
        self.contend(now_ns, node, medium);
    }

    fn finish(&mut self, signal: Signal<Tag>, medium: &mut Medium<Tag>) -> Option<Transmission<Tag>> {
        let Signal { from, start_ns, end_ns, intact, .. } = signal;
        let in_range = signal.reached & medium.links.listeners(from);
        let (frame, slot_ns) = match signal.content? {
            Content::Data { frame, slot_ns } => (frame, slot_ns),
            Content::Acknowledgement { to } => {
                self.end_try(end_ns, to, (in_range & intact).contains(to), medium);
                return None;
            }
        };
        let queued = medium.queues.head(from).expect("a frame is queued while it is sent");
        let (retry, journey) = (queued.retry, queued.journey.clone());
        let listeners = frame.addressed_among(in_range);
        let heard = medium.links.survivors(from, listeners, &mut medium.rng) & intact;
        let is_copy = self.stations[from.index()].was_heard;
        let mut acknowledgement_ns = 0;
        if let Some(addressee) = frame.to.filter(|&to| heard.contains(to)) {
            self.stations[from.index()].was_heard = true;
            acknowledgement_ns = ACKNOWLEDGEMENT_SLOTS * slot_ns;
            let until_ns = end_ns + acknowledgement_ns;
            self.defer(medium.links.listeners(addressee) | NodeSet::of(addressee), end_ns, until_ns);
            self.emit(addressee, end_ns, until_ns, Content::Acknowledgement { to: from }, medium);
        } else {
            self.end_try(end_ns, from, false, medium);
        }
        Some(Transmission {
            frame,
            end: Time(end_ns.div_ceil(1000)),
            airtime: Duration::from_nanos(end_ns - start_ns + acknowledgement_ns),
            overhead: Duration::from_nanos(PREAMBLE_SLOTS * slot_ns + acknowledgement_ns),
            listeners,
            collided: listeners - intact,
            heard,
            had: NodeSet::EMPTY,
            delivered: if is_copy { NodeSet::EMPTY } else { heard },
            retry,
            forwarders_drops: 0,
            journey,
        })
    }
}

impl<Tag: Send + Sync> Arbiter<Tag> for CarrierSense<Tag> {
    fn queued(&mut self, now_ns: u64, node: NodeId, medium: &mut Medium<Tag>) {
        self.contend(now_ns, node, medium);
    }

    fn abort(&mut self, node: NodeId) {
        let station = &mut self.stations[node.index()];
        *station = Station { busy_until_ns: station.busy_until_ns, ..Station::default() };
        for signal in &mut self.on_air {
            signal.reached.remove(node);
            if signal.owner() == node {
                signal.content = None;
            }
        }
    }

    fn advance(&mut self, now_ns: u64, medium: &mut Medium<Tag>) -> Option<Transmission<Tag>> {
        loop {
            let ends = self.on_air.iter().enumerate().map(|(place, signal)| (signal.end_ns, place));
            let (end_ns, place) = ends.min().unwrap_or((NEVER_NS, 0));
            match self.starts().min() {
                Some((start_ns, node)) if start_ns < end_ns && start_ns <= now_ns => {
                    self.start_try(start_ns, node, medium);
                }
                _ if end_ns <= now_ns => {
                    let signal = self.on_air.remove(place);
                    if let Some(sent) = self.finish(signal, medium) {
                        return Some(sent);
                    }
                }
                _ => return None,
            }
        }
    }

    fn earliest_end_ns(&self, medium: &Medium<Tag>) -> u64 {
        let coming = self.starts().filter_map(|(start_ns, node)| {
            Some(start_ns + frame_ns(&medium.queues.head(node)?.frame, medium))
        });
        self.on_air.iter().map(|signal| signal.end_ns).chain(coming).min().unwrap_or(NEVER_NS)
    }

    fn earliest_new_end_ns(&self, now_ns: u64, medium: &Medium<Tag>) -> u64 {
        now_ns
            + medium
                .least_ns(|speed| difs_ns(slot_ns(speed)) + length_ns(speed, medium.settings.header_bytes))
    }
}
