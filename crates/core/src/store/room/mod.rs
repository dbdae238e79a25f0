//! The disk budget: what may take room, and what frees it.

pub(super) mod absent;
pub(super) mod claims;
pub(super) mod intake;
pub(super) mod left_out;
pub(super) mod living;
pub(super) mod loans;
pub(super) mod overdraft;
pub(super) mod prune;
pub(super) mod shares;
pub(super) mod transit;
