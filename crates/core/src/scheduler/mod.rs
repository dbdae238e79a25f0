//! Decides when a frame leaves, for whom, and how large it may be.
//!
//! The node states a [`Demand`] for each outlet, and the scheduler answers with a [`Grant`]. These parts have a say:
//!
//! | part | question | evidence |
//! | --- | --- | --- |
//! | `slots` | Whose turn is it on a broadcast radio? | A shared `clock`, an `election` by the bids, `hidden` nodes |
//! | `pacer` | How much bulk does the channel really take? | The bids' `share`s, and the queue that `delay` measures |
//! | `pauses` | When does bulk stop altogether? | Long queues, late records and silent teammates |
//! | `own_queue` | Has the radio sent this node's last frame? | The frames that were heard meanwhile |
//! | `unicast` | Without broadcast, when is each teammate tried? | Receipts, losses and silence |
//!
//! `timing` puts their answers together, and `frames` tells them of each frame that is sent or heard.
//!
//! Invariants:
//! - Nothing stops bulk for good: its rate is above zero, and its pauses are bounded.
//! - No more than a bounded wait is ever taken for no queue.
//! - Only a broadcast radio has home slots, and it has one outlet.

mod delay;
mod demand;
mod frames;
mod outlet;
mod own_queue;
mod pacer;
mod pauses;
mod share;
mod slotted;
mod slowdown;
#[cfg(test)]
mod tests;
mod timing;
mod tuning;
mod unicast;

use std::time::Duration;

use rille_types::{NodeId, NodeSet, PerNode, Team, Time};

use self::delay::Delay;
pub use self::demand::{Demand, Grant, Heard, Reason, Reports, Sent, Traffic, Unacknowledged};
use self::outlet::Outlet;
use self::own_queue::OwnQueue;
use self::pacer::{Conditions, Pacer};
use self::share::Worth;
use self::slotted::slots::Slots;
use self::slowdown::Slowdown;
use self::timing::Timer;
pub use self::tuning::Tuning;
use self::unicast::Unicast;
use crate::intervals::{Intervals, ms};
use crate::link::Links;
use crate::rate::{FRAME_OVERHEAD, Rate};
use crate::wire::Bid;

/// P6's limit does not follow the frames' length, so the queue's target counts in frames within these seconds.
const QUEUE_UNIT: [f64; 2] = [0.012, 0.014];
/// A queue of this share of its target does not arise between guarded slots on a radio with collisions.
const SERIAL_QUEUE: f64 = 0.7;
/// Between open slots, bulk would destroy the frames of a silent neighbour that has become hidden. It pauses for this
/// long at a time.
const DOUBT_PAUSE: Duration = ms(20);
/// Bulk stays back this long after a backlog of warnings has left, while its losses are denied and repeated.
const WAY_MARGIN: Duration = ms(80);

pub struct Scheduler {
    me: NodeId,
    teammates: NodeSet,
    broadcast: bool,
    intervals: Intervals,
    tuning: Tuning,
    outlets: Vec<Outlet>,
    pacer: Pacer,
    delay: Delay,
    slowdown: Slowdown,
    slots: Slots,
    unicast: Unicast,
    worth: Worth,
    /// Until when this node bids for its time-sensitive parts, because they did not fit its slots.
    pressed_until: Time,
    /// Whether this node or one that it knows of has bulk to send.
    is_busy: bool,
    is_alone: bool,
    /// Whether any node is known to write time-sensitive records.
    has_writers: bool,
    /// Until when the radio is taken to queue frames that overlap, and not to let them collide.
    serial_until: Time,
    own_queue: OwnQueue,
    /// When this node's frames will have left, if each outside the slots waits for one of another node's.
    served_at: Time,
    /// When a home frame last had room for reports, however short its slot was.
    reports_at: Time,
    /// When the home slot was last used.
    home_at: Time,
    /// Whether the others know that this node has bulk to send.
    has_bid: bool,
    /// When a lag was last reported, and to whom.
    lag_told: (Time, NodeId),
    /// The next frame, as of the last poll.
    timer: Option<Timer>,
}

impl Scheduler {
    pub fn new(team: &Team, intervals: &Intervals, tuning: Tuning, me: NodeId, now: Time) -> Self {
        let size = team.nodes.len();
        Self {
            me,
            teammates: team.everyone() - NodeSet::of(me),
            broadcast: team.radio.broadcast,
            intervals: intervals.clone(),
            tuning,
            outlets: Outlet::all(team, me),
            pacer: Pacer::new(tuning, now),
            delay: Delay::new(tuning, now),
            slowdown: Slowdown::new(intervals.base_rate.packet_time(intervals.frame_bytes)),
            slots: Slots::new(me, size, intervals, tuning, now),
            unicast: Unicast::new(me, size, tuning, now),
            worth: Worth::new(team.radio.broadcast, &tuning),
            pressed_until: Time::ZERO,
            is_busy: false,
            is_alone: true,
            has_writers: false,
            serial_until: Time::ZERO,
            own_queue: OwnQueue::new(now),
            served_at: now,
            reports_at: now,
            home_at: Time::ZERO,
            has_bid: false,
            lag_told: (Time::ZERO, me),
            timer: None,
        }
    }

    pub fn check_invariants(&self) {
        self.pacer.check_invariants();
        self.delay.check_invariants();
        assert!(!self.broadcast || self.outlets.len() == 1, "{} outlets", self.outlets.len());
        let is_sound = |timer: Timer| timer.outlet < self.outlets.len() && (self.broadcast || !timer.is_home);
        assert!(self.timer.is_none_or(is_sound), "{:?}", self.timer);
    }

    /// For each outlet, the nodes that its frames are for.
    pub fn audiences(&self) -> impl Iterator<Item = NodeSet> {
        self.outlets.iter().map(|outlet| outlet.audience)
    }

    /// The frame to send now, if any. `demands` has one entry for each outlet.
    pub fn poll(&mut self, now: Time, links: &Links, demands: &[Demand], traffic: &Traffic) -> Option<Grant> {
        self.has_writers = traffic.origins > 1 || traffic.last_written.is_some();
        if !self.broadcast {
            self.advance_unicast(now, links, traffic);
        }
        self.advance(now, links);
        // A home frame that a late wake-up has missed leaves all the same: a collision costs less than a lost round.
        let missed = self.timer.filter(|timer| timer.is_home && timer.at <= now);
        self.timer = missed.or_else(|| self.next_frame(now, links, demands, traffic));
        let timer = self.timer.take_if(|timer| timer.at <= now)?;
        let grant = self.grant(now, links, timer, demands, traffic);
        if grant.is_home {
            self.home_at = now;
            if grant.reports == Reports::Always {
                self.reports_at = now;
            }
        }
        Some(grant)
    }

    /// When to poll again if nothing else happens.
    pub fn poll_at(&self) -> Time {
        self.timer.map_or(Time::NEVER, |timer| timer.at)
    }

    /// Follows the links and the time.
    fn advance(&mut self, now: Time, links: &Links) {
        // Without broadcast a record's frames are too many for a home slot, and the radio retransmits them itself.
        if self.broadcast {
            if self.delay.queue(now) > self.queue_target() * SERIAL_QUEUE {
                self.serial_until = now + Duration::from_secs_f64(self.tuning.serial_for);
            }
            self.slots.advance(now, links, self.slowdown.step(now), self.delay.jitter());
            if self.has_writers && !self.is_guarded() && links.may_have_hidden(now, self.round()) {
                self.pacer.pauses.pause(now, DOUBT_PAUSE);
            }
        }
        let latency = self.latency().as_secs_f64();
        if std::mem::replace(&mut self.is_alone, links.neighbours.is_empty()) {
            // When links return, everybody has greetings and warnings to send at once.
            self.pacer.pauses.forgive();
            self.pacer.pauses.pause(now, self.intervals.greeting_gap + self.latency());
        }
        self.pacer.pauses.note_poll(now);
        let (mut bids, mut known) = (PerNode::filled(Bid::default()), NodeSet::of(self.me));
        for (node, bid) in
            self.teammates.iter().filter_map(|node| Some((node, self.slots.bid_of(node, links)?)))
        {
            bids[node] = bid;
            known.insert(node);
        }
        let has_backlog = self.bid(now, links).backlog > 0;
        self.is_busy = has_backlog || bids.values().any(|bid| bid.backlog > 0);
        bids[self.me] = Bid { worth: self.worth.of(links), backlog: Bid::MOST_BACKLOG };
        let frames = if self.broadcast { self.tuning.burst } else { 0.3 };
        let starved = self.pacer.advance(
            now,
            &Conditions {
                share: share::share(self.me, known, &bids, self.slots.frames_committed(), &self.tuning),
                known: known.len(),
                team_size: self.teammates.len() + 1,
                has_slots: self.broadcast,
                has_reuse: self.is_guarded(),
                queue: self.delay.queue(now) / self.queue_target(),
                burst: self.intervals.full_frame.as_secs_f64().max(QUEUE_UNIT[0] / 2.0) * frames,
                has_backlog: has_backlog && !self.is_alone,
                latency,
            },
        );
        self.delay.note_starved(starved, self.pacer.is_least());
    }

    /// Whether home frames leave out what only bulk needs. They take most of a slow channel, so its pause is not enough.
    fn is_brief(&self, now: Time) -> bool {
        now < self.pacer.pauses.until() && self.round().as_secs_f64() > self.tuning.round * 1.1
    }

    pub fn is_guarded(&self) -> bool {
        self.broadcast && self.slots.is_guarded()
    }

    fn queue_target(&self) -> f64 {
        let unit = self.intervals.full_frame.as_secs_f64().clamp(QUEUE_UNIT[0], QUEUE_UNIT[1]);
        let frames = match self.broadcast {
            true if self.is_guarded() => self.tuning.hidden_target,
            false if self.has_writers => (self.unicast.longest_wait() / unit)
                .min(self.tuning.unicast_target)
                .max(self.tuning.least_unicast_target),
            _ => self.tuning.queue_target,
        };
        frames * unit
    }

    fn bid(&self, now: Time, links: &Links) -> Bid {
        let bytes = self.outlets.iter().map(|outlet| outlet.backlog).fold(0, u64::saturating_add);
        let backlog = share::backlog(bytes.div_ceil(self.intervals.frame_bytes as u64));
        match now < self.pressed_until {
            true => Bid { worth: Bid::PRESSED, backlog: Bid::MOST_BACKLOG },
            false => Bid { worth: self.worth.of(links), backlog },
        }
    }

    /// What a frame takes of the channel. The radio's overhead may be far below the guess, as its latency shows.
    fn airtime(&self, rate: Rate, bytes: usize) -> Duration {
        let measured = self.slots.clock.latency().map(|latency| latency.mul_f64(self.tuning.overhead));
        let overhead = measured.map_or(FRAME_OVERHEAD, |measured| measured.min(FRAME_OVERHEAD));
        overhead + rate.packet_time(bytes).mul_f64(self.slots.slowdown())
    }

    /// The largest UDP payload that takes no more than `air`.
    fn bytes_in(&self, rate: Rate, air: Duration) -> usize {
        let time = air.saturating_sub(self.airtime(rate, 0)).div_f64(self.slots.slowdown());
        rate.bytes_in(time).min(self.intervals.frame_bytes)
    }

    /// Notes the bytes of bulk that wait for an outlet.
    pub fn set_backlog(&mut self, outlet: usize, bytes: u64) {
        self.outlets[outlet].backlog = bytes;
    }

    /// Whether this node has bulk to send.
    pub fn has_backlog(&self) -> bool {
        self.outlets.iter().any(|outlet| outlet.backlog > 0)
    }

    /// Notes what a byte of the last frame was worth.
    pub fn note_value(&mut self, value: f32, links: &Links) {
        self.worth.note(value.into(), links, &self.tuning);
    }

    /// Stops bulk while an origin works through a backlog, or saves a record from being late. Returns until when.
    pub fn make_way(&mut self, now: Time) -> Time {
        let time = self.intervals.full_frame * 3 + self.delay.long_wait().min(WAY_MARGIN) + WAY_MARGIN;
        self.pacer.pauses.pause(now, time);
        self.pacer.pauses.until().clamp(now, now + time)
    }

    /// Whether bulk can hold up or destroy a pressing frame. Among neighbours it costs that no more than the short queue.
    pub fn is_bulk_in_the_way(&self, now: Time) -> bool {
        !self.broadcast || self.is_guarded() && self.is_busy || self.delay.queue(now) > self.queue_target()
    }

    /// Whether no bulk waits, and frames do not either.
    pub fn is_idle(&self, now: Time) -> bool {
        !self.is_busy && self.delay.queue(now) < self.queue_target() / 4.0
    }

    /// The time within which a frame will nearly always have reached its listeners, and the steady delay of the way back.
    pub fn latency(&self) -> Duration {
        self.delay.long_wait()
            + self.slots.clock.latency().unwrap_or_default() * 2
            + self.intervals.full_frame
            + ms(1)
    }

    /// The time from one of this node's home slots to its next.
    pub fn round(&self) -> Duration {
        self.slots.round()
    }

    /// How long frames wait in the radios.
    pub fn queue(&self, now: Time) -> Duration {
        Duration::from_secs_f64(self.delay.queue(now))
    }

    /// As much of that as many frames have waited.
    pub fn lasting_queue(&self, now: Time) -> Duration {
        Duration::from_secs_f64(self.delay.lasting_queue(now))
    }

    /// The share of the nominal channel that this node's bulk may take.
    pub fn share(&self) -> f64 {
        self.pacer.rate().min(1.0)
    }

    /// The channel's real rate, as a share of the declared one, as far as large frames have lately shown it.
    pub fn capacity(&self) -> f64 {
        self.slowdown.factor().recip()
    }

    /// When an outlet will have been silent for `silence`.
    pub fn after(&self, outlet: usize, silence: Duration) -> Time {
        self.outlets[outlet].after(silence)
    }

    /// When an outlet last sent bulk.
    pub fn last_bulk(&self, outlet: usize) -> Time {
        self.outlets[outlet].last_bulk
    }

    /// A line for traces.
    pub fn describe(&self, now: Time) -> String {
        let (guarded, load, rate) = (self.is_guarded(), self.pacer.wire_load(), self.pacer.rate());
        let (queue, slowdown, clock) = (self.queue(now), self.slots.slowdown(), self.slots.clock.read(now));
        format!(
            "guarded={guarded} load={load} rate={rate:.3} queue={queue:.1?} slowdown={slowdown} clock={clock} {}",
            self.unicast.describe(now)
        )
    }
}
