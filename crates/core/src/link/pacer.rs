//! Decides when this node's bulk frames leave.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Team, Time};

use super::turns::Turns;
use crate::bucket::Bucket;
use crate::tempo::{Tempo, knob};
use crate::wire::Bid;

/// The unit of delay is a full frame, but no less than this, which is above the jitter of a busy computer.
const LEAST_UNIT: f64 = 0.006;

/// A node waits for its turn no longer than it takes every node to send this many full frames.
const MOST_ROUNDS: f64 = 12.0;

const SLACK_STEPS: f64 = 24.0;
const SLACK_BASE: f64 = 0.1;

pub struct Pacer {
    /// The airtime of a full frame, and the unit of delay, in seconds.
    full_frame: f64,
    unit: f64,
    broadcast: bool,
    team_size: f64,
    turns: Turns,
    /// When the frames known here will have left the air, and the unheard ones have had their share. In seconds.
    free_at: f64,
    slack: f64,
    stretch: f64,
    blind: f64,
    slow: f64,
    partial: f64,
    last_turn: Time,
    /// Since when it has not been this node's turn.
    waiting_since: Time,
    trust: f64,
    /// The recent wait of frames for the channel, in seconds.
    delay: f64,
    /// No bulk leaves before this.
    halted_until: Time,
    trickle: Bucket,
    /// Whether there is more to send than one frame takes.
    hungry: bool,
    steered: Time,
    /// The longest wait seen since this node's last frame, if it is long enough to tell its sender.
    complaint: Option<(NodeId, Duration)>,
}

fn seconds(time: Time) -> f64 {
    time.0 as f64 / 1e6
}

impl Pacer {
    pub fn new(tempo: &Tempo, team: &Team, me: NodeId, now: Time) -> Self {
        let (full_frame, team_size) = (tempo.full_frame.as_secs_f64(), team.nodes.len() as f64);
        Self {
            full_frame,
            unit: full_frame.max(LEAST_UNIT),
            broadcast: team.radio.broadcast,
            team_size,
            turns: Turns::new(me),
            free_at: seconds(now),
            slack: if team.radio.broadcast { knob("S0", 0.5) } else { 3.0 },
            stretch: team_size,
            blind: 0.0,
            slow: full_frame,
            partial: 0.0,
            last_turn: now,
            waiting_since: now,
            trust: 1.0,
            delay: 0.0,
            halted_until: now,
            trickle: Bucket::new(knob("TRICKLE", 0.2) / team_size, 0.004, now),
            hungry: false,
            steered: now,
            complaint: None,
        }
    }

    /// The share of the nominal channel that this node's bulk may take.
    pub fn share(&self) -> f64 {
        1.0 / (self.stretch * self.turns.round)
    }

    pub fn is_hungry(&self) -> bool {
        self.hungry
    }

    pub fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.delay)
    }

    fn slot(&self) -> f64 {
        self.full_frame * self.stretch
    }

    /// Notes a frame of `sender` that has just ended, and how long it waited for the channel.
    pub fn observe(
        &mut self,
        now: Time,
        sender: NodeId,
        airtime: Duration,
        wait: Duration,
        bid: Option<Bid>,
    ) {
        self.blind = (wait.as_secs_f64() * knob("BW", 1.5)).min(self.blind);
        self.delay += (wait.as_secs_f64().min(1.0) - self.delay) / knob("EW", 6.0);
        if wait.as_secs_f64() > knob("COMPL", 5.0) * self.unit
            && self.complaint.is_none_or(|(_, worst)| wait > worst)
        {
            self.complaint = Some((sender, wait));
        }
        self.halt(now, wait.as_secs_f64() - knob("GATE", 6.0) * self.unit);
        if let Some(bid) = bid {
            let theirs = SLACK_BASE * (f64::from(bid.slack) / SLACK_STEPS).exp2();
            let mine = self.slack + SLACK_BASE;
            self.trust *= 0.8;
            self.slack = mine * (theirs / mine).powf(knob("CONS", 0.05).max(self.trust)) - SLACK_BASE;
        }
        if self.broadcast {
            let airtime = airtime.as_secs_f64();
            let gap = seconds(now) - airtime - self.free_at;
            self.turns.hear(sender, bid, (gap / self.slot() + knob("ROUND", 0.5)) as u32);
            let start =
                seconds(now) - airtime - wait.as_secs_f64() * knob("OPEN", 0.0) * (1.0 - 1.0 / self.stretch);
            self.occupy(now, start, airtime * if bid.is_none() { 1.1 } else { 1.0 });
            self.free_at += (wait.as_secs_f64() - knob("W0", 2.0) * self.unit).max(0.0) * knob("WK", 0.0);
        }
    }

    fn occupy(&mut self, now: Time, start: f64, airtime: f64) {
        let limit = seconds(now.max(self.halted_until)) + knob("DEBT", 3.0) * self.slot().max(self.unit);
        self.free_at = (self.free_at.max(start) + airtime * self.stretch).min(limit);
    }

    /// Notes that a listener saw the frames of `node` wait.
    pub fn complained(&mut self, now: Time, node: NodeId, is_me: bool, wait: Duration) {
        self.complaint.take_if(|(other, _)| *other == node);
        if is_me {
            self.delay = self.delay.max(wait.as_secs_f64().min(1.0) / 2.0);
            self.halt(now, knob("OWNK", 1.0) * (wait.as_secs_f64() - knob("OWN", 4.0) * self.unit));
        } else {
            self.halt(now, knob("OVH", 1.0) * (wait.as_secs_f64() - knob("OVH0", 8.0) * self.unit));
        }
    }

    fn halt(&mut self, now: Time, excess: f64) {
        if excess > 0.0 {
            self.halted_until =
                self.halted_until.max(now + Duration::from_secs_f64((excess * knob("HALT", 0.5)).min(0.5)));
            self.free_at = self.free_at.max(seconds(self.halted_until));
        }
    }

    pub fn complaint_is_pressing(&self, audience: NodeSet) -> bool {
        self.complaint.is_some_and(|(node, wait)| {
            audience.contains(node) && wait.as_secs_f64() > knob("PRESS", 100.0) * self.unit
        })
    }

    pub fn take_complaint(&mut self, audience: NodeSet) -> Option<(NodeId, Duration)> {
        self.complaint.take_if(|(node, _)| audience.contains(*node))
    }

    pub fn bid(&self) -> Option<Bid> {
        let (worth, ticket) = self.turns.place();
        let slack = ((self.slack / SLACK_BASE + 1.0).log2() * SLACK_STEPS).round() as u8;
        self.hungry.then_some(Bid { worth, ticket, slack })
    }

    /// Notes what a byte of the last frame was worth.
    pub fn note_value(&mut self, value: f32) {
        self.turns.note_value(value);
    }

    pub fn advance(&mut self, now: Time, links: &super::Links) {
        let neighbours = links.neighbours;
        self.turns.keep(neighbours);
        if neighbours.is_empty() || self.fair_turn_at() <= seconds(now) {
            self.waiting_since = now;
        }
        if neighbours.is_empty() {
            // When the links return, everybody has something to say at once.
            self.halt(now, knob("UP", 4.0) * self.unit);
            self.steered = now;
        } else if now - self.steered >= Duration::from_secs_f64(self.unit) {
            self.steer((now - self.steered).as_secs_f64().min(0.1), neighbours, links.has_hidden());
            self.steered = now;
        }
    }

    fn steer(&mut self, elapsed: f64, neighbours: NodeSet, has_hidden: bool) {
        let load = self.delay / (self.unit * (knob("TARGET", 2.4) - knob("TH", 0.9) * self.partial));
        if self.hungry || !self.turns.rivals().is_empty() || load > 1.0 {
            let pull = (1.0 + self.slack).powf(-knob("PULL", 0.2));
            let change = (elapsed * knob("GAIN", 0.5) * ((load * pull).min(4.0) - 1.0)).exp();
            let base = knob("BASE", 0.3);
            self.slack = ((self.slack + base) * change - base).clamp(0.0, 30.0);
        }
        let heard = if self.broadcast { neighbours.len() as f64 } else { 0.0 };
        let unheard =
            (self.team_size - 1.0 - heard) / self.turns.strength.powf(knob("CR", 1.0)) * knob("UNH", 1.0);
        let damping = 1.0 + knob("P", 0.2) * (load - 1.0) + knob("P2", 0.0) * (load - 1.0).max(0.0);
        self.stretch = ((1.0 + self.slack * (1.0 + unheard)) * damping).max(1.0);
        self.slow += (self.delay - self.slow) * elapsed / 4.0;
        self.partial +=
            (f64::from(u8::from(has_hidden)) - self.partial) * elapsed / if has_hidden { 2.0 } else { 5.0 };
    }

    /// Whether a frame that leaves anyway may carry bulk.
    pub fn may_ride(&self, now: Time) -> bool {
        let round = self.slot() * self.turns.round;
        now >= self.halted_until && self.turn_at() <= seconds(now) + knob("RIDE", 0.2) * round
    }

    /// From when a frame may carry a little for claims and summaries, which cannot wait for a turn.
    pub fn trickle_at(&self) -> Time {
        self.halted_until.max(self.trickle.solvent_at())
    }

    pub fn spend_trickle(&mut self, now: Time, airtime: Duration) {
        self.trickle.spend(now, airtime.as_secs_f64());
    }

    /// Beacons alone can keep the channel busy enough to put a fair turn off for ever, so there is a limit.
    fn turn_at(&self) -> f64 {
        self.fair_turn_at().min(seconds(self.waiting_since) + MOST_ROUNDS * self.team_size * self.unit)
    }

    fn fair_turn_at(&self) -> f64 {
        let at = self.free_at + f64::from(self.turns.ahead) * self.slot() - knob("LEAD", 0.3) * self.unit;
        let calm = (knob("CALM", 1.0) * self.unit / self.slow.max(self.delay).max(1e-5)).max(1.0);
        if self.broadcast && self.blind > knob("BLIND", 1.5) * self.unit * calm.powi(3) {
            at.max(seconds(self.last_turn) + knob("BT", 8.0) * self.unit)
        } else {
            at
        }
    }

    /// When bulk is worth a frame of its own.
    pub fn ready_at(&self) -> Time {
        Time((self.turn_at() * 1e6) as u64).max(self.halted_until)
    }

    /// Notes a frame of this node's, before its preamble is written.
    pub fn take_turn(&mut self, now: Time) {
        self.free_at = self.free_at.max(seconds(now) - f64::from(self.turns.ahead) * self.slot());
        self.turns.take_turn();
    }

    pub fn sent(&mut self, now: Time, airtime: Duration, is_turn: bool) {
        if is_turn {
            self.blind += airtime.as_secs_f64();
            (self.last_turn, self.waiting_since) = (now, now);
            self.occupy(now, 0.0, airtime.as_secs_f64());
        } else if self.broadcast {
            let start = seconds(now) - f64::from(self.turns.ahead) * self.slot();
            self.occupy(now, start, airtime.as_secs_f64());
        }
    }

    /// Notes whether the last look for bulk found a full frame.
    pub fn set_hungry(&mut self, hungry: bool) {
        self.hungry = hungry;
    }
}
