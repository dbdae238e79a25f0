//! Finds the `latest` values in which neighbours differ (P4).

pub(super) mod bisect;
pub(super) mod level;
pub(super) mod matching;
pub(super) mod repair;
