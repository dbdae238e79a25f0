//! Teams of 9 to 32 are in time when they meet, and leave air for their bulk.

use std::ops::RangeInclusive;
use std::time::Duration;

use rille_check::{Promise, Report};
use rille_scenario::Scenario;
use rille_types::NodeSet;

/// A team whose nodes all write poses `every` so often, a few warnings, and more maps than the air carries. `stages` gives the size of
/// its groups from each time on.
fn crowd(size: usize, radio: &str, every: &str, stages: &[(&str, usize)], duration: &str) -> Scenario {
    let names: Vec<_> = (0..size).map(|place| format!("n{place}")).collect();
    let nodes: Vec<_> = names.iter().map(|name| format!("{{ name = {name:?} }}")).collect();
    let stage = |(at, group): &(&str, usize)| {
        format!("{{ at = {at:?}, groups = {:?} }}", names.chunks(*group).collect::<Vec<_>>())
    };
    let (nodes, stages) = (nodes.join(", "), stages.iter().map(stage).collect::<Vec<_>>().join(", "));
    let text = format!(
        r#"
        name = "crowd"
        duration = "{duration}"
        settle = "0s"
        node = [{nodes}]
        radio = {{ {radio} }}
        topology = [{stages}]
        type = [
          {{ name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "2s" }},
          {{ name = "warning", policy = "all", urgency = "time-sensitive", expiry = "2s", priority = 1 }},
          {{ name = "map", policy = "all", urgency = "key" }},
        ]
        load = [
          {{ type = "pose", nodes = {names:?}, every = "{every}", arrivals = "periodic", bytes = 56, from = "1500ms" }},
          {{ type = "warning", nodes = {names:?}, every = "30s", bytes = 96, from = "1500ms" }},
          {{ type = "map", nodes = {names:?}, every = "4s", bytes = 8000 }},
        ]"#
    );
    Scenario::parse(&text).unwrap_or_else(|error| panic!("{error}"))
}

/// Plays some seeds, which may break no promise but P6.
fn play_seeds(mut scenario: Scenario, seeds: RangeInclusive<u64>) -> Vec<Report> {
    let play = |seed| {
        scenario.seed = seed;
        let report = rille_sim::simulate(&scenario).unwrap().report;
        assert!(report.violations_by_promise.keys().all(|promise| *promise == Promise::P6), "{report}");
        report
    };
    seeds.map(play).collect()
}

fn late(reports: &[Report]) -> u64 {
    assert!(reports.iter().all(|report| report.urgent.count > 0));
    reports.iter().map(|report| report.urgent.late).sum()
}

#[test]
fn two_crowds_that_join_do_not_drown_in_their_help() {
    let scenario = crowd(24, r#"access = "carrier-sense""#, "100ms", &[("0s", 12), ("3s", 24)], "4500ms");
    let late = late(&play_seeds(scenario, 1..=4));
    assert!(late < 10, "{late}");
}

#[test]
fn a_crowd_whose_links_all_return_at_once_is_in_time() {
    let scenario = crowd(28, "", "100ms", &[("0s", 28), ("2500ms", 1), ("5500ms", 28)], "7s");
    let late = late(&play_seeds(scenario, 1..=3));
    assert!(late < 10, "{late}");
}

#[test]
fn a_calm_platoon_gives_the_air_of_its_guards_and_small_frames_to_bulk() {
    let text = include_str!("../../../scenario/scenarios/platoon.toml");
    let scenario =
        Scenario::parse(&text.replace("duration = \"4m\"", "duration = \"100s\"\nsettle = \"0s\"")).unwrap();
    let report = crate::common::play(&scenario);
    assert!(report.air.account.useful > 0.26, "{report}");
}

#[test]
fn a_line_without_spare_air_keeps_its_guards() {
    let late = late(&play_seeds(Scenario::parse(include_str!("../crowds/slow-line.toml")).unwrap(), 1..=4));
    assert!(late < 15, "{late}");
}

#[test]
fn a_crowd_on_a_radio_with_collisions_does_not_drown_in_its_tries() {
    let scenario = crowd(24, r#"access = "carrier-sense""#, "100ms", &[("0s", 24)], "10s");
    let report = crate::common::play(&scenario);
    assert!(report.air.account.useful > 0.26, "{report}");
}

#[test]
fn a_long_round_skips_no_version_while_poses_take_under_half_of_the_air() {
    let mut scenario = crowd(16, "", "100ms", &[("0s", 16)], "10s");
    scenario.loads[2].backlog = 5;
    let report = crate::common::play(&scenario);
    // A replaced version that is lost is not sent again.
    assert!(report.urgent.received_share > 0.92 && report.air.account.useful > 0.47, "{report}");
}

#[test]
fn half_a_large_crowd_that_writes_poses_skips_no_version() {
    let mut scenario = crowd(30, "", "100ms", &[("0s", 30)], "10s");
    scenario.loads[0].nodes = NodeSet::all(15);
    (scenario.loads[1].every, scenario.loads[2].backlog) = (Some(Duration::from_secs(3)), 5);
    let report = crate::common::play(&scenario);
    assert!(report.urgent.received_share > 0.9, "{report}");
}

#[test]
fn no_backlog_stands_still_among_32_nodes_on_a_slow_radio() {
    let scenario = Scenario::parse(include_str!("../crowds/slow-backlog-in-large-team.toml")).unwrap();
    // A stall breaks the promise of service, as does a record that is still owed at the end.
    play_seeds(scenario, 1..=2);
}

#[test]
fn a_mesh_is_held_to_what_its_floods_leave_though_two_members_are_off() {
    let scenario = Scenario::parse(include_str!("../crowds/mesh-with-absent-members.toml")).unwrap();
    let delays: Vec<_> =
        play_seeds(scenario, 1..=3).iter().map(|it| it.urgent.delay_ms.p50.unwrap()).collect();
    assert!(delays.iter().sum::<f64>() < 3.0 * 105.0, "{delays:?}");
}

#[test]
fn fast_poses_of_a_large_crowd_leave_bulk_its_air() {
    let mut scenario = crowd(24, "loss = 0.03", "50ms", &[("0s", 24)], "12s");
    scenario.loads[2].backlog = 5;
    let report = play_seeds(scenario, 1..=1).remove(0);
    assert!(report.goodput_bps > 5.8e6, "bulk has less\n{report}");
}

#[test]
fn a_crowd_with_few_poses_leaves_little_air_idle_beside_a_backlog() {
    let mut scenario = Scenario::parse(include_str!("../../../scenario/scenarios/crowd.toml")).unwrap();
    (scenario.duration, scenario.settle) = (Duration::from_secs(25), Duration::ZERO);
    let idle: Vec<_> = play_seeds(scenario, 300101..=300103).iter().map(|it| it.air.account.idle).collect();
    assert!(idle.iter().sum::<f64>() < 3.0 * 0.06, "air is idle: {idle:?}");
}

#[test]
fn a_crowd_with_few_writers_keeps_a_short_queue_while_its_frames_collide() {
    let scenario = Scenario::parse(include_str!("../crowds/colliding-crowd.toml")).unwrap();
    let goodputs: Vec<_> = play_seeds(scenario, 1..=3).iter().map(|it| it.goodput_bps).collect();
    assert!(goodputs.iter().sum::<f64>() > 3.0 * 2.7e6, "{goodputs:?}");
}
