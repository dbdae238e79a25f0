//! Plays a scenario on many seeds, where single runs differ much.

use std::ops::RangeInclusive;

use rille_check::{Promise, Report};
use rille_scenario::Scenario;

/// Plays some seeds, which may break no promise but P6.
pub fn play_seeds(text: &str, seeds: RangeInclusive<u64>) -> Vec<Report> {
    let play = |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
        let report = rille_sim::simulate(&scenario).unwrap().report;
        assert!(report.violations_by_promise.keys().all(|promise| *promise == Promise::P6), "{report}");
        report
    };
    seeds.map(play).collect()
}

pub fn mean(reports: &[Report], figure: impl Fn(&Report) -> f64) -> f64 {
    reports.iter().map(figure).sum::<f64>() / reports.len() as f64
}

pub fn late(reports: &[Report]) -> u64 {
    assert!(reports.iter().all(|report| report.urgent.count > 0));
    reports.iter().map(|report| report.urgent.late).sum()
}
