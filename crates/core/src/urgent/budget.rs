//! Rations the air for parts that may not be needed, or that P6 does not cover.

use std::time::Duration;

use rille_types::{Team, Time};

use super::send::Reason;
use crate::bucket::Bucket;
use crate::tempo::{Tempo, ms};

/// Each new part earns this multiple of its airtime for guesses, so that a busy origin can afford its share of them.
const GUESSES_EARNED: f64 = 4.0;
/// An origin shares the air for guesses as if there were at least this many.
const LEAST_SHARERS: usize = 4;
/// A node that hears nothing cannot tell a jammed channel from a free one. The price of its guesses grows with each
/// such time of silence, up to this multiple.
const SILENCE: Duration = ms(20);
const SILENT_PRICE: f64 = 4.0;

/// The share of the air that the whole team may spend on other origins' parts and on old values, and the seconds of
/// air that it may spend at once.
const SPARE_SHARE: f64 = 0.3;
const SPARE_BURST: f64 = 0.08;
/// Help for a neighbour that is falling behind may draw on that share this far ahead.
const HELP_CREDIT: Duration = ms(200);
/// While frames take longer than this, nothing is spare.
const JAMMED: Duration = ms(130);
/// While parts have taken more than this share of the air over this time, origins need all of it themselves.
const HEAVY_LOAD: f64 = 0.15;
const LOAD_TIME: Duration = ms(100);

/// The share of the air for the whole team's late parts of streams.
const LATE_SHARE: f64 = 0.4;

/// Bulk pauses for records in danger for about this share of the time at most, and for this many seconds at once. Where
/// nearly every record is in danger, as behind a slow disk, it would otherwise never move.
const PAUSE_SHARE: f64 = 0.25;
const PAUSE_BURST: f64 = 0.5;
/// A backlog pauses bulk for as long as it takes, but no more than this must be made up for afterwards.
const PAUSE_DEBT: Duration = ms(2000);
/// While frames take longer than this, repeats that ignore the back-off would only keep the channel jammed.
const HASTE_LATENCY: Duration = ms(160);

pub struct Budget {
    tempo: Tempo,
    broadcast: bool,
    /// The whole team's airtime for guesses. Each origin pays as if all sent as much.
    guesses: Bucket,
    /// The same over a moment, so that a link that fails does not have every origin fill the channel.
    spurts: Bucket,
    spare: Bucket,
    late: Bucket,
    /// The time for which bulk makes way, and when the last pause ends.
    pauses: Bucket,
    paused_until: Time,
    /// Until then spare parts make way.
    quiet_until: Time,
    heard_at: Time,
    /// The share of the air that parts had lately taken, when the last was sent or heard.
    load: (f64, Time),
    /// The time within which a frame will nearly always have reached its listeners.
    pub latency: Duration,
}

impl Budget {
    pub fn new(team: &Team, tempo: &Tempo, now: Time) -> Self {
        let size = team.nodes.len() as f64;
        Self {
            tempo: tempo.clone(),
            broadcast: team.radio.broadcast,
            guesses: Bucket::new(0.4, 1.0, now),
            spurts: Bucket::new(1.6, 0.05, now),
            spare: Bucket::new(SPARE_SHARE / size, SPARE_BURST / size, now),
            late: Bucket::new(LATE_SHARE, 0.0, now),
            pauses: Bucket::new(PAUSE_SHARE, PAUSE_BURST, now),
            paused_until: Time::ZERO,
            quiet_until: Time::ZERO,
            heard_at: now,
            load: (0.0, now),
            latency: Duration::ZERO,
        }
    }

    /// Notes that a frame was heard.
    pub fn hear(&mut self, now: Time, latency: Duration) {
        (self.heard_at, self.latency) = (now, latency);
        if latency > JAMMED {
            self.quiet_until = self.quiet_until.max(now + latency);
        }
    }

    /// Notes a part that was sent or heard.
    pub fn note_part(&mut self, now: Time, bytes: usize) {
        let (load, since) = self.load;
        let kept = (-(now - since).div_duration_f64(LOAD_TIME)).exp();
        self.load = (load * kept + self.tempo.bytes_time(bytes).div_duration_f64(LOAD_TIME), now);
    }

    /// From when the load is not heavy.
    pub fn light_at(&self) -> Time {
        let (load, since) = self.load;
        since + LOAD_TIME.mul_f64((load / HEAVY_LOAD).max(1.0).ln())
    }

    /// Notes that bulk and spare parts make way.
    pub fn pause(&mut self, now: Time, until: Time) {
        if self.pauses.solvent_at() < now + PAUSE_DEBT {
            self.pauses.spend(now, (until - self.paused_until.max(now)).as_secs_f64());
        }
        (self.paused_until, self.quiet_until) = (self.paused_until.max(until), self.quiet_until.max(until));
    }

    /// Whether bulk may be told to make way for a record in danger.
    pub fn may_pause(&self, now: Time) -> bool {
        self.pauses.solvent_at() <= now
    }

    /// Whether repeats may ignore the back-off.
    pub fn allows_haste(&self) -> bool {
        self.latency < HASTE_LATENCY
    }

    /// From when there is air for parts that are sent for this reason.
    pub fn open_at(&self, reason: Reason) -> Time {
        match reason {
            Reason::Fresh | Reason::Repeat | Reason::Backlog | Reason::Rescue => Time::ZERO,
            Reason::Guess => self.guesses.solvent_at().max(self.spurts.solvent_at()),
            Reason::Late => self.late.solvent_at(),
            Reason::Help => (self.spare.solvent_at() - HELP_CREDIT).max(self.light_at()),
            Reason::Spare => self.spare.solvent_at().max(self.light_at()).max(self.quiet_until),
        }
    }

    /// The same for a guess that is very probably needed, which no earlier waste may hold up.
    pub fn spurt_at(&self) -> Time {
        self.spurts.solvent_at()
    }

    /// Pays for a part of `bytes`, as one of `origins`. `is_first`: whether it is the first in its frame.
    pub fn pay(&mut self, now: Time, reason: Reason, bytes: usize, is_first: bool, origins: usize) {
        self.note_part(now, bytes);
        // Parts that share a frame do not each pay for its overhead.
        let (airtime, marginal) =
            (self.tempo.airtime(bytes).as_secs_f64(), self.tempo.bytes_time(bytes).as_secs_f64());
        let sharers = origins.max(LEAST_SHARERS) as f64;
        match reason {
            Reason::Fresh => _ = self.guesses.spend(now, -GUESSES_EARNED * airtime * sharers),
            // Without broadcast it is the search that rations them.
            Reason::Guess if !self.broadcast => {}
            Reason::Guess => {
                self.guesses.spend(now, marginal.midpoint(airtime) * sharers);
                let price = (now - self.heard_at).div_duration_f64(SILENCE).clamp(1.0, SILENT_PRICE);
                self.spurts.spend(now, if is_first { airtime } else { marginal } * sharers * price);
            }
            Reason::Late => {
                _ = self.late.spend(now, if is_first { airtime } else { marginal } * origins as f64)
            }
            Reason::Help | Reason::Spare => {
                let share_of_frame = bytes as f64 / self.tempo.frame_bytes as f64;
                self.spare.spend(now, share_of_frame * self.tempo.full_frame.as_secs_f64());
            }
            Reason::Repeat | Reason::Backlog | Reason::Rescue => {}
        }
    }
}
