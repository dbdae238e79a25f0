//! Turns the demands into the time and the size of the next frame.
//!
//! Every frame costs a preamble and headers, so there should be few small ones. What can wait a little is held for the
//! home slot. What cannot goes in the first place where it harms no other frame.

use std::time::Duration;

use rille_types::{DEADLINE, Time};

use super::outlet::Outlet;
use super::unicast::Awaited;
use super::{Demand, Grant, Reason, Reports, Scheduler, Traffic};
use crate::intervals::ms;
use crate::link::Links;

/// This many frames of a large new record may wait in a radio that has the channel to itself.
const NEW_FRAMES: u32 = 2;
/// Beside other nodes' frames, one may wait when a new record's is added, and this much of one when any other is.
const SPARE_FRAMES: f64 = 0.5;
/// For that, a frame counts as no shorter than timers can keep to, and no longer than one of 1 Mbps.
const FRAME_BOUNDS: [Duration; 2] = [ms(2), ms(14)];
/// However long the queue is, summaries and claim messages get room this often.
const REPORT_PATIENCE: Duration = ms(2000);
/// Home frames are this many times a lasting queue apart, but the next slot is sought after this many rounds at most.
const QUEUES_A_HOME: f64 = 1.5;
const MOST_HOME_ROUNDS: f64 = 2.5;
/// While a throng meets, they give way to its echoes at a far shorter queue.
const THRONGED_QUEUES_A_HOME: f64 = 5.0;
/// Where a try fails this often, nothing is held for the home slot.
const POOR_RISK: f64 = 0.3;
/// A frame that is cut shorter than this is mostly headers.
const LEAST_CUT_BYTES: usize = 400;
/// About the size of a frame that has one retransmission.
const SHORT_BYTES: usize = 150;
/// A frame that leaves anyway takes bulk if that is due within this share of a full frame's airtime.
pub(super) const EARLY: f64 = 0.3;

/// When to send next, and why. The order is that in which frames leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timer {
    pub at: Time,
    pub reason: Reason,
    /// Outlets take turns.
    pub last_turn: Time,
    pub outlet: usize,
    /// Whether that is the start of this node's home slot.
    pub is_home: bool,
}

/// What one outlet's next frame is worked out from.
struct Asking<'a> {
    scheduler: &'a Scheduler,
    now: Time,
    links: &'a Links,
    outlet: &'a Outlet,
    demand: &'a Demand,
    traffic: &'a Traffic,
}

impl Scheduler {
    pub(super) fn next_frame(
        &self,
        now: Time,
        links: &Links,
        demands: &[Demand],
        traffic: &Traffic,
    ) -> Option<Timer> {
        if !self.broadcast {
            return self.next_addressed(now, links, demands, traffic);
        }
        let asking =
            Asking { scheduler: self, now, links, outlet: &self.outlets[0], demand: &demands[0], traffic };
        let timer = |(at, reason): (Time, Reason), is_home| Timer {
            at: at.max(now),
            reason,
            last_turn: Time::ZERO,
            outlet: 0,
            is_home,
        };
        Some(timer(asking.at_home(), true).min(timer(asking.in_slots(), false)))
            .filter(|timer| timer.at < Time::NEVER)
    }

    /// The frame of a timer that has run out.
    pub(super) fn grant(
        &self,
        now: Time,
        links: &Links,
        timer: Timer,
        demands: &[Demand],
        traffic: &Traffic,
    ) -> Grant {
        if !self.broadcast {
            return self.grant_addressed(now, links, timer, demands, traffic);
        }
        let demand = &demands[timer.outlet];
        let (outlet, is_guarded, reason) = (&self.outlets[timer.outlet], self.is_guarded(), timer.reason);
        // Bulk that starts with the home slot makes the home frame.
        let is_home = timer.is_home || self.slots.next_home(now - ms(1)) <= now && self.home_at + ms(2) < now;
        let bytes = self.bytes_in(
            links.rate(outlet.audience),
            self.slots.air_left(now).saturating_sub(self.own_queue.drained_at() - now + self.trim()),
        );
        let bytes = if reason == Reason::Bulk && !is_home { bytes.max(self.least_bytes()) } else { bytes };
        let may_ride = match is_guarded {
            // A node that is not known to hear this one may be hearing others during the body.
            true => !is_home || !links.is_greeting(now) && demand.last_call > now,
            false => bytes > self.intervals.frame_bytes / 4,
        };
        let is_starved = now > self.reports_at + REPORT_PATIENCE;
        let reports = match () {
            () if is_home && is_starved && (!is_guarded || self.is_brief(now)) => Reports::Always,
            () if self.is_brief(now) => Reports::None,
            () if is_home && !is_guarded && self.delay.queue(now) < self.queue_target() => Reports::Always,
            () => Reports::InSlot,
        };
        Grant {
            outlet: timer.outlet,
            to: outlet.to,
            audience: outlet.audience,
            reason,
            bytes,
            is_guarded,
            is_home,
            reports,
            takes_bulk: reason == Reason::Bulk || may_ride && self.bulk_at(now, links, outlet, EARLY) <= now,
            is_doubtful: false,
            awaited: Awaited::No,
            needs_way: false,
            asks: false,
            insists: false,
            has_record: false,
        }
    }

    /// The longest that an outlet stays silent. With home slots that is a whole number of rounds.
    pub(super) fn pace(&self, traffic: &Traffic) -> Duration {
        let round = self.slots.round();
        if self.broadcast {
            round.mul_f64(traffic.pace.div_duration_f64(round).round().max(1.0))
        } else {
            traffic.pace
        }
    }

    /// The least gap before a frame without a new record. All nodes have such frames, and together they could jam the
    /// channel for good.
    pub(super) fn backoff(&self, now: Time, outlet: &Outlet, traffic: &Traffic) -> Duration {
        let fair = (outlet.own_air * traffic.origins.max(2) as u32).div_f64(self.tuning.repeat_share);
        (self.queue(now).min(self.team_air(outlet)) * 3).max(fair)
    }

    /// The airtime of a frame like this outlet's from every outlet of every node.
    fn team_air(&self, outlet: &Outlet) -> Duration {
        outlet.own_air * ((self.teammates.len() + 1) * self.outlets.len()) as u32
    }

    /// When the pacer lets bulk leave, if `debt` full frames of it may be sent ahead of time.
    fn bulk_at(&self, now: Time, links: &Links, outlet: &Outlet, debt: f64) -> Time {
        let is_there =
            |node| !links.session(node).has_fallen_silent(now - self.latency(), links.losses.share(node));
        if (outlet.audience & links.neighbours).iter().any(is_there) {
            self.pacer.ready_at(debt * self.intervals.full_frame.as_secs_f64())
        } else {
            Time::NEVER
        }
    }

    /// The size below which a frame of bulk is not cut.
    fn least_bytes(&self) -> usize {
        let share = (self.intervals.frame_bytes as f64 * self.tuning.least_cut) as usize;
        share.max(LEAST_CUT_BYTES).min(self.intervals.frame_bytes)
    }

    /// What a frame leaves of its slot, so that the queue drains. Between guarded slots a long queue comes from far nodes
    /// that the radio does not let send at once, and then frames had better be fewer than shorter.
    fn trim(&self) -> Duration {
        let most = if self.is_guarded() { self.tuning.guarded_trim } else { 1.0 / 3.0 };
        Duration::from_secs_f64(self.delay.seen() * self.tuning.trim)
            .min(self.intervals.full_frame.mul_f64(most))
    }
}

impl Asking<'_> {
    /// The next home slot that is needed.
    fn at_home(&self) -> (Time, Reason) {
        let Self { scheduler, now, demand, .. } = *self;
        let (round, has_backlog) = (scheduler.slots.round(), scheduler.has_backlog());
        // The table must be told as often as the node speaks, even if its bulk keeps the promise.
        let is_table_due = scheduler.is_guarded()
            && now + round * 9 / 10 > scheduler.home_at + scheduler.pace(self.traffic).min(round * 2);
        let is_bid_due = scheduler.has_bid != has_backlog || has_backlog && is_table_due;
        let wanted = [
            (demand.overflow, Reason::Overflow),
            (demand.record, Reason::Record),
            (demand.last_call, Reason::LastCall),
            (demand.repeat, Reason::Repeat),
            (demand.value, Reason::Value),
            (if is_bid_due { now } else { demand.report }, Reason::Report),
            (self.beacon() - round * 9 / 10, Reason::Beacon),
            // This only has the node look for bulk, so that it can bid.
            (
                if has_backlog { Time::NEVER } else { demand.bulk.max(scheduler.pacer.ready_at(0.0)) },
                Reason::Bulk,
            ),
        ];
        let home = self.home_from(soonest(now, wanted).0);
        (home, soonest(home, wanted).1)
    }

    /// The first home slot from `from` on. Home frames alone can overfill a channel that has faded, so behind a lasting
    /// queue some slots are left out.
    fn home_from(&self, from: Time) -> Time {
        let Scheduler { slots, home_at, delay, .. } = self.scheduler;
        let gap = match self.links.is_thronged(self.now) {
            true => delay.queue(self.now) * THRONGED_QUEUES_A_HOME,
            false => delay.lasting_queue(self.now) * QUEUES_A_HOME,
        };
        let rounds = gap / slots.round().as_secs_f64();
        slots.next_home(from.max(*home_at + slots.round().mul_f64(rounds.clamp(0.5, MOST_HOME_ROUNDS))))
    }

    /// The next frame outside the home slot.
    fn in_slots(&self) -> (Time, Reason) {
        let Self { scheduler, now, links, outlet, demand, .. } = *self;
        let Scheduler { slots, intervals, tuning, .. } = scheduler;
        let fit = |due: Time, air, may_borrow| match due {
            Time::NEVER => due,
            _ => slots.next_fit(due.max(now).max(scheduler.own_queue.drained_at()), air, may_borrow),
        };
        // On a poor link there is no time to wait.
        let patience = (2.0 - links.losses.radio_risk() / POOR_RISK * 2.0).clamp(0.0, 1.0);
        let held_until = self.home_from(now) - Duration::from_secs_f64(tuning.hold * patience);
        let rate = links.rate(outlet.audience);
        let least_air = scheduler.airtime(rate, scheduler.least_bytes());
        // Where slots may overlap, a frame that cannot be cut leaves if half of it fits.
        let least_air = if slots.is_guarded() { least_air } else { least_air.min(intervals.full_frame / 2) };
        let pressing = self.pressing().map(|(due, reason)| match reason {
            Reason::Record | Reason::Repeat if due >= held_until => (Time::NEVER, reason),
            _ if reason == Reason::LastCall && !demand.is_surging
                || !slots.has_hidden_rivals()
                || now < scheduler.serial_until =>
            {
                (due, reason)
            }
            Reason::Overflow => (fit(due, least_air, false), reason),
            _ => (fit(due, scheduler.airtime(rate, SHORT_BYTES), true), reason),
        });
        let bulk = fit(
            demand.bulk.max(scheduler.bulk_at(now, links, outlet, 0.0)).max(self.room_at(SPARE_FRAMES)),
            least_air + scheduler.trim(),
            false,
        );
        let greeting = slots.next_foreign_home(now.max(self.backed_off()));
        let greeting = greeting.max(self.retry_at());
        soonest(now, pressing.into_iter().chain([(bulk, Reason::Bulk), (greeting, Reason::Repeat)]))
    }

    /// When each demand that cannot be held may have a frame, as far as the radio's queue goes.
    fn pressing(&self) -> [(Time, Reason); 4] {
        let Self { scheduler, now, outlet, demand, traffic, .. } = *self;
        // The radio sends one frame of each node at a time, so a second would only wait behind the first.
        let gap = (scheduler.queue(now) * 3 / 2).max(outlet.own_air * (traffic.origins as u32 / 2).max(2));
        let served = outlet.after(gap).max(scheduler.served_at);
        let shared = outlet.after(Duration::from_secs_f64(if scheduler.is_busy {
            scheduler.tuning.hold
        } else {
            0.0
        }));
        let drained_at = scheduler.own_queue.drained_at() - scheduler.intervals.full_frame * NEW_FRAMES;
        let new_at = self.room_at(1.0);
        [
            (demand.overflow.max(drained_at).max(new_at), Reason::Overflow),
            (demand.record.max(served).max(shared).max(new_at), Reason::Record),
            (demand.last_call.max(served).max(self.retry_at()), Reason::LastCall),
            (demand.repeat.max(self.backed_off()).max(self.retry_at()), Reason::Repeat),
        ]
    }

    /// When no more than so many of this node's frames wait in its radio.
    fn room_at(&self, frames: f64) -> Time {
        let Scheduler { own_queue, intervals, delay, .. } = self.scheduler;
        let frame = intervals.full_frame.clamp(FRAME_BOUNDS[0], FRAME_BOUNDS[1]);
        own_queue.empty_at() - frame.mul_f64(frames) - Duration::from_secs_f64(delay.jitter())
    }

    /// When the radio has room for a frame that may be in vain.
    fn retry_at(&self) -> Time {
        self.room_at(SPARE_FRAMES).max(self.scheduler.own_queue.blind_at(self.traffic.origins))
    }

    /// When a frame without a new record may follow the last.
    fn backed_off(&self) -> Time {
        let Self { scheduler, now, outlet, traffic, .. } = *self;
        // Every node greets, whether it writes or not.
        let is_bystander =
            self.links.is_greeting(now) && traffic.last_written.is_none_or(|at| at + DEADLINE < now);
        let least = if is_bystander { scheduler.team_air(outlet) * 3 / 2 } else { Duration::ZERO };
        outlet.after(scheduler.backoff(now, outlet, traffic).max(least)).max(scheduler.served_at)
    }

    /// When the outlet's silence must end.
    fn beacon(&self) -> Time {
        let (outlet, pace) = (self.outlet, self.scheduler.pace(self.traffic));
        outlet.promised.min(outlet.after(pace))
    }
}

/// The first of some times, and of those that have come by `now` the most pressing.
fn soonest(now: Time, times: impl IntoIterator<Item = (Time, Reason)>) -> (Time, Reason) {
    times.into_iter().map(|(at, reason)| (at.max(now), reason)).min().unwrap_or((Time::NEVER, Reason::Bulk))
}
