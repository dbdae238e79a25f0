//! What retiring a node would lose: the bytes of its `all` records that are known to exist and are not here.
//!
//! A run's length comes with summaries, which a transfer need not have and a restart forgets. The head of a record that
//! has begun to arrive says it too.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{NodeId, Policy};

use super::reader::{Reader, Step};
use crate::store::Store;

/// For each run that has been looked at: how much of it was durable then, and where its last record ends.
#[derive(Default)]
pub struct LastRecords(BTreeMap<RunNo, (u64, u64)>);

impl Store {
    fn record_runs(&self, origin: NodeId) -> impl Iterator<Item = RunNo> {
        let is_record = |kind| kind != self.schema.claims && self.schema[kind].policy == Policy::All;
        self.bulk_runs()
            .filter(move |(_, run)| run.name.origin == origin && is_record(run.name.kind))
            .map(|(no, _)| no)
    }

    /// Reads where the last record of each of a node's streams ends, unless that is known.
    pub fn measure_last_records(&mut self, origin: NodeId) {
        for no in self.record_runs(origin).filter(|no| self[*no].children.is_empty()).collect::<Vec<_>>() {
            let durable = self[no].durable();
            if self.runs.last_records.0.get(&no).is_none_or(|(seen, _)| *seen != durable)
                && !self.is_carried(no)
            {
                let Some(start) = self.boundary_before(no, durable) else {
                    // Until the disk shows otherwise, the record counts as incomplete.
                    self.runs.last_records.0.insert(no, (u64::MAX, durable + 1));
                    continue;
                };
                let end = match (start < durable).then(|| Reader::default().skim(self, no, start)) {
                    Some(Step::Wait { needed }) => needed,
                    _ => durable,
                };
                self.runs.last_records.0.insert(no, (durable, end));
            }
        }
    }

    pub fn missing_of(&self, origin: NodeId) -> u64 {
        let missing = |no: RunNo| {
            // A run that another follows may end inside a record for good.
            let measured = self.runs.last_records.0.get(&no).filter(|_| self[no].children.is_empty());
            let end = self[no].end.max(measured.map_or(0, |(_, end)| *end));
            self[no].done.gaps(&(0..end)).map(|gap| gap.end - gap.start).sum::<u64>()
        };
        self.record_runs(origin).map(missing).sum()
    }
}
