//! A short way to write small scenarios.

use std::time::Duration;

use rille_check::Report;
use rille_scenario::Scenario;
use rille_sim::Simulation;
use rille_types::Time;

const TYPES: &str = r#"
type = [
  { name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "2s" },
  { name = "warning", policy = "all", urgency = "time-sensitive", expiry = "2s" },
  { name = "finding", policy = "all", urgency = "mission-critical" },
  { name = "overview", policy = "latest", urgency = "key", priority = 1 },
  { name = "tile", policy = "all", urgency = "key" },
]"#;

/// A scenario with the usual types and a node for each letter of `nodes`.
pub fn scenario(nodes: &str, body: &str) -> Scenario {
    let nodes: Vec<_> = nodes.chars().map(|name| format!("{{ name = \"{name}\" }}")).collect();
    let text = format!("name = \"test\"\nnode = [{}]{TYPES}\n{body}", nodes.join(", "));
    Scenario::parse(&text).unwrap_or_else(|error| panic!("{error}"))
}

pub fn seconds(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

pub fn start(scenario: &Scenario) -> Simulation {
    Simulation::new(scenario).unwrap()
}

/// Plays the rest, which must keep every promise.
#[track_caller]
pub fn finish(simulation: Simulation) -> Report {
    let report = simulation.finish().report;
    assert!(report.violations.is_empty(), "{report}");
    report
}

/// Plays a scenario, which must keep every promise.
#[track_caller]
pub fn play(scenario: &Scenario) -> Report {
    finish(start(scenario))
}

/// The longest that a record of the type took to reach a teammate, in seconds.
pub fn longest_delay(report: &Report, kind: &str) -> f64 {
    let delays = &report.types[kind].delay_ms;
    assert!(delays.count > 0, "no {kind} was owed");
    delays.max.map_or(f64::INFINITY, |ms| ms / 1000.0)
}
