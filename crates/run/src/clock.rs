//! A team's true time.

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
