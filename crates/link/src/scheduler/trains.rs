//! Fast unicast beside broadcast: a radio often reaches one near neighbour at many times its broadcast rate.
//!
//! 1. A node with a long backlog now and then sends a neighbour a *scout*: a short *direct* frame, right behind a
//!    broadcast. The neighbour answers if that comes sooner than the broadcast rate allows.
//! 2. It is then sent bulk in *trains* of direct frames, each of which waits for the answer to the last. Once one has come
//!    quickly too, the node bids for nearly all the air.
//! 3. It goes on for as long as its own clock shows that trains beat broadcast, which no jitter can fake.
//!
//! All else stays broadcast, so P6 rests on no fast link. `journal/trains.md` has the runs.
//!
//! Invariants:
//! - The direct frames that are not answered take at most [`LONGEST_TRAIN`] at the broadcast rate.
//! - A node bids for a fast link only while it has trains that are past their trial.

use std::ops::Range;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::rate::PACKET_HEADER_BYTES;
use rille_wire::{Bid, Direct, DirectKind};

use super::Medium;

/// If a link falls to the broadcast rate, this node's records wait for this long. If its far end leaves as well, the radio's
/// retransmissions make that five times as long.
const LONGEST_TRAIN: Duration = ms(80);
/// A trial has trains of so many frames, for this long.
const TRIAL_FRAMES: u32 = 2;
const TRIAL_TIME: Duration = ms(70);
/// A full frame is quick at this many times the broadcast rate.
const QUICK_FACTOR: u32 = 6;
/// Trains end when none has been fast for this long.
const PATIENCE: Duration = ms(150);
/// The gap after a train is a frame's overhead over this, or the others' wait over its square. Twice the gap cost 6%.
const GAP_DIVISOR: u32 = 4;
/// A train is fast if it serves its listener this many times sooner than broadcast would serve each of its own, or two.
const LEAST_GAIN: u32 = 2;
/// An answer may wait for this many full frames of others, before it is asked for again.
const ANSWER_FRAMES: u32 = 2;
/// The share of the air in which all nodes together look for fast links.
const SEARCH_SHARE: f64 = 0.004;
/// What the frame that looks for one takes at the broadcast rate. A fast frame's whole airtime must be less.
const SCOUT_TIME: Duration = Duration::from_micros(500);
/// The airtime of failed trials that a node may owe to that share.
const TRIAL_CREDIT: Duration = ms(400);
/// A dock is often taken over at once. So for this long after a fast link has ended, the search has this many times its share.
const EAGER_TIME: Duration = Duration::from_secs(5);
const EAGERNESS: f64 = 25.0;
/// That link must have lasted this long, or each bid that fails would bring on more.
const LEAST_VISIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Trains {
    /// To the one neighbour that is being sent any.
    train: Option<Train>,
    /// The last scout: whom it was for, among which listeners, and when it left.
    scouted: Option<NodeId>,
    wanting: NodeSet,
    scouted_at: Time,
    /// The airtime of failed trials that the search has yet to make up for.
    debt: Duration,
    /// When any frame last arrived.
    heard_at: Time,
    /// From when to when nodes have last bid for fast links without a break.
    fast: Range<Time>,
    /// The scouts and answers that leave at once.
    due: Vec<Direct>,
}

struct Train {
    to: NodeId,
    /// Tells its answer from that to an earlier one.
    count: u8,
    /// When its first frame left, and how many have.
    began: Time,
    frames: u32,
    /// When the next frame may leave.
    next_at: Time,
    stage: TrainStage,
    /// When they end, unless they get further or one is fast.
    until: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum TrainStage {
    Trial,
    /// Until the others have heard the bid, their frames make every train slow.
    Bid,
    Proved,
}

impl Trains {
    pub fn check_invariants(&self, medium: &Medium) {
        let frames = self.train.as_ref().map_or(0, |train| train.frames);
        assert!(frames <= most_frames(medium), "{frames} direct frames are not answered");
        assert_eq!(
            medium.has_fast_link,
            self.train.as_ref().is_some_and(|train| train.stage != TrainStage::Trial)
        );
    }

    /// Notes a broadcast with bulk that `wanting` lack, behind which one of them may be sent a scout.
    pub fn note_bulk(&mut self, now: Time, medium: &Medium, wanting: NodeSet, sharers: usize) {
        // A guarded slot has no room. A radio that is faster than declared has been left air on purpose.
        let is_possible = !medium.is_guarded
            && medium.flight.least_micros() > 0
            && medium.intervals.top_rate == medium.intervals.base_rate
            && is_quick(medium, Duration::ZERO, medium.intervals.frame_bytes)
            && most_frames(medium) >= TRIAL_FRAMES;
        let is_eager = self.fast.end - self.fast.start > LEAST_VISIT
            && (PATIENCE..EAGER_TIME).contains(&(now - self.fast.end));
        let share = SEARCH_SHARE / sharers as f64 * if is_eager { EAGERNESS } else { 1.0 };
        let (earned, price) = ((now - self.scouted_at).mul_f64(share), medium.overhead() + SCOUT_TIME);
        if is_possible && self.train.is_none() && earned >= price + self.debt.saturating_sub(TRIAL_CREDIT) {
            self.scouted = wanting.iter().find(|node| Some(*node) > self.scouted).or(wanting.iter().next());
            (self.wanting, self.scouted_at) = (wanting, now);
            self.debt = self.debt.saturating_sub(earned - price);
            self.due.extend(self.scouted.map(|to| Direct { to, kind: DirectKind::Last, count: 0 }));
        }
    }

    /// The direct frame to send now, if any, and the size up to which it takes bulk.
    pub fn poll(&mut self, now: Time, medium: &mut Medium) -> Option<(Direct, usize)> {
        let frame_bytes = medium.intervals.frame_bytes;
        if let Some(direct) = self.due.pop() {
            let bytes = medium.intervals.base_rate.bytes_in(SCOUT_TIME).saturating_sub(PACKET_HEADER_BYTES);
            return Some((direct, if direct.kind == DirectKind::Last { bytes.min(frame_bytes) } else { 0 }));
        }
        let train = self.train.as_mut()?;
        if train.frames == 0 {
            // A pause says nothing of the link.
            let pause = medium.pacer.pauses.until() - train.next_at;
            (train.began, train.next_at, train.until) = (now, train.next_at + pause, train.until + pause);
        }
        if train.until <= now || medium.is_guarded {
            self.end(medium);
            return None;
        } else if now < train.next_at {
            return None;
        }
        let length = if medium.has_fast_link { most_frames(medium) } else { TRIAL_FRAMES };
        let (kind, bytes, next_at) = match length - train.frames {
            0 => (DirectKind::Last, 0, Time::NEVER),
            1 => (DirectKind::Last, frame_bytes, now + medium.intervals.full_frame * ANSWER_FRAMES),
            _ => (DirectKind::More, frame_bytes, now),
        };
        (train.frames, train.next_at) = (length.min(train.frames + 1), next_at);
        Some((Direct { to: train.to, kind, count: train.count }, bytes))
    }

    /// When to poll again.
    pub fn poll_at(&self) -> Time {
        self.train.as_ref().map_or(Time::NEVER, |train| train.next_at.min(train.until))
    }

    /// Ends the trains.
    pub fn end(&mut self, medium: &mut Medium) {
        if let Some(train) = self.train.take().filter(|train| train.stage == TrainStage::Proved) {
            tracing::debug!(to = train.to.0, "a fast link has ended");
            // That may have been chance, so the same neighbour is next.
            self.scouted = train.to.0.checked_sub(1).map(NodeId);
        }
        medium.has_fast_link = false;
    }

    /// Notes the arrival of a broadcast with this bid.
    pub fn hear_broadcast(&mut self, arrived: Time, bid: Bid) {
        self.heard_at = arrived;
        if bid.worth == Bid::FAST {
            extend(&mut self.fast, arrived);
        }
    }

    /// Takes a direct frame of `bytes` that is for this node.
    pub fn hear(&mut self, arrived: Time, medium: &mut Medium, from: NodeId, direct: Direct, bytes: usize) {
        let gap = arrived - std::mem::replace(&mut self.heard_at, arrived);
        let Direct { kind, count, .. } = direct;
        let mut answer = |kind| self.due.push(Direct { to: from, kind, count });
        match (kind, count) {
            (DirectKind::Last, 0) if gap < medium.intervals.base_rate.packet_time(bytes) => {
                answer(DirectKind::Quick)
            }
            (DirectKind::More, _) | (DirectKind::Last, 0) => {}
            (DirectKind::Last, _) if is_quick(medium, gap, bytes) => answer(DirectKind::Quick),
            (DirectKind::Last, _) => answer(DirectKind::Slow),
            (_, 0) if self.train.is_none() && self.scouted == Some(from) => {
                let (began, next_at, until) = (arrived, arrived, arrived + TRIAL_TIME);
                self.train = Some(Train {
                    to: from,
                    count: 1,
                    began,
                    frames: 0,
                    next_at,
                    stage: TrainStage::Trial,
                    until,
                });
            }
            _ => self.take_answer(arrived, medium, from, direct),
        }
    }

    fn take_answer(&mut self, arrived: Time, medium: &mut Medium, from: NodeId, answer: Direct) {
        let Direct { kind, count, .. } = answer;
        let Some(train) = self.train.as_mut().filter(|train| (train.to, train.count) == (from, count)) else {
            return;
        };
        let (taken, by_broadcast) = (arrived - train.began, medium.intervals.full_frame * train.frames);
        tracing::trace!(to = from.0, train.frames, ?taken, "train");
        match train.stage {
            _ if taken * LEAST_GAIN * (self.wanting.len().max(2) as u32) < by_broadcast => {
                (train.stage, train.until) = (TrainStage::Proved, train.until.max(arrived + PATIENCE));
                self.debt = Duration::ZERO;
                extend(&mut self.fast, arrived);
            }
            TrainStage::Trial if kind == DirectKind::Quick => train.stage = TrainStage::Bid,
            TrainStage::Trial | TrainStage::Bid => self.debt += taken.min(by_broadcast),
            TrainStage::Proved => {}
        }
        if train.stage != TrainStage::Trial && !std::mem::replace(&mut medium.has_fast_link, true) {
            train.until = arrived + medium.round() + PATIENCE;
        }
        // Fast frames win the channel against slow ones, which get it only in a gap.
        let gap = medium.overhead().max(medium.queue(arrived) / GAP_DIVISOR) / GAP_DIVISOR;
        (train.count, train.frames, train.next_at) = (count % u8::MAX + 1, 0, arrived + gap);
    }
}

/// Adds a moment to the time of fast links.
fn extend(fast: &mut Range<Time>, now: Time) {
    *fast = if now < fast.end + LEAST_VISIT { fast.start } else { now }..now;
}

/// Whether a frame of `bytes` that arrives this soon after another is quick, and jitter does not explain that.
fn is_quick(medium: &Medium, gap: Duration, bytes: usize) -> bool {
    let longest = (gap * QUICK_FACTOR).max(gap + Duration::from_secs_f64(medium.delay.jitter()));
    longest < medium.intervals.base_rate.packet_time(bytes)
}

/// The longest train. A radio's queue seldom holds more than twice the upper bound.
fn most_frames(medium: &Medium) -> u32 {
    (LONGEST_TRAIN.div_duration_f64(medium.intervals.full_frame) as u32).min(32)
}
