//! Gives the values that have survived a deletion once more after it, for a subscriber that applies events in order.
//!
//! A token may be stored after any event, so it must say which of those values are still owed. Until the last of them,
//! an event's place is the *start* of the deletion, with the next origin that is owed.

use rille_types::{NodeId, TypeId};

use super::Floors;
use crate::store::values::tombstone::tombstone_key;
use crate::store::{Current, Store};

/// The values of a deleted key that are owed again, in the order of their origins, from `first` on.
pub fn owed(
    store: &Store,
    floors: &Floors,
    (kind, key): (TypeId, &str),
    first: NodeId,
    is_passed: impl Fn(&Current) -> bool,
) -> Vec<(NodeId, Current)> {
    let values = store.values_of_deleted(kind, &tombstone_key(key)).into_iter().filter(is_passed);
    values
        .map(|value| (store[value.run].name.origin, value))
        .filter(|(origin, value)| *origin >= first && floors.admit(kind, *origin, key, value.version))
        .collect()
}
