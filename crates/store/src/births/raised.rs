//! Gives survivors the versions that they have been *raised* to, above a lost past. The log has only their first ones.
//!
//! A held value is raised if its hold ends before it has been revived. Version 0.5.0 raised all held values, and a boot's records of
//! a stream together and in order. The table has the last raised record of each key, and of each such boot.

use rille_types::{BootId, Policy, TypeId};
use rille_wire::RecordId;
use serde::{Deserialize, Serialize};

use crate::record::Content;
use crate::{Store, table};

/// Type number, and a boot or a key.
const RAISED: u8 = b'^';

#[derive(Serialize, Deserialize)]
struct Raised {
    /// That of the record, or of a value any later one.
    boot: BootId,
    /// Of most values this is the first version.
    seq: u64,
    version: u64,
}

impl Store {
    /// Stages that the own value of a key which was written with version `first` is to survive under `version`.
    pub fn raise_survivor(&mut self, kind: TypeId, key: &str, first: u64, version: u64) {
        let Some(last) = self.births.notes.get(&kind).and_then(|notes| notes.back()) else { return };
        let entry = [&[RAISED], &self.type_prefix(kind)[..], key.as_bytes()].concat();
        let before = table::load::<Raised>(&self.log, &entry).filter(|before| before.version == first);
        let raised = Raised { boot: last.boot, seq: before.map_or(first, |before| before.seq), version };
        table::save(&mut self.log, &entry, &raised);
    }

    /// The version that teammates know an own record by.
    pub(super) fn last_version(&self, id: RecordId, &Content { ref key, version, .. }: &Content) -> u64 {
        let is_latest = self.schema[id.kind].policy == Policy::Latest;
        let name = if is_latest { key.as_bytes() } else { &id.boot.0 };
        let entry = [&[RAISED], &self.type_prefix(id.kind)[..], name].concat();
        match table::load::<Raised>(&self.log, &entry) {
            Some(last)
                if is_latest && (last.seq == version || (last.boot, last.seq) == (id.boot, id.seq)) =>
            {
                last.version
            }
            Some(last) if !is_latest && id.seq <= last.seq => {
                last.version.saturating_sub(last.seq - id.seq).max(version)
            }
            _ => version,
        }
    }

    /// Deletes the entries of boots that have no living records.
    pub(super) fn drop_dead_raises(&mut self) {
        let living = self.boots_with_births(&[]);
        let is_dead = |&(key, _): &(&[u8], &[u8])| {
            key.is_empty()
                || table::load::<Raised>(&self.log, &table::key(RAISED, key))
                    .is_some_and(|it| !living.contains(&it.boot))
        };
        let dead: Vec<_> = table::tagged(&self.log, RAISED)
            .filter(is_dead)
            .map(|(key, _)| table::key(RAISED, key))
            .collect();
        dead.iter().for_each(|key| self.log.delete(key));
    }
}
