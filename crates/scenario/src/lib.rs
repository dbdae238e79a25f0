//! Scenario files, and the plan that each stands for.
//!
//! A [`Scenario`] and its seed fix everything that happens *to* a team, whatever its nodes do:
//! - [`Scenario::timeline`]: links, rates, power and faults, which [`Radios`] follow;
//! - [`Scenario::history`], [`Scenario::backlog`], [`Scenario::writes`] and [`Scenario::claims`]: the traffic.
//!
//! `rille sim` and `rille run` play that same plan, with the same application: see [`TaskKeeper`].
//! Instants are [`Time`](rille_types::Time)s since the scenario's time 0.

mod builtin;
mod checks;
mod demand;
mod file;
mod radios;
mod random;
mod scenario;
mod tasks;
mod timeline;
mod traffic;
mod wants;

pub use builtin::{LoadError, builtin_names};
pub use demand::HEADER_BYTES;
pub use radios::{Radios, Reach};
pub use rille_radio::{Access, Routing};
pub use scenario::*;
pub use tasks::TaskKeeper;
pub use timeline::{Change, Timeline, WAKE_UP};
pub use traffic::{PlannedClaim, PlannedWrite};
pub use wants::PlannedWant;
