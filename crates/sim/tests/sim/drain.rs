//! `DRAIN` in status is the time that a teammate then takes to get what it is owed.

use rille_core::PeerStatus;
use rille_sim::Simulation;
use rille_types::NodeId;

use crate::common::*;

const LINE: &str = r#"topology = [{ groups = [["a", "b"], ["b", "c"], ["c", "d"]] }]"#;

/// A backlog of so many tiles of 20 kB on each of `nodes`.
fn tiles(nodes: &str, count: u32) -> String {
    let nodes: Vec<_> = nodes.chars().map(String::from).collect();
    format!(r#"{{ type = "tile", nodes = {nodes:?}, bytes = 20000, backlog = {count} }}"#)
}

fn owed(peer: &PeerStatus) -> u64 {
    peer.owed_mission_critical + peer.owed_key
}

/// Compares what each of `senders` says of node `to` after 20 s and after 40 s with the time that it then takes.
#[track_caller]
fn check(nodes: &str, setting: &str, loads: &[String], senders: &[u8], to: u8) {
    let body = format!("duration = \"20m\"\nload = [{}]\n{setting}", loads.join(", "));
    let mut simulation = start(&scenario(nodes, &body));
    let peer = |simulation: &Simulation, node: u8| {
        simulation
            .status(NodeId(node))
            .unwrap()
            .peers
            .into_iter()
            .find(|peer| peer.node == NodeId(to))
            .unwrap()
    };
    let (mut said, mut ratios) = (Vec::new(), Vec::new());
    for second in 20..1200 {
        simulation.run_until(seconds(second));
        if [20, 40].contains(&second) {
            said.extend(senders.iter().map(|&node| (node, second, peer(&simulation, node))));
        }
        // What is left then is what the node has overheard of others.
        let is_done =
            |(node, _, then): &mut (u8, u64, PeerStatus)| owed(&peer(&simulation, *node)) < owed(then) / 50;
        ratios.extend(
            said.extract_if(.., is_done).map(|(_, at, then)| then.drain.as_secs_f64() / (second - at) as f64),
        );
        if ratios.len() == 2 * senders.len() {
            break;
        }
    }
    assert!(said.is_empty() && ratios.iter().all(|ratio| (0.75..=1.25).contains(ratio)), "{ratios:.2?}");
}

#[test]
fn one_sender() {
    check("abc", "", &[tiles("a", 500)], &[0], 1);
}

#[test]
fn one_sender_on_a_lossy_radio_beside_poses() {
    let poses = r#"{ type = "pose", nodes = ["a", "b", "c", "d"], every = "100ms", bytes = 56 }"#;
    check("abcd", "radio = { loss = 0.3 }", &[tiles("a", 300), poses.into()], &[0], 3);
}

#[test]
fn six_senders() {
    check("abcdefgh", "", &[tiles("abcdef", 100)], &[0, 1, 2, 3, 4, 5], 7);
}

#[test]
fn senders_with_unequal_backlogs() {
    check("abcde", "", &[tiles("a", 400), tiles("bcd", 100)], &[0, 1], 4);
}

#[test]
fn three_senders_without_broadcast() {
    check("abcd", "radio = { broadcast = false }", &[tiles("abc", 60)], &[0, 1, 2], 3);
}

#[test]
fn one_sender_three_hops_away() {
    check("abcd", LINE, &[tiles("a", 200)], &[0], 3);
}

#[test]
fn one_sender_behind_a_hop_that_loses_half_of_its_frames() {
    for (nodes, hop) in [("abc", ["b", "c"]), ("abc", ["a", "b"]), ("abcd", ["b", "c"]), ("abcd", ["c", "d"])]
    {
        let groups = &[["a", "b"], ["b", "c"], ["c", "d"]][..nodes.len() - 1];
        let line =
            format!("topology = [{{ groups = {groups:?}, loss = [{{ between = {hop:?}, loss = 0.5 }}] }}]");
        check(nodes, &line, &[tiles("a", 200)], &[0], nodes.len() as u8 - 1);
    }
}

#[test]
fn senders_along_a_line() {
    check("abcd", LINE, &[tiles("abc", 100)], &[0], 3);
}

#[test]
fn senders_behind_one_relay() {
    let star = r#"topology = [{ groups = [["a", "b", "c", "d"], ["d", "e"]] }]"#;
    check("abcde", star, &[tiles("abc", 80)], &[0, 1, 2], 4);
}

#[test]
fn a_sender_behind_a_more_urgent_backlog() {
    let findings = r#"{ type = "finding", nodes = ["b"], bytes = 20000, backlog = 300 }"#;
    check("abc", "", &[tiles("a", 200), findings.into()], &[0, 1], 2);
}

#[test]
fn a_sender_beside_one_that_keeps_writing() {
    let findings =
        r#"{ type = "finding", nodes = ["b"], bytes = 10000, every = "250ms", arrivals = "periodic" }"#;
    check("abc", "", &[tiles("a", 300), findings.into()], &[0], 2);
}

const FAST_WITHOUT_TILES: &str = "[radios.other]\nrate_bps = 20_000_000\ntypes = [\"finding\"]";
const SLOW_WITHOUT_TILES: &str = "[radios.other]\nrate_bps = 100_000\ntypes = [\"finding\"]";

/// What the first node says of the last at each of `times`, in seconds.
fn estimates<const N: usize>(nodes: &str, setting: &str, times: [u64; N]) -> [f64; N] {
    let body = format!("duration = \"20m\"\nload = [{}]\n{setting}", tiles("a", 500));
    let mut simulation = start(&scenario(nodes, &body));
    times.map(|second| {
        simulation.run_until(seconds(second));
        simulation.status(NodeId(0)).unwrap().peers.last().unwrap().drain.as_secs_f64()
    })
}

#[test]
fn a_faster_radio_that_leaves_the_type_out_lends_it_no_rate() {
    let [unmeasured, measured] = estimates("ab", FAST_WITHOUT_TILES, [2, 20]);
    assert!((0.75..1.25).contains(&(unmeasured / (measured + 18.0))), "{unmeasured} {measured}");
}

#[test]
fn time_on_a_radio_that_leaves_the_type_out_is_not_time_in_reach() {
    for (nodes, groups) in [("ab", "[]"), ("abc", r#"[["a", "b"]]"#)] {
        let parting = format!("topology = [{{ at = \"20s\", groups = {groups} }}]\n{SLOW_WITHOUT_TILES}");
        let [before, after] = estimates(nodes, &parting, [20, 200]);
        assert!((0.75..1.4).contains(&(after / before)), "{nodes}: {before} {after}");
    }
}

#[test]
fn a_radio_that_leaves_the_type_out_hides_no_relay() {
    check("abcd", &format!("{LINE}\n{SLOW_WITHOUT_TILES}"), &[tiles("a", 200)], &[0], 3);
    let star = r#"topology = [{ groups = [["a", "b", "c", "d"], ["d", "e"]] }]"#;
    check("abcde", &format!("{star}\n{SLOW_WITHOUT_TILES}"), &[tiles("abc", 80)], &[0, 1, 2], 4);
}

#[test]
fn types_on_different_radios_drain_side_by_side() {
    let findings = r#"{ type = "finding", nodes = ["a"], bytes = 20000, backlog = 50 }"#;
    let radios = format!("radio = {{ types = [\"tile\"] }}\n{SLOW_WITHOUT_TILES}");
    check("ab", &radios, &[tiles("a", 220), findings.into()], &[0], 1);
}

#[test]
fn one_sender_behind_a_slow_gateway() {
    let radios = r#"radio = { nodes = ["a", "b"] }
        radios.gateway = { nodes = ["b", "c"], access = "duplex", rate_bps = 256_000, types = ["tile"] }"#;
    check("abc", radios, &[tiles("a", 220)], &[0], 2);
}

#[test]
fn a_type_that_no_chain_of_radios_carries_never_drains() {
    let radios = r#"radio = { nodes = ["a", "b"] }
        radios.gateway = { nodes = ["b", "c"], types = ["finding"] }"#;
    assert_eq!(estimates("abc", radios, [10]), [std::time::Duration::MAX.as_secs_f64()]);
}
