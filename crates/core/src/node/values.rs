//! Keeps the table of current values, and makes the team agree on this node's after a lost or restored disk (P4).
//!
//! [`crate::store::values`] explains the mechanism, and decides what this file writes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rille_log::RunNo;
use rille_types::{Time, TypeId};

use super::Node;
use crate::store::Current;
use crate::store::Store;
use crate::store::record::Content;
use crate::store::values::Review;
use crate::store::values::hidden::{FLOOR, NOTE, RESCUE};
use crate::subscription::Subscription;
use crate::tempo::Class;
use crate::wire::RunName;
use crate::{Batch, Floor, Write};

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
        let mut pasts = std::mem::take(&mut self.held_pasts);
        for &no in runs {
            let name = self.store[no].name;
            if !self.schema.is_tabled(name.kind) {
                continue;
            } else if self.store.is_current(no) {
                self.store.apply_while(no, |_, content, _, _| {
                    pasts.extend(content.key.starts_with(FLOOR).then_some(name.kind));
                    true
                });
                if let Some(scar) = self.store.scar_for(no) {
                    self.write_copy(now, name.kind, &scar);
                }
            } else if name.origin == self.store.me || self.apply_teammate(now, no) {
                pasts.insert(name.kind);
            }
        }
        pasts.into_iter().flat_map(|kind| self.apply_past(now, kind)).collect()
    }

    /// Also writes the objections that are owed. Returns whether the teammate has written a note for an origin.
    fn apply_teammate(&mut self, now: Time, no: RunNo) -> bool {
        let (mut owed, mut has_notes) = (BTreeMap::new(), false);
        self.store.apply_while(no, |store, content, new, old| {
            has_notes |= content.key.starts_with(NOTE);
            let rival = old.filter(|old| old.run != no && !store.is_copy(*old, content));
            let objection = rival.and_then(|old| store.objection_to(&content.key, new, old));
            owed.extend(objection.map(|objection| (objection.key.clone(), objection)));
            true
        });
        for objection in owed.into_values() {
            self.write_copy(now, self.store[no].name.kind, &objection);
        }
        has_notes
    }

    /// Also writes the witnesses that are owed, and again the values that a lost past has overtaken.
    fn apply_past(&mut self, now: Time, kind: TypeId) -> Vec<RunNo> {
        let store = &mut self.store;
        let mut past: Vec<_> = store.stream(kind, store.me).filter(|no| !store.is_current(*no)).collect();
        let (in_flight, is_level) = (self.writer.versions_in_flight(kind), self.bulk.level.is_level(kind));
        let mut review = Review::new(kind, in_flight, is_level);
        let values = review.run(store, &mut past);
        self.held_pasts.extend(review.is_held.then_some(kind));
        let shared = past.iter().filter(|_| self.schema.is_bulk(kind));
        let witnesses = shared.filter_map(|no| store.witness_for(*no));
        let writes: Vec<_> =
            witnesses.map(|key| Write { kind, key, payload: Bytes::new(), after: 0 }).collect();
        if !writes.is_empty() {
            self.accept(now, 0, None, Batch::new(&self.schema.team, writes));
        }
        for (value, original) in values {
            self.store.raise_clock(value.version);
            let place = self.write_copy(now, kind, &value);
            self.store.set_original(place, original);
        }
        past
    }

    /// Once this disk is known to be old: sends again the values that a teammate may have been told to skip, in
    /// favour of successors that are now lost. They keep their versions, so a successor that survives still wins.
    pub(super) fn repeat_unconfirmed(&mut self, now: Time) {
        let Unconfirmed(runs) = std::mem::take(&mut self.unconfirmed);
        let kinds: BTreeSet<_> = runs.keys().map(|no| self.store[*no].name.kind).collect();
        for kind in kinds {
            for value in self.store.scan(kind, "", |_| true).into_iter().flat_map(|(_, values)| values) {
                if runs.get(&value.run).is_some_and(|acked| *acked < value.end)
                    && self.store.is_of_this_disk(value.run, value.end)
                {
                    self.repeat(now, value);
                }
            }
        }
    }

    /// Keeps open subscriptions from going back, if a value in a damaged run turns out to be lost.
    pub(super) fn bar_older_values(&mut self, no: RunNo) {
        let RunName { kind, origin, .. } = self.store[no].name;
        if !self.schema.is_bulk_latest(kind) {
            return;
        }
        for (key, value) in self.store.damaged_values(no) {
            let may_go_back = |reader: &&mut Subscription| reader.may_have_had(&self.store, value);
            for reader in self.subscriptions.values_mut().filter(may_go_back) {
                reader.raise_floor(Floor {
                    kind,
                    key: key.clone(),
                    origin,
                    version: value.version.saturating_sub(1),
                });
            }
        }
    }

    pub(super) fn write_wants(&mut self, now: Time, kind: TypeId) {
        // The answer may be here already, as a rescue of earlier times.
        self.held_pasts.insert(kind);
        for want in self.store.wants(kind) {
            self.write_copy(now, kind, &want);
        }
    }

    /// Writes the doubts and unmet floors that this node owes, and answers its teammates' doubts and wants.
    pub(super) fn settle_doubts(&mut self, now: Time) {
        for kind in self.schema.clone().ids() {
            if !self.schema.is_bulk_latest(kind) || !self.store.has_room(Class::Key) {
                continue;
            }
            if self.bulk.level.is_level(kind) {
                for floor in self.store.take_unmet_floors(kind) {
                    self.write_copy(now, kind, &floor);
                }
            }
            for (key, payload) in self.store.take_doubts(kind) {
                let doubt = Write { kind, key, payload: payload.into(), after: 0 };
                self.accept(now, 0, None, Batch::new(&self.schema.team, vec![doubt]));
            }
            for value in [self.store.take_skipped_values(kind), self.store.take_wanted_values(kind)].concat()
            {
                let name = self.store[value.run].name;
                if name.origin == self.store.me {
                    self.repeat(now, value);
                } else if self.store.retired.contains(name.origin) {
                    if let Some(content) = self.store.fetch(value) {
                        self.store.repeat_for(name.origin, kind, &content);
                    }
                } else if let Some(content) = self.store.fetch(value) {
                    // Its origin gives it a place that nobody has been told to skip, unless it knows a newer value.
                    let key = format!("{RESCUE}{} {}", name.boot, content.key);
                    let made = self.store.current(kind, &key, self.store.me);
                    if made.is_none_or(|made| made.version < value.version) {
                        self.write_copy(now, kind, &Content { key, ..content });
                    }
                }
            }
        }
    }

    /// Writes an own value again under its own version, if there is room. Returns the copy's run and end.
    pub(super) fn repeat(&mut self, now: Time, value: Current) -> Option<(RunNo, u64)> {
        let has_room = self.room_above(self.store.room_kept_from(Class::Key)) > value.end - value.start;
        let (kind, content) =
            (self.store[value.run].name.kind, self.store.fetch(value).filter(|_| has_room)?);
        let (place, original) = (self.write_copy(now, kind, &content), self.store.original(value));
        self.store.set_original(place, original);
        Some(place)
    }
}
