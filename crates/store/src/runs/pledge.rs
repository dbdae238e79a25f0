//! What inquiries into holes keep across restarts (P3): when they began, how they ended, and promises about retired nodes.
//!
//! The team gives up a hole without asking its retired nodes, but one of those may be running after all. If a node
//! that had signed then took the bytes from it, it would deliver a record that is a gap to its teammates.
//!
//! The same holds for absent guests. But a keeper's bytes may have no other way than through a relay, so the pledge against
//! guests does not hold for what a keeper or the origin acknowledges. That one will not sign, so nothing is given up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::{Log, RunNo};
use rille_types::{BootId, NodeId, NodeSet};
use rille_wire::Terms;

use crate::{Store, table};

pub struct Pledges {
    given: BTreeMap<RunNo, Pledge>,
    /// The runs whose pledges wait for the next commit, and for the running one.
    staged: BTreeSet<RunNo>,
    committing: BTreeSet<RunNo>,
    /// The team has, or is about to have, nodes that this boot does not know.
    is_outgrown: bool,
}

/// What this node does not take of a run.
#[derive(Clone, Default, PartialEq)]
struct Pledge {
    /// Before which offset, and from which nodes.
    excused: (u64, NodeSet),
    /// The holes that no guest may fill. One may have the only copy of bytes between them, and then signs no inquiry about those.
    holes: RangeSet<u64>,
    /// Those of an own run that bind only later boots. The origin gives a hole up as it signs, and until then must take its
    /// bytes from a guest, which every other signer refuses.
    deferred: RangeSet<u64>,
}

impl Pledge {
    /// Format 4 had only the end of the last hole.
    fn read(fields: &mut table::Fields) -> Option<Self> {
        let (excused, end, holes): (_, u64, Vec<Range<u64>>) =
            (fields.take()?, fields.take_later()?, fields.take_later()?);
        let holes = holes.into_iter().chain((end > 0).then_some(0..end)).collect();
        Some(Self { excused, holes, deferred: RangeSet::new() })
    }
}

impl Pledges {
    pub fn load(log: &Log) -> Self {
        let given = table::tagged(log, table::PLEDGE).filter_map(|(key, _)| {
            Some((
                RunNo::from_be_bytes(key.try_into().ok()?),
                table::load_with(log, &table::key(table::PLEDGE, key), Pledge::read)?,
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
    pub(crate) fn end_earlier_inquiries(&mut self) {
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
        let before = self.runs.pledges.given.get(&no).cloned().unwrap_or_default();
        let mut after = before.clone();
        if !terms.excused.is_empty() {
            after.excused = (before.excused.0.max(hole.end), before.excused.1 | terms.excused);
        }
        if bars_guests && self[no].name.origin == self.me && terms.boot.is_some() {
            after.deferred.extend(before.holes.gaps(&hole));
        }
        after.holes.extend(bars_guests.then_some(hole));
        if after != before {
            let entry = (after.excused, 0u64, Vec::from_iter(after.holes.iter()));
            table::save(&mut self.log, &table::key(table::PLEDGE, &no.to_be_bytes()), &entry);
            self.runs.pledges.given.insert(no, after);
            self.stage_pledge(no);
        }
        self.is_pledged(no)
    }

    /// Has a commit make durable what has just been promised about a run.
    pub(crate) fn stage_pledge(&mut self, no: RunNo) {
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
            .is_some_and(|&Pledge { excused: (end, nodes), .. }| offset < end && nodes.contains(node))
            || self.roles().guests().contains(node) && self.refuses_guests(no, offset)
    }

    /// Whether this node has signed the second round of an inquiry about the byte at `offset`, in a team with guests.
    pub fn refuses_guests(&self, no: RunNo, offset: u64) -> bool {
        self.runs.pledges.given.get(&no).is_some_and(|pledge| {
            pledge.holes.contains(&offset)
                && !pledge.deferred.contains(&offset)
                && offset >= self.vouched_end(no)
        })
    }

    /// Cuts some `bytes` that `node` has sent before the next hole that it may not fill.
    pub fn before_refused(&self, no: RunNo, bytes: Range<u64>, node: NodeId) -> Range<u64> {
        let holes =
            self.runs.pledges.given.get(&no).into_iter().flat_map(|pledge| pledge.holes.overlapping(&bytes));
        let next =
            holes.map(|hole| hole.start).find(|start| *start > bytes.start && self.refuses(no, *start, node));
        bytes.start..next.unwrap_or(bytes.end)
    }

    /// The longest prefix of a run that a keeper or its origin has acknowledged.
    pub(crate) fn vouched_end(&self, no: RunNo) -> u64 {
        let origin = Some(self[no].name.origin).filter(|origin| self.teammates().contains(*origin));
        self.acked_by_any(no).max(origin.map_or(0, |origin| self[no].ack(origin).to))
    }
}

fn outcome_key(no: RunNo, start: u64) -> Vec<u8> {
    [&[table::OUTCOME][..], &no.to_be_bytes(), &start.to_be_bytes()].concat()
}
