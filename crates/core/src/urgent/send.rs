//! Chooses the time-sensitive parts for a frame, and says when they need one (P6).
//!
//! A part goes once to everybody. For those who miss it there are `repeat` and `relay`.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Policy, Time};

use super::feed::{Feed, Held};
use super::{DEADLINE, Urgent};
use crate::link::{Links, Session};
use crate::tempo::ms;
use crate::wire::{Draft, Item, Part};

/// The last moment after its birth at which a repeat can still arrive in time.
pub const LAST_CALL: Duration = ms(485);
/// A neighbour's backlog of parts is looked at this far from each end.
const WINDOW: usize = 48;
/// Each new part earns this multiple of its airtime for repeats, so that a busy origin can afford its share of them.
const REPEATS_EARNED: f64 = 2.0;

/// Why a part is sent, most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    Fresh,
    Repeat,
    Relay,
    /// It is past the deadline, but alive.
    Backlog,
}

/// A part that may be sent from `at` on, and whether it is then worth a frame of its own.
pub struct Pick {
    pub reason: Reason,
    pub feed: usize,
    pub part: usize,
    pub at: Time,
    pub prompt: bool,
}

/// From when a frame is needed.
pub struct Due {
    /// For a new `latest` value or a confirmation, which can be held a little.
    pub soon: Time,
    pub at_once: Time,
    /// Whether a part has never been sent.
    pub has_new: bool,
}

impl Urgent {
    /// When a part is worth a frame for `audience`.
    pub fn due(&self, now: Time, links: &Links, audience: NodeSet) -> Due {
        let soon = self.confirmations_due(!(audience & links.neighbours).is_empty());
        let mut due = Due { soon, at_once: Time::NEVER, has_new: false };
        self.pick_own(now, links, audience, &mut |pick| {
            due.has_new |= pick.reason == Reason::Fresh;
            match pick.reason {
                Reason::Fresh if self.is_latest(&self.feeds[0].parts[pick.part]) => {
                    due.soon = due.soon.min(pick.at)
                }
                _ if pick.prompt => due.at_once = due.at_once.min(pick.at),
                _ => {}
            }
        });
        due
    }

    pub(super) fn is_latest(&self, part: &Held) -> bool {
        part.kind.is_some_and(|kind| self.schema[kind].policy == Policy::Latest)
    }

    /// Whether this node has written a record that can still arrive in time.
    pub fn is_racing(&self, now: Time) -> bool {
        self.feeds[0].parts.back().is_some_and(|part| now < part.born_at() + DEADLINE)
    }

    fn pick_own(&self, now: Time, links: &Links, audience: NodeSet, pick: &mut impl FnMut(Pick)) {
        let own = &self.feeds[0];
        let Some(first) = self.reach(now, links, audience).iter().next() else { return };
        for (index, part) in
            own.parts.iter().enumerate().rev().take_while(|(_, part)| now < part.arrived + DEADLINE)
        {
            if part.aired[first.index()] == Time::ZERO && part.expires > now {
                pick(Pick { reason: Reason::Fresh, feed: 0, part: index, at: part.arrived, prompt: true });
            }
        }
        for node in (audience & links.heard).iter().filter(|node| own.acked[node.index()] < own.top()) {
            self.pick_repeats(now, links, node, pick);
        }
    }

    /// Adds acknowledgements, and the parts that `audience` should get now. `latency`: the time to reach it.
    pub fn fill(
        &mut self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        latency: Duration,
        draft: &mut Draft,
    ) {
        self.latency = latency;
        let reach = self.reach(now, links, audience);
        let mut picks = Vec::new();
        let mut keep =
            |pick: Pick| picks.extend((pick.at <= now).then_some((pick.reason, pick.feed, pick.part)));
        self.pick_own(now, links, audience, &mut keep);
        if self.relays.solvent_at() <= now {
            self.pick_relays(now, links, audience, &mut keep);
        }
        picks.sort_unstable();
        // The first part must fit, even in a small frame of a large team.
        let mut frontiers = Some(self.frontiers(now)).filter(|list| !list.is_empty()).map(Item::Frontiers);
        let mut sent = Vec::new();
        for (reason, feed, part) in picks {
            if sent.contains(&(feed, part)) {
                continue;
            }
            let room = draft.room();
            if !draft.push(&Item::Part(self.part(now, feed, part))) {
                continue;
            }
            sent.push((feed, part));
            self.note_sent(now, reason, (feed, part), reach, latency, room - draft.room());
            frontiers.take_if(|item| draft.push(item));
        }
        frontiers.take_if(|item| draft.push(item));
        if !(audience & links.neighbours).is_empty() {
            self.fill_confirmations(now, reach, draft);
        }
    }

    fn frontiers(&self, now: Time) -> Vec<(NodeId, crate::wire::Frontier)> {
        let others = self.current_feeds().filter(|(index, feed)| *index != 0 && feed.frontier() > 0);
        others.map(|(_, feed)| (feed.origin, feed.tell_frontier(now))).collect()
    }

    fn part(&self, now: Time, feed_index: usize, index: usize) -> Part<'_> {
        let feed = &self.feeds[feed_index];
        let part = &feed.parts[index];
        Part {
            relayed: (feed_index != 0).then_some((feed.origin, feed.boot)),
            kind: part.kind.expect("only parts of known types are picked"),
            seq: part.seq,
            dead_from: feed.dead_from(now, index),
            age_millis: ((now.0 as i64 - part.born) as u64).div_ceil(1000),
            index: part.index,
            count: part.count,
            superseded: part.superseded,
            bytes: &part.bytes,
        }
    }

    fn note_sent(
        &mut self,
        now: Time,
        reason: Reason,
        place: (usize, usize),
        reach: NodeSet,
        latency: Duration,
        bytes: usize,
    ) {
        let airtime = self.tempo.airtime(bytes).as_secs_f64();
        // Parts that share a frame do not each pay for its overhead.
        let marginal = airtime - self.tempo.airtime(0).as_secs_f64();
        match reason {
            Reason::Fresh => _ = self.repeats.spend(now, -REPEATS_EARNED * airtime),
            Reason::Relay => _ = self.relays.spend(now, marginal),
            Reason::Backlog => {
                let share_of_frame = bytes as f64 / self.tempo.frame_bytes as f64;
                // Every origin has a backlog when a link returns, so it costs more as the queue grows.
                let crowding = latency.div_duration_f64(self.tempo.full_frame * 2 + ms(10)).max(1.0);
                let crowding = crowding * self.youngest.iter().flatten().count() as f64;
                self.backlog.spend(now, share_of_frame * crowding * self.tempo.full_frame.as_secs_f64());
            }
            Reason::Repeat => {
                self.repeats.spend(now, marginal.midpoint(airtime));
                self.repeat_count += 1;
            }
        }
        let is_latest = self.is_latest(&self.feeds[place.0].parts[place.1]);
        let feed = &mut self.feeds[place.0];
        let part = &mut feed.parts[place.1];
        for node in reach.iter() {
            part.aired[node.index()] = now + latency;
            if is_latest {
                feed.relayed[node.index()] = now;
            }
        }
    }
}

/// The oldest and the newest parts that `node` has not acknowledged.
pub fn lacking(feed: &Feed, node: NodeId) -> impl Iterator<Item = (usize, &Held)> {
    let (first, end) = (feed.position(feed.acked[node.index()]), feed.parts.len());
    let oldest_end = end.min(first + WINDOW);
    (first..oldest_end)
        .chain(end.saturating_sub(WINDOW).max(oldest_end)..end)
        .map(|index| (index, &feed.parts[index]))
}

/// Whether `node` has spoken since the last copy of `part` should have reached it.
pub fn is_denied(part: &Held, node: NodeId, session: &Session) -> bool {
    session.spoke_at > part.aired[node.index()]
}
