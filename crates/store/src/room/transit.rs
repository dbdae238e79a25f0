//! The one stretch of one run for which full nodes open their last room.
//!
//! A record is pruned only after every teammate has held all of it. If each full node spent its last room on a record of
//! its own choice, none would reach everybody, and the team would stand still for good. So the team agrees on one
//! *transit* at a time (`bulk/recovery/transit`), and writes leave room for the largest record.
//!
//! Invariants:
//! - Only bytes of an agreed transit are taken into its room.
//! - A transit ends with a record, so all that it brought can be pruned once everybody has it.
//! - The transit is saved no later than the bytes that were taken for it.

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Policy};
use rille_wire::intervals::Class;
use serde::{Deserialize, Serialize};

use crate::runs::reader::{Reader, Step};
use crate::{Store, table};

/// A transit moves this much, and the rest of the last record. That takes ten seconds at 1 Mbps, beside which
/// agreeing on it is quick.
const TRANSIT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transit {
    /// A disk proposes at most one in each round.
    pub round: u64,
    pub proposer: NodeId,
    pub run: RunNo,
    pub end: u64,
    pub signed: NodeSet,
}

impl Store {
    /// The newest transit that this node knows of.
    pub fn transit(&self) -> Option<Transit> {
        self.room.transit.filter(|transit| self.get(transit.run).is_some())
    }

    /// Whether all voters and members have signed.
    pub fn is_agreed(&self, transit: &Transit) -> bool {
        transit.signed.covers((self.schema.team.everyone() & self.roles().keepers()) - self.retired)
    }

    /// Whether it has reached everybody, so that the next may start.
    pub fn is_over(&self, transit: &Transit) -> bool {
        self.is_agreed(transit) && self.everywhere(transit.run) >= transit.end
    }

    /// Signs and keeps `transit`. Tell nobody until [`is_pledged`](Self::is_pledged) says so of its run.
    pub fn sign_transit(&mut self, mut transit: Transit) {
        if !transit.signed.contains(self.me) {
            transit.signed.insert(self.me);
            // The proposer may have known only of the run's first few bytes.
            let held = self.stretch_end(transit.run).min(self[transit.run].durable());
            transit.end = self.record_end(transit.run, transit.end.max(held));
        }
        if self.is_agreed(&transit) {
            // It is then agreed also for a node that has not heard of a retirement.
            transit.signed |= self.schema.team.everyone();
        }
        if self.room.transit.replace(transit) != Some(transit) {
            table::save(&mut self.log, &[table::TRANSIT], &transit);
            self.stage_pledge(transit.run);
        }
    }

    /// What to move next, of the runs that `can_spread`. `lot` gives each a chance in turn.
    pub fn next_transit(
        &self,
        can_spread: impl Fn(RunNo) -> bool,
        lot: impl Fn(RunNo) -> u64,
    ) -> Option<(RunNo, u64)> {
        let is_first = |no: RunNo| self[no].parent.is_none_or(|(parent, len)| self.everywhere(parent) >= len);
        let waiting = self.bulk_runs().filter(|(no, run)| {
            run.name.kind != self.schema.claims && self.everywhere(*no) < self.known_end(*no) && is_first(*no)
        });
        // Current values stay for good, so they must not take the room while other records can free some.
        let (no, _) = waiting.filter(|(no, _)| can_spread(*no)).min_by_key(|(no, run)| {
            let kind = run.name.kind;
            (self.schema[kind].policy == Policy::Latest, Class::of(&self.schema, kind), lot(*no))
        })?;
        Some((no, self.stretch_end(no)))
    }

    /// How far a new transit of a run should reach, before that is rounded up to the end of a record.
    pub fn stretch_end(&self, no: RunNo) -> u64 {
        // The last record may be the largest, and what precedes it is pruned while it arrives.
        let bytes = TRANSIT_BYTES.min(self.largest_record() / 2).max(1);
        (self.everywhere(no) + bytes).min(self.known_end(no))
    }

    /// The offset before which a run's bytes may take the transit's room. The proposer may have as one run what are
    /// several here.
    pub(super) fn transit_end(&self, no: RunNo) -> u64 {
        let Some(transit) = self.transit().filter(|transit| self.is_agreed(transit)) else { return 0 };
        let mut open = std::iter::once((transit.run, transit.end)).chain(self.ancestors(transit.run));
        open.find(|(run, _)| *run == no).map_or(0, |(_, end)| end)
    }

    /// Whether this node or a keeper has more of a run than another.
    pub fn is_ahead_somewhere(&self, no: RunNo) -> bool {
        self.everywhere(no) < self.acked_by_any(no).max(self[no].durable())
    }

    /// The prefix of a run that this node and all who are owed it have fsynced.
    fn everywhere(&self, no: RunNo) -> u64 {
        self.acked_by_all(no).min(self[no].durable())
    }

    /// The end of the record whose bytes reach up to `offset`, if this node has those. Otherwise `offset`.
    pub(super) fn record_end(&mut self, no: RunNo, offset: u64) -> u64 {
        if offset > self[no].durable() || !self.holds(no, &(offset.saturating_sub(1)..offset)) {
            return offset;
        }
        let start = self.boundary_before(no, offset).unwrap_or(offset);
        match (start < offset).then(|| Reader::default().skim(self, no, start)) {
            Some(Step::Record { end, .. } | Step::Gap { end } | Step::Wait { needed: end }) => {
                end.max(offset)
            }
            None => offset,
        }
    }
}
