//! Says when an origin sends a part again, with broadcast (P6).
//!
//! A shift has millions of deliveries, so each must get enough tries to fail less than once in 10^9: nine at 10% loss.
//! Most tries are nearly free. The origin's home frame carries a part, or a newer version, in every round, and common
//! neighbours `relay` it. Only the tries that are still missing get frames of their own, as late as they can, so that
//! an acknowledgement nearly always comes first. A busy channel calls for a few `early` ones too.
//!
//! This file finds the parts that a teammate needs, `tries` counts what each needs, and `timing` says when they leave.

mod early;
mod timing;
mod tries;

use std::cell::LazyCell;
use std::iter::repeat;

use rille_link::Links;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::Intervals;
use smallvec::SmallVec;

use super::budget::{Budget, Channel};
use super::feed::{Feed, Held};
use super::pick::{Pick, Purpose};
use super::{DEADLINE, Urgent};

/// A link that delivers less is left to the helpers.
const FAINT_DELIVERY: f64 = 0.35;
/// A record is nearly whole when at most one in this many of its parts is missing.
const NEARLY_WHOLE: u64 = 4;
/// The frames of a backlog that are on their way while an answer is, beside those in the wait for the answer.
const FLIGHT_FRAMES: f64 = 6.0;
/// Of each feed, this many parts are offered to one neighbour at a time.
const WINDOW: usize = 256;

/// How far a neighbour is behind with a stream or a key: the oldest record that waits, and can still arrive in time.
#[derive(Clone, Copy)]
struct Lag {
    seq: u64,
    since: Time,
    aired: Time,
    /// How many versions it has been sent since.
    versions: u32,
}

/// One teammate's need of one of this node's feeds.
struct Need<'a> {
    now: Time,
    intervals: &'a Intervals,
    links: &'a Links,
    budget: &'a Budget,
    channel: Channel,
    feed: &'a Feed,
    feed_index: usize,
    node: NodeId,
    /// When it came into range.
    since: Time,
    /// Whether it is known to hear this node, and whether its frames come as promised.
    is_neighbour: bool,
    is_prompt: bool,
    /// The chance that a try fails.
    risk: f64,
    /// For a record to be late unnoticed, the neighbour's frames must be lost too. So each that fails to come counts as
    /// a try, which also ends the tries when a link goes down.
    unheard: f64,
    /// The common neighbours that could help, and whether they have far better links to it.
    helpers: NodeSet,
    is_faint: bool,
    /// How many origins share the air for guesses.
    sharers: u32,
    /// The bytes of the parts that are in doubt.
    doubtful_bytes: usize,
    /// Whether the part at hand waits behind one that is too old for P6.
    is_backlog: bool,
}

impl Urgent {
    /// Finds the parts of one of this node's feeds that those in `audience` should be sent again.
    pub(super) fn pick_repeats(
        &self,
        now: Time,
        links: &Links,
        feed_index: usize,
        audience: NodeSet,
        pick: &mut impl FnMut(Pick),
    ) {
        let (feed, channel) = (&self.feeds[feed_index], self.budgets[links.radio].channel);
        let askers = LazyCell::new(|| self.questions[links.radio].askers_since(now - channel.round * 2));
        let writers = LazyCell::new(|| self.writers(now, links) as u32);
        let is_behind = |node: &NodeId| feed.acks[node.index()].frontier < feed.top();
        for node in audience.iter().filter(is_behind).filter(|node| links.may_be_near(now, *node)) {
            let session = links.peer(node).session.as_ref().filter(|_| !links.is_calling(now, node));
            // The way round a faint link may be longer than a type's hops allow.
            let is_bypassed = feed.hops.is_none() && links.is_bypassed(now, node);
            if is_bypassed || session.is_some_and(|session| !session.kinds.shares(feed.kind)) {
                continue;
            }
            let is_neighbour = links.neighbours.contains(node);
            let since = session.map_or(links.peer(node).called_at, |session| session.since);
            let is_prompt =
                is_neighbour && session.is_some_and(|session| !session.is_overdue(now - channel.round));
            let pace = session.map_or(channel.round, |session| session.expected_by - session.heard_at);
            let mut need = Need {
                now,
                intervals: &links.intervals,
                links,
                budget: &self.budgets[links.radio],
                channel: session.map_or(channel, |session| channel.to(session)),
                feed,
                feed_index,
                node,
                since,
                is_neighbour,
                is_prompt,
                risk: links.losses.risk(node),
                unheard: (now - self.mutual_at[links.link_to(node)].max(since))
                    .div_duration_f64(pace)
                    .floor(),
                helpers: links.neighbours & links.good_senders(node),
                is_faint: links.delivery(self.me, node) < FAINT_DELIVERY,
                sharers: match is_prompt && now >= since + DEADLINE {
                    true => 1 + *askers,
                    false => *writers,
                },
                doubtful_bytes: 0,
                is_backlog: false,
            };
            let pick = &mut |retry: Pick| {
                let part = &feed.parts[retry.part];
                match self.parities[links.radio].covers_until(links, node, feed.kind, part) {
                    until if until <= now || !part.is_young(now) => pick(retry),
                    Time::NEVER => {}
                    until => pick(retry.not_before(until)),
                }
            };
            match feed.is_latest {
                true => need.pick_values(pick),
                false => feed.starts(now, node).for_each(|start| need.pick_stream(start, pick)),
            }
        }
    }
}

impl Need<'_> {
    /// An `all` record waits for every living one before it, so they are all as pressing as the oldest young one.
    fn pick_stream(&mut self, start: u64, pick: &mut impl FnMut(Pick)) {
        let Self { now, feed, node, .. } = *self;
        self.is_backlog = false;
        let waiting = feed.position(feed.acks[node.index()].frontier.max(start));
        let young = feed.parts.partition_point(|part| !part.is_young(now));
        let lag = feed.parts.get(waiting.max(young)).filter(|_| self.can_cross(start)).map(Lag::of);
        let closing = feed.closing(now, node).filter(|(_, part)| part.seq >= start);
        let wanted: Vec<_> = closing.chain(feed.owed(now, node, start)).take(WINDOW).collect();
        let on_the_way = wanted.iter().filter(|(_, part)| !self.is_denied(part));
        let asker = on_the_way
            .clone()
            .filter(|(_, part)| self.is_prompt && !part.is_young(now))
            .min_by_key(|(_, part)| part.sent[self.links.link_to(node)])
            .map(|(index, _)| *index);
        self.doubtful_bytes = on_the_way.map(|(_, part)| part.bytes.len()).sum();
        let mut room = self.flight_bytes().saturating_sub(self.doubtful_bytes);
        for (index, part) in wanted {
            self.is_backlog |= !part.is_young(now);
            let is_backlog = self.is_backlog;
            match (self.is_denied(part), lag) {
                (true, _) if is_backlog && room == 0 => {}
                (true, _) if is_backlog => {
                    room = room.saturating_sub(part.bytes.len());
                    let reason = if lag.is_some() { Purpose::Backlog } else { Purpose::Late };
                    pick(Pick {
                        waits_since: self.since,
                        ..self.asking(reason, index, self.budget.open_at(reason))
                    });
                }
                // The part that has waited longest asks what has become of a backlog.
                (false, _) if is_backlog && Some(index) == asker => {
                    let at = feed.sent[self.links.link_to(node)]
                        + self.intervals.answer_gap * 3 / 2
                        + self.intervals.full_frame * 2;
                    if let Some(lag) = lag {
                        let at = at.max(self.budget.open_at(Purpose::Guess)).max(self.budget.guess_at());
                        pick(Pick { guessers: self.sharers, ..self.asking(Purpose::Guess, index, at) });
                        self.offer(pick, index, lag);
                    } else {
                        pick(self.asking(Purpose::Late, index, at.max(self.budget.open_at(Purpose::Late))));
                    }
                }
                (_, Some(lag)) => self.offer(pick, index, lag),
                (true, None) => pick(self.asking(Purpose::Late, index, self.budget.open_at(Purpose::Late))),
                (false, None) => {}
            }
        }
    }

    /// Whether all that the neighbour lacks of a stream could reach it within the deadline.
    fn can_cross(&self, start: u64) -> bool {
        let mut bytes = 0;
        self.feed.owed(self.now, self.node, start).all(|(_, part)| {
            bytes += part.bytes.len();
            self.links.rate(NodeSet::of(self.node)).bytes_time(bytes) < DEADLINE
        })
    }

    /// A `latest` value is as pressing as the oldest young version of its key that has not arrived.
    fn pick_values(&mut self, pick: &mut impl FnMut(Pick)) {
        let Self { now, feed, node, .. } = *self;
        let young = feed.lacking(node).rev().take_while(|(_, part)| part.is_young(now)).take(WINDOW);
        let young: SmallVec<[_; 8]> = young.collect();
        self.doubtful_bytes = young
            .iter()
            .filter(|(_, part)| part.is_live(now) && !self.is_denied(part))
            .map(|(_, part)| part.bytes.len())
            .sum();
        let mut lags = SmallVec::<[(u64, Lag); 2]>::new();
        let records = young.chunk_by(|(_, a), (_, b)| a.seq - a.index == b.seq - b.index).rev();
        for (&(index, part), lacking) in records.flat_map(|parts| parts.iter().rev().zip(repeat(parts.len())))
        {
            let place = lags.iter().rposition(|(line, _)| *line == part.line).unwrap_or_else(|| {
                lags.push((part.line, Lag { versions: 0, ..Lag::of(part) }));
                lags.len() - 1
            });
            let lag = &mut lags[place].1;
            lag.versions += u32::from(part.index == 0 && part.sent[self.links.link_to(node)] > Time::ZERO);
            // A replaced version that is nearly whole is far quicker to finish than the new one.
            let is_nearly_whole = lacking as u64 * NEARLY_WHOLE <= part.count && now < part.expires;
            if part.is_live(now) || is_nearly_whole {
                self.offer(pick, index, *lag);
            }
        }
        let old = feed.lacking(node).take_while(|(_, part)| !part.is_young(now));
        let old = old.filter(|(_, part)| part.is_live(now)).chain(feed.closing(now, node));
        for (index, _) in old.take(WINDOW).filter(|(_, part)| self.is_denied(part)) {
            pick(Pick::new(Purpose::Spare, self.feed_index, index, self.budget.open_at(Purpose::Spare)));
        }
    }

    /// How much of a backlog may be on its way at once: enough to last until an answer comes. A node cannot see its
    /// radio's queue, and new records would wait behind any more.
    fn flight_bytes(&self) -> usize {
        let frames = FLIGHT_FRAMES + self.intervals.answer_gap.div_duration_f64(self.intervals.full_frame);
        (frames * self.intervals.frame_bytes as f64) as usize
    }

    fn is_denied(&self, part: &Held) -> bool {
        self.is_neighbour && self.feed.is_denied(part, self.links.link_to(self.node))
    }

    /// A part that is worth a frame from `at` on, which asks for an answer.
    fn asking(&self, reason: Purpose, index: usize, at: Time) -> Pick {
        Pick { worth_at: at, asks: NodeSet::of(self.node), ..Pick::new(reason, self.feed_index, index, at) }
    }
}

impl Lag {
    fn of(part: &Held) -> Self {
        Self { seq: part.seq, since: part.since, aired: part.aired, versions: 1 }
    }
}
