//! A sender's side of the pipe to one neighbour: its bursts, and what their answers show.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::{Cost, FineClock, PipeAnswer, PipeQuestion};

use super::least::Least;
use crate::scheduler::{Medium, Tuning};

/// Key records count as this many times dearer, so that their pipes give way to those of mission-critical ones.
const KEY_PRICE: u32 = 32;
/// In shares of what broadcasts could bring a listener: from where its pipes get dearer, and up to where they give way to none.
const LEAST_INTAKE: f64 = 0.25;
const HUNGRY_INTAKE: f64 = 0.8;
/// Between guarded slots, broadcasts bring a listener only this share of their rate.
const GUARDED_INTAKE: f64 = 0.3;
/// A radio may take this long for a frame. A longer steady delay is not air.
const RADIO_DELAY: Duration = Duration::from_micros(1500);
/// How long the least spacing and lag count. On a busy channel few frames have no wait on any hop.
const SPACING_MEMORY: Duration = ms(400);
const LAG_MEMORY: Duration = ms(2000);
/// A frame counts as this many times its least air, for the radio's back-off and retransmissions.
pub const USUAL_AIR: f64 = 1.2;
/// A question is repeated this many times. No longer queue than this puts that off.
const REMINDERS: u32 = 3;
const USUAL_QUEUE: Duration = ms(50);
/// A radio tries each frame for a neighbour that has left this many times.
const RADIO_TRIES: u32 = 4;

/// What a pipe's frames count for beside others'. That rises with its listener's `intake`, or all would feed a hub, which would have no air to pass anything on.
pub fn price(cost: Duration, is_critical: bool, intake: f64, tuning: &Tuning) -> Duration {
    let plenty = (intake / LEAST_INTAKE).max(1.0).powf(tuning.pipe_fairness);
    if is_critical { cost } else { cost.mul_f64(plenty) * KEY_PRICE }
}

/// Whether a pipe proves its link in each body that it wins, before it sends in earnest. Behind a delay, that would take most of the body.
pub fn asks_first(medium: &Medium) -> bool {
    medium.is_guarded && steady_delay(medium).is_zero()
}

/// What a round trip takes that is not air.
pub fn steady_delay(medium: &Medium) -> Duration {
    medium.flight_time().saturating_sub(RADIO_DELAY) * 2
}

#[derive(Default)]
pub struct Pipe {
    /// Whether it has been found to be fast, and whether a broadcast to all who lack its bulk is cheaper all the same.
    pub is_open: bool,
    pub is_outdone: bool,
    pub opened_at: Time,
    /// When it last had bulk, and since when it has had some without a long break.
    pub used_at: Time,
    pub used_since: Time,
    count: u8,
    /// All the full frames that it has sent.
    pub sent: u32,
    /// The frames of the present burst, and how many it is to have.
    pub frames: u32,
    pub burst: u32,
    questions: VecDeque<OpenBurst>,
    reminders: u32,
    spacing: Least<Duration>,
    /// How many bursts have shown a spacing, and whether the last was no faster than a broadcast.
    pub samples: u32,
    pub is_slow: bool,
    /// The least that a burst has taken for each of its frames, by this node's clock.
    pub proved: Option<Duration>,
    /// Of its frames, and of the answers.
    lags: [Least<FineClock>; 2],
    /// What the last answer took, and when it came.
    pub last_trip: Duration,
    pub answered_at: Time,
    pub offered: NodeSet,
    pub granted: NodeSet,
    /// How many times in a row it has been granted nothing.
    pub refusals: u32,
    /// How many times as much as broadcasts could bring it the listener gets by pipes.
    pub intake: f64,
    /// The air that its granted bytes will take, and whether some are mission-critical.
    pub backlog: Duration,
    pub is_critical: bool,
    /// When it may send again, when it next looks at origins that it has not been granted, and when it may ask for them alone.
    pub next_at: Time,
    pub survey_at: Time,
    pub ask_at: Time,
    pub turn_at: Time,
}

struct OpenBurst {
    count: u8,
    frames: u32,
    asked_at: Time,
}

impl Pipe {
    pub fn new(now: Time, trip: Duration) -> Self {
        Self { opened_at: now, last_trip: trip, ..Self::default() }
    }

    /// The frames that have not been answered.
    pub fn flying(&self) -> u32 {
        self.frames + self.questions.iter().map(|question| question.frames).sum::<u32>()
    }

    pub fn is_waiting(&self) -> bool {
        !self.questions.is_empty()
    }

    /// The air of a full frame on its last hop.
    pub fn spacing(&self) -> Option<Duration> {
        self.spacing.get(Duration::min)
    }

    /// What a full frame is expected to take of a slot.
    pub fn frame_air(&self, medium: &Medium) -> Duration {
        self.spacing().unwrap_or(medium.intervals.full_frame / 8).mul_f64(USUAL_AIR)
    }

    /// The round trip of a frame and its answer, if neither waits. It covers every hop, and no jitter can shorten it.
    pub fn trip(&self) -> Duration {
        let [there, back] = self.lags.map(|lag| lag.get(FineClock::least));
        there.zip(back).map_or(self.last_trip, |(there, back)| there.round_trip(back))
    }

    /// About the air of a full frame on its whole way, or the time that each takes of a `window` if that is more.
    pub fn cost(&self, medium: &Medium, window: u32) -> Duration {
        let (trip, delay) = (self.trip(), steady_delay(medium));
        let hops = trip.saturating_sub(delay).mul_f64(medium.tuning.pipe_trip);
        self.spacing().unwrap_or(medium.intervals.full_frame).max(hops).max(trip / window)
    }

    pub fn price(&self, medium: &Medium, window: u32) -> Duration {
        price(self.cost(medium, window), self.is_critical, self.intake, &medium.tuning)
    }

    /// Whether its listener gets less than broadcasts could bring it.
    pub fn is_hungry(&self, medium: &Medium) -> bool {
        self.intake < if medium.is_guarded { GUARDED_INTAKE } else { HUNGRY_INTAKE }
    }

    /// When its last question is repeated, or else given up.
    pub fn overdue_at(&self, medium: &Medium) -> Time {
        let Some(&OpenBurst { asked_at, .. }) = self.questions.back() else { return Time::NEVER };
        let frames =
            if self.reminders < REMINDERS { 2 << self.reminders } else { self.flying() * RADIO_TRIES + 2 };
        let wait =
            self.last_trip.min(self.trip() + USUAL_QUEUE).max(medium.queue(asked_at).min(USUAL_QUEUE) * 2)
                * 3
                + (medium.intervals.full_frame * frames).max(ms(10));
        asked_at + wait
    }

    pub fn is_overdue(&self) -> bool {
        self.reminders > 0
    }

    pub fn is_lost(&self, now: Time, medium: &Medium) -> bool {
        self.reminders >= REMINDERS && now >= self.overdue_at(medium)
    }

    /// Ends the burst.
    pub fn ask(&mut self, now: Time, medium: &Medium, cost: Duration, has_backlog: bool) -> PipeQuestion {
        self.reminders += u32::from(self.frames == 0 && now >= self.overdue_at(medium));
        self.count = self.count % u8::MAX + 1;
        let (count, frames) = (self.count, std::mem::take(&mut self.frames));
        self.questions.push_back(OpenBurst { count, frames, asked_at: now });
        let cost = self.is_open.then(|| Cost::of(cost));
        PipeQuestion { count, cost, origins: self.offered, has_backlog, is_critical: self.is_critical }
    }

    /// Takes an answer that has come with this `lag`, if its question is open. No spacing from `slow` on is a fast link's.
    pub fn take(&mut self, now: Time, answer: PipeAnswer, lag: FineClock, slow: Duration) -> bool {
        let place = self.questions.iter().position(|question| question.count == answer.count);
        let Some(question) = place.and_then(|place| self.questions.drain(..=place).next_back()) else {
            return false;
        };
        (self.last_trip, self.answered_at, self.reminders) = (now - question.asked_at, now, 0);
        (self.granted, self.intake) = (answer.granted, answer.intake.time().as_secs_f64());
        self.proved = self.proved.into_iter().chain(self.last_trip.checked_div(question.frames)).min();
        self.refusals = if (self.granted & self.offered).is_empty() { self.refusals + 1 } else { 0 };
        let least_lag = self.lags[0].get(FineClock::least);
        self.lags[0].note(now, answer.lag, LAG_MEMORY, FineClock::least);
        self.lags[1].note(now, lag, LAG_MEMORY, FineClock::least);
        // A burst's first frame follows no other.
        if let Some(spacing) = answer.spacing.map(Cost::time).filter(|_| question.frames > 1) {
            self.spacing.note(now, spacing, SPACING_MEMORY, Duration::min);
            self.samples = self.samples.saturating_add(1);
            // A frame that follows lost ones seems slow too, but not all of a burst then take long.
            let took_long = least_lag.is_none_or(|least| {
                !self.is_open || answer.lag.round_trip(FineClock::default().since(least)) >= slow
            });
            self.is_slow = spacing >= slow && took_long && self.last_trip >= slow * question.frames;
        }
        true
    }
}
