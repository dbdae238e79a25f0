//! What an origin knows of the order of its own boots, once a disk has been lost or restored (P4).
//!
//! A value that turns up from a chain that this disk lacks is older than the disk's own if it was lost before that
//! was written. It is newer if this disk is a backup that has been restored. Versions cannot tell the two apart, so
//! a boot that hears of another chain says so in a *witness*: a record whose key starts with a zero byte.

use std::collections::BTreeSet;

use rille_log::RunNo;
use rille_types::TypeId;

use super::Store;
use super::table::{self, Current};
use crate::wire::Ancestry;

/// What the key of a witness starts with. Applications cannot write such a key, and are never shown one.
pub const WITNESS: &str = "\0";

impl Store {
    /// The run that this disk last wrote of a type.
    pub fn head(&self, kind: TypeId) -> Option<RunNo> {
        table::load(&self.log, &self.type_key(table::HEAD, kind)).filter(|head| self.get(*head).is_some())
    }

    /// Whether a place in an own run lies on the chain that this disk is writing.
    pub fn is_of_this_disk(&self, no: RunNo, end: u64) -> bool {
        self.head(self[no].name.kind).is_some_and(|head| self.precedes((no, end), (head, u64::MAX)))
    }

    /// Whether a place, a run and an offset, comes no later than another on one chain.
    pub fn precedes(&self, (no, offset): (RunNo, u64), later: (RunNo, u64)) -> bool {
        std::iter::once(later).chain(self.ancestors(later.0)).any(|(run, len)| run == no && offset <= len)
    }

    /// Whether this disk wrote `own` after it had lost the past that `found` comes from, as far as is known.
    pub(super) fn written_after(&self, own: Current, found: Current) -> bool {
        if !self.is_of_this_disk(own.run, own.end) || self.runs_up_to(found.run).contains(&own.run) {
            return false;
        }
        // A chain that has lost a link may well go on from `own`, unless something speaks against that.
        self.root_ancestry(found.run) != Ancestry::Lost
            || self.is_current(own.run)
            || table::load(&self.log, &[table::FIRST_LOSS]).is_some_and(|version: u64| own.version > version)
            || self.runs_up_to(own.run).contains(&found.run)
    }

    /// An own run, and those of its stream that are known to be from earlier boots.
    fn runs_up_to(&self, no: RunNo) -> BTreeSet<RunNo> {
        let (witnesses, _) = self.page(self[no].name.kind, WITNESS, |key| key.starts_with(WITNESS));
        let (mut earlier, mut open) = (BTreeSet::new(), vec![no]);
        while let Some(run) = open.pop() {
            if !earlier.insert(run) {
                continue;
            }
            open.extend(self[run].parent.map(|(parent, _)| parent));
            for (key, _) in witnesses.iter().filter(|(_, values)| values.iter().any(|value| value.run == run))
            {
                let stream = self.own_runs(self[run].name.kind);
                open.extend(stream.filter(|other| key.ends_with(&self[*other].name.boot.to_string())));
            }
        }
        earlier
    }

    /// This node's runs of a type.
    pub fn own_runs(&self, kind: TypeId) -> impl Iterator<Item = RunNo> {
        self.runs()
            .filter(move |(_, run)| (run.name.kind, run.name.origin) == (kind, self.me))
            .map(|(no, _)| no)
    }

    /// The key of the witness that this boot owes for an own run, if it owes one.
    pub fn witness_for(&mut self, no: RunNo) -> Option<String> {
        let (name, is_tip) = (self[no].name, self[no].children.is_empty());
        let is_owed = is_tip
            && !self.is_current(no)
            && self.witnessed.insert(no)
            && self.head(name.kind).is_none_or(|head| !self.runs_up_to(head).contains(&no));
        is_owed.then(|| format!("{WITNESS}{} {}", self.boot, name.boot))
    }
}
