//! What inquiries into holes keep across restarts (P3): when they began, how they ended, and promises about retired nodes.
//!
//! The team gives up a hole without asking its retired nodes, but one of those may be running after all. If a node
//! that had signed then took the bytes from it, it would deliver a record that is a gap to its teammates.
//!
//! The same holds for absent guests. But a keeper's bytes may have no other way than through a relay, so the pledge against
//! guests does not hold for what a keeper or the origin acknowledges. That one will not sign, so nothing is given up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rille_log::{Log, RunNo};
use rille_types::{BootId, NodeId, NodeSet};

use crate::store::{Store, table};
use crate::wire::Terms;

pub struct Pledges {
    /// For each run: before which offset, and from which nodes. Then the offset for guests.
    given: BTreeMap<RunNo, ((u64, NodeSet), u64)>,
    /// The runs whose pledges wait for the next commit, and for the running one.
    staged: BTreeSet<RunNo>,
    committing: BTreeSet<RunNo>,
    /// The team has, or is about to have, nodes that this boot does not know.
    is_outgrown: bool,
}

impl Pledges {
    pub fn load(log: &Log) -> Self {
        let given = table::tagged(log, table::PLEDGE).filter_map(|(key, _)| {
            Some((
                RunNo::from_be_bytes(key.try_into().ok()?),
                table::load_extended(log, &table::key(table::PLEDGE, key))?,
            ))
        });
        Self {
            given: given.collect(),
            staged: BTreeSet::new(),
            committing: BTreeSet::new(),
            is_outgrown: false,
        }
    }

    pub fn begin_commit(&mut self) {
        self.committing = std::mem::take(&mut self.staged);
    }

    pub fn finish_commit(&mut self) {
        self.committing.clear();
    }
}

impl Store {
    pub fn set_outgrown(&mut self, is_outgrown: bool) {
        self.runs.pledges.is_outgrown = is_outgrown;
    }

    /// Whether this node may say that it lacks something, once `others` have said so or are excused.
    ///
    /// It goes after all the newcomers behind its own place. A node that has missed or forgotten a newcomer takes fewer
    /// signatures for the whole team's, and this keeps it from getting those.
    pub fn may_sign_after(&self, others: NodeSet) -> bool {
        let team = &self.schema.team;
        let later = (team.everyone() & self.roles().keepers())
            - NodeSet::all(team.founders().len().max(self.me.index() + 1));
        !self.runs.pledges.is_outgrown && others.covers(later)
    }

    /// The boot in which this disk began to inquire. As far as it knows, no other disk has run since.
    pub fn inquiring_since(&self) -> Option<BootId> {
        table::load(&self.log, &[table::INQUIRING])
    }

    /// The same, which is this boot if there was none.
    pub fn begin_inquiring(&mut self) -> BootId {
        self.inquiring_since().unwrap_or_else(|| {
            table::save(&mut self.log, &[table::INQUIRING], &self.boot);
            self.boot
        })
    }

    /// A past that this disk lacks may have handed out the bytes that an earlier boot inquired about, so the
    /// signatures for that boot count no more.
    pub(in crate::store) fn end_earlier_inquiries(&mut self) {
        if self.inquiring_since().is_some_and(|boot| boot != self.boot) {
            self.log.delete(&[table::INQUIRING]);
        }
    }

    /// The holes that have been given up and that a teammate may not have heard of, each with the nodes that were not asked.
    pub fn outcomes(&self) -> impl Iterator<Item = (RunNo, Range<u64>, NodeSet)> {
        let outcomes =
            table::load_tagged::<(RunNo, _, _)>(&self.log, table::OUTCOME).map(|(_, outcome)| outcome);
        outcomes.filter(|(no, ..)| self.get(*no).is_some())
    }

    pub fn save_outcome(&mut self, no: RunNo, lost: &Range<u64>, excused: NodeSet) {
        table::save(&mut self.log, &outcome_key(no, lost.start), &(no, lost, excused));
    }

    pub fn forget_outcome(&mut self, no: RunNo, start: u64) {
        self.log.delete(&outcome_key(no, start));
    }

    /// Refuses what the excused send of a run up to the end of a hole, and in the second round what guests send. Returns
    /// whether the pledge holds, and a restart would keep it.
    pub fn pledge(&mut self, no: RunNo, hole: Range<u64>, terms: Terms) -> bool {
        let bars_guests = terms.is_second && self.has_guests() && !self.is_guest() && self.is_ordered(no);
        if bars_guests && self.vouched_end(no) > hole.start {
            return false;
        }
        let before @ ((end, nodes), guests_end) =
            self.runs.pledges.given.get(&no).copied().unwrap_or_default();
        let reach = |end: u64, is_raised| if is_raised { end.max(hole.end) } else { end };
        let after =
            ((reach(end, !terms.excused.is_empty()), nodes | terms.excused), reach(guests_end, bars_guests));
        if after != before {
            self.runs.pledges.given.insert(no, after);
            table::save(&mut self.log, &table::key(table::PLEDGE, &no.to_be_bytes()), &after);
            self.stage_pledge(no);
        }
        self.is_pledged(no)
    }

    /// Has a commit make durable what has just been promised about a run.
    pub(in crate::store) fn stage_pledge(&mut self, no: RunNo) {
        self.runs.pledges.staged.insert(no);
        self.runs.staged.push((no, 0..0));
    }

    /// Whether a restart would keep all that this node has promised about a run.
    pub fn is_pledged(&self, no: RunNo) -> bool {
        !self.runs.pledges.staged.contains(&no) && !self.runs.pledges.committing.contains(&no)
    }

    /// Whether this node has pledged not to take the byte at `offset` from `node`.
    pub fn refuses(&self, no: RunNo, offset: u64, node: NodeId) -> bool {
        self.runs
            .pledges
            .given
            .get(&no)
            .is_some_and(|&((end, nodes), _)| offset < end && nodes.contains(node))
            || self.roles().guests().contains(node) && self.refuses_guests(no, offset)
    }

    /// Whether this node has signed the second round of an inquiry about the byte at `offset`, in a team with guests.
    pub fn refuses_guests(&self, no: RunNo, offset: u64) -> bool {
        self.runs
            .pledges
            .given
            .get(&no)
            .is_some_and(|(_, end)| (self.vouched_end(no)..*end).contains(&offset))
    }

    /// The longest prefix of a run that a keeper or its origin has acknowledged.
    pub(in crate::store) fn vouched_end(&self, no: RunNo) -> u64 {
        let origin = Some(self[no].name.origin).filter(|origin| self.teammates().contains(*origin));
        self.acked_by_any(no).max(origin.map_or(0, |origin| self[no].ack(origin).to))
    }
}

fn outcome_key(no: RunNo, start: u64) -> Vec<u8> {
    [&[table::OUTCOME][..], &no.to_be_bytes(), &start.to_be_bytes()].concat()
}
