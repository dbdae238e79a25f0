//! What an origin knows of the order of its own boots, once a disk has been lost or restored (P4).
//!
//! Versions cannot tell which of two chains came later. So a boot that hears of another chain says so in a *witness*,
//! which is a [hidden](super::hidden) record.
//!
//! The origin may never be shown a value of its lost past, if a successor that is now lost has made it void on the
//! way. So a teammate that prefers it to what may be a newer write says so in an *objection*.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::{NodeId, TypeId};

use super::hidden::{HIDDEN, OBJECTION};
use crate::store::Store;
use crate::store::payload::Payload;
use crate::store::record::Content;
use crate::store::table::{self, Current};
use crate::wire::{Ancestry, RunName};

impl Store {
    /// The run that this disk last wrote of a type.
    pub fn head(&self, kind: TypeId) -> Option<RunNo> {
        table::load(&self.log, &self.type_key(table::HEAD, kind)).filter(|head| self.get(*head).is_some())
    }

    /// Whether a place in an own run lies on the chain that this disk is writing.
    pub fn is_of_this_disk(&self, no: RunNo, end: u64) -> bool {
        self.head(self[no].name.kind).is_some_and(|head| self.precedes((no, end), (head, u64::MAX)))
    }

    /// The runs of that chain, each with how much of it lies there.
    pub fn written_here(&self, kind: TypeId) -> BTreeMap<RunNo, u64> {
        let chain = |head| std::iter::once((head, u64::MAX)).chain(self.ancestors(head));
        self.head(kind).into_iter().flat_map(chain).collect()
    }

    /// Whether a place, a run and an offset, comes no later than another on one chain.
    pub fn precedes(&self, (no, offset): (RunNo, u64), later: (RunNo, u64)) -> bool {
        std::iter::once(later).chain(self.ancestors(later.0)).any(|(run, len)| run == no && offset <= len)
    }

    /// A run, and those of its stream that are known to be from earlier boots.
    pub fn runs_up_to(&self, no: RunNo) -> BTreeSet<RunNo> {
        let RunName { kind, origin, .. } = self[no].name;
        self.runs_up_to_any(kind, origin, vec![no])
    }

    /// The same for several runs of one stream.
    pub fn runs_up_to_any(&self, kind: TypeId, origin: NodeId, mut open: Vec<RunNo>) -> BTreeSet<RunNo> {
        let (witnesses, mut earlier) = (self.witnesses(kind), BTreeSet::new());
        while let Some(run) = open.pop() {
            if !earlier.insert(run) {
                continue;
            }
            open.extend(self[run].parent.map(|(parent, _)| parent));
            for (key, _) in witnesses.iter().filter(|(_, values)| values.iter().any(|value| value.run == run))
            {
                let stream = self.stream(kind, origin);
                open.extend(stream.filter(|other| key.ends_with(&self[*other].name.boot.to_string())));
            }
        }
        earlier
    }

    /// One origin's runs of a type.
    pub fn stream(&self, kind: TypeId, origin: NodeId) -> impl Iterator<Item = RunNo> {
        self.runs_of(kind).filter(move |(_, run)| run.name.origin == origin).map(|(no, _)| no)
    }

    /// The objection that this node owes when a teammate's value `new` meets `old`, if it owes one.
    pub fn objection_to(&self, key: &str, new: Current, old: Current) -> Option<Content> {
        // A client that has seen `old` is not shown another value of that version, even if the table prefers it.
        let is_masked = new.version == old.version && !self.runs_up_to(old.run).contains(&new.run);
        let (winner, loser) = if self.outranks(new, old) && !is_masked { (new, old) } else { (old, new) };
        let RunName { kind, boot, .. } = self[winner.run].name;
        if key.starts_with(HIDDEN)
            || self.precedes((loser.run, 0), (winner.run, 0))
            || self.runs_up_to(winner.run).contains(&loser.run)
            // The first writes on an empty disk come before their witness, and would each cost an objection.
            || winner == new && !self.runs_up_to(loser.run).contains(&winner.run)
        {
            return None;
        }
        let (key, version) = (format!("{OBJECTION}{boot} {key}"), winner.version);
        let is_made = self.current(kind, &key, self.me).is_some_and(|made| made.version >= version);
        (!is_made).then(|| Content { key, version, payload: Payload::plain(Bytes::new()) })
    }

    /// The own values that objections or rescues name: each with its key, its run and a teammate's record.
    pub fn named_values(&self, kind: TypeId, prefix: &str) -> Vec<(String, RunNo, Current)> {
        let boots: BTreeMap<_, _> =
            self.stream(kind, self.me).map(|no| (self[no].name.boot.to_string(), no)).collect();
        let parse = |(key, notes): (String, Vec<Current>)| {
            let (boot, key) = key.split_once(' ')?;
            let no = boots.get(boot).filter(|no| self.root_ancestry(**no) != Ancestry::Unknown)?;
            Some((key.to_owned(), *no, notes.into_iter().max_by_key(|note| note.version)?))
        };
        self.notes(kind, prefix).into_iter().filter_map(parse).collect()
    }

    /// The key of the witness that this boot owes for an own run, if it owes one.
    pub fn witness_for(&mut self, no: RunNo) -> Option<String> {
        let (name, is_tip) = (self[no].name, self[no].children.is_empty());
        let is_owed = is_tip
            && self.is_own_work(no)
            && !self.is_current(no)
            && self.witnessed.insert(no)
            && self.head(name.kind).is_none_or(|head| !self.runs_up_to(head).contains(&no));
        is_owed.then(|| format!("{HIDDEN}{} {}", self.boot, name.boot))
    }
}
