//! Tells a subscriber where a disk fault has broken the order of a bulk `all` stream (P3).
//!
//! A later branch cannot wait for an absent teammate that may have more of an earlier one. So its first record says that it follows
//! a break, and what then comes of the earlier branch says that it is late. Where the node cannot tell, the record says that.

use std::cmp::Ordering;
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
        match follows_branch(store, place, other) {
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
        match follows_strange_boot(store, place, name, link) {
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

/// Whether a record was written after the bytes before a place on another branch. `None` if the node cannot tell.
fn follows_branch(
    store: &Store,
    place @ (no, start): (RunNo, u64),
    (other, end): (RunNo, u64),
) -> Option<bool> {
    let (rank, has_run_since) = (store.rank_at(no, start), store.has_run_since(place, other));
    match rank.cmp(&store.rank_at(other, end - 1)) {
        Ordering::Greater => Some(true),
        // Ranks are no longer told for pruned branches, so that doubt would never end.
        Ordering::Equal => (has_run_since || end <= store[other].pruned).then_some(true),
        // A disk that follows a fault may have yet to hear of the other.
        Ordering::Less => (rank == 0 && !has_run_since).then_some(false),
    }
}

/// The same for a boot of which only its mark tells.
fn follows_strange_boot(
    store: &Store,
    (no, start): (RunNo, u64),
    name: RunName,
    link: BootLink,
) -> Option<bool> {
    let rank = store.rank_at(no, start);
    let is_higher = |other: RunNo| store.rank_at(other, store[other].end.saturating_sub(1)) > rank;
    match link.follows_fault {
        _ if store.is_of_this_boot(no, start + 1) => Some(true),
        Some(follows_fault) if follows_fault != (rank > 0) => Some(rank > 0),
        // Once all have denied the boot, it is not of its origin's present disk.
        _ => (!store.is_sought(name)
            && store.find(&name).is_none()
            && !store.other_branches(no).any(is_higher))
        .then_some(true),
    }
}
