//! No accepted load of time-sensitive records breaks P6 or stops the rest.

use crate::common::*;
use rille_sim::Simulation;
use rille_types::NodeId;

const OTHERS: &str = r#"
  { type = "warning", nodes = ["a", "b", "c", "d"], every = "1s", bytes = 96, until = "60s" },
  { type = "finding", nodes = ["a", "e"], every = "2s", bytes = 2000, until = "60s" },
  { type = "tile", nodes = ["b", "f"], every = "1s", bytes = 20000, until = "60s" },
]
claims = [{ nodes = ["a", "c"], every = "5s", tasks = 10, hold = "3s" }]"#;

fn problems(simulation: &Simulation, node: u8) -> String {
    simulation.status(NodeId(node)).unwrap().problems.join("\n")
}

#[test]
fn odometry_that_would_fill_the_channel_is_thinned_and_status_says_so_while_it_lasts() {
    let body = format!(
        r#"duration = "90s"
        load = [
          {{ type = "pose", nodes = ["a", "b", "c", "d", "e", "f"], every = "33ms", arrivals = "periodic", bytes = 724, until = "60s" }},
        {OTHERS}"#
    );
    let mut simulation = start(&scenario("abcdefg", &body));
    simulation.run_until(seconds(50));
    let said = problems(&simulation, 0);
    assert!(said.contains("\"pose\" are skipped") && !said.contains("refused"), "{said}");
    simulation.run_until(seconds(89));
    assert_eq!(problems(&simulation, 0), "");
    let report = finish(simulation);
    assert!(report.urgent.received_share < 0.5, "{report}");
    assert!(longest_delay(&report, "finding") < 10.0 && report.claims.granted > 10, "{report}");
    assert!(report.picture_share > 0.6, "{report}");
}

#[test]
fn one_writer_may_use_the_air_that_its_teammates_leave() {
    let body = r#"duration = "60s"
        radio = { loss = 0.0 }
        load = [{ type = "pose", nodes = ["a"], every = "20ms", arrivals = "periodic", bytes = 1000 }]"#;
    let mut simulation = start(&scenario("abcdefgh", body));
    simulation.run_until(seconds(50));
    assert_eq!(problems(&simulation, 0), "");
    let report = finish(simulation);
    assert!(report.urgent.received_share > 0.95, "{report}");
}

#[test]
fn writers_that_hear_only_a_hub_share_its_air() {
    let body = r#"duration = "40s"
        topology = [{ groups = [["a", "b"], ["a", "c"], ["a", "d"], ["a", "e"]] }]
        load = [
          { type = "pose", nodes = ["b", "c", "d", "e"], every = "20ms", arrivals = "periodic", bytes = 724 },
          { type = "finding", nodes = ["b"], every = "2s", bytes = 2000, until = "25s" },
        ]"#;
    assert_eq!(play(&scenario("abcde", body)).delivered_share, 1.0);
}

#[test]
fn every_key_keeps_its_deadline_when_a_few_are_far_busier() {
    let body = r#"duration = "40s"
        load = [{ type = "pose", nodes = ["a", "b", "c"], every = "12ms", bytes = 400, keys = 4, zipf = 2.0 }]"#;
    let report = play(&scenario("abc", body));
    assert!(report.urgent.received_share < 0.9, "{report}");
}

#[test]
fn a_backlog_that_cannot_arrive_in_time_delays_no_other_stream() {
    let text = r#"name = "backlog"
        duration = "80s"
        node = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }]
        topology = [{ at = "0s", groups = [] }, { at = "60s" }]
        type = [
          { name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "2s" },
          { name = "hazard", policy = "all", urgency = "time-sensitive", priority = 1, expiry = "10m" },
        ]
        load = [
          { type = "pose", nodes = ["a", "b", "c", "d"], every = "100ms", arrivals = "periodic", bytes = 56 },
          { type = "hazard", nodes = ["a", "b", "c", "d"], every = "100ms", bytes = 200, until = "55s" },
        ]"#;
    let mut simulation = start(&rille_scenario::Scenario::parse(text).unwrap());
    simulation.run_until(seconds(79));
    for peer in simulation.status(NodeId(0)).unwrap().peers {
        assert!(peer.owed_time_sensitive < 1000, "{peer:?}");
    }
    assert!(finish(simulation).urgent.count > 2000);
}

/// Plays eight nodes with poses, warnings and tiles, whose `writers` start a `flood` of a lower priority together, four times.
fn floods(policy: &str, writers: &str, flood: &str, millis: u64) -> rille_check::Report {
    let all = r#"nodes = ["a", "b", "c", "d", "e", "f", "g", "h"]"#;
    let writers: Vec<_> = writers.chars().map(String::from).collect();
    let floods = [5000, 10_000, 15_000, 20_000].map(|from| {
        let until = from + millis;
        format!(
            r#"{{ type = "flood", nodes = {writers:?}, {flood}, from = "{from}ms", until = "{until}ms" }},"#
        )
    });
    let text = format!(
        r#"name = "floods"
        duration = "24s"
        node = [{nodes}]
        radio = {{ loss = 0.05 }}
        type = [
          {{ name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "2s", priority = 1 }},
          {{ name = "warning", policy = "all", urgency = "time-sensitive", expiry = "2s", priority = 1 }},
          {{ name = "flood", policy = "{policy}", urgency = "time-sensitive", expiry = "2s", max_bytes = 20000, max_rate = 1000 }},
          {{ name = "tile", policy = "all", urgency = "key" }},
        ]
        load = [
          {{ type = "pose", {all}, every = "100ms", arrivals = "periodic", bytes = 64 }},
          {{ type = "warning", {all}, every = "400ms", bytes = [60, 400] }},
          {{ type = "tile", {all}, every = "300ms", bytes = [100, 2000] }},
          {floods}
        ]"#,
        nodes = ('a'..='h').map(|name| format!(r#"{{ name = "{name}" }},"#)).collect::<String>(),
        floods = floods.concat(),
    );
    play(&rille_scenario::Scenario::parse(&text).unwrap())
}

fn written(report: &rille_check::Report) -> u64 {
    report.bytes.get("flood").map_or(0, |bytes| bytes.written)
}

#[test]
fn nodes_that_start_to_flood_in_the_same_instant_make_no_record_late() {
    let values = floods("latest", "abcdefgh", r#"every = "9ms", keys = 6, bytes = 500"#, 2000);
    let stream = floods("all", "abcdefgh", r#"every = "9ms", bytes = 500"#, 2000);
    assert!(written(&values) > 100_000 && written(&stream) > 100_000, "{values}{stream}");
    floods("all", "abcdefgh", r#"every = "1ms", bytes = 1000"#, 20);
}

#[test]
fn a_large_record_is_accepted_alone_and_not_from_every_node_at_once() {
    let large = r#"every = "20ms", arrivals = "periodic", bytes = 12000"#;
    assert_eq!(written(&floods("all", "d", large, 20)), 4 * 12_000);
    assert!(written(&floods("all", "abcdefgh", large, 20)) <= 2 * 4 * 12_000);
}

#[test]
fn brief_outages_do_not_get_a_steady_flow_refused() {
    let mut scenario =
        rille_scenario::Scenario::parse(include_str!("../regressions/everything-7006351.toml")).unwrap();
    scenario.duration = std::time::Duration::from_secs(60);
    for seed in 1..=4 {
        scenario.seed = seed;
        play(&scenario);
    }
}

#[test]
fn under_one_in_2000_is_late_of_floods_without_broadcast() {
    let flood = |from| {
        let (all, until) = (r#"["a", "b", "c", "d", "e", "f", "g", "h"]"#, from + 3);
        format!(
            r#"{{ type = "warning", nodes = {all}, every = "20ms", bytes = 500, from = "{from}s", until = "{until}s" }},"#
        )
    };
    let floods = [5, 11, 17, 23, 29, 35].map(flood).concat();
    let (mut late, mut count) = (0, 0);
    let radios = ["frame_overhead_us = 200, unicast_retries = 0", "unicast_retries = 3"];
    for (seed, radio) in (1..=5).flat_map(|seed| radios.map(|radio| (seed, radio))) {
        let body = format!(
            r#"seed = {seed}
            duration = "42s"
            radio = {{ rate_bps = 2_000_000, loss = 0.05, broadcast = false, {radio} }}
            load = [{floods}]"#
        );
        let urgent = start(&scenario("abcdefgh", &body)).finish().report.urgent;
        (late, count) = (late + urgent.late, count + urgent.count);
    }
    assert!(count > 10_000 && late * 2000 < count, "{late} of {count}");
}

#[test]
fn under_a_fiftieth_is_late_of_floods_whose_frames_collide() {
    let mut scenario =
        rille_scenario::Scenario::parse(include_str!("../late/accepted-flood-is-late.toml")).unwrap();
    let (mut late, mut count) = (0, 0);
    for seed in 1..=24 {
        scenario.seed = seed;
        let urgent = start(&scenario).finish().report.urgent;
        (late, count) = (late + urgent.late, count + urgent.count);
    }
    assert!(count > 4000 && late * 50 < count, "{late} of {count}");
}

#[test]
fn a_record_is_refused_if_it_could_not_be_in_time() {
    for (radio, fitting, too_large) in [
        ("loss = 0.0", 24_000, [50_000, 80_000]),
        ("loss = 0.1", 16_000, [42_000, 50_000]),
        ("broadcast = false", 6000, [20_000, 30_000]),
    ] {
        let written = |bytes: u64| {
            let text = format!(
                r#"name = "large"
                duration = "12s"
                node = [{{ name = "a" }}, {{ name = "b" }}, {{ name = "c" }}, {{ name = "d" }}]
                radio = {{ {radio} }}
                type = [{{ name = "flood", policy = "all", urgency = "time-sensitive", expiry = "2s", max_bytes = 80000 }}]
                load = [{{ type = "flood", nodes = ["a"], from = "3s", every = "3s", arrivals = "periodic", bytes = {bytes} }}]"#
            );
            written(&play(&rille_scenario::Scenario::parse(&text).unwrap()))
        };
        assert_eq!(written(fitting), 3 * fitting, "{radio}");
        assert_eq!(too_large.map(written), [0, 0], "{radio}");
    }
}

/// Plays a team whose first node writes a record of `bytes` every three seconds, twelve in all. Returns the late
/// deliveries on so many seeds, and the records that were accepted.
fn large_records(seeds: u64, size: usize, radio: &str, bytes: u64, backlog: u64) -> (u64, u64) {
    let names: Vec<_> = (0..size).map(|node| format!("n{node}")).collect();
    let text = format!(
        r#"name = "large"
        duration = "39s"
        node = [{nodes}]
        radio = {{ {radio} }}
        type = [
          {{ name = "flood", policy = "all", urgency = "time-sensitive", expiry = "2s", max_bytes = 80000 }},
          {{ name = "tile", policy = "all", urgency = "key" }},
        ]
        load = [
          {{ type = "flood", nodes = ["n0"], from = "3s", every = "3s", arrivals = "periodic", bytes = {bytes} }},
          {{ type = "tile", nodes = {names:?}, backlog = {backlog}, bytes = 30000 }},
        ]"#,
        nodes = names.iter().map(|name| format!(r#"{{ name = "{name}" }},"#)).collect::<String>(),
    );
    let mut scenario = rille_scenario::Scenario::parse(&text).unwrap();
    (1..=seeds).fold((0, 0), |(late, accepted), seed| {
        scenario.seed = seed;
        let report = start(&scenario).finish().report;
        (late + report.urgent.late, accepted + written(&report) / bytes)
    })
}

#[test]
fn bulk_makes_way_for_a_large_record() {
    for (size, radio, bytes) in [(2, "loss = 0.0", 42_000), (3, "broadcast = false", 12_000)] {
        let (late, accepted) = large_records(3, size, radio, bytes, 100);
        assert!(late == 0 && accepted >= 33, "{radio}: {late} late of {accepted} records");
    }
    // Among losses P6 is statistical: about one seed in 45 has a late delivery.
    let (late, accepted) = large_records(30, 4, "loss = 0.1", 22_000, 100);
    assert!(late <= 2 && accepted >= 330, "{late} late of {accepted} records");
}

#[test]
fn the_largest_record_follows_the_losses_that_are_measured() {
    let (late, accepted) = large_records(3, 2, "loss = 0.0", 42_000, 1);
    assert!(late == 0 && accepted >= 24, "{late} late of {accepted} records");
    let (_, accepted) = large_records(3, 4, "loss = 0.1", 30_000, 100);
    assert!(accepted <= 3, "{accepted}");
}

/// The late deliveries of `body` on four seeds, for each thousand.
fn late_per_mille(body: &str) -> u64 {
    let (late, count) = (1..=4).fold((0, 0), |(late, count), seed| {
        let urgent = start(&scenario("abcdefgh", &format!("seed = {seed}\n{body}"))).finish().report.urgent;
        (late + urgent.late, count + urgent.count)
    });
    assert!(count > 4000, "{count}");
    late * 1000 / count
}

#[test]
fn a_steady_load_whose_frames_collide_is_held_to_what_arrives_in_time() {
    let late = late_per_mille(
        r#"duration = "20s"
        radio = { loss = 0.05, access = "carrier-sense" }
        topology = [{ groups = [["a", "b"], ["a", "c"], ["a", "d"], ["a", "e"], ["a", "f"], ["a", "g"], ["a", "h"]] }]
        load = [{ type = "warning", nodes = ["a", "b", "c", "d", "e", "f", "g", "h"], every = "85ms", arrivals = "periodic", bytes = 500, from = "4s" }]"#,
    );
    assert!(late < 10, "{late}");
}

#[test]
fn the_halves_of_a_team_that_flood_apart_leave_each_other_air() {
    let late = late_per_mille(
        r#"duration = "12s"
        radio = { loss = 0.05 }
        topology = [{ at = "3s", groups = [["a", "b", "c"], ["d", "e", "f", "g", "h"]] }]
        load = [{ type = "pose", nodes = ["a", "b", "c", "d", "e", "f", "g", "h"], every = "11ms", keys = 6, bytes = 500, from = "5s" }]"#,
    );
    assert!(late < 30, "{late}");
}
