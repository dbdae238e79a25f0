//! Remembers what the team has given up of each run, so that a wait does not take a gap for a record (P2).
//!
//! An acknowledgement passes over voids, and a void does not say why it is there: its bytes may be lost, or delivered
//! to all and pruned. So a run's [`GivenUp`] goes ahead of whatever a node says of that run. Whoever is past a hole that
//! was given up knows of it, and so does whoever hears that from them.
//!
//! Invariant: whoever voids a record for any reason but a newer value of its own origin notes it as *skipped*, before it
//! says anything more of that run. An origin can see its own newer values, and nothing else would tell it to doubt an
//! acknowledgement. Whoever infers an acknowledgement from a summary of a later run notes it in the same way.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{NodeSet, Policy};

use crate::store::deltas::join::NoBase;
use crate::store::{Store, table};
use crate::wire::GivenUp;

#[derive(Default)]
pub struct GivenUpByRun {
    by_run: BTreeMap<RunNo, GivenUp>,
    /// The origins of the runs that have a forfeit.
    forfeiting: NodeSet,
}

impl Store {
    pub(in crate::store) fn load_given_up(&mut self, no: RunNo) {
        // Version 0.2.0 did not say why bytes are void, and damage can take the entry.
        let presume = || {
            let voids = self.log.voids(no);
            let bytes = voids.first()?.start..voids.last()?.end;
            let forfeit = self.refuses(no, bytes.start, self[no].name.origin).then_some(bytes.start);
            Some(GivenUp {
                holes: Vec::new(),
                vague: if self.is_ordered(no) { bytes } else { 0..0 },
                forfeit,
                skipped: 0..0,
            })
        };
        let saved = self.log.get(&key(no)).map(table::decode_extended::<_, Range<u64>>);
        if let Some(given_up) = saved.map(|(lost, skipped)| GivenUp { skipped, ..lost }).or_else(presume) {
            self.remember_given_up(no, given_up);
        }
    }

    /// What is known to be lost of a run. An `all` run is forfeit from its start if it follows a forfeit.
    pub fn given_up(&self, no: RunNo) -> GivenUp {
        let own = |no| self.given_up.by_run.get(&no).cloned().unwrap_or_default();
        let inherits = self.given_up.forfeiting.contains(self[no].name.origin)
            && self.is_ordered(no)
            && self.ancestors(no).any(|(run, len)| own(run).is_forfeit(len));
        if inherits { GivenUp { forfeit: Some(0), ..own(no) } } else { own(no) }
    }

    /// Notes that the team has given up `bytes`. `is_forfeit`: without asking their origin.
    pub fn note_lost(&mut self, no: RunNo, bytes: Range<u64>, is_forfeit: bool) {
        let forfeit = is_forfeit.then_some(bytes.start);
        self.note_successors(no, None);
        let skipped = if self.is_ordered(no) { 0..0 } else { bytes.clone() };
        self.learn_given_up(no, &GivenUp { holes: vec![bytes], vague: 0..0, forfeit, skipped });
    }

    /// Notes that this node may acknowledge `bytes` without having had their records, or have others do so.
    pub fn note_skipped(&mut self, no: RunNo, bytes: Range<u64>) {
        if !bytes.is_empty() {
            self.learn_given_up(no, &GivenUp { skipped: bytes, ..GivenUp::default() });
        }
    }

    /// Notes that this node is taking a void for values that it never had. Their successors lie before `end` in that run,
    /// or anywhere if it is `None`.
    pub fn note_successors(&mut self, no: RunNo, end: Option<u64>) {
        let end = end.unwrap_or(u64::MAX);
        if self.schema.is_bulk_latest(self[no].name.kind) && end > self.successors_end(no) {
            table::save(&mut self.log, &successors_key(no), &end);
        }
    }

    /// How much of a run this node must have, to be sure of the successor of each value that it has skipped there.
    pub fn successors_end(&self, no: RunNo) -> u64 {
        table::load(&self.log, &successors_key(no)).unwrap_or(0)
    }

    /// How long a run was when this was first asked, which is when its neighbours turn out to have pruned what it lacks.
    pub fn end_when_found_pruned(&mut self, no: RunNo) -> u64 {
        let key = [key(no), vec![1]].concat();
        table::load(&self.log, &key).unwrap_or_else(|| {
            let end = self[no].end;
            table::save(&mut self.log, &key, &end);
            end
        })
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

    /// Whether a node that has acknowledged the record that ends at `end` may have skipped it, or its base.
    pub fn may_be_skipped(&self, no: RunNo, end: u64) -> bool {
        let (given_up, reach) = (self.given_up(no), self.reach_of_deltas(no, end));
        let Range { start, end: last } = given_up.skipped;
        start < last && start < end && end <= last + reach
    }

    /// Whether this node can read the `all` record that ends at `end`, or could until it was pruned. `None` if that
    /// cannot be told yet.
    pub fn has_record(&mut self, no: RunNo, end: u64) -> Option<bool> {
        if end > self[no].durable() || !self.is_whole(no, end)? {
            return (end <= self[no].durable()).then_some(false);
        }
        match self.find_base(no, end) {
            Ok(()) => Some(true),
            Err(NoBase::NotYet) => None,
            Err(NoBase::Gone(_)) => Some(false),
        }
    }

    pub fn learn_given_up(&mut self, no: RunNo, news: &GivenUp) {
        let known = self.given_up.by_run.get(&no);
        let given_up = known.map_or(news.clone(), |known| known.join(news));
        if known != Some(&given_up) {
            table::save(&mut self.log, &key(no), &(&given_up, &given_up.skipped));
            self.repeat_run(no);
            self.remember_given_up(no, given_up);
        }
    }

    /// Voids the start of `range`, which holds no whole record and is about to be pruned, if it is the rest of a lost one.
    /// Afterwards nothing else would show where that record ended.
    pub(in crate::store) fn void_remnant(&mut self, no: RunNo, range: Range<u64>) {
        let remnant = range.start..self.readable_until(no, range.start).min(range.end);
        if !remnant.is_empty() && self.given_up(no).cuts(range.start) != Some(false) {
            self.log.void(no, remnant.clone());
            self.note_lost(no, remnant, false);
        }
    }

    /// Notes what this node is about to prune of its own run with no teammate left to take it. A later recipient's
    /// acknowledgement would make it pass for replicated. Only what has never been sent is given up.
    pub(in crate::store) fn note_untaken(&mut self, no: RunNo, range: Range<u64>) {
        let name = self[no].name;
        let is_shared = self.schema.is_bulk(name.kind) && name.kind != self.schema.claims;
        if !is_shared || name.origin != self.me || !self.keepers(no).is_empty() {
            return;
        }
        self.note_taken(no, self.schema[name.kind].to);
        let (taken, mut unproven) = self.load_untaken(no);
        let start = range.start.max(taken).max(self.known_replicated(no).end).min(range.end);
        let unsent = if self.is_current(no) { self[no].sent.clamp(start, range.end) } else { range.end };
        if start < unsent {
            match unproven.last_mut() {
                Some(last) if last.end == start => last.end = unsent,
                _ => unproven.push(start..unsent),
            }
            table::save(&mut self.log, &untaken_key(no), &(taken, unproven));
        }
        if unsent < range.end {
            self.log.void(no, unsent..range.end);
            self.note_lost(no, unsent..range.end, false);
        }
    }

    /// Remembers how much of an own run one of the recipients `to` has acknowledged, when they cease to count.
    pub(super) fn note_taken(&mut self, no: RunNo, to: Option<NodeSet>) {
        let recipients = to.unwrap_or(self.schema.team.everyone()) - NodeSet::of(self.me);
        let acked = recipients.iter().filter_map(|node| self[no].acked.get(node.index()).copied()).max();
        let (taken, unproven) = self.load_untaken(no);
        if let Some(acked) = acked.filter(|acked| self[no].name.origin == self.me && *acked > taken) {
            table::save(&mut self.log, &untaken_key(no), &(acked, unproven));
        }
    }

    /// Whether this node has pruned the own record that ends at `end` without knowing if a teammate has it.
    pub fn is_unproven(&self, no: RunNo, end: u64) -> bool {
        end <= self[no].pruned && self.load_untaken(no).1.iter().any(|bytes| bytes.contains(&(end - 1)))
    }

    /// The prefix that a former recipient has acknowledged, and the bytes that are [unproven](Self::is_unproven).
    fn load_untaken(&self, no: RunNo) -> (u64, Vec<Range<u64>>) {
        table::load(&self.log, &untaken_key(no)).unwrap_or_default()
    }

    /// Whether the durable record that ends at `end` is here, or has been pruned. `None` if this node cannot tell.
    pub fn is_kept(&mut self, no: RunNo, end: u64) -> Option<bool> {
        let is_whole = self.is_whole(no, end)?;
        let void = self.log.voids(no).overlapping(0..end).next_back();
        let Some(void) = void.filter(|_| !is_whole && self.is_ordered(no)) else { return Some(is_whole) };
        // A void that is not lost was skipped as pruned.
        self.given_up(no).cuts(void.end.min(end)).map(|is_lost| !is_lost)
    }

    /// Whether the run is of an `all` type.
    pub fn is_ordered(&self, no: RunNo) -> bool {
        self.schema[self[no].name.kind].policy == Policy::All
    }

    fn remember_given_up(&mut self, no: RunNo, given_up: GivenUp) {
        if given_up.forfeit.is_some() {
            self.given_up.forfeiting.insert(self[no].name.origin);
        }
        self.given_up.by_run.insert(no, given_up);
    }
}

fn key(no: RunNo) -> Vec<u8> {
    table::key(table::GIVEN_UP, &no.to_be_bytes())
}

fn successors_key(no: RunNo) -> Vec<u8> {
    [key(no), vec![0]].concat()
}

fn untaken_key(no: RunNo) -> Vec<u8> {
    [key(no), vec![2]].concat()
}
