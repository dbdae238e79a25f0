//! Lets the records that an origin wrote before a power cut or a disk fault come ahead of its later ones.
//!
//! If the origin has lost them or cannot date them, only teammates send them. A node that meets both holds the later ones back for a moment,
//! unless P6 covers one. That only spares gaps: a subscription keeps the order by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::Session;
use rille_store::Store;
use rille_types::{DEADLINE, NodeId, Policy, Time, TypeId};
use rille_wire::{Feedback, Frontier, Item, RecordId};

use super::Urgent;
use super::feed::{Feed, Held};
use super::lineage::names;

/// How long relays are given to begin, and to go on.
pub(super) const PATIENCE: Duration = Duration::from_millis(1500);
/// The life that is left to a record when it stops waiting for absent teammates. Those in the hole before it have no more.
const LAST_CHANCE: Duration = Duration::from_secs(3);

/// When a neighbour last said that it has a feed of a lasting stream, by its type, its origin and its [boot](Feed::boot_bits).
pub(super) type NearFeeds = BTreeMap<(TypeId, NodeId, u32), Time>;

impl Urgent {
    /// Whether a feed's first records wait, because this node lacks the end of the boot before them and a relay may bring it.
    /// They may be survivors of a boot that followed a power cut.
    pub(super) fn awaits_past(&self, now: Time, index: usize) -> bool {
        let feed = &self.feeds[index];
        let Some((&first, (id, earlier))) = feed.waiting.first_key_value() else { return false };
        let lacks = |&(boot, seq): &_| !self.board.streams.has_reached(RecordId { boot, seq, ..*id });
        let lacks_past = || {
            may_follow_fault(*id) && self.is_other_feed_near(feed)
                || earlier.as_ref().and_then(|it| it.last()).is_some_and(lacks)
        };
        if !feed.is_lasting || !lacks(&(id.boot, 1)) || !lacks_past() {
            return false;
        }
        let is_due = |part: &Held| (self.born.max(now - DEADLINE)..).contains(&(part.born_at() + part.doubt));
        let moved =
            self.feeds_before(index).map(|other| self.feeds[other].updated).fold(feed.opened, Time::max);
        now < moved + PATIENCE
            && feed.parts.get(feed.position(first)).is_some_and(|part| now + PATIENCE * 2 < part.expires)
            && !feed.parts.back().is_some_and(is_due)
    }

    /// Must come before the frame's parts are taken.
    pub fn note_near_feeds(&mut self, session: &Session, items: &[Item]) {
        for item in items {
            if let Item::Feedback(Feedback::Has { kind, holdings }) = item
                && let Some(kind) = session.kinds.ours(&self.schema, *kind)
                && self.schema[kind].policy == Policy::All
                && self.schema.is_lasting(kind)
            {
                for holding in holdings {
                    if let Frontier::OfBoot(boot, _) = holding.frontier {
                        self.near_feeds.insert((kind, holding.origin, boot), session.heard_at);
                    }
                }
            }
        }
    }

    fn is_other_feed_near(&self, feed @ &Feed { kind, origin, .. }: &Feed) -> bool {
        let mut near = self.near_feeds.range((kind, origin, 0)..=(kind, origin, u32::MAX));
        near.any(|((.., boot), _)| *boot != feed.boot_bits())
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
                    || may_follow_fault(*id) && other.boot != id.boot && other.youngest < feed.youngest)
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
        let is_waiting =
            |stream| self.feeds.iter().any(|it| (it.kind, it.origin) == stream && !it.waiting.is_empty());
        self.near_feeds
            .retain(|&(kind, origin, _), told| now < *told + PATIENCE * 2 || is_waiting((kind, origin)));
        for feed in 0..self.feeds.len() {
            if self.feeds[feed].is_lasting {
                self.feeds[feed].has_ended = has_ended(now, store, &self.feeds[feed]);
                self.post_in_order(now, feed);
            }
        }
    }
}

/// Whether a record has the number of the [first after a disk fault](super::lineage), which cannot name the boots that were lost.
fn may_follow_fault(id: RecordId) -> bool {
    id.seq == 2
}

/// Whether a feed's origin cannot fill its holes, and no voter or member either, or only too late for the records behind them.
fn has_ended(now: Time, store: &Store, feed: &Feed) -> bool {
    let awaited = store.teammates() - feed.drained;
    let first = feed.waiting.keys().next().and_then(|first| feed.parts.get(feed.position(*first)));
    !awaited.contains(feed.origin)
        && ((awaited & store.keeping_teammates()).is_empty()
            || first.is_some_and(|part| part.expires <= now + LAST_CHANCE))
}
