//! Many random scenarios, each drawn from a seed, to find the faults that nobody thought of.

mod clients;
mod conflicts;
mod contacts;
mod copies;
mod crashes;
mod crowds;
mod deadline;
mod detours;
mod docks;
mod draw;
mod faults;
mod focus;
mod full;
mod guests;
mod keep;
mod keys;
mod living;
mod messages;
mod networks;
mod prefixes;
mod radios;
mod report;
mod restarts;
mod revisions;
mod roles;
mod room;
mod skipped;
mod spread;
mod tasks;
mod traffic;
mod wants;

use std::error::Error;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

pub use draw::swarm_case;
pub use focus::Focus;
pub use report::{Failure, Lateness, Reach, SwarmReport};
use rille_scenario::Scenario;
use tracing_subscriber::filter::Targets;

use crate::{Outcome, simulate, traced};

/// Plays the case of each seed on `jobs` threads. `progress` is told of each as it ends, and if it failed, how.
pub fn swarm(
    focus: Focus,
    seeds: RangeInclusive<u64>,
    jobs: NonZeroUsize,
    progress: impl Fn(u64, Option<&Failure>) + Sync,
) -> SwarmReport {
    let seeds = Mutex::new(seeds);
    let report = Mutex::new(SwarmReport::default());
    let next_seed = || seeds.lock().expect("drawing a seed does not panic").next();
    std::thread::scope(|scope| {
        for _ in 0..jobs.get() {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let scenario =
                        Scenario::parse(&swarm_case(focus, seed)).expect("a drawn scenario is valid");
                    let outcome = play_case(&scenario);
                    let mut report = report.lock().expect("counting does not panic");
                    let played = report.seeds + 1;
                    progress(played, report.add(focus, &scenario, outcome));
                }
            });
        }
    });
    report.into_inner().expect("counting does not panic")
}

/// Plays one case without a log. The error says why it did not run to its end, as when a node panics.
pub fn play_case(scenario: &Scenario) -> Result<Outcome, String> {
    let silently = || traced(&scenario.team, Targets::new(), || simulate(scenario));
    match catch_unwind(AssertUnwindSafe(silently)) {
        Ok(outcome) => outcome
            .map_err(|error| error.source().map_or(error.to_string(), |cause| format!("{error}: {cause}"))),
        Err(panic) => {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            Err(format!("panic: {}", text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default()))
        }
    }
}
