//! What a broadcast really costs, which is what a pipe has to beat.
//!
//! The rate of single frames gives the least that it can be. A [mesh](crate::scheduler::mesh) that is known to repeat each gives the rest.
//! Where its copies collide none becomes known, and what they cost shows only in how few frames cross while they fill the channel.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::{Intervals, ms};
use rille_wire::rate::{FrameCost, PACKET_HEADER_BYTES};

use crate::Links;
use crate::scheduler::{Heard, Medium};

/// Where the rate is not declared, the quickest in a batch of so many frames gives it. They are of about the largest size that has been seen,
/// and shorter ones than this are mostly overhead.
const TIMED_FRAMES: u32 = 5;
const LEAST_TIMED_BYTES: usize = 200;
/// The median of so many batches counts. A host that stalls brings a few frames together, and the least of all would be theirs.
const BATCHES: usize = 15;
/// A host may hold each of them up for this long.
const HOST_DELAY: Duration = Duration::from_micros(300);
/// What a listener has told counts for this long.
const RATE_MEMORY: Duration = ms(20_000);
/// A sample lasts this long. The channel is full if it has this share of its target queue for half of that time.
const SAMPLE_TIME: Duration = ms(1000);
const FULL_QUEUE: f64 = 0.5;
/// A sample counts for this share of itself, since small frames and pauses take part of its time. It shows a flood only from this multiple of the least.
const SAMPLE_SHARE: f64 = 0.85;
const LEAST_FLOOD: u32 = 2;
/// It does not count if pipes have taken this share of it, since their air is only roughly known.
const MOST_PIPED: f64 = 0.5;
/// The channel is strained if frames with little bulk take this share of it, over about this long.
const STRAINED_SHARE: f64 = 0.5;
const PLAIN_MEMORY: Duration = ms(1500);
/// No mesh sends a broadcast more often than this for each radio.
const MOST_COPIES: u32 = 4;

#[derive(Default)]
pub struct Broadcasts {
    /// The least that a full frame takes to this node, and to the slowest listener that has lately told it.
    pub heard: Duration,
    told: (Duration, Time),
    /// What the last scout's sender knew of that. It is not passed on, or it could go round for good.
    pub hearsay: Duration,
    /// What the last batches have shown of that, the newest first. About how large their frames are, and how many the newest has.
    timed: VecDeque<Duration>,
    timed_bytes: usize,
    frames: u32,
    heard_at: Time,
    /// The share of the air that frames with little bulk have lately taken, as of `updated`.
    plain: f64,
    updated: Time,
    frame_bytes: usize,
    /// What a broadcast takes on a mesh, and among how many radios.
    pub flood: Option<FrameCost>,
    pub radios: u32,
    sample: Option<FullSpell>,
    /// What the last few samples gave.
    costs: [Option<Duration>; 3],
}

struct FullSpell {
    began: Time,
    bytes: usize,
    /// For how long the channel has been full, and what pipes have taken of it.
    full: Duration,
    piped: Duration,
}

impl Broadcasts {
    /// The least that a full frame takes. It is zero until that is known.
    pub fn least(&self) -> Duration {
        self.known().max(self.hearsay)
    }

    /// The same without hearsay.
    pub fn known(&self) -> Duration {
        self.heard.max(self.told.0)
    }

    /// What it takes of the channel.
    pub fn cost(&self) -> Duration {
        let (least, measured) = (self.least(), self.costs.into_iter().flatten().min());
        let flood = self.flood.map(|flood| flood.airtime(self.frame_bytes));
        flood.or(measured.filter(|cost| *cost > least * LEAST_FLOOD)).unwrap_or(least).max(least)
    }

    /// What a frame of `bytes` takes of a mesh for each radio, or else zero. A tree of pipes has as many hops.
    pub fn flood_a_radio(&self, bytes: usize) -> Duration {
        self.flood.map_or(Duration::ZERO, |flood| flood.airtime(bytes) / self.radios)
    }

    /// What one hop of a full frame has to beat.
    pub fn hop(&self) -> Duration {
        self.least().max(self.flood_a_radio(self.frame_bytes))
    }

    /// Whether frames with little bulk take so much of the air that records would not catch up after a link has fallen.
    pub fn is_strained(&self) -> bool {
        self.plain > STRAINED_SHARE
    }

    /// Notes a broadcast that was sent or heard, of whose `bytes` some are `bulk`. Its sender's are lost at the rate `loss`.
    pub fn count(&mut self, medium: &Medium, [bytes, bulk]: [usize; 2], loss: f64) {
        if bulk * 2 < bytes {
            let frame_bytes = medium.intervals.frame_bytes + PACKET_HEADER_BYTES;
            let share = (bytes - bulk + PACKET_HEADER_BYTES) as f64 / frame_bytes as f64;
            let air = medium.overhead() + self.least().mul_f64(share);
            self.plain += air.div_duration_f64(PLAIN_MEMORY) / (1.0 - loss.min(0.5));
        }
        self.sample.iter_mut().for_each(|sample| sample.bytes += bytes);
    }

    /// Times a broadcast, which took `wait` longer than its sender's quickest.
    pub fn time(&mut self, medium: &Medium, heard: &Heard, wait: Duration) {
        let (bytes, gap) =
            (heard.bytes, heard.arrived - std::mem::replace(&mut self.heard_at, heard.arrived));
        let Intervals { top_rate, base_rate, frame_bytes, .. } = medium.intervals;
        if top_rate == base_rate
            || heard.is_fanned()
            || bytes < LEAST_TIMED_BYTES.max(self.timed_bytes * 2 / 3)
        {
            return;
        }
        if bytes > self.timed_bytes * 3 / 2 {
            (self.timed, self.timed_bytes, self.frames) = (VecDeque::new(), bytes, 0);
        }
        let time = wait.min(gap).saturating_sub(HOST_DELAY).mul_f64(frame_bytes as f64 / bytes as f64);
        self.note_time(time.clamp(top_rate.packet_time(frame_bytes), base_rate.packet_time(frame_bytes)));
    }

    fn note_time(&mut self, time: Duration) {
        if self.frames == 0 {
            self.timed.truncate(BATCHES - 1);
            self.timed.push_front(time);
        }
        (self.timed[0], self.frames) = (self.timed[0].min(time), (self.frames + 1) % TIMED_FRAMES);
        if self.frames == 0 {
            self.heard = *Vec::from(self.timed.clone()).select_nth_unstable((self.timed.len() - 1) / 2).1;
        }
    }

    /// Takes the least that a listener has found. A lone sender hears no large frames, and an access point gets them by fast unicast.
    pub fn take_least(&mut self, now: Time, least: Duration) {
        if least >= self.told.0 || now > self.told.1 + RATE_MEMORY {
            self.told = (least, now);
        }
    }

    /// Follows the time. `piped`: the share of the air that pipes take. Returns whether a sample has just shown a flood.
    pub fn advance(&mut self, now: Time, medium: &Medium, links: &Links, piped: f64) -> bool {
        let Intervals { top_rate, base_rate, frame_bytes, .. } = medium.intervals;
        if top_rate == base_rate {
            (self.heard, self.told.0, self.hearsay) =
                (base_rate.packet_time(frame_bytes), Duration::ZERO, Duration::ZERO);
        }
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        self.plain *= (-elapsed.div_duration_f64(PLAIN_MEMORY)).exp();
        self.frame_bytes = frame_bytes;
        if self.flood.is_some() {
            self.costs = Default::default();
        }
        // Frames out of hearing would pass for a flood's copies, and so would the queue at a slow bridge.
        if !medium.is_busy || medium.has_hidden || self.flood.is_some() || links.has_slow_listener() {
            self.sample = None;
            return false;
        }
        let is_full = medium.delay.queue(now) > medium.queue_target() * FULL_QUEUE;
        let least = self.least();
        let Some(sample) = &mut self.sample else {
            let (full, piped) = Default::default();
            self.sample = is_full.then_some(FullSpell { began: now, bytes: 0, full, piped });
            return false;
        };
        let time = now - sample.began;
        sample.full += if is_full { elapsed } else { Duration::ZERO };
        sample.piped += elapsed.mul_f64(piped);
        let mut is_flooded = false;
        if time >= SAMPLE_TIME {
            if sample.full * 2 > time && sample.piped < time.mul_f64(MOST_PIPED) {
                let time = time - sample.piped;
                let cost =
                    time.mul_f64(SAMPLE_SHARE * frame_bytes as f64 / sample.bytes.max(frame_bytes) as f64);
                self.costs.rotate_right(1);
                self.costs[0] = Some(cost.min(least * MOST_COPIES * (links.neighbours.len() as u32 + 1)));
                is_flooded = self.cost() > least;
            }
            self.sample = None;
        }
        is_flooded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_that_a_stall_has_brought_together_make_no_broadcast_cheap() {
        let mut broadcasts = Broadcasts::default();
        for frame in 0..200 {
            let waited = if frame % 3 == 0 { ms(2) } else { ms(9) };
            broadcasts.note_time(if frame % 40 >= 35 { Duration::from_micros(12) } else { waited });
            assert!(frame < TIMED_FRAMES || broadcasts.cost() == ms(2), "{frame}: {:?}", broadcasts.cost());
        }
    }
}
