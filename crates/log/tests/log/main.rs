//! The log against a plain model of it, under crashes, errors, damage and lack of room.

mod checkpoints;
mod crashes;
mod damage;
mod files;
mod mixtures;
mod model;
mod outages;
mod read_errors;
mod room;
mod snapshots;
