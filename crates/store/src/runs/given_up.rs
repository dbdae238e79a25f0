//! Remembers what the team has given up of each run.
//!
//! A void in an `all` run does not say why it is there: its bytes may be lost, or delivered to all and pruned. So a run's
//! [`GivenUp`] goes ahead of whatever a node says of that run. Whoever is past a hole that was given up knows of it, and so
//! does whoever hears that from them.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{NodeSet, Policy, TypeId};
use rille_wire::GivenUp;

use crate::deltas::join::NoBase;
use crate::{Store, table};

#[derive(Default)]
pub struct GivenUpByRun {
    by_run: BTreeMap<RunNo, GivenUp>,
    /// The origins of the runs that have a forfeit.
    forfeiting: NodeSet,
}

impl GivenUpByRun {
    /// The highest position that it names in a run.
    pub(super) fn furthest(&self, no: RunNo) -> u64 {
        self.by_run.get(&no).and_then(|given_up| given_up.edges().chain(given_up.forfeit).max()).unwrap_or(0)
    }
}

impl Store {
    pub(crate) fn load_given_up(&mut self, no: RunNo) {
        // Version 0.2.0 did not say why bytes are void, and damage can take the entry.
        let presume = || {
            let voids = self.log.voids(no);
            let bytes = voids.first()?.start..voids.last()?.end;
            let forfeit = self.refuses(no, bytes.start, self[no].name.origin).then_some(bytes.start);
            Some(GivenUp {
                holes: Vec::new(),
                vague: if self.is_ordered(no) { bytes } else { 0..0 },
                forfeit,
            })
        };
        if let Some(given_up) = table::load(&self.log, &key(no)).or_else(presume) {
            self.remember_given_up(no, given_up);
        }
    }

    /// What is known to be lost of a run. An `all` run is forfeit from its start if it follows a forfeit.
    pub fn given_up(&self, no: RunNo) -> GivenUp {
        let own = |no| self.runs.given_up.by_run.get(&no).cloned().unwrap_or_default();
        let inherits = self.runs.given_up.forfeiting.contains(self[no].name.origin)
            && self.is_ordered(no)
            && self.ancestors(no).any(|(run, len)| own(run).is_forfeit(len));
        if inherits { GivenUp { forfeit: Some(0), ..own(no) } } else { own(no) }
    }

    /// Notes that the team has given up `bytes`. `is_forfeit`: without asking their origin.
    pub fn note_lost(&mut self, no: RunNo, bytes: Range<u64>, is_forfeit: bool) {
        let forfeit = is_forfeit.then_some(bytes.start);
        self.note_skipped(no, bytes.end);
        self.learn_given_up(no, &GivenUp { holes: vec![bytes], vague: 0..0, forfeit });
    }

    /// The voids of a run that stand for records which this node has skipped as pruned. Another node may hold those.
    pub fn skipped_as_pruned(&self, no: RunNo) -> RangeSet<u64> {
        let voids = self.log.voids(no);
        if voids.is_empty() || !self.is_ordered(no) || self[no].name.kind == self.schema.claims {
            return RangeSet::new();
        }
        let (mut skipped, GivenUp { holes, vague, .. }) = (voids.clone(), self.given_up(no));
        holes
            .into_iter()
            .chain([vague])
            .filter(|lost| !lost.is_empty())
            .for_each(|lost| skipped.remove(lost));
        skipped
    }

    /// Whether this node can read the `all` record that ends at `end`, or could until it was pruned. `None` if that
    /// cannot be told yet.
    pub fn has_record(&mut self, no: RunNo, end: u64) -> Option<bool> {
        if end > self.shown_end(no) || self.is_in_arrears(no, end) {
            return None;
        } else if end > self[no].durable() || !self.is_whole(no, end)? {
            return (end <= self[no].durable()).then_some(false);
        }
        match self.find_base(no, end) {
            Ok(()) => Some(true),
            Err(NoBase::NotYet) => None,
            Err(NoBase::Gone(_)) => Some(false),
        }
    }

    pub fn learn_given_up(&mut self, no: RunNo, news: &GivenUp) {
        let known = self.runs.given_up.by_run.get(&no);
        let given_up = known.map_or(news.clone(), |known| known.join(news));
        if known != Some(&given_up) {
            table::save(&mut self.log, &key(no), &given_up);
            self.repeat_run(no);
            self.remember_given_up(no, given_up);
        }
    }

    /// Voids what is held at the start of `range`, which has no whole record and is about to be pruned.
    /// Afterwards nothing else would show where the cut record lay.
    pub(crate) fn void_remnant(&mut self, no: RunNo, range: Range<u64>) {
        let remnant = range.start..self.readable_until(no, range.start).min(range.end);
        if !remnant.is_empty() && self.given_up(no).cuts(range.start) != Some(false) {
            self.log.void(no, remnant.clone());
            self.note_lost(no, remnant, false);
        } else {
            self.void_unreadable(no, remnant);
        }
    }

    /// Voids bytes of an `all` run that readers got as a gap, before they are pruned. A pruned record counts as one that was read.
    pub(crate) fn void_unreadable(&mut self, no: RunNo, bytes: Range<u64>) {
        if !bytes.is_empty() && self.is_ordered(no) && self.schema.is_bulk(self[no].name.kind) {
            self.note_skipped(no, bytes.end);
            self.log.void(no, bytes);
        }
    }

    /// Whether this node knows that the team has given up some of the durable `all` record that ends at `end`, or of its bases.
    pub fn is_lost(&mut self, no: RunNo, end: u64) -> bool {
        let given_up = self.given_up(no);
        // A void that is not lost was skipped as pruned. A backup may hold what is.
        let is_cut = given_up
            .holes
            .iter()
            .rfind(|hole| hole.start < end)
            .is_some_and(|hole| hole.end >= end || self.lies_across(no, hole.end, end));
        is_cut || self.has_lost_base(no, end)
    }

    /// Whether the record that ends at `end` is known to have bytes before `offset`.
    fn lies_across(&mut self, no: RunNo, offset: u64, end: u64) -> bool {
        match self.last_void(no, end) {
            Some(void) if void.end >= offset => void.end == offset && self.is_whole(no, end) == Some(false),
            _ => self
                .boundary_before(no, end - 1)
                .is_some_and(|start| start < offset && self.holds(no, &(start..end))),
        }
    }

    /// Whether the run is of an `all` type.
    pub fn is_ordered(&self, no: RunNo) -> bool {
        self.schema[self[no].name.kind].policy == Policy::All
    }

    /// Whether it is of a bulk `all` type other than the claims'.
    pub fn has_records(&self, no: RunNo) -> bool {
        self.is_of_records(self[no].name.kind)
    }

    pub fn is_of_records(&self, kind: TypeId) -> bool {
        self.schema[kind].policy == Policy::All && self.schema.is_bulk(kind) && kind != self.schema.claims
    }

    fn remember_given_up(&mut self, no: RunNo, given_up: GivenUp) {
        if given_up.forfeit.is_some() {
            self.runs.given_up.forfeiting.insert(self[no].name.origin);
        }
        self.runs.given_up.by_run.insert(no, given_up);
    }
}

fn key(no: RunNo) -> Vec<u8> {
    table::key(table::GIVEN_UP, &no.to_be_bytes())
}
