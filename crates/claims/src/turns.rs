//! Which tasks may have a round of this node open.
//!
//! Invariant: those rounds take a bounded size, however many calls, endings and renewals are due. So do the messages and commits that
//! they cause on every node, and a full disk can prune one batch before the next comes. The host [sets](Claims::note_batch) that size.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::Claims;

/// The most for the rounds of each lane: about 100 with the longest names, and 500 with short ones.
pub const LANE_BYTES: usize = 32 << 10;
/// What a round says beside its task's name.
const ROUND_BYTES: usize = 56;

/// Callers do not wait behind saved endings and renewals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Callers,
    Background,
}

#[derive(Clone, Debug, Default, Hash)]
struct Queue {
    open_bytes: usize,
    order: VecDeque<String>,
    waiting: BTreeSet<String>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Turns {
    open: BTreeMap<String, Lane>,
    lanes: [Queue; 2],
}

impl Turns {
    /// Whether a task may start a round without waiting in line.
    pub fn is_free(&self, task: &str, lane: Lane, batch: usize) -> bool {
        let queue = &self.lanes[lane as usize];
        self.open.contains_key(task) || queue.open_bytes < batch && queue.order.is_empty()
    }

    pub fn wait(&mut self, task: &str, lane: Lane) {
        let queue = &mut self.lanes[lane as usize];
        if queue.waiting.insert(task.into()) {
            queue.order.push_back(task.into());
        }
    }

    /// Gives the turn to the task that has waited longest, if there is room.
    pub fn next(&mut self, lane: Lane, batch: usize) -> Option<String> {
        let queue = &mut self.lanes[lane as usize];
        let task = queue.order.pop_front_if(|_| queue.open_bytes < batch)?;
        queue.waiting.remove(&task);
        self.take(&task, lane);
        Some(task)
    }

    pub fn take(&mut self, task: &str, lane: Lane) {
        if !self.open.contains_key(task) {
            self.open.insert(task.into(), lane);
            self.lanes[lane as usize].open_bytes += task.len() + ROUND_BYTES;
        }
    }

    pub fn end(&mut self, task: &str) {
        if let Some(lane) = self.open.remove(task) {
            self.lanes[lane as usize].open_bytes -= task.len() + ROUND_BYTES;
        }
    }

    /// One of the tasks that have a round open.
    pub fn any(&self) -> Option<&String> {
        self.open.keys().next()
    }
}

impl Claims {
    /// Takes how many bytes of rounds the disks have room for in each lane. With 0 no round about a task starts.
    pub fn note_batch(&mut self, bytes: u64) {
        let bytes = bytes.min(LANE_BYTES as u64) as usize;
        self.woken |= bytes > std::mem::replace(&mut self.batch_bytes, bytes);
    }
}
