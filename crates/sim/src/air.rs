//! The radio channel, steered by the scenario and watched by the checker.

use std::sync::Arc;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_check::Observation;
use rille_core::{FrameBytes, Transmit};
use rille_radio::{Channel, Dropped, Event, Settings};
use rille_scenario::{Scenario, Topology, Trouble};
use rille_types::{NodeId, NodeSet, Time};

use crate::judge::Judge;
use crate::recorder::{Effect, Entry, frame_bytes};

pub type Frame = rille_radio::Frame<FrameBytes>;
/// A frame, and who gets it.
pub type Arrival = (Arc<Frame>, NodeSet);

pub struct Air {
    pub channel: Channel<FrameBytes>,
    pub queue_drops: u64,
    radio: Settings,
    /// See [`Scenario::frame_damage`].
    damage: f64,
    /// Whether a machine may cut its own power, and with it a frame that is on the air.
    has_crashes: bool,
    /// For each node, those that its frames can reach.
    reach: Vec<NodeSet>,
    reach_recorded: bool,
    real_mtu: usize,
    block_broadcast: bool,
    rng: Pcg64Mcg,
}

impl Air {
    /// Every link is down.
    pub fn new(scenario: &Scenario) -> Self {
        let (radio, damage) = (scenario.radio, scenario.frame_damage);
        let mut rng = scenario.rng("air", 0);
        let mut channel = Channel::new(scenario.nodes.len(), radio, rng.random());
        scenario.node_ids().for_each(|node| channel.set_reach(Time::ZERO, node, NodeSet::EMPTY));
        let reach = vec![NodeSet::EMPTY; scenario.nodes.len()];
        Self {
            channel,
            queue_drops: 0,
            radio,
            damage,
            has_crashes: scenario.has(Trouble::Crash),
            reach,
            reach_recorded: false,
            real_mtu: radio.mtu,
            block_broadcast: false,
            rng,
        }
    }

    pub fn set_link(&mut self, now: Time, from: NodeId, to: NodeId, loss: Option<f64>) {
        let reach = &mut self.reach[from.index()];
        reach.remove(to);
        if let Some(loss) = loss {
            reach.insert(to);
            self.channel.set_loss(now, from, to, loss);
        }
        self.channel.set_reach(now, from, *reach);
        self.reach_recorded = false;
    }

    /// Records the links, if they have changed.
    pub fn record_links(&mut self, now: Time, judge: &mut Judge) {
        if !std::mem::replace(&mut self.reach_recorded, true) {
            judge.show(now, Observation::Links(self.reach.clone()));
        }
    }

    /// Makes the radio drop what this entry says it drops. `None` lifts that.
    pub fn set_blocks(&mut self, topology: Option<&Topology>) {
        self.real_mtu = topology.and_then(|entry| entry.mtu).unwrap_or(self.radio.mtu);
        self.block_broadcast = topology.is_some_and(|entry| entry.block_broadcast);
    }

    /// Carries out what a machine did.
    pub fn apply(&mut self, Entry { at, node, effect, .. }: Entry, judge: &mut Judge) {
        match effect {
            Effect::Show(observation) => judge.queue(at, observation),
            Effect::Send(transmit) => self.send(at, node, transmit, judge),
            Effect::Trust(..) => {}
            Effect::Power(on) => self.channel.set_power(at, node, on),
        }
    }

    fn send(&mut self, now: Time, from: NodeId, transmit: Transmit, judge: &mut Judge) {
        let frame = Frame { from, to: transmit.to, payload: transmit.frame, tag: transmit.bytes };
        let size = frame.ip_bytes();
        if size > self.radio.mtu {
            let what = format!("sent {size} bytes, with an MTU of {}", self.radio.mtu);
            return judge.show(now, Observation::Failure(from, what));
        }
        if size > self.real_mtu || (self.block_broadcast && frame.to.is_none()) {
            return;
        }
        if self.channel.send(now, frame) == Err(Dropped::QueueFull) {
            judge.show(now, Observation::QueueDrop);
            self.queue_drops += 1;
        }
    }

    /// The next frame that arrives now.
    pub fn poll(&mut self, now: Time, judge: &mut Judge) -> Option<Arrival> {
        let sent = match self.channel.poll(now)? {
            Event::Sent(sent) => sent,
            Event::Straggler { to, frame } => return Some((frame, NodeSet::of(to))),
        };
        let frame = rille_check::Frame {
            ip_bytes: sent.frame.ip_bytes() as u32,
            airtime: sent.airtime,
            overhead: sent.overhead,
            listeners: sent.listeners.len() as u8,
            heard: sent.heard.len() as u8,
            collided: sent.collided.len() as u8,
            parts: Some(frame_bytes(sent.frame.tag)),
        };
        judge.show(sent.end - sent.airtime, Observation::Frame(frame));
        Some((sent.frame, sent.delivered))
    }

    /// What [`poll`](Self::poll) will give at `time`, if no machine can change that and every listener gets it intact.
    pub fn foresee(&self, time: Time) -> Option<Arrival> {
        let is_certain = self.channel.poll_at() == time && self.damage == 0.0 && !self.has_crashes;
        self.channel.foresee().filter(|_| is_certain).map(|(frame, heard)| (frame.clone(), heard))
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
