//! Turns the demands into the time and the size of the next frame.
//!
//! Every frame costs a preamble and headers, so there should be few small ones. What can wait a little is held for the
//! home slot. What cannot goes in the first place where it harms no other frame.

use std::time::Duration;

use rille_types::{DEADLINE, Time};
use rille_wire::intervals::ms;

use super::Slotted;
use crate::Links;
use crate::scheduler::outlet::Outlet;
use crate::scheduler::{Asked, Demand, EARLY, Grant, Medium, Reason, Reports, Timer, Traffic, soonest};

/// This many frames of a large new record may wait in a radio that has the channel to itself.
const NEW_FRAMES: u32 = 2;
/// Beside other nodes' frames, one may wait when a new record's is added, and this much of one when any other is.
const SPARE_FRAMES: f64 = 0.5;
/// Beside the frames of nodes out of hearing, this many may wait when bulk rides in a frame that leaves anyway.
const RIDING_FRAMES: f64 = 2.0;
/// For that, a frame counts as no shorter than timers can keep to, and no longer than one of 1 Mbps.
const FRAME_BOUNDS: [Duration; 2] = [ms(2), ms(14)];
/// However long the queue is, summaries and claim messages get room this often.
const REPORT_PATIENCE: Duration = ms(2000);
/// Home frames are this many times a lasting queue apart, but the next slot is sought after this many rounds at most.
const QUEUES_A_HOME: f64 = 1.5;
const MOST_HOME_ROUNDS: f64 = 2.5;
/// While a throng meets, they give way to its echoes at a shorter queue.
const THRONGED_QUEUES_A_HOME: f64 = 3.0;
/// Where a try fails this often, nothing is held for the home slot.
const POOR_RISK: f64 = 0.3;
/// A frame that is cut shorter than this is mostly headers.
const LEAST_CUT_BYTES: usize = 400;
/// A backlog of up to this many frames is short.
const SHORT_FRAMES: u64 = 3;
/// About the size of a frame that has one retransmission.
const SHORT_BYTES: usize = 150;
/// Among hidden nodes a last call leaves outside a slot no sooner than this after the last frame. Closer ones ruin so many of their
/// frames that they need last calls too.
const CALL_GAP: Duration = ms(40);
/// That takes more nodes within two hops than these.
const FEW_RIVALS: usize = 4;

/// What one outlet's next frame is worked out from.
struct Asking<'a> {
    medium: &'a Medium,
    slotted: &'a Slotted,
    now: Time,
    links: &'a Links,
    outlet: &'a Outlet,
    demand: &'a Demand,
    traffic: &'a Traffic,
}

impl Slotted {
    fn asking<'a>(&'a self, Asked { now, medium, links, demands, traffic }: Asked<'a>) -> Asking<'a> {
        Asking { medium, slotted: self, now, links, outlet: &medium.outlets[0], demand: &demands[0], traffic }
    }

    pub(in crate::scheduler) fn next_frame(&self, asked: Asked) -> Option<Timer> {
        let asking = self.asking(asked);
        let timer = |(at, reason): (Time, Reason), is_home| Timer {
            at: at.max(asked.now),
            reason,
            last_turn: Time::ZERO,
            outlet: 0,
            is_home,
        };
        Some(timer(asking.at_home(), true).min(timer(asking.in_slots(), false)))
    }

    /// The frame of a timer that has run out.
    pub(in crate::scheduler) fn grant(&mut self, asked: Asked, timer: Timer) -> Grant {
        let grant = self.asking(asked).grant(timer);
        if grant.is_home {
            self.home_at = asked.now;
            if grant.reports == Reports::Always {
                self.reports_at = asked.now;
            }
        }
        grant
    }
}

impl Asking<'_> {
    fn grant(&self, timer: Timer) -> Grant {
        let Self { medium, slotted, now, links, outlet, demand, .. } = *self;
        let (is_guarded, reason) = (medium.is_guarded, timer.reason);
        // Bulk that starts with the home slot makes the home frame.
        let is_home =
            timer.is_home || slotted.slots.next_home(now - ms(1)) <= now && slotted.home_at + ms(2) < now;
        let bytes = medium.bytes_in(
            links.rate(outlet.audience),
            slotted.slots.air_left(now).saturating_sub(slotted.own_queue.drained_at() - now + self.trim()),
        );
        let bytes = if reason == Reason::Bulk && !is_home { bytes.max(self.least_bytes()) } else { bytes };
        let bytes = if self.needs_no_slot() { medium.intervals.frame_bytes } else { bytes };
        let may_ride = match is_guarded {
            // A node that is not known to hear this one may be hearing others during the body.
            true => !is_home || !links.is_greeting(now) && demand.last_call > now,
            false => bytes > medium.intervals.frame_bytes / 4,
        };
        let is_starved = now > slotted.reports_at + REPORT_PATIENCE;
        let reports = match () {
            () if is_home && is_starved && (!is_guarded || medium.is_brief(now)) => Reports::Always,
            () if medium.is_brief(now) => Reports::None,
            () if is_home && !is_guarded && medium.delay.queue(now) < medium.queue_target() => {
                Reports::Always
            }
            () => Reports::InSlot,
        };
        Grant {
            bytes,
            is_guarded,
            is_home,
            reports,
            takes_bulk: reason == Reason::Bulk
                || may_ride && self.bulk_at(EARLY).max(self.clear_at(RIDING_FRAMES)) <= now,
            ..medium.grant(timer)
        }
    }

    /// When the pacer lets bulk leave, if `debt` full frames of it may be sent ahead of time.
    fn bulk_at(&self, debt: f64) -> Time {
        let Self { medium, now, links, outlet, .. } = *self;
        if outlet.has_listener(now - medium.latency(), links) { medium.bulk_at(debt) } else { Time::NEVER }
    }

    /// The size below which a frame of bulk is not cut.
    fn least_bytes(&self) -> usize {
        let medium = self.medium;
        let share = (medium.intervals.frame_bytes as f64 * medium.tuning.least_cut) as usize;
        share.max(LEAST_CUT_BYTES).min(medium.intervals.frame_bytes)
    }

    /// What a frame leaves of its slot, so that the queue drains. Between guarded slots a long queue comes from far nodes
    /// that the radio does not let send at once, and then frames had better be fewer than shorter.
    fn trim(&self) -> Duration {
        let medium = self.medium;
        let most = if medium.is_guarded { medium.tuning.guarded_trim } else { 1.0 / 3.0 };
        Duration::from_secs_f64(medium.delay.seen() * medium.tuning.trim)
            .min(medium.intervals.full_frame.mul_f64(most))
    }

    /// The next home slot that is needed.
    fn at_home(&self) -> (Time, Reason) {
        let Self { medium, slotted, now, demand, .. } = *self;
        let (round, has_backlog) = (medium.round(), medium.has_backlog());
        // The table must be told as often as the node speaks, even if its bulk keeps the promise.
        let is_table_due = slotted.slots.has_table()
            && now + round * 9 / 10 > slotted.home_at + medium.pace(self.traffic).min(round * 2);
        let is_bid_due = slotted.has_bid != has_backlog || has_backlog && is_table_due;
        let bulk_at = match has_backlog {
            // This only has the node look for bulk, so that it can bid.
            false => medium.pacer.ready_at(0.0),
            true if slotted.slots.is_mostly_homes() => self.bulk_at(0.0),
            true => Time::NEVER,
        };
        let wanted = [
            (demand.overflow, Reason::Overflow),
            (demand.record, Reason::Record),
            (demand.last_call, Reason::LastCall),
            (demand.repeat, Reason::Repeat),
            (demand.value, Reason::Value),
            (if is_bid_due { now } else { demand.report }, Reason::Report),
            (self.beacon() - round * 9 / 10, Reason::Beacon),
            (demand.bulk.max(bulk_at), Reason::Bulk),
        ];
        let home = self.home_from(soonest(now, wanted).0);
        (home, soonest(home, wanted).1)
    }

    /// The first home slot from `from` on. Home frames alone can overfill a channel that has faded, so behind a lasting
    /// queue some slots are left out.
    fn home_from(&self, from: Time) -> Time {
        let (Slotted { slots, home_at, .. }, delay) = (self.slotted, &self.medium.delay);
        let gap = match self.links.is_thronged(self.now) {
            true => delay.queue(self.now) * THRONGED_QUEUES_A_HOME,
            false => delay.lasting_queue(self.now) * QUEUES_A_HOME,
        };
        let rounds = gap / slots.grid.round().as_secs_f64();
        let least = if *home_at < slots.changing_until { 0.1 } else { 0.5 };
        slots
            .next_home(from.max(*home_at + slots.grid.round().mul_f64(rounds.clamp(least, MOST_HOME_ROUNDS))))
    }

    /// Whether bulk leaves without an election. Nobody has bid, and the radio keeps the frame apart from home frames.
    /// So does a short backlog beside busy pipes, since the winners then leave most bodies without a broadcast.
    fn needs_no_slot(&self) -> bool {
        let Self { medium, now, outlet, demand, .. } = *self;
        let is_short = (1..=SHORT_FRAMES * medium.intervals.frame_bytes as u64).contains(&outlet.backlog);
        !medium.is_guarded
            && (demand.is_prompting && medium.is_idle(now) || is_short && medium.left_by_pipes.is_some())
    }

    /// The next frame outside the home slot.
    fn in_slots(&self) -> (Time, Reason) {
        let Self { medium, slotted, now, links, outlet, demand, .. } = *self;
        let (Medium { intervals, tuning, .. }, slots) = (medium, &slotted.slots);
        let fit = |due: Time, air, may_borrow| match due {
            Time::NEVER => due,
            _ => slots.next_fit(due.max(now).max(slotted.own_queue.drained_at()), air, may_borrow),
        };
        // On a poor link there is no time to wait.
        let patience = (2.0 - links.losses.radio_risk() / POOR_RISK * 2.0).clamp(0.0, 1.0);
        let held_until = self.home_from(now) - Duration::from_secs_f64(tuning.hold * patience);
        let rate = links.rate(outlet.audience);
        let least_air = medium.airtime(rate, self.least_bytes());
        // Where slots may overlap, a frame that cannot be cut leaves if half of it fits.
        let least_air = if slots.is_guarded() { least_air } else { least_air.min(intervals.full_frame / 2) };
        // Hidden pipes leave few gaps, and it takes many tries to hit one.
        let has_pipes = medium.pipe_bid.is_some() || medium.left_by_pipes.is_some();
        let may_call_at_once = has_pipes || (links.heard | links.layout.beyond).len() <= FEW_RIVALS;
        let pressing = self.pressing().map(|(due, reason)| match reason {
            Reason::Record | Reason::Repeat if due >= held_until => (Time::NEVER, reason),
            _ if !slots.has_hidden_rivals() || now < slotted.queuing_until => (due, reason),
            Reason::LastCall if !demand.is_surging && medium.grid.slowness == 0 && may_call_at_once => {
                (due, reason)
            }
            Reason::LastCall if !demand.is_surging => {
                let slot = fit(due, medium.airtime(rate, SHORT_BYTES), true);
                (slot.min(due.max(outlet.after(CALL_GAP))), reason)
            }
            Reason::Overflow => (fit(due, least_air, false), reason),
            _ => (fit(due, medium.airtime(rate, SHORT_BYTES), true), reason),
        });
        let bulk = demand.bulk.max(self.bulk_at(0.0)).max(self.room_at(SPARE_FRAMES));
        let bulk = bulk.max(self.clear_at(SPARE_FRAMES));
        let bulk = if self.needs_no_slot() { bulk } else { fit(bulk, least_air + self.trim(), false) };
        let greeting = slots.next_foreign_home(now.max(self.backed_off()));
        let greeting = greeting.max(self.retry_at());
        soonest(now, pressing.into_iter().chain([(bulk, Reason::Bulk), (greeting, Reason::Repeat)]))
    }

    /// When each demand that cannot be held may have a frame, as far as the radio's queue goes.
    fn pressing(&self) -> [(Time, Reason); 4] {
        let Self { medium, slotted, now, outlet, demand, traffic, .. } = *self;
        // The radio sends one frame of each node at a time, so a second would only wait behind the first.
        let gap = (medium.queue(now) * 3 / 2).max(outlet.own_air * (traffic.origins as u32 / 2).max(2));
        let served = outlet.after(gap).max(slotted.served_at);
        let shared =
            outlet.after(Duration::from_secs_f64(if medium.is_busy { medium.tuning.hold } else { 0.0 }));
        let drained_at = slotted.own_queue.drained_at() - medium.intervals.full_frame * NEW_FRAMES;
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
        let jitter = Duration::from_secs_f64(self.medium.delay.jitter());
        self.slotted.own_queue.empty_at() - self.queue_of(frames) - jitter
    }

    /// The same, by the contention of nodes out of hearing.
    fn clear_at(&self, frames: f64) -> Time {
        self.slotted.contention.clear_at() - self.queue_of(frames)
    }

    fn queue_of(&self, frames: f64) -> Duration {
        self.medium.intervals.full_frame.clamp(FRAME_BOUNDS[0], FRAME_BOUNDS[1]).mul_f64(frames)
    }

    /// When the radio has room for a frame that may be in vain.
    fn retry_at(&self) -> Time {
        self.room_at(SPARE_FRAMES).max(self.slotted.own_queue.blind_at(self.traffic.origins))
    }

    /// When a frame without a new record may follow the last.
    fn backed_off(&self) -> Time {
        let Self { medium, slotted, now, outlet, traffic, .. } = *self;
        // Every node greets, whether it writes or not.
        let is_bystander =
            self.links.is_greeting(now) && traffic.last_written.is_none_or(|at| at + DEADLINE < now);
        let least = if is_bystander { medium.team_air(outlet) * 3 / 2 } else { Duration::ZERO };
        medium.backed_off(now, outlet, traffic).max(outlet.after(least)).max(slotted.served_at)
    }

    /// When the outlet's silence must end.
    fn beacon(&self) -> Time {
        let (outlet, pace) = (self.outlet, self.medium.pace(self.traffic));
        outlet.promised.min(outlet.after(pace))
    }
}
