//! Keeps the table of current values, and makes the team agree on this node's after a lost or restored disk (P4).

use std::collections::BTreeMap;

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
    /// Enters a run's new records in the table of current values.
    pub(super) fn apply(&mut self, now: Time, no: RunNo) {
        let (store, name) = (&self.store, self.store[no].name);
        if !self.schema.is_tabled(name.kind) {
            return;
        }
        if name.origin != store.me || store.is_current(no) {
            self.store.apply(no);
            return;
        }
        // Later runs of this node's past may have been waiting for this one.
        let mut runs: Vec<_> =
            store.own_runs(name.kind).filter(|run| store[*run].applied < store[*run].durable()).collect();
        runs.sort_by_cached_key(|run| store.ancestors(*run).count());
        for run in runs {
            self.apply_own(now, name.kind, run);
        }
    }

    /// Also writes again the values that a lost past has overtaken.
    fn apply_own(&mut self, now: Time, kind: TypeId, no: RunNo) {
        let write = |key, payload| Write { kind, key, payload, after: 0 };
        let again = |content: Content| Some(write(content.key, content.payload.open()?));
        let mut writes: Vec<_> = self.store.apply(no).into_iter().filter_map(again).collect();
        if self.schema.is_bulk_latest(kind) {
            writes.splice(0..0, self.store.witness_for(no).map(|key| write(key, Bytes::new())));
        }
        if !writes.is_empty() {
            self.accept(now, 0, None, Batch::new(&self.schema.team, writes));
        }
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
