//! Tells of dropped messages without a line for each.

use std::fmt::Display;
use std::time::{Duration, Instant};

const QUIET: Duration = Duration::from_secs(60);

/// The drops of one topic in one direction.
#[derive(Default)]
pub struct Drops {
    count: u64,
    told: Option<Instant>,
}

impl Drops {
    pub fn note(&mut self, topic: &str, cause: impl Display) {
        self.count += 1;
        if self.told.is_none_or(|told| told.elapsed() >= QUIET) {
            self.told = Some(Instant::now());
            tracing::warn!("dropped a message of {topic} ({} so far): {cause}", self.count);
        }
    }
}
