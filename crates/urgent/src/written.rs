//! When a value was written, as far as this node can tell (P4).
//!
//! A version can be ahead of that time: after a short power cut, or where it follows a fast clock. A value's age depends on no wall
//! clock (P5), but is only bounded. So the version counts if it agrees with the age, and otherwise the age does.
//!
//! Invariant: with right clocks the true time is within the bounds, give or take [`TOLERANCE`].

use std::time::Duration;

use rille_link::clock::DRIFT_DIVISOR;
use rille_store::Store;
use rille_store::values::clock::TOLERANCE;
use rille_types::{DEADLINE, Time};

use super::Whole;
use super::feed::Held;

/// In microseconds of this node's clock.
#[derive(Clone, Copy, Default)]
pub struct Written {
    /// The bounds that its age gives.
    earliest: i64,
    latest: i64,
    /// Its version, unless that is known not to be a clock's reading.
    reading: Option<u64>,
    /// The likeliest time, if the version follows the fastest clock. In a team with a wrong clock, bounds that overlap would make a conflict of each quick reply.
    likeliest: Option<i64>,
}

/// What a survivor says of the time of its writing. Its age is no longer exact.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    /// By how much that age may be too high.
    pub slack: Duration,
    /// Whether its version was the wall clock's.
    pub is_on_wall: bool,
}

impl Timing {
    /// Of one that was logged before disk format 6.
    pub const UNKNOWN: Self = Self { slack: Duration::from_secs(u32::MAX as u64), is_on_wall: true };
}

fn micros(time: Duration) -> i64 {
    i64::try_from(time.as_micros()).unwrap_or(i64::MAX)
}

impl Written {
    pub(super) fn at(Time(time): Time) -> Self {
        Self { earliest: time as i64, latest: time as i64, ..Self::default() }
    }

    /// Of a value that has come in a feed, where its first part is `head`.
    pub(super) fn of(head: &Held, whole: &Whole) -> Self {
        let (version, by) = (whole.record.version, head.arrived);
        match whole.timing {
            Some(timing) => Self::of_survivor(
                version,
                (head.born, by),
                Timing { slack: timing.slack + head.doubt, ..timing },
            ),
            None if whole.is_ahead => Self::by_age((head.born, by), head.doubt),
            None => Self {
                reading: Some(version),
                likeliest: Some(head.born + micros(head.doubt)),
                ..Self::by_age((head.born, by), head.doubt)
            },
        }
    }

    /// `bounds`: its earliest birth, and when it came here.
    pub(super) fn of_survivor(version: u64, bounds: (i64, Time), timing: Timing) -> Self {
        Self { reading: timing.is_on_wall.then_some(version), ..Self::by_age(bounds, timing.slack) }
    }

    fn by_age((born, Time(by)): (i64, Time), doubt: Duration) -> Self {
        // The bound on the age has allowed for drift, which may have been the other way.
        let drift = (by as i64 - born) * 2 / DRIFT_DIVISOR;
        let latest = (born + drift).saturating_add(micros(doubt)).min(by as i64).max(born);
        Self { earliest: born, latest, ..Self::default() }
    }

    /// When this node's wall clock had its version's time, if that is within the bounds.
    fn by_version(self, store: &Store) -> Option<i64> {
        let bounds = self.earliest - micros(TOLERANCE)..=self.latest + micros(TOLERANCE);
        self.reading.map(|version| store.time_of(version)).filter(|time| bounds.contains(time))
    }

    fn exact(self, store: &Store) -> Option<i64> {
        self.by_version(store).or(self.likeliest)
    }

    /// Orders several conflicts, of which a read gives one. With right clocks no value is written after the time of its `version`.
    pub(super) fn best_guess(self, store: &Store, version: u64) -> i64 {
        let by_version = || Self { reading: Some(version), ..self }.by_version(store);
        self.exact(store).or_else(by_version).unwrap_or(self.latest)
    }

    pub(super) fn may_follow(self, other: Self, store: &Store) -> bool {
        self.exact(store).unwrap_or(self.latest)
            > other.exact(store).unwrap_or(other.earliest) + micros(TOLERANCE)
    }

    pub(super) fn surely_follows(self, other: Self) -> bool {
        self.earliest > other.latest.saturating_add(micros(TOLERANCE))
    }

    /// Whether [`may_follow`](Self::may_follow) can be true for any wall clock, though its version has the earlier time.
    pub(super) fn could_follow(self, other: Self) -> bool {
        self.latest > other.earliest
    }

    /// What a logged copy of the value says. A power cut makes its age less exact, by the delay of the frames that date it.
    pub(super) fn for_copy(self, store: &Store, whole: &Whole) -> Timing {
        let slack = whole.timing.map_or(Duration::ZERO, |timing| timing.slack) + DEADLINE;
        Timing { slack, is_on_wall: self.by_version(store).is_some() }
    }

    /// Takes what another copy of the value knows better.
    pub(super) fn narrow(&mut self, other: Self) {
        let (earliest, latest) = (self.earliest.max(other.earliest), self.latest.min(other.latest));
        if earliest <= latest {
            let likeliest = self.likeliest.or(other.likeliest).map(|time| time.clamp(earliest, latest));
            *self = Self { earliest, latest, reading: self.reading.or(other.reading), likeliest };
        }
    }
}
