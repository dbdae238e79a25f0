//! What a swarm found. Every figure is a sum, so the reports of several machines can be merged.

use std::collections::BTreeMap;
use std::fmt;

use rille_check::{LatestFigures, Promise};
use rille_scenario::Scenario;
use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use super::Focus;
use crate::{Outcome, Path};

/// The version of the JSON form.
const FORMAT: u32 = 1;

/// What a range of seeds gave. `Display` gives a readable summary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwarmReport {
    format: u32,
    /// How many cases were played.
    pub seeds: u64,
    /// Those with a violation other than lateness, or that did not run to their end.
    pub wrong_seeds: u64,
    /// Those whose only violations are late records.
    pub late_seeds: u64,
    /// For each promise, the cases that broke it.
    pub seeds_by_promise: BTreeMap<Promise, u64>,
    /// The cases whose disk faults are outside the conditions for `latest` values.
    pub latest: LatestFigures,
    /// Those that failed in either way, by rising seed.
    pub failures: Vec<Failure>,
    /// The cases whose numbers make 500 ms possible.
    pub with_deadline: Lateness,
    /// The others, in which a late record is only counted.
    pub without_deadline: Lateness,
    /// Every rare path, taken or not.
    pub paths: BTreeMap<Path, Reach>,
}

/// A case that broke a promise, or did not run to its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// Its seed.
    pub seed: u64,
    /// Whether late records are all that is wrong.
    pub is_only_late: bool,
    /// The first violation of each promise that it broke.
    pub evidence: Vec<String>,
    /// The command that plays it again.
    pub replay: String,
}

/// The urgent records of some cases.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lateness {
    /// The cases.
    pub seeds: u64,
    /// Deliveries that were due within 500 ms.
    pub count: u64,
    /// Those that were late.
    pub late: u64,
}

/// How often a rare path was taken.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reach {
    /// The cases that took it.
    pub seeds: u64,
    /// The times in all.
    pub times: u64,
}

impl Default for SwarmReport {
    fn default() -> Self {
        Self {
            format: FORMAT,
            seeds: 0,
            wrong_seeds: 0,
            late_seeds: 0,
            seeds_by_promise: BTreeMap::new(),
            latest: LatestFigures::default(),
            failures: Vec::new(),
            with_deadline: Lateness::default(),
            without_deadline: Lateness::default(),
            paths: Path::iter().map(|path| (path, Reach::default())).collect(),
        }
    }
}

impl SwarmReport {
    /// Adds the report of other seeds.
    pub fn merge(&mut self, other: Self) {
        self.seeds += other.seeds;
        other.seeds_by_promise.into_iter().for_each(|(promise, seeds)| self.count_promise(promise, seeds));
        self.latest.merge(other.latest);
        self.with_deadline.add(other.with_deadline);
        self.without_deadline.add(other.without_deadline);
        other.paths.into_iter().for_each(|(path, reach)| self.count_path(path, reach));
        other.failures.into_iter().for_each(|failure| _ = self.count_failure(failure));
    }

    /// Adds one case. Returns how it failed, if it did.
    pub(super) fn add(
        &mut self,
        focus: Focus,
        scenario: &Scenario,
        outcome: Result<Outcome, String>,
    ) -> Option<&Failure> {
        self.seeds += 1;
        let is_only_late = outcome.as_ref().is_ok_and(|outcome| {
            outcome.report.violations_by_promise.keys().all(|&promise| promise == Promise::P6)
        });
        let evidence = outcome.map_or_else(|error| vec![error], |outcome| self.count(scenario, outcome));
        let (seed, replay) = (scenario.seed, focus.replay(scenario.seed));
        (!evidence.is_empty()).then(|| self.count_failure(Failure { seed, is_only_late, evidence, replay }))
    }

    /// Returns the first violation of each promise.
    fn count(&mut self, scenario: &Scenario, Outcome { report, paths }: Outcome) -> Vec<String> {
        paths.into_iter().for_each(|(path, times)| self.count_path(path, Reach { seeds: 1, times }));
        let lateness =
            if scenario.check_deadline { &mut self.with_deadline } else { &mut self.without_deadline };
        lateness.add(Lateness { seeds: 1, count: report.urgent.count, late: report.urgent.late });
        self.latest.merge(report.latest);
        let broken = report.violations_by_promise.keys();
        broken.clone().for_each(|&promise| self.count_promise(promise, 1));
        let first = |&promise| report.violations.iter().find(|violation| violation.promise == promise);
        broken.filter_map(first).map(ToString::to_string).collect()
    }

    fn count_promise(&mut self, promise: Promise, seeds: u64) {
        *self.seeds_by_promise.entry(promise).or_default() += seeds;
    }

    fn count_path(&mut self, path: Path, more: Reach) {
        let reach = self.paths.entry(path).or_default();
        reach.seeds += more.seeds;
        reach.times += more.times;
    }

    fn count_failure(&mut self, failure: Failure) -> &Failure {
        *if failure.is_only_late { &mut self.late_seeds } else { &mut self.wrong_seeds } += 1;
        let place = self.failures.partition_point(|other| other.seed <= failure.seed);
        self.failures.insert(place, failure);
        &self.failures[place]
    }
}

impl Lateness {
    fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.count += other.count;
        self.late += other.late;
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let how = if self.is_only_late { "was late" } else { "failed" };
        writeln!(f, "seed {} {how}. Replay it with: {}", self.seed, self.replay)?;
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
        let LatestFigures { outside_conditions: outside, ended_on_older: older } = self.latest;
        writeln!(
            f,
            "{outside} seeds outside the conditions for `latest` values: {older} ended on an older value"
        )?;
        for (promise, seeds) in &self.seeds_by_promise {
            writeln!(f, "{promise} broken in {seeds} seeds")?;
        }
        let Self { seeds, wrong_seeds: wrong, late_seeds: late, .. } = self;
        writeln!(
            f,
            "{} of {seeds} seeds failed: {late} were only late, {wrong} had other violations",
            wrong + late
        )
    }
}
