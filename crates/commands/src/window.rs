//! How many of one caller's commands to ask for.
//!
//! A crash loses all that has been released and not handed over. But asking for one at a time would limit a caller to one command
//! a round trip. So a node asks for as many as its programs have just shown that they take in a few round trips.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::Time;

const FIRST_ROUND_TRIP: Duration = Duration::from_millis(200);
const SHORTEST_ROUND_TRIP: Duration = Duration::from_millis(25);
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);
/// The window is what has been taken in so many round trips. With three, it nearly doubles in each while programs keep up.
const COUNTED_TRIPS: u32 = 3;
/// Work that lasts so many round trips is hardly slowed by one more, so nothing is asked for during it.
const LONG_WORK_TRIPS: u32 = 10;

/// What the serving programs need.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appetite {
    /// They are at work, or gone.
    Busy,
    /// One waits for a command, or is about to.
    Next,
    /// One polls, and will then take all that has come without waiting for any.
    All,
}

pub struct CommandWindow {
    /// The time from a question to its answer.
    pub round_trip: Duration,
    /// When the latest commands were taken.
    takes: VecDeque<Time>,
}

impl Default for CommandWindow {
    fn default() -> Self {
        Self { round_trip: FIRST_ROUND_TRIP, takes: VecDeque::new() }
    }
}

impl CommandWindow {
    /// An answer that has waited for its link says little of the next, so the estimate at most doubles.
    pub fn note_answer(&mut self, took: Duration) {
        self.round_trip = took.min(self.round_trip * 2).clamp(SHORTEST_ROUND_TRIP, LONGEST_ROUND_TRIP);
    }

    pub fn note_take(&mut self, now: Time) {
        let old = self.takes.len() - self.taken_within(now, self.long_work());
        self.takes.drain(..old);
        self.takes.push_back(now);
    }

    pub fn size(&self, now: Time, appetite: Appetite) -> usize {
        let counted = self.taken_within(now, self.round_trip * COUNTED_TRIPS);
        match appetite {
            // The last command has yet to show how long it takes.
            Appetite::Busy => counted.max(self.taken_within(now, self.long_work()).min(2)).saturating_sub(1),
            Appetite::Next => counted + 1,
            Appetite::All => usize::MAX,
        }
    }

    /// What has been beyond the window for this long is given back.
    pub fn long_work(&self) -> Duration {
        self.round_trip * LONG_WORK_TRIPS
    }

    fn taken_within(&self, now: Time, span: Duration) -> usize {
        self.takes.len() - self.takes.partition_point(|at| *at + span <= now)
    }
}
