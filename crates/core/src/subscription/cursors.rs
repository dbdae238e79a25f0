//! Named cursors: tokens that the node keeps, and that hold back pruning.

use std::collections::{BTreeMap, BTreeSet};

use rille_types::{BootId, NodeId, TypeId};
use serde::{Deserialize, Serialize};

use super::{RunCursor, repeats, stamps};
use crate::store::{Section, Store};
use crate::{Mark, RecordId, Token};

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

/// Adds `kinds` and the token's types to a cursor's, and moves it on in each stream that `token` has a place in. It does
/// not move back: acknowledgements may be repeated, and may overtake each other.
pub fn save(store: &mut Store, name: &str, kinds: &[TypeId], token: &Token) {
    let mut stored: StoredCursor = store.load(Section::Cursors, name.as_bytes()).unwrap_or_default();
    let number = |kind: &TypeId| store.type_numbers[kind.index()];
    let marks = merge(store, &load(store, name).1, token);
    // The marks of a type that has left the team file stay.
    stored.marks.retain(|old| store.kind_of(old.0).is_none());
    stored.marks.extend(
        marks
            .0
            .iter()
            .map(|((kind, origin, boot), mark)| (number(kind), *origin, *boot, mark.seq, mark.version)),
    );
    stored.types.extend(kinds.iter().chain(token.0.keys().map(|(kind, ..)| kind)).map(number));
    stored.types.sort_unstable();
    stored.types.dedup();
    store.save(Section::Cursors, name.as_bytes(), &stored);
}

/// The marks of `new`, and those of `old` that say more.
fn merge(store: &Store, old: &Token, new: &Token) -> Token {
    let mut streams: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for place in new.places().filter(|place| !stamps::is_stamp(place.boot)) {
        streams.entry((place.kind, place.origin)).or_default().push(place);
    }
    let kinds: BTreeSet<_> = new.0.keys().map(|(kind, ..)| *kind).collect();
    let mut merged = new.clone();
    for (place, (key, mark)) in old.places().zip(&old.0) {
        let disk = |token| stamps::disk_of(store, token, place.kind);
        let stays = match streams.get(&(place.kind, place.origin)) {
            _ if !kinds.contains(&place.kind) => true,
            _ if store.schema.is_bulk_latest(place.kind) && disk(old) != disk(new) => false,
            _ if stamps::is_stamp(place.boot) => {
                !new.places().any(|new| new.kind == place.kind && stamps::is_stamp(new.boot))
            }
            None => true,
            Some(_) if store.schema.is_urgent(place.kind) => {
                new.0.get(key).is_some_and(|new| (new.seq, new.version) < (mark.seq, mark.version))
            }
            Some(places) => is_ahead(store, place, places),
        };
        if stays {
            merged.0.insert(*key, *mark);
        }
    }
    merged
}

/// Whether a place is known to lie beyond one of the `others` of its stream, and none of them is known to imply it.
fn is_ahead(store: &Store, place: RecordId, others: &[RecordId]) -> bool {
    let order = |place: RecordId| {
        let (start, next) = repeats::split(place);
        (start.seq, next)
    };
    let locate = |place: RecordId| store.locate(repeats::split(place).0);
    let Some(here) = locate(place) else { return false };
    match others.iter().find(|other| other.boot == place.boot) {
        Some(other) => order(*other) < order(place),
        None => {
            let known = || others.iter().filter_map(|other| locate(*other));
            known().any(|other| store.precedes(other, here))
                && !known().any(|other| store.precedes(here, other))
        }
    }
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
