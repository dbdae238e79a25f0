//! The team's last disk faults. They say which values of an earlier epoch may be [lifted](super::lift) into a later one (P4).
//!
//! An epoch puts what follows a fault above the faulty node's past, whatever the clocks said. It is not meant to order anything
//! else. So a value keeps the rank of its time unless it is of that past, or is so early that the past may have replaced it.
//!
//! Some of that past may be with absent nodes. If clocks agree, its times are below those of the new epoch, and so are those of all
//! that it had seen. If they are found to disagree, all values so far count as early.

use rille_types::{NodeId, Version};
use serde::{Deserialize, Serialize};

use crate::wire::{Fault, MOST_FAULTS};

/// Which pasts keep a value from being lifted, apart from its own origin's.
#[derive(Clone, Copy, PartialEq)]
pub enum Pasts {
    All,
    /// All but those of the last epoch, into which a node that knew less of them has lifted an earlier value.
    Earlier,
}

/// In the order of their epochs and nodes. Groups that are apart can each begin the same epoch.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults(Vec<Fault>);

impl Faults {
    pub fn list(&self) -> &[Fault] {
        &self.0
    }

    pub(super) fn add(&mut self, fault: Fault) {
        match self.0.binary_search_by_key(&fault.name(), Fault::name) {
            Ok(at) => self.0[at].past_ms = self.0[at].past_ms.max(fault.past_ms),
            Err(at) => self.0.insert(at, fault),
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_FAULTS));
    }

    /// Notes a version, which may show that its origin's past reaches further.
    pub(super) fn hear(&mut self, origin: NodeId, version: Version) {
        for fault in self.0.iter_mut().filter(|fault| fault.node == origin && version.epoch() < fault.epoch) {
            fault.past_ms = fault.past_ms.max(version.wall_ms());
        }
    }

    /// Whether an origin is known to have had a fault since it gave out a version.
    pub(super) fn has_had_fault(&self, origin: NodeId, version: Version) -> bool {
        self.0.iter().any(|fault| fault.node == origin && version.epoch() < fault.epoch)
    }

    /// Whether a node that has told this list would learn anything.
    pub fn has_news_for(&self, theirs: &[Fault]) -> bool {
        let mut joined = Self(theirs.to_vec());
        self.0.iter().for_each(|fault| joined.add(*fault));
        joined.0 != theirs
    }

    /// What an origin's version counts as beside those of `epoch`: its time there, if it may be lifted. A fault that is
    /// forgotten, or that an older release never told, may be anybody's.
    pub fn counted_in(&self, epoch: u64, origin: NodeId, version: Version, pasts: Pasts) -> Version {
        let forgotten = if self.0.len() == MOST_FAULTS { self.0[0].epoch } else { 0 };
        let counts = |fault: &Fault| pasts == Pasts::All || pasts == Pasts::Earlier && fault.epoch < epoch;
        let is_passed =
            |fault: &Fault| fault.node != origin && !(counts(fault) && version.wall_ms() <= fault.past_ms);
        let may_enter = |epoch| {
            let mut faults = self.0.iter().filter(|fault| fault.epoch == epoch).peekable();
            epoch > forgotten && faults.peek().is_some() && faults.all(is_passed)
        };
        let rises = version.epoch() < epoch && (version.epoch() + 1..=epoch).all(may_enter);
        if rises { version.in_epoch(epoch) } else { version }
    }
}
