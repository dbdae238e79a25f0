//! Delivers the records that have outlived their origin's restart.
//!
//! The new boot sends them at the start of its own feeds, under their old identities. So they come before its own records,
//! and a node that has had one knows it again. Those from before a power cut are [dated](super::dating) only when a teammate
//! is met. A stream that has begun by then is sent anew behind them.

use std::time::Duration;

use rille_types::{DEADLINE, Time, TypeId};

use super::dating::Date;
use super::{Post, Urgent};
use crate::Record;
use crate::link::Session;
use crate::store::Store;

/// A survivor is sent again if a better date lengthens its life by this share. Its birth note is no more exact.
pub(super) const MARGIN_DIVISOR: u32 = 64;

impl Urgent {
    /// Notes that a teammate's feed has a survivor, which ends before part `end`. Its own boot's feed is then no longer
    /// relayed, unless that knows it to be much younger.
    pub(super) fn note_survivor(&mut self, feed: usize, &Record { id, expires, .. }: &Record, end: u64) {
        let margin = self.date_margin(id.kind);
        let is_younger = |copy: &Post| copy.record.expires > expires.map(|expires| expires + margin);
        self.feeds[feed].survivors_end = self.feeds[feed].survivors_end.max(end);
        self.feeds[feed].follows.insert(id.boot);
        if let Ok(past) = self.find_feed(id.kind, id.origin, id.boot) {
            self.feeds[past].has_survived = !self.board.posts_of(id..=id).any(is_younger);
        }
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
        self.revive_within(now, store, usize::MAX);
    }

    /// Takes the date of a teammate's boot from its echo.
    pub fn take_echo(&mut self, session: &Session) {
        self.undated = None;
        self.dating.learn(session.boot, Date::of(session));
    }

    /// Begins to [publish](super::revival) the records that a frame has dated.
    pub fn date_survivors(&mut self, now: Time, store: &mut Store) {
        if self.dating.redate(store) {
            let schema = self.schema.clone();
            for kind in schema.ids().filter(|kind| schema.is_lasting(*kind)) {
                self.begin_revival(now, store, kind);
            }
            self.revive(now, store);
        }
    }
}
