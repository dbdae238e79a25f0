//! P2: a wait for a named node may end in "expired" if that node has only a gap where its teammates had pruned the record.

use rille_types::{NodeId, Policy, Time};
use rustc_hash::FxHashMap;

use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::{Violations, seconds};
use crate::{Promise, RecordId};

/// What is known of the present disks of the nodes that are new or have lost one.
#[derive(Default)]
pub struct Skips(FxHashMap<(NodeId, RecordId), Known>);

#[derive(Clone, Copy)]
enum Known {
    /// Its application has been given the record.
    Held,
    /// A wait was told at this time that it has not.
    Denied(Time),
}

/// Whether a record may be pruned without a node: it is an observer, or was added or has lost its disk since the write.
fn may_skip(facts: &Facts, entry: &Entry, node: NodeId) -> bool {
    let (team, kind, written) = (&facts.setup.team, entry.kind, entry.write.called);
    let is_newcomer = node.index() >= team.founders().len() && facts.world.added[node.index()] >= written;
    facts.may_prune(kind)
        && facts.def(kind).policy == Policy::All
        && facts.expiry(kind).is_none()
        && (is_newcomer
            || !facts.setup.cast.keepers.contains(node)
            || facts.world.last_loss(node).is_some_and(|lost| lost >= written))
}

impl Skips {
    /// A wait for `node` has expired, for a record that the team may have pruned. Returns whether a gap explains that.
    pub fn denied(&mut self, facts: &Facts, at: Time, (node, id): (NodeId, RecordId), entry: &Entry) -> bool {
        may_skip(facts, entry, node)
            && matches!(self.0.entry((node, id)).or_insert(Known::Denied(at)), Known::Denied(_))
    }

    pub fn delivered(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        (node, id): (NodeId, RecordId),
        entry: &Entry,
    ) {
        if may_skip(facts, entry, node)
            && let Some(Known::Denied(denied)) = self.0.insert((node, id), Known::Held)
        {
            violations.add(Promise::P2, at, node, || {
                format!(
                    "got {}, though a wait for that expired at {:.3} s",
                    facts.describe(entry),
                    seconds(denied)
                )
            });
        }
    }

    pub fn lose_disk(&mut self, node: NodeId) {
        self.0.retain(|(other, _), _| *other != node);
    }
}
