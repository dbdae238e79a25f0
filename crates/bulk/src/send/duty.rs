//! Decides which of the holders of some bytes should send them.
//!
//! All who hold a byte see the same summary, and would answer it together. So for each listener, each stripe of a
//! run falls to one of the holders that it hears, by a lottery that every node can work out alone.
//!
//! Without broadcast, holders do not hear each other send, and disagree for longer on who holds what. There the run's
//! origin goes first, wherever it reaches the listener well. So does a [sole source](super::sources), with its lost frames.
//!
//! A summary does not tell bytes that are held from those that are void. So the lottery leaves a [spared](rille_store) record
//! only to its origin, and a relay does not void what a listener is in the middle of getting from others.

use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};

use crate::summary::spread::SpreadSpan;
use crate::{Bulk, Context, View};

/// Long enough that few frames cross into the next stripe.
const STRIPE_BYTES: u64 = 24 << 10;
/// What bytes are worth that are another node's duty. They still take a free lane of a mix.
const THEIR_SHARE: f32 = 0.3;
/// An owner that is heard trying is given this many times the usual patience.
const VAIN_PATIENCE: u32 = 12;
/// An origin that goes first has all its runs to send to everybody, and is given this many times.
const ORIGIN_PATIENCE: u32 = 8;
/// It goes first only if its link delivers this share of a relay's. A faint link that is mostly taken to be down looks far better
/// than it is.
const FIRST_DELIVERY: f64 = 0.75;

/// The end of the stripe that `offset` is in.
pub fn stripe_end(offset: u64) -> u64 {
    (offset / STRIPE_BYTES + 1) * STRIPE_BYTES
}

/// Whose job a stripe is, by listener. For one in no set, it may fall to a node that this one does not hear, or to
/// one that is not doing it.
#[derive(Clone, Copy, Default)]
pub struct Duties {
    pub mine: NodeSet,
    pub theirs: NodeSet,
    /// It may fall to a node out of hearing, and such a node has just been sending this run.
    pub fed: NodeSet,
}

impl Duties {
    /// How much of its worth to `listener` a stripe keeps, given that somebody else may send it too.
    pub fn share(self, listener: NodeId) -> f32 {
        if (self.theirs | self.fed).contains(listener) { THEIR_SHARE } else { 1.0 }
    }
}

/// The lottery of one run.
pub struct Lottery<'a> {
    cx: &'a Context<'a>,
    no: RunNo,
    view: &'a View,
    seed: u64,
    /// The run's origin, unless that is retired.
    origin: Option<NodeId>,
    /// The node that goes before all others, if any.
    first: Option<NodeId>,
    /// The same for bytes that were lost on their way.
    repairer: Option<NodeId>,
    /// Nobody else can have the bytes from here on.
    unsent: u64,
    /// How long a listener waits for a stripe's owner before the others step in.
    patience: Duration,
    /// The nodes that have pruned some of the run, and so cannot send all that they do not need.
    pruners: NodeSet,
    depots: NodeSet,
    /// The last stripe that was drawn, and the nodes that beat this one there.
    drawn: (u64, NodeSet),
}

impl<'a> Lottery<'a> {
    pub fn new(cx: &'a Context, bulk: &'a Bulk, no: RunNo, patience: Duration) -> Self {
        let (run, view) = (&cx.store[no], &bulk.views[no as usize]);
        let seed = run.name.boot.to_u64() ^ u64::from(run.name.kind.0) << 56;
        let unsent = if cx.store.is_current(no) { run.sent } else { u64::MAX };
        let pruners = view.known.iter().filter(|node| view.nodes[node.index()].pruned > 0).collect();
        let origin = Some(run.name.origin).filter(|origin| !cx.store.retired.contains(*origin));
        let first = origin.filter(|_| !cx.radio.intervals.broadcast);
        let repairer = origin.filter(|_| bulk.sources.sole == origin);
        Self {
            cx,
            no,
            view,
            seed,
            origin,
            first,
            repairer,
            unsent,
            patience,
            pruners,
            depots: bulk.depots,
            drawn: (u64::MAX, NodeSet::EMPTY),
        }
    }

    /// Whose job it is to send the bytes of `span` at `offset` to each of `want`.
    pub fn draw(&mut self, span: &SpreadSpan, holders: NodeSet, want: NodeSet, offset: u64) -> Duties {
        // The listener of a pipe has chosen its sender.
        if offset >= self.unsent || self.cx.is_direct {
            return Duties { mine: want, ..Duties::default() };
        }
        let (winners, links) = (self.winners(offset / STRIPE_BYTES), self.cx.radio);
        let pruned = self.pruners.iter().filter(|node| self.view.nodes[node.index()].pruned > offset);
        let mut holders = (holders & links.heard) - pruned.collect() - self.cx.store.retired;
        let (mut first, origin) = (self.first, self.cx.store[self.no].name.origin);
        if self.cx.store.is_spared(self.no, offset) {
            (holders, first) = (holders & NodeSet::of(origin), Some(origin));
        }
        let is_depot = self.depots.contains(self.cx.store.me);
        let winners = if is_depot { winners & self.depots } else { winners | self.depots };
        // The air goes to those who reach the most, so only nodes that are placed alike draw lots.
        let winners = (winners | links.layout.better_placed) - links.layout.worse_placed;
        let mut duties = Duties::default();
        for node in want.iter() {
            // Over a faint link this node goes after all who reach the listener well.
            let near = links.well_heard(node);
            let rivals = if near.contains(self.cx.store.me) { winners & near } else { near };
            // An origin leaves a listener that hears it faintly to the relays.
            let me = self.cx.store.me;
            let is_good = |first| links.delivery(first, node) >= links.delivery(me, node) * FIRST_DELIVERY;
            // Bytes that first left by another radio are lost only to those who heard them repeated. Those wait for the source.
            let may_be_lost = |source: &NodeId| {
                span.flying.contains(node) || *source == me && self.cx.links.own().nth(1).is_some()
            };
            // Those who have had bytes by pipes would all send different stripes, of which a listener can use only the first.
            let is_new = links.piping.is_in_use && !span.flying.contains(node);
            let first = first.or(self.repairer.filter(may_be_lost)).or(self.origin.filter(|_| is_new));
            let first = first.filter(|first| *first == me || near.contains(*first) && is_good(*first));
            if first == Some(self.cx.store.me) {
                duties.mine.insert(node);
            } else if first.is_some_and(|first| holders.contains(first) && links.are_linked(first, node))
                && !self.is_stalled(node, span, offset, self.patience * ORIGIN_PATIENCE)
            {
                duties.theirs.insert(node);
            } else if !(rivals & holders).is_empty() {
                if !self.is_stalled(node, span, offset, self.patience) {
                    duties.theirs.insert(node);
                }
            } else if (rivals - links.well_heard(self.cx.store.me)).is_empty() {
                duties.mine.insert(node);
            } else if self.cx.now < self.view.nodes[node.index()].fed_at + self.patience / 2 {
                duties.fed.insert(node);
            }
        }
        duties
    }

    /// Those of `want` to which this node should send the void at `offset`.
    pub fn draw_void(&mut self, span: &SpreadSpan, holders: NodeSet, want: NodeSet, offset: u64) -> NodeSet {
        let (Context { now, store, radio: links, .. }, no) = (self.cx, self.no);
        let is_busy = *now < self.view.growing.end + self.patience;
        let is_amid = |node: &NodeId| {
            let listener = &self.view.nodes[node.index()];
            is_busy && *now < listener.moved_at + self.patience && store.may_be_spared(no, listener.prefix)
        };
        let amid: NodeSet = want.iter().filter(is_amid).collect();
        let drawn = want - self.draw(span, holders, want, offset).theirs;
        if store[no].name.origin == store.me {
            return drawn | amid;
        }
        let is_fed = |node: &NodeId| !(holders & links.heard & links.well_heard(*node)).is_empty();
        drawn - amid.iter().filter(is_fed).collect()
    }

    /// The nodes that go before this one in a stripe.
    fn winners(&mut self, stripe: u64) -> NodeSet {
        if self.drawn.0 != stripe {
            let lot =
                |node: NodeId| scramble((self.seed ^ stripe << 24).wrapping_add(u64::from(node.0) << 48));
            let (mine, team) = (lot(self.cx.store.me), self.cx.store.schema.team.everyone());
            self.drawn = (stripe, team.iter().filter(|node| lot(*node) > mine).collect());
        }
        self.drawn.1
    }

    /// Whether `node` has long been held up by this stripe. Then its owner knows something else than this node does,
    /// or keeps sending in vain.
    fn is_stalled(&self, node: NodeId, span: &SpreadSpan, offset: u64, patience: Duration) -> bool {
        let (since, node) = (self.cx.links.session(node).since, &self.view.nodes[node.index()]);
        let waited = self.cx.now - node.moved_at.max(since);
        node.prefix / STRIPE_BYTES == offset / STRIPE_BYTES
            && (waited.min(self.cx.now - span.flown) > patience || waited > patience * VAIN_PATIENCE)
    }
}

/// The finaliser of SplitMix64.
pub fn scramble(bits: u64) -> u64 {
    let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
