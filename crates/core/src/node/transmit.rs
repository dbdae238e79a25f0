//! Fills a frame at the moment that it leaves, most pressing items first.

use std::time::Duration;

use rille_types::Time;

use super::search::Errand;
use super::{Node, Transmit};
use crate::FrameBytes;
use crate::bulk::Offers;
use crate::tempo::{Class, ms};
use crate::wire::{Draft, Envelope, Item, Preamble, TICK_MICROS};

/// The most that a frame carries for claims and summaries when it is not this node's turn.
pub const TRICKLE_BYTES: usize = 150;

/// The bulk that a frame may carry.
pub enum Cargo {
    /// It is this node's turn, and the frame leaves for this.
    Turn(Offers),
    /// The frame leaves anyway. It takes the node's turn if there is more than a trickle.
    Ride(Offers),
    /// It is not this node's turn.
    Trickle(Offers),
    /// The same, and the frame asks for the receipt that bulk waits for.
    Question(Offers),
    /// None, since the frame may be in vain.
    Search(Errand),
}

impl Node {
    pub(super) fn transmit(&mut self, now: Time, index: usize, cargo: Cargo) -> Transmit {
        let errand = if let Cargo::Search(errand) = cargo { Some(errand) } else { None };
        let must_ask = matches!(cargo, Cargo::Question(_));
        let (may_fill, takes_turn, offers) = match cargo {
            Cargo::Turn(offers) => (true, true, Some(offers)),
            Cargo::Ride(offers) => (true, offers.size() > TRICKLE_BYTES as u64, Some(offers)),
            Cargo::Trickle(offers) | Cargo::Question(offers) => (false, false, Some(offers)),
            Cargo::Search(_) => (false, false, None),
        };
        self.pacer.begin_frame(now, takes_turn);
        let pace = self.pace(now);
        let insists = self.insists(now, &self.outlets[index], errand);
        let mut draft = self.start_draft(now, index, pace, insists);
        let bulk = offers.as_ref().filter(|_| takes_turn).map_or(0, Offers::size);
        let asks = self.fill_receipt(index, must_ask, bulk, &mut draft);

        // All the rest is rationed, or the links' return would bring a storm that makes warnings late.
        let essential = draft.bytes.total();
        if !may_fill {
            draft.limit_room(TRICKLE_BYTES);
        }
        self.links.fill_types(self.outlets[index].audience, &mut draft);
        if let Some(offers) = offers.filter(|_| may_fill || !insists && self.pacer.trickle_at() <= now) {
            self.fill_bulk(now, index, offers, &mut draft);
        }
        let bytes = draft.bytes;
        let frame = self.seal(now, draft);

        self.charge(now, frame.len(), bytes, (bytes.total() - essential) as usize, takes_turn);
        if insists || !takes_turn {
            self.note_try(now, index, frame.len(), errand, insists);
        }
        self.enter_window(now, index, frame.len(), asks);
        let outlet = &mut self.outlets[index];
        outlet.sent(now, &frame, pace);
        outlet.own_air = self.pacer.real_airtime(self.tempo.airtime(essential as usize));
        if takes_turn {
            outlet.last_turn = now;
        }
        let (to, neighbours, delay) = (outlet.to, self.links.neighbours, self.pacer.delay());
        tracing::trace!(
            ?to,
            ?bytes,
            ?neighbours,
            share = self.pacer.share(),
            ?delay,
            takes_turn,
            ?errand,
            "frame"
        );

        self.counters.frames_sent += 1;
        self.counters.sent += bytes;
        Transmit { to, frame, bytes }
    }

    /// The time within which a frame will nearly always have reached its listeners.
    pub(super) fn latency(&self) -> Duration {
        self.pacer.delay() * 2 + self.tempo.full_frame + ms(2)
    }

    /// A frame with all that is never rationed. It promises another within `pace`.
    fn start_draft(&mut self, now: Time, index: usize, pace: Duration, insists: bool) -> Draft {
        let (outlet, bid) = (&self.outlets[index], self.pacer.bid(now, &self.links));
        let preamble = Preamble { count: outlet.count, pace, bid, hears: self.links.heard };
        let mut draft = Draft::new(preamble, self.tempo.frame_bytes);
        // A frame with one addressee holds one echo at most, which is cheap enough to send each time.
        let echo_gap = match outlet.to {
            Some(_) => Duration::ZERO,
            None => {
                self.greeting_gap(now).min(self.search_gap(now, outlet).map_or(Duration::MAX, |gap| gap / 2))
            }
        };
        let audience = outlet.audience;
        self.links.fill(now, audience, echo_gap, self.urgent.is_racing(now), &mut draft, |node, boot| {
            self.urgent.past_version(node, boot)
        });
        let filled = self.urgent.fill(now, &self.links, audience, insists, &mut draft);
        self.outlets[index].has_more_urgent = filled.has_more;
        if filled.needs_way {
            self.make_way(now);
        }
        if let Some((node, wait)) = self.pacer.take_complaint(audience) {
            draft.push(&Item::Wait { node, millis: wait.as_millis() as u64 });
        }
        if self.store.is_full(Class::Key) {
            draft.push(&Item::Full { mission_critical: self.store.is_full(Class::MissionCritical) });
        }
        draft
    }

    fn fill_bulk(&mut self, now: Time, index: usize, mut offers: Offers, draft: &mut Draft) {
        let (listeners, latency) = (self.outlets[index].audience & self.links.neighbours, self.latency());
        if listeners.is_empty() {
            return;
        }
        self.outlets[index].has_claims = false;
        let (bulk, mut cx) = self.bulk(now);
        bulk.fill_control(&mut cx, index, listeners, draft);
        let room = draft.room() as f32;
        let value = bulk.fill(&mut cx, &mut offers, listeners, latency, draft);
        if draft.bytes.bulk > TRICKLE_BYTES as u64 {
            // A frame that is not full is worth less for its air, but not by all of the room that it leaves.
            self.pacer.note_value(value / room.min(draft.bytes.bulk as f32 * 1.5));
            self.revise_bid(now, index, &offers, draft);
        }
    }

    fn seal(&mut self, now: Time, draft: Draft) -> Vec<u8> {
        let since_boot = (now - self.links.born).as_micros() as u64;
        self.stamp = Time((since_boot - since_boot % TICK_MICROS).max(self.stamp.0 + TICK_MICROS));
        self.sealer.seal(Envelope { sender: self.store.me, boot: self.store.boot, stamp: self.stamp }, draft)
    }

    /// Tells the pacer of a frame of `size` bytes, of which `rationed` could have waited.
    fn charge(&mut self, now: Time, size: usize, bytes: FrameBytes, rationed: usize, takes_turn: bool) {
        let (airtime, is_turn) = (self.tempo.airtime(size), takes_turn || rationed > TRICKLE_BYTES);
        self.drained_at = self.drained_at.max(now) + self.pacer.real_airtime(airtime);
        if is_turn {
            // Turns follow the channel's real pace, so an error in their airtime must not add up.
            self.drained_at = self.drained_at.min(now + self.tempo.full_frame * 2);
        }
        self.pacer.end_frame(now, airtime, is_turn);
        if rationed > 0 && !is_turn {
            // A time-sensitive record would have paid for the frame itself.
            let paid = if bytes.urgent > 0 { self.tempo.airtime(size - rationed) } else { Duration::ZERO };
            self.pacer.spend_trickle(now, airtime - paid);
        }
    }
}
