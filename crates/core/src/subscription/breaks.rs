//! Tells a subscriber where a disk fault has broken the order of a bulk `all` stream (P3).
//!
//! A later branch cannot wait for an absent teammate that may have more of an earlier one. So its first record says that it follows
//! a break, and what then comes of the earlier branch says that it is late. Where the node cannot tell, the record says that.
//!
//! Invariant: a record lacks those last two marks only with [proof](Store::is_proved_after) that it follows each boot that has been passed.

use std::collections::BTreeMap;

use rille_log::RunNo;
use rille_store::Store;
use rille_wire::RunName;

use super::links::{BootLink, first_run};
use crate::Order;

/// Where the record at `start` of a run stands, for a subscriber that has `passed` so much of each.
/// `strange`: the boots that its token has read, and this disk has not.
pub(super) fn order(
    store: &Store,
    place @ (no, start): (RunNo, u64),
    passed: impl Fn(RunNo) -> u64,
    strange: &BTreeMap<RunName, BootLink>,
) -> Order {
    let mut is_break = start == 0 && store[no].ancestry.follows_fault();
    let mut is_unknown = false;
    let before = if start > 0 { Some(place) } else { store[no].parent };
    let places = store.other_branches(no).map(|other| (other, passed(other)));
    for other in places.filter(|other| other.1 > 0 && !store.precedes(*other, place)) {
        let (name, rank) = (store[other.0].span_before(other.1).name, store.rank_at(other.0, other.1 - 1));
        match follows(store, place, name, rank > 0) {
            Some(false) => return Order::Late,
            Some(true) => is_break |= before.is_none_or(|before| store.precedes(before, other)),
            None => is_unknown = true,
        }
    }
    // Such a boot does not precede the record, and has not passed it. So if both chains are whole, it is of another branch.
    let is_apart = |(name, link): &(&RunName, &BootLink)| {
        (name.kind, name.origin) == (store[no].name.kind, store[no].name.origin)
            && link.is_rooted()
            && store[first_run(store, no)].ancestry.is_first()
            && store.find(name).is_none_or(|other| !store.precedes((other, 0), place))
    };
    for (&name, &link) in strange.iter().filter(is_apart) {
        match follows(store, place, name, link.follows_fault == Some(true)) {
            Some(false) => return Order::Late,
            Some(true) => is_break |= before.is_none(),
            None => is_unknown = true,
        }
    }
    match () {
        () if is_unknown => Order::Unknown,
        () if is_break => Order::AfterBreak,
        () => Order::Next,
    }
}

/// Whether a record was written after a boot of another branch, which may know of a fault. `None` if the node cannot tell.
fn follows(
    store: &Store,
    place @ (no, start): (RunNo, u64),
    other: RunName,
    knows_of_fault: bool,
) -> Option<bool> {
    if store.is_of_this_boot(no, start + 1) || store.is_proved_after(place, other) {
        return Some(true);
    }
    (knows_of_fault && store.rank_at(no, start) == 0).then_some(false)
}
