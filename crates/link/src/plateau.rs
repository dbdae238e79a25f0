//! Tells a way that has become longer from a queue.
//!
//! Both make frames take longer than the quickest did. But a queue does not stand still: it drains when bulk pauses for it, and
//! otherwise grows or swings. So a wait whose low points stay level is the way's own delay. The more they scatter, as with
//! jitter, the longer that takes to show. Records are late meanwhile, so a wait that jumps to a sharp floor is believed sooner.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

/// Bulk pauses for a queue of this length. A shorter one may be level because the pacer holds it so.
pub const LEAST_STEP: Duration = ms(50);
/// Each low point is the least wait in this time.
const WINDOW: Duration = ms(250);
/// The fewest low points that show a plateau, and by how much they may differ. Twice as many may differ by four times that.
const FEWEST: u32 = 5;
const SCATTER: Duration = ms(3);
/// No more are kept than this, and they never differ by more than this part of the plateau's height.
const MOST: usize = 32;
const SCATTER_DIVISOR: u32 = 4;
/// A floor is sharp once so many frames have touched it, to within this. They are so far apart that they did not wait together.
const TOUCHES: u32 = 3;
const TOUCH_SCATTER: Duration = ms(1);
const TOUCH_GAP: Duration = ms(50);

#[derive(Clone, Debug, Default)]
pub struct Plateau {
    /// The low points since the last short wait, the newest first.
    lows: VecDeque<Duration>,
    window_end: Time,
    /// The last short wait, and the least since.
    short: Duration,
    floor: Option<WaitFloor>,
}

/// A least wait, how many frames have had it, and when the last did.
#[derive(Clone, Debug)]
struct WaitFloor {
    wait: Duration,
    touches: u32,
    touched_at: Time,
}

impl Plateau {
    /// Notes the `wait` of a frame, whose own bytes may have taken `own_time`. Returns by how much the way has turned out to be longer.
    pub fn rise(&mut self, now: Time, wait: Duration, own_time: Duration) -> Duration {
        if wait < LEAST_STEP {
            *self = Self { short: wait, ..Self::default() };
        } else if wait > own_time && self.is_sharp_floor(now, wait) {
            *self = Self::default();
            return wait;
        } else if let Some(low) = self.lows.front_mut().filter(|_| now < self.window_end || wait <= own_time)
        {
            *low = wait.min(*low);
        } else if let Some(height) = self.height() {
            *self = Self::default();
            return height.min(wait);
        } else if wait > own_time {
            self.lows.truncate(MOST - 1);
            self.lows.push_front(wait);
            self.window_end = now + WINDOW;
        }
        Duration::ZERO
    }

    /// Notes a long wait. Returns whether waits have just jumped to it, and keep returning to it.
    fn is_sharp_floor(&mut self, now: Time, wait: Duration) -> bool {
        self.floor.take_if(|floor| wait + TOUCH_SCATTER < floor.wait);
        let floor = self.floor.get_or_insert(WaitFloor { wait, touches: 1, touched_at: now });
        if wait > floor.wait + TOUCH_SCATTER || now < floor.touched_at + TOUCH_GAP {
            return false;
        }
        (floor.touches, floor.touched_at) = (floor.touches + 1, now);
        floor.touches >= TOUCHES && self.lows.len() <= FEWEST as usize && wait > self.short + LEAST_STEP / 2
    }

    fn height(&self) -> Option<Duration> {
        let (mut least, mut most) = (Duration::MAX, Duration::ZERO);
        self.lows.iter().zip(1..).find_map(|(&low, count)| {
            (least, most) = (least.min(low), most.max(low));
            let scatter = (SCATTER * count * count / (FEWEST * FEWEST)).min(least / SCATTER_DIVISOR);
            (count >= FEWEST && most - least <= scatter).then_some(least)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first rise in a minute of ten frames a second, and its frame. All times are in milliseconds.
    fn first_rise(own_time: u64, wait: impl Fn(u64) -> u64) -> Option<(u64, u128)> {
        let mut plateau = Plateau::default();
        let rise = |frame| {
            (frame, plateau.rise(Time::ZERO + ms(frame * 100), ms(wait(frame)), ms(own_time)).as_millis())
        };
        (0..600).map(rise).find(|(_, rise)| *rise > 0)
    }

    #[test]
    fn a_level_wait_is_soon_the_ways_own_and_one_with_jitter_later() {
        assert_eq!(first_rise(10, |frame| 400 + frame % 2 * 30), Some((4, 400)));
        assert_eq!(first_rise(10, |frame| 400 + frame.min(1) * 2 + frame % 2 * 30), Some((15, 400)));
        let jittery = first_rise(10, |frame| 400 + frame * frame * 37 % 101);
        assert!(matches!(jittery, Some((16..100, 400..420))), "{jittery:?}");
    }

    #[test]
    fn a_queue_that_grows_drains_swings_or_is_short_stays_a_queue() {
        assert_eq!(first_rise(10, |frame| 60 + frame * 3), None);
        assert_eq!(first_rise(10, |frame| 2000 - frame * 3), None);
        assert_eq!(first_rise(10, |frame| 300 + (frame % 40).abs_diff(20) * 10), None);
        assert_eq!(first_rise(10, |_| 30), None);
    }

    #[test]
    fn long_frames_on_a_slow_link_show_no_longer_way() {
        assert_eq!(first_rise(240, |_| 190), None);
    }
}
