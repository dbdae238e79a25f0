//! Finds the `latest` values that this node lacks although it is past their places, and gets them (P4).
//!
//! A node is told to skip a superseded value before it has the successor, and never takes those bytes again. If the successor
//! then stays away or is lost, some nodes have the value and others do not. So neighbours tell each other [`digests`] of
//! their tables. A node whose own differs [walks](matching) the neighbour's tree of keys, and asks for [`copies`] of what it
//! lacks. The same walk shows when a boot is [`level`] with a neighbour.

pub(super) mod copies;
pub(super) mod digests;
pub(super) mod lag;
pub(super) mod level;
pub(super) mod matching;

use std::time::Duration;

use rille_log::RunNo;
use rille_store::{Current, Store};
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::Class;
use rille_wire::{Draft, Scope, ValueItem};

use crate::{Bulk, Context};

/// A node has a backlog of a type if it awaits bytes for this much air. Less is an ordinary flow of writes.
const BACKLOG_TIME: Duration = Duration::from_secs(2);

impl Bulk {
    pub(super) fn tend_values(&mut self, cx: &mut Context) {
        self.tend_copies(cx);
        for kind in latest_types(cx.store) {
            cx.store.add_checksums(kind);
            self.await_digests(cx, kind);
            self.follow_lag(cx, kind);
        }
        self.plan_digests(cx);
        self.compare_all(cx);
    }

    /// Takes one of the items by which values are compared.
    pub(super) fn take_comparison(&mut self, cx: &mut Context, from: NodeId, item: &ValueItem) {
        let (me, schema) = (cx.store.me, &cx.store.schema);
        let ours = |kind| {
            cx.links.session(from).kinds.ours(schema, kind).filter(|kind| schema.is_bulk_latest(*kind))
        };
        match *item {
            ValueItem::Digest { kind, digest, early, asks, has_backlog } if let Some(kind) = ours(kind) => {
                self.level.note_digest(cx, from, kind, digest, early);
                self.lags.entry(kind).or_default().early.insert(from, early);
                self.take_digest(cx, from, kind, digest, asks, has_backlog);
            }
            ValueItem::AskBucket { node, kind, scope, bucket, prefixes }
                if node == me
                    && let Some(kind) = ours(kind) =>
            {
                // Until its sweep has ended, a table has more than its sum of prefixes says.
                if scope != Scope::Prefixes && cx.store.is_sweeping(kind) {
                    return;
                } else if scope != Scope::Prefixes {
                    self.compare_prefixes(cx, from, kind, prefixes);
                }
                let is_passed = |value| self.has_passed(cx.store, from, value);
                let contents = cx.store.tree(kind, scope).describe(bucket, is_passed);
                let prefixes = cx.store.digest(kind).prefixes;
                self.matching
                    .push(from, ValueItem::Listing { node: from, kind, scope, bucket, contents, prefixes });
                self.teller.hasten(cx.now, NodeSet::of(from));
            }
            ValueItem::Listing { node, kind, scope, bucket, ref contents, prefixes }
                if node == me
                    && let Some(kind) = ours(kind) =>
            {
                let is_alike = scope == Scope::Prefixes || self.compare_prefixes(cx, from, kind, prefixes);
                if is_alike || self.matching.goes_on_loosely(cx.now, (kind, scope), from) {
                    self.take_listing(cx, from, (kind, scope), bucket, contents);
                }
            }
            ValueItem::AskCopy { node, kind, id, version, most_bytes }
                if node == me
                    && let Some(kind) = ours(kind) =>
            {
                self.take_copy_request(cx, from, (kind, id), version, most_bytes);
            }
            ValueItem::Deleted { node, kind, id, version }
                if node == me
                    && let Some(kind) = ours(kind) =>
            {
                self.take_deletion(cx, kind, id, version);
            }
            ValueItem::PrefixDeleted { node, kind, origin, ref prefix, version }
                if node == me
                    && let Some(kind) = ours(kind) =>
            {
                self.take_prefix_deletion(cx, (kind, origin), prefix, version);
            }
            ValueItem::Gone { node, kind, id }
                if node == me
                    && let Some(kind) = ours(kind) =>
            {
                self.matching.note_gone(cx.now, kind, from, id);
            }
            _ => {}
        }
    }

    pub(super) fn fill_values(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        let said = |no: RunNo, node: NodeId| self.views[no as usize].nodes[node.index()].prefix;
        self.level.cross_off(cx.store, &self.wants, |no, node| said(no, node).min(cx.store[no].ack(node).to));
        self.level.fill(cx, listeners, draft);
        self.matching.fill(cx, listeners, draft);
        self.teller.hasten(cx.now, self.matching.addressees());
        self.digests.fill(cx, false, listeners, draft);
    }

    /// Whether this node has been level in a type and keeps up with it, and its neighbours have lately shown that they have no
    /// deletion or skipped value that it lacks.
    pub fn is_in_step(&self, now: Time, store: &Store, kind: TypeId) -> bool {
        let neighbours = self.neighbours & self.takers[kind.index()];
        self.level.is_level(kind)
            && !self.lags.get(&kind).is_some_and(|lag| lag.is_late(now))
            && !self.matching.is_lacking(now, kind, neighbours, store.teammates())
            && !self.digests.is_overdue(now, kind, neighbours & store.teammates())
            && store.unentered(kind).next().is_none()
    }

    /// Whether the present boot of `node` has said that it needs no more bytes of a value.
    fn has_passed(&self, store: &Store, node: NodeId, value: Current) -> bool {
        self.prefix_of(node, value.run).min(store[value.run].ack(node).to) >= value.end
    }

    /// Whether so much of a type is on its way here, or to the table, that tables differ for that reason. The successors of skipped values
    /// are then probably among it, and copies would only lengthen the wait. The rest of a run that stands still does not
    /// count, since it may be with a node that stays away for hours.
    fn has_backlog(&self, cx: &Context, kind: TypeId) -> bool {
        let moving = cx.store.runs_of(kind).filter(|(no, _)| !self.holes.stands(cx.now, *no));
        let awaited: u64 = moving.map(|(no, run)| cx.store.known_end(no).saturating_sub(run.prefix())).sum();
        awaited > self.intervals.base_rate.bytes_in(BACKLOG_TIME) as u64
            || cx.store.unentered(kind).next().is_some()
            || cx.store.is_entering(kind)
    }
}

/// Whether this node may have no room for teammates' records of a type.
fn is_full(store: &Store, kind: TypeId) -> bool {
    !store.has_room(Class::of(&store.schema, kind))
}

fn latest_types(store: &Store) -> Vec<TypeId> {
    store.schema.ids().filter(|kind| store.schema.is_bulk_latest(*kind)).collect()
}

/// The neighbours that have a type. A full one takes no records, and must still learn that it lacks some.
fn comparable(cx: &Context, kind: TypeId) -> NodeSet {
    let takers = cx.links.neighbours & cx.links.takers(kind);
    takers.iter().filter(|node| cx.links.session(*node).kinds.shares(kind)).collect()
}

/// Whether this node is past any bytes of a type that it does not hold. If not, it has each value whose place it has passed.
fn has_voids(store: &Store, kind: TypeId) -> bool {
    store.runs_of(kind).any(|(no, run)| run.dropped() > 0 || !store.voids(no).is_empty())
}
