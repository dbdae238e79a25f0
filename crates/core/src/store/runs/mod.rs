//! The bytes of runs: their boots, what is durable, who has acknowledged it, and what has been given up.

pub(super) mod acks;
pub(super) mod boots;
pub(super) mod carry;
pub(super) mod given_up;
pub(super) mod missing;
pub(super) mod pages;
pub(super) mod pledge;
pub mod reader;
pub(super) mod run;
pub(super) mod seek;
pub(super) mod spans;
pub(super) mod staging;
pub(super) mod unfinished;
pub(super) mod written;
