//! Passes acknowledgements on, so that a node learns of receipt several hops away.
//!
//! Pruning, carriers and waits for a distant node depend on this. It rides in frames that leave anyway. Each change is
//! told to every teammate that does not hear its node, whenever that teammate is next in range, in a small share of the
//! air. A teammate reports hearing a node for a while after that has left, so it is told the node's last changes again when
//! it ceases to. What is lost all the same comes with a slow tour of all figures, debts first, or in answer to a lower figure.
//! A wait tells its figure as a question, which goes on towards the node that it is about. A neighbour on a faint link counts as far for that.
//!
//! An acknowledgement that is passed on only rises, except in a run with carriers, which must learn that a keeper has
//! lost its disk. There a neighbour that sees one fall counts a *setback*, which voids that keeper's figures for the whole
//! stream wherever it is heard. Figures with fewer are ignored. Whoever tells one is told the count, which it may have lost
//! with its own disk.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_log::RunNo;
use rille_store::{Run, Store};
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::bucket::Bucket;
use rille_wire::intervals::{Class, Intervals};
use rille_wire::{Ack, Custody, Draft, Item};

use super::translate::Stretch;
use crate::{Bulk, Context};

const GAP: Duration = Duration::from_secs(2);
/// For this long after nodes meet, a link that seems to work one way has most likely just not been reported yet.
const MEETING: Duration = Duration::from_secs(4);
/// The share of the air in which a node and its neighbours tell changes, and for how long a node can save up its part.
const SHARE: f64 = 0.005;
const BURST: Duration = Duration::from_secs(4);
/// However slow the radio is, this many changes may be told in each gap.
const LEAST_CHANGES: usize = 4;
/// How often each teammate is told of a change.
const TELLINGS: usize = 3;
/// On the lossiest link, a node reports hearing one that has left for about this many idle beacons.
const STALE_BEACONS: u32 = 32;

/// A run, and the node that has acknowledged some of it.
type Pair = (RunNo, NodeId);

pub struct RelayedAcks {
    /// Each change, with the nodes that have yet to be told for the first time, the second, and so on.
    untold: BTreeMap<Pair, [NodeSet; TELLINGS]>,
    /// The changes that were due to listeners while those reported hearing their node, and until when that may prove stale.
    overheard: BTreeMap<Pair, (NodeSet, Time)>,
    stale_time: Duration,
    /// Each with the nodes that have told it with too few setbacks, or that may know more, and whether a wait asks for that.
    disputed: BTreeMap<Pair, (NodeSet, bool)>,
    /// The [`faint`] neighbours, as of the last tick.
    faint: NodeSet,
    /// For each outlet.
    rounds: Vec<OutletProgress>,
    air: Bucket,
    /// The runs of this node's own whose acknowledgements have changed.
    own: Vec<RunNo>,
    /// When custodians were last asked for their word, and about which run.
    sought_custody: (Time, RunNo),
}

/// How far one outlet has got.
#[derive(Clone, Default)]
struct OutletProgress {
    /// The changes that are to be told next. Each gets its turn before any gets another.
    queue: VecDeque<Pair>,
    queued_at: Time,
    /// The listeners whose own runs have been put first.
    met: NodeSet,
    /// Counts through all pairs.
    turn: usize,
    /// The last of the [debts](next_debt) that was told.
    debt: Option<Pair>,
    sent_at: Time,
}

impl RelayedAcks {
    pub fn new(intervals: &Intervals, outlets: usize) -> Self {
        Self {
            untold: BTreeMap::new(),
            overheard: BTreeMap::new(),
            stale_time: intervals.idle_beacon * STALE_BEACONS,
            disputed: BTreeMap::new(),
            faint: NodeSet::EMPTY,
            rounds: vec![OutletProgress::default(); outlets],
            air: Bucket::new(SHARE, SHARE * BURST.as_secs_f64(), Time::ZERO),
            own: Vec::new(),
            sought_custody: (Time::ZERO, 0),
        }
    }

    fn plan(&mut self, pair: Pair, nodes: NodeSet) {
        let untold = self.untold.entry(pair).or_insert([NodeSet::EMPTY; TELLINGS]);
        untold.iter_mut().for_each(|untold| *untold |= nodes - NodeSet::of(pair.1));
    }

    /// Plans to tell all of a run to a node that may have forgotten it, or of which this boot knows nothing.
    pub fn retell(&mut self, store: &Store, no: RunNo, listener: NodeId) {
        for node in store.followed(no).iter().filter(|node| says_something(store, (no, *node))) {
            self.plan((no, node), NodeSet::of(listener));
        }
    }

    /// Plans a node's last changes again for the listeners that have ceased to hear it. They may have missed its own word,
    /// and have ignored hearsay of what they took for a neighbour.
    fn follow_departures(&mut self, cx: &Context, listeners: NodeSet, hearers: &[NodeSet]) {
        let (teammates, present, mut missed) = (cx.store.teammates(), present(cx, listeners), Vec::new());
        self.overheard.retain(|&pair, (nodes, until)| {
            let parted = (*nodes & listeners) - hearers[pair.1.index()];
            missed.extend((!parted.is_empty()).then_some((pair, parted)));
            *nodes -= if *until < cx.now { parted | present } else { parted };
            !(*nodes & teammates).is_empty()
        });
        missed.into_iter().for_each(|(pair, nodes)| self.plan(pair, nodes));
    }

    /// Queues the changes that `listeners` have yet to be told, and sets aside those that they hear for themselves.
    fn queue(&mut self, cx: &Context, outlet: usize, listeners: NodeSet, unaware: &[NodeSet]) {
        let hearers = hearers(cx, listeners);
        self.follow_departures(cx, listeners, &hearers);
        let (teammates, mut due) = (cx.store.teammates(), Vec::new());
        self.untold.retain(|&pair, untold| {
            if !(untold[TELLINGS - 1] & listeners).is_empty() {
                let is_news = says_something(cx.store, pair);
                let needy = if is_news { unaware[pair.1.index()] } else { NodeSet::EMPTY };
                let hearing = untold[TELLINGS - 1] & hearers[pair.1.index()];
                if is_news && !hearing.is_empty() {
                    let (nodes, until) = self.overheard.entry(pair).or_default();
                    (*nodes, *until) = (*nodes | hearing, cx.now + self.stale_time);
                }
                untold.iter_mut().for_each(|nodes| *nodes -= listeners - needy);
                let told = untold.iter().position(|nodes| !(*nodes & listeners).is_empty());
                due.extend(told.map(|told| (told, pair)));
            }
            !(untold[TELLINGS - 1] & teammates).is_empty()
        });
        due.sort_unstable();
        let round = &mut self.rounds[outlet];
        // A contact may be short, and only a run's origin has waits on it.
        let is_awaited = |pair: &Pair| (listeners - round.met).contains(cx.store[pair.0].name.origin);
        let (awaited, others): (Vec<_>, Vec<_>) = due.into_iter().map(|(_, pair)| pair).partition(is_awaited);
        if round.queue.is_empty() {
            round.queue = others.into();
        }
        round.queue.retain(|pair| !is_awaited(pair));
        awaited.into_iter().rev().for_each(|pair| round.queue.push_front(pair));
        (round.queued_at, round.met) = (cx.now, listeners);
    }

    pub fn note_own(&mut self, no: RunNo) {
        if !self.own.contains(&no) {
            self.own.push(no);
        }
    }
}

impl Bulk {
    /// Takes a node's own word for what it has fsynced. That may be less than before.
    pub(super) fn acknowledge(&mut self, cx: &mut Context, no: RunNo, node: NodeId, mut ack: Ack) {
        let (run, is_counted) =
            (&cx.store[no], cx.store.has_carriers(no) && cx.store.followed(no).contains(node));
        // An origin that has all of its run will have whatever it adds.
        if is_counted && node == run.name.origin && ack.to >= run.end {
            ack = ack.of_writer();
        } else if cx.store.is_out_of_role(node, ack) {
            ack = Ack::default();
        }
        let has_fallen =
            is_counted && (ack.to < run.ack(node).to || ack.to == 0 && cx.store.presumed(no, node).is_some());
        self.note_acked(cx, no, node, ack);
        if has_fallen {
            self.note_setbacks(cx, no, node, cx.store.setbacks(no, node) + 1);
        }
    }

    /// Plans to tell a new count with each of the stream's figures, since whoever hears it drops the old ones.
    fn note_setbacks(&mut self, cx: &mut Context, no: RunNo, node: NodeId, count: u64) {
        cx.store.set_setbacks(no, node, count);
        for no in stream_of(cx.store, no) {
            self.hearsay.plan((no, node), cx.store.teammates());
        }
    }

    fn note_acked(&mut self, cx: &mut Context, no: RunNo, node: NodeId, ack: Ack) {
        if cx.store.set_ack(no, node, ack) {
            self.ways.note_progress(node);
            self.hearsay.plan((no, node), cx.store.teammates());
            if cx.store[no].name.origin == cx.store.me {
                self.hearsay.note_own(no);
            }
            self.move_window(cx, no);
        }
    }

    /// Has a carrier that is short of room ask for more of a run at once. Only one window crosses it in each round.
    fn move_window(&mut self, cx: &mut Context, no: RunNo) {
        if cx.store.is_carried(no) && !cx.store.has_room(Class::Key) {
            let before = cx.store[no].delivered;
            cx.store.follow_keepers(cx.now, no);
            if cx.store[no].delivered != before {
                self.introduce(cx, no);
            }
        }
    }

    /// The own runs whose acknowledgements have changed since the last call.
    pub fn take_acknowledged(&mut self) -> Vec<RunNo> {
        std::mem::take(&mut self.hearsay.own)
    }

    pub(super) fn take_hearsay(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        stretch: &Stretch,
        node: NodeId,
        (theirs, setbacks): (Ack, u64),
        asks: bool,
    ) {
        let (no, ours) = (stretch.no, cx.store.setbacks(stretch.no, node));
        if !cx.store.followed(no).contains(node) || cx.store.is_out_of_role(node, theirs) {
            return;
        } else if setbacks < ours {
            return self.hearsay.disputed.entry((no, node)).or_default().0.insert(from);
        }
        let has_fallen = setbacks > ours && cx.store.has_carriers(no);
        if has_fallen {
            // The fall may reach runs that lie beyond the teller's figure, and so have no stretch.
            stream_of(cx.store, no).into_iter().for_each(|no| self.note_acked(cx, no, node, Ack::default()));
        }
        let (known, goes_on_alike) = (cx.store[no].ack(node), stretch.theirs.end == u64::MAX);
        // A neighbour speaks for itself. Taking a higher figure all the same shows when it has to be taken back.
        let is_near = (cx.links.neighbours - self.hearsay.faint).contains(node);
        if !is_near || cx.store.has_carriers(no) {
            // An origin that has all of the teller's run may lack a branch that has left it.
            let has_all = theirs.to == u64::MAX && goes_on_alike;
            let custody = stretch.custody(known, theirs, known.to == u64::MAX);
            let ack =
                if has_all { Ack { custody, ..Ack::WRITER } } else { stretch.ack(known, theirs, false) };
            let custody = if is_near && ack.to == known.to { known.custody } else { ack.custody };
            self.note_acked(cx, no, node, Ack { custody, ..ack });
        }
        if has_fallen {
            self.note_setbacks(cx, no, node, setbacks);
        }
        // A figure is compared only where both runs have the same bytes, or each side could find the other's too low.
        let seeks_custody = asks && goes_on_alike && cx.store.custodians(no).contains(node);
        if !seeks_custody
            && (theirs.to == u64::MAX || !(goes_on_alike || stretch.theirs.contains(&theirs.to)))
        {
            return;
        }
        let is_rooted = stretch.theirs.start == 0 && cx.store.is_rooted_at(no, node);
        let ours = cx.store[no].ack(node);
        let their_end = if theirs.to == u64::MAX { u64::MAX } else { stretch.position(theirs.to) };
        if (their_end, theirs.is_rooted, theirs.custody.map(Custody::terms))
            < (ours.to, is_rooted, ours.custody.map(Custody::terms).filter(|_| goes_on_alike))
            && says_something(cx.store, (no, node))
        {
            self.hearsay.plan((no, node), NodeSet::of(from));
            // A node that asks does not get that summary itself, whomever it reports hearing. One that does get it sees a
            // setback in the higher figure, whose last one it may have counted under a number that was taken.
            if asks
                || cx.store.has_carriers(no)
                    && cx.links.hops_from(from, node) < cx.links.hops_to(cx.now, node)
            {
                self.hearsay.disputed.entry((no, node)).or_default().0.insert(from);
            }
        } else if asks && ours.to == u64::MAX && theirs.to < u64::MAX {
            self.hearsay.disputed.entry((no, node)).or_default().0.insert(from);
        } else if asks && is_nearer(cx, node, from) {
            self.seek_ack(cx.now, no, node);
        } else if let Some(untold) = self.hearsay.untold.get_mut(&(no, node)).filter(|_| goes_on_alike) {
            untold.iter_mut().for_each(|nodes| nodes.remove(from));
        }
    }

    /// Asks `node` what it has of a run. If it is far or faint, tells the neighbours how little is known, so that one that knows more says so.
    pub fn seek_ack(&mut self, now: Time, no: RunNo, node: NodeId) {
        if self.neighbours.contains(node) {
            self.seek_word(now, no, node);
        }
        if !(self.neighbours - self.hearsay.faint).contains(node) {
            self.hearsay.disputed.insert((no, node), (self.neighbours - NodeSet::of(node), true));
        }
    }

    /// Tells all runs anew, since what this node has said in its last role may count no more.
    pub fn role_changed(&mut self, cx: &Context) {
        self.add_views(cx);
        cx.bulk_runs().into_iter().for_each(|no| self.introduce(cx, no));
    }

    /// Has these runs offered anew, and the neighbours told what this node needs of them now.
    pub fn addressees_changed(&mut self, cx: &Context, runs: &[RunNo]) {
        self.add_views(cx);
        for &no in runs {
            self.introduce(cx, no);
            self.wake(no);
        }
    }

    /// Has a carrier let go of what has been delivered, and ask again for what a keeper has lost.
    pub(crate) fn tend_carried(&mut self, cx: &mut Context) {
        self.hearsay.faint = faint(cx);
        self.watch_ways(cx);
        cx.store.search_declined_bases();
        if let Some(no) = cx.store.drop_carried() {
            self.introduce(cx, no);
        }
        let is_meeting = self.is_finding_present(cx.now);
        self.add_views(cx);
        self.seek_custody(cx);
        for no in cx.bulk_runs() {
            let prefix = cx.store[no].prefix();
            if is_meeting {
                self.ask_for_present(cx, no);
            } else {
                cx.store.shed_part(no);
                cx.store.follow_keepers(cx.now, no);
            }
            if self.views[no as usize].told_custody != cx.store.custody(no) {
                self.introduce(cx, no);
            }
            match cx.store[no].prefix().cmp(&prefix) {
                Ordering::Less => self.introduce(cx, no),
                Ordering::Greater => self.tell(cx, no, prefix..prefix + 1),
                Ordering::Equal => {}
            }
        }
    }

    /// Asks the custodians about one run after another that a node short of room keeps for want of their word.
    fn seek_custody(&mut self, cx: &Context) {
        let (asked_at, last) = self.hearsay.sought_custody;
        if cx.now < asked_at + GAP || cx.store.has_room_to_spare() {
            return;
        }
        let unheard = cx.store.bulk_runs().map(|(no, _)| (no, cx.store.unheard_custodians(no)));
        let next = unheard.filter(|(_, nodes)| !nodes.is_empty()).min_by_key(|(no, _)| (*no <= last, *no));
        let (no, nodes) = next.unwrap_or((last, NodeSet::EMPTY));
        self.hearsay.sought_custody = (cx.now, no);
        nodes.iter().for_each(|node| self.seek_ack(cx.now, no, node));
    }

    pub(crate) fn fill_hearsay(
        &mut self,
        cx: &Context,
        outlet: usize,
        listeners: NodeSet,
        draft: &mut Draft,
    ) {
        let OutletProgress { queue, queued_at, met, sent_at, .. } = &mut self.hearsay.rounds[outlet];
        *met &= listeners;
        let (gap, beacon) = (GAP.max(self.intervals.idle_beacon), self.intervals.idle_beacon);
        let is_slow_due = *sent_at + gap <= cx.now;
        let is_queue_due = *met != listeners || queue.is_empty() && *queued_at + beacon / 2 <= cx.now;
        let has_air = self.hearsay.air.solvent_at() <= cx.now;
        if draft.room() < 64 || !(is_slow_due || has_air && (is_queue_due || !queue.is_empty())) {
            return;
        }
        let unaware = unaware(cx, listeners);
        if is_queue_due {
            self.hearsay.queue(cx, outlet, listeners, &unaware);
        }
        if is_slow_due {
            for pair in self.slow_round(cx, outlet, listeners, &unaware) {
                self.tell_hearsay(cx, pair, listeners, draft);
            }
            self.hearsay.disputed.retain(|_, (nodes, _)| {
                *nodes &= cx.links.neighbours - listeners;
                !nodes.is_empty()
            });
        }
        // Claim messages follow in the same frame, and a call waits for them.
        let is_free =
            !self.hearsay.rounds[outlet].queue.is_empty() && self.offers(cx, listeners, true).size() == 0;
        let mut least = if is_slow_due { LEAST_CHANGES } else { 0 };
        while (least > 0 || is_free && self.hearsay.air.solvent_at() <= cx.now)
            && let Some(&pair) = self.hearsay.rounds[outlet].queue.front()
        {
            let untold = self.hearsay.untold.get(&pair).map_or(NodeSet::EMPTY, |untold| untold[TELLINGS - 1]);
            if !(untold & unaware[pair.1.index()]).is_empty() && says_something(cx.store, pair) {
                let room = draft.room();
                if !self.tell_hearsay(cx, pair, listeners, draft) {
                    // One that fits in no frame must not hold up the others.
                    return self.hearsay.rounds[outlet].queue.rotate_left(1);
                } else if least == 0 {
                    let airtime = cx
                        .links
                        .rate(listeners)
                        .bytes_time((room - draft.room()) * (cx.links.neighbours.len() + 1));
                    self.hearsay.air.spend(cx.now, airtime.as_secs_f64());
                }
                least = least.saturating_sub(1);
            }
            self.hearsay.rounds[outlet].queue.pop_front();
        }
    }

    /// What is told once in each gap, whatever air is left.
    fn slow_round(
        &mut self,
        cx: &Context,
        outlet: usize,
        listeners: NodeSet,
        unaware: &[NodeSet],
    ) -> Vec<Pair> {
        let RelayedAcks { untold, disputed, rounds, .. } = &mut self.hearsay;
        let (round, size) = (&mut rounds[outlet], cx.store.schema.team.nodes.len());
        round.sent_at = cx.now;
        let is_news = |pair: &Pair| !unaware[pair.1.index()].is_empty() && says_something(cx.store, *pair);
        // Carriers spend air on delivered bytes until they hear of that.
        let is_pressing = |(pair, untold): &(&Pair, &[NodeSet; TELLINGS])| {
            !(untold[0] & unaware[pair.1.index()]).is_empty()
                && is_news(pair)
                && cx.store.has_carriers(pair.0)
        };
        let mut pairs: Vec<_> = untold.iter().filter(is_pressing).map(|(pair, _)| *pair).collect();
        let count = cx.store.run_count() * size;
        let next_pair = |_| {
            round.turn = (round.turn + 1) % count;
            ((round.turn / size) as RunNo, NodeId((round.turn % size) as u8))
        };
        round.debt = next_debt(cx, round.debt);
        pairs.extend(round.debt.or_else(|| (0..count.min(256)).map(next_pair).find(is_news)));
        // That an origin has its run goes without saying, so it is told only in answer to a question.
        // Nor do neighbours tell unasked of a node that seems to be heard here.
        if let Some(pair) = round.debt.filter(|(no, node)| {
            cx.store[*no].name.origin == *node || (one_way(cx) | faint(cx)).contains(*node)
        }) {
            disputed.insert(pair, (listeners, true));
        }
        pairs.extend(
            disputed.iter().filter(|(_, (nodes, _))| !(*nodes & listeners).is_empty()).map(|(pair, _)| *pair),
        );
        pairs
    }

    /// Returns whether it fitted.
    fn tell_hearsay(
        &mut self,
        cx: &Context,
        (no, node): Pair,
        listeners: NodeSet,
        draft: &mut Draft,
    ) -> bool {
        let ack = Ack { is_rooted: cx.store.is_rooted_at(no, node), ..cx.store[no].ack(node) };
        let setbacks = cx.store.setbacks(no, node);
        let asks = self.hearsay.disputed.get(&(no, node)).is_some_and(|(_, asks)| *asks);
        let fits = self.names.push(cx.store, no, listeners, draft, |run| Item::Hearsay {
            run,
            node,
            ack,
            setbacks,
            asks,
        });
        if let Some(untold) = self.hearsay.untold.get_mut(&(no, node)).filter(|_| fits) {
            // A listener that has fallen silent may have left, or loses many frames. The last telling waits for it.
            let present = present(cx, listeners);
            for telling in (1..TELLINGS).rev() {
                untold[telling] -= present - untold[telling - 1];
            }
            untold[0] -= listeners;
        }
        fits
    }
}

/// The first pair after `last` whose node is in reach only through others, and is not known to have all of the run. A neighbour
/// that is told that figure answers with a higher one. So these take the tour's turns, but for one in each lap.
fn next_debt(cx: &Context, last: Option<Pair>) -> Option<Pair> {
    let others = cx.store.teammates() - (cx.links.usual(cx.now) - one_way(cx) - faint(cx));
    let far = others - cx.links.out_of_reach(cx.now, others);
    let runs = cx.store.bulk_runs().take_while(|_| !far.is_empty());
    let mut debts = runs.flat_map(|(no, run)| {
        let lacking = (cx.store.followed(no) & far).iter().filter(|node| run.ack(*node).to < run.end);
        lacking.map(move |node| (no, node))
    });
    debts.find(|pair| Some(*pair) > last)
}

/// The nodes that have long been heard here without hearing this one.
fn one_way(cx: &Context) -> NodeSet {
    let is_lasting = |node: &NodeId| cx.links.session(*node).since + MEETING * 2 < cx.now;
    (cx.links.heard - cx.links.neighbours).iter().filter(is_lasting).collect()
}

/// The neighbours that are better reached through others, or better heard so.
pub(crate) fn faint(cx: &Context) -> NodeSet {
    let far = cx.links.neighbours.iter().filter(|node| cx.links.hops_to(cx.now, *node) > 1);
    far.collect::<NodeSet>() | (cx.links.neighbours - cx.links.well_heard(cx.store.me))
}

/// Whether this node is beside `target`, or nearer to it than `neighbour` is.
pub(crate) fn is_nearer(cx: &Context, target: NodeId, neighbour: NodeId) -> bool {
    (cx.links.neighbours - faint(cx)).contains(target)
        || cx.links.hops_to(cx.now, target) < cx.links.hops_from(neighbour, target)
}

/// The runs of the stream that has this one.
fn stream_of(store: &Store, no: RunNo) -> Vec<RunNo> {
    store.stream(store[no].name.kind, store[no].name.origin).collect()
}

/// Whether there is anything to pass on.
fn says_something(store: &Store, (no, node): Pair) -> bool {
    let has_figure = |run: &Run| {
        let Ack { to, custody, .. } = run.ack(node);
        (1..u64::MAX).contains(&to) || custody.is_some() || store.setbacks(no, node) > 0
    };
    store.get(no).is_some_and(|run| store.schema.is_bulk(run.name.kind) && has_figure(run))
        && store.followed(no).contains(node)
}

/// Those of `listeners` whose next frame is not overdue.
fn present(cx: &Context, listeners: NodeSet) -> NodeSet {
    listeners.iter().filter(|listener| !cx.links.session(*listener).is_overdue(cx.now)).collect()
}

/// For each node, those of `listeners` that report hearing it.
fn hearers(cx: &Context, listeners: NodeSet) -> Vec<NodeSet> {
    let of =
        |node| listeners.iter().filter(|listener| cx.links.session(*listener).hears.contains(node)).collect();
    (0..cx.store.schema.team.nodes.len()).map(|node| of(NodeId(node as u8))).collect()
}

/// For each node, those of `listeners` that do not get its own summaries.
fn unaware(cx: &Context, listeners: NodeSet) -> Vec<NodeSet> {
    let mut unaware = vec![NodeSet::EMPTY; cx.store.schema.team.nodes.len()];
    for listener in listeners.iter() {
        // A node tells its summaries only to those that it hears, so a link that works one way does not count.
        let is_deaf = |node: &NodeId| {
            let (theirs, listeners) = (cx.links.session(*node), cx.links.session(listener));
            !theirs.hears.contains(listener) && theirs.since.max(listeners.since) + MEETING < cx.now
        };
        // Of a node that is out of hearing here, only the listener's distance to it shows that. That takes a second report.
        let has_reported = cx.links.session(listener).since + MEETING * 2 < cx.now;
        let far = (cx.links.session(listener).hears - cx.links.heard) & cx.store.teammates();
        let far = far.iter().filter(|node| has_reported && cx.links.hops_from(listener, *node) > 1);
        let deaf: NodeSet = cx.links.heard.iter().filter(is_deaf).chain(far).collect();
        let unheard =
            cx.store.teammates() - (cx.links.session(listener).hears - deaf) - NodeSet::of(listener);
        unheard.iter().for_each(|node| unaware[node.index()].insert(listener));
    }
    unaware
}
