//! P4: no node gives a value below a deleted prefix that its present disk has shown, or stamps a write below one.
//!
//! Such a deletion is a write of the key that [stands for its prefix](rille_types::prefix_key). It [covers](super::p4_deletions) the keys under it.

use rille_types::{NodeId, Time, prefix_in};

use super::p1_saved::left_disk;
use super::p4_deletions::Deletions;
use crate::Promise;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;

/// Whether the key `deleted` stands for a prefix of another `key`, which may stand for one too.
pub fn is_over(deleted: &str, key: &str) -> bool {
    deleted != key && prefix_in(deleted).is_some_and(|prefix| key.starts_with(prefix))
}

/// Judges a value that `node` has handed over, or a write that it was asked for, at `at`.
pub fn shown(
    facts: &Facts,
    deletions: &Deletions,
    violations: &mut Violations,
    (at, node): (Time, NodeId),
    (entry, version): (&Entry, u64),
) {
    let mut known = deletions.prefixes_known(facts, node, entry.write.slot as usize, at);
    let above = known.find(|&(_, deleted, seen)| deleted > version && !left_disk(facts, node, seen, seen));
    if let Some((deletion, deleted, _)) = above {
        violations.add(Promise::P4, at, node, || {
            let (value, deletion) = (facts.describe(entry), facts.describe(&deletion));
            format!(
                "gave {value} as version {version}, after {deletion} had deleted its prefix up to {deleted}"
            )
        });
    }
}
