//! Spares the team an epoch if a disk that may be a backup knows a bound on all that it can have forgotten (P4).
//!
//! An epoch makes the writes of those who have heard of it beat later ones. But `chown -R` after a crash leaves the same files as a backup of the
//! last boot that is copied over them. So the disk notes *limits* a little ahead of its clocks, under a [`Lease`]. If that still holds, its node
//! has gone no further, and need only start above them. The limits rise with the kernel's clock for a *term*, so a lease lasts that long,
//! and yet a process that restarts on that clock finds them only a little ahead.
//!
//! Invariants:
//! - A commit that has an own version above the limits ends their lease. So does one before a teammate's such value is shown.
//! - While the past is bounded, every new version is above the limits that bound it. It ceases to be only where an epoch follows,
//!   or once the node has all that any teammate has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_log::{Lease, Log, RunNo};
use rille_types::{Time, VERSIONS_PER_MS, Version, epoch_of};
use serde::{Deserialize, Serialize};

use super::clock::versions_in;
use crate::{Stage, Store, table};

/// How far the limits are ahead of the clocks.
const HEADROOM: Duration = Duration::from_millis(250);
/// How long they rise. A boot on another kernel clock must take them for having risen all the way, so this is less than a host takes to boot.
const TERM: Duration = Duration::from_secs(8);
/// A wall clock that is further below a bound has gone back.
const LONGEST_LEAD: Duration = TERM.saturating_add(Duration::from_secs(1));

/// A version for the bulk `latest` types, and one for the time-sensitive ones, which may follow a teammate's faster clock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct VersionLimits {
    pub bulk: u64,
    pub urgent: u64,
}

/// The limits of one lease.
#[derive(Clone, Copy)]
struct RisingLimits {
    /// What they rise to, and when they get there.
    top: VersionLimits,
    term_ends: Time,
}

impl RisingLimits {
    fn at(self, now: Time) -> VersionLimits {
        let (VersionLimits { bulk, urgent }, to_go) = (self.top, versions_in(self.term_ends - now));
        VersionLimits { bulk: bulk.saturating_sub(to_go), urgent: urgent.saturating_sub(to_go) }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PastBound {
    /// The limit of bulk versions. The clock has been put above the other.
    top: u64,
    /// Whether the log had never met a teammate, and so may stand in for one that has.
    is_new: bool,
}

pub struct PastBounds {
    /// This boot's kernel clock.
    clock: Option<u64>,
    /// What it has noted last.
    noted: Option<(Lease, RisingLimits)>,
    /// The next commit ends that lease, whatever versions it has.
    is_lease_ending: bool,
    /// The highest versions given out that may be in no commit yet.
    pub(super) given: VersionLimits,
    past: Option<PastBound>,
    /// The runs whose next value waits for the lease to end.
    waiting: BTreeSet<RunNo>,
    /// What may be shown now, and after the running commit. `None` for all, if the log has no stamp and so can have no bound.
    showable: Option<Showable>,
    showable_next: Option<Showable>,
}

/// The bulk values up to a limit, and those that each run had when a lease ended.
#[derive(Clone)]
struct Showable {
    limits: RisingLimits,
    ends: BTreeMap<RunNo, u64>,
}

impl PastBounds {
    pub(crate) fn load(log: &Log, clock: Option<u64>) -> Self {
        let (noted, given, waiting, showable, showable_next) = Default::default();
        let past = table::load(log, &table::BOUND);
        Self { clock, noted, is_lease_ending: false, given, past, waiting, showable, showable_next }
    }

    pub(crate) fn finish_commit(&mut self) {
        self.showable.clone_from(&self.showable_next);
    }
}

impl Store {
    /// Notes new limits in the commit that is about to begin, if it is the boot's first or goes beyond the last.
    pub(crate) fn renew_limits(&mut self) {
        let (&PastBounds { noted, given, .. }, now) = (&self.bounds, self.versions.at(self.wall_ms));
        let has_lost_stamp = !self.log.has_stamp() && self.bounds.showable_next.is_some();
        let is_ending =
            std::mem::take(&mut self.bounds.is_lease_ending) && self.log.has_stamp() || has_lost_stamp;
        let is_passed = |limits: RisingLimits| {
            given.bulk > limits.at(self.now).bulk
                || given.urgent > limits.at(self.now).urgent
                || self.log.has_stamp() && self.may_show_above(limits, now)
        };
        if is_ending || noted.is_none_or(|(_, limits)| is_passed(limits)) {
            let rise = versions_in(HEADROOM + TERM);
            let top = VersionLimits {
                bulk: now.max(self.above_past()) + rise,
                urgent: now.max(self.clock.lowest_of(false)) + rise,
            };
            let limits = RisingLimits { top, term_ends: self.now + TERM };
            let lease = self.log.next_lease(noted.map(|(lease, _)| lease));
            let term = self.bounds.clock.map(|clock| (clock, limits.term_ends.0));
            table::save(&mut self.log, &table::LIMITS, &((lease, top), term));
            self.bounds.noted = Some((lease, limits));
            let waiting = std::mem::take(&mut self.bounds.waiting).into_iter();
            let ends = waiting.filter_map(|no| Some((no, self.get(no)?.durable()))).collect();
            self.bounds.showable_next = self.log.has_stamp().then_some(Showable { limits, ends });
        }
        let bulk = if self.versions.has_pending_below(u64::MAX) { given.bulk } else { 0 };
        self.bounds.given = VersionLimits { bulk, urgent: 0 };
    }

    /// Has the next commit outdate every backup from before it, with one more fsync.
    pub fn end_lease(&mut self) {
        self.bounds.is_lease_ending = true;
    }

    /// Whether the log, if it is a backup at all, has each commit that has [ended a lease](Self::end_lease). The last boot's witness must still be there.
    pub fn has_last_lease(&self) -> bool {
        self.last_limits().is_some()
    }

    /// The highest versions that the last boot can have given out or shown beyond what the log has, if its lease still holds.
    fn last_limits(&self) -> Option<VersionLimits> {
        let ((lease, top), term): (_, Option<(u64, u64)>) = table::load_extended(&self.log, &table::LIMITS)?;
        let term = term.filter(|(clock, _)| Some(*clock) == self.bounds.clock);
        let term_ends = term.map_or(Time::ZERO, |(_, micros)| Time(micros));
        let mut limits = RisingLimits { top, term_ends }.at(self.now);
        limits.urgent = limits.urgent.max(self.ceiling.sloped_below(top.urgent, self.now));
        (self.is_of_last_boot() && self.log.has_lease(lease)).then_some(limits)
    }

    /// Whether the next commit may let teammates' values be shown that neither the `limits` nor a backup under their lease covers.
    /// With clocks that agree, that spares a value the wait for a further commit.
    fn may_show_above(&self, limits: RisingLimits, now: u64) -> bool {
        let kinds = self.schema.ids().filter(|kind| self.schema.is_bulk_latest(*kind));
        let mut runs = kinds.flat_map(|kind| self.runs_of(kind));
        !self.bounds.waiting.is_empty()
            || self.ceiling.is_rising_above(limits.top.urgent)
            || now + versions_in(HEADROOM / 2) > limits.at(self.now).bulk
                && runs.any(|(_, run)| run.applied < run.top())
    }

    /// Whether the value that ends at `end` must stay out of the table until a commit has ended the lease.
    pub(super) fn waits_for_lease(&mut self, no: RunNo, end: u64, version: Version) -> bool {
        let is_beyond =
            |it: &Showable| version.refined() > it.limits.at(self.now).bulk && it.ends.get(&no) < Some(&end);
        let must_wait = self.bounds.showable.as_ref().is_some_and(is_beyond)
            && self.schema.is_bulk(self[no].name.kind)
            && self[no].name.origin != self.me;
        if must_wait {
            self.bounds.waiting.insert(no);
            self.values.put_off.insert(no);
        }
        must_wait
    }

    /// Notes a bulk version that the next commit saves, and that is sent or shown after that.
    pub(crate) fn note_given(&mut self, version: Version) {
        self.bounds.given.bulk = self.bounds.given.bulk.max(version.refined());
    }

    /// Looks for a bound, when a boot begins behind. The last boot's hold and witness must still be there.
    pub(crate) fn bound_past(&mut self) {
        let (owes_epoch, is_new) = match (self.hold_stage(), self.bounds.past) {
            (None, _) => (false, false),
            (Some(Stage::NewLog), _) => (false, true),
            (Some(Stage::Behind), Some(past)) => (false, past.is_new),
            _ => (true, false),
        };
        match self.last_limits().filter(|_| !owes_epoch) {
            Some(limits) => {
                let past = PastBound { top: limits.bulk, is_new };
                table::save(&mut self.log, &table::BOUND, &past);
                self.bounds.past = Some(past);
                self.clock.outrank(limits.urgent);
            }
            None => self.unbound_past(),
        }
    }

    /// The caller must see to it that an epoch follows, unless the node has been level with every teammate.
    pub fn unbound_past(&mut self) {
        if self.bounds.past.take().is_some() {
            self.log.delete(&table::BOUND);
        }
    }

    /// Whether the disk's last fault needs no epoch.
    pub fn is_past_bounded(&self) -> bool {
        self.bounds.past.is_some()
    }

    /// Gives the bound up for an epoch if the clock has gone back, since every key would get that lead. During the hold, the same
    /// goes if another log of this node may have run, as a team in a later epoch suggests, or one that has met a new log's node.
    pub(crate) fn review_bound(&mut self, wall_ms: u64) {
        let (Some(past), standing) = (self.bounds.past, self.versions.standing()) else { return };
        let may_have_twin =
            if past.is_new { standing.met.contains(self.me) } else { epoch_of(past.top) < standing.epoch };
        match self.hold_stage() {
            Some(Stage::Behind) if self.is_below_bound(wall_ms) || may_have_twin => self.unbound_past(),
            None | Some(Stage::Ending) => self.leave_bound_if_below(wall_ms),
            _ => {}
        }
    }

    /// The same before a write. A boot that has met nobody leaves the epoch until then, as its clock may yet be set.
    pub(super) fn review_bound_for_write(&mut self, wall_ms: u64) {
        self.review_bound(wall_ms);
        self.leave_bound_if_below(wall_ms);
    }

    fn leave_bound_if_below(&mut self, wall_ms: u64) {
        if self.is_below_bound(wall_ms) && self.roles().readers().contains(self.me) {
            self.unbound_past();
            self.versions.start_epoch(self.me);
        }
    }

    fn is_below_bound(&self, wall_ms: u64) -> bool {
        self.bounds.past.is_some_and(|past| past.top > self.versions.at(wall_ms) + versions_in(LONGEST_LEAD))
    }

    /// The lowest version that a bulk write may get.
    pub(super) fn above_past(&self) -> u64 {
        self.bounds.past.map_or(0, |past| past.top + 1)
    }

    /// How long it is until the wall clock passes the bound, unless it has gone back.
    pub fn lead_of_bound(&self, wall_ms: u64) -> Duration {
        let lead = self.above_past().saturating_sub(self.versions.at(wall_ms)).div_ceil(VERSIONS_PER_MS);
        Some(Duration::from_millis(lead)).filter(|lead| *lead <= LONGEST_LEAD).unwrap_or_default()
    }
}
