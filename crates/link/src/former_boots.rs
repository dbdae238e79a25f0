//! Tells recordings of a teammate's earlier boots from a boot that has yet to answer a greeting.
//!
//! Neither has a session, so nothing of theirs is taken. But the second shows that the teammate runs, and keeps it from being retired.

use std::collections::{BTreeMap, VecDeque};

use rille_types::{BootId, NodeId, Time};
use rille_wire::Envelope;

/// So many of each teammate are remembered.
const MOST_BOOTS: usize = 32;

/// For each teammate, the boots whose sessions have given way to another's, each with the newest stamp that has come from it.
#[derive(Default)]
pub struct FormerBoots(BTreeMap<NodeId, VecDeque<(BootId, Time)>>);

impl FormerBoots {
    /// Notes a session's end, with its last frame.
    pub fn add(&mut self, Envelope { sender, boot, stamp }: Envelope) {
        let boots = self.0.entry(sender).or_default();
        boots.retain(|(known, _)| *known != boot);
        boots.truncate(MOST_BOOTS - 1);
        boots.push_front((boot, stamp));
    }

    /// Notes a frame without a session. A newer one than any before may be of a copy of the node that still runs.
    pub fn is_replayed(&mut self, Envelope { sender, boot, stamp }: Envelope) -> bool {
        let former = self.0.get_mut(&sender).into_iter().flatten().find(|(known, _)| *known == boot);
        former.is_some_and(|(_, newest)| stamp <= std::mem::replace(newest, stamp.max(*newest)))
    }
}
