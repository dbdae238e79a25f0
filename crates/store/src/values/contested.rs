//! Keeps subscribers from values whose places a crash could still change.
//!
//! Of a value and its copy, the one that was entered first is current, and only its place is shown. A crash takes the last entries,
//! and the next boot may make them in another order. A token would then repeat the value, or have passed it unseen.
//!
//! Invariant: while a run and a proxy run of one stream both have records whose entries are not durable, no subscriber reads those.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_wire::{Ancestry, RunName};

use crate::Store;

/// For each run, where those records start.
#[derive(Default)]
pub(super) struct Contested {
    staged: BTreeMap<RunNo, u64>,
    committing: BTreeMap<RunNo, u64>,
}

impl Contested {
    fn start(&self, no: RunNo) -> Option<u64> {
        self.committing.get(&no).or(self.staged.get(&no)).copied()
    }

    pub(super) fn wants_commit(&self) -> bool {
        !self.staged.is_empty()
    }

    pub(super) fn begin_commit(&mut self) {
        self.committing = std::mem::take(&mut self.staged);
    }

    pub(super) fn take_settled(&mut self) -> impl Iterator<Item = RunNo> + use<> {
        std::mem::take(&mut self.committing).into_keys()
    }
}

impl Store {
    /// Notes that a run's records from `start` on have just been entered.
    pub(super) fn note_entered(&mut self, no: RunNo, start: u64) {
        let RunName { kind, origin, .. } = self[no].name;
        let is_rival = |other: RunNo| {
            other != no
                && [no, other].iter().any(|run| self[*run].ancestry == Ancestry::Proxy)
                && (self[other].applied < self[other].durable()
                    || self.values.contested.start(other).is_some())
        };
        if self.stream(kind, origin).any(is_rival) {
            self.values.contested.staged.entry(no).or_insert(start);
        }
    }

    /// Whether the `latest` record at `offset` is entered, and must be kept from subscribers until the next commit.
    pub fn is_contested(&self, no: RunNo, offset: u64) -> bool {
        self.values.contested.start(no).is_some_and(|start| (start..self[no].applied).contains(&offset))
    }
}
