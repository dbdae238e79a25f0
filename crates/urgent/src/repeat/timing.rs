//! Says when a part's next copy rides along in a frame, and when it is worth one of its own.

use std::time::Duration;

use rille_types::{NodeSet, Time};
use rille_wire::Part;
use rille_wire::intervals::ms;

use super::tries::{Missing, Race, Ride};
use super::{Lag, Need};
use crate::DEADLINE;
use crate::budget::Channel;
use crate::feed::Held;
use crate::pick::{Pick, Purpose};

/// Frames of their own come this often as a rule, in a round of no more than this length.
const TRIES_A_ROUND: u32 = 6;
const USUAL_ROUND: Duration = ms(100);
/// They come in this last part of the deadline at most.
const SPAN: Duration = ms(400);
/// A crowd's lone record with this many helpers gets them in a shorter part, and this far apart until it is missed twice.
const ENOUGH_HELPERS: usize = 2;
const HELPED_SPAN: Duration = ms(150);
const HELPED_GAP: Duration = ms(30);
/// After this many rounds a listener has had its turn to acknowledge a part.
const ANSWER_ROUNDS: f64 = 1.25;
/// Copies that may not be needed wait for this many times the air that they take.
const PATIENCE: u32 = 4;
/// Where a try fails this often, a neighbour's word that it has missed a value may well be lost too.
const LOSSY_RISK: f64 = 0.2;
/// Where it fails this often, bulk makes way even while its queue is short.
const POOR_RISK: f64 = 0.3;
/// It fails this often only where losses come in bursts.
const BURST_RISK: f64 = 0.6;
/// A large part waits for a slot until its record is this old: if it was denied, and if it is only in doubt.
const DENIED_PATIENCE: Duration = ms(200);
const GUESS_PATIENCE: Duration = ms(300);
/// An answer costs a frame too, so it is asked for only where it may spare more tries than this.
const ASK_TRIES: f64 = 3.0;
/// More tries than this fit only if they do not wait for a free slot.
const HASTY_TRIES: f64 = 6.0;
/// A record of this many parts seldom arrives whole at once, so its origin keeps asking what is missing.
const MANY_PARTS: u64 = 4;

/// The next copy of one part for one teammate.
struct Retry<'a> {
    need: &'a Need<'a>,
    part: &'a Held,
    race: Race,
    is_denied: bool,
    ride: Ride,
    missing: Missing,
    /// Its bytes, and unless it is denied those of the other parts in doubt.
    bytes: usize,
}

impl Need<'_> {
    /// Offers a part that must arrive by the deadline of `lag`.
    pub(super) fn offer(&self, pick: &mut impl FnMut(Pick), index: usize, lag: Lag) {
        let (now, part, race) = (self.now, &self.feed.parts[index], self.race(lag));
        self.early_try(index, &race).into_iter().for_each(&mut *pick);
        let is_new = part.sent[self.links.link_to(self.node)] == Time::ZERO
            && now < part.arrived + DEADLINE
            && part.is_live(now)
            && part.count < MANY_PARTS;
        if is_new && !self.cannot_wait(part, &race) {
            return;
        }
        let is_denied = self.is_denied(part) && !is_new;
        // Several parts do not fit a home slot, so they have no free tries.
        if is_denied && part.count > 1 {
            return pick(Pick {
                hasty_at: if part.count >= MANY_PARTS { now } else { lag.since + DENIED_PATIENCE },
                needs_way: race.has_missed()
                    && self.is_at_risk(part, &race)
                    && self.channel.is_bulk_in_the_way,
                ..self.asking(Purpose::Repeat, index, now)
            });
        }
        let ride = match part.count == 1 && !self.is_backlog {
            true if self.fits_any_frame(part.bytes.len()) => Ride::Any,
            true => Ride::Home,
            false => Ride::None,
        };
        let bytes = if is_denied { part.bytes.len() } else { self.doubtful_bytes.max(part.bytes.len()) };
        let missing = self.missing_tries(&race, ride);
        pick(Retry { need: self, part, race, is_denied, ride, missing, bytes }.pick(index));
    }

    /// Whether a new version must not wait for the home slot, because those that it replaces are in danger.
    fn cannot_wait(&self, part: &Held, race: &Race) -> bool {
        let replaces =
            self.feed.is_latest && race.lag.seq < part.seq - part.index && race.lag.aired < self.now;
        replaces && (race.has_missed() || self.risk > LOSSY_RISK && !self.channel.is_bulk_in_the_way)
    }

    /// Whether half of a part's time has gone. The versions of a busy key never get so old.
    fn is_at_risk(&self, part: &Held, race: &Race) -> bool {
        (part.born_at() + DEADLINE / 2..race.last_call).contains(&self.now)
    }

    fn is_meeting(&self) -> bool {
        self.now < self.since + DEADLINE
    }

    /// Whether a crowd waits for one record of this feed alone. Nearly each such is half as old as it may get before all have
    /// acknowledged it, so its age is no sign of danger. Where losses come in long bursts, it is.
    fn is_lone(&self) -> bool {
        self.links.crowd().is_some()
            && self.risk <= BURST_RISK
            && self.feed.parts.iter().nth_back(1).is_none_or(|part| !part.is_young(self.now))
    }

    /// Whether it also has helpers, whose tries are lost independently.
    fn is_helped(&self) -> bool {
        self.is_lone() && self.helpers.len() >= ENOUGH_HELPERS && !self.is_meeting()
    }

    pub(super) fn has_long_round(&self) -> bool {
        self.channel.round > USUAL_ROUND * 11 / 10
    }

    pub(super) fn fits_any_frame(&self, bytes: usize) -> bool {
        bytes <= self.intervals.frame_bytes / 4 + Part::OVERHEAD
    }
}

impl Retry<'_> {
    fn pick(&self, index: usize) -> Pick {
        let Self { need, part, race, is_denied, missing, .. } = *self;
        let (frames_from, gap) = (self.frames_from(), self.gap());
        let worth_at = Some(frames_from.max(self.sent() + gap))
            .filter(|at| missing.safe > 0.0 && *at < race.last_call + need.channel.latency / 2)
            .filter(|_| !self.is_left_to_helpers())
            .unwrap_or(Time::NEVER);
        let is_needed = is_denied || race.has_missed() && self.ride != Ride::None;
        let reason = if is_needed { Purpose::Repeat } else { Purpose::Guess };
        let open_at =
            need.budget.open_at(reason).max(if is_denied { Time::ZERO } else { need.budget.guess_at() });
        // What finds room in any frame rides along whatever the budget for guesses says.
        let is_cheap = need.fits_any_frame(self.bytes);
        let rides_at = self.rides_at(frames_from, gap, worth_at).min(worth_at);
        let asks = missing.safe > ASK_TRIES || !need.is_neighbour || part.count > 1;
        Pick {
            worth_at: worth_at.max(open_at),
            asks: if asks { NodeSet::of(need.node) } else { NodeSet::EMPTY },
            hasty_at: self.hasty_at(),
            needs_way: self.needs_way(),
            guessers: if is_denied || is_cheap && worth_at > need.now { 0 } else { need.sharers },
            waits_since: if is_needed { Time::ZERO } else { self.sent() },
            ..Pick::new(
                reason,
                need.feed_index,
                index,
                rides_at.max(if is_cheap { need.budget.ride_at(reason) } else { open_at }),
            )
        }
    }

    /// Whether it only rides. On a slow radio a frame of its own would delay all that follow, and helpers need none.
    fn is_left_to_helpers(&self) -> bool {
        let Self { need, part, race, .. } = *self;
        let is_usual = part.count == 1 && !need.is_backlog && !race.has_missed() && !need.is_meeting();
        need.channel.is_slow && !need.channel.is_idle && is_usual && !need.helpers.is_empty()
    }

    fn sent(&self) -> Time {
        self.part.sent[self.need.links.link_to(self.need.node)]
    }

    /// Where answers take long, few tries are ever spared, and spread out they serve several versions.
    fn usual_gap(&self) -> Duration {
        let Channel { round, latency, .. } = self.need.channel;
        (round.min(USUAL_ROUND) / TRIES_A_ROUND).max(latency / 3)
    }

    /// When frames of its own begin.
    fn frames_from(&self) -> Time {
        let Self { need, part, race, .. } = *self;
        match self.ride {
            Ride::None if part.count >= MANY_PARTS || need.is_backlog || need.is_meeting() => self.sent(),
            Ride::None => race.last_call - DEADLINE / 2,
            _ => {
                let span = if need.is_helped() { HELPED_SPAN } else { SPAN };
                race.last_call - self.usual_gap().mul_f64(self.missing.safe).min(span)
            }
        }
    }

    /// The time between copies. The more is in doubt, the longer an answer is waited for.
    fn gap(&self) -> Duration {
        let Self { need, part, race, .. } = *self;
        let Need { intervals, channel: Channel { round, latency, is_bulk_in_the_way, .. }, .. } = *need;
        // A quick answer ends the tries. Between guarded slots they collide, which is worth it only against bursts.
        let is_cheap_to_hurry = latency < round / 2 && (!is_bulk_in_the_way || need.risk > BURST_RISK);
        let wanted = match race.has_missed() || need.is_meeting() || is_cheap_to_hurry {
            true => self.usual_gap().min((race.last_call - need.now).div_f64(self.missing.safe.max(1.0))),
            false => self.usual_gap(),
        };
        let listener = NodeSet::of(need.node);
        let (air, answer) =
            (need.links.rate(listener).bytes_time(self.bytes), latency + intervals.answer_gap + round / 4);
        let patience = (air * need.sharers * PATIENCE * 2).min(answer).max(air * (PATIENCE - 1));
        let wanted = if need.is_helped() && !race.has_missed() { wanted.max(HELPED_GAP) } else { wanted };
        wanted.max(need.links.airtime(listener, part.bytes.len()) * PATIENCE).max(patience)
    }

    /// From when it rides in a frame that leaves anyway.
    fn rides_at(&self, frames_from: Time, gap: Duration, worth_at: Time) -> Time {
        let Self { need, race, is_denied, ride, .. } = *self;
        let (now, round, again_at) = (need.now, need.channel.round, self.sent() + gap);
        let is_pressing = match ride {
            Ride::Any => race.has_missed() || now >= frames_from,
            _ => self.missing.safe > 0.0 && now >= frames_from,
        };
        // A frame of its own may collide, and must not keep the part out of the home frame, which does not.
        if is_denied && !need.feed.is_latest || is_pressing && need.fits_any_frame(self.bytes) {
            now
        } else if is_denied || ride != Ride::None && need.has_long_round() {
            (race.first_try + round * 9 / 10).max(again_at)
        } else {
            (race.first_try + round.mul_f64(ANSWER_ROUNDS)).max(again_at + gap).min(worth_at - gap / 2)
        }
    }

    fn needs_many(&self) -> bool {
        (self.ride != Ride::None || self.need.is_backlog) && self.missing.likely > HASTY_TRIES
    }

    fn hasty_at(&self) -> Time {
        if self.race.has_missed() || self.needs_many() || self.part.count >= MANY_PARTS {
            self.need.now
        } else if self.ride == Ride::Any {
            Time::NEVER
        } else {
            self.race.lag.since + GUESS_PATIENCE
        }
    }

    fn needs_way(&self) -> bool {
        let Self { need, part, race, .. } = *self;
        let is_in_the_way = need.channel.is_bulk_in_the_way;
        let keeps_missing = race.has_missed() && self.missing.likely > ASK_TRIES && is_in_the_way;
        let is_poor = !need.is_lone()
            && self.ride != Ride::None
            && self.needs_many()
            && (is_in_the_way || need.risk > POOR_RISK);
        need.is_at_risk(part, &race) && (keeps_missing || need.is_neighbour && is_poor)
    }
}
