//! Sends first the values that a teammate's applications want.
//!
//! Each node's wants go round the team (`lists`). Every node looks them up among its own values (`search`), and gives those to one
//! neighbour on the way to the asker (`send`). It then tells each value's place (`places`), so that the neighbour can read it
//! [early](rille_store), and is a holder in its turn. It then passes the value on to its own neighbours (`share`).
//!
//! Invariants:
//! - A want changes the order of sending, and never what is owed. None of this is saved, and without wants or early values none of it runs.
//! - No held byte is sought, and none for a node that wrote it.

mod lists;
mod places;
mod search;
mod send;
mod share;

use std::collections::BTreeMap;
use std::time::Duration;

use rille_store::{Place, Store};
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::ms;
use rille_wire::{WantList, Wanted};

use self::lists::Lists;
pub use self::lists::encode_wants;
use self::places::Poll;
use self::search::Lookup;
use self::send::Turns;
use self::share::{EarlySweep, sharers};
use super::{Bulk, Context};

/// How often wants are looked after while anything is under way: a fifth of the least gap between reports.
const BUSY_GAP: Duration = ms(25);

#[derive(Default)]
pub struct Wants {
    pub lists: Lists,
    askers: BTreeMap<Errand, Asker>,
    /// The neighbours that have said that they have a value, until their prefixes show it.
    holders: BTreeMap<Place, NodeSet>,
    /// The neighbours that wait for this node to say so.
    receipts: BTreeMap<Place, NodeSet>,
    turns: Turns,
    /// The nodes for which an item is due, and those of them for whose item an asker waits.
    untold: NodeSet,
    awaiting: NodeSet,
    tended_at: Time,
    is_busy: bool,
}

/// For whom values are sent ahead of their turn, and why.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Errand {
    Want(NodeId),
    Share(NodeId),
}

impl Errand {
    fn node(self) -> NodeId {
        let (Self::Want(node) | Self::Share(node)) = self;
        node
    }
}

/// What this node is doing for one [`Errand`].
#[derive(Default)]
struct Asker {
    way: NextHops,
    lookup: Lookup,
    sweep: EarlySweep,
    /// The values that have begun to cross, in their order. Each stays until it has, or a busy key would never arrive.
    sought: Vec<Sought>,
    /// When any of them last made progress.
    moved_at: Time,
    /// The version and the end of the newest value that has been sought under a prefix of its present list.
    newest: (u64, u64),
    /// The bytes sent for it, on a scale that all askers share.
    served: u64,
}

/// The neighbours through which values reach an asker.
#[derive(Clone, Copy, Default, PartialEq)]
struct NextHops {
    nodes: NodeSet,
    /// Whether no way is known. Any of them may then be the one that drives there, so all get each value.
    are_carriers: bool,
}

struct Sought {
    turn: u64,
    key: String,
    place: Place,
    /// The neighbour that it is being sent to.
    to: NodeId,
    /// How many bytes that one lacks of it and its bases.
    lacking: u64,
    /// Whether it is left to another holder for now.
    is_theirs: bool,
    /// Whether only a prefix names it, and a newer value has gone before it.
    is_older: bool,
    poll: Poll,
}

impl Wants {
    /// Whether a frame for `listeners` has something to carry.
    pub(super) fn is_due(&self, listeners: NodeSet) -> bool {
        !(self.untold & listeners).is_empty()
    }

    /// Whether that is worth a frame of its own, as soon as one for a claim.
    pub(super) fn is_pressing(&self, listeners: NodeSet) -> bool {
        !(self.awaiting & listeners).is_empty()
    }

    pub(super) fn take_list(&mut self, cx: &Context, from: NodeId, item: &WantList) {
        self.lists.take(cx, from, item);
        self.tend_at_once();
    }

    fn tend_at_once(&mut self) {
        (self.is_busy, self.tended_at) = (true, Time::ZERO);
    }

    /// Replaces this node's own list.
    pub fn publish(&mut self, cx: &Context, number: u64, wanted: Vec<Wanted>) {
        self.lists.publish(cx, number, wanted);
        self.tend_at_once();
    }

    /// When to [tend](Bulk::tend_wants) them if nothing else happens.
    pub fn poll_at(&self) -> Time {
        if self.is_busy { self.tended_at + BUSY_GAP } else { Time::NEVER }
    }

    fn is_idle(&self, store: &Store) -> bool {
        self.lists.is_empty() && self.askers.is_empty() && store.early.count() == 0 && !self.is_busy
    }

    /// Whether any teammate wants something, or may lack an early value.
    pub fn has_askers(&self) -> bool {
        !self.askers.is_empty()
    }

    /// Starts afresh with a new boot of `node`.
    pub(super) fn forget(&mut self, node: NodeId) {
        self.lists.forget(node);
        self.askers.remove(&Errand::Share(node));
        self.holders.values_mut().for_each(|nodes| nodes.remove(node));
        self.askers.values_mut().for_each(|asker| asker.way.nodes.remove(node));
    }

    pub(super) fn check_invariants(&self, store: &Store) {
        for (errand, asker) in &self.askers {
            let node = errand.node();
            assert!(asker.sought.is_sorted_by_key(|sought| sought.turn), "wanted values are out of order");
            for Sought { place, to, .. } in &asker.sought {
                let name = store[place.run].name;
                let is_news = ![node, *to].contains(&name.origin) && ![node, *to].contains(&store.me);
                assert!(is_news && store.schema.is_bulk_latest(name.kind), "{name:?} is sought for {node:?}");
            }
        }
    }
}

impl Bulk {
    /// Follows the lists, the ways and the values under way. `changes`: the keys whose values have just changed here.
    pub fn tend_wants(&mut self, cx: &Context, changes: &[(TypeId, String)]) {
        if self.wants.is_idle(cx.store) || changes.is_empty() && cx.now < self.wants.tended_at + BUSY_GAP {
            return;
        }
        self.add_views(cx);
        self.wants.tended_at = cx.now;
        self.wants.is_busy = self.wants.lists.tend(cx, cx.radio.intervals.fast_beacon);
        let mut before = std::mem::take(&mut self.wants.askers);
        // An asker that has been idle has saved up no claim to the air.
        let busy = before.values().filter(|asker| asker.sought.iter().any(|sought| !sought.is_theirs));
        let least = busy.map(|asker| asker.served).min().unwrap_or(0);
        let lists = self.wants.lists.open().filter(|(node, _)| cx.store.teammates().contains(*node));
        let shares =
            (cx.links.neighbours & sharers(cx.store)).iter().map(|node| (Errand::Share(node), &[][..]));
        for (errand, wanted) in lists.map(|(node, wanted)| (Errand::Want(node), wanted)).chain(shares) {
            let mut asker = before.remove(&errand).unwrap_or_default();
            if asker.sought.is_empty() {
                asker.served = least;
            }
            match errand {
                Errand::Want(node) => self.look_up(cx, node, &mut asker, wanted, changes),
                Errand::Share(node) => self.wants.is_busy |= self.sweep(cx, node, &mut asker),
            }
            self.follow_sought(cx, errand, &mut asker);
            self.news |= !asker.sought.is_empty() || asker.lookup.has_found();
            self.wants.is_busy |= !asker.sought.is_empty() || asker.lookup.is_under_way();
            self.wants.askers.insert(errand, asker);
        }
        self.wants.receipts.retain(|_, nodes| !(*nodes & cx.links.neighbours).is_empty());
        self.wants.is_busy |= !self.wants.receipts.is_empty();
        self.note_wants_due(cx);
    }

    fn note_wants_due(&mut self, cx: &Context) {
        let sought = self.wants.askers.values().flat_map(|asker| &asker.sought);
        let polled: NodeSet = sought.filter(|it| it.poll.is_due(cx.now)).map(|sought| sought.to).collect();
        // Any other place rides with the next value's bytes.
        let wanting = self
            .wants
            .askers
            .iter()
            .filter(|(errand, it)| matches!(errand, Errand::Want(_)) && !it.lookup.has_found());
        let lasts = wanting.filter_map(|(_, asker)| asker.sought.last().filter(|it| it.poll.is_due(cx.now)));
        self.wants.awaiting = self.wants.lists.unsent() | lasts.map(|sought| sought.to).collect();
        let saved = self.wants.receipts.iter().filter(|(place, _)| cx.store.early.is_saved(**place));
        self.wants.untold = saved.fold(polled | self.wants.lists.untold(), |all, (_, nodes)| all | *nodes);
    }

    /// The neighbours that have the value at `place`, or have passed it.
    fn holders_of(&self, cx: &Context, place: Place) -> NodeSet {
        let passed = cx.links.neighbours.iter().filter(|node| self.prefix_of(*node, place.run) >= place.end);
        self.wants.holders.get(&place).copied().unwrap_or_default() | passed.collect()
    }

    /// The neighbours of which one should be sent a value next.
    fn takers(&self, cx: &Context, asker: NodeId, way: NextHops, place: Place) -> NodeSet {
        let (holders, origin) = (self.holders_of(cx, place), cx.store[place.run].name.origin);
        let has_arrived = origin == asker || holders.contains(asker);
        // What a neighbour has said before a restart may no longer hold.
        let is_acknowledged = !way.nodes.contains(asker) && cx.store[place.run].ack(asker).to >= place.end;
        let is_on_its_way = !way.are_carriers && !(way.nodes & holders).is_empty();
        let may_send = |part: Place| {
            cx.store.holds(part.run, &(part.start..part.end))
                && part.end <= cx.store.held_from(part.run)
                && !cx.store.has_failed_reads(part.run)
        };
        if has_arrived || is_acknowledged || is_on_its_way || !cx.store.chain(place).all(may_send) {
            return NodeSet::EMPTY;
        }
        let has_room = |node: &NodeId| self.views[place.run as usize].nodes[node.index()].limit.is_none();
        ((way.nodes & cx.suppliers(place.run)) - holders - NodeSet::of(origin))
            .iter()
            .filter(has_room)
            .collect()
    }
}

impl NextHops {
    fn to(cx: &Context, asker: NodeId) -> Self {
        let (schema, links) = (&cx.store.schema, cx.links);
        let mut barred =
            schema.ids().filter(|kind| schema.is_bulk_latest(*kind) && !links.crosses_all(*kind));
        let is_known = barred.all(|kind| links.nearer_for(cx.now, kind, asker).is_some());
        let nearer = links.nearer_to(cx.now, asker).filter(|_| is_known);
        let nodes = match nearer {
            Some(nodes) if nodes.is_empty() => cx.links.neighbours & NodeSet::of(asker),
            _ => nearer.unwrap_or(cx.links.neighbours),
        };
        Self { nodes, are_carriers: nearer.is_none() }
    }
}
