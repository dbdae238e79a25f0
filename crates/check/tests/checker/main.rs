//! Feeds the checker made-up histories: broken ones for each promise, and small ones whose figures are known.

mod figures;
mod hops;
mod integrity;
mod living;
mod needless;
mod p1_saved;
mod p2_replicated;
mod p3_breaks;
mod p3_order;
mod p4_deletions;
mod p4_latest;
mod p5_expiry;
mod p6_deadline;
mod p7_claims;
mod p7_held;
mod pruning;
mod report;
mod retention;
mod roles;
mod story;
mod wants;
