//! Delivers the records that have outlived their origin's restart.
//!
//! The new boot sends them at the start of its own feeds, under their old identities. So they come before its own records,
//! and a node that has had one knows it again. Those from before a power cut are [dated](super::dating) only when a teammate
//! is met. A stream that has begun by then is sent anew behind them.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{DEADLINE, Policy, Time, TypeId};

use super::coder::Whole;
use super::dating::Date;
use super::feed::Held;
use super::thinning::Outgoing;
use super::{Coder, Post, Urgent, assemble};
use crate::Record;
use crate::link::Session;
use crate::store::{Store, Survivor};

/// A survivor is sent again if a better date lengthens its life by this share. Its birth note is no more exact.
const MARGIN_DIVISOR: u32 = 64;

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
            let survivors = store.survivors(now, kind, |clock, time| self.dating.earliest(clock, time));
            match schema[kind].policy {
                Policy::None => survivors.iter().for_each(|it| store.versions.raise_local(it.record.version)),
                Policy::All if survivors.iter().any(|it| it.born.is_none()) => self.undated.push(kind),
                Policy::All | Policy::Latest => {}
            }
            self.publish_living(now, kind, survivors);
        }
    }

    /// Takes the date of a teammate's boot from its echo.
    pub fn take_echo(&mut self, session: &Session) {
        self.undated.clear();
        self.dating.learn(session.boot, Date::of(session));
    }

    /// Publishes the records that a frame has dated.
    pub fn date_survivors(&mut self, now: Time, store: &mut Store) {
        if self.dating.redate(store) {
            let schema = self.schema.clone();
            for kind in schema.ids().filter(|kind| schema.is_lasting(*kind)) {
                let survivors = store.survivors(now, kind, |clock, time| self.dating.earliest(clock, time));
                self.publish_living(now, kind, survivors);
            }
        }
    }

    /// Leaves out those that are in the feed already, with a date about as good.
    fn publish_living(&mut self, now: Time, kind: TypeId, survivors: Vec<Survivor>) {
        let living = survivors.into_iter().filter_map(|Survivor { record, born }| {
            let expires = Some(self.expires(kind, born?)).filter(|expires| *expires > now)?;
            Some((Record { expires: Some(expires), ..record }, born?))
        });
        let mut living: Vec<_> = living.collect();
        let own = self.find_feed(kind, self.me, self.boot).ok().map(|own| &self.feeds[own]);
        let parts = own.iter().flat_map(|own| &own.parts).filter(|part| !part.superseded);
        let sent: BTreeMap<_, _> = parts.map(|it| ((it.record_boot, it.record_seq), it.expires)).collect();
        let (policy, margin) = (self.schema[kind].policy, self.limits(kind).expiry / MARGIN_DIVISOR);
        let is_new = |(Record { id, version, expires, .. }, _): &(Record, i64)| {
            let seq = if policy == Policy::Latest { *version } else { id.seq };
            sent.get(&(id.boot, seq)).is_none_or(|before| Some(*before + margin) < *expires)
        };
        let mut behind = Vec::new();
        match policy {
            Policy::None => {}
            Policy::Latest => living.retain(|it| is_new(it) && it.0.version >= self.board.floor(&it.0)),
            Policy::All if living.iter().any(is_new) => behind = self.take_back(now, kind),
            Policy::All => return,
        }
        for (record, born) in living {
            let earlier = self.boots.before(now, record.id);
            if policy != Policy::None {
                let age = Duration::from_micros((self.born.0 as i64 - born).max(0) as u64);
                let coder = Coder::of_survivor(&self.schema[kind], &record, earlier.as_ref(), age);
                let since = Time(born.max(0) as u64);
                // They are a backlog, which is sent as far as it is asked for and there is air.
                self.add_to_feed(now - DEADLINE, Outgoing { record: record.clone(), coder, born, since });
            }
            self.post(now, Post::new(record, earlier));
        }
        for (arrived, outgoing) in behind {
            self.add_to_feed(arrived.max(now - DEADLINE), outgoing);
        }
    }

    /// Buries all parts of an own stream. Returns this boot's living records, each with the time at which it entered the feed.
    fn take_back(&mut self, now: Time, kind: TypeId) -> Vec<(Time, Outgoing)> {
        let Ok(own) = self.find_feed(kind, self.me, self.boot) else { return Vec::new() };
        let own = &mut self.feeds[own];
        let written = own.parts.iter().filter(|part| part.record_boot == self.boot && part.is_live(now));
        let outgoing = |part: &Held| {
            let Whole { record, earlier, is_ahead, .. } = assemble(own, part.seq)?;
            let coder = Coder::new(&self.schema[kind], &record, earlier.as_ref(), is_ahead);
            Some((part.arrived, Outgoing { record, coder, born: part.born, since: part.since }))
        };
        let records = written.filter_map(outgoing).collect();
        own.bury(0..own.top());
        records
    }
}
