//! Tells neighbours a digest of each type's values, so that they find out if theirs differ.
//!
//! Invariants:
//! - A node goes on telling the digest of a table that is not empty until each neighbour has told the same.
//!   After that it is repeated now and then, so that reads can say how lately the two were level.
//! - Silence is no agreement. A node *awaits* the digest of a neighbour that has just come, or has records that its own table lacks.
//!   It asks for that, and is out of step if none comes.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::bucket::Bucket;
use rille_wire::rate::Rate;
use rille_wire::{Draft, Item, Scope, TypeDigest, ValueItem};

use super::{comparable, has_voids, latest_types};
use crate::{Bulk, Context};

/// The time between two digests of a type. It doubles up to the second figure while nothing changes, since some
/// differences last: a neighbour may be full, or no recipient.
const LEAST_GAP: Duration = Duration::from_secs(4);
const MOST_GAP: Duration = Duration::from_secs(64);
/// The time between two repeats of a digest that has been agreed.
const REPEAT_GAP: Duration = Duration::from_secs(30);
/// How long a node stays in step while it awaits a digest. That is time to ask three times.
const PATIENCE: Duration = Duration::from_secs(10);
/// The share of the air for a whole team's digests. It limits only teams with many busy types.
const AIR_SHARE: f64 = 0.005;
/// How many digests a node can save up for, and about how many bytes one takes.
const BURST: f64 = 64.0;
const DIGEST_BYTES: f64 = 8.0;

pub struct DigestTeller {
    types: BTreeMap<TypeId, Told>,
    /// In digests.
    air: Bucket,
}

#[derive(Default)]
struct Told {
    digest: TypeDigest,
    has_backlog: bool,
    /// How many bytes of the type were settled here. A void adds to that, and leaves the digest as it is.
    settled: u64,
    /// The sum of its early values, and the full neighbours that are told it until they have room, since they take none.
    early: (u32, NodeSet),
    /// The nodes whose present boot has told the same digest, and those that wait for this node's.
    agreed: NodeSet,
    askers: NodeSet,
    /// Since when each node's digest has been awaited, and those of them that have told none since they came.
    awaited: BTreeMap<NodeId, Time>,
    arrived: NodeSet,
    /// Whether it has skipped a value since all known records were last in the table. It may then lack the successor.
    has_skipped: bool,
    /// When it was last told, and how long after that it is to be told again unasked.
    at: Option<Time>,
    gap: Duration,
    /// When it was last repeated.
    repeated_at: Time,
    /// The nodes whose next frame is to carry it, and whether it asks for theirs.
    untold: NodeSet,
    asks: bool,
    /// Those of them whose last frame had no room for it.
    crowded_out: NodeSet,
}

impl DigestTeller {
    pub fn new(store: &Store, rate: Rate) -> Self {
        let team = &store.schema.team;
        let per_second =
            AIR_SHARE * f64::from(rate.bytes_a_second()) / DIGEST_BYTES / team.nodes.len() as f64;
        Self { types: BTreeMap::new(), air: Bucket::new(per_second, BURST, Time::ZERO) }
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.types.values_mut().for_each(|told| told.agreed.remove(node));
    }

    /// Whether the digest of one of `nodes` has been awaited for too long.
    pub(super) fn is_overdue(&self, now: Time, kind: TypeId, nodes: NodeSet) -> bool {
        let mut awaited = self.types.get(&kind).into_iter().flat_map(|told| &told.awaited);
        awaited.any(|(node, since)| nodes.contains(*node) && *since + PATIENCE <= now)
    }

    pub(crate) fn note_skip(&mut self, kind: TypeId) {
        self.types.entry(kind).or_default().has_skipped = true;
    }

    fn told(&mut self, store: &Store, kind: TypeId) -> &mut Told {
        let (told, digest) = (self.types.entry(kind).or_default(), store.digest(kind));
        if told.digest != digest {
            (told.digest, told.agreed, told.gap) = (digest, NodeSet::EMPTY, Duration::ZERO);
        }
        told
    }

    /// Adds the digests that are due. One with tombstones goes `before_summaries` once those have crowded it out, as they can from
    /// every frame of a meeting's first seconds. The neighbour says `in_step` until it has it.
    pub(crate) fn fill(
        &mut self,
        cx: &Context,
        before_summaries: bool,
        listeners: NodeSet,
        draft: &mut Draft,
    ) {
        for (&kind, told) in self.types.iter_mut().filter(|(_, told)| !(told.untold & listeners).is_empty()) {
            let (digest, asks, has_backlog) = (cx.store.digest(kind), told.asks, told.has_backlog);
            let early = cx.store.early.digest(kind);
            if before_summaries && (digest.tombstones == 0 || (told.crowded_out & listeners).is_empty()) {
                continue;
            } else if draft.push(&Item::Value(ValueItem::Digest { kind, digest, early, asks, has_backlog })) {
                told.untold -= listeners;
                self.air.spend(cx.now, 1.0);
            }
            told.crowded_out = (told.crowded_out | listeners) & told.untold;
        }
    }
}

impl Bulk {
    /// Tells the nodes that have just come into range of other tombstones at once. Other differences can wait their turn.
    pub(crate) fn greet_with_digests(&mut self, cx: &Context, nodes: NodeSet) {
        let may_tell = cx.store.hold_stage().is_none() && self.digests.air.solvent_at() <= cx.now;
        for kind in latest_types(cx.store) {
            let told = self.digests.told(cx.store, kind);
            told.arrived |= nodes;
            let untold = (nodes & comparable(cx, kind) & cx.store.teammates()) - told.agreed;
            if !untold.is_empty() {
                told.gap = Duration::ZERO;
            }
            if may_tell && told.digest.tombstones != 0 {
                told.untold |= untold;
                self.teller.hasten(cx.now, untold);
            }
        }
    }

    /// Notes whose digests are awaited.
    pub(super) fn await_digests(&mut self, cx: &Context, kind: TypeId) {
        let behind: Vec<_> =
            cx.store.runs_of(kind).filter(|(no, run)| run.applied < cx.store.known_end(*no)).collect();
        let neighbours = comparable(cx, kind) & cx.store.teammates();
        let is_ahead =
            |node: &NodeId| behind.iter().any(|(no, run)| run.applied < self.prefix_of(*node, *no));
        let ahead: NodeSet = neighbours.iter().filter(is_ahead).collect();
        let told = self.digests.told(cx.store, kind);
        // Such a node has nothing that is deleted, and has skipped nothing.
        let is_blank = told.digest == TypeDigest::default() && !has_voids(cx.store, kind);
        let awaited = if is_blank { NodeSet::EMPTY } else { ahead | told.arrived };
        told.awaited.retain(|node, _| awaited.contains(*node));
        for node in (awaited & neighbours).iter() {
            told.awaited.entry(node).or_insert(cx.now);
        }
        told.has_skipped &= !behind.is_empty();
    }

    /// Has the digests that are due ride in the next frames, the longest untold first.
    pub(super) fn plan_digests(&mut self, cx: &Context) {
        // A hold keeps some records out of the table.
        if cx.links.neighbours.is_empty() || cx.store.hold_stage().is_some() {
            return;
        }
        let mut due = Vec::new();
        for kind in latest_types(cx.store) {
            let news =
                (self.has_backlog(cx, kind), cx.store.runs_of(kind).map(|(_, run)| run.durable()).sum());
            let (told, listeners) =
                (self.digests.told(cx.store, kind), comparable(cx, kind) & cx.store.teammates());
            if (told.has_backlog, told.settled) != news {
                ((told.has_backlog, told.settled), told.gap) = (news, Duration::ZERO);
            }
            let sum = cx.store.early.digest(kind);
            let full =
                listeners.iter().filter(|node| sum != 0 && cx.links.peer(*node).full.is_some()).collect();
            let early = if full == NodeSet::EMPTY { Default::default() } else { (sum, full) };
            if told.early != early {
                told.agreed -= std::mem::replace(&mut told.early, early).1;
                told.gap = Duration::ZERO;
            }
            let has_waited = |gap: Duration| told.at.is_none_or(|at| at + gap.max(LEAST_GAP) <= cx.now);
            let differing = full
                | if told.digest == TypeDigest::default() { NodeSet::EMPTY } else { listeners - told.agreed };
            let awaited = told.awaited.keys().copied().collect::<NodeSet>() & listeners;
            if !differing.is_empty() && has_waited(told.gap) || !awaited.is_empty() && has_waited(LEAST_GAP) {
                due.push((told.at, kind, differing | awaited, true));
            } else if !(told.askers & listeners).is_empty() && has_waited(LEAST_GAP) {
                due.push((told.at, kind, NodeSet::EMPTY, false));
            }
        }
        due.sort_unstable();
        let mut air = self.digests.air;
        for (_, kind, differing, asks) in due.into_iter().take_while(|_| air.spend(cx.now, 1.0)) {
            let told = self.digests.told(cx.store, kind);
            (told.untold, told.asks) = (told.untold | differing | std::mem::take(&mut told.askers), asks);
            told.at = Some(cx.now);
            if asks {
                told.gap = (told.gap * 2).clamp(LEAST_GAP, MOST_GAP);
            }
        }
        if air.spend(cx.now, BURST / 2.0) {
            self.repeat_digest(cx);
        }
    }

    /// Has the digest that was told longest ago ride in the next frames again. A link whose bytes may be paid for stays idle.
    fn repeat_digest(&mut self, cx: &Context) {
        let told_at = |told: &Told| told.repeated_at.max(told.at.unwrap_or(Time::ZERO));
        let oldest = self.digests.types.iter_mut().min_by_key(|(_, told)| told_at(told));
        if let Some((&kind, told)) = oldest.filter(|(_, told)| told_at(told) + REPEAT_GAP <= cx.now) {
            let listeners = (comparable(cx, kind) & cx.store.teammates()).iter();
            told.asks &= !told.untold.is_empty();
            told.untold |= listeners.filter(|node| !cx.links.best_to(*node).intervals.is_dedicated).collect();
            told.repeated_at = cx.now;
        }
    }

    pub(super) fn take_digest(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        kind: TypeId,
        theirs: TypeDigest,
        asks: bool,
        has_backlog: bool,
    ) {
        // A retired node may hold what the team has given up.
        if !cx.store.teammates().contains(from) {
            return;
        }
        let told = self.digests.told(cx.store, kind);
        if asks {
            told.askers.insert(from);
        }
        // An answer that differs buys no time beyond that for which it could be awaited.
        let latest = told.awaited.remove(&from).unwrap_or(cx.now) + PATIENCE;
        told.arrived.remove(from);
        told.agreed.remove(from);
        told.agreed |= (told.digest == theirs).then_some(from).into_iter().collect();
        // Behind a backlog only deletions are sought. They take little air, and must not wait for it to drain.
        let (ours, seeks_values) =
            (told.digest, !has_backlog && !told.has_backlog && has_voids(cx.store, kind));
        let may_lack_successor = told.has_skipped;
        for (scope, ours, theirs, is_sought) in [
            (Scope::Prefixes, ours.prefixes, theirs.prefixes, true),
            (Scope::All, ours.all, theirs.all, seeks_values),
            (Scope::Tombstones, ours.tombstones, theirs.tombstones, true),
        ] {
            if ours == theirs || theirs == 0 {
                self.matching.note_covered((kind, scope), from);
            } else if is_sought {
                if scope != Scope::All {
                    self.matching.note_unmatched(cx.now, latest, (kind, scope), from);
                }
                self.matching.note_differing((kind, scope), from);
                self.compare(cx, (kind, scope));
            } else if may_lack_successor {
                self.matching.note_unmatched(cx.now, latest, (kind, scope), from);
            }
        }
    }
}
