//! Tells a subscriber where a disk fault has broken the order of a bulk `all` stream (P3).
//!
//! A later branch cannot wait for an absent teammate that may have more of an earlier one. So its first record says that it follows
//! a break, and what then comes of the earlier branch says that it is late.

use std::cmp::Ordering;

use rille_log::RunNo;
use rille_store::Store;

use crate::Order;

/// Where the record at `start` of a run stands, for a subscriber that has `passed` so much of each.
/// `has_strange_mark`: whether its token names a boot of the stream that this disk does not know.
pub(super) fn order(
    store: &Store,
    (no, start): (RunNo, u64),
    passed: impl Fn(RunNo) -> u64,
    has_strange_mark: bool,
) -> Order {
    // A backup from before the first fault has been put back, and the token has read a disk that came between.
    if has_strange_mark
        && store[no].name.origin == store.me
        && store.incarnation() != 0
        && store.has_records(no)
        && store.rank_at(no, start) == 0
        && !store.is_of_this_boot(no, start + 1)
    {
        return Order::Late;
    }
    let mut is_break = start == 0 && store[no].ancestry.follows_fault();
    let places = store.other_branches(no).map(|other| (other, passed(other)));
    for other in places.filter(|other| other.1 > 0 && !store.precedes(*other, (no, start))) {
        match store.rank_at(no, start).cmp(&store.rank_at(other.0, other.1 - 1)) {
            Ordering::Less => return Order::Late,
            // The node cannot tell yet. Ranks are no longer told for pruned branches, so that doubt would never end.
            Ordering::Equal if store[other.0].pruned < other.1 => return Order::Late,
            _ => {}
        }
        let before = if start > 0 { Some((no, start)) } else { store[no].parent };
        is_break |= before.is_none_or(|before| store.precedes(before, other));
    }
    if is_break { Order::AfterBreak } else { Order::Next }
}
