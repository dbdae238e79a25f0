//! Fast unicast beside broadcast: a radio often sends to one near neighbour at many times its broadcast rate.
//!
//! A node with a long backlog now and then sends a neighbour a bare *direct* frame, right behind a broadcast. If that
//! comes sooner than the broadcast rate allows, the neighbour answers, and is sent bulk in *trains* of direct frames.
//! Each answer tells how fast the last train came. All else stays broadcast, so P6 rests on no fast link.
//!
//! Invariant: the direct frames that are not answered take at most [`LONGEST_TRAIN`] at the broadcast rate, or are two.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::Medium;
use crate::intervals::ms;
use crate::rate::{FRAME_OVERHEAD, PACKET_HEADER_BYTES, Rate};
use crate::wire::{Bid, Direct, SEAL_BYTES};

/// If a link falls to the broadcast rate, this node's records wait for this long, times the senders that share the air.
const LONGEST_TRAIN: Duration = ms(105);
/// The frames of the first train. It takes two to show a rate.
const FIRST_FRAMES: u8 = 2;
/// The share of the air in which all nodes together look for fast links.
const SEARCH_SHARE: f64 = 0.005;
/// A bare frame, which is mostly overhead, must come at this many times the broadcast rate, and a train at this many.
const PROMISING: f64 = 1.2;
const FAST: f64 = 6.0;
/// An answer may wait for this many full frames of others.
const ANSWER_FRAMES: u32 = 6;
/// The neighbours leave a node the air for this long after its last fast train.
const FAST_TIME: Duration = ms(150);
/// Trains leave a gap when broadcasts may have waited this long. Without any, poses waited 60 ms, and some were late.
const LONGEST_TURN: Duration = ms(6);
/// For this long after a fast link has ended, the next is looked for this many times as often.
const EAGER_TIME: Duration = Duration::from_secs(10);
const EAGERNESS: f64 = 10.0;

#[derive(Default)]
pub struct Trains {
    /// The one neighbour that is being sent trains.
    train: Option<Train>,
    /// The neighbour that was last tried, whether that frame has yet to leave, and when that was.
    tried: Option<NodeId>,
    is_trying: bool,
    tried_at: Time,
    /// When any frame last arrived.
    heard_at: Time,
    /// When a broadcast last did, and one of a node on a fast link.
    broadcast_at: Time,
    fast_at: Option<Time>,
    /// For each sender, the highest rate that its direct frames have shown since the last answer.
    shown: BTreeMap<NodeId, Rate>,
    answers: Vec<(Direct, u8)>,
}

struct Train {
    to: NodeId,
    /// The counts of the last frame that was sent, that asked for an answer, and that got one.
    sent: u8,
    asked: u8,
    answered: u8,
    /// How many may go unanswered, and until when.
    window: u8,
    answer_by: Time,
    resume_at: Option<Time>,
}

impl Trains {
    pub fn check_invariants(&self, medium: &Medium) {
        let open = self.train.as_ref().map_or(0, |train| train.sent.wrapping_sub(train.answered));
        assert!(open <= most_frames(medium), "{open} direct frames are not answered");
    }

    /// Notes a broadcast with bulk that `wanting` lack, behind which one of them may be tried.
    pub fn note_bulk(&mut self, now: Time, medium: &Medium, wanting: NodeSet, sharers: usize) {
        let bare = medium.intervals.base_rate.packet_time(SEAL_BYTES);
        // Jitter passes for a fast link, and so does a radio that is faster than declared. A guarded slot has no room.
        let is_clear = !medium.is_guarded
            && medium.delay.jitter() < bare.as_secs_f64() / 2.0
            && medium.flight.least_micros() > 0
            && medium.intervals.top_rate == medium.intervals.base_rate;
        let is_eager = self.fast_at.is_some_and(|at| (FAST_TIME..EAGER_TIME).contains(&(now - at)));
        let share = SEARCH_SHARE / sharers as f64 * if is_eager { EAGERNESS } else { 1.0 };
        if is_clear
            && self.train.is_none()
            && now >= self.tried_at + medium.airtime(medium.intervals.base_rate, SEAL_BYTES).div_f64(share)
        {
            self.tried = wanting.iter().find(|node| Some(*node) > self.tried).or(wanting.iter().next());
            (self.is_trying, self.tried_at) = (true, now);
        }
    }

    /// The direct frame to send now, if any, with its count and whether it takes bulk.
    pub fn poll(&mut self, now: Time, medium: &Medium) -> Option<(Direct, u8, bool)> {
        if let Some((answer, count)) = self.answers.pop() {
            return Some((answer, count, false));
        } else if std::mem::take(&mut self.is_trying) {
            return Some((Direct::Frame { to: self.tried?, asks: true }, 0, false));
        } else if self.train.as_ref()?.answer_by < now {
            self.end();
        }
        let resume_at = &mut self.train.as_mut()?.resume_at;
        resume_at.take_if(|at| *at <= now);
        let is_free = resume_at.is_none() && !medium.is_guarded && now >= medium.pacer.pauses.until();
        let train = self
            .train
            .as_mut()
            .filter(|train| is_free && train.sent.wrapping_sub(train.answered) < train.window)?;
        train.sent = train.sent.wrapping_add(1);
        // The answer comes while the last frames leave.
        let asks = train.sent.wrapping_sub(train.asked) >= (train.window - 1).max(FIRST_FRAMES);
        if asks {
            (train.asked, train.answer_by) =
                (train.sent, now + medium.latency() + medium.intervals.full_frame * ANSWER_FRAMES);
        }
        Some((Direct::Frame { to: train.to, asks }, train.sent, true))
    }

    /// Ends the trains. A link that has been fast is tried again, since one bad train may be chance.
    pub fn end(&mut self) {
        if let Some(train) = self.train.take().filter(|train| train.window > FIRST_FRAMES) {
            (self.tried, self.is_trying) = (Some(train.to), true);
        }
    }

    /// Notes the arrival of a broadcast with this bid.
    pub fn note_arrival(&mut self, arrived: Time, bid: Option<Bid>) {
        (self.heard_at, self.broadcast_at) = (arrived, arrived);
        self.fast_at = bid.filter(|bid| bid.worth == Bid::FAST).map_or(self.fast_at, |_| Some(arrived));
    }

    /// When a train that has left the air to others goes on.
    pub fn poll_at(&self) -> Time {
        self.train.as_ref().and_then(|train| train.resume_at).unwrap_or(Time::NEVER)
    }

    /// Takes a direct frame of `bytes` that is for this node.
    pub fn hear(
        &mut self,
        arrived: Time,
        medium: &mut Medium,
        from: NodeId,
        (direct, count): (Direct, u8),
        bytes: usize,
    ) {
        let gap = arrived - std::mem::replace(&mut self.heard_at, arrived);
        let base_rate = medium.intervals.base_rate;
        match (direct, self.train.as_mut()) {
            (Direct::Frame { asks, .. }, _) => {
                let rate = Rate::of_bytes(bytes + PACKET_HEADER_BYTES, gap);
                let best = self.shown.remove(&from).map_or(rate, |before| before.max(rate));
                self.shown.extend((!asks).then_some((from, best)));
                let shown = Some(best).filter(|rate| asks && (count > 0 || rate.over(base_rate) > PROMISING));
                self.answers
                    .extend(shown.map(|rate| (Direct::Answer { to: from, step: rate.step() }, count)));
            }
            (Direct::Answer { .. }, None) if count == 0 && self.tried == Some(from) => {
                let (window, answer_by) = (FIRST_FRAMES, Time::NEVER);
                self.train = Some(Train {
                    to: from,
                    sent: 0,
                    asked: 0,
                    answered: 0,
                    window,
                    answer_by,
                    resume_at: None,
                });
            }
            (Direct::Answer { step, .. }, Some(train)) if (from, count) == (train.to, train.asked) => {
                if Rate::of_step(step).over(base_rate) < FAST {
                    return self.end();
                }
                (train.answered, train.answer_by) = (count, Time::NEVER);
                train.window = train.window.saturating_mul(2).min(most_frames(medium));
                (medium.fast_until, self.fast_at) = (arrived + FAST_TIME, Some(arrived));
                // Fast frames win the channel against slow ones, which get it only in a gap.
                let excess = medium.queue(arrived).saturating_sub(LONGEST_TURN);
                if arrived > self.broadcast_at + LONGEST_TURN || !excess.is_zero() {
                    (train.resume_at, self.broadcast_at) = (Some(arrived + FRAME_OVERHEAD + excess), arrived);
                }
            }
            (Direct::Answer { .. }, _) => {}
        }
    }
}

/// The longest train. A radio's queue seldom holds more than twice the upper bound.
fn most_frames(medium: &Medium) -> u8 {
    (LONGEST_TRAIN.div_duration_f64(medium.intervals.full_frame) as u8).clamp(FIRST_FRAMES, 32)
}
