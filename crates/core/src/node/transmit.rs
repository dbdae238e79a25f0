//! Decides when a frame leaves, and fills it at that moment.
//!
//! Every frame costs a preamble and headers, so whatever can wait rides in one that has to leave anyway. On a rover
//! that is the frame of each pose.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Team, Time};

use super::{Node, Transmit};
use crate::bulk::Offers;
use crate::tempo::ms;
use crate::wire::{Draft, Envelope, Item, Preamble, TICK_MICROS};

/// How far stamps may run ahead of the clock to stay unique.
const STAMP_LEAD: Duration = ms(2);
/// The least gap before a frame that is sent for claim messages alone.
const CLAIMS_GAP: Duration = ms(20);

/// The most that a frame carries for claims and summaries when it is not this node's turn.
const TRICKLE_BYTES: usize = 150;

/// Where frames go: to everybody on a broadcast radio, and otherwise to one teammate.
pub struct Outlet {
    to: Option<NodeId>,
    pub audience: NodeSet,
    count: u8,
    last_sent: Time,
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
        self.pacer.advance(now, self.links.neighbours);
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
                let offers = self.offers(now, index, !self.pacer.may_ride());
                return Some(self.transmit(now, index, offers));
            }
            self.frame_at = self.frame_at.min(due);
        }
        self.poll_bulk_frame(now)
    }

    /// A frame that leaves for its bulk alone: a full one, or whatever there is after a while.
    fn poll_bulk_frame(&mut self, now: Time) -> Option<Transmit> {
        loop {
            let open = self
                .outlets
                .iter()
                .enumerate()
                .filter(|(_, outlet)| !(outlet.audience & self.links.neighbours).is_empty());
            let ready_at = |outlet: &Outlet| outlet.quiet_until.max(self.pacer.ready_at()).max(now);
            let (at, last_sent, index) =
                open.map(|(index, outlet)| (ready_at(outlet), outlet.last_sent, index)).min()?;
            if at > now {
                self.frame_at = self.frame_at.min(at);
                return None;
            }
            let (offers, gathered_at) = (self.offers(now, index, false), last_sent + ms(125));
            match offers.size() {
                0 => self.outlets[index].quiet_until = now + self.tempo.brisk_beacon,
                bytes if (bytes as usize) < self.tempo.frame_bytes / 2 && now < gathered_at => {
                    self.outlets[index].quiet_until = gathered_at;
                }
                _ => return Some(self.transmit(now, index, offers)),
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
    fn pace(&self, now: Time, outlet: &Outlet) -> Duration {
        let links = &self.links;
        let brisk = match outlet.to {
            // Nobody is in range, so the air is free, and the first warning after the outage must get through.
            _ if links.heard.is_empty() => self.schema.has_urgent(),
            Some(node) if !links.heard.contains(node) => {
                links.neighbours.iter().any(|other| links.session(other).hears.contains(node))
            }
            _ => self.urgent.is_brisk(now),
        };
        if brisk { self.tempo.brisk_beacon } else { self.tempo.idle_beacon }
    }

    /// When something needs a frame, whatever the pacer says.
    fn due(&self, now: Time, index: usize) -> Time {
        let outlet = &self.outlets[index];
        let (audience, last_sent) = (outlet.audience, outlet.last_sent);
        let mut due = outlet.promised.min(last_sent + self.pace(now, outlet));
        due = due.min(self.links.due(audience, last_sent)).min(self.urgent.due(now, &self.links, audience));
        if !(audience & self.links.neighbours).is_empty() {
            let (summary, claims_summary) = self.bulk.due(index);
            let claims = if outlet.has_claims { Time::ZERO } else { claims_summary };
            let wanted =
                summary.max(last_sent + self.tempo.brisk_beacon).min(claims.max(last_sent + CLAIMS_GAP));
            due = due.min(wanted.max(self.pacer.trickle_at()));
        }
        due
    }

    fn transmit(&mut self, now: Time, index: usize, offers: Offers) -> Transmit {
        let pace = self.pace(now, &self.outlets[index]);
        let outlet = &mut self.outlets[index];
        (outlet.count, outlet.last_sent, outlet.promised) = (outlet.count.wrapping_add(1), now, now + pace);
        let (to, audience, listeners) = (outlet.to, outlet.audience, outlet.audience & self.links.neighbours);
        let pace = pace.as_micros().div_ceil(Preamble::PACE_STEP.as_micros()) as u8;
        let mut draft = Draft::new(
            Preamble { count: outlet.count, pace, bid: self.pacer.bid(), hears: self.links.heard },
            self.tempo.frame_bytes,
        );
        let (has_turn, has_trickle) = (self.pacer.may_ride(), self.pacer.trickle_at() <= now);
        outlet.has_claims &= listeners.is_empty() || !has_turn && !has_trickle;

        let latency = self.pacer.delay() * 2 + self.tempo.full_frame + ms(2);
        self.links.fill(now, audience, &mut draft, |node, boot| self.urgent.past_version(node, boot));
        self.urgent.fill(now, &self.links, audience, latency, &mut draft);
        if let Some((node, wait)) = self.pacer.take_complaint(audience) {
            draft.push(&Item::Wait { node, millis: wait.as_millis() as u64 });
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
                self.pacer.note_value(f64::from(value) / (room as f64).min(draft.bytes.bulk as f64 * 1.5));
            }
        }

        let since_boot = (now - self.links.born).as_micros() as u64;
        self.stamp = Time((since_boot - since_boot % TICK_MICROS).max(self.stamp.0 + TICK_MICROS));
        let (envelope, bytes) =
            (Envelope { sender: self.store.me, boot: self.store.boot, stamp: self.stamp }, draft.bytes);
        let frame = self.sealer.seal(envelope, draft);
        let rationed = (bytes.total() - essential.total()) as usize;
        match rationed {
            0 => {}
            _ if has_turn && rationed > TRICKLE_BYTES => self.pacer.spend(self.tempo.airtime(frame.len())),
            _ if bytes.urgent > 0 => {
                self.pacer.spend_trickle(self.tempo.airtime(rationed) - self.tempo.airtime(0))
            }
            _ => self.pacer.spend_trickle(self.tempo.airtime(frame.len())),
        }
        tracing::trace!(?to, ?bytes, neighbours = ?self.links.neighbours, share = self.pacer.share(), delay = ?self.pacer.delay(), "frame");
        self.bulk.unconfirmed_frames += u32::from(bytes.bulk as usize > self.tempo.frame_bytes * 2 / 3);
        self.counters.frames_sent += 1;
        self.counters.sent += bytes;
        Transmit { to, frame, bytes }
    }
}
