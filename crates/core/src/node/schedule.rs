//! Decides when a frame leaves.
//!
//! Every frame costs a preamble and headers, so there should be few small ones. What can wait a little is held for
//! this node's next turn, and a frame that cannot wait takes that turn early if it is near.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::outlet::Outlet;
use super::transmit::{Cargo, TRICKLE_BYTES};
use super::{Node, Transmit};
use crate::bulk::Offers;
use crate::tempo::ms;
use crate::wire::Draft;

/// How far stamps may run ahead of the clock to stay unique.
const STAMP_LEAD: Duration = ms(2);

/// How long a new time-sensitive value, a beacon and a claim message may be held for a turn, less the queue's delay.
const HOLD_VALUE: Duration = ms(80);
const HOLD_BEACON: Duration = ms(70);
const HOLD_CLAIMS: Duration = ms(50);
/// Bulk stays back this long after a backlog of warnings has left, while its losses are denied and repeated.
const WAY_MARGIN: Duration = ms(80);
/// However long the queue is, a node may send a pressing frame this long after its last.
const LONGEST_SPACING: Duration = ms(45);
/// Among many nodes, or on a slow radio, that grows up to this.
const CROWDED_SPACING: Duration = ms(250);

/// It always leaves the time of this many.
const LEAST_FRAMES: u32 = 3;
/// Or of this many, to save a record from being late.
const HASTY_FRAMES: u32 = 2;
/// Beside bulk senders it leaves two full frames, but no more than this.
const BULK_SPACING: Duration = ms(25);
/// At most, a node backs off for this many frames like its last from every node.
const FAIR_ROUNDS: usize = 3;
/// This many frames of a large new record may wait in the radio.
const FRESH_FRAMES: u32 = 3;

/// A link that comes up should be found in this time, but for this chance.
const SEARCH_TIME: Duration = ms(400);
const SEARCH_FAILURE: f64 = 1e-4;
/// Beacons and records, both ways, make about this many tries unaided.
const BEACON_TRIES: f64 = 6.0;
/// The most of the air that the whole team's searching takes, while bulk wants it and otherwise.
const BUSY_SEARCH_SHARE: f64 = 0.15;
const IDLE_SEARCH_SHARE: f64 = 0.4;

/// While a node's writes come closer together than this, it gathers them: it takes a turn only when it has this
/// many frames to send, or after this long. That fills its frames, and gives it several repairs to mix.
const WRITE_GAP: Duration = ms(200);
const GATHER_FRAMES: u64 = 4;
const GATHER_TIME: Duration = ms(1000);
/// The least gap between turns that do not fill a frame.
const SCRAP_GAP: Duration = ms(125);
/// An outlet that must first ask for a receipt, which costs two frames, lets the others go first for this long.
const ASK_HANDICAP: Duration = ms(1000);

impl Node {
    /// The frame to send now, if any.
    pub fn poll_frame(&mut self, now: Time) -> Option<Transmit> {
        self.run_timers(now);
        self.pacer.advance(now, &self.links);
        if self.bulk.take_news() {
            self.outlets.iter_mut().for_each(|outlet| outlet.quiet_until = Time::ZERO);
        }
        self.frame_at = self.links.born + (self.stamp - Time::ZERO) - STAMP_LEAD;
        if self.frame_at > now {
            return None;
        }
        self.frame_at = Time::NEVER;
        for index in 0..self.outlets.len() {
            if self.sought(now, &self.outlets[index]).is_some() {
                continue;
            }
            let due = self.due(now, index);
            if due <= now {
                let cargo = self.cargo(now, index);
                return Some(self.transmit(now, index, cargo));
            }
            self.frame_at = self.frame_at.min(due);
        }
        if let Some((at, errand, index)) = self.next_errand(now) {
            if at <= now {
                return Some(self.transmit(now, index, Cargo::Search(errand)));
            }
            self.frame_at = self.frame_at.min(at);
        }
        self.poll_turn(now)
    }

    /// When something needs a frame, whatever the pacer says.
    pub(super) fn due(&self, now: Time, index: usize) -> Time {
        let outlet = &self.outlets[index];
        if self.owes_receipt(outlet) {
            return now;
        }
        let mut beacon = match outlet.to.filter(|node| !self.links.heard.contains(*node)) {
            Some(_) => Time::NEVER,
            None => outlet.promised.min(outlet.about(self.pace(now))),
        };
        let mut claims = Time::NEVER;
        if !(outlet.audience & self.links.neighbours).is_empty() {
            let ((summary, claims_summary), trickle) = (self.bulk.due(index), self.pacer.trickle_at());
            beacon = beacon.min(summary.max(outlet.after(self.tempo.brisk_beacon)).max(trickle));
            claims = if outlet.has_claims { Time::ZERO } else { claims_summary };
            claims = claims.max(outlet.after(self.tempo.claims_gap)).max(trickle);
        }
        let urgent = self.urgent.due(now, &self.links, outlet.audience);
        let greeting = self.links.due(now, outlet.audience, self.greeting_gap(now));

        let turn =
            if outlet.to.is_none() && self.pacer.is_hungry() { self.pacer.ready_at() } else { Time::NEVER };
        let held = |due: Time, hold: Duration| {
            let latest = due + hold.saturating_sub(self.pacer.delay());
            if turn <= latest { latest } else { due }
        };
        let holds = [(beacon, HOLD_BEACON), (claims, HOLD_CLAIMS)];
        let due = holds.into_iter().map(|(due, hold)| held(due, hold)).fold(greeting, Time::min);
        let answer = if urgent.is_asked { outlet.after(self.tempo.answer_gap) } else { Time::NEVER };
        let due =
            due.min(answer).min(self.search_gap(now, outlet).map_or(Time::NEVER, |gap| outlet.about(gap)));
        // The radio sends one frame of each node at a time, so a second would only wait behind the first.
        let (delay, frame) = (self.pacer.delay(), self.tempo.full_frame);
        let spaced = outlet.after((delay * 3 / 2).min(self.longest_spacing(outlet)));
        let backed_off = outlet.after(self.back_off(outlet)).max(spaced);
        let (fresh, repeat) = match outlet.has_more_urgent {
            true => (
                urgent.fresh.min(urgent.soon).max(self.drained_at - frame * FRESH_FRAMES),
                urgent.repeat.max(self.drained_at + self.backlog_gap()),
            ),
            false => (
                urgent.fresh.min(held(urgent.soon, HOLD_VALUE)).max(spaced),
                urgent.repeat.max(backed_off).max(self.drained_at),
            ),
        };
        // As fast as the radio serves this node, and no faster.
        let served = outlet.after(delay.max(outlet.own_air * HASTY_FRAMES)).min(backed_off);
        let hasty = urgent.hasty.max(served).max(self.drained_at);
        due.max(backed_off).max(self.drained_at).min(fresh).min(repeat).min(hasty)
    }

    /// What a backlog leaves of a busy channel for the other origins. Any more would only go to bulk senders that are
    /// out of hearing.
    fn backlog_gap(&self) -> Duration {
        let (frame, others) = (self.tempo.full_frame, self.urgent.origins() as u32 - 1);
        (self.pacer.delay().saturating_sub(frame * 2) / 2).min(frame * others).min(LONGEST_SPACING)
    }

    /// In a crowd, frames at [`LONGEST_SPACING`] would be more than the channel carries, and the jam would never end.
    fn longest_spacing(&self, outlet: &Outlet) -> Duration {
        let round = outlet.own_air * (self.links.heard.len() as u32 + 1);
        (round * 2).clamp(LONGEST_SPACING, CROWDED_SPACING)
    }

    /// The least gap before a frame without a new record. All nodes have such frames, and together they could jam a
    /// slow radio for good.
    fn back_off(&self, outlet: &Outlet) -> Duration {
        let round = self.schema.team.nodes.len() * self.outlets.len();
        let gap = (self.pacer.delay() * 3).min(outlet.own_air * (FAIR_ROUNDS * round) as u32);
        // A node cannot see its own queue, where each frame may wait for a bulk sender's.
        match self.pacer.has_demand() || self.links.losses.is_wary() {
            true => gap.max((self.tempo.full_frame * 2).min(BULK_SPACING)),
            false => gap.max(outlet.own_air * LEAST_FRAMES),
        }
    }

    /// Holds back all that can wait, while an origin works through a backlog or saves a record from being late.
    pub(super) fn make_way(&mut self, now: Time) {
        let time = self.tempo.full_frame * 3 + self.pacer.delay().min(LONGEST_SPACING) * 2 + WAY_MARGIN;
        self.pacer.make_way(now, time);
        self.urgent.make_way(now, now + time);
    }

    /// How often to broadcast in case a link has come up unnoticed. Beacons do that well enough, unless losses persist.
    pub(super) fn search_gap(&self, now: Time, outlet: &Outlet) -> Option<Duration> {
        let (absent, losses) = (self.absent(), &self.links.losses);
        if outlet.to.is_some() || absent.is_empty() || !self.schema.has_urgent() {
            return None;
        }
        let is_near = |node: &NodeId| self.links.last_heard(*node).is_some_and(|at| now < at + SEARCH_TIME);
        let near: NodeSet = match now < self.links.met_at + SEARCH_TIME * 2 {
            true => absent.iter().filter(is_near).collect(),
            false => NodeSet::EMPTY,
        };
        let (risk, searchers, share) = if !near.is_empty() {
            let risk = near.iter().map(|node| losses.risk(node)).fold(0.0, f64::max);
            // The neighbours have probably met the same nodes, and are searching too.
            (risk, (near | self.links.neighbours).len() + 1, IDLE_SEARCH_SHARE)
        } else if self.urgent.is_racing(now) {
            let share = if self.pacer.has_demand() { BUSY_SEARCH_SHARE } else { IDLE_SEARCH_SHARE };
            (losses.radio_risk(), self.urgent.origins(), share)
        } else {
            return None;
        };
        let tries = SEARCH_FAILURE.ln() / risk.ln();
        (tries > BEACON_TRIES)
            .then(|| SEARCH_TIME.div_f64(tries).max(outlet.own_air.mul_f64(searchers as f64 / share)))
    }

    /// The teammates that are not neighbours.
    fn absent(&self) -> NodeSet {
        self.schema.team.everyone() - NodeSet::of(self.store.me) - self.links.neighbours - self.store.retired
    }

    /// The longest that an outlet may stay silent.
    pub(super) fn pace(&self, now: Time) -> Duration {
        // With nobody in range the air is free, and the first warning after the outage must get through.
        let is_alone = self.links.heard.is_empty() && self.schema.has_urgent();
        if is_alone || self.urgent.is_brisk(now) {
            self.tempo.brisk_beacon
        } else if self.bulk.is_receiving(now) {
            self.tempo.receiving_beacon
        } else {
            self.tempo.idle_beacon
        }
    }

    /// How long a greeting is given to be answered.
    pub(super) fn greeting_gap(&self, now: Time) -> Duration {
        // No listener can use a time-sensitive record before it has an echo, so their writers greet more often.
        let is_pressed = self.schema.team.radio.broadcast && self.urgent.is_racing(now);
        // Their echoes then take half of the air at most.
        let echoes =
            self.tempo.echo_round * 2 * self.urgent.origins() as u32 / self.schema.team.nodes.len() as u32;
        let gap =
            if is_pressed { self.tempo.pressed_greeting_gap.max(echoes) } else { self.tempo.greeting_gap };
        gap.max(self.pacer.delay() * 3 / 2)
    }

    /// The bulk for a frame that leaves anyway.
    fn cargo(&mut self, now: Time, index: usize) -> Cargo {
        if self.may_ride(now, index) {
            let offers = self.look_for_bulk(now, index);
            if self.pacer.is_hungry() || self.gathered_at(index) <= now {
                return Cargo::Ride(offers);
            }
        }
        Cargo::Trickle(self.offers(now, index, true))
    }

    /// Whether a frame that leaves anyway may take a turn. The outlets that have waited longest come first.
    fn may_ride(&self, now: Time, index: usize) -> bool {
        let outlet = &self.outlets[index];
        let is_ready =
            |outlet: &Outlet| self.is_open(now, outlet) && self.closed_window(now, outlet).is_none();
        let is_before = |other: &&Outlet| {
            other.last_turn < outlet.last_turn && other.quiet_until <= now && is_ready(other)
        };
        self.pacer.may_ride(now)
            && is_ready(outlet)
            && self.outlets.iter().filter(is_before).count() <= self.outlets.len() / 2
    }

    /// A frame that leaves for its bulk alone: a full one, or whatever there is after a while.
    fn poll_turn(&mut self, now: Time) -> Option<Transmit> {
        let turn = self.pacer.ready_at().max(now);
        loop {
            let open = self.outlets.iter().enumerate().filter(|(_, outlet)| self.is_open(now, outlet));
            let places = open.map(|(index, outlet)| {
                let (at, closed) = (outlet.quiet_until.max(turn), self.closed_window(now, outlet));
                match closed {
                    None => (at, outlet.last_turn, index, false),
                    Some(ask_at) => (at.max(ask_at), outlet.last_turn + ASK_HANDICAP, index, true),
                }
            });
            let (at, _, index, is_closed) = places.min()?;
            if at > now {
                self.frame_at = self.frame_at.min(at);
                return None;
            }
            let offers = self.look_for_bulk(now, index);
            let scraps_at = self.gathered_at(index).max(self.outlets[index].last_turn + SCRAP_GAP);
            self.outlets[index].quiet_until = match offers.size() {
                0 => now + self.tempo.brisk_beacon,
                _ if !self.pacer.is_hungry() && now < scraps_at => scraps_at,
                // A scrap costs no more than the question would.
                size if is_closed && size > TRICKLE_BYTES as u64 => {
                    let claims = self.offers(now, index, true);
                    return Some(self.transmit(now, index, Cargo::Question(claims)));
                }
                _ => return Some(self.transmit(now, index, Cargo::Turn(offers))),
            };
        }
    }

    /// Whether an outlet has listeners for bulk.
    fn is_open(&self, now: Time, outlet: &Outlet) -> bool {
        let listeners = outlet.audience & self.links.neighbours;
        listeners.iter().any(|node| !self.links.session(node).is_overdue(now))
            && self.sought(now, outlet).is_none()
    }

    /// When gathering ends, however little there is.
    fn gathered_at(&self, index: usize) -> Time {
        (self.outlets[index].last_turn + GATHER_TIME).min(self.wrote_at + WRITE_GAP)
    }

    /// All that could be sent. Tells the pacer whether that is enough to ask for turns.
    fn look_for_bulk(&mut self, now: Time, index: usize) -> Offers {
        let offers = self.offers(now, index, false);
        self.pacer.set_hungry(offers.size() + offers.unsurveyed >= self.least_to_bid(now));
        offers
    }

    /// The bytes that it takes to ask for turns.
    fn least_to_bid(&self, now: Time) -> u64 {
        let frames = if now < self.wrote_at + WRITE_GAP { GATHER_FRAMES } else { 1 };
        frames * self.tempo.frame_bytes as u64
    }

    /// Makes a frame's bid speak of what is `left` after it. Rivals would otherwise wait for turns that this node has
    /// nothing for, and a relay that sends as fast as it is fed would leave the channel idle half of the time.
    pub(super) fn revise_bid(&mut self, now: Time, index: usize, left: &Offers, draft: &mut Draft) {
        if self.outlets[index].to.is_none() && left.size() < self.least_to_bid(now) {
            // A survey finds only the first few offers, so there may be more.
            self.look_for_bulk(now, index);
        }
        draft.revise_bid(self.pacer.worth());
    }

    fn offers(&mut self, now: Time, index: usize, claims_only: bool) -> Offers {
        let listeners = self.outlets[index].audience & self.links.neighbours;
        let (bulk, cx) = self.bulk(now);
        bulk.offers(&cx, listeners, claims_only)
    }
}
