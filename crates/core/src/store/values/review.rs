//! Weighs the values that come back from an origin's lost past against those that it has written since (P4).

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::TypeId;

use super::hidden::{HIDDEN, OBJECTION, RESCUE};
use crate::store::Store;
use crate::store::record::Content;
use crate::store::table::Current;

/// One look at this node's earlier runs of a type.
pub struct Review {
    kind: TypeId,
    /// For each key, the highest version that has been given to a write and is not in the table yet.
    in_flight: BTreeMap<String, u64>,
    /// Whether all of the past that is known to exist is here.
    is_whole: bool,
    /// Whether a teammate has said that it has no more of it.
    is_level: bool,
    /// The values to write again, with their new versions.
    overtaken: BTreeMap<String, (Current, Content)>,
    /// Whether a value waits for a commit or to be level, and not for more of the past.
    pub is_held: bool,
}

impl Review {
    pub fn new(kind: TypeId, in_flight: BTreeMap<String, u64>, is_level: bool) -> Self {
        Self { kind, in_flight, is_whole: false, is_level, overtaken: BTreeMap::new(), is_held: false }
    }

    /// Enters what can be judged of the runs in the table. Returns the values that this node must write, each
    /// with its [original](Store::original).
    pub fn run(&mut self, store: &mut Store, past: &mut [RunNo]) -> Vec<(Content, Option<Current>)> {
        // What this disk wrote goes first, so that it is there to be overtaken.
        let written = store.written_here(self.kind);
        past.sort_by_cached_key(|no| {
            written.get(no).map_or((true, true), |len| (false, *len < store[*no].end))
        });
        // Then all that is beyond doubt.
        self.apply(store, past, &written);
        self.is_whole = past.iter().all(|no| store[*no].is_whole());
        if self.is_whole {
            past.iter().filter(|_| self.is_level).for_each(|no| store.enter_witnesses(*no));
            self.apply(store, past, &written);
        }
        for (key, no, objection) in store.named_values(self.kind, OBJECTION) {
            self.admits(store, &key, store.current(self.kind, &key, store.me), no, objection.version);
        }
        for (key, version) in store.told_floors(self.kind) {
            self.clear_floor(store, &key, version);
        }
        let rescues = store.named_values(self.kind, RESCUE).into_iter();
        let rescued: Vec<_> =
            rescues.filter_map(|(key, no, rescue)| self.rescue(store, key, no, rescue)).collect();
        let raised = std::mem::take(&mut self.overtaken).into_values();
        let raised = raised.map(|(own, again)| (again, store.original(own)));
        rescued.into_iter().map(|value| (value, None)).chain(raised).collect()
    }

    fn apply(&mut self, store: &mut Store, past: &[RunNo], written: &BTreeMap<RunNo, u64>) {
        for &no in past {
            if store[no].applied < store[no].durable() {
                store.apply_while(no, |store, content, new, old| {
                    content.key.starts_with(HIDDEN)
                        || written.get(&no) >= Some(&new.end)
                        || old.is_some_and(|old| store.is_copy(old, content))
                        || self.admits(store, &content.key, old, no, new.version)
                });
            }
        }
    }

    /// Whether a version of `key` from the run `found` can be weighed against `own`, the value in the table, yet.
    /// If it overtakes a later write, that is noted.
    fn admits(
        &mut self,
        store: &mut Store,
        key: &str,
        own: Option<Current>,
        found: RunNo,
        version: u64,
    ) -> bool {
        match self.in_flight.get(key) {
            // The value in the table is about to be replaced anyway, and must not come back above its successor.
            Some(&newest) if newest > version => return true,
            Some(_) => {
                self.is_held = true;
                return false;
            }
            None => {}
        }
        let again = self.overtaken.get(key).map(|(own, again)| (*own, again.version));
        let Some(own) = again.map(|(own, _)| own).or(own).filter(|own| own.version <= version) else {
            return true;
        };
        // The rest of the past may hold a witness, a scar, or a successor of the value that is here.
        if !(self.is_whole && self.is_level || store.is_fresh(own) || store.must_yield(own, found)) {
            self.is_held |= self.is_whole;
            return false;
        }
        let is_later = store.written_after(own, found);
        tracing::trace!(kind = ?self.kind, key, ?own, found, version, is_later, "weighed");
        if !is_later {
            if version > own.version {
                self.overtaken.remove(key);
            }
        } else if again.is_none_or(|(_, again)| again <= version) {
            self.raise(store, key, own, version);
        }
        true
    }

    /// Raises a value of this boot above a client's floor. The floor names no boot, so any other value may be the older.
    fn clear_floor(&mut self, store: &mut Store, key: &str, floor: u64) {
        if let Some(&newest) = self.in_flight.get(key) {
            self.is_held |= newest < floor;
            return;
        }
        let own = match self.overtaken.get(key) {
            Some((own, again)) => Some(*own).filter(|_| again.version <= floor),
            None => store.current(self.kind, key, store.me).filter(|own| own.version < floor),
        };
        if let Some(own) = own.filter(|own| store.is_fresh(*own)) {
            self.raise(store, key, own, floor);
        }
    }

    fn raise(&mut self, store: &mut Store, key: &str, own: Current, version: u64) {
        let content = self.overtaken.remove(key).map(|(_, content)| content).or_else(|| store.fetch(own));
        // No higher than it must be: a client may have seen a successor that is lost, or a teammate's later write.
        let again = content.map(|content| Content { version: version + 1, ..content });
        self.overtaken.extend(again.map(|again| (key.to_owned(), (own, again))));
    }

    /// The value of `key` from the run `found` that a teammate has rescued, if this node should send it again.
    fn rescue(&mut self, store: &mut Store, key: String, found: RunNo, rescue: Current) -> Option<Content> {
        let own = store.current(self.kind, &key, store.me);
        let is_newest = own.is_none_or(|own| own.version < rescue.version)
            && self.admits(store, &key, own, found, rescue.version)
            && !self.in_flight.contains_key(&key)
            && !self.overtaken.contains_key(&key);
        is_newest.then(|| store.fetch(rescue)).flatten().map(|content| Content { key, ..content })
    }
}
