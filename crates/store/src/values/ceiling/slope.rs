//! A second ceiling, which rises with the kernel's clock. A process that restarts on that clock begins there, and so has no lead.
//!
//! Invariant: no value is shown while it is above the durable slope, or above one that the running commit saves.

use rille_types::{Time, VERSIONS_PER_MS};
use serde::{Deserialize, Serialize};

use super::{LEAD_HEADROOM, STEPS, heights};
use crate::values::clock::{Stamp, versions_in};

/// How far it is above the fastest clock, which is the lead that a restart gives.
const HEADROOM: u64 = 32 * VERSIONS_PER_MS;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Slope {
    /// The kernel's clock, and the height at its time zero.
    clock: u64,
    base: u64,
    /// It is never below this, which covers the versions that are ahead of their clocks.
    least: u64,
}

impl Slope {
    pub fn at(self, now: Time) -> u64 {
        self.base.saturating_add(versions_in(now - Time::ZERO)).max(self.least)
    }
}

pub struct Slopes {
    clock: Option<u64>,
    /// `None` while the disk has none for this clock.
    pub durable: Option<Slope>,
    /// This boot's, once the running commit has ended.
    committing: Option<Slope>,
    /// The lowest that leaves time for a commit after what has come in, and the one that such a commit sets.
    needed: Slope,
    wanted: Slope,
}

impl Slopes {
    pub fn new(saved: Option<Slope>, clock: Option<u64>) -> Self {
        let (durable, (needed, wanted)) = (saved.filter(|it| Some(it.clock) == clock), Default::default());
        Self { clock, durable, committing: None, needed, wanted }
    }

    /// Notes a version that has come in, and was given at `born` or later. Returns whether it may be shown at once.
    pub fn admit(&mut self, now: Time, born: Time, Stamp { version, is_ahead }: Stamp) -> bool {
        let is_low =
            |margin| self.committing.is_none_or(|slope| version.saturating_add(margin) > slope.at(now));
        if is_ahead && is_low(LEAD_HEADROOM / STEPS) {
            let (needed, wanted) = heights(version, LEAD_HEADROOM);
            (self.needed.least, self.wanted.least) =
                (self.needed.least.max(needed), self.wanted.least.max(wanted));
        } else if !is_ahead && is_low(HEADROOM / 2) {
            self.needed.base = self.needed.base.max(base_of(version, now) + HEADROOM / 2);
            self.wanted.base = self.wanted.base.max(base_of(version, born) + HEADROOM);
        }
        version <= self.lowest(now)
    }

    /// What a restart may find.
    pub fn lowest(&self, now: Time) -> u64 {
        self.durable.iter().chain(&self.committing).map(|slope| slope.at(now)).min().unwrap_or(u64::MAX)
    }

    pub fn is_low(&self) -> bool {
        let is_low = |slope: Slope| self.needed.base > slope.base || self.needed.least > slope.least;
        self.committing.or(self.durable).is_some_and(is_low)
    }

    pub fn is_changing(&self) -> bool {
        self.committing.is_some() && self.committing != self.durable
    }

    /// Returns the slope that this commit is to leave on the disk. `wall` is the wall clock as a version.
    pub fn begin_commit(&mut self, now: Time, wall: u64) -> Option<Slope> {
        let mut slope = self.committing.unwrap_or(Slope { clock: self.clock?, ..Slope::default() });
        if base_of(wall, now) + HEADROOM * 3 / 4 > slope.base {
            slope.base = base_of(wall, now) + HEADROOM;
        }
        // An age is only bounded, so it counts only if a clock is known to be faster than this one.
        if self.needed.base > slope.base {
            slope.base = self.wanted.base;
        }
        slope.least = self.wanted.least;
        self.wanted.base = 0;
        Some(*self.committing.insert(slope))
    }

    pub fn finish_commit(&mut self) {
        self.durable = self.committing;
    }
}

/// The base of a slope that has reached `version` at a time.
fn base_of(version: u64, at: Time) -> u64 {
    version.saturating_sub(versions_in(at - Time::ZERO)).min(u64::MAX - HEADROOM)
}
