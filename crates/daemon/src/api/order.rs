//! Keeps a call about a task from running after one that was made later.
//!
//! The node reads its connections in any order, as after a pause. A release that had timed out would then undo a later
//! claim, whose caller believes that it holds the task. So an overtaken call goes back to its client, which sends it
//! again only if it still waits. The two calls then overlap, and may run in either order.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Tasks share this many entries, which at worst has a call sent again for nothing.
const ENTRIES: usize = 4096;

/// When the latest call that has begun was made, in microseconds of the host's clock.
pub struct Order(Vec<AtomicU64>);

impl Order {
    pub fn new() -> Self {
        Self((0..ENTRIES).map(|_| AtomicU64::new(0)).collect())
    }

    /// Notes a call that is to begin now. If it has been overtaken, returns the time to send it again with.
    pub fn begin(&self, task: &str, called_us: Option<u64>) -> Result<(), u64> {
        let (mut hasher, now) = (DefaultHasher::new(), now_us());
        task.hash(&mut hasher);
        let called = called_us.map_or(now, |called| called.min(now));
        let latest = self.0[hasher.finish() as usize % ENTRIES].fetch_max(called, Relaxed);
        if latest <= called { Ok(()) } else { Err(now) }
    }

    /// Notes a call about every task.
    pub fn begin_for_all(&self) {
        let now = now_us();
        self.0.iter().for_each(|latest| latest.store(now, Relaxed));
    }
}

fn now_us() -> u64 {
    rille_client::clock::now().as_micros() as u64
}
