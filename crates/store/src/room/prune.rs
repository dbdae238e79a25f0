//! Frees the room of records that nobody is owed.

use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{Policy, Time, TypeId};

use crate::deltas::join::Place;
use crate::record::Content;
use crate::runs::reader::{Reader, Step};
use crate::table::Current;
use crate::{Run, Store};

/// The most that one call reads, so that pruning does not hold up the protocol.
pub(super) const STEP_BYTES: u64 = 4 << 20;
/// The most of that for the search for fragments, which mostly frees nothing.
const FRAGMENT_STEP_BYTES: u64 = 256 << 10;
/// Up to this much of each node's claim messages stays, since a gap costs a snapshot from its node.
const FIRST_CLAIMS_STEP_BYTES: u64 = 32 << 10;
/// Once there is a gap anyway, this much does.
const CLAIMS_STEP_BYTES: u64 = 1 << 10;
/// And this much of offered files, all of which the next asker is sent.
const OFFERED_STEP_BYTES: u64 = 64 << 10;
/// Finding that a value is current takes about as long as reading this much.
const LOOK_UP_BYTES: u64 = 512;

/// How far this boot has searched a run whose current values stay.
#[derive(Default)]
pub struct Sweep {
    end: u64,
    /// The values before that which have been superseded since.
    superseded: RangeSet<u64>,
}

/// Which records are pruned.
#[derive(Clone, Copy, PartialEq)]
pub enum Pruning {
    /// Those of every type, because room is short.
    All,
    /// Only those that have reached the age of their `keep`, or are of no use as history. A file lies outside the log, whose chunks would take the room that the next one
    /// needs. And a node that has lost its disk would have to read all claim messages before it could vote.
    Spent,
}

impl Store {
    /// Whether [`Pruning::Spent`] has work to do.
    pub fn holds_spent(&self) -> bool {
        let kinds = self.schema.ids().filter(|kind| self.is_transient(*kind));
        kinds.flat_map(|kind| self.runs_of(kind)).any(|(no, _)| self.is_spent(no))
    }

    /// Whether it may have, for the age of some history.
    pub fn holds_aged(&self) -> bool {
        self.runs().any(|(no, _)| self.is_aged(no))
    }

    /// Whether a type has chunks or claim messages.
    pub fn is_transient(&self, kind: TypeId) -> bool {
        self.schema.team.is_lane(&self.schema[kind]) || kind == self.schema.claims
    }

    fn is_aged(&self, no: RunNo) -> bool {
        self.aged_end(no) > self[no].pruned && (!self.is_carried(no) || self.kept(no) > 0)
    }

    /// Whether a run of chunks or claim messages has a whole step of bytes that are owed to nobody.
    fn is_spent(&self, no: RunNo) -> bool {
        let claims_step = if self[no].pruned == 0 { FIRST_CLAIMS_STEP_BYTES } else { CLAIMS_STEP_BYTES };
        let step = match () {
            () if self[no].name.kind == self.schema.claims => claims_step,
            () if self.is_for_askers(no) => OFFERED_STEP_BYTES,
            () => STEP_BYTES,
        };
        !self.is_carried(no) && self.unwanted_end(no, Pruning::Spent) >= self[no].pruned + step
    }

    /// How much of a run no teammate needs from this node. An observer in reach is waited for until room is short, and any for as
    /// long as `keep` says.
    pub(super) fn unwanted_end(&self, no: RunNo, what: Pruning) -> u64 {
        let is_observed = what == Pruning::Spent && self.schema[self[no].name.kind].files;
        let observed = if is_observed { self.acked_by(no, self.targets(no)) } else { u64::MAX };
        self.unowed_end(no)
            .min(observed)
            .min(self.retained_from(no))
            .min(self[no].durable())
            .min(self[no].recalled_from.unwrap_or(u64::MAX))
    }

    /// Drops the oldest records that every teammate has acknowledged and that `passed` allows, and time-sensitive
    /// ones that are expired or superseded. Returns the runs that it shortened.
    pub fn prune(&mut self, now: Time, what: Pruning, passed: impl Fn(&Self, RunNo) -> u64) -> Vec<RunNo> {
        let (mut left, mut shortened) = (STEP_BYTES, Vec::new());
        let kinds = self.schema.ids().filter(|kind| !self.schema.is_bulk_latest(*kind));
        let is_due = |(no, run): &(RunNo, &Run)| {
            let kind = run.name.kind;
            what == Pruning::All
                || self.is_aged(*no)
                || self.schema.team.is_lane(&self.schema[kind])
                || kind == self.schema.claims && self.is_spent(*no)
        };
        let unpruned = kinds.flat_map(|kind| self.runs_of(kind)).filter(|(_, run)| run.pruned < run.end);
        let mut runs: Vec<_> =
            unpruned.filter(is_due).map(|(no, run)| (self.schema.is_bulk(run.name.kind), no)).collect();
        // What only this node has any use for goes first.
        runs.sort();
        self.room.obstacles.start_count();
        let limit = |store: &Self, no| passed(store, no).min(store.unwanted_end(no, what));
        let aged = |store: &Self, no| limit(store, no).min(store.aged_end(no));
        for &(shared, no) in &runs {
            let run = &self[no];
            let is_any_age = what == Pruning::All || self.is_transient(run.name.kind);
            let due = if is_any_age { self.retained_from(no) } else { self.aged_end(no) };
            let has_freed = match shared {
                _ if !self.may_drop(no) => false,
                _ if self.has_history(no) => self.is_aged(no) && self.prune_run(no, &aged, &mut left),
                _ if self.schema.is_urgent(run.name.kind) => self.prune_urgent_run(now, no, due, &mut left),
                _ if self.is_carried(no) => {
                    self.prune_kept(no, passed(self, no).min(self.unowed_end(no)).min(due))
                }
                false => self.sweep_run(no, passed(self, no).min(run.applied).min(due), &mut left),
                true => self.prune_run(no, &limit, &mut left),
            };
            shortened.extend(has_freed.then_some(no));
        }
        if what == Pruning::All {
            shortened.extend(self.prune_history(&limit, &mut left));
        }
        for (_, no) in runs {
            if !self.schema.is_urgent(self[no].name.kind) {
                self.note_obstacles(no, passed(self, no));
            }
        }
        self.sweep_fragments(left.min(FRAGMENT_STEP_BYTES));
        shortened
    }

    /// Voids what is held of a gap in a bulk `latest` run: the pieces that came before the rest of a value was skipped.
    pub(crate) fn void_fragments(&mut self, no: RunNo, gap: Range<u64>) {
        let is_declined = !gap.is_empty() && self[no].declined.overlaps(&gap);
        if self.schema.is_bulk_latest(self[no].name.kind) && !is_declined && self.log.held(no).overlaps(&gap)
        {
            if (1..gap.end).contains(&self[no].skipped) && gap.start <= self[no].skipped {
                // A teammate that is sent the void for these pieces may have the rest of a skipped value.
                self.note_skipped(no, gap.end);
            }
            self.log.void(no, gap);
        }
    }

    /// Searches the entered values once in a boot for fragments. Damage leaves some there, and so did versions up to 0.4.0.
    fn sweep_fragments(&mut self, mut left: u64) {
        let runs = self.runs().filter(|(_, run)| self.schema.is_bulk_latest(run.name.kind));
        for (no, end) in runs.map(|(no, run)| (no, run.applied)).collect::<Vec<_>>() {
            let start = self.room.sweeps.get(&no).map_or(0, |sweep| sweep.end);
            // A run without voids has none.
            if !self.log.voids(no).is_empty() {
                let end = self.walk(no, start..end, &mut left, |_, _, _| Some(0));
                self.room.sweeps.entry(no).or_default().end = end;
            }
        }
    }

    /// The most room that pruning and compaction could free.
    pub fn most_prunable(&self) -> u64 {
        let staying = |(no, run): (RunNo, &Run)| match self.schema.is_bulk_latest(run.name.kind)
            || !self.may_drop(no)
        {
            true => self.held_bytes(no, 0..u64::MAX),
            false => self.held_bytes(no, self.acked_by_all(no).min(self.retained_from(no))..u64::MAX),
        };
        let staying = self.bulk_runs().map(staying).sum::<u64>() + self.spared_bytes();
        self.log.segment_bytes().saturating_sub(staying.saturating_sub(self.yielding_bytes()))
    }

    pub(super) fn held_bytes(&self, no: RunNo, range: Range<u64>) -> u64 {
        let parts = self.log.held(no).overlapping(&range);
        parts.map(|part| part.end.min(range.end).saturating_sub(part.start.max(range.start))).sum()
    }

    /// Drops the whole records before the run's `limit`, up to one that a delta may need. Returns whether there were any.
    pub(super) fn prune_run(
        &mut self,
        no: RunNo,
        limit: &impl Fn(&Self, RunNo) -> u64,
        left: &mut u64,
    ) -> bool {
        let (mut has_freed, mut is_in_window, most) = (false, false, limit(self, no));
        let declined = self.declined_in_window(no, limit);
        let end = self.walk(
            no,
            self[no].pruned..declined.unwrap_or(most).min(most),
            left,
            |store, content, place| {
                let may_go = content
                    .payload
                    .window_bits()
                    .is_none_or(|bits| store.is_window_passed(no, &place, bits, limit));
                (has_freed, is_in_window) = (has_freed || may_go, !may_go);
                may_go.then_some(0)
            },
        );
        if is_in_window || declined == Some(end) && end < most {
            let bytes = self.held_bytes(no, end..most);
            self.room.obstacles.set_in_window(no, bytes);
        } else if end > self[no].pruned {
            self.room.obstacles.set_in_window(no, 0);
        }
        if end > self[no].pruned {
            self.prune_until(no, end);
        }
        has_freed
    }

    /// Drops the records before `due` that have expired, and superseded values if all are due. Returns whether there were any.
    fn prune_urgent_run(&mut self, now: Time, no: RunNo, due: u64, left: &mut u64) -> bool {
        let expired = self.expired_until(now, no).min(due);
        let has_freed = self.prune_run(no, &|_, _| expired, left);
        let is_latest = self.schema[self[no].name.kind].policy == Policy::Latest;
        let voided = if is_latest && due == u64::MAX { self.void_superseded(no, *left) } else { 0 };
        *left = left.saturating_sub(voided);
        has_freed || voided > 0
    }

    /// Voids the superseded values before `limit`. Returns whether there were any.
    fn sweep_run(&mut self, no: RunNo, limit: u64, left: &mut u64) -> bool {
        let (name, mut sweep) = (self[no].name, self.room.sweeps.remove(&no).unwrap_or_default());
        let mut dead: Vec<_> =
            sweep.superseded.iter().take_while(|range| range.end <= limit).cloned().collect();
        dead.iter().for_each(|range| sweep.superseded.remove(range.clone()));
        sweep.end = self.walk(no, sweep.end..limit, left, |store, content, place| {
            let current = store.current(name.kind, &content.key, name.origin);
            if current.is_some_and(|current| (current.run, current.end) == (no, place.end)) {
                return Some(LOOK_UP_BYTES);
            }
            dead.push(place);
            Some(0)
        });
        self.room.sweeps.insert(no, sweep);
        dead.iter().for_each(|range| self.log.void(no, range.clone()));
        !dead.is_empty()
    }

    /// Notes that a value of a `none` type may be pruned.
    pub(crate) fn note_prunable(&mut self, value: Current) {
        if let Some(sweep) = self.room.sweeps.get_mut(&value.run).filter(|sweep| value.start < sweep.end) {
            sweep.superseded.insert(value.start..value.end);
        }
    }

    /// Shows `visit` each whole record in `range` and its place, while bytes are `left` to read. It returns what that
    /// has cost beside the reading, or `None` to stop before the record. Returns how far it came.
    fn walk(
        &mut self,
        no: RunNo,
        range: Range<u64>,
        left: &mut u64,
        mut visit: impl FnMut(&Self, &Content, Range<u64>) -> Option<u64>,
    ) -> u64 {
        let (mut reader, mut offset) = (Reader::default(), range.start);
        while offset < range.end && *left > 0 {
            offset = match reader.skim(self, no, offset) {
                Step::Record { content, end } if end <= range.end => {
                    let Some(cost) = visit(self, &content, offset..end) else { break };
                    if self.is_built_on_void(Place { run: no, start: offset, end }, &content) {
                        self.void_unreadable(no, offset..end);
                    }
                    *left = left.saturating_sub(end - offset + cost);
                    end
                }
                Step::Gap { end } if end <= range.end => {
                    match self.schema.is_bulk_latest(self[no].name.kind) {
                        true => self.void_fragments(no, offset..end),
                        false => self.void_remnant(no, offset..end),
                    }
                    end
                }
                _ => break,
            };
        }
        offset
    }
}
