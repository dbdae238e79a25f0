//! Late subscribers, batches, strangers and restored disks, each in the smallest scenario that needs it.

use crate::common::*;
use rille_scenario::Scenario;
use rille_sim::Path;

/// Plays `body` on ten seeds. Each must keep every promise, and some must take `path`.
#[track_caller]
fn play_seeds(nodes: &str, body: &str, adapt: impl Fn(&mut Scenario), path: Path) {
    let mut scenario = scenario(nodes, &format!("duration = \"40s\"\nsettle = \"5m\"\n{body}"));
    adapt(&mut scenario);
    let mut is_taken = false;
    for seed in 1..=10 {
        let outcome = start(&Scenario { seed, ..scenario.clone() }).finish();
        assert!(outcome.report.violations.is_empty(), "{}", outcome.report);
        assert_eq!(outcome.report.latest.outside_conditions, 0);
        is_taken |= outcome.paths.contains_key(&path);
    }
    assert!(is_taken);
}

#[test]
fn a_subscriber_that_starts_while_an_earlier_boot_is_still_arriving() {
    let body = r#"
        topology = [{ at = "0s", groups = [] }, { at = "10s" }]
        load = [
          { type = "tile", nodes = ["a"], backlog = 1, bytes = 1000000 },
          { type = "tile", nodes = ["a"], every = "3s", arrivals = "periodic", bytes = 20 },
        ]
        fault = [
          { at = "1s", node = "a", kind = "kill", for = "100ms" },
          { at = "12s", node = "b", kind = "subscribe-now" },
          { at = "13s", node = "a", kind = "kill", for = "100ms" },
        ]"#;
    play_seeds("ab", body, |_| {}, Path::EventForLateSubscriber);
}

#[test]
fn a_crash_in_the_middle_of_large_batches() {
    let body = r#"
        radio = { rate_bps = 20000000 }
        load = [
          { type = "tile", nodes = ["a"], every = "100ms", bytes = 100000, until = "15s" },
          { type = "pose", nodes = ["a"], every = "100ms", bytes = 56 },
        ]
        fault = [{ at = "1s", node = "a", kind = "crash" }]"#;
    let in_batches =
        |scenario: &mut Scenario| scenario.nodes[0].batch_every = Some(std::time::Duration::from_secs(12));
    play_seeds("ab", body, in_batches, Path::BatchCutOff);
}

#[test]
fn what_a_stranger_presents_changes_nothing_for_others() {
    for (kind, path) in [("foreign-token", Path::ForeignToken), ("absurd-floor", Path::AbsurdFloor)] {
        let body = format!(
            r#"load = [
              {{ type = "finding", nodes = ["a", "b", "c"], every = "1s", bytes = 100 }},
              {{ type = "overview", nodes = ["a", "b", "c"], every = "1s", bytes = 100, shared_keys = true }},
            ]
            fault = [{{ at = "5s", node = "a", kind = "{kind}" }}]"#
        );
        play_seeds("abc", &body, |_| {}, path);
    }
}

/// Only c has the value from before the fault, whose version is an hour ahead.
#[test]
fn a_reply_beats_the_value_that_a_node_wrote_after_a_disk_fault() {
    let faults = [(r#""wipe""#, Path::Wipe), (r#""copy-back", to = "6s""#, Path::KnownRestore)];
    for (fault, path) in faults {
        let body = format!(
            r#"topology = [
              {{ at = "0s" }},
              {{ at = "8s", groups = [["a", "c"]] }},
              {{ at = "12s", groups = [["a", "b"]] }},
              {{ at = "30s" }},
            ]
            load = [
              {{ type = "overview", nodes = ["a"], every = "1s", arrivals = "periodic", bytes = 20, shared_keys = true, from = "9s", until = "17s" }},
              {{ type = "overview", nodes = ["b"], every = "1s", arrivals = "periodic", bytes = 20, shared_keys = true, from = "24s", until = "26s" }},
            ]
            fault = [
              {{ at = "8s", node = "a", kind = "clock-step", by = "1h" }},
              {{ at = "12s", node = "a", kind = {fault}, for = "1s" }},
              {{ at = "12500ms", node = "a", kind = "clock-step", by = "-1h" }},
              {{ at = "12500ms", node = "a", kind = "lose-floors" }},
            ]"#
        );
        play_seeds("abc", &body, |_| {}, path);
    }
}

#[test]
fn neighbours_that_both_refuse_reads_do_not_pass_for_equal() {
    let body = r#"duration = "20s"
        topology = [{ at = "0s" }, { at = "5s", groups = [["a", "b"]] }]
        load = [{ type = "overview", nodes = ["c"], every = "1s", bytes = 100 }]
        fault = [
          { at = "6s", node = "a", kind = "wipe", for = "1s" },
          { at = "6s", node = "b", kind = "wipe", for = "1s" },
          { at = "19s", node = "a", kind = "compare" },
        ]"#;
    let report = start(&scenario("abc", body)).finish().report;
    assert!(report.to_string().contains("cannot be compared"), "{report}");
}
