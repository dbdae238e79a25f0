//! Access to a broadcast radio: home slots, and an election for the rest of each round.

pub(super) mod clock;
pub(super) mod election;
pub(super) mod grid;
pub(super) mod hidden;
pub(super) mod plan;
pub(super) mod slots;
pub(super) mod table;
