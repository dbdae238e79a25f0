//! P4: no node gives a value below a deleted prefix that its present disk has shown, or stamps a write below one.
//!
//! Such a deletion is a write of the key that [stands for its prefix](rille_types::prefix_key). It [covers](super::p4_deletions) the keys under it.

use std::collections::BTreeMap;

use rille_types::{NodeId, Time, prefix_in};

use super::p1_saved::left_disk;
use crate::Promise;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;

/// Whether the key `deleted` stands for a prefix of another `key`, which may stand for one too.
pub fn is_over(deleted: &str, key: &str) -> bool {
    deleted != key && prefix_in(deleted).is_some_and(|prefix| key.starts_with(prefix))
}

/// The deletions of prefixes that each node has handed over, by slot and version, with when it first did since its last disk fault.
///
/// A receipt is no such sign: a node whose disk fails to read has yet to enter its own write, and its client holds back the values.
#[derive(Default)]
pub struct ShownPrefixes(BTreeMap<(NodeId, u32, u64), (Entry, Time)>);

impl ShownPrefixes {
    /// Takes any `latest` record that `node` has handed over.
    pub fn handed_over(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        (at, node): (Time, NodeId),
        (entry, version): (&Entry, u64),
    ) {
        self.judge(facts, violations, (at, node), (entry, version));
        if facts.history.prefix_slots.contains(&(entry.write.slot as usize)) {
            let (_, since) = self.0.entry((node, entry.write.slot, version)).or_insert((*entry, at));
            *since = if left_disk(facts, node, *since, *since) { at } else { *since };
        }
    }

    /// Judges a record that `node` has handed over at `at`, or a write that it was asked for then.
    pub fn judge(
        &self,
        facts: &Facts,
        violations: &mut Violations,
        (at, node): (Time, NodeId),
        (entry, version): (&Entry, u64),
    ) {
        let key = |entry: &Entry| &facts.history.slots[entry.write.slot as usize].key;
        let above = self.0.range((node, 0, 0)..=(node, u32::MAX, u64::MAX)).find(
            |((.., deleted), (deletion, since))| {
                *deleted > version
                    && deletion.kind == entry.kind
                    && is_over(key(deletion), key(entry))
                    && *since < at
                    && !left_disk(facts, node, *since, *since)
            },
        );
        if let Some(((.., deleted), (deletion, _))) = above {
            violations.add(Promise::P4, at, node, || {
                let (value, deletion) = (facts.describe(entry), facts.describe(deletion));
                format!("gave {value} as version {version}, after {deletion} had deleted its prefix up to {deleted}")
            });
        }
    }
}
