//! Limits the frames that may be sent in vain, on a radio without broadcast.
//!
//! Such a radio retransmits a frame whose addressee is out of range, and all the sender's other frames wait behind it.
//! The sender is told of neither. So a frame for a node that has fallen silent is a *probe*, and pays for every try.
//!
//! P6 covers only the links that are up when a record is written, so it is the record's origin that probes most, for
//! as long as the record can arrive in time.

use std::time::Duration;

use rille_types::{DEADLINE, Time};

use super::outlet::Outlet;
use super::{Demand, Reason, Traffic, Tuning};
use crate::link::Links;

/// A guess at how often the radio sends a frame in vain. One that makes fewer only leaves air unused.
const VAIN_TRIES: u32 = 4;

pub struct Probes {
    team_size: usize,
    tuning: Tuning,
    /// When the probes so far are paid for: those that a record waits for, and the others.
    paid_at: [Time; 2],
}

impl Probes {
    pub fn new(team_size: usize, tuning: Tuning) -> Self {
        Self { team_size, tuning, paid_at: [Time::ZERO; 2] }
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
    ) -> (Time, Reason) {
        let last_heard = outlet.to.and_then(|node| links.last_heard(node));
        let needed =
            demand.overflow.min(demand.record).min(demand.last_call).min(demand.repeat).min(demand.value);
        if last_heard > outlet.last_sent {
            // It has just called, so the answer is hardly in vain.
            return (outlet.after(outlet.own_air * 3), Reason::Repeat);
        }
        let gap = Duration::from_secs_f64(self.tuning.probe_gap);
        let is_near = last_heard.is_some_and(|at| now < at + DEADLINE);
        // Links tend to return together.
        let is_hinted = outlet.last_sent.is_some_and(|sent| sent < links.met_at);
        let (due, is_racing) =
            (outlet.about(if is_near || is_hinted { gap / 4 } else { gap }), is_racing(now, traffic));
        let paid_at = self.paid_at[usize::from(!is_racing)];
        match is_racing {
            true if is_near && needed < Time::NEVER => {
                (due.max(needed).max(paid_at).min(outlet.about(gap).max(paid_at)), Reason::Repeat)
            }
            true if !is_near => (due.max(paid_at), Reason::Probe),
            true => (outlet.about(gap).max(paid_at), Reason::Probe),
            false if is_near || is_hinted => (due.max(paid_at), Reason::Probe),
            false => (outlet.about(gap * 2).max(paid_at), Reason::Probe),
        }
    }

    /// Pays for a frame to a doubtful outlet. Returns how many tries to allow for.
    pub fn pay(
        &mut self,
        now: Time,
        links: &Links,
        outlet: &Outlet,
        air: Duration,
        traffic: &Traffic,
    ) -> u32 {
        if outlet.to.and_then(|node| links.last_heard(node)) > outlet.last_sent {
            return 1;
        }
        let is_racing = is_racing(now, traffic);
        let (share, sharers) = match is_racing {
            true => (self.tuning.probe_share, traffic.origins),
            false => (self.tuning.idle_probe_share, self.team_size),
        };
        let paid_at = &mut self.paid_at[usize::from(!is_racing)];
        let saved = Duration::from_secs_f64(self.tuning.probe_burst / share);
        *paid_at = (*paid_at).max(now - saved) + (air * VAIN_TRIES * sharers as u32).div_f64(share);
        VAIN_TRIES
    }
}

/// Whether this node has written a record that can still arrive in time.
fn is_racing(now: Time, traffic: &Traffic) -> bool {
    traffic.last_written.is_some_and(|written| now < written + DEADLINE)
}
