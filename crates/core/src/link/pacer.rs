//! Decides when this node's bulk may leave.
//!
//! It keeps an estimate of when the channel will be free, which each frame that is heard sets right. The node's turn
//! comes one full frame later for each turn before its own, so the next frame reaches the radio just before the
//! channel frees, and a lost frame delays nobody.
//!
//! Times here are in seconds, and a *unit* is about one full frame.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Team, Time};

use super::Links;
use super::congestion::{Congestion, Surroundings};
use super::rumours::Rumours;
use super::turns::Turns;
use crate::bucket::Bucket;
use crate::tempo::Tempo;
use crate::wire::{Bid, Rumour};

/// A turn's frame goes to the radio this many units before the channel should be free.
const LEAD: f64 = 0.3;
/// A frame that leaves anyway takes the node's turn if that is less than this share of a round away.
const EARLY: f64 = 0.08;
/// The channel is never taken to be booked for more than this many turns.
const MOST_BOOKED: f64 = 3.0;
/// A node waits for its turn no longer than it takes every node to send this many full frames.
const MOST_ROUNDS: f64 = 12.0;
/// Frames outside the turns count for a little more, to make up for those of them that are lost.
const LOSS_ALLOWANCE: f64 = 1.1;

/// A node stops when this many units of its bulk may still be in its radio, and then sends once in so many units.
const WINDOW: f64 = 1.5;
const WINDOW_PROBE: f64 = 8.0;
/// The window shrinks to this share as more of the bids are made out of hearing.
const LEAST_WINDOW: f64 = 0.2;
/// The window of a node that has the channel to itself is this much wider, since it hears few frames.
const WINDOW_ALONE: f64 = 2.0;
/// A frame that has just come through shows that no more than this multiple of its wait can still be queued here.
const WINDOW_DOUBT: f64 = 1.5;

/// After a time alone, the least gap between its turns falls from a frame for each teammate over this many units.
const RAMP_UNITS: f64 = 40.0;

/// A sender is told of a wait of more than this many units.
const COMPLAIN_AT: f64 = 5.0;
/// Bulk stops for half of what a wait exceeds these by: one of this node's, one that it saw, one that it heard of.
const HALT_AT_OWN: f64 = 4.0;
const HALT_AT_SEEN: f64 = 6.0;
const HALT_AT_OVERHEARD: f64 = 8.0;
const LONGEST_HALT: f64 = 0.5;

/// The share of the air that the whole team may use for claims and summaries out of turn, and one node's burst.
const TRICKLE_SHARE: f64 = 0.2;
const TRICKLE_BURST: f64 = 0.004;

/// Each copy of a record is allowed this many more frames, times the risk that a try fails.
const RISK_COPIES: f64 = 8.0;

pub struct Pacer {
    full_frame: f64,
    broadcast: bool,
    /// How long bulk waits when links return, because everybody has greetings and warnings to send at once.
    welcome: f64,
    turns: Turns,
    teammates: NodeSet,
    rumours: Rumours,
    congestion: Congestion,
    /// The waits of the last few frames that were heard.
    last_waits: [f64; 4],
    /// When the frames known here will have left the air, and the unheard ones have had their share.
    free_at: f64,
    /// The airtime of this node's bulk that may still be in its radio.
    unconfirmed: f64,
    last_turn: f64,
    /// Since when it has not been this node's turn.
    waiting_since: f64,
    halted_until: f64,
    steered: f64,
    is_alone: bool,
    /// The share of all known bids that is made in hearing.
    near: f64,
    alone_until: f64,
    /// Whether there is enough to send to ask for turns.
    hungry: bool,
    trickle: Bucket,
    /// The longest wait seen since this node's last frame, if it is long enough to tell its sender.
    complaint: Option<(NodeId, Duration)>,
}

fn seconds(time: Time) -> f64 {
    time.0 as f64 / 1e6
}

fn time(seconds: f64) -> Time {
    Time((seconds * 1e6).ceil() as u64)
}

impl Pacer {
    pub fn new(tempo: &Tempo, team: &Team, me: NodeId, now: Time) -> Self {
        let start = seconds(now);
        Self {
            full_frame: tempo.full_frame.as_secs_f64(),
            broadcast: team.radio.broadcast,
            welcome: tempo.greeting_gap.as_secs_f64(),
            turns: Turns::new(me),
            teammates: team.everyone() - NodeSet::of(me),
            rumours: Rumours::new(tempo.brisk_beacon),
            congestion: Congestion::new(tempo, team.radio.broadcast),
            last_waits: [0.0; 4],
            free_at: start,
            unconfirmed: 0.0,
            last_turn: start,
            waiting_since: start,
            halted_until: start,
            steered: start,
            is_alone: true,
            near: 1.0,
            alone_until: start,
            hungry: false,
            trickle: Bucket::new(TRICKLE_SHARE / team.nodes.len() as f64, TRICKLE_BURST, now),
            complaint: None,
        }
    }

    /// The share of the nominal channel that this node's bulk may take.
    pub fn share(&self) -> f64 {
        (1.0 / (self.congestion.stretch * self.turns.round())).min(1.0)
    }

    /// The recent wait of frames for the channel. One stray frame cannot make it long.
    pub fn delay(&self) -> Duration {
        let mut waits = self.last_waits;
        waits.sort_unstable_by(|a, b| b.total_cmp(a));
        Duration::from_secs_f64(self.congestion.wait.min(waits[1] * 2.0 + self.units(2.0)))
    }

    /// What a frame really takes, on a radio whose overhead is less than was guessed for its `airtime`.
    pub fn real_airtime(&self, airtime: Duration) -> Duration {
        airtime.saturating_sub(Duration::from_secs_f64(self.full_frame * self.congestion.overestimate()))
    }

    pub fn is_hungry(&self) -> bool {
        self.hungry
    }

    /// Whether this node or a neighbour wants turns.
    pub fn has_demand(&self) -> bool {
        self.hungry || self.turns.has_rivals()
    }

    pub fn set_hungry(&mut self, hungry: bool) {
        self.hungry = hungry;
    }

    /// A node that wants no turns still passes on rumours, or those around it would each take the whole channel.
    pub fn bid(&mut self, now: Time, links: &Links) -> Option<Bid> {
        let unheard = if self.broadcast { self.teammates & links.layout.unheard } else { NodeSet::EMPTY };
        let rumour = self.rumours.tell(now, unheard);
        let bid = Bid { worth: self.worth(), ..self.turns.bid(self.congestion.slack_for_bid(), rumour) };
        (self.hungry || rumour.is_some()).then_some(bid)
    }

    /// What this node bids now, which is nothing if it wants no turns.
    pub fn worth(&self) -> u8 {
        if self.hungry { self.turns.worth() } else { 0 }
    }

    /// Notes what a byte of the last frame was worth.
    pub fn note_value(&mut self, value: f32) {
        self.turns.note_value(value);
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
        self.rumours.hear(now, Rumour { node: sender, worth: bid.map_or(0, |bid| bid.worth), age: 0 });
        if let Some(rumour) = bid.and_then(|bid| bid.rumour) {
            self.rumours.hear(now, rumour);
        }
        let (now, airtime, waited) = (seconds(now), airtime.as_secs_f64(), wait.as_secs_f64());
        self.congestion.note_wait(waited);
        self.last_waits.rotate_right(1);
        self.last_waits[0] = waited;
        self.congestion.slowdown.note(now, airtime, waited);
        self.unconfirmed = self.unconfirmed.min(waited * WINDOW_DOUBT);
        if waited > self.units(COMPLAIN_AT) && self.complaint.is_none_or(|(_, worst)| wait > worst) {
            self.complaint = Some((sender, wait));
        }
        self.halt(now, (waited - self.units(HALT_AT_SEEN)) / 2.0);
        if let Some(bid) = bid {
            self.congestion.hear_slack(bid.slack);
        }
        // Without broadcast a node hears too few frames to follow turns, and just paces its own.
        if self.broadcast {
            let start = now - airtime;
            self.turns.hear(
                sender,
                bid.filter(|bid| bid.worth > 0),
                ((start - self.free_at) / self.slot()).round() as u32,
            );
            self.book(now, start, if bid.is_some() { airtime } else { airtime * LOSS_ALLOWANCE });
        }
    }

    /// Notes how long a frame of this node's waited for the channel, as its addressee saw it.
    pub fn note_receipt(&mut self, wait: Duration) {
        self.congestion.note_wait(wait.as_secs_f64());
    }

    /// Notes the airtime of a time-sensitive part that was heard.
    pub fn note_urgent(&mut self, airtime: Duration) {
        self.congestion.note_urgent(airtime.as_secs_f64());
    }

    /// Notes that a listener saw a frame of `node` wait.
    pub fn complained(&mut self, now: Time, node: NodeId, is_me: bool, wait: Duration) {
        self.complaint.take_if(|(other, _)| *other == node);
        let wait = wait.as_secs_f64();
        if is_me {
            self.congestion.note_own_wait(wait);
        }
        let limit = self.units(if is_me { HALT_AT_OWN } else { HALT_AT_OVERHEARD });
        self.halt(seconds(now), (wait - limit) / 2.0);
    }

    /// Stops bulk for a while.
    pub fn make_way(&mut self, now: Time, time: Duration) {
        self.halt(seconds(now), time.as_secs_f64());
    }

    pub fn take_complaint(&mut self, audience: NodeSet) -> Option<(NodeId, Duration)> {
        self.complaint.take_if(|(node, _)| audience.contains(*node))
    }

    /// Follows the links and the time.
    pub fn advance(&mut self, now: Time, links: &Links) {
        let (at, was_alone) = (seconds(now), self.is_alone);
        self.turns.keep(links.neighbours, links.usual(now));
        self.is_alone = links.neighbours.is_empty();
        if was_alone {
            self.halt(at, self.welcome);
            (self.steered, self.alone_until) = (at, at);
        }
        let is_waiting = self.fair_turn_at() > at;
        if was_alone || !is_waiting {
            self.waiting_since = at;
        }
        if at - self.steered >= self.units(1.0) {
            let (distant, unknown) = self.unheard(now, links);
            self.near = self.turns.crowd() / (self.turns.crowd() + distant);
            let around = Surroundings {
                has_demand: self.hungry || is_waiting || self.turns.has_rivals(),
                known: 1.0 - unknown / (self.teammates.len() + 1) as f64,
                copies: self.copies(links),
                has_hidden: links.layout.has_hidden,
                distant: distant / self.turns.crowd(),
                unknown: unknown / (self.turns.crowd() + distant),
            };
            // Nothing has been learnt in a long silence.
            self.congestion.steer((at - self.steered).min(0.1), &around);
            self.steered = at;
        }
    }

    /// Of the teammates that are not heard here: the turns that their bids earn for each turn of the best node
    /// here, and how many have no known bid.
    fn unheard(&self, now: Time, links: &Links) -> (f64, f64) {
        if !self.broadcast {
            return (0.0, self.teammates.len() as f64);
        }
        let unheard = self.teammates - links.neighbours;
        let shares = self.rumours.bids(now, unheard).map(|worth| self.turns.share_of(worth));
        shares.fold((0.0, unheard.len() as f64), |(distant, unknown), share| (distant + share, unknown - 1.0))
    }

    /// Without broadcast, the frames that a time-sensitive record may take to reach everybody.
    fn copies(&self, links: &Links) -> f64 {
        let listeners = if links.schema.has_urgent() { self.teammates.len() } else { 0 };
        listeners as f64 * (1.0 + RISK_COPIES * links.losses.radio_risk())
    }

    /// When bulk is worth a frame of its own.
    pub fn ready_at(&self) -> Time {
        time(self.turn_at().max(self.halted_until))
    }

    /// Whether a frame that leaves anyway may carry bulk.
    pub fn may_ride(&self, now: Time) -> bool {
        let (now, early) = (seconds(now), EARLY * self.slot() * self.turns.round());
        now >= self.halted_until && self.turn_at() <= now + early
    }

    /// From when a frame may carry a little for claims and summaries, which cannot wait for a turn.
    pub fn trickle_at(&self) -> Time {
        time(self.halted_until).max(self.trickle.solvent_at())
    }

    pub fn spend_trickle(&mut self, now: Time, airtime: Duration) {
        self.trickle.spend(now, airtime.as_secs_f64());
    }

    /// Notes that a frame is about to leave. If it takes a turn, its bid must be for the next.
    pub fn begin_frame(&mut self, now: Time, takes_turn: bool) {
        // The turns before this node's may be on the air, unheard as yet. They are booked when they are heard.
        self.free_at = self.free_at.max(seconds(now) - self.turns.ahead() * self.slot());
        if takes_turn {
            self.turns.take_turn();
        }
    }

    /// Notes that the frame has gone to the radio.
    pub fn end_frame(&mut self, now: Time, airtime: Duration, took_turn: bool) {
        let (now, airtime) = (seconds(now), airtime.as_secs_f64());
        if took_turn {
            self.unconfirmed += airtime;
            (self.last_turn, self.waiting_since) = (now, now);
        }
        if took_turn || self.broadcast {
            self.book(now, self.free_at, airtime);
        }
    }

    fn units(&self, count: f64) -> f64 {
        count * self.congestion.unit
    }

    /// The time that one turn takes.
    fn slot(&self) -> f64 {
        self.full_frame * self.congestion.stretch
    }

    fn book(&mut self, now: f64, start: f64, airtime: f64) {
        let limit = now.max(self.halted_until) + MOST_BOOKED * self.slot().max(self.units(1.0));
        self.free_at = (self.free_at.max(start) + airtime * self.congestion.stretch).min(limit);
    }

    fn halt(&mut self, now: f64, time: f64) {
        if time > 0.0 {
            self.halted_until = self.halted_until.max(now + time.min(LONGEST_HALT));
            // Turns then resume one after another, and not all at once.
            self.free_at = self.free_at.max(self.halted_until);
        }
    }

    /// Beacons alone can keep the channel busy enough to put a fair turn off for ever, so there is a limit.
    fn turn_at(&self) -> f64 {
        self.fair_turn_at()
            .min(self.waiting_since + self.units(MOST_ROUNDS * (self.teammates.len() + 1) as f64))
    }

    fn fair_turn_at(&self) -> f64 {
        let in_order = self.free_at + self.turns.ahead() * self.slot() - self.units(LEAD);
        let in_order = in_order.max(self.last_turn + self.turns.least_gap() * self.slot());
        // When links return, each sender seems to have the channel to itself until the others have bid.
        let caution = (1.0 - (self.last_turn - self.alone_until) / self.units(RAMP_UNITS)).clamp(0.0, 1.0);
        let in_order = in_order.max(self.last_turn + self.full_frame * self.teammates.len() as f64 * caution);
        // A jammed channel brings no frames to measure, so silence must hold a sender back too. The window is
        // wide while the wait is short, or a sender with quiet listeners could never fill the channel.
        // It stays narrow for a sender that knows of others out of hearing.
        let sure = self.near * self.near;
        let window = self
            .units(WINDOW * (self.near + LEAST_WINDOW).min(1.0) + WINDOW_ALONE * self.share().min(sure))
            * self.congestion.calm().powf(3.0 * sure);
        match self.broadcast && self.congestion.may_jam() && self.unconfirmed > window {
            true => in_order.max(self.last_turn + self.units(WINDOW_PROBE)),
            false => in_order,
        }
    }
}
