//! Keeps a slow disk's ceiling above the fastest clock while that is not heard, or the first values after an outage would wait
//! for two commits (P6). That takes as many commits as listening does.
//!
//! Invariant: the reading is that of a clock which has lately been heard, moved on by the time since. So a restart goes no
//! further than if the link had stayed up. No wall clock plays a part, since that may be set at any time.

use std::time::Duration;

use rille_types::{DEADLINE, Time};
use rille_wire::intervals::ms;

use crate::values::clock::versions_in;

/// How long a clock is taken to run on. One that has been set right, or has left, must not be kept ahead for ever.
const LONGEST_SILENCE: Duration = Duration::from_secs(300);
/// Two commits that take no longer leave a value time to arrive.
const SLOW_COMMIT: Duration = ms(100);
/// A disk that has been slower is taken to be so again within this time.
const SLOW_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SilentClock {
    /// The fastest clock's reading when a value of it last came in time, and when that was.
    heard: Option<(u64, Time)>,
    slow_until: Time,
}

impl SilentClock {
    /// Notes the version of a brief value that is on its writer's clock.
    pub fn hear(&mut self, now: Time, version: u64) {
        let reading = self.extrapolate(now).unwrap_or(0);
        if version.saturating_add(versions_in(DEADLINE)) >= reading {
            self.heard = Some((version.max(reading), now));
        }
    }

    pub fn note_commit(&mut self, now: Time, took: Duration) {
        if took > SLOW_COMMIT {
            self.slow_until = now + SLOW_MEMORY;
        }
    }

    /// What the ceiling should be ready for, if commits are too slow to raise it when a value comes.
    pub fn reading(&self, now: Time) -> Option<u64> {
        self.extrapolate(now).filter(|_| now < self.slow_until)
    }

    fn extrapolate(&self, now: Time) -> Option<u64> {
        let (version, at) = self.heard.filter(|(_, at)| now < *at + LONGEST_SILENCE)?;
        Some(version.saturating_add(versions_in(now - at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slow_disk_follows_the_fastest_clock_and_not_for_ever() {
        let (mut clock, at) = (SilentClock::default(), |seconds| Time::ZERO + Duration::from_secs(seconds));
        let version = |seconds| versions_in(Duration::from_secs(seconds));
        clock.hear(at(0), version(30));
        clock.note_commit(at(0), ms(50));
        assert_eq!(clock.reading(at(1)), None);
        clock.note_commit(at(1), ms(300));
        assert_eq!([60, 61].map(|now| clock.reading(at(now))), [Some(version(90)), None]);

        clock.note_commit(at(250), ms(300));
        clock.hear(at(250), version(250));
        assert_eq!([299, 300].map(|now| clock.reading(at(now))), [Some(version(329)), None]);
        clock.hear(at(301), version(301));
        assert_eq!(clock.reading(at(302)), Some(version(302)));
    }
}
