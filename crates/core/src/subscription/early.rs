//! Marks the [early values](rille_store::early) that a subscriber has been given, so that they do not come again in their turn.
//!
//! A token's offsets cannot say that. So the event's place is a mark of the value's key, as for a time-sensitive one.
//!
//! Invariant: such a mark is dropped only by an event whose offset lies behind the value, unless there are too many.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_types::{BootId, NodeId, TypeId, Version};
use rille_wire::schema::Schema;

use super::keys::{MOST_KEYS, mark_of_key};
use super::meaning::{MarkMeaning, meanings};
use crate::{RecordId, Token};

/// The most of these marks that a subscription keeps. Its token must fit in a request.
const MOST_EARLY: usize = 100_000;

#[derive(Default)]
pub struct EarlyMarks {
    versions: BTreeMap<(TypeId, NodeId), BTreeMap<BootId, Version>>,
    /// The marks that the next event at an offset of each run replaces.
    passed: BTreeMap<RunNo, Vec<BootId>>,
    /// Whether the token goes to a named cursor, which keeps only so many of each stream as of a time-sensitive one.
    pub is_for_cursor: bool,
}

impl EarlyMarks {
    pub fn new(schema: &Schema, token: &Token) -> Self {
        let mut marks = Self::default();
        for ((kind, origin, boot), meaning) in meanings(schema, token) {
            if let MarkMeaning::Key { version } = meaning
                && schema.is_bulk_latest(kind)
            {
                marks.versions.entry((kind, origin)).or_default().insert(boot, version.into());
            }
        }
        marks
    }

    pub fn has(&self, (kind, origin, key): (TypeId, NodeId, &str), version: Version) -> bool {
        self.versions.get(&(kind, origin)).and_then(|marks| marks.get(&mark_of_key(key))) == Some(&version)
    }

    /// The place of the event that gives an early value, and the mark that it crowds out.
    pub fn give(
        &mut self,
        (kind, origin, key): (TypeId, NodeId, &str),
        version: Version,
    ) -> (RecordId, Vec<BootId>) {
        let is_full = self.versions.values().map(BTreeMap::len).sum::<usize>() >= MOST_EARLY;
        let (marks, boot) = (self.versions.entry((kind, origin)).or_default(), mark_of_key(key));
        let is_full = is_full || self.is_for_cursor && marks.len() >= MOST_KEYS;
        let crowded_out = is_full.then(|| marks.pop_first()).flatten();
        marks.insert(boot, version);
        (RecordId { kind, origin, boot, seq: 0 }, crowded_out.map(|(boot, _)| boot).into_iter().collect())
    }

    /// Notes that a run has been read past a version of a key.
    pub fn pass(&mut self, no: RunNo, (kind, origin, key): (TypeId, NodeId, &str), version: Version) {
        if let Some(marks) = self.versions.get_mut(&(kind, origin)) {
            let boot = mark_of_key(key);
            let passed = marks.extract_if(boot..=boot, |_, marked| *marked <= version);
            self.passed.entry(no).or_default().extend(passed.map(|(boot, _)| boot));
        }
    }

    pub fn has_any_of(&self, stream: (TypeId, NodeId)) -> bool {
        self.versions.get(&stream).is_some_and(|marks| !marks.is_empty())
    }

    /// Notes that a stream has been read to its end, in the run `no`. A value whose prefix was deleted has had no turn.
    pub fn pass_all(&mut self, no: RunNo, stream: (TypeId, NodeId)) {
        self.passed
            .entry(no)
            .or_default()
            .extend(self.versions.remove(&stream).unwrap_or_default().into_keys());
    }

    /// The marks that an event at the run's present offset makes needless.
    pub fn take_passed(&mut self, no: RunNo, RecordId { kind, origin, .. }: RecordId) -> Vec<BootId> {
        let mut passed = self.passed.remove(&no).unwrap_or_default();
        // Its key may have a later early value by now.
        passed
            .retain(|boot| self.versions.get(&(kind, origin)).is_none_or(|marks| !marks.contains_key(boot)));
        passed
    }
}
