//! Tells senders which bytes they must not count on in a mix.
//!
//! A summary says which bytes a node does not need, and it may not hold them: they can be void or pruned. If two
//! listeners each lack what the other has dropped, neither can decode the mix that seems best for both.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use rille_log::RunNo;
use rille_types::{NodeId, NodeSet};
use rille_wire::{Draft, Item};

use super::mix_cache::{Term, resolved};
use super::{Bulk, Context};

/// The most reports that wait for a frame. One that is left out or lost is made again when the next such mix comes.
const MOST_REPORTS: usize = 32;

/// What nodes have said that they have dropped of one run.
#[derive(Clone, Default)]
pub struct Dropped(BTreeMap<NodeId, RangeSet<u64>>);

impl Dropped {
    /// The nodes that have dropped any of `range`.
    pub fn by(&self, range: &Range<u64>) -> NodeSet {
        self.0.iter().filter(|(_, ranges)| ranges.overlaps(range)).map(|(node, _)| *node).collect()
    }

    pub fn insert(&mut self, node: NodeId, range: Range<u64>) {
        self.0.entry(node).or_default().insert(range);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }
}

/// Bytes that were dropped here, and the node whose mix counted on them.
pub type DropReport = (RunNo, Range<u64>, NodeId);

impl Bulk {
    /// Plans to tell `from` which bytes of a mix that could not be decoded have been dropped here.
    pub(super) fn report_dropped(&mut self, cx: &Context, from: NodeId, terms: &[Term]) {
        for (no, range) in resolved(terms) {
            let pruned = Some(0..cx.store[no].dropped()).filter(|pruned| pruned.contains(&range.start));
            for dropped in pruned.into_iter().chain(cx.store.voids(no).overlapping(range).cloned()) {
                let report = (no, dropped, from);
                if self.reports.len() < MOST_REPORTS && !self.reports.contains(&report) {
                    self.reports.push(report);
                }
            }
        }
    }

    pub(super) fn fill_reports(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.reports.retain(|(no, range, sender)| {
            let item = |run| Item::Dropped { run, range: range.clone() };
            let is_told =
                listeners.contains(*sender) && self.names.push(cx.store, *no, listeners, draft, item);
            !is_told && cx.links.neighbours.contains(*sender)
        });
    }
}
