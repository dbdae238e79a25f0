//! Measures the rate at which one sender's frames come, which the listener then tells it.
//!
//! A frame took no longer than the time since it was made, nor than the time since the one before it arrived. So one
//! quick frame shows that a link is fast. A slow one may have waited for the channel. So it takes a row of them,
//! each behind the last, or many while other frames find the channel free.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;
use rille_wire::rate::Rate;

/// A shorter frame's time is mostly overhead.
const LEAST_BYTES: usize = 200;
/// So many slow frames in a row lower the rate. On a shared channel one of them will have followed the last without a rival's between.
const SLOW_FRAMES: u32 = 6;
/// Hosts hold frames up for moments too, which made a cable of 1 Gbps pass for 30 Mbps. So a frame of a row has waited this long,
/// and a row whose mean counts has lasted this long.
const LEAST_QUEUE: Duration = Duration::from_micros(500);
const LEAST_ROW: Duration = ms(10);
/// The rate also falls after this many slow frames that came singly, if this many other frames have meanwhile waited for under a quarter of their time.
const SINGLE_FRAMES: u32 = 16;
const PROMPT_FRAMES: u32 = 4;
/// There a frame is slow below this share of the rate, which one retransmission or one rival's frame does not explain.
const SLOW_SHARE: f64 = 0.4;
/// With unicast it must also take this long, and a row must have this many frames waiting. Otherwise the sender's frames for others passed for
/// slowness, which cost three nodes at 20 Mbps 15%.
const SLOW_TIME: Duration = ms(4);
const QUEUED_FRAMES: u32 = 3;
/// The rate grows by this power of e in a second at most, and by this one for a while after it has been lowered. A shaper
/// passes single frames at once, however slow it is.
const GROWTH: f64 = 7.0;
const WARY_GROWTH: f64 = 0.5;
const WARY_TIME: Duration = Duration::from_secs(5);
/// One frame counts for no more of that second.
const GROWTH_STEP: Duration = ms(100);
/// A rate that is off by this factor from the one last told is worth a frame.
pub const NEWS_FACTOR: f64 = 1.3;

#[derive(Clone, Copy)]
pub struct Gauge {
    pub rate: Rate,
    /// How long the last frame took, and how much of that it waited.
    pub transit: Duration,
    pub wait: Duration,
    /// The rate that the sender was last told, and when.
    pub told: (Rate, Time),
    arrived: Time,
    lowered_at: Option<Time>,
    slow: SlowFrames,
}

/// The large frames since the last quick one.
#[derive(Clone, Copy, Default)]
struct SlowFrames {
    count: u32,
    /// The highest rate that one of them shows, with its time.
    best: Option<(Rate, Duration)>,
    /// The last of them that have each waited behind the one before: how many, their bytes and their time.
    row: (u32, usize, Duration),
    /// How long the first of that row took.
    first_transit: Duration,
    /// The other frames that have come promptly meanwhile.
    prompt: u32,
}

/// A frame that has arrived.
pub struct Passage {
    pub arrived: Time,
    /// Of its packet.
    pub bytes: usize,
    /// Whether it is nearly as long as its sender makes any.
    pub is_large: bool,
    /// The most that it can show if it is not.
    pub small_limit: Rate,
    /// Whether frames that this node does not hear may have come between it and the last.
    pub is_interleaved: bool,
    /// Its time on the way, less the link's steady delay.
    pub transit: Duration,
    /// What each frame takes of a channel that others share, beside its bytes. `None` for a link with air of its own.
    pub overhead: Option<Duration>,
}

impl Gauge {
    pub fn new(rate: Rate) -> Self {
        Self {
            rate,
            transit: Duration::ZERO,
            wait: Duration::ZERO,
            told: (rate, Time::ZERO),
            arrived: Time::ZERO,
            lowered_at: None,
            slow: SlowFrames::default(),
        }
    }

    /// Notes a frame, and keeps the rate between `least` and `most`.
    pub fn hear(&mut self, passage: Passage, [least, most]: [Rate; 2]) {
        let Passage { arrived, bytes, is_large, small_limit, is_interleaved, transit, overhead } = passage;
        let gap = arrived - std::mem::replace(&mut self.arrived, arrived);
        let time = transit.min(gap.saturating_sub(overhead.unwrap_or_default()).max(gap / 4));
        let shown = Rate::of_bytes(bytes, time);
        let has_queued =
            gap * if is_interleaved { QUEUED_FRAMES } else { 1 } < transit && transit > LEAST_QUEUE;
        let is_slow = shown < self.rate.times(SLOW_SHARE) && (time > SLOW_TIME || !is_interleaved)
            || has_queued && overhead.is_none();
        // A link's steady delay includes the time of its quickest frame, so one that is little longer seems to take none.
        // On a broadcast radio its own time therefore counts only if it is large.
        let is_telling = is_large || time < transit || overhead.is_none() || is_interleaved;
        if !has_queued {
            self.slow.row = Default::default();
        }
        if is_slow && is_large {
            let SlowFrames { count, best, row, first_transit, prompt } = &mut self.slow;
            // Behind a slow link the wait grows. Frames that have waited for this host seem ever quicker.
            if row.0 == 0 || overhead.is_none() && transit < *first_transit {
                (*row, *first_transit) = (Default::default(), transit);
            }
            (*count, *best) = (*count + 1, (*best).max(Some((shown, time))));
            *row = (row.0 + 1, row.1 + bytes, row.2 + time);
            let best = best.map_or(shown, |(rate, _)| rate);
            if row.0 > SLOW_FRAMES && (row.2 > LEAST_ROW || overhead.is_some()) {
                let mean = Rate::of_bytes(row.1, row.2).min(self.rate.times(NEWS_FACTOR));
                (self.rate, self.slow) =
                    (if overhead.is_some() { best } else { mean }, SlowFrames::default());
                self.lowered_at = Some(arrived);
            } else if *count >= SINGLE_FRAMES && *prompt >= PROMPT_FRAMES {
                (self.rate, self.slow) = (best, SlowFrames::default());
            }
        } else if !is_slow && bytes >= LEAST_BYTES && is_telling {
            let is_wary = self.lowered_at.is_some_and(|at| arrived < at + WARY_TIME);
            let growth = gap.min(GROWTH_STEP).as_secs_f64() * if is_wary { WARY_GROWTH } else { GROWTH };
            // The error of a small frame's own time is as long as that time on a radio of the nominal rate.
            let shown =
                if is_interleaved && !is_large && time == transit { shown.min(small_limit) } else { shown };
            (self.rate, self.slow) =
                (shown.clamp(self.rate, self.rate.times(growth.exp())), SlowFrames::default());
        }
        self.rate = self.rate.clamp(least, most);
        (self.transit, self.wait) = (transit, transit.saturating_sub(self.rate.bytes_time(bytes)));
    }

    /// Notes how long a frame of any sender has waited.
    pub fn note_wait(&mut self, wait: Duration) {
        self.slow.prompt += u32::from(self.slow.best.is_some_and(|(_, time)| wait < time / 4));
    }

    /// Whether the sender goes by a rate that is far off.
    pub fn has_news(&self) -> bool {
        self.rate.max(self.told.0) > self.rate.min(self.told.0).times(NEWS_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate after frames that are made a millisecond apart, and of which each holds the link for `micros`.
    fn measure(overhead: Option<Duration>, micros: impl Fn(u64) -> u64) -> u64 {
        let declared = Rate::of_bytes(1250, ms(1));
        let (mut gauge, mut free) = (Gauge::new(declared), 0);
        for frame in 1..100 {
            free = free.max(frame * 1000) + micros(frame);
            let transit = Duration::from_micros(free - frame * 1000);
            gauge.hear(
                Passage {
                    arrived: Time(free),
                    bytes: 1250,
                    is_large: true,
                    small_limit: Rate::MOST,
                    is_interleaved: overhead.is_some(),
                    transit,
                    overhead,
                },
                [Rate::LEAST, declared],
            );
        }
        gauge.rate.bits_a_second()
    }

    #[test]
    fn frames_that_have_waited_for_the_listeners_host_show_no_slow_link() {
        let mut gauge = Gauge::new(Rate::MOST);
        for frame in 0..100 {
            let (arrived, transit) = (Time(frame * 400), Duration::from_micros(12_000 - frame * 100));
            let passage = Passage {
                arrived,
                bytes: 1250,
                is_large: true,
                small_limit: Rate::MOST,
                is_interleaved: false,
                transit,
                overhead: None,
            };
            gauge.hear(passage, [Rate::LEAST, Rate::MOST]);
        }
        assert_eq!(gauge.rate, Rate::MOST);
    }

    #[test]
    fn a_slow_link_is_told_from_a_busy_channel() {
        assert_eq!(measure(None, |_| 10_000), 1_000_000);
        assert_eq!(measure(Some(Duration::ZERO), |_| 10_000), 1_000_000);
        assert_eq!(measure(Some(Duration::ZERO), |frame| 1000 + frame % 5 * 2000), 10_000_000);
    }
}
