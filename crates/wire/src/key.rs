//! The forms of a value's key that the store, frames and subscribers share.

use rille_types::prefix_in;
pub use rille_types::{MAX_PREFIX_BYTES, prefix_key};
use xxhash_rust::xxh3::xxh3_64;

/// The key of the tombstone that deletes `key`. No application can write it.
pub fn tombstone_key(key: &str) -> String {
    format!("{key}\0")
}

/// The key that a record's key deletes, if it is a tombstone's.
pub fn deleted_key(key: &str) -> Option<&str> {
    key.strip_suffix('\0')
}

/// The application's key, for a value's or a tombstone's.
pub fn plain_key(key: &str) -> &str {
    deleted_key(key).unwrap_or(key)
}

/// The prefix that a key or its tombstone's key stands for, if it does.
pub fn prefix_of(key: &str) -> Option<&str> {
    prefix_in(plain_key(key))
}

/// The first application's key that a record's key stands for.
pub fn first_key(key: &str) -> &str {
    prefix_of(key).unwrap_or(plain_key(key))
}

/// Stands for a key in digests, and in items that have no room for it.
pub fn key_hash(key: &str) -> u64 {
    xxh3_64(key.as_bytes())
}
