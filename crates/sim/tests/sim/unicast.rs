//! Without broadcast, bulk uses the channel well and makes no time-sensitive record late.

use rille_scenario::Scenario;

use crate::common::*;

#[test]
fn bulk_for_a_node_that_has_left_does_not_pile_up_in_the_radio() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, rate_bps = 2_000_000, unicast_retries = 4 }
        outages = { scope = "link", up = 0.7, mean_up = "5s" }
        load = [
          { type = "warning", nodes = ["a", "b"], every = "500ms", bytes = 30 },
          { type = "tile", nodes = ["a"], backlog = 500, bytes = 20_000 },
        ]"#;
    for seed in 1..=10 {
        assert!(play(&scenario("abcde", &format!("seed = {seed}\n{body}"))).urgent.count > 400);
    }
}

#[test]
fn teammates_do_not_repeat_what_the_origin_sends() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false }
        load = [{ type = "tile", nodes = ["a", "b"], backlog = 200, bytes = 20_000 }]"#;
    let account = play(&scenario("abcdef", body)).air.account;
    assert!(account.duplicate < 0.01 && account.useful > 0.6, "{account:?}");
}

#[test]
fn bulk_leaves_time_for_the_many_copies_of_a_record() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, damage = 0.1 }
        load = [
          { type = "warning", nodes = ["a"], every = "1s", bytes = 30 },
          { type = "tile", nodes = ["b", "c"], backlog = 100, bytes = 20_000 },
        ]"#;
    for seed in 1..=4 {
        assert!(play(&scenario("abcdefghij", &format!("seed = {seed}\n{body}"))).urgent.count > 300);
    }
}

#[test]
fn relays_do_not_wait_for_an_origin_whose_link_is_far_worse() {
    let settle = |seed| {
        let body = format!(
            r#"seed = {seed}
            duration = "20s"
            settle = "300s"
            radio = {{ loss = 0.0, broadcast = false, unicast_retries = 0 }}
            topology = [{{ loss = [{{ between = ["a", "d"], loss = 0.8 }}] }}]
            load = [{{ type = "overview", nodes = ["a"], from = "5s", every = "1s", arrivals = "periodic", bytes = 100000 }}]"#
        );
        play(&scenario("abcd", &body)).settle_s
    };
    let times = [1, 2, 3, 4, 5, 6, 7, 8].map(settle);
    assert!(times.iter().sum::<f64>() / 8.0 < 70.0, "{times:?}");
}

#[test]
fn idle_nodes_on_a_slow_radio_meet_within_six_seconds() {
    let body = r#"
        duration = "80s"
        radio = { broadcast = false, rate_bps = 100_000, loss = 0 }
        topology = [
          { lines = [["a", "b", "c", "d", "e", "f", "g", "h"]] },
          { at = "60s", lines = [["a", "c", "e", "g", "b", "d", "f", "h"]] },
        ]"#;
    let mut simulation = start(&scenario("abcdefgh", body));
    simulation.run_until(seconds(66));
    for pair in [0, 2, 4, 6, 1, 3, 5, 7].map(rille_types::NodeId).windows(2) {
        let peers = simulation.status(pair[0]).unwrap().peers;
        assert!(peers.iter().any(|peer| peer.node == pair[1] && peer.last_heard.is_some()), "{pair:?}");
    }
}

const LAST_FIVE: [usize; 5] = [119, 120, 121, 122, 123];

/// A team of 124 in which only the nodes at five places run. They write warnings.
fn mostly_absent_team(running: [usize; 5], role_of: fn(usize) -> &'static str) -> Scenario {
    let nodes: String =
        (0..124).map(|place| format!(r#"{{ name = "n{place}", role = "{}" }},"#, role_of(place))).collect();
    let kills: String = (0..124)
        .filter(|place| !running.contains(place))
        .map(|place| format!(r#"{{ at = "0s", node = "n{place}", kind = "kill", for = "30s" }},"#))
        .collect();
    let writers = running.map(|place| format!("n{place}"));
    let text = format!(
        r#"name = "absent"
        duration = "30s"
        radio = {{ broadcast = false, rate_bps = 4_000_000, loss = 0 }}
        node = [{nodes}]
        fault = [{kills}]
        type = [{{ name = "warning", policy = "all", urgency = "time-sensitive", expiry = "2s" }}]
        [[load]]
        type = "warning"
        nodes = {writers:?}
        from = "2s"
        every = "500ms"
        arrivals = "periodic"
        bytes = 8"#
    );
    Scenario::parse(&text).unwrap()
}

#[test]
fn voters_meet_at_once_though_absent_relays_are_listed_before_them() {
    let report = play(&mostly_absent_team(LAST_FIVE, |place| if place < 119 { "relay" } else { "voter" }));
    assert!(report.urgent.count > 1000, "{report}");
}

/// Those of the first seconds are still late.
#[test]
fn members_at_the_end_of_a_long_list_meet_before_they_have_gone_through_it() {
    let scenario = mostly_absent_team(LAST_FIVE, |place| if place < 3 { "voter" } else { "member" });
    let report = rille_sim::simulate(&scenario).unwrap().report;
    assert!(report.urgent.count > 1000 && report.urgent.late * 3 < report.urgent.count, "{report}");
}

#[test]
fn members_that_are_scattered_in_a_long_list_meet_within_seconds() {
    let scenario =
        mostly_absent_team([17, 40, 71, 83, 120], |place| if place < 3 { "voter" } else { "member" });
    let report = rille_sim::simulate(&scenario).unwrap().report;
    assert!(report.urgent.count > 1000 && report.urgent.late * 50 < report.urgent.count, "{report}");
}

#[test]
fn relays_early_in_the_list_meet_before_they_have_sought_all_absent_members() {
    let kills: String = (1..=120)
        .map(|number| format!(r#"{{ at = "0s", node = "m-{number}", kind = "kill", for = "30s" }},"#))
        .collect();
    let text = format!(
        r#"name = "absent"
        duration = "30s"
        radio = {{ broadcast = false, rate_bps = 4_000_000, loss = 0 }}
        node = [
          {{ name = "a" }}, {{ name = "b", role = "relay" }}, {{ name = "c", role = "relay" }}, {{ name = "d" }},
          {{ name = "m", count = 120, role = "member" }},
        ]
        topology = [{{ lines = [["a", "b", "c", "d"]] }}]
        fault = [{kills}]
        type = [{{ name = "finding", policy = "all", urgency = "mission-critical", to = ["d"] }}]
        load = [{{ type = "finding", nodes = ["a"], every = "1s", arrivals = "periodic", until = "20s", bytes = 1000 }}]"#
    );
    assert!(longest_delay(&play(&Scenario::parse(&text).unwrap()), "finding") < 10.0);
}
