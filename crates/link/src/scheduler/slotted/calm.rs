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
/// Where bulk has less of the frames' air, guards are what keeps reports and relayed parts from taking the air that tries need.
const LEAST_BULK_SHARE: f64 = 0.15;
/// That share covers about this long, and after a jam a node waits as long.
const MEMORY: Duration = ms(2000);
/// The round grows only once the traffic has allowed it for this long.
const ROUND_HOLD: Duration = ms(1000);

pub struct Calm {
    /// It is calm from then on, while bulk waits.
    from: Time,
    /// The seconds of air that frames around here have lately taken, those of them that bulk has, and when the last frame was noted.
    air: f64,
    bulk_air: f64,
    noted_at: Time,
    busy_until: Time,
    /// The longest round, and when the traffic last allowed no longer one.
    round: Duration,
    round_at: Time,
}

impl Calm {
    pub fn new(now: Time) -> Self {
        Self {
            from: now,
            air: 0.0,
            bulk_air: 0.0,
            noted_at: now,
            busy_until: now,
            round: Duration::ZERO,
            round_at: now,
        }
    }

    /// Notes a frame that was sent or heard, and the share of its `air` that bulk has.
    pub fn note_frame(&mut self, now: Time, air: Duration, bulk_share: f64) {
        let kept = (-(now - std::mem::replace(&mut self.noted_at, now)).div_duration_f64(MEMORY)).exp();
        self.air = self.air * kept + air.as_secs_f64();
        self.bulk_air = self.bulk_air * kept + air.as_secs_f64() * bulk_share;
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
        if is_jammed {
            self.from = now + MEMORY;
        }
        let lacks_air = medium.has_hidden && self.bulk_air < self.air * LEAST_BULK_SHARE;
        let met_at = links.neighbours.iter().map(|node| links.session(node).since).max();
        let met_at = met_at.filter(|_| !links.is_greeting(now)).unwrap_or(now);
        (now >= self.from.max(met_at + MEETING_TIME) && now < self.busy_until && !lacks_air)
            .then_some(self.round)
    }
}
