//! Decides how much of the channel this node's bulk frames may take.
//!
//! The radio says nothing, so the signal is how long frames wait for the channel, which every listener can measure.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use crate::tempo::{Tempo, knob};

pub struct Pacer {
    full_frame: f64,
    /// The share of the nominal channel that this node allows itself.
    share: f64,
    /// Airtime in hand, in seconds.
    credit: f64,
    /// The recent wait of frames for the channel, in seconds.
    delay: f64,
    updated: Time,
    /// Whether there was more to send than the share allowed.
    hungry: bool,
    team_size: usize,
    /// The longest wait seen since this node's last frame, if it is long enough to tell its sender.
    complaint: Option<(NodeId, Duration)>,
}

impl Pacer {
    pub fn new(tempo: &Tempo, team_size: usize, now: Time) -> Self {
        Self {
            full_frame: tempo.full_frame.as_secs_f64(),
            share: 0.5 / team_size as f64,
            credit: 0.0,
            delay: 0.0,
            updated: now,
            hungry: false,
            team_size,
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
    pub fn observe(&mut self, sender: NodeId, wait: Duration) {
        self.delay += (wait.as_secs_f64().min(1.0) - self.delay) / 8.0;
        if wait.as_secs_f64() > 4.0 * self.full_frame && self.complaint.is_none_or(|(_, worst)| wait > worst)
        {
            self.complaint = Some((sender, wait));
        }
    }

    /// Notes that a listener saw this node's own frames wait.
    pub fn complained(&mut self, wait: Duration) {
        self.delay = self.delay.max(wait.as_secs_f64().min(1.0) / 2.0);
    }

    pub fn take_complaint(&mut self, audience: NodeSet) -> Option<(NodeId, Duration)> {
        self.complaint.take_if(|(node, _)| audience.contains(*node))
    }

    pub fn advance(&mut self, now: Time, neighbours: usize) {
        let elapsed = (now - self.updated).as_secs_f64();
        self.updated = now;

        self.credit = (self.credit + elapsed * self.share).min(2.0 * self.full_frame);
        if self.hungry && neighbours > 0 {
            let price = (self.delay / self.full_frame).powi(2);
            let step = elapsed.min(0.1) * knob("GAIN", 0.1);
            self.share = (self.share + step) / (1.0 + step * price * knob("PRICE", 8.0));
            self.share = self.share.clamp(0.002, 0.7 / self.team_size as f64);
        }
    }

    /// Whether a frame that leaves anyway may carry bulk.
    pub fn may_ride(&self) -> bool {
        self.credit >= 0.0
    }

    /// When bulk is worth a frame of its own.
    pub fn ready_at(&self) -> Time {
        self.updated + Duration::from_secs_f64((self.full_frame - self.credit).max(0.0) / self.share)
    }

    pub fn spend(&mut self, airtime: Duration) {
        self.credit = (self.credit - airtime.as_secs_f64()).max(-2.0 * self.full_frame);
    }

    /// Notes whether the last look for bulk found a full frame.
    pub fn set_hungry(&mut self, hungry: bool) {
        self.hungry = hungry;
    }
}
