//! Measures the queue in the radios, which tell nothing of it.
//!
//! A listener sees how much longer each frame takes than the quickest of its sender's. That *wait* is a queue, or
//! jitter on the way to the listener. Jitter also brings frames closer together than their airtime, which no queue can,
//! and what that shows is taken off. Times here are in seconds.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeId, PerNode, Time};

use super::Tuning;
use crate::plateau::LEAST_STEP;

/// How long jitter is remembered, and the most that is believed: a node that was paused finds seconds of frames at once.
const JITTER_MEMORY: f64 = 10.0;
const MOST_JITTER: f64 = 0.2;
/// A measurement of the queue fades over this time when no other follows.
const QUEUE_MEMORY: f64 = 0.5;
/// On a serial radio the mean wait covers no more than this time. Few frames are heard while nodes out of range jam the channel, and
/// the queue then grows by as much in that time.
const SERIAL_MEAN_TIME: f64 = 0.1;
/// The usual wait covers about this many frames.
const USUAL_FRAMES: f64 = 64.0;
/// The usual report covers as many, and no more than this time: the listeners of a jammed node seldom speak.
const USUAL_TIME: f64 = 4.0;
/// The longest wait that is taken for no queue while bulk is slow, and while it can be no slower. On a channel that has
/// faded far enough, slow bulk makes a queue too, so the first is one that records can bear.
const MOST_FLOORS: [f64; 2] = [0.05, 0.2];
/// The wait that is common to the channel is judged by this many senders.
const WITNESSES: usize = 7;
/// A busy sender's frames may wait this much longer than the others', and so may this node's own.
const BUSY_WAIT: f64 = 0.15;
/// A frame was held up singly if it waited this much longer than twice those around it.
const STRAY_WAIT: f64 = 0.1;
/// From this share of about so many frames on, such frames are many.
const MANY_STRAYS: f64 = 0.03;
const STRAY_FRAMES: f64 = 256.0;

pub struct Delay {
    tuning: Tuning,
    /// Whether the radio is known to carry one frame at a time for the whole team.
    pub is_serial: bool,
    /// For each node, the waits of its last frames, the newest first.
    last_waits: PerNode<[f64; 3]>,
    /// The share of frames that have lately been held up singly.
    strays: f64,
    /// The last few nodes to have been heard and when, the newest first.
    senders: VecDeque<(NodeId, Time)>,
    /// The longest wait that frames in a row of one sender have had, since this node last reported.
    standing: (f64, NodeId),
    heard_at: Time,
    /// The mean wait of the last few frames, and of many.
    wait: f64,
    usual_wait: f64,
    /// The first without what only a few senders' frames wait. That is their own queue or their own way, and holds up no frame of this node's.
    common_wait: f64,
    /// How much more airtime has just arrived than time has passed, and the most that this has lately been.
    bunching: f64,
    jitter: f64,
    /// The wait that has lasted although bulk had nearly stopped, and so is no queue.
    floor: f64,
    /// The mean of the queues that neighbours report. Only they see this node's own. And their mean for long.
    reported: f64,
    usual_reported: f64,
}

impl Delay {
    pub fn new(tuning: Tuning, now: Time) -> Self {
        let last_waits = PerNode::filled([0.0; 3]);
        Self {
            tuning,
            is_serial: false,
            last_waits,
            strays: 0.0,
            senders: VecDeque::new(),
            standing: (0.0, NodeId(0)),
            heard_at: now,
            wait: 0.0,
            usual_wait: 0.0,
            common_wait: 0.0,
            bunching: 0.0,
            jitter: 0.0,
            floor: 0.0,
            reported: 0.0,
            usual_reported: 0.0,
        }
    }

    pub fn check_invariants(&self) {
        let Self { floor, jitter, wait, reported, .. } = *self;
        assert!(floor <= MOST_FLOORS[1] && jitter <= MOST_JITTER, "{floor} s and {jitter} s are no queue");
        assert!(wait >= 0.0 && reported >= 0.0, "queues of {wait} s and {reported} s");
    }

    /// Notes a frame whose bytes take `bytes_time`, and the queue that its sender sees.
    pub fn hear(&mut self, arrived: Time, from: NodeId, wait: f64, bytes_time: f64, reported: f64) {
        let elapsed = (arrived - self.heard_at).as_secs_f64();
        self.heard_at = arrived;
        self.bunching = (self.bunching + bytes_time - elapsed).clamp(0.0, MOST_JITTER);
        self.jitter = (self.jitter * (1.0 - elapsed.min(0.1) / JITTER_MEMORY)).max(self.bunching);

        // One frame that is held up on its way shows no queue.
        let [before, second, third] = self.last_waits[from];
        self.last_waits[from] = [wait, before, second];
        self.strays += (f64::from(before > wait.max(second) * 2.0 + STRAY_WAIT) - self.strays) / STRAY_FRAMES;
        // Where many are, two in a row are common too.
        let standing =
            wait.min(if self.strays > MANY_STRAYS { before.min(second).min(third) } else { before });
        if standing > self.standing.0 {
            self.standing = (standing, from);
        }
        let wait = wait.min(before.max(self.wait) * 2.0 + 0.025);
        let median = self.median_wait(arrived, from);
        let common = if self.last_waits[from][0] > median * 2.0 + BUSY_WAIT {
            wait.min(median * 2.0 + LEAST_STEP.as_secs_f64())
        } else {
            wait
        };
        let mean_time = if self.is_serial { SERIAL_MEAN_TIME } else { QUEUE_MEMORY };
        let gain = self.tuning.mean_frames.recip().max(elapsed / mean_time).min(1.0);
        self.wait += (wait - self.wait) * gain;
        self.common_wait += (common - self.common_wait) * gain;
        self.reported += (reported - self.reported) * gain;
        self.usual_wait += (wait - self.usual_wait) / USUAL_FRAMES;
        let usual_gain = USUAL_FRAMES.recip().max(elapsed.min(QUEUE_MEMORY) / USUAL_TIME);
        self.usual_reported += (reported - self.usual_reported) * usual_gain;
        self.floor = self.floor.min(self.usual_wait);
    }

    /// Notes a sender. Returns the median of the last waits of those that have lately been heard.
    fn median_wait(&mut self, now: Time, from: NodeId) -> f64 {
        self.senders.retain(|&(node, at)| node != from && (now - at).as_secs_f64() < QUEUE_MEMORY);
        self.senders.truncate(WITNESSES - 1);
        self.senders.push_front((from, now));
        let mut waits = [0.0; WITNESSES];
        waits.iter_mut().zip(&self.senders).for_each(|(wait, (node, _))| *wait = self.last_waits[*node][0]);
        let count = self.senders.len();
        *waits[..count].select_nth_unstable_by((count - 1) / 2, f64::total_cmp).1
    }

    /// The queue that this node sees.
    pub fn seen(&self) -> f64 {
        (self.wait - self.jitter.max(self.floor)).max(0.0)
    }

    /// What to tell the neighbours: the queue, and the longest of any one sender with that sender. One sender's queue may be far longer than the mean, and it cannot see its own.
    pub fn report(&mut self) -> (f64, (f64, NodeId)) {
        let standing = std::mem::take(&mut self.standing.0) - self.jitter.max(self.floor * 2.0);
        (self.seen().max(standing * self.tuning.standing), (standing, self.standing.1))
    }

    /// The queue that this node or its neighbours see.
    pub fn queue(&self, now: Time) -> f64 {
        if (now - self.heard_at).as_secs_f64() > QUEUE_MEMORY * 2.0 {
            0.0
        } else {
            self.seen().max(self.reported)
        }
    }

    /// As much of that as many frames have waited.
    pub fn lasting_queue(&self, now: Time) -> f64 {
        self.queue(now).min(self.usual_wait.max(self.usual_reported))
    }

    /// Notes that bulk has been nearly stopped for `elapsed`. `is_least`: whether it can be no slower.
    pub fn note_starved(&mut self, elapsed: f64, is_least: bool) {
        let lasting = self.usual_wait.min(MOST_FLOORS[usize::from(is_least)]);
        self.floor += (lasting - self.floor).max(0.0) * elapsed;
    }

    /// The wait that few of this node's frames exceed, whatever its cause.
    pub fn long_wait(&self) -> Duration {
        Duration::from_secs_f64(
            (self.common_wait.min(self.jitter) * 1.3 + (self.common_wait - self.jitter).max(0.0) * 2.0)
                .min(1.0),
        )
    }

    /// The queue that neighbours see.
    pub fn reported(&self) -> f64 {
        self.reported
    }

    /// The most that frames have lately been held up on their way to this node.
    pub fn jitter(&self) -> f64 {
        self.jitter
    }
}
