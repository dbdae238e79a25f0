//! A subscriber's place in the runs of its types (P3).
//!
//! Invariants:
//! - A byte is read only after all that precedes it on its chain. So a mark in a token implies that all before it was read.
//!   A chain whose link is lost starts with a gap, which stands for all that a backup may bring back before it.
//! - Of the branches that disk faults have made, the earlier is read first, as far as it is here or arriving.
//! - A token only moves this cursor. A mark that this disk does not know stays pending, and takes effect when teammates
//!   bring its boot, before any of that is read.
//! - While a pending mark may imply that some of a stream was read, only the boots with marks of their own go on.
//! - If it does imply more, and no disk knows what, the token is refused at the first record that it may have read.

use std::collections::{BTreeMap, BTreeSet};

use rille_log::RunNo;
use rille_store::record::Content;
use rille_store::runs::reader::{Reader, Step};
use rille_store::values::tombstone::deleted_key;
use rille_store::{Current, Span, Store, ValueName};
use rille_types::{NodeId, Policy, TypeId};
use rille_wire::{Ancestry, RunName};
use rustc_hash::{FxHashMap, FxHashSet};

use super::checkpoints::RunProgress;
use super::early::EarlyMarks;
use super::links::{BootLink, MissingLink};
use super::marks::{Marks, widely_known};
use super::{Floors, breaks, links, meaning, repeats};
use crate::{Deferred, Event, Mark, Record, RecordId, Token};

/// How many steps one run gets before the others have a turn.
const TURN_STEPS: u32 = 256;

type Stream = (TypeId, NodeId);

#[derive(Default)]
pub struct RunCursor {
    kinds: Vec<TypeId>,
    /// The runs that have been started, and how far each has been read.
    passed: FxHashMap<RunNo, u64>,
    /// How far the subscriber's token had passed each run.
    resumed: FxHashMap<RunNo, u64>,
    /// Those of its places that reading has yet to pass. One that a gap has set may lie inside a record.
    unpassed: BTreeMap<RunNo, u64>,
    marks: Marks,
    early: EarlyMarks,
    /// The token's marks that lie beyond what this disk knows, or on a chain whose start it does not know.
    pending: BTreeMap<Stream, Vec<RecordId>>,
    /// The token's boots whose marks are known to imply no more than it says.
    alone: BTreeSet<RunName>,
    /// Those whose marks a pending one [may have replaced](links::MAY_BE_REPLACED).
    doubted: BTreeSet<RunName>,
    /// The streams in which a pending mark may imply more, each with a boot that teammates are being asked about, if any.
    unsure: BTreeMap<Stream, Option<RunName>>,
    /// The boots whose marks have taken the place of earlier ones, while this disk knows neither them nor that their parents were read.
    orphans: BTreeMap<RunName, BootLink>,
    /// The boots whose marks have no link, and so may have, while this disk does not know them.
    unlinked: BTreeMap<RunName, MissingLink>,
    /// The links of the token's other marks, while this disk knows no byte of their boots.
    strange: BTreeMap<RunName, BootLink>,
    /// A stream with a record that one of those may imply, though no teammate knows it either.
    undecidable: Option<Stream>,
    /// The runs that may have something to read.
    open: BTreeSet<RunNo>,
    /// The branches that have been read as far as they are here.
    dry: BTreeSet<RunNo>,
    /// The run being read, and for how many more steps.
    turn: (RunNo, u32),
    reader: Reader,
    /// The starts of the deletions that have been given, each with the next origin whose value is to [follow](repeats).
    repeating: BTreeMap<RecordId, NodeId>,
    /// That value for each. It is given even if it has been replaced since, as only an event takes the debt out of a token.
    promised: BTreeMap<RecordId, (RecordId, Content)>,
    /// The keys and origins for which an early value may have to [follow a deletion](repeats::stand_in).
    stand_ins: Vec<ValueName>,
    /// The runs that wait for bytes which this node has had, and cannot read just now.
    stalled: BTreeSet<RunNo>,
}

impl RunCursor {
    pub fn new(store: &Store, kinds: Vec<TypeId>, token: &Token) -> Self {
        let mut cursor = Self { kinds, early: EarlyMarks::new(&store.schema, token), ..Self::default() };
        for (place, next) in
            meaning::offsets(&store.schema, token).filter(|(place, _)| cursor.kinds.contains(&place.kind))
        {
            match BootLink::of(store, token, place) {
                Some(link) if link.stands_alone(token, place) => _ = cursor.alone.insert(place.into()),
                link => cursor.orphans.extend(link.map(|link| (RunName::from(place), link))),
            }
            cursor.doubted.extend(links::may_be_replaced(store, token, place).then(|| RunName::from(place)));
            cursor.unlinked.extend(MissingLink::of(store, token, place).map(|it| (RunName::from(place), it)));
            cursor.strange.extend(BootLink::of(store, token, place).map(|it| (RunName::from(place), it)));
            cursor.repeating.extend(next.map(|next| (place, next)));
            cursor.pending.entry((place.kind, place.origin)).or_default().push(place);
        }
        for stream in cursor.pending.keys().copied().collect::<Vec<_>>() {
            cursor.place_marks(store, stream);
        }
        let early = store.early.shown_after(None).map(|(name, _)| name);
        cursor.stand_ins = early.filter(|name| cursor.kinds.contains(&name.0)).cloned().collect();
        let runs = cursor.kinds.iter().flat_map(|kind| store.runs_of(*kind));
        cursor.open =
            runs.filter(|(no, run)| cursor.passed.get(no) < Some(&run.end)).map(|(no, _)| no).collect();
        cursor
    }

    /// For a token that is saved only on this disk, and so needs no marks in case the disk is lost.
    pub fn with_local_token(mut self) -> Self {
        self.marks.is_local = true;
        self
    }

    /// Keeps the token as short as a named cursor is.
    pub fn serve_cursor(&mut self) {
        self.early.is_for_cursor = true;
    }

    /// The marks of a subscriber that has read all that it can. What waits here behind a hole or an earlier branch is still to come.
    pub fn token_of_all(store: &mut Store, kinds: &[TypeId]) -> Token {
        let durable = |store: &Store| -> u64 {
            kinds.iter().flat_map(|kind| store.runs_of(*kind)).map(|(_, run)| run.durable()).sum()
        };
        // Looking for a run's last record can find damage. Marks from before and after that would contradict each other.
        loop {
            let (before, token) = (durable(store), Self::marks_of_all(store, kinds));
            if durable(store) == before {
                return token;
            }
        }
    }

    fn marks_of_all(store: &mut Store, kinds: &[TypeId]) -> Token {
        let runs = || kinds.iter().flat_map(|kind| store.runs_of(*kind)).map(|(no, _)| no);
        let waiting: BTreeMap<_, _> =
            runs().filter_map(|no| Some((no, store.first_behind_branch(no)?))).collect();
        let free_end = |no: RunNo| waiting.get(&no).copied().unwrap_or(u64::MAX);
        let is_started = |no: RunNo| {
            store[no].rooted
                && store[no].durable().min(store.shown_end(no)).min(free_end(no)) > 0
                && (waiting.is_empty()
                    || store[no].released > 0
                    || store.ancestors(no).all(|(parent, len)| len <= free_end(parent)))
        };
        let is_implied = |no: RunNo| {
            let implies = |&child: &RunNo| {
                is_started(child)
                    && store[child].parent == Some((no, store[no].end))
                    && widely_known(store, child, 0) > 0
            };
            store[no].children.iter().any(implies) && widely_known(store, no, 0) > 0
        };
        let mut token = Token::default();
        for no in runs().filter(|no| is_started(*no) && !is_implied(*no)).collect::<Vec<_>>() {
            let end = if store.is_covered(no) { store[no].durable() } else { store.last_boundary(no) };
            let end = end.min(free_end(no));
            let first = store[no].span_before(widely_known(store, no, 0).min(end));
            let later = |span: &Span| (span.end < end).then(|| store[no].span_at(span.end));
            for span in std::iter::successors(Some(first), later) {
                let RunName { kind, origin, boot } = span.name;
                let mark: &mut Mark = token.0.entry((kind, origin, boot)).or_default();
                mark.seq = mark.seq.max(span.offset_at(span.end.min(end)));
            }
        }
        token
    }

    /// Whether it waits for records that this node has had, and cannot read just now.
    pub fn is_stalled(&self) -> bool {
        !self.stalled.is_empty()
    }

    /// A stream that cannot go on, because nobody can tell whether the token has passed its next record.
    pub fn undecidable(&self) -> Option<Stream> {
        self.undecidable
    }

    /// How far a run has been read. All of it, if it is not of this subscriber's types.
    pub fn passed(&self, store: &Store, no: RunNo) -> u64 {
        if self.kinds.contains(&store[no].name.kind) {
            self.passed.get(&no).copied().unwrap_or(0)
        } else {
            u64::MAX
        }
    }

    pub fn progress(&self) -> RunProgress {
        RunProgress { kinds: self.kinds.clone(), passed: self.passed.clone() }
    }

    /// Moves to the pending marks of a stream, as far as they are known by now.
    fn place_marks(&mut self, store: &Store, stream: Stream) {
        self.dry.retain(|no| (store[*no].name.kind, store[*no].name.origin) != stream);
        let Some(marks) = self.pending.remove(&stream) else { return };
        self.strange.retain(|name, _| store.find(name).is_none_or(|no| store[no].end == 0));
        let (mut traced, mut is_rootless) = (FxHashSet::default(), false);
        for mark in &marks {
            let Some((mut no, span)) = store.nearest((*mark).into(), mark.seq) else { continue };
            let position = span.position(mark.seq);
            self.marks.set(store, no, span, position);
            self.resume_at(store, no, position.min(span.end).min(store[no].end));
            let mut earlier = store.ancestors(no);
            while traced.insert(no)
                && let Some((parent, len)) = earlier.next()
            {
                self.resume_at(store, parent, len);
                no = parent;
            }
            is_rootless |= store[no].ancestry == Ancestry::Unknown;
        }
        let pending: Vec<_> =
            marks.into_iter().filter(|mark| is_rootless || store.locate(*mark).is_none()).collect();
        let is_parent_read = |link: BootLink| {
            let mut resumed = self.resumed.iter().map(|(no, end)| (&store[*no], *end));
            resumed.any(|(run, end)| {
                let mut spans = (0..run.span_count()).map(|index| run.span(index));
                (run.name.kind, run.name.origin) == stream
                    && spans.any(|span| span.start < end && link.follows(span.name.boot))
            })
        };
        self.orphans.retain(|name, link| {
            (name.kind, name.origin) != stream || store.find(name).is_none() && !is_parent_read(*link)
        });
        self.unlinked.retain(|name, _| store.find(name).is_none());
        let is_awaited = |name: RunName| {
            store.may_imply_more(name) || self.orphans.contains_key(&name) && store.is_sought(name)
        };
        let mut names =
            pending.iter().map(|mark| RunName::from(*mark)).filter(|name| !self.alone.contains(name));
        let sought = names.find(|name| is_awaited(*name) && store.find(name).is_none());
        if is_rootless || sought.is_some() {
            self.unsure.insert(stream, sought);
        } else if self.unsure.remove(&stream).is_some() {
            let runs = store.runs_of(stream.0).filter(|(_, run)| run.name.origin == stream.1);
            self.open.extend(runs.map(|(no, _)| no));
        }
        self.pending.extend((!pending.is_empty()).then_some((stream, pending)));
    }

    fn resume_at(&mut self, store: &Store, no: RunNo, position: u64) {
        if self.resumed.get(&no) >= Some(&position) {
            return;
        }
        self.resumed.insert(no, position);
        if self.passed.get(&no) <= Some(&position) {
            self.passed.insert(no, position);
            self.unpassed.insert(no, position);
            self.open.extend(store[no].children.iter().chain([&no]));
        }
    }

    /// Notes that a run has grown, or that its ancestry has been learned. Returns whether that matters here.
    pub fn grown(&mut self, store: &Store, no: RunNo) -> bool {
        let RunName { kind, origin, .. } = store[no].name;
        if !self.kinds.contains(&kind) {
            return false;
        }
        self.open.insert(no);
        // What they wait for may lie in this run.
        self.open.append(&mut self.stalled);
        self.place_marks(store, (kind, origin));
        true
    }

    /// Goes on in the streams whose marks teammates are no longer being asked about. Returns whether there were any.
    pub fn follow_queries(&mut self, store: &Store) -> bool {
        let answered =
            self.unsure.iter().filter(|(_, sought)| sought.is_some_and(|name| !store.may_imply_more(name)));
        let streams: Vec<_> = answered.map(|(stream, _)| *stream).collect();
        streams.iter().for_each(|stream| self.place_marks(store, *stream));
        !streams.is_empty()
    }

    /// The next record or gap. Of a `latest` type, only what is current, and only values that `floors` admit.
    pub fn next(&mut self, store: &mut Store, deferred: &mut Deferred, floors: &mut Floors) -> Option<Event> {
        loop {
            if let Some(name) = self.stand_ins.pop() {
                let (kind, ref key, origin) = name;
                if let Some(early) =
                    repeats::stand_in(store, &name, |it| self.passed(store, it.run) >= it.end)
                {
                    floors.note_deletion(kind, key);
                    if let Some(event) = self.give_early(store, deferred, floors, (kind, origin, key), early)
                    {
                        return Some(event);
                    }
                }
                continue;
            }
            let from = self.turn.0 + RunNo::from(self.turn.1 == 0);
            let in_turn = self.open.range(from..).next().or(self.open.first()).copied();
            let Some(no) = self.owing_runs(store).find(|no| self.open.contains(no)).or(in_turn) else {
                self.reader.rest();
                return None;
            };
            self.turn = (no, if no == self.turn.0 && self.turn.1 > 0 { self.turn.1 - 1 } else { TURN_STEPS });
            let Some(no) = self.first_branch(store, no) else {
                self.open.remove(&no);
                self.stalled.insert(no);
                continue;
            };
            // A branch that is read in another's turn needs one of its own too, which opens the runs that follow it.
            self.open.insert(no);
            let start = self.passed.get(&no).copied().or_else(|| self.may_start(store, no).then_some(0));
            let Some(mut offset) = start.filter(|start| *start < store.shown_end(no)) else {
                self.open.remove(&no);
                self.dry.extend((no != self.turn.0).then_some(no));
                continue;
            };
            let is_latest = store.schema[store[no].name.kind].policy == Policy::Latest;
            // Until a record is in the table, it cannot be told whether it is current.
            let is_held = is_latest && (offset >= store[no].applied || store.is_contested(no, offset))
                || self.is_unsure(store, no, offset);
            let durable = store[no].durable();
            let mut step =
                if is_held { Step::Wait { needed: offset + 1 } } else { self.reader.next(store, no, offset) };
            if !is_held && self.must_look_back(store, no, offset, &step) {
                step = Step::Wait { needed: offset };
                if store[no].durable() >= offset
                    && let Some(start) = store.boundary_before(no, offset)
                {
                    offset = start;
                    step = self.reader.next(store, no, offset);
                }
            }
            let is_waiting = !is_held && matches!(step, Step::Wait { .. });
            let remnant_end = is_waiting.then(|| store.end_of_remnant(no, offset)).flatten();
            let (content, end) = match remnant_end.map_or(step, |end| Step::Gap { end }) {
                Step::Record { content, .. }
                    if self.awaits_deletion(store, store[no].name.kind, &content.key) =>
                {
                    self.open.remove(&no);
                    self.stalled.insert(no);
                    continue;
                }
                Step::Record { content, end } => (Some(content), end),
                // Each boot has a gap of its own, wherever this disk has cut the stream into runs.
                Step::Gap { end } => (None, end.min(store[no].span_at(offset).end)),
                // Reading ahead has found damage, and what precedes that can still be read.
                Step::Wait { .. } if store[no].durable() < durable => continue,
                Step::Wait { .. } => {
                    self.open.remove(&no);
                    self.dry.extend(store.other_branches(no).next().map(|_| no));
                    self.stalled.extend(store.withholds(no, offset).then_some(no));
                    self.passed.insert(no, offset);
                    self.open
                        .extend(store[no].children.iter().filter(|child| !self.passed.contains_key(child)));
                    continue;
                }
            };
            self.passed.insert(no, end);
            store.note_released(no, end);
            let is_repeat = self.is_repeat(no, end);
            // A short record that has yet to arrive whole may start within the remnant.
            self.unpassed.extend(remnant_end.map(|_| (no, end)));
            if is_repeat {
                continue;
            }
            let place = store[no].id_at(end);
            let record = content
                .filter(|content| !is_latest || self.shows_value(store, no, end, content))
                .map(|content| deferred.record(place, content));
            let given = match record {
                _ if !is_latest => Some((place, record)),
                Some(record) if deleted_key(&record.key).is_some() => {
                    self.follow_deletion(store, deferred, floors, (no, offset), record)
                }
                // Reads have shown that one, so it comes at this place, and not again at its own.
                Some(Record { id: RecordId { kind, origin, .. }, key, version, .. })
                    if let Some(early) = store.early.above(kind, &key, origin, version.into()) =>
                {
                    if let Some(event) = self.give_early(store, deferred, floors, (kind, origin, &key), early)
                    {
                        return Some(event);
                    }
                    None
                }
                Some(Record { id, ref key, version, .. }) => {
                    let (name, version) = ((id.kind, id.origin, &**key), rille_types::Version::from(version));
                    let is_due =
                        floors.admit(id.kind, id.origin, key, version) && !self.early.has(name, version);
                    self.early.pass(no, name, version);
                    is_due.then_some((place, record))
                }
                _ => None,
            };
            if let Some((place, record)) = given {
                let is_new_boot = self.marks.set(store, no, store[no].span_before(end), end);
                let mut replaces =
                    if is_new_boot { self.marks.drop_implied(store, no, end) } else { Vec::new() };
                let is_read = |no: RunNo| self.passed(store, no) >= store[no].end;
                if self.early.has_any_of((place.kind, place.origin))
                    && !store.early.has_any_of(place.kind)
                    && store.stream(place.kind, place.origin).all(is_read)
                {
                    self.early.pass_all(no, (place.kind, place.origin));
                }
                replaces.extend(self.early.take_passed(no, place));
                let link = if is_new_boot { links::of_event(store, place.into()) } else { 0 };
                if is_new_boot && place.origin == store.me {
                    store.rank_own_boots();
                }
                let order = record
                    .as_ref()
                    .map(|_| breaks::order(store, (no, offset), |no| self.passed(store, no), &self.strange));
                return Some(Event {
                    link,
                    order: order.unwrap_or_default(),
                    ..Event::new(place, replaces, record)
                });
            }
        }
    }

    /// The runs that stand at a deletion with values to follow. They go first, or a value that is passed meanwhile would be owed too.
    fn owing_runs(&self, store: &Store) -> impl Iterator<Item = RunNo> {
        let places = self.repeating.keys().filter_map(|it| store.locate(RecordId { seq: it.seq + 1, ..*it }));
        places.filter(|(no, after)| self.passed(store, *no) + 1 == *after).map(|(no, _)| no)
    }

    /// Whether one of those is stalled at or before the deletion of a key.
    fn awaits_deletion(&self, store: &Store, kind: TypeId, key: &str) -> bool {
        self.owing_runs(store).filter(|no| self.stalled.contains(no)).any(|no| {
            store.tombstone(kind, key).is_some_and(|it| it.run == no && it.end > self.passed(store, no))
        })
    }

    /// The event for an early value, unless the subscriber has had it.
    fn give_early(
        &mut self,
        store: &mut Store,
        deferred: &mut Deferred,
        floors: &Floors,
        name @ (kind, origin, key): (TypeId, NodeId, &str),
        early: Current,
    ) -> Option<Event> {
        let is_due = floors.admit(kind, origin, key, early.version) && !self.early.has(name, early.version);
        let content = is_due.then(|| store.fetch(early))??;
        let (place, replaces) = self.early.give(name, early.version);
        let record = deferred.record(store[early.run].id_at(early.end), content);
        Some(Event::new(place, replaces, Some(record)))
    }

    /// The run to read in the turn of `no`: that one, or an earlier branch that has more. `None` if one must be waited for.
    fn first_branch(&self, store: &Store, no: RunNo) -> Option<RunNo> {
        let place = |no: RunNo| self.passed.get(&no).copied().unwrap_or(0);
        let order = |no: RunNo| (store.reading_rank(no, place(no)), no);
        // A run that follows unread bytes has its turn after those.
        let is_read = |(parent, len)| len <= place(parent) || self.dry.contains(&parent);
        let is_next = |no: &RunNo| {
            place(*no) < store[*no].end.min(store.shown_end(*no))
                && (self.passed.contains_key(no) || store[*no].parent.is_none_or(is_read))
        };
        let mut others = store.other_branches(no).peekable();
        if others.peek().is_none() || !store[no].rooted || !is_next(&no) || place(no) >= store[no].durable() {
            return Some(no);
        }
        let earlier = others.filter(is_next).map(order).filter(|other| *other < order(no));
        match earlier.filter(|(_, other)| !self.dry.contains(other) || store.is_arriving(*other)).min() {
            Some((_, other)) => (!self.dry.contains(&other)).then_some(other),
            None => Some(no),
        }
    }

    /// The next of the events that the tombstone at `start` stands for: the deletion, and then each value of its key that
    /// has been passed already. Reading stays at the tombstone until the last.
    fn follow_deletion(
        &mut self,
        store: &mut Store,
        deferred: &mut Deferred,
        floors: &mut Floors,
        (no, start): (RunNo, u64),
        tombstone: Record,
    ) -> Option<(RecordId, Option<Record>)> {
        let (end, key) = (tombstone.id, deleted_key(&tombstone.key)?);
        self.early.pass(no, (end.kind, end.origin, key), tombstone.version.into());
        let begin = RecordId { seq: store[no].span_at(start).offset_at(start), ..end };
        let origins =
            store.values_of_deleted(end.kind, &tombstone.key).into_iter().map(|it| store[it.run].name.origin);
        self.stand_ins.extend(origins.map(|origin| (end.kind, key.to_owned(), origin)));
        let (first, promised) = (self.repeating.remove(&begin), self.promised.remove(&begin));
        let mut owed = self.owed(store, floors, (end.kind, key), first.unwrap_or(NodeId(0))).into_iter();
        let record = match first {
            None => tombstone,
            Some(_) => {
                let Some((origin, value)) = owed.next() else {
                    // If reads failed until the value was replaced, a gap ends the debt.
                    return Some((end, promised.map(|(id, content)| deferred.record(id, content))));
                };
                let Some(content) = store.fetch(value) else {
                    self.repeating.insert(begin, origin);
                    self.passed.insert(no, start);
                    self.open.remove(&no);
                    self.stalled.insert(no);
                    return None;
                };
                deferred.record(store[value.run].id_at(value.end), content)
            }
        };
        let Some((next, value)) = owed.next() else { return Some((end, Some(record))) };
        self.promise(store, begin, value);
        self.repeating.insert(begin, next);
        self.passed.insert(no, start);
        Some((meaning::owing(begin, next), Some(record)))
    }

    /// The values that are due again after a deletion of their key, from origin `first` on.
    fn owed(
        &self,
        store: &Store,
        floors: &mut Floors,
        (kind, key): (TypeId, &str),
        first: NodeId,
    ) -> Vec<(NodeId, Current)> {
        floors.note_deletion(kind, key);
        let is_passed = |value: &Current| {
            self.passed(store, value.run) >= value.end
                || self.early.has((kind, store[value.run].name.origin, key), value.version)
        };
        repeats::owed(store, floors, (kind, key), first, is_passed)
    }

    fn promise(&mut self, store: &mut Store, begin: RecordId, value: Current) {
        let id = store[value.run].id_at(value.end);
        self.promised.extend(store.fetch(value).map(|content| (begin, (id, content))));
    }

    /// Moves a new subscription and its `token` past the deletions whose owed values have been replaced since. The debt would
    /// otherwise stay in the token, and later pass for one of their successors.
    pub fn settle_debts(&mut self, store: &mut Store, floors: &mut Floors, token: &mut Token) {
        for (begin, first) in self.repeating.clone() {
            let place = store.locate(RecordId { seq: begin.seq + 1, ..begin });
            if let Some((no, start)) = place.map(|(no, after)| (no, after - 1))
                && start < store[no].applied
                && let Step::Record { content, end } = self.reader.next(store, no, start)
                && let Some(key) = deleted_key(&content.key)
            {
                match self.owed(store, floors, (begin.kind, key), first).first() {
                    Some(&(_, value)) => self.promise(store, begin, value),
                    None => {
                        self.repeating.remove(&begin);
                        self.resume_at(store, no, end);
                        token.0.entry(begin.boot_key()).or_default().seq = store[no].id_at(end).seq;
                    }
                }
            }
        }
    }

    /// Whether a pending mark may imply that the byte at `offset` was read. This boot's records came after any token.
    fn is_unsure(&mut self, store: &Store, no: RunNo, offset: u64) -> bool {
        let stream = (store[no].name.kind, store[no].name.origin);
        let is_awaited = self.unsure.contains_key(&stream);
        let mut orphans = self.orphans.iter().filter(|(name, _)| (name.kind, name.origin) == stream);
        let is_marked = |span: Span| self.marks.has(store, no, span) && !self.doubted.contains(&span.name);
        let is_unsure = (is_awaited
            || orphans.any(|(_, link)| link.may_share_chain(store, no))
            || self.may_be_implied_unlinked(store, no))
            && !is_marked(store[no].span_at(offset))
            && !store.is_of_this_boot(no, offset + 1);
        if is_unsure && !is_awaited {
            self.undecidable = Some(stream);
        }
        is_unsure
    }

    /// Whether a mark without a link may have taken the place of all marks on a run's chain.
    fn may_be_implied_unlinked(&self, store: &Store, no: RunNo) -> bool {
        let RunName { kind, origin, .. } = store[no].name;
        self.unlinked.iter().filter(|(name, _)| (name.kind, name.origin) == (kind, origin)).any(
            |(_, mark)| {
                let first = links::first_run(store, no);
                mark.may_be_on(store[first].ancestry) && !self.resumed.contains_key(&first)
            },
        )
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
        let current = store.shown(kind, &content.key, origin);
        // Of a value that was sent twice, the table lists the copy that came first, which differs between disks. So
        // the earlier place always counts.
        current.is_some_and(|current| {
            (current.run, current.end) == (no, end)
                || current.version == content.version.into()
                    && store.precedes((no, end), (current.run, current.end))
        })
    }

    fn may_start(&self, store: &mut Store, no: RunNo) -> bool {
        let Some((parent, len)) = store[no].parent else {
            return store[no].ancestry != Ancestry::Unknown;
        };
        match self.passed.get(&parent) {
            Some(&passed) if passed >= len => true,
            // The parent may end inside a record, whose rest a lost disk has taken, or a crash of version 0.3.0.
            Some(&passed) if store[parent].settled.get(&passed).is_some_and(|settled| settled.end >= len) => {
                match Reader::default().skim(store, parent, passed) {
                    // Its gap comes first.
                    Step::Wait { .. } if store.end_of_remnant(parent, passed).is_some() => false,
                    Step::Wait { needed } => needed > len && store[parent].settled.contains(&(len - 1)),
                    Step::Record { end, .. } => end > len,
                    // The rest of a damaged value, at which reading waited, has been superseded. That wakes no reader.
                    Step::Gap { end } => end >= len && store.schema.is_bulk_latest(store[no].name.kind),
                }
            }
            _ => false,
        }
    }

    /// Panics if a run has been read beyond its end, or without knowing what precedes it.
    pub fn check_invariants(&self, store: &Store) {
        for (&no, &passed) in &self.passed {
            let run = &store[no];
            assert!(passed <= run.end, "a subscriber has read beyond the end of {:?}", run.name);
            let is_pending = self.pending.contains_key(&(run.name.kind, run.name.origin));
            let is_placed = run.ancestry != Ancestry::Unknown || is_pending;
            assert!(is_placed, "a subscriber has started {:?}, which may follow anything", run.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use rille_store::record;
    use rille_store::testing::{content, store_with_records, store_with_run};

    use super::*;

    #[test]
    fn a_run_is_read_although_its_parent_was_read_in_the_turn_of_another_branch() {
        let (mut store, first) = store_with_records();
        let name = |boot| RunName { boot: rille_types::BootId::from_u64(boot), ..store[first].name };
        let names = [store[first].name, name(101), name(102), name(103)];
        let records = names.map(|name| {
            let mut bytes = Vec::new();
            record::encode(&name, 0, &content(b"x"), &mut bytes);
            bytes
        });
        let after =
            |index: usize| Ancestry::AfterFault { boot: names[index].boot, len: records[index].len() as u64 };
        let second = store.meet(names[1], after(0));
        let (apart, last) = (store.meet(names[2], Ancestry::First), store.meet(names[3], after(1)));
        let mut cursor = RunCursor::new(&store, vec![names[0].kind], &Token::default());
        let mut given = Vec::new();
        for arrivals in [[(second, 1), (last, 3)], [(first, 0), (apart, 2)]] {
            arrivals.iter().for_each(|&(no, index)| store.put(no, 0, &records[index]));
            let staged = store.take_staged();
            store.settle(staged);
            arrivals.iter().for_each(|&(no, _)| _ = cursor.grown(&store, no));
            cursor.turn = (apart, TURN_STEPS);
            let next = || cursor.next(&mut store, &mut Deferred::default(), &mut Floors::default());
            given.extend(std::iter::from_fn(next).map(|event| RunName::from(event.place)));
        }
        assert_eq!(given, names);
    }

    #[test]
    fn each_record_is_given_or_within_a_gap_wherever_the_run_pauses_after_a_void() {
        let (store, no) = store_with_run();
        let (mut bytes, mut ends) = (Vec::new(), Vec::new());
        for payload in [&[0x7c; 300][..], &[2; 100], &[3; 300]] {
            record::encode(&store[no].name, bytes.len() as u64, &content(payload), &mut bytes);
            ends.push(bytes.len() as u64);
        }
        for (pause, resumes) in (2..bytes.len() - 20).flat_map(|pause| [(pause, false), (pause, true)]) {
            let ((mut store, no), mut token, mut given) = (store_with_run(), Token::default(), Vec::new());
            let kinds = vec![store[no].name.kind];
            let mut cursor = RunCursor::new(&store, kinds.clone(), &token);
            store.put_void(no, &(0..1));
            for piece in [1..pause, pause..pause + 20, pause + 20..bytes.len()] {
                store.put(no, piece.start as u64, &bytes[piece.clone()]);
                let staged = store.take_staged();
                store.settle(staged);
                if resumes {
                    cursor = RunCursor::new(&store, kinds.clone(), &token);
                }
                cursor.grown(&store, no);
                while let Some(event) =
                    cursor.next(&mut store, &mut Deferred::default(), &mut Floors::default())
                {
                    assert!(token.places().all(|place| place.seq < event.place.seq));
                    token.advance(&event);
                    given.extend(event.record.map(|record| record.id.seq));
                }
                let last = ends.iter().copied().rfind(|end| *end <= piece.end as u64);
                assert!(token.places().map(|place| place.seq).max() >= last, "after {piece:?}");
            }
            assert_eq!(given, ends[1..], "with a pause at {pause}");
        }
    }
}
