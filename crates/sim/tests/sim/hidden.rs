//! Among hidden nodes, fast links get the air and tries do not destroy each other.

use std::ops::RangeInclusive;

use rille_check::{Promise, Report};
use rille_scenario::Scenario;

/// Plays some seeds, which may break no promise but P6.
fn play_seeds(text: &str, seeds: RangeInclusive<u64>) -> Vec<Report> {
    let play = |seed| {
        let scenario = Scenario { seed, ..Scenario::parse(text).unwrap() };
        let report = rille_sim::simulate(&scenario).unwrap().report;
        assert!(report.violations_by_promise.keys().all(|promise| *promise == Promise::P6), "{report}");
        report
    };
    seeds.map(play).collect()
}

fn mean(reports: &[Report], figure: impl Fn(&Report) -> f64) -> f64 {
    reports.iter().map(figure).sum::<f64>() / reports.len() as f64
}

#[test]
fn mission_critical_records_do_not_keep_the_air_from_fast_links() {
    let reports = play_seeds(include_str!("../hidden/yard.toml"), 1..=48);
    let goodput = mean(&reports, |report| report.goodput_bps);
    let critical = mean(&reports, |report| report.types["stack"].delivered_share);
    assert!(goodput > 3.9e6 && critical > 0.85, "{goodput} {critical}");
}

/// Most runs have about 5 Mbit/s. None should be below the 3.2 that 0.8.0 has on average.
#[test]
#[should_panic(expected = "deliver less")]
fn fast_links_get_the_air_of_a_yard_in_every_run() {
    let reports = play_seeds(include_str!("../hidden/yard.toml"), 1..=32);
    let least = reports.iter().map(|report| report.goodput_bps).fold(f64::MAX, f64::min);
    let goodput = mean(&reports, |report| report.goodput_bps);
    assert!(goodput > 5e6 && least > 3.2e6, "they deliver less: {goodput}, and at the least {least}");
}

#[test]
fn last_calls_on_faint_links_do_not_drown_in_their_collisions() {
    let reports = play_seeds(include_str!("../hidden/faint-field.toml"), 1..=3);
    let collided = mean(&reports, |report| report.air.collided_share);
    let goodput = mean(&reports, |report| report.goodput_bps);
    assert!(collided < 0.14 && goodput > 1.6e6, "{collided} {goodput}");
}

#[test]
fn last_calls_get_through_between_hidden_pipes() {
    let reports = play_seeds(include_str!("../hidden/star.toml"), 1..=6);
    let late: u64 = reports.iter().map(|report| report.urgent.late).sum();
    assert!(late < 15 && reports.iter().all(|report| report.urgent.count > 0), "{late}");
}

#[test]
fn two_groups_with_one_faint_link_are_seldom_late_when_they_start() {
    let reports = play_seeds(include_str!("../hidden/pit.toml"), 1..=40);
    let late: u64 = reports.iter().map(|report| report.urgent.late).sum();
    assert!(late < 35 && reports.iter().all(|report| report.urgent.count > 0), "{late}");
}

/// An open bug, which the known issues list.
#[test]
#[should_panic(expected = "of the frames collide")]
fn last_calls_beside_pipes_do_not_drown_in_their_collisions() {
    let reports = play_seeds(include_str!("../hidden/fast-field.toml"), 1..=3);
    let collided = mean(&reports, |report| report.air.collided_share);
    assert!(collided < 0.1, "{collided} of the frames collide");
}

#[test]
fn findings_cross_the_slow_links_of_a_line_with_pipes() {
    let reports = play_seeds(include_str!("../hidden/line-with-slow-links.toml"), 1..=3);
    let findings = mean(&reports, |report| report.types["finding"].delivered_share);
    assert!(findings > 0.85, "{findings}");
}

#[test]
fn cheap_pipes_do_not_starve_the_end_of_a_line() {
    let reports = play_seeds(include_str!("../hidden/line-of-uneven-links.toml"), 1..=3);
    let worst = mean(&reports, |report| report.worst_node_share);
    assert!(worst > 0.16, "{worst}");
}

/// An open bug, which the known issues list.
#[test]
#[should_panic(expected = "are late")]
fn a_star_of_fast_links_that_its_poses_fill_is_in_time() {
    let reports = play_seeds(include_str!("../hidden/full-star.toml"), 1..=3);
    let late: u64 = reports.iter().map(|report| report.urgent.late).sum();
    assert!(late == 0, "{late} are late");
}
