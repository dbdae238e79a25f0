//! Says when an origin sends a part again (P6).
//!
//! A shift has millions of deliveries, so each must get enough tries to fail less than once in 10^9: nine at 10% loss.
//! Most tries are nearly free. The origin's home frame carries a part, or a newer version, in every round, and common
//! neighbours `relay` it. Only the tries that are still missing get frames of their own, as late as they can, so that
//! an acknowledgement nearly always comes first.

use std::iter::repeat;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::budget::{Budget, Channel};
use super::feed::{Feed, Held};
use super::relay::{self, GOOD_DELIVERY};
use super::send::{Pick, Reason};
use super::{DEADLINE, LAST_CALL, Urgent};
use crate::link::{Links, Session};
use crate::tempo::{Tempo, ms};
use crate::wire::Part;

/// A delivery may fail once in 10 to this power. The estimate of the loss is rough, so that has a factor of ten to spare.
const NINES: f64 = 10.0;
/// Without broadcast each try is dear, and the radio makes several of its own.
const UNICAST_NINES: f64 = 6.0;
/// Frames of their own come this often, and in this last part of the deadline at most.
const TRIES_A_ROUND: u32 = 6;
const SPAN: Duration = ms(400);
const UNICAST_SPAN: Duration = ms(150);
/// After this many rounds a listener has had its turn to acknowledge a part.
const ANSWER_ROUNDS: f64 = 1.25;
/// A copy that may not be needed waits for this many times the air that it takes, with those before it.
const PATIENCE: u32 = 4;
/// An answer costs a frame too, so it is asked for only where it may spare more tries than this.
const ASK_TRIES: f64 = 3.0;
/// More tries than this fit only if they do not wait for a free slot.
const HASTY_TRIES: f64 = 6.0;
/// A record of this many parts seldom arrives whole at once, so its origin keeps asking what is missing.
const MANY_PARTS: u64 = 4;
/// A record is nearly whole when at most one in this many of its parts is missing.
const NEARLY_WHOLE: u64 = 4;
/// The frames of a backlog that are on their way while an answer is, beside those in the wait for the answer.
const FLIGHT_FRAMES: f64 = 6.0;
/// Of each feed, this many parts are offered to one neighbour at a time.
const WINDOW: usize = 256;

/// How far a neighbour is behind with a stream or a key: the oldest record that waits, and can still arrive in time.
#[derive(Clone, Copy)]
struct Lag {
    since: Time,
    aired: Time,
    /// How many versions it has been sent since.
    versions: u32,
}

/// One neighbour's need of one of this node's feeds.
struct Need<'a> {
    now: Time,
    tempo: &'a Tempo,
    budget: &'a Budget,
    channel: Channel,
    feed: &'a Feed,
    feed_index: usize,
    node: NodeId,
    session: &'a Session,
    broadcast: bool,
    /// Whether it is known to hear this node.
    is_neighbour: bool,
    /// The tries that a record needs, and those that helpers can add.
    tries: f64,
    help: f64,
    origins: u32,
    /// The bytes of the parts offered so far.
    offered_bytes: usize,
    /// Whether the part at hand waits behind one that is too old for P6.
    is_backlog: bool,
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
        let mut need = Need {
            now,
            tempo: &self.tempo,
            budget: &self.budget,
            channel: self.budget.channel,
            feed,
            feed_index,
            node,
            session,
            broadcast: self.schema.team.radio.broadcast,
            is_neighbour: links.neighbours.contains(node),
            tries: self.tries(now, links, node),
            help: self.help(links, node),
            origins: self.origins() as u32,
            offered_bytes: 0,
            is_backlog: false,
        };
        match feed.is_latest {
            true => need.pick_values(pick),
            false => need.pick_stream(pick),
        }
    }

    /// How many tries make it unlikely enough that a record reaches `node` late.
    fn tries(&self, now: Time, links: &Links, node: NodeId) -> f64 {
        let (session, risk) = (links.session(node), links.losses.risk(node));
        // For a record to be late unnoticed, the neighbour's frames must be lost too. So each that fails to come counts
        // as a try, which also ends the tries when a link goes down.
        let unheard = (now - self.mutual_at[node.index()])
            .div_duration_f64(session.expected_by - session.heard_at)
            .floor();
        let nines = if self.schema.team.radio.broadcast { NINES } else { UNICAST_NINES };
        -nines / risk.log10() - unheard
    }

    /// The tries that common neighbours add: one each, if the latency leaves time for the neighbour's word and their
    /// answer. A faint link is left to them altogether.
    fn help(&self, links: &Links, node: NodeId) -> f64 {
        let helpers = relay::helpers(links, links.neighbours, node).len() as f64;
        match self.schema.team.radio.broadcast && helpers > 0.0 {
            true if links.delivery(self.me, node) < GOOD_DELIVERY => f64::INFINITY,
            true => helpers * (1.0 - self.budget.channel.latency.div_duration_f64(DEADLINE)).max(0.0),
            false => 0.0,
        }
    }
}

impl Need<'_> {
    /// An `all` record waits for every living one before it, so they are all as pressing as the oldest young one.
    fn pick_stream(&mut self, pick: &mut impl FnMut(Pick)) {
        let Self { now, feed, node, .. } = *self;
        let waiting = feed.position(feed.acks[node.index()].frontier);
        let young = feed.parts.partition_point(|part| !part.is_young(now));
        let lag = feed.parts.get(waiting.max(young)).filter(|_| self.can_cross()).map(Lag::of);
        let living = feed.lacking(node).filter(|(_, part)| part.is_live(now));
        let wanted: Vec<_> = feed.closing(now, node).chain(living).take(WINDOW).collect();
        let on_the_way = wanted.iter().filter(|(_, part)| !self.is_denied(part));
        let mut room = self.flight_bytes().saturating_sub(on_the_way.map(|(_, part)| part.bytes.len()).sum());
        let mut has_asked = false;
        for (index, part) in wanted {
            self.is_backlog |= !part.is_young(now);
            let is_backlog = self.is_backlog;
            match (self.is_denied(part), lag) {
                (true, _) if is_backlog && room == 0 => {}
                (true, _) if is_backlog => {
                    room = room.saturating_sub(part.bytes.len());
                    let reason = if lag.is_some() { Reason::Backlog } else { Reason::Late };
                    let at = self.budget.open_at(reason);
                    pick(Pick { waits_since: self.session.since, ..self.asking(reason, index, at) });
                }
                // Guesses at a backlog would crowd out the parts that are known to be needed. One asks for an answer.
                (false, _) if is_backlog => {
                    if !std::mem::replace(&mut has_asked, true) {
                        let at = feed.sent[node.index()]
                            + self.tempo.answer_gap * 3 / 2
                            + self.tempo.full_frame * 2;
                        if self.is_neighbour && !self.session.is_overdue(now - self.channel.round) {
                            let reason = if lag.is_some() { Reason::Guess } else { Reason::Late };
                            pick(self.asking(reason, index, at.max(self.budget.open_at(reason))));
                        }
                        lag.into_iter().for_each(|lag| self.offer(pick, index, lag));
                    }
                }
                (_, Some(lag)) => self.offer(pick, index, lag),
                (true, None) => pick(self.asking(Reason::Late, index, self.budget.open_at(Reason::Late))),
                (false, None) => {}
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
                lags.push((part.line, Lag { versions: 0, ..Lag::of(part) }));
                lags.len() - 1
            });
            let lag = &mut lags[place].1;
            lag.versions += u32::from(part.index == 0 && part.sent[node.index()] > Time::ZERO);
            // A replaced version that is nearly whole is far quicker to finish than the new one.
            let is_nearly_whole = lacking as u64 * NEARLY_WHOLE <= part.count && now < part.expires;
            if part.is_live(now) || is_nearly_whole {
                self.offer(pick, index, *lag);
            }
        }
        let old = feed.lacking(node).take_while(|(_, part)| !part.is_young(now));
        let old = old.filter(|(_, part)| part.is_live(now)).chain(feed.closing(now, node));
        for (index, _) in old.take(WINDOW).filter(|(_, part)| self.is_denied(part)) {
            pick(Pick::new(Reason::Spare, self.feed_index, index, self.budget.open_at(Reason::Spare)));
        }
    }

    /// How much of a backlog may be on its way at once: enough to last until an answer comes. A node cannot see its
    /// radio's queue, and new records would wait behind any more.
    fn flight_bytes(&self) -> usize {
        let frames = FLIGHT_FRAMES + self.tempo.answer_gap.div_duration_f64(self.tempo.full_frame);
        (frames * self.tempo.frame_bytes as f64) as usize
    }

    fn is_denied(&self, part: &Held) -> bool {
        self.is_neighbour && self.feed.is_denied(part, self.node)
    }

    /// A part that is worth a frame from `at` on, which asks for an answer.
    fn asking(&self, reason: Reason, index: usize, at: Time) -> Pick {
        Pick { worth_at: at, asks: NodeSet::of(self.node), ..Pick::new(reason, self.feed_index, index, at) }
    }

    /// Offers a part that must arrive by the deadline of `lag`.
    fn offer(&mut self, pick: &mut impl FnMut(Pick), index: usize, lag: Lag) {
        let Self { now, channel: Channel { round, latency, .. }, feed, broadcast, .. } = *self;
        let part = &feed.parts[index];
        let (sent, is_denied) = (part.sent[self.node.index()], self.is_denied(part));
        let is_new = sent == Time::ZERO && now < part.arrived + DEADLINE && part.is_live(now);
        if is_new && part.count < MANY_PARTS {
            return;
        }
        // The first guess asks for an answer, which usually spares the others.
        let patience =
            if is_denied { Duration::ZERO } else { self.tempo.bytes_time(self.offered_bytes) * PATIENCE };
        self.offered_bytes += part.bytes.len();
        // Several parts do not fit a home slot, so they have no free tries.
        if is_denied && part.count > 1 {
            return pick(Pick {
                is_hasty: broadcast && part.count >= MANY_PARTS,
                ..self.asking(Reason::Repeat, index, now)
            });
        }
        let rides_home = broadcast && part.count == 1;
        // Only a small part finds room in any frame, as in a helper's.
        let is_small = rides_home && part.bytes.len() <= self.tempo.frame_bytes / 4 + Part::OVERHEAD;

        let last_call = lag.since + LAST_CALL - latency / 2;
        let first_try = lag.aired.min(now).max(self.session.since);
        let has_missed = self.is_neighbour && feed.acks[self.node.index()].covers > first_try + round;
        let free_tries = match rides_home {
            true => (last_call - first_try).div_duration_f64(round).floor() + 1.0,
            false => lag.versions.into(),
        };
        let missing =
            (self.tries - free_tries - if is_small { self.help } else { self.help / 6.0 }).ceil().max(0.0);
        // Where answers take long, few tries are ever spared, and spread out they serve several versions.
        let gap = if broadcast { (round / TRIES_A_ROUND).max(latency / 3) } else { round };
        // When links return, every origin guesses at once, and together they must leave most of the air.
        let sharers = if now < self.session.since + DEADLINE { self.origins } else { 1 };
        let fair = self.tempo.bytes_time(part.bytes.len()) * sharers * PATIENCE;
        let gap = gap.max(self.tempo.airtime(self.offered_bytes) * PATIENCE).max(fair);
        let frames_from = match () {
            () if !broadcast => last_call - UNICAST_SPAN,
            () if rides_home => last_call - gap.mul_f64(missing).min(SPAN),
            () if patience.is_zero() && part.count >= MANY_PARTS => sent,
            () => last_call - DEADLINE / 2,
        };
        let again_at = sent + gap + patience;
        let worth_at = match () {
            () if is_denied && !broadcast => part.born_at() + UNICAST_SPAN,
            () if missing > 0.0 && frames_from.max(again_at) < last_call + latency / 2 => {
                frames_from.max(again_at)
            }
            () => Time::NEVER,
        };
        let rides_at = match () {
            () if is_denied && !(feed.is_latest && broadcast) => now,
            () if !broadcast => frames_from.max(again_at),
            // A frame of its own may collide, and must not keep the part out of the home frame, which does not.
            () if is_small && patience.is_zero() && (has_missed || now >= frames_from) => now,
            () => (first_try + round.mul_f64(ANSWER_ROUNDS)).max(again_at + gap),
        };
        let is_needed = is_denied || has_missed && !self.is_backlog && part.count == 1;
        let asks = missing > ASK_TRIES || !self.is_neighbour || part.count > 1;
        let reason = if is_needed { Reason::Repeat } else { Reason::Guess };
        let open_at = self.budget.open_at(reason);
        pick(Pick {
            worth_at: worth_at.max(open_at),
            asks: if asks { NodeSet::of(self.node) } else { NodeSet::EMPTY },
            is_hasty: broadcast
                && (has_missed || part.count >= MANY_PARTS || rides_home && missing > HASTY_TRIES),
            // The versions of a busy key never get so old.
            needs_way: (has_missed && missing > ASK_TRIES && self.channel.is_bulk_in_the_way
                || self.is_neighbour && rides_home && missing > HASTY_TRIES)
                && (part.born_at() + DEADLINE / 2..last_call).contains(&now),
            ..Pick::new(reason, self.feed_index, index, rides_at.min(worth_at).max(open_at))
        });
    }
}

impl Lag {
    fn of(part: &Held) -> Self {
        Self { since: part.since, aired: part.aired, versions: 1 }
    }
}
