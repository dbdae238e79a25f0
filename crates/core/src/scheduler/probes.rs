//! Limits the frames that may be sent in vain, on a radio without broadcast.
//!
//! Such a radio retransmits a frame whose addressee is out of range, and all the sender's other frames wait behind it.
//! The sender is told of neither. So a frame for a node that has fallen silent is a *probe*, and pays for every try.
//!
//! P6 covers only the links that are up when a record is written, so it is the record's origin that probes most, for
//! as long as the record can arrive in time.

use std::time::Duration;

use rille_types::{DEADLINE, MAX_NODES, NodeId, Time};

use super::outlet::Outlet;
use super::{Demand, Reason, Traffic, Tuning};
use crate::link::Links;

/// A guess at how often the radio sends a frame in vain. One that makes fewer only leaves air unused.
const VAIN_TRIES: u32 = 4;
/// The tries that an answered probe still pays for: its own, and the answer.
const ANSWERED_TRIES: u32 = 2;

/// A record is tried often enough to fail this seldom.
const FAILURE: f64 = 1e-6;
/// No answer could come sooner, in seconds.
const LEAST_GAP: f64 = 0.01;

pub struct Probes {
    team_size: usize,
    tuning: Tuning,
    /// When the probes so far are paid for: those that a record waits for, and the others.
    paid_at: [Time; 2],
    /// For each node, which of those its last probe was paid from, and what an answer would give back.
    deposits: [(usize, Duration); MAX_NODES],
}

impl Probes {
    pub fn new(team_size: usize, tuning: Tuning) -> Self {
        Self { team_size, tuning, paid_at: [Time::ZERO; 2], deposits: Default::default() }
    }

    /// Whether the outlet has one addressee, which may be out of range.
    pub fn is_doubtful(&self, now: Time, links: &Links, outlet: &Outlet, latency: Duration) -> bool {
        outlet.to.is_some_and(|node| {
            !links.neighbours.contains(node)
                || outlet.is_asked
                || links.session(node).is_overdue(now - latency)
        })
    }

    /// Whether more bulk may go to the outlet before its addressee is heard again.
    pub fn has_window(&self, outlet: &Outlet) -> bool {
        outlet.to.is_none() || outlet.unanswered.as_secs_f64() < self.tuning.window
    }

    /// Until when the radio is busy with the outlet's bulk, if its addressee has left. A window that is not answered may
    /// mean that, so all bulk waits.
    pub fn stalled_until(&self, outlet: &Outlet) -> Time {
        if self.has_window(outlet) { Time::ZERO } else { outlet.last_bulk + outlet.unanswered * VAIN_TRIES }
    }

    /// Whether the outlet's addressee needs a frame to keep its window open.
    pub fn owes_acknowledgement(&self, outlet: &Outlet) -> bool {
        outlet.unacknowledged.as_secs_f64() >= self.tuning.window / 2.0
    }

    /// When a doubtful outlet gets its next frame.
    pub fn next(
        &self,
        now: Time,
        links: &Links,
        outlet: &Outlet,
        demand: &Demand,
        traffic: &Traffic,
        queue: Duration,
    ) -> (Time, Reason) {
        let last_heard = outlet.to.and_then(|node| links.last_heard(node));
        let needed =
            demand.overflow.min(demand.record).min(demand.last_call).min(demand.repeat).min(demand.value);
        if last_heard > outlet.last_sent {
            // It has just called, so the answer is hardly in vain.
            return (outlet.after((outlet.own_air * 3).max(queue)), Reason::Repeat);
        }
        let is_racing = is_racing(now, traffic);
        let is_near = last_heard.is_some_and(|at| now < at + DEADLINE);
        // Links tend to return together.
        let is_hinted = outlet.last_sent.is_some_and(|sent| sent < links.met_at);
        let usual = self.tuning.probe_gap;
        let gap = match is_racing {
            // As many tries as the losses call for, and more while they cost next to nothing.
            true => {
                let absent = (self.team_size - 1 - links.neighbours.len()).max(1) * traffic.origins;
                let cost = (outlet.own_air * VAIN_TRIES * absent as u32).as_secs_f64();
                (usual * 2.0 / tries(links, outlet)).min(cost / self.tuning.spare_share)
            }
            false => usual * 2.0,
        };
        let is_chased = is_near && needed <= now + DEADLINE;
        let gap = if is_hinted || is_near && !is_racing { gap.min(usual / 4.0) } else { gap };
        // Half of the time may be gone before a loss shows, and a burst of loss takes more tries than the mean loss.
        let gap = if is_chased { gap.min(usual / 2.0 / tries(links, outlet)) } else { gap };
        let due = outlet
            .about(Duration::from_secs_f64(gap.max(LEAST_GAP)).max(queue))
            .max(self.paid_at[usize::from(!is_racing)]);
        (due, Reason::Probe)
    }

    /// Pays for a frame to a doubtful outlet, and the more the higher the `crowding`, which is the queue over its target.
    /// Returns how many tries to allow for.
    pub fn pay(
        &mut self,
        now: Time,
        links: &Links,
        outlet: &Outlet,
        air: Duration,
        crowding: f64,
        traffic: &Traffic,
    ) -> u32 {
        if outlet.to.and_then(|node| links.last_heard(node)) > outlet.last_sent {
            return 1;
        }
        let is_racing = is_racing(now, traffic);
        // A node that has never been met may be an origin too.
        let (share, sharers) = match is_racing {
            true => {
                (self.tuning.probe_share, (traffic.origins + links.unmet().len() / 2).min(self.team_size))
            }
            false => (self.tuning.idle_probe_share, self.team_size),
        };
        let paid_at = &mut self.paid_at[usize::from(!is_racing)];
        let burst = if is_racing { self.tuning.probe_burst } else { self.tuning.idle_probe_burst };
        let saved = Duration::from_secs_f64(burst / share);
        let price = (air * sharers as u32).mul_f64((1.0 + crowding) / share);
        *paid_at = (*paid_at).max(now - saved) + price * VAIN_TRIES;
        if let Some(node) = outlet.to {
            self.deposits[node.index()] = (usize::from(!is_racing), price * (VAIN_TRIES - ANSWERED_TRIES));
        }
        VAIN_TRIES
    }

    /// Notes that a node has been heard, so that its last probe was not in vain.
    pub fn refund(&mut self, node: NodeId) {
        let (budget, deposit) = std::mem::take(&mut self.deposits[node.index()]);
        self.paid_at[budget] = self.paid_at[budget] - deposit;
    }
}

/// How many frames for the outlet it takes for one to arrive. The radio retransmits each, so two are enough as a rule.
pub fn tries(links: &Links, outlet: &Outlet) -> f64 {
    let risk = outlet.audience.iter().map(|node| links.losses.risk(node)).fold(FAILURE.sqrt(), f64::max);
    FAILURE.ln() / risk.ln()
}

/// Whether this node has written a record that can still arrive in time.
fn is_racing(now: Time, traffic: &Traffic) -> bool {
    traffic.last_written.is_some_and(|written| now < written + DEADLINE)
}
