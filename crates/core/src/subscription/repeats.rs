//! Gives the values that have survived a deletion once more after it, for a subscriber that applies events in order.
//!
//! A token may be stored after any event, so it must say which of those values are still owed. Until the last of them,
//! an event's place is the *start* of the deletion, with the next origin that is owed.
//!
//! An early value that has yet to be given needs [its own mark](super::early). It follows those, and the token shows by itself that it is due.

use rille_store::{Current, Store, ValueName};
use rille_types::{NodeId, TypeId};

use super::Floors;

/// The values of a deleted key that are owed again, in the order of their origins, from `first` on.
pub fn owed(
    store: &Store,
    floors: &Floors,
    (kind, key): (TypeId, &str),
    first: NodeId,
    is_passed: impl Fn(&Current) -> bool,
) -> Vec<(NodeId, Current)> {
    let (page, _) = store.page_with_early(kind, key, |other| other == key);
    (page.into_iter().flat_map(|keyed| keyed.values))
        .filter(is_passed)
        .map(|value| (store[value.run].name.origin, value))
        .filter(|(origin, value)| *origin >= first && floors.admit(kind, *origin, key, value.version))
        .collect()
}

/// The early value that is due in place of an older one, if that and a deletion of its key have been passed.
pub fn stand_in(
    store: &Store,
    (kind, key, origin): &ValueName,
    is_passed: impl Fn(&Current) -> bool,
) -> Option<Current> {
    store.tombstone(*kind, key).filter(&is_passed)?;
    let older = store.shown(*kind, key, *origin).filter(&is_passed)?;
    store.early.above(*kind, key, *origin, older.version)
}
