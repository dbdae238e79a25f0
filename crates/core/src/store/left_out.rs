//! The room that the types take which the team file no longer has.
//!
//! The file may be wrong, so nothing goes that a node with the type would keep: no value, and nothing that is owed.

use rille_log::RunNo;
use rille_types::{NodeId, Policy};

use super::Store;
use super::table::{self, StoredRun, StoredType};

struct LeftOut {
    name: String,
    stored: StoredType,
    runs: Vec<RunNo>,
}

fn run_key(tag: u8, no: RunNo) -> Vec<u8> {
    table::key(tag, &no.to_be_bytes())
}

impl Store {
    fn left_out(&self) -> Vec<LeftOut> {
        let types = table::tagged(&self.log, table::TYPE)
            .map(|(name, value)| (name, table::decode::<StoredType>(value)));
        let left_out = |(name, stored): (&[u8], StoredType)| {
            let is_its = |no: &RunNo| {
                let run = table::load::<StoredRun>(&self.log, &run_key(table::RUN, *no));
                run.is_some_and(|run| run.type_number == stored.number)
            };
            let runs = self.log.runs().into_iter().filter(is_its).collect();
            LeftOut { name: String::from_utf8_lossy(name).into(), stored, runs }
        };
        types.filter(|(_, stored)| self.kind_of(stored.number).is_none()).map(left_out).collect()
    }

    /// The names of those that hold any bytes, and how many.
    pub(super) fn left_out_bytes(&self) -> Vec<(String, u64)> {
        let bytes = |runs: Vec<RunNo>| runs.into_iter().map(|no| self.held_bytes(no, 0..u64::MAX)).sum();
        let types = self.left_out().into_iter().map(|kind| (kind.name, bytes(kind.runs)));
        types.filter(|(_, bytes)| *bytes > 0).collect()
    }

    /// Prunes each `all` type of which every teammate has acknowledged everything, and the time-sensitive ones, whose
    /// records a restart has made expire. No cursor may exist, because its place in them is not known.
    pub fn prune_left_out(&mut self) {
        for LeftOut { stored, runs, .. } in self.left_out() {
            let has_recipients =
                self.log.get(&table::key(table::RECIPIENTS, &stored.number.to_be_bytes())).is_some();
            let is_delivered = stored.policy == Policy::All && !has_recipients;
            // A delta's base may lie in another run, so a type goes whole.
            if stored.urgent || is_delivered && runs.iter().all(|no| self.is_everywhere(*no)) {
                runs.into_iter().for_each(|no| self.prune_whole(no));
            }
        }
    }

    fn held_end(&self, no: RunNo) -> u64 {
        self.log.held(no).last().map_or(0, |held| held.end)
    }

    fn is_everywhere(&self, no: RunNo) -> bool {
        let acked: Vec<u64> = table::load(&self.log, &run_key(table::ACKED, no)).unwrap_or_default();
        let has_all = |node: NodeId| acked.get(node.index()).copied().unwrap_or(0) >= self.held_end(no);
        self.teammates().iter().all(has_all)
    }

    fn prune_whole(&mut self, no: RunNo) {
        let (key, end) = (run_key(table::RUN, no), self.held_end(no));
        let Some(entry) = self.log.get(&key).filter(|_| end > 0) else { return };
        let (run, later_boots): (StoredRun, usize) = table::decode_extended(entry);
        table::save(&mut self.log, &key, &(StoredRun { pruned: end, ..run }, later_boots));
        self.log.discard(no, 0..end);
    }
}
