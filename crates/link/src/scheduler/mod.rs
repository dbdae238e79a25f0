//! Decides when a frame leaves, for whom, and how large it may be.
//!
//! Each radio has a scheduler of its own. The node states a [`Demand`] for each of its outlets, and the scheduler answers
//! with a [`Grant`]. These parts have a say:
//!
//! | part | question | evidence |
//! | --- | --- | --- |
//! | `slotted` | Whose turn is it on a broadcast radio? | A shared `clock`, an `election` by the bids, `hidden` nodes |
//! | `unicast` | Without broadcast, when is each teammate tried? | Receipts, losses and silence |
//! | `dedicated` | When has a link with air of its own sent its last frame? | Its rate |
//! | `gauge` | How fast is each link? | The spacing of its frames, as their listener sees it |
//! | `auto_rate` | Is a radio whose rate is not declared slower or faster than the nominal one? | The `byte_time` of its frames, the `floor` that near neighbours set, and the `ceiling` that prompt frames do |
//! | `findings` | Whose rate do neighbours go by? | The newest that was found since they met |
//! | `trial` | What may be sent until that is known? | The closest frames |
//! | `mesh` | Does each radio repeat each broadcast, and would unicast copies be cheaper? | How few frames cross a full channel, and their gaps |
//! | `pipes` | Which neighbours get their bulk by fast unicast? | Their answers |
//! | `pacer` | How much bulk does the channel really take? | The bids' `share`s, and the queue that `delay` measures |
//! | `ramp` | How much of a fast radio's rate may broadcasts try? | What they have sent so far |
//! | `alarm` | When can the report of a queue not wait? | Waits that grow on a fast radio |
//! | `pauses` | When does bulk stop altogether? | Long queues, late records and silent teammates |
//! | `ration` | What does bulk get in spite of a queue? | Time, and the air of reports |
//!
//! The first three are the kinds of [`Access`]. The [`Medium`] has what they share, and `frames` tells them of each frame
//! that is sent or heard.
//!
//! Invariants:
//! - Nothing stops bulk for good: no queue takes its ration, and its pauses are bounded.
//! - No more than a bounded wait is ever taken for no queue.
//! - Only a broadcast radio has home slots, and it has one outlet.

mod alarm;
mod auto_rate;
mod byte_time;
mod ceiling;
mod dedicated;
mod delay;
mod demand;
mod findings;
mod floor;
mod frames;
mod gauge;
mod latency;
mod medium;
mod mesh;
mod outlet;
mod pacer;
mod pauses;
mod pipes;
mod ramp;
mod ration;
mod share;
mod slotted;
mod slowdown;
mod spacing;
#[cfg(test)]
mod tests;
mod trial;
mod tuning;
mod unicast;

use rille_types::{NodeId, Time};
use rille_wire::rate::{FrameCost, Rate};

use self::alarm::QueueAlarm;
use self::auto_rate::AutoRate;
use self::dedicated::Dedicated;
pub use self::demand::{Demand, Grant, Heard, Reason, Reports, Sent, Traffic, Unacknowledged};
pub use self::medium::Medium;
use self::mesh::Mesh;
use self::pipes::Pipes;
pub use self::pipes::{Burst, Lacked, PipeTurn};
use self::slotted::Slotted;
pub use self::tuning::Tuning;
use self::unicast::Unicast;
use crate::Links;

/// A frame that leaves anyway takes bulk if that is due within this share of a full frame's airtime.
const EARLY: f64 = 0.3;

pub struct Scheduler {
    pub medium: Medium,
    pub pipes: Pipes,
    mesh: Mesh,
    access: Access,
    /// Only if the rate is not declared.
    auto_rate: Option<AutoRate>,
    alarm: QueueAlarm,
    /// The next frame, as of the last poll.
    timer: Option<Timer>,
}

/// How the nodes of a radio take turns.
enum Access {
    Slotted(Box<Slotted>),
    Unicast(Box<Unicast>),
    Dedicated(Box<Dedicated>),
}

/// What an [`Access`] works the next frame out from.
#[derive(Clone, Copy)]
struct Asked<'a> {
    now: Time,
    medium: &'a Medium,
    links: &'a Links,
    demands: &'a [Demand],
    traffic: &'a Traffic,
}

/// When to send next, and why. The order is that in which frames leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Timer {
    at: Time,
    reason: Reason,
    /// Outlets take turns.
    last_turn: Time,
    outlet: usize,
    /// Whether that is the start of this node's home slot.
    is_home: bool,
}

/// The first of some times, and of those that have come by `now` the most pressing.
fn soonest(now: Time, times: impl IntoIterator<Item = (Time, Reason)>) -> (Time, Reason) {
    times.into_iter().map(|(at, reason)| (at.max(now), reason)).min().unwrap_or((Time::NEVER, Reason::Bulk))
}

impl Scheduler {
    /// For the radio of `links`, in a team of `size`.
    pub fn new(size: usize, links: &Links, tuning: Tuning, me: NodeId, now: Time) -> Self {
        let access = match links.intervals.broadcast {
            true => Access::Slotted(Box::new(Slotted::new(me, size, &links.intervals, tuning, now))),
            false if links.intervals.is_dedicated => Access::Dedicated(Box::new(Dedicated::new(now))),
            false => Access::Unicast(Box::new(Unicast::new(me, size, tuning, now))),
        };
        Self {
            medium: Medium::new(size, links, tuning, me, now),
            pipes: Pipes::new(size, links, now),
            mesh: Mesh::new(size, now),
            access,
            auto_rate: links.intervals.is_auto.then(|| AutoRate::new(size, links)),
            alarm: QueueAlarm::default(),
            timer: None,
        }
    }

    pub fn check_invariants(&self) {
        let (Medium { pacer, delay, outlets, .. }, has_slots) =
            (&self.medium, matches!(self.access, Access::Slotted(_)));
        pacer.check_invariants();
        delay.check_invariants();
        self.auto_rate.iter().for_each(AutoRate::check_invariants);
        self.pipes.check_invariants();
        if let Access::Slotted(slotted) = &self.access {
            slotted.check_invariants(&self.medium);
        }
        assert!(!has_slots || outlets.len() == 1, "{} outlets", outlets.len());
        let is_sound = |timer: Timer| timer.outlet < outlets.len() && (has_slots || !timer.is_home);
        assert!(self.timer.is_none_or(is_sound), "{:?}", self.timer);
    }

    /// The frame to send now, if any. `demands` has one entry for each outlet.
    pub fn poll(&mut self, now: Time, links: &Links, demands: &[Demand], traffic: &Traffic) -> Option<Grant> {
        self.medium.has_writers = traffic.origins > 1 || traffic.last_written.is_some();
        match &mut self.access {
            Access::Slotted(slotted) => {
                self.mesh.advance(now, &mut self.medium, links, &mut self.pipes);
                let is_rising = self.auto_rate.as_ref().is_some_and(AutoRate::is_rising);
                self.pipes.advance(now, &mut self.medium, links, is_rising);
                slotted.advance(now, &mut self.medium, links, traffic);
            }
            Access::Unicast(unicast) => unicast.advance(now, &mut self.medium, links, traffic),
            Access::Dedicated(_) => {}
        }
        let asked = Asked { now, medium: &self.medium, links, demands, traffic };
        // A home frame that a late wake-up has missed leaves all the same: a collision costs less than a lost round.
        let missed = self.timer.filter(|timer| timer.is_home && timer.at <= now);
        self.timer = missed.or_else(|| match &self.access {
            Access::Slotted(slotted) => slotted.next_frame(asked),
            Access::Unicast(unicast) => unicast.next_frame(asked),
            Access::Dedicated(dedicated) => dedicated.next_frame(asked),
        });
        if let Some(timer) = &mut self.timer
            && !matches!(timer.reason, Reason::Overflow | Reason::Record | Reason::Bulk)
            && let on_trial = self.auto_rate.iter().map(|auto_rate| auto_rate.trial.clear_at(now, links))
            && let clear_at =
                on_trial.fold(self.mesh.open_at(timer.reason, self.medium.queue(now)), Time::max)
            && clear_at > timer.at.max(now)
        {
            *timer = Timer { at: clear_at, is_home: false, ..*timer };
        }
        if let Some(at) = self.alarm.due().filter(|_| self.timer.is_none_or(|timer| timer.at > now)) {
            self.timer =
                Some(Timer { at, reason: Reason::Report, last_turn: Time::ZERO, outlet: 0, is_home: false });
        }
        let timer = self.timer.filter(|timer| timer.at <= now)?;
        if timer.reason == Reason::Bulk && !timer.is_home && self.yields_to_pipes(now, links) {
            return None;
        }
        // The timer stays due, since only another poll shows whether more frames are.
        self.timer = Some(Timer { is_home: false, ..timer });
        let mut grant = match &mut self.access {
            Access::Slotted(slotted) => slotted.grant(asked, timer),
            Access::Unicast(unicast) => unicast.grant(asked, timer),
            Access::Dedicated(dedicated) => dedicated.grant(asked, timer),
        };
        if let Some(auto_rate) = self.auto_rate.as_ref().filter(|_| grant.takes_bulk) {
            let count = self.medium.count(grant.outlet);
            grant.bytes = grant.bytes.min(auto_rate.most_bytes(&self.medium.intervals, count));
        }
        self.mesh.shape(now, &self.medium, links, &mut grant);
        Some(grant)
    }

    fn yields_to_pipes(&self, now: Time, links: &Links) -> bool {
        let Self { medium, pipes, access: Access::Slotted(slotted), .. } = self else { return false };
        medium.is_guarded
            && pipes.goes_first(now, medium, links, &|from, air| slotted.pipe_slot(medium, from, air))
    }

    /// What a pipe is to send now, if anything. Only a broadcast radio has pipes.
    pub fn poll_pipes(&mut self, now: Time, links: &Links) -> Option<PipeTurn> {
        let Self { medium, pipes, access: Access::Slotted(slotted), .. } = self else { return None };
        let turn = pipes.poll(now, medium, links, &|from, air| slotted.pipe_slot(medium, from, air))?;
        if let Some(air) = pipes.probe_air(medium, &turn) {
            slotted.sent_direct(now, medium, air);
        }
        Some(turn)
    }

    /// The next frame for the neighbour whose [turn](PipeTurn::Bulk) it is, given what that lacks of its granted origins and of all.
    pub fn burst(&mut self, now: Time, to: NodeId, waiting: [Lacked; 2]) -> Option<Burst> {
        let burst = self.pipes.burst(now, &self.medium, to, waiting)?;
        if let Access::Slotted(slotted) = &mut self.access {
            slotted.sent_direct(now, &self.medium, burst.air);
        }
        Some(burst)
    }

    /// The rate that the radio has been measured at, if it does not go by that yet.
    pub fn new_rate(&self) -> Option<Rate> {
        self.auto_rate.as_ref().map(AutoRate::top_rate).filter(|rate| *rate != self.medium.intervals.top_rate)
    }

    /// Follows `links` to that rate.
    pub fn retime(&mut self, now: Time, links: &Links) {
        self.medium.retime(now, &links.intervals);
        // The gauge will rise within moments. But a mesh may repeat each frame at every node, which takes a second to show.
        if links.intervals.broadcast && links.intervals.top_rate == Rate::MOST {
            self.medium.pacer.start_with(((links.members.len() + 1) as f64).recip());
        }
        self.pipes.retime(now);
        self.mesh.retime();
        if let Access::Slotted(slotted) = &mut self.access {
            slotted.retime(now, &mut self.medium);
        }
    }

    /// What a broadcast takes, if a mesh is known to repeat each.
    pub fn mesh_cost(&self) -> Option<FrameCost> {
        self.mesh.cost
    }

    /// Follows `links` to that cost.
    pub fn follow_mesh(&mut self, links: &Links) {
        let charge =
            |medium: &Medium| medium.charge(links.rate(links.neighbours), medium.intervals.frame_bytes);
        let before = charge(&self.medium);
        self.medium.intervals = links.intervals.clone();
        let rise = charge(&self.medium).div_duration_f64(before);
        self.medium.pacer.recharge(rise);
    }

    /// When to poll again if nothing else happens.
    pub fn poll_at(&self) -> Time {
        self.timer.map_or(Time::NEVER, |timer| timer.at).min(self.pipes.poll_at())
    }

    /// A line for traces.
    pub fn describe(&self, now: Time) -> String {
        let (pacer, queue) = (&self.medium.pacer, self.medium.queue(now));
        let access = match &self.access {
            Access::Slotted(slotted) => slotted.describe(now),
            Access::Unicast(unicast) => unicast.describe(now),
            Access::Dedicated(_) => String::new(),
        };
        format!("load={} rate={:.3} queue={queue:.1?} {access}", pacer.wire_load(), pacer.rate())
    }
}
