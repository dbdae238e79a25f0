//! Gives the records of shared time-sensitive types their versions (P4).
//!
//! The clock follows the fastest that the node has heard of, and counts on at each write. A version is *ahead* of it if its key has
//! had a higher one. That moves no clock, here or on a listener, so the lead stays with the key.
//! Far ahead of the wall clock it runs at half the kernel's speed, through sleeps too. Later writes then still win, and the wall clock catches up with it.
//!
//! Invariants:
//! - No two records of one type and boot have the same version, which is a value's identity.
//! - A version is above all that its key has had here. The records of an `all` type count as one key.
//! - That holds across restarts. A boot's versions start above the leads that are near, and a key that is far ahead has a
//!   [ceiling](super::ceiling) of its own. So a wrong floor moves no other key.
//! - No restart moves a clock. A boot's first versions count as ahead, until the ceiling's headroom has passed in real time.
//!   A type with floors gets none of that lead, since a commit saves the clock before any of its values is shown. Nor does an `all` type.

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::RangeSet;
use rille_types::{Time, TypeId, VERSIONS_PER_EPOCH, VERSIONS_PER_MS, Version, epoch_of};
use rille_wire::LAST_EPOCH;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::ceiling::{HEADROOM, HEADROOM_TIME, LEAD_HEADROOM};
use super::coarse::refined;
use super::digest::key_hash;

/// With more leads than this in one type, the clock passes them all.
const MOST_LEADS: usize = 1 << 18;

/// A wall clock that has moved further during a power cut has probably been set.
const LONGEST_SLEEP: Duration = Duration::from_secs(24 * 3600);

/// A version that is no further ahead of the wall clock stands for its time. That covers the lead of a restarted process, and of the largest batch.
pub const TOLERANCE: Duration = Duration::from_millis(40);

type SavedClock = (u64, Option<u64>, Option<u64>, Option<ClockSample>, [u64; 2]);

/// The reading at some time, with the kernel's clock and the wall clock then.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ClockSample {
    reading: u64,
    clock: Option<u64>,
    micros: u64,
    wall: u64,
}

impl ClockSample {
    /// Whether the reading is further ahead of the wall clock than a restart can put it.
    fn is_far_ahead(self) -> bool {
        Version::from(self.reading).time() > Version::from(self.wall).time() + 2 * HEADROOM
            && epoch_of(self.reading) < LAST_EPOCH
    }

    /// The time until a `later` one, in versions.
    fn until(self, later: Self, is_same_clock: bool) -> u64 {
        if is_same_clock {
            return versions_in(Time(later.micros) - Time(self.micros));
        }
        // A slow clock that is set makes up most of the lead, and a sleep seldom does.
        let [reading, then, now] = [self.reading, self.wall, later.wall].map(|it| Version::from(it).time());
        let most = reading.saturating_sub(now).min(versions_in(LONGEST_SLEEP));
        now.checked_sub(then).filter(|moved| *moved <= most).unwrap_or(0)
    }
}

pub(super) fn versions_in(time: Duration) -> u64 {
    (time.as_micros() * u128::from(VERSIONS_PER_MS) / 1000) as u64
}

pub struct VersionClock {
    /// The highest version given out or seen. Every commit saves it.
    top: u64,
    /// The same without the leads that are far. Every commit saves it too, and the next boot starts above it.
    near_top: u64,
    /// The lowest version that is not in the past.
    reading: u64,
    /// The lead that every key has, and how long it is until the clock may pass that.
    common_lead: (u64, Duration),
    /// The part of that lead which the types with floors have too.
    floored_lead: u64,
    /// The highest version given out, or heard in those types. Every commit saves it too.
    floored_top: u64,
    /// The highest version that was ahead of the wall clock when it was given out, in the types without floors and in those with.
    /// Every commit saves them too.
    off_wall_tops: [u64; 2],
    leads: BTreeMap<TypeId, Leads>,
    /// When it last [ran on](Self::run_on), in this boot or an earlier one.
    last: ClockSample,
    /// This boot's kernel clock, and whether that is the last sighting's.
    kernel: Option<u64>,
    is_same_clock: bool,
}

/// What the clock has yet to pass in one type.
#[derive(Default)]
struct Leads {
    /// The highest version of each key, by its hash. Keys that share one only share their lead.
    keys: FxHashMap<u64, u64>,
    /// The versions that this boot has given out ahead of the clock.
    given: RangeSet<u64>,
}

#[derive(Clone, Copy)]
pub struct Stamp {
    pub version: u64,
    pub is_ahead: bool,
}

impl VersionClock {
    /// Starts from what [`saved`](Self::saved) gave, and above the `ceiling`. Format 3 and older ones saved only the top.
    pub(crate) fn start(
        (top, near_top, floored_top, last, off_wall_tops): SavedClock,
        ceiling: u64,
        kernel: Option<u64>,
    ) -> Self {
        let near_top = refined(near_top.unwrap_or(top)).max(refined(ceiling));
        let mut clock = Self {
            top,
            near_top,
            reading: 1,
            common_lead: Default::default(),
            floored_lead: 0,
            floored_top: 0,
            off_wall_tops,
            last: last.unwrap_or_default(),
            kernel,
            is_same_clock: kernel.is_some() && last.is_some_and(|last| last.clock == kernel),
            leads: BTreeMap::new(),
        };
        clock.outrank(near_top);
        let floored_top = refined(floored_top.unwrap_or(top));
        Self { floored_top, floored_lead: floored_top.min(near_top), ..clock }
    }

    pub(crate) fn saved(&self) -> SavedClock {
        (
            self.top,
            Some(self.near_top),
            Some(self.floored_top),
            Some(self.last).filter(|last| last.is_far_ahead()),
            self.off_wall_tops,
        )
    }

    /// Whether an own version is known to have been the wall clock's.
    pub fn was_on_wall(&self, version: u64, has_floors: bool) -> bool {
        version > self.off_wall_tops[usize::from(has_floors)]
    }

    /// Has the next boot start the types with floors above `version`.
    pub(super) fn note_floored(&mut self, version: u64) {
        self.floored_top = self.floored_top.max(version);
    }

    /// The lowest version that a record may get.
    pub fn lowest(&self) -> u64 {
        self.lowest_of(true)
    }

    pub(super) fn lowest_of(&self, has_floors: bool) -> u64 {
        let lead = if has_floors { self.floored_lead } else { self.common_lead.0 };
        self.reading.max(lead.saturating_add(1))
    }

    /// Whether the next boot's clock may start below a version that this one has given out or heard.
    pub(super) fn is_far(&self, version: u64) -> bool {
        version > self.near_top
    }

    fn note(&mut self, version: u64) {
        self.top = self.top.max(version);
        if version <= (self.reading + HEADROOM).max(self.near_top + LEAD_HEADROOM) {
            self.near_top = self.near_top.max(version);
        }
    }

    pub fn top(&self) -> u64 {
        self.top
    }

    /// Makes every later write outrank `version`, which a restart may have put ahead of every clock.
    pub fn outrank(&mut self, version: u64) {
        self.floored_lead = self.floored_lead.max(version);
        self.note_floored(version);
        if version >= self.lowest_of(false) {
            self.reading = self.reading.max(version.saturating_sub(HEADROOM));
            self.common_lead = (version, HEADROOM_TIME);
        }
        self.note(version);
    }

    /// Gives the types with floors this boot's lead too, up to `version`. Their values may have left unsaved while they had none.
    pub fn extend_lead(&mut self, version: u64) {
        self.floored_lead = self.floored_lead.max(version.min(self.common_lead.0));
        self.note_floored(self.floored_lead);
    }

    /// Moves the clock past `version`.
    fn raise(&mut self, version: u64) {
        self.reading = self.reading.max(version.saturating_add(1));
        self.note(version);
    }

    /// Notes a record.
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
        (kind, has_floors): (TypeId, bool),
        key: &str,
        after: u64,
        wall: u64,
    ) -> Stamp {
        // A teammate's version may have brought an epoch that this node has not been told of.
        let epochs_ahead = epoch_of(self.reading).saturating_sub(epoch_of(wall));
        self.reading = self.reading.max(wall + epochs_ahead * VERSIONS_PER_EPOCH);
        let lowest_of_all = self.lowest_of(has_floors);
        let Leads { keys, given } = self.leads.entry(kind).or_default();
        let lead = keys.get(&key_hash(key)).copied().unwrap_or(0);
        let lowest = lowest_of_all.max(after.max(lead) + 1);
        let version = given.get(&lowest).map_or(lowest, |taken| taken.end);
        let stamp = Stamp { version, is_ahead: version > self.reading };
        if stamp.is_ahead {
            given.insert(version..version + 1);
        }
        if Version::from(version).time() > Version::from(wall).time() + versions_in(TOLERANCE) {
            let top = &mut self.off_wall_tops[usize::from(has_floors)];
            *top = version.max(*top);
        }
        if lowest == lowest_of_all {
            self.common_lead.0 = self.common_lead.0.max(version);
            self.floored_lead = if has_floors { version } else { self.floored_lead };
        }
        self.note_floored(version);
        self.hear(kind, key, stamp);
        stamp
    }

    /// Stamps the copy of a held value, under a `version` that stands for the time of its writing.
    pub(super) fn stamp_copy(&mut self, kind: TypeId, key: &str, version: u64, wall: u64) -> Stamp {
        self.reading = self.reading.max(wall);
        let given = &mut self.leads.entry(kind).or_default().given;
        let version = given.get(&version).map_or(version, |taken| taken.end);
        given.insert(version..version + 1);
        // It says nothing of the clock, and its original may have had a lead.
        let stamp = Stamp { version, is_ahead: true };
        self.note_floored(version);
        self.hear(kind, key, stamp);
        stamp
    }

    /// If it was far ahead at the last call, moves it on by half of the time since. That never takes it past a clock that it follows.
    pub(super) fn run_on(&mut self, now: Time, wall: u64) {
        let present = ClockSample { reading: 0, clock: self.kernel, micros: now.0, wall };
        if self.last.is_far_ahead() {
            self.raise(
                self.last.reading.saturating_add(self.last.until(present, self.is_same_clock) / 2) - 1,
            );
        }
        (self.last, self.is_same_clock) = (ClockSample { reading: self.reading, ..present }, true);
    }

    /// Forgets the leads that it has passed, `elapsed` after the last call.
    pub(super) fn sweep(&mut self, elapsed: Duration) {
        match self.common_lead.1.checked_sub(elapsed) {
            Some(left) => self.common_lead.1 = left,
            None => self.raise(self.common_lead.0),
        }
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
        let mut clock = VersionClock::start(SavedClock::default(), 0, None);
        let mut stamp = |key, after, wall| {
            clock.sweep(Duration::ZERO);
            clock.stamp((TypeId(0), false), key, after, wall).version
        };
        let versions =
            [("a", 101, 10), ("b", 101, 11), ("c", 0, 12), ("a", 0, 13), ("c", 0, 102), ("b", 0, 200)];
        assert_eq!(versions.map(|(key, after, wall)| stamp(key, after, wall)), [102, 103, 12, 104, 105, 200]);
    }

    #[test]
    fn a_boot_s_lead_becomes_its_clock_once_that_much_time_has_passed() {
        let ceiling = rille_types::version_at(0, 60_000);
        let mut clock = VersionClock::start(SavedClock::default(), ceiling, None);
        for second in 1..=6 {
            let Stamp { version, is_ahead } = clock.stamp((TypeId(0), false), &second.to_string(), 0, 0);
            assert_eq!((version, is_ahead), (ceiling + second, second < 6));
            clock.sweep(Duration::from_secs(1));
        }
    }

    #[test]
    fn it_passes_the_leads_that_it_has_no_room_for() {
        let mut clock = VersionClock::start(SavedClock::default(), 0, None);
        for number in 0..=MOST_LEADS {
            clock.hear(TypeId(0), &number.to_string(), Stamp { version: 1000, is_ahead: true });
        }
        clock.sweep(Duration::ZERO);
        assert!(clock.leads.is_empty() && clock.stamp((TypeId(0), false), "7", 0, 10).version > 1000);
    }
}
