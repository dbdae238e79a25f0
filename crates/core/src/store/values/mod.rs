//! The current `latest` values, and the versions that rank them (P4).

pub(super) mod ceiling;
pub mod clock;
pub(super) mod contested;
pub(super) mod current;
pub(super) mod damage;
pub mod digest;
pub(super) mod enter;
pub(super) mod hold;
pub(super) mod stale;
pub mod tombstone;
pub mod tree;
pub(super) mod versions;
