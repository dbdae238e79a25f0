//! Follows how far a subscriber's application has come, which may be far behind what has been read for it.
//!
//! The events in between lie in the connection, and a crash of the node takes them. So pruning goes by the last *checkpoint* that
//! the client has passed. Time-sensitive records are in no run, so they need none.

use std::collections::VecDeque;

use rille_log::RunNo;
use rille_store::Store;
use rille_types::TypeId;
use rustc_hash::FxHashMap;

/// Beyond this many open checkpoints, a new one takes the place of the last.
const MOST_OPEN: usize = 32;

/// How far a reader has come in each run.
#[derive(Clone, Default)]
pub struct RunProgress {
    pub(super) kinds: Vec<TypeId>,
    pub(super) passed: FxHashMap<RunNo, u64>,
}

impl RunProgress {
    /// All of a run, if it is not of the reader's types.
    pub fn passed(&self, store: &Store, no: RunNo) -> u64 {
        match self.kinds.contains(&store[no].name.kind) {
            true => self.passed.get(&no).copied().unwrap_or(0),
            false => u64::MAX,
        }
    }

    /// Goes back to where `other` is, in each run in which that is behind.
    pub(super) fn lower_to(&mut self, store: &Store, other: &Self) {
        self.passed.iter_mut().for_each(|(no, passed)| *passed = other.passed(store, *no).min(*passed));
        let is_new = |kind: &TypeId| !self.kinds.contains(kind);
        self.passed.extend(other.passed.iter().filter(|(no, _)| is_new(&store[**no].name.kind)));
        let new = Vec::from_iter(other.kinds.iter().copied().filter(is_new));
        self.kinds.extend(new);
    }
}

struct OpenCheckpoint {
    number: u64,
    progress: RunProgress,
    /// Whether the node had no more at that time.
    is_last: bool,
}

pub(super) struct Checkpoints {
    /// That of the last one that was passed.
    pub progress: RunProgress,
    open: VecDeque<OpenCheckpoint>,
    /// How many events of runs have been read, and how many of them handed over. The first is a checkpoint's number.
    read: u64,
    passed: u64,
    has_caught_up: bool,
}

impl Checkpoints {
    pub fn new(progress: RunProgress) -> Self {
        Self { progress, open: VecDeque::new(), read: 0, passed: 0, has_caught_up: true }
    }

    pub fn note_event(&mut self) {
        self.read += 1;
    }

    /// Whether events have been read since the last.
    pub fn lack_one(&self) -> bool {
        self.open.back().map_or(self.passed, |last| last.number) < self.read
    }

    pub fn set(&mut self, progress: RunProgress, is_last: bool) -> u64 {
        self.open.truncate(MOST_OPEN - 1);
        self.open.push_back(OpenCheckpoint { number: self.read, progress, is_last });
        self.read
    }

    pub fn pass(&mut self, number: u64) {
        while let Some(passed) = self.open.pop_front_if(|first| first.number <= number) {
            (self.passed, self.progress) = (passed.number, passed.progress);
            self.has_caught_up |= passed.is_last;
        }
    }

    /// Whether the application has had every event that was read.
    pub fn are_passed(&self) -> bool {
        self.passed == self.read
    }

    /// Whether it has had all that there was, at some time since the last call.
    pub fn keeps_up(&mut self) -> bool {
        let are_passed = self.are_passed();
        std::mem::replace(&mut self.has_caught_up, are_passed) || are_passed
    }
}
