//! Keeps a copy that looks like a reboot from sharing its original's fencing numbers.
//!
//! Invariant: a boot that cannot show that its node's last run has ended confirms no grant with a number that that run may have had.
//! It first *renews* the grant, by a round that raises the number. A restart does not end that duty.

use std::collections::BTreeMap;
use std::mem::take;

use crate::Output;
use crate::saved::Key;

/// For each task that may have to be renewed, the highest fencing number that a copy may have.
#[derive(Clone, Debug, Default, Hash)]
pub struct SharedFences {
    fences: BTreeMap<String, u64>,
    is_unsaved: bool,
}

impl SharedFences {
    pub fn restore(fences: BTreeMap<String, u64>) -> Self {
        Self { fences, is_unsaved: false }
    }

    pub fn of(&self, task: &str) -> u64 {
        self.fences.get(task).copied().unwrap_or(0)
    }

    pub fn raise(&mut self, task: &str, fence: u64) {
        if fence > self.of(task) {
            self.fences.insert(task.into(), fence);
            self.is_unsaved = true;
        }
    }

    /// A job has seen the task's fresh value, and has left no such grant.
    pub fn forget(&mut self, task: &str) {
        self.is_unsaved |= self.fences.remove(task).is_some();
    }

    pub fn clear(&mut self) {
        self.is_unsaved |= !take(&mut self.fences).is_empty();
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        outputs.extend(take(&mut self.is_unsaved).then(|| match self.fences.is_empty() {
            true => Key::SharedFences.remove(),
            false => Key::SharedFences.save(&self.fences),
        }));
    }
}
