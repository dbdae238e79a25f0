//! Runs on the log: what this node holds, and how much of it is durable.
//!
//! A run is the bytes that an unbroken line of boots of one node wrote to one type. A stream has one run until a disk
//! fails: an empty disk starts a new chain of runs, and an old one forks a chain. A node's own runs and those that it
//! relays are stored alike.
//!
//! Invariants, which `invariants` asserts:
//! - What is pruned or settled is done, and what is done lies before the run's end.
//! - A run's parent is of its stream, and is at least as long as the run says.
//! - A run is rooted exactly when all that precedes it is settled.
//! - A run has bytes only if its own ancestry is known.
//! - Only teammates and this node's own writes add to a stream. No token or receipt does.

mod access;
mod births;
pub mod deltas;
mod event;
mod invariants;
mod open;
pub mod record;
mod restore;
mod room;
pub mod runs;
mod table;
mod upgrade;
pub mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use rille_log::{Log, RunNo};
use rille_types::{BootId, NodeId, NodeSet, TypeId};

pub use access::Section;
pub use deltas::join::Place;
pub use event::StoreEvent;
pub use open::{check_identity, format, has_place};
pub use room::absent::AbsentReaders;
pub use room::claims::most_room_of_tasks;
pub use room::prune::Pruning;
pub use room::transit::Transit;
pub use runs::run::Run;
pub use runs::seek::Presence;
pub use runs::spans::Span;
pub use table::Current;
pub use values::current::{PAGE_BYTES, PAGE_KEYS};
pub use values::hold::{Stage, mark_newcomer};
pub use values::versions::epoch_of;

use self::room::living::Living;
use self::runs::given_up::GivenUpByRun;
use self::runs::pledge::Pledges;
use self::values::ceiling::Ceiling;
use self::values::damage::Damage;
use self::values::digest::Digests;
use self::values::hold::Hold;
use self::values::versions::Versions;
use crate::RecordId;
use crate::schema::Schema;
use crate::wire::{Ancestry, RunName};

/// Ranges that became done, and are durable once their commit is.
pub type Staged = Vec<(RunNo, Range<u64>)>;

pub struct Store {
    log: Log,
    pub schema: Arc<Schema>,
    pub me: NodeId,
    pub boot: BootId,
    /// The nodes that are owed nothing any more.
    pub retired: NodeSet,
    in_range: NodeSet,
    /// `None` for the runs of a type that the team file no longer has.
    runs: Vec<Option<Run>>,
    /// The runs by their first boots, and those that have later ones.
    by_name: BTreeMap<RunName, RunNo>,
    extended: BTreeSet<(TypeId, NodeId, RunNo)>,
    unsaved_pages: runs::pages::Unsaved,
    /// The boots that teammates are being asked about: each with the place, and the boot in which that began.
    sought: BTreeMap<RunName, (RecordId, BootId)>,
    /// For each type, its runs in order.
    by_kind: Vec<Vec<RunNo>>,
    /// For each type, its number on this disk.
    pub type_numbers: Vec<u16>,
    /// For each type, what this boot's records follow.
    own_ancestry: Vec<Ancestry>,
    staged: Staged,
    /// Runs whose acknowledgements have changed since they were saved.
    unsaved_acks: BTreeSet<RunNo>,
    pledges: Pledges,
    transit: Option<Transit>,
    obstacles: room::shares::Obstacles,
    /// What the entries of the claims take, with their copies in the checkpoints.
    room_of_tasks: u64,
    /// The least `disk_budget` that a teammate has said it has.
    pub least_budget_of_others: Option<u64>,
    /// Runs whose values cannot be entered until the table has room.
    waiting_for_room: BTreeSet<RunNo>,
    /// How far an earlier boot may have entered each run that the start could not enter whole.
    unentered_at_start: BTreeMap<RunNo, u64>,
    pub contested: values::contested::Contested,
    given_up: GivenUpByRun,
    living: BTreeMap<RunNo, Living>,
    births: births::Births,
    sweeps: BTreeMap<RunNo, room::prune::Sweep>,
    pub versions: Versions,
    pub digests: Digests,
    hold: Option<Hold>,
    /// The hold that this boot is to begin, until it has.
    first_stage: Option<Stage>,
    /// The format that this boot has found.
    pub stored_format: u32,
    spare_witness: runs::seek::SpareWitness,
    last_records: runs::missing::LastRecords,
    damage: Damage,
    chains: deltas::bases::Chains,
    pins: deltas::pins::Pins,
    /// How many of this disk's values have lost to one from another disk of this node, in this boot.
    pub values_overtaken: u64,
    pub clock: values::clock::VersionClock,
    pub ceiling: Ceiling,
    /// The Unix time at the start of the last commit.
    wall_ms: u64,
    events: BTreeSet<StoreEvent>,
}

impl Store {
    /// One more than the highest run number.
    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn get(&self, no: RunNo) -> Option<&Run> {
        self.runs.get(no as usize)?.as_ref()
    }

    pub fn runs(&self) -> impl Iterator<Item = (RunNo, &Run)> {
        self.runs.iter().enumerate().filter_map(|(no, run)| Some((no as RunNo, run.as_ref()?)))
    }

    pub fn runs_of(&self, kind: TypeId) -> impl Iterator<Item = (RunNo, &Run)> {
        self.by_kind[kind.index()].iter().map(|no| (*no, &self[*no]))
    }

    /// One origin's runs of a type.
    pub fn stream(&self, kind: TypeId, origin: NodeId) -> impl Iterator<Item = RunNo> {
        self.runs_of(kind).filter(move |(_, run)| run.name.origin == origin).map(|(no, _)| no)
    }

    /// The run that this disk last wrote of a type.
    pub fn head(&self, kind: TypeId) -> Option<RunNo> {
        table::load(&self.log, &self.type_key(table::HEAD, kind)).filter(|head| self.get(*head).is_some())
    }

    /// The runs that teammates are owed.
    pub fn bulk_runs(&self) -> impl Iterator<Item = (RunNo, &Run)> {
        self.runs().filter(|(_, run)| self.schema.is_bulk(run.name.kind))
    }

    /// The teammates that have not been retired.
    pub fn teammates(&self) -> NodeSet {
        self.schema.team.everyone() - self.retired - NodeSet::of(self.me)
    }

    /// Whether this boot writes the run.
    pub fn is_current(&self, no: RunNo) -> bool {
        self[no].name.origin == self.me && self[no].last_span().name.boot == self.boot
    }

    /// Whether this boot wrote the byte before `end`.
    pub fn is_of_this_boot(&self, no: RunNo, end: u64) -> bool {
        self.is_current(no) && end > self[no].last_span().start
    }

    /// Whether some boot of this node wrote the run.
    fn is_own_work(&self, no: RunNo) -> bool {
        self[no].name.origin == self.me && self[no].ancestry != Ancestry::Proxy
    }

    /// How much of a run is known to exist. That leaves out this boot's writes that are still on their way to the log.
    pub fn known_end(&self, no: RunNo) -> u64 {
        if self.is_current(no) { self[no].reached } else { self[no].end }
    }

    /// Notes that a run is at least `end` long.
    pub fn learn_end(&mut self, no: RunNo, end: u64) {
        if end > self[no].end && !self.is_current(no) {
            self[no].end = end;
            // A hole can stand for many boots, and is news only in the first.
            let key = || table::key(table::HEARD_END, &no.to_be_bytes());
            if self.is_own_work(no) && table::load(&self.log, &key()).unwrap_or(0u64) < end {
                table::save(&mut self.log, &key(), &end);
                self.note_lost_past();
            }
        }
    }

    /// Gives `content` the next place in a run that only this node writes, and adds its bytes to `out`. The caller
    /// [`put`](Self::put)s them.
    pub fn reserve(&mut self, no: RunNo, content: &record::Content, out: &mut Vec<u8>) -> Range<u64> {
        let (run, before) = (&mut self[no], out.len());
        let (start, span) = (run.end, run.last_span());
        record::encode(&span.name, span.offset_at(start), content, out);
        run.end += (out.len() - before) as u64;
        start..run.end
    }

    /// Adds a record to a run that only this node writes.
    pub fn append(&mut self, no: RunNo, content: &record::Content) {
        let mut bytes = Vec::new();
        let place = self.reserve(no, content, &mut bytes);
        self.put(no, place.start, &bytes);
    }

    /// What stands for a type in the table's keys.
    pub fn type_prefix(&self, kind: TypeId) -> [u8; 2] {
        self.type_numbers[kind.index()].to_be_bytes()
    }

    fn type_key(&self, tag: u8, kind: TypeId) -> Vec<u8> {
        table::key(tag, &self.type_prefix(kind))
    }

    /// Logs where every run stands, which is what explains a stream that is stuck.
    pub fn trace_runs(&self) {
        if !tracing::enabled!(tracing::Level::TRACE) {
            return;
        }
        for (no, Run { name, ancestry, end, done, pruned, applied, acked, .. }) in self.runs() {
            let (kind, origin, boot) = (&self.schema[name.kind].name, name.origin.0, name.boot);
            let voids = self.log.voids(no);
            tracing::trace!(no, kind, origin, %boot, ?ancestry, end, ?done, ?voids, pruned, applied, ?acked);
        }
    }

    fn save_run(&mut self, no: RunNo) {
        let Run { name, ancestry, pruned, applied, .. } = self[no];
        let type_number = self.type_numbers[name.kind.index()];
        let stored =
            table::StoredRun { type_number, origin: name.origin, boot: name.boot, ancestry, pruned, applied };
        let entry = (stored, self[no].later_boots.len(), Some(self.known_end(no)));
        table::save(&mut self.log, &table::key(table::RUN, &no.to_be_bytes()), &entry);
    }
}

impl Index<RunNo> for Store {
    type Output = Run;
    fn index(&self, no: RunNo) -> &Run {
        self.get(no).expect("a run of a type in the team file")
    }
}

impl IndexMut<RunNo> for Store {
    fn index_mut(&mut self, no: RunNo) -> &mut Run {
        self.runs[no as usize].as_mut().expect("a run of a type in the team file")
    }
}
