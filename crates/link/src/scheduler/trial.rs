//! Keeps a broadcast radio from being jammed while its rate is unknown, which is until `auto_rate` has a finding, or proof of the nominal rate.
//!
//! Slots and tries are timed for the nominal rate meanwhile, and a modem would queue seconds of them. But two frames that come close
//! together prove a rate. Bulk starts as on the slowest radio, and speeds up with each frame. Other frames keep to a node's share of
//! the proved rate, except those that bring a new record. `journal/auto-start.md` has the runs.
//!
//! Invariant: a trial ends, whether or not a rate is found, once enough frames have been heard.

use std::time::Duration;

use rille_types::Time;
use rille_wire::SEAL_BYTES;
use rille_wire::rate::{FRAME_OVERHEAD, PACKET_HEADER_BYTES, Rate};

use crate::Links;

/// Bulk starts at this share of the nominal rate, which each frame of bulk multiplies by this.
const FIRST_SHARE: f64 = 0.05;
const GROWTH: f64 = 1.03;
/// Below this share, the end of a trial is a leap for the pacer.
const LEAP_SHARE: f64 = 0.7;
/// The share of that rate which needs no proof.
const UNPROVED_SHARE: f64 = 0.02;
/// A node leaves the others this many times their share, since new records and bulk come on top.
const SLACK: f64 = 1.5;
/// A teammate has a share for this long after its last frame.
const RIVAL_TIME: Duration = Duration::from_secs(2);
/// So many frames of each will have shown a slow radio. With jitter, a fast one may never be measured.
const FRAMES_OF_A_RIVAL: usize = 40;

pub struct Trial {
    nominal: Rate,
    /// The share of it at which bulk is sent.
    share: f64,
    /// What the two closest frames have shown: as a share of the nominal airtime, and as a rate.
    least_share: f64,
    proved: Rate,
    frames_heard: usize,
    /// When this node's last frame left, and its size.
    last: (Time, usize),
}

impl Trial {
    /// Without broadcast it is over at once: each link starts slowly, and has its gauge.
    pub fn new(nominal: Rate, broadcast: bool) -> Self {
        Self {
            nominal,
            share: if broadcast { FIRST_SHARE } else { 1.0 },
            least_share: 0.0,
            proved: nominal.times(UNPROVED_SHARE),
            frames_heard: 0,
            last: (Time::ZERO, 0),
        }
    }

    pub fn end(&mut self) {
        self.share = 1.0;
    }

    /// The rate of bulk, while the trial lasts.
    pub fn bulk_rate(&self) -> Option<Rate> {
        (self.share < 1.0).then(|| self.nominal.times(self.share))
    }

    /// Whether that is still far below the nominal rate.
    pub fn holds_bulk_back(&self) -> bool {
        self.share < LEAP_SHARE
    }

    /// Notes a frame that has come `gap` after the last.
    pub fn hear(&mut self, bytes: usize, gap: Duration) {
        self.least_share = self.least_share.max(self.nominal.airtime(bytes).div_duration_f64(gap));
        self.proved =
            self.proved.max(Rate::of_bytes(bytes + PACKET_HEADER_BYTES, gap.saturating_sub(FRAME_OVERHEAD)));
        self.frames_heard = self.frames_heard.saturating_add(1);
    }

    /// Notes what a frame has taken beyond its bytes' time at the nominal rate. Even the shortest could not be so quick on a far slower radio.
    pub fn hear_way(&mut self, excess: Duration) {
        let shortest = self.nominal.packet_time(SEAL_BYTES);
        self.share = self.share.max(shortest.div_duration_f64(shortest + excess));
    }

    /// Notes a frame of bulk, of any sender.
    pub fn note_bulk(&mut self) {
        self.share = (self.share * GROWTH).min(1.0);
    }

    /// Notes that a frame has left. Returns what it costs the pacer, if it takes `air` at the present rate.
    pub fn charge(&mut self, now: Time, bytes: usize, is_bulk: bool, air: Duration) -> Duration {
        self.last = (now, bytes);
        if !is_bulk {
            return air;
        }
        self.note_bulk();
        air.div_f64(self.share)
    }

    /// What a greeting may take, if it takes `air` at the present rate. A team's first greetings would jam a slow radio.
    pub fn greeting_air(&self, air: Duration) -> Duration {
        air.div_f64(self.share.max(self.least_share).min(1.0))
    }

    /// When a frame that has neither bulk nor a new record may follow the last.
    pub fn clear_at(&self, now: Time, links: &Links) -> Time {
        if self.bulk_rate().is_none() {
            return Time::ZERO;
        }
        let is_rival = |node: &_| links.last_heard(*node).is_some_and(|at| now < at + RIVAL_TIME);
        let (rivals, (sent_at, bytes)) = (links.members.iter().filter(is_rival).count(), self.last);
        // The frames of one sender seldom come close together, so they would prove nothing.
        if rivals < 2 || self.frames_heard >= FRAMES_OF_A_RIVAL * rivals {
            return Time::ZERO;
        }
        let excess = self.proved.packet_time(bytes).saturating_sub(self.nominal.airtime(bytes));
        sent_at + excess.mul_f64((rivals + 1) as f64 * SLACK)
    }
}
