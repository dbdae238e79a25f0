//! Coded payloads, and the earlier records that deltas rest on.

pub(super) mod bases;
pub(super) mod join;
pub mod messages;
pub mod payload;
pub(super) mod pins;
pub(super) mod spares;
