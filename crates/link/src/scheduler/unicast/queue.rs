//! Follows the queue in this node's own radio.
//!
//! The radio sends frames in order and tells nothing. So the time that each takes is predicted, and each *receipt*
//! corrects both the queue and the prediction: it names a frame that has left, and its round trip shows when.
//! Times here are in seconds.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_types::{NodeId, PerNode, Time};

use crate::plateau::{LEAST_STEP, Plateau};

/// Frames are forgotten after this long without a receipt, and so is most of the wait for other nodes.
const MEMORY: Duration = Duration::from_secs(1);
/// A frame that was held up on its way looks like a queue, so no receipt stops this node for longer.
const LONGEST_QUEUE: Duration = Duration::from_millis(150);
/// A link's own least round trip counts after this many. Until then all of them may have waited.
const SETTLED_TRIPS: u8 = 8;

/// The measure of other nodes' frames fades in this long, and a try is never taken to wait longer than this for them.
const CONTENTION_MEMORY: f64 = 1.0;
const MOST_CONTENTION: f64 = 0.03;
/// A receipt that covers this many frames shows their mean wait.
const MANY_FRAMES: usize = 4;
/// How much one receipt counts in that.
const GAIN: f64 = 0.6;
/// A wait is believed up to twice the last, and this much more.
const WAIT_STEP: f64 = 0.05;
/// The least round trip creeps up by this much with each, in case the path has changed.
const TRIP_CREEP: f64 = 0.0001;

struct QueuedFrame {
    /// The time of its stamp.
    sent: Time,
    to: NodeId,
    air: f64,
    /// The part of that which rests on a measured rate, and so may be too long.
    doubt: f64,
    /// How often the radio is taken to send it.
    tries: f64,
    /// When a neighbour should have answered it, if it asks one.
    answer_by: Time,
}

pub struct RadioQueue {
    /// The frames after the last that is known to have left, and when that did.
    frames: VecDeque<QueuedFrame>,
    left_at: Time,
    /// When they will all have left, and what the last of them takes.
    empty_at: Time,
    last_time: Duration,
    /// How long each try waits for other nodes' frames, and when that was measured.
    contention: (f64, Time),
    /// For each node the least round trip beside the frames' bytes, and how many were measured.
    least_trips: PerNode<(f64, u8)>,
    plateaus: BTreeMap<NodeId, Plateau>,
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
            least_trips: PerNode::filled((f64::INFINITY, 0)),
            plateaus: BTreeMap::new(),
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

    /// When no more than so many frames are left, if other nodes have stopped sending.
    pub fn ready_alone_at(&self, frames: f64) -> Time {
        let air = |frame: &QueuedFrame| Duration::from_secs_f64(frame.tries * frame.air);
        let empty_at = self.frames.iter().fold(self.left_at, |left, frame| left.max(frame.sent) + air(frame));
        empty_at - self.frames.back().map_or(Duration::ZERO, air).mul_f64(frames)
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

    fn time(&self, frame: &QueuedFrame) -> Duration {
        Duration::from_secs_f64(frame.tries * (frame.air + self.contention.0 * self.freshness(frame.sent)))
    }

    /// When the first `count` frames have left.
    fn predict(&self, count: usize) -> Time {
        self.frames
            .iter()
            .take(count)
            .fold(self.left_at, |left, frame| left.max(frame.sent) + self.time(frame))
    }

    /// Notes that the last frame may take as little as `least`.
    pub fn allow_for(&mut self, least: Duration) {
        self.frames.back_mut().into_iter().for_each(|frame| frame.doubt = frame.air - least.as_secs_f64());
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

    pub fn push(&mut self, sent: Time, to: NodeId, air: Duration, tries: f64) {
        let frame =
            QueuedFrame { sent, to, air: air.as_secs_f64(), doubt: 0.0, tries, answer_by: Time::NEVER };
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
        later.for_each(|frame| frame.tries = 1.0);
        if let Some(place) = self.frames.iter().position(|frame| frame.sent == sent && frame.to == node)
            && let Some(trip) = trip
        {
            let QueuedFrame { air, doubt, .. } = self.frames[place];
            let wait = (self.wait_in(now, node, trip - air + doubt, doubt) - doubt - jitter).max(0.0);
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

    /// The part of a round trip that is beyond the least on its present way. A slow link may explain `doubt` of it.
    fn wait_in(&mut self, now: Time, node: NodeId, trip: f64, doubt: f64) -> f64 {
        let (least, count) = &mut self.least_trips[node];
        (*least, *count) = (trip.min(*least + TRIP_CREEP), count.saturating_add(1));
        let [wait, doubt] = [trip - *least, doubt.max(0.0)].map(Duration::from_secs_f64);
        *least += self.plateaus.entry(node).or_default().rise(now, wait, doubt + LEAST_STEP).as_secs_f64();
        match *count >= SETTLED_TRIPS {
            true => trip - *least,
            false => trip - self.least_trips.values().map(|(least, _)| *least).fold(trip, f64::min),
        }
    }

    /// Spreads the error in a frame's wait over the frames that it waited behind.
    fn learn(&mut self, now: Time, place: usize, wait: f64, predicted: f64) {
        let (contention, freshness) = (self.contention(now), self.freshness(now));
        let since = self.frames[place].sent - Duration::from_secs_f64(wait.max(predicted));
        let ahead = self.frames.iter().take(place + 1).filter(|frame| frame.sent + self.time(frame) >= since);
        let tries: f64 = ahead.map(|frame| frame.tries).sum();
        self.wait = self.wait * freshness + (wait - self.wait * freshness) * GAIN;
        // Fast frames wait long behind a slow link's, but only one in many does.
        let left = self.frames[place].sent + Duration::from_secs_f64(wait);
        let mean =
            ((left - self.left_at).as_secs_f64() / (place + 1) as f64 - self.frames[place].air).max(0.0);
        let most = if self.frames.range(..place).filter(|frame| frame.to == self.frames[place].to).count()
            < MANY_FRAMES
        {
            MOST_CONTENTION
        } else {
            mean.min(MOST_CONTENTION)
        };
        self.contention = ((contention + (wait - predicted) / tries * GAIN).clamp(0.0, most), now);
    }
}

#[cfg(test)]
mod tests {
    use rille_wire::intervals::ms;

    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + ms(millis)
    }

    /// A queue that knows the least round trip, which is 2 ms with the frame's air.
    fn measured() -> RadioQueue {
        let mut radio = RadioQueue::new(at(0));
        radio.push(at(0), NodeId(1), ms(2), 1.0);
        radio.take_receipt(at(2), NodeId(1), at(0), Some(0.002), 0.0);
        radio
    }

    #[test]
    fn a_late_receipt_holds_back_the_next_frames() {
        let mut radio = measured();
        (0..5).for_each(|node| radio.push(at(100 + 2 * u64::from(node)), NodeId(node), ms(2), 1.0));
        assert_eq!(radio.empty_at(), at(110));
        radio.take_receipt(at(122), NodeId(0), at(100), Some(0.022), 0.0);
        assert!(radio.empty_at() > at(150), "each of the four behind it must wait too");
    }

    #[test]
    fn probes_that_are_answered_take_one_try() {
        let mut radio = measured();
        [100, 101].into_iter().for_each(|sent| radio.push(at(sent), NodeId(1), ms(2), 4.0));
        assert_eq!(radio.empty_at(), at(116));
        radio.take_receipt(at(102), NodeId(1), at(100), Some(0.002), 0.0);
        assert!(radio.empty_at() <= at(105));
    }

    #[test]
    fn one_frame_that_is_held_up_for_long_stops_nothing() {
        let mut radio = measured();
        (0..90).for_each(|step| radio.push(at(100 + 10 * step), NodeId(step as u8 % 2), ms(2), 1.0));
        radio.take_receipt(at(1000), NodeId(0), at(100), Some(0.9), 0.0);
        assert!(radio.empty_at() <= at(1000) + LONGEST_QUEUE);
    }

    #[test]
    fn the_radio_counts_as_stalled_until_a_later_frame_is_known_to_have_left() {
        let mut radio = measured();
        for node in 1..=3 {
            radio.push(at(100 + u64::from(node)), NodeId(node), ms(1), 1.0);
            radio.expect_receipt(at(130 + u64::from(node)));
        }
        assert!(!radio.is_stalled(at(131), 3) && radio.is_stalled(at(132), 3));
        radio.take_receipt(at(140), NodeId(3), at(103), None, 0.0);
        assert!(!radio.is_stalled(at(140), 3));
    }
}
