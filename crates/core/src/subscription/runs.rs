//! A subscriber's place in the runs of its types (P3).
//!
//! A run may be read once its parent has been read up to where it starts. A token need not list every run: a mark
//! implies that the marked run's ancestors were read, unless its link was lost for a time.

use std::collections::{BTreeMap, BTreeSet};

use rille_log::RunNo;
use rille_types::{BootId, NodeId, Policy, TypeId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::store::Store;
use crate::store::reader::{Reader, Step};
use crate::store::record::Content;
use crate::wire::{Ancestry, RunName};
use crate::{Event, Giants, Mark, Record, RecordId, Token};

/// No peer can tell the ancestry of a `none` type's runs after a rollback, so tokens keep this many of their marks.
const LOCAL_MARKS: usize = 16;
/// How far back a replay looks for marks to drop as it enters each run. The stream's last run looks all the way.
const REPLAY_REACH: usize = 2 * LOCAL_MARKS;

#[derive(Default)]
pub struct RunCursor {
    kinds: Vec<TypeId>,
    /// The runs that have been started, and how far each has been read.
    passed: FxHashMap<RunNo, u64>,
    /// How far the subscriber's token had passed each run.
    resumed: FxHashMap<RunNo, u64>,
    /// The token's marks that reading has yet to pass. One that a gap has set may lie inside a record.
    unpassed: BTreeMap<RunNo, u64>,
    /// The runs that the subscriber's token lists.
    marked: BTreeSet<(TypeId, NodeId, RunNo)>,
    /// Started runs whose ancestry is unknown here. Any other run of their streams may be one that was read.
    rootless: Vec<RunNo>,
    /// The runs whose parents count as read because they do.
    traced: FxHashSet<RunNo>,
    /// The runs that may have something to read.
    open: BTreeSet<RunNo>,
    /// Runs whose ancestry is or was lost, which wait for the other chains of their streams.
    deferred: BTreeSet<RunNo>,
    /// The run being read, and for how many more steps before the others get a turn.
    turn: (RunNo, u32),
    reader: Reader,
}

impl RunCursor {
    pub fn new(store: &mut Store, kinds: Vec<TypeId>, token: &Token) -> Self {
        let mut cursor = Self { kinds, ..Self::default() };
        for (&(kind, origin, boot), mark) in
            token.0.iter().filter(|((kind, ..), _)| cursor.kinds.contains(kind))
        {
            let name = RunName { kind, origin, boot };
            let elsewhere =
                store.schema.is_bulk(kind) && (origin, boot) != (store.me, store.boot) && mark.seq > 0;
            let found = store.find(&name).or_else(|| elsewhere.then(|| store.meet(name, Ancestry::Unknown)));
            let Some(no) = found else { continue };
            if elsewhere {
                store.learn_end(no, mark.seq);
            }
            cursor.passed.insert(no, mark.seq);
            cursor.resumed.insert(no, mark.seq);
            cursor.unpassed.insert(no, mark.seq);
            cursor.marked.insert((kind, origin, no));
            cursor.rootless.push(no);
        }
        cursor.trace_ancestors(store);
        let is_read = |no: &RunNo| cursor.passed.get(no) >= Some(&store[*no].end);
        cursor.open = cursor.own_runs(store).filter(|no| !is_read(no)).collect();
        cursor
    }

    /// The marks of a subscriber that has read all that is here.
    pub fn token_of_all(store: &mut Store, kinds: &[TypeId]) -> Token {
        let started = store.runs().filter(|(_, run)| kinds.contains(&run.name.kind) && run.durable() > 0);
        let implied = |no| {
            store.is_covered(no) && store[no].children.iter().all(|child| is_widely_known(store, *child))
        };
        let listed: Vec<_> =
            started.filter(|(no, _)| !implied(*no)).map(|(no, run)| (no, run.name)).collect();
        let marks = listed.into_iter().map(|(no, name)| {
            let seq = if store.is_covered(no) { store[no].durable() } else { store.last_boundary(no) };
            ((name.kind, name.origin, name.boot), Mark { seq, version: 0 })
        });
        Token(marks.collect())
    }

    fn own_runs<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = RunNo> {
        self.kinds.iter().flat_map(|kind| store.runs_of(*kind)).map(|(no, _)| no)
    }

    /// How far a run has been read. All of it, if it is not of this subscriber's types.
    pub fn passed(&self, store: &Store, no: RunNo) -> u64 {
        if self.kinds.contains(&store[no].name.kind) {
            self.passed.get(&no).copied().unwrap_or(0)
        } else {
            u64::MAX
        }
    }

    /// Marks the ancestors of started runs as read, as far as they are known.
    fn trace_ancestors(&mut self, store: &Store) {
        let mut open = std::mem::take(&mut self.rootless);
        while let Some(no) = open.pop() {
            if store[no].ancestry == Ancestry::Unknown {
                self.rootless.push(no);
            } else if let Some((parent, len)) = store[no].parent.filter(|_| !store.relinked.contains(&no)) {
                let name = store[parent].name;
                self.traced.insert(no);
                self.resumed.entry(parent).and_modify(|resumed| *resumed = len.max(*resumed)).or_insert(len);
                match self.passed.get_mut(&parent) {
                    Some(_) if self.marked.contains(&(name.kind, name.origin, parent)) => {}
                    Some(passed) => *passed = len.max(*passed),
                    None => {
                        self.passed.insert(parent, len);
                        open.push(parent);
                    }
                }
            }
        }
    }

    /// Has the stream of `no` traced again, because the token may have passed that run while its link was lost.
    fn trust_only_marks(&mut self, store: &Store, no: RunNo) {
        let RunName { kind, origin, .. } = store[no].name;
        for run in store.stream(kind, origin) {
            if self.marked.contains(&(kind, origin, run)) {
                self.rootless.push(run);
            } else {
                self.passed.remove(&run);
            }
        }
    }

    /// Notes that a run has grown, or that its ancestry has been learned. Returns whether that matters here.
    pub fn grown(&mut self, store: &Store, no: RunNo) -> bool {
        if !self.kinds.contains(&store[no].name.kind) {
            return false;
        }
        self.open.insert(no);
        self.open.append(&mut self.deferred);
        if store.relinked.contains(&no) && self.traced.remove(&no) {
            self.trust_only_marks(store, no);
        }
        if self.rootless.iter().any(|no| store[*no].ancestry != Ancestry::Unknown) {
            self.trace_ancestors(store);
            self.open = self.own_runs(store).collect();
        }
        true
    }

    /// The next record or gap. Of a `latest` type, only values that are current and that `is_new` accepts.
    pub fn next(
        &mut self,
        store: &mut Store,
        giants: &mut Giants,
        is_new: impl Fn(&Record) -> bool,
    ) -> Option<Event> {
        loop {
            let from = self.turn.0 + RunNo::from(self.turn.1 == 0);
            let Some(&no) = self.open.range(from..).next().or(self.open.first()) else {
                self.reader.rest();
                return None;
            };
            self.turn = if no == self.turn.0 && self.turn.1 > 0 { (no, self.turn.1 - 1) } else { (no, 256) };
            let Some(mut offset) = self.place_in(store, no) else {
                self.open.remove(&no);
                if store[no].ancestry == Ancestry::Lost || !store.relinked_up_to(no).is_empty() {
                    self.deferred.insert(no);
                }
                continue;
            };
            if let Some(gap) = self.pass_remnant_before(store, no) {
                return Some(gap);
            }
            let RunName { kind, origin, boot } = store[no].name;
            let is_latest = store.schema[kind].policy == Policy::Latest;
            // Until a record is in the table, it cannot be told whether it is current.
            let mut step = match is_latest && offset >= store[no].applied {
                true => Step::Wait { needed: offset + 1 },
                false => self.reader.next(store, no, offset),
            };
            if !is_latest && self.must_look_back(store, no, offset, &step) {
                step = Step::Wait { needed: offset };
                if store[no].durable() >= offset {
                    offset = store.boundary_before(no, offset);
                    step = self.reader.next(store, no, offset);
                }
            }
            let (content, end) = match step {
                Step::Record { content, end } => (Some(content), end),
                Step::Gap { end } => (None, end),
                Step::Wait { .. } => {
                    self.open.remove(&no);
                    self.passed.insert(no, offset);
                    self.open.append(&mut self.deferred);
                    self.open
                        .extend(store[no].children.iter().filter(|child| !self.passed.contains_key(child)));
                    continue;
                }
            };
            self.passed.insert(no, end);
            if self.is_repeat(no, end) {
                continue;
            }
            let place = RecordId { kind, origin, boot, seq: end };
            let record = content
                .filter(|content| !is_latest || self.shows_value(store, no, end, content))
                .map(|content| giants.record(place, content));
            if !is_latest || record.as_ref().is_some_and(&is_new) {
                return Some(Event { place, replaces: self.mark(store, no), record });
            }
        }
    }

    /// The gap for the rest of a lost record that ends the parent of `no`, a run that is about to be started.
    /// A mark that stayed inside that record would be given it by a backup, after the records of `no`.
    fn pass_remnant_before(&mut self, store: &Store, no: RunNo) -> Option<Event> {
        let (parent, len) = store[no].parent.filter(|_| !self.passed.contains_key(&no))?;
        let passed = *self.passed.get(&parent)?;
        let is_inside = match store.schema[store[parent].name.kind].policy {
            Policy::All => store[parent].glimpsed.start != passed,
            // Superseded values are void too, and a record that a crash cut short may follow one.
            Policy::None => store[parent].searched.contains(&passed),
            Policy::Latest => false,
        };
        let is_remnant = is_inside
            && (1..len).contains(&passed)
            && len == store[parent].end
            && store.voids(parent).contains(&(passed - 1));
        is_remnant.then(|| {
            self.passed.insert(parent, len);
            let RunName { kind, origin, boot } = store[parent].name;
            let place = RecordId { kind, origin, boot, seq: len };
            Event { place, replaces: self.mark(store, parent), record: None }
        })
    }

    /// Whether `offset` is a mark inside a record, whose start may have come back since the subscriber had its gap.
    /// If `step` only waits, looking back must not make it wait for more.
    fn must_look_back(&self, store: &Store, no: RunNo, offset: u64, step: &Step) -> bool {
        let may_be_inside = match step {
            Step::Record { .. } => false,
            Step::Gap { .. } => true,
            Step::Wait { .. } => store[no].durable() > offset && store[no].glimpsed.start != offset,
        };
        may_be_inside
            && offset > 0
            && self.unpassed.get(&no) == Some(&offset)
            && store.holds(no, &(offset..offset + 1))
    }

    /// Whether the subscriber has had what ends at `end`, which was read only by looking back.
    fn is_repeat(&mut self, no: RunNo, end: u64) -> bool {
        let Some(&mark) = self.unpassed.get(&no) else { return false };
        if end >= mark {
            self.unpassed.remove(&no);
        }
        end <= mark
    }

    /// Whether the `latest` record that ends at `end` is an application's current value, and is shown at this place.
    fn shows_value(&self, store: &mut Store, no: RunNo, end: u64, content: &Content) -> bool {
        let RunName { kind, origin, .. } = store[no].name;
        let current = store.current(kind, &content.key, origin);
        // Of a value that was sent twice, the table lists the copy that came first, which differs between disks. So
        // the earlier place always counts. A later one counts if the token may have passed the first while it was void.
        current.is_some_and(|current| {
            let was_passed = || self.resumed.get(&current.run).is_some_and(|resumed| *resumed >= current.end);
            (current.run, current.end) == (no, end)
                || current.version == content.version
                    && (store.precedes((no, end), (current.run, current.end))
                        || was_passed() && store.is_copy(current, content))
        })
    }

    /// Where reading a run goes on, unless it must wait for other runs.
    fn place_in(&self, store: &mut Store, no: RunNo) -> Option<u64> {
        let RunName { kind, origin, .. } = store[no].name;
        let same_stream =
            |other: &RunNo| (store[*other].name.kind, store[*other].name.origin) == (kind, origin);
        // Only a mark says for sure how far a run was read. This boot's records cannot have been read before it.
        if self.rootless.iter().any(same_stream)
            && !self.marked.contains(&(kind, origin, no))
            && !store.is_current(no)
        {
            return None;
        }
        if !store.relinked_up_to(no).into_iter().all(|run| self.may_start(store, run)) {
            return None;
        }
        self.passed.get(&no).copied().or_else(|| self.may_start(store, no).then_some(0))
    }

    fn may_start(&self, store: &mut Store, no: RunNo) -> bool {
        let Some((parent, len)) = store[no].parent else {
            return match store[no].ancestry {
                Ancestry::Unknown => false,
                Ancestry::Lost => !store[no].is_adrift && self.has_read_other_chains(store, no),
                _ => true,
            };
        };
        match self.passed.get(&parent) {
            Some(&passed) if passed >= len => true,
            // A crash can cut a large record short. Nobody was told that it was saved.
            Some(&passed) if store[parent].settled.get(&passed).is_some_and(|settled| settled.end >= len) => {
                match Reader::default().next(store, parent, passed) {
                    Step::Wait { needed } => needed > len && store[parent].settled.contains(&(len - 1)),
                    Step::Record { end, .. } => end > len,
                    // The rest of a damaged value, at which reading waited, has been superseded. That wakes no reader.
                    Step::Gap { end } => end >= len && store.schema.is_bulk_latest(store[no].name.kind),
                }
            }
            _ => false,
        }
    }

    /// Whether all has been read that a run of lost ancestry may follow.
    fn has_read_other_chains(&self, store: &Store, no: RunNo) -> bool {
        let RunName { kind, origin, .. } = store[no].name;
        let mut stream = store.runs().filter(|(_, run)| (run.name.kind, run.name.origin) == (kind, origin));
        // A run whose link is lost has no depth of its own.
        let depth = |root: RunNo| {
            store[root].children.iter().map(|child| store[*child].depth).min().unwrap_or(u32::MAX)
        };
        stream.all(|(other, run)| {
            let is_read = run.durable() >= run.end && !self.open.contains(&other);
            let root = store.root(other);
            let waits_too = store[root].ancestry == Ancestry::Lost && !self.passed.contains_key(&root);
            if waits_too { depth(root) >= depth(no) } else { is_read || store.is_current(other) }
        })
    }

    /// Notes that the token now lists a run. Returns the boots whose marks it can drop.
    ///
    /// A mark is dropped only if the chain from a later mark back to it cannot be lost. Otherwise a node that came
    /// back with an old disk would deliver that run again.
    fn mark(&mut self, store: &Store, no: RunNo) -> Vec<BootId> {
        let RunName { kind, origin, .. } = store[no].name;
        if !self.marked.insert((kind, origin, no)) {
            return Vec::new();
        }
        let reach = if store[no].children.is_empty() { usize::MAX } else { REPLAY_REACH };
        let marks = self.marked.range((kind, origin, 0)..=(kind, origin, RunNo::MAX));
        let mut unseen = marks.skip(1).take(reach).count();
        let (mut anchored, mut replaced) = (is_widely_known(store, no), Vec::new());
        for (depth, (run, len)) in store.ancestors(no).take(reach).enumerate() {
            if unseen == 0 {
                break;
            }
            let known = is_widely_known(store, run) || !store.schema.is_bulk(kind) && depth >= LOCAL_MARKS;
            let is_marked = self.marked.contains(&(kind, origin, run));
            unseen -= usize::from(is_marked);
            if is_marked && anchored && known && self.passed.get(&run) == Some(&len) {
                self.marked.remove(&(kind, origin, run));
                replaced.push(store[run].name.boot);
            }
            anchored = known && (anchored || is_marked);
        }
        replaced
    }
}

/// Whether more disks know a run's ancestry than may be lost at once, and always have.
fn is_widely_known(store: &Store, no: RunNo) -> bool {
    let (team, run) = (&store.schema.team, &store[no]);
    let holders = 1 + store.teammates().iter().filter(|node| run.acked[node.index()] > 0).count();
    (holders > team.disk_faults.max(2) || holders == team.nodes.len()) && !store.relinked.contains(&no)
}
