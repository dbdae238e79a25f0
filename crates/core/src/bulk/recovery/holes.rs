//! Gives up on bytes that nobody has, so that they do not block their stream for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{Role, Time};

use crate::bulk::{Bulk, Context};
use crate::store::{Stage, Store};
use crate::wire::{Ancestry, RunName};

/// How long a hole must stand before anything is said about it.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// How long a teammate that is out of range is waited for, if it may hold what the neighbours have pruned.
const ABSENCE: Duration = Duration::from_secs(30);
/// By then no neighbour believes in a way to a node that has left.
const FORGOTTEN: Duration = Duration::from_secs(300);
/// The holes of one run that are inquired about at once.
const AT_ONCE: usize = 8;
/// A new disk reads up to this many bytes of a node's claim messages. That is some 500 grants, and a second of a full 1 Mbps.
const CLAIMS_HISTORY_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct Holes {
    /// The first hole of each run that has one.
    stuck: BTreeMap<RunNo, Stuck>,
    /// Whether this boot began on a disk that is new or behind.
    is_disk_new: bool,
    /// The runs of claim messages whose history has been skipped or found short. What comes later may be the snapshot.
    weighed: BTreeSet<RunNo>,
    pub given_up: u64,
}

#[derive(Clone, Copy)]
struct Stuck {
    prefix: u64,
    since: Time,
    /// Since when nothing has been done about it.
    idle_since: Time,
    /// When its origin was last worth waiting for.
    awaited_at: Option<Time>,
}

impl Holes {
    pub fn new(store: &Store) -> Self {
        Self {
            is_disk_new: matches!(store.first_stage(), Some(Stage::Behind | Stage::NewLog)),
            ..Self::default()
        }
    }

    /// Whether a run's first hole has long stood still.
    pub fn stands(&self, now: Time, no: RunNo) -> bool {
        self.stuck.get(&no).is_some_and(|stuck| stuck.since + PATIENCE < now)
    }
}

impl Bulk {
    pub fn holes_given_up(&self) -> u64 {
        self.holes.given_up
    }

    /// Reminds neighbours of holes that stand, and inquires about those that may be beyond filling.
    pub(in crate::bulk) fn chase_holes(&mut self, cx: &mut Context) {
        self.tend_inquiries(cx);
        // The way to a far origin may become known only after the summaries.
        for no in Vec::from_iter(self.holes.stuck.keys().copied()) {
            self.skip_claims_history(cx, no);
        }
        let open = cx.store.bulk_runs().filter(|(no, run)| run.prefix() < cx.store.known_end(*no));
        let before = std::mem::take(&mut self.holes.stuck);
        let stuck = |no, prefix| {
            let fresh = Stuck { prefix, since: cx.now, idle_since: cx.now, awaited_at: None };
            before.get(&no).copied().filter(|old| old.prefix == prefix).unwrap_or(fresh)
        };
        self.holes.stuck = open.map(|(no, run)| (no, stuck(no, run.prefix()))).collect();
        let patience = PATIENCE.max(self.intervals.idle_beacon * 2);
        let mut overdue: Vec<_> =
            self.holes.stuck.iter().map(|(no, stuck)| (stuck.idle_since, *no)).collect();
        overdue.retain(|(since, _)| *since + patience < cx.now);
        overdue.retain(|(_, no)| !self.skip_pruned(cx, *no));
        overdue.sort_unstable();
        for (_, no) in overdue.into_iter().take(2) {
            self.holes.stuck.entry(no).and_modify(|stuck| stuck.idle_since = cx.now);
            self.remind_of_hole(cx, no);
            let holes: Vec<_> = cx.store[no].done.gaps(&(0..cx.store.known_end(no))).take(AT_ONCE).collect();
            for hole in holes {
                let name = cx.store[no].name;
                if !self.may_be_lost(cx, no, hole.start) {
                    continue;
                } else if (name.kind, name.origin) == (cx.store.schema.claims, cx.store.me) {
                    // A snapshot makes up for claim messages. An inquiry would wait for a dead node, whose
                    // retirement may be among the messages that this hole holds up.
                    cx.store.lose_link(no);
                    self.give_up(cx, no, hole, "no neighbour has these claim messages");
                } else {
                    self.inquire(cx, no, hole);
                }
            }
        }
    }

    /// Has a disk that is new or behind skip a long history of claim messages, as teammates keep while one of them is away.
    /// The gap makes it ask for a snapshot, so the origin must be in reach.
    pub(in crate::bulk) fn skip_claims_history(&mut self, cx: &mut Context, no: RunNo) {
        let RunName { kind, origin, .. } = cx.store[no].name;
        let may_skip = self.holes.is_disk_new
            && kind == cx.store.schema.claims
            && !self.holes.weighed.contains(&no)
            && cx.store[no].ancestry != Ancestry::Unknown
            && (origin == cx.store.me || cx.links.nearer_to(cx.now, origin).is_some());
        if may_skip {
            self.holes.weighed.insert(no);
            let history = cx.store[no].prefix()..cx.store.known_end(no);
            if history.end > history.start + CLAIMS_HISTORY_BYTES {
                self.give_up(cx, no, history, "a snapshot comes sooner than these claim messages");
            }
        }
    }

    /// Gives up on what the neighbours have pruned. Returns whether there was any.
    ///
    /// All who were owed those bytes have acknowledged them: this node has lost its disk since, or is new. An inquiry
    /// could stand for ever: a node beyond the neighbours may still hold them, and no neighbour would pass them on.
    /// So in the end only those count who would send them. A holder on a faint link leaves that to the well heard.
    fn skip_pruned(&mut self, cx: &mut Context, no: RunNo) -> bool {
        if may_soon_share(cx, no) {
            self.holes.stuck.entry(no).and_modify(|stuck| stuck.since = cx.now);
            return false;
        }
        let (view, run) = (&self.views[no as usize], &cx.store[no]);
        // The others prune without regard to an observer, which would lose more for each moment that it waits.
        let is_patient = cx.store.role() != Role::Observer && cx.now < self.holes.stuck[&no].since + ABSENCE;
        let (asked, awaited) = match is_patient {
            true => (cx.store.teammates() | cx.links.neighbours, cx.store.awaited()),
            false => (
                cx.store.teammates() & cx.links.neighbours & cx.links.takers(run.name.kind),
                cx.suppliers(no),
            ),
        };
        let holders = view.spread.at(run.prefix()).done & asked;
        let near = holders & cx.links.well_heard(cx.store.me);
        let holders = if is_patient || near.is_empty() { holders } else { near };
        let pruned = holders.iter().map(|node| view.nodes[node.index()].pruned).min().unwrap_or(0);
        let gone = run.prefix()..pruned;
        let skips = !gone.is_empty() && view.known.covers(awaited) && run.ancestry != Ancestry::Unknown;
        let stuck = self.holes.stuck.get_mut(&no).expect("it is overdue");
        if (!gone.is_empty() || stuck.awaited_at.is_some()) && is_worth_waiting(cx, no, stuck.since) {
            stuck.awaited_at = Some(cx.now);
        }
        // An origin that returns is first heard of through others, or faintly. It gets the time that any teammate does.
        let waits = stuck.awaited_at.is_some_and(|at| cx.now < at + ABSENCE)
            && (cx.store.teammates() - holders).contains(cx.store[no].name.origin);
        let skips = skips && (is_patient || !waits);
        if skips {
            self.give_up(cx, no, gone, "the neighbours have pruned these bytes");
        }
        skips
    }

    /// How much of a run this node says that it has pruned. What it has skipped counts, once no neighbour needs what it holds before that.
    pub(in crate::bulk) fn told_pruned(&self, cx: &Context, no: RunNo) -> u64 {
        let skipped = cx.store.skipped_as_pruned(no);
        let needed =
            skipped.last().and_then(|last| self.first_needed(cx, no, last.start)).unwrap_or(u64::MAX);
        let passed = skipped.iter().take_while(|skipped| skipped.start <= needed);
        passed.map(|skipped| skipped.end).fold(cx.store[no].pruned, u64::max)
    }

    /// Where the first held bytes before `end` start that a neighbour may still need.
    ///
    /// Prefixes do not show that. Carriers share the bytes out, and a neighbour that has them all stands at the first hole.
    fn first_needed(&self, cx: &Context, no: RunNo, end: u64) -> Option<u64> {
        let (owed, routes) = (cx.sharing(no) & cx.store.owed_to(no), self.routes(cx, no));
        let carriers = cx.suppliers(no) - owed;
        // With nobody to send to, all of it may yet be needed.
        let is_alone = owed.is_empty() && (carriers & routes.listeners()).is_empty();
        let is_needed = |held: &&Range<u64>| {
            let spans = self.views[no as usize].spread.from(held.start);
            (spans.take_while(|(span, _)| span.start < held.end))
                .any(|(span, _)| !span.done.covers(owed) || !routes.want(carriers - span.done).is_empty())
        };
        cx.store.held(no).overlapping(0..end).find(|held| is_alone || is_needed(held)).map(|held| held.start)
    }

    pub(super) fn give_up(&mut self, cx: &mut Context, no: RunNo, lost: Range<u64>, why: &str) {
        if cx.store.put_void(no, &lost) {
            cx.store.note_skipped(no, lost.end);
            tracing::warn!(name = ?cx.store[no].name, ?lost, "{why}; subscribers are told of a gap");
            self.holes.given_up += 1;
            self.tell(cx, no, lost);
            self.wake(no);
        }
    }

    fn may_be_lost(&self, cx: &Context, no: RunNo, offset: u64) -> bool {
        let origin = cx.store[no].name.origin;
        let holders = self.views[no as usize].spread.at(offset).done & cx.suppliers(no);
        holders.is_empty() && (origin == cx.store.me || cx.store.retired.contains(origin))
    }
}

/// Whether a teammate in range has other terms for the type of an `all` run, as while a team file is being handed out.
fn may_soon_share(cx: &Context, no: RunNo) -> bool {
    let name = &cx.store.schema[cx.store[no].name.kind].name;
    let differs = |node| cx.links.session(node).kinds.unshared().any(|other| other == name);
    cx.store.is_ordered(no) && (cx.store.teammates() & cx.links.neighbours).iter().any(differs)
}

/// Whether the origin may yet bring a newcomer what the neighbours have pruned of an `all` run.
///
/// An origin that is in reach through others may never be a neighbour, and needs the acknowledgement. So only the records
/// that the neighbours had at first may wait behind the hole.
fn is_worth_waiting(cx: &mut Context, no: RunNo, since: Time) -> bool {
    let RunName { kind, origin, .. } = cx.store[no].name;
    cx.store.me.index() >= cx.store.schema.team.founders().len()
        && cx.store.is_ordered(no)
        && kind != cx.store.schema.claims
        && cx.store.end_when_found_pruned(no) >= cx.store[no].end
        && cx.store[no].children.is_empty()
        && !cx.store.is_guest()
        && (cx.store.keeping_teammates() - cx.links.neighbours).contains(origin)
        && (cx.now < since + FORGOTTEN || cx.links.nearer_to(cx.now, origin).is_none())
}
