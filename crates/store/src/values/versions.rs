//! Gives `latest` writes their versions (P4).
//!
//! A version is an *epoch*, a time and a counter. The team stays in epoch 0 until a disk fails. The node that has lost its past
//! then starts a new one, in which its writes beat all that it has forgotten: see [`hold`](super::hold).
//!
//! Invariants:
//! - A bulk record's version never changes. A write that needs a higher one is written again.
//! - A write's version is above every version of its key that is in the table or on its way there, and every deletion of its prefixes.
//!   A prefix's deletion is above all under it. [So is its time](super::conflicts).
//! - Only a hold's end raises the team's epoch, or later the end of its [bound](super::bound). No version and no floor does, so a client cannot use the epochs up.

use std::collections::BTreeMap;

use rille_log::Log;
use rille_types::{
    FIRST_VERSION, NodeId, NodeSet, Policy, Time, TypeId, VERSIONS_PER_MS, Version, version_at,
};
use rille_wire::key::{first_key, prefix_of};
use rille_wire::{Floor, LAST_EPOCH, MAX_VERSION, Standing};
use rustc_hash::FxHashMap;

use super::clock::Stamp;
use super::coarse::refined;
use super::ended::EndedHolds;
use super::tombstone::{deleted_key, plain_key, tombstone_key};
use crate::{Store, table};

/// A wall clock that has gained this many versions on the kernel's has been set.
const CLOCK_STEP: u64 = 1000 * VERSIONS_PER_MS;

pub struct Versions {
    standing: Standing,
    /// That of the last commit that was begun.
    saved: Standing,
    pub ended: EndedHolds,
    /// When the last commit read the wall clock.
    pub(crate) wall_read_at: Time,
    /// For each origin, the highest version heard from it, [refined].
    tops: Vec<u64>,
    /// The teammates whose tops have risen since the last commit began.
    risen: NodeSet,
    /// For each type and key, the highest version that this node has written and not yet entered in the table. A
    /// deletion is also listed under its tombstone's key.
    pending: Vec<FxHashMap<String, u64>>,
    /// The same for the deletions of prefixes, once more.
    pending_prefixes: BTreeMap<(TypeId, String), u64>,
    /// The highest own version that a client has shown, and that this disk had not given out.
    shown: u64,
    /// The last version of a time-sensitive `none` type. A boot starts above those of its survivors.
    last_local: u64,
}

impl Versions {
    pub fn load(log: &Log, me: NodeId, team_size: usize, types: usize) -> Self {
        let (standing, own_top) = table::load(log, &[table::STANDING]).unwrap_or_default();
        // The table's values do not show a top once its key has been deleted.
        let top = |node| table::load(log, &[table::STANDING, node]).unwrap_or(0);
        let mut tops: Vec<_> = (0..team_size as u8).map(top).collect();
        tops[me.index()] = own_top;
        Self {
            standing,
            saved: standing,
            ended: EndedHolds::load(log),
            wall_read_at: Time::ZERO,
            tops: tops.into_iter().map(refined).collect(),
            risen: NodeSet::EMPTY,
            pending: vec![FxHashMap::default(); types],
            pending_prefixes: BTreeMap::new(),
            shown: 0,
            last_local: 0,
        }
    }

    pub fn save(&mut self, log: &mut Log, me: NodeId) {
        table::save(log, &[table::STANDING], &(self.standing, self.top(me)));
        self.ended.save(log);
        self.saved = self.standing;
        for node in (std::mem::take(&mut self.risen) - NodeSet::of(me)).iter() {
            table::save(log, &[table::STANDING, node.0], &self.top(node));
        }
    }

    /// Whether a sleep would forget an epoch, or the end of a hold.
    pub(crate) fn is_unsaved(&self) -> bool {
        self.saved.epoch != self.standing.epoch || self.ended.is_unsaved()
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    pub fn learn(&mut self, standing: Standing) {
        self.standing = self.standing.join(standing);
    }

    /// The version that stands for a Unix time in the present epoch.
    pub fn at(&self, wall_ms: u64) -> u64 {
        version_at(self.standing.epoch.min(LAST_EPOCH), wall_ms)
    }

    pub fn top(&self, origin: NodeId) -> u64 {
        self.tops[origin.index()]
    }

    pub fn tops(&self) -> &[u64] {
        &self.tops
    }

    /// Makes every later write of a time-sensitive `none` type outrank `version`.
    pub fn raise_local(&mut self, version: u64) {
        self.last_local = self.last_local.max(version);
    }

    /// Returns whether the version is above the origin's top.
    pub(crate) fn hear(&mut self, origin: NodeId, version: Version) -> bool {
        let (top, version) = (&mut self.tops[origin.index()], version.refined());
        let has_risen = std::mem::replace(top, version.max(*top)) < version;
        if has_risen {
            self.risen.insert(origin);
        }
        has_risen
    }

    /// Starts an epoch above all that have been heard of.
    pub(super) fn start_epoch(&mut self, me: NodeId) {
        self.learn(Standing { epoch: self.standing.epoch + 1, ..self.standing });
        self.hear(me, self.at(0).into());
    }

    /// Whether a write or a deletion of the key or a prefix of it is on its way to the table.
    pub fn is_pending(&self, kind: TypeId, key: &str) -> bool {
        self.pending(kind, key).is_some()
    }

    /// The highest version of those.
    pub(super) fn pending(&self, kind: TypeId, key: &str) -> Option<u64> {
        let prefixes = self
            .pending_prefixes
            .iter()
            .filter(|((of, prefix), _)| *of == kind && first_key(key).starts_with(prefix));
        prefixes
            .map(|(_, version)| version)
            .chain(self.pending[kind.index()].get(plain_key(key)))
            .copied()
            .reduce(join)
    }

    pub(super) fn is_deletion_pending(&self, kind: TypeId, key: &str) -> bool {
        self.pending[kind.index()].contains_key(&tombstone_key(key))
    }

    pub(super) fn is_prefix_pending(&self, kind: TypeId) -> bool {
        self.pending_prefixes.keys().any(|(of, _)| *of == kind)
    }

    pub(super) fn has_pending_below(&self, version: u64) -> bool {
        self.pending.iter().flat_map(FxHashMap::values).any(|pending| *pending < version)
    }

    /// Notes that a write of this boot is in the table.
    pub(super) fn entered(&mut self, kind: TypeId, key: &str, version: u64) {
        if let Some(name) = prefix_of(key).map(|prefix| (kind, prefix.to_owned()))
            && self.pending_prefixes.get(&name).is_some_and(|pending| *pending <= version)
        {
            self.pending_prefixes.remove(&name);
        }
        let pending = &mut self.pending[kind.index()];
        for key in deleted_key(key).into_iter().chain([key]) {
            if pending.get(key).is_some_and(|pending| *pending <= version) {
                pending.remove(key);
            }
        }
    }

    /// Forgets the writes of a type that damage has kept out of the table.
    pub(super) fn forget_pending(&mut self, kind: TypeId) {
        self.pending[kind.index()].clear();
        self.pending_prefixes.retain(|(of, _), _| *of != kind);
    }
}

pub fn epoch_of(version: impl Into<Version>) -> u64 {
    version.into().epoch()
}

/// The same time of the epoch that begins at `start`.
pub fn moved_to_epoch(version: Version, start: u64) -> u64 {
    start + version.time()
}

/// The lowest version that has both the epoch and the time of either.
pub(super) fn join(one: u64, other: u64) -> u64 {
    let (low, high) = (one.min(other), one.max(other));
    high + Version::from(low).time().saturating_sub(Version::from(high).time())
}

/// The version that a write must beat, if its client has seen `after`. None gets the first: a floor just below that would be
/// coarse, and on the air it would look like the mark of a survivor.
fn floor_of(after: u64) -> u64 {
    refined(after).clamp(FIRST_VERSION, MAX_VERSION)
}

impl Store {
    /// The version of a new write that is not time-sensitive, whose client has seen `after`. The caller must reserve its place next.
    pub fn stamp(&mut self, kind: TypeId, key: &str, after: u64, wall_ms: u64) -> u64 {
        let key = plain_key(key);
        let under = prefix_of(key).and_then(|prefix| self.highest_under(kind, prefix));
        let pending = self.versions.pending(kind, key);
        let known =
            self.all_of_key(kind, key).map(|value| value.version.refined()).chain(pending).chain(under);
        let seen = known.fold(floor_of(after), join);
        self.review_bound_for_write(wall_ms);
        let version = [seen + 1, self.above_past()].into_iter().fold(self.versions.at(wall_ms), join);
        // The version just below the deletion of a prefix is left to the values that are rescued from it.
        let version = match prefix_of(key) {
            Some(_) => version.max(seen + 2).next_multiple_of(VERSIONS_PER_MS),
            None => version,
        };
        self.begin_write(kind, key, version);
        version
    }

    /// The lowest version that is as high and as late as each of the keys with a prefix, entered or on its way.
    fn highest_under(&self, kind: TypeId, prefix: &str) -> Option<u64> {
        let pending = self.versions.pending[kind.index()].iter().filter(|(key, _)| key.starts_with(prefix));
        let known =
            self.entries_under(kind, prefix).map(|(.., entry)| entry).chain(self.early.under(kind, prefix));
        known.map(|value| value.version.refined()).chain(pending.map(|(_, version)| *version)).reduce(join)
    }

    /// What a time-sensitive write must beat, so that it is later than all that its node has `seen` of earlier epochs.
    pub fn after_times_of(&self, seen: impl Iterator<Item = Version>) -> u64 {
        seen.map(|version| moved_to_epoch(version, self.versions.at(0))).max().unwrap_or(0)
    }

    /// The version of a new write of a shared time-sensitive type.
    pub fn stamp_urgent(&mut self, kind: TypeId, key: &str, after: u64, wall_ms: u64) -> Stamp {
        let key = if self.schema[kind].policy == Policy::Latest { key } else { "" };
        self.stamp_on_clock(kind, key, after, self.versions.at(wall_ms))
    }

    pub(super) fn has_floors(&self, kind: TypeId) -> bool {
        self.schema.is_urgent_latest(kind) && self.schema.is_lasting(kind)
    }

    fn stamp_on_clock(&mut self, kind: TypeId, key: &str, after: u64, wall: u64) -> Stamp {
        // Only a value without a floor can have been shown above what the disk has.
        let is_saved = self.has_floors(kind) || !self.schema.is_urgent_latest(kind);
        let stamp = self.clock.stamp((kind, is_saved), key, floor_of(after), wall);
        self.note_stamp(kind, key, stamp)
    }

    fn note_stamp(&mut self, kind: TypeId, key: &str, stamp: Stamp) -> Stamp {
        if self.schema.is_urgent_latest(kind) {
            self.bounds.given.urgent = self.bounds.given.urgent.max(stamp.version);
        }
        if self.clock.is_far(stamp.version) {
            self.admit_lead(kind, key, stamp.version);
        }
        stamp
    }

    /// The version under which a time-sensitive value that was `held` under another is written again, or `None` if that one stands.
    /// It keeps its time, unless it must pass the `top` that a teammate has of the lost past.
    pub fn restamp_urgent(
        &mut self,
        kind: TypeId,
        key: &str,
        held: u64,
        born: Option<Time>,
        top: u64,
    ) -> Option<Stamp> {
        let mut version = held.max(moved_to_epoch(held.into(), self.versions.at(0)));
        // Without an epoch, only its time puts it above the rest of that past, and the clock may have been set since.
        if let Some(born) = born.filter(|_| !self.has_started_epoch()) {
            let age_ms = (self.versions.wall_read_at - born).as_millis() as u64;
            let written = self.versions.at(self.wall_ms.saturating_sub(age_ms));
            version = if written > version + CLOCK_STEP { written } else { version };
        }
        if version <= top || epoch_of(self.clock.lowest_of(false)) > self.versions.standing.epoch {
            return Some(self.stamp_on_clock(kind, key, 0, version.min(self.versions.at(self.wall_ms))));
        }
        (version > held).then(|| {
            let stamp = self.clock.stamp_copy(kind, key, version, self.versions.at(self.wall_ms));
            self.note_stamp(kind, key, stamp)
        })
    }

    /// The same for a value that may have replies, and so only passes the clock.
    pub fn restamp_sent(&mut self, kind: TypeId, key: &str) -> Stamp {
        self.stamp_on_clock(kind, key, 0, 0)
    }

    /// The version of a new write of a time-sensitive `none` type. It follows the shared types' clock without moving it.
    pub fn next_local_version(&mut self, after: u64, wall_ms: u64) -> u64 {
        let last = self.versions.last_local.max(self.clock.top()).max(floor_of(after));
        self.versions.last_local = self.versions.at(wall_ms).max(last + 1);
        self.versions.last_local
    }

    /// Notes that the disk is old, if a client has seen a version of this node's that it has not given out.
    pub fn heed_floor(&mut self, &Floor { kind, origin, version, .. }: &Floor) {
        let given =
            if self.schema.is_bulk_latest(kind) { self.versions.top(self.me) } else { self.clock.top() };
        let (version, is_shared) = (refined(version), self.schema[kind].policy != Policy::None);
        if is_shared && origin == self.me && version > given.max(self.versions.shown) {
            self.versions.shown = version;
            self.note_lost_past();
        }
    }

    /// Notes a write that has its version. The caller must reserve its place next.
    pub fn begin_write(&mut self, kind: TypeId, key: &str, version: u64) {
        for key in deleted_key(key).into_iter().chain([key]) {
            let pending = self.versions.pending[kind.index()].entry(key.to_owned()).or_default();
            *pending = version.max(*pending);
        }
        if let Some(prefix) = prefix_of(key) {
            let pending = self.versions.pending_prefixes.entry((kind, prefix.to_owned())).or_default();
            *pending = version.max(*pending);
        }
        if self.schema.is_bulk(kind) {
            self.versions.hear(self.me, version.into());
            self.note_given(version.into());
            let no = self.own_run(kind);
            self.hold_from(no, self[no].end);
            self.note_fresh_write(no, self[no].end);
        }
    }
}
