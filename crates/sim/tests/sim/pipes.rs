//! On a broadcast radio, bulk goes by unicast wherever that is cheaper.

use rille_check::Report;

use crate::common::*;

/// Fast links between these pairs of nodes.
fn rates(pairs: &str) -> String {
    let link = |pair: &str| {
        let (one, other) = pair.split_at(1);
        format!(r#"{{ between = ["{one}", "{other}"], rate_bps = 36_000_000, frame_overhead_us = 150 }}"#)
    };
    format!("rates = [{}]", pairs.split(' ').map(link).collect::<Vec<_>>().join(", "))
}

/// Plays 20 s in which all `nodes` write poses, and each of `writers` has so many megabytes of tiles.
fn play_backlog(nodes: &str, writers: &str, megabytes: u32, body: &str) -> Report {
    let names = |nodes: &str| nodes.chars().map(String::from).collect::<Vec<_>>();
    let body = format!(
        r#"duration = "20s"
        settle = "0s"
        load = [
          {{ type = "pose", nodes = {:?}, every = "200ms", arrivals = "periodic", bytes = 56 }},
          {{ type = "tile", nodes = {:?}, backlog = {}, bytes = 50000 }},
        ]
        {body}"#,
        names(nodes),
        names(writers),
        megabytes * 20
    );
    play(&scenario(nodes, &body))
}

#[test]
fn every_origin_spreads_along_a_line_of_fast_links() {
    let report = play_backlog("abcde", "ace", 10, &format!("topology = [{{ {} }}]", rates("ab bc cd de")));
    assert!(report.goodput_bps > 14e6 && report.worst_node_share > 0.1, "{report}");
}

#[test]
fn hidden_nodes_get_pipes_whether_the_rate_is_declared_or_not() {
    for radio in [r#"{ access = "carrier-sense" }"#, "{ declared = false }"] {
        let body = format!(
            r#"radio = {radio}
            topology = [{{ groups = [["a", "b"], ["a", "c"]], {} }}]"#,
            rates("ab ac")
        );
        let report = play_backlog("abc", "bc", 20, &body);
        assert!(report.goodput_bps > 8e6, "{report}");
    }
}

#[test]
fn an_access_point_whose_broadcast_is_slow_sends_each_robot_its_copy() {
    let body = format!(
        r#"radio = {{ loss = 0.03, declared = false, routing = "hub", hub = "a" }}
        topology = [{{ {} }}]"#,
        rates("ab ac ad ae")
    );
    let report = play_backlog("abcde", "b", 30, &body);
    assert!(report.goodput_bps > 11e6, "{report}");
}

#[test]
fn no_pipe_displaces_a_broadcast_that_is_faster() {
    let lan = r#"radio = { rate_bps = 100_000_000, frame_overhead_us = 5, loss = 0, declared = false, latency = "200us" }"#;
    let access_point = format!(
        r#"radio = {{ rate_bps = 12_000_000, frame_overhead_us = 150, loss = 0.03, declared = false, routing = "hub", hub = "a" }}
        topology = [{{ {} }}]"#,
        rates("ab ac ad ae")
    );
    // Copies for each listener could give no more than 100 and 23 Mbit/s.
    for (body, megabytes, least_bps) in [(lan, 100, 115e6), (&access_point, 30, 17e6)] {
        let report = play_backlog("abcde", "b", megabytes, body);
        assert!(report.goodput_bps > least_bps, "{report}");
    }
}

#[test]
fn a_node_without_a_fast_link_keeps_its_broadcasts() {
    let report = play_backlog("abcd", "ab", 15, &format!("topology = [{{ {} }}]", rates("ab bc")));
    let worst_bps = report.worst_node_share * 30e6 * 8.0 / 20.0;
    assert!(report.goodput_bps > 7e6 && worst_bps > 250e3, "{report}");
}

#[test]
fn records_for_one_node_take_fast_relays_past_a_slow_link() {
    let text = format!(
        r#"name = "relays"
        duration = "20s"
        settle = "0s"
        node = [{{ name = "a" }}, {{ name = "b", role = "relay" }}, {{ name = "c", role = "relay" }}, {{ name = "d" }}]
        type = [{{ name = "photo", policy = "all", urgency = "key", to = ["a"] }}]
        load = [{{ type = "photo", nodes = ["d"], backlog = 400, bytes = 50000 }}]
        topology = [{{ {} }}]"#,
        rates("ab bc cd")
    );
    let report = play(&rille_scenario::Scenario::parse(&text).unwrap());
    assert!(report.goodput_bps > 3e6, "{report}");
}

#[test]
fn nothing_is_late_when_all_fast_links_fall_at_once() {
    for access in ["queue", "carrier-sense"] {
        let visits = [0, 7, 14].map(|at| {
            format!(r#"{{ at = "{at}s", {} }}, {{ at = "{}s" }}"#, rates("ab bc cd de ef"), at + 5)
        });
        let body = format!("radio.access = \"{access}\"\ntopology = [{}]", visits.join(", "));
        let report = play_backlog("abcdef", "abcdef", 5, &body);
        assert!(report.goodput_bps > 5e6, "{report}");
    }
}

fn play_text(text: &str) -> Report {
    play(&rille_scenario::Scenario::parse(text).unwrap())
}

#[test]
fn nothing_is_late_while_fast_links_keep_moving() {
    let report = play_text(include_str!("../pipes/moving-links.toml"));
    assert!(report.goodput_bps > 4e6, "{report}");
}

#[test]
fn the_search_takes_nothing_from_broadcasts_behind_delay_and_jitter() {
    let report = play_text(include_str!("../pipes/long-delay.toml"));
    assert!(report.goodput_bps > 1.8e6, "{report}");
}

#[test]
fn a_star_of_fast_links_keeps_the_picture_that_broadcasts_give() {
    let report = play_text(include_str!("../pipes/star-of-14.toml"));
    assert!(report.picture_share > 0.49, "{report}");
}

#[test]
fn one_fast_pair_leaves_the_worst_node_its_share() {
    let report = play_text(include_str!("../pipes/one-fast-pair.toml"));
    assert!(report.worst_node_share > 0.017, "{report}");
}

#[test]
fn jitter_opens_no_pipe() {
    let report = play_backlog("abcdef", "abcdef", 5, r#"radio.jitter = "100ms""#);
    assert!(report.goodput_bps > 2e6, "{report}");
}

/// An open bug, which the known issues list. Broadcasts alone give it 7.7%.
#[test]
#[should_panic(expected = "the worst node")]
fn the_worst_node_loses_nothing_to_the_fast_links_of_others() {
    let report = play_text(include_str!("../pipes/few-moving-links.toml"));
    assert!(report.worst_node_share > 0.075, "the worst node has less\n{report}");
}

#[test]
fn a_rate_that_is_declared_too_low_still_holds() {
    for routing in ["", r#", routing = "hub", hub = "a""#] {
        let body = format!(
            r#"radio = {{ rate_bps = 1_000_000, loss = 0 {routing} }}
            topology = [{{ rate_bps = 12_000_000, {} }}]"#,
            rates("ab ac ad")
        );
        let report = play_backlog("abcd", "b", 10, &body);
        assert!((1.5e6..3.3e6).contains(&report.goodput_bps), "{report}");
    }
}
