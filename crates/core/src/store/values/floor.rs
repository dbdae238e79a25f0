//! Floors that no value here meets, because every disk that had the client's version may be lost (P4).
//!
//! Such a client is shown nothing of that origin's key below its floor, and nothing else would tell the origin how high
//! that is. So a node that is level with a teammate and still lacks the version says so in a [hidden](super::hidden)
//! record.

use std::collections::BTreeMap;

use bytes::Bytes;
use rille_types::{NodeId, TypeId};

use super::hidden::FLOOR;
use crate::Floor;
use crate::store::Store;
use crate::store::payload::Payload;
use crate::store::record::Content;

/// The highest unmet floor of each type, origin and key.
pub type Unmet = BTreeMap<(TypeId, NodeId, String), u64>;

impl Store {
    pub(super) fn note_floor(&mut self, Floor { kind, key, origin, version }: &Floor) {
        if self.schema.is_bulk_latest(*kind) && self.is_below(*kind, key, *origin, *version) {
            let highest = self.unmet.entry((*kind, *origin, key.clone())).or_default();
            *highest = (*highest).max(*version);
        }
    }

    fn is_below(&self, kind: TypeId, key: &str, origin: NodeId, version: u64) -> bool {
        self.current(kind, key, origin).map_or(0, |value| value.version) < version
    }

    /// The records that tell of the floors of a type which are still unmet. The caller must write them.
    pub fn take_unmet_floors(&mut self, kind: TypeId) -> Vec<Content> {
        let floors: Vec<_> = self.unmet.extract_if(.., |(of, ..), _| *of == kind).collect();
        let tell = |((_, origin, key), version): ((_, NodeId, String), u64)| {
            let note = format!("{FLOOR}{} {key}", origin.0);
            (self.is_below(kind, &key, origin, version) && self.is_below(kind, &note, self.me, version))
                .then(|| Content { key: note, version, payload: Payload::plain(Bytes::new()) })
        };
        floors.into_iter().filter_map(tell).collect()
    }

    /// The keys of which some client has seen a version from this node that its own node lacks, with that version.
    pub fn told_floors(&self, kind: TypeId) -> Vec<(String, u64)> {
        let notes = self.notes(kind, &format!("{FLOOR}{} ", self.me.0)).into_iter();
        notes.filter_map(|(key, notes)| Some((key, notes.iter().map(|note| note.version).max()?))).collect()
    }
}
