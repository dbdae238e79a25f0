//! Tells of dropped messages without a line for each.

use std::cell::Cell;
use std::fmt::Display;
use std::time::{Duration, Instant};

const QUIET: Duration = Duration::from_secs(60);

/// The drops of one topic in one direction.
#[derive(Default)]
pub struct Drops {
    count: Cell<u64>,
    told: Cell<Option<Instant>>,
}

impl Drops {
    pub fn note(&self, topic: &str, cause: impl Display) {
        self.count.update(|count| count + 1);
        if self.told.get().is_none_or(|told| told.elapsed() >= QUIET) {
            self.told.set(Some(Instant::now()));
            tracing::warn!("dropped a message of {topic} ({} so far): {cause}", self.count.get());
        }
    }
}
