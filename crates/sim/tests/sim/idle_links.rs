//! A link with air of its own is nearly silent while it is idle, and as quick as ever afterwards.

use rille_core::Link;
use rille_sim::Simulation;
use rille_types::NodeId;

use crate::common::*;

const GATEWAY: &str = r#"radio = { rate_bps = 128_000, access = "duplex", loss = 0.1 }"#;

fn link(simulation: &Simulation) -> Link {
    simulation.status(NodeId(0)).unwrap().peers[0].link
}

#[test]
fn an_idle_gateway_stays_up_on_a_few_bytes_a_second() {
    for radio in [GATEWAY.into(), GATEWAY.replace("loss", r#"latency = "1300ms", loss"#)] {
        let load = r#"load = [
          { type = "overview", nodes = ["a"], every = "1s", bytes = 500, until = "10s" },
          { type = "pose", nodes = ["b"], every = "1s", bytes = 56, until = "10s" },
        ]"#;
        let body = format!("duration = \"30m\"\ncheck_deadline = false\n{radio}\n{load}");
        let mut simulation = start(&scenario("ab", &body));
        let sent = |simulation: &Simulation| simulation.status(NodeId(0)).unwrap().counters.sent.total();
        simulation.run_until(seconds(100));
        let before = sent(&simulation);
        for second in 100..=1100 {
            simulation.run_until(seconds(second));
            assert_eq!(link(&simulation), Link::Up, "{radio} at {second} s");
        }
        assert!(sent(&simulation) - before < 4000, "{radio}: {} bytes", sent(&simulation) - before);
    }
}

#[test]
fn rare_records_and_claims_cross_it_at_once() {
    let body = format!(
        r#"duration = "3h"
        {GATEWAY}
        claims = [{{ nodes = ["a"], every = "10m", tasks = 50, hold = "1m" }}]
        load = [
          {{ type = "warning", nodes = ["a", "b"], every = "5m", bytes = 96 }},
          {{ type = "finding", nodes = ["a", "b"], every = "5m", bytes = 2000 }},
        ]"#
    );
    let report = play(&scenario("ab", &body));
    assert!(report.urgent.count > 30 && longest_delay(&report, "finding") < 1.5, "{report}");
    assert!(report.claims.delay_ms.max.is_some_and(|millis| millis < 1000.0), "{report}");
}

#[test]
fn a_cable_that_is_cut_while_idle_costs_a_record_seconds() {
    let body = r#"duration = "3m"
        radios.cable = { rate_bps = 20_000_000, access = "duplex" }
        topology = [{ radio = "cable", at = "100s", groups = [] }]
        load = [{ type = "finding", nodes = ["a"], every = "100ms", bytes = 2000, from = "110s", until = "111s" }]"#;
    let report = play(&scenario("ab", body));
    assert!(longest_delay(&report, "finding") < 4.0, "{report}");
}

#[test]
fn an_idle_link_that_has_failed_is_down_within_two_minutes() {
    let body = format!("duration = \"5m\"\n{GATEWAY}\ntopology = [{{ at = \"100s\", groups = [] }}]");
    let mut simulation = start(&scenario("ab", &body));
    simulation.run_until(seconds(220));
    assert_eq!(link(&simulation), Link::Down);
}
