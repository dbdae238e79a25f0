//! The boots of a run, and the translation between their offsets and the run's positions.
//!
//! Identities, checksums, receipts and tokens name a boot and an offset in it, which mean the same on every disk.
//! Positions are private to one disk, because nodes may cut a forked stream into runs differently.
//!
//! Invariants:
//! - A run's spans lie end to end, and each starts and ends between two records.
//! - Spans are only added at a run's end, so a position up to [`Run::end`] never changes its meaning. Nothing is
//!   acknowledged or given up beyond that end, across restarts too.

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::BootId;
use rille_wire::{Ancestry, RecordId, RunName};

use crate::record::{self, Decoded};
use crate::{Run, Store};

/// The bytes of a run that one boot wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub name: RunName,
    /// The position of its first byte.
    pub start: u64,
    /// Where the next span starts, or `u64::MAX`.
    pub end: u64,
    /// The offset of its first byte in the boot. More than 0 only in an [overrun](Store::tail_of).
    pub offset: u64,
}

impl Span {
    /// The position of one of the boot's offsets.
    pub fn position(&self, offset: u64) -> u64 {
        self.start.saturating_add(offset - self.offset)
    }

    /// The boot's offset at a position.
    pub fn offset_at(&self, position: u64) -> u64 {
        self.offset + (position - self.start)
    }
}

impl Run {
    pub fn span_count(&self) -> usize {
        1 + self.later_boots.len()
    }

    pub fn span(&self, index: usize) -> Span {
        let end = self.later_boots.get(index).map_or(u64::MAX, |(_, start)| *start);
        let (boot, start, offset) = match (index.checked_sub(1), self.ancestry.parent()) {
            (Some(row), _) => (self.later_boots[row].0, self.later_boots[row].1, 0),
            (None, Some((parent, len))) if parent == self.name.boot => (parent, 0, len),
            (None, _) => (self.name.boot, 0, 0),
        };
        Span { name: RunName { boot, ..self.name }, start, end, offset }
    }

    pub fn last_span(&self) -> Span {
        self.span(self.later_boots.len())
    }

    /// The span that has the byte at `position`, or will have it.
    pub fn span_at(&self, position: u64) -> Span {
        self.span(self.later_boots.partition_point(|(_, start)| *start <= position))
    }

    /// The span that has the byte before `end`.
    pub fn span_before(&self, end: u64) -> Span {
        self.span(self.later_boots.partition_point(|(_, start)| *start < end))
    }

    /// The identity of the record or gap that ends at `end`.
    pub fn id_at(&self, end: u64) -> RecordId {
        let span = self.span_before(end);
        let RunName { kind, origin, boot } = span.name;
        RecordId { kind, origin, boot, seq: span.offset_at(end) }
    }

    /// Reads the record at `position` from `bytes`, which start there.
    pub fn decode(&self, position: u64, bytes: &Bytes) -> Decoded {
        let span = self.span_at(position);
        record::decode(&span.name, span.offset_at(position), bytes)
    }

    fn span_of(&self, boot: BootId) -> Option<Span> {
        self.later_boots.iter().rposition(|(other, _)| *other == boot).map(|row| self.span(row + 1))
    }
}

impl Store {
    /// The run in which a boot starts.
    pub fn find(&self, name: &RunName) -> Option<RunNo> {
        self.first_span(*name).map(|(no, _)| no)
    }

    pub fn first_span(&self, name: RunName) -> Option<(RunNo, Span)> {
        self.runs.by_name.get(&name).map(|no| (*no, self[*no].span(0))).or_else(|| {
            let runs =
                self.runs.extended.range((name.kind, name.origin, 0)..=(name.kind, name.origin, RunNo::MAX));
            runs.rev().find_map(|&(.., no)| Some((no, self[no].span_of(name.boot)?)))
        })
    }

    /// The span in which a boot reaches `offset`, or the last that is known of that boot.
    pub fn nearest(&self, name: RunName, offset: u64) -> Option<(RunNo, Span)> {
        let (mut no, mut span) = self.first_span(name)?;
        while span.position(offset) > span.end
            && let Some(&overrun) = self[no].children.iter().find(|child| self[**child].name == name)
        {
            (no, span) = (overrun, self[overrun].span(0));
        }
        Some((no, span))
    }

    /// The run and position of a place, if it is known to exist.
    pub fn locate(&self, place: RecordId) -> Option<(RunNo, u64)> {
        let (no, span) = self.nearest(place.into(), place.seq)?;
        let position = span.position(place.seq);
        (position <= span.end.min(self[no].end)).then_some((no, position))
    }

    /// Notes that a known boot has written at least `len` bytes. Returns the span in which they end.
    pub fn reach(&mut self, name: RunName, len: u64) -> Option<(RunNo, Span)> {
        let (mut no, mut span) = self.nearest(name, len)?;
        if span.position(len) > span.end {
            no = self.tail_of(name)?;
            span = self[no].span(0);
        }
        self.learn_end(no, span.position(len));
        Some((no, span))
    }

    /// The run that takes further bytes of a known boot. If another boot has followed it there, as one does that starts
    /// from a backup, this is an *overrun*: a run that starts in the middle of a boot, and names that boot as its parent.
    pub(super) fn tail_of(&mut self, name: RunName) -> Option<RunNo> {
        let (no, span) = self.nearest(name, u64::MAX)?;
        Some(match span.end {
            u64::MAX => no,
            end => self.add_run(name, Ancestry::After { boot: name.boot, len: span.offset_at(end) }),
        })
    }

    /// What precedes each boot, from a known one back to the first of its chain.
    pub fn ancestries(&self, name: RunName) -> impl Iterator<Item = Ancestry> {
        let before = |&(no, span): &(RunNo, Span)| match span.start {
            0 => self.first_span(RunName { boot: self[no].ancestry.parent()?.0, ..span.name }),
            start => match self[no].span_before(start) {
                before if before.offset > 0 => self.first_span(before.name),
                before => Some((no, before)),
            },
        };
        std::iter::successors(self.first_span(name), before).map(|(no, span)| match span.start {
            0 => self[no].ancestry,
            start => {
                let RecordId { boot, seq, .. } = self[no].id_at(start);
                Ancestry::Continues { boot, len: seq }
            }
        })
    }
}
