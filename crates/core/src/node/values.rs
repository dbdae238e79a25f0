//! Keeps the table of current values, and makes the team agree on this node's after a lost or restored disk (P4).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::{Time, TypeId};

use super::Node;
use crate::store::Store;
use crate::store::record::Content;
use crate::tempo::Class;
use crate::{Batch, Write};

/// For each own `latest` run that some teammate lacked a part of when this boot began, the prefix that all had.
#[derive(Default)]
pub struct Unconfirmed(BTreeMap<RunNo, u64>);

impl Unconfirmed {
    pub fn of(store: &Store) -> Self {
        let own = store.runs().filter(|(no, run)| {
            run.name.origin == store.me
                && store.schema.is_bulk_latest(run.name.kind)
                && store.acked_by_all(*no) < run.end
        });
        Self(own.map(|(no, _)| (no, store.acked_by_all(no))).collect())
    }
}

impl Node {
    /// Enters the runs' new records in the table of current values. Returns other runs that may have moved too.
    pub(super) fn apply(&mut self, now: Time, runs: &[RunNo]) -> Vec<RunNo> {
        let mut pasts = BTreeSet::new();
        for &no in runs {
            let name = self.store[no].name;
            if !self.schema.is_tabled(name.kind) {
                continue;
            }
            if name.origin == self.store.me && !self.store.is_current(no) {
                pasts.insert(name.kind);
            } else {
                self.store.apply(no, false);
            }
        }
        pasts.into_iter().flat_map(|kind| self.apply_past(now, kind)).collect()
    }

    /// Also writes the witnesses that are owed, and again the values that a lost past has overtaken.
    fn apply_past(&mut self, now: Time, kind: TypeId) -> Vec<RunNo> {
        let store = &mut self.store;
        let past: Vec<_> = store.own_runs(kind).filter(|no| !store.is_current(*no)).collect();
        let is_whole = past.iter().all(|no| store[*no].rooted && store[*no].durable() >= store[*no].end);
        let write = |key, payload| Write { kind, key, payload, after: 0 };
        let again = |content: Content| Some(write(content.key, content.payload.open()?));
        let mut overtaken = Vec::new();
        // All that is beyond doubt goes first.
        for past_is_whole in [false, is_whole] {
            for &no in &past {
                if store[no].applied < store[no].durable() {
                    overtaken.extend(store.apply(no, past_is_whole).into_iter().filter_map(again));
                }
            }
        }
        let shared = past.iter().filter(|_| self.schema.is_bulk(kind));
        let witnesses = shared.filter_map(|no| store.witness_for(*no)).map(|key| write(key, Bytes::new()));
        let writes: Vec<_> = witnesses.chain(overtaken).collect();
        if !writes.is_empty() {
            self.accept(now, 0, None, Batch::new(&self.schema.team, writes));
        }
        past
    }

    /// Once this disk is known to be old: sends again the values that a teammate may have been told to skip, in
    /// favour of successors that are now lost. They keep their versions, so a successor that survives still wins.
    pub(super) fn repeat_unconfirmed(&mut self, now: Time) {
        let Unconfirmed(runs) = std::mem::take(&mut self.unconfirmed);
        for kind in self.schema.ids() {
            let mut from = runs.keys().any(|no| self.store[*no].name.kind == kind).then(String::new);
            while let Some(first) = from {
                let page;
                (page, from) = self.store.page(kind, &first, |_| true);
                for value in page.into_iter().flat_map(|(_, values)| values) {
                    if runs.get(&value.run).is_some_and(|acked| *acked < value.end)
                        && self.store.is_of_this_disk(value.run, value.end)
                        && self.room_above(self.store.room_kept_from(Class::Key)) > value.end - value.start
                        && let Some(content) = self.store.fetch(value)
                    {
                        self.write_copy(now, kind, &content);
                    }
                }
            }
        }
    }
}
