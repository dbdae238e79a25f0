//! Finds out whether this node has each value of a type that a neighbour has, or what supersedes it (P4).
//!
//! Having a neighbour's bytes does not show that. A void does not name its successor, which may lie behind any backlog, in
//! another node's stream, or on a disk that is lost. So the node walks the neighbour's [tree](super::bisect) of keys, and
//! then waits for the versions that it lacks. Those are fixed, so it gets there however fast the keys are rewritten.
//!
//! Invariant: a match rests only on values that are in the table, so no restart makes it forget what it has skipped.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time, TypeId};
use rustc_hash::FxHashMap;

use super::bisect::{Bisection, ROOT};
use crate::bulk::send::duty::scramble;
use crate::bulk::{Bulk, Context};
use crate::store::Store;
use crate::store::values::digest::key_hash;
use crate::store::values::tombstone::deleted_key;
use crate::wire::{Ancestry, Contents, Draft, Item, ValueItem};

/// One bucket of a type is asked about at once for each so many bits a second of the radio, within these bounds.
const RATE_BPS: u64 = 25_000;
const LEAST_OPEN: u64 = 8;
const MOST_OPEN: u64 = 128;
/// When a question is repeated.
const ASK_GAP: Duration = Duration::from_secs(1);
/// How often the table is searched for the versions that are lacking.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// After this long without one of them, the neighbour is asked for copies.
const STALL: Duration = Duration::from_secs(10);
const MOST_COPIES: usize = 16;
/// If that is in vain this often, the walk starts again, since the neighbour may have lost them.
const MOST_STALLS: u8 = 3;
/// How long a tree is kept for further questions.
const TREE_LIFETIME: Duration = Duration::from_secs(5);
/// The most items that wait for a frame. Questions are repeated, so others may be dropped.
const MOST_ITEMS: usize = 256;
/// More than this do not fit in a frame that only reports.
const FEW_ITEMS: usize = 2;

#[derive(Default)]
pub struct Matching {
    walks: BTreeMap<TypeId, Walk>,
    /// For neighbours' walks: each with the time until which it is kept.
    trees: BTreeMap<TypeId, (Bisection, Time)>,
    outbox: VecDeque<(NodeId, ValueItem)>,
}

struct Walk {
    peer: NodeId,
    ours: Bisection,
    /// The buckets that the peer has yet to describe, each with the time to ask.
    open: BTreeMap<u64, Time>,
    /// The peer's versions that this node is not known to have, by their hashes.
    lacking: BTreeMap<u64, u64>,
    look_at: Time,
    moved_at: Time,
    stalls: u8,
}

/// Stands for a key of one origin, or for a key's tombstone, of which there is one for all origins.
fn entry_hash(key: &str, origin: NodeId) -> u64 {
    key_hash(key) ^ deleted_key(key).map_or(scramble(u64::from(origin.0) + 1), |_| 0)
}

fn tree(store: &Store, kind: TypeId) -> Bisection {
    let entries = store.entries(kind, "");
    Bisection::new(entries.map(|(key, origin, value)| (entry_hash(key, origin), key, value.version)))
}

/// For each hash, the highest version that the table has or supersedes.
fn covered(store: &Store, kind: TypeId) -> FxHashMap<u64, u64> {
    let mut covered = FxHashMap::default();
    let mut cover = |hash, version: u64| {
        _ = covered.entry(hash).and_modify(|old| *old = version.max(*old)).or_insert(version)
    };
    for (key, origin, value) in store.entries(kind, "") {
        cover(entry_hash(key, origin), value.version);
        if let Some(key) = deleted_key(key) {
            let origins = store.schema.team.everyone().iter();
            origins.for_each(|origin| cover(entry_hash(key, origin), value.version.saturating_sub(1)));
        }
    }
    covered
}

impl Matching {
    /// Makes sure that neighbours are described nothing older than now.
    pub(super) fn renew(&mut self) {
        self.trees.clear();
    }

    /// Ends the walks that are no longer `wanted`, and frees the trees that nobody has asked about lately.
    pub(in crate::bulk) fn retain(&mut self, now: Time, wanted: impl Fn(TypeId, NodeId) -> bool) {
        self.walks.retain(|kind, walk| wanted(*kind, walk.peer));
        self.trees.retain(|_, (_, until)| now < *until);
    }

    /// Goes on with a type's walk, or starts one with `peer`. Returns the peer of one that has found nothing lacking.
    pub(super) fn advance(&mut self, cx: &Context, kind: TypeId, peer: NodeId) -> Option<NodeId> {
        let walk = self.walks.entry(kind).or_insert_with(|| Walk {
            peer,
            ours: tree(cx.store, kind),
            open: [(ROOT, cx.now)].into(),
            lacking: BTreeMap::new(),
            look_at: cx.now,
            moved_at: cx.now,
            stalls: 0,
        });
        let node = walk.peer;
        if !walk.open.is_empty() {
            // The deepest go first, which keeps the open ones few.
            let most = (cx.store.schema.team.radio.rate_bps / RATE_BPS).clamp(LEAST_OPEN, MOST_OPEN);
            let due = walk.open.iter_mut().rev().take(most as usize).filter(|(_, at)| **at <= cx.now);
            for (&bucket, at) in due {
                *at = cx.now + ASK_GAP;
                push(&mut self.outbox, node, ValueItem::AskBucket { node, kind, bucket });
            }
            return None;
        }
        if !walk.lacking.is_empty() && walk.look_at <= cx.now {
            let (covered, before) = (covered(cx.store, kind), walk.lacking.len());
            walk.lacking.retain(|hash, version| covered.get(hash).is_none_or(|ours| ours < version));
            walk.look_at = cx.now + LOOK_GAP;
            if walk.lacking.len() < before {
                (walk.moved_at, walk.stalls) = (cx.now, 0);
            }
        }
        if walk.moved_at + STALL <= cx.now {
            (walk.moved_at, walk.stalls) = (cx.now, walk.stalls + 1);
            for (&hash, &version) in walk.lacking.iter().take(MOST_COPIES) {
                push(&mut self.outbox, node, ValueItem::AskCopy { node, kind, hash, version });
            }
        }
        let is_matched = walk.lacking.is_empty();
        if is_matched || walk.stalls > MOST_STALLS {
            self.walks.remove(&kind);
        }
        is_matched.then_some(node)
    }

    pub(in crate::bulk) fn take_listing(
        &mut self,
        now: Time,
        from: NodeId,
        kind: TypeId,
        bucket: u64,
        theirs: &Contents,
    ) {
        let Some(walk) = self.walks.get_mut(&kind).filter(|walk| walk.peer == from) else { return };
        if walk.open.remove(&bucket).is_some() {
            walk.moved_at = now;
            match theirs {
                Contents::Sums(sums) => {
                    walk.open.extend(walk.ours.differing(bucket, sums).map(|child| (child, now)))
                }
                Contents::List { keys, .. } => walk.lacking.extend(keys.iter().copied()),
            }
        }
    }

    pub(in crate::bulk) fn describe(&mut self, cx: &Context, node: NodeId, kind: TypeId, bucket: u64) {
        let (tree, until) = self.trees.entry(kind).or_insert_with(|| (tree(cx.store, kind), cx.now));
        *until = cx.now + TREE_LIFETIME;
        let (bucket, contents) = tree.describe(bucket, false);
        push(&mut self.outbox, node, ValueItem::Listing { node, kind, bucket, contents });
    }

    /// The neighbours for which items wait.
    pub(in crate::bulk) fn addressees(&self) -> NodeSet {
        self.outbox.iter().map(|(node, _)| *node).collect()
    }

    /// Whether enough waits for `nodes` to be worth full frames.
    pub(in crate::bulk) fn has_backlog(&self, nodes: NodeSet) -> bool {
        self.outbox.iter().filter(|(node, _)| nodes.contains(*node)).nth(FEW_ITEMS).is_some()
    }

    pub(in crate::bulk) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.outbox.retain(|(node, item)| {
            let is_told = listeners.contains(*node) && draft.push(&Item::Value(item.clone()));
            !is_told && cx.links.neighbours.contains(*node)
        });
    }
}

fn push(outbox: &mut VecDeque<(NodeId, ValueItem)>, node: NodeId, item: ValueItem) {
    if outbox.len() < MOST_ITEMS && !outbox.iter().any(|(_, other)| *other == item) {
        outbox.push_back((node, item));
    }
}

impl Bulk {
    /// Sends a copy of a value if `node` has skipped it, or if each version is superseded before its turn comes.
    pub(in crate::bulk) fn take_copy_request(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        kind: TypeId,
        wanted: (u64, u64),
    ) {
        let (store, (hash, version)) = (&*cx.store, wanted);
        let mut proxies = store.runs_of(kind).filter(|(_, run)| run.ancestry == Ancestry::Proxy);
        // A held value must not leave, and an earlier copy may be on its way.
        if store.hold_stage().is_some() || proxies.any(|(_, run)| run.acked[node.index()] < run.durable()) {
            return;
        }
        drop(proxies);
        let found = store.entries(kind, "").find(|(key, origin, _)| entry_hash(key, *origin) == hash);
        if let Some((.., value)) = found
            && (value.version > version || store[value.run].acked[node.index()] >= value.end)
        {
            self.send_copy(cx, value, NodeSet::of(node));
        }
    }
}
