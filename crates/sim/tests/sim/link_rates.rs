//! Each link is used at its own rate, on one radio or on several.

use crate::common::*;

const POSES: &str =
    r#"{ type = "pose", nodes = ["b", "c"], every = "100ms", arrivals = "periodic", bytes = 56 }"#;

#[test]
fn a_modem_carries_its_types_and_claims_while_the_mesh_is_down() {
    let body = format!(
        r#"duration = "60s"
        topology = [{{ at = "5s", groups = [] }}]
        radios.modem = {{ types = ["warning", "finding"], rate_bps = 57_600, mtu = 250, header_bytes = 2, loss = 0.03 }}
        claims = [{{ nodes = ["a", "b"], every = "5s", tasks = 50, hold = "5s" }}]
        load = [
          {POSES},
          {{ type = "warning", nodes = ["a", "b"], every = "1s", bytes = 96 }},
          {{ type = "finding", nodes = ["c"], every = "5s", bytes = 1500, until = "50s" }},
          {{ type = "tile", nodes = ["c"], every = "1s", bytes = 100, from = "6s" }},
        ]"#
    );
    let report = play(&scenario("abc", &body));
    assert!(report.urgent.count > 200 && longest_delay(&report, "finding") < 5.0, "{report}");
    assert!(report.claims.granted > 10, "{report}");
    assert_eq!(report.types["tile"].delivered_share, 0.0);
}

#[test]
fn a_gateway_with_seconds_of_delay_is_filled_and_holds_up_nobody() {
    let body = r#"duration = "60s"
        radio.nodes = ["a", "b"]
        load = [{ type = "tile", nodes = ["a"], backlog = 1000, bytes = 10000 }]
        [radios.gateway]
        nodes = ["a", "c"]
        types = ["tile"]
        rate_bps = 128_000
        access = "duplex"
        frame_overhead_us = 0
        latency = "1300ms"
        loss = 0.02"#;
    let report = play(&scenario("abc", body));
    let far_bps = report.worst_node_share * 80e6 / 60.0;
    assert!(far_bps > 95e3 && report.goodput_bps - far_bps > 700e3, "{report}");
    assert_eq!(report.radios["gateway"].queue_drops, 0);
}

#[test]
fn records_take_a_cable_while_it_is_there_and_then_the_radio() {
    let body = format!(
        r#"duration = "20s"
        settle = "2m"
        radios.cable = {{ nodes = ["a", "b"], rate_bps = 20_000_000, access = "duplex", frame_overhead_us = 3, loss = 0 }}
        topology = [{{ groups = [["a", "b"]] }}, {{ radio = "cable", at = "4s", groups = [] }}]
        fault = [{{ at = "2s", node = "a", kind = "kill", for = "100ms" }}]
        load = [{POSES}, {{ type = "tile", nodes = ["b"], backlog = 800, bytes = 10000 }}, {{ type = "finding", nodes = ["b"], every = "1s", bytes = 500, until = "15s" }}]"#
    );
    let report = play(&scenario("abc", &body));
    assert_eq!(report.delivered_share, 0.5, "{report}");
}

#[test]
fn a_rate_that_is_not_declared_is_measured() {
    for radio in ["", ", broadcast = false", r#", access = "duplex""#] {
        let goodput = |declared| {
            let body = format!(
                r#"duration = "15s"
                radio = {{ rate_bps = 8_000_000, frame_overhead_us = 150, declared = {declared} {radio} }}
                load = [{POSES}, {{ type = "tile", nodes = ["b"], backlog = 400, bytes = 50000 }}]"#
            );
            play(&scenario("abc", &body)).goodput_bps
        };
        let (told, untold) = (goodput(true), goodput(false));
        assert!(untold > told * 0.85, "{radio}: {untold} of {told}");
    }
}

#[test]
fn a_slow_neighbour_leaves_the_good_link_most_of_the_air() {
    let body = r#"duration = "15s"
        radio = { rate_bps = 20_000_000, frame_overhead_us = 150, broadcast = false }
        topology = [{ rates = [{ between = ["a", "c"], rate_bps = 1_000_000 }, { between = ["b", "c"], rate_bps = 1_000_000 }] }]"#;
    let load =
        format!(r#"load = [{POSES}, {{ type = "tile", nodes = ["a"], backlog = 800, bytes = 50000 }}]"#);
    let report = play(&scenario("abc", &format!("{body}\n{load}")));
    assert!(report.goodput_bps > 5e6 && report.worst_node_share > 0.0, "{report}");
}

#[test]
fn a_modem_that_leaves_a_type_out_does_not_hide_its_way_through_the_mesh() {
    let text = r#"name = "detour"
        duration = "60s"
        node = [{ name = "a" }, { name = "b", role = "relay" }, { name = "c" }, { name = "d" }]
        type = [{ name = "map", policy = "all", urgency = "key", to = ["d"] }]
        topology = [{ lines = [["a", "b", "c", "d"]] }]
        radios.modem = { types = [], rate_bps = 57_600, mtu = 250 }
        load = [{ type = "map", nodes = ["a"], every = "1s", bytes = 5000, from = "10s", until = "20s" }]"#;
    let mut simulation = start(&rille_scenario::Scenario::parse(text).unwrap());
    simulation.run_until(seconds(59));
    let peers = simulation.status(rille_types::NodeId(0)).unwrap().peers;
    assert!(peers.iter().all(|peer| peer.owed_key == 0), "{peers:?}");
    assert_eq!(finish(simulation).delivered_share, 1.0);
}

#[test]
fn bytes_on_one_radio_do_not_pass_for_sent_to_the_listeners_of_another() {
    let delay = |further| {
        let load =
            r#"{ type = "finding", nodes = ["a"], every = "10ms", bytes = 6000, from = "5s", until = "6s" }"#;
        let body = format!("duration = \"40s\"\nload = [{POSES}, {load}]\n{further}");
        longest_delay(&play(&scenario("abcdef", &body)), "finding")
    };
    let (alone, beside) =
        (delay(""), delay(r#"radios.dock = { nodes = ["a", "b", "c"], rate_bps = 20_000_000 }"#));
    assert!(beside < alone * 1.3, "{beside} s against {alone} s");
}

const DOCK: &str = r#"rates = [{ between = ["a", "b"], rate_bps = 50_000_000, frame_overhead_us = 150 }]"#;

#[test]
fn a_fast_link_beside_broadcast_is_used_and_makes_nothing_late_when_it_falls_or_ends() {
    for (access, end) in
        [("carrier-sense", ""), ("queue", ""), ("carrier-sense", r#", groups = [["b", "c"]]"#)]
    {
        let visits = [(2, 9), (12, 16), (19, 23)]
            .map(|(from, to)| format!(r#"{{ at = "{from}s", {DOCK} }}, {{ at = "{to}s" {end} }}"#));
        let body = format!(
            r#"duration = "26s"
            radio.access = "{access}"
            topology = [{}]
            load = [
              {POSES},
              {{ type = "warning", nodes = ["b"], every = "50ms", bytes = 40 }},
              {{ type = "tile", nodes = ["b"], backlog = 800, bytes = 50000 }},
            ]"#,
            visits.join(", ")
        );
        let report = play(&scenario("abc", &body));
        assert!(report.goodput_bps > 4e6, "{report}");
    }
}

#[test]
fn claims_and_findings_of_others_keep_a_share_beside_a_fast_link() {
    let body = format!(
        r#"duration = "20s"
        radio.access = "carrier-sense"
        topology = [{{ {DOCK} }}]
        claims = [{{ nodes = ["c", "d"], every = "2s", tasks = 50, hold = "2s" }}]
        load = [
          {POSES},
          {{ type = "finding", nodes = ["b", "d"], every = "3s", bytes = 1500, until = "14s" }},
          {{ type = "tile", nodes = ["b", "c"], backlog = 1000, bytes = 50000 }},
        ]"#
    );
    let report = play(&scenario("abcd", &body));
    assert!(report.goodput_bps > 10e6 && longest_delay(&report, "finding") < 5.0, "{report}");
    assert!(report.claims.granted > 10, "{report}");
}

#[test]
fn a_stream_is_admitted_by_the_slow_radio_that_its_readers_depend_on() {
    for first in [r#"radio.types = ["tile"]"#, "topology = [{ groups = [] }]"] {
        let body = format!(
            r#"duration = "40s"
            check_deadline = false
            {first}
            radios.modem = {{ rate_bps = 100_000, mtu = 250, loss = 0.02 }}
            load = [
              {{ type = "warning", nodes = ["a", "b"], every = "25ms", bytes = 150, from = "5s" }},
              {{ type = "finding", nodes = ["c"], every = "2s", bytes = 1000, until = "30s" }},
            ]"#
        );
        let report = play(&scenario("abc", &body));
        assert!(
            report.urgent.received_share > 0.98 && report.urgent.late * 50 <= report.urgent.count,
            "{report}"
        );
        assert!(
            report.bytes["warning"].written > 20_000 && longest_delay(&report, "finding") < 5.0,
            "{report}"
        );
    }
}

#[test]
fn a_slow_radio_that_nobody_depends_on_has_no_write_refused() {
    let written = ["", "radios.modem = { rate_bps = 100_000, mtu = 250, loss = 0.02 }"].map(|modem| {
        let body = format!(
            r#"duration = "40s"
            {modem}
            load = [{{ type = "warning", nodes = ["a", "b"], every = "25ms", bytes = 150, from = "5s" }}]"#
        );
        play(&scenario("abc", &body)).bytes["warning"].written
    });
    assert_eq!(written[0], written[1]);
}

#[test]
fn a_unicast_radio_of_a_higher_rate_is_no_way_if_its_copies_take_longer() {
    let body = r#"duration = "20s"
        radios.other = { rate_bps = 2_000_000, mtu = 250, broadcast = false }
        load = [{ type = "finding", nodes = ["a"], backlog = 100, bytes = 6000 }]"#;
    assert!(longest_delay(&play(&scenario("abcde", body)), "finding") < 10.0);
}

/// Has `a` write findings of `bytes` for a second, and gives the longest that one takes on any of four seeds.
fn longest_burst(nodes: &str, radios: &str, bytes: usize) -> f64 {
    let delay = |seed| {
        let body = format!(
            r#"duration = "40s"
            seed = {seed}
            check_deadline = false
            {radios}
            load = [{POSES}, {{ type = "finding", nodes = ["a"], every = "10ms", bytes = {bytes}, from = "15s", until = "16s" }}]"#
        );
        longest_delay(&play(&scenario(nodes, &body)), "finding")
    };
    (1..=4).map(delay).fold(0.0, f64::max)
}

#[test]
fn a_mesh_repairs_what_a_faster_link_with_a_second_of_delay_has_dropped() {
    let radios =
        r#"radios.far = { rate_bps = 20_000_000, mtu = 600, access = "duplex", latency = "1200ms" }"#;
    let seconds = longest_burst("abc", radios, 4000);
    assert!(seconds < 10.0, "{seconds}");
}

#[test]
fn a_fast_link_that_fails_within_its_round_trip_does_not_stall_a_steady_one() {
    let radios = r#"radios.far = { rate_bps = 25_000_000, latency = "1200ms", outages = { up = 0.65, mean_up = "1400ms" } }"#;
    let seconds = longest_burst("abcd", radios, 6000);
    assert!(seconds < 10.0, "{seconds}");
}

#[test]
fn a_fast_link_that_fails_within_its_round_trip_takes_nothing_from_a_steady_one() {
    let body = format!(
        r#"duration = "50s"
        check_deadline = false
        radios.far = {{ rate_bps = 25_000_000, latency = "1200ms", outages = {{ up = 0.65, mean_up = "1400ms" }} }}
        load = [{POSES}, {{ type = "finding", nodes = ["a"], every = "10ms", bytes = 6000, from = "20s", until = "21s" }}]"#
    );
    assert!(longest_delay(&play(&scenario("abcd", &body)), "finding") < 10.0);
}

#[test]
fn a_slow_radio_works_on_beside_a_fast_one_that_fails_every_second() {
    let radios = r#"radio = { rate_bps = 250_000, loss = 0 }
        radios.fast = { rate_bps = 36_000_000, mtu = 250, access = "carrier-sense", broadcast = false, latency = "88ms", outages = { up = 0.7, mean_up = "1s" } }"#;
    let seconds = longest_burst("abcd", radios, 1500);
    assert!(seconds < 15.0, "{seconds}");
}

#[test]
fn a_fast_link_that_loses_most_frames_does_not_starve_a_clean_one() {
    let radios =
        r#"radios.faint = { rate_bps = 10_000_000, access = "duplex", unicast_retries = 0, loss = 0.9 }"#;
    let [alone, beside] = ["", radios].map(|radios| longest_burst("abc", radios, 10_000));
    assert!(beside < alone * 1.25, "{beside} against {alone}");
}

#[test]
fn a_jam_on_a_modem_does_not_lift_its_limit_on_writes() {
    let text = include_str!("../regressions/radios-83006345.toml");
    let report = play(&rille_scenario::Scenario::parse(text).unwrap());
    assert!(report.urgent.received_share > 0.98 && report.urgent.late < 100, "{report}");
    assert_eq!(report.radios["r0"].queue_drops, 0);
}

#[test]
fn a_node_without_the_fast_radio_is_not_left_by_the_source_and_the_relays_to_each_other() {
    let radios = r#"radio = { frame_overhead_us = 100, loss = 0 }
        radios.fast = { nodes = ["a", "b", "c", "e", "f", "g", "h"], rate_bps = 20_000_000, mtu = 600, outages = { scope = "link", up = 0.45, mean_up = "1900ms" } }"#;
    let seconds = longest_burst("abcdefgh", radios, 6000);
    assert!(seconds < 12.0, "{seconds}");
}
