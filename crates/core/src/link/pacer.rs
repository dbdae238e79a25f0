//! Decides how much of the channel this node's bulk frames may take.
//!
//! The radio says nothing, so the signal is how long frames wait for the channel, which every listener can measure.
//! Each node's share grows steadily and shrinks with the square of that wait, so the shares settle where the channel
//! is nearly always busy and its queue is short, whatever the real rate is and whoever else uses it. A long wait
//! stops bulk at once.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use crate::bucket::Bucket;
use crate::tempo::{Tempo, knob};

/// The unit of delay is a full frame, but no less than this, which is above the jitter of a busy computer.
const LEAST_UNIT: f64 = 0.006;

const BID_STEPS: f64 = 12.0;

pub struct Pacer {
    /// The airtime of a full frame, and the unit of delay, in seconds.
    full_frame: f64,
    unit: f64,
    /// The share of the nominal channel that this node allows itself.
    share: f64,
    /// Airtime in hand, in seconds.
    credit: f64,
    /// The recent wait of frames for the channel, in seconds.
    delay: f64,
    /// No bulk leaves before this.
    halted_until: Time,
    trickle: Bucket,
    updated: Time,
    /// Whether there was more to send than the share allowed.
    hungry: bool,
    team_size: f64,
    /// The share of a node whose offer is average, when the queue is as long as it should be.
    level: f64,
    steered: Time,
    /// The binary logarithm of what this node's bulk has lately been worth.
    value: f64,
    bids: [u8; 32],
    /// The longest wait seen since this node's last frame, if it is long enough to tell its sender.
    complaint: Option<(NodeId, Duration)>,
}

impl Pacer {
    pub fn new(tempo: &Tempo, team_size: usize, now: Time) -> Self {
        let full_frame = tempo.full_frame.as_secs_f64();
        Self {
            full_frame,
            unit: full_frame.max(LEAST_UNIT),
            share: 0.5 / team_size as f64,
            credit: 0.0,
            delay: 0.0,
            halted_until: now,
            trickle: Bucket::new(0.2 / team_size as f64, 0.004, now),
            updated: now,
            hungry: false,
            team_size: team_size as f64,
            level: 0.8 / team_size as f64,
            steered: now,
            value: 2.0,
            bids: [0; 32],
            complaint: None,
        }
    }

    pub fn share(&self) -> f64 {
        self.share
    }

    pub fn is_hungry(&self) -> bool {
        self.hungry
    }

    pub fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.delay)
    }

    /// Notes that a frame of `sender` waited for the channel.
    pub fn observe(&mut self, now: Time, sender: NodeId, wait: Duration, bid: u8) {
        self.bids[sender.index()] = bid;
        self.delay += (wait.as_secs_f64().min(1.0) - self.delay) / knob("EW", 6.0);
        if wait.as_secs_f64() > knob("COMPL", 5.0) * self.unit
            && self.complaint.is_none_or(|(_, worst)| wait > worst)
        {
            self.complaint = Some((sender, wait));
        }
        self.halt(now, wait.as_secs_f64() - knob("GATE", 6.0) * self.unit);
    }

    /// Notes that a listener saw this node's own frames wait.
    pub fn complained(&mut self, now: Time, wait: Duration) {
        self.delay = self.delay.max(wait.as_secs_f64().min(1.0) / 2.0);
        self.halt(now, wait.as_secs_f64() - knob("GATE", 6.0) * self.unit);
    }

    fn halt(&mut self, now: Time, excess: f64) {
        if excess > 0.0 {
            self.halted_until =
                self.halted_until.max(now + Duration::from_secs_f64((excess * knob("HALT", 0.5)).min(0.5)));
        }
    }

    pub fn take_complaint(&mut self, audience: NodeSet) -> Option<(NodeId, Duration)> {
        self.complaint.take_if(|(node, _)| audience.contains(*node))
    }

    pub fn bid(&self) -> u8 {
        if self.hungry { (self.value * BID_STEPS + 128.0).clamp(1.0, 255.0) as u8 } else { 0 }
    }

    /// Notes what a byte of the last frame was worth.
    pub fn note_value(&mut self, value: f64) {
        self.value += (value.max(0.01).log2() - self.value) * knob("VEW", 0.3);
    }

    pub fn advance(&mut self, now: Time, neighbours: NodeSet) {
        let earning = (now - self.updated.max(self.halted_until)).as_secs_f64();
        self.updated = now;
        self.credit = (self.credit + earning * self.share).min(self.full_frame * knob("CCAP", 1.0) + 0.002);
        if neighbours.is_empty() {
            // When the links return, everybody has something to say at once.
            self.credit = self.credit.min(-0.5 * self.full_frame);
            self.steered = now;
        } else if now - self.steered >= Duration::from_secs_f64(self.unit) {
            self.steer((now - self.steered).as_secs_f64().min(0.1), neighbours);
            self.steered = now;
        }
    }

    fn steer(&mut self, elapsed: f64, neighbours: NodeSet) {
        let load = self.delay / (self.unit * knob("TARGET", 1.5));
        let weight = |value: f64| ((value - self.value) * knob("GAMMA", 3.0)).clamp(-8.0, 8.0).exp2();
        let bids = neighbours.iter().map(|node| self.bids[node.index()]).filter(|bid| *bid > 0);
        let (count, rivals) = bids.fold((1.0, 1.0), |(count, sum), bid| {
            (count + 1.0, sum + weight((f64::from(bid) - 128.0) / BID_STEPS))
        });
        let portion = (count / rivals).max(knob("WMIN", 0.1));
        if self.hungry {
            let step = elapsed * knob("GAIN", 0.3);
            let pull = (self.level * self.team_size).powf(knob("PULL", 0.5));
            self.level = (self.level * (step * (1.0 - (load * pull).min(4.0))).exp())
                .clamp(0.02 / self.team_size, 1.0);
        }
        let damping = (1.0 + knob("P", 0.2) * (1.0 - load)).max(0.2);
        self.share = (self.level * portion * damping).min(1.0);
    }

    /// Whether a frame that leaves anyway may carry bulk.
    pub fn may_ride(&self) -> bool {
        self.credit >= 0.0 && self.updated >= self.halted_until
    }

    /// From when a frame may carry a little for claims and summaries, which cannot wait for a turn.
    pub fn trickle_at(&self) -> Time {
        self.halted_until.max(self.trickle.solvent_at())
    }

    pub fn spend_trickle(&mut self, airtime: Duration) {
        self.trickle.spend(self.updated, airtime.as_secs_f64());
    }

    /// When bulk is worth a frame of its own.
    pub fn ready_at(&self) -> Time {
        self.updated.max(self.halted_until)
            + Duration::from_secs_f64((self.full_frame - self.credit).max(0.0) / self.share)
    }

    pub fn spend(&mut self, airtime: Duration) {
        self.credit = (self.credit - airtime.as_secs_f64()).max(-1.5 * self.full_frame);
    }

    /// Notes whether the last look for bulk found a full frame.
    pub fn set_hungry(&mut self, hungry: bool) {
        self.hungry = hungry;
    }
}
