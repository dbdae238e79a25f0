//! Time-sensitive records. They travel apart from runs and live in memory. A record of unknown age is expired, so
//! only `survivors` outlast a restart.
//!
//! `load` admits a write if the team's `reports` leave air for it, and `thinning` may skip versions of a busy key.
//! `coding` and `bases` make a record smaller. It is cut into *parts*, which a [`Feed`] numbers and holds. `send` and `fill` put them in frames, once for everybody
//! and then as `repeat` and `relay` ask, going by the listeners' `feedback` and within the `budget`.
//! `receive` joins them again and puts the records on the [`Board`], which applications read.

mod addressed;
mod announcements;
mod bases;
mod board;
mod budget;
mod coder;
mod coding;
mod confirm;
mod congestion;
mod feed;
mod feedback;
mod fill;
mod floors;
mod flow;
mod lateness;
mod level;
mod load;
mod parts;
mod past;
mod pick;
mod problems;
mod publish;
mod raised;
mod receive;
mod relay;
mod repeat;
mod reports;
mod send;
mod sizes;
mod survivors;
mod thinning;
mod traces;
mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rille_types::{BootId, DEADLINE, NodeId, NodeSet, Time, TypeId, UrgentLimits};

pub use self::announcements::{LONGEST_WAIT, Ticket};
pub use self::board::{Board, Post};
use self::budget::Budget;
pub use self::budget::Channel;
pub use self::coder::{Coder, Coders};
use self::confirm::Confirmations;
use self::feed::Feed;
use self::feedback::Questions;
pub use self::fill::Filled;
use self::lateness::Lateness;
use self::level::UrgentLevel;
use self::load::Load;
use self::reports::TeamReports;
pub use self::sizes::{Measured, Sizes};
use self::thinning::Thinning;
use self::traces::Traces;
use self::versions::UrgentVersions;
pub use self::versions::{is_next, seq_after};
use crate::codec::Take;
use crate::intervals::{Intervals, ms};
use crate::link::Links;
use crate::link::clock::DRIFT_DIVISOR;
use crate::schema::Schema;
use crate::store::Store;
use crate::{Record, RecordId};

/// The last moment after its birth at which a repeat can still arrive in time.
const LAST_CALL: Duration = ms(485);
/// A `latest` type that lives longer than this has the version of each value fsynced before it is shown.
const BRIEF: Duration = Duration::from_secs(10);
/// This many parts within the deadline are fewer than one a round.
const SPARSE_PARTS: usize = 4;

pub struct Urgent {
    schema: Arc<Schema>,
    intervals: Intervals,
    me: NodeId,
    boot: BootId,
    /// When this boot began.
    born: Time,
    /// In order of type, origin and boot.
    feeds: Vec<Feed>,
    pub board: Board,
    traces: Traces,
    versions: UrgentVersions,
    confirmations: Confirmations,
    questions: Questions,
    budget: Budget,
    load: Load,
    lateness: Lateness,
    level: UrgentLevel,
    pub reports: TeamReports,
    /// For each `latest` type that this boot has written.
    thinning: BTreeMap<TypeId, Thinning>,
    /// For each node, when it last came into range or said that it hears this one.
    mutual_at: Vec<Time>,
    pub repeat_count: u64,
    /// For each type, the bytes of the first copy of each own part.
    pub first_bytes: Vec<u64>,
    /// Records that are posted once the commit that is being staged is durable.
    staged: Vec<Record>,
}

/// What the end of a commit sets off here.
#[derive(Default)]
pub struct AfterCommit {
    posts: Vec<Record>,
    saves: Vec<confirm::Save>,
}

impl Urgent {
    pub fn new(store: &Store, intervals: Intervals, now: Time) -> Self {
        let (schema, size) = (store.schema.clone(), store.schema.team.nodes.len());
        let mut urgent = Self {
            me: store.me,
            boot: store.boot,
            born: now,
            feeds: Vec::new(),
            board: Board::new(now),
            traces: Traces::load(store, now),
            versions: UrgentVersions::new(size, store.boot),
            confirmations: Confirmations::default(),
            questions: Questions::default(),
            budget: Budget::new(&schema.team, &intervals, now),
            lateness: Lateness::default(),
            level: UrgentLevel::default(),
            load: Load::new(&schema, intervals.clone()),
            reports: TeamReports::new(&schema.team, &intervals, store.me),
            thinning: BTreeMap::new(),
            mutual_at: vec![now; size],
            repeat_count: 0,
            first_bytes: vec![0; store.schema.types.len()],
            staged: Vec::new(),
            schema,
            intervals,
        };
        urgent.load_floors(store, now);
        urgent
    }

    pub fn check_invariants(&self) {
        for pair in self.feeds.windows(2) {
            let [a, b] = [&pair[0], &pair[1]].map(|feed| (feed.kind, feed.origin, feed.boot));
            assert!(a < b, "feeds are out of order: {a:?}, {b:?}");
        }
        self.feeds.iter().for_each(Feed::check_invariants);
    }

    fn limits(&self, kind: TypeId) -> UrgentLimits {
        self.schema[kind].limits.expect("a time-sensitive type")
    }

    /// When a record born at `born` expires, allowing for a slow clock here.
    pub fn expires(&self, kind: TypeId, born: i64) -> Time {
        let expiry = i64::try_from(self.limits(kind).expiry.as_micros()).unwrap_or(i64::MAX);
        Time(born.saturating_add(expiry - expiry / DRIFT_DIVISOR).max(0) as u64)
    }

    /// Whether any time-sensitive record is young enough to need prompt acknowledgements.
    pub fn is_active(&self, now: Time) -> bool {
        self.feeds.iter().any(|feed| !feed.parts.is_empty() && now - feed.updated < Duration::from_secs(2))
    }

    /// Whether this node and those in range write so little that most rounds have nothing to acknowledge.
    pub fn is_sparse(&self, now: Time, links: &Links) -> bool {
        let near = self.active_feeds().filter(|(_, feed)| feed.is_own || links.heard.contains(feed.origin));
        let mut recent = near
            .flat_map(|(_, feed)| feed.parts.iter().rev().take_while(|part| now < part.arrived + DEADLINE));
        recent.nth(SPARSE_PARTS).is_none()
    }

    fn post(&mut self, now: Time, record: Record) {
        let RecordId { kind, origin, boot, .. } = record.id;
        let has_run = self.is_written_since_start(&record)
            || self.find_feed(kind, origin, boot).is_ok_and(|feed| self.feeds[feed].has_spoken);
        self.board.post(now, record, has_run, self.schema[kind].policy, self.limits(kind).expiry);
    }

    /// The index of a feed, or else where it belongs.
    fn find_feed(&self, kind: TypeId, origin: NodeId, boot: BootId) -> Result<usize, usize> {
        self.feeds.binary_search_by_key(&(kind, origin, boot), |feed| (feed.kind, feed.origin, feed.boot))
    }

    fn open_feed(&mut self, kind: TypeId, origin: NodeId, boot: BootId) -> usize {
        self.find_feed(kind, origin, boot).unwrap_or_else(|index| {
            let is_own = (origin, boot) == (self.me, self.boot);
            self.feeds.insert(index, Feed::new(&self.schema, kind, origin, boot, is_own));
            index
        })
    }

    /// The feeds that are acknowledged and sent.
    fn active_feeds(&self) -> impl Iterator<Item = (usize, &Feed)> {
        self.feeds.iter().enumerate().filter(|(_, feed)| feed.is_active())
    }

    fn own_feeds(&self) -> impl Iterator<Item = (usize, &Feed)> {
        self.active_feeds().filter(|(_, feed)| feed.is_own)
    }

    /// Whether something here waits for a commit.
    pub fn has_staged(&self) -> bool {
        !self.staged.is_empty() || !self.confirmations.staged.is_empty()
    }

    /// Whether a crash would forget that a value has been shown.
    pub fn has_unsaved_trace(&self) -> bool {
        self.traces.is_unsaved
    }

    pub fn take_staged(&mut self) -> AfterCommit {
        self.traces.is_unsaved = false;
        self.level.taken += self.staged.len();
        AfterCommit {
            posts: std::mem::take(&mut self.staged),
            saves: std::mem::take(&mut self.confirmations.staged),
        }
    }

    pub fn settle(&mut self, now: Time, staged: AfterCommit) {
        self.level.posted += staged.posts.len();
        staged.posts.into_iter().for_each(|record| self.post(now, record));
        self.confirmations.saved.extend(staged.saves.into_iter().map(|save| (save, now)));
    }

    /// Drops what has expired.
    pub fn sweep(&mut self, now: Time, store: &mut Store) {
        self.post_held(now, store);
        self.sweep_board(now, store);
        self.traces.sweep(now, store);
        self.load.sweep(now);
        self.confirmations.sweep(now);
        self.reports.forget(store.retired);
        self.thinning.values_mut().for_each(|thinning| thinning.sweep(now));
        for feed in &mut self.feeds {
            feed.sweep(now);
        }
        // An empty feed is kept a while, so that a late copy of one of its parts is known for what it is.
        self.feeds.retain(|feed| feed.is_current || !feed.parts.is_empty() || now - feed.updated < BRIEF);
    }

    /// The bytes of living records that `node` has not acknowledged.
    pub fn owed(&self, now: Time, node: NodeId) -> u64 {
        let feeds = self.active_feeds().map(|(_, feed)| feed).filter(|feed| feed.origin != node);
        let lacking = feeds.flat_map(|feed| feed.lacking(node)).map(|(_, part)| part);
        lacking.filter(|part| part.is_live(now)).map(|part| part.bytes.len() as u64).sum()
    }

    /// The nodes that a frame for `audience` is meant to reach.
    fn reach(&self, now: Time, links: &Links, audience: NodeSet) -> NodeSet {
        match self.schema.team.radio.broadcast {
            true => audience,
            false => audience
                .iter()
                .filter(|&node| {
                    links.heard.contains(node)
                        || links.is_calling(now, node) && !links.peer(node).other_roster
                })
                .collect(),
        }
    }
}

/// The record that starts with part `first`, if all of it is here.
fn assemble(feed: &Feed, first: u64) -> Option<Record> {
    assemble_whole(feed, first).map(|whole| whole.record)
}

/// A record with what its parts say about it.
struct Whole {
    record: Record,
    /// The age that a survivor had when the feed's boot began.
    age_millis: u64,
    /// Whether its version may be ahead of its origin's clock.
    is_ahead: bool,
}

fn assemble_whole(feed: &Feed, first: u64) -> Option<Whole> {
    let parts = feed.record_at(first)?;
    let expires = feed.parts.range(parts.clone()).map(|part| part.expires).max();
    let bytes = feed.open(parts)?;
    let mut input = Take(bytes.strip_prefix(&[0]).unwrap_or(&bytes));
    let is_survivor = input.0.len() < bytes.len();
    let (boot, age) = if is_survivor { (BootId(input.array()?), input.varint()?) } else { (feed.boot, 0) };
    let seq = input.varint().filter(|seq| *seq > 0)?;
    let (version, length) = (if feed.is_latest { seq } else { input.varint()? }, input.varint()?);
    let (seq, length) = match length.checked_sub(coder::HAS_SEQ).filter(|_| feed.is_latest) {
        Some(length) => (input.varint().filter(|seq| *seq > 0)?, length),
        None => (seq, length),
    };
    let key = str::from_utf8(input.bytes((length / 2).try_into().ok()?)?).ok()?.to_owned();
    let id = RecordId { kind: feed.kind, origin: feed.origin, boot, seq };
    let record = Record { id, key, version, payload: bytes.slice_ref(input.0), expires };
    Some(Whole { record, age_millis: age, is_ahead: length % 2 == 1 })
}
