//! Finds values that were skipped for a successor which is now lost (P4).
//!
//! A node is told to skip a superseded value before it has the successor. If the origin and the relay both lose
//! their disks then, a node that was away may be left with a value that nobody else will take. So once an origin has
//! lost a disk, each node lists what is void in the old runs, in a *doubt*. Whoever has all that the doubter had, and
//! still holds a current value there, has it sent again. A retired origin counts as a lost disk.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{BootId, NodeId, TypeId};
use serde::{Deserialize, Serialize};

use super::hidden::DOUBT;
use crate::store::record::Content;
use crate::store::table::{self, Current};
use crate::store::{Run, Store};
use crate::wire::{Ancestry, RunName};

/// What a doubt says of each run of the stream.
#[derive(Serialize, Deserialize)]
struct Doubted {
    boot: BootId,
    /// How much of it the doubter had.
    len: u64,
    voids: Vec<Range<u64>>,
}

impl Store {
    fn stream_key(&self, tag: u8, kind: TypeId, nodes: &[NodeId]) -> Vec<u8> {
        self.type_key(tag, kind).into_iter().chain(nodes.iter().map(|node| node.0)).collect()
    }

    fn doubted(&self, kind: TypeId, origin: NodeId) -> BTreeSet<RunNo> {
        table::load(&self.log, &self.stream_key(table::DOUBTED, kind, &[origin])).unwrap_or_default()
    }

    /// Notes that a run has become void where this node had nothing.
    pub fn reopen_doubt(&mut self, no: RunNo) {
        let RunName { kind, origin, .. } = self[no].name;
        if self.schema.is_bulk_latest(kind) && self.doubted(kind, origin).contains(&no) {
            self.log.delete(&self.stream_key(table::DOUBTED, kind, &[origin]));
        }
    }

    /// The keys and payloads of the doubts that this node owes. The caller must write them.
    pub fn take_doubts(&mut self, kind: TypeId) -> Vec<(String, Vec<u8>)> {
        let witnesses = self.witnesses(kind).into_iter().flat_map(|(_, values)| values);
        // A disk that has been rolled back within one run needs no witness, but forks that run.
        let is_fork = |run: &Run| run.parent.is_some_and(|(parent, len)| len < self[parent].end);
        let forks = self.runs_of(kind).filter(|(_, run)| is_fork(run)).map(|(no, _)| no);
        let after_loss: BTreeSet<_> = witnesses.map(|witness| witness.run).chain(forks).collect();
        let earlier = |run: RunNo| self.runs_up_to(run).into_iter().filter(move |no| *no != run);
        let is_retired = |run: &Run| self.retired.contains(run.name.origin);
        let retired = self.runs_of(kind).filter(|(_, run)| is_retired(run)).map(|(no, _)| no);
        let old: BTreeSet<_> = after_loss.into_iter().flat_map(earlier).chain(retired).collect();
        let origins: BTreeSet<_> = old.iter().map(|no| self[*no].name.origin).collect();
        origins.into_iter().filter_map(|origin| self.take_doubt(kind, origin, &old)).collect()
    }

    fn take_doubt(
        &mut self,
        kind: TypeId,
        origin: NodeId,
        old: &BTreeSet<RunNo>,
    ) -> Option<(String, Vec<u8>)> {
        let old: BTreeSet<_> = self.stream(kind, origin).filter(|no| old.contains(no)).collect();
        if old == self.doubted(kind, origin) || !old.iter().all(|no| self[*no].is_whole()) {
            return None;
        }
        let describe = |no: RunNo| {
            let voids = self.log.voids(no).iter().filter(|_| old.contains(&no)).cloned().collect();
            Doubted { boot: self[no].name.boot, len: self[no].durable(), voids }
        };
        let runs: Vec<_> = self.stream(kind, origin).map(describe).filter(|run| run.len > 0).collect();
        let key = self.stream_key(table::DOUBTED, kind, &[origin]);
        table::save(&mut self.log, &key, &old);
        Some((format!("{DOUBT}{}", origin.0), table::encode(&runs)))
    }

    /// The current values here that new doubts list as void. The caller must have them sent again.
    pub fn take_skipped_values(&mut self, kind: TypeId) -> Vec<Current> {
        let mut voids = Vec::new();
        for (origin, doubts) in self.notes(kind, DOUBT) {
            let Ok(origin) = origin.parse().map(NodeId) else { continue };
            for doubt in doubts {
                voids.extend(self.take_voids(kind, origin, doubt).unwrap_or_default());
            }
        }
        voids.retain(|(no, voids)| voids.iter().any(|void| self.log.held(*no).overlaps(void)));
        if voids.is_empty() {
            return Vec::new();
        }
        let is_skipped = |value: &Current| {
            voids.iter().any(|(no, voids)| *no == value.run && voids.overlaps(&(value.start..value.end)))
        };
        // Each node that holds a retired origin's value would otherwise answer each doubt with a copy.
        let is_repeated = |value: &Current| {
            self.retired.contains(self[value.run].name.origin)
                && self.spare(*value).is_some_and(|spare| !is_skipped(&spare))
        };
        let values = self.scan(kind, "", |_| true).into_iter().flat_map(|(_, values)| values);
        values.filter(|value| is_skipped(value) && !is_repeated(value)).collect()
    }

    /// Sends a value of a retired origin again for it. This boot's name gives the run a single writer.
    pub fn repeat_for(&mut self, origin: NodeId, kind: TypeId, content: &Content) {
        let no = self.meet(RunName { kind, origin, boot: self.boot }, Ancestry::Proxy);
        self.append(no, content);
    }

    /// What a teammate's doubt lists. `None` if it has been answered, or if this node has less than the doubter had.
    fn take_voids(
        &mut self,
        kind: TypeId,
        origin: NodeId,
        doubt: Current,
    ) -> Option<Vec<(RunNo, RangeSet<u64>)>> {
        let doubter = self[doubt.run].name.origin;
        let key = self.stream_key(table::ANSWERED, kind, &[origin, doubter]);
        if doubter == self.me || table::load(&self.log, &key) == Some(doubt.version) {
            return None;
        }
        let runs: Vec<Doubted> = postcard::from_bytes(&self.fetch(doubt)?.payload.open()?).ok()?;
        let find = |Doubted { boot, len, voids }| {
            let no = self.find(&RunName { kind, origin, boot }).filter(|no| self[*no].durable() >= len)?;
            Some((no, voids.into_iter().filter(|void| !void.is_empty()).collect()))
        };
        let voids = runs.into_iter().map(find).collect::<Option<_>>()?;
        table::save(&mut self.log, &key, &doubt.version);
        Some(voids)
    }
}
