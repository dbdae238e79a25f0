//! On 50 kbit/s with small frames, headers and retransmissions leave most of the air to records.

use rille_check::Report;
use rille_core::Link;
use rille_types::NodeId;

use crate::common::*;

const RADIO: &str = "radio = { rate_bps = 50_000, mtu = 250 }\ncheck_deadline = false";

/// Every node has a backlog, and the team writes four poses a second.
fn saturate(nodes: &str) -> Report {
    let (names, every): (Vec<_>, _) = (nodes.chars().map(String::from).collect(), nodes.len() * 250);
    let body = format!(
        r#"duration = "3m"
        {RADIO}
        load = [
          {{ type = "pose", nodes = {names:?}, every = "{every}ms", arrivals = "periodic", bytes = 56, from = "10s" }},
          {{ type = "tile", nodes = {names:?}, backlog = 100, bytes = 3000 }},
        ]"#
    );
    play(&scenario(nodes, &body))
}

#[test]
fn four_nodes_fill_their_slots_with_bulk() {
    let report = saturate("abcd");
    assert!(report.air.account.useful > 0.38 && report.urgent.late * 300 < report.urgent.count, "{report}");
}

#[test]
fn helpers_keep_eight_nodes_in_time_though_a_round_takes_most_of_the_deadline() {
    let report = saturate("abcdefgh");
    assert!(report.air.account.useful > 0.2 && report.urgent.late * 100 < report.urgent.count, "{report}");
}

/// Nobody can read the short headers of a boot from the other group.
#[test]
fn groups_that_have_restarted_apart_meet_at_once() {
    for restarted in ["a", "ac", "abcd"] {
        let restart = |node| format!(r#"{{ at = "25s", node = "{node}", kind = "kill", for = "1s" }},"#);
        let faults: String = restarted.chars().map(restart).collect();
        let body = format!(
            r#"duration = "70s"
            radio = {{ rate_bps = 250_000, mtu = 250, loss = 0 }}
            topology = [{{ at = "20s", groups = [["a", "b"], ["c", "d"]] }}, {{ at = "60s" }}]
            fault = [{faults}]
            load = [{{ type = "pose", nodes = ["a", "b", "c", "d"], every = "250ms", bytes = 56 }}]"#
        );
        let mut simulation = start(&scenario("abcd", &body));
        simulation.run_until(seconds(61));
        for status in (0..4).map(|node| simulation.status(NodeId(node)).unwrap()) {
            assert!(status.peers.iter().all(|peer| peer.link == Link::Up), "{restarted}: {:?}", status.peers);
            assert_eq!(status.counters.frames_rejected, 0, "{restarted}");
        }
        finish(simulation);
    }
}
