//! Fills a frame at the moment that it leaves, most pressing items first.

use std::time::Duration;

use rille_bulk::Offers;
use rille_link::scheduler::{Grant, Reason, Reports, Sent, Traffic};
use rille_types::{NodeId, Time};
use rille_urgent::Filled;
use rille_wire::intervals::{Class, Intervals};
use rille_wire::{Draft, Envelope, Feedback, Item, TICK_MICROS};

use super::{Node, Transmit};

/// The most that a frame without bulk carries of claim messages and summaries, and any of the type table
/// ahead of its parts.
const REPORT_BYTES: usize = 150;
/// The room that a frame has for feedback, however short its slot is.
const FEEDBACK_BYTES: usize = 32;
/// A slot that lacks no more than this of a full frame, as after a late wake-up, takes any part that waits.
const SLACK_BYTES: usize = 32;

impl Node {
    /// Makes the frame of a grant, unless its link dozes. `offers`: the bulk that is to fill it.
    pub(super) fn transmit(
        &mut self,
        now: Time,
        radio: usize,
        grant: &Grant,
        traffic: &Traffic,
        offers: Option<Offers>,
    ) -> Option<Transmit> {
        let outlet = self.radios[radio].first_outlet + grant.outlet;
        let frame_bytes = self.frame_bytes(now, radio, grant);
        let mut draft =
            self.radios[radio].scheduler.draft(now, &self.links[radio], grant, traffic, frame_bytes);
        let listeners = grant.audience - (self.store.retired - self.links[radio].usual(now));
        let count = self.radios[radio].scheduler.medium.count(grant.outlet);
        if self.links[radio].intervals.stamp_micros < TICK_MICROS {
            draft.allow_fine_stamp();
        } else if self.links[radio].may_be_terse(
            now,
            listeners,
            count,
            self.radios[radio].scheduler.medium.is_long(),
        ) {
            draft.shorten_header();
        }
        if let Some(both) = self.radios[radio].keyring.both() {
            draft.push(&both);
        }
        if self.store.is_full(Class::Key) {
            draft.push(&Item::Full { mission_critical: self.store.is_full(Class::MissionCritical) });
        }
        draft
            .reserve(self.outbox.reserved_room(outlet, offers.is_some() || self.is_whole_home(radio, grant)));
        let is_idle_beacon = grant.reason == Reason::Beacon
            && traffic.pace == self.links[radio].intervals.idle_beacon
            && draft.bytes.control == 0;
        // Such a frame leaves only if some of the rest, below, waits for a ride.
        let is_dozing = is_idle_beacon && self.links[radio].doze(now, grant.to);
        self.urgent.hold.ask(&mut draft);
        self.urgent.dating.fill_state(&self.store, &mut draft);
        let filled = if is_dozing {
            draft.push(&Item::Feedback(Feedback::Withheld));
            Filled::default()
        } else {
            self.radios[radio].scheduler.fill(now, &self.links[radio], grant, &mut draft);
            self.fill_pressing(now, radio, grant, &mut draft)
        };
        // A first meeting needs the air for its greetings.
        let needs_way = grant.needs_way || grant.to.is_none() && self.links[radio].is_holding_up(now);
        if needs_way && self.urgent.ask_for_way(now, &self.links[radio], &mut draft) {
            self.make_way(now, radio);
        }
        // An announcement is as pressing as a retransmission, but needs no answer.
        let is_announcement = grant.reason == Reason::LastCall && draft.bytes.urgent == 0 && !grant.insists;
        let asks = grant.asks
            && !is_announcement
            && self.urgent.ask(now, &self.links[radio], grant.audience, &mut draft);
        self.introduce(now, radio, grant.audience, &mut draft);

        // All the rest is limited, or the links' return would bring a storm that makes warnings late.
        let essential = draft.bytes.total() as usize;
        let room = grant.bytes.saturating_sub(essential);
        let is_full = offers.is_some();
        draft.limit_room(match grant.reports {
            Reports::Always if is_full => room.max(REPORT_BYTES),
            _ if is_full => room,
            Reports::None => 0,
            Reports::InSlot => room.min(REPORT_BYTES),
            Reports::Always => REPORT_BYTES,
        });
        self.links[radio].fill_types(grant.audience, draft.room(), &mut draft);
        self.urgent.fill_inquiries(
            now,
            &self.store,
            &self.links,
            grant.audience & self.links[radio].talkers(),
            &mut draft,
        );
        self.fill_bulletins(now, radio, grant.audience, &mut draft);
        self.fill_sightings(now, radio, grant.to.filter(|_| !is_dozing), &mut draft);
        let has_more_reports =
            (!grant.is_doubtful).then(|| self.fill_bulk(now, radio, grant, offers, &mut draft));
        self.outbox.note_frame(outlet, &filled, has_more_reports);

        let is_bare = is_idle_beacon && draft.bytes.urgent == 0 && draft.size() == essential;
        if let Some(node) = grant.to.filter(|_| is_dozing && is_bare) {
            self.radios[radio].scheduler.medium.skip_beacon(now, grant.outlet, traffic.pace);
            self.links.merge(node);
            return None;
        }
        if let Some(idle) = self.links[radio].note_idleness(now, grant.to, is_bare) {
            draft.push(&idle);
        }
        let bytes = draft.bytes;
        let (frame, stamp) = self.seal(now, radio, grant.to, draft);
        let optional_bytes = frame.len() - essential;
        let is_bulk = is_full && (grant.reason == Reason::Bulk || bytes.bulk > 0);
        // To the scheduler, a frame and its copy are one long frame.
        let both = self.frame_copies.first().map(|copy| [&frame[..], &copy.frame].concat());
        let sent = Sent {
            frame: both.as_ref().unwrap_or(&frame),
            stamp,
            optional_bytes,
            record_bytes: [bytes.urgent as usize, bytes.bulk as usize],
            is_bulk,
            has_overflow: filled.has_more,
            asks,
        };
        self.radios[radio].scheduler.sent(now, &self.links[radio], grant, traffic, &sent);
        tracing::trace!(radio, to = ?grant.to, reason = ?grant.reason, home = grant.is_home, room = grant.bytes, ?bytes, neighbours = ?self.links[radio].neighbours, scheduler = self.radios[radio].scheduler.describe(now), stamp = stamp.0, "frame");

        self.frame_copies.push(Transmit { radio, to: grant.to, frame, bytes });
        if !grant.fanned.is_empty() {
            let copies = |whole: Transmit| {
                grant.fanned.iter().map(move |to| Transmit {
                    to: Some(to),
                    frame: whole.frame.clone(),
                    ..whole
                })
            };
            self.frame_copies = self.frame_copies.drain(..).flat_map(copies).collect();
        }
        self.frame_copies.pop()
    }

    /// The most that a frame may have. At a measured rate that is below the nominal one, it grows for a part that is larger.
    fn frame_bytes(&self, now: Time, radio: usize, grant: &Grant) -> usize {
        let Intervals { frame_bytes, nominal_frame_bytes, .. } = self.links[radio].intervals;
        if frame_bytes == nominal_frame_bytes {
            return frame_bytes;
        }
        let left =
            self.outbox.reserved_room(self.radios[radio].first_outlet + grant.outlet, grant.takes_bulk);
        let parts = left.max(self.urgent.due(now, &self.links[radio], grant.audience).bytes);
        if parts > frame_bytes * 2 / 3 {
            nominal_frame_bytes.min(parts + frame_bytes / 2)
        } else {
            frame_bytes
        }
    }

    /// Seals a frame, and keeps its copy if it needs one. Returns its stamp too.
    pub(super) fn seal(
        &mut self,
        now: Time,
        radio: usize,
        to: Option<NodeId>,
        draft: Draft,
    ) -> (Vec<u8>, Time) {
        let (bytes, stamp) = (draft.bytes, self.radios[radio].next_stamp(now, &self.links[radio]));
        let envelope = Envelope { sender: self.store.me, boot: self.store.boot, stamp };
        self.urgent.note_sealed(now, radio, envelope);
        let (frame, copy) = self.radios[radio].keyring.seal(now, &self.links[radio], to, envelope, draft);
        self.frame_copies.extend(copy.map(|frame| Transmit { radio, to, frame, bytes }));
        (frame, stamp)
    }

    /// Whether a grant is for a home slot as long as a frame. The slowest radios have no other slots.
    fn is_whole_home(&self, radio: usize, grant: &Grant) -> bool {
        grant.is_home
            && grant.is_guarded
            && grant.bytes + SLACK_BYTES >= self.links[radio].intervals.frame_bytes
    }

    /// Adds greetings and time-sensitive parts.
    fn fill_pressing(&mut self, now: Time, radio: usize, grant: &Grant, draft: &mut Draft) -> Filled {
        // A frame with one addressee holds one echo at most, which is cheap enough to send each time.
        let echo_gap = if grant.to.is_some() { Duration::ZERO } else { self.greeting_gap(now, radio) };
        let is_racing = self.urgent.is_racing(now, &self.links[radio]);
        self.fill_wall_clock(now, radio, grant.audience, draft);
        self.links[radio].fill(now, grant.audience, echo_gap, is_racing, draft, |node, boot| {
            self.urgent.hold.greeting(&self.store, node, boot)
        });
        self.links.fill_report(now, radio, grant.audience, draft);
        // No part is of use to a listener that lacks the table, so parts must not keep it out.
        self.links[radio].fill_types(grant.audience, REPORT_BYTES, draft);
        self.commands.courier.fill(now, &self.links, radio, grant.audience, draft);
        // A throng's slots are guarded by way of caution, and have no room for acknowledgements or help beside its echoes.
        if grant.is_guarded && (!self.links[radio].is_thronged(now) || self.links[radio].has_hidden(now)) {
            let room = grant.bytes.saturating_sub(draft.bytes.total() as usize);
            let is_pressing = grant.is_home || grant.reason != Reason::Bulk;
            let needed =
                if is_pressing { self.urgent.due(now, &self.links[radio], grant.audience).bytes } else { 0 };
            let outlet = self.radios[radio].first_outlet + grant.outlet;
            let spare =
                self.outbox.reserved_room(outlet, true) * usize::from(self.is_whole_home(radio, grant));
            draft.limit_room(room.max(needed.max(spare) + FEEDBACK_BYTES));
        }
        let filled = self.urgent.fill(now, &self.links[radio], grant.audience, grant.insists, draft);
        self.urgent.fill_parity(now, &self.links[radio], grant.is_home, draft);
        if filled.needs_way {
            self.make_way(now, radio);
        }
        filled
    }

    /// Adds summaries, and `offers` or else claim messages. Returns whether summaries that are due did not fit.
    fn fill_bulk(
        &mut self,
        now: Time,
        radio: usize,
        grant: &Grant,
        offers: Option<Offers>,
        draft: &mut Draft,
    ) -> bool {
        let listeners = grant.audience & self.links[radio].served();
        let latency =
            self.radios[radio].scheduler.medium.bulk_latency(now, self.links[radio].rate(listeners));
        if listeners.is_empty() {
            return false;
        }
        let outlet = self.radios[radio].first_outlet + grant.outlet;
        let has_offers = offers.as_ref().is_some_and(|offers| offers.size() > 0);
        let is_bulks_turn = has_offers && self.outbox.is_bulks_turn(outlet);
        let (bulk, mut cx) = self.bulk_on(now, radio);
        let takes_bulk = offers.is_some();
        let mut offers = offers.unwrap_or_else(|| bulk.offers(&cx, listeners, true));
        if is_bulks_turn {
            draft.reserve(draft.room());
        }
        bulk.fill_control(&mut cx, outlet, listeners, draft);
        draft.release();
        let room = draft.room() as f32;
        let (mut value, mut has_grown) = (0.0, true);
        while has_grown {
            let before = draft.room();
            value += bulk.fill(&mut cx, &mut offers, listeners, latency, draft);
            // A survey finds only the first few offers, so there may be more.
            has_grown = takes_bulk && (REPORT_BYTES..before).contains(&draft.room());
            if has_grown {
                offers = bulk.offers(&cx, listeners, false);
            }
        }
        if draft.bytes.bulk > REPORT_BYTES as u64 {
            // A frame that is not full is worth less for its air, but not by all of the room that it leaves.
            self.radios[radio].scheduler.medium.note_value(
                value / room.min(draft.bytes.bulk as f32 * 1.5),
                &self.links[radio],
                grant.audience,
            );
        }
        let has_more_reports = self.bulk.due(outlet).0 + self.links[radio].intervals.fast_beacon <= now;
        self.prompts.unanswered -= listeners;
        if takes_bulk && (!has_offers || draft.room() >= REPORT_BYTES) {
            self.prompts.fill(now, listeners, self.links[radio].airtime(listeners, FEEDBACK_BYTES), draft);
        }
        if has_offers {
            self.outbox.note_bulk(outlet, has_more_reports && draft.bytes.bulk == 0);
        }
        has_more_reports
    }
}
