//! How much of each run the teammates have said that they have fsynced.

use std::collections::BTreeMap;
use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};

use crate::store::{Store, table};

impl Store {
    pub fn set_acked(&mut self, no: RunNo, node: NodeId, acked: u64) -> bool {
        let changed = self[no].acked[node.index()] != acked;
        if changed {
            self[no].acked[node.index()] = acked;
            self.unsaved_acks.insert(no);
        }
        changed
    }

    /// Voids, with the next commit, what all but the origin have acknowledged of a run.
    pub(super) fn forget_acks(&mut self, no: RunNo) {
        for node in (self.schema.team.everyone() - NodeSet::of(self[no].name.origin)).iter() {
            self.set_acked(no, node, 0);
        }
        self.save_acks();
    }

    /// Acknowledgements are only a memory aid after a restart, so they are saved now and then.
    pub fn save_acks(&mut self) {
        for no in std::mem::take(&mut self.unsaved_acks) {
            self.save_acked(no, &self.all_setbacks(no));
            if self.is_current(no) {
                let prefix = self.acked_by_any(no).min(self.given_up(no).forfeit.unwrap_or(u64::MAX));
                // A bare prefix says nothing of an earlier boot's records.
                let (known, own) = (self.known_replicated(no), self[no].last_span().start);
                if prefix > own {
                    let start = if known.end >= own { known.start } else { own };
                    table::save(
                        &mut self.log,
                        &table::key(table::REPLICATED, &no.to_be_bytes()),
                        &(prefix, start),
                    );
                }
            }
        }
    }

    /// How often a node's acknowledgement of a run with carriers has been seen to fall.
    pub fn setbacks(&self, no: RunNo, node: NodeId) -> u64 {
        self.has_carriers(no).then(|| self.all_setbacks(no).get(&node).copied()).flatten().unwrap_or(0)
    }

    /// Saves that count soon, with the acknowledgement that it belongs to. No later figure would bring the fall back.
    pub fn set_setbacks(&mut self, no: RunNo, node: NodeId, count: u64) {
        let mut setbacks = self.all_setbacks(no);
        setbacks.insert(node, count);
        self.save_acked(no, &setbacks);
        self.staged.push((no, 0..0));
    }

    fn all_setbacks(&self, no: RunNo) -> BTreeMap<NodeId, u64> {
        let entry = self.log.get(&table::key(table::ACKED, &no.to_be_bytes()));
        entry.map(table::decode_extended::<Vec<u64>, _>).unwrap_or_default().1
    }

    fn save_acked(&mut self, no: RunNo, setbacks: &BTreeMap<NodeId, u64>) {
        let entry = table::encode(&(&self[no].acked, setbacks));
        self.log.put(&table::key(table::ACKED, &no.to_be_bytes()), &entry);
        self.repeat_run(no);
    }

    /// The latest bytes of an own run that peers had acknowledged while a bare prefix could be trusted.
    pub fn known_replicated(&self, no: RunNo) -> Range<u64> {
        let entry = self.log.get(&table::key(table::REPLICATED, &no.to_be_bytes()));
        let (end, start) = entry.map(table::decode_extended).unwrap_or_default();
        start..end
    }

    /// The highest position in a run that teammates have acknowledged or given up.
    pub(in crate::store) fn furthest_said(&self, no: RunNo) -> u64 {
        let (acked, given_up) =
            (self[no].acked.iter().copied().filter(|acked| *acked < u64::MAX), self.given_up(no));
        acked.chain(given_up.edges()).chain(given_up.forfeit).max().unwrap_or(0)
    }

    /// The prefix of a run that every keeper has acknowledged.
    pub fn acked_by_all(&self, no: RunNo) -> u64 {
        self.keepers(no).iter().map(|node| self[no].acked[node.index()]).min().unwrap_or(u64::MAX)
    }

    /// The longest prefix of a run that a keeper has acknowledged.
    pub(in crate::store) fn acked_by_any(&self, no: RunNo) -> u64 {
        self.keepers(no).iter().map(|node| self[no].acked[node.index()]).max().unwrap_or(0)
    }
}
