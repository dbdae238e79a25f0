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
use super::relay;
use super::send::{Pick, Reason};
use super::{DEADLINE, LAST_CALL, Urgent};
use crate::link::Links;
use crate::tempo::{Tempo, ms};
use crate::wire::Part;

/// A delivery may fail once in 10 to this power. The estimate of the loss is rough, so that has a factor of ten to spare.
const NINES: f64 = 10.0;
/// Frames of their own come this often, and in this last part of the deadline at most.
const TRIES_A_ROUND: u32 = 6;
const SPAN: Duration = ms(400);
/// After this many rounds a listener has had its turn to acknowledge a part.
const ANSWER_ROUNDS: f64 = 1.25;
/// Copies that may not be needed wait for this many times the air that they take.
const PATIENCE: u32 = 4;
/// Tries come no further apart in a round that is longer than this.
const LONGEST_ROUND: Duration = ms(100);
/// A link's measured loss counts as this many tries that succeeded, against those that a record has missed.
const TRUSTED_TRIES: f64 = 3.0;
/// A link that delivers less is left to the helpers, each of which then stands for any number of tries.
const FAINT_DELIVERY: f64 = 0.35;
const FAINT_HELP: f64 = 1000.0;
/// The tries that a helper stands for if the part is large, and that all helpers are counted on for.
const LARGE_HELP: f64 = 1.0 / 6.0;
const SURE_HELP: f64 = 3.0;
/// In a large team they are counted on for this share. Some neighbour has always missed a record there.
const SURE_HELP_SHARE: f64 = 0.5;
/// However good the link has been, a part that is still unacknowledged gets this many tries of its own.
const LEAST_TRIES: f64 = 3.0;
/// Where a try fails this often, a neighbour's word that it has missed a value may well be lost too.
const LOSSY_RISK: f64 = 0.2;
/// A try fails this often only where losses come in bursts.
const BURST_RISK: f64 = 0.6;
/// Where a try fails this often, bulk makes way even while its queue is short.
const POOR_RISK: f64 = 0.3;
/// A large part waits for a slot until its record is this old: if it was denied, and if it is only in doubt.
const DENIED_PATIENCE: Duration = ms(200);
const GUESS_PATIENCE: Duration = ms(300);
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
    seq: u64,
    since: Time,
    aired: Time,
    /// How many versions it has been sent since.
    versions: u32,
}

/// How a record's tries stand.
struct Race {
    first_try: Time,
    last_call: Time,
    /// The rounds in which the neighbour is known to have missed it.
    misses: f64,
}

/// One teammate's need of one of this node's feeds.
struct Need<'a> {
    now: Time,
    tempo: &'a Tempo,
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
    /// Finds the parts of one of this node's feeds that `node` should be sent again.
    pub(super) fn pick_repeats(
        &self,
        now: Time,
        links: &Links,
        feed_index: usize,
        node: NodeId,
        pick: &mut impl FnMut(Pick),
    ) {
        let (feed, channel) = (&self.feeds[feed_index], self.budget.channel);
        let session = links.peer(node).session.as_ref().filter(|_| !links.is_calling(now, node));
        if session.is_some_and(|session| !session.kinds.shares(feed.kind)) {
            return;
        }
        let is_neighbour = links.neighbours.contains(node);
        let since = session.map_or(links.peer(node).called_at, |session| session.since);
        let is_prompt =
            is_neighbour && session.is_some_and(|session| !session.is_overdue(now - channel.round));
        let pace = session.map_or(channel.round, |session| session.expected_by - session.heard_at);
        let mut need = Need {
            now,
            tempo: &self.tempo,
            budget: &self.budget,
            channel,
            feed,
            feed_index,
            node,
            since,
            is_neighbour,
            is_prompt,
            risk: links.losses.risk(node),
            unheard: (now - self.mutual_at[node.index()].max(since)).div_duration_f64(pace).floor(),
            helpers: if links.heard.contains(node) {
                relay::helpers(links, links.neighbours, node)
            } else {
                NodeSet::EMPTY
            },
            is_faint: links.delivery(self.me, node) < FAINT_DELIVERY,
            sharers: match is_prompt && now >= since + DEADLINE {
                true => 1 + self.questions.askers_since(now - channel.round * 2),
                false => self.writers(now, links) as u32,
            },
            doubtful_bytes: 0,
            is_backlog: false,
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
        let lag = feed.parts.get(waiting.max(young)).filter(|_| self.can_cross()).map(Lag::of);
        let living = feed.lacking(node).filter(|(_, part)| part.is_live(now));
        let wanted: Vec<_> = feed.closing(now, node).chain(living).take(WINDOW).collect();
        let on_the_way = wanted.iter().filter(|(_, part)| !self.is_denied(part));
        let asker = on_the_way
            .clone()
            .filter(|(_, part)| self.is_prompt && !part.is_young(now))
            .min_by_key(|(_, part)| part.sent[node.index()])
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
                    let reason = if lag.is_some() { Reason::Backlog } else { Reason::Late };
                    pick(Pick {
                        waits_since: self.since,
                        ..self.asking(reason, index, self.budget.open_at(reason))
                    });
                }
                // The part that has waited longest asks what has become of a backlog.
                (false, _) if is_backlog && Some(index) == asker => {
                    let at =
                        feed.sent[node.index()] + self.tempo.answer_gap * 3 / 2 + self.tempo.full_frame * 2;
                    let reason = if lag.is_some() { Reason::Guess } else { Reason::Late };
                    let at = at.max(self.budget.open_at(reason));
                    pick(if lag.is_some() {
                        Pick {
                            guessers: self.sharers,
                            ..self.asking(reason, index, at.max(self.budget.guess_at()))
                        }
                    } else {
                        self.asking(reason, index, at)
                    });
                    lag.into_iter().for_each(|lag| self.offer(pick, index, lag));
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
        self.doubtful_bytes = young
            .iter()
            .filter(|(_, part)| part.is_live(now) && !self.is_denied(part))
            .map(|(_, part)| part.bytes.len())
            .sum();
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
        let Self { now, channel: Channel { round, latency, is_bulk_in_the_way, .. }, feed, .. } = *self;
        let part = &feed.parts[index];
        let sent = part.sent[self.node.index()];
        let is_new = sent == Time::ZERO && now < part.arrived + DEADLINE && part.is_live(now);
        // A new version has to arrive by the deadline of those that it replaces, which may be before the next home slot.
        let is_heir = feed.is_latest
            && lag.seq < part.seq - part.index
            && lag.aired < now
            && (self.race(lag).misses > 1.0 || self.risk > LOSSY_RISK && !is_bulk_in_the_way);
        if is_new && part.count < MANY_PARTS && !is_heir {
            return;
        }
        let is_denied = self.is_denied(part) && !(is_new && part.count < MANY_PARTS);
        let race = self.race(lag);
        let has_missed = race.misses > 1.0;
        // The versions of a busy key never get so old.
        let is_at_risk = (part.born_at() + DEADLINE / 2..race.last_call).contains(&now);
        // Several parts do not fit a home slot, so they have no free tries.
        if is_denied && part.count > 1 {
            return pick(Pick {
                hasty_at: if part.count >= MANY_PARTS { now } else { lag.since + DENIED_PATIENCE },
                needs_way: has_missed && is_at_risk && is_bulk_in_the_way,
                ..self.asking(Reason::Repeat, index, now)
            });
        }
        let bytes = if is_denied { part.bytes.len() } else { self.doubtful_bytes.max(part.bytes.len()) };
        let rides_home = part.count == 1 && !self.is_backlog;
        let is_small = rides_home && self.fits_any_frame(part.bytes.len());
        let (missing, likely) = self.missing_tries(&race, lag, rides_home, is_small);

        // Where answers take long, few tries are ever spared, and spread out they serve several versions.
        let usual_gap = (round.min(LONGEST_ROUND) / TRIES_A_ROUND).max(latency / 3);
        let frames_from = match () {
            () if rides_home => race.last_call - usual_gap.mul_f64(missing).min(SPAN),
            () if part.count >= MANY_PARTS || self.is_backlog || self.is_meeting() => sent,
            () => race.last_call - DEADLINE / 2,
        };
        // A quick answer ends the tries. Between guarded slots they collide, which is worth it only against bursts.
        let is_cheap_to_hurry = latency < round / 2 && (!is_bulk_in_the_way || self.risk > BURST_RISK);
        let time_a_try = (race.last_call - now).div_f64(missing.max(1.0));
        let gap = self.gap(
            part.bytes.len(),
            bytes,
            usual_gap,
            (has_missed || self.is_meeting() || is_cheap_to_hurry).then_some(time_a_try),
        );
        let again_at = sent + gap;
        let worth_at = match missing > 0.0 && frames_from.max(again_at) < race.last_call + latency / 2 {
            true => frames_from.max(again_at),
            false => Time::NEVER,
        };
        let is_cheap = self.fits_any_frame(bytes);
        let rides_at = match () {
            () if is_denied && !feed.is_latest => now,
            // A frame of its own may collide, and must not keep the part out of the home frame, which does not.
            () if is_cheap
                && (has_missed && is_small || now >= frames_from && (is_small || missing > 0.0)) =>
            {
                now
            }
            () if is_denied || rides_home && round > LONGEST_ROUND * 11 / 10 => {
                (race.first_try + round * 9 / 10).max(again_at)
            }
            () => (race.first_try + round.mul_f64(ANSWER_ROUNDS)).max(again_at + gap).min(worth_at - gap / 2),
        };
        let is_needed = is_denied || has_missed && rides_home;
        let asks = missing > ASK_TRIES || !self.is_neighbour || part.count > 1;
        let reason = if is_needed { Reason::Repeat } else { Reason::Guess };
        let open_at = self.budget.open_at(reason);
        let needs_many = (rides_home || self.is_backlog) && likely > HASTY_TRIES;
        pick(Pick {
            worth_at: worth_at.max(if is_denied { open_at } else { self.budget.guess_at() }).max(open_at),
            asks: if asks { NodeSet::of(self.node) } else { NodeSet::EMPTY },
            hasty_at: match () {
                () if has_missed || needs_many || part.count >= MANY_PARTS => now,
                () if is_small => Time::NEVER,
                () => lag.since + GUESS_PATIENCE,
            },
            needs_way: is_at_risk
                && (has_missed && likely > ASK_TRIES && is_bulk_in_the_way
                    || self.is_neighbour
                        && rides_home
                        && needs_many
                        && (is_bulk_in_the_way || self.risk > POOR_RISK)),
            guessers: if is_denied || is_cheap && worth_at > now { 0 } else { self.sharers },
            waits_since: if is_needed { Time::ZERO } else { sent },
            ..Pick::new(
                reason,
                self.feed_index,
                index,
                rides_at.min(worth_at).max(if is_cheap {
                    Time::ZERO
                } else if is_denied {
                    open_at
                } else {
                    open_at.max(self.budget.guess_at())
                }),
            )
        });
    }

    fn race(&self, lag: Lag) -> Race {
        let Channel { round, latency, .. } = self.channel;
        let (first_try, covers) =
            (lag.aired.min(self.now).max(self.since), self.feed.acks[self.node.index()].covers);
        let misses = match self.is_neighbour && covers > first_try {
            true => 1.0 + (covers - first_try).div_duration_f64(round).floor(),
            false => 0.0,
        };
        Race { first_try, last_call: lag.since + LAST_CALL - latency / 2, misses }
    }

    /// The tries that a part needs beyond those that come free: to be safe, and if every helper does its part.
    fn missing_tries(&self, race: &Race, lag: Lag, rides_home: bool, is_small: bool) -> (f64, f64) {
        let Channel { round, latency, .. } = self.channel;
        let free_tries = match rides_home {
            true => (race.last_call - race.first_try).div_duration_f64(round).floor() + 1.0,
            false => lag.versions.into(),
        };
        // The link may be far worse than it has been, and each miss after the first is evidence of that.
        let doubts = (race.misses - 1.0).max(0.0);
        let risk = self.risk.max(doubts / (doubts + TRUSTED_TRIES));
        // A helper adds a try if it has the part, and the latency leaves time for the neighbour's word and its answer.
        let has_it = |helper: &NodeId| self.now < lag.aired + round || !self.feed.is_needed(lag.seq, *helper);
        let each = match (is_small, self.is_faint) {
            (true, true) => FAINT_HELP,
            (true, false) => 1.0,
            (false, _) => LARGE_HELP,
        };
        let in_time = (1.0 - latency.div_duration_f64(DEADLINE)).max(0.0);
        let help = self.helpers.iter().filter(has_it).count() as f64 * each * in_time;
        // Idle air buys tries against a link that is far worse than it has been.
        let nines = if self.channel.is_idle { NINES * 2.0 } else { NINES };
        let missing = |help: f64, least: f64| {
            ((-nines / risk.log10() - free_tries - help).max(least) - self.unheard).ceil().max(0.0)
        };
        let likely = missing(help, 0.0);
        let crowd = (help * SURE_HELP_SHARE - SURE_HELP).max(0.0);
        let safe = missing(help.min(SURE_HELP) + crowd, (LEAST_TRIES - crowd).max(0.0));
        (if self.is_faint && is_small { likely } else { safe }, likely)
    }

    /// The time between copies of a part of `own` bytes, among `all` that are in doubt. It is the `usual` one or that
    /// which is `needed`, as far as there is air. The more is in doubt, the longer an answer is waited for.
    fn gap(&self, own: usize, all: usize, usual: Duration, needed: Option<Duration>) -> Duration {
        let answer = self.channel.latency + self.tempo.answer_gap + self.channel.round / 4;
        let air = self.tempo.bytes_time(all);
        let patience = (air * self.sharers * PATIENCE * 2).min(answer).max(air * (PATIENCE - 1));
        needed.map_or(usual, |needed| usual.min(needed)).max(self.tempo.airtime(own) * PATIENCE).max(patience)
    }

    fn is_meeting(&self) -> bool {
        self.now < self.since + DEADLINE
    }

    /// Whether so many bytes find room in any frame, as in a helper's.
    fn fits_any_frame(&self, bytes: usize) -> bool {
        bytes <= self.tempo.frame_bytes / 4 + Part::OVERHEAD
    }
}

impl Lag {
    fn of(part: &Held) -> Self {
        Self { seq: part.seq, since: part.since, aired: part.aired, versions: 1 }
    }
}
