//! Finds out that a broadcast channel is many times slower than it is taken to be, from the spacing of frames that have queued.
//!
//! Such a channel is jammed from the start, so hardly any frame finds it free, as [`slowdown`](super::slowdown) needs. But frames
//! that wait follow each other without a gap, so all of them take the same multiple of their bytes' time. Frames that are not heard
//! here would make it uneven. Times here are in seconds.

use rille_wire::rate::FRAME_OVERHEAD;

/// An estimate rests on this many frames, of which the quickest so many differ by no more than this factor.
const SAMPLES: usize = 12;
const ALIKE: usize = 7;
const SCATTER: f64 = 1.2;
/// A lesser slowdown is left to the finer measure.
const LEAST_FACTOR: f64 = 4.0;

#[derive(Default)]
pub struct Spacing {
    factors: Vec<f64>,
    /// The last estimate, and the bytes' time of the shortest frame so far.
    factor: Option<f64>,
    shortest: f64,
}

impl Spacing {
    /// Notes a frame that came `gap` after the last, and took `wait` longer than its sender's quickest, beside `bytes_time`.
    pub fn hear(&mut self, gap: f64, bytes_time: f64, wait: f64) {
        self.shortest = if self.shortest > 0.0 { self.shortest.min(bytes_time) } else { bytes_time };
        // On so slow a channel, a longer frame could not have come this soon.
        self.factor.take_if(|factor| wait < (bytes_time - self.shortest * 1.5) * (*factor - 1.0) / 2.0);
        if wait > gap {
            self.factors.push((gap - FRAME_OVERHEAD.as_secs_f64()) / bytes_time);
        }
        if self.factors.len() == SAMPLES {
            self.factors.sort_by(f64::total_cmp);
            if self.factors[0] >= LEAST_FACTOR && self.factors[ALIKE - 1] <= self.factors[0] * SCATTER {
                self.factor = Some(self.factors[ALIKE / 2]);
            }
            self.factors.clear();
        }
    }

    /// How many times longer bytes take, or one if they take less than a few times.
    pub fn factor(&self) -> f64 {
        self.factor.unwrap_or(1.0)
    }
}
