//! Which pipe sends next, and what.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::rate::PACKET_HEADER_BYTES;
use rille_wire::{Cost, DirectKind, SEAL_BYTES};

use super::news::BUSY_TIME;
use super::pipe::{Pipe, USUAL_AIR, asks_first, steady_delay};
use super::search::SCOUT_TIME;
use super::{FAST_SHARE, LEAST_VISIT, Pipes};
use crate::Links;
use crate::scheduler::Medium;

/// A pipe that has no bulk is measured by padded frames, until so many bursts have shown a spacing. The first has two frames.
pub const PROBES: u32 = 3;
const PROBE_FRAMES: u32 = 4;
/// How often a pipe looks for bulk: while it is in use, and otherwise.
const LOOK_GAPS: [Duration; 2] = [ms(15), ms(100)];
/// How often one in use looks at the origins that it has not been granted.
const SURVEY_GAP: Duration = ms(80);
/// The share of the air for asking in vain, if every pair of neighbours does. After this many refusals it falls no further.
const ASK_SHARE: f64 = 0.04;
const MOST_REFUSALS: u32 = 4;
/// A pipe that is this many times dearer than another gives way to it. It waits for at most this many times its air.
const DEARER: f64 = 1.5;
const MOST_PATIENCE: f64 = 32.0;
const LONGEST_WAIT: Duration = ms(400);
/// Between guarded slots, an answer shows for this long that a link is there. That is about a body.
const ANSWER_TIME: Duration = ms(10);

/// What is to be sent next.
pub enum PipeTurn {
    /// A frame without bulk, and the size to which it is padded.
    Bare(NodeId, DirectKind, usize),
    /// What this neighbour lacks of these origins should be given to [`Pipes::burst`].
    Bulk(NodeId, NodeSet),
}

/// What a neighbour lacks.
pub struct Lacked {
    pub origins: NodeSet,
    pub bytes: u64,
    /// Those of them that are mission-critical.
    pub critical_bytes: u64,
    /// The most neighbours that a broadcast of any of it would serve.
    pub audience: usize,
}

/// The next frame of a burst.
pub struct Burst {
    pub kind: DirectKind,
    /// Those whose bytes fill it.
    pub origins: NodeSet,
    /// How much longer than a broadcast it may be on its way, and what it takes of the channel.
    pub delay: Duration,
    pub air: Duration,
}

impl Pipes {
    /// What to send now, if anything. `slot` gives the first time from then on at which so much air is this node's.
    pub(in crate::scheduler) fn poll(
        &mut self,
        now: Time,
        medium: &Medium,
        links: &Links,
        slot: &impl Fn(Time, Duration) -> (Time, Duration),
    ) -> Option<PipeTurn> {
        self.poll_at = Time::NEVER;
        if let Some((to, kind, bytes)) = self.due.pop_front() {
            return Some(PipeTurn::Bare(to, kind, bytes));
        }
        if let Some((node, pipe)) = self.all().find(|(_, pipe)| pipe.frames > 0) {
            return Some(PipeTurn::Bulk(node, pipe.granted));
        }
        let (turns, is_held) = self.turns(now, medium, links, slot);
        if is_held {
            self.needs_slot_until = now + BUSY_TIME;
        }
        let (at, _, node, step) = turns.into_iter().min()?;
        self.poll_at = at;
        if at > now {
            return None;
        }
        match step {
            TurnKind::Burst(frames) => return Some(self.begin_burst(now, node, frames)),
            TurnKind::Remind if self.pipes[node.index()].as_ref()?.is_lost(now, medium) => {
                self.close(now, node, "it is not answered");
            }
            TurnKind::Remind => self.probe(now, medium, node, 0),
            TurnKind::Probe(frames) => self.probe(now, medium, node, frames),
            TurnKind::Scout => {
                self.search.note_scout(now, node, scout_air(medium));
                let bytes =
                    medium.intervals.base_rate.bytes_in(SCOUT_TIME).saturating_sub(PACKET_HEADER_BYTES);
                self.due.extend([
                    (node, DirectKind::More, 0),
                    (node, DirectKind::Scout(Cost::of(self.broadcasts.known())), bytes),
                ]);
            }
        }
        self.poll(now, medium, links, slot)
    }

    /// Whether a pipe is to send before any broadcast of bulk, which would fill the body. Once pipes have a backlog, the pacer leaves them room.
    pub(in crate::scheduler) fn goes_first(
        &self,
        now: Time,
        medium: &Medium,
        links: &Links,
        slot: &impl Fn(Time, Duration) -> (Time, Duration),
    ) -> bool {
        let (turns, _) = self.turns(now, medium, links, slot);
        turns.into_iter().filter(|(at, ..)| *at <= now).any(|(.., node, kind)| match kind {
            TurnKind::Scout => self.search.has_seen(now) && self.search.is_promising(node),
            TurnKind::Probe(_) => true,
            TurnKind::Remind | TurnKind::Burst(_) => medium.left_by_pipes.is_none(),
        })
    }

    /// The coming turns, and whether any that is due waits for a slot.
    fn turns(
        &self,
        now: Time,
        medium: &Medium,
        links: &Links,
        slot: &impl Fn(Time, Duration) -> (Time, Duration),
    ) -> (Vec<Turn>, bool) {
        let (window, flying) = (self.window(medium), self.flying());
        let from = now.max(medium.pacer.pauses.until()).max(self.rests_until);
        let mut is_held = false;
        let mut fit = |due: Time, air| {
            let (at, air) = slot(due.max(from), air);
            is_held |= due <= now && at > from;
            (at, air)
        };
        let mut turns = Vec::new();
        for (node, pipe) in self.all() {
            let (overdue_at, frames) = (pipe.overdue_at(medium), self.burst_frames(now, medium, pipe));
            turns.push((overdue_at.max(now), Time::ZERO, node, TurnKind::Remind));
            if links.neighbours.contains(node)
                && flying + frames.min(window / 2 + 1) <= window
                && overdue_at > now
                && !(asks_first(medium) && pipe.is_waiting())
            {
                let frame = pipe.frame_air(medium);
                let (at, air) = fit(pipe.next_at, frame * 3 / 2);
                let fitting = (air.div_duration_f64(frame) - 0.5) as u32;
                let is_measured = pipe.is_open && (pipe.samples >= PROBES || pipe.used_at >= pipe.opened_at);
                if is_measured && (flying + frames <= window || self.is_pipelined(medium, pipe)) {
                    turns.push((at, pipe.turn_at, node, TurnKind::Burst(frames.min(fitting))));
                } else if !is_measured && !pipe.is_waiting() && flying + 2 <= window {
                    // Frames that come sooner than so many broadcasts could are proof, whatever they have waited.
                    let proof = pipe.trip().div_duration_f64(medium.intervals.full_frame) as u32 + 2;
                    let seems_fast = pipe
                        .spacing()
                        .is_some_and(|spacing| spacing < self.broadcasts.hop().mul_f64(FAST_SHARE));
                    let frames = match () {
                        () if pipe.is_open => PROBE_FRAMES.min(window - flying),
                        () if seems_fast && flying + proof <= self.most_window(medium) => proof,
                        () => 2,
                    };
                    turns.push((at, pipe.turn_at, node, TurnKind::Probe(frames.min(fitting).max(2))));
                }
            }
        }
        if let Some((due, node)) = self.next_scout(now, medium, links) {
            turns.push((fit(due, scout_air(medium)).0, Time::ZERO, node, TurnKind::Scout));
        }
        (turns, is_held)
    }

    fn next_scout(&self, now: Time, medium: &Medium, links: &Links) -> Option<(Time, NodeId)> {
        // Behind a long delay, a window for each round trip carries less than broadcasts do.
        let most = self.most_window(medium);
        if !self.is_allowed || most < 2 || medium.flight_time() * 4 > medium.intervals.full_frame * most {
            return None;
        }
        // Beside pipes, broadcasts would not show what they take.
        if medium.first_share.is_some() {
            return None;
        }
        // A scout that collides is tried again after ever longer waits, and this node's records wait behind it.
        // But floods may keep up a queue until unicast has been measured.
        if medium.delay.queue(now) > medium.queue_target() && self.sought.is_empty() {
            return None;
        }
        let nodes = links.served() & (links.neighbours - self.all().map(|(node, _)| node).collect());
        let [relays, on_way] =
            if medium.is_busy { self.ways.relays(nodes, &self.news) } else { Default::default() };
        // Before pipes have been seen, only those search who have a backlog.
        let sharers = links.neighbours.len() as u32 + 1;
        let round =
            scout_air(medium) * if self.is_in_use(now) { sharers } else { sharers.min(medium.bidders) };
        self.search.next(now, nodes, [relays, on_way | self.sought], round)
    }

    /// What a probe takes of its slot, if this [bare](PipeTurn::Bare) frame is one.
    pub(in crate::scheduler) fn probe_air(&self, medium: &Medium, turn: &PipeTurn) -> Option<Duration> {
        let PipeTurn::Bare(to, DirectKind::More | DirectKind::Question(_), 1..) = turn else { return None };
        Some(self.pipes[to.index()].as_ref()?.frame_air(medium))
    }

    /// Whether the air would be idle while a pipe waits for an answer.
    fn is_pipelined(&self, medium: &Medium, pipe: &Pipe) -> bool {
        self.senders <= 1
            && !medium.is_guarded
            && pipe.spacing().is_some_and(|spacing| pipe.trip() > spacing * 3)
    }

    /// The frames that a pipe's next burst may have.
    fn burst_frames(&self, now: Time, medium: &Medium, pipe: &Pipe) -> u32 {
        match self.window(medium) {
            // The link may have fallen meanwhile. The radio would then try each frame at length, while this node's records wait.
            _ if now > pipe.used_at + BUSY_TIME => 2,
            _ if asks_first(medium) && now > pipe.answered_at + ANSWER_TIME => 2,
            window if self.is_pipelined(medium, pipe) => (window / 2).max(2),
            window => window,
        }
    }

    /// Sends so many padded frames, or else a bare question.
    fn probe(&mut self, now: Time, medium: &Medium, node: NodeId, frames: u32) {
        let most = self.most_window(medium).max(1);
        let Some(pipe) = &mut self.pipes[node.index()] else { return };
        let bytes = if frames > 0 { medium.intervals.frame_bytes } else { 0 };
        (pipe.frames, pipe.turn_at) = (frames, now);
        self.search
            .charge(pipe.spacing().filter(|_| pipe.is_open).unwrap_or(self.broadcasts.least()) * frames);
        self.air += pipe.spacing().unwrap_or_default().as_secs_f64() * f64::from(frames);
        pipe.sent += frames;
        let question = pipe.ask(now, medium, pipe.cost(medium, most), pipe.has_backlog());
        self.due.extend((1..frames).map(|_| (node, DirectKind::More, bytes)));
        self.due.push_back((node, DirectKind::Question(question), bytes));
    }

    fn begin_burst(&mut self, now: Time, node: NodeId, frames: u32) -> PipeTurn {
        let (room, others) = (self.room(), NodeSet::all(self.pipes.len()) - self.feeds.fed_by(now, node));
        let pipe = self.pipes[node.index()].as_mut().expect("it has its turn");
        (pipe.burst, pipe.turn_at) = (frames.min(room), now);
        PipeTurn::Bulk(node, if now >= pipe.survey_at { others | pipe.granted } else { pipe.granted })
    }

    fn room(&self) -> u32 {
        (self.window as u32).max(2).saturating_sub(self.flying())
    }

    /// The origins that a pipe may send.
    pub fn granted(&self, to: NodeId) -> NodeSet {
        self.pipes[to.index()].as_ref().map_or(NodeSet::EMPTY, |pipe| pipe.granted)
    }

    /// The next frame for the neighbour whose [turn](PipeTurn::Bulk) it is, given what that lacks of its granted origins and of all.
    pub(in crate::scheduler) fn burst(
        &mut self,
        now: Time,
        medium: &Medium,
        to: NodeId,
        [granted, all]: [Lacked; 2],
    ) -> Option<Burst> {
        let (most, frame_bytes) = (self.most_window(medium).max(1), medium.intervals.frame_bytes as u64);
        let pairs = (self.neighbours.len() as u32 + 1).pow(2);
        // All pipes share one window, so behind a delay this is the least in which each can get a frame.
        let round = steady_delay(medium) * self.all().filter(|(_, pipe)| pipe.is_open).count() as u32 / most;
        let pipe = self.pipes[to.index()].as_mut()?;
        let (cost, air) = (pipe.cost(medium, most), pipe.spacing()?);
        let is_first = pipe.frames == 0;
        if is_first && now >= pipe.survey_at {
            (pipe.offered, pipe.survey_at) = (all.origins, now + SURVEY_GAP);
        }
        pipe.offered |= granted.origins;
        pipe.backlog = air.mul_f64(granted.bytes as f64 / frame_bytes as f64);
        pipe.is_critical = granted.critical_bytes > frame_bytes * u64::from(most);
        let has_bulk = granted.bytes > 0;
        if has_bulk && now > pipe.used_at + LEAST_VISIT {
            pipe.used_since = now;
        }
        // Its round trips count only once broadcasts have had time to make way.
        let proved = if has_bulk && now > pipe.used_since + LEAST_VISIT { cost } else { air };
        if is_first && all.bytes > 0 {
            let proved = if pipe.is_outdone && pipe.used_at > Time::ZERO { cost } else { proved };
            pipe.is_outdone = (proved * all.audience.max(2) as u32).max(round) > self.broadcasts.cost();
            if pipe.is_outdone {
                tracing::trace!(to = to.0, ?proved, ?air, all.audience, broadcast = ?self.broadcasts.cost(), "outdone");
                (pipe.next_at, pipe.offered) = (now + LOOK_GAPS[1] * 2, NodeSet::EMPTY);
                return None;
            }
        }
        if has_bulk {
            (pipe.frames, pipe.sent, pipe.used_at) = (pipe.frames + 1, pipe.sent.saturating_add(1), now);
            self.search.earn(self.broadcasts.cost());
            self.air += cost.as_secs_f64() * USUAL_AIR;
        } else if is_first {
            pipe.next_at = now + LOOK_GAPS[usize::from(now > pipe.used_at + BUSY_TIME)];
            if all.bytes < frame_bytes || now < pipe.ask_at || pipe.is_waiting() {
                return None;
            }
            let gap = (cost * pairs).div_f64(ASK_SHARE) * pipe.refusals.min(MOST_REFUSALS) / 2;
            (pipe.ask_at, pipe.next_at) = (now + gap.max(SURVEY_GAP), now + ms(1));
        }
        let (origins, delay) = (if has_bulk { pipe.granted } else { NodeSet::EMPTY }, pipe.last_trip * 2);
        let air = pipe.frame_air(medium);
        if has_bulk && pipe.frames < pipe.burst && granted.bytes > frame_bytes {
            return Some(Burst { kind: DirectKind::More, origins, delay, air });
        }
        let dearness = self.least_price.map_or(1.0, |least| pipe.price(medium, most).div_duration_f64(least));
        // Between guarded slots its bid sees to that.
        if dearness > DEARER && has_bulk && !medium.is_guarded && !pipe.is_hungry(medium) {
            // On a busy channel the cheap pipes' bursts take as long as this one's, and not just their air.
            let wait = (cost * pipe.frames)
                .max(pipe.last_trip)
                .mul_f64(dearness.powf(medium.tuning.pipe_power).min(MOST_PATIENCE));
            pipe.next_at = now + wait.min(LONGEST_WAIT);
        }
        let question = pipe.ask(now, medium, cost, pipe.has_backlog());
        Some(Burst { kind: DirectKind::Question(question), origins, delay, air })
    }
}

/// What a scout takes on a slow link.
fn scout_air(medium: &Medium) -> Duration {
    let rate = medium.intervals.base_rate;
    medium.airtime(rate, SEAL_BYTES) + medium.overhead() + SCOUT_TIME.max(rate.packet_time(SEAL_BYTES))
}

/// When it is, when its pipe had the last, its addressee and its kind. The least goes first.
type Turn = (Time, Time, NodeId, TurnKind);

/// What a turn is for. Reminders go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TurnKind {
    Remind,
    Scout,
    Probe(u32),
    Burst(u32),
}
