//! The least of the last few samples, which is what a frame takes when it does not wait for others.

use std::time::Duration;

use rille_types::Time;

/// A batch has this many samples, unless that makes it this many times older than it should get.
const BATCH_SAMPLES: u32 = 8;
const MOST_AGE: u32 = 10;

#[derive(Clone, Copy, Default)]
pub struct Least<T> {
    /// That of the last batch, and of this one.
    batches: [Option<T>; 2],
    samples: u32,
    began: Time,
}

impl<T: Copy> Least<T> {
    /// Notes a sample, which counts for `memory` at least.
    pub fn note(&mut self, now: Time, sample: T, memory: Duration, least: fn(T, T) -> T) {
        let age = now - self.began;
        if self.samples >= BATCH_SAMPLES && age > memory || age > memory * MOST_AGE {
            *self = Self { batches: [self.batches[1], None], samples: 0, began: now };
        }
        self.batches[1] = Some(self.batches[1].map_or(sample, |before| least(before, sample)));
        self.samples += 1;
    }

    pub fn get(&self, least: fn(T, T) -> T) -> Option<T> {
        self.batches.into_iter().flatten().reduce(least)
    }
}
