//! What retiring a node would lose: the bytes of its `all` records that are known to exist and are not here.
//!
//! A run's length comes with summaries, which a transfer need not have. The head of a record that
//! has begun to arrive says it too.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Policy};

use super::reader::{Reader, Step};
use crate::{Run, Store, table};

/// For each run that has been looked at: how much of it was durable then, and where its last record ends.
#[derive(Default)]
pub struct LastRecords(BTreeMap<RunNo, (u64, u64)>);

impl Store {
    fn record_runs(&self, origin: NodeId) -> impl Iterator<Item = RunNo> {
        let is_wanted = move |(_, run): &(RunNo, &Run)| run.name.origin == origin && self.is_record_run(run);
        self.bulk_runs().filter(is_wanted).map(|(no, _)| no)
    }

    fn is_record_run(&self, run: &Run) -> bool {
        run.name.kind != self.schema.claims && self.schema[run.name.kind].policy == Policy::All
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

    /// Stages how long the streams of these teammates are known to be, so that a later boot knows what it lacks.
    pub fn save_known_ends(&mut self, origins: NodeSet) {
        let lacks_end = |run: &Run| origins.contains(run.name.origin) && run.top() < run.end;
        let lacking = self.bulk_runs().filter(|(no, run)| lacks_end(run) && self.saved_end(*no) < run.end);
        for no in lacking.filter(|(_, run)| self.is_record_run(run)).map(|(no, _)| no).collect::<Vec<_>>() {
            let end = self[no].end;
            table::save(&mut self.log, &end_key(no), &end);
        }
    }

    fn saved_end(&self, no: RunNo) -> u64 {
        table::load(&self.log, &end_key(no)).unwrap_or(0)
    }

    pub fn missing_of(&self, origin: NodeId) -> u64 {
        let missing = |no: RunNo| {
            // A run that another follows may end inside a record for good.
            let measured = self.runs.last_records.0.get(&no).map_or(0, |(_, end)| *end);
            let further = if self[no].children.is_empty() { measured.max(self.saved_end(no)) } else { 0 };
            let end = self[no].end.max(further);
            self[no].done.gaps(&(0..end)).map(|gap| gap.end - gap.start).sum::<u64>()
        };
        self.record_runs(origin).map(missing).sum()
    }
}

fn end_key(no: RunNo) -> Vec<u8> {
    [table::key(table::HEARD_END, &no.to_be_bytes()), vec![0]].concat()
}
