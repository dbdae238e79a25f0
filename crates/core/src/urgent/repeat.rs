//! Says when an origin sends a part again (P6).
//!
//! A shift has millions of deliveries, so each must fail less than once in about 10^9: nine tries at 10% loss.
//! Sending everything nine times would fill the channel. Instead the tries come late, so that nearly all are never
//! needed, and they come faster as the deadline nears. A part that the neighbour has *denied*, by saying that it
//! lacks it, is certain to be needed, so only the repeats to a silent neighbour are rationed.

use std::iter::repeat;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::budget::Budget;
use super::feed::{Feed, Held};
use super::send::{Pick, Reason};
use super::{CROWD, DEADLINE, LAST_CALL, Urgent};
use crate::link::{Links, Session};
use crate::tempo::{Tempo, ms};

/// No number of repeats gets through a link that loses more than this, and they would slow the others.
const HOPELESS_LOSS: f64 = 0.8;
/// While this much time is left, or less, repeats come at their least gap. Before, the gap is longer in proportion.
const FINAL_SPURT: Duration = ms(70);

/// A neighbour that has fewer neighbours in common with the origin gets few tries from others, so its ages shrink.
const ENOUGH_HELPERS: usize = 2;
const UNHELPED_SCALE: f64 = 0.6;
/// Ages shrink no further than this, or repeats would start before any acknowledgement could come.
const LEAST_AGE_SCALE: f64 = 0.3;

/// A record is in *danger* when it is this old, on a link that is this old. Both shrink on poor links, down to a half.
const DANGER_AGE: Duration = ms(280);
const DANGER_LINK_AGE: Duration = ms(100);
const LEAST_DANGER_SCALE: f64 = 0.5;
/// Its neighbour must have been heard within this share of a beacon, or longer where a silence says less.
const DANGER_SILENCE: f64 = 0.5;
/// Its repeats then come at this gap, as far as the radio allows.
const DANGER_GAP: Duration = ms(5);
/// They ignore the back-off if the neighbour still lacked the record this long after it was first sent.
const MISSED_AFTER: Duration = ms(190);
/// After this long it has missed the first copy, and the record rides in every frame that leaves anyway.
const DOUBTED_AFTER: Duration = ms(80);
/// A link is poor where a silence says less than this.
const POOR_SUSPICION: f64 = 0.8;
/// There, bulk makes way for a part in danger that is this old. The versions of a busy key never are.
const WAY_AGE: Duration = ms(250);
/// And this many frames of the backlog before it are repeated without a denial.
const BOLD_FRAMES: usize = 3;
/// On a good link, repeats are at least this share of the latency apart.
const LATENCY_SHARE: f64 = 0.4;

/// Repeats ask for an answer where a silence says less than this.
const ASK_SUSPICION: f64 = 0.5;

/// A record is nearly whole when at most one in this many of its parts is missing.
const NEARLY_WHOLE: u64 = 4;

/// Of each feed, this many parts are offered to one neighbour at a time.
const WINDOW: usize = 256;
/// The frames of a backlog that are on their way while an answer is, beside those in the wait for the answer.
const FLIGHT_FRAMES: f64 = 6.0;
/// A repeat to a silent neighbour waits for this many times the air that those before it take. The first asks for
/// an answer, which usually spares the others.
const SILENT_PATIENCE: u32 = 5;

/// The ages at which an origin starts repeating, and how fast.
struct Alarms {
    /// The neighbour has said that it lacks a living part.
    denied: Duration,
    /// It has said nothing about a living part.
    silent: Duration,
    /// It has said that it lacks a value and all the versions since. These were tries too, so there is more time.
    denied_versions: Duration,
    silent_versions: Duration,
    /// It has said nothing, and a frame leaves anyway.
    rides: Duration,
    least_gap: Duration,
    /// How far each promised frame that fails to come speaks for a link that is down.
    suspicion: f64,
}

impl Alarms {
    /// The ages shrink as the `risk` that a try fails grows, so that the chance of being late stays the same.
    fn new(risk: f64, broadcast: bool, helpers: usize) -> Self {
        if !broadcast && risk < 0.03 {
            // The radio retries each frame, so two tries are as good as nine.
            let silent_versions = if risk < 0.003 { DEADLINE } else { ms(380) };
            return Self {
                denied: ms(150),
                silent: ms(300),
                denied_versions: ms(300),
                silent_versions,
                rides: silent_versions * 4 / 5,
                least_gap: ms(100),
                suspicion: 1.0,
            };
        }
        let suspicion = if risk < 0.14 { 1.0 } else { -(risk - 0.04).log10() };
        let scale =
            if !broadcast || helpers < ENOUGH_HELPERS { suspicion * UNHELPED_SCALE } else { suspicion };
        let age = |millis| ms(millis).mul_f64(scale.max(LEAST_AGE_SCALE));
        // With broadcast many frames leave anyway. Early rides in them let frames of their own come later.
        let [denied, denied_versions, rides] = if broadcast { [170, 280, 130] } else { [120, 240, 264] };
        Self {
            denied: age(denied),
            silent: age(250),
            denied_versions: age(denied_versions),
            silent_versions: age(if helpers >= CROWD { 480 } else { 330 }),
            rides: age(if helpers >= CROWD { 384 } else { rides }),
            least_gap: ms(25).mul_f64(scale),
            suspicion,
        }
    }
}

/// How far a neighbour is behind with a stream or a key.
#[derive(Clone, Copy)]
struct Lag {
    /// The birth of the oldest record that waits, and can still arrive in time.
    since: Time,
    /// From when repeats are worth frames of their own.
    alarm: Time,
    /// How many versions it has denied.
    denials: u32,
    /// When that record was first sent.
    aired: Time,
}

/// One neighbour's need of one of this node's feeds.
struct Need<'a> {
    now: Time,
    tempo: &'a Tempo,
    feed: &'a Feed,
    feed_index: usize,
    node: NodeId,
    session: &'a Session,
    alarms: Alarms,
    /// Whether it is worth frames of its own.
    has_hope: bool,
    /// Whether it is known to hear this node.
    is_neighbour: bool,
    /// When it last came into range, or said that it hears this node.
    mutual_at: Time,
    budget: &'a Budget,
    /// Whether the stream or key at hand is in danger of being late.
    is_in_danger: bool,
    /// Whether the neighbour has spoken well after the oldest record at hand was sent, and lacked it.
    has_missed: bool,
    broadcast: bool,
    /// The bytes of the undenied parts so far.
    silent_bytes: usize,
}

impl Urgent {
    /// Finds the parts of one of this node's feeds that `node` should be sent again.
    pub(super) fn pick_repeats(
        &self,
        now: Time,
        links: &Links,
        feed_index: usize,
        node: NodeId,
        pick: &mut impl FnMut(Pick),
    ) {
        let (feed, session) = (&self.feeds[feed_index], links.session(node));
        if !session.kinds.shares(feed.kind) {
            return;
        }
        let helpers = (session.hears & links.neighbours).len();
        let mut need = Need {
            now,
            tempo: &self.tempo,
            feed,
            feed_index,
            node,
            session,
            alarms: Alarms::new(links.losses.risk(node), self.schema.team.radio.broadcast, helpers),
            has_hope: links.losses.share(node) <= HOPELESS_LOSS,
            is_neighbour: links.neighbours.contains(node),
            mutual_at: self.mutual_at[node.index()],
            budget: &self.budget,
            is_in_danger: false,
            has_missed: false,
            broadcast: self.schema.team.radio.broadcast,
            silent_bytes: 0,
        };
        match feed.is_latest {
            true => need.pick_values(pick),
            false => need.pick_stream(pick),
        }
    }
}

impl Need<'_> {
    /// An `all` record waits for every living one before it, so they are all as pressing as the oldest young one.
    fn pick_stream(&mut self, pick: &mut impl FnMut(Pick)) {
        let Self { now, feed, node, .. } = *self;
        let waiting = feed.position(feed.acks[node.index()].frontier);
        let young = feed.parts.partition_point(|part| !part.is_young(now));
        let lag = feed.parts.get(waiting.max(young)).map(|part| {
            let since = part.born_at();
            let alarm = if waiting < young { since } else { since + self.alarms.silent };
            Lag { since, alarm, denials: 0, aired: part.aired }
        });
        let lag = lag.filter(|_| self.can_cross());
        self.is_in_danger = lag.is_some_and(|lag| self.endangers(lag));
        self.has_missed = waiting >= young && lag.is_some_and(|lag| self.lacked(lag, MISSED_AFTER));
        let living = feed.lacking(node).filter(|(_, part)| part.is_live(now));
        let wanted: Vec<_> = feed.closing(now, node).chain(living).take(WINDOW).collect();
        let on_the_way = wanted.iter().filter(|(_, part)| !self.is_denied(part));
        let mut room = self.flight_bytes().saturating_sub(on_the_way.map(|(_, part)| part.bytes.len()).sum());
        let mut reason = Reason::Repeat;
        for (index, part) in wanted {
            if !part.is_young(now) {
                reason = Reason::Backlog;
            }
            if self.is_denied(part) {
                if reason == Reason::Backlog && room == 0 {
                    continue;
                }
                room = room.saturating_sub(part.bytes.len());
                if reason == Reason::Backlog && lag.is_none() {
                    let at = self.budget.open_at(Reason::Late);
                    self.offer(pick, Reason::Late, index, at, at);
                    continue;
                }
                // A small part is held a little, in case a frame leaves anyway.
                let is_held = reason == Reason::Repeat && part.count == 1;
                let worth_at = if is_held { part.born_at() + self.alarms.denied } else { now };
                self.offer(pick, reason, index, now, worth_at);
            } else if reason == Reason::Backlog && self.silent_bytes == 0 && self.is_answering() {
                // The question or its answer may be lost, and the rest of the backlog waits for it.
                let last =
                    feed.sent[node.index()] + self.tempo.answer_gap * 3 / 2 + self.tempo.full_frame * 2;
                let at = last.max(self.budget.open_at(Reason::Guess));
                self.offer(pick, Reason::Guess, index, at, at);
                // Repeats of later parts keep putting that off, though they all wait for this one.
                match lag {
                    Some(lag) => self.offer_undenied(pick, index, lag),
                    None => self.silent_bytes = part.bytes.len(),
                }
            } else if let Some(lag) = lag.filter(|_| reason == Reason::Repeat || self.may_guess_backlog(part))
            {
                self.offer_undenied(pick, index, lag);
            }
        }
    }

    /// Whether all that the neighbour lacks of a stream could reach it within the deadline.
    fn can_cross(&self) -> bool {
        let mut living = self.feed.lacking(self.node).filter(|(_, part)| part.is_live(self.now));
        let mut bytes = 0;
        living.all(|(_, part)| {
            bytes += part.bytes.len();
            self.tempo.bytes_time(bytes) < DEADLINE
        })
    }

    /// A `latest` value is as pressing as the oldest young version of its key that has not arrived.
    fn pick_values(&mut self, pick: &mut impl FnMut(Pick)) {
        let Self { now, feed, node, .. } = *self;
        let young = feed.lacking(node).rev().take_while(|(_, part)| part.is_young(now)).take(WINDOW);
        let young: Vec<_> = young.collect();
        let mut lags = Vec::<(u64, Lag)>::new();
        let records = young.chunk_by(|(_, a), (_, b)| a.seq - a.index == b.seq - b.index).rev();
        for (&(index, part), lacking) in records.flat_map(|parts| parts.iter().rev().zip(repeat(parts.len())))
        {
            let place = lags.iter().rposition(|(line, _)| *line == part.line).unwrap_or_else(|| {
                let lag = Lag { since: part.since, alarm: Time::NEVER, denials: 0, aired: part.aired };
                lags.push((part.line, lag));
                lags.len() - 1
            });
            let lag = self.add_version(lags[place].1, part);
            lags[place].1 = lag;
            (self.is_in_danger, self.has_missed) = (self.endangers(lag), self.lacked(lag, MISSED_AFTER));
            // A replaced version that is nearly whole is far quicker to finish than the new one.
            let is_nearly_whole = lacking as u64 * NEARLY_WHOLE <= part.count && now < part.expires;
            if !(part.is_live(now) || is_nearly_whole && now >= lag.since + self.alarms.denied_versions) {
                continue;
            }
            if self.is_denied(part) {
                let at = lag.alarm.min(part.born_at() + self.alarms.denied);
                self.offer(pick, Reason::Repeat, index, at, at);
            } else {
                self.offer_undenied(pick, index, lag);
            }
        }
        self.is_in_danger = false;
        let old = feed.lacking(node).take_while(|(_, part)| !part.is_young(now));
        let old = old.filter(|(_, part)| part.is_live(now)).chain(feed.closing(now, node));
        for (index, _) in old.take(WINDOW).filter(|(_, part)| self.is_denied(part)) {
            self.offer(pick, Reason::Spare, index, self.budget.open_at(Reason::Spare), Time::NEVER);
        }
    }

    fn add_version(&self, lag: Lag, part: &Held) -> Lag {
        let (alarms, born, denied) = (&self.alarms, part.born_at(), self.is_denied(part));
        let age = match part.superseded {
            // A record of several parts rarely arrives whole by luck, so its later versions count for little.
            _ if denied && part.count > 1 => Duration::ZERO,
            true if self.session.spoke_at >= born + alarms.denied_versions => Duration::ZERO,
            false if denied => alarms.denied,
            true if part.count == 1 => alarms.silent_versions,
            _ => alarms.silent,
        };
        let denials = lag.denials + u32::from(denied && part.index == 0);
        let alarm = if denials >= 2 { lag.since + alarms.denied_versions } else { Time::NEVER };
        Lag { alarm: alarm.min(lag.alarm).min(born + age), denials, ..lag }
    }

    /// Whether the usual repeats have failed, though the link seems to be up and has had time for them.
    fn endangers(&self, lag: Lag) -> bool {
        let scale = self.alarms.suspicion.max(LEAST_DANGER_SCALE);
        let unheard = (self.now - self.session.heard_at).div_duration_f64(self.tempo.brisk_beacon);
        self.is_neighbour
            && self.now >= lag.since + DANGER_AGE.mul_f64(scale)
            && self.now >= self.session.since + DANGER_LINK_AGE.mul_f64(scale)
            && unheard * self.alarms.suspicion < DANGER_SILENCE
    }

    /// Whether the neighbour still lacked the oldest record this long `after` it was first sent. Without broadcast
    /// a frame may be in the radio for far longer, behind those for others.
    fn lacked(&self, lag: Lag, after: Duration) -> bool {
        self.broadcast && self.session.spoke_at - after > lag.aired
    }

    fn is_answering(&self) -> bool {
        self.is_neighbour && self.now < self.session.heard_at + self.tempo.brisk_beacon
    }

    /// How much of a backlog may be on its way at once: enough to last until an answer comes. A node cannot see its
    /// radio's queue, and new records would wait behind any more.
    fn flight_bytes(&self) -> usize {
        let frames = FLIGHT_FRAMES + self.tempo.answer_gap.div_duration_f64(self.tempo.full_frame);
        (frames * self.tempo.frame_bytes as f64) as usize
    }

    /// Guesses at a backlog would crowd out the parts that are known to be needed. One is enough to ask for an answer,
    /// unless answers keep being lost while the channel has room.
    fn may_guess_backlog(&self, part: &Held) -> bool {
        let is_bold = self.is_in_straits() && self.budget.light_at() <= self.now;
        let most = if is_bold { self.tempo.frame_bytes * BOLD_FRAMES } else { self.tempo.frame_bytes / 8 };
        self.silent_bytes == 0 || self.silent_bytes + part.bytes.len() < most
    }

    /// Whether a record is in danger on a poor link.
    fn is_in_straits(&self) -> bool {
        self.is_in_danger && self.alarms.suspicion < POOR_SUSPICION
    }

    fn is_denied(&self, part: &Held) -> bool {
        self.is_neighbour && self.feed.is_denied(part, self.node)
    }

    fn offer_undenied(&mut self, pick: &mut impl FnMut(Pick), index: usize, lag: Lag) {
        let part = &self.feed.parts[index];
        let patience = self.tempo.bytes_time(self.silent_bytes) * SILENT_PATIENCE;
        self.silent_bytes += part.bytes.len();
        let (sent, gap) = (part.sent[self.node.index()] + patience, self.repeat_gap(lag));
        // A place in a frame that leaves anyway costs far less, so it is taken sooner and more often.
        let rides_at = match self.lacked(lag, DOUBTED_AFTER) {
            true => sent,
            false => (sent + gap / 2).max(lag.alarm.min(lag.since + self.alarms.rides)),
        };
        let worth_at = (sent + gap).max(lag.alarm);
        let open_at =
            if self.is_in_danger { self.budget.spurt_at() } else { self.budget.open_at(Reason::Guess) };
        self.offer(pick, Reason::Guess, index, rides_at.max(open_at), worth_at.max(open_at));
    }

    /// Offers a part to frames that leave from `at` on, and asks for a frame at `worth_at`.
    fn offer(&self, pick: &mut impl FnMut(Pick), reason: Reason, part: usize, at: Time, worth_at: Time) {
        let held = &self.feed.parts[part];
        let is_hasty = self.is_in_danger && self.has_missed && self.budget.allows_haste();
        // An answer costs a frame too, so it pays only where it may spare several.
        let is_dear = self.alarms.suspicion < ASK_SUSPICION
            || is_hasty
            || !self.is_neighbour
            || held.count > 1
            || !held.is_young(self.now);
        pick(Pick {
            worth_at: if self.has_hope { worth_at } else { Time::NEVER },
            asks: if is_dear || reason == Reason::Backlog { NodeSet::of(self.node) } else { NodeSet::EMPTY },
            needs_way: self.is_in_straits() && self.now >= held.born_at() + WAY_AGE,
            is_hasty,
            waits_since: if reason == Reason::Backlog { self.session.since } else { Time::ZERO },
            ..Pick::new(reason, self.feed_index, part, at)
        });
    }

    fn repeat_gap(&self, lag: Lag) -> Duration {
        let left = (lag.since + LAST_CALL - self.now).saturating_sub(self.tempo.full_frame * 3);
        let leisure =
            if self.alarms.least_gap < FINAL_SPURT { left.div_duration_f64(FINAL_SPURT) } else { 1.0 };
        // Each frame of the neighbour's that fails to come, or to name this node, speaks for a link that is down.
        let expected_by = self.mutual_at + (self.session.expected_by - self.session.heard_at);
        let missed = (self.now - expected_by).div_duration_f64(self.tempo.brisk_beacon);
        let least =
            if self.is_in_danger { self.alarms.least_gap.min(DANGER_GAP) } else { self.alarms.least_gap };
        let gap = least.mul_f64(leisure.max(1.0) * (1.0 + (missed * self.alarms.suspicion).powi(2)));
        // More copies would only lengthen the queue that the last is in.
        gap.max(self.budget.latency.mul_f64(self.alarms.suspicion * LATENCY_SHARE))
    }
}
