//! The bytes of runs: their boots, what is durable, who has acknowledged it, and what has been given up.
//! Only this module changes a run.
//!
//! Invariants, which [`Runs::check_invariants`] asserts:
//! - What is pruned or settled is done unless it is [recalled], and what is done lies before the run's end.
//! - A run's parent is of its stream, and is at least as long as the run says.
//! - A run is rooted exactly when all that precedes it is settled.
//! - A run has bytes only if its own ancestry is known.
//! - Only teammates and this node's own writes add to a stream. No token or receipt does.
//! - Nothing is acknowledged beyond its end, and no acknowledgement takes a gap for a record.

pub(super) mod acks;
mod arrears;
mod askers;
pub(super) mod boots;
mod branches;
pub(super) mod carry;
mod declined;
pub(super) mod given_up;
pub(super) mod load;
pub(super) mod missing;
pub(super) mod pages;
pub(super) mod pledge;
pub mod reader;
mod recalled;
pub(super) mod run;
pub(super) mod seek;
pub(super) mod spans;
pub(super) mod staging;
pub(super) mod succession;
pub(super) mod unfinished;
pub(super) mod written;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::{Log, RunNo};
use rille_types::{BootId, NodeId, NodeSet, Policy, TypeId};
use rille_wire::schema::Schema;
use rille_wire::{Ancestry, RecordId, RunName};
use rustc_hash::FxHashMap;

use self::given_up::GivenUpByRun;
use self::pledge::Pledges;
use self::run::Run;
use super::values::stale::Spared;
use super::{Staged, Store, record, table};

pub struct Runs {
    /// `None` for the runs of a type that the team file no longer has.
    by_number: Vec<Option<Run>>,
    /// The runs by their first boots, and those that have later ones.
    by_name: FxHashMap<RunName, RunNo>,
    extended: BTreeSet<(TypeId, NodeId, RunNo)>,
    by_stream: BTreeSet<(TypeId, NodeId, RunNo)>,
    /// For each type, its runs in order.
    by_kind: Vec<Vec<RunNo>>,
    /// For each type, what this boot's records follow.
    own_ancestry: Vec<Ancestry>,
    staged: Staged,
    unsaved_pages: pages::Unsaved,
    /// Runs whose acknowledgements have changed since they were saved.
    unsaved_acks: BTreeSet<RunNo>,
    /// By stream.
    setbacks: BTreeMap<(TypeId, NodeId), acks::Setbacks>,
    /// The boots that teammates are being asked about: each with the place, and the boot in which that began.
    sought: BTreeMap<RunName, (RecordId, BootId)>,
    spare_witness: seek::SpareWitness,
    branches: branches::Branches,
    successions: succession::Successions,
    pledges: Pledges,
    given_up: GivenUpByRun,
    last_records: missing::LastRecords,
    askers: askers::Askers,
    /// The runs of which bytes are [recalled].
    recalled: BTreeSet<RunNo>,
    /// The recalled bytes that have come and wait for a commit. They count as settled all the while.
    unsynced: BTreeMap<RunNo, RangeSet<u64>>,
    /// Where each run's [arrears] end.
    arrears: BTreeMap<RunNo, u64>,
}

impl Runs {
    /// Without any, until the store [loads](Store::load_runs) them.
    pub fn new(log: &Log, schema: &Schema) -> Self {
        Self {
            by_number: Vec::new(),
            by_name: FxHashMap::default(),
            extended: BTreeSet::new(),
            by_stream: BTreeSet::new(),
            by_kind: vec![Vec::new(); schema.types.len()],
            own_ancestry: Vec::new(),
            staged: Vec::new(),
            unsaved_pages: Default::default(),
            unsaved_acks: BTreeSet::new(),
            setbacks: BTreeMap::new(),
            sought: BTreeMap::new(),
            spare_witness: Default::default(),
            branches: Default::default(),
            successions: Default::default(),
            pledges: Pledges::load(log),
            given_up: GivenUpByRun::default(),
            last_records: Default::default(),
            askers: Default::default(),
            recalled: BTreeSet::new(),
            unsynced: BTreeMap::new(),
            arrears: BTreeMap::new(),
        }
    }

    fn get(&self, no: RunNo) -> Option<&Run> {
        self.by_number.get(no as usize)?.as_ref()
    }

    fn get_mut(&mut self, no: RunNo) -> &mut Run {
        self.by_number[no as usize].as_mut().expect("a run of a type in the team file")
    }

    fn iter(&self) -> impl Iterator<Item = (RunNo, &Run)> {
        self.by_number.iter().enumerate().filter_map(|(no, run)| Some((no as RunNo, run.as_ref()?)))
    }

    pub(super) fn of_stream(&self, kind: TypeId, origin: NodeId) -> impl Iterator<Item = RunNo> {
        self.by_stream.range((kind, origin, 0)..=(kind, origin, RunNo::MAX)).map(|&(.., no)| no)
    }

    fn insert(&mut self, no: RunNo, run: Run) {
        let name = run.name;
        self.by_name.extend((run.span(0).offset == 0).then_some((name, no)));
        self.extended.extend((run.span_count() > 1).then_some((name.kind, name.origin, no)));
        self.by_stream.insert((name.kind, name.origin, no));
        self.by_kind[name.kind.index()].push(no);
        self.by_number.resize_with(self.by_number.len().max(no as usize + 1), || None);
        self.by_number[no as usize] = Some(run);
    }

    /// Panics if an invariant is broken.
    pub fn check_invariants(&self, log: &Log, schema: &Schema) {
        assert_eq!(self.by_kind.iter().map(Vec::len).sum::<usize>(), self.iter().count(), "the runs by type");
        for (no, run) in self.iter() {
            let name = run.name;
            assert!(run.top().max(run.last_span().start) <= run.end, "{name:?} goes beyond its end");
            assert!(self.furthest_said(no) <= run.end, "{name:?} is acknowledged or lost beyond its end");
            assert!(
                !run.is_fetching_recalled() || run.recalled_from.is_some_and(|start| start <= run.prefix()),
                "{name:?} needs bytes that are pruned or settled"
            );
            let last_void = log.voids(no).last().map_or(0, |void| void.end);
            let has_gaps = schema.is_bulk(name.kind) && schema[name.kind].policy == Policy::All;
            assert!(!has_gaps || last_void <= run.skipped, "{name:?} acknowledges a gap as held");
            assert!(
                run.acks.iter().all(|ack| ack.from <= ack.to),
                "an acknowledgement of {name:?} ends before it starts"
            );
            let is_extended = self.extended.contains(&(name.kind, name.origin, no));
            assert_eq!(is_extended, run.span_count() > 1, "whether the later boots of {name:?} can be found");
            let is_unknown = run.ancestry == Ancestry::Unknown;
            assert!(!is_unknown || log.held(no).is_empty(), "{name:?} has bytes and no ancestry");
            let is_rooted = run.parent.map_or(!is_unknown, |(parent, len)| {
                let parent = self.get(parent).expect("a parent is of its child's type");
                assert!((parent.name.kind, parent.name.origin) == (name.kind, name.origin));
                assert!(
                    len <= parent.end && parent.children.contains(&no),
                    "{name:?} is not linked to its parent"
                );
                parent.rooted && parent.durable() >= len
            });
            assert_eq!(run.rooted, is_rooted, "whether {name:?} is rooted");
        }
    }

    /// The highest position in a run that has been acknowledged, skipped or given up.
    fn furthest_said(&self, no: RunNo) -> u64 {
        let said = |run: &Run| {
            run.acks.iter().map(|ack| ack.to).filter(|to| *to < u64::MAX).fold(run.skipped, u64::max)
        };
        self.get(no).map_or(0, said).max(self.given_up.furthest(no))
    }
}

impl Store {
    /// One more than the highest run number.
    pub fn run_count(&self) -> usize {
        self.runs.by_number.len()
    }

    pub fn get(&self, no: RunNo) -> Option<&Run> {
        self.runs.get(no)
    }

    pub fn runs(&self) -> impl Iterator<Item = (RunNo, &Run)> {
        self.runs.iter()
    }

    pub fn runs_of(&self, kind: TypeId) -> impl Iterator<Item = (RunNo, &Run)> {
        self.runs.by_kind[kind.index()].iter().map(|no| (*no, &self[*no]))
    }

    /// Notes that a run is at least `end` long.
    pub fn learn_end(&mut self, no: RunNo, end: u64) {
        if end > self[no].end && !self.is_current(no) {
            self.runs.get_mut(no).end = end;
            // A hole can stand for many boots, and is news only in the first.
            if self.is_own_work(no) && self.heard_end(no) < end {
                table::save(&mut self.log, &table::key(table::HEARD_END, &no.to_be_bytes()), &end);
                self.note_lost_past();
            }
        }
    }

    /// How far an own run has turned out to reach beyond what this disk had of it, or 0.
    fn heard_end(&self, no: RunNo) -> u64 {
        table::load(&self.log, &table::key(table::HEARD_END, &no.to_be_bytes())).unwrap_or(0)
    }

    /// Gives `content` the next place in a run that only this node writes, and adds its bytes to `out`. The caller
    /// [`put`](Self::put)s them.
    pub fn reserve(&mut self, no: RunNo, content: &record::Content, out: &mut Vec<u8>) -> Range<u64> {
        let (run, before) = (self.runs.get_mut(no), out.len());
        let (start, span) = (run.end, run.last_span());
        record::encode(&span.name, span.offset_at(start), content, out);
        run.end += (out.len() - before) as u64;
        start..run.end
    }

    /// Logs where every run stands, which is what explains a stream that is stuck.
    pub fn trace_runs(&self) {
        if !tracing::enabled!(tracing::Level::TRACE) {
            return;
        }
        for (no, Run { name, ancestry, end, done, pruned, applied, acks, .. }) in self.runs() {
            let (kind, origin, boot) = (&self.schema[name.kind].name, name.origin.0, name.boot);
            let voids = self.log.voids(no);
            tracing::trace!(no, kind, origin, %boot, ?ancestry, end, ?done, ?voids, pruned, applied, ?acks);
        }
    }

    /// Notes that this boot has sent bytes of a run.
    pub fn note_sent(&mut self, no: RunNo, range: Range<u64>) {
        let run = self.runs.get_mut(no);
        run.sent = run.sent.max(range.end);
        run.passed_over.remove(range);
    }

    /// Notes that the bytes from `start` on are about to be sent out of turn. Those before them can still be cancelled.
    pub fn pass_over(&mut self, no: RunNo, start: u64) {
        let unsent = self[no].sent..start;
        if self.is_current(no) && !unsent.is_empty() {
            self.runs.get_mut(no).passed_over.insert(unsent);
        }
    }

    /// Drops the bytes of a run before `end`.
    pub(super) fn prune_until(&mut self, no: RunNo, end: u64) {
        self.note_observed(no);
        // Nobody waits for claim messages.
        if self[no].name.kind != self.schema.claims {
            self.note_replicated(no);
        }
        self.log.discard(no, 0..end);
        self.runs.get_mut(no).pruned = end;
        if self[no].recalled_from.is_some() {
            self.recount(no);
        }
        self.save_run(no);
    }

    /// Notes that the records before `end` are in the table of current values. The caller saves the run.
    pub(super) fn note_applied(&mut self, no: RunNo, end: u64) {
        self.runs.get_mut(no).applied = end;
    }

    /// Sets the neighbours that are taking a run, and hands over the records that were spared for the former ones.
    pub(super) fn replace_listeners(&mut self, no: RunNo, listeners: NodeSet) -> Vec<Spared> {
        let run = self.runs.get_mut(no);
        run.listeners = listeners;
        std::mem::take(&mut run.spared)
    }

    pub(super) fn spare(&mut self, no: RunNo, record: Spared) {
        self.runs.get_mut(no).spared.push(record);
    }
}
