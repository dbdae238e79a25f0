//! Limits the rate of this node's bulk.
//!
//! The rate is the node's share of all known bids, times the *load*. The load falls while frames queue in the radios
//! and rises while it holds bulk back, and neighbours keep theirs alike. It makes up for all that slots and bids do not
//! show: a channel that is slower than declared, or that far nodes cannot use at once. Times here are in seconds.

use std::f64::consts::LOG2_E;
use std::time::Duration;

use rille_types::Time;

use super::Tuning;
use super::pauses::Pauses;
use super::ration::Ration;

/// On the wire the load has this many steps for each doubling, and this one for a load of one.
const WIRE_STEPS: f64 = 20.0;
const WIRE_ONE: f64 = 128.0;
/// The binary logarithms of the least and the most load.
const LEAST_LOAD: f64 = -5.0;
const MOST_LOAD: f64 = 6.0;
/// The share of the air that slots let a team send, whatever its load. Frames may outlast their cells by a tenth.
const SLOTTED_AIR: f64 = 1.1;
/// Nodes whose bids are unknown keep to no slots of this group's, so waits for them have a long tail. They count this many
/// times more, but only double the queue at most: a wait that is no queue must not stop bulk.
const STRANGERS_WEIGHT: f64 = 2.0;
/// That weight follows the load, up to this one, which is a whole team's most. The group that sends less waits longer, so with
/// equal weights it would yield ever more of the air.
const MOST_WEIGHED_LOAD: f64 = 2.0;
/// Below this share of the air for all bulk, a queue is not of its making.
const STARVED: f64 = 0.1;
/// Among more nodes than these a node waits longer for its slots, and so it saves for longer.
const USUAL_TEAM: f64 = 8.0;
/// The load counts as holding bulk back for this long after it last did.
const LIMITED_TIME: Duration = Duration::from_millis(300);

/// What the rate is set from.
pub struct Conditions {
    /// This node's share of the known bids.
    pub share: f64,
    /// The nodes whose bids are known. The others may be sending out of hearing.
    pub known: usize,
    pub team_size: usize,
    /// Whether slots keep the team within the declared rate, and whether they let far nodes send at once.
    pub has_slots: bool,
    pub has_reuse: bool,
    /// This node's share of the air beside busy pipes. They make no queue that would hold broadcasts back.
    pub left_by_pipes: Option<f64>,
    /// The queue, and the wait for teammates out of hearing, in multiples of the queue's target.
    pub queue: f64,
    pub contention: f64,
    /// The most airtime that may be saved up.
    pub burst: f64,
    pub has_backlog: bool,
    pub latency: f64,
    /// The channel's real rate, as a share of the declared one.
    pub capacity: f64,
}

pub struct Pacer {
    tuning: Tuning,
    /// The binary logarithm of the load.
    load: f64,
    /// The weight of the next neighbour's load, which is high while this boot has no experience of its own.
    trust: f64,
    /// The share of the team whose bids were last known, and what the load has given up since that fell.
    known: f64,
    yielded: f64,
    rate: f64,
    /// The most that the rate may be as yet. Nodes that start together do not know of each other at first.
    slow_start: f64,
    /// The airtime that may be spent. Bulk may leave while it is not negative.
    credit: f64,
    /// The share of the air that this node's other frames have taken in the last second or so.
    plain_share: f64,
    updated: Time,
    /// No bulk leaves before this, not even the ration.
    starts_at: Time,
    pub pauses: Pauses,
    ration: Ration,
    /// Whether the ration grows with other frames. On a mesh those have a limit of their own, and bulk has pipes.
    pub earns_by_reports: bool,
    /// When the queue was last near its target.
    queued_at: Time,
    /// Until when the load counts as holding back this node's bulk, and that of any node in hearing.
    limited_until: Time,
    any_limited_until: Time,
}

impl Pacer {
    pub fn new(tuning: Tuning, full_frame: Duration, now: Time) -> Self {
        Self {
            tuning,
            load: 0.0,
            trust: 1.0,
            known: 0.0,
            yielded: 0.0,
            rate: 1.0,
            slow_start: 0.0,
            credit: 0.0,
            plain_share: 0.0,
            updated: now,
            starts_at: now,
            pauses: Pauses::new(now),
            ration: Ration::new(full_frame),
            earns_by_reports: true,
            queued_at: Time::ZERO,
            limited_until: now,
            any_limited_until: now,
        }
    }

    /// Starts anew, but for the pauses, on a channel whose rate has changed.
    pub fn restart(&mut self, now: Time, full_frame: Duration) {
        self.pauses = std::mem::replace(self, Self::new(self.tuning, full_frame, now)).pauses;
    }

    /// Has the load rise from this share of the air.
    pub fn start_with(&mut self, share: f64) {
        self.load = share.log2().max(LEAST_LOAD);
    }

    pub fn check_invariants(&self) {
        let Self { load, rate, credit, .. } = *self;
        assert!(load.is_finite() && load >= LEAST_LOAD, "a load of {load}");
        assert!(
            rate.is_finite() && rate > 0.0 && credit.is_finite(),
            "a rate of {rate}, with credit {credit}"
        );
        self.pauses.check_invariants();
        self.ration.check_invariants();
    }

    /// The share of the nominal channel that this node's bulk may take.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Follows the time. Returns for how long bulk has been nearly stopped since the last call.
    pub fn advance(&mut self, now: Time, around: &Conditions) -> f64 {
        if around.has_backlog && self.credit < 0.0 && self.pauses.until() <= now {
            (self.limited_until, self.any_limited_until) = (now + LIMITED_TIME, now + LIMITED_TIME);
        }
        let (elapsed, unpaused) = (now - self.updated, now - self.updated.max(self.pauses.until()));
        // Nodes that start together spend their savings together, so each saves no more than its share.
        let turns = (around.known as f64 / USUAL_TEAM).max(1.0);
        let share = self.rate * self.tuning.saving_time * turns;
        let most = if around.has_slots { around.burst.min(share) } else { around.burst };
        self.credit = (self.credit + unpaused.as_secs_f64() * self.rate).min(most);
        self.plain_share *= (1.0 - elapsed.as_secs_f64()).max(0.0);
        self.updated = now;

        // The most of the air that the known bids may get together. Slots go by chance, so they need some to spare.
        let ceiling = match (around.has_slots, around.has_reuse) {
            (_, true) => self.tuning.rarest * 2.0,
            (true, _) => 2.0,
            _ => (1.0 - self.plain_share * around.known as f64).max(STARVED * 2.0),
        };
        let known = around.known as f64 / around.team_size as f64;
        let weight = STRANGERS_WEIGHT * (1.0 - known) * self.load.exp2().min(MOST_WEIGHED_LOAD);
        let queue = around.queue + (around.contention * weight).min(around.queue);
        // Nothing has been learnt in a long silence.
        let (excess, learnt) = (queue.min(4.0) - 1.0, elapsed.as_secs_f64().min(0.1));
        let (most, change) =
            ((ceiling / known).log2().min(MOST_LOAD), -excess * learnt * self.tuning.load_gain * LOG2_E);
        if around.has_slots {
            self.follow_team(known, excess, most);
        }
        if excess > -0.5 {
            self.queued_at = now;
        }
        if excess > 0.0 {
            self.load = (self.load.min(most) + change).max(LEAST_LOAD);
        } else if now < self.any_limited_until && self.load < most && around.left_by_pipes.is_none() {
            // The longer there has been no queue, the further off the limit is.
            self.load += change * (now - self.queued_at).as_secs_f64().clamp(1.0, self.tuning.boost);
        }
        let total = (self.load.exp2() * known * (1.0 - self.tuning.damping * excess).max(0.0)).min(ceiling);

        let doublings = match around.has_backlog {
            true => learnt / (around.latency + self.tuning.slow_start),
            false => -elapsed.as_secs_f64() / (around.latency + self.tuning.slow_start) / 2.0,
        };
        let wanted = (around.share * total).min(around.left_by_pipes.unwrap_or(f64::MAX));
        let safe = 0.8 / around.team_size as f64;
        self.slow_start = (self.slow_start * doublings.exp2()).min(wanted.min(1.0) * 2.0).max(safe);
        if now < self.starts_at {
            (self.slow_start, self.credit) = (safe, self.credit.min(0.0));
        }
        self.rate = wanted.min(self.slow_start).max(1e-4);
        self.ration.advance(elapsed, around.share.min(1.0) * known * around.capacity * self.tuning.ration);
        if total < STARVED { learnt } else { 0.0 }
    }

    /// Slots hold a team back even where its load would not. When it splits, each part has all of the slots, so the load
    /// falls to what they let through. It rises again, to `most`, if teammates return before a queue has shown `excess`.
    fn follow_team(&mut self, known: f64, excess: f64, most: f64) {
        let before = std::mem::replace(&mut self.known, known);
        if known < before {
            let surplus = (self.load - (SLOTTED_AIR / before).log2()).max(0.0);
            (self.load, self.yielded) = (self.load - surplus, (self.yielded + surplus).min(1.0));
        }
        if excess > 0.5 {
            self.yielded = 0.0;
        }
        if known > before {
            self.load = (self.load + std::mem::take(&mut self.yielded)).min(most);
        }
    }

    /// Has bulk begin anew at `time`, slowly and without savings.
    pub fn start_at(&mut self, time: Time) {
        self.starts_at = time;
    }

    /// Lowers the load at once, so that the known bids get no more than `most` of the air together. The queue would take seconds to.
    /// The load is the whole team's: a part that took `most` for its load would yield more each time.
    pub fn limit_air(&mut self, most: f64) {
        self.load = self.load.min((most / self.known).log2()).max(LEAST_LOAD);
    }

    /// Notes that frames are from now on charged this `factor` times as much. The load has made up for some of that.
    pub fn recharge(&mut self, factor: f64) {
        self.load = (self.load + factor.log2().max(0.0)).min(self.load.max(-1.0)).min(0.0);
    }

    /// Whether the load is within half a doubling of its least.
    pub fn is_least(&self) -> bool {
        self.load < LEAST_LOAD + 0.5
    }

    /// When no more than `debt` of airtime is owed, or the ration allows a frame.
    pub fn ready_at(&self, debt: f64) -> Time {
        let paid_at = self.updated.max(self.pauses.until())
            + Duration::from_secs_f64((-self.credit - debt).max(0.0) / self.rate);
        paid_at.min((self.updated + self.ration.wait()).max(self.pauses.strict_until())).max(self.starts_at)
    }

    /// Notes a frame that has left. Of its `airtime`, time-sensitive records take `urgent` and others `bulk`.
    pub fn spend(&mut self, airtime: Duration, [urgent, bulk]: [Duration; 2], is_bulk: bool) {
        let is_rationed = self.ration.wait().is_zero();
        if is_bulk {
            self.ration.spend(airtime.saturating_sub(urgent));
        } else if self.earns_by_reports {
            self.ration.earn(airtime.saturating_sub(urgent + bulk).mul_f64(self.tuning.report_ration));
        }
        if is_bulk {
            // Or the ration would run up a debt that outlasts the queue.
            let credit = if is_rationed { self.credit.max(0.0) } else { self.credit };
            self.credit = credit - airtime.as_secs_f64();
        } else {
            self.plain_share += airtime.as_secs_f64();
        }
    }

    pub fn is_limited(&self, now: Time) -> bool {
        now < self.limited_until
    }

    /// Notes that guards have ceased to hold bulk back. The load has risen far too high behind them.
    pub fn lose_guards(&mut self) {
        self.load = self.load.min(0.0);
    }

    pub fn wire_load(&self) -> u8 {
        (self.load * WIRE_STEPS + WIRE_ONE).round() as u8
    }

    /// Takes a neighbour's load, and whether that holds its bulk back.
    pub fn hear_load(&mut self, now: Time, load: u8, is_limited: bool) {
        if is_limited {
            self.any_limited_until = now + LIMITED_TIME;
        }
        self.trust *= 0.8;
        // Rounding on the wire must not hold the load back.
        if load != self.wire_load() {
            let theirs = ((f64::from(load) - WIRE_ONE) / WIRE_STEPS).clamp(LEAST_LOAD, MOST_LOAD);
            self.load += (theirs - self.load) * self.trust.max(self.tuning.consensus);
        }
    }
}
