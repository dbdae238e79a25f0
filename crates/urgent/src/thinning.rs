//! Holds back versions of busy `latest` keys when there is no air for all, so that a newer one can take their place.
//!
//! - A version is held only if the one before it left less than [`VERSION_GAP`] ago, and no longer than until the
//!   next frame after that.
//! - A held version is in no feed. Listeners never learn of those that are skipped, and so never miss them.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::clock::SUSPEND_ERROR;
use rille_types::Time;
use rille_wire::intervals::ms;
use rille_wire::{Part, Record};

use super::Coder;

/// The longest gap between two versions of a busy key. It leaves 350 ms of the deadline for the way.
pub const VERSION_GAP: Duration = ms(150);

/// A version is due this much sooner, which is how long it waits for a frame as a rule.
const FRAME_WAIT: Duration = ms(50);

/// A record that is ready for its feed.
pub struct Outgoing {
    pub record: Record,
    pub coder: Coder,
    /// In microseconds of this clock, which may have started later.
    pub born: i64,
    /// The birth of the oldest version that it stands in for, from which the deadline counts.
    pub since: Time,
}

impl Outgoing {
    /// Allows for a [suspend](super::suspends).
    pub fn age(&mut self) {
        super::suspends::age(&mut self.record, SUSPEND_ERROR);
        self.born -= SUSPEND_ERROR.as_micros() as i64;
    }

    /// The bytes of its key and payload, once coded.
    pub fn size(&self) -> usize {
        self.coder.coded().1.len().min(self.record.key.len() + self.record.payload.len())
    }
}

/// The versions of one type.
#[derive(Default)]
pub struct Thinning {
    /// When each busy key last had a version leave.
    left: BTreeMap<String, Time>,
    held: BTreeMap<String, Outgoing>,
    /// When the versions that have left have been paid for.
    paid_at: Time,
}

impl Thinning {
    /// Takes a new version, in place of any that is held for its key.
    pub fn hold(&mut self, version: Outgoing) {
        let since = self.held.get(&version.record.key).map_or(version.since, |skipped| skipped.since);
        self.held.insert(version.record.key.clone(), Outgoing { since, ..version });
    }

    /// Forgets what has left, and the held versions that are not `kept`.
    pub fn start_again(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.held.retain(|_, version| is_kept(version.record.version));
        *self = Self { held: std::mem::take(&mut self.held), ..Self::default() };
    }

    pub fn age(&mut self) {
        self.held.values_mut().for_each(Outgoing::age);
    }

    pub fn is_held(&self, key: &str) -> bool {
        self.held.contains_key(key)
    }

    /// When the next version leaves.
    pub fn due(&self) -> Time {
        self.first().map_or(Time::NEVER, |(latest, _)| latest.min(self.paid_at))
    }

    /// The most bytes of the next version, if it is due.
    pub fn due_bytes(&self, now: Time) -> usize {
        let next = self.first().filter(|_| self.due() <= now).map(|(_, key)| &self.held[key].record);
        next.map_or(0, |record| record.key.len() + record.payload.len() + Part::OVERHEAD)
    }

    /// A version that leaves now. `price` gives the time that it takes at the type's share of the air, if that is limited.
    pub fn release(&mut self, now: Time, price: Option<impl Fn(&Outgoing) -> Duration>) -> Option<Outgoing> {
        let (latest, key) = self.first()?;
        if price.is_some() && now < latest.min(self.paid_at) {
            return None;
        }
        let key = key.to_owned();
        let next = self.held.remove(&key)?;
        // Releases come with writes and frames, so they run a little late, and may make that up.
        let paid_at = price.map_or(now, |price| self.paid_at.max(now - VERSION_GAP / 2) + price(&next));
        self.paid_at = paid_at.min(now + VERSION_GAP);
        self.left.insert(key, now);
        Some(next)
    }

    pub fn sweep(&mut self, now: Time) {
        self.left.retain(|_, left| *left + VERSION_GAP > now);
    }

    /// The held key that must leave first, and when at the latest.
    fn first(&self) -> Option<(Time, &str)> {
        let latest = |key| self.left.get(key).map_or(Time::ZERO, |left| *left + VERSION_GAP - FRAME_WAIT);
        self.held.keys().map(|key| (latest(key), key.as_str())).min()
    }
}
