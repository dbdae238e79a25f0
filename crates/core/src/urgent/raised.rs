//! Keeps the versions that own records have been [raised](super::versions) to, since the log has only their first ones.
//!
//! Invariant: a survivor is published under the version that it last had. A boot's records of a stream are raised together
//! and in order, so one entry covers them. A `latest` type has one for each key.

use std::collections::BTreeSet;

use rille_types::{BootId, Policy, Time, TypeId};
use serde::{Deserialize, Serialize};

use crate::intervals::Class;
use crate::store::{Section, Store};
use crate::{Record, RecordId};

/// The entry for [`highest`].
const HIGHEST: &[u8] = &[];

/// The last record that has been raised.
#[derive(Serialize, Deserialize)]
struct Raised {
    boot: BootId,
    /// Its sequence in the log.
    seq: u64,
    version: u64,
}

fn value_key(store: &Store, kind: TypeId, key: &str) -> Vec<u8> {
    [&store.type_prefix(kind), key.as_bytes()].concat()
}

fn entry_key(store: &Store, Record { id, key, .. }: &Record) -> Vec<u8> {
    match store.schema[id.kind].policy {
        Policy::Latest => value_key(store, id.kind, key),
        Policy::All | Policy::None => [&store.type_prefix(id.kind)[..], &id.boot.0].concat(),
    }
}

/// Stages a record's new version. Its identity is still the one that it had before.
pub(super) fn note(store: &mut Store, record: &Record) {
    let (RecordId { kind, boot, seq, .. }, key) = (record.id, entry_key(store, record));
    let saved: Option<Raised> = store.load(Section::UrgentRaised, &key);
    store.has_unsaved_raise = true;
    store.save(Section::UrgentRaised, HIGHEST, &highest(store).max(record.version));
    // Keys may be many. Like their floors, they stay out of the room that poses and the transit rely on.
    if saved.is_none()
        && store.schema[kind].policy == Policy::Latest
        && !store.has_room(Class::MissionCritical)
    {
        return store.forget_births(kind);
    }
    let is_renumbered = |saved: &Raised| {
        store.schema[kind].is_numbered_by_version() && (saved.boot, saved.version) == (boot, seq)
    };
    let seq = saved.filter(is_renumbered).map_or(seq, |saved| saved.seq);
    store.save(Section::UrgentRaised, &key, &Raised { boot, seq, version: record.version });
}

/// The highest version that this disk has raised a record to.
pub(super) fn highest(store: &Store) -> u64 {
    store.load(Section::UrgentRaised, HIGHEST).unwrap_or(0)
}

/// Drops the entry of a value that has expired.
pub(super) fn forget_value(store: &mut Store, kind: TypeId, key: &str) {
    let key = value_key(store, kind, key);
    if store.schema[kind].policy == Policy::Latest
        && store.load::<Raised>(Section::UrgentRaised, &key).is_some()
    {
        store.delete(Section::UrgentRaised, &key);
    }
}

/// The [survivors](Store::survivors) of a type, under their last versions. Drops the entries that cover none.
pub(super) fn survivors(now: Time, store: &mut Store, kind: TypeId) -> Vec<(Record, Time)> {
    let prefix = store.type_prefix(kind);
    let keys = store.section(Section::UrgentRaised).map(|(key, _)| key);
    let mut unused: BTreeSet<_> = keys.filter(|key| key.starts_with(&prefix)).map(<[u8]>::to_vec).collect();
    let mut survivors = store.survivors(now, kind);
    for (record, _) in &mut survivors {
        let key = entry_key(store, record);
        let saved: Option<Raised> = store.load(Section::UrgentRaised, &key);
        let Some(last) = saved.filter(|last| last.boot == record.id.boot && record.version <= last.version)
        else {
            continue;
        };
        unused.remove(&key);
        if let Some(after_it) = last.seq.checked_sub(record.id.seq) {
            record.version = last.version.saturating_sub(after_it).max(record.version);
        } else {
            // It was on its way to the disk, and the boot ended before its own raise was saved.
            record.version = last.version + 1;
            store.clock.raise(record.version);
            note(store, record);
        }
        if store.schema[kind].is_numbered_by_version() {
            record.id.seq = record.version;
        }
    }
    unused.iter().for_each(|key| store.delete(Section::UrgentRaised, key));
    survivors
}
