//! The order of the *branches* into which disk faults cut an `all` stream (P3).
//!
//! A boot after a fault cannot name the records that it has lost. If it knows of the fault, it says so, and has a *rank* one above its
//! parent's. Once its node learns of those records, it raises that above theirs. Later boots of its chain inherit the rank.
//! Readers take the lower rank first, and of equal ones the run that was known first.
//!
//! Invariant: a reader waits for an earlier branch only while that is arriving. So an absent teammate holds up no later one.

use std::collections::{BTreeMap, BTreeSet};

use rille_log::RunNo;
use rille_types::{BootId, TypeId};
use rille_wire::RunName;

use crate::{Store, table};

#[derive(Default)]
pub struct Branches {
    ranks: BTreeMap<RunName, u8>,
    /// The runs with a hole that neighbours are not filling.
    halted: BTreeSet<RunNo>,
}

impl Store {
    /// Call it once the runs are loaded. `is_faulty`: whether this boot has noticed a fault.
    pub(super) fn load_branches(&mut self, is_faulty: bool) {
        let ranks = table::load_tagged(&self.log, table::RANK).filter_map(
            |(_, (type_number, origin, boot, rank))| {
                Some((RunName { kind: self.kind_of(type_number)?, origin, boot }, rank))
            },
        );
        self.runs.branches =
            Branches { ranks: ranks.collect(), halted: self.runs().map(|(no, _)| no).collect() };
        for no in self.runs.branches.halted.clone() {
            self.note_released(no, self[no].durable());
        }
        if is_faulty {
            table::delete_tagged(&mut self.log, table::FIRST_WRITER);
        }
    }

    /// Notes that this boot writes a type, in case it is the first to since a fault.
    pub(super) fn note_writer(&mut self, kind: TypeId) {
        let key = self.type_key(table::FIRST_WRITER, kind);
        if self.log.get(&key).is_none() {
            table::save(&mut self.log, &key, &self.boot);
        }
        self.state_successions(kind);
    }

    /// Whether this disk knows of a fault, and has written nothing of an `all` type since.
    pub(super) fn is_first_since_fault(&self, kind: TypeId) -> bool {
        self.is_of_records(kind)
            && self.incarnation() != 0
            && self.log.get(&self.type_key(table::FIRST_WRITER, kind)).is_none()
    }

    /// Whether this disk has written the byte before `end`, and knows of no fault since.
    pub fn is_since_last_fault(&self, no: RunNo, end: u64) -> bool {
        let (kind, rank) =
            (self[no].name.kind, |(no, end): (RunNo, u64)| self.rank_at(no, end.saturating_sub(1)));
        !self.is_first_since_fault(kind)
            && self
                .own_tip(kind)
                .is_some_and(|tip| self.precedes((no, end), tip) && rank((no, end)) == rank(tip))
    }

    /// The other runs of an `all` stream.
    pub fn other_branches(&self, no: RunNo) -> impl Iterator<Item = RunNo> {
        let RunName { kind, origin, .. } = self[no].name;
        self.runs.of_stream(kind, origin).filter(move |other| *other != no && self.has_records(no))
    }

    /// That of the byte at `offset`.
    pub fn rank_at(&self, no: RunNo, offset: u64) -> u8 {
        let mut chain = std::iter::once(no).chain(self.ancestors(no).map(|(no, _)| no));
        let fault = chain.find(|no| self[*no].ancestry.follows_fault());
        let before = |no: RunNo| {
            self[no].parent.map_or(0, |(parent, len)| self.rank_at(parent, len.saturating_sub(1)))
        };
        self.given_rank_at(no, offset).max(fault.map_or(0, |no| before(no).saturating_add(1)))
    }

    /// The highest that the origin has given to a boot up to that byte.
    fn given_rank_at(&self, no: RunNo, offset: u64) -> u8 {
        let [first, last] =
            [[0; 6], [u8::MAX; 6]].map(|boot| RunName { boot: BootId(boot), ..self[no].name });
        let earlier = self.runs.branches.ranks.range(first..=last).filter(|(name, _)| {
            self.first_span(**name)
                .is_some_and(|(run, span)| self.precedes((run, span.start + 1), (no, offset + 1)))
        });
        earlier.map(|(_, rank)| *rank).max().unwrap_or(0)
    }

    /// The same for readers. A branch that has the rank of one known before it is a new disk's, whose node has yet to rank it.
    /// It comes after all that were known before it.
    pub fn reading_rank(&self, no: RunNo, offset: u64) -> u8 {
        let rank = self.rank_at(no, offset);
        let is_apart = |other: &RunNo| !self.precedes((*other, self[*other].end), (no, offset));
        let known =
            self.other_branches(no).filter(|other| *other < no && self[*other].end > 0).filter(is_apart);
        let ranks = Vec::from_iter(known.map(|other| self.rank_at(other, self[other].end - 1)));
        if ranks.contains(&rank) { ranks.into_iter().fold(rank, u8::max) } else { rank }
    }

    /// The ranks that still order any record here.
    pub fn ranks(&self) -> impl Iterator<Item = (RunName, u8)> {
        let is_unpruned = |no: &RunNo| self[*no].pruned < self[*no].end;
        let ranks = self.runs.branches.ranks.iter().map(|(name, rank)| (*name, *rank));
        ranks.filter(move |(name, _)| {
            self.runs.of_stream(name.kind, name.origin).filter(is_unpruned).count() > 1
        })
    }

    pub fn raise_rank(&mut self, name: RunName, rank: u8) {
        if self.runs.branches.ranks.get(&name) < Some(&rank) {
            self.runs.branches.ranks.insert(name, rank);
            let key = [&self.type_key(table::RANK, name.kind)[..], &[name.origin.0], &name.boot.0].concat();
            table::save(
                &mut self.log,
                &key,
                &(self.type_numbers[name.kind.index()], name.origin, name.boot, rank),
            );
        }
    }

    /// Puts what this disk has written since its fault above each lost branch that it knows of.
    pub fn rank_own_boots(&mut self) {
        for kind in self.schema.ids() {
            if let Some((name, rank)) = self.due_rank(kind) {
                self.raise_rank(name, rank);
            }
            self.state_successions(kind);
        }
    }

    fn due_rank(&self, kind: TypeId) -> Option<(RunName, u8)> {
        self.runs.of_stream(kind, self.me).nth(1)?;
        let (tip, boot) =
            (self.own_tip(kind)?, table::load(&self.log, &self.type_key(table::FIRST_WRITER, kind))?);
        let (first, span) = self.first_span(RunName { kind, origin: self.me, boot })?;
        let mut chain = Vec::from_iter(std::iter::once(tip).chain(self.ancestors(tip.0)));
        chain.reverse();
        let own: BTreeMap<_, _> = chain.iter().copied().collect();
        let mut lost =
            self.runs.of_stream(kind, self.me).filter(|no| own.get(no).unwrap_or(&0) < &self[*no].end);
        lost.find_map(|other| {
            // A fault that the disk has not noticed shows only by where the lost branch leaves its chain.
            let shared: BTreeMap<_, _> = self.ancestors(other).chain([(other, self[other].end)]).collect();
            let (no, start) = chain.iter().skip_while(|(no, _)| *no != first).find_map(|&(no, end)| {
                let start =
                    shared.get(&no).copied().unwrap_or(0).max(if no == first { span.start } else { 0 });
                (start < end).then_some((no, start))
            })?;
            let (rank, span) =
                (self.rank_at(other, self[other].end - 1).checked_add(1)?, self[no].span_at(start));
            // A backup from after a branch has left its boot has nothing new before its next boot.
            let span = if span.offset_at(start) == 0 { span } else { self[no].span_at(span.end) };
            (span.start >= start && span.offset == 0 && self.rank_at(no, span.start) < rank)
                .then_some((span.name, rank))
        })
    }

    /// Says which runs have a hole that neighbours are not filling.
    pub fn set_halted(&mut self, halted: BTreeSet<RunNo>) {
        let before = std::mem::replace(&mut self.runs.branches.halted, halted);
        for no in Vec::from_iter(self.runs.branches.halted.difference(&before).copied()) {
            if self.other_branches(no).next().is_some() {
                // Readers that have waited for it look again after the commit.
                self.runs.staged.push((no, 0..0));
            }
        }
    }

    pub fn note_released(&mut self, no: RunNo, end: u64) {
        let run = self.runs.get_mut(no);
        run.released = run.released.max(end);
    }

    /// The offset from which a run's records wait for an earlier branch that is arriving.
    pub fn first_behind_branch(&self, no: RunNo) -> Option<u64> {
        let front = |other: RunNo| self[other].durable().min(self[other].end.saturating_sub(1));
        let arriving = self.other_branches(no).filter(|other| {
            self.is_arriving(*other) && front(*other) < self[*other].end.min(self.shown_end(*other))
        });
        let first_behind = |other: RunNo| {
            let order = (self.reading_rank(other, front(other)), other);
            (0..self[no].span_count()).map(|index| self[no].span(index).start).find(|start| {
                !self.precedes((no, start + 1), (other, 0)) && order < (self.reading_rank(no, *start), no)
            })
        };
        arriving.filter_map(first_behind).min().map(|start| start.max(self[no].released))
    }

    pub fn is_arriving(&self, no: RunNo) -> bool {
        let is_open = |(no, end): (RunNo, u64)| self[no].durable() < end;
        let first = std::iter::once((no, self.known_end(no)))
            .chain(self.ancestors(no))
            .filter(|it| is_open(*it))
            .last();
        first.is_some_and(|(no, _)| !self.runs.branches.halted.contains(&no))
    }
}
