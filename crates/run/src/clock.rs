//! A team's true time.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rille_types::Time;

/// The time since the scenario's time 0. It stands at zero while the team is prepared. Clones agree.
#[derive(Clone, Default)]
pub(crate) struct Clock {
    zero: Arc<OnceLock<Instant>>,
}

impl Clock {
    /// Fixes time 0, once.
    pub fn start_in(&self, delay: Duration) {
        self.zero.get_or_init(|| Instant::now() + delay);
    }

    /// `None` before time 0.
    pub fn running_for(&self) -> Option<Time> {
        Some(Time::ZERO + Instant::now().checked_duration_since(*self.zero.get()?)?)
    }

    pub fn now(&self) -> Time {
        self.running_for().unwrap_or(Time::ZERO)
    }

    /// What the clients' clock read at a past time. A delay between the two reads can only make that earlier.
    pub fn for_client(&self, past: Time) -> Duration {
        rille_client::clock::now().saturating_sub(self.now() - past)
    }

    /// When the clients' clock reads `time`. Likewise.
    pub fn when_client_reads(&self, time: Duration) -> Option<Time> {
        Some(self.running_for()? + time.checked_sub(rille_client::clock::now())?)
    }

    /// Also gives when `future` was last resumed. All that it did after its last wait is later.
    pub async fn with_resumption<T>(&self, future: impl Future<Output = T>) -> (Time, T) {
        let mut future = pin!(future);
        poll_fn(|context| {
            let resumed = self.now();
            future.as_mut().poll(context).map(|output| (resumed, output))
        })
        .await
    }

    /// `None` for [`Time::NEVER`], and while time 0 is not fixed.
    pub fn instant(&self, at: Time) -> Option<Instant> {
        self.zero.get().filter(|_| at != Time::NEVER)?.checked_add(at - Time::ZERO)
    }

    /// Call it only once time 0 is fixed.
    pub async fn sleep_until(&self, at: Time) {
        match self.instant(at) {
            Some(instant) => tokio::time::sleep_until(instant.into()).await,
            None => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSE: Duration = Duration::from_millis(20);

    fn running() -> Clock {
        let clock = Clock::default();
        clock.start_in(Duration::ZERO);
        clock
    }

    #[tokio::test]
    async fn a_resumption_is_after_the_last_wait_and_before_a_loss_of_the_core() {
        let clock = running();
        let call = async {
            tokio::time::sleep(PAUSE).await;
            let checked = clock.now();
            std::thread::sleep(PAUSE);
            checked
        };
        let (resumed, checked) = clock.with_resumption(call).await;
        assert!((Time::ZERO + PAUSE..=checked).contains(&resumed));
    }

    #[test]
    fn a_call_keeps_its_time_through_a_loss_of_the_core() {
        let clock = running();
        let called = clock.now();
        std::thread::sleep(PAUSE);
        assert!(clock.for_client(called) + PAUSE <= rille_client::clock::now() + Duration::from_micros(1));
    }
}
