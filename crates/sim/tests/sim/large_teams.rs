//! Large teams settle, on slow radios and with small frames.

use rille_scenario::Scenario;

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
    assert!(late < 320, "{late}");
}
