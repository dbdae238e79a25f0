//! P3: `all` records reach every application exactly once, in the origin's order, or it is told of a gap.
//!
//! A `none` stream is held to the same, with its origin as the only reader. A subscription that starts now may begin
//! anywhere among the earlier records that its node has not handed over yet,
//! and is held to the same from its first record on.

use rille_types::{NodeId, NodeSet, Policy, Time};

use super::p6_deadline;
use super::pruning::{self, Progress};
use super::{blame, living, may_be_lost, retention};
use crate::facts::Facts;
use crate::history::{Entry, Run, Stream, Write};
use crate::violation::{Violations, seconds};
use crate::{Phase, Promise, RecordId};

/// How far one application has read one run.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// The lowest sequence that may still come. `u64::MAX` once a later run has begun.
    next: u64,
    /// Whether it was told of a gap on the way.
    had_gap: bool,
    /// Whether it was given a record.
    had_record: bool,
    /// Whether a gap has ended inside the next record, which may have been pruned. Nothing more need be told of it.
    is_cut: bool,
    /// Whether a gap in a boot after a disk fault may have stood for the rest. That may still come, but is not owed.
    is_covered: bool,
}

/// How far one application has read one stream.
#[derive(Clone, Default)]
struct Reader {
    /// For each run.
    cursors: Vec<Cursor>,
    /// The run of its last record.
    run: Option<usize>,
    /// The lives of the origin's disk in which it was told of a gap since their last record, as [`bit`]s.
    told: u64,
    /// Gaps in time-sensitive boots of which nothing had been seen, since a crash had taken the receipt.
    early_gaps: Vec<RecordId>,
}

/// The records of different lives may interleave, so a gap in one says nothing of another.
fn bit(stream: &Stream, run: usize) -> u64 {
    1 << (stream.runs[run].life % u64::BITS)
}

impl Reader {
    /// Whether a subscription that started at `start` may have begun after `entry`.
    fn may_begin_after(&self, stream: &Stream, start: Start, entry: &Entry) -> bool {
        let mut runs = self.cursors.iter().zip(&stream.runs);
        let may_come_first = |run: &Run| run.life == entry.rank.life && !stream.runs[entry.run].precedes(run);
        start.is_after(entry) && !runs.any(|(cursor, run)| cursor.had_record && may_come_first(run))
    }
}

/// Where a subscription started.
#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    Beginning,
    /// After what its node held at this time.
    At(Time),
    /// There is none.
    Never,
}

impl Start {
    fn is_after(self, entry: &Entry) -> bool {
        matches!(self, Self::At(at) if entry.write.called <= at)
    }

    /// What to put before the evidence.
    fn prefix(self) -> String {
        match self {
            Self::At(at) => format!("a subscriber since {:.3} s ", seconds(at)),
            Self::Beginning | Self::Never => String::new(),
        }
    }
}

/// Where one subscription on each node stands in every stream.
pub struct Order {
    /// For each node.
    starts: Vec<Start>,
    /// For each stream, and each node.
    readers: Vec<Vec<Reader>>,
    /// The stream that was last found unfinished, which probably still is.
    unfinished: usize,
}

/// One application's step through one stream.
struct Step<'a> {
    facts: &'a Facts,
    violations: &'a mut Violations,
    at: Time,
    node: NodeId,
    start: Start,
    stream: &'a Stream,
    /// Every application's place in the stream.
    readers: &'a mut [Reader],
}

impl Order {
    pub fn new(facts: &Facts, start: Start) -> Self {
        let readers = vec![Reader::default(); facts.team_size()];
        let starts = vec![start; facts.team_size()];
        Self { starts, readers: vec![readers; facts.history.streams.len()], unfinished: 0 }
    }

    /// `node`'s application starts afresh.
    pub fn restart(&mut self, node: NodeId, start: Start) {
        self.starts[node.index()] = start;
        self.readers.iter_mut().for_each(|readers| readers[node.index()] = Reader::default());
    }

    /// A subscription starts now on `node`. It is past all that `others` have had there, unless the disk has lost that.
    pub fn join(&mut self, facts: &Facts, at: Time, node: NodeId, others: &Self) {
        self.restart(node, Start::At(at));
        for (index, stream) in facts.history.streams.iter().enumerate() {
            if facts.history.life(node) == 0 && facts.expiry(stream.kind).is_none() {
                let theirs = others.readers[index][node.index()].cursors.iter();
                self.readers[index][node.index()].cursors =
                    theirs.map(|cursor| Cursor { next: cursor.next, ..Cursor::default() }).collect();
            }
        }
    }

    /// Whether `node`'s application has had `entry`, or a gap in its place.
    pub fn has_passed(&self, facts: &Facts, node: NodeId, entry: &Entry) -> bool {
        let reader = &self.readers[facts.history.stream_index(entry.origin, entry.kind)][node.index()];
        let boot = facts.history.stream(entry.origin, entry.kind).runs[entry.run].boot;
        reader.cursors.get(entry.run).is_some_and(|cursor| cursor.next > entry.write.seq)
            || reader.early_gaps.iter().any(|gap| gap.boot == boot && gap.seq >= entry.write.seq)
    }

    /// Whether `entry` may have been pruned before `node` had it on its present disk.
    pub fn may_be_pruned(&self, facts: &Facts, at: Time, node: NodeId, entry: &Entry) -> bool {
        let readers = &self.readers[facts.history.stream_index(entry.origin, entry.kind)];
        pruning::may_be_pruned(facts, at, node, entry, progress(facts, readers, entry, false))
    }

    fn step<'a>(
        &'a mut self,
        facts: &'a Facts,
        violations: &'a mut Violations,
        at: Time,
        node: NodeId,
        stream: usize,
    ) -> Step<'a> {
        let readers = &mut self.readers[stream];
        let stream = &facts.history.streams[stream];
        let Reader { cursors, early_gaps, .. } = &mut readers[node.index()];
        cursors.resize(stream.runs.len(), Cursor::default());
        early_gaps.retain(|place| {
            let Some(run) = stream.run_of(place.boot) else { return true };
            cursors[run] =
                Cursor { next: cursors[run].next.max(place.seq + 1), had_gap: true, ..cursors[run] };
            false
        });
        Step { facts, violations, at, node, start: self.starts[node.index()], stream, readers }
    }

    pub fn delivered(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        node: NodeId,
        entry: &Entry,
    ) {
        let mut step =
            self.step(facts, violations, at, node, facts.history.stream_index(entry.origin, entry.kind));
        if step.reader().run != Some(entry.run) {
            step.pass_runs_before(entry.run);
        }
        let was_held = entry.write.phase == Phase::History
            && step.start.is_after(entry)
            && facts.history.life(node) == 0;
        if was_held || entry.write.seq < step.reader().cursors[entry.run].next {
            let how = match step.start {
                Start::At(_) => "after later records, or from before its start",
                _ if entry.write.given.contains(node) => "again",
                _ => "after later records or a gap",
            };
            let start = step.start;
            let evidence = || format!("{}got {} {how}", start.prefix(), facts.describe(entry));
            return violations.add(Promise::P3, at, node, evidence);
        }
        step.pass(entry.run, entry.write.seq);
        let (life, reader) = (bit(step.stream, entry.run), step.reader());
        let cursor = &mut reader.cursors[entry.run];
        *cursor =
            Cursor { next: entry.write.seq.saturating_add(1), had_record: true, is_cut: false, ..*cursor };
        reader.run = Some(entry.run);
        reader.told &= !life;
    }

    pub fn gap(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        node: NodeId,
        place: RecordId,
    ) {
        let mut step =
            self.step(facts, violations, at, node, facts.history.stream_index(place.origin, place.kind));
        let run = step.stream.run_of(place.boot);
        step.reader().told |= run.map_or(u64::MAX, |run| bit(step.stream, run));
        if run.is_none() && facts.expiry(place.kind).is_some() {
            step.reader().early_gaps.push(place);
        }
        let has_cause = facts.expiry(place.kind).is_some()
            || facts.has_budget()
            || facts.has_age(place.kind)
            || !facts.world.losses.is_empty();
        if run.is_none() && !has_cause {
            step.violations.add(Promise::P3, at, node, || {
                let (origin, name) = (facts.name(place.origin), &facts.def(place.kind).name);
                format!(
                    "was told of a gap in {origin}'s {name}, in the boot {}, which wrote none",
                    place.boot
                )
            });
        } else if let Some(run) = run {
            // One gap can stand for many pruned boots.
            if facts.may_prune(place.kind) {
                step.pass_runs_before(run);
                step.cover_runs_before(run);
            }
            step.pass(run, place.seq.saturating_add(1));
            step.note_cut(run, place.seq);
        }
    }

    /// The origin's order must be that of its calls, unless they overlap.
    pub fn saved(&self, facts: &Facts, violations: &mut Violations, at: Time, entry: &Entry) {
        let stream = facts.history.stream(entry.origin, entry.kind);
        let mut later = between(stream, entry.run, entry.write.seq.saturating_add(1), u64::MAX).iter();
        if let Some(earlier) = later.find(|write| write.saved() < entry.write.called) {
            violations.add(Promise::P3, at, entry.origin, || {
                let earlier = facts.describe(&stream.entry(entry.run, earlier));
                format!("{} was put before {earlier}", facts.describe(entry))
            });
        }
    }

    /// A write has become known only now, so readers may have passed its place unchallenged.
    pub fn first_sight(&self, facts: &Facts, violations: &mut Violations, at: Time, entry: &Entry) {
        let stream = facts.history.stream_index(entry.origin, entry.kind);
        for node in facts.audience(entry.origin, entry.kind).iter() {
            let cursor = self.readers[stream][node.index()].cursors.get(entry.run);
            if cursor.is_some_and(|cursor| cursor.next > entry.write.seq && !cursor.had_gap) {
                let evidence = || format!("was not given {}, and not told of a gap", facts.describe(entry));
                violations.add(Promise::P3, at, node, evidence);
            }
        }
    }

    /// What `node` has yet to get of a stream, if it is connected with `group` at `now`.
    fn owed<'a>(
        &'a self,
        facts: &'a Facts,
        now: Time,
        (node, group): (NodeId, NodeSet),
        index: usize,
    ) -> impl Iterator<Item = Entry> + 'a {
        let stream = &facts.history.streams[index];
        let (policy, is_urgent) = (facts.def(stream.kind).policy, facts.expiry(stream.kind).is_some());
        let is_ordered = policy == Policy::All || policy == Policy::None && !is_urgent;
        let (start, reader) = (self.starts[node.index()], &self.readers[index][node.index()]);
        let is_owed = is_ordered
            && start != Start::Never
            && facts.present_audience(stream.origin, stream.kind).contains(node);
        let unread = (0..stream.runs.len()).filter(move |_| is_owed).flat_map(move |run| {
            let Cursor { next, is_cut, is_covered, .. } =
                reader.cursors.get(run).copied().unwrap_or_default();
            let next = if is_covered { u64::MAX } else { next };
            let unread = between(stream, run, next, u64::MAX).iter().skip(usize::from(is_cut));
            unread.map(move |write| stream.entry(run, write))
        });
        let must_come = move |entry: &Entry| {
            let holders = || {
                (entry.write.given & facts.setup.cast.keepers) - facts.world.lost_disks(entry.write.called)
            };
            match is_urgent {
                true => living::is_owed(facts, entry, (node, group), now),
                false => {
                    !may_be_lost(facts, entry)
                        && (group.contains(entry.origin) || !(holders() & group).is_empty())
                }
            }
        };
        // A record waits for earlier ones that an absent teammate may have.
        let is_whole = group.covers(facts.setup.team.everyone() - facts.world.retired);
        unread
            .filter(move |entry| !reader.may_begin_after(stream, start, entry))
            .take_while(move |entry| is_whole || must_come(entry))
            .filter(must_come)
    }

    pub fn is_settled(&mut self, facts: &Facts, now: Time) -> bool {
        let everyone = facts.setup.team.everyone();
        let mut streams = (self.unfinished..facts.history.streams.len()).chain(0..self.unfinished);
        let found = streams.find(|&index| {
            everyone.iter().any(|node| self.owed(facts, now, (node, everyone), index).next().is_some())
        });
        self.unfinished = found.unwrap_or(0);
        found.is_none()
    }

    /// The time to settle is over.
    pub fn demand_all(&self, facts: &Facts, violations: &mut Violations, end: Time) {
        for index in 0..facts.history.streams.len() {
            for node in facts.setup.team.everyone().iter() {
                let start = self.starts[node.index()];
                object(
                    facts,
                    violations,
                    end,
                    (node, start),
                    self.owed(facts, end, (node, NodeSet::ANYBODY), index),
                    "never got",
                );
            }
        }
    }

    /// The scenario has left `node` time for all that it can get from the nodes that it is connected with.
    pub fn demand_caught_up(&self, facts: &Facts, violations: &mut Violations, at: Time, node: NodeId) {
        let group = facts.world.now().places[node.index()].group;
        let owed =
            (0..facts.history.streams.len()).flat_map(|index| self.owed(facts, at, (node, group), index));
        let mut late =
            owed.filter(|entry| facts.expiry(entry.kind).is_none() || living::has_had_time(entry, at));
        if let Some(first) = late.next() {
            violations.add_many(Promise::Service, at, node, 1 + late.count() as u64, || {
                format!("still lacks {}, though the air has had room for it", facts.describe(&first))
            });
        }
    }
}

impl Step<'_> {
    fn reader(&mut self) -> &mut Reader {
        &mut self.readers[self.node.index()]
    }

    /// Whether `entry` has expired, or may have been pruned or lost.
    fn may_be_gap(&self, entry: &Entry) -> bool {
        let Self { facts, at, node, .. } = *self;
        let (ends, called) = (NodeSet::of(entry.origin) | NodeSet::of(node), entry.write.called);
        let Some(expiry) = facts.life(entry.kind, ends, called, at) else {
            return may_be_lost(facts, entry) || self.may_be_pruned(entry);
        };
        if living::comes_first(facts, entry, node, at) {
            return false;
        }
        // Nodes know only an upper bound of a record's age, and may know none after a restart, so they give up early.
        let moments = facts.world.during(entry.write.called, at);
        let restarted =
            moments.iter().any(|moment| !moment.awake.contains(node) || !moment.awake.contains(entry.origin));
        at - entry.write.called >= expiry / 2
            || restarted
            || entry.write.phase != Phase::Run
            || !p6_deadline::is_promised(facts, entry.kind, ends, called, at)
    }

    fn may_be_pruned(&self, entry: &Entry) -> bool {
        // The subscriptions that started at the beginning show whether anything is pruned too early.
        let is_late = self.start != Start::Beginning;
        if is_late
            && (self.facts.budget(self.node).is_some()
                || retention::may_be_too_old(self.facts, self.at, entry))
        {
            return true;
        }
        let progress = progress(self.facts, self.readers, entry, is_late);
        pruning::may_be_pruned(self.facts, self.at, self.node, entry, progress)
    }

    /// Notes whether the gap that reaches `place` ends inside a record for which it may stand.
    fn note_cut(&mut self, run: usize, place: u64) {
        let cut = between(self.stream, run, place, u64::MAX).first().filter(|write| write.seq > place);
        let is_cut = cut.is_some_and(|write| self.may_be_pruned(&self.stream.entry(run, write)));
        self.reader().cursors[run].is_cut = is_cut;
    }

    fn pass_runs_before(&mut self, run: usize) {
        let runs = &self.stream.runs;
        for earlier in (0..runs.len()).filter(|&earlier| runs[earlier].precedes(&runs[run])) {
            self.pass(earlier, u64::MAX);
        }
    }

    fn cover_runs_before(&mut self, run: usize) {
        let stream = self.stream;
        for earlier in
            (0..stream.runs.len()).filter(|&earlier| stream.runs[earlier].is_older(&stream.runs[run]))
        {
            let rest = between(stream, earlier, self.reader().cursors[earlier].next, u64::MAX);
            if rest.iter().all(|write| self.may_be_gap(&stream.entry(earlier, write))) {
                self.reader().cursors[earlier].is_covered = true;
            }
        }
    }

    /// Moves the cursor of `run` to `next`, and objects to the writes that this skips without an excuse.
    fn pass(&mut self, run: usize, next: u64) {
        let Self { facts, at, node, start, stream, .. } = *self;
        let told = self.reader().told & bit(stream, run) != 0;
        let cursor = self.reader().cursors[run];
        let skipped = between(stream, run, cursor.next, next).iter().map(|write| stream.entry(run, write));
        let is_excused = |entry: &Entry| {
            self.readers[node.index()].may_begin_after(stream, start, entry)
                || told && (start.is_after(entry) || self.may_be_gap(entry))
        };
        let unexcused: Vec<_> = skipped.filter(|entry| !is_excused(entry)).collect();
        if next > cursor.next {
            self.reader().cursors[run] =
                Cursor { next, had_gap: cursor.had_gap || told, is_cut: false, ..cursor };
        }
        let what =
            if told { "was told of a needless gap in place of" } else { "was not told that it skipped" };
        object(facts, self.violations, at, (node, start), unexcused.into_iter(), what);
    }
}

/// Where `readers` stand with `entry`. `is_late`: they began during the run, and so count as past it.
fn progress(facts: &Facts, readers: &[Reader], entry: &Entry, is_late: bool) -> Progress {
    let those = |test: &dyn Fn(Cursor) -> bool| {
        let cursor = |node: NodeId| readers[node.index()].cursors.get(entry.run).copied();
        facts.setup.team.everyone().iter().filter(|&node| test(cursor(node).unwrap_or_default())).collect()
    };
    Progress {
        begun: those(&|cursor| cursor.had_record),
        passed: those(&|cursor| is_late || cursor.next > entry.write.seq),
    }
}

/// The writes of `run` from sequence `from` until before `until`, without the history that it starts with.
fn between(stream: &Stream, run: usize, from: u64, until: u64) -> &[Write] {
    let run = &stream.runs[run];
    if from >= until {
        return &[];
    }
    let end = run.count_before(until);
    if end == 0 || run.writes[end - 1].seq < from {
        return &[];
    }
    let writes = &run.writes[run.count_before(from)..end];
    let history = writes.partition_point(|write| write.phase == Phase::History);
    &writes[history..]
}

/// One violation for each of `missing`, in one entry.
fn object(
    facts: &Facts,
    violations: &mut Violations,
    at: Time,
    (node, start): (NodeId, Start),
    missing: impl Iterator<Item = Entry>,
    what: &str,
) {
    let mut missing = missing.filter(|entry| entry.write.phase != Phase::History);
    if let Some(first) = missing.next() {
        let promise = if facts.expiry(first.kind).is_some() || start != Start::Beginning {
            Promise::P3
        } else {
            blame(facts, &first, node, Promise::P3)
        };
        let count = 1 + missing.count() as u64;
        violations.add_many(promise, at, node, count, || {
            format!("{}{what} {}{}", start.prefix(), facts.describe(&first), living::why(facts, &first, at))
        });
    }
}
