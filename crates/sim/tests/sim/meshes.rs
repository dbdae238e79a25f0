//! On a mesh that routes, a broadcast is charged with all its copies, and goes by unicast where that is cheaper.

use std::collections::BTreeMap;

use rille_check::{Promise, Report};
use rille_types::Time;

use crate::common::*;
use crate::drawn;

/// By then a team has found the flood, and has got over the queue of its first meeting.
const SETTLED_SECONDS: u64 = 6;

/// Links between these pairs of nodes, on which unicast has `rate_bps`.
fn links(pairs: &str, rate_bps: u32) -> String {
    let pairs: Vec<_> = pairs.split(' ').map(|pair| <[_; 2]>::from(pair.split_at(1))).collect();
    let rate = |pair| format!("{{ between = {pair:?}, rate_bps = {rate_bps}, frame_overhead_us = 160 }}");
    let rates: Vec<_> = pairs.iter().map(rate).collect();
    format!("topology = [{{ groups = {pairs:?}, rates = [{}] }}]", rates.join(", "))
}

/// Plays 25 s in which all `nodes` write poses so often and claim tasks, and the first two have a backlog. Returns when deliveries were late too.
fn play_mesh(seed: u64, nodes: &str, every: &str, body: &str) -> (Report, BTreeMap<Time, u64>) {
    let names: Vec<_> = nodes.chars().map(String::from).collect();
    let body = format!(
        r#"seed = {seed}
        duration = "25s"
        settle = "0s"
        load = [
          {{ type = "pose", nodes = {names:?}, every = "{every}", arrivals = "periodic", bytes = 56 }},
          {{ type = "finding", nodes = {names:?}, every = "5s", bytes = 4000 }},
          {{ type = "tile", nodes = {:?}, backlog = 300, bytes = 40000 }},
        ]
        claims = [{{ nodes = {names:?}, every = "10s", tasks = 30, hold = "5s" }}]
        radio.routing = "mesh"
        {body}"#,
        &names[..2]
    );
    let mut report = start(&scenario(nodes, &body)).finish().report;
    assert!(report.violations_by_promise.keys().all(|promise| *promise == Promise::P6), "{report}");
    let late = report.take_late();
    assert_eq!(late.values().sum::<u64>(), report.urgent.late);
    (report, late)
}

/// The default delivers more than the same mesh without broadcast, and nothing late once it has settled.
fn assert_beats_unicast(nodes: &str, every: &str, body: &str) {
    for (seed, declared) in [(1, false), (2, true)] {
        let body = format!("radio.declared = {declared}\n{body}");
        let (unicast, _) = play_mesh(seed, nodes, every, &format!("radio.broadcast = false\n{body}"));
        let (report, late) = play_mesh(seed, nodes, every, &body);
        assert!(report.goodput_bps > unicast.goodput_bps && report.claims.granted > 3, "{report}\n{unicast}");
        assert!(late.keys().all(|at| *at < seconds(SETTLED_SECONDS)), "{late:?}\n{report}");
    }
}

#[test]
fn bulk_and_reports_do_not_jam_a_mesh_that_floods() {
    let radio = "radio.rate_bps = 3_000_000\nradio.frame_overhead_us = 330\nradio.loss = 0.05";
    assert_beats_unicast(
        "abcdefgh",
        "330ms",
        &format!("{radio}\n{}", links("ab ac bd de cf fg gh eg", 24_000_000)),
    );
}

/// A flood of one pose takes 16 ms here, so those of the poses alone would take over half of the air, and with their tries all of it.
#[test]
fn poses_go_by_unicast_where_their_floods_would_not_fit() {
    let radio = "radio.rate_bps = 2_000_000\nradio.frame_overhead_us = 150\nradio.loss = 0.04\nradio.flood_copies = 3";
    assert_beats_unicast("abcdefg", "200ms", &format!("{radio}\n{}", links("ab bc cd de ef fg", 24_000_000)));
}

/// No teammate is further than one hop, so no round trip shows the mesh.
#[test]
fn a_flood_is_found_where_all_radios_hear_each_other() {
    let radio = "radio.rate_bps = 2_000_000\nradio.frame_overhead_us = 200\nradio.loss = 0.02\nradio.flood_copies = 2";
    let pairs = "ab ac ad ae af bc bd be bf cd ce cf de df ef";
    assert_beats_unicast("abcdef", "500ms", &format!("{radio}\n{}", links(pairs, 18_000_000)));
}

/// Unicast copies over the fallen links take more air than a flood.
#[test]
fn frames_are_flooded_again_once_fast_links_have_fallen() {
    let fast = links("ab bc cd de", 24_000_000);
    let fallen = r#"{ at = "12s", lines = [["a", "b", "c", "d", "e"]], rates = [] }"#;
    let body = format!("radio.loss = 0.03\n{}, {fallen}]", fast.trim_end_matches(']'));
    for seed in 1..=2 {
        let (report, late) = play_mesh(seed, "abcde", "500ms", &body);
        let after: u64 = late.range(seconds(16)..).map(|(_, count)| count).sum();
        assert!(after * 200 < report.urgent.count, "{late:?}\n{report}");
    }
}

/// Nodes that take these for a mesh are late, refuse poses, and deliver a tenth to a half.
#[test]
fn jitter_and_an_access_point_do_not_pass_for_a_mesh() {
    for (text, least_share) in [
        (include_str!("../lookalikes/jitter.toml"), 0.2),
        (include_str!("../lookalikes/frames-pass-each-other.toml"), 0.025),
        (include_str!("../lookalikes/access-point.toml"), 0.2),
    ] {
        let reports = drawn::play_seeds(text, 1..=4);
        let (late, share) = (drawn::late(&reports), drawn::mean(&reports, |report| report.delivered_share));
        assert!(late < 40 && share > least_share, "{late} {share}");
    }
}
