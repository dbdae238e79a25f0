//! Large teams settle, on slow radios and with small frames.

use rille_scenario::Scenario;

use crate::common::play;

/// Plays a case of the swarm, which must keep every promise that its radio allows.
fn settles(seed: u64) {
    let report = rille_sim::simulate(
        &Scenario::parse(&rille_sim::swarm_case(rille_sim::Focus::Everything, seed)).unwrap(),
    )
    .unwrap()
    .report;
    assert!(report.violations.is_empty(), "{report}");
}

#[test]
fn questions_and_echoes_leave_room_for_records_among_31_nodes_at_61_kbps() {
    settles(30601);
}

#[test]
fn runs_do_not_shatter_among_22_nodes_with_small_frames() {
    settles(32768);
}

#[test]
fn frames_that_are_delayed_on_the_way_do_not_halt_27_nodes() {
    settles(31948);
}

#[test]
fn few_poses_are_late_when_32_writers_start_together() {
    let mut scenario = Scenario::parse(include_str!("../late/large-team-meets.toml")).unwrap();
    let late = |seed| {
        scenario.seed = seed;
        rille_sim::simulate(&scenario).unwrap().report.urgent.late
    };
    let late: u64 = (1..=8).map(late).sum();
    assert!(late < 16, "{late}");
}

#[test]
fn full_relays_pass_maps_on_over_17_hops_while_a_member_is_away() {
    let scenario = r#"
        name = "test"
        duration = "300s"
        node = [
          { name = "base" },
          { name = "relay", count = 16, role = "relay", disk_budget = "4 MiB" },
          { name = "spare", count = 15, role = "relay" },
          { name = "away", role = "member" },
          { name = "robot", role = "member" },
        ]
        radio = { rate_bps = 100_000_000, frame_overhead_us = 10 }
        topology = [{ at = "0s", lines = [["base", "relay-*", "robot"]] }]
        type = [{ name = "map", policy = "all", urgency = "key" }]
        load = [{ type = "map", nodes = ["robot"], every = "400ms", bytes = 50_000, until = "40s" }]
        claims = [{ nodes = ["robot"], every = "20s", tasks = 40, hold = "5s" }]"#;
    let report = play(&Scenario::parse(scenario).unwrap());
    // Half of what is owed is owed to the one that is away.
    assert!(report.delivered_share == 0.5 && report.claims.granted > 0, "{report}");
}

#[test]
fn poses_still_go_to_everybody_when_a_team_grows_past_32() {
    let scenario = r#"
        name = "test"
        duration = "40s"
        node = [
          { name = "base", count = 3 },
          { name = "relay", count = 4, role = "relay" },
          { name = "spare", count = 25, role = "relay" },
          { name = "robot", role = "member" },
        ]
        topology = [{ at = "0s", groups = [["base-*", "relay-1"]], lines = [["relay-*", "robot"]] }]
        type = [{ name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "5s" }]
        load = [{ type = "pose", nodes = ["robot"], every = "500ms", bytes = 50, from = "25s", until = "35s" }]
        fault = [{ at = "3s", node = "robot", kind = "join" }]"#;
    let report = play(&Scenario::parse(scenario).unwrap());
    let delays = &report.urgent.relayed_delay_ms;
    assert!(delays.count > 0 && delays.max.is_some(), "{report}");
}

#[test]
fn writers_that_are_far_apart_share_no_limit_for_records_that_stay_local() {
    let scenario = r#"
        name = "test"
        duration = "60s"
        settle = "2s"
        check_deadline = false
        node = [{ name = "base" }, { name = "robot", count = 19, role = "member" }]
        radio = { access = "carrier-sense" }
        topology = [{ at = "0s", lines = [["base", "robot-*"]] }]
        type = [{ name = "scan", policy = "all", urgency = "time-sensitive", expiry = "2s", hops = 1 }]
        load = [{ type = "scan", nodes = ["robot-*"], every = "100ms", arrivals = "periodic", bytes = 400, from = "40s" }]"#;
    let report = play(&Scenario::parse(scenario).unwrap());
    let offered = 19 * 200 * 400;
    assert!(report.bytes["scan"].written > offered * 95 / 100, "{report}");
}
