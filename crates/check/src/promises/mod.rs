//! The promises, what may be pruned, and what a working node never does: starve a class, or refuse needlessly.

pub mod hops;
mod living;
pub mod needless;
pub mod over_rate;
pub mod p1_batches;
pub mod p1_damage;
pub mod p1_saved;
pub mod p2_logged;
pub mod p2_replicated;
pub mod p2_skipped;
pub mod p3_breaks;
pub mod p3_order;
pub mod p4_deletions;
pub mod p4_holdings;
pub mod p4_in_step;
pub mod p4_last_write;
pub mod p4_latest;
pub mod p4_prefixes;
pub mod p5_expiry;
pub mod p6_deadline;
pub mod p7_claims;
pub mod p7_held;
mod pruning;
pub mod retention;
pub mod starvation;
pub mod wants;

use rille_types::NodeId;

use crate::Promise;
use crate::facts::Facts;
use crate::history::Entry;

/// Whether lost disks excuse this write from ever arriving.
fn may_be_lost(facts: &Facts, entry: &Entry) -> bool {
    p1_saved::left_origin(facts, entry) && !p2_replicated::survives(facts, entry)
}

/// The promise that is broken when `node` never gets `entry`: `delivery`, unless the write itself was lost.
fn blame(facts: &Facts, entry: &Entry, node: NodeId, delivery: Promise) -> Promise {
    if p2_replicated::was_lost(facts, entry) {
        Promise::P2
    } else if p1_saved::was_lost(facts, entry, node) {
        Promise::P1
    } else {
        delivery
    }
}
