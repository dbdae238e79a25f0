//! Looks for neighbours that unicast reaches fast. A *scout* is two short frames, and is answered if they come close together.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;

/// What a scout's second frame takes at the base rate, beside its overhead. A fast frame's whole airtime must be less.
pub const SCOUT_TIME: Duration = Duration::from_micros(800);
/// The backlog in frames that is worth a search: before pipes have been seen on this radio, and afterwards.
const LEAST_FRAMES: [u64; 2] = [1000, 10];
/// The share of the air in which all nodes together search: at those times, and while they are eager.
const SHARES: [f64; 3] = [0.004, 0.008, 0.1];
/// Most radios have no fast link. Until a pipe has been seen, each so many scouts add one to the factor by which the first share is cut, up to this.
const TIRING_SCOUTS: u32 = 32;
const MOST_TIRING: u32 = 4;
/// Eager scouts and probes are paid from a credit of air. All nodes together begin with the first amount, and save up to the second.
/// From a debt as large as the first, no scout leaves.
const CREDITS: [f64; 2] = [0.6, 1.5];
/// They earn this share of the time, and this share of the air that broadcasts would have taken for their pipes' bulk.
const INCOME: f64 = 0.01;
const PIPE_INCOME: f64 = 0.02;
/// Links seldom change singly. So for this long after a pipe has ended or the first has begun, the search is eager.
const EAGER_TIME: Duration = ms(2500);
/// A neighbour then gets this many scouts, and so does a new one. One that can only be a relay gets one. They are this far apart.
const EAGER_SCOUTS: u32 = 3;
const LEAST_GAP: Duration = ms(150);
/// Pipes count as seen for this long.
const SEEN_TIME: Duration = ms(120_000);
/// A neighbour that can only be a relay, and knows no way yet, waits this many times longer.
const RELAY_PATIENCE: u32 = 4;
/// The rest after a pipe that was not worth it, which grows fourfold so many times.
const FIRST_REST: Duration = ms(500);
const MOST_GROWTHS: u32 = 4;

pub struct Scouting {
    me: NodeId,
    targets: Vec<Prospect>,
    /// The neighbours that lack this node's backlog, and its frames.
    wanting: NodeSet,
    frames: u64,
    scouted_at: Time,
    scouts: u32,
    seen_until: Time,
    eager_until: Time,
    /// In seconds, as if all of the `sharers` did as this node does.
    credit: f64,
    sharers: f64,
    /// Whether the channel has no air to spare. The search is then as if no pipe had been seen, and never eager.
    is_strained: bool,
    updated: Time,
}

#[derive(Clone, Copy, Default)]
struct Prospect {
    scouted_at: Time,
    /// The scouts that have not been answered, since it was last likely that one would be.
    misses: u32,
    failures: u32,
    rests_until: Time,
}

impl Scouting {
    pub fn new(size: usize, me: NodeId, now: Time) -> Self {
        Self {
            me,
            targets: vec![Prospect::default(); size],
            wanting: NodeSet::EMPTY,
            frames: 0,
            scouted_at: now,
            scouts: 0,
            seen_until: Time::ZERO,
            eager_until: Time::ZERO,
            credit: CREDITS[0],
            sharers: 1.0,
            is_strained: false,
            updated: now,
        }
    }

    /// Follows the time, and the number of nodes that share the air.
    pub fn advance(&mut self, now: Time, sharers: usize, is_strained: bool) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        self.credit = (self.credit + elapsed.as_secs_f64() * INCOME).min(CREDITS[1]);
        (self.sharers, self.is_strained) = (sharers as f64, is_strained);
    }

    /// Notes bulk that a pipe has sent, which would have taken this `air` in a broadcast.
    pub fn earn(&mut self, air: Duration) {
        self.credit += air.as_secs_f64() * self.sharers * PIPE_INCOME;
    }

    /// Notes that of scouts or probes. Jitter makes many scouts seem quick.
    pub fn charge(&mut self, air: Duration) {
        self.credit -= air.as_secs_f64() * self.sharers;
    }

    /// Notes that probes have taken so much less than they were charged.
    pub fn refund(&mut self, air: Duration) {
        self.credit += air.as_secs_f64() * self.sharers;
    }

    pub fn note_backlog(&mut self, wanting: NodeSet, frames: u64) {
        (self.wanting, self.frames) = (wanting, frames);
    }

    /// Whether a pipe to `node` would have work, and is worth a try.
    pub fn is_wanted(&self, now: Time, node: NodeId) -> bool {
        self.frames >= LEAST_FRAMES[usize::from(!self.is_strained)]
            && self.wanting.contains(node)
            && now >= self.targets[node.index()].rests_until
    }

    fn may_be_eager(&self) -> bool {
        self.credit > 0.0 && !self.is_strained
    }

    pub fn is_in_debt(&self) -> bool {
        self.credit < -CREDITS[0]
    }

    pub fn has_seen(&self, now: Time) -> bool {
        now < self.seen_until
    }

    /// Notes that there is a pipe around here.
    pub fn note_pipe(&mut self, now: Time) {
        if !self.has_seen(now) {
            self.hurry(now);
        }
        self.seen_until = now + SEEN_TIME;
    }

    /// Notes that links have changed. Returns whether that is news.
    pub fn hurry(&mut self, now: Time) -> bool {
        let is_news = now >= self.eager_until;
        if is_news {
            self.eager_until = now + EAGER_TIME;
            self.targets.iter_mut().for_each(|target| target.misses = 0);
        }
        is_news
    }

    /// Notes that the link to `node` is new, or fast in the other direction.
    pub fn favour(&mut self, node: NodeId) {
        self.targets[node.index()].misses = 0;
    }

    /// The next scout's time and addressee, of `nodes`. `relays` may bring records nearer to their recipients, and those `on_way` are known to.
    /// A scout from each node around here takes `round`.
    pub fn next(
        &self,
        now: Time,
        nodes: NodeSet,
        [relays, on_way]: [NodeSet; 2],
        round: Duration,
    ) -> Option<(Time, NodeId)> {
        let has_seen = self.has_seen(now) && !self.is_strained;
        let has_backlog = self.frames >= LEAST_FRAMES[usize::from(has_seen)];
        if !has_backlog && !has_seen || self.is_in_debt() {
            return None;
        }
        let likely = on_way | if has_backlog { self.wanting } else { NodeSet::EMPTY };
        let vain = if self.seen_until == Time::ZERO { self.scouts } else { 0 };
        let tiring = MOST_TIRING.min(1 + vain / TIRING_SCOUTS);
        let turn = |node: NodeId| {
            let (target, is_likely) = (self.targets[node.index()], likely.contains(node));
            let is_eager = target.misses < if is_likely { EAGER_SCOUTS } else { 1 } && self.may_be_eager();
            let share = if is_eager { SHARES[2] } else { SHARES[usize::from(has_seen)] / f64::from(tiring) };
            let gap = round.div_f64(share);
            let at = (self.scouted_at + gap).max(target.scouted_at + LEAST_GAP).max(target.rests_until);
            let waited = (now - target.scouted_at) / if is_likely { 1 } else { RELAY_PATIENCE };
            // Each begins behind its own place, or all would call on the first node at once.
            (at.max(now), std::cmp::Reverse(waited), node < self.me, node)
        };
        (nodes & (likely | relays)).iter().map(turn).min().map(|(at, .., node)| (at, node))
    }

    /// Whether `node` has had only few scouts in vain.
    pub fn is_promising(&self, node: NodeId) -> bool {
        self.targets[node.index()].misses < EAGER_SCOUTS
    }

    pub fn note_scout(&mut self, now: Time, node: NodeId, air: Duration) {
        if self.may_be_eager() && self.is_promising(node) {
            self.charge(air);
        }
        self.scouts = self.scouts.saturating_add(1);
        let target = &mut self.targets[node.index()];
        (self.scouted_at, target.scouted_at, target.misses) = (now, now, target.misses.saturating_add(1));
    }

    /// Notes the answer to a scout. Returns how long that took, if it was awaited and under `longest`.
    pub fn take_answer(&mut self, now: Time, node: NodeId, longest: Duration) -> Option<Duration> {
        let target = &mut self.targets[node.index()];
        let trip = Some(now - target.scouted_at).filter(|trip| *trip < longest)?;
        let is_awaited = std::mem::take(&mut target.misses) > 0 || now < target.scouted_at + LEAST_GAP;
        // Where one link is fast, the next often is.
        if is_awaited && self.may_be_eager() {
            self.scouted_at = Time::ZERO;
        }
        is_awaited.then_some(trip)
    }

    /// Notes how a pipe has ended.
    pub fn note_end(&mut self, now: Time, node: NodeId, was_worth_it: bool) {
        let target = &mut self.targets[node.index()];
        if was_worth_it {
            target.failures = 0;
        } else {
            target.rests_until = now + FIRST_REST * 4_u32.pow(target.failures);
            target.failures = MOST_GROWTHS.min(target.failures + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of the air that unanswered scouts take in the second of two hours with a backlog.
    fn share_of_air(had_pipe: bool) -> f64 {
        let (air, hour, nodes) = (ms(3), Duration::from_secs(3600), NodeSet::of(NodeId(1)));
        let (mut search, mut now, mut taken) = (Scouting::new(2, NodeId(0), Time::ZERO), Time::ZERO, ms(0));
        search.note_backlog(nodes, LEAST_FRAMES[0]);
        if had_pipe {
            search.note_pipe(now);
        }
        while now < Time::ZERO + hour * 2 {
            (now, _) = search.next(now, nodes, Default::default(), air).unwrap();
            search.note_scout(now, NodeId(1), air);
            taken += air * u32::from(now > Time::ZERO + hour);
        }
        taken.div_duration_f64(hour)
    }

    #[test]
    fn scouts_grow_rare_only_on_a_radio_that_has_never_had_a_pipe() {
        let [never, once] = [false, true].map(share_of_air);
        assert!((0.0009..0.0011).contains(&never) && once > 0.0039, "{never} {once}");
    }
}
