//! Measures how many times longer bytes take than the team file says.
//!
//! On a slow channel no large frame comes as promptly as small ones do. A queue holds up both alike.
//!
//! Frames that were held up together, by a radio that had stalled or by a frozen node's socket, seem slow too. But they
//! come closer together than so slow a channel could bring them.
//!
//! Once a fade has ended there may be no large frames. Small ones of different lengths then show it, by taking the same time.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeId, PerNode, Time};
use rille_wire::TICK_MICROS;

use super::slotted::grid::Grid;
use super::spacing::Spacing;
use crate::clock::DRIFT_DIVISOR;

/// An estimate rests on this many large frames at least. It is believed once this many small ones among them have
/// found the channel free, since a large one then will have too.
const SAMPLES: u32 = 32;
const PROMPT_SAMPLES: u32 = 16;
/// A frame is small below this share of a full one.
const SMALL_SHARE: f64 = 0.2;
/// A wait is measured against its sender's quickest frame, so that must have been a small one within this time.
const BASELINE_TIME: Duration = Duration::from_secs(2);
/// A lesser slowdown cannot be told from noise, and a larger one is not believed.
const BOUNDS: [f64; 2] = [1.15, 32.0];
/// Jitter moves frames closer together too, but not most of them by this factor.
const SPACING_SLACK: f64 = 1.5;
/// Two frames of one sender refute an estimate if both waited less than this share of what it puts between them. So many pairs end it.
const REFUTING_SHARE: f64 = 0.25;
const REFUTATIONS: u32 = 16;

/// The grid stays slow for this long after it was last seen to need to.
const STEP_MEMORY: Duration = Duration::from_secs(10);

pub struct Slowdown {
    /// Whether large frames show nothing, since they share guarded bodies with busy pipes and wait behind those.
    pub is_blind: bool,
    /// The time of a small frame's bytes, in seconds.
    small: f64,
    /// For each node, when it last sent a small frame.
    small_at: PerNode<Time>,
    /// Of the frames for the next estimate: the large ones, the least slowdown that they show, and the small ones that
    /// came promptly.
    samples: u32,
    least: f64,
    prompt: u32,
    /// For the last of the large ones, the most slowdown that the time since the frame before allows.
    spacings: VecDeque<f64>,
    factor: f64,
    /// For each node, the arrival, the bytes' time and the wait of its last frame. And how many pairs of frames have refuted the estimate.
    last: PerNode<(Time, f64, f64)>,
    refutations: u32,
    /// A coarser measure, for a radio on which all frames are heard.
    spacing: Option<Spacing>,
    /// When that was estimated, and when a frame was last heard.
    estimated_at: Time,
    heard_at: Time,
    /// For each step of the grid's slowness, until when a neighbour is known to see that much.
    told_until: [Time; Grid::SLOWEST as usize + 1],
}

impl Slowdown {
    pub fn new(full_frame: Duration, broadcast: bool) -> Self {
        let small = full_frame.as_secs_f64() * SMALL_SHARE;
        Self {
            is_blind: false,
            small,
            small_at: PerNode::filled(Time::ZERO),
            samples: 0,
            least: f64::MAX,
            prompt: 0,
            spacings: VecDeque::new(),
            factor: 1.0,
            last: PerNode::filled((Time::ZERO, 0.0, f64::MAX)),
            refutations: 0,
            spacing: broadcast.then(Spacing::default),
            estimated_at: Time::ZERO,
            heard_at: Time::ZERO,
            told_until: Default::default(),
        }
    }

    /// Notes a frame that took `wait` longer than its sender's quickest, beside `bytes_time` and at most `jitter`.
    pub fn hear(&mut self, now: Time, from: NodeId, bytes_time: f64, wait: f64, jitter: f64) {
        let gap = now - std::mem::replace(&mut self.heard_at, now);
        self.check_estimate(now, from, bytes_time, wait);
        if bytes_time < self.small {
            self.small_at[from] = now + BASELINE_TIME;
            self.prompt += u32::from(wait < self.small / 4.0);
        } else if now < self.small_at[from] && !self.is_blind {
            self.least = self.least.min(1.0 + (wait - jitter) / (bytes_time - self.small / 2.0));
            self.samples += 1;
            self.spacings.push_front(gap.as_secs_f64() / bytes_time);
            self.spacings.truncate(SAMPLES as usize);
        }
        if self.samples >= SAMPLES
            && (self.prompt >= PROMPT_SAMPLES || self.least < BOUNDS[0].max(self.factor))
        {
            let spacings = self.spacings.make_contiguous();
            let (_, spacing, _) = spacings.select_nth_unstable_by(spacings.len() / 2, f64::total_cmp);
            let least = if self.least > *spacing * SPACING_SLACK { *spacing } else { self.least };
            self.factor = if least < BOUNDS[0] { 1.0 } else { least.min(BOUNDS[1]) };
            self.estimated_at = now;
            self.hear_step(now, self.own_step());
            (self.samples, self.least, self.prompt, self.refutations) = (0, f64::MAX, 0, 0);
        }
    }

    /// Drops the estimate once frames keep coming sooner than it allows.
    fn check_estimate(&mut self, now: Time, from: NodeId, bytes_time: f64, wait: f64) {
        let (last_at, last_time, last_wait) =
            std::mem::replace(&mut self.last[from], (now, bytes_time, wait));
        // Stamps are rounded, and the lag that waits are measured against creeps up.
        let error = TICK_MICROS as f64 / 1e6 + (now - last_at).as_secs_f64() / DRIFT_DIVISOR as f64;
        let expected = (bytes_time - last_time).abs() * (self.factor - 1.0) - error;
        self.refutations += u32::from(wait.max(last_wait) < expected * REFUTING_SHARE);
        if self.refutations >= REFUTATIONS {
            self.factor = 1.0;
        }
    }

    /// Notes the same frame for the coarser measure, first. Here `bytes_time` is at the nominal rate, whatever has been measured.
    pub fn hear_spacing(&mut self, now: Time, bytes_time: f64, wait: f64) {
        let gap = (now - self.heard_at).as_secs_f64();
        self.spacing.iter_mut().for_each(|spacing| spacing.hear(gap, bytes_time, wait));
        if self.coarse_factor() > 1.0 {
            self.hear_step(now, self.own_step());
        }
    }

    /// The slowness of the grid that this node's own estimate calls for.
    pub fn own_step(&self) -> u8 {
        (0..Grid::SLOWEST)
            .find(|step| self.factor.max(self.coarse_factor()) < Grid::slowdown(*step) * BOUNDS[0])
            .unwrap_or(Grid::SLOWEST)
    }

    /// Notes a neighbour's.
    pub fn hear_step(&mut self, now: Time, step: u8) {
        self.told_until[usize::from(step)] = now + STEP_MEMORY;
    }

    /// The most that has lately been called for here. Neighbours share a channel, so they come to the same.
    pub fn step(&self, now: Time) -> u8 {
        (1..=Grid::SLOWEST).rfind(|step| now < self.told_until[usize::from(*step)]).unwrap_or(0)
    }

    /// The estimate, or one if no frames have renewed it for long.
    pub fn factor(&self) -> f64 {
        self.fine_factor().max(self.coarse_factor())
    }

    /// What the waits of large frames alone show.
    pub fn fine_factor(&self) -> f64 {
        if self.heard_at < self.estimated_at + STEP_MEMORY * 3 { self.factor } else { 1.0 }
    }

    /// What the [spacing](Spacing) of frames alone shows.
    pub fn coarse_factor(&self) -> f64 {
        self.spacing.as_ref().map_or(1.0, Spacing::factor).min(BOUNDS[1])
    }
}
