//! Named cursors: tokens that the node keeps, and that hold back pruning.

use std::collections::BTreeSet;

use rille_types::{BootId, NodeId, TypeId};
use serde::{Deserialize, Serialize};

use super::RunCursor;
use crate::store::{Section, Store};
use crate::{Mark, Token};

/// The cursor of the claims state machine. Applications cannot use this name.
pub const CLAIMS: &str = "";

#[derive(Default, Serialize, Deserialize)]
struct StoredCursor {
    /// The numbers of the types that it has subscribed to.
    types: Vec<u16>,
    /// Type number, origin, boot, sequence and version.
    marks: Vec<(u16, NodeId, BootId, u64, u64)>,
}

/// A cursor's types and its place. A new one has neither.
pub fn load(store: &Store, name: &str) -> (Vec<TypeId>, Token) {
    let stored: StoredCursor = store.load(Section::Cursors, name.as_bytes()).unwrap_or_default();
    let marks = stored.marks.into_iter().filter_map(|(number, origin, boot, seq, version)| {
        Some(((store.kind_of(number)?, origin, boot), Mark { seq, version }))
    });
    (stored.types.into_iter().filter_map(|number| store.kind_of(number)).collect(), Token(marks.collect()))
}

/// Adds `kinds` to a cursor's types, and moves it in each stream that `token` has a place in.
pub fn save(store: &mut Store, name: &str, kinds: &[TypeId], token: &Token) {
    let mut stored: StoredCursor = store.load(Section::Cursors, name.as_bytes()).unwrap_or_default();
    let number = |kind: &TypeId| store.type_numbers[kind.index()];
    let marks: Vec<_> = token
        .0
        .iter()
        .map(|((kind, origin, boot), mark)| (number(kind), *origin, *boot, mark.seq, mark.version))
        .collect();
    let moved: BTreeSet<_> = marks.iter().map(|mark| (mark.0, mark.1)).collect();
    stored.marks.retain(|old| !moved.contains(&(old.0, old.1)));
    stored.types.extend(kinds.iter().map(number).chain(marks.iter().map(|mark| mark.0)));
    stored.types.sort_unstable();
    stored.types.dedup();
    stored.marks.extend(marks);
    store.save(Section::Cursors, name.as_bytes(), &stored);
}

pub fn delete(store: &mut Store, name: &str) {
    store.delete(Section::Cursors, name.as_bytes());
}

/// Every cursor's name, [`CLAIMS`] included.
pub fn names(store: &Store) -> Vec<String> {
    store.section(Section::Cursors).map(|(name, _)| String::from_utf8_lossy(name).into()).collect()
}

/// Every cursor's place in the runs.
pub fn places(store: &Store) -> Vec<RunCursor> {
    let names = names(store);
    let place = |name: String| {
        let (mut kinds, token) = load(store, &name);
        kinds.retain(|kind| !store.schema.is_urgent(*kind));
        RunCursor::new(store, kinds, &token)
    };
    names.into_iter().map(place).collect()
}
