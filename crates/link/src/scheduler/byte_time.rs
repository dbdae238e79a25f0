//! Measures how long a byte takes on a radio whose rate is not declared.
//!
//! Of two frames the longer takes longer, by the time of the bytes that it has more. Each such pair is a *sample*, in which the
//! clocks' offset, the link's delay and the cost of a frame cancel. Waits do not. But they scatter, so a few samples that
//! agree have had none. Where jitter lets none agree, it takes many, of which most lie on one side.
//!
//! In a jam every frame waits. But then the frames that follow each other most closely agree in the time that their bytes take.
//! Times here are in seconds.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use rille_types::Time;
use rille_wire::rate::{FRAME_OVERHEAD, PACKET_HEADER_BYTES, Rate};

/// The frames of a sample differ by this many bytes at least, and are no further apart than this, since clocks drift.
const LEAST_DIFFERENCE: f64 = 12.0;
const LONGEST_GAP: Duration = Duration::from_secs(3);
/// Of the last so many samples, this many must agree: for a boot's first finding, and later, when chance has far more tries.
/// A higher rate is never so pressing that the fewer would do.
const RECENT: usize = 14;
const AGREEING: [usize; 2] = [4, 7];
/// They agree if they differ by no more than this share.
const SCATTER: f64 = 0.04;
/// So many samples are kept. The short frames of a low rate need all of them to show that it has risen.
const KEPT: usize = 300;
/// Otherwise this many are judged together, after so many new ones.
const JUDGED: usize = 96;
const JUDGED_EVERY: u64 = 4;
/// The standard deviations by which their majority must exceed chance. Wrongly taking a radio for slow refuses writes.
const SLOWER_DEVIATIONS: [f64; 2] = [3.7, 5.0];
/// The same to raise the rate: among those that are judged together, and among twice as many or more.
const FASTER_DEVIATIONS: [f64; 2] = [4.0, 2.8];
/// Their median is rough, so it raises the rate by no more than this factor at a time.
const MOST_RISE: f64 = 3.0;
/// The spacings of so many frames are kept. Those that agree must be of lengths that differ by this factor, or they may just be periodic.
const SPACINGS: usize = 24;
const LEAST_SPREAD: f64 = 1.2;
/// A rate stands while the real one is within these multiples of it.
pub const TOLERATED: RangeInclusive<f64> = 0.9..=1.35;

/// A frame's size, its time on the way but for a constant, and how much longer that is than its sender's quickest at the present rate.
#[derive(Clone, Copy)]
pub struct TimedFrame {
    pub arrived: Time,
    pub bytes: usize,
    pub time: f64,
    pub wait: Duration,
}

impl TimedFrame {
    fn sample(self, before: Self) -> Option<ByteSample> {
        let bytes = self.bytes as f64 - before.bytes as f64;
        (bytes.abs() >= LEAST_DIFFERENCE && self.arrived <= before.arrived + LONGEST_GAP)
            .then(|| ByteSample { byte_time: (self.time - before.time) / bytes, weight: bytes.abs() })
    }

    /// Whether it and a frame of another length have come as promptly as `rate` allows, to within a quarter of what that puts between them.
    pub fn keeps_to(self, before: Self, rate: Rate) -> bool {
        let byte_time = f64::from(rate.bytes_a_second()).recip();
        self.sample(before).is_some_and(|sample| {
            (-0.25..1.25).contains(&(sample.byte_time / byte_time))
                && self.wait.max(before.wait).as_secs_f64() < sample.weight * byte_time * 0.25
        })
    }

    /// Whether it has taken as long as a frame of another length, to within a quarter of what `rate` puts between them.
    pub fn outruns(self, before: Self, rate: Rate) -> Option<bool> {
        Some(self.sample(before)?.byte_time.abs() * f64::from(rate.bytes_a_second()) < 0.25)
    }
}

#[derive(Clone, Copy)]
struct ByteSample {
    byte_time: f64,
    /// The bytes that it rests on.
    weight: f64,
}

#[derive(Clone, Default)]
pub struct ByteTime {
    /// The newest first, and how many there have been.
    samples: VecDeque<ByteSample>,
    count: u64,
    has_found: bool,
    spacings: VecDeque<FrameSpacing>,
}

#[derive(Clone, Copy)]
struct FrameSpacing {
    /// The most that one of a frame's bytes can have taken, since the frame before had to end first.
    byte_time: f64,
    bytes: usize,
    /// Whether it was made before that one came.
    has_queued: bool,
}

impl ByteTime {
    /// Notes a frame that has come `gap` after the last of any sender. Returns the rate, if that shows it to be below the `present` one.
    pub fn note_spacing(
        &mut self,
        gap: Duration,
        bytes: usize,
        has_queued: bool,
        present: Rate,
    ) -> Option<Rate> {
        let bytes = bytes + PACKET_HEADER_BYTES;
        let time = gap.saturating_sub(FRAME_OVERHEAD);
        self.spacings.truncate(SPACINGS - 1);
        self.spacings.push_front(FrameSpacing {
            byte_time: time.as_secs_f64() / bytes as f64,
            bytes,
            has_queued,
        });
        let tolerated = f64::from(present.bytes_a_second()).recip() / TOLERATED.start();
        if !has_queued || self.spacings.iter().any(|it| it.byte_time < tolerated) {
            return None;
        }
        let sorted = self.sorted_spacings();
        let alike = sorted.iter().take_while(|it| it.byte_time < sorted[0].byte_time * (1.0 + SCATTER));
        let sizes = alike.filter(|it| it.has_queued).map(|it| it.bytes);
        let spread = sizes.clone().max()? as f64 / sizes.clone().min()? as f64;
        if sizes.count() < AGREEING[0] || spread < LEAST_SPREAD {
            return None;
        }
        Some(self.conclude(sorted[0].byte_time, present))
    }

    fn sorted_spacings(&self) -> Vec<FrameSpacing> {
        let mut sorted = Vec::from(self.spacings.clone());
        sorted.sort_by(|a, b| a.byte_time.total_cmp(&b.byte_time));
        sorted
    }

    /// Drops the samples, which may be from before a change that another node has found.
    pub fn forget(&mut self) {
        self.samples.clear();
    }

    fn conclude(&mut self, byte_time: f64, present: Rate) -> Rate {
        self.samples.clear();
        self.has_found = true;
        let factor = (f64::from(present.bytes_a_second()) * byte_time).max(present.over(Rate::MOST)).recip();
        if TOLERATED.contains(&factor) { present } else { present.times(factor) }
    }

    /// Takes a frame and the `last` as a sample. Returns the rate to go by if that has become clear, which may be the `present` one.
    /// `is_capped`: whether a mere majority is no evidence of a higher rate.
    pub fn compare(
        &mut self,
        last: &mut Option<TimedFrame>,
        frame: TimedFrame,
        present: Rate,
        is_capped: bool,
    ) -> Option<Rate> {
        let sample = frame.sample(last.replace(frame)?)?;
        // Samples that shared a frame would agree by chance.
        *last = None;
        self.samples.truncate(KEPT - 1);
        self.samples.push_front(sample);
        self.count += 1;

        let assumed = f64::from(present.bytes_a_second()).recip();
        let measured = self.agreed(assumed).or_else(|| self.by_majority(assumed, is_capped))?;
        // Long frames that wait more than short ones would pass for a slow radio, but could not follow each other as they do.
        // Jitter moves some frames closer together, so the median counts.
        let most = self.sorted_spacings()[self.spacings.len() / 2].byte_time;
        Some(self.conclude(measured.min(most.max(assumed)), present))
    }

    /// The newest sample, if enough others agree with it.
    fn agreed(&self, assumed: f64) -> Option<f64> {
        let newest = self.samples[0].byte_time;
        let scatter = newest.max(assumed) * SCATTER;
        let agrees = |sample: &&ByteSample| (sample.byte_time - newest).abs() <= scatter;
        let is_later = self.has_found || self.count as usize > RECENT * 2;
        let needed = AGREEING[usize::from(is_later || newest < assumed / TOLERATED.end())];
        (newest > -scatter && self.samples.iter().take(RECENT).filter(agrees).count() >= needed)
            .then_some(newest)
    }

    /// The median, if too many samples for chance contradict what is `assumed`.
    fn by_majority(&self, assumed: f64, is_capped: bool) -> Option<f64> {
        let lead_above = |count: usize, byte_time: f64| {
            let votes =
                self.samples.iter().take(count).map(|it| it.weight.copysign(it.byte_time - byte_time));
            votes.clone().sum::<f64>() / votes.map(|vote| vote * vote).sum::<f64>().sqrt()
        };
        let slower = SLOWER_DEVIATIONS[usize::from(self.has_found || self.count as usize > JUDGED * 2)];
        let count = match () {
            () if !self.count.is_multiple_of(JUDGED_EVERY) => return None,
            () if lead_above(JUDGED, assumed / TOLERATED.start()) > slower => JUDGED,
            () if is_capped => return None,
            () if lead_above(KEPT, assumed / TOLERATED.end())
                < -FASTER_DEVIATIONS[usize::from(self.samples.len() >= JUDGED * 2)] =>
            {
                KEPT
            }
            () if lead_above(JUDGED, assumed / TOLERATED.end()) < -FASTER_DEVIATIONS[0] => JUDGED,
            () => return None,
        };
        let mut sorted: Vec<_> = self.samples.iter().take(count).collect();
        sorted.sort_by(|a, b| a.byte_time.total_cmp(&b.byte_time));
        let mut half = sorted.iter().map(|sample| sample.weight).sum::<f64>() / 2.0;
        sorted.into_iter().find_map(|sample| {
            half -= sample.weight;
            (half <= 0.0).then_some(sample.byte_time.max(assumed / MOST_RISE))
        })
    }
}
