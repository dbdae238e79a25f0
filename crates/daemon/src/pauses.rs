//! Notices that the node has stood still, so that a write which gives no time counts as having waited through that (P5).

use std::time::Duration;

use rille_types::Time;

/// A turn that is this late shows a pause.
const LATE: Duration = Duration::from_millis(250);
/// How long the node may take after a pause to read what has waited in its sockets.
const BACKLOG: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pauses {
    /// When the node was last seen running, and by when it was to run again.
    running: Option<(Time, Time)>,
    /// The earliest that the last pause can have begun, and until when requests may be from then.
    last: (Time, Time),
}

impl Pauses {
    /// Notes the end of a turn of the driver.
    pub fn end_turn(&mut self, now: Time, wake_at: Time) {
        self.earliest_arrival(now);
        self.running = Some((now, wake_at.max(now)));
    }

    /// The earliest time at which a request that is read now can have reached the node.
    pub fn earliest_arrival(&mut self, now: Time) -> Time {
        if let Some((seen, _)) = self.running.filter(|(_, due)| now - *due > LATE) {
            self.last = (self.arrival_at(seen), now + BACKLOG);
            self.running = Some((now, now));
        }
        self.arrival_at(now)
    }

    fn arrival_at(&self, read: Time) -> Time {
        if read < self.last.1 { self.last.0 } else { read }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(millis * 1000)
    }

    #[test]
    fn only_what_is_read_just_after_a_pause_counts_from_its_start() {
        for driver_is_first in [false, true] {
            let mut pauses = Pauses::default();
            pauses.end_turn(at(1000), at(1500));
            assert_eq!(pauses.earliest_arrival(at(1700)), at(1700));
            // The second pause begins before the node has read what waited through the first.
            for woken in [13_000, 20_000] {
                if driver_is_first {
                    pauses.end_turn(at(woken), at(woken + 500));
                }
                assert_eq!(pauses.earliest_arrival(at(woken + 1)), at(1000));
            }
            pauses.end_turn(at(20_100), at(20_500));
            assert_eq!(pauses.earliest_arrival(at(20_300)), at(20_300));
        }
    }
}
