//! Lets the records that an origin wrote before a power cut or a disk fault come ahead of its later ones.
//!
//! If the origin has lost them or cannot date them, only teammates send them. A node that meets both holds the later ones back for a moment,
//! or while [undated](super::undated) ones may yet come, unless P6 covers one. That only spares gaps: a subscription keeps the order by itself.

use std::time::Duration;

use rille_store::Store;
use rille_types::{DEADLINE, NodeId, Time};
use rille_wire::RecordId;

use super::Urgent;
use super::feed::{Feed, Held};
use super::lineage::{EarlierBoots, names};

/// How long relays are given to begin, and to go on.
pub(super) const PATIENCE: Duration = Duration::from_millis(1500);
/// The life that is left to a record when it stops waiting for absent teammates. Those in the hole before it have no more.
const LAST_CHANCE: Duration = Duration::from_secs(3);

impl Urgent {
    /// Whether a feed's first records wait for earlier ones that are not in it.
    pub(super) fn awaits_past(&self, now: Time, index: usize) -> bool {
        let Some((id, _)) = self.may_wait(now, &self.feeds[index]) else { return false };
        self.awaited_undated().any(|[_, next]| next == *id) || self.awaits_relays(now, index)
    }

    /// Whether they wait because this node lacks the end of the boot before them, and a relay may bring it. They may be survivors
    /// of a boot that followed a power cut.
    pub(super) fn awaits_relays(&self, now: Time, index: usize) -> bool {
        let feed = &self.feeds[index];
        let Some((id, earlier)) = self.may_wait(now, feed) else { return false };
        let lacks = |&(boot, seq): &_| !self.board.streams.has_reached(RecordId { boot, seq, ..*id });
        let moved =
            || self.feeds_before(index).map(|other| self.feeds[other].updated).fold(feed.opened, Time::max);
        lacks(&(id.boot, 1))
            && (may_follow_fault(feed, *id) || earlier.as_ref().and_then(|it| it.last()).is_some_and(lacks))
            && now < moved() + PATIENCE
    }

    /// A feed's first record that has not been posted, unless it is about to expire or P6 covers any behind it.
    fn may_wait<'a>(&self, now: Time, feed: &'a Feed) -> Option<&'a (RecordId, Option<EarlierBoots>)> {
        let (&first, record) = feed.waiting.first_key_value().filter(|_| feed.is_lasting)?;
        let is_due = |part: &Held| (self.born.max(now - DEADLINE)..).contains(&(part.born_at() + part.doubt));
        let has_time =
            feed.parts.get(feed.position(first)).is_some_and(|part| now + LAST_CHANCE < part.expires);
        (has_time && !feed.parts.back().is_some_and(is_due)).then_some(record)
    }

    /// The feeds that have records from before this one's first waiting record, be they survivors.
    pub(super) fn feeds_before(&self, index: usize) -> impl Iterator<Item = usize> {
        let feed = &self.feeds[index];
        let first = feed.waiting.values().next();
        (0..self.feeds.len()).filter(move |other| {
            let (other, Some((id, earlier))) = (&self.feeds[*other], first) else { return false };
            (other.kind, other.origin) == (feed.kind, feed.origin)
                && other.boot != feed.boot
                && !other.follows.contains(&id.boot)
                && (other.follows.iter().chain([&other.boot]).any(|boot| names(earlier.as_ref(), *boot))
                    || may_follow_fault(feed, *id) && other.boot != id.boot && other.youngest < feed.youngest)
        })
    }

    /// Whether `node` has nothing of a later boot than this feed's. It would then acknowledge the feed without naming its boot.
    pub(super) fn is_premature(&self, feed: &Feed, node: NodeId) -> bool {
        let is_successor =
            |other: &Feed| other.is_current && (other.kind, other.origin) == (feed.kind, feed.origin);
        !feed.is_current
            && node != feed.origin
            && self
                .active_feeds()
                .any(|(_, other)| is_successor(other) && other.acks[node.index()].is_empty())
    }

    /// Posts the records that have waited for an earlier boot's long enough, or for a hole that will not be filled.
    pub(super) fn post_held(&mut self, now: Time, store: &Store) {
        for feed in 0..self.feeds.len() {
            if self.feeds[feed].is_lasting {
                self.feeds[feed].has_ended = has_ended(now, store, &self.feeds[feed]);
                self.post_in_order(now, feed);
            }
        }
    }
}

/// Whether a record may be the [first after a disk fault](super::lineage), which cannot name the boots that were lost.
fn may_follow_fault(feed: &Feed, id: RecordId) -> bool {
    feed.follows_fault && id.seq == 2
}

/// Whether a feed's origin cannot fill its holes, and no other holder either, or only too late for the records behind them.
fn has_ended(now: Time, store: &Store, feed: &Feed) -> bool {
    let awaited = store.teammates() - feed.drained;
    let first = feed.waiting.keys().next().and_then(|first| feed.parts.get(feed.position(*first)));
    !awaited.contains(feed.origin)
        && ((awaited & store.holders()).is_empty()
            || first.is_some_and(|part| part.expires <= now + LAST_CHANCE))
}
