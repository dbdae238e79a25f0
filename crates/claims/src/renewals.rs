//! Keeps a copy from sharing its original's fencing numbers.
//!
//! Invariant: a boot confirms no grant with a number that a run under another boot of a kernel may have had, whatever the hardware shows.
//! It first takes over, which shows it all such grants, and *renews* each by a round that raises the number.
//! No restart, disk fault or operator's word ends that duty.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use rille_types::BootId;

use crate::job::{Goal, Job};
use crate::register::Register;
use crate::saved::Key;
use crate::{Claims, Closed, Output};

/// Only the duty is saved, and no task's name. So it needs no room on a full disk, and the next boot lists the tasks again.
#[derive(Clone, Debug, Default, Hash)]
pub struct SharedFences {
    /// For each task that may have to be renewed, the highest fencing number that a copy may have.
    fences: BTreeMap<String, u64>,
    /// Those have yet to be listed.
    is_incomplete: bool,
    /// The boots that have known of the duty from their start. What they have had chosen is renewed.
    renewers: BTreeSet<BootId>,
    is_unsaved: bool,
}

impl SharedFences {
    pub fn restore(&mut self, renewers: BTreeSet<BootId>) {
        (self.is_incomplete, self.renewers) = (true, renewers);
    }

    pub fn of(&self, task: &str) -> u64 {
        self.fences.get(task).copied().unwrap_or(0)
    }

    pub fn is_empty(&self) -> bool {
        self.fences.is_empty() && !self.is_incomplete
    }

    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// A job has seen the task's fresh value, and has left no such grant. Tells whether that has ended the duty.
    pub fn forget(&mut self, task: &str) -> bool {
        let has_ended = self.fences.remove(task).is_some() && self.is_empty();
        self.is_unsaved |= has_ended;
        has_ended
    }

    pub fn forget_closed(&mut self, closed: &Closed) {
        self.is_unsaved |= self.fences.extract_if(.., |task, _| closed.covers(task)).count() > 0;
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        outputs.extend(take(&mut self.is_unsaved).then(|| match self.is_empty() {
            true => Key::SharedFences.remove(),
            false => Key::SharedFences.save(&self.renewers),
        }));
    }

    fn is_renewed(&self, register: &Register) -> bool {
        register.open_ballot().is_none()
            && register.chosen_ballot().is_some_and(|ballot| self.renewers.contains(&ballot.boot))
    }
}

impl Claims {
    /// Takes up the duty at the start, if the last run may be going on or has left it.
    pub(crate) fn begin_renewals(&mut self) {
        if self.last_run_may_go_on() {
            self.expect_shared_fences(true);
        }
        if self.shared_fences.is_incomplete {
            self.shared_fences.renewers.insert(self.config.boot);
            self.shared_fences.is_unsaved = true;
            self.fingerprint_barrier = self.barriers.request();
        }
    }

    /// Says whether a copy may have the grants that a majority will tell of.
    pub(crate) fn expect_shared_fences(&mut self, expects: bool) {
        let shared = &mut self.shared_fences;
        shared.is_unsaved |= shared.is_incomplete || expects;
        shared.is_incomplete = expects;
        if expects {
            shared.renewers.clear();
            self.fingerprint_barrier = self.barriers.request();
        }
    }

    /// Lists those grants, and the ones that open rounds may bring, once this boot has taken over. Calls about tasks wait for that.
    pub(crate) fn complete_shared_fences(&mut self) {
        if !self.shared_fences.is_incomplete || !self.is_fingerprint_known() {
            return;
        }
        self.expect_shared_fences(false);
        let shared = &mut self.shared_fences;
        for (task, register) in self.tasks.iter() {
            let value = register.accepted_value();
            let may_be_mine = register.open_ballot().is_some() || value.grant_of(self.config.me).is_some();
            if may_be_mine && !shared.is_renewed(register) {
                // A round that has yet to propose may raise it.
                let fence =
                    value.fence.saturating_add((register.promised > register.accepted_ballot()).into());
                shared.fences.insert(task.clone(), fence.max(shared.of(task)));
                match self.calls.jobs.get_mut(task).and_then(|jobs| jobs.front_mut()) {
                    // The ballot of an intent may carry no other number.
                    Some(job) => job.start_over(),
                    None => self.calls.push(task.clone(), Job::new(Goal::Confirm, None)),
                }
            }
        }
        self.calls.stir_all();
        self.woken = true;
    }
}
