//! Plays a scenario in virtual time, with the core and the log that ship.
//!
//! A [`Simulation`] has one `Machine` for each node (clocks, a disk, the node and its application), the `Air`
//! between them, and a `Judge` that feeds the checker. It jumps from one deadline to the next. Between two frames
//! no machine can affect another, so a `Crew` of threads may run them side by side. What they do is then put in
//! order of time, so the same scenario and seed give the same report on any number of threads.
//!
//! ```no_run
//! let scenario = rille_scenario::Scenario::load("kestrel-short")?;
//! let outcome = rille_sim::simulate(&scenario)?;
//! assert!(outcome.report.violations.is_empty());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod air;
mod application;
mod clock;
mod comparison;
mod crew;
mod judge;
mod machine;
mod operator;
mod recorder;
mod setup;
mod simulation;
mod storage;
mod swarm;
mod trace;

pub use recorder::{Path, PathCounts};
pub use setup::SetupError;
pub use simulation::{Bug, Outcome, Simulation, simulate};
pub use swarm::{Failure, Focus, Lateness, Reach, SwarmReport, play_case, swarm, swarm_case};
pub use trace::traced;
