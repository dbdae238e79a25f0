//! Follows the queue in this node's own radio.
//!
//! The radio sends frames in order and tells nothing. So the time that each takes is predicted, and each *receipt*
//! corrects both the queue and the prediction: it names a frame that has left, and its round trip shows when.
//! Times here are in seconds.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{MAX_NODES, NodeId, Time};

use super::VAIN_TRIES;

/// Frames are forgotten after this long without a receipt, and so is most of the wait for other nodes.
const MEMORY: Duration = Duration::from_secs(1);
/// A frame that was held up on its way looks like a queue, so no receipt stops this node for longer.
const LONGEST_QUEUE: Duration = Duration::from_millis(150);
/// A link's own least round trip counts after this many. Until then all of them may have waited.
const SETTLED_TRIPS: u8 = 8;

/// The measure of other nodes' frames fades in this long, and a try is never taken to wait longer than this for them.
const CONTENTION_MEMORY: f64 = 0.5;
const MOST_CONTENTION: f64 = 0.03;
/// How much one receipt counts in that, and in the tries of a frame that is sent in vain, which do not change.
const GAIN: f64 = 0.3;
const VAIN_GAIN: f64 = 0.1;
/// The bounds of those tries. The frames of a meeting are taken to be in vain and are not, so fewer are not believed.
/// The most covers 802.11's back-off between five short tries.
const LEAST_VAIN_TRIES: f64 = 3.0;
const MOST_VAIN_TRIES: f64 = 12.0;
/// A wait is believed up to twice the last, and this much more.
const WAIT_STEP: f64 = 0.05;
/// The least round trip creeps up by this much with each, in case the path has changed.
const TRIP_CREEP: f64 = 0.0001;

struct Frame {
    /// The time of its stamp.
    sent: Time,
    to: NodeId,
    air: f64,
    /// Whether it is taken to be sent in vain.
    is_probe: bool,
    /// When a neighbour should have answered it, if it asks one.
    answer_by: Time,
}

pub struct RadioQueue {
    /// The frames after the last that is known to have left, and when that did.
    frames: VecDeque<Frame>,
    left_at: Time,
    /// When they will all have left, and what the last of them takes.
    empty_at: Time,
    last_time: Duration,
    /// How long each try waits for other nodes' frames, and when that was measured.
    contention: (f64, Time),
    /// How many tries a frame takes that is sent in vain. That includes the radio's back-off.
    vain_tries: f64,
    /// For each node the least round trip beside the frames' bytes, and how many were measured.
    least_trips: [(f64, u8); MAX_NODES],
    last_wait: f64,
    /// How long this node's frames have lately waited.
    wait: f64,
}

impl RadioQueue {
    pub fn new(now: Time) -> Self {
        Self {
            frames: VecDeque::new(),
            left_at: now,
            empty_at: now,
            last_time: Duration::ZERO,
            contention: (0.0, now),
            vain_tries: VAIN_TRIES,
            least_trips: [(f64::INFINITY, 0); MAX_NODES],
            last_wait: 0.0,
            wait: 0.0,
        }
    }

    pub fn empty_at(&self) -> Time {
        self.empty_at
    }

    /// When no more than this share of the last frame is left.
    pub fn ready_at(&self, share: f64) -> Time {
        self.empty_at - self.last_time.mul_f64(share)
    }

    pub fn vain_tries(&self) -> f64 {
        self.vain_tries
    }

    pub fn contention(&self, now: Time) -> f64 {
        self.contention.0 * self.freshness(now)
    }

    pub fn wait(&self, now: Time) -> f64 {
        self.wait * self.freshness(now)
    }

    fn freshness(&self, now: Time) -> f64 {
        (-(now - self.contention.1).as_secs_f64() / CONTENTION_MEMORY).exp()
    }

    fn tries(&self, frame: &Frame) -> f64 {
        if frame.is_probe { self.vain_tries } else { 1.0 }
    }

    fn time(&self, frame: &Frame) -> Duration {
        Duration::from_secs_f64(
            self.tries(frame) * (frame.air + self.contention.0 * self.freshness(frame.sent)),
        )
    }

    /// When the first `count` frames have left.
    fn predict(&self, count: usize) -> Time {
        self.frames
            .iter()
            .take(count)
            .fold(self.left_at, |left, frame| left.max(frame.sent) + self.time(frame))
    }

    /// Notes that the last frame asks a neighbour for an answer.
    pub fn expect_receipt(&mut self, by: Time) {
        self.frames.back_mut().into_iter().for_each(|frame| frame.answer_by = by);
    }

    /// Whether two of the `neighbours`, or the only one, have failed to answer, and no later frame is known to have left.
    pub fn is_stalled(&self, now: Time, neighbours: usize) -> bool {
        let mut overdue =
            self.frames.iter().filter(|frame| frame.answer_by <= now && now < frame.sent + MEMORY);
        overdue.next().is_some_and(|first| neighbours < 2 || overdue.any(|frame| frame.to != first.to))
    }

    pub fn push(&mut self, sent: Time, to: NodeId, air: Duration, is_probe: bool) {
        let frame = Frame { sent, to, air: air.as_secs_f64(), is_probe, answer_by: Time::NEVER };
        while self.frames.front().is_some_and(|old| old.sent + MEMORY < frame.sent) {
            self.left_at = self.predict(1);
            self.frames.pop_front();
        }
        self.last_time = self.time(&frame);
        self.empty_at = self.empty_at.max(frame.sent) + self.last_time;
        self.frames.push_back(frame);
    }

    /// Takes the receipt of `node` for the frame of `sent`. `trip`: the time from then to `now`, less all that is known
    /// to have been spent elsewhere.
    pub fn take_receipt(&mut self, now: Time, node: NodeId, sent: Time, trip: Option<f64>, jitter: f64) {
        let later = self.frames.iter_mut().filter(|frame| frame.to == node && frame.sent >= sent);
        later.for_each(|frame| frame.is_probe = false);
        if let Some(place) = self.frames.iter().position(|frame| frame.sent == sent && frame.to == node)
            && let Some(trip) = trip
        {
            let air = self.frames[place].air;
            let wait = (self.wait_in(node, trip - air) - jitter).max(0.0);
            let predicted = (self.predict(place + 1) - sent).as_secs_f64() - air;
            // One frame that is held up on its way shows no queue.
            let wait =
                wait.min(std::mem::replace(&mut self.last_wait, wait).max(predicted) * 2.0 + WAIT_STEP);
            self.learn(now, place, wait, predicted);
            self.left_at = sent + Duration::from_secs_f64(wait + air);
            self.frames.drain(..=place);
        }
        self.frames
            .iter_mut()
            .filter(|frame| frame.sent <= sent)
            .for_each(|frame| frame.answer_by = Time::NEVER);
        self.empty_at = self.predict(self.frames.len()).min(now + LONGEST_QUEUE);
    }

    /// The part of a round trip that is beyond the least.
    fn wait_in(&mut self, node: NodeId, trip: f64) -> f64 {
        let (least, count) = &mut self.least_trips[node.index()];
        (*least, *count) = (trip.min(*least + TRIP_CREEP), count.saturating_add(1));
        match *count >= SETTLED_TRIPS {
            true => trip - *least,
            false => trip - self.least_trips.iter().map(|(least, _)| *least).fold(trip, f64::min),
        }
    }

    /// Spreads the error in a frame's wait over the frames that it waited behind.
    fn learn(&mut self, now: Time, place: usize, wait: f64, predicted: f64) {
        let (contention, freshness) = (self.contention.0 * self.freshness(now), self.freshness(now));
        let since = self.frames[place].sent
            - Duration::from_secs_f64(
                wait.max(predicted) + self.vain_tries * (self.frames[place].air + contention),
            );
        let (mut tries, mut vain) = (0.0, 0.0);
        for frame in self.frames.iter().take(place + 1).filter(|frame| frame.sent >= since) {
            tries += self.tries(frame);
            vain += if frame.is_probe { frame.air + contention } else { 0.0 };
        }
        let error = wait - predicted;
        if vain > 0.0 {
            let step = (error / vain / self.vain_tries).clamp(-1.0, 1.0);
            self.vain_tries =
                (self.vain_tries * (1.0 + step * VAIN_GAIN)).clamp(LEAST_VAIN_TRIES, MOST_VAIN_TRIES);
        }
        self.wait = self.wait * freshness + (wait - self.wait * freshness) * GAIN;
        self.contention = ((contention + error / tries * GAIN).clamp(0.0, MOST_CONTENTION), now);
    }
}
