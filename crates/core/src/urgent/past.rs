//! Lets the records that an origin wrote before a power cut come ahead of its later ones.
//!
//! The origin cannot date them, so only teammates send them. A node that meets both holds the later ones back for a moment,
//! unless P6 covers one. After a later record, an earlier one is never posted.

use std::time::Duration;

use rille_types::{BootId, DEADLINE, NodeId, Time};

use super::feed::{Feed, FeedAck, Held};
use super::{Urgent, seq_after};
use crate::RecordId;
use crate::store::Store;

/// How long relays are given to begin, and to go on.
const PATIENCE: Duration = Duration::from_millis(1500);

impl Urgent {
    /// Whether a feed's first records wait, because this node lacks the one before them and a relay may bring it. They may be
    /// survivors of a boot that followed a power cut.
    pub(super) fn awaits_past(&self, now: Time, feed: usize) -> bool {
        let feed = &self.feeds[feed];
        let Some((&first, (id, _))) = feed.waiting.first_key_value() else { return false };
        let follows = match self.board.newest.get(&(feed.kind, feed.origin)) {
            Some(&(last, version)) => last.boot == id.boot || id.seq == seq_after(last.boot, version) + 1,
            None => id.seq == seq_after(id.boot, 0) + 1,
        };
        if follows || !feed.is_lasting {
            return false;
        }
        let is_due = |part: &Held| (self.born.max(now - DEADLINE)..).contains(&(part.born_at() + part.doubt));
        let earlier = self.feeds.iter().filter(|other| precedes(other, feed));
        let moved = earlier.map(|other| other.updated).fold(feed.opened, Time::max);
        now < moved + PATIENCE
            && feed.parts.get(feed.position(first)).is_some_and(|part| now + PATIENCE * 2 < part.expires)
            && !feed.parts.back().is_some_and(is_due)
    }

    /// The feeds of earlier boots whose records still wait, oldest first. They go ahead of this one's, or they never could.
    pub(super) fn held_before(&self, feed: usize) -> Vec<usize> {
        let is_held = |other: &Feed| !other.waiting.is_empty() && precedes(other, &self.feeds[feed]);
        let mut held: Vec<_> = (0..self.feeds.len()).filter(|other| is_held(&self.feeds[*other])).collect();
        held.sort_by_key(|other| self.feeds[*other].youngest);
        held
    }

    /// Whether `node` has nothing of a later boot than this feed's. It would then acknowledge the feed without naming its boot.
    pub(super) fn is_premature(&self, feed: &Feed, node: NodeId) -> bool {
        let is_successor =
            |other: &Feed| other.is_current && (other.kind, other.origin) == (feed.kind, feed.origin);
        let lacks_all = |ack: &FeedAck| ack.frontier == 0 && ack.islands.is_empty();
        !feed.is_current
            && self
                .active_feeds()
                .any(|(_, other)| is_successor(other) && lacks_all(&other.acks[node.index()]))
    }

    /// Posts the records that have waited for an earlier boot's long enough.
    pub(super) fn post_held(&mut self, now: Time, store: &mut Store) {
        for feed in 0..self.feeds.len() {
            if self.feeds[feed].is_lasting {
                self.post_in_order(now, store, feed);
            }
        }
    }

    /// Whether `boot` ran after that of a record, which is in its own boot's feed.
    pub(super) fn is_later_boot(&self, feed: usize, id: RecordId, boot: BootId) -> bool {
        let is_later = |other: usize| self.feeds[other].youngest > self.feeds[feed].youngest;
        id.boot == self.feeds[feed].boot && self.find_feed(id.kind, id.origin, boot).is_ok_and(is_later)
    }
}

/// Whether two feeds are of one stream, and the first is of an earlier boot.
fn precedes(first: &Feed, second: &Feed) -> bool {
    (first.kind, first.origin) == (second.kind, second.origin) && first.youngest < second.youngest
}
