//! The real state machine on a model host, under scripts, random faults and exhaustive search.

mod closing;
mod copies;
mod disk_faults;
mod endings;
mod latency;
mod model;
mod oracle;
mod places;
mod random;
mod revisions;
mod roles;
mod room;
mod scripts;
mod team_changes;
mod world;

pub use endings::ROVER;
pub use world::Mistake;
