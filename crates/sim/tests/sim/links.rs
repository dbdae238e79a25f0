//! Data gets through links that are missing, flapping, short or indirect.

use crate::common::*;
use rille_types::NodeId;

#[test]
fn a_radio_that_is_missing_at_the_start_and_again_later() {
    let body = r#"
        duration = "90s"
        load = [
          { type = "pose", nodes = ["a", "b"], every = "100ms", bytes = 56 },
          { type = "finding", nodes = ["a", "b"], every = "1s", bytes = 900, until = "80s" },
        ]
        fault = [{ at = "0s", node = "a", kind = "cut", for = "20s" }, { at = "40s", node = "a", kind = "cut", for = "20s" }]"#;
    let report = play(&scenario("ab", body));
    assert!(longest_delay(&report, "finding") < 25.0, "{report}");
}

#[test]
fn a_link_that_flaps_a_thousand_times() {
    let mut body = String::from(
        r#"duration = "5000s"
        load = [
          { type = "warning", nodes = ["a", "b"], every = "500ms", bytes = 96 },
          { type = "finding", nodes = ["a", "b"], every = "500ms", bytes = 900, until = "4995s" },
        ]"#,
    );
    let breaks =
        ["groups = []", r#"block = [{ from = "a", to = "b" }]"#, r#"block = [{ from = "b", to = "a" }]"#];
    for (flap, broken) in (0..1000).zip(breaks.iter().cycle()) {
        let (down, up) = (flap * 5, flap * 5 + 1);
        body += &format!("\n[[topology]]\nat = \"{down}s\"\n{broken}\n[[topology]]\nat = \"{up}s\"");
    }
    let report = play(&scenario("ab", &body));
    // A heal after which nothing flowed would hold a finding up for more than a whole cycle.
    assert!(longest_delay(&report, "finding") < 5.0, "{report}");
}

#[test]
fn the_last_piece_is_lost_and_nothing_more_is_written() {
    let delay_with_loss_from = |ms: u64| {
        let body = format!(
            r#"duration = "20s"
            radio = {{ loss = 0.0 }}
            load = [{{ type = "tile", nodes = ["a"], every = "1ms", arrivals = "periodic", from = "2s", until = "2001ms", bytes = 20000 }}]
            topology = [{{ at = "{ms}ms", block = [{{ from = "a", to = "b" }}] }}, {{ at = "{ms}ms 100ms" }}]"#
        );
        longest_delay(&play(&scenario("ab", &body)), "tile")
    };
    let undisturbed = delay_with_loss_from(19_000);
    // The loss starts at each moment of the transfer in turn, so some runs lose the last piece and nothing else.
    let arrival_ms = 2000 + (undisturbed * 1000.0) as u64;
    let delays: Vec<_> = (2000..arrival_ms).step_by(5).map(delay_with_loss_from).collect();
    assert!(delays.iter().any(|&delay| delay > undisturbed), "nothing was lost");
    assert!(delays.iter().all(|&delay| delay < 5.0), "{delays:?}");
}

#[test]
fn the_largest_record_crosses_short_contacts_and_a_restart() {
    // It needs at least 28 s of air, and no contact lasts 9 s.
    let body = r#"
        duration = "3m"
        radio = { rate_bps = 8_000_000 }
        outages = { up = 0.5, mean_up = "5s" }
        load = [{ type = "tile", nodes = ["a"], backlog = 1, bytes = 16777216 }]
        fault = [{ at = "40s", node = "b", kind = "kill", for = "2s" }]"#;
    let report = play(&scenario("ab", body));
    assert!((42.0..180.0).contains(&longest_delay(&report, "tile")), "{report}");
    // Loss and headers alone make this 1.17.
    assert!(report.air.amplification < 1.35, "{report}");
}

#[test]
fn a_relay_that_overhears_another_still_serves_the_node_behind_it() {
    let body = r#"
        duration = "60s"
        topology = [{ groups = [["a", "b", "c"], ["b", "x"], ["c", "y"]] }]
        load = [
          { type = "warning", nodes = ["a"], every = "500ms", bytes = 96, until = "50s" },
          { type = "finding", nodes = ["a"], every = "1s", bytes = 2000, until = "50s" },
          { type = "overview", nodes = ["a"], every = "1s", bytes = 2000, keys = 10, until = "50s" },
        ]"#;
    let report = play(&scenario("abcxy", body));
    assert_eq!(report.delivered_share, 1.0, "{report}");
    let relayed = &report.urgent.relayed_delay_ms;
    assert!(relayed.count > 0 && relayed.max.is_some(), "{report}");
}

#[test]
fn a_rover_carries_data_between_two_that_never_meet() {
    let mut body = String::from(
        r#"duration = "200s"
        load = [
          { type = "finding", nodes = ["a", "b"], every = "1s", bytes = [0, 3000], until = "120s" },
          { type = "tile", nodes = ["a", "b"], every = "5s", bytes = [8000, 56000], until = "120s" },
          { type = "overview", nodes = ["a", "b"], every = "1s", bytes = 500, keys = 5, shared_keys = true, until = "120s" },
        ]"#,
    );
    for (visit, host) in (0..10).zip(["a", "b"].iter().cycle()) {
        let (arrive, leave) = (visit * 20, visit * 20 + 15);
        body += &format!("\n[[topology]]\nat = \"{arrive}s\"\ngroups = [[\"{host}\", \"m\"]]");
        body += &format!("\n[[topology]]\nat = \"{leave}s\"\ngroups = []");
    }
    let report = play(&scenario("abm", &body));
    assert_eq!(report.delivered_share, 1.0, "{report}");
}

#[test]
fn new_warnings_are_on_time_behind_those_that_outlived_a_one_way_cut() {
    let body = r#"
        duration = "40s"
        load = [
          { type = "warning", nodes = ["a", "b", "c", "d"], every = "100ms", bytes = [50, 200] },
          { type = "pose", nodes = ["a", "b", "c", "d"], every = "100ms", bytes = 56 },
        ]
        topology = [
          { at = "0s" },
          { at = "20s", block = [{ from = "a", to = "c" }, { from = "a", to = "d" }, { from = "b", to = "c" }, { from = "b", to = "d" }] },
          { at = "28s" },
        ]"#;
    assert!(play(&scenario("abcd", body)).urgent.count > 5000);
}

#[test]
fn acknowledgements_cross_a_hub_as_fast_without_broadcast() {
    let settled_after = |broadcast: bool| {
        let body = format!(
            r#"duration = "20m"
            radio = {{ broadcast = {broadcast} }}
            topology = [{{ at = "0s", groups = [["a", "b"], ["a", "c"], ["a", "d"], ["a", "e"], ["a", "f"]] }}]
            load = [{{ type = "finding", nodes = ["a", "b", "c", "d", "e", "f"], every = "1s", bytes = 100, until = "10s" }}]"#
        );
        let mut simulation = start(&scenario("abcdef", &body));
        (10..1200).find(|&second| {
            simulation.run_until(seconds(second));
            let mut peers = (0..6).flat_map(|node| simulation.status(NodeId(node)).unwrap().peers);
            peers.all(|peer| peer.owed_mission_critical == 0)
        })
    };
    let (with, without) = (settled_after(true).unwrap(), settled_after(false));
    assert!(without.is_some_and(|seconds| seconds <= 2 * with), "{without:?} s against {with} s");
}

#[test]
fn an_emptied_node_gets_from_a_faint_neighbour_what_the_others_have_pruned() {
    // Their notes make a and b prune the findings. c keeps them, and leaves d to those two, whom d hears better.
    let text = r#"
        name = "faint-holder"
        duration = "60s"
        settle = "2m"
        disk_budget = "8 MiB"
        radio = { rate_bps = 5_000_000, loss = 0.0 }
        node = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }]
        type = [
          { name = "finding", policy = "all", urgency = "mission-critical" },
          { name = "note", policy = "none", urgency = "key" },
        ]
        topology = [{ at = "0s", loss = [{ between = ["c", "d"], loss = 0.7 }] }]
        load = [
          { type = "finding", nodes = ["a"], every = "1s", arrivals = "periodic", bytes = 40000, until = "20s" },
          { type = "finding", nodes = ["a"], every = "1s", arrivals = "periodic", bytes = 100, from = "50s" },
          { type = "note", nodes = ["a", "b"], every = "250ms", bytes = 40000, keys = 1, until = "35s" },
        ]
        fault = [{ at = "40s", node = "d", kind = "wipe", for = "1s" }]"#;
    let has_gap = |text: &str, seed: u64| {
        let outcome =
            start(&rille_scenario::Scenario { seed, ..rille_scenario::Scenario::parse(text).unwrap() })
                .finish();
        assert!(outcome.report.violations.is_empty(), "{}", outcome.report);
        outcome.paths.contains_key(&rille_sim::Path::GapInBulkStream)
    };
    (1..=6).for_each(|seed| assert!(!has_gap(text, seed), "seed {seed}: d skipped what c holds"));
    // With notes of its own, c prunes them too.
    assert!(has_gap(&text.replace(r#"["a", "b"]"#, r#"["a", "b", "c"]"#), 1), "nothing was pruned");
}

/// Until its greeting is answered, `c` can use none of `a`'s frames. On a lossy link that can take longer than the deadline.
#[test]
fn a_common_neighbour_passes_records_on_while_greetings_fail() {
    let body = r#"
        duration = "6s"
        radio = { loss = 0.0 }
        load = [{ type = "warning", nodes = ["a"], every = "100ms", arrivals = "periodic", bytes = 40, from = "2s" }]
        topology = [{ groups = [["a"], ["b", "c"]] }, { at = "2s", block = [{ from = "c", to = "a" }] }]"#;
    let report = play(&scenario("abc", body));
    assert!(report.urgent.relayed_delay_ms.max.is_some_and(|ms| ms < 500.0), "{report}");
}
