//! A channel that has faded to a third of its declared rate does not stay jammed.

use rille_scenario::Scenario;
use rille_types::NodeId;

use crate::common::{scenario, seconds, start};

/// Some are still late.
#[test]
fn most_small_records_are_in_time_at_a_third_of_the_declared_rate() {
    let mut scenario = Scenario::parse(include_str!("../late/faded-channel-is-late.toml")).unwrap();
    let mut shares = [1, 2, 3, 4, 5, 6, 7].map(|seed| {
        scenario.seed = seed;
        let urgent = rille_sim::simulate(&scenario).unwrap().report.urgent;
        urgent.late as f64 / urgent.count as f64
    });
    shares.sort_by(f64::total_cmp);
    assert!(shares[3] < 0.015 && shares.iter().sum::<f64>() / 7.0 < 0.025, "{shares:?}");
}

/// Single seeds differ widely, so many are summed.
#[test]
fn most_are_in_time_if_it_loses_frames_too() {
    let text = include_str!("../late/faded-channel-is-late.toml").replace("loss = 0.0", "loss = 0.1");
    let mut scenario = Scenario::parse(&text).unwrap();
    let (late, count) = (1..=31).fold((0, 0), |(late, count), seed| {
        scenario.seed = seed;
        let urgent = rille_sim::simulate(&scenario).unwrap().report.urgent;
        (late + urgent.late, count + urgent.count)
    });
    assert!(late * 5 < count, "{late} of {count}");
}

#[test]
fn warnings_are_in_time_again_within_ten_seconds_of_a_fall_to_a_twentieth() {
    let scenario = scenario(
        "ab",
        r#"
        duration = "60s"
        settle = "0s"
        radio = { rate_bps = 5_000_000, loss = 0.0, frame_overhead_us = 100, queue_frames = 700 }
        topology = [{ at = "5s", rate_bps = 250_000 }]
        load = [
          { type = "warning", nodes = ["a"], every = "100ms", arrivals = "periodic", bytes = 8, from = "5s" },
          { type = "tile", nodes = ["a"], bytes = 20000, backlog = 400 },
        ]"#,
    );
    let report = rille_sim::simulate(&scenario).unwrap().report;
    assert!(report.urgent.count > 500 && report.urgent.late < 100, "{report}");
}

#[test]
fn the_rate_of_a_fade_is_forgotten_soon_though_only_small_frames_follow() {
    let body = r#"
        duration = "30s"
        radio = { loss = 0.05 }
        topology = [{ at = "5s", rate_bps = 60_000 }, { at = "23s", rate_bps = 1_000_000 }]
        load = [
          { type = "pose", nodes = ["c", "d", "e", "f", "g", "h"], every = "100ms", arrivals = "periodic", bytes = 56 },
          { type = "warning", nodes = ["c", "d", "e", "f", "g", "h"], every = "500ms", bytes = 56 },
        ]"#;
    for seed in 1..=8 {
        let mut simulation = start(&scenario("abcdefgh", &format!("seed = {seed}\n{body}")));
        let mut slowed_at = |time| {
            simulation.run_until(seconds(time));
            let problems = (0..8).flat_map(|node| simulation.status(NodeId(node)).unwrap().problems);
            problems.filter(|problem| problem.contains("The channel carries about")).collect::<Vec<_>>()
        };
        assert!(!slowed_at(22).is_empty(), "seed {seed}");
        assert_eq!(slowed_at(28), [""; 0], "seed {seed}");
    }
}
