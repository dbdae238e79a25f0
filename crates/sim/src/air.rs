//! The radios, steered by the scenario and watched by the checker.

use std::sync::Arc;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_check::Observation;
use rille_core::{FrameBytes, Transmit};
use rille_radio::{Event, IP_UDP_HEADER_BYTES};
use rille_scenario::{Radios, Reach, Scenario, Trouble};
use rille_types::{NodeId, NodeSet, Time};

use crate::judge::Judge;
use crate::recorder::{Effect, Entry, frame_bytes};

/// A frame's radio, and what its bytes are for.
type Tag = (usize, FrameBytes);

pub type Frame = rille_radio::Frame<Tag>;
/// A frame, and who gets it.
pub type Arrival = (Arc<Frame>, NodeSet);

pub struct Air {
    pub radios: Radios<Tag>,
    pub queue_drops: u64,
    /// What the nodes are told of each radio.
    mtus: Vec<usize>,
    /// See [`Scenario::frame_damage`].
    damage: f64,
    /// Whether a machine may cut its own power, and with it a frame that is on the air.
    has_crashes: bool,
    /// The links that the checker was last told of.
    recorded: Option<Reach>,
    rng: Pcg64Mcg,
}

impl Air {
    /// Every link is down.
    pub fn new(scenario: &Scenario) -> Self {
        let mut rng = scenario.rng("air", 0);
        Self {
            radios: Radios::new(scenario, rng.random()),
            queue_drops: 0,
            mtus: scenario.team.radios().map(|radio| radio.figures.mtu).collect(),
            damage: scenario.frame_damage,
            has_crashes: scenario.has(Trouble::Crash),
            recorded: None,
            rng,
        }
    }

    /// Records the links, if they have changed.
    pub fn record_links(&mut self, now: Time, judge: &mut Judge) {
        let reach = self.radios.reach();
        if self.recorded.as_ref() != Some(reach) {
            judge.show(now, Observation::Links(reach.0.clone()));
            self.recorded = Some(reach.clone());
        }
    }

    /// Carries out what a machine did.
    pub fn apply(&mut self, Entry { at, node, effect, .. }: Entry, judge: &mut Judge) {
        match effect {
            Effect::Show(observation) => judge.queue(at, observation),
            Effect::Send(transmit) => self.send(at, node, transmit, judge),
            Effect::Trust(..) => {}
            Effect::Power(on) => self.radios.set_power(at, node, on),
        }
    }

    fn send(&mut self, now: Time, from: NodeId, transmit: Transmit, judge: &mut Judge) {
        let (radio, mtu) = (transmit.radio, self.mtus[transmit.radio]);
        let frame = Frame { from, to: transmit.to, payload: transmit.frame, tag: (radio, transmit.bytes) };
        let size = frame.payload.len() + IP_UDP_HEADER_BYTES;
        if size > mtu {
            return judge
                .show(now, Observation::Failure(from, format!("sent {size} bytes, with an MTU of {mtu}")));
        }
        if !self.radios.send(now, radio, frame) {
            self.note_drop(now, radio, judge);
        }
    }

    fn note_drop(&mut self, now: Time, radio: usize, judge: &mut Judge) {
        judge.show(now, Observation::QueueDrop(radio));
        self.queue_drops += 1;
    }

    /// The next frame that arrives now.
    pub fn poll(&mut self, now: Time, judge: &mut Judge) -> Option<Arrival> {
        let (radio, sent) = match self.radios.poll(now)? {
            (radio, Event::Sent(sent)) => (radio, sent),
            (_, Event::Straggler { to, frame }) => return Some((frame, NodeSet::of(to))),
        };
        (0..sent.forwarders_drops).for_each(|_| self.note_drop(now, radio, judge));
        tracing::trace!(
            "air {} {radio} {} {} {} {} {} {}",
            sent.end.0,
            sent.frame.from.0,
            sent.frame.to.map_or(-1, |to| i32::from(to.0)),
            sent.airtime.as_micros(),
            sent.frame.payload.len(),
            sent.frame.tag.1.bulk,
            sent.heard.len()
        );
        let frame = rille_check::Frame {
            radio,
            payload_bytes: sent.frame.payload.len() as u32,
            header_bytes: self.radios.header_bytes(radio) as u32,
            airtime: sent.airtime,
            overhead: sent.overhead,
            listeners: sent.listeners.len() as u8,
            heard: sent.heard.len() as u8,
            had: sent.had.len() as u8,
            collided: sent.collided.len() as u8,
            parts: Some(frame_bytes(sent.frame.tag.1)),
        };
        judge.show(sent.end - sent.airtime, Observation::Frame(frame));
        Some((sent.frame, sent.delivered))
    }

    /// What [`poll`](Self::poll) will give at `time`, if no machine can change that and every listener gets it intact.
    pub fn foresee(&self, time: Time) -> Option<Arrival> {
        let is_certain = self.radios.poll_at() == time && self.damage == 0.0 && !self.has_crashes;
        self.radios.foresee().filter(|_| is_certain).map(|(frame, heard)| (frame.clone(), heard))
    }

    /// Now and then, a damaged copy for one listener to get in place of `frame`.
    pub fn damage(&mut self, frame: &Frame) -> Option<Arc<Frame>> {
        if self.damage == 0.0 || frame.payload.is_empty() || !self.rng.random_bool(self.damage) {
            return None;
        }
        let mut frame = frame.clone();
        let place = self.rng.random_range(0..frame.payload.len());
        if self.rng.random() {
            frame.payload.truncate(place);
        } else {
            frame.payload[place] ^= 1 << self.rng.random_range(0..8);
        }
        Some(Arc::new(frame))
    }
}
