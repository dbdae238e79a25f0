//! A node's memory does not grow with what waits for a peer or a subscriber.

use std::time::Duration;

use crate::common::*;
use rille_scenario::Scenario;

/// A rover's traffic, from the node `a`.
const ROVER: &str = r#"
load = [
  { type = "pose", nodes = ["a"], every = "100ms", arrivals = "periodic", bytes = 56 },
  { type = "warning", nodes = ["a"], every = "10s", bytes = 96 },
  { type = "finding", nodes = ["a"], every = "2m", bytes = [500, 3500] },
  { type = "overview", nodes = ["a"], every = "6s", bytes = [1000, 3000], keys = 50 },
  { type = "tile", nodes = ["a"], every = "3s", bytes = [4000, 36000] },
]"#;

/// The heap that a node holds at the second `at`, when the scenario cuts its power: all of that is then freed.
fn memory_when_killed(scenario: &Scenario, at: u64) -> i64 {
    let mut simulation = start(scenario);
    simulation.run_until(seconds(at));
    let step = allocation_counter::measure(|| simulation.run_until(seconds(at) + Duration::from_micros(1)));
    finish(simulation);
    -step.bytes_current
}

/// `scenario` makes one that lasts until just after a given second, and kills a node at that second.
#[track_caller]
fn assert_flat(early: u64, late: u64, scenario: impl Fn(u64) -> Scenario) {
    let [early, late] = [early, late].map(|at| memory_when_killed(&scenario(at), at));
    assert!(early > 0, "no node was dropped");
    assert!(late < early + (1 << 20), "the node grew from {early} to {late} bytes");
}

#[test]
fn six_hours_without_a_link() {
    assert_flat(3600, 6 * 3600, |at| {
        let body = format!(
            r#"duration = "{at}s 1s"
            fault = [
              {{ at = "5s", node = "a", kind = "cut", for = "7h" }},
              {{ at = "{at}s", node = "a", kind = "kill", for = "1s" }},
            ]{ROVER}"#
        );
        scenario("ab", &body)
    });
}

/// The checker holds the others to 500 ms meanwhile, and the subscriber to every record afterwards.
#[test]
fn a_subscriber_that_stops_reading() {
    assert_flat(300, 1800, |at| {
        let body = format!(
            r#"duration = "{at}s 1s"
            settle = "1m"
            fault = [
              {{ at = "5s", node = "b", kind = "stall", for = "1h" }},
              {{ at = "{at}s", node = "b", kind = "kill", for = "1s" }},
            ]{ROVER}"#
        );
        scenario("abc", &body)
    });
}

/// No protocol could promise the bad peer 500 ms. Its application is stalled, which exempts it alone.
#[test]
fn a_peer_that_loses_nine_frames_in_ten() {
    assert_flat(300, 1800, |at| {
        let body = format!(
            r#"duration = "{at}s 1s"
            settle = "1h"
            topology = [{{ loss = [{{ between = ["a", "c"], loss = 0.9 }}, {{ between = ["b", "c"], loss = 0.9 }}] }}]
            fault = [
              {{ at = "0s", node = "c", kind = "stall", for = "1h" }},
              {{ at = "{at}s", node = "a", kind = "kill", for = "1s" }},
            ]{ROVER}"#
        );
        scenario("abc", &body)
    });
}
