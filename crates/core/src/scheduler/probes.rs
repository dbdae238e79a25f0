//! Limits the frames that may be sent in vain, on a radio without broadcast.
//!
//! Such a radio retransmits a frame whose addressee is out of range, and all the sender's other frames wait behind it.
//! The sender is told of neither. So a frame for a node that has fallen silent is a *probe*, and pays for every try.
//!
//! P6 covers only the links that are up when a record is written, so it is the record's origin that probes most, for
//! as long as the record can arrive in time. The origins that do so at the same time share one part of the air.

use std::time::Duration;

use rille_types::{DEADLINE, MAX_NODES, NodeId, Time};

use super::Tuning;
use super::outlet::Outlet;

/// A guess at how often the radio sends a frame in vain.
const VAIN_TRIES: u32 = 4;
/// A node's duty covers about this many seconds in which it was heard.
const DUTY_MEMORY: f64 = 10.0;
/// Until a node has been watched for about this many seconds, it is taken to be like this one.
const DUTY_PRIOR: f64 = 2.0;

pub struct Probes {
    me: NodeId,
    tuning: Tuning,
    duties: Vec<Duty>,
    writers: f64,
    /// When the probes so far are paid for: those that no record waits for, and the others.
    paid_at: [Time; 2],
    /// For each node, which of those its last probe was paid from, and what an answer would give back.
    deposits: [(usize, Duration); MAX_NODES],
}

/// The share of the time in which a node has a record that can still arrive in time.
#[derive(Clone, Copy)]
struct Duty {
    /// Fading sums of seconds: with such a record, in all, and of the prior.
    busy: f64,
    watched: f64,
    prior: f64,
    watched_at: Time,
    busy_until: Time,
}

impl Duty {
    fn watch(&mut self, now: Time, written: Option<Time>) {
        let elapsed = (now - self.watched_at).as_secs_f64().min(DUTY_PRIOR);
        let (kept, until) = (1.0 - elapsed / DUTY_MEMORY, written.map_or(Time::ZERO, |at| at + DEADLINE));
        self.busy = self.busy * kept + (until - self.busy_until.max(now)).as_secs_f64();
        (self.watched, self.prior) = (self.watched * kept + elapsed, self.prior * kept);
        (self.watched_at, self.busy_until) = (now, self.busy_until.max(until));
    }

    fn share(&self, guess: f64) -> f64 {
        ((self.busy + guess * self.prior) / (self.watched + self.prior)).min(1.0)
    }
}

impl Probes {
    pub fn new(me: NodeId, team_size: usize, tuning: Tuning, now: Time) -> Self {
        let duty = Duty { busy: 0.0, watched: 0.0, prior: DUTY_PRIOR, watched_at: now, busy_until: now };
        let (paid_at, deposits) = Default::default();
        Self { me, tuning, duties: vec![duty; team_size], writers: 1.0, paid_at, deposits }
    }

    /// Notes that a node is there, and when it wrote its newest record if that is known.
    pub fn watch(&mut self, now: Time, node: NodeId, written: Option<Time>) {
        self.duties[node.index()].watch(now, written);
        let own = self.duties[self.me.index()];
        let unmet = (own.prior / DUTY_PRIOR).max(0.3);
        let guess = own.share(0.0);
        self.writers = 1.0 - own.share(guess)
            + self
                .duties
                .iter()
                .map(|duty| duty.share(if duty.watched == 0.0 { guess * unmet } else { guess }))
                .sum::<f64>();
    }

    /// How many nodes can be expected to have a young record while this one has.
    pub fn writers(&self) -> f64 {
        self.writers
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

    /// From when there is air for another probe. `is_awaited`: whether a record waits for it.
    pub fn open_at(&self, is_awaited: bool, last_sent: Time, weight: f64) -> Time {
        let (paid_at, credit) = (self.paid_at[usize::from(is_awaited)], weight * 1.5);
        paid_at - (paid_at - last_sent).div_f64(1.0 + credit).min(DEADLINE).mul_f64(credit)
    }

    /// Pays for a probe that takes `air` if it is in vain.
    pub fn pay(&mut self, now: Time, node: NodeId, air: Duration, is_awaited: bool, is_writer: bool) {
        let Tuning { probe_share, probe_burst, idle_probe_share, idle_probe_burst, .. } = self.tuning;
        let sharers = if is_writer { self.writers } else { self.duties.len() as f64 };
        let (share, burst, refund) = match is_awaited {
            true => (probe_share * 0.85, probe_burst * 0.0, 0.6),
            false => (idle_probe_share, idle_probe_burst, 0.8),
        };
        let (price, paid_at) = (air.mul_f64(sharers / share), &mut self.paid_at[usize::from(is_awaited)]);
        *paid_at = (*paid_at).max(now - Duration::from_secs_f64(burst / share)) + price;
        // An answered probe still pays for its own try and the answer.
        self.deposits[node.index()] = (usize::from(is_awaited), price.mul_f64(refund));
    }

    /// Notes that a node has been heard, so that its last probe was not in vain.
    pub fn refund(&mut self, node: NodeId) {
        let (budget, deposit) = std::mem::take(&mut self.deposits[node.index()]);
        self.paid_at[budget] = self.paid_at[budget] - deposit;
    }
}
