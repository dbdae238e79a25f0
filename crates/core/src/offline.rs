//! Reads all that a node's log holds, without changing it.

mod boots;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rille_log::{Disk, FramePlace, Log, RunNo};
use rille_store::record::{Content, is_obsolete, take_placement, unnumbered_key};
use rille_store::runs::reader::{Reader, Step};
use rille_store::{Store, StoreEvent};
use rille_types::{BootId, NodeId, Policy, Team, TypeId};
use rille_urgent::{boots_of_copy, ordered_boots};
use rille_wire::schema::Schema;
use rille_wire::{Ancestry, RunName};

use self::boots::{Logged, NamedBoots, Source, order_boots};
use crate::{Deletion, OpenError, Record, RecordId};

/// How far commit times are looked up in one go, which spares small records a read each.
const TIMES_AHEAD_BYTES: u64 = 32 << 10;

/// One step of an [`Archive`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Archived {
    /// A record. The `seq` of a time-sensitive one is its place in this log, and not the one it had on the air.
    Record {
        /// It has no expiry, since the clock of that boot is gone.
        record: Record,
        /// The Unix time at which this node had saved all of it.
        saved_ms: u64,
        /// Where in the log it saved that.
        place: FramePlace,
    },
    /// A key of a `latest` type was deleted.
    Deletion {
        /// The key, and by whom.
        deletion: Deletion,
        /// The Unix time at which this node had saved that.
        saved_ms: u64,
        /// Where in the log it saved that.
        place: FramePlace,
    },
    /// Records of an `all` or `none` stream, up to this place, have not arrived, were pruned or are damaged.
    Gap(RecordId),
}

impl Archived {
    /// The place just after this step.
    pub fn id(&self) -> RecordId {
        match self {
            Self::Record { record, .. } => record.id,
            Self::Deletion { deletion, .. } => deletion.id,
            Self::Gap(place) => *place,
        }
    }

    /// When and where it was saved. A gap has neither.
    pub fn saved(&self) -> Option<(u64, FramePlace)> {
        match self {
            Self::Record { saved_ms, place, .. } | Self::Deletion { saved_ms, place, .. } => {
                Some((*saved_ms, *place))
            }
            Self::Gap(_) => None,
        }
    }
}

/// The records of some types: each stream in its order, and the streams merged by the time of saving.
pub struct Archive {
    store: Store,
    /// Gives the log as it is at that call.
    open_disk: Box<dyn Fn() -> io::Result<Arc<dyn Disk>>>,
    /// Whether a running node has taken back a segment, so that records may be missing without any damage.
    is_overtaken: bool,
    /// The next step of each open run, earliest first.
    heads: BTreeMap<(u64, RunNo), (Archived, Cursor)>,
    /// Each run that has had its turn, with the time of its head if it has one.
    started: BTreeMap<RunNo, Option<u64>>,
    damaged: bool,
    /// Each record so far of the streams with copies, with its key. A node may have logged it several times.
    copies: BTreeSet<(RunName, UrgentIdentity, String)>,
    /// The time-sensitive types of which teammates have given this node own records back.
    taken_back: BTreeSet<TypeId>,
    named: NamedBoots,
}

/// What tells a time-sensitive record from the others of its boot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum UrgentIdentity {
    /// Values and own records have no number, and versions up to 0.4.0 logged none.
    Version(u64),
    Number(u64),
}

/// A place in one run.
#[derive(Default)]
struct Cursor {
    no: RunNo,
    offset: u64,
    reader: Reader,
    times: VecDeque<(Range<u64>, u64, FramePlace)>,
    /// Where the last step started, and the last record if its stream has copies.
    start: u64,
    last: Option<Logged>,
    /// Where the other steps start, in a stream that is not read in the log's order.
    plan: Option<std::vec::IntoIter<(RunNo, u64)>>,
}

impl Archive {
    /// Opens the log of node `me`. It calls `open_disk` again whenever a running node has [taken back](rille_log::is_reclaimed) a segment.
    pub fn open(
        team: Arc<Team>,
        me: NodeId,
        open_disk: impl Fn() -> io::Result<Arc<dyn Disk>> + 'static,
        kinds: &[TypeId],
    ) -> Result<Self, OpenError> {
        let log = Log::open_read_only(open_disk()?)?;
        // Even a new log has a table.
        let damaged = log.opened_damaged() || log.entries_from(&[]).next().is_none();
        let mut store =
            Store::open(log, Arc::new(Schema::new(team)), me, BootId::from_u64(0), Default::default())?;
        let damaged = damaged || store.opened_damaged() || !store.take_undecodable().is_empty();
        let firsts = store.runs().filter(|(_, run)| run.parent.is_none() && kinds.contains(&run.name.kind));
        let firsts = firsts.map(|(no, _)| no).collect();
        let proxies =
            store.runs().filter(|(_, run)| run.name.origin == me && run.ancestry == Ancestry::Proxy);
        let mut archive = Self {
            taken_back: proxies.map(|(_, run)| run.name.kind).collect(),
            named: NamedBoots::new(),
            store,
            open_disk: Box::new(open_disk),
            is_overtaken: false,
            heads: BTreeMap::new(),
            started: BTreeMap::new(),
            damaged,
            copies: BTreeSet::new(),
        };
        archive.start(firsts)?;
        Ok(archive)
    }

    /// Whether damage has cost any records so far.
    pub fn met_damage(&self) -> bool {
        self.damaged
    }

    /// Whether the node may have dropped those instead, while they were still to be read.
    pub fn is_overtaken(&self) -> bool {
        self.is_overtaken
    }

    /// Looks for the bytes of a segment that the node has taken back. Returns whether a read has failed for that.
    fn follow_node(&mut self) -> io::Result<bool> {
        let has_followed = self.store.follow_node(&self.open_disk).map_err(io::Error::other)?;
        self.is_overtaken |= has_followed;
        Ok(has_followed)
    }

    /// Reads the first step of each run. A run without one gives its turn to the runs that follow it.
    fn start(&mut self, mut runs: Vec<RunNo>) -> io::Result<()> {
        while let Some(no) = runs.pop() {
            self.started.insert(no, None);
            self.skip_holes(no);
            let mut cursor = Cursor { no, plan: self.plan(no)?, ..Cursor::default() };
            match self.advance(&mut cursor)? {
                Some(step) => {
                    // There may be thousands of runs that wait for their turn.
                    cursor.reader.rest();
                    runs.extend(self.queue(step, cursor));
                }
                None => runs.extend(self.followers(&cursor, u64::MAX)),
            }
        }
        Ok(())
    }

    /// Whether a run is of a time-sensitive stream that may have copies: a teammate's, or an own one that has been taken back.
    fn has_copies(&self, no: RunNo) -> bool {
        let RunName { kind, origin, .. } = self.store[no].name;
        self.store.schema.is_urgent(kind) && (origin != self.store.me || self.taken_back.contains(&kind))
    }

    /// Puts such an `all` stream in order, as the plan of its first run. Copies may lie behind later records, and pruning may have
    /// taken the first of several.
    fn plan(&mut self, first: RunNo) -> io::Result<Option<std::vec::IntoIter<(RunNo, u64)>>> {
        let RunName { kind, origin, .. } = self.store[first].name;
        if !self.has_copies(first) || !self.store.is_ordered(first) {
            return Ok(None);
        }
        let (runs, mut steps) = (BTreeSet::from_iter(self.store.stream(kind, origin)), Vec::new());
        let is_first = runs.iter().find(|no| self.store[**no].parent.is_none()) == Some(&first);
        for no in runs.into_iter().filter(|_| is_first) {
            self.skip_holes(no);
            let mut cursor = Cursor { no, ..Cursor::default() };
            while self.read(&mut cursor)?.is_some() {
                steps.push((cursor.last, (no, cursor.start)));
            }
        }
        let records: Vec<_> = steps.iter().filter_map(|(record, _)| *record).collect();
        let turns = order_boots(&records, &self.named, &ordered_boots(&self.store, (kind, origin)));
        let unnumbered: BTreeSet<_> =
            records.iter().filter(|record| record.number.is_none()).map(|record| record.boot).collect();
        steps.sort_by_key(|(record, _)| {
            record.map(|Logged { boot, number, version, .. }| {
                (turns.get(&boot), unnumbered.contains(&boot).then_some(version), number)
            })
        });
        Ok(Some(steps.into_iter().map(|(_, place)| place).collect::<Vec<_>>().into_iter()))
    }

    /// The further runs whose turn has come once a cursor has `passed` an offset.
    fn followers(&self, cursor: &Cursor, passed: u64) -> Vec<RunNo> {
        let is_due = |no: &RunNo| {
            cursor.plan.is_none()
                && !self.started.contains_key(no)
                && self.store[*no].parent.is_none_or(|(_, len)| len <= passed)
        };
        self.store[cursor.no].children.iter().copied().filter(is_due).collect()
    }

    /// A cursor's next step, or `None` at its end.
    fn advance(&mut self, cursor: &mut Cursor) -> io::Result<Option<Archived>> {
        loop {
            match cursor.plan.as_mut().map(Iterator::next) {
                Some(None) => return Ok(None),
                Some(Some((no, offset))) if (no, offset) != (cursor.no, cursor.offset) => {
                    *cursor = Cursor { no, offset, plan: cursor.plan.take(), ..Cursor::default() };
                }
                _ => {}
            }
            match (self.read(cursor)?, cursor.last) {
                (Some(Archived::Record { record, .. }), Some(last))
                    if self.is_repeat(&record, last.number) && last.source != Source::Written => {}
                (step, _) => return Ok(step),
            }
        }
    }

    /// Notes a record of a stream with copies. Returns whether it has come before.
    fn is_repeat(&mut self, record: &Record, number: Option<u64>) -> bool {
        let copy = |label| (RunName::from(record.id), label, record.key.clone());
        let unnumbered = copy(UrgentIdentity::Version(record.version));
        match number {
            // Its first copy may be from before an upgrade.
            Some(number) => {
                !self.copies.insert(copy(UrgentIdentity::Number(number))) || self.copies.remove(&unnumbered)
            }
            None => !self.copies.insert(unnumbered),
        }
    }

    /// Returns the branches that leave the run before this step.
    fn queue(&mut self, step: Archived, cursor: Cursor) -> Vec<RunNo> {
        let saved_ms = step.saved().map_or(0, |(saved_ms, _)| saved_ms);
        let mut branches = Vec::new();
        if self.store.has_records(cursor.no) {
            branches = self.followers(&cursor, cursor.start);
            self.started.insert(cursor.no, Some(saved_ms));
        }
        self.heads.insert((saved_ms, cursor.no), (step, cursor));
        branches
    }

    /// Takes the earliest head, or that of the branch of its stream which subscribers get first.
    fn pop(&mut self) -> Option<(Archived, Cursor)> {
        let earliest = *self.heads.keys().next()?;
        let others =
            self.store.other_branches(earliest.1).filter_map(|no| Some(((*self.started.get(&no)?)?, no)));
        let order = |key: &(u64, RunNo)| (self.store.reading_rank(key.1, self.heads[key].1.start), key.1);
        let first = others.fold(earliest, |first, other| std::cmp::min_by_key(first, other, order));
        self.started.insert(first.1, None);
        self.heads.remove(&first)
    }

    /// Gives up the run's missing bytes, in memory only, so that the reader goes on to what lies behind them.
    fn skip_holes(&mut self, no: RunNo) {
        self.store.forget_delivered(no);
        let whole = 0..self.store[no].end;
        if !whole.is_empty() {
            self.store.put_void(no, &whole);
        }
        // These are the voids, and what spares have filled.
        let staged = self.store.take_staged();
        self.store.settle(staged);
    }

    /// Skips the bytes that reading has found to be damaged. Returns whether there were any.
    fn skip_damage(&mut self) -> bool {
        // Looking up commit times finds damage too.
        self.store.note_damage();
        let mut found = false;
        while let Some(event) = self.store.poll_event() {
            if let StoreEvent::Damaged(no) = event {
                self.skip_holes(no);
                found = true;
            }
        }
        self.damaged |= found;
        found
    }

    /// The run's next step, or `None` at its end.
    fn read(&mut self, cursor: &mut Cursor) -> io::Result<Option<Archived>> {
        let (no, name) = (cursor.no, self.store[cursor.no].name);
        loop {
            let start = cursor.offset;
            cursor.start = start;
            match cursor.reader.next(&mut self.store, no, start) {
                Step::Record { content, end }
                    if !self.store.schema.is_urgent(name.kind) && is_obsolete(&content.key) =>
                {
                    cursor.offset = end
                }
                Step::Record { mut content, end } => {
                    let (saved_ms, place) = match self.saved(cursor, start..end) {
                        // The record had been read ahead.
                        Err(_) if self.follow_node()? || self.is_overtaken && self.skip_damage() => {
                            cursor.reader = Reader::default();
                            continue;
                        }
                        saved => saved?,
                    };
                    cursor.offset = end;
                    let mut id = self.store[no].id_at(end);
                    if self.has_copies(no) {
                        cursor.last = Some(self.unwrap_copy(no, &mut id, &mut content, saved_ms));
                    }
                    return Ok(Some(match content.into_record(id) {
                        Some(record) if let Some(deletion) = Deletion::of(&record) => {
                            Archived::Deletion { deletion, saved_ms, place }
                        }
                        Some(record) => Archived::Record { record, saved_ms, place },
                        None => Archived::Gap(id),
                    }));
                }
                // Superseded values are no loss.
                Step::Gap { end } if self.store.schema[name.kind].policy == Policy::Latest => {
                    cursor.offset = end
                }
                Step::Gap { end } => {
                    cursor.offset = end;
                    return Ok(Some(Archived::Gap(self.store[no].id_at(end))));
                }
                Step::Wait { .. } if self.follow_node()? || self.skip_damage() => {}
                Step::Wait { .. } if let Some(end) = self.store.end_of_remnant(no, start) => {
                    cursor.offset = end;
                    return Ok(Some(Archived::Gap(self.store[no].id_at(end))));
                }
                Step::Wait { needed } if needed > self.store[no].end => return Ok(None),
                Step::Wait { .. } => return Err(io::Error::other("the disk failed to read a segment")),
            }
        }
    }

    /// Gives a record of a stream with copies the boot, the key and the payload that its origin gave it.
    fn unwrap_copy(&mut self, no: RunNo, id: &mut RecordId, content: &mut Content, saved_ms: u64) -> Logged {
        let mut source = match self.store[no].ancestry {
            _ if id.origin != self.store.me => Source::Unplaced,
            Ancestry::Proxy => Source::TakenBack,
            _ => Source::Written,
        };
        let placement = (source != Source::Written).then(|| take_placement(content)).flatten();
        let is_latest = self.store.schema.is_urgent_latest(id.kind);
        if let Some((boot, earlier, may_be_late)) =
            placement.and_then(|it| boots_of_copy(&it, *id, is_latest))
        {
            id.boot = boot;
            if source == Source::Unplaced {
                source = Source::Teammate { may_be_late };
            }
            self.named.entry(boot).or_default().extend(earlier.iter().map(|(boot, _)| *boot));
        }
        let number = content.key.split_once('\0').and_then(|(_, seq)| seq.parse().ok());
        content.key.truncate(unnumbered_key(&content.key).len());
        Logged { boot: id.boot, source, number, version: content.version, saved_ms }
    }

    /// The latest time at which a part of `record` was committed, and that part's place.
    fn saved(&mut self, cursor: &mut Cursor, record: Range<u64>) -> io::Result<(u64, FramePlace)> {
        let Cursor { no, times, .. } = cursor;
        if times.back().is_none_or(|(part, ..)| part.end < record.end) {
            let store = &mut self.store;
            let held_end = store.held(*no).get(&record.start).map_or(record.end, |held| held.end);
            let ahead = record.start..held_end.min(record.start + TIMES_AHEAD_BYTES).max(record.end);
            // The look ahead may run into damage that the record itself is clear of.
            let found = store.commit_times(*no, ahead).or_else(|_| store.commit_times(*no, record.clone()));
            *times = found.map_err(io::Error::other)?.into();
        }
        while times.pop_front_if(|(part, ..)| part.end <= record.start).is_some() {}
        let parts = times.iter().take_while(|(part, ..)| part.start < record.end);
        Ok(parts.map(|&(_, wall_ms, place)| (wall_ms, place)).max().unwrap_or_default())
    }
}

impl Iterator for Archive {
    type Item = io::Result<Archived>;

    fn next(&mut self) -> Option<Self::Item> {
        let (step, mut cursor) = self.pop()?;
        let refilled = self.advance(&mut cursor).and_then(|next| {
            let due = match next {
                Some(next) => self.queue(next, cursor),
                None => self.followers(&cursor, u64::MAX),
            };
            self.start(due)
        });
        Some(refilled.map(|()| step))
    }
}
