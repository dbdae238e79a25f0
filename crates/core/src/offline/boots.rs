//! Orders the boots of a time-sensitive stream whose records a node has logged as they came.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rille_types::{BootId, Version};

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
    /// An own one that the disk had lost.
    TakenBack,
    /// It `may_be_late` if the node could not date the copies that it had logged before.
    Teammate {
        may_be_late: bool,
    },
    /// A teammate's that names no boots, as up to format 4.
    Unplaced,
}

/// Gives each boot that has any of a stream's `records` its turn: after the boots that it names, and as the `pairs` say that the
/// running node has saved.
pub fn order_boots(records: &[Logged], named: &NamedBoots, pairs: &[[BootId; 2]]) -> BTreeMap<BootId, usize> {
    let (order, written) = order_by_arrival(records);
    let mut earlier = named.clone();
    let is_open = |pair: &&[BootId; 2]| !pair.iter().all(|boot| written.contains(boot));
    for [first, second] in pairs.iter().filter(is_open).chain(written.array_windows()) {
        earlier.entry(*second).or_default().insert(*first);
    }
    let (mut turns, mut begun) = (BTreeMap::new(), BTreeSet::new());
    let mut open = Vec::from_iter(order.iter().rev().copied());
    while let Some(&boot) = open.last() {
        if begun.insert(boot) {
            // A boot whose records have been pruned still stands between two others.
            let mut due = Vec::from_iter(earlier.get(&boot).into_iter().flatten().copied());
            due.retain(|other| !begun.contains(other));
            due.sort_by_cached_key(|other| Reverse(order.iter().position(|it| it == other)));
            open.extend(due);
        } else {
            let turn = turns.len();
            turns.entry(boot).or_insert(turn);
            open.pop();
        }
    }
    turns
}

/// The boots in the order of the log, and those of them that have written to it. Lost own boots come first.
///
/// Two kinds go by the times in their versions, which can fall with a lost disk: one that may be late, and an unplaced one that was
/// first logged in one commit with a later record, which brought it along as a survivor.
fn order_by_arrival(records: &[Logged]) -> (Vec<BootId>, Vec<BootId>) {
    let time = |record: &Logged| Version::from(record.version).time();
    let mut tops = BTreeMap::new();
    for record in records {
        let top = tops.entry(record.boot).or_insert(0);
        *top = time(record).max(*top);
    }
    let own = records.iter().filter(|record| record.source == Source::Written);
    let written = Vec::from_iter(own.filter_map(|record| tops.remove(&record.boot).map(|_| record.boot)));
    let mut order: Vec<(BootId, u64)> = Vec::new();
    for (index, first) in records.iter().enumerate() {
        let Some(top) = tops.remove(&first.boot) else { continue };
        let mut commit = records[index..].iter().take_while(|record| record.saved_ms == first.saved_ms);
        let may_be_late = match first.source {
            Source::Unplaced => commit.any(|record| time(record) > top),
            source => source == Source::Teammate { may_be_late: true },
        };
        let later = order.iter().rev().take_while(|(_, other)| may_be_late && *other > top).count();
        order.insert(order.len() - later, (first.boot, top));
    }
    (order.into_iter().map(|(boot, _)| boot).chain(written.iter().copied()).collect(), written)
}
