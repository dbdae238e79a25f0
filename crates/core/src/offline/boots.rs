//! Orders the boots of a time-sensitive stream whose records a node has logged as they came.

use std::collections::{BTreeMap, BTreeSet};

use rille_types::BootId;

/// For each boot, the earlier ones that its records name.
pub type NamedBoots = BTreeMap<BootId, BTreeSet<BootId>>;

/// A record, as far as its place in the stream goes.
#[derive(Clone, Copy)]
pub struct Logged {
    pub boot: BootId,
    pub source: Source,
    pub number: Option<u64>,
    pub version: u64,
    pub saved_ms: u64,
}

/// How a record has come to be in the log.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    Written,
    Teammate,
    /// It has come after those of a later boot, as an own record does that the disk had lost or could not date.
    Late,
}

/// Gives each boot that has any of a stream's `records` its turn, after the boots that it names.
pub fn order_boots(records: &[Logged], named: &NamedBoots) -> BTreeMap<BootId, usize> {
    let order = order_by_arrival(records);
    let (mut turns, mut begun) = (BTreeMap::new(), BTreeSet::new());
    let mut open = Vec::from_iter(order.iter().rev().copied());
    while let Some(&boot) = open.last() {
        if begun.insert(boot) {
            let is_due = |other: &&BootId| {
                named.get(&boot).is_some_and(|earlier| earlier.contains(other)) && !begun.contains(*other)
            };
            open.extend(order.iter().rev().filter(is_due));
        } else {
            let turn = turns.len();
            turns.entry(boot).or_insert(turn);
            open.pop();
        }
    }
    turns
}

/// That is the order in the log, since versions can fall with a lost disk. Two kinds of boots go by their versions: one that has
/// come late, and one that was first logged in one commit with a higher version, which brought it along as a survivor.
fn order_by_arrival(records: &[Logged]) -> Vec<BootId> {
    let mut tops = BTreeMap::new();
    for record in records {
        let top = tops.entry(record.boot).or_insert(0);
        *top = record.version.max(*top);
    }
    let mut order: Vec<(BootId, u64)> = Vec::new();
    for (index, first) in records.iter().enumerate() {
        let Some(top) = tops.remove(&first.boot) else { continue };
        let mut commit = records[index..].iter().take_while(|record| record.saved_ms == first.saved_ms);
        let is_late = match first.source {
            Source::Written => false,
            Source::Teammate => commit.any(|record| record.version > top),
            Source::Late => true,
        };
        let later = order.iter().rev().take_while(|(_, other)| is_late && *other > top).count();
        order.insert(order.len() - later, (first.boot, top));
    }
    order.into_iter().map(|(boot, _)| boot).collect()
}
