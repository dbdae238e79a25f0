//! Brings an older table to the present format. Versions 0.1.0 to 0.3.0 wrote format 1, and 0.4.0 wrote format 2.
//!
//! Every change is staged while the store opens, so the first commit makes all of them or none. Each step can be
//! repeated, in case damage takes the part of that commit which has the new format.

use rille_types::NodeSet;

use super::Store;
use super::table::{self, Current};
use super::versions::Standing;

/// Run number and start of a value that was sent again: its next place, as a [`Current`].
const SPARE: u8 = b'X';
/// How many spares of a value are followed. Damage can make their list a ring.
const MOST_SPARES: usize = 8;
/// The entries by which format 1 guessed the order of a node's boots.
const RETIRED_TAGS: [u8; 9] = [b'D', b'd', b'J', b'K', b'O', b'Q', b'W', b'w', SPARE];

impl Store {
    /// Runs once the runs are loaded, and before the values are.
    pub(super) fn upgrade(&mut self, stored_format: u32) {
        if stored_format < 2 {
            self.upgrade_from_format_1();
        }
        if stored_format < table::FORMAT {
            super::format(&mut self.log, &self.schema.team, self.me);
        }
    }

    fn upgrade_from_format_1(&mut self) {
        let values = table::tagged(&self.log, table::CURRENT);
        let values: Vec<(_, Current)> =
            values.map(|(key, value)| (table::key(table::CURRENT, key), table::decode(value))).collect();
        for (key, value) in values {
            let next = |place: &Current| table::load(&self.log, &table::place_key(SPARE, *place));
            let mut places = std::iter::successors(Some(value), next).take(MOST_SPARES + 1);
            if let Some(place) = places.find(|place| self.get(place.run).is_some() && !self.is_void(*place)) {
                table::save(&mut self.log, &key, &place);
            }
            self.versions.learn(Standing::of_version(value.version));
        }
        let met = self.runs().fold(NodeSet::EMPTY, |met, (_, run)| met | NodeSet::of(run.name.origin));
        self.versions.learn(Standing { epoch: 0, met });
        RETIRED_TAGS.into_iter().for_each(|tag| table::delete_tagged(&mut self.log, tag));
    }
}
