//! What `"auto"` costs against a declared 1 Mbit/s, which was the default before it.

use rille_check::{Promise, Report};
use rille_scenario::Scenario;
use rille_types::{NodeId, Time};

use crate::common::*;

/// The late deliveries and the mean goodput of so many seeds, in which all write poses and `writers` have a backlog.
fn play_seeds(seeds: u64, nodes: [&str; 2], every: &str, body: &str) -> (u64, f64) {
    total(&play_each(seeds, nodes, every, body))
}

fn total(runs: &[(u64, f64)]) -> (u64, f64) {
    runs.iter().fold((0, 0.0), |(late, goodput), run| (late + run.0, goodput + run.1 / runs.len() as f64))
}

/// The same for each seed.
fn play_each(seeds: u64, [nodes, writers]: [&str; 2], every: &str, body: &str) -> Vec<(u64, f64)> {
    let names = |nodes: &str| nodes.chars().map(String::from).collect::<Vec<_>>();
    let play = |seed| -> Report {
        let body = format!(
            r#"seed = {seed}
            settle = "0s"
            load = [
              {{ type = "pose", nodes = {:?}, every = "{every}", arrivals = "periodic", bytes = 56 }},
              {{ type = "tile", nodes = {:?}, backlog = 400, bytes = 40000 }},
            ]
            {body}"#,
            names(nodes),
            names(writers)
        );
        let report = start(&scenario(nodes, &body)).finish().report;
        assert!(report.violations_by_promise.keys().all(|promise| *promise == Promise::P6), "{report}");
        report
    };
    (1..=seeds).map(play).map(|report| (report.urgent.late, report.goodput_bps)).collect()
}

/// The same with 1 Mbit/s declared, and then measured.
fn play_both(seeds: u64, nodes: [&str; 2], every: &str, body: &str) -> [(u64, f64); 2] {
    [true, false]
        .map(|declared| play_seeds(seeds, nodes, every, &format!("radio.declared = {declared}\n{body}")))
}

#[test]
fn the_hops_of_an_access_point_pass_for_no_lower_rate() {
    for seed in 1..=16 {
        let body = format!(
            r#"seed = {seed}
            duration = "10s"
            radio = {{ routing = "hub", hub = "f", declared = false }}
            load = [
              {{ type = "pose", nodes = ["a", "b", "c", "d", "e", "f"], every = "200ms", arrivals = "periodic", bytes = 56 }},
              {{ type = "tile", nodes = ["a", "b", "c"], backlog = 400, bytes = 40000 }},
            ]"#
        );
        let mut simulation = start(&scenario("abcdef", &body));
        for tenths in 5..100 {
            simulation.run_until(Time(tenths * 100_000));
            let peers = simulation.status(NodeId(0)).unwrap().peers;
            let least = peers.iter().flat_map(|peer| &peer.radios).map(|link| link.rate_bps).min();
            assert!(
                least >= Some(1_000_000) || least.is_none() && tenths < 20,
                "{seed}, {tenths}: {least:?}"
            );
        }
    }
}

/// Short frames wait behind long ones there, so most pairs of them make bytes seem quick.
#[test]
fn a_full_radio_does_not_pass_for_a_faster_one() {
    for radio in ["", r#"radio.access = "carrier-sense""#, r#"radio.jitter = "1ms""#] {
        let body = format!("duration = \"40s\"\n{radio}");
        let [declared, measured] = play_both(2, ["abcdefgh"; 2], "100ms", &body);
        assert!(measured.0 == 0 && measured.1 > declared.1 * 0.97, "{radio}: {measured:?} {declared:?}");
    }
}

/// `g` and `h` measure a far link while the others are off. No write may be refused, and none be late.
#[test]
fn a_rover_that_returns_does_not_impose_the_rate_of_its_last_link() {
    let mut dips = Vec::new();
    for returning in [r#""g""#, r#""g", "h""#] {
        for seed in 1..=6 {
            let off = ('a'..='f')
                .map(|node| format!(r#"{{ at = "0s", node = "{node}", kind = "kill", for = "20s" }},"#));
            let (off, team) = (off.collect::<String>(), r#""a", "b", "c", "d", "e", "f""#);
            let body = format!(
                r#"seed = {seed}
                duration = "36s"
                radio = {{ rate_bps = 50_000, declared = false }}
                fault = [{off}]
                topology = [{{ at = "19s", rate_bps = 1_000_000, groups = [[{team}]] }}, {{ at = "30s", groups = [[{team}, {returning}]] }}]
                load = [
                  {{ type = "pose", nodes = [{team}], every = "100ms", arrivals = "periodic", bytes = 56, from = "25s" }},
                  {{ type = "tile", nodes = ["a", "g"], backlog = 100, bytes = 40000 }},
                ]"#
            );
            let mut simulation = start(&scenario("abcdefgh", &body));
            let mut rates_at = |tenths: u64, node| {
                simulation.run_until(Time(tenths * 100_000));
                let peers = simulation.status(NodeId(node)).unwrap().peers;
                Vec::from_iter(peers.iter().flat_map(|peer| &peer.radios).map(|link| link.rate_bps))
            };
            assert!(rates_at(180, 6).iter().any(|rate| *rate < 60_000), "the far link is not measured");
            dips.extend(
                (300..340).flat_map(|tenths| rates_at(tenths, 0)).min().filter(|rate| *rate < 1_000_000),
            );
            assert!(
                rates_at(340, 6).iter().all(|rate| *rate >= 1_000_000),
                "{seed}: the rover keeps its rate"
            );
            assert!(finish(simulation).urgent.count > 3000);
        }
    }
    // Rarely, they follow its last step up for a moment.
    assert!(dips.len() <= 1 && dips.iter().all(|rate| *rate >= 650_000), "{dips:?}");
}

#[test]
fn a_paused_node_does_not_hold_a_slow_radio_at_the_nominal_rate() {
    let body = r#"duration = "16s"
        radio = { rate_bps = 300_000, loss = 0, declared = false }
        fault = [{ at = "5s", node = "e", kind = "pause", for = "3s" }]"#;
    let (late, _) = play_seeds(4, ["abcdefghi", "acdefghi"], "500ms", body);
    assert!(late <= 40, "{late}");
}

/// It reads the frames that have waited all at once. Each node is paused on one seed, since one of them has found the rate.
#[test]
fn a_short_pause_does_not_raise_a_slow_rate() {
    for (node, seed) in ('a'..='f').zip(1..) {
        let body = format!(
            r#"seed = {seed}
            duration = "15s"
            check_deadline = false
            radio = {{ rate_bps = 150_000, loss = 0, declared = false }}
            fault = [{{ at = "11s", node = "{node}", kind = "pause", for = "300ms" }}]
            load = [
              {{ type = "pose", nodes = ["a", "b", "c", "d", "e", "f"], every = "400ms", arrivals = "periodic", bytes = 56 }},
              {{ type = "tile", nodes = ["a", "b", "c", "d", "e", "f"], backlog = 100, bytes = 20000 }},
            ]"#
        );
        let mut simulation = start(&scenario("abcdef", &body));
        for tenths in 114..150 {
            simulation.run_until(Time(tenths * 100_000));
            let peers = simulation.status(NodeId(0)).unwrap().peers;
            let most = peers.iter().flat_map(|peer| &peer.radios).map(|link| link.rate_bps).max();
            // The step nearest to the true rate is 151 kbit/s, with or without a pause.
            assert!(most.is_some_and(|rate| rate < 152_000), "{node}, {tenths}: {most:?}");
        }
    }
}

/// The goodput of a team whose radio of 500 kbit/s becomes six times as fast.
fn goodput_after_rise(seeds: u64) -> f64 {
    let body = r#"duration = "30s"
        radio = { rate_bps = 500_000, declared = false, loss = 0.03, access = "carrier-sense", jitter = "1ms" }
        topology = [{ at = "11s", rate_bps = 3_000_000 }]"#;
    play_seeds(seeds, ["abcde"; 2], "500ms", body).1
}

#[test]
fn a_slow_radio_that_becomes_fast_is_used_behind_jitter() {
    // 500 kbit/s could bring four listeners no more than 2.
    let goodput = goodput_after_rise(16);
    assert!(goodput > 2e6, "{goodput}");
}

#[test]
fn a_slow_radio_that_becomes_fast_is_soon_used_in_full() {
    let goodput = goodput_after_rise(4);
    assert!(goodput > 2.5e6, "it delivers less: {goodput}");
}

#[test]
fn a_slow_mesh_is_no_later_at_a_measured_rate() {
    let body = r#"duration = "10s"
        radio.routing = "mesh"
        topology = [{ lines = [["a", "b", "c", "d"]] }]"#;
    let runs = [true, false].map(|declared| {
        play_each(960, ["abcd", "ab"], "250ms", &format!("radio.declared = {declared}\n{body}"))
    });
    // Either is late on one seed in six, so chance decides which sum is higher. Three standard errors are about two fifths of one.
    let squares = runs[0].iter().zip(&runs[1]).map(|(one, other)| one.0.abs_diff(other.0).pow(2));
    // A few runs that collapse must not widen that.
    let chance = (3 * squares.sum::<u64>().isqrt()).min(150);
    let [declared, measured] = runs.map(|runs| total(&runs));
    assert!(measured.0 <= declared.0 + chance, "{measured:?} {declared:?}, of which {chance} may be chance");
    assert!(measured.1 > declared.1 * 0.93, "{measured:?} {declared:?}");
}

#[test]
fn jitter_that_hides_the_rate_leaves_it_at_the_nominal_one() {
    let body = r#"duration = "20s"
        radio.jitter = "5ms"
        radio.access = "carrier-sense""#;
    let [declared, measured] = play_both(2, ["abcdef", "abcd"], "100ms", body);
    assert!(measured.1 > declared.1 * 0.92, "{measured:?} {declared:?}");
}

#[test]
fn a_fast_radio_is_found_behind_jitter() {
    for latency in ["0s", "15ms"] {
        let body = format!(
            r#"duration = "15s"
            radio = {{ rate_bps = 6_000_000, frame_overhead_us = 200, declared = false, jitter = "10ms", latency = "{latency}" }}"#
        );
        // 1 Mbit/s could bring the four listeners no more than 3.4.
        let (_, goodput) = play_seeds(2, ["abcde", "a"], "100ms", &body);
        assert!(goodput > 4.5e6, "{latency}: {goodput}");
    }
}

/// The late deliveries in the first 4 s on a line of eight that routes, and floods at 6 Mbit/s.
fn late_on_fast_mesh() -> u64 {
    let body = r#"duration = "4s"
        radio = { routing = "mesh", frame_overhead_us = 200, hop_latency = "2ms", loss = 0.05, declared = false }
        topology = [{ lines = [["a", "b", "c", "d", "e", "f", "g", "h"]], rate_bps = 6_000_000 }]"#;
    play_seeds(144, ["abcdefgh", "e"], "500ms", body).0
}

/// The second demand is an open bug, which the known issues list. At the full load from the start, 200 were late in 24 runs.
#[test]
#[should_panic(expected = "some are late")]
fn a_mesh_that_proves_fast_is_not_flooded_at_once() {
    let measured = late_on_fast_mesh();
    assert!(measured <= 120, "{measured} are late");
    assert!(measured == 0, "some are late: {measured}");
}

/// What a broadcast cost at the nominal rate would keep pipes open, which carry half as much here.
#[test]
fn pipes_are_judged_anew_when_a_radio_proves_fast() {
    let link =
        |node| format!(r#"{{ between = ["a", "{node}"], rate_bps = 36_000_000, frame_overhead_us = 150 }}"#);
    let body = format!(
        r#"duration = "5s"
        radio = {{ rate_bps = 12_000_000, frame_overhead_us = 150, loss = 0.03, declared = false, routing = "hub", hub = "a" }}
        topology = [{{ rates = [{}] }}]"#,
        ["b", "c", "d", "e"].map(link).join(", ")
    );
    let (_, goodput) = play_seeds(4, ["abcde", "b"], "200ms", &body);
    assert!(goodput > 14e6, "{goodput}");
}

/// An open bug, which the known issues list.
#[test]
#[should_panic(expected = "delivers less")]
fn a_slow_radio_without_broadcast_delivers_as_much_at_a_measured_rate() {
    let body = "duration = \"30s\"\nradio.broadcast = false";
    let [declared, measured] = play_both(2, ["abcde", "abc"], "500ms", body);
    assert!(measured.1 > declared.1 * 0.95, "it delivers less: {measured:?} {declared:?}");
}

/// An open bug, which the known issues list. The access point shows it on some seeds only.
#[test]
#[should_panic(expected = "delivers less")]
fn fast_links_deliver_as_much_at_a_measured_rate() {
    for text in
        [include_str!("../pipes/slow-access-point.toml"), include_str!("../pipes/wifi-with-fast-links.toml")]
    {
        let [declared, measured] = ["declared = true", "declared = false"].map(|rate| {
            let scenario = Scenario::parse(&text.replace("declared = false", rate)).unwrap();
            start(&scenario).finish().report.goodput_bps
        });
        assert!(measured > declared * 0.95, "it delivers less: {measured} {declared}");
    }
}
