//! Finds out whether this node has each value of a type that a neighbour has, or what supersedes it (P4).
//!
//! Having a neighbour's bytes does not show that. A void does not name its successor, which may lie behind any backlog, in
//! another node's stream, or on a disk that is lost. So the node walks the neighbour's [tree](rille_store::values::tree), and
//! then waits for the versions that it lacks. Those are fixed, so it gets there however fast the keys are rewritten.
//!
//! A walk that is to make the node [level](super::level) waits for all of them. Any other walk of all entries waits only for the
//! values whose places the node has passed, since the rest will come in their turn. A walk of the tombstones waits for each.
//! A full node can take only those of its own keys, so it leaves the others.
//!
//! Invariants:
//! - A match rests only on values that are in the table, so no restart makes it forget what it has skipped.
//! - A tree has one walk at most, so that one neighbour makes the copies. Those whose digests differ take turns.

mod prefixes;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_store::Store;
use rille_store::values::tree::{Coverage, is_tombstone};
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::bucket::Bucket;
use rille_wire::rate::Rate;
use rille_wire::{Contents, Draft, Item, Listed, Scope, TreeBucket, ValueItem};

use super::{comparable, is_full, latest_types};
use crate::{Bulk, Context};

/// A walk has one question open for each so many bytes a second of its link, within these bounds.
const OPEN_BYTES: usize = 3125;
const LEAST_OPEN: usize = 8;
const MOST_OPEN: usize = 128;
/// When a question is repeated, unless frames are rarer than that. A value is lacking for this long before a copy is asked
/// for, since its successor is often just behind the void.
const ASK_GAP: Duration = Duration::from_secs(1);
/// A walk that has found nothing gives way to another after this many such gaps without an answer.
const SILENT_GAPS: u32 = 3;
/// How long a node stays in step beside other tombstones that no walk has explained. That usually takes a round trip or two.
const DELETION_GRACE: Duration = Duration::from_secs(4);
/// How long it stays out of step once that neighbour has fallen silent. On a crowded channel one that is in range can be, for 10 s.
const PARTING_TIME: Duration = Duration::from_secs(15);
/// The most lacking values that one step looks up, which takes about 2 ms.
const MOST_LOOKUPS: usize = 8192;
/// After this long without progress, a few copies are asked for even of values that have yet to come.
const STALL: Duration = Duration::from_secs(10);
const STALL_COPIES: usize = 16;
/// If that is in vain this often, the walk ends, since the neighbour may have lost them.
const MOST_STALLS: u8 = 3;
/// The shares of the air around a node for walks amid writes, when digests differ all the time and nearly every walk finds
/// nothing: of all entries, and of tombstones. With 1% for the first, `kestrel-short` delivered 0.7% less.
const VALUE_SHARE: f64 = 0.001;
const DELETION_SHARE: f64 = 0.01;
/// How many questions a node can save up for, and about how many bytes one takes with its answer.
const BURST: f64 = 32.0;
const QUESTION_BYTES: f64 = 64.0;
/// The most items that wait for a frame. Questions are repeated, so others may be dropped.
const MOST_ITEMS: usize = 256;
/// More than this do not fit in a frame that only reports.
const FEW_ITEMS: usize = 2;

/// Names one of a type's trees.
type Tree = (TypeId, Scope);

pub struct Matching {
    trees: BTreeMap<Tree, Comparison>,
    /// In questions, of which each counts once for every node in range.
    value_air: Bucket,
    deletion_air: Bucket,
    outbox: VecDeque<(NodeId, ValueItem)>,
}

#[derive(Default)]
struct Comparison {
    walk: Option<Walk>,
    /// The nodes whose digests have differed since their last walks began, and when those did.
    differing: NodeSet,
    walked_at: BTreeMap<NodeId, Time>,
    /// From when each node is taken to have something that this one lacks, unless a walk or a digest shows otherwise.
    unmatched: BTreeMap<NodeId, Time>,
    /// Until when each of those counts, unless it stays a neighbour.
    near_until: BTreeMap<NodeId, Time>,
}

struct Walk {
    peer: NodeId,
    /// If it is to make the node level, the round of that question.
    level_round: Option<u8>,
    /// Whether it has gone on while the two had other [deleted prefixes](prefixes).
    is_loose: bool,
    /// When it first had to wait for the same ones.
    waits_since: Option<Time>,
    /// Whether it has found a value that this node has skipped. From then on it is worth any air.
    is_fruitful: bool,
    /// Whether it has left something that this node lacks: for want of room, or because the successor is probably in a backlog.
    has_left_any: bool,
    /// From when the peer counts as unmatched even if this walk matches, because of a digest that it has told meanwhile.
    outdated_at: Option<Time>,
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
            is_loose: false,
            waits_since: None,
            is_fruitful: false,
            has_left_any: false,
            outdated_at: None,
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
        if walk.has_left_any || !walk.lacking.is_empty() {
            self.unmatched.insert(walk.peer, Time::ZERO);
        } else if walk.is_matched() {
            self.unmatched.remove(&walk.peer);
            self.unmatched.extend(walk.outdated_at.map(|at| (walk.peer, at)));
        }
        walk.is_matched().then_some(walk)
    }
}

impl Walk {
    fn is_matched(&self) -> bool {
        self.open.is_empty() && self.lacking.is_empty()
    }

    /// Crosses off what has come. Returns up to `most` of the rest, of which copies are due.
    fn look(&mut self, cx: &Context, (kind, scope): Tree, gap: Duration, most: usize) -> Vec<Listed> {
        let (is_stalled, mut due, mut asked) = (self.moved_at + STALL <= cx.now, Vec::new(), Vec::new());
        let is_full = scope == Scope::Tombstones && is_full(cx.store, kind);
        if is_stalled {
            (self.moved_at, self.stalls) = (cx.now, self.stalls + 1);
        }
        for _ in 0..self.lacking.len().min(MOST_LOOKUPS) {
            let (entry, ask_at) = self.lacking.pop_front().expect("it has this many");
            if cx.store.tree(kind, Scope::All).coverage(&entry) != Coverage::Lacking {
                (self.moved_at, self.stalls) = (cx.now, 0);
            } else if is_full && cx.store.deleted_by(kind, entry.id, entry.version).is_none() {
                // A copy of one that it has skipped may yet fit.
                due.extend((entry.is_passed && due.len() < most).then_some(entry));
                self.has_left_any = true;
            } else if ask_at <= cx.now && due.len() < most || is_stalled && due.len() < STALL_COPIES {
                asked.push((entry, ask_at.max(cx.now + gap)));
                due.push(entry);
            } else {
                self.lacking.push_back((entry, ask_at));
            }
        }
        // Each has its turn before any has the next.
        self.lacking.extend(asked);
        due
    }
}

impl Matching {
    pub fn new(store: &Store, rate: Rate) -> Self {
        let (per_second, size) =
            (f64::from(rate.bytes_a_second()) / QUESTION_BYTES, store.schema.team.nodes.len());
        let [value_air, deletion_air] = [VALUE_SHARE, DELETION_SHARE]
            .map(|share| Bucket::new(share * per_second, BURST * size as f64, Time::ZERO));
        Self { trees: BTreeMap::new(), value_air, deletion_air, outbox: VecDeque::new() }
    }

    /// Forgets what a node's last boot had.
    pub(crate) fn forget(&mut self, node: NodeId) {
        for comparison in self.trees.values_mut() {
            comparison.walk.take_if(|walk| walk.peer == node);
            comparison.unmatched.remove(&node);
        }
    }

    pub(super) fn note_differing(&mut self, tree: Tree, node: NodeId) {
        self.trees.entry(tree).or_default().differing.insert(node);
    }

    /// Notes that a node may have a deletion or a skipped value that this one lacks. That counts from `latest` on, or sooner.
    pub(super) fn note_unmatched(&mut self, now: Time, latest: Time, tree: Tree, node: NodeId) {
        let (comparison, from) = (self.trees.entry(tree).or_default(), latest.min(now + DELETION_GRACE));
        comparison.unmatched.entry(node).or_insert(from);
        if let Some(walk) = comparison.walk.as_mut().filter(|walk| walk.peer == node) {
            walk.outdated_at.get_or_insert(from);
        }
    }

    /// Notes that a node's digest shows nothing that this one lacks.
    pub(super) fn note_covered(&mut self, tree: Tree, node: NodeId) {
        let Some(comparison) = self.trees.get_mut(&tree) else { return };
        // A walk that is to make this node level begins anew, since the digest may be older than that question.
        comparison.walk.take_if(|walk| walk.peer == node);
        comparison.differing.remove(node);
        comparison.unmatched.remove(&node);
    }

    /// Whether one of `nodes`, or a node that has just left, has a skipped value that this node lacks, or may have such a deletion.
    /// Only `teammates` count, since no digest of a retired node ends a difference.
    pub(super) fn is_lacking(&self, now: Time, kind: TypeId, nodes: NodeSet, teammates: NodeSet) -> bool {
        let mut comparisons = Scope::EACH.iter().filter_map(|scope| self.trees.get(&(kind, *scope)));
        comparisons.any(|Comparison { walk, unmatched, near_until, .. }| {
            let is_near = |node| nodes.contains(node) || near_until.get(&node) > Some(&now);
            unmatched.iter().any(|(node, from)| teammates.contains(*node) && is_near(*node) && *from <= now)
                || walk.as_ref().is_some_and(|walk| teammates.contains(walk.peer) && !walk.lacking.is_empty())
        })
    }

    pub(crate) fn check_invariants(&self, store: &Store) {
        assert!(self.outbox.len() <= MOST_ITEMS);
        for (&(kind, scope), comparison) in &self.trees {
            let Some(Walk { peer, level_round, .. }) = comparison.walk else { continue };
            assert!(
                store.schema.is_bulk_latest(kind) && peer != store.me,
                "{kind:?} is compared with {peer:?}"
            );
            assert!(
                level_round.is_none() || scope != Scope::Tombstones,
                "tombstones alone are to make {kind:?} level"
            );
        }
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
    pub(crate) fn has_backlog(&self, nodes: NodeSet) -> bool {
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
    fn advance(
        &mut self,
        cx: &Context,
        tree @ (kind, scope): Tree,
        gap: Duration,
        is_at_rest: bool,
    ) -> Option<Walk> {
        let comparison = self.trees.get_mut(&tree)?;
        let (walk, mut items) = (comparison.walk.as_mut()?, Vec::new());
        let most = (cx.links.rate(NodeSet::of(walk.peer)).bytes_in(ASK_GAP) / OPEN_BYTES)
            .clamp(LEAST_OPEN, MOST_OPEN);
        let (node, prefixes) = (walk.peer, cx.store.digest(kind).prefixes);
        let is_rationed =
            walk.level_round.is_none() && !walk.is_fruitful && !is_at_rest && scope != Scope::Prefixes;
        let air = if scope == Scope::Tombstones { &mut self.deletion_air } else { &mut self.value_air };
        // The deepest go first, which keeps the open ones few.
        for (&bucket, at) in walk.open.iter_mut().rev().take(most).filter(|(_, at)| **at <= cx.now) {
            if is_rationed && air.solvent_at() > cx.now {
                walk.moved_at = cx.now;
                break;
            } else if is_rationed {
                air.spend(cx.now, (1 + cx.links.neighbours.len()) as f64);
            }
            *at = cx.now + gap;
            items.push(ValueItem::AskBucket { node, kind, scope, bucket, prefixes });
        }
        if walk.look_at <= cx.now {
            walk.look_at = cx.now + ASK_GAP / 4;
            let due = walk.look(cx, tree, gap, most);
            // What is lacking may be here, and wait for room in the table. So would a copy, unless it deletes an entry.
            let frees_room = |&Listed { id, version, .. }: &Listed| {
                scope == Scope::Prefixes
                    || is_tombstone(id) && cx.store.deleted_by(kind, id, version).is_some()
            };
            let asked =
                due.iter().filter(|entry| cx.store.unentered(kind).next().is_none() || frees_room(entry));
            items.extend(asked.map(|&Listed { id, version, .. }| ValueItem::AskCopy {
                node,
                kind,
                id,
                version,
                most_bytes: cx.store.largest_kept(),
            }));
        }
        let matched = if walk.is_matched() || walk.stalls > MOST_STALLS { comparison.end() } else { None };
        items.into_iter().for_each(|item| self.push(node, item));
        matched
    }
}

impl Bulk {
    /// Goes on with every comparison.
    pub(crate) fn compare_all(&mut self, cx: &mut Context) {
        for ((kind, _), Comparison { unmatched, near_until, .. }) in &mut self.matching.trees {
            let near = unmatched
                .keys()
                .filter(|node| (cx.links.neighbours & cx.links.takers(*kind)).contains(**node));
            near_until.extend(near.map(|node| (*node, cx.now + PARTING_TIME)));
        }
        let kinds = latest_types(cx.store).into_iter();
        let mut trees: Vec<_> = kinds.flat_map(|kind| Scope::EACH.map(|scope| (kind, scope))).collect();
        // The walk that has waited longest is the first to get air.
        let walk = |tree: &Tree| self.matching.trees.get(tree)?.walk.as_ref();
        trees.sort_by_key(|tree| walk(tree).and_then(|walk| walk.open.values().next_back().copied()));
        trees.into_iter().for_each(|tree| self.compare(cx, tree));
        self.level.conclude(cx);
    }

    /// Goes on with a tree's walk, or begins the next.
    pub(super) fn compare(&mut self, cx: &mut Context, tree @ (kind, scope): Tree) {
        // Some of what this node has is not in the table yet. During a hold that is its own past.
        if cx.store.hold_stage().is_some() || cx.store.is_entering(kind) {
            return;
        }
        let closing = self.matching.closing(kind);
        let unmatched = match scope {
            Scope::All if closing.is_some() => return,
            Scope::All => self.level.unmatched(cx, kind),
            Scope::Prefixes if closing.is_some() => Vec::from_iter(
                self.level.unmatched(cx, kind).into_iter().filter(|node| Some(*node) == closing),
            ),
            _ => Vec::new(),
        };
        let (comparison, peers) = (self.matching.trees.entry(tree).or_default(), comparable(cx, kind));
        let (round, gap) = (self.level.round(), ASK_GAP.max(self.intervals.fast_beacon * 2));
        let next = (comparison.differing & peers).iter().min_by_key(|node| comparison.walked_at.get(node));
        let is_wanted = |walk: &Walk| match walk.level_round {
            Some(begun) => begun == round && unmatched.contains(&walk.peer),
            None => {
                // A peer that has left is taken for a neighbour for seconds.
                let is_silent = walk.lacking.is_empty() && walk.moved_at + gap * SILENT_GAPS <= cx.now;
                unmatched.is_empty() && peers.contains(walk.peer) && !(is_silent && next.is_some())
            }
        };
        if !comparison.walk.as_ref().is_some_and(is_wanted) {
            comparison.end();
            match (unmatched.first(), next) {
                (Some(&peer), _) if scope == Scope::All => comparison.begin(cx.now, peer, Some(round)),
                (_, Some(peer)) => comparison.begin(cx.now, peer, None),
                (_, None) => return,
            }
        }
        let peer = comparison.walk.as_ref().expect("it goes on, or has just begun").peer;
        let is_at_rest = (cx.store.runs_of(kind))
            .all(|(no, run)| self.prefix_of(peer, no).min(cx.store.known_end(no)) == run.prefix());
        let matched = self.matching.advance(cx, tree, gap, is_at_rest);
        match matched {
            Some(Walk { is_loose: true, level_round, .. }) => {
                self.matching.close(cx.now, kind, peer, level_round)
            }
            Some(Walk { level_round: Some(_), .. }) => {
                self.level.note_matched(cx.store, kind, NodeSet::of(peer))
            }
            _ => {}
        }
        self.teller.hasten(cx.now, self.matching.addressees());
    }

    pub(super) fn take_listing(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        tree @ (kind, scope): Tree,
        bucket: TreeBucket,
        theirs: &Contents,
    ) {
        let (has_backlog, ours) = (self.has_backlog(cx, kind), cx.store.tree(kind, scope));
        let is_recipient = cx.store.schema[kind].to.is_none_or(|to| to.contains(cx.store.me));
        let walk = self.matching.trees.get_mut(&tree).and_then(|comparison| comparison.walk.as_mut());
        let Some(walk) = walk.filter(|walk| walk.peer == node && walk.open.contains_key(&bucket)) else {
            return;
        };
        walk.open.remove(&bucket);
        let is_full = is_full(cx.store, kind);
        for next in ours.next_buckets(bucket, theirs) {
            if scope == Scope::Tombstones && is_full && !cx.store.has_key_in(kind, next.number) {
                walk.has_left_any = true;
            } else {
                walk.open.insert(next, cx.now);
            }
        }
        walk.moved_at = cx.now;
        let (mut rivals, most_bytes) = (Vec::new(), cx.store.largest_kept());
        for entry @ &Listed { id, version, is_passed, .. } in theirs.entries() {
            // Behind a backlog, a deletion is not to wait its turn, and a skipped value's successor is probably coming.
            let (is_sought, needs_copy) = match scope {
                Scope::Tombstones => (is_recipient, is_passed || is_full || is_recipient && has_backlog),
                Scope::Prefixes => (true, true),
                Scope::All => (walk.level_round.is_some(), is_passed && !is_tombstone(id) && !has_backlog),
            };
            match ours.coverage(entry) {
                // This node's may be the winner, so a copy need not end the difference and is not waited for.
                Coverage::Rival if needs_copy => {
                    rivals.push(ValueItem::AskCopy { node, kind, id, version, most_bytes })
                }
                Coverage::Lacking if is_sought || needs_copy => {
                    walk.is_fruitful |= needs_copy && is_passed;
                    walk.lacking.push_back((*entry, if needs_copy { cx.now + ASK_GAP } else { Time::NEVER }));
                }
                Coverage::Lacking => walk.has_left_any |= is_passed && !is_tombstone(id),
                _ => {}
            }
        }
        rivals.into_iter().for_each(|item| self.matching.push(node, item));
        self.compare(cx, tree);
        self.level.conclude(cx);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_difference_with_a_node_counts_only_until_it_is_retired() {
        let air = || Bucket::new(1.0, 1.0, Time::ZERO);
        let mut matching = Matching {
            trees: BTreeMap::new(),
            value_air: air(),
            deletion_air: air(),
            outbox: VecDeque::new(),
        };
        let (now, kind, node) = (Time::ZERO, TypeId(0), NodeId(1));
        let in_range = NodeSet::of(node);
        matching.note_unmatched(now, now, (kind, Scope::Tombstones), node);
        assert!(matching.is_lacking(now, kind, in_range, in_range));
        assert!(!matching.is_lacking(now, kind, in_range, NodeSet::of(NodeId(0))));
    }
}
