//! Many random scenarios, each drawn from a seed, to find the faults that nobody thought of.

mod deadline;
mod draw;
mod faults;
mod focus;
mod traffic;

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

pub use draw::swarm_case;
pub use focus::Focus;
use rille_scenario::Scenario;
use serde::Serialize;
use strum::IntoEnumIterator;
use tracing_subscriber::filter::Targets;

use crate::{Outcome, Path, simulate, traced};

/// The version of the JSON form.
const FORMAT: u32 = 1;

/// What a range of seeds gave. `Display` gives a readable summary.
#[derive(Clone, Debug, Serialize)]
pub struct SwarmReport {
    format: u32,
    /// How many cases were played.
    pub seeds: u64,
    /// Those that failed, by rising seed.
    pub failures: Vec<Failure>,
    /// The cases whose numbers make 500 ms possible.
    pub with_deadline: Lateness,
    /// The others, in which a late record is only counted.
    pub without_deadline: Lateness,
    /// Every rare path, taken or not.
    pub paths: BTreeMap<Path, Reach>,
}

/// A case that broke a promise, or did not run to its end.
#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    /// Its seed.
    pub seed: u64,
    /// The first violation of each promise that it broke.
    pub evidence: Vec<String>,
    /// The command that plays it again.
    pub replay: String,
}

/// The urgent records of some cases.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Lateness {
    /// The cases.
    pub seeds: u64,
    /// Deliveries that were due within 500 ms.
    pub count: u64,
    /// Those that were late.
    pub late: u64,
}

/// How often a rare path was taken.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Reach {
    /// The cases that took it.
    pub seeds: u64,
    /// The times in all.
    pub times: u64,
}

/// Plays the case of each seed on `jobs` threads. `progress` is told of each as it ends, and if it failed, how.
pub fn swarm(
    focus: Focus,
    seeds: RangeInclusive<u64>,
    jobs: NonZeroUsize,
    progress: impl Fn(u64, Option<&Failure>) + Sync,
) -> SwarmReport {
    let seeds = Mutex::new(seeds);
    let report = Mutex::new(SwarmReport {
        format: FORMAT,
        seeds: 0,
        failures: Vec::new(),
        with_deadline: Lateness::default(),
        without_deadline: Lateness::default(),
        paths: Path::iter().map(|path| (path, Reach::default())).collect(),
    });
    let next_seed = || seeds.lock().expect("drawing a seed does not panic").next();
    std::thread::scope(|scope| {
        for _ in 0..jobs.get() {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let scenario =
                        Scenario::parse(&swarm_case(focus, seed)).expect("a drawn scenario is valid");
                    let outcome = play(&scenario);
                    let mut report = report.lock().expect("counting does not panic");
                    let played = report.seeds + 1;
                    progress(played, report.add(focus, &scenario, outcome));
                }
            });
        }
    });
    let mut report = report.into_inner().expect("counting does not panic");
    report.failures.sort_by_key(|failure| failure.seed);
    report
}

fn play(scenario: &Scenario) -> Result<Outcome, String> {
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

impl SwarmReport {
    fn add(
        &mut self,
        focus: Focus,
        scenario: &Scenario,
        outcome: Result<Outcome, String>,
    ) -> Option<&Failure> {
        self.seeds += 1;
        let evidence = outcome.map_or_else(|error| vec![error], |outcome| self.count(scenario, outcome));
        if evidence.is_empty() {
            return None;
        }
        let seed = scenario.seed;
        self.failures.push(Failure { seed, evidence, replay: focus.replay(seed) });
        self.failures.last()
    }

    /// Returns the first violation of each promise.
    fn count(&mut self, scenario: &Scenario, Outcome { report, paths }: Outcome) -> Vec<String> {
        for (path, times) in paths {
            let reach = self.paths.entry(path).or_default();
            reach.seeds += 1;
            reach.times += times;
        }
        let lateness =
            if scenario.check_deadline { &mut self.with_deadline } else { &mut self.without_deadline };
        lateness.seeds += 1;
        lateness.count += report.urgent.count;
        lateness.late += report.urgent.late;
        let first = |promise| report.violations.iter().find(|violation| violation.promise == promise);
        report
            .violations_by_promise
            .keys()
            .filter_map(|&promise| first(promise))
            .map(ToString::to_string)
            .collect()
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {} failed. Replay it with: {}", self.seed, self.replay)?;
        self.evidence.iter().try_for_each(|evidence| writeln!(f, "  {evidence}"))
    }
}

impl fmt::Display for SwarmReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:32} {:>8} {:>14}", "rare path", "seeds", "times")?;
        for (path, Reach { seeds, times }) in &self.paths {
            writeln!(f, "{:32} {seeds:8} {times:14}", path.to_string().replace('_', " "))?;
        }
        writeln!(f)?;
        for (word, lateness) in [("possible", self.with_deadline), ("impossible", self.without_deadline)] {
            let Lateness { seeds, count, late } = lateness;
            writeln!(f, "500 ms {word} in {seeds} seeds: {late} of {count} urgent deliveries late")?;
        }
        writeln!(f, "{} of {} seeds failed", self.failures.len(), self.seeds)
    }
}
