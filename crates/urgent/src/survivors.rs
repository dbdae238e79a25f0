//! Delivers the records that have outlived their origin's restart.
//!
//! The new boot sends them at the start of its own feeds, under their old identities. So they come before its own records,
//! and a node that has had one knows it again. Those from before a power cut are [dated](super::dating) only when a teammate
//! is met. A stream that has begun by then is sent anew behind them.

use std::time::Duration;

use rille_link::Session;
use rille_store::Store;
use rille_types::{BootId, DEADLINE, NodeId, Time, TypeId};

use super::Urgent;
use super::feed::Feed;
use super::old_copies::has_copy;

/// A survivor is sent again if a better date lengthens its life by this share. Its birth note is no more exact.
pub(super) const MARGIN_DIVISOR: u32 = 64;

impl Feed {
    /// Notes that it has a survivor of `boot`, which ends before part `end`.
    pub(super) fn note_survivor(&mut self, boot: BootId, end: u64) {
        self.survivors_end = self.survivors_end.max(end);
        self.follows.insert(boot);
    }

    /// Whether survivors from the disk that wrote an earlier feed are still coming in it.
    fn is_heir_of(&self, past: &Feed) -> bool {
        self.frontier() < self.survivors_end
            && past.follows.iter().chain([&past.boot]).any(|boot| self.follows.contains(boot))
    }

    /// Whether it has each living record of an earlier feed, behind no hole, and with no more than `margin` less life.
    fn has_inherited(&self, now: Time, past: &Feed, margin: Duration) -> bool {
        let end = self.position(self.frontier().min(self.survivors_end));
        let mut copies = self.parts.range(..end).filter(|copy| !copy.superseded);
        let mut records = past.parts.iter().filter(|part| part.record_seq > 0 && part.is_live(now + margin));
        end > 0
            && past.old_records(now + margin).next().is_none()
            && records.all(|part| {
                copies.any(|copy| {
                    (copy.record_boot, copy.record_seq) == (part.record_boot, part.record_seq)
                        && part.expires <= copy.expires + margin
                })
            })
    }
}

impl Urgent {
    /// Finds the feeds of earlier boots that need no relaying, since this node can pass on all their records as survivors.
    pub(super) fn find_inherited(&mut self, now: Time) {
        let mut feeds = std::mem::take(&mut self.feeds);
        let streams = feeds.chunk_by_mut(|a, b| (a.kind, a.origin) == (b.kind, b.origin));
        for feeds in streams.filter(|feeds| feeds[0].is_lasting && !feeds[0].is_latest) {
            let (heir, margin) =
                (feeds.iter().position(|feed| feed.is_current), self.date_margin(feeds[0].kind));
            for past in 0..feeds.len() {
                let current = heir.map(|heir| &feeds[heir]);
                feeds[past].heir = current.filter(|it| it.is_heir_of(&feeds[past])).map(|it| it.boot);
                feeds[past].has_survived = heir
                    .is_some_and(|heir| heir != past && feeds[heir].has_inherited(now, &feeds[past], margin));
            }
        }
        // Each restart would leave one more copy in memory. One that relays have brought stays, or they would bring it again.
        feeds.retain(|feed| !(feed.has_survived && feed.has_spoken));
        self.feeds = feeds;
    }

    /// Drops the survivors of a boot that has ended, where an earlier feed has them behind no hole. It has not sent them all, so
    /// each such restart would leave one more partial copy in memory. The last stays, to show what the boot's own records follow.
    pub(super) fn drop_partial_resend(&mut self, index: usize) {
        let feed @ &Feed { kind, boot, .. } = &self.feeds[index];
        if feed.is_latest || !feed.is_lasting || feed.frontier() > feed.survivors_end {
            return;
        }
        let copies = self.copies_in_order(feed, |other| other.boot != boot);
        let (margin, first_own) =
            (self.date_margin(kind), Some(feed.survivors_end).filter(|end| feed.has(*end)));
        self.feeds[index].forget_records(|head| {
            Some(head.seq + head.count) != first_own && has_copy(&copies, head, margin)
        });
    }

    /// How much sooner than its first copies a survivor expires, unless its date is loose. That is for its birth note, and
    /// for the drift and the delays between clocks.
    pub(super) fn date_margin(&self, kind: TypeId) -> Duration {
        self.limits(kind).expiry / MARGIN_DIVISOR * 2 + DEADLINE
    }

    /// Publishes the living records of this node's earlier boots, as far as their ages are known.
    pub fn publish_survivors(&mut self, now: Time, store: &mut Store) {
        let schema = self.schema.clone();
        for kind in schema.ids().filter(|kind| schema.is_urgent(*kind)) {
            self.begin_revival(now, store, kind);
        }
        self.begin_restoring();
        self.revive_within(now, store, usize::MAX);
    }

    /// Takes the date of a teammate's boot from its echo.
    pub fn take_echo(&mut self, from: NodeId, session: &Session) {
        self.undated = None;
        self.board.ancestors.note_running(from, session.boot, session.opened_at);
        self.hold.names.take_boot(from, session.boot);
        self.dating.learn(session.boot, self.dating.of_session(from, session));
    }

    /// Begins to [publish](super::revival) the records that a frame has dated.
    pub fn date_survivors(&mut self, now: Time, store: &mut Store) {
        if self.dating.redate(store) {
            let schema = self.schema.clone();
            for kind in schema.ids().filter(|kind| schema.is_lasting(*kind)) {
                self.begin_revival(now, store, kind);
            }
            self.begin_restoring();
            self.revive(now, store);
        }
    }
}
