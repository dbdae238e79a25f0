//! Tells of dropped and delayed messages without a line for each.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::time::{Duration, Instant};

const QUIET: Duration = Duration::from_secs(60);

/// The drops of one topic in one direction.
#[derive(Default)]
pub struct Drops {
    count: Cell<u64>,
    told: Cell<Option<Instant>>,
    /// The line of the last drop, if the log lacks it.
    untold: RefCell<Option<String>>,
    told_of_delay: Cell<Option<Instant>>,
    told_of_refusal: Cell<Option<Instant>>,
}

impl Drops {
    pub fn note(&self, topic: &str, cause: impl Display) {
        self.count.update(|count| count + 1);
        self.untold
            .replace(Some(format!("dropped a message of {topic} ({} so far): {cause}", self.count.get())));
        if is_due(&self.told) {
            self.tell();
        }
    }

    fn tell(&self) {
        if let Some(line) = self.untold.take() {
            tracing::warn!("{line}");
        }
    }

    pub fn note_refusal(&self, topic: &str, cause: impl Display) {
        if is_due(&self.told_of_refusal) {
            tracing::warn!("the messages of {topic} wait only in memory, and end with the bridge: {cause}");
        }
    }

    pub fn note_delay(&self, topic: &str, place: &str, cause: impl Display) {
        if is_due(&self.told_of_delay) {
            tracing::warn!("the messages of {topic} wait in the {place}: {cause}");
        }
    }
}

impl Drop for Drops {
    fn drop(&mut self) {
        self.tell();
    }
}

fn is_due(told: &Cell<Option<Instant>>) -> bool {
    let is_due = told.get().is_none_or(|told| told.elapsed() >= QUIET);
    if is_due {
        told.set(Some(Instant::now()));
    }
    is_due
}
