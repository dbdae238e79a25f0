//! Gives the records of shared time-sensitive types their versions (P4).
//!
//! The clock follows the fastest that the node has heard of. A version is *ahead* of it if its key has had a higher one, or
//! if its type has used the clock's. That moves no clock, here or on a listener, so the lead stays with the key or the type.
//!
//! Invariants:
//! - No two records of one type and boot have the same version, where that is their identity.
//! - A version is above all that its key has had here. The records of an `all` type count as one key, and those of
//!   a fast one may share a version.
//! - That holds across restarts. A boot's clock starts above the leads that are near, and a key that is far ahead has a
//!   [ceiling](super::ceiling) of its own. So a wrong floor moves no other key.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use rille_types::{Time, TypeId};
use rustc_hash::FxHashMap;

use super::ceiling::HEADROOM;
use super::digest::key_hash;

/// With more leads than this in one type, the clock passes them all.
const MOST_LEADS: usize = 1 << 18;

pub struct VersionClock {
    /// The highest version given out or seen. Every commit saves it.
    top: u64,
    /// The same without the leads that are far. Every commit saves it too, and the next boot starts above it.
    near_top: u64,
    /// The lowest version that a record may get.
    reading: u64,
    /// The millisecond of the last write, and the reading then.
    last: (u64, u64),
    leads: BTreeMap<TypeId, Leads>,
}

/// What the clock has yet to pass in one type.
#[derive(Default)]
struct Leads {
    /// The highest version of each key, by its hash. Keys that share one only share their lead.
    keys: FxHashMap<u64, u64>,
    given: RangeSet<u64>,
}

#[derive(Clone, Copy)]
pub struct Stamp {
    pub version: u64,
    pub is_ahead: bool,
}

/// Which other records a new one must not share its version with.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Distinct {
    InType,
    InKey,
    Never,
}

impl VersionClock {
    /// Starts from what [`saved`](Self::saved) gave, and above the `ceiling`. Format 3 and older ones saved only the top.
    pub(in crate::store) fn start((top, near_top): (u64, Option<u64>), ceiling: u64) -> Self {
        let near_top = near_top.unwrap_or(top).max(ceiling);
        Self { top: top.max(near_top), near_top, reading: near_top + 1, last: (0, 0), leads: BTreeMap::new() }
    }

    pub(in crate::store) fn saved(&self) -> (u64, Option<u64>) {
        (self.top, Some(self.near_top))
    }

    /// The lowest version that a record may get.
    pub fn reading(&self) -> u64 {
        self.reading
    }

    /// Whether the next boot's clock may start below a version that this one has given out or heard.
    pub(super) fn is_far(&self, version: u64) -> bool {
        version > self.near_top
    }

    fn note(&mut self, version: u64) {
        self.top = self.top.max(version);
        if version <= self.reading + HEADROOM {
            self.near_top = self.near_top.max(version);
        }
    }

    pub fn top(&self) -> u64 {
        self.top
    }

    /// Makes every later write outrank `version`.
    pub fn raise(&mut self, version: u64) {
        self.reading = self.reading.max(version.saturating_add(1));
        self.note(version);
    }

    /// Notes a teammate's record.
    pub fn hear(&mut self, kind: TypeId, key: &str, Stamp { version, is_ahead }: Stamp) {
        if is_ahead { self.add_lead(kind, key_hash(key), version) } else { self.raise(version) }
    }

    /// Makes every later write of the key with this hash outrank `version`.
    pub(super) fn add_lead(&mut self, kind: TypeId, hash: u64, version: u64) {
        self.note(version);
        if version >= self.reading {
            let highest = self.leads.entry(kind).or_default().keys.entry(hash).or_default();
            *highest = version.max(*highest);
        }
    }

    /// Stamps a write whose client has seen `after`. `wall` is the wall clock as a version.
    pub(super) fn stamp(
        &mut self,
        now: Time,
        (kind, distinct): (TypeId, Distinct),
        key: &str,
        after: u64,
        wall: u64,
    ) -> Stamp {
        // While it is ahead of the wall clock it counts the milliseconds that have a write.
        let millis = now.0 / 1000;
        self.reading = self.reading.max(wall).max(self.last.1 + u64::from(millis != self.last.0));
        self.last = (millis, self.reading);
        let Leads { keys, given } = self.leads.entry(kind).or_default();
        let highest = keys.entry(key_hash(key)).or_default();
        let mut version = self.reading.max(after + 1).max(*highest + u64::from(distinct != Distinct::Never));
        if distinct == Distinct::InType {
            version = given.get(&version).map_or(version, |taken| taken.end);
            given.insert(version..version + 1);
        }
        *highest = version;
        self.note(version);
        Stamp { version, is_ahead: version > self.reading }
    }

    /// Forgets the leads that it has passed.
    pub(super) fn sweep(&mut self) {
        if self.leads.values().any(|leads| leads.keys.len() + leads.given.len() > MOST_LEADS) {
            self.raise(self.top);
        }
        self.leads.retain(|_, Leads { keys, given }| {
            keys.retain(|_, highest| *highest >= self.reading);
            given.remove(0..self.reading);
            !keys.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_reaches_a_lead_gives_none_of_its_versions_again() {
        let mut clock = VersionClock::start((0, None), 0);
        let mut stamp = |key, after, wall| {
            clock.sweep();
            clock.stamp(Time(wall * 1000), (TypeId(0), Distinct::InType), key, after, wall).version
        };
        let versions =
            [("a", 101, 10), ("b", 101, 11), ("c", 0, 12), ("a", 0, 13), ("c", 0, 102), ("b", 0, 200)];
        assert_eq!(versions.map(|(key, after, wall)| stamp(key, after, wall)), [102, 103, 12, 104, 105, 200]);
    }

    #[test]
    fn it_passes_the_leads_that_it_has_no_room_for() {
        let mut clock = VersionClock::start((0, None), 0);
        for number in 0..=MOST_LEADS {
            clock.hear(TypeId(0), &number.to_string(), Stamp { version: 1000, is_ahead: true });
        }
        clock.sweep();
        assert!(
            clock.leads.is_empty()
                && clock.stamp(Time::ZERO, (TypeId(0), Distinct::InKey), "7", 0, 10).version > 1000
        );
    }
}
