//! Keeps a busy radio of the nominal rate from passing for a faster one.
//!
//! Short frames wait behind long ones more often than the other way round, so most [samples](super::byte_time) make bytes seem quick.
//! But no wait makes a frame prompt. On a faster radio a sender's long frames would be its quickest, and no short one could come near them.
//!
//! What that shows ages by frames, not by time: an outage brings no evidence for either side. `journal/auto-evidence.md` has the runs.

use std::time::Duration;

use rille_types::{NodeId, Time};
use rille_wire::intervals::Intervals;

use super::byte_time::{TOLERATED, TimedFrame};

/// A sender's least lag is that of its long frames once so many have come, no further apart than this. It creeps up between them.
const LONG_FRAMES: u32 = 12;
const LONG_GAP: Duration = Duration::from_secs(1);
/// Each prompt frame holds the rate for so many more frames, up to this many. With jitter a few seem prompt on a fast radio too.
const FRAMES_HELD: u32 = 400;
const MOST_FRAMES_HELD: u32 = 2000;

pub struct RateCeiling {
    /// For each node, how many long frames have come in a row, and when the last did.
    long: Vec<(u32, Time)>,
    frames_held: u32,
}

impl RateCeiling {
    /// It holds at first, since a boot may begin on a busy channel.
    pub fn new(size: usize) -> Self {
        Self { long: vec![(0, Time::ZERO); size], frames_held: FRAMES_HELD }
    }

    /// Notes a frame, whose wait is reckoned by these `intervals`.
    pub fn hear(&mut self, from: NodeId, frame: TimedFrame, intervals: &Intervals) {
        self.frames_held = self.frames_held.saturating_sub(1);
        let (count, last_at) = &mut self.long[from.index()];
        if frame.arrived > *last_at + LONG_GAP {
            *count = 0;
        }
        let Some(fewer) = (intervals.frame_bytes * 3 / 4).checked_sub(frame.bytes) else {
            (*count, *last_at) = (count.saturating_add(1), frame.arrived);
            return;
        };
        let least_wait = intervals.top_rate.bytes_time(fewer).mul_f64(1.0 - TOLERATED.end().recip());
        if *count >= LONG_FRAMES && frame.wait < least_wait {
            self.frames_held = MOST_FRAMES_HELD.min(self.frames_held + FRAMES_HELD);
        }
    }

    /// Whether short frames have lately ruled out a higher rate.
    pub fn holds(&self) -> bool {
        self.frames_held > 0
    }
}
