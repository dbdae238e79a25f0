//! The known issues about time, each as a scenario in `late/`. Once one is cured, remove the scenario and its line there.

use std::ops::RangeInclusive;

use rille_scenario::Scenario;

use crate::open_case::OpenCase;

/// Any change of a frame plays a case anew, so it has this many seeds in which to show its fault.
const SEEDS: u64 = 6;

fn expect_break(name: &str) {
    expect_break_within(1..=SEEDS, name);
}

fn expect_break_within(seeds: RangeInclusive<u64>, name: &str) {
    let path = format!("{}/tests/late/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    OpenCase::read(path.as_ref()).play(seeds).unwrap();
}

#[test]
fn an_accepted_flood_is_still_late() {
    expect_break("accepted-flood-is-late");
}

#[test]
fn many_scattered_members_still_meet_late() {
    expect_break("many-scattered-members");
}

#[test]
fn a_faded_channel_is_still_late() {
    expect_break("faded-channel-is-late");
}

#[test]
fn hidden_nodes_with_jitter_are_still_late() {
    expect_break("hidden-nodes-with-jitter");
}

#[test]
fn a_large_team_that_meets_is_still_late() {
    expect_break("large-team-meets");
}

#[test]
fn crowds_that_join_on_a_full_channel_are_still_late() {
    expect_break("crowds-join-on-full-channel");
}

#[test]
fn a_crowd_that_becomes_hidden_is_still_late() {
    expect_break("crowd-becomes-hidden");
}

#[test]
fn loss_bursts_without_broadcast_are_still_late() {
    expect_break("loss-bursts-without-broadcast");
}

#[test]
fn a_slow_disk_is_still_late() {
    expect_break("slow-disk");
}

#[test]
fn a_slow_disk_that_meets_a_faster_clock_is_still_late() {
    expect_break("slow-disk-meets-faster-clock");
}

#[test]
fn a_large_record_is_still_late() {
    expect_break("large-record-is-late");
}

#[test]
fn claims_are_still_slow_in_a_large_team_on_a_slow_radio() {
    expect_break("slow-claims-in-large-team");
}

#[test]
fn a_claim_after_disk_faults_on_a_slow_radio_is_still_slow() {
    // One seed in six shows it.
    expect_break_within(1..=60, "slow-claim-after-disk-faults");
}

#[test]
fn a_change_of_disk_faults_after_disk_faults_on_a_slow_radio_is_still_slow() {
    expect_break_within(51005636..=51005636, "slow-change-after-disk-faults");
}

#[test]
fn small_records_that_collide_without_broadcast_are_still_late() {
    expect_break("small-records-collide-without-broadcast");
}

#[test]
fn a_sudden_fall_of_the_rate_is_still_late() {
    expect_break("sudden-fall-of-rate");
}

#[test]
fn a_fall_of_all_fast_links_is_still_late() {
    expect_break_within(1..=30, "all-fast-links-fall");
}

#[test]
fn pipes_on_a_full_line_are_still_late() {
    expect_break_within(1..=16, "pipes-on-a-full-line");
}

#[test]
fn a_start_on_slow_unicast_is_still_late() {
    expect_break("slow-unicast-starts-on-auto");
}

/// These are known only under their own seeds. A change of frames may hide one without curing it.
#[test]
fn a_write_is_still_refused_with_air_to_spare() {
    expect_break_within(61011283..=61011283, "refused-with-air-to-spare");
}

#[test]
fn a_write_is_still_refused_after_a_flood() {
    expect_break_within(95004376..=95004376, "refused-after-flood");
}

#[test]
fn a_write_is_still_refused_beside_a_further_radio() {
    expect_break_within(91000366..=91000366, "refused-beside-further-radio");
}

/// The swarm's test of this focus does not count these two seeds' late records. They may not become far more, and should be none.
fn assert_conflicts_in_time(case: &str) {
    let mut scenario = Scenario::parse(case).unwrap();
    let late = [scenario.seed, 1, 2, 3].map(|seed| {
        scenario.seed = seed;
        rille_sim::simulate(&scenario).unwrap().report.urgent.late
    });
    assert!(late.iter().sum::<u64>() < 400, "it has got worse: {late:?}");
    assert_eq!(late, [0; 4], "records are late");
}

#[test]
#[should_panic(expected = "records are late")]
fn the_writers_of_conflicts_30_are_in_time() {
    assert_conflicts_in_time(include_str!("../open/conflicts-30.toml"));
}

#[test]
#[should_panic(expected = "records are late")]
fn the_writers_of_conflicts_59_are_in_time() {
    assert_conflicts_in_time(include_str!("../open/conflicts-59.toml"));
}

#[test]
fn a_mesh_whose_fast_links_fall_is_still_late() {
    expect_break("fast-links-of-mesh-fall");
}

#[test]
fn a_mesh_whose_copies_collide_is_still_not_found() {
    expect_break("colliding-mesh-is-not-found");
}
