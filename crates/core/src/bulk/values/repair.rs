//! Finds the `latest` values that a neighbour lacks although it has every run, and sends them again (P4).
//!
//! A node is told to skip a superseded value before it has the successor, and never takes those bytes again. If the
//! successor then stays away or is lost, some nodes are left with the value and others without. So neighbours that have the
//! same bytes of a stream compare digests of its values. If those differ, they [search](super::bisect) for the keys, and
//! whichever has the higher version appends a copy to a proxy run.
//!
//! Writes or deletions that never pause keep two nodes from ever having the same bytes. So now and then a node that may lack a
//! successor *insists* on a search with one neighbour that is keeping up with it.
//!
//! Invariant: a copy has the version and payload of its original, so it changes no winner, however often it is made.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time, TypeId};

use super::bisect::Bisection;
use crate::bulk::recovery::holes::PATIENCE;
use crate::bulk::{Bulk, Context};
use crate::store::{Current, Place, Store};
use crate::wire::{Contents, Draft, Item, ValueItem};

/// The least time between two digests of one stream, so that one which keeps changing costs under a byte a second.
const STREAM_GAP: Duration = Duration::from_secs(10);
/// The most digests in the time of two idle beacons. They then take less air than those do.
const DIGESTS_AT_ONCE: usize = 4;
/// A search is given up after this many idle beacons without a word. The next digest starts it again.
const PATIENCE_BEACONS: u32 = 4;
/// A node insists once in this many idle beacons at most.
const INSIST_BEACONS: u32 = 8;
/// The most steps that wait for a frame. The keys behind any others are found by the next search.
const MOST_STEPS: usize = 64;
/// The most that one tick copies, so that poses do not wait for it.
const COPY_BYTES: u64 = 1 << 20;
/// For this long a full node writes no copy for a neighbour that has had no room for one.
const LOAN_GAP: Duration = Duration::from_secs(30);

type RepairStream = (TypeId, NodeId);

#[derive(Default)]
pub struct Repair {
    streams: BTreeMap<RepairStream, Compared>,
    /// When the next digests are due.
    round_at: Time,
    /// Items that wait for a frame, each with the nodes that it has yet to reach.
    outbox: VecDeque<(NodeSet, ValueItem)>,
    /// One for a stream, or every holder of a value would send its own copy. Only one that is insisted on runs beside others:
    /// those come in a fixed rhythm, so the same one could be turned away each time.
    searches: BTreeMap<RepairStream, RepairSearch>,
    /// The search on which this node is to insist next, and when.
    plan: Option<RepairPlan>,
    insist_at: Time,
    /// The last digest on which it has insisted.
    insisted: Option<(NodeId, RepairStream, u32)>,
    /// When a copy for each such neighbour may have a loan again.
    lend_at: BTreeMap<NodeId, Time>,
}

struct RepairPlan {
    stream: RepairStream,
    peer: NodeId,
    /// How much of each run both must have by then.
    places: Vec<(RunNo, u64)>,
}

#[derive(Clone, Copy, Default)]
struct Compared {
    digest: u32,
    /// The nodes whose present boot has told the same digest.
    agreed: NodeSet,
    tell_at: Time,
}

struct RepairSearch {
    peer: NodeId,
    /// The digest that began it.
    digest: u32,
    bisection: Bisection,
    until: Time,
    /// If it was insisted on, how much the peer had of each run when it began.
    passed: Option<BTreeMap<RunNo, u64>>,
}

impl Repair {
    pub(in crate::bulk) fn forget(&mut self, node: NodeId) {
        for compared in self.streams.values_mut() {
            compared.agreed.remove(node);
            compared.tell_at = Time::ZERO;
        }
        self.searches.retain(|_, search| search.peer != node);
    }

    fn compared(&mut self, store: &Store, (kind, origin): RepairStream) -> &mut Compared {
        let (compared, digest) =
            (self.streams.entry((kind, origin)).or_default(), store.digests.of(kind, origin));
        if compared.digest != digest {
            (compared.digest, compared.agreed) = (digest, NodeSet::EMPTY);
        }
        compared
    }

    pub(in crate::bulk) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.outbox.retain_mut(|(untold, item)| {
            if !(*untold & listeners).is_empty() && draft.push(&Item::Value(item.clone())) {
                *untold -= listeners;
            }
            !(*untold & cx.links.neighbours).is_empty()
        });
    }
}

impl Bulk {
    /// Tells the digests that are due, and writes the copies that a search has asked for.
    pub(in crate::bulk) fn tend_repair(&mut self, cx: &mut Context) {
        self.end_loans(cx);
        let (mut room, searched) = (COPY_BYTES, Vec::from_iter(self.repair.searches.keys().copied()));
        searched.into_iter().for_each(|stream| self.write_copies(cx, stream, &mut room));
        let kinds: Vec<_> =
            cx.store.schema.ids().filter(|kind| cx.store.schema.is_bulk_latest(*kind)).collect();
        kinds.iter().for_each(|kind| cx.store.add_checksums(*kind));
        if cx.now < self.repair.round_at || cx.links.neighbours.is_empty() {
            return;
        } else if !self.repair.outbox.is_empty() {
            return self.teller.hasten(cx.now, cx.links.neighbours);
        }
        self.repair.round_at = cx.now + self.intervals.idle_beacon * 2;
        let (mut due, mut starved) = (Vec::new(), Vec::new());
        let has_stayed = |node: &NodeId| cx.links.session(*node).since + STREAM_GAP <= cx.now;
        let stayed: NodeSet =
            (cx.links.neighbours & cx.store.teammates()).iter().filter(has_stayed).collect();
        for kind in kinds {
            // Of two nodes that have the same bytes and other values, at least one has skipped some.
            let skipped = cx.store.runs_of(kind).filter(|(no, _)| !cx.store.voids(*no).is_empty());
            for origin in skipped.map(|(_, run)| run.name.origin).collect::<NodeSet>().iter() {
                let Compared { digest, agreed, tell_at } = *self.repair.compared(cx.store, (kind, origin));
                let asked = match tell_at <= cx.now && !agreed.covers(cx.links.neighbours) {
                    true => self.comparable(cx, (kind, origin)) - agreed,
                    false => NodeSet::EMPTY,
                };
                due.extend((!asked.is_empty()).then_some((tell_at, kind, origin, digest, asked)));
                if self.repair.insist_at <= cx.now && may_lack_successor(cx.store, (kind, origin)) {
                    starved.extend(
                        ((stayed & cx.links.sharing(kind)) - agreed)
                            .iter()
                            .map(|peer| ((kind, origin), peer)),
                    );
                }
            }
        }
        if self.repair.insist_at <= cx.now {
            self.insist(cx, &starved);
        }
        due.sort_unstable();
        for (_, kind, origin, digest, asked) in due.into_iter().take(DIGESTS_AT_ONCE) {
            self.repair.compared(cx.store, (kind, origin)).tell_at = cx.now + STREAM_GAP;
            self.repair
                .outbox
                .push_back((asked, ValueItem::Digest { kind, origin, digest, asked, insists: false }));
        }
    }

    /// Insists on the planned search if its digests have not agreed meanwhile, and plans the next of `starved`.
    fn insist(&mut self, cx: &Context, starved: &[(RepairStream, NodeId)]) {
        self.repair.insist_at = cx.now + self.intervals.idle_beacon * INSIST_BEACONS;
        let last = self.repair.plan.take();
        if let Some(&RepairPlan { stream: stream @ (kind, origin), peer, ref places }) = last.as_ref()
            && starved.contains(&(stream, peer))
            && places.iter().all(|&(no, end)| self.prefix_of(peer, no).min(cx.store[no].durable()) >= end)
            && has_digest(cx.store, stream)
        {
            let (digest, asked) = (cx.store.digests.of(kind, origin), NodeSet::of(peer));
            self.repair.insisted = Some((peer, stream, digest));
            self.repair
                .outbox
                .push_back((asked, ValueItem::Digest { kind, origin, digest, asked, insists: true }));
        }
        let last = last.map(|last| (last.stream, last.peer));
        self.repair.plan =
            starved.iter().find(|next| Some(**next) > last).or(starved.first()).map(|&(stream, peer)| {
                let furthest =
                    |(no, end): (RunNo, u64)| (no, end.max(self.prefix_of(peer, no).min(cx.store[no].end)));
                RepairPlan { stream, peer, places: places(cx.store, stream).map(furthest).collect() }
            });
    }

    pub(in crate::bulk) fn prefix_of(&self, node: NodeId, no: RunNo) -> u64 {
        self.views.get(no as usize).map_or(0, |view| view.nodes[node.index()].prefix)
    }

    /// The teammates in range that have all of a stream that this node has, provided that no more of it is coming in.
    fn comparable(&self, cx: &Context, (kind, origin): RepairStream) -> NodeSet {
        // The rest may be with a node that stays away for hours.
        let is_at_rest = |no| cx.store[no].durable() >= cx.store[no].end || self.holes.stands(cx.now, no);
        if !has_digest(cx.store, (kind, origin)) || !cx.store.stream(kind, origin).all(is_at_rest) {
            return NodeSet::EMPTY;
        }
        places(cx.store, (kind, origin))
            .fold(cx.links.sharing(kind) & cx.store.teammates(), |nodes, (no, end)| {
                nodes.iter().filter(|node| self.prefix_of(*node, no) >= end).collect()
            })
    }

    pub(in crate::bulk) fn take_digest(
        &mut self,
        cx: &Context,
        from: NodeId,
        stream: RepairStream,
        digest: u32,
        (asks, insists): (bool, bool),
    ) {
        let (kind, origin) = stream;
        let compared = self.repair.compared(cx.store, stream);
        if compared.digest == digest {
            compared.agreed.insert(from);
            let reply = ValueItem::Digest { kind, origin, digest, asked: NodeSet::EMPTY, insists: false };
            match self.repair.outbox.iter_mut().find(|(_, item)| *item == reply) {
                _ if !asks => {}
                Some((untold, _)) => untold.insert(from),
                None => self.repair.outbox.push_back((NodeSet::of(from), reply)),
            }
        } else if asks && self.begin_search(cx, from, (stream, digest), insists) {
            self.reply(cx, stream, |bisection| vec![bisection.root()]);
        }
    }

    pub(in crate::bulk) fn take_bucket(
        &mut self,
        cx: &Context,
        from: NodeId,
        (stream, digest): (RepairStream, u32),
        bucket: u64,
        contents: &Contents,
    ) {
        let is_known = |search: &RepairSearch| (search.peer, search.digest) == (from, digest);
        // The digest was this node's. If that has changed since, the difference may have been only that.
        let insists = self.repair.insisted == Some((from, stream, digest));
        if self.repair.searches.get(&stream).is_some_and(is_known)
            || (insists || cx.store.digests.of(stream.0, stream.1) == digest)
                && self.begin_search(cx, from, (stream, digest), insists)
        {
            self.reply(cx, stream, |bisection| bisection.compare(bucket, contents));
        }
    }

    fn begin_search(
        &mut self,
        cx: &Context,
        peer: NodeId,
        (stream, digest): (RepairStream, u32),
        insists: bool,
    ) -> bool {
        let is_fit = match insists {
            true => has_digest(cx.store, stream) && cx.store.teammates().contains(peer),
            false => self.comparable(cx, stream).contains(peer),
        };
        let searches = &self.repair.searches;
        let may_begin = is_fit && (searches.is_empty() || insists && !searches.contains_key(&stream));
        if may_begin {
            let bisection = Bisection::new(cx.store.hashed_values(stream.0, stream.1));
            self.repair.compared(cx.store, stream).tell_at = Time::ZERO;
            let acked = |no| (no, cx.store[no].acked[peer.index()]);
            let passed = insists.then(|| cx.store.stream(stream.0, stream.1).map(acked).collect());
            self.repair
                .searches
                .insert(stream, RepairSearch { peer, digest, bisection, until: cx.now, passed });
        }
        may_begin
    }

    /// Sends the search's next steps ahead of its earlier ones, so that it reaches keys before the outbox is full.
    fn reply(
        &mut self,
        cx: &Context,
        stream @ (kind, origin): RepairStream,
        steps: impl FnOnce(&mut Bisection) -> Vec<(u64, Contents)>,
    ) {
        let Some(search) = self.repair.searches.get_mut(&stream) else { return };
        let RepairSearch { peer: node, digest, .. } = *search;
        search.until = cx.now + self.intervals.idle_beacon * PATIENCE_BEACONS;
        for (bucket, contents) in steps(&mut search.bisection) {
            let step = ValueItem::Bucket { node, kind, origin, digest, bucket, contents };
            self.repair.outbox.push_front((NodeSet::of(node), step));
            self.teller.hasten(cx.now, NodeSet::of(node));
        }
        self.repair.outbox.truncate(MOST_STEPS);
    }

    /// Sends a copy of a value that `nodes` lack in a proxy run. Returns whether it could be read, and there was room.
    pub fn send_copy(&mut self, cx: &mut Context, value: Current, nodes: NodeSet) -> bool {
        let may_take = |node| self.repair.lend_at.get(&node).is_none_or(|at| *at <= cx.now);
        let proxy = cx.store.copy_to_proxy(value, (nodes & cx.sharing(value.run)).iter().any(may_take));
        if let Some(no) = proxy {
            self.add_views(cx);
            self.introduce(cx, no);
        }
        proxy.is_some()
    }

    /// Takes back the room of the lent copies that every neighbour has, or has no room for.
    fn end_loans(&mut self, cx: &mut Context) {
        for copy @ Place { run: no, end, .. } in cx.store.loans() {
            if let Some(run) = cx.store.get(no).filter(|run| run.prefix() >= end) {
                let neighbours = cx.sharing(no) & cx.store.teammates();
                let lacking: NodeSet =
                    neighbours.iter().filter(|node| run.acked[node.index()] < end).collect();
                let limit = |node: NodeId| self.views[no as usize].nodes[node.index()].limit;
                if run.applied < end
                    || lacking.iter().any(|node| limit(node).is_none_or(|limit| limit >= end))
                {
                    continue;
                }
                self.repair.lend_at.extend(lacking.iter().map(|node| (node, cx.now + LOAN_GAP)));
            }
            cx.store.repay(copy);
        }
    }

    /// `room`: how many bytes this tick may still copy.
    fn write_copies(&mut self, cx: &mut Context, stream @ (kind, origin): RepairStream, room: &mut u64) {
        let Some(RepairSearch { peer, bisection, until, passed, .. }) = self.repair.searches.get_mut(&stream)
        else {
            return;
        };
        // Amid writes, the peer also lacks what is on its way to it, and what it has deleted by a tombstone on its way here.
        if *room == 0 || passed.is_some() && cx.now < *until + PATIENCE {
            return;
        }
        let is_skipped =
            |value: &Current| passed.as_ref().is_none_or(|passed| passed.get(&value.run) >= Some(&value.end));
        let (mut bytes, mut values) = (0, Vec::new());
        while bytes < *room
            && let Some((key, version)) = bisection.take_lacked()
        {
            let value = cx
                .store
                .current(kind, key, origin)
                .filter(|value| value.version == version)
                .filter(is_skipped);
            bytes += value.map_or(0, |value| value.end - value.start);
            values.extend(value);
        }
        *room = room.saturating_sub(bytes);
        let peer = NodeSet::of(*peer);
        if bytes == 0 && *until < cx.now {
            self.repair.searches.remove(&stream);
        }
        for value in values {
            self.send_copy(cx, value, peer);
        }
    }
}

/// Whether the table can be compared. A hold keeps some records out of it, and after an upgrade it lacks checksums.
fn has_digest(store: &Store, (kind, origin): RepairStream) -> bool {
    store.hold_stage().is_none() && store.digests.is_complete(kind, origin)
}

/// How far a node must be in each run to have all that bears on this node's digest of a stream.
fn places(store: &Store, (kind, origin): RepairStream) -> impl Iterator<Item = (RunNo, u64)> {
    let tombstones = store.digests.tombstones().filter(move |(no, _)| store[*no].name.kind == kind);
    store.stream(kind, origin).map(|no| (no, store[no].durable())).chain(tombstones)
}

/// Whether this node may have skipped a value of a stream for a successor that it does not have.
fn may_lack_successor(store: &Store, (kind, origin): RepairStream) -> bool {
    store
        .stream(kind, origin)
        .any(|no| store.successors_end(no) > store[no].durable() || store.given_up(no).has_losses())
}
