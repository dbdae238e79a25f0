//! Decides when a frame leaves, and fills it at that moment.
//!
//! Every frame costs a preamble and headers, so whatever can wait rides in one that has to leave anyway. On a rover
//! that is the frame of each pose.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Team, Time};

use super::{Node, Transmit};
use crate::bulk::Offers;
use crate::tempo::Class;
use crate::tempo::{knob, ms};
use crate::wire::{Draft, Envelope, Item, Preamble, TICK_MICROS};

/// How far stamps may run ahead of the clock to stay unique.
const STAMP_LEAD: Duration = ms(2);

/// The most that a frame carries for claims and summaries when it is not this node's turn.
const TRICKLE_BYTES: usize = 150;

/// Where frames go: to everybody on a broadcast radio, and otherwise to one teammate.
pub struct Outlet {
    to: Option<NodeId>,
    pub audience: NodeSet,
    count: u8,
    last_sent: Time,
    last_turn: Time,
    /// When the last frame said that the next would come at the latest.
    promised: Time,
    /// Whether this node has claim messages of its own that have not been sent here.
    pub has_claims: bool,
    /// Until then there is too little bulk for a frame of its own, unless more comes.
    pub quiet_until: Time,
}

impl Outlet {
    pub fn all(team: &Team, me: NodeId) -> Vec<Self> {
        let zero = Time::ZERO;
        let outlet = |to, audience| Self {
            to,
            audience,
            count: 0,
            last_sent: zero,
            last_turn: zero,
            promised: zero,
            has_claims: false,
            quiet_until: zero,
        };
        let teammates = team.everyone() - NodeSet::of(me);
        match team.radio.broadcast {
            true => vec![outlet(None, teammates)],
            false => teammates.iter().map(|node| outlet(Some(node), NodeSet::of(node))).collect(),
        }
    }
}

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
            let due = self.due(now, index);
            if due <= now {
                let has_turn = self.may_ride(now, index);
                let offers = self.offers(now, index, !has_turn);
                return Some(self.transmit(now, index, offers, has_turn));
            }
            self.frame_at = self.frame_at.min(due);
        }
        self.poll_bulk_frame(now)
    }

    /// A frame that leaves for its bulk alone: a full one, or whatever there is after a while.
    fn poll_bulk_frame(&mut self, now: Time) -> Option<Transmit> {
        loop {
            let open = self.outlets.iter().enumerate().filter(|(_, outlet)| self.is_open(now, outlet));
            let ready_at = |outlet: &Outlet| outlet.quiet_until.max(self.pacer.ready_at()).max(now);
            let (at, last_turn, index) =
                open.map(|(index, outlet)| (ready_at(outlet), outlet.last_turn, index)).min()?;
            if at > now {
                self.frame_at = self.frame_at.min(at);
                return None;
            }
            let (offers, gathered_at) = (self.offers(now, index, false), last_turn + ms(125));
            match offers.size() {
                0 => self.outlets[index].quiet_until = now + self.tempo.brisk_beacon,
                bytes if (bytes as usize) < self.tempo.frame_bytes / 2 && now < gathered_at => {
                    self.outlets[index].quiet_until = gathered_at;
                }
                _ => return Some(self.transmit(now, index, offers, true)),
            }
        }
    }

    fn offers(&mut self, now: Time, index: usize, claims_only: bool) -> Offers {
        let listeners = self.outlets[index].audience & self.links.neighbours;
        let (bulk, cx) = self.bulk(now);
        let offers = bulk.offers(&cx, listeners, claims_only);
        if !claims_only && !listeners.is_empty() {
            self.pacer.set_hungry(offers.size() >= self.tempo.frame_bytes as u64);
        }
        offers
    }

    /// The longest that an outlet may stay silent.
    fn pace(&self, now: Time) -> Duration {
        // With nobody in range the air is free, and the first warning after the outage must get through.
        let is_alone = self.links.heard.is_empty() && self.schema.has_urgent();
        if is_alone || self.urgent.is_brisk(now) { self.tempo.brisk_beacon } else { self.tempo.idle_beacon }
    }

    /// When to try a teammate that is out of range, on a radio without broadcast.
    ///
    /// The radio repeats such a frame in vain, so it is dear. The tries are shared out so that when a link returns,
    /// some frame crosses it soon. Whoever gets that frame tries everybody.
    fn probe_due(&self, outlet: &Outlet, node: NodeId) -> Time {
        let (links, me, brisk) = (&self.links, self.store.me, self.tempo.brisk_beacon);
        let pace = (brisk / 2).max(ms(125));
        let is_near = || links.neighbours.iter().any(|other| links.session(other).hears.contains(node));
        let in_rotation = |gap| {
            let absent = self.outlets.iter().filter(|other| (other.audience & links.heard).is_empty());
            let (first, last) = absent.fold((Time::NEVER, Time::ZERO), |(first, last), other| {
                (first.min(other.last_sent), last.max(other.last_sent))
            });
            if outlet.last_sent == first { last + gap } else { Time::NEVER }
        };
        let soon = match () {
            () if !self.schema.has_urgent() && links.met_at <= outlet.last_sent => Time::NEVER,
            () if links.is_calling(links.met_at, node) => Time::NEVER,
            () if links.met_at > outlet.last_sent || me < node && is_near() => outlet.last_sent + pace,
            () if links.heard.is_empty() => in_rotation(brisk / self.outlets.len() as u32),
            () if links.heard.iter().all(|other| me < other) => in_rotation((brisk / 4).max(ms(125))),
            () => Time::NEVER,
        };
        if outlet.last_sent == Time::ZERO {
            Time::ZERO
        } else {
            soon.min(outlet.last_sent + self.tempo.idle_beacon)
        }
    }

    /// When something needs a frame, whatever the pacer says.
    fn due(&self, now: Time, index: usize) -> Time {
        let outlet = &self.outlets[index];
        let (audience, last_sent) = (outlet.audience, outlet.last_sent);
        let beacon = match outlet.to.filter(|node| !self.links.heard.contains(*node)) {
            Some(node) => self.probe_due(outlet, node),
            None => outlet.promised.min(last_sent + self.pace(now)),
        };
        let (fresh, repeat) = self.urgent.due(now, &self.links, audience);
        let greeting = self
            .links
            .due(audience, self.tempo.greeting_gap.max(self.pacer.delay().mul_f64(knob("GD", 1.5))));
        let greeting = if self.pacer.complaint_is_pressing(audience) {
            greeting.min(last_sent + self.tempo.greeting_gap * 2)
        } else {
            greeting
        };
        let (mut summary, mut claims) = (Time::NEVER, Time::NEVER);
        if !(audience & self.links.neighbours).is_empty() {
            (summary, claims) = self.bulk.due(index);
            summary = summary.max(last_sent + self.tempo.brisk_beacon).max(self.pacer.trickle_at());
            claims = if outlet.has_claims { Time::ZERO } else { claims };
            claims = claims.max(last_sent + self.tempo.claims_gap).max(self.pacer.trickle_at());
        }
        let held = |due: Time, hold: f64| {
            let hold = ms(hold as u64).saturating_sub(self.pacer.delay().mul_f64(knob("HD", 1.0)));
            let turn_comes = due != Time::NEVER
                && outlet.to.is_none()
                && self.pacer.is_hungry()
                && self.pacer.ready_at() <= due + hold;
            if turn_comes { due + hold } else { due }
        };
        let why = [
            held(beacon.min(summary), knob("BHOLD", 70.0)),
            held(fresh, knob("HOLD", 100.0)),
            repeat,
            greeting,
            held(claims, knob("CHOLD", 50.0)),
        ];
        let due = why.into_iter().fold(Time::NEVER, Time::min);
        if due <= now {
            tracing::trace!(
                why = ["beacon", "fresh", "repeat", "greet", "claims"]
                    [why.iter().position(|at| *at <= now).unwrap_or(4)],
                "due"
            );
        }
        due
    }

    /// Whether an outlet has listeners for bulk. One that is overdue may be gone, and the radio would repeat the frame.
    fn is_open(&self, now: Time, outlet: &Outlet) -> bool {
        let listeners = outlet.audience & self.links.neighbours;
        listeners
            .iter()
            .any(|node| now <= self.links.session(node).expected_by + ms(knob("EXP", 30.0) as u64))
    }

    /// Whether a frame that leaves anyway may carry bulk. Outlets take this node's turns in rotation.
    fn may_ride(&self, now: Time, index: usize) -> bool {
        let outlet = &self.outlets[index];
        let is_before = |other: &&Outlet| {
            other.last_turn < outlet.last_turn && other.quiet_until <= now && self.is_open(now, other)
        };
        self.pacer.may_ride(now)
            && self.is_open(now, outlet)
            && self.outlets.iter().filter(is_before).count() <= self.outlets.len() / 2
    }

    fn transmit(&mut self, now: Time, index: usize, offers: Offers, has_turn: bool) -> Transmit {
        let pace = self.pace(now);
        let outlet = &mut self.outlets[index];
        (outlet.count, outlet.last_sent, outlet.promised) = (outlet.count.wrapping_add(1), now, now + pace);
        let (to, audience, listeners) = (outlet.to, outlet.audience, outlet.audience & self.links.neighbours);
        let pace = pace.as_micros().div_ceil(Preamble::PACE_STEP.as_micros()) as u8;
        let has_trickle = self.pacer.trickle_at() <= now;
        let is_turn = has_turn && offers.size() > TRICKLE_BYTES as u64;
        if is_turn {
            self.pacer.take_turn(now);
            outlet.last_turn = now;
        }
        let mut draft = Draft::new(
            Preamble { count: outlet.count, pace, bid: self.pacer.bid(), hears: self.links.heard },
            self.tempo.frame_bytes,
        );
        outlet.has_claims &= listeners.is_empty() || !has_turn && !has_trickle;

        let latency = self.pacer.delay() * 2 + self.tempo.full_frame + ms(2);
        self.links.fill(now, audience, &mut draft, |node, boot| self.urgent.past_version(node, boot));
        self.urgent.fill(now, &self.links, audience, latency, &mut draft);
        if let Some((node, wait)) = self.pacer.take_complaint(audience) {
            draft.push(&Item::Wait { node, millis: wait.as_millis() as u64 });
        }
        if self.store.is_full(Class::Key) {
            draft.push(&Item::Full { mission_critical: self.store.is_full(Class::MissionCritical) });
        }
        // All the rest is rationed, or the links' return would bring a storm that makes warnings late.
        let essential = draft.bytes;
        draft.limit_room(if has_turn { usize::MAX } else { TRICKLE_BYTES });
        self.links.fill_types(&mut draft);
        if !listeners.is_empty() && (has_turn || has_trickle) {
            let (bulk, mut cx) = self.bulk(now);
            bulk.fill_control(&mut cx, index, listeners, &mut draft);
            let room = draft.room();
            let value = bulk.fill(&mut cx, offers, listeners, latency, &mut draft);
            if has_turn && draft.bytes.bulk > TRICKLE_BYTES as u64 {
                self.pacer.note_value(value / (room as f32).min(draft.bytes.bulk as f32 * 1.5));
            }
        }

        let since_boot = (now - self.links.born).as_micros() as u64;
        self.stamp = Time((since_boot - since_boot % TICK_MICROS).max(self.stamp.0 + TICK_MICROS));
        let (envelope, bytes) =
            (Envelope { sender: self.store.me, boot: self.store.boot, stamp: self.stamp }, draft.bytes);
        let frame = self.sealer.seal(envelope, draft);
        let rationed = (bytes.total() - essential.total()) as usize;
        let is_turn = is_turn || rationed > TRICKLE_BYTES;
        self.pacer.sent(now, self.tempo.airtime(frame.len()), is_turn);
        match rationed {
            0 => {}
            _ if is_turn => {}
            _ if bytes.urgent > 0 => {
                self.pacer.spend_trickle(now, self.tempo.airtime(rationed) - self.tempo.airtime(0))
            }
            _ => self.pacer.spend_trickle(now, self.tempo.airtime(frame.len())),
        }
        tracing::trace!(?to, ?bytes, neighbours = ?self.links.neighbours, share = self.pacer.share(), delay = ?self.pacer.delay(), bid = ?self.pacer.bid(), has_turn, "frame");
        self.bulk.unconfirmed_frames += u32::from(bytes.bulk as usize > self.tempo.frame_bytes * 2 / 3);
        self.counters.frames_sent += 1;
        self.counters.sent += bytes;
        Transmit { to, frame, bytes }
    }
}
