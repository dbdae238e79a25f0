//! The versions of `latest` values that a client has seen.

use std::collections::BTreeMap;
use std::ops::Bound;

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
        if self.deletions.get(kind).and_then(|keys| keys.get(key)).is_some_and(|deleted| version < *deleted) {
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

    pub fn note_deletion(&mut self, kind: &str, key: &str, origin: &str, version: u64) {
        self.raise(kind, key, origin, version);
        self.bar(kind, key, version);
    }

    fn bar(&mut self, kind: &str, key: &str, version: u64) {
        let deleted = entry(entry(&mut self.deletions, kind), key);
        *deleted = version.max(*deleted);
    }

    pub fn has_any(&self, kind: &str) -> bool {
        self.kinds.contains_key(kind)
    }

    /// The highest version of a key from any origin, or zero.
    pub fn highest(&self, kind: &str, key: &str) -> u64 {
        self.versions(kind, key).iter().map(|seen| seen.version).max().unwrap_or(0)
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
        if let Some(keys) = self.deletions.get_mut(kind) {
            keys.retain(|key, _| !key.starts_with(prefix));
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut floors = Vec::new();
        for (kind, keys) in &self.kinds {
            floors.extend(keys.iter().flat_map(|(key, versions)| self.messages(kind, key, versions)));
        }
        let mut deletions = Vec::new();
        for (kind, keys) in &self.deletions {
            deletions.extend(keys.iter().map(|(key, &version)| Floor {
                kind: kind.clone(),
                key: key.clone(),
                origin: String::new(),
                version,
            }));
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
