//! Keeps bulk from piling up in this node's radio while teammates out of hearing use the channel.
//!
//! Groups that have lost touch each hand out all of the slots. A listener's report of the queue that follows waits in that same
//! queue, and comes too late. But a neighbour's frame shows at once for how long it has waited while this node heard nothing.
//! Each of this node's own frames is taken to wait as long. `journal/split-teams.md` has the runs behind the constants.
//!
//! A lost frame looks the same as an unheard one. So this holds back only bulk, and never a retransmission.
//!
//! Invariant: no frame is taken to wait for more than one frame of each teammate.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

use crate::Links;
use crate::scheduler::Medium;

/// A frame often waits this long for one that keeps to its slot and is not heard here.
const USUAL_WAIT: Duration = ms(6);
/// Frames are held up by as much as this multiple of the jitter that has been measured.
const JITTER_MARGIN: f64 = 1.5;
/// Where a try fails this often, most silences are neighbours' lost frames, which the own queue allows for.
const BLINDING_RISK: f64 = 0.3;
/// The mean follows a longer wait within the first time, and a shorter one within the second.
const RISE_TIME: Duration = ms(100);
const FALL_TIME: Duration = ms(200);
/// It counts until nothing has been heard for this long.
const MEMORY: Duration = ms(500);
/// A rise is charged to at most this many of the frames that have left already. They fill a round at 1 Mbps.
const MOST_BLIND_FRAMES: u32 = 8;

pub struct Contention {
    /// The mean wait of a frame for those that are not heard here.
    wait: Duration,
    /// When this node's frames will have left, if each waits so long.
    clear_at: Time,
    /// When a frame was last heard, and how many this node has sent since.
    heard_at: Time,
    blind_frames: u32,
}

impl Contention {
    pub fn new(now: Time) -> Self {
        Self { wait: Duration::ZERO, clear_at: now, heard_at: now, blind_frames: 0 }
    }

    pub fn check_invariants(&self, medium: &Medium) {
        let nodes = medium.outlets[0].audience.len() as u32 + 1;
        assert!(self.wait < medium.intervals.full_frame * nodes, "each frame waits for {:?}", self.wait);
    }

    pub fn wait(&self) -> Duration {
        self.wait
    }

    pub fn clear_at(&self) -> Time {
        self.clear_at
    }

    /// Notes a frame of this node's.
    pub fn push(&mut self, now: Time, air: Duration) {
        let wait = if now < self.heard_at + MEMORY { self.wait } else { Duration::ZERO };
        self.clear_at = self.clear_at.max(now) + wait + air;
        self.blind_frames = MOST_BLIND_FRAMES.min(self.blind_frames + 1);
    }

    /// Notes a frame that took `air` after it had waited for `wait`.
    pub fn hear(&mut self, medium: &Medium, links: &Links, arrived: Time, air: Duration, wait: Duration) {
        let silence = arrived - air - std::mem::replace(&mut self.heard_at, arrived);
        let jitter = Duration::from_secs_f64(medium.delay.jitter() * JITTER_MARGIN);
        let most = medium.intervals.full_frame * (medium.outlets[0].audience - links.heard).len() as u32;
        let wait = wait.saturating_sub(jitter).min(silence).saturating_sub(USUAL_WAIT).min(most);
        let wait = if links.losses.radio_risk() < BLINDING_RISK { wait } else { Duration::ZERO };

        let before = self.wait;
        let gain = silence.min(RISE_TIME).div_duration_f64(if wait > before { RISE_TIME } else { FALL_TIME });
        self.wait = before.mul_f64(1.0 - gain) + wait.mul_f64(gain);
        self.clear_at += self.wait.saturating_sub(before) * std::mem::take(&mut self.blind_frames);
    }

    /// Notes that this node's frames will have left by `time`, whatever has been counted.
    pub fn clear_by(&mut self, time: Time) {
        self.clear_at = self.clear_at.min(time);
    }
}
