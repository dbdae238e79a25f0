//! Finds the time-sensitive parts that wait for a frame, and says when they need one (P6).
//!
//! A part goes once to everybody. For those who miss it there are `repeat` and `relay`.

use std::time::Duration;

use rille_link::Links;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::{Intervals, ms};
use rille_wire::rate::FRAME_OVERHEAD;

use super::feed::{Feed, Held};
use super::load::MOST_SHARE;
use super::pick::{Pick, Purpose};
use super::thinning::VERSION_GAP;
use super::{DEADLINE, Urgent};

/// The room for a question or an answer about replication, which must follow the parts.
const CONFIRMATION_BYTES: usize = 12;
/// About what a part takes beside its bytes.
const PART_HEADER_BYTES: usize = 10;
/// The room that an answer gets, however short its slot is.
const ANSWER_BYTES: usize = 100;
/// A new part waits for a slot until it is this old. On a slow channel there may be none that is long enough.
const FRESH_PATIENCE: Duration = ms(180);
/// In a round that has been made longer than that it waits less, so that acknowledgements can come before its first try.
const LONG_ROUND_PATIENCE: Duration = ms(40);
/// A key is busy if versions follow each other within the first time, and stays so for the second.
const BUSY_KEY: [Duration; 2] = [ms(350), ms(1000)];
/// The longest round where no key is busy. Two fit the deadline.
const SPARSE_ROUND: Duration = ms(210);
/// From this long after its first copy, a part that may not be needed gets room beyond a frame's slot.
const GUESS_ROOM_AGE: Duration = ms(150);
/// The most of records that a frame repeats for teammates that have left. It about fits a home slot.
const RETURNER_BYTES: usize = 128;

/// From when a frame is needed.
pub struct Due {
    /// For a new `latest` value or a confirmation, which can be held a little.
    pub soon: Time,
    /// For a new `all` record.
    pub fresh: Time,
    pub repeat: Time,
    /// For a repeat to a neighbour that is there, has missed the record and is running out of time.
    pub hasty: Time,
    /// Whether a sender waits to be told what this node has.
    pub is_asked: bool,
    /// The room that the parts take which are new, or worth a frame by now.
    pub bytes: usize,
}

impl Urgent {
    /// When a part is worth a frame for `audience`.
    pub fn due(&self, now: Time, links: &Links, audience: NodeSet) -> Due {
        let is_left = !(audience & self.hubs[links.radio].left(now)).is_empty();
        let release = if is_left { Time::NEVER } else { self.release_due() };
        let soon =
            self.confirmations_due(links, audience).min(self.inquiries_due(links, audience)).min(release);
        let is_asked = self.questions[links.radio].is_open(audience);
        let mut due =
            Due { soon, fresh: Time::NEVER, repeat: Time::NEVER, hasty: Time::NEVER, is_asked, bytes: 0 };
        due.bytes = self.release_bytes(now) + self.confirmation_bytes(now, links, audience);
        if links.radio == self.main {
            due.hasty = self.load.announcements.due(audience & links.neighbours);
        }
        due.hasty = due.hasty.min(self.parities[links.radio].due());
        // An origin that has asked waits to be told of a hole before it can fill it.
        let askers = self.questions[links.radio].askers(audience);
        if links.intervals.broadcast
            && self.feeds_on(links).any(|(_, feed)| {
                askers.contains(feed.origin)
                    && feed.frontier() < feed.top()
                    && feed.parts.back().is_some_and(|part| part.is_young(now))
            })
        {
            due.hasty = now;
        }
        if is_asked {
            due.bytes += ANSWER_BYTES;
        }
        // A frame from everybody in each round would cost a crowd too much.
        if self.questions[links.radio].has_news && links.intervals.broadcast && !self.is_crowd(links) {
            due.soon = due.soon.min(now);
        }
        let mut counted = Vec::new();
        self.pick_own(now, links, audience, &mut |pick| {
            let feed = &self.feeds[pick.feed];
            let is_old_guess = pick.reason == Purpose::Guess
                && links.intervals.broadcast
                && now > feed.parts[pick.part].aired + GUESS_ROOM_AGE;
            if (pick.worth_at <= now || (pick.reason == Purpose::Repeat || is_old_guess) && pick.at <= now)
                && !counted.contains(&(pick.feed, pick.part))
                && due.bytes < links.intervals.frame_bytes
            {
                counted.push((pick.feed, pick.part));
                due.bytes += feed.parts[pick.part].bytes.len() + PART_HEADER_BYTES;
            }
            due.hasty = due.hasty.min(pick.worth_at.max(pick.hasty_at));
            match pick.reason {
                Purpose::Fresh if feed.is_latest && feed.parts[pick.part].count == 1 => {
                    due.soon = due.soon.min(pick.at);
                }
                Purpose::Fresh => due.fresh = due.fresh.min(pick.at),
                _ if pick.hasty_at <= now => {}
                _ => due.repeat = due.repeat.min(pick.worth_at),
            }
            if links.intervals.broadcast && matches!(pick.reason, Purpose::Repeat | Purpose::Guess) {
                due.soon = due.soon.min(pick.at);
            }
        });
        due
    }

    /// Notes what a frame takes beside its bytes, on the radio by which a type has just been priced.
    pub fn note_overhead(&mut self, kind: TypeId, overhead: Duration) {
        *self.load.prices.get_mut(&kind).map_or(&mut self.load.overhead, |price| &mut price.overhead) =
            overhead;
    }

    /// Follows a radio to another rate.
    pub fn retime(&mut self, links: &Links) {
        self.budgets[links.radio].intervals = links.intervals.clone();
        if links.radio == self.main {
            self.load.intervals = links.intervals.clone();
        }
    }

    /// The longest round that the records around here allow. A busy key needs the short one's free tries, unless parities repair it.
    pub fn longest_round(&self, now: Time, links: &Links) -> Duration {
        let is_busy = |feed: &Feed| {
            let mut recent = feed.parts.iter().rev().take_while(|part| now < part.arrived + BUSY_KEY[1]);
            let is_just_before = |part: &Held, last: &Held| {
                part.line == last.line
                    && part.first() != last.first()
                    && last.arrived < part.arrived + BUSY_KEY[0]
            };
            feed.is_latest && recent.next().is_some_and(|last| recent.any(|part| is_just_before(part, last)))
        };
        let is_near = |feed: &Feed| feed.is_own || links.heard.contains(feed.origin);
        match () {
            () if links.crowd().is_none() => Duration::ZERO,
            () if !self.feeds_on(links).any(|(_, feed)| is_near(feed) && is_busy(feed)) => SPARSE_ROUND,
            () if self.parities[links.radio].serves_most(links) => VERSION_GAP,
            () => Duration::ZERO,
        }
    }

    /// Whether so many nodes share the air that their beacons are rounds apart.
    fn is_crowd(&self, links: &Links) -> bool {
        links.intervals.fast_beacon >= self.budgets[links.radio].channel.round * 2
    }

    /// Whether there is air for a `part` of this node's `feed` although a newer version may have replaced it.
    fn has_air_for_replaced(&self, links: &Links, feed: &Feed, part: &Held) -> bool {
        let Intervals { beacon_round, crowd, fast_beacon, .. } = links.intervals;
        let channel = self.budgets[links.radio].channel;
        // Where most of a crowd write, a frame for each version would take over half of the air.
        let is_full =
            fast_beacon >= channel.short_round * 2 && links.writers * 2 > links.crowd().unwrap_or(usize::MAX);
        if !channel.is_long {
            return !is_full;
        }
        // A long round replaces far more of them, so there the air itself decides.
        let is_successor = |other: &&Held| other.line == part.line && other.arrived > part.arrived;
        let newer = feed.parts.iter().rev().take_while(|other| other.seq > part.seq);
        let successor = newer.filter(is_successor).last().filter(|_| is_full);
        let frames = successor
            .map_or(1.0, |next| channel.short_round.div_duration_f64(next.arrived - part.arrived).round());
        let frame = beacon_round / crowd
            + links.intervals.planned_rate().bytes_time(part.bytes.len() + PART_HEADER_BYTES);
        let air = frame.mul_f64(frames.max(1.0)) * self.parities[links.radio].writers.len() as u32;
        air <= channel.short_round.mul_f64(MOST_SHARE)
    }

    pub(super) fn confirmation_bytes(&self, now: Time, links: &Links, audience: NodeSet) -> usize {
        if self.confirmations_due(links, audience) <= now { CONFIRMATION_BYTES } else { 0 }
    }

    /// Whether busy values take most of a radio without broadcast.
    pub fn is_crowded(&self, radio: usize) -> bool {
        self.hubs[radio].is_crowded
    }

    /// Whether this node has written a record that can still arrive in time.
    pub fn is_racing(&self, now: Time, links: &Links) -> bool {
        self.own_feeds(links).any(|(_, own)| own.parts.back().is_some_and(|part| part.is_young(now)))
    }

    /// Whether a type of this node's asks for more air than it is given, or than neighbours know of.
    pub fn is_surging(&self, now: Time) -> bool {
        self.schema.ids().any(|kind| self.load.is_surging(now, kind))
    }

    /// Whether a burst of this node's waits for its announcement, or has yet to reach a neighbour.
    pub fn is_bursting(&self, now: Time, links: &Links) -> bool {
        let is_awaited = |own: &Feed| {
            let newest = |node| own.lacking(node).next_back();
            links.neighbours.iter().filter_map(newest).any(|(_, part)| part.is_young(now))
        };
        now < self.load.burst_until
            && (self.is_surging(now) || self.own_feeds(links).any(|(_, own)| is_awaited(own)))
    }

    /// When this node's newest living record was written.
    pub fn last_written(&self, links: &Links) -> Option<Time> {
        self.own_feeds(links).filter_map(|(_, own)| own.parts.back()).map(Held::born_at).max()
    }

    /// How many nodes are known to write time-sensitive records, counting this one.
    pub fn origins(&self) -> usize {
        (self.feeds.iter().map(|feed| feed.origin).collect::<NodeSet>() | NodeSet::of(self.me)).len()
    }

    /// The same, but no fewer than are calling at a first meeting.
    pub fn writers(&self, now: Time, links: &Links) -> usize {
        self.origins().max(1 + links.pressing(now))
    }

    /// Notes a pause of bulk, and keeps the parts that P6 does not cover out of frames as long.
    pub fn make_way(&mut self, now: Time, radio: usize, until: Time) {
        self.budgets[radio].pause(now, until);
    }

    pub(super) fn pick_own(&self, now: Time, links: &Links, audience: NodeSet, pick: &mut impl FnMut(Pick)) {
        let pick = &mut |own: Pick| {
            if !self.is_held(links, &self.feeds[own.feed]) {
                pick(own)
            }
        };
        let Some(first) = self.reach(now, links, audience).iter().next() else { return };
        if !links.intervals.broadcast {
            return self.pick_addressed(now, links, first, pick);
        }
        let channel = self.budgets[links.radio].channel;
        let patience = if channel.is_long && channel.round > FRESH_PATIENCE {
            LONG_ROUND_PATIENCE
        } else {
            FRESH_PATIENCE
        };
        for (feed, own) in self.own_feeds(links) {
            let recent = own.parts.iter().enumerate().rev();
            for (index, part) in recent.take_while(|(_, part)| now < part.arrived + DEADLINE) {
                // The old copy of an `all` record that is sent again would call the living ones before it dead.
                // A replaced version that has missed a home slot is not sent, or the newest would wait behind ever more.
                let is_free = own.is_latest && now < part.arrived + channel.round * 9 / 8;
                let is_wanted = part.is_live(now)
                    || is_free && part.expires > now && self.has_air_for_replaced(links, own, part);
                if part.sent[links.link_to(first)] == Time::ZERO && is_wanted {
                    let asks = Self::asked_at_once(links, audience, part);
                    pick(Pick {
                        asks,
                        worth_at: part.arrived,
                        hasty_at: part.born_at() + patience,
                        ..Pick::new(Purpose::Fresh, feed, index, part.arrived)
                    });
                }
            }
            self.pick_repeats(now, links, feed, audience, pick);
        }
        self.pick_for_returners(now, links, pick);
    }

    /// Finds the small young records that ride in each home frame while a teammate has lately left. P6 counts from the moment
    /// that its link is back, and this node may not hear of that in time.
    fn pick_for_returners(&self, now: Time, links: &Links, pick: &mut impl FnMut(Pick)) {
        let has_left = |node: &NodeId| links.peer(*node).session.is_some() && !links.may_be_near(now, *node);
        let Some(node) = links.usual(now).iter().find(has_left) else { return };
        let (mut room, open_at) = (RETURNER_BYTES, self.budgets[links.radio].open_at(Purpose::Guess));
        for (feed, own) in self.own_feeds(links) {
            let young = own.parts.iter().enumerate().rev().take_while(|(_, part)| part.is_young(now));
            for (index, part) in young.filter(|(_, part)| part.count == 1 && part.is_live(now)) {
                let sent = part.sent[links.link_to(node)];
                if let Some(left) = room.checked_sub(part.bytes.len()).filter(|_| sent > Time::ZERO) {
                    room = left;
                    let at = open_at.max(sent + self.budgets[links.radio].channel.round * 9 / 10);
                    pick(Pick { waits_since: now, ..Pick::new(Purpose::Guess, feed, index, at) });
                }
            }
        }
    }

    /// Finds the small new records that a probe takes along. Its addressee can use them at once if it has a session,
    /// which saves the two frames of a greeting. They add half of a frame's overhead at most, and do not count as sent.
    pub(super) fn pick_for_probe(
        &self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        pick: &mut impl FnMut(Pick),
    ) {
        let Some(node) = audience.iter().next() else { return };
        let Some(session) = &links.peer(node).session else { return };
        let mut room = links.rate(audience).bytes_in(FRAME_OVERHEAD / 2);
        for (feed, own) in self
            .own_feeds(links)
            .filter(|(_, own)| session.kinds.shares(own.kind) && !self.is_held(links, own))
        {
            let young = own.lacking(node).rev().take_while(|(_, part)| part.is_young(now));
            for (index, part) in young.filter(|(_, part)| part.count == 1 && part.is_live(now)) {
                if let Some(left) = room.checked_sub(part.bytes.len() + PART_HEADER_BYTES) {
                    room = left;
                    pick(Pick::new(Purpose::Guess, feed, index, now));
                }
            }
        }
    }

    /// The neighbours that will probably miss a part of a new record, if this is its last and it has enough parts to
    /// be worth their answers.
    fn asked_at_once(links: &Links, audience: NodeSet, part: &Held) -> NodeSet {
        let listeners = audience & links.neighbours;
        if part.index + 1 < part.count || part.count < listeners.len() as u64 {
            return NodeSet::EMPTY;
        }
        listeners.iter().filter(|&node| links.losses.share(node) * part.count as f64 > 0.7).collect()
    }
}
