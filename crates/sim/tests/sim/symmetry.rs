//! The order of the radios, or of the nodes, in a team file changes little.

use rille_check::Report;
use rille_scenario::Scenario;

use crate::common::play;

const WARNINGS: &str = r#"{ types = ["warning"], rate_bps = 1_000_000, loss = 0.2 }"#;
const FINDINGS: &str = r#"{ types = ["finding"], rate_bps = 1_000_000, loss = 0.1 }"#;

fn report(seed: u64, nodes: [&str; 3], [first, second]: [&str; 2]) -> Report {
    let nodes = nodes.map(|name| format!("{{ name = {name:?} }}")).join(", ");
    let text = format!(
        r#"name = "symmetry"
        seed = {seed}
        duration = "3m"
        node = [{nodes}]
        type = [
          {{ name = "warning", policy = "all", urgency = "time-sensitive", priority = 1, expiry = "2s" }},
          {{ name = "finding", policy = "all", urgency = "mission-critical" }},
        ]
        radio = {first}
        radios.second = {second}
        load = [
          {{ type = "warning", nodes = ["a", "b", "c"], every = "1s", bytes = 96 }},
          {{ type = "finding", nodes = ["a"], every = "1s", bytes = 20000, until = "170s" }},
        ]"#
    );
    play(&Scenario::parse(&text).unwrap())
}

#[track_caller]
fn assert_alike(one: &Report, other: &Report) {
    let [p95, other_p95] = [one, other].map(|report| report.urgent.delay_ms.p95.unwrap());
    assert!(p95.max(other_p95) < 2.0 * p95.min(other_p95), "{one}\n{other}");
    for report in [one, other] {
        assert!(report.urgent.late == 0 && report.urgent.count > 900, "{report}");
        assert!(report.delivered_share > 0.99, "{report}");
    }
}

#[test]
fn warnings_are_as_timely_on_a_second_radio_as_on_the_first() {
    for seed in 1..=3 {
        let play = |radios| report(seed, ["a", "b", "c"], radios);
        assert_alike(&play([WARNINGS, FINDINGS]), &play([FINDINGS, WARNINGS]));
    }
}

#[test]
fn the_order_of_the_nodes_changes_little() {
    for seed in 1..=3 {
        let play = |nodes| report(seed, nodes, [FINDINGS, WARNINGS]);
        assert_alike(&play(["a", "b", "c"]), &play(["c", "b", "a"]));
    }
}
