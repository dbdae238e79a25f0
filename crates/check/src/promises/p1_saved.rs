//! P1: a saved write survives its node's crash.
//!
//! The checker cannot look at a disk. A write that was lost shows as one that its own node's subscription
//! lacks, or as one that no teammate ever gets after a power cut. P3 and P4 notice what is missing, and ask
//! here whether it should have been there.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use crate::NodeChange;
use crate::facts::Facts;
use crate::history::Entry;

/// Copying a running node's directory takes time, so a rollback may go a little further back than it says.
const COPYING: Duration = Duration::from_secs(1);

/// Whether the origin has lost a disk with this write on it, which is more than P1 covers.
pub fn left_origin(facts: &Facts, entry: &Entry) -> bool {
    left_disk(facts, entry.origin, entry.write.called, entry.write.saved())
}

/// Whether a disk fault of `node` after `since` has taken what the node had saved by `saved`.
pub fn left_disk(facts: &Facts, node: NodeId, since: Time, saved: Time) -> bool {
    facts
        .world
        .losses
        .iter()
        .any(|loss| loss.node == node && loss.at >= since && loss.back_to < saved + COPYING)
}

/// Given that `node` never got `entry`, whether that points at the origin's own disk.
pub fn was_lost(facts: &Facts, entry: &Entry, node: NodeId) -> bool {
    let crashed = facts.world.last(entry.origin, NodeChange::PowerOff) >= Some(entry.write.called);
    let never_left = NodeSet::of(entry.origin).covers(entry.write.given);
    !left_origin(facts, entry) && (node == entry.origin || crashed && never_left)
}
