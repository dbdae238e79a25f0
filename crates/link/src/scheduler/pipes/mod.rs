//! Bulk by unicast, to each neighbour that this reaches far more cheaply than a broadcast would.
//!
//! 1. The `search` finds such a neighbour, and padded frames measure its *pipe*. That opens if it beats `broadcasts`.
//! 2. A `pipe` sends *bursts* of direct frames, each of which is answered. `turns` says which sends when.
//! 3. The listener grants each origin to one of its `feeds`.
//! 4. Broadcasts carry `news` of pipes. By that, dear pipes give way to cheap ones, broadcasts leave out what pipes bring,
//!    and records for a few nodes find the cheapest `ways`.
//!
//! All else stays broadcast, so P6 rests on no pipe. `journal/pipes.md` has the runs.
//!
//! Invariant: a node has one window for all its pipes, since its radio has one queue. It sends no full frame while those
//! that are not answered take `pipe_window` at the rate of broadcasts.

mod broadcasts;
mod feeds;
mod least;
mod news;
mod pipe;
mod search;
mod turns;
mod ways;

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::{Intervals, ms};
use rille_wire::rate::FrameCost;
use rille_wire::{Cost, Direct, DirectKind, FineClock, PipeAnswer, PipeNews};

use self::broadcasts::Broadcasts;
use self::feeds::Feeds;
use self::pipe::Pipe;
use self::search::Scouting;
pub use self::turns::{Burst, Lacked, PipeTurn};
use self::ways::Ways;
use super::Medium;
use crate::{Links, Piping, SAME_LINK};

/// A link is fast if a frame takes less than this share of the least that a broadcast does.
const FAST_SHARE: f64 = 0.7;
/// During a rise it takes this share. Other links may only seem to beat broadcasts, and would leave none to measure the rate by.
const RISING_SHARE: f64 = 0.15;
/// One that has been in use for this long has been worth it.
const LEAST_VISIT: Duration = ms(1500);
/// So has one that has sent this many frames.
const WORTHY_FRAMES: u32 = 60;
/// A full frame is taken for no longer than this in the window, unless the radio's own are. A flood's copies are not this node's.
const LONGEST_FRAME: Duration = ms(13);
/// A radio's queue seldom holds more than twice this many frames.
const MOST_WINDOW: u32 = 32;
/// While links keep changing, all senders together have only this many windows.
const WARY_WINDOWS: f64 = 1.5;
/// The window shrinks while answers take this much longer than they can.
const MOST_QUEUE: Duration = ms(25);
/// From this much on the channel is jammed, and pipes rest so that time-sensitive records catch up.
const JAM_QUEUE: Duration = ms(80);
/// This long after a change of the radio's rate, all neighbours go by the new one.
const RETIMING_TIME: Duration = ms(500);

pub struct Pipes {
    pipes: Vec<Option<Pipe>>,
    feeds: Feeds,
    search: Scouting,
    broadcasts: Broadcasts,
    ways: Ways,
    /// The neighbours that are scouted whether or not they lack bulk.
    sought: NodeSet,
    /// Whether this node's broadcasts are flooded on a mesh, and not fanned out.
    pub(super) is_among_floods: bool,
    /// What each neighbour says, and what this node does.
    news: Vec<PipeNews>,
    own_news: PipeNews,
    /// As of the last review: the least price of a pipe with a backlog around here, how many nodes send in pipes, and the neighbours.
    least_price: Option<Duration>,
    senders: u32,
    neighbours: NodeSet,
    /// How many frames have lately been unanswered: this node's, and those of all its neighbours.
    mean_flying: f64,
    others_flying: f64,
    piping: Piping,
    /// Whether it may have pipes. A radio that is faster than declared has been left air on purpose.
    is_allowed: bool,
    /// Whether broadcasts may be faster than the rate that they have just risen to.
    is_rising: bool,
    /// Whether mission-critical records wait for this node's broadcasts, which then do not give way.
    has_critical: bool,
    review_at: Time,
    reviewed_at: Time,
    /// The seconds of air that its pipes have lately taken, over all hops.
    air: f64,
    lost_until: Time,
    rests_until: Time,
    settled_at: Time,
    /// When a link in use has proved to have fallen, if that is since the last review.
    fallen_at: Option<Time>,
    /// Whether a pipe around here has lately been lost, and until when that counts.
    is_wary: bool,
    wary_until: Time,
    /// Whether so many frames between guarded slots have lately been lost that longer bursts would make records late, and until when that counts.
    is_lossy: bool,
    lossy_until: Time,
    /// When a broadcast may next carry what is left to pipes.
    trickle_at: Time,
    /// Until when a frame has been waiting for a slot.
    needs_slot_until: Time,
    /// How many frames may be unanswered, as far as the queue goes.
    window: f64,
    /// When any frame last arrived.
    heard_at: Time,
    /// The frames without bulk that leave at once, and the size to which each is padded.
    due: VecDeque<(NodeId, DirectKind, usize)>,
    poll_at: Time,
}

impl Pipes {
    pub(super) fn new(size: usize, links: &Links, now: Time) -> Self {
        Self {
            pipes: (0..size).map(|_| None).collect(),
            feeds: Feeds::new(size, now),
            search: Scouting::new(size, links.me, now),
            broadcasts: Broadcasts::default(),
            ways: Ways::new(links),
            sought: NodeSet::EMPTY,
            is_among_floods: false,
            news: vec![PipeNews::default(); size],
            own_news: PipeNews::default(),
            least_price: None,
            senders: 0,
            neighbours: NodeSet::EMPTY,
            mean_flying: 0.0,
            others_flying: 0.0,
            piping: Piping::default(),
            is_allowed: false,
            is_rising: false,
            has_critical: false,
            review_at: now,
            reviewed_at: now,
            air: 0.0,
            lost_until: Time::ZERO,
            rests_until: now,
            settled_at: now,
            fallen_at: None,
            is_wary: false,
            wary_until: Time::ZERO,
            is_lossy: false,
            lossy_until: Time::ZERO,
            trickle_at: now,
            needs_slot_until: Time::ZERO,
            window: 2.0,
            heard_at: now,
            due: VecDeque::new(),
            poll_at: Time::NEVER,
        }
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.flying() <= MOST_WINDOW, "{} direct frames are not answered", self.flying());
        assert!(self.all().filter(|(_, pipe)| pipe.frames > 0).count() <= 1, "bursts are interleaved");
    }

    /// Forgets what broadcasts took at the last rate, and the pipes that beat that. A lone sender learns the new cost only by scouts.
    pub(super) fn retime(&mut self, now: Time) {
        (self.broadcasts, self.settled_at) = (Broadcasts::default(), now + RETIMING_TIME);
        self.pipes.fill_with(|| None);
        self.search.hurry(now);
    }

    /// Whether a neighbour may have told this `cost` of a broadcast only because it still goes by the nominal rate, or a lower one.
    fn may_be_outdated(&self, now: Time, medium: &Medium, cost: Cost) -> bool {
        let Intervals { base_rate, top_rate, frame_bytes, .. } = medium.intervals;
        let nominal = Cost::of(base_rate.packet_time(frame_bytes));
        now < self.settled_at && top_rate > base_rate && cost.time() >= nominal.time()
    }

    /// The least that a full broadcast takes. It is zero until that is known.
    pub(super) fn least(&self) -> Duration {
        self.broadcasts.least()
    }

    /// The share of the air that pipes around here take. Links that have fallen take far more than was told.
    pub(super) fn share_of_air(&self) -> f64 {
        let share = |news: &PipeNews| if news.has_lost { 1.0 } else { f64::from(news.air) / news::AIR_STEPS };
        self.news.iter().chain([&self.own_news]).map(share).sum()
    }

    /// Whether a pipe around here has just been lost.
    pub(super) fn has_lost(&self, now: Time) -> bool {
        now < self.lost_until || self.news.iter().any(|news| news.has_lost)
    }

    /// Ends the pipes that have no frame on its way, so that scouts measure their links again.
    pub(super) fn end_resting(&mut self) {
        self.pipes.iter_mut().for_each(|pipe| drop(pipe.take_if(|pipe| pipe.flying() == 0)));
    }

    /// The open pipes, each with the air of a full frame on its last hop and its least round trip.
    pub(super) fn measured(&self) -> impl Iterator<Item = (NodeId, Duration, Duration)> {
        let open = self.all().filter(|(_, pipe)| pipe.is_open);
        open.filter_map(|(node, pipe)| Some((node, pipe.spacing()?, pipe.trip())))
    }

    /// Takes what a broadcast takes on a mesh of so many `radios`, and the neighbours to which a pipe is `sought` even without bulk.
    pub(super) fn follow_mesh(&mut self, flood: Option<FrameCost>, radios: usize, sought: NodeSet) {
        (self.broadcasts.flood, self.broadcasts.radios, self.sought) = (flood, radios as u32, sought);
    }

    /// When to poll again.
    pub(super) fn poll_at(&self) -> Time {
        self.poll_at
    }

    /// Notes the neighbours that lack this node's bulk, how many frames there are of it, and whether any for a broadcast is mission-critical.
    pub fn note_backlog(&mut self, wanting: NodeSet, frames: u64, has_critical: bool) {
        self.has_critical = has_critical;
        self.search.note_backlog(wanting, frames);
    }

    /// Notes what a full frame takes to each recipient on this node's other radios.
    pub fn note_other_ways(&mut self, cost: impl Fn(NodeId) -> Option<Duration>) {
        self.ways.note_elsewhere(cost);
    }

    /// Notes `frames` of bulk that have come in the pipe of `from`, or else by another radio.
    pub fn note_bulk(&mut self, from: Option<NodeId>, frames: f64) {
        self.feeds.note_bulk(from, self.broadcasts.cost().mul_f64(frames));
    }

    fn all(&self) -> impl Iterator<Item = (NodeId, &Pipe)> {
        (0..).map(NodeId).zip(&self.pipes).filter_map(|(node, pipe)| Some((node, pipe.as_ref()?)))
    }

    fn flying(&self) -> u32 {
        self.all().map(|(_, pipe)| pipe.flying()).sum()
    }

    /// The frames that may be unanswered. If a link falls to the rate of broadcasts, this node's records wait for them.
    fn most_window(&self, medium: &Medium) -> u32 {
        let frame = self.broadcasts.cost().min(LONGEST_FRAME).max(medium.intervals.full_frame);
        ((medium.tuning.pipe_window / frame.as_secs_f64()) as u32).min(MOST_WINDOW)
    }

    /// The same for now. Many links may fall at once, and then records wait for the frames of all senders.
    /// Each has an equal part of those, or what the others leave.
    fn window(&self, medium: &Medium) -> u32 {
        let most = self.most_window(medium);
        // Only a body's winner sends, on links that are still there.
        if pipe::asks_first(medium) && !self.is_lossy {
            return (self.window as u32).max(2).min(most);
        }
        let windows = if self.is_wary { WARY_WINDOWS } else { medium.tuning.pipe_windows };
        let all = f64::from(most) * windows;
        let left = if self.is_wary { 0.0 } else { all - self.others_flying };
        let shared = (all / f64::from(self.senders.max(1))).max(left);
        (self.window.min(shared) as u32).max(2).min(most)
    }

    /// Takes a direct frame of `bytes` that is for this node.
    pub fn hear(&mut self, arrived: Time, medium: &Medium, from: NodeId, direct: Direct, bytes: usize) {
        let gap = arrived - std::mem::replace(&mut self.heard_at, arrived);
        let lag = FineClock::of(arrived).since(direct.clock);
        if let DirectKind::Answer(answer) = direct.kind {
            return self.take_answer(arrived, medium, from, answer, lag);
        }
        self.feeds.time(from, lag, (bytes > medium.intervals.frame_bytes * 3 / 4).then_some(gap));
        let answer = match direct.kind {
            DirectKind::Scout(hearsay) => {
                if !self.may_be_outdated(arrived, medium, hearsay) {
                    self.broadcasts.hearsay = hearsay.time();
                }
                let broadcast = self.broadcasts.least();
                tracing::trace!(from = from.0, ?gap, ?broadcast, "scout");
                let answer = self.feeds.answer_scout(from, self.broadcasts.heard);
                let plain = medium.intervals.base_rate.packet_time(bytes).min(broadcast.mul_f64(FAST_SHARE));
                let flood = self.broadcasts.flood_a_radio(bytes);
                let is_quick = gap < plain.max(flood.mul_f64(FAST_SHARE));
                // The sender's pipes to others have to beat what a broadcast takes to its slowest listener.
                let is_news = self.broadcasts.heard > hearsay.time().mul_f64(SAME_LINK);
                ((is_quick || is_news) && self.feeds.admit(arrived, medium.queue(arrived))).then_some(answer)
            }
            DirectKind::Question(question) => {
                let answer = self.feeds.answer(arrived, from, question);
                // A link that is fast one way needs no scout for the other.
                let is_fast = |spacing: Cost| spacing.time() < self.broadcasts.hop().mul_f64(FAST_SHARE);
                if self.is_allowed
                    && question.cost.is_some()
                    && answer.spacing.is_some_and(is_fast)
                    && self.search.is_wanted(arrived, from)
                {
                    self.pipes[from.index()]
                        .get_or_insert_with(|| Pipe::new(arrived, medium.intervals.full_frame));
                }
                Some(answer)
            }
            DirectKind::More | DirectKind::Answer(_) => None,
        };
        if let Some(answer) = answer {
            self.due.push_back((from, DirectKind::Answer(answer), 0));
            if answer.count == 0 && self.search.has_seen(arrived) {
                self.search.favour(from);
            }
        }
    }

    fn take_answer(&mut self, now: Time, medium: &Medium, from: NodeId, answer: PipeAnswer, lag: FineClock) {
        let (most, intervals) = (self.most_window(medium), &medium.intervals);
        // Frames that wait behind floods show no fallen link.
        let broadcast = match self.broadcasts.flood {
            Some(_) if self.is_among_floods => self.broadcasts.cost(),
            Some(_) => self.broadcasts.cost().min(LONGEST_FRAME.max(self.broadcasts.hop())),
            None => self.broadcasts.least(),
        };
        let slow = broadcast.max(intervals.base_rate.packet_time(intervals.frame_bytes)).mul_f64(FAST_SHARE);
        let Some(pipe) = &mut self.pipes[from.index()] else {
            if let (0, Some(broadcast)) = (answer.count, answer.spacing) {
                if self.may_be_outdated(now, medium, broadcast) {
                    return self.search.favour(from);
                }
                self.broadcasts.take_least(now, broadcast.time());
                // Behind more jitter or queue than this, no window of frames could prove the link.
                let longest = intervals.full_frame * most + medium.flight_time() * 2;
                self.pipes[from.index()] =
                    self.search.take_answer(now, from, longest).map(|trip| Pipe::new(now, trip));
            }
            return;
        };
        if !pipe.take(now, answer, lag, slow) {
            return;
        }
        let is_queued = pipe.last_trip > pipe.trip() + MOST_QUEUE;
        self.window = (self.window * if is_queued { 0.8 } else { 1.25 }).min(most.into()).max(2.0);
        if pipe.last_trip > pipe.trip() + JAM_QUEUE {
            (self.window, self.rests_until) = (2.0, now + pipe.last_trip.min(LEAST_VISIT / 4));
        }
        tracing::trace!(to = from.0, last = ?pipe.last_trip, trip = ?pipe.trip(), spacing = ?pipe.spacing(), granted = ?pipe.granted, offered = ?pipe.offered, backlog = ?pipe.backlog, window = self.window, guarded = medium.is_guarded, "answer");
        if pipe.is_slow {
            // Its other links may have fallen too. A scout shows that in a tenth of the air.
            if pipe.used_at > pipe.opened_at {
                self.fallen_at = Some(now);
                self.pipes
                    .iter_mut()
                    .for_each(|pipe| drop(pipe.take_if(|pipe| !pipe.is_slow && pipe.flying() == 0)));
            }
            self.close(now, from, "it is slow");
        } else if let Some(spacing) = pipe.spacing().filter(|_| !pipe.is_open) {
            // Jitter brings frames together too, but it cannot shorten a round trip.
            let frame = slow.div_f64(FAST_SHARE);
            let is_real = spacing + Duration::from_secs_f64(medium.delay.jitter()) < frame
                || pipe.trip() < frame + medium.flight_time() * 2
                || pipe.proved.is_some_and(|time| time < frame);
            let share = if self.is_rising { RISING_SHARE } else { FAST_SHARE };
            pipe.is_open = is_real && spacing < self.broadcasts.hop().mul_f64(share);
            if pipe.is_open {
                self.search.refund(self.broadcasts.least().saturating_sub(spacing) * pipe.sent);
                self.review_at = now;
            } else if pipe.samples >= turns::PROBES || self.search.is_in_debt() {
                self.close(now, from, "it is no faster than broadcast");
            }
        }
    }

    /// Ends a pipe that has failed.
    fn close(&mut self, now: Time, node: NodeId, why: &str) {
        let Some(pipe) = self.pipes[node.index()].take() else { return };
        tracing::debug!(to = node.0, trip = ?pipe.trip(), spacing = ?pipe.spacing(), broadcast = ?self.broadcasts.cost(), "a pipe has ended: {why}");
        let was_worth_it =
            pipe.sent > WORTHY_FRAMES || pipe.is_open && now > pipe.opened_at + LEAST_VISIT * 2;
        self.search.note_end(now, node, was_worth_it);
        if was_worth_it || pipe.is_slow && pipe.used_at > pipe.opened_at {
            self.lost_until = now + news::LOST_TIME;
        }
        self.review_at = now;
    }
}
