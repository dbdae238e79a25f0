//! Holds a flood to what the channel really delivers in time.
//!
//! A record's price is an estimate. It leaves out relays, helpers and groups that share the air out of earshot, and a
//! burst at the full share fills the channel for the whole deadline. So the *limit* of the team's share starts at
//! [`FIRST_SHARE`], and stays only a little ahead of what is used. When records queue it falls back to that, and
//! further the longer they do.
//!
//! Only what asks for more than its part of [`MOST_SHARE`] keeps to the limit: a flow that [floods](Offer), or whose
//! optional versions do not fit. So a load that fits, and that the channel carries, is neither refused nor thinned.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeSet, Time};
use rille_wire::intervals::ms;

use super::load::MOST_SHARE;
use super::thinning::VERSION_GAP;

/// Eight nodes that flood within this share have no late record. At twice as much they do.
pub const FIRST_SHARE: f64 = MOST_SHARE / 2.0;
/// The limit follows the use by this much and with this delay, so it takes two seconds to double.
const HEADROOM: f64 = 0.125;
const FOLLOW_TIME: Duration = ms(1000);
/// Records queue if they wait longer than this. Bulk alone keeps a queue of 20 ms.
const MOST_LAG: Duration = ms(30);
/// A flow floods if it is offered this many times its allowance, which a steady flow's ripple does not reach.
const FLOOD_FACTOR: f64 = 1.5;
/// It counts as a flood for this long after that, or after it has used up its allowance.
const FLOOD_TIME: Duration = Duration::from_secs(1);
/// In a jam, a write of a stream is charged one more frame after this long, up to so many. That wears off by one in this time.
const CROWDING_RISE: Duration = ms(200);
const MOST_CROWDING: f64 = 2.0;
const CROWDING_FALL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Backpressure {
    /// How far the limit is above [`FIRST_SHARE`], as of when.
    rise: (f64, Time),
    /// How many bare frames a write of a stream is charged for each copy, beside its bytes.
    pub crowding: f64,
    /// How long frames wait in the radios.
    queue: Duration,
    /// The neighbours whose last frame had no room for all the parts that were due, and since when there have been any.
    behind: (NodeSet, Time),
}

impl Backpressure {
    /// Follows the share of the air that the team asks for, and the radios' queue.
    pub fn follow(&mut self, now: Time, used: f64, queue: Duration) {
        self.queue = queue;
        let elapsed = now - self.rise.1;
        self.crowding = match self.lag(now) > MOST_LAG * 2 {
            true => {
                (self.crowding + elapsed.min(VERSION_GAP).div_duration_f64(CROWDING_RISE)).min(MOST_CROWDING)
            }
            false => (self.crowding - elapsed.div_duration_f64(CROWDING_FALL)).max(0.0),
        };
        let aim = (used + HEADROOM).clamp(FIRST_SHARE, MOST_SHARE);
        let kept = (-(now - self.rise.1).div_duration_f64(FOLLOW_TIME)).exp();
        self.rise = (aim + (self.limit(now).max(FIRST_SHARE) - aim) * kept - FIRST_SHARE, now);
    }

    /// Notes whether a frame for `audience` `has_more` parts that were due.
    pub fn note_frame(&mut self, now: Time, audience: NodeSet, neighbours: NodeSet, has_more: bool) {
        let (nodes, since) = self.behind;
        let since = if nodes.is_empty() { now } else { since };
        self.behind = (if has_more { nodes | audience } else { nodes - audience } & neighbours, since);
    }

    pub fn is_lagging(&self, now: Time) -> bool {
        self.lag(now) > MOST_LAG
    }

    pub fn limit(&self, now: Time) -> f64 {
        match self.is_lagging(now) {
            true => FIRST_SHARE * MOST_LAG.div_duration_f64(self.lag(now)),
            false => FIRST_SHARE + self.rise.0,
        }
    }

    /// The most that one flow's allowance is good for. A long queue shows rivals or costs that no report has told of.
    /// So small a share is within a steady flow's ripple, so only a flow whose `need` floods it too is held to it.
    pub fn most_for_one(&self, now: Time, need: f64) -> f64 {
        let least = FIRST_SHARE / 2.0;
        if self.lag(now) > MOST_LAG * 2 && need >= least * FLOOD_FACTOR { least } else { MOST_SHARE }
    }

    /// How long records queue, here and in the radios.
    fn lag(&self, now: Time) -> Duration {
        self.queue + if self.behind.0.is_empty() { Duration::ZERO } else { now - self.behind.1 }
    }
}

/// What a flow would need if none of its writes were refused.
#[derive(Default)]
pub struct OfferedLoad {
    /// A share of the air, averaged over [`VERSION_GAP`] so that it shows a flood before the allowance is used up.
    share: (f64, Time),
    /// When each busy key last counted.
    keys: BTreeMap<String, Time>,
    floods_until: Time,
}

impl OfferedLoad {
    /// Whether a new version of a key is one that P6 demands.
    pub fn counts_version(&mut self, now: Time, key: &str) -> bool {
        let counts = self.keys.get(key).is_none_or(|counted| now >= *counted + VERSION_GAP);
        self.keys.extend(counts.then(|| (key.to_owned(), now)));
        counts
    }

    /// Notes a write that needs `air`. One write alone is no flood, whatever its size.
    pub fn note(&mut self, now: Time, air: Duration, allowance: f64) {
        let before = self.share.0 * (-(now - self.share.1).div_duration_f64(VERSION_GAP)).exp();
        if before > allowance * FLOOD_FACTOR {
            self.note_excess(now);
        }
        self.share = (before + air.div_duration_f64(VERSION_GAP).min(allowance), now);
    }

    pub fn note_excess(&mut self, now: Time) {
        self.floods_until = now + FLOOD_TIME;
    }

    pub fn is_flood(&self, now: Time) -> bool {
        now < self.floods_until
    }

    pub fn sweep(&mut self, now: Time) {
        self.keys.retain(|_, counted| now < *counted + VERSION_GAP);
    }
}
