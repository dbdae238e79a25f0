//! Finds the `latest` values that a neighbour lacks although it has every run, and sends them again (P4).
//!
//! A node is told to skip a superseded value before it has the successor, and never takes those bytes again. If the
//! successor then stays away or is lost, some nodes are left with the value and others without. So neighbours that have the
//! same bytes of a stream compare digests of its values. If those differ, they [search](super::bisect) for the keys, and
//! whichever has the higher version appends a copy to a proxy run.
//!
//! Invariant: a copy has the version and payload of its original, so it changes no winner, however often it is made.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time, TypeId};

use super::bisect::Bisection;
use super::{Bulk, Context};
use crate::store::digest::key_hash;
use crate::store::{Current, Store};
use crate::wire::{Contents, Draft, Item, ValueItem};

/// The least time between two digests of one stream, so that one which keeps changing costs under a byte a second.
const STREAM_GAP: Duration = Duration::from_secs(10);
/// The most digests in the time of two idle beacons. They then take less air than those do.
const DIGESTS_AT_ONCE: usize = 4;
/// A search is given up after this many idle beacons without a word. The next digest starts it again.
const PATIENCE_BEACONS: u32 = 4;
/// The most steps that wait for a frame. The keys behind any others are found by the next search.
const MOST_STEPS: usize = 64;
/// The most that one tick copies, so that poses do not wait for it.
const COPY_BYTES: u64 = 1 << 20;

type Stream = (TypeId, NodeId);

#[derive(Default)]
pub struct Repair {
    streams: BTreeMap<Stream, Compared>,
    /// When the next digests are due.
    round_at: Time,
    /// Items that wait for a frame, each with the nodes that it has yet to reach.
    outbox: VecDeque<(NodeSet, ValueItem)>,
    /// One at a time, or every holder of a value would send its own copy.
    search: Option<Search>,
}

#[derive(Clone, Copy, Default)]
struct Compared {
    digest: u32,
    /// The nodes whose present boot has told the same digest.
    agreed: NodeSet,
    tell_at: Time,
}

struct Search {
    peer: NodeId,
    stream: Stream,
    /// The digest that began it.
    digest: u32,
    bisection: Bisection,
    until: Time,
}

impl Repair {
    pub(super) fn forget(&mut self, node: NodeId) {
        for compared in self.streams.values_mut() {
            compared.agreed.remove(node);
            compared.tell_at = Time::ZERO;
        }
        self.search.take_if(|search| search.peer == node);
    }

    fn compared(&mut self, store: &Store, (kind, origin): Stream) -> &mut Compared {
        let (compared, digest) =
            (self.streams.entry((kind, origin)).or_default(), store.digests.of(kind, origin));
        if compared.digest != digest {
            (compared.digest, compared.agreed) = (digest, NodeSet::EMPTY);
        }
        compared
    }

    pub(super) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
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
    pub(super) fn tend_repair(&mut self, cx: &mut Context) {
        self.write_copies(cx);
        if cx.now < self.repair.round_at || cx.links.neighbours.is_empty() {
            return;
        } else if !self.repair.outbox.is_empty() {
            return self.teller.hasten(cx.now, cx.links.neighbours);
        }
        self.repair.round_at = cx.now + self.tempo.idle_beacon * 2;
        let mut due = Vec::new();
        for kind in cx.store.schema.ids().filter(|kind| cx.store.schema.is_bulk_latest(*kind)) {
            // Of two nodes that have the same bytes and other values, at least one has skipped some.
            let skipped = cx.store.runs_of(kind).filter(|(no, _)| !cx.store.voids(*no).is_empty());
            for origin in skipped.map(|(_, run)| run.name.origin).collect::<NodeSet>().iter() {
                let Compared { digest, agreed, tell_at } = *self.repair.compared(cx.store, (kind, origin));
                let asked = match tell_at <= cx.now && !agreed.covers(cx.links.neighbours) {
                    true => self.comparable(cx, (kind, origin)) - agreed,
                    false => NodeSet::EMPTY,
                };
                due.extend((!asked.is_empty()).then_some((tell_at, kind, origin, digest, asked)));
            }
        }
        due.sort_unstable();
        for (_, kind, origin, digest, asked) in due.into_iter().take(DIGESTS_AT_ONCE) {
            self.repair.compared(cx.store, (kind, origin)).tell_at = cx.now + STREAM_GAP;
            self.repair.outbox.push_back((asked, ValueItem::Digest { kind, origin, digest, asked }));
        }
    }

    /// The teammates in range that have all of a stream that this node has, provided that no more of it is coming in.
    fn comparable(&self, cx: &Context, (kind, origin): Stream) -> NodeSet {
        // The rest may be with a node that stays away for hours.
        let is_at_rest = |no| cx.store[no].durable() >= cx.store[no].end || self.holes.stands(cx.now, no);
        // During a hold, some records are kept out of the table.
        if cx.store.hold_stage().is_some() || !cx.store.stream(kind, origin).all(is_at_rest) {
            return NodeSet::EMPTY;
        }
        let tombstones = cx.store.digests.tombstones().filter(|(no, _)| cx.store[*no].name.kind == kind);
        let places = cx.store.stream(kind, origin).map(|no| (no, cx.store[no].durable())).chain(tombstones);
        places.fold(cx.links.sharing(kind) & cx.store.teammates(), |nodes, (no, end)| {
            let view = self.views.get(no as usize);
            nodes
                .iter()
                .filter(|node| view.is_some_and(|view| view.nodes[node.index()].prefix >= end))
                .collect()
        })
    }

    pub(super) fn take_digest(
        &mut self,
        cx: &Context,
        from: NodeId,
        stream: Stream,
        digest: u32,
        asks: bool,
    ) {
        let (kind, origin) = stream;
        let compared = self.repair.compared(cx.store, stream);
        if compared.digest == digest {
            compared.agreed.insert(from);
            let reply = ValueItem::Digest { kind, origin, digest, asked: NodeSet::EMPTY };
            match self.repair.outbox.iter_mut().find(|(_, item)| *item == reply) {
                _ if !asks => {}
                Some((untold, _)) => untold.insert(from),
                None => self.repair.outbox.push_back((NodeSet::of(from), reply)),
            }
        } else if asks && self.begin_search(cx, from, stream, digest) {
            self.reply(cx, |bisection| vec![bisection.root()]);
        }
    }

    pub(super) fn take_bucket(
        &mut self,
        cx: &Context,
        from: NodeId,
        (stream, digest): (Stream, u32),
        bucket: u64,
        contents: &Contents,
    ) {
        let is_known =
            |search: &Search| (search.peer, search.stream, search.digest) == (from, stream, digest);
        // The digest was this node's. If that has changed since, the difference may have been only that.
        if self.repair.search.as_ref().is_some_and(is_known)
            || cx.store.digests.of(stream.0, stream.1) == digest
                && self.begin_search(cx, from, stream, digest)
        {
            self.reply(cx, |bisection| bisection.compare(bucket, contents));
        }
    }

    fn begin_search(&mut self, cx: &Context, peer: NodeId, stream: Stream, digest: u32) -> bool {
        let may_begin = self.repair.search.is_none() && self.comparable(cx, stream).contains(peer);
        if may_begin {
            let values = cx.store.values_of(stream.0, stream.1);
            let bisection = Bisection::new(values.map(|(key, value)| (key_hash(key), key, value.version)));
            self.repair.compared(cx.store, stream).tell_at = Time::ZERO;
            self.repair.search = Some(Search { peer, stream, digest, bisection, until: cx.now });
        }
        may_begin
    }

    /// Sends the search's next steps ahead of its earlier ones, so that it reaches keys before the outbox is full.
    fn reply(&mut self, cx: &Context, steps: impl FnOnce(&mut Bisection) -> Vec<(u64, Contents)>) {
        let Some(search) = &mut self.repair.search else { return };
        let Search { peer: node, stream: (kind, origin), digest, .. } = *search;
        search.until = cx.now + self.tempo.idle_beacon * PATIENCE_BEACONS;
        for (bucket, contents) in steps(&mut search.bisection) {
            let step = ValueItem::Bucket { node, kind, origin, digest, bucket, contents };
            self.repair.outbox.push_front((NodeSet::of(node), step));
            self.teller.hasten(cx.now, NodeSet::of(node));
        }
        self.repair.outbox.truncate(MOST_STEPS);
    }

    /// Sends a copy of a value in a proxy run. Returns whether it could be read, and there was room.
    pub fn send_copy(&mut self, cx: &mut Context, value: Current) -> bool {
        let proxy = cx.store.has_room(cx.class(value.run)).then(|| cx.store.copy_to_proxy(value)).flatten();
        if let Some(no) = proxy {
            self.add_views(cx);
            self.introduce(cx, no);
        }
        proxy.is_some()
    }

    fn write_copies(&mut self, cx: &mut Context) {
        let Some(Search { stream: (kind, origin), bisection, until, .. }) = &mut self.repair.search else {
            return;
        };
        let (mut bytes, mut values) = (0, Vec::new());
        while bytes < COPY_BYTES
            && let Some((key, version)) = bisection.take_lacked()
        {
            let value = cx.store.current(*kind, key, *origin).filter(|value| value.version == version);
            bytes += value.map_or(0, |value| value.end - value.start);
            values.extend(value);
        }
        if bytes == 0 && *until < cx.now {
            self.repair.search = None;
        }
        for value in values {
            self.send_copy(cx, value);
        }
    }
}
