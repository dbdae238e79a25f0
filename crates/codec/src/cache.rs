//! The payloads that this process has decoded lately, so that the next delta of a key takes one step.
//!
//! An entry's key is all the coded bytes that it was decoded from. So it can never be stale or belong to another
//! record, and only speed depends on what is here.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

/// What an entry takes beside its key and its payload, roughly.
const ENTRY_BYTES: usize = 128;

/// Two generations. An entry that is asked for moves to the young one, and when that is full the old one is dropped.
struct Cache {
    young: BTreeMap<Vec<u8>, Bytes>,
    old: BTreeMap<Vec<u8>, Bytes>,
    young_bytes: usize,
    most_bytes: usize,
}

/// A generation holds half a minute of the tiles of six rovers that survey.
static CACHE: Mutex<Cache> =
    Mutex::new(Cache { young: BTreeMap::new(), old: BTreeMap::new(), young_bytes: 0, most_bytes: 8 << 20 });

fn cache() -> MutexGuard<'static, Cache> {
    CACHE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn key(links: &[&[u8]]) -> Vec<u8> {
    crate::chain(links.iter().copied())
}

impl Cache {
    fn insert(&mut self, key: Vec<u8>, payload: Bytes) {
        let bytes = key.len() + payload.len() + ENTRY_BYTES;
        if bytes > self.most_bytes / 2 {
            return;
        } else if self.young_bytes + bytes > self.most_bytes / 2 {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        if self.young.insert(key, payload).is_none() {
            self.young_bytes += bytes;
        }
    }
}

/// Sets how much memory the process may spend on payloads that it has decoded. The default is 8 MiB.
pub fn set_cache_bytes(bytes: usize) {
    cache().most_bytes = bytes;
}

pub fn get(links: &[&[u8]]) -> Option<Bytes> {
    let (key, mut cache) = (key(links), cache());
    cache.young.get(&key).cloned().or_else(|| {
        let payload = cache.old.remove(&key)?;
        cache.insert(key, payload.clone());
        Some(payload)
    })
}

/// The same for a base, which is seldom needed again once its next version is here.
pub fn peek(links: &[&[u8]]) -> Option<Bytes> {
    let (key, cache) = (key(links), cache());
    cache.young.get(&key).or_else(|| cache.old.get(&key)).cloned()
}

pub fn insert(links: &[&[u8]], payload: &Bytes) {
    let key = key(links);
    cache().insert(key, payload.clone());
}
