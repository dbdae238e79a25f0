//! The checks notice a node that cuts corners, and pass the same scenario without the bug.

use crate::common::*;
use rille_check::Promise;
use rille_scenario::Scenario;
use rille_sim::Bug;
use rille_types::NodeId;

#[track_caller]
fn assert_caught(scenario: &Scenario, node: NodeId, bug: Bug, promise: Promise) {
    play(scenario);
    // A node might notice the bug itself, before the checker can.
    let mut simulation = start(scenario).skip_invariants();
    simulation.plant(node, bug);
    let report = simulation.finish().report;
    assert!(report.violations_by_promise.contains_key(&promise), "{report}");
}

#[test]
fn saved_before_the_fsync() {
    let body = r#"
        duration = "20s"
        settle = "1m"
        topology = [{ groups = [] }]
        load = [{ type = "finding", nodes = ["a"], every = "100ms", bytes = 900, until = "10s" }]
        fault = [{ at = "11s", node = "a", kind = "kill", for = "1s" }]"#;
    assert_caught(&scenario("ab", body), NodeId(0), Bug::NoSync, Promise::P1);
}

#[test]
fn acknowledged_before_the_fsync() {
    let body = r#"
        duration = "20s"
        settle = "1m"
        load = [{ type = "finding", nodes = ["a"], every = "100ms", bytes = 900, until = "10s" }]
        fault = [
          { at = "0s", node = "b", kind = "stall", for = "16s" },
          { at = "14s", node = "b", kind = "kill", for = "1s" },
          { at = "14s", node = "a", kind = "wipe", for = "1s" },
        ]"#;
    assert_caught(&scenario("ab", body), NodeId(1), Bug::NoSync, Promise::P2);
}

#[test]
fn age_told_by_the_wall_clock() {
    // The receiver's clock is set back while it is frozen, so the frames in its socket look fresh.
    let body = r#"
        duration = "30s"
        load = [{ type = "warning", nodes = ["a"], every = "100ms", arrivals = "periodic", bytes = 96 }]
        fault = [
          { at = "10s", node = "b", kind = "pause", for = "10s" },
          { at = "19s", node = "b", kind = "clock-step", by = "-9s" },
        ]"#;
    assert_caught(&scenario("ab", body), NodeId(1), Bug::TrustedWallClock, Promise::P5);
}

#[test]
fn resumed_from_now() {
    let body = r#"
        duration = "20s"
        settle = "1m"
        load = [{ type = "finding", nodes = ["a"], every = "100ms", bytes = 900 }]
        fault = [
          { at = "5s", node = "b", kind = "stall", for = "6s" },
          { at = "10s", node = "b", kind = "kill", for = "1s" },
        ]"#;
    assert_caught(&scenario("ab", body), NodeId(1), Bug::IgnoredToken, Promise::P3);
}

#[test]
fn read_below_the_floor() {
    let body = r#"
        duration = "40s"
        settle = "1m"
        topology = [{ at = "0s" }, { at = "19s", groups = [] }]
        load = [{ type = "overview", nodes = ["a"], every = "1s", bytes = 900, until = "18s" }]
        fault = [{ at = "20s", node = "b", kind = "rollback", to = "10s", for = "1s" }]"#;
    assert_caught(&scenario("ab", body), NodeId(1), Bug::IgnoredFloors, Promise::P4);
}

#[test]
fn urgent_records_committed_with_the_rest() {
    let body = r#"
        duration = "10s"
        load = [{ type = "warning", nodes = ["a"], every = "500ms", bytes = 96 }]"#;
    assert_caught(&scenario("ab", body), NodeId(0), Bug::LazyCommits, Promise::P6);
}
