//! Notices that the node has stood still, so that a write which gives no time counts as having waited through that (P5).

use std::time::Duration;

use rille_types::Time;

/// The driver takes at least this many turns in the life of the briefest type. A turn that is half a gap late shows a
/// pause. So a write without a time loses under a tenth of that life to the pauses that go unnoticed.
const TURNS_IN_A_LIFE: u32 = 16;
/// The bounds of that gap. An idle node takes turns at the longer one anyway.
const GAPS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(500)];
/// How long the node may have to run after a pause to read what has waited in its sockets.
const BACKLOG: Duration = Duration::from_millis(250);
/// Meanwhile it takes turns this often, which show that it is running.
const TURN_GAP: Duration = Duration::from_millis(10);

pub struct Pauses {
    /// The longest time between turns.
    gap: Duration,
    /// When the node was last seen running, and by when it was to run again.
    running: Option<(Time, Time)>,
    /// For each recent pause, the earliest that it can have begun, and until when requests may be from then.
    recent: Vec<(Time, Time)>,
}

impl Pauses {
    /// `life` is the shortest expiry of the team's types.
    pub fn new(life: Duration) -> Self {
        Self { gap: (life / TURNS_IN_A_LIFE).clamp(GAPS[0], GAPS[1]), running: None, recent: Vec::new() }
    }

    /// Notes the end of a turn of the driver. Returns when the next is due.
    pub fn end_turn(&mut self, now: Time, wake_at: Time) -> Time {
        let has_backlog = self.pause_start(now) < now;
        let wake_at = wake_at.min(now + if has_backlog { TURN_GAP.min(self.gap) } else { self.gap });
        self.running = Some((now, wake_at.max(now)));
        wake_at
    }

    /// The earliest time at which a request that is read now can have reached the node.
    pub fn earliest_arrival(&mut self, now: Time) -> Time {
        self.pause_start(now) - self.gap * 3 / 2
    }

    /// The same if every pause were noticed.
    fn pause_start(&mut self, now: Time) -> Time {
        if let Some((seen, _)) = self.running.filter(|(_, due)| now - *due > self.gap / 2) {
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
            let mut pauses = Pauses::new(Duration::MAX);
            pauses.end_turn(at(1000), at(1500));
            assert_eq!(pauses.pause_start(at(1700)), at(1700));
            // The second pause begins before the node has read what waited through the first.
            for woken in [13_000, 20_000] {
                if driver_is_first {
                    pauses.end_turn(at(woken), at(woken + 500));
                }
                assert_eq!(pauses.pause_start(at(woken + 1)), at(1000));
            }
            pauses.end_turn(at(20_100), at(20_500));
            assert_eq!(pauses.pause_start(at(20_300)), at(20_300));
        }
    }

    #[test]
    fn a_pause_stops_counting_once_the_node_has_run_long_enough_between_later_ones() {
        let mut pauses = Pauses::new(Duration::MAX);
        for second in 0..20 {
            let mut now = at(second * 1000);
            assert!(now - pauses.pause_start(now) <= Duration::from_secs(3));
            while now < at(second * 1000 + 100) {
                now = pauses.end_turn(now, now + Duration::from_millis(500));
            }
        }
    }

    #[test]
    fn no_pause_is_too_short_to_count() {
        for millis in 0..400 {
            let mut pauses = Pauses::new(Duration::from_millis(200));
            pauses.end_turn(at(1000), at(1500));
            pauses.end_turn(at(1000 + millis), at(1500));
            assert!((at(980)..=at(1000)).contains(&pauses.earliest_arrival(at(1000 + millis))), "{millis}");
        }
    }
}
