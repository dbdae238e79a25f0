//! Gives survivors the versions under which version 0.5.0 last sent them.
//!
//! After a disk fault it *raised* own records above their lost past, and the log has only their first versions. The table has the
//! last raised record of each boot of a stream, whose records were raised together and in order, and of each `latest` key.

use rille_types::{BootId, Policy};
use serde::Deserialize;

use crate::RecordId;
use crate::store::record::Content;
use crate::store::{Store, table};

/// Type number, and a boot or a key.
const RAISED: u8 = b'^';

#[derive(Deserialize)]
struct Raised {
    boot: BootId,
    /// Of most values this is the first version.
    seq: u64,
    version: u64,
}

impl Store {
    /// The version that teammates know an own record by.
    pub(super) fn last_version(&self, id: RecordId, &Content { ref key, version, .. }: &Content) -> u64 {
        let is_latest = self.schema[id.kind].policy == Policy::Latest;
        let name = if is_latest { key.as_bytes() } else { &id.boot.0 };
        let entry = [&[RAISED], &self.type_prefix(id.kind)[..], name].concat();
        match table::load::<Raised>(&self.log, &entry).filter(|last| last.boot == id.boot) {
            Some(last) if is_latest && [id.seq, version].contains(&last.seq) => last.version,
            Some(last) if !is_latest && id.seq <= last.seq => {
                last.version.saturating_sub(last.seq - id.seq).max(version)
            }
            _ => version,
        }
    }

    /// Deletes the entries of boots that have no living records.
    pub(super) fn drop_dead_raises(&mut self) {
        let living = self.boots_with_births(&[]);
        let is_dead = |&(key, value): &(&[u8], &[u8])| {
            key.is_empty() || !living.contains(&table::decode::<Raised>(value).boot)
        };
        let dead: Vec<_> = table::tagged(&self.log, RAISED)
            .filter(is_dead)
            .map(|(key, _)| table::key(RAISED, key))
            .collect();
        dead.iter().for_each(|key| self.log.delete(key));
    }
}
