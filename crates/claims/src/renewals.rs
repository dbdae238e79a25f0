//! Keeps a copy from sharing its original's fencing numbers.
//!
//! Invariant: a boot that cannot show that its node's last run has ended confirms no grant with a number that that run may have had.
//! It first *renews* the grant, by a round that raises the number. No restart, disk fault or operator's word ends that duty.

use std::collections::BTreeMap;
use std::mem::take;

use serde::{Deserialize, Serialize};

use crate::job::{Goal, Job};
use crate::saved::Key;
use crate::{Claims, Closed, Output};

#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct SharedFences {
    /// For each task that may have to be renewed, the highest fencing number that a copy may have.
    fences: BTreeMap<String, u64>,
    /// A copy may have grants that this disk has yet to hear of.
    is_incomplete: bool,
    #[serde(skip)]
    is_unsaved: bool,
}

impl SharedFences {
    pub fn of(&self, task: &str) -> u64 {
        self.fences.get(task).copied().unwrap_or(0)
    }

    pub fn is_empty(&self) -> bool {
        self.fences.is_empty() && !self.is_incomplete
    }

    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// A job has seen the task's fresh value, and has left no such grant. Tells whether it was listed.
    pub fn forget(&mut self, task: &str) -> bool {
        let was_listed = self.fences.remove(task).is_some();
        self.is_unsaved |= was_listed;
        was_listed
    }

    pub fn forget_closed(&mut self, closed: &Closed) {
        self.is_unsaved |= self.fences.extract_if(.., |task, _| closed.covers(task)).count() > 0;
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        outputs.extend(take(&mut self.is_unsaved).then(|| match self.is_empty() {
            true => Key::SharedFences.remove(),
            false => Key::SharedFences.save(&*self),
        }));
    }
}

impl Claims {
    /// Notes that a copy may have each grant that this disk knows of, or that an open round may bring. Returns their numbers.
    pub(crate) fn note_shared_fences(&mut self) -> BTreeMap<String, u64> {
        let shared = &mut self.shared_fences;
        let mut possible = BTreeMap::new();
        for (task, register) in self.tasks.iter() {
            let value = register.accepted_value();
            let next = || value.fence.max(shared.of(task)).saturating_add(1);
            let fence = register.open_ballot().map(|_| next()).or(value.grant_of(self.config.me));
            if let Some(fence) = fence {
                shared.is_unsaved |= fence > shared.of(task);
                shared.fences.insert(task.clone(), fence.max(shared.of(task)));
                possible.insert(task.clone(), fence);
            }
        }
        possible
    }

    /// Whether the same goes for the grants that a majority will tell of.
    pub(crate) fn expect_shared_fences(&mut self, expects: bool) {
        self.shared_fences.is_unsaved |= self.shared_fences.is_incomplete != expects;
        self.shared_fences.is_incomplete = expects;
        if expects {
            self.fingerprint_barrier = self.barriers.request();
        }
    }

    /// Notes those once it has. Calls about tasks wait for that.
    pub(crate) fn complete_shared_fences(&mut self) {
        if self.shared_fences.is_incomplete
            && self.barriers.has_passed(self.fingerprint_barrier)
            && !self.may_be_copy()
        {
            self.expect_shared_fences(false);
            for task in self.note_shared_fences().into_keys() {
                self.calls.push(task, Job::new(Goal::Confirm, None));
            }
        }
    }
}
