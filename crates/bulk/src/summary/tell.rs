//! Decides when this node says what it holds of each run.
//!
//! A summary gives the run's prefix and the ranges around what is new, so its cost follows holes and not records.
//! On a broadcast radio news goes out twice. A neighbour that was away is told again from where it left.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use rille_link::AllLinks;
use rille_log::RunNo;
use rille_store::Store;
use rille_types::{MAX_RADIOS, NodeId, NodeSet, Time};
use rille_wire::bucket::Bucket;
use rille_wire::intervals::{Class, ms};
use rille_wire::{Draft, Extent, Item, Summary};

use crate::send::mix::LEAST_BYTES;
use crate::{Bulk, Context};

/// The most that a summary takes without its ranges, and that each range takes in practice.
const SUMMARY_BYTES: usize = 20;
const RANGE_BYTES: usize = 5;
/// How far back summaries are remembered, for a neighbour that turns out to have missed them.
const MEMORY: Duration = Duration::from_secs(30);
/// When news is told again, as a share of its first delay. Both tellings must come before the bytes are sent again.
const SECOND_TELLING: f64 = 0.6;
/// The share of the air in which the whole team tells new boots what the others have heard, and for how long a node
/// can save up its part. Each restart has every node tell every run, which would leave a large team no air for records.
const RETELLING_SHARE: f64 = 0.05;
const RETELLING_BURST: Duration = Duration::from_secs(6);

pub struct Teller {
    outlets: Vec<OutletQueue>,
    /// For each node, the runs that it has missed news of, and from which byte on.
    missed: Vec<BTreeMap<RunNo, u64>>,
    /// Recent summaries: when, to whom, of which run, and their first new byte.
    recent: VecDeque<(Time, NodeSet, RunNo, u64)>,
    /// Airtime for telling a new boot what the others have heard already.
    retellings: Bucket,
    /// For each radio.
    receiving_until: [Time; MAX_RADIOS],
    /// The runs whose last summary gave a limit, each with that limit.
    limits: BTreeMap<RunNo, u64>,
}

struct OutletQueue {
    /// Its radio, and the nodes that its frames are for.
    radio: usize,
    reach: NodeSet,
    /// Those of them that are told by this radio.
    audience: NodeSet,
    pending: BTreeMap<RunNo, Telling>,
    /// The earliest of `pending`, and the earliest about claims.
    due: (Time, Time),
}

#[derive(Default)]
struct Telling {
    due: Time,
    news: RangeSet<u64>,
    /// News that has been told once.
    again: RangeSet<u64>,
    /// Whether this is more than a second telling.
    fresh: bool,
    extent: bool,
    /// The nodes whose own summaries are wanted.
    ask: NodeSet,
}

impl Teller {
    pub fn new(links: &AllLinks, outlets: &[(usize, NodeSet)], team_size: usize) -> Self {
        let share = RETELLING_SHARE / team_size as f64;
        let outlet = |&(radio, reach): &(usize, NodeSet)| OutletQueue {
            radio,
            reach,
            audience: reach & links[radio].talkers(),
            pending: BTreeMap::new(),
            due: (Time::NEVER, Time::NEVER),
        };
        Self {
            outlets: outlets.iter().map(outlet).collect(),
            missed: vec![BTreeMap::new(); team_size],
            recent: VecDeque::new(),
            receiving_until: Default::default(),
            limits: BTreeMap::new(),
            retellings: Bucket::new(share, share * RETELLING_BURST.as_secs_f64(), Time::ZERO),
        }
    }

    pub fn due(&self, outlet: usize) -> (Time, Time) {
        self.outlets[outlet].due
    }

    pub fn audience(&self, outlet: usize) -> NodeSet {
        self.outlets[outlet].audience
    }

    /// Plans a summary for those outlets that reach any of `nodes`.
    fn plan(&mut self, nodes: NodeSet, no: RunNo, due: Time, claims: bool, change: impl Fn(&mut Telling)) {
        for outlet in self.outlets.iter_mut().filter(|outlet| !(outlet.audience & nodes).is_empty()) {
            let telling = outlet.pending.entry(no).or_insert_with(|| Telling { due, ..Telling::default() });
            telling.due = telling.due.min(due);
            change(telling);
            outlet.due = (outlet.due.0.min(due), if claims { outlet.due.1.min(due) } else { outlet.due.1 });
        }
    }

    /// Plans to tell `listeners` where this node stands in a run, and to ask `asked` the same.
    /// Returns how many frames that goes into.
    pub fn follow_up(&mut self, now: Time, no: RunNo, listeners: NodeSet, asked: NodeSet) -> usize {
        self.plan(listeners, no, now, false, |telling| {
            telling.ask |= asked;
            telling.extent = true;
        });
        self.reaching(listeners).count()
    }

    /// Has a frame leave soon for `nodes`, for the sake of another item.
    pub fn hasten(&mut self, now: Time, nodes: NodeSet) {
        for outlet in self.outlets.iter_mut().filter(|outlet| !(outlet.audience & nodes).is_empty()) {
            outlet.due.0 = outlet.due.0.min(now);
        }
    }

    /// Whether something for `nodes` that was due at `then` is still untold.
    pub fn is_behind(&self, nodes: NodeSet, then: Time) -> bool {
        self.reaching(nodes).any(|outlet| outlet.due.0 < then)
    }

    fn reaching(&self, nodes: NodeSet) -> impl Iterator<Item = &OutletQueue> {
        self.outlets.iter().filter(move |outlet| !(outlet.audience & nodes).is_empty())
    }

    pub fn missed(&mut self, no: RunNo, node: NodeId, from: u64) {
        let first = self.missed[node.index()].entry(no).or_insert(from);
        *first = from.min(*first);
    }

    /// Moves each node to the outlet of its best radio, with what it has yet to be told. Returns those that have moved.
    pub fn follow_ways(&mut self, cx: &Context) -> NodeSet {
        let mut moved = NodeSet::EMPTY;
        for index in 0..self.outlets.len() {
            let OutletQueue { radio, reach, audience, .. } = self.outlets[index];
            let links = &cx.links[radio];
            self.outlets[index].audience = reach & links.talkers();
            for node in (audience - links.talkers()).iter() {
                moved.insert(node);
                self.left(node, links.last_heard(node).unwrap_or(Time::ZERO));
                let pending = self.outlets[index].pending.iter();
                let untold = pending.map(|(no, telling)| {
                    (*no, telling.news.first().map_or(cx.store[*no].prefix(), |news| news.start))
                });
                untold.collect::<Vec<_>>().into_iter().for_each(|(no, from)| self.missed(no, node, from));
            }
        }
        moved
    }

    /// Notes that a neighbour has gone, and was last heard at `heard_at`.
    pub fn left(&mut self, node: NodeId, heard_at: Time) {
        let unheard = self.recent.iter().rev().take_while(|(at, ..)| *at + ms(100) > heard_at);
        for (.., no, from) in unheard.filter(|(_, to, ..)| to.contains(node)).copied().collect::<Vec<_>>() {
            self.missed(no, node, from);
        }
    }
}

impl Context<'_> {
    /// The nodes that summaries are for. A retired node that is running would resend for ever without them.
    fn told(&self) -> NodeSet {
        self.store.teammates() | (self.store.retired & self.links.neighbours)
    }
}

impl Bulk {
    /// Plans to tell a neighbour that has arrived what it has missed, starting with the runs that have holes here.
    pub(super) fn catch_up(&mut self, cx: &Context, node: NodeId) {
        // Links often return together, and one telling then serves all. Until then the neighbour sends in vain.
        let (soon, nodes) = (cx.now + self.intervals.fast_beacon / 3, NodeSet::of(node));
        let mut missed: Vec<_> = std::mem::take(&mut self.teller.missed[node.index()]).into_iter().collect();
        missed.sort_by_key(|(no, _)| cx.store[*no].prefix() >= cx.store[*no].end);
        for (no, from) in missed {
            let is_retelling = from == 0 && self.names.has_alias(no);
            if is_retelling && !self.teller.reaching(nodes).any(|outlet| outlet.pending.contains_key(&no)) {
                let air = cx.links.rate(nodes).bytes_time(SUMMARY_BYTES).as_secs_f64();
                self.teller.retellings.spend(cx.now, air * cx.radio.crowd_part());
            }
            let due = if is_retelling { soon.max(self.teller.retellings.solvent_at()) } else { soon };
            self.teller.plan(nodes, no, due, false, |telling| {
                telling.news.insert(from..u64::MAX);
                telling.extent |= from == 0;
            });
        }
    }

    /// Whether bytes have just been coming in on a radio.
    pub fn is_receiving(&self, now: Time, radio: usize) -> bool {
        now < self.teller.receiving_until[radio]
    }

    /// Plans to tell that this node does not need `range`.
    pub(crate) fn tell(&mut self, cx: &Context, no: RunNo, range: Range<u64>) {
        self.teller.receiving_until[cx.radio.radio] = cx.now + cx.radio.intervals.fast_beacon;
        let holds_up_claims = cx.class(no) == Class::Claims && cx.store[no].prefix() < range.start;
        for radio in cx.links.own() {
            let due = match holds_up_claims {
                true => cx.now + radio.intervals.claims_hole_delay(),
                false => cx.now + self.summary_delay_on(cx, radio, no),
            };
            self.teller.plan(cx.told() & radio.talkers(), no, due, false, |telling| {
                telling.news.insert(range.clone());
                telling.fresh = true;
            });
        }
    }

    /// Plans to tell of the runs for which there is room again. Senders wait for that.
    pub(crate) fn tell_of_room(&mut self, cx: &Context) {
        let has_risen = |&(no, told): &(&RunNo, &u64)| {
            let passed = cx.store[*no].prefix().max(*told);
            self.limit(cx.store, *no).is_none_or(|limit| limit > passed)
        };
        for no in self.teller.limits.iter().filter(has_risen).map(|(no, _)| *no).collect::<Vec<_>>() {
            self.teller.limits.remove(&no);
            self.teller.plan(cx.told(), no, cx.now, false, |telling| telling.fresh = true);
        }
    }

    /// Brings forward what `origin` has yet to be told of its own runs. Returns whether there is any such news.
    pub fn tell_at_once(&mut self, now: Time, store: &Store, origin: NodeId) -> bool {
        let pending = self.teller.reaching(NodeSet::of(origin)).flat_map(|outlet| outlet.pending.keys());
        let runs: Vec<_> = pending.copied().filter(|no| store[*no].name.origin == origin).collect();
        runs.iter().for_each(|no| self.teller.plan(NodeSet::of(origin), *no, now, true, |_| ()));
        !runs.is_empty()
    }

    /// Plans to tell all about a run, soon.
    pub fn introduce(&mut self, cx: &Context, no: RunNo) {
        self.introduce_to(cx, no, cx.told());
    }

    /// Plans to tell all about a run to a node that has asked. It may have missed the run's name too.
    pub(crate) fn answer(&mut self, cx: &Context, no: RunNo, asker: NodeId) {
        self.names.retell_run(asker, no);
        self.introduce_to(cx, no, NodeSet::of(asker));
    }

    pub(crate) fn introduce_to(&mut self, cx: &Context, no: RunNo, nodes: NodeSet) {
        let nodes = nodes & cx.told();
        self.teller.plan(nodes, no, cx.now, cx.class(no) == Class::Claims, |telling| {
            telling.news.insert(0..u64::MAX);
            telling.extent = true;
        });
    }

    pub(crate) fn fill_summaries(
        &mut self,
        cx: &Context,
        outlet: usize,
        listeners: NodeSet,
        draft: &mut Draft,
    ) {
        if self.teller.outlets[outlet].due.0 > cx.now {
            return;
        }
        let pending = self.teller.outlets[outlet].pending.iter().filter(|(_, telling)| telling.due <= cx.now);
        // The runs of one boot are cheaper to name together.
        let order = |(no, telling): (&RunNo, &Telling)| {
            (cx.class(*no) != Class::Claims, telling.due, cx.store[*no].last_span().name.boot, *no)
        };
        let mut due: Vec<_> = pending.map(order).collect();
        due.sort_unstable();
        // Claim messages follow in the same frame, and a call waits for them.
        let claims = self.offers(cx, listeners, true).size() as usize;
        let spare = if claims > 0 {
            (claims + LEAST_BYTES).min(draft.room().saturating_sub(2 * SUMMARY_BYTES))
        } else {
            0
        };
        for (.., no) in due {
            let room = draft.room().saturating_sub(spare);
            if room < SUMMARY_BYTES || !self.fill_summary(cx, outlet, no, listeners, room, draft) {
                break;
            }
        }
        let outlet = &mut self.teller.outlets[outlet];
        let earliest = outlet.pending.values().map(|telling| telling.due).min();
        outlet.due = (earliest.unwrap_or(Time::NEVER), Time::NEVER);
        while self.teller.recent.pop_front_if(|(at, ..)| *at + MEMORY < cx.now).is_some() {}
    }

    fn fill_summary(
        &mut self,
        cx: &Context,
        outlet: usize,
        no: RunNo,
        listeners: NodeSet,
        room: usize,
        draft: &mut Draft,
    ) -> bool {
        let (run, telling) = (&cx.store[no], &self.teller.outlets[outlet].pending[&no]);
        let fitting =
            ((room - SUMMARY_BYTES) / RANGE_BYTES).saturating_sub(cx.store.given_up(no).told_holes());
        let (prefix, most) = (run.prefix(), fitting.min(200));
        let news: RangeSet<u64> = telling.news.iter().chain(telling.again.iter()).cloned().collect();
        let repeated = repeated_ranges(cx, listeners).min(most / 2);
        let mut ranges: Vec<_> = run.done.overlapping(prefix + 1..u64::MAX).take(repeated).cloned().collect();
        let mut untold_from = None;
        for range in news.iter().flat_map(|news| run.done.overlapping(news)) {
            if range.start > prefix && ranges.last().is_none_or(|last| last.start < range.start) {
                if ranges.len() == most {
                    untold_from = Some(range.start);
                    break;
                }
                ranges.push(range.clone());
            }
        }
        if untold_from.is_some() && ranges.len() < 4 {
            return false;
        }
        // Bytes of this boot's own run do not exist for others until they are durable.
        let (prefix, end) = if cx.store.is_current(no) {
            ranges.retain(|range| range.end <= run.sent);
            // Damage may take bytes that were never sent, and the writer must then not seem to have everything.
            // Recalled bytes are no such hole: they stay durable, and the byte after those may never be written.
            let is_damaged = run.done.gaps(&(run.durable()..cx.store.known_end(no))).next().is_some();
            let hole_end = if is_damaged { run.durable() + 1 } else { 0 };
            (run.durable().min(prefix), run.durable().max(run.sent).max(hole_end))
        } else {
            (prefix, run.end)
        };
        let extent = (telling.extent || cx.store.is_current(no))
            .then(|| Extent { end, pruned: self.told_pruned(cx, no) });
        let (ack, limit) = (cx.store.own_ack(no), self.limit(cx.store, no));
        // The answer to another node's question may have come meanwhile.
        let ask = (telling.ask & listeners) - self.views[no as usize].known;
        let as_carrier = !cx.store.is_recipient(no, cx.store.me);
        let summary =
            |run| Item::Summary(Summary { run, prefix, ack, as_carrier, ask, extent, limit, ranges });
        self.tell_history(cx, no, listeners, draft);
        if !self.names.push(cx.store, no, listeners, draft, summary) {
            return false;
        }
        self.views[no as usize].told_custody = ack.custody;
        self.teller.limits.extend(limit.map(|limit| (no, limit)));
        self.note_told(cx, outlet, no, listeners, untold_from);
        true
    }

    fn note_told(
        &mut self,
        cx: &Context,
        outlet: usize,
        no: RunNo,
        listeners: NodeSet,
        untold_from: Option<u64>,
    ) {
        let again_at = cx.now + self.summary_delay(cx, no).mul_f64(SECOND_TELLING);
        let OutletQueue { audience, pending, .. } = &mut self.teller.outlets[outlet];
        let (audience, mut told) = (*audience, pending.remove(&no).expect("it was due"));
        let run = &cx.store[no];
        let from = told.news.first().map_or(run.prefix(), |range| range.start);
        if let Some(untold_from) = untold_from {
            told.news.remove(0..untold_from);
            told.again.remove(0..untold_from);
            pending.insert(no, Telling { extent: false, ask: NodeSet::EMPTY, ..told });
        } else if told.fresh && cx.radio.intervals.broadcast || run.durable() < run.prefix() {
            let again = if told.fresh { told.news } else { RangeSet::new() };
            pending.insert(no, Telling { due: again_at, again, ..Telling::default() });
        }
        self.teller.recent.push_back((cx.now, listeners, no, from));
        for node in (audience - listeners).iter() {
            self.teller.missed(no, node, from);
        }
    }
}

/// How many of a run's first ranges each summary gives, news or not.
///
/// On a bad link both tellings of news are often lost, and senders work on the first holes that they know of.
/// This is none at a loss of 20%, 12 at a half, and 72 at 90%.
fn repeated_ranges(cx: &Context, listeners: NodeSet) -> usize {
    let senders = listeners & cx.links.well_heard(cx.store.me);
    let loss = senders.iter().map(|node| 1.0 - cx.links.delivery(cx.store.me, node)).fold(0.0, f64::max);
    (100.0 * loss.powi(3)) as usize
}
