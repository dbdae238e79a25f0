//! The chunks of offered files are addressed only to the nodes that ask for one, and every other node is their carrier.
//!
//! That is not saved. Until a boot is told who asks, they are for all of their type's recipients, so that none is let go.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::RunName;

use crate::Store;

#[derive(Default)]
pub struct Askers {
    /// By type. It is empty until this boot is told.
    is_for_askers: Vec<bool>,
    by_stream: BTreeMap<(TypeId, NodeId), NodeSet>,
}

impl Store {
    /// The nodes that a run is for, unless that is everybody.
    pub fn addressees(&self, no: RunNo) -> Option<NodeSet> {
        let RunName { kind, origin, .. } = self[no].name;
        match self.is_for_askers(no) {
            true => Some(self.runs.askers.by_stream.get(&(kind, origin)).copied().unwrap_or_default()),
            false => self.schema[kind].to,
        }
    }

    /// A gap in such a run loses nothing, since its origin sends again what is still asked for.
    pub fn is_for_askers(&self, no: RunNo) -> bool {
        self.runs.askers.is_for_askers.get(self[no].name.kind.index()) == Some(&true)
    }

    /// Returns the runs whose addressees have changed.
    pub fn set_askers(&mut self, now: Time, by_stream: BTreeMap<(TypeId, NodeId), NodeSet>) -> Vec<RunNo> {
        let before: Vec<_> = self.bulk_runs().map(|(no, _)| (no, self.addressees(no))).collect();
        let team = &self.schema.team;
        let is_for_askers = team.types.iter().map(|def| team.is_offer_lane(def)).collect();
        self.runs.askers = Askers { is_for_askers, by_stream };
        let changed = before.into_iter().filter(|(no, before)| self.addressees(*no) != *before);
        let changed: Vec<_> = changed.map(|(no, _)| no).collect();
        changed.iter().for_each(|no| self.follow_keepers(now, *no));
        changed
    }
}
