//! Which of its values an origin may stamp above a higher version from another boot of its own (P4).
//!
//! What an application wrote in this boot is newer than all else. A value of an earlier boot is in doubt, because
//! the disk may be a backup. It rises only if there is no sign of that, and the rival's boot came first.

use rille_log::RunNo;

use super::Store;
use super::table::{self, Current};
use crate::Floor;
use crate::wire::Ancestry;

impl Store {
    /// Whether the value `own` counts as written after the run `found`, so that it may be stamped above its values.
    pub fn written_after(&self, own: Current, found: RunNo) -> bool {
        let Some(write) = self.original(own) else { return false };
        if self.runs_up_to(found).contains(&write.run) {
            return false;
        }
        let follows = || self.runs_up_to(write.run).contains(&found) || self.had_lost(write, found);
        self.is_current(write.run) || follows() && !self.has_regained_from(write.run)
    }

    /// Whether the disk knew of a loss when it took `write`, which may account for the run `found`.
    ///
    /// This is no proof: the disk may be a backup of that time, which no later one heard of. But without it, a value
    /// that is written out of range on an emptied disk would be undone by a mere restart.
    fn had_lost(&self, write: Current, found: RunNo) -> bool {
        table::load(&self.log, &[table::FIRST_LOSS]).is_some_and(|version: u64| write.version > version)
            && !self.may_go_on_from(write, found)
    }

    /// Whether `found` has lost its link, lies deep enough to follow `write`, and the disk had met a lost past
    /// before it took `write`.
    fn may_go_on_from(&self, write: Current, found: RunNo) -> bool {
        let mut witnesses = self.witnesses(self[found].name.kind).into_iter().flat_map(|(_, values)| values);
        self.root_ancestry(found) != Ancestry::First
            && self[found].depth > self[write.run].depth
            && witnesses.any(|witness| self.precedes((witness.run, witness.end), (write.run, write.end)))
    }

    /// Whether this disk has lacked a part of an own run, or of one that is known to be later.
    fn has_regained_from(&self, no: RunNo) -> bool {
        let kind = self[no].name.kind;
        let regained = self.stream(kind, self.me).filter(|run| self.was_lacking(*run));
        self.runs_up_to_any(kind, self.me, regained.collect()).contains(&no)
    }

    fn was_lacking(&self, no: RunNo) -> bool {
        self.log.get(&heard_end_key(no)).is_some()
    }

    /// Whether an application wrote the value `own` in this boot.
    pub fn is_fresh(&self, own: Current) -> bool {
        self.original(own).is_some_and(|write| self.is_current(write.run))
    }

    /// The application's write that the value `own` is, or is a copy of. `None` if it must never rise.
    pub fn original(&self, own: Current) -> Option<Current> {
        table::load(&self.log, &original_key(own.run, own.end)).unwrap_or(Some(own))
    }

    pub fn set_original(&mut self, (no, end): (RunNo, u64), original: Option<Current>) {
        table::save(&mut self.log, &original_key(no, end), &original);
    }

    /// Learns from a client that has seen a higher version of an own value that the disk may lack its successor.
    pub fn heed_floor(&mut self, Floor { kind, key, origin, version }: &Floor) {
        let own = (*origin == self.me).then(|| self.current(*kind, key, self.me)).flatten();
        let write = own.filter(|own| own.version < *version).and_then(|own| self.original(own));
        if let Some(Current { run: no, .. }) = write
            && !self.is_current(no)
            && !self.was_lacking(no)
        {
            table::save(&mut self.log, &heard_end_key(no), &0u64);
        }
    }
}

fn heard_end_key(no: RunNo) -> Vec<u8> {
    table::key(table::HEARD_END, &no.to_be_bytes())
}

fn original_key(no: RunNo, end: u64) -> Vec<u8> {
    [&[table::ORIGINAL][..], &no.to_be_bytes(), &end.to_be_bytes()].concat()
}
