//! Keeps a time-sensitive write above the values that were shown before a crash (P4).
//!
//! A teammate's time-sensitive value is shown without being saved, so a crash can take its version. The disk holds a
//! *ceiling* instead, which commits keep a little ahead of the versions that are coming in.
//!
//! A key that is far ahead of the clock has a ceiling of its own, so that a restart gives its lead to no other key.
//!
//! Invariant: no such value is shown while its version is above the durable ceiling, or above [its slope](slope). A boot's versions
//! start at the lower of the two.

mod silences;
mod slope;

use std::time::Duration;

use rille_log::Log;
use rille_types::{Time, TypeId, VERSIONS_PER_MS, Version};
use rille_wire::intervals::Class;
use rille_wire::schema::Schema;
use rustc_hash::FxHashMap;

use self::silences::SilentClock;
use self::slope::Slopes;
use super::clock::Stamp;
use super::digest::key_hash;
use crate::{Store, table};

/// How far a commit puts the ceiling ahead of the clock. A node that only listens commits this often,
/// and a boot that follows sooner on another kernel clock starts with versions that are up to this far ahead.
pub(super) const HEADROOM_TIME: Duration = Duration::from_secs(4);
pub(super) const HEADROOM: u64 = HEADROOM_TIME.as_millis() as u64 * VERSIONS_PER_MS;
/// The same above a version that is ahead, in versions. Those rise by one for each write, and not with the time. It stands for
/// 4 ms, which is less than a restart takes, so the leads of restarts do not add up.
pub(super) const LEAD_HEADROOM: u64 = 4 * VERSIONS_PER_MS;
/// A ceiling has this many steps in its headroom, so that few commits write it. The last is the time for a commit to raise it.
const STEPS: u64 = 4;

/// The least ceiling that leaves time for a commit after `version`, and the one that such a commit sets.
fn heights(version: u64, headroom: u64) -> (u64, u64) {
    let step = headroom / STEPS;
    (version.saturating_add(step), version.saturating_add(headroom) / step * step)
}

pub struct Ceiling {
    /// Whether the team has time-sensitive `latest` types.
    is_needed: bool,
    durable: u64,
    /// What it is once the running commit has ended.
    committing: u64,
    /// The highest [`heights`] of the versions that have come in.
    least: u64,
    wanted: u64,
    slopes: Slopes,
    silent: SilentClock,
    /// The ceilings of single keys, by their types and hashes.
    keys: FxHashMap<(TypeId, u64), KeyCeiling>,
    /// Those that have been raised since the last commit began, and those in the running commit, each with its height.
    raised: Vec<((TypeId, u64), u64)>,
    raising: Vec<((TypeId, u64), u64)>,
}

#[derive(Default)]
struct KeyCeiling {
    durable: u64,
    staged: u64,
}

impl Ceiling {
    pub(crate) fn load(log: &Log, schema: &Schema, clock: Option<u64>) -> Self {
        let is_needed = schema.urgent_latest().next().is_some();
        let (durable, slope) = table::load_extended(log, &[table::CEILING]).unwrap_or_default();
        let slopes = Slopes::new(slope, clock);
        let (silent, keys, raised, raising) = Default::default();
        Self {
            is_needed,
            durable,
            committing: durable,
            least: 0,
            wanted: 0,
            slopes,
            silent,
            keys,
            raised,
            raising,
        }
    }

    /// No earlier boot has shown a higher version, but of the keys that have ceilings of their own.
    pub(crate) fn at_start(&self, now: Time) -> u64 {
        self.slopes.durable.map_or(self.durable, |slope| slope.at(now).min(self.durable))
    }

    /// Notes a version that has come in. Returns whether it may be shown at once. If not, it may after the next commit.
    fn admit(&mut self, (now, born): (Time, Time), stamp @ Stamp { version, is_ahead }: Stamp) -> bool {
        self.keep_above(version, if is_ahead { LEAD_HEADROOM } else { HEADROOM });
        self.slopes.admit(now, born, stamp) && version <= self.durable
    }

    fn keep_above(&mut self, version: u64, headroom: u64) {
        let (least, wanted) = heights(version, headroom);
        (self.least, self.wanted) = (self.least.max(least), self.wanted.max(wanted));
    }

    /// Takes the end of a commit that `took` so long.
    pub fn note_commit(&mut self, now: Time, took: Duration) {
        self.silent.note_commit(now, took);
    }

    /// Whether a commit must start now, so that values need not wait for one.
    pub fn is_low(&self) -> bool {
        self.least > self.committing || self.slopes.is_low() || !self.raised.is_empty()
    }

    /// Whether the commit that has begun raises it above `limit`, or changes its slope, or raises that of a key.
    pub(super) fn is_rising_above(&self, limit: u64) -> bool {
        self.committing > self.durable.max(limit) || self.slopes.is_changing() || !self.raising.is_empty()
    }

    /// The highest that commits which have not [risen above](Self::is_rising_above) `limit` can have let be shown by now.
    pub(super) fn sloped_below(&self, limit: u64, now: Time) -> u64 {
        if self.is_needed { self.slopes.lowest(now).min(limit) } else { 0 }
    }

    /// `wall` is the wall clock as a version. Following that too spares a value the wait after a silence, if the node makes
    /// other commits.
    pub(crate) fn begin_commit(&mut self, log: &mut Log, now: Time, wall: u64) {
        self.raising = std::mem::take(&mut self.raised);
        if !self.is_needed {
            return;
        }
        let wanted = self.wanted.max(heights(wall, HEADROOM).1).max(self.committing);
        let slope = self.slopes.begin_commit(now, wall);
        if wanted > self.committing || self.slopes.is_changing() {
            self.committing = wanted;
            table::save(log, &[table::CEILING], &(wanted, slope));
        }
    }

    pub(crate) fn finish_commit(&mut self) {
        self.durable = self.committing;
        self.slopes.finish_commit();
        for (key, height) in std::mem::take(&mut self.raising) {
            self.keys.entry(key).and_modify(|ceiling| ceiling.durable = height);
        }
    }
}

impl Store {
    /// Notes a teammate's time-sensitive value, written at `born` or later. Returns whether it may be shown at once. If not, it may after the next commit.
    pub fn hear_urgent(&mut self, (now, born): (Time, Time), kind: TypeId, key: &str, stamp: Stamp) -> bool {
        self.clock.hear(kind, key, stamp);
        if self.has_floors(kind) {
            self.clock.note_floored(stamp.version);
        } else if !stamp.is_ahead {
            self.ceiling.silent.hear(now, stamp.version);
        }
        match self.clock.is_far(stamp.version) && stamp.version > self.ceiling.committing {
            true => self.admit_lead(kind, key, stamp.version),
            false => self.ceiling.admit((now, born), stamp),
        }
    }

    /// Keeps a key's own ceiling above a version that is far ahead. Returns whether that is durable.
    pub(super) fn admit_lead(&mut self, kind: TypeId, key: &str, version: u64) -> bool {
        let key = (kind, key_hash(key));
        // No pruning frees a ceiling, so a new one stays out of the room that poses and the transit rely on.
        if !self.ceiling.keys.contains_key(&key) && !self.has_room(Class::MissionCritical) {
            self.clock.outrank(version);
            return self.ceiling.admit((self.now, self.now), Stamp { version, is_ahead: true });
        }
        let entry = self.key_ceiling_entry(key);
        let ceiling = self.ceiling.keys.entry(key).or_default();
        let (least, wanted) = heights(version, LEAD_HEADROOM);
        if least > ceiling.staged {
            ceiling.staged = wanted;
            table::save(&mut self.log, &entry, &ceiling.staged);
            self.ceiling.raised.push((key, ceiling.staged));
        }
        version <= ceiling.durable
    }

    pub(crate) fn load_key_ceilings(&mut self) {
        for (entry, height) in table::load_tagged(&self.log, table::KEY_CEILING) {
            if let Some((number, hash)) = entry.split_first_chunk()
                && let (Some(kind), Ok(hash)) = (self.kind_of(u16::from_be_bytes(*number)), hash.try_into())
            {
                let hash = u64::from_be_bytes(hash);
                self.ceiling.keys.insert((kind, hash), KeyCeiling { durable: height, staged: height });
                self.clock.add_lead(kind, hash, height);
            }
        }
    }

    /// No time-sensitive value with a higher version has been shown.
    pub fn highest_shown(&self) -> u64 {
        self.ceiling.keys.values().map(|ceiling| ceiling.durable).fold(self.clock.top(), u64::max)
    }

    /// Brings the version clock up to date. Each write and commit must follow that.
    pub fn run_clock(&mut self, now: Time, wall_ms: u64) {
        self.wall_at_zero = (wall_ms as i64).saturating_mul(1000).saturating_sub(now.0 as i64);
        self.run_clock_on(now, wall_ms);
    }

    fn run_clock_on(&mut self, now: Time, wall_ms: u64) {
        self.now = now;
        self.clock.run_on(now, self.versions.at(wall_ms));
    }

    /// When the wall clock reads the time of `version`, in microseconds of the node's clock.
    pub fn time_of(&self, version: u64) -> i64 {
        (Version::from(version).wall_ms() as i64 * 1000).saturating_sub(self.wall_at_zero)
    }

    /// Forgets the leads that the clock has passed, with their ceilings, `elapsed` after the last call.
    pub fn sweep_leads(&mut self, now: Time, elapsed: Duration) {
        if self.wall_ms > 0 {
            self.run_clock_on(now, self.wall_ms);
        }
        self.clock.sweep(elapsed);
        if let Some(reading) = self.ceiling.silent.reading(now) {
            self.ceiling.keep_above(reading, HEADROOM);
        }
        let ceiling = self.ceiling.slopes.lowest(now).min(self.ceiling.committing);
        let passed =
            self.ceiling.keys.extract_if(|_, it| !self.clock.is_far(it.staged) || it.staged <= ceiling);
        let mut passed: Vec<_> = passed.map(|(key, _)| key).collect();
        passed.sort_unstable();
        passed.into_iter().for_each(|key| self.log.delete(&self.key_ceiling_entry(key)));
    }

    fn key_ceiling_entry(&self, (kind, hash): (TypeId, u64)) -> Vec<u8> {
        [&[table::KEY_CEILING][..], &self.type_prefix(kind), &hash.to_be_bytes()].concat()
    }
}
