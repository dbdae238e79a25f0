//! Notices pauses of the bridge, and steps of the wall clock.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use rille_client::clock::now;
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(25);
/// A longer time between two ticks is a pause.
pub const PAUSE: Duration = Duration::from_millis(200);
/// Ample time for DDS to work off what has piled up in its sockets during a pause.
const RECOVERY: Duration = Duration::from_millis(500);
/// Two pauses count as one if DDS had less time than this between them.
const WORKING_OFF: Duration = Duration::from_millis(100);
/// A smaller step only delays messages by as much.
const STEP: Duration = Duration::from_millis(50);

/// Dates the messages that DDS hands over, on the clock by which records expire.
pub struct Arrivals {
    ticked: Cell<Duration>,
    /// When the last pause began and ended.
    pause: Cell<(Duration, Duration)>,
}

impl Arrivals {
    pub fn new() -> Self {
        Self { ticked: Cell::new(now()), pause: Cell::default() }
    }

    /// The earliest time at which a message that DDS hands over now can have reached the host.
    pub fn earliest(&self) -> Duration {
        let (now, (mut began, mut ended)) = (now(), self.pause.get());
        let ticked = self.ticked.replace(now);
        if now - ticked > PAUSE {
            (began, ended) = (if ticked < ended + WORKING_OFF { began } else { ticked }, now);
            self.pause.set((began, ended));
        }
        if now < ended + RECOVERY { began } else { now }
    }

    /// Keeps watch, and returns once pauses have added up to `length` while the bridge ran for at most `span`.
    pub async fn paused_for(&self, length: Duration, span: Duration) {
        let (mut pauses, mut running) = (VecDeque::new(), Duration::ZERO);
        loop {
            let before = now();
            sleep(TICK).await;
            self.earliest();
            let step = now() - before;
            running += step.min(PAUSE);
            pauses.extend((step > PAUSE).then_some((running, step)));
            pauses.retain(|(at, _)| running - *at <= span);
            if pauses.iter().map(|(_, step)| *step).sum::<Duration>() >= length {
                return;
            }
        }
    }
}

/// Returns once the wall clock has been set back.
pub async fn stepped_back() {
    loop {
        // In this order, a delay between two readings cannot look like a step back.
        let (wall, steady) = (SystemTime::now(), now());
        sleep(TICK).await;
        if wall + (now() - steady) > SystemTime::now() + STEP {
            return;
        }
    }
}
