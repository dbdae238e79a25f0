//! Sends a value again, in a proxy run, to a neighbour that has skipped it.
//!
//! Invariant: a copy has the version and payload of its original, so it changes no winner, however often it is made.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use rille_store::values::tree::{id_of, is_tombstone, origin_of};
use rille_store::{Current, Place};
use rille_types::{NodeId, NodeSet, Time, TypeId, Version};
use rille_wire::key::{prefix_key, tombstone_key};
use rille_wire::{Scope, ValueItem};

use super::is_full;
use crate::{Bulk, Context};

/// The most that is copied in one tick, so that poses do not wait for it. Requests beyond that are repeated.
const TICK_BYTES: u64 = 1 << 20;
/// For this long a full node writes no copy for a neighbour that has had no room for one.
const LOAN_GAP: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Copies {
    /// The copies that a neighbour has yet to get, by their types and their ids in the tree.
    under_way: BTreeMap<(TypeId, u64), Current>,
    /// The bytes that have been copied in this tick.
    bytes: u64,
    /// When a copy for each such neighbour may have a loan again.
    lend_at: BTreeMap<NodeId, Time>,
}

impl Bulk {
    pub(super) fn tend_copies(&mut self, cx: &mut Context) {
        self.end_loans(cx);
        let mut under_way = std::mem::take(&mut self.copies.under_way);
        under_way.retain(|_, copy| {
            cx.sharing(copy.run).iter().any(|node| !self.has_passed(cx.store, node, *copy))
        });
        (self.copies.under_way, self.copies.bytes) = (under_way, 0);
    }

    /// Sends a copy of an entry if `node` has skipped it, if it is a deletion that waits behind a backlog, or if each
    /// version is superseded before its turn comes.
    pub(super) fn take_copy_request(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        (kind, id): (TypeId, u64),
        version: Version,
        most_bytes: Option<NonZeroU64>,
    ) {
        let Some(value) = cx.store.tree(kind, Scope::All).get(id) else {
            if cx.store.digest(kind).prefixes != 0 {
                self.matching.push(node, ValueItem::Gone { node, kind, id });
                self.teller.hasten(cx.now, NodeSet::of(node));
            }
            return;
        };
        let is_needed = value.version > version || is_tombstone(id) || self.has_passed(cx.store, node, value);
        let is_under_way = (self.copies.under_way.get(&(kind, id)))
            .is_some_and(|copy| copy.version >= version && !self.has_passed(cx.store, node, *copy));
        let is_declined = most_bytes.is_some_and(|most| value.end - value.start > most.get());
        // A held value must not leave.
        if !is_needed || is_declined || cx.store.hold_stage().is_some() {
            return;
        }
        // A node can lack room for the copy without having said that it is full.
        if is_tombstone(id) {
            let (origin, version) = (origin_of(id), value.version);
            let item = match cx.store.prefix_with_id(kind, id) {
                Some(prefix) => ValueItem::PrefixDeleted { node, kind, origin, prefix, version },
                None => ValueItem::Deleted { node, kind, id, version },
            };
            self.matching.push(node, item);
            self.teller.hasten(cx.now, NodeSet::of(node));
        }
        if !is_under_way
            && cx.links.sharing(kind).contains(node)
            && let Some(copy) = self.send_copy_within_tick(cx, value, NodeSet::of(node))
        {
            self.copies.under_way.insert((kind, id), copy);
        }
    }

    /// Takes a deletion if this node may have no room to receive it as a record.
    pub(super) fn take_deletion(&mut self, cx: &mut Context, kind: TypeId, id: u64, version: Version) {
        if is_full(cx.store, kind)
            && let Some(copy) = cx.store.copy_tombstone(kind, id, version)
        {
            self.add_views(cx);
            self.introduce(cx, copy.run);
        }
    }

    /// The same for a prefix. Only this shows that it lies under one that this node has deleted.
    pub(super) fn take_prefix_deletion(
        &mut self,
        cx: &mut Context,
        (kind, origin): (TypeId, NodeId),
        prefix: &str,
        version: Version,
    ) {
        if cx.store.has_prefix_deletion(kind, prefix, origin, version) {
            let id = id_of(&tombstone_key(&prefix_key(prefix)), origin);
            self.matching.note_absorbed(cx.now, kind, id, version);
        } else if (is_full(cx.store, kind) || cx.store.unentered(kind).next().is_some())
            && let Some(copy) = cx.store.copy_prefix_deletion(kind, prefix, origin, version)
        {
            self.add_views(cx);
            self.introduce(cx, copy.run);
        }
    }

    /// [Sends a copy](Self::send_copy), unless this tick has made enough.
    pub(crate) fn send_copy_within_tick(
        &mut self,
        cx: &mut Context,
        value: Current,
        nodes: NodeSet,
    ) -> Option<Current> {
        let copy = (self.copies.bytes < TICK_BYTES).then(|| self.send_copy(cx, value, nodes))??;
        self.copies.bytes += copy.end - copy.start;
        Some(copy)
    }

    /// Sends a copy of a value that `nodes` lack in a proxy run. Returns the copy, if it could be read and there was room.
    pub fn send_copy(&mut self, cx: &mut Context, value: Current, nodes: NodeSet) -> Option<Current> {
        if nodes.iter().all(|node| cx.store.is_too_large_for(node, value.end - value.start))
            && !nodes.is_empty()
        {
            return None;
        }
        let may_take = |node| self.copies.lend_at.get(&node).is_none_or(|at| *at <= cx.now);
        let copy = cx.store.copy_to_proxy(value, (nodes & cx.sharing(value.run)).iter().any(may_take))?;
        self.add_views(cx);
        self.introduce(cx, copy.run);
        Some(copy)
    }

    /// Takes back the room of the lent copies that every neighbour has, or has no room for.
    fn end_loans(&mut self, cx: &mut Context) {
        for copy @ Place { run: no, end, .. } in cx.store.loans() {
            if let Some(run) = cx.store.get(no).filter(|run| run.prefix() >= end) {
                let neighbours = cx.sharing(no) & cx.store.teammates();
                let lacking: NodeSet = neighbours.iter().filter(|node| run.ack(*node).to < end).collect();
                let limit = |node: NodeId| self.views[no as usize].nodes[node.index()].limit;
                if run.applied < end
                    || lacking.iter().any(|node| limit(node).is_none_or(|limit| limit >= end))
                {
                    continue;
                }
                self.copies.lend_at.extend(lacking.iter().map(|node| (node, cx.now + LOAN_GAP)));
            }
            cx.store.repay(copy);
        }
    }
}
