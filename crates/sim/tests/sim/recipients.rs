//! A type with recipients goes only where it is needed, and the nodes between carry it.

use crate::common::*;
use rille_scenario::Scenario;
use rille_sim::Simulation;
use rille_types::NodeId;

/// Six nodes, of which `c` writes 1 MB of samples for `f`. Nothing settles, so all must go through the topology.
fn samples(body: &str) -> Scenario {
    let nodes: Vec<_> = "abcdef".chars().map(|name| format!("{{ name = \"{name}\" }}")).collect();
    let text = format!(
        r#"name = "test"
        node = [{}]
        type = [{{ name = "sample", policy = "all", urgency = "key", to = ["f"] }}]
        load = [{{ type = "sample", nodes = ["c"], every = "1s", arrivals = "periodic", bytes = 50000, until = "20s" }}]
        {body}"#,
        nodes.join(", ")
    );
    Scenario::parse(&text).unwrap()
}

const CHAIN: &str = r#"groups = [["a", "b"], ["b", "c"], ["c", "d"], ["d", "e"], ["e", "f"]]"#;

fn sent(simulation: &Simulation, node: u8) -> u64 {
    simulation.status(NodeId(node)).unwrap().counters.sent.bulk
}

fn received(simulation: &Simulation, node: u8) -> u64 {
    simulation.status(NodeId(node)).unwrap().counters.bulk_useful
}

#[test]
fn only_the_nodes_on_the_way_send_it_on() {
    let mut simulation =
        start(&samples(&format!("duration = \"90s\"\ntopology = [{{ at = \"0s\", {CHAIN} }}]")));
    simulation.run_until(seconds(89));
    assert!([0, 1].map(|node| sent(&simulation, node)).iter().all(|bytes| *bytes < 100_000));
    assert!(simulation.status(NodeId(2)).unwrap().peers.iter().all(|peer| peer.owed_key == 0));
    assert_eq!(finish(simulation).delivered_share, 1.0);
}

#[test]
fn nobody_else_is_sent_what_has_been_delivered() {
    let mut simulation = start(&samples(
        r#"duration = "60s"
        topology = [{ at = "0s", groups = [["c", "f"]] }, { at = "40s" }]"#,
    ));
    simulation.run_until(seconds(59));
    // They get only the claim messages with which nodes start.
    assert!([0, 1, 3, 4].into_iter().all(|node| received(&simulation, node) < 10_000));
    assert_eq!(finish(simulation).delivered_share, 1.0);
}

#[test]
fn a_recipient_that_loses_its_disk_is_refilled_through_carriers_that_have_let_go() {
    let mut simulation = start(&samples(&format!(
        r#"duration = "180s"
        topology = [{{ at = "0s", {CHAIN} }}]
        fault = [{{ at = "90s", node = "f", kind = "wipe", for = "1s" }}]"#
    )));
    simulation.run_until(seconds(89));
    let carried = received(&simulation, 3);
    simulation.run_until(seconds(179));
    assert!(received(&simulation, 5) >= 1_000_000 && received(&simulation, 3) >= carried + 1_000_000);
    finish(simulation);
}

#[test]
fn a_rover_takes_it_to_a_recipient_that_its_origin_never_meets() {
    let report = play(&samples(
        r#"duration = "120s"
        topology = [{ at = "0s", groups = [["c", "d"]] }, { at = "80s", groups = [["d", "f"]] }]"#,
    ));
    assert_eq!(report.delivered_share, 1.0);
}

/// The checker knows only the last team file, and so takes `b`'s gap for needless. It does know who has what.
#[test]
fn a_record_that_was_pruned_without_a_recipient_is_not_replicated_once_its_origin_has_lost_its_disk() {
    let body = r#"
        duration = "200s"
        settle = "10m"
        disk_budget = "4 MiB"
        topology = [{ at = "0s", groups = [] }, { at = "60s" }]
        load = [
          { type = "tile", nodes = ["a"], every = "2s", arrivals = "periodic", bytes = 300000, from = "3s", until = "40s" },
          { type = "tile", nodes = ["a"], every = "1s", bytes = 100, from = "55s", until = "65s" },
        ]
        fault = [
          { at = "11s", node = "a", kind = "restart", for = "100ms" },
          { at = "50s", node = "a", kind = "restart", for = "100ms" },
          { at = "150s", node = "a", kind = "wipe", for = "1s" },
          { at = "151s", node = "a", kind = "wait-again" },
        ]"#;
    let scenario = scenario("ab", body);
    let (a, mut alone) = (rille_types::NodeId(0), (*scenario.team).clone());
    alone.types.last_mut().unwrap().to = Some(rille_types::NodeSet::of(a));
    let mut simulation = start(&scenario);
    simulation.set_team(a, alone);
    simulation.run_until(seconds(45));
    simulation.set_team(a, (*scenario.team).clone());
    let outcome = simulation.finish();
    assert!(outcome.paths.contains_key(&rille_sim::Path::GapInBulkStream));
    let is_wrong = |violation: &rille_check::Violation| violation.evidence.contains("which it never got");
    assert!(!outcome.report.violations.iter().any(is_wrong), "{}", outcome.report);
}
