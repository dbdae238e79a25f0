//! The one question that is asked before a record is dropped for being owed to nobody.
//!
//! Invariant: no record goes by a `to`, a `keep` or a role that this node has reason to think old. Claim messages still go, since
//! they bring the new ones, and so do time-sensitive records, which no setting can keep. A full carrier still gives way as far as
//! another node vouches for its bytes.

use rille_log::RunNo;
use rille_types::{NodeSet, Time};

use crate::Store;

/// How sure a node is that its settings are the team's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Settings {
    /// Nothing speaks against it. The node may be alone.
    #[default]
    Current,
    /// It has heard only a part of a change of the team.
    Changing,
    /// It knows of a newer revision, or a disk fault may have taken one.
    Doubted,
}

impl Store {
    pub fn set_settings(&mut self, now: Time, settings: Settings) {
        if std::mem::replace(&mut self.room.settings, settings) != settings {
            let carried = self.bulk_runs().map(|(no, _)| no).filter(|no| self.is_carried(*no));
            carried.collect::<Vec<_>>().into_iter().for_each(|no| self.follow_keepers(now, no));
        }
    }

    pub fn doubts_settings(&self) -> bool {
        self.room.settings == Settings::Doubted
    }

    /// Whether the [keepers](Self::keepers) of a run are the team's, as far as this node can tell.
    ///
    /// If the last one has left, any news that is on its way may name another.
    pub fn knows_keepers(&self, no: RunNo) -> bool {
        let to = self.schema[self[no].name.kind].to.unwrap_or(NodeSet::ANYBODY);
        let is_orphaned =
            || self.keepers(no).is_empty() && !(to & (self.retired | self.demoted())).is_empty();
        !self.doubts_settings()
            && !(is_orphaned() && (self.room.settings == Settings::Changing || self.lacks_claim_messages()))
    }

    /// Whether a teammate is known to have said more than this node has read.
    fn lacks_claim_messages(&self) -> bool {
        let mut runs = self.runs_of(self.schema.claims);
        runs.any(|(_, run)| self.teammates().contains(run.name.origin) && run.durable() < run.end)
    }

    /// Whether the records of a run may go at all.
    pub(crate) fn may_drop(&self, no: RunNo) -> bool {
        let kind = self[no].name.kind;
        let to = self.schema[kind].to.unwrap_or(NodeSet::ANYBODY);
        kind == self.schema.claims
            || self.schema.is_urgent(kind)
            || self.knows_keepers(no) && !(self.has_records(no) && self.may_be_promoted(to))
    }

    /// The same for the bulk types that the team file lacks. A lost revision may have added them.
    pub(super) fn may_drop_left_out(&self) -> bool {
        self.room.settings == Settings::Current && !self.may_be_promoted(NodeSet::ANYBODY)
    }
}
