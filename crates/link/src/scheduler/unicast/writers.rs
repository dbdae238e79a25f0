//! Estimates how many nodes have a time-sensitive record on its way at the same time.
//!
//! They share the air for probes, and cannot hear each other just when they need it. A team of which each node writes
//! every few seconds has far fewer than it has origins. Times here are in seconds.

use rille_types::{DEADLINE, NodeId, Time};

/// A node's duty covers about this long of the time in which it was heard.
const MEMORY: f64 = 10.0;
/// Until a node has been watched for about this long, it is taken to be like this one.
const PRIOR: f64 = 2.0;
/// One that is never heard may be dead, and in time counts for only this much.
const UNMET_WEIGHT: f64 = 0.3;

pub struct Writers {
    me: NodeId,
    duties: Vec<Duty>,
    expected: f64,
}

/// The share of the time in which a node has a record that can still arrive in time.
#[derive(Clone, Copy)]
struct Duty {
    /// Fading sums of the time: with such a record, in all, and of the prior.
    busy: f64,
    watched: f64,
    prior: f64,
    watched_at: Time,
    busy_until: Time,
}

impl Writers {
    pub fn new(me: NodeId, team_size: usize, now: Time) -> Self {
        let duty = Duty { busy: 0.0, watched: 0.0, prior: PRIOR, watched_at: now, busy_until: now };
        Self { me, duties: vec![duty; team_size], expected: 1.0 }
    }

    /// Notes that a node is there, and when it wrote its newest record if that is known.
    pub fn watch(&mut self, now: Time, node: NodeId, written: Option<Time>) {
        let duty = &mut self.duties[node.index()];
        let elapsed = (now - duty.watched_at).as_secs_f64().min(PRIOR);
        let (kept, until) = (1.0 - elapsed / MEMORY, written.map_or(Time::ZERO, |at| at + DEADLINE));
        duty.busy = duty.busy * kept + (until - duty.busy_until.max(now)).as_secs_f64();
        (duty.watched, duty.prior) = (duty.watched * kept + elapsed, duty.prior * kept);
        (duty.watched_at, duty.busy_until) = (now, duty.busy_until.max(until));

        let (own, unmet) = (self.own_duty(), (self.duties[self.me.index()].prior / PRIOR).max(UNMET_WEIGHT));
        let others = self.duties.iter().enumerate().filter(|(index, _)| *index != self.me.index());
        let shares = others.map(|(_, duty)| duty.share(if duty.watched > 0.0 { own } else { own * unmet }));
        self.expected = 1.0 + shares.sum::<f64>();
    }

    /// How many nodes can be expected to have such a record while this one has, counting it.
    pub fn expected(&self) -> f64 {
        self.expected
    }

    pub fn own_duty(&self) -> f64 {
        self.duties[self.me.index()].share(0.0)
    }
}

impl Duty {
    fn share(&self, guess: f64) -> f64 {
        ((self.busy + guess * self.prior) / (self.watched + self.prior)).min(1.0)
    }
}
