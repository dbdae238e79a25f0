//! Chooses the time-sensitive parts for a frame, and says when they need one (P6).
//!
//! A part goes once to everybody. For those who miss it there are `repeat` and `relay`.

use std::cmp::Reverse;
use std::time::Duration;

use rille_types::{NodeSet, Time};

use super::feed::Held;
use super::{DEADLINE, Urgent};
use crate::link::Links;
use crate::tempo::{Tempo, ms};
use crate::wire::{Draft, Feedback, Item, Part};

/// The room that parts leave for a question, and for saying that the acknowledgements did not fit.
const ASK_BYTES: usize = 7;
/// The room that they leave for a question or an answer about replication, which must follow them.
const CONFIRMATION_BYTES: usize = 12;
/// About what a part takes beside its bytes.
const PART_HEADER_BYTES: usize = 10;
/// The room that they leave for acknowledgements.
const FEEDBACK_BYTES: usize = 24;
/// The room that an answer gets, however short its slot is.
const ANSWER_BYTES: usize = 100;
/// A new part waits for a slot until it is this old. On a slow channel there may be none that is long enough.
const FRESH_PATIENCE: Duration = ms(180);
/// From this long after its first copy, a part that may not be needed gets room beyond a frame's slot.
const GUESS_ROOM_AGE: Duration = ms(150);

/// Why a part is sent, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    Fresh,
    /// A neighbour has denied it, and it can still arrive in time.
    Repeat,
    /// A neighbour has denied it, and it is too old for P6 or waits behind such a part. New records wait for it.
    Backlog,
    /// A neighbour has not said whether it arrived.
    Guess,
    /// It is another origin's, and a neighbour of both is falling behind.
    Help,
    /// As a backlog, but no record that can still arrive in time waits for it.
    Late,
    /// P6 does not cover it: it is relayed, or an old value.
    Spare,
}

/// A part that may be sent from `at` on.
pub struct Pick {
    pub reason: Reason,
    pub feed: usize,
    pub part: usize,
    pub at: Time,
    /// From when a repeat is worth a frame of its own, and who is then asked for an answer.
    pub worth_at: Time,
    pub asks: NodeSet,
    /// Whether its neighbour is in such danger of getting it late that bulk should make way.
    pub needs_way: bool,
    /// From when its frame waits neither for a slot nor for the usual back-off.
    pub hasty_at: Time,
    /// For a backlog, since when its neighbour has been one. The first to return is the first to run out of time.
    pub waits_since: Time,
    /// If it may not be needed, how many origins share the air for such guesses.
    pub guessers: u32,
}

impl Pick {
    /// Its place in a frame. A repeat that only rides along must not take the room of one that the frame leaves for.
    fn rank(&self, now: Time, broadcast: bool) -> (Reason, bool) {
        let rides = self.worth_at > now
            && (self.reason == Reason::Guess || self.reason == Reason::Repeat && broadcast);
        (if rides { Reason::Guess } else { self.reason }, rides)
    }

    /// One that asks for no frame as a repeat.
    pub fn new(reason: Reason, feed: usize, part: usize, at: Time) -> Self {
        Self {
            reason,
            feed,
            part,
            at,
            worth_at: Time::NEVER,
            asks: NodeSet::EMPTY,
            needs_way: false,
            hasty_at: Time::NEVER,
            waits_since: Time::ZERO,
            guessers: 0,
        }
    }
}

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

/// What a frame's parts ask of those that follow.
pub struct Filled {
    /// Whether pressing parts did not fit.
    pub has_more: bool,
    /// The room that one of them takes, if it was other items that kept it out.
    pub crowded_out: usize,
    /// Whether the frame tells bulk to make way.
    pub needs_way: bool,
}

impl Urgent {
    /// When a part is worth a frame for `audience`.
    pub fn due(&self, now: Time, links: &Links, audience: NodeSet) -> Due {
        let soon = self.confirmations_due(audience & links.neighbours).min(self.release_due());
        let is_asked = self.questions.is_open(audience);
        let mut due =
            Due { soon, fresh: Time::NEVER, repeat: Time::NEVER, hasty: Time::NEVER, is_asked, bytes: 0 };
        due.bytes = self.release_bytes(now) + self.confirmation_bytes(now, links, audience);
        due.hasty = self.load.announcements.due(audience & links.neighbours);
        // An origin that has asked waits to be told of a hole before it can fill it.
        let askers = self.questions.askers(audience);
        if self.schema.team.radio.broadcast
            && self.active_feeds().any(|(_, feed)| {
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
        if self.questions.has_news && self.schema.team.radio.broadcast {
            due.soon = due.soon.min(now);
        }
        let mut counted = Vec::new();
        self.pick_own(now, links, audience, &mut |pick| {
            let feed = &self.feeds[pick.feed];
            let is_old_guess = pick.reason == Reason::Guess
                && self.schema.team.radio.broadcast
                && now > feed.parts[pick.part].aired + GUESS_ROOM_AGE;
            if (pick.worth_at <= now || (pick.reason == Reason::Repeat || is_old_guess) && pick.at <= now)
                && !counted.contains(&(pick.feed, pick.part))
                && due.bytes < self.tempo.frame_bytes
            {
                counted.push((pick.feed, pick.part));
                due.bytes += feed.parts[pick.part].bytes.len() + PART_HEADER_BYTES;
            }
            due.hasty = due.hasty.min(pick.worth_at.max(pick.hasty_at));
            match pick.reason {
                Reason::Fresh if feed.is_latest && feed.parts[pick.part].count == 1 => {
                    due.soon = due.soon.min(pick.at);
                }
                Reason::Fresh => due.fresh = due.fresh.min(pick.at),
                _ if pick.hasty_at <= now => {}
                _ => due.repeat = due.repeat.min(pick.worth_at),
            }
            if self.schema.team.radio.broadcast && matches!(pick.reason, Reason::Repeat | Reason::Guess) {
                due.soon = due.soon.min(pick.at);
            }
        });
        due
    }

    fn confirmation_bytes(&self, now: Time, links: &Links, audience: NodeSet) -> usize {
        if self.confirmations_due(audience & links.neighbours) <= now { CONFIRMATION_BYTES } else { 0 }
    }

    /// Whether this node has written a record that can still arrive in time.
    pub fn is_racing(&self, now: Time) -> bool {
        self.own_feeds().any(|(_, own)| own.parts.back().is_some_and(|part| part.is_young(now)))
    }

    /// When this node's newest living record was written.
    pub fn last_written(&self) -> Option<Time> {
        self.own_feeds().filter_map(|(_, own)| own.parts.back()).map(Held::born_at).max()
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
    pub fn make_way(&mut self, now: Time, until: Time) {
        self.budget.pause(now, until);
    }

    fn pick_own(&self, now: Time, links: &Links, audience: NodeSet, pick: &mut impl FnMut(Pick)) {
        let Some(first) = self.reach(now, links, audience).iter().next() else { return };
        if !self.schema.team.radio.broadcast {
            return self.pick_addressed(now, links, first, pick);
        }
        for (feed, own) in self.own_feeds() {
            let recent = own.parts.iter().enumerate().rev();
            for (index, part) in recent.take_while(|(_, part)| now < part.arrived + DEADLINE) {
                // The old copy of an `all` record that is sent again would call the living ones before it dead.
                // A replaced version that has missed a home slot is not sent, or the newest would wait behind ever more.
                let is_free = own.is_latest && now < part.arrived + self.budget.channel.round * 9 / 8;
                let is_wanted = if is_free { part.expires > now } else { part.is_live(now) };
                if part.sent[first.index()] == Time::ZERO && is_wanted {
                    let asks = Self::asked_at_once(links, audience, part);
                    pick(Pick {
                        asks,
                        worth_at: part.arrived,
                        hasty_at: part.born_at() + FRESH_PATIENCE,
                        ..Pick::new(Reason::Fresh, feed, index, part.arrived)
                    });
                }
            }
            for node in audience.iter().filter(|node| links.may_be_near(now, *node)) {
                if own.acks[node.index()].frontier < own.top() {
                    self.pick_repeats(now, links, feed, node, pick);
                }
            }
        }
    }

    /// Finds the small new records that a probe takes along. Its addressee can use them at once if it has a session,
    /// which saves the two frames of a greeting. They add half of a frame's overhead at most, and do not count as sent.
    fn pick_for_probe(&self, now: Time, links: &Links, audience: NodeSet, pick: &mut impl FnMut(Pick)) {
        let Some(node) = audience.iter().next() else { return };
        let Some(session) = &links.peer(node).session else { return };
        let mut room = self.tempo.bytes_in(Tempo::FRAME_OVERHEAD / 2);
        for (feed, own) in self.own_feeds().filter(|(_, own)| session.kinds.shares(own.kind)) {
            let young = own.lacking(node).rev().take_while(|(_, part)| part.is_young(now));
            for (index, part) in young.filter(|(_, part)| part.count == 1 && part.is_live(now)) {
                if let Some(left) = room.checked_sub(part.bytes.len() + PART_HEADER_BYTES) {
                    room = left;
                    pick(Pick::new(Reason::Guess, feed, index, now));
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

    /// Adds feedback, and the parts that `audience` should get now.
    /// `insists`: whether to repeat all that is in doubt.
    pub fn fill(
        &mut self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        insists: bool,
        draft: &mut Draft,
    ) -> Filled {
        self.fill_report(now, links, audience, draft);
        self.questions.has_news = false;
        let reach = self.reach(now, links, audience);
        let mut picks = Vec::new();
        let is_due =
            |pick: &Pick| pick.at <= now || insists && matches!(pick.reason, Reason::Guess | Reason::Repeat);
        let mut keep = |pick| picks.extend(Some(pick).filter(is_due));
        self.pick_own(now, links, audience, &mut keep);
        self.pick_relays(now, links, audience, &mut keep);
        if reach.is_empty() {
            self.pick_for_probe(now, links, audience, &mut keep);
        }
        picks.sort_by_key(|pick| {
            let feed = &self.feeds[pick.feed];
            let priority = Reverse(self.schema[feed.kind].priority);
            (
                pick.rank(now, self.schema.team.radio.broadcast),
                priority,
                pick.waits_since,
                feed.parts[pick.part].since,
                pick.feed,
                pick.part,
            )
        });

        // Feedback goes ahead of pressing parts only when it is asked for. Otherwise a little room is kept for it.
        let mut holdings = Some(self.holdings(now, links, audience));
        if !draft.release() && self.questions.is_open(audience) {
            let wanted = picks.first().filter(|pick| pick.reason < Reason::Guess);
            let spare =
                wanted.map_or(0, |pick| self.feeds[pick.feed].parts[pick.part].bytes.len() + Part::OVERHEAD);
            self.fill_feedback(
                audience,
                holdings.take().unwrap_or_default(),
                spare.min(draft.room().saturating_sub(FEEDBACK_BYTES)),
                draft,
            );
        }
        let confirmation_bytes = self.confirmation_bytes(now, links, audience);
        let needs_way = self.budget.may_pause(now) && picks.iter().any(|pick| pick.needs_way);
        let (mut sent, mut asked, mut left) = (Vec::new(), NodeSet::EMPTY, None);
        let (mut crowded_out, mut has_late) = (0, false);
        for Pick { reason, feed, part, worth_at, asks, guessers, .. } in picks {
            let pressed = worth_at <= now;
            if let Some(holdings) = holdings.take_if(|_| reason == Reason::Spare && !sent.is_empty()) {
                self.fill_feedback(audience, holdings, ASK_BYTES, draft);
            }
            if matches!(reason, Reason::Help | Reason::Spare) && self.budget.open_at(reason) > now {
                continue;
            }
            let size = self.feeds[feed].parts[part].bytes.len();
            let is_long = draft.bytes.urgent as usize + size > self.tempo.frame_bytes / 4 && !sent.is_empty();
            if guessers > 0 && is_long && self.budget.guess_at() > now {
                continue;
            }
            if !sent.contains(&(feed, part)) {
                let spare = ASK_BYTES
                    + if sent.is_empty() {
                        0
                    } else {
                        confirmation_bytes + if holdings.is_some() { FEEDBACK_BYTES } else { 0 }
                    };
                let room = draft.room();
                if !self.push_part(now, links, audience, (feed, part), spare, draft) {
                    // Late parts that others have kept out must not call for frame after frame of those.
                    let is_left = reason == Reason::Fresh
                        || pressed && reason != Reason::Guess && (reason != Reason::Late || has_late);
                    if (is_left || pressed) && crowded_out == 0 && draft.bytes.urgent < size as u64 {
                        crowded_out = size + Part::OVERHEAD * 3 / 4;
                    }
                    left = left.max(is_left.then_some(reason));
                    continue;
                }
                sent.push((feed, part));
                has_late |= reason == Reason::Late;
                self.budget.pay(now, reason, room - draft.room(), pressed && sent.len() == 1, self.origins());
                if guessers > 0 {
                    self.budget.pay_guess(now, room - draft.room(), pressed && sent.len() == 1, guessers);
                }
                self.repeat_count += u64::from(matches!(reason, Reason::Repeat | Reason::Guess));
                let feed = &mut self.feeds[feed];
                feed.note_sent(feed.parts[part].seq, reach, now);
                tracing::trace!(
                    ?reason,
                    kind = feed.kind.0,
                    origin = feed.origin.0,
                    seq = feed.parts[part].seq,
                    pressed,
                    "part"
                );
            }
            if pressed {
                asked |= asks;
            }
        }
        self.fill_confirmations(now, links, audience, draft);
        if let Some(holdings) = holdings {
            self.fill_feedback(audience, holdings, ASK_BYTES, draft);
        }
        self.load.congestion.note_frame(now, audience, links.neighbours, left.is_some());
        let is_behind = left.is_some() && self.load.congestion.is_lagging(now) && self.budget.may_pause(now);
        let needs_way = needs_way || is_behind || left == Some(Reason::Backlog);
        if needs_way {
            draft.push(&Item::Feedback(Feedback::More));
        }
        if left != Some(Reason::Repeat) {
            self.questions.ask(now, asked, left == Some(Reason::Backlog), draft);
        }
        self.fill_bases(links, audience, draft);
        self.lateness.fill(audience, draft);
        self.reports.fill_relayed(now, links, audience, draft);
        Filled { has_more: left.is_some(), crowded_out, needs_way }
    }
}
