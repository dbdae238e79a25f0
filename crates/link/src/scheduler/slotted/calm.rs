//! Says when a crowd's channel is *calm*, so that its rounds may be long and a serial radio needs no guards.
//! `journal/long-rounds.md` has the runs.
//!
//! Each node judges by what it measures, and tells nobody. Neighbours measure much the same, and where they differ no frame is
//! destroyed: only open slots are ever long, and those merely spread frames out.
//!
//! Invariant: a meeting, a jam or a lack of air ends a calm at once, and the longest round falls as soon as the traffic asks.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

use crate::Links;
use crate::scheduler::Medium;

/// A meeting lasts this long after its last new neighbour, and a channel stays busy for twice as long after bulk last waited.
const MEETING_TIME: Duration = ms(1000);
/// A jam is a queue of the first length, or a lasting one of the second.
const JAM: [Duration; 2] = [ms(100), ms(60)];
/// Below this load, guards are what keeps reports and relayed parts from taking the air that tries need.
const LEAST_LOAD: f64 = 0.7;
/// After a jam or a lack of air a node waits for this long. That doubles with each calm which ends so, until one has lasted the longest wait.
const WAITS: [Duration; 2] = [ms(2000), ms(32_000)];
/// The round grows only once the traffic has allowed it for this long.
const ROUND_HOLD: Duration = ms(1000);

pub struct Calm {
    /// It is calm from then on, while bulk waits.
    from: Time,
    wait: Duration,
    is_calm: bool,
    busy_until: Time,
    /// The longest round, and when the traffic last allowed no longer one.
    round: Duration,
    round_at: Time,
}

impl Calm {
    pub fn new(now: Time) -> Self {
        Self {
            from: now,
            is_calm: false,
            wait: WAITS[0],
            busy_until: now,
            round: Duration::ZERO,
            round_at: now,
        }
    }

    /// Follows the channel, and the `longest` round that the traffic allows. In a calm, returns the longest to use.
    pub fn advance(
        &mut self,
        now: Time,
        medium: &Medium,
        links: &Links,
        longest: Duration,
    ) -> Option<Duration> {
        links.crowd()?;
        if longest <= self.round || now > self.round_at + ROUND_HOLD {
            (self.round, self.round_at) = (longest, now);
        }
        if medium.is_busy {
            self.busy_until = now + MEETING_TIME * 2;
        }
        let is_jammed = medium.queue(now) > JAM[0] || medium.lasting_queue(now) > JAM[1];
        if is_jammed || medium.has_hidden && medium.pacer.load() < LEAST_LOAD {
            if self.is_calm {
                let is_relapse = now < self.from + WAITS[1];
                self.wait = if is_relapse { (self.wait * 2).min(WAITS[1]) } else { WAITS[0] };
            }
            self.from = self.from.max(now + self.wait);
        }
        let met_at = links.neighbours.iter().map(|node| links.session(node).since).max();
        let met_at = met_at.filter(|_| !links.is_greeting(now)).unwrap_or(now);
        self.is_calm = now >= self.from && now >= met_at + MEETING_TIME && now < self.busy_until;
        self.is_calm.then_some(self.round)
    }
}
