//! Tells of dropped and delayed messages without a line for each.

use std::cell::Cell;
use std::fmt::Display;
use std::time::{Duration, Instant};

const QUIET: Duration = Duration::from_secs(60);

/// The drops of one topic in one direction.
#[derive(Default)]
pub struct Drops {
    count: Cell<u64>,
    told: Cell<Option<Instant>>,
    told_of_delay: Cell<Option<Instant>>,
    told_of_refusal: Cell<Option<Instant>>,
}

impl Drops {
    pub fn note(&self, topic: &str, cause: impl Display) {
        self.count.update(|count| count + 1);
        if is_due(&self.told) {
            tracing::warn!("dropped a message of {topic} ({} so far): {cause}", self.count.get());
        }
    }

    pub fn note_refusal(&self, topic: &str, cause: impl Display) {
        if is_due(&self.told_of_refusal) {
            tracing::warn!("the bridge takes the messages of {topic} only as fast as the node does: {cause}");
        }
    }

    pub fn note_delay(&self, topic: &str, place: &str, cause: impl Display) {
        if is_due(&self.told_of_delay) {
            tracing::warn!("the messages of {topic} wait in the {place}: {cause}");
        }
    }
}

fn is_due(told: &Cell<Option<Instant>>) -> bool {
    let is_due = told.get().is_none_or(|told| told.elapsed() >= QUIET);
    if is_due {
        told.set(Some(Instant::now()));
    }
    is_due
}
