//! Whether the team's disk faults so far leave the order of `latest` writes promised. `docs/reference/assumptions.md` has the
//! conditions:
//!
//! - (a) the node knows of each fault;
//! - (b) the whole team has been connected since the previous fault;
//! - (c) no backup is restored that was taken between a fault, or the team's start, and that connection.
//!
//! The first fault needs only (a). If all clocks are right, it may also be a silent restore that meets (c).
//! A fault of a relay that knows of it counts for nothing.
//! Where the checker cannot tell whether a condition is met, it counts as broken.

use std::time::Duration;

use rille_types::{NodeId, Time};

use crate::world::{Moment, World};
use crate::{NodeChange, Setup};

/// The team counts as having been connected after this long, which is time for some tries of a greeting on each hop.
const CONTACT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Conditions {
    faults: Vec<(Time, NodeId, NodeChange)>,
    are_broken: bool,
}

impl Conditions {
    pub fn are_met(&self) -> bool {
        !self.are_broken
    }

    pub fn has_had_fault(&self) -> bool {
        !self.faults.is_empty()
    }

    pub fn disk_fault(&mut self, setup: &Setup, world: &World, at: Time, node: NodeId, fault: NodeChange) {
        if setup.cast.relays.contains(node) && matches!(fault, NodeChange::Wipe | NodeChange::Restore(_)) {
            return;
        }
        let team = setup.team.everyone() - world.retired;
        let is_whole = |moment: &Moment| moment.places.iter().any(|place| place.group.covers(team));
        let spans = world.spans(at, is_whole);
        let connected = |from: Time, until: Time| {
            spans.iter().any(|span| span.0.max(from) + CONTACT <= span.1.min(until))
        };
        let is_sound_backup = |taken: Time| {
            let before = self.faults.iter().rfind(|fault| fault.1 == node && fault.0 <= taken);
            connected(before.map_or(Time::ZERO, |fault| fault.0), taken)
        };
        let is_known = match fault {
            NodeChange::Rollback(_) => false,
            // The teammate that answers first must have heard of the node.
            NodeChange::NewLog => connected(Time::ZERO, at),
            _ => true,
        };
        let is_covered = match (self.faults.last(), fault) {
            (None, NodeChange::Rollback(taken)) => setup.clocks_are_right && is_sound_backup(taken),
            (None, _) => is_known,
            (Some(last), NodeChange::Restore(taken)) => connected(last.0, at) && is_sound_backup(taken),
            (Some(last), _) => is_known && connected(last.0, at),
        };
        self.are_broken |= !is_covered;
        self.faults.push((at, node, fault));
    }
}
