//! A channel that has faded to a third of its declared rate does not stay jammed.

use rille_scenario::Scenario;

/// Some are still late, and now and then a run has a long jam.
#[test]
fn most_small_records_are_in_time_at_a_third_of_the_declared_rate() {
    let mut scenario = Scenario::parse(include_str!("late/faded-channel-is-late.toml")).unwrap();
    let (mut late, mut count) = (0, 0);
    for seed in 1..=6 {
        scenario.seed = seed;
        let urgent = rille_sim::simulate(&scenario).unwrap().report.urgent;
        (late, count) = (late + urgent.late, count + urgent.count);
    }
    assert!(late * 4 < count, "{late} of {count}");
}
