//! A channel that has faded to a third of its declared rate does not stay jammed.

use rille_scenario::Scenario;

/// Some are still late, and now and then a run has a long jam.
#[test]
fn most_small_records_are_in_time_at_a_third_of_the_declared_rate() {
    let mut scenario = Scenario::parse(include_str!("late/faded-channel-is-late.toml")).unwrap();
    let mut shares = [1, 2, 3, 4, 5, 6, 7].map(|seed| {
        scenario.seed = seed;
        let urgent = rille_sim::simulate(&scenario).unwrap().report.urgent;
        urgent.late as f64 / urgent.count as f64
    });
    shares.sort_by(f64::total_cmp);
    assert!(shares[3] < 0.05 && shares.iter().sum::<f64>() / 7.0 < 0.15, "{shares:?}");
}
