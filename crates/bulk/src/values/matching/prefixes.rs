//! How walks allow for deleted prefixes. A key's hash does not show that one covers it, and its entry goes without a trace.
//!
//! So the prefixes have a walk of their own, and the others wait until the two nodes have the same. While prefixes are deleted all the
//! time they never do. A walk then goes on *loosely*: it stops waiting for an entry once the peer says that this is gone.
//!
//! Invariant: a loose walk makes its node level only after a *closing* walk of the peer's prefixes, which begins when it has ended.

use std::time::Duration;

use rille_types::{NodeId, Time, TypeId, Version};
use rille_wire::Scope;

use super::{Matching, Tree, Walk};
use crate::{Bulk, Context};

/// How long a walk waits for the same prefixes. That is time for each node to find the other's and get copies.
const PATIENCE: Duration = Duration::from_millis(2500);

impl Matching {
    fn walk_with(&mut self, tree: Tree, peer: NodeId) -> Option<&mut Walk> {
        self.trees.get_mut(&tree)?.walk.as_mut().filter(|walk| walk.peer == peer)
    }

    /// Whether to take a listing from a node that has other prefixes. If not, it is asked again.
    pub(in crate::values) fn goes_on_loosely(&mut self, now: Time, tree: Tree, node: NodeId) -> bool {
        self.walk_with(tree, node).is_some_and(|walk| {
            walk.is_loose |= *walk.waits_since.get_or_insert(now) + PATIENCE <= now;
            walk.is_loose
        })
    }

    /// Follows a loose walk that has matched with one of the peer's prefixes.
    pub(super) fn close(&mut self, now: Time, kind: TypeId, peer: NodeId, level_round: Option<u8>) {
        let comparison = self.trees.entry((kind, Scope::Prefixes)).or_default();
        match level_round {
            Some(_) => comparison.begin(now, peer, level_round),
            None => comparison.differing.insert(peer),
        }
    }

    /// The peer with which such a walk is to make this node level.
    pub(super) fn closing(&self, kind: TypeId) -> Option<NodeId> {
        let walk = self.trees.get(&(kind, Scope::Prefixes))?.walk.as_ref()?;
        walk.level_round.map(|_| walk.peer)
    }

    /// Stops waiting for a prefix, up to a version, that lies under one which this node has deleted.
    pub(in crate::values) fn note_absorbed(&mut self, now: Time, kind: TypeId, id: u64, version: Version) {
        if let Some(walk) = self.trees.get_mut(&(kind, Scope::Prefixes)).and_then(|it| it.walk.as_mut()) {
            walk.lacking.retain(|(entry, _)| entry.id != id || entry.version > version);
            (walk.moved_at, walk.stalls) = (now, 0);
        }
    }

    /// Stops waiting for an entry that a node no longer has, and asks about the others, which may have gone with it. A walk of
    /// prefixes begins anew, to find the one that has taken its place.
    pub(in crate::values) fn note_gone(&mut self, now: Time, kind: TypeId, node: NodeId, id: u64) {
        for scope in Scope::EACH {
            let Some(walk) = self.walk_with((kind, scope), node) else { continue };
            let Some(place) = walk.lacking.iter().position(|(entry, _)| entry.id == id) else { continue };
            if scope == Scope::Prefixes {
                let level_round = walk.level_round;
                self.trees.entry((kind, scope)).or_default().begin(now, node, level_round);
            } else {
                walk.lacking.remove(place);
                walk.lacking.iter_mut().filter(|(_, at)| *at == Time::NEVER).for_each(|(_, at)| *at = now);
                (walk.is_loose, walk.moved_at, walk.stalls) = (true, now, 0);
            }
        }
    }
}

impl Bulk {
    /// Returns whether a node has the same deleted prefixes, by the sum that it has told. If not, this one looks for any that it lacks.
    pub(in crate::values) fn compare_prefixes(
        &mut self,
        cx: &Context,
        node: NodeId,
        kind: TypeId,
        theirs: u32,
    ) -> bool {
        let is_same = theirs == cx.store.digest(kind).prefixes;
        if !is_same && theirs != 0 {
            self.matching.note_differing((kind, Scope::Prefixes), node);
        }
        is_same
    }
}
