//! Notices that the node has stood still, so that a write which gives no time counts as having waited through that (P5).

use std::time::Duration;

use rille_types::Time;

/// A turn that is this late shows a pause.
const LATE: Duration = Duration::from_millis(250);
/// How long the node may have to run after a pause to read what has waited in its sockets.
const BACKLOG: Duration = Duration::from_millis(250);
/// Meanwhile it takes turns this often, which show that it is running.
const TURN_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Pauses {
    /// When the node was last seen running, and by when it was to run again.
    running: Option<(Time, Time)>,
    /// For each recent pause, the earliest that it can have begun, and until when requests may be from then.
    recent: Vec<(Time, Time)>,
}

impl Pauses {
    /// Notes the end of a turn of the driver. Returns when the next is due.
    pub fn end_turn(&mut self, now: Time, wake_at: Time) -> Time {
        let has_backlog = self.earliest_arrival(now) < now;
        let wake_at = if has_backlog { wake_at.min(now + TURN_GAP) } else { wake_at };
        self.running = Some((now, wake_at.max(now)));
        wake_at
    }

    /// The earliest time at which a request that is read now can have reached the node.
    pub fn earliest_arrival(&mut self, now: Time) -> Time {
        if let Some((seen, _)) = self.running.filter(|(_, due)| now - *due > LATE) {
            self.recent.retain(|(_, until)| seen < *until);
            self.recent.iter_mut().for_each(|(_, until)| *until += now - seen);
            self.recent.push((seen, now + BACKLOG));
            self.running = Some((now, now));
        }
        self.recent.iter().find(|(_, until)| now < *until).map_or(now, |(began, _)| *began)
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

    #[test]
    fn a_pause_stops_counting_once_the_node_has_run_long_enough_between_later_ones() {
        let mut pauses = Pauses::default();
        for second in 0..20 {
            let mut now = at(second * 1000);
            assert!(now - pauses.earliest_arrival(now) <= Duration::from_secs(3));
            while now < at(second * 1000 + 100) {
                now = pauses.end_turn(now, now + Duration::from_millis(500));
            }
        }
    }
}
