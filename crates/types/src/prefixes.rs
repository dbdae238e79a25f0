//! The key under which the deletion of a prefix is stored and waited for.

/// Sorts just behind the entries that a node's table has of the prefix itself. No application can write it.
const ANY_REST: &str = "\0…";
/// The longest prefix that can be deleted. It fits in the smallest frame, in which a full node is told of it.
pub const MAX_PREFIX_BYTES: usize = 100;

/// Stands for all keys that begin with `prefix`. It has deletions, and never a value.
pub fn prefix_key(prefix: &str) -> String {
    format!("{prefix}{ANY_REST}")
}

/// The prefix that a key stands for, if it does.
pub fn prefix_in(key: &str) -> Option<&str> {
    key.strip_suffix(ANY_REST)
}
