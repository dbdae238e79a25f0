//! Has a listener report a growing queue at once, on a broadcast radio that has proved fast.
//!
//! Behind a shaper or a slow bridge, senders may go by many times the real rate. Until the listener's next home frame they would queue
//! that many rounds of bulk. So a frame leaves for the report alone, and again while the wait keeps growing.
//!
//! A wait shows the queue as it was when its frame left, and how fast waits grow *forecasts* what has been added since. On a busy channel
//! they grow for a moment too, and a pause for that wastes air. So each forecast is checked, and the alarm is mute while most are wrong.

use std::time::Duration;

use rille_types::Time;
use rille_wire::intervals::ms;

/// A forecast needs waits that have grown with each large frame for this long, as fast as for this overshoot.
const LEAST_TIME: Duration = ms(30);
const LEAST_OVERSHOOT: f64 = 1.5;
/// Senders are taken to overshoot by no more than this factor.
const MOST_OVERSHOOT: f64 = 5.0;
/// It was wrong if no wait reaches the first share of it, and right if one reaches the second, and this many times the queue's target.
const WRONG_SHARE: f64 = 0.35;
const RIGHT_SHARE: f64 = 0.75;
const RIGHT_TARGETS: u32 = 3;
/// Where waits scatter too much for single frames to be timed, they often grow by chance. The target then counts this many times.
pub const UNSTEADY_TARGETS: u32 = 2;
/// The lead of either kind counts up to this.
const MOST_LEAD: i8 = 3;

#[derive(Default)]
pub struct QueueAlarm {
    /// The wait of the last large frame, and the arrival and the wait of the one since which they have grown.
    last: Duration,
    first: (Time, Duration),
    /// The queue that has been reported since, and from when another report is due.
    reported: Duration,
    due: Option<Time>,
    forecast: Option<Forecast>,
    /// By how many the right forecasts lead the wrong.
    lead: i8,
}

struct Forecast {
    queue: Duration,
    /// The longest wait since, and by when that queue will have shown.
    longest: Duration,
    shown_by: Time,
}

impl QueueAlarm {
    /// Notes the `wait` of a large frame. Neighbours have `told` of a queue, and bulk pauses for one of about twice the `target`.
    pub fn hear(&mut self, arrived: Time, wait: Duration, told: Duration, target: Duration) {
        self.check_forecast(arrived, wait, target);
        if wait <= std::mem::replace(&mut self.last, wait) || wait < ms(1) {
            (self.first, self.reported, self.due) = ((arrived, wait), Duration::ZERO, None);
            return;
        }
        let time = arrived - self.first.0;
        let overshoot = time.div_duration_f64(time.saturating_sub(wait - self.first.1)).min(MOST_OVERSHOOT);
        let queue = wait.mul_f64(overshoot);
        if time < LEAST_TIME || overshoot < LEAST_OVERSHOOT || wait < target || queue < target * 2 {
            return;
        }
        self.forecast.get_or_insert(Forecast { queue, longest: wait, shown_by: arrived + queue });
        if self.lead >= 0 && queue > self.reported.max(told) + target {
            (self.reported, self.due) = (queue, Some(arrived));
        }
    }

    fn check_forecast(&mut self, arrived: Time, wait: Duration, target: Duration) {
        if let Some(Forecast { queue, longest, .. }) = self.forecast.take_if(|it| arrived > it.shown_by) {
            let is_right = longest >= queue.mul_f64(RIGHT_SHARE).max(target * RIGHT_TARGETS);
            let is_wrong = longest < queue.mul_f64(WRONG_SHARE);
            self.lead = (self.lead + i8::from(is_right) - i8::from(is_wrong)).clamp(-MOST_LEAD, MOST_LEAD);
            tracing::trace!(?queue, ?longest, self.lead, "forecast");
        }
        self.forecast.iter_mut().for_each(|it| it.longest = it.longest.max(wait));
    }

    /// Since when a report has been due.
    pub fn due(&self) -> Option<Time> {
        self.due
    }

    /// The queue to report in the frame that leaves now.
    pub fn take_report(&mut self) -> Duration {
        self.due.take().map_or(Duration::ZERO, |_| self.reported)
    }
}
