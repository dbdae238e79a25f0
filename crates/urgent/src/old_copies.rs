//! Keeps the records of a lasting stream whose writer has begun to [send them again](super::survivors), and may never finish.
//!
//! The first part that is sent again calls all earlier ones dead. A holder keeps those that it had behind no hole as *old copies*,
//! which are marked as superseded, and so are neither posted nor relayed. If nothing more comes they are [orphans](super::orphans).
//! A neighbour gets them last, since what has been sent again is older.
//!
//! Invariant: only another copy behind no hole, or its expiry, ends the relaying of a record that this node could have confirmed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use rille_types::{BootId, NodeId, Time};

use super::feed::{Feed, Held};
use super::past::PATIENCE;
use super::{Urgent, Whole, assemble};

impl Feed {
    /// Whether it has old copies in place of dropping them.
    pub(super) fn keeps_old_copies(&self) -> bool {
        self.is_lasting && !self.is_latest && !self.is_own
    }

    pub(super) fn is_old_copy(&self, part: &Held) -> bool {
        part.superseded && self.old_copies.contains(&part.seq)
    }

    /// Keeps those of some parts that are about to be buried, and lie behind no hole.
    pub(super) fn keep_old_copies(&mut self, dead: &Range<u64>) {
        let (start, end) = (self.position(dead.start), self.position(dead.end.min(self.frontier())));
        if self.keeps_old_copies() && start < end {
            let unburied = self.parts.range(start..end).filter(|part| !part.superseded);
            self.old_copies.extend(unburied.map(|part| part.seq..part.seq + 1));
        }
    }

    /// Adds a part that has been called dead.
    pub(super) fn insert_old_copy(&mut self, part: Held) {
        self.old_copies.insert(part.seq..part.seq + 1);
        self.insert(Held { superseded: true, ..part });
    }

    /// The first parts of the whole old copies that live at that time.
    pub(super) fn old_records(&self, time: Time) -> impl Iterator<Item = &Held> {
        let ranges = self.old_copies.iter().map(|it| self.position(it.start)..self.position(it.end));
        let parts = ranges.flat_map(|indices| self.parts.range(indices));
        parts.filter(move |part| part.superseded && part.record_seq > 0 && part.expires > time)
    }

    /// The parts of living old copies that `node` needs again, once it has all the others.
    pub(super) fn owed_old_copies(&self, now: Time, node: NodeId) -> impl Iterator<Item = (usize, &Held)> {
        let is_due = !self.old_copies.is_empty() && self.owed(now, node, 0).next().is_none();
        let lacking = is_due.then(|| self.lacking(node)).into_iter().flatten();
        lacking.filter(move |(_, part)| self.is_old_copy(part) && part.expires > now)
    }

    fn drop_old_copy(&mut self, parts: Range<u64>) {
        self.waiting.remove(&parts.start);
        self.old_copies.remove(parts);
    }
}

impl Urgent {
    /// When each record of a feed's stream expires that some feed has behind no hole, and passes on.
    pub(super) fn copies_in_order(
        &self,
        of: &Feed,
        counts: impl Fn(&Feed) -> bool,
    ) -> BTreeMap<(BootId, u64), Time> {
        let feeds = self.feeds.iter().filter(|it| (it.kind, it.origin) == (of.kind, of.origin));
        let parts = (feeds.filter(|it| !it.has_survived && counts(it)))
            .flat_map(|feed| feed.parts.range(..feed.position(feed.frontier())));
        let mut copies = BTreeMap::new();
        for part in parts.filter(|part| part.record_seq > 0 && !part.superseded) {
            let expires = copies.entry((part.record_boot, part.record_seq)).or_insert(part.expires);
            *expires = part.expires.max(*expires);
        }
        copies
    }

    /// Drops the old copies whose records have come again, and makes orphans of the others once nothing comes any more.
    pub(super) fn sweep_old_copies(&mut self, now: Time) {
        for index in 0..self.feeds.len() {
            if self.feeds[index].keeps_old_copies() {
                self.feeds[index].close_unfilled_holes(now);
                self.drop_replaced(now, index);
                self.find_stream_orphans(now, index);
            }
        }
    }

    fn drop_replaced(&mut self, now: Time, index: usize) {
        let feed = &self.feeds[index];
        if feed.old_records(now).next().is_none() {
            return;
        }
        let (copies, margin) = (self.copies_in_order(feed, |_| true), self.date_margin(feed.kind));
        let replaced = feed.old_records(now).filter(|head| has_copy(&copies, head, margin));
        for parts in replaced.map(|head| head.seq..head.seq + head.count).collect::<Vec<_>>() {
            self.feeds[index].drop_old_copy(parts);
        }
    }

    fn find_stream_orphans(&mut self, now: Time, index: usize) {
        let feed = &self.feeds[index];
        let heir = feed.heir.and_then(|boot| self.find_feed(feed.kind, feed.origin, boot).ok());
        let updated = heir.map_or(feed.updated, |heir| feed.updated.max(self.feeds[heir].updated));
        let heads = feed.old_records(now).filter(|_| now > updated + PATIENCE * 2);
        let (mut orphans, mut unposted) = (RangeSet::new(), Vec::new());
        for head in heads {
            orphans.insert(head.seq..head.seq + head.count);
            if !feed.waiting.contains_key(&head.seq) && !self.board.streams.has_reached(feed.id_of(head)) {
                let whole = assemble(feed, head.seq);
                unposted.extend(whole.map(|Whole { record, earlier, .. }| (head.seq, (record.id, earlier))));
            }
        }
        self.feeds[index].waiting.extend(unposted);
        self.feeds[index].orphans.known = orphans;
    }
}

/// Whether `copies` have the record that starts with `head`, with no more than `margin` less life.
pub(super) fn has_copy(copies: &BTreeMap<(BootId, u64), Time>, head: &Held, margin: Duration) -> bool {
    copies.get(&(head.record_boot, head.record_seq)).is_some_and(|expires| head.expires <= *expires + margin)
}
