//! The versions of `latest` values that a client has seen.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Bound;

use rille_types::{MAX_PREFIX_BYTES, prefix_in, prefix_key};

use crate::proto::{self, Floor};
use crate::token::entry;
use crate::{Result, saved};

/// The most keys whose floors one request carries, so that requests stay small however much a client has seen.
pub(crate) const KEYS_IN_REQUEST: usize = 1024;

/// The highest version seen, for each type, key and origin.
#[derive(Debug, Default)]
pub(crate) struct Floors {
    /// Each name once. A team has few.
    origins: Vec<String>,
    kinds: BTreeMap<String, BTreeMap<Box<str>, Box<[Seen]>>>,
    /// For each type and key, the highest deletion seen, which is a floor for every origin.
    deletions: BTreeMap<String, BTreeMap<String, u64>>,
    /// The same for prefixes. Each takes the place of the lower floors under it.
    prefixes: BTreeMap<String, BTreeMap<String, u64>>,
}

#[derive(Clone, Copy, Debug)]
struct Seen {
    /// An index into [`Floors::origins`].
    origin: usize,
    version: u64,
}

impl Floors {
    /// Notes a version. Returns false if it is below the floor.
    pub fn raise(&mut self, kind: &str, key: &str, origin: &str, version: u64) -> bool {
        if version < self.of_deletions(kind, key) {
            return false;
        }
        let origin = self.origins.iter().position(|name| name == origin).unwrap_or_else(|| {
            self.origins.push(origin.to_owned());
            self.origins.len() - 1
        });
        let new = Seen { origin, version };
        let keys = entry(&mut self.kinds, kind);
        let Some(versions) = keys.get_mut(key) else {
            keys.insert(key.into(), [new].into());
            return true;
        };
        match versions.iter_mut().find(|seen| seen.origin == origin) {
            Some(seen) if version < seen.version => return false,
            Some(seen) => *seen = new,
            None => *versions = [versions, &[new][..]].concat().into(),
        }
        true
    }

    /// `key` may stand for a prefix.
    pub fn note_deletion(&mut self, kind: &str, key: &str, origin: &str, version: u64) {
        if prefix_in(key).is_none() {
            self.raise(kind, key, origin, version);
        }
        self.bar(kind, key, version);
    }

    fn bar(&mut self, kind: &str, key: &str, version: u64) {
        let first = prefix_in(key).unwrap_or(key);
        if version <= self.of_prefixes(kind, first) {
            return;
        } else if prefix_in(key).is_none() {
            let deleted = entry(entry(&mut self.deletions, kind), key);
            return *deleted = version.max(*deleted);
        }
        if let Some(keys) = self.kinds.get_mut(kind) {
            retain_under(keys, first, |versions| {
                *versions = versions.iter().copied().filter(|seen| seen.version >= version).collect();
                !versions.is_empty()
            });
        }
        for keys in
            [&mut self.deletions, &mut self.prefixes].into_iter().filter_map(|kinds| kinds.get_mut(kind))
        {
            retain_under(keys, first, |deleted| *deleted >= version);
        }
        entry(&mut self.prefixes, kind).insert(first.to_owned(), version);
    }

    /// The highest deletion seen of a key or of its prefixes, or zero.
    pub fn of_deletions(&self, kind: &str, key: &str) -> u64 {
        let of_key = self.deletions.get(kind).and_then(|keys| keys.get(key));
        self.of_prefixes(kind, key).max(of_key.copied().unwrap_or(0))
    }

    /// The highest deletion seen of a key's prefixes, or zero.
    pub fn of_prefixes(&self, kind: &str, key: &str) -> u64 {
        let Some(prefixes) = self.prefixes.get(kind) else { return 0 };
        let of_key = (0..=key.len().min(MAX_PREFIX_BYTES)).filter_map(|len| prefixes.get(key.get(..len)?));
        of_key.copied().max().unwrap_or(0)
    }

    /// What the deletion of a prefix must beat.
    pub fn highest_under(&self, kind: &str, prefix: &str) -> u64 {
        let values = self.kinds.get(kind).into_iter().flat_map(|keys| under(keys, prefix));
        let deletions = self.prefixes.get(kind).into_iter().flat_map(|keys| under(keys, prefix));
        let values = values.flat_map(|(_, versions)| versions).map(|seen| seen.version);
        values.chain(deletions.map(|(_, version)| *version)).fold(self.of_prefixes(kind, prefix), u64::max)
    }

    pub fn has_any(&self, kind: &str) -> bool {
        self.kinds.contains_key(kind) || self.prefixes.contains_key(kind)
    }

    /// The highest version of a key from any origin, or zero.
    pub fn highest(&self, kind: &str, key: &str) -> u64 {
        self.versions(kind, key).iter().map(|seen| seen.version).fold(self.of_prefixes(kind, key), u64::max)
    }

    /// The floors of one key.
    pub fn of_key(&self, kind: &str, key: &str) -> Vec<Floor> {
        self.messages(kind, key, self.versions(kind, key)).collect()
    }

    /// The floors of the first `most` keys that have `prefix` and are not below `start`, and the
    /// first such key that did not fit.
    pub fn of_page(
        &self,
        kind: &str,
        prefix: &str,
        start: &str,
        most: usize,
    ) -> (Vec<Floor>, Option<String>) {
        let from = (Bound::Included(start.max(prefix)), Bound::Unbounded);
        let mut keys = (self.kinds.get(kind).into_iter())
            .flat_map(|keys| keys.range::<str, _>(from))
            .take_while(|(key, _)| key.starts_with(prefix));
        let page = keys.by_ref().take(most);
        let floors = page.flat_map(|(key, versions)| self.messages(kind, key, versions)).collect();
        (floors, keys.next().map(|(key, _)| key.to_string()))
    }

    pub fn forget(&mut self, kind: &str, prefix: &str) {
        if let Some(keys) = self.kinds.get_mut(kind) {
            keys.retain(|key, _| !key.starts_with(prefix));
        }
        for keys in
            [&mut self.deletions, &mut self.prefixes].into_iter().filter_map(|kinds| kinds.get_mut(kind))
        {
            keys.retain(|key, _| !key.starts_with(prefix));
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut floors = Vec::new();
        for (kind, keys) in &self.kinds {
            floors.extend(keys.iter().flat_map(|(key, versions)| self.messages(kind, key, versions)));
        }
        let mut deletions = Vec::new();
        for (kinds, stored_key) in
            [(&self.deletions, str::to_owned as fn(&str) -> String), (&self.prefixes, prefix_key)]
        {
            for (kind, keys) in kinds {
                deletions.extend(keys.iter().map(|(key, &version)| Floor {
                    kind: kind.clone(),
                    key: stored_key(key),
                    origin: String::new(),
                    version,
                }));
            }
        }
        saved::FLOORS.encode(&proto::Floors { floors, deletions })
    }

    pub fn restore(&mut self, bytes: &[u8]) -> Result<()> {
        let proto::Floors { floors, deletions } = saved::FLOORS.decode(bytes)?;
        for floor in floors {
            self.raise(&floor.kind, &floor.key, &floor.origin, floor.version);
        }
        deletions.iter().for_each(|floor| self.bar(&floor.kind, &floor.key, floor.version));
        Ok(())
    }

    fn versions(&self, kind: &str, key: &str) -> &[Seen] {
        self.kinds.get(kind).and_then(|keys| keys.get(key)).map_or(&[], |versions| versions)
    }

    fn messages(&self, kind: &str, key: &str, versions: &[Seen]) -> impl Iterator<Item = Floor> {
        versions.iter().map(move |seen| Floor {
            kind: kind.to_owned(),
            key: key.to_owned(),
            origin: self.origins[seen.origin].clone(),
            version: seen.version,
        })
    }
}

fn under<'a, K: Borrow<str> + Ord, V>(
    keys: &'a BTreeMap<K, V>,
    prefix: &str,
) -> impl Iterator<Item = (&'a K, &'a V)> {
    let later = keys.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
    later.take_while(move |(key, _)| K::borrow(key).starts_with(prefix))
}

/// Removes the keys with a prefix that are not to be `kept`, without a look at the others.
pub(crate) fn retain_under<K: Borrow<str> + Ord + Clone, V>(
    keys: &mut BTreeMap<K, V>,
    prefix: &str,
    mut kept: impl FnMut(&mut V) -> bool,
) {
    for key in under(keys, prefix).map(|(key, _)| key.clone()).collect::<Vec<_>>() {
        if keys.get_mut::<K>(&key).is_some_and(|value| !kept(value)) {
            keys.remove::<K>(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_origin_has_its_own_floor() {
        let mut floors = Floors::default();
        assert!(floors.raise("plan", "k", "a", 7));
        assert!(floors.raise("plan", "k", "b", 3));
        assert!(floors.raise("plan", "k", "a", 7), "the same value may be read again");
        assert!(!floors.raise("plan", "k", "a", 6));
        assert_eq!(floors.highest("plan", "k"), 7);
        assert_eq!(floors.highest("pose", "k"), 0);
        let seen: Vec<_> = floors.of_key("plan", "k").into_iter().map(|f| (f.origin, f.version)).collect();
        assert_eq!(seen, [("a".into(), 7), ("b".into(), 3)]);
    }

    #[test]
    fn a_deleted_prefix_takes_the_place_of_the_lower_floors_under_it_and_is_saved() {
        let mut floors = Floors::default();
        for (key, version) in [("a/1", 3), ("a/2", 9), ("b/1", 3)] {
            floors.raise("plan", key, "x", version);
        }
        floors.note_deletion("plan", "a/3", "x", 4);
        floors.note_deletion("plan", &prefix_key("a/4"), "x", 4);
        floors.note_deletion("plan", &prefix_key("a/"), "y", 5);
        let mut restored = Floors::default();
        restored.restore(&floors.to_bytes()).unwrap();
        for mut floors in [floors, restored] {
            let keys: Vec<_> = floors.of_page("plan", "", "", 9).0.into_iter().map(|it| it.key).collect();
            assert_eq!(keys, ["a/2", "b/1"]);
            assert!(floors.deletions.values().all(BTreeMap::is_empty) && floors.prefixes["plan"].len() == 1);
            assert_eq!(
                [("a/7", 4), ("a/7", 5), ("a", 1)].map(|(key, it)| floors.raise("plan", key, "z", it)),
                [false, true, true]
            );
            assert_eq!([floors.highest("plan", "a/8"), floors.highest_under("plan", "a")], [5, 9]);
        }
    }

    #[test]
    fn pages_are_bounded_and_cover_the_prefix() {
        let mut floors = Floors::default();
        for index in 0..KEYS_IN_REQUEST + 10 {
            for prefix in ["a", "b", "c"] {
                floors.raise("tile", &format!("{prefix}/{index:05}"), "rover", 1);
            }
        }
        let (first, rest) = floors.of_page("tile", "b/", "", KEYS_IN_REQUEST);
        assert_eq!((first.len(), first[0].key.as_str()), (KEYS_IN_REQUEST, "b/00000"));
        let (second, rest) = floors.of_page("tile", "b/", &rest.unwrap(), KEYS_IN_REQUEST);
        assert_eq!((second.len(), rest), (10, None));
    }

    #[test]
    fn restoring_only_raises_and_forgetting_drops_a_prefix() {
        let (mut old, mut new) = (Floors::default(), Floors::default());
        old.raise("plan", "x", "a", 5);
        old.raise("plan", "y", "a", 5);
        new.raise("plan", "x", "a", 9);
        new.restore(&old.to_bytes()).unwrap();
        assert_eq!((new.highest("plan", "x"), new.highest("plan", "y")), (9, 5));
        new.forget("plan", "x");
        assert_eq!((new.highest("plan", "x"), new.highest("plan", "y")), (0, 5));
    }
}
