//! The README's known issues about time, each as a scenario in `late/`. These are expected failures: a test here fails
//! when its fault has gone. Then remove the scenario from this list, and its line from the README.

use std::ops::RangeInclusive;

use rille_check::Promise;
use rille_scenario::Scenario;

/// Any change of a frame plays a case anew, so it has this many seeds in which to show its fault.
const SEEDS: u64 = 6;

fn assert_still_breaks(promise: Promise, name: &str) {
    assert_breaks_within(1..=SEEDS, promise, "", name);
}

fn assert_breaks_within(seeds: RangeInclusive<u64>, promise: Promise, evidence: &str, name: &str) {
    let root = env!("CARGO_MANIFEST_DIR");
    let read = |path: &str| std::fs::read_to_string(format!("{root}/{path}")).unwrap();
    assert!(
        read("../../docs/known-issues.md").contains(&format!("`{name}`")),
        "the known issues do not list {name}"
    );
    let mut scenario = Scenario::parse(&read(&format!("tests/late/{name}.toml"))).unwrap();
    let is_shown = seeds.into_iter().any(|seed| {
        scenario.seed = seed;
        let violations = rille_sim::simulate(&scenario).unwrap().report.violations;
        violations.iter().any(|it| it.promise == promise && it.evidence.contains(evidence))
    });
    assert!(is_shown, "{name} no longer shows its fault");
}

#[test]
fn records_are_still_late() {
    for name in [
        "accepted-flood-is-late",
        "faded-channel-is-late",
        "hidden-nodes-with-jitter",
        "large-team-meets",
        "loss-bursts-without-broadcast",
        "slow-disk",
        "large-record-is-late",
    ] {
        assert_still_breaks(Promise::P6, name);
    }
}

#[test]
fn claims_are_still_slow_in_a_large_team_on_a_slow_radio() {
    assert_still_breaks(Promise::Service, "slow-claims-in-large-team");
}

#[test]
fn a_claim_after_disk_faults_on_a_slow_radio_is_still_slow() {
    // One seed in six shows it.
    assert_breaks_within(1..=60, Promise::Service, "has had no answer to", "slow-claim-after-disk-faults");
}

#[test]
fn a_change_of_disk_faults_after_disk_faults_on_a_slow_radio_is_still_slow() {
    let evidence = "has had no answer to Change";
    assert_breaks_within(51005636..=51005636, Promise::Service, evidence, "slow-change-after-disk-faults");
}

#[test]
fn a_large_team_still_jams_a_slow_radio() {
    assert_still_breaks(Promise::P4, "large-team-jams-slow-radio");
}

/// These three are known only under their own seeds. A change of frames may hide one without curing it.
#[test]
fn a_value_still_never_reaches_one_node_of_a_large_team() {
    assert_breaks_within(7710892..=7710892, Promise::P4, "did not end", "value-never-arrives-in-large-team");
}

#[test]
fn two_neighbours_still_differ_on_a_key() {
    assert_breaks_within(54005023..=54005023, Promise::Service, "differs from", "neighbours-differ-on-a-key");
}

#[test]
fn a_write_is_still_refused_with_air_to_spare() {
    assert_breaks_within(7710450..=7710450, Promise::Service, "air to spare", "refused-with-air-to-spare");
}

#[test]
fn backlogs_still_stall_in_a_large_team_on_a_slow_radio() {
    assert_still_breaks(Promise::Service, "slow-backlog-in-large-team");
}
