//! The forms of a value's key that the store, frames and subscribers share.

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

/// Stands for a key in digests, and in items that have no room for it.
pub fn key_hash(key: &str) -> u64 {
    xxh3_64(key.as_bytes())
}
