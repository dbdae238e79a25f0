//! The `latest` records that one subscription has handed over. After a disk fault its node gives them again.

use std::collections::BTreeMap;
use std::ops::Deref;

use rille_types::prefix_in;

use crate::RecordId;
use crate::floors::{Floors, retain_under};
use crate::token::entry;

/// Fewer entries than this are not worth a pruning.
const FEW: usize = 1024;

/// For each type, origin and key, the version, boot and sequence of a record.
type Records = BTreeMap<String, BTreeMap<String, BTreeMap<Box<str>, (u64, u64, u64)>>>;

#[derive(Debug, Default)]
pub(crate) struct Given {
    values: Records,
    deletions: Records,
    /// How many entries the last pruning has left, and how many have been added since.
    kept: usize,
    added: usize,
}

impl Given {
    /// Notes a record. Returns false if it is the last that was noted of its key and origin.
    pub fn is_news(&mut self, id: &RecordId, key: &str, version: u64, is_deletion: bool) -> bool {
        let records = if is_deletion { &mut self.deletions } else { &mut self.values };
        let (keys, new) = (entry(entry(records, &id.kind), &id.origin), (version, id.boot, id.seq));
        match keys.get_mut(key) {
            Some(last) if *last == new => return false,
            Some(last) => *last = new,
            None => {
                keys.insert(key.into(), new);
                self.added += 1;
            }
        }
        if let Some(prefix) = prefix_in(key) {
            let streams =
                [&mut self.values, &mut self.deletions].into_iter().filter_map(|it| it.get_mut(&id.kind));
            streams
                .flat_map(BTreeMap::values_mut)
                .for_each(|keys| retain_under(keys, prefix, |it| it.0 >= version));
        } else if is_deletion {
            // The values that survive it are due again.
            entry(&mut self.values, &id.kind).values_mut().for_each(|keys| _ = keys.remove(key));
        } else {
            // So are the deletions that remove this value.
            for keys in entry(&mut self.deletions, &id.kind).values_mut() {
                if keys.get(key).is_some_and(|(deleted, ..)| *deleted >= version) {
                    keys.remove(key);
                }
            }
        }
        true
    }

    /// Makes the values under a prefix news again.
    pub fn forget_under(&mut self, kind: &str, prefix: &str) {
        entry(&mut self.values, kind).values_mut().for_each(|keys| retain_under(keys, prefix, |_| false));
    }

    /// Now and then drops the keys whose floors have been forgotten.
    pub fn prune<F: Deref<Target = Floors>>(&mut self, floors: impl FnOnce() -> F) {
        if self.added <= self.kept.max(FEW) {
            return;
        }
        let floors = floors();
        (self.kept, self.added) = (0, 0);
        for (kind, origins) in self.values.iter_mut().chain(&mut self.deletions) {
            for keys in origins.values_mut() {
                keys.retain(|key, _| floors.highest(kind, key) > 0);
                self.kept += keys.len();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(origin: &str, seq: u64) -> RecordId {
        RecordId { kind: "tile".into(), origin: origin.into(), boot: 1, seq }
    }

    #[test]
    fn a_value_is_news_again_only_after_a_new_deletion() {
        let mut given = Given::default();
        let (value, deletion) = ((id("a", 1), false), (id("b", 1), true));
        let events = [&value, &value, &deletion, &value, &deletion, &value];
        let news = events
            .map(|(id, is_deletion)| given.is_news(id, "k", if *is_deletion { 1 } else { 2 }, *is_deletion));
        assert_eq!(news, [true, false, true, true, false, false]);
    }

    #[test]
    fn a_deletion_is_news_again_after_a_value_that_it_removes() {
        let mut given = Given::default();
        let (value, deletion) = ((id("a", 1), 1, false), (id("b", 1), 2, true));
        let events = [&value, &deletion, &value, &deletion, &deletion];
        let news = events.map(|(id, version, is_deletion)| given.is_news(id, "k", *version, *is_deletion));
        assert_eq!(news, [true, true, true, true, false]);
    }

    #[test]
    fn it_keeps_only_the_keys_that_have_floors() {
        let (mut given, mut floors) = (Given::default(), Floors::default());
        floors.raise("tile", "0", "a", 1);
        for number in 0..=FEW {
            given.is_news(&id("a", 1), &number.to_string(), 1, false);
            given.prune(|| &floors);
        }
        assert_eq!(["0", "1"].map(|key| given.is_news(&id("a", 1), key, 1, false)), [false, true]);
    }
}
