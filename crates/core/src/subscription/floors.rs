//! The versions that one subscription's values must not fall below.
//!
//! Floors hide no deletion: it removes other origins' values too, which the subscriber may still have.

use std::collections::BTreeMap;

use rille_types::{NodeId, TypeId, Version};

use crate::Floor;

#[derive(Default)]
pub struct Floors(BTreeMap<(TypeId, NodeId), BTreeMap<String, Lowest>>);

/// The lowest version that may be given of one key and origin.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Lowest {
    version: Version,
    /// A value that the subscriber has seen is due again only once a deletion has made it drop the key.
    is_seen: bool,
}

impl Floors {
    /// Withholds the values that the subscriber has seen.
    pub fn present(&mut self, floor: Floor) {
        self.raise(floor, true);
    }

    /// Withholds the values below a version.
    pub fn bar(&mut self, floor: Floor) {
        self.raise(floor, false);
    }

    fn raise(&mut self, Floor { kind, key, origin, version }: Floor, is_seen: bool) {
        let lowest = self.0.entry((kind, origin)).or_default().entry(key).or_default();
        *lowest = Lowest { version: version.into(), is_seen }.max(*lowest);
    }

    pub fn admit(&self, kind: TypeId, origin: NodeId, key: &str, version: impl Into<Version>) -> bool {
        let version = version.into();
        let lowest = self.0.get(&(kind, origin)).and_then(|keys| keys.get(key));
        lowest.is_none_or(|lowest| {
            version.reaches(lowest.version) && !(lowest.is_seen && version == lowest.version)
        })
    }

    /// Notes that the subscriber is given a deletion of a key.
    pub fn note_deletion(&mut self, kind: TypeId, key: &str) {
        let origins = self.0.range_mut((kind, NodeId(0))..=(kind, NodeId(u8::MAX)));
        for lowest in origins.filter_map(|(_, keys)| keys.get_mut(key)) {
            lowest.is_seen = false;
        }
    }
}
