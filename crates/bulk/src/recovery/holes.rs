//! Gives up on bytes that nobody has, so that they do not block their stream for ever.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, Role, Time};
use rille_wire::Ancestry;

use crate::{Bulk, Context};

/// How long a hole must stand before anything is said about it.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// How long a teammate that is out of range is waited for, if it may hold pruned bytes that no keeper is owed.
const ABSENCE: Duration = Duration::from_secs(30);
/// The holes of one run that are inquired about at once.
const AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Holes {
    /// The first hole of each run that has one.
    stuck: BTreeMap<RunNo, Stuck>,
    pub given_up: u64,
}

#[derive(Clone, Copy)]
struct Stuck {
    prefix: u64,
    since: Time,
    /// Since when nothing has been done about it.
    idle_since: Time,
    /// Until then a skip has just been made, and the next needs no patience.
    hurried_until: Time,
}

impl Holes {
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
    pub(crate) fn chase_holes(&mut self, cx: &mut Context) {
        self.tend_inquiries(cx);
        self.tend_recalls(cx);
        let open = cx
            .store
            .bulk_runs()
            .filter(|(no, run)| !run.is_fetching_recalled() && run.prefix() < cx.store.known_end(*no));
        let before = std::mem::take(&mut self.holes.stuck);
        let stuck = |no, prefix| {
            let hurried_until = before.get(&no).map_or(Time::ZERO, |old| old.hurried_until);
            let fresh = Stuck { prefix, since: cx.now, idle_since: cx.now, hurried_until };
            before.get(&no).copied().filter(|old| old.prefix == prefix).unwrap_or(fresh)
        };
        self.holes.stuck = open.map(|(no, run)| (no, stuck(no, run.prefix()))).collect();
        let halted = self.holes.stuck.keys().copied().filter(|no| !self.is_being_filled(cx, *no)).collect();
        cx.store.set_halted(halted);
        let patience = PATIENCE.max(self.intervals.idle_beacon * 2);
        let mut overdue = Vec::new();
        for (no, Stuck { idle_since, hurried_until, .. }) in self.holes.stuck.clone() {
            let is_overdue = idle_since + patience < cx.now;
            if (is_overdue || cx.now < hurried_until || cx.store.is_for_askers(no))
                && self.skip_pruned(cx, no)
            {
                self.holes.stuck.entry(no).and_modify(|stuck| stuck.hurried_until = cx.now + patience);
            } else if is_overdue {
                overdue.push((idle_since, no));
            }
        }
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

    /// Calls wait for claim messages, and a snapshot makes up for any that are skipped. So those that are pruned get no patience.
    pub(crate) fn skip_pruned_claims(&mut self, cx: &mut Context, no: RunNo) {
        if cx.store[no].name.kind == cx.store.schema.claims {
            self.skip_pruned(cx, no);
        }
    }

    /// Whether the first hole of a run moves, a neighbour has its bytes to send, or only this node's room holds it up.
    fn is_being_filled(&self, cx: &Context, no: RunNo) -> bool {
        let (view, prefix) = (&self.views[no as usize], cx.store[no].prefix());
        let sends =
            |node: NodeId| view.nodes[node.index()].pruned <= prefix && !cx.store.refuses(no, prefix, node);
        match self.holes.stands(cx.now, no) {
            true => {
                let is_refused = cx.store.limit(no).is_some_and(|limit| limit <= prefix);
                is_refused && !cx.suppliers(no).is_empty()
                    || (view.spread.at(prefix).done & cx.suppliers(no) & cx.store.owed_to(no))
                        .iter()
                        .any(sends)
            }
            false => !cx.suppliers(no).is_empty(),
        }
    }

    /// Gives up on what the neighbours have pruned. Returns whether there was any.
    ///
    /// All who were owed those bytes have acknowledged them: whoever lacks them has lost its disk since, or is new.
    fn skip_pruned(&mut self, cx: &mut Context, no: RunNo) -> bool {
        if may_soon_share(cx, no) {
            self.holes.stuck.entry(no).and_modify(|stuck| stuck.since = cx.now);
            return false;
        }
        let (run, nodes) = (&cx.store[no], &self.views[no as usize].nodes);
        let is_owed = match cx.store.is_carried(no) {
            _ if cx.store.is_for_askers(no) => false,
            true => cx.store.acked_by_all(no) <= run.prefix(),
            false => {
                cx.store.has_records(no)
                    && (!cx.store.is_guest() || cx.store.named_observers(no).contains(cx.store.me))
            }
        };
        let pruned = run.prefix()..nodes.iter().map(|node| node.pruned).max().unwrap_or(0);
        let gone = match () {
            () if pruned.is_empty() || run.ancestry == Ancestry::Unknown => None,
            () if is_owed => self.recall(cx, no, pruned),
            () => self.pruned_by_suppliers(cx, no),
        };
        gone.map(|gone| self.give_up(cx, no, gone, "the teammates have pruned these bytes")).is_some()
    }

    /// The next bytes of a run that all have pruned who would send them. A holder on a faint link leaves that to the well heard.
    ///
    /// That is enough for claim messages, which a snapshot makes up for, for offered files, and for what only an observer lacks.
    fn pruned_by_suppliers(&self, cx: &Context, no: RunNo) -> Option<Range<u64>> {
        let (view, run) = (&self.views[no as usize], &cx.store[no]);
        // The others prune without regard to an observer, which would lose more for each moment that it waits.
        // One that is waited for recalls, but only once its carrier has skipped.
        // Calls wait for claim messages, and lose nothing by a gap.
        let is_patient = cx.store.role() != Role::Observer
            && cx.store.has_records(no)
            && !cx.store.is_for_askers(no)
            && !cx.store.is_kept_for_observer(no)
            && cx.now < self.holes.stuck[&no].since + ABSENCE;
        let (asked, awaited) = match is_patient {
            true => (cx.store.teammates() | cx.links.neighbours, cx.store.awaited()),
            false => (
                cx.store.teammates() & cx.links.neighbours & cx.links.takers(run.name.kind),
                cx.suppliers(no) & cx.links.well_heard(cx.store.me),
            ),
        };
        let holders = view.spread.at(run.prefix()).done & asked;
        let near = holders & cx.links.well_heard(cx.store.me);
        let holders = if is_patient || near.is_empty() { holders } else { near };
        let pruned = holders.iter().map(|node| view.nodes[node.index()].pruned).min().unwrap_or(0);
        let gone = run.prefix()..pruned;
        (!gone.is_empty() && view.known.covers(awaited)).then_some(gone)
    }

    /// How much of a run this node says that it has pruned. What it has skipped counts, once no neighbour needs what it holds before that.
    pub(crate) fn told_pruned(&self, cx: &Context, no: RunNo) -> u64 {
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
        holders.iter().all(|node| cx.store.refuses(no, offset, node))
            && (origin == cx.store.me || cx.store.retired.contains(origin))
    }
}

/// Whether a teammate in range has other terms for the type of an `all` run, as while a team file is being handed out.
fn may_soon_share(cx: &Context, no: RunNo) -> bool {
    let name = &cx.store.schema[cx.store[no].name.kind].name;
    let differs = |node| cx.links.session(node).kinds.unshared().any(|other| other == name);
    cx.store.is_ordered(no) && (cx.store.teammates() & cx.links.neighbours).iter().any(differs)
}
