//! When the radio or the team file is set up wrongly, status names the cause.

use crate::common::*;
use rille_sim::Simulation;
use rille_types::NodeId;

const TRAFFIC: &str = r#"
duration = "2m"
load = [
  { type = "pose", nodes = ["a", "b", "c"], every = "100ms", bytes = 56 },
  { type = "finding", nodes = ["a", "b", "c"], every = "2s", bytes = 5000, until = "100s" },
]"#;

fn problems(simulation: &Simulation, node: u8) -> String {
    simulation.status(NodeId(node)).unwrap().problems.join("\n")
}

fn problems_after_a_minute(topology: &str) -> String {
    let mut simulation = start(&scenario("abc", &format!("{TRAFFIC}\ntopology = [{{ {topology} }}]")));
    simulation.run_until(seconds(60));
    problems(&simulation, 0)
}

#[test]
fn a_sound_radio_has_no_problems() {
    assert_eq!(problems_after_a_minute(""), "");
}

#[test]
fn broadcast_is_silently_blocked() {
    let problems = problems_after_a_minute("block_broadcast = true");
    assert!(problems.contains("broadcast"), "{problems}");
}

#[test]
fn the_mtu_is_set_too_high() {
    let problems = problems_after_a_minute("mtu = 600");
    assert!(problems.to_lowercase().contains("mtu"), "{problems}");
}

#[test]
fn a_type_is_added_while_one_node_runs_the_old_file() {
    let faults = r#"fault = [
      { at = "0s", node = "c", kind = "kill", for = "1s" },
      { at = "70s", node = "c", kind = "kill", for = "1s" },
    ]"#;
    let tiles = r#"load = [{ type = "tile", nodes = ["a"], every = "2s", bytes = 5000, from = "2s", until = "100s" },"#;
    let scenario = scenario("abc", &format!("{}\n{faults}", TRAFFIC.replace("load = [", tiles)));
    let mut old_team = (*scenario.team).clone();
    assert_eq!(old_team.types.pop().unwrap().name, "tile");

    let mut simulation = start(&scenario);
    simulation.set_team(NodeId(2), old_team);
    simulation.run_until(seconds(60));
    let said = problems(&simulation, 0);
    assert!(said.contains("tile") && said.contains('c'), "{said}");
    assert!(problems(&simulation, 2).contains("tile"), "{}", problems(&simulation, 2));

    simulation.set_team(NodeId(2), (*scenario.team).clone());
    simulation.run_until(seconds(110));
    assert_eq!(problems(&simulation, 0), "");
    let report = finish(simulation);
    assert!(longest_delay(&report, "finding") < 10.0, "{report}");
    assert_eq!(report.delivered_share, 1.0, "{report}");
}

#[test]
fn a_peer_with_a_full_disk_is_named_and_sent_no_bulk_until_it_has_room() {
    let text = r#"
duration = "2m"
load = [{ type = "finding", nodes = ["a"], every = "1s", bytes = 20000, until = "80s" }]
fault = [{ at = "1s", node = "b", kind = "full-disk", for = "90s", free = 0 }]"#;
    let mut simulation = start(&scenario("ab", text));
    let bulk_sent = |simulation: &Simulation| simulation.status(NodeId(0)).unwrap().counters.sent.bulk;
    simulation.run_until(seconds(30));
    let before = bulk_sent(&simulation);
    simulation.run_until(seconds(85));
    assert!(problems(&simulation, 0).contains("disk of \"b\" is full"));
    assert_eq!(bulk_sent(&simulation), before);
    simulation.run_until(seconds(119));
    assert_eq!(simulation.status(NodeId(0)).unwrap().peers[0].owed_mission_critical, 0);
}

#[test]
fn a_level_team_knows_that_it_owes_nothing_although_acknowledgements_were_lost() {
    for seed in 1..=10 {
        let body = format!(
            r#"seed = {seed}
            duration = "90s"
            settle = "5m"
            radio = {{ rate_bps = 100_000, broadcast = false, loss = 0.3, unicast_retries = 0 }}
            outages = {{ scope = "link", up = 0.5, mean_up = "5s" }}
            load = [{{ type = "finding", nodes = ["a", "b", "c", "d", "e"], every = "10s", bytes = 50 }}]"#
        );
        let mut simulation = start(&scenario("abcde", &body));
        simulation.run_until(seconds(200));
        for node in 0..5 {
            let peers = simulation.status(NodeId(node)).unwrap().peers;
            assert!(peers.iter().all(|peer| peer.owed_mission_critical == 0), "seed {seed}: {peers:?}");
        }
    }
}
