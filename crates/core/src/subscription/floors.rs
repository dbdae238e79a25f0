//! The versions that one subscription's values must not fall below.
//!
//! Floors hide no deletion: it removes other origins' values too, which the subscriber may still have.

use std::collections::BTreeMap;

use rille_types::{NodeId, TypeId};

use crate::Floor;

#[derive(Default)]
pub struct Floors(BTreeMap<(TypeId, NodeId), BTreeMap<String, Lowest>>);

/// The lowest version that may be given of one key and origin.
#[derive(Default)]
struct Lowest {
    now: u64,
    /// A value that the subscriber has seen is due again once a deletion has made it drop the key.
    after_deletion: u64,
}

impl Floors {
    /// Withholds the values that the subscriber has seen.
    pub fn present(&mut self, floor: Floor) {
        let above = floor.version + 1;
        self.raise(floor, above);
    }

    /// Withholds the values below a version.
    pub fn bar(&mut self, floor: Floor) {
        let version = floor.version;
        self.raise(floor, version);
    }

    fn raise(&mut self, Floor { kind, key, origin, version }: Floor, now: u64) {
        let lowest = self.0.entry((kind, origin)).or_default().entry(key).or_default();
        *lowest = Lowest { now: now.max(lowest.now), after_deletion: version.max(lowest.after_deletion) };
    }

    pub fn admit(&self, kind: TypeId, origin: NodeId, key: &str, version: u64) -> bool {
        let lowest = self.0.get(&(kind, origin)).and_then(|keys| keys.get(key));
        lowest.is_none_or(|lowest| version >= lowest.now)
    }

    /// Notes that the subscriber is given a deletion of a key.
    pub fn note_deletion(&mut self, kind: TypeId, key: &str) {
        let origins = self.0.range_mut((kind, NodeId(0))..=(kind, NodeId(u8::MAX)));
        for lowest in origins.filter_map(|(_, keys)| keys.get_mut(key)) {
            lowest.now = lowest.after_deletion;
        }
    }
}
