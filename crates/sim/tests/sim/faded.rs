//! A channel that has faded to a third of its declared rate does not stay jammed.

use rille_scenario::Scenario;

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
    let scenario = crate::common::scenario(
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
