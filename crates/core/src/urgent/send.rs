//! Chooses the time-sensitive parts for a frame, and says when they need one (P6).
//!
//! A shift has millions of deliveries, so each must fail less than once in about 10^9. Sending everything nine
//! times would fill the channel. Instead a part goes once; neighbours that see another without it add it to frames
//! that leave anyway; and only as the deadline nears does the origin repeat it in frames of its own.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Policy, Time};

use super::feed::{Feed, Held};
use super::{DEADLINE, Urgent};
use crate::link::{Links, Session};
use crate::tempo::{knob, ms};
use crate::wire::{Draft, Item, Part};

/// The last moment after its birth at which a repeat can still arrive in time.
const LAST_CALL: Duration = ms(485);
/// A neighbour's backlog of parts is looked at this far from each end.
const WINDOW: usize = 48;

/// The ages at which an origin starts repeating, and how fast. They shrink as a link's loss grows.
struct Alarms {
    /// The neighbour has said that it lacks a living part.
    denied: Duration,
    /// It has said nothing about a living part.
    silent: Duration,
    /// It has said that it lacks a value and all the versions since. These were tries too, so there is more time.
    denied_versions: Duration,
    silent_versions: Duration,
    gap: Duration,
}

impl Alarms {
    fn new(loss: f64, broadcast: bool) -> Self {
        if !broadcast && loss < 0.03 {
            // The radio has retried already.
            return Self {
                denied: ms(knob("UD", 150.0) as u64),
                silent: ms(300),
                denied_versions: ms(300),
                silent_versions: if loss < 0.003 { DEADLINE } else { ms(380) },
                gap: ms(100),
            };
        }
        let scale = if loss < 0.14 { 1.0 } else { -(loss - 0.04).log10() };
        let scaled = |millis: f64| Duration::from_micros((millis * scale * 1000.0) as u64);
        Self {
            denied: scaled(knob("DEN", 120.0)),
            silent: scaled(knob("SIL", 250.0)),
            denied_versions: scaled(knob("DENV", 240.0)),
            silent_versions: scaled(knob("SILV", 330.0)),
            gap: scaled(25.0),
        }
    }
}

/// Why a part is sent, most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Fresh,
    Repeat,
    Relay,
    /// It is past the deadline, but alive.
    Backlog,
}

/// A part that may be sent from `at` on, and whether it is then worth a frame of its own.
struct Pick {
    reason: Reason,
    feed: usize,
    part: usize,
    at: Time,
    prompt: bool,
}

impl Urgent {
    /// When a part is worth a frame for `audience`.
    pub fn due(&self, now: Time, links: &Links, audience: NodeSet) -> (Time, Time) {
        let mut fresh = self.confirmations_due(!(audience & links.neighbours).is_empty());
        let mut due = Time::NEVER;
        self.pick_own(now, links, audience, &mut |pick| match pick.reason {
            Reason::Fresh => fresh = fresh.min(pick.at),
            _ if pick.prompt => due = due.min(pick.at),
            _ => {}
        });
        (fresh, due)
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

    fn pick_repeats(&self, now: Time, links: &Links, node: NodeId, pick: &mut impl FnMut(Pick)) {
        let (own, session, loss) = (&self.feeds[0], links.session(node), links.peer(node).loss);
        let alarms = Alarms::new(loss.min(0.6), self.schema.team.radio.broadcast);
        let (mut alarm, mut oldest, mut last_call, mut denials) = (Time::NEVER, Time::NEVER, Time::ZERO, 0);
        for (_, part) in lacking(own, node).filter(|(_, part)| now < part.born_at() + LAST_CALL) {
            let (born, denied) = (part.born_at(), is_denied(part, node, session));
            denials += u32::from(denied && part.index == 0);
            let age = match part.superseded {
                true if session.spoke_at >= born + alarms.denied_versions => Duration::ZERO,
                false if denied => alarms.denied,
                true => alarms.silent_versions,
                false => alarms.silent,
            };
            (alarm, oldest, last_call) = (alarm.min(born + age), oldest.min(born), born + LAST_CALL);
        }
        if denials as f64 >= knob("TWO", 2.0) {
            alarm = alarm.min(oldest + alarms.denied_versions.mul_f64(knob("TWOA", 1.0)));
        }
        // Each frame of its that fails to come makes it likelier that the link is down.
        let missed = (now - session.expected_by).as_secs_f64() / self.tempo.brisk_beacon.as_secs_f64();
        let left = (oldest.min(now) + LAST_CALL - now).saturating_sub(self.latency);
        let gap = alarms
            .gap
            .max(left.mul_f64(alarms.gap.as_secs_f64() * knob("LEFT", 14.0)))
            .mul_f64(1.0 + missed * missed * knob("MISS", 1.0));
        // No number of repeats gets through such a link in time, and they would slow the others.
        let hopeless = loss > 0.6;
        for (index, part) in lacking(own, node).filter(|(_, part)| part.is_live(now)) {
            let (sent, solvent) = (part.aired[node.index()] - self.latency, self.repeats.solvent_at());
            let reason = if now < part.born_at() + DEADLINE { Reason::Repeat } else { Reason::Backlog };
            let mut pick =
                |at: Time, prompt| pick(Pick { reason, feed: 0, part: index, at: at.max(solvent), prompt });
            if (sent + gap).max(alarm).max(solvent).max(now) < last_call && !hopeless {
                pick((sent + gap).max(alarm), reason == Reason::Repeat);
            }
            if oldest != Time::NEVER && !hopeless && reason == Reason::Repeat {
                pick(
                    (sent + gap / 2).max(alarm.min(oldest + alarms.silent_versions.mul_f64(knob("RA", 0.8)))),
                    false,
                );
            }
            if is_denied(part, node, session) {
                pick(part.born_at() + alarms.denied, false);
            }
        }
    }

    fn pick_relays(&self, now: Time, links: &Links, audience: NodeSet, pick: &mut impl FnMut(Pick)) {
        for (feed_index, feed) in self.current_feeds().filter(|(index, _)| *index != 0) {
            let listeners = (audience & links.neighbours) - NodeSet::of(feed.origin);
            for node in listeners.iter().filter(|node| feed.acked[node.index()] < feed.top()) {
                let session = links.session(node);
                // A node that has just come into range may not have heard the origin yet.
                let direct =
                    session.hears.contains(feed.origin) || now < session.since + self.tempo.brisk_beacon;
                // A neighbour of the origin is helped only once it has missed a second chance.
                let overdue = |(_, part): (usize, &Held)| {
                    now < part.born_at() + LAST_CALL
                        && (session.spoke_at >= part.arrived + ms(knob("OVER", 130.0) as u64)
                            || is_denied(part, node, session)
                                && !part.superseded
                                && now >= part.born_at() + ms(knob("HELP", 500.0) as u64))
                };
                if direct && !(self.schema.team.radio.broadcast && lacking(feed, node).any(overdue)) {
                    continue;
                }
                for (index, part) in lacking(feed, node).filter(|(_, part)| part.is_live(now)) {
                    let Some(kind) = part.kind else { continue };
                    let aired = part.aired[node.index()];
                    let at = match self.schema[kind].policy {
                        _ if direct => aired + ms(knob("HGAP", 40.0) as u64),
                        _ if !is_denied(part, node, session) => continue,
                        // Those out of the origin's range get only some versions of a busy key.
                        Policy::Latest if aired == Time::ZERO => {
                            feed.relayed[node.index()] + ms(knob("RELAY", 170.0) as u64)
                        }
                        _ => aired,
                    };
                    pick(Pick { reason: Reason::Relay, feed: feed_index, part: index, at, prompt: false });
                }
            }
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
        let airtime = self.tempo.airtime(bytes);
        match reason {
            Reason::Fresh => {}
            Reason::Relay => _ = self.relays.spend(now, (airtime - self.tempo.airtime(0)).as_secs_f64()),
            Reason::Repeat | Reason::Backlog => {
                self.repeats.spend(now, airtime.as_secs_f64());
                self.repeat_count += 1;
            }
        }
        let feed = &mut self.feeds[place.0];
        let part = &mut feed.parts[place.1];
        let is_latest = part.kind.is_some_and(|kind| self.schema[kind].policy == Policy::Latest);
        for node in reach.iter() {
            part.aired[node.index()] = now + latency;
            if is_latest {
                feed.relayed[node.index()] = now;
            }
        }
    }
}

/// The oldest and the newest parts that `node` has not acknowledged.
fn lacking(feed: &Feed, node: NodeId) -> impl Iterator<Item = (usize, &Held)> {
    let (first, end) = (feed.position(feed.acked[node.index()]), feed.parts.len());
    let oldest_end = end.min(first + WINDOW);
    (first..oldest_end)
        .chain(end.saturating_sub(WINDOW).max(oldest_end)..end)
        .map(|index| (index, &feed.parts[index]))
}

/// Whether `node` has spoken since the last copy of `part` should have reached it.
fn is_denied(part: &Held, node: NodeId, session: &Session) -> bool {
    session.spoke_at > part.aired[node.index()]
}
