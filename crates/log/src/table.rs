//! The key-value table, which lives in memory.

use std::collections::BTreeMap;
use std::ops::Bound;

use smallvec::SmallVec;

use crate::format::Entry;

/// Most keys and values fit inline, which saves memory, and a cache miss at each comparison.
type Bytes = SmallVec<[u8; 24]>;

struct Value {
    bytes: Bytes,
    /// Whether its key is in `Table::staged`.
    staged: bool,
}

#[derive(Default)]
pub struct Table {
    values: BTreeMap<Bytes, Value>,
    /// About what they take in a checkpoint.
    bytes: usize,
    /// Keys that the next commit writes, once each however often they changed.
    staged: Vec<Bytes>,
    staged_bytes: usize,
    /// Keys that were repeated since the last commit, and those that were repeated before it.
    repeated: Vec<Bytes>,
    repeated_before: Vec<Bytes>,
}

fn size(key: &[u8], value: &[u8]) -> usize {
    key.len() + value.len() + 3
}

impl Table {
    /// Applies changes from a checkpoint, one to a key, without staging them.
    pub fn restore<'a>(&mut self, changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) {
        let mut new = Vec::new();
        for (key, bytes) in changes {
            let value = bytes.map(|bytes| Value { bytes: Bytes::from_slice(bytes), staged: false });
            let old = self.values.get_mut(key);
            self.bytes += bytes.map_or(0, |bytes| size(key, bytes));
            self.bytes -= old.as_ref().map_or(0, |old| size(key, &old.bytes));
            match (old, value) {
                (Some(old), Some(value)) => *old = value,
                (None, Some(value)) => new.push((Bytes::from_slice(key), value)),
                (_, None) => drop(self.values.remove(key)),
            }
        }
        // Appending fills the tree's nodes, where inserting in order would leave them half empty.
        self.values.append(&mut new.into_iter().collect());
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.values.get(key).map(|value| &*value.bytes)
    }

    pub fn entries_from<'a>(&'a self, start: &[u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let values = self.values.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        values.map(|(key, value)| (&**key, &*value.bytes))
    }

    pub fn put(&mut self, key: &[u8], bytes: &[u8]) {
        let replaced = match self.values.get_mut(key) {
            Some(value) if *value.bytes == *bytes => return,
            Some(value) => {
                let replaced = std::mem::replace(&mut value.staged, true).then_some(value.bytes.len());
                self.bytes -= size(key, &value.bytes);
                value.bytes = Bytes::from_slice(bytes);
                replaced
            }
            None => {
                self.values
                    .insert(Bytes::from_slice(key), Value { bytes: Bytes::from_slice(bytes), staged: true });
                None
            }
        };
        self.bytes += size(key, bytes);
        self.stage(key, replaced, bytes.len());
    }

    pub fn delete(&mut self, key: &[u8]) {
        if let Some(value) = self.values.remove(key) {
            self.bytes -= size(key, &value.bytes);
            self.stage(key, value.staged.then_some(value.bytes.len()), 0);
        }
    }

    pub fn repeat(&mut self, key: &[u8]) {
        self.restage(key);
        self.repeated.push(Bytes::from_slice(key));
    }

    fn restage(&mut self, key: &[u8]) {
        match self
            .values
            .get_mut(key)
            .map(|value| (std::mem::replace(&mut value.staged, true), value.bytes.len()))
        {
            Some((true, _)) => {}
            Some((false, length)) => self.stage(key, None, length),
            None => self.stage(key, None, 0),
        }
    }

    /// Stages once more what the last commit repeated, and returns what this one does.
    pub fn take_repeated(&mut self) -> impl Iterator<Item = Entry<'_>> {
        self.repeated.sort_unstable();
        self.repeated.dedup();
        for key in std::mem::replace(&mut self.repeated_before, std::mem::take(&mut self.repeated)) {
            self.restage(&key);
        }
        let keys = self.repeated_before.iter();
        keys.map(|key| self.get(key).map_or(Entry::Delete { key }, |value| Entry::Put { key, value }))
    }

    /// `replaced` is the length of the value that was already staged for this key, if any.
    fn stage(&mut self, key: &[u8], replaced: Option<usize>, length: usize) {
        self.staged_bytes += length;
        match replaced {
            Some(replaced) => self.staged_bytes -= replaced,
            None => {
                self.staged_bytes += key.len() + 3;
                self.staged.push(Bytes::from_slice(key));
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn staged_bytes(&self) -> usize {
        self.staged_bytes
    }

    pub fn take_staged(&mut self, mut each: impl FnMut(&Entry)) {
        // A key that was deleted and put again is listed twice.
        self.staged.sort_unstable();
        self.staged.dedup();
        for key in &self.staged {
            match self.values.get_mut(&**key) {
                Some(value) => {
                    value.staged = false;
                    each(&Entry::Put { key, value: &value.bytes });
                }
                None => each(&Entry::Delete { key }),
            }
        }
        self.staged.clear();
        self.staged.shrink_to(256);
        self.staged_bytes = 0;
    }
}
