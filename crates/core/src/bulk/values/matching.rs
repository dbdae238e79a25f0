//! Finds out whether this node has each value of a type that a neighbour has, or what supersedes it (P4).
//!
//! Having a neighbour's bytes does not show that. A void does not name its successor, which may lie behind any backlog, in
//! another node's stream, or on a disk that is lost. So the node walks the neighbour's [tree](crate::store::values::tree), and
//! then waits for the versions that it lacks. Those are fixed, so it gets there however fast the keys are rewritten.
//!
//! A walk that is to make the node [level](super::level) waits for all of them. Any other waits only for deletions and for
//! the values whose places it has passed, since the rest will come in their turn.
//!
//! Invariants:
//! - A match rests only on values that are in the table, so no restart makes it forget what it has skipped.
//! - A type has one walk at most, and the neighbours whose digests differ take turns.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time, TypeId};

use super::{has_voids, latest_types};
use crate::bucket::Bucket;
use crate::bulk::{Bulk, Context};
use crate::rate::Rate;
use crate::store::Store;
use crate::store::values::tree::{Coverage, is_tombstone};
use crate::wire::{Contents, Draft, Item, Listed, TreeBucket, ValueItem};

/// A walk has one question open for each so many bytes a second of its link, within these bounds.
const OPEN_BYTES: usize = 3125;
const LEAST_OPEN: usize = 8;
const MOST_OPEN: usize = 128;
/// When a question is repeated, unless frames are rarer than that. A value is lacking for this long before a copy is asked
/// for, since its successor is often just behind the void.
const ASK_GAP: Duration = Duration::from_secs(1);
/// The most lacking values that one step looks up, which takes about 2 ms.
const MOST_LOOKUPS: usize = 8192;
/// After this long without progress, a few copies are asked for even of values that have yet to come.
const STALL: Duration = Duration::from_secs(10);
const STALL_COPIES: usize = 16;
/// If that is in vain this often, the walk ends, since the neighbour may have lost them.
const MOST_STALLS: u8 = 3;
/// The share of the air around a node for walks amid writes, when digests differ all the time and nearly every walk finds
/// nothing. Unless deletions differ too, a question costs this many times as much of it. At one time as much, `kestrel-short`
/// delivered 0.7% less.
const AIR_SHARE: f64 = 0.01;
const VALUE_PRICE: f64 = 8.0;
/// How many questions a node can save up for, and about how many bytes one takes with its answer.
const BURST: f64 = 64.0;
const QUESTION_BYTES: f64 = 64.0;
/// The most items that wait for a frame. Questions are repeated, so others may be dropped.
const MOST_ITEMS: usize = 256;
/// More than this do not fit in a frame that only reports.
const FEW_ITEMS: usize = 2;

pub struct Matching {
    types: BTreeMap<TypeId, Comparison>,
    /// In questions, of which each counts once for every node in range.
    air: Bucket,
    outbox: VecDeque<(NodeId, ValueItem)>,
}

#[derive(Default)]
struct Comparison {
    walk: Option<Walk>,
    /// The nodes whose digests have differed since their last walks began, and when those did.
    differing: NodeSet,
    walked_at: BTreeMap<NodeId, Time>,
    /// The nodes whose last digests showed other tombstones.
    deleters: NodeSet,
    /// The nodes whose last walks were broken off while something was lacking.
    unmatched: NodeSet,
}

struct Walk {
    peer: NodeId,
    /// If it is to make the node level, the round of that question.
    level_round: Option<u8>,
    /// Whether it has found a value that this node has skipped. From then on it is worth any air.
    is_fruitful: bool,
    /// The buckets that the peer has yet to describe, each with the time to ask.
    open: BTreeMap<TreeBucket, Time>,
    /// The peer's entries that this node waits for, each with the time to ask for a copy.
    lacking: VecDeque<(Listed, Time)>,
    look_at: Time,
    moved_at: Time,
    stalls: u8,
}

impl Comparison {
    fn begin(&mut self, now: Time, peer: NodeId, level_round: Option<u8>) {
        self.end();
        self.differing.remove(peer);
        self.walked_at.insert(peer, now);
        self.walk = Some(Walk {
            peer,
            level_round,
            is_fruitful: false,
            open: [(TreeBucket::ROOT, now)].into(),
            lacking: VecDeque::new(),
            look_at: now,
            moved_at: now,
            stalls: 0,
        });
    }

    /// Returns the walk if it has matched.
    fn end(&mut self) -> Option<Walk> {
        let walk = self.walk.take()?;
        if walk.is_matched() {
            self.unmatched.remove(walk.peer);
        } else if !walk.lacking.is_empty() {
            self.unmatched.insert(walk.peer);
        }
        walk.is_matched().then_some(walk)
    }
}

impl Walk {
    fn is_matched(&self) -> bool {
        self.open.is_empty() && self.lacking.is_empty()
    }

    /// Crosses off what has come. Returns up to `most` of the rest, of which copies are due.
    fn look(&mut self, cx: &Context, kind: TypeId, gap: Duration, most: usize) -> Vec<Listed> {
        let (is_stalled, mut due) = (self.moved_at + STALL <= cx.now, Vec::new());
        if is_stalled {
            (self.moved_at, self.stalls) = (cx.now, self.stalls + 1);
        }
        for _ in 0..self.lacking.len().min(MOST_LOOKUPS) {
            let (entry, mut ask_at) = self.lacking.pop_front().expect("it has this many");
            if cx.store.tree(kind).coverage(&entry) != Coverage::Lacking {
                (self.moved_at, self.stalls) = (cx.now, 0);
                continue;
            } else if ask_at <= cx.now && due.len() < most || is_stalled && due.len() < STALL_COPIES {
                ask_at = ask_at.max(cx.now + gap);
                due.push(entry);
            }
            self.lacking.push_back((entry, ask_at));
        }
        due
    }
}

impl Matching {
    pub fn new(store: &Store, rate: Rate) -> Self {
        let per_second = AIR_SHARE * f64::from(rate.bytes_a_second()) / QUESTION_BYTES;
        let air = Bucket::new(per_second, BURST * store.schema.team.nodes.len() as f64, Time::ZERO);
        Self { types: BTreeMap::new(), air, outbox: VecDeque::new() }
    }

    /// Forgets what a node's last boot had.
    pub(in crate::bulk) fn forget(&mut self, node: NodeId) {
        for comparison in self.types.values_mut() {
            comparison.walk.take_if(|walk| walk.peer == node);
            comparison.unmatched.remove(node);
        }
    }

    /// `is_deleter`: the node's tombstones differ too.
    pub(super) fn note_differing(&mut self, kind: TypeId, node: NodeId, is_deleter: bool) {
        let comparison = self.types.entry(kind).or_default();
        comparison.differing.insert(node);
        comparison.deleters.remove(node);
        comparison.deleters |= is_deleter.then_some(node).into_iter().collect();
    }

    pub(super) fn note_agreed(&mut self, kind: TypeId, node: NodeId) {
        let comparison = self.types.entry(kind).or_default();
        // A digest may be older than the question whether this node is level.
        comparison.walk.take_if(|walk| walk.peer == node && walk.level_round.is_none());
        comparison.differing.remove(node);
        comparison.deleters.remove(node);
        comparison.unmatched.remove(node);
    }

    /// Whether one of `nodes` is known to have a deletion or a skipped value that this node lacks.
    pub(super) fn is_lacking(&self, kind: TypeId, nodes: NodeSet) -> bool {
        self.types.get(&kind).is_some_and(|Comparison { walk, unmatched, .. }| {
            !(*unmatched & nodes).is_empty() || walk.as_ref().is_some_and(|walk| !walk.lacking.is_empty())
        })
    }

    pub(super) fn push(&mut self, node: NodeId, item: ValueItem) {
        if self.outbox.len() < MOST_ITEMS && !self.outbox.iter().any(|(_, other)| *other == item) {
            self.outbox.push_back((node, item));
        }
    }

    /// The neighbours for which items wait.
    pub(super) fn addressees(&self) -> NodeSet {
        self.outbox.iter().map(|(node, _)| *node).collect()
    }

    /// Whether enough waits for `nodes` to be worth full frames.
    pub(in crate::bulk) fn has_backlog(&self, nodes: NodeSet) -> bool {
        self.outbox.iter().filter(|(node, _)| nodes.contains(*node)).nth(FEW_ITEMS).is_some()
    }

    pub(super) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.outbox.retain(|(node, item)| {
            let is_told = listeners.contains(*node) && draft.push(&Item::Value(item.clone()));
            !is_told && cx.links.neighbours.contains(*node)
        });
    }

    /// Asks a walk's questions that are due. Returns the walk once it has matched.
    ///
    /// `is_at_rest`: the peer has the same bytes of the type, so that any difference is a real one.
    fn advance(&mut self, cx: &Context, kind: TypeId, gap: Duration, is_at_rest: bool) -> Option<Walk> {
        let comparison = self.types.get_mut(&kind)?;
        let (walk, mut items) = (comparison.walk.as_mut()?, Vec::new());
        let most = (cx.links.rate(NodeSet::of(walk.peer)).bytes_in(ASK_GAP) / OPEN_BYTES)
            .clamp(LEAST_OPEN, MOST_OPEN);
        let (node, is_rationed) = (walk.peer, walk.level_round.is_none() && !walk.is_fruitful && !is_at_rest);
        let price = if (comparison.deleters & cx.links.neighbours).is_empty() { VALUE_PRICE } else { 1.0 };
        // The deepest go first, which keeps the open ones few.
        for (&bucket, at) in walk.open.iter_mut().rev().take(most).filter(|(_, at)| **at <= cx.now) {
            if is_rationed && self.air.solvent_at() > cx.now {
                walk.moved_at = cx.now;
                break;
            } else if is_rationed {
                self.air.spend(cx.now, price * (1 + cx.links.neighbours.len()) as f64);
            }
            *at = cx.now + gap;
            items.push(ValueItem::AskBucket { node, kind, bucket });
        }
        if walk.look_at <= cx.now {
            walk.look_at = cx.now + ASK_GAP / 4;
            let due = walk.look(cx, kind, gap, most);
            // What is lacking may be here, and wait for room in the table. So would a copy.
            let asked = due.iter().filter(|_| cx.store.unentered(kind).next().is_none());
            items.extend(asked.map(|&Listed { id, version, .. }| ValueItem::AskCopy {
                node,
                kind,
                id,
                version,
            }));
        }
        let matched = if walk.is_matched() || walk.stalls > MOST_STALLS { comparison.end() } else { None };
        items.into_iter().for_each(|item| self.push(node, item));
        matched
    }
}

impl Bulk {
    /// Goes on with every type's comparison.
    pub(in crate::bulk) fn compare_all(&mut self, cx: &mut Context) {
        let mut kinds = latest_types(cx.store);
        // The type whose walk has waited longest is the first to get air.
        let walk = |kind: &TypeId| self.matching.types.get(kind)?.walk.as_ref();
        kinds.sort_by_key(|kind| walk(kind).and_then(|walk| walk.open.values().next_back().copied()));
        kinds.into_iter().for_each(|kind| self.compare(cx, kind));
        self.level.conclude(cx.store);
    }

    /// Goes on with a type's walk, or begins the next.
    pub(super) fn compare(&mut self, cx: &mut Context, kind: TypeId) {
        // During a hold, this node's own past is not in the table yet.
        if cx.store.hold_stage().is_some() {
            return;
        } else if !self.level.is_level(kind) {
            let matched =
                if has_voids(cx.store, kind) { NodeSet::EMPTY } else { cx.store.schema.team.everyone() };
            self.level.note_matched(cx.store, kind, matched);
        }
        let (round, unmatched) = (self.level.round(), self.level.unmatched(cx, kind));
        let (comparison, peers) = (self.matching.types.entry(kind).or_default(), cx.links.sharing(kind));
        let is_wanted = |walk: &Walk| match walk.level_round {
            Some(begun) => begun == round && unmatched.contains(&walk.peer),
            None => unmatched.is_empty() && peers.contains(walk.peer),
        };
        if !comparison.walk.as_ref().is_some_and(is_wanted) {
            comparison.end();
            let next =
                (comparison.differing & peers).iter().min_by_key(|node| comparison.walked_at.get(node));
            match (unmatched.first(), next) {
                (Some(&peer), _) => comparison.begin(cx.now, peer, Some(round)),
                (None, Some(peer)) => comparison.begin(cx.now, peer, None),
                (None, None) => return,
            }
        }
        let peer = comparison.walk.as_ref().expect("it goes on, or has just begun").peer;
        let is_at_rest = (cx.store.runs_of(kind))
            .all(|(no, run)| self.prefix_of(peer, no).min(cx.store.known_end(no)) == run.prefix());
        let matched =
            self.matching.advance(cx, kind, ASK_GAP.max(self.intervals.fast_beacon * 2), is_at_rest);
        if let Some(Walk { level_round: Some(_), .. }) = matched {
            self.level.note_matched(cx.store, kind, NodeSet::of(peer));
        }
        self.teller.hasten(cx.now, self.matching.addressees());
    }

    pub(super) fn take_listing(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        kind: TypeId,
        bucket: TreeBucket,
        theirs: &Contents,
    ) {
        let (has_backlog, tree) = (self.has_backlog(cx, kind), cx.store.tree(kind));
        let is_recipient = cx.store.schema[kind].to.is_none_or(|to| to.contains(cx.store.me));
        let walk = self.matching.types.get_mut(&kind).and_then(|comparison| comparison.walk.as_mut());
        let Some(walk) = walk.filter(|walk| walk.peer == node && walk.open.contains_key(&bucket)) else {
            return;
        };
        walk.open.remove(&bucket);
        walk.open.extend(tree.next_buckets(bucket, theirs).into_iter().map(|next| (next, cx.now)));
        walk.moved_at = cx.now;
        let mut rivals = Vec::new();
        for entry @ &Listed { id, version, is_passed, .. } in theirs.entries() {
            let is_deletion = is_tombstone(id) && (is_passed || is_recipient);
            // Behind a backlog, a deletion is not to wait its turn, and a skipped value's successor is probably coming.
            let needs_copy = if has_backlog { is_deletion } else { is_passed };
            match tree.coverage(entry) {
                // This node's may be the winner, so a copy need not end the difference and is not waited for.
                Coverage::Rival if needs_copy => rivals.push(ValueItem::AskCopy { node, kind, id, version }),
                Coverage::Lacking if needs_copy || is_deletion || walk.level_round.is_some() => {
                    walk.is_fruitful |= needs_copy && is_passed;
                    walk.lacking.push_back((*entry, if needs_copy { cx.now + ASK_GAP } else { Time::NEVER }));
                }
                _ => {}
            }
        }
        rivals.into_iter().for_each(|item| self.matching.push(node, item));
        self.compare(cx, kind);
        self.level.conclude(cx.store);
    }
}
