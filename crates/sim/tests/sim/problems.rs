//! When the radio fails its users, status says so, and stops saying so when that is over.

use crate::common::*;
use rille_scenario::Scenario;
use rille_types::NodeId;

const POSES: &str =
    r#"{ type = "pose", nodes = ["a", "b"], every = "100ms", arrivals = "periodic", bytes = 56 }"#;

/// What each of two nodes says after 50 s. Both must have no problem after 100 s.
fn problems(scenario: &Scenario) -> [String; 2] {
    let mut simulation = start(scenario);
    let [during, after] = [50, 100].map(|time| {
        simulation.run_until(seconds(time));
        [0, 1].map(|node| simulation.status(NodeId(node)).unwrap().problems.join("\n"))
    });
    assert_eq!(after, ["", ""]);
    during
}

fn brief_warnings(expiry: &str, settings: &str) -> Scenario {
    let text = format!(
        r#"name = "brief"
        duration = "101s"
        node = [{{ name = "a" }}, {{ name = "b" }}]
        type = [{{ name = "warning", policy = "all", urgency = "time-sensitive", expiry = "{expiry}" }}]
        load = [{{ type = "warning", nodes = ["a"], every = "1s", bytes = 96, until = "60s" }}]
        {settings}"#
    );
    Scenario::parse(&text).unwrap()
}

#[test]
fn warnings_expire_in_a_slow_radio() {
    let [origin, listener] = problems(&brief_warnings("100ms", r#"radio = { latency = "120ms" }"#));
    assert!(origin.contains(r#""warning" expire on their way to "b""#), "{origin}");
    assert!(listener.contains(r#""warning" expire on their way from "a""#), "{listener}");
}

#[test]
fn warnings_expire_behind_a_slow_disk() {
    let [origin, _] = problems(&brief_warnings("100ms", r#"disk = { sync = "150ms" }"#));
    assert!(origin.contains(r#""warning" reach "b" late or never"#), "{origin}");
}

#[test]
fn brief_warnings_that_arrive_are_no_problem() {
    assert_eq!(problems(&brief_warnings("300ms", "radio = { loss = 0.0 }")), ["", ""]);
}

#[test]
fn a_link_loses_most_frames() {
    let body = format!(
        r#"duration = "101s"
        load = [{POSES}]
        topology = [{{ loss = [{{ between = ["a", "b"], loss = 0.79 }}] }}, {{ at = "60s" }}]"#
    );
    let [said, _] = problems(&scenario("ab", &body));
    assert!(said.contains(r#"link to "b" loses"#), "{said}");
}

#[test]
fn a_faint_link_beside_a_good_relay_is_no_problem() {
    let body = r#"duration = "101s"
        load = [{ type = "finding", nodes = ["a", "b"], every = "1s", bytes = 2000 }]
        topology = [{ loss = [{ between = ["a", "b"], loss = 0.79 }] }]"#;
    assert_eq!(problems(&scenario("abc", body)), ["", ""]);
}

#[test]
fn the_channel_is_throttled_to_a_tenth() {
    let body = format!(
        r#"duration = "101s"
        load = [{POSES}, {{ type = "tile", nodes = ["a", "b"], every = "1s", bytes = 20000 }}]
        topology = [{{ at = "10s", rate_bps = 100_000 }}, {{ at = "60s", rate_bps = 1_000_000 }}]"#
    );
    for said in problems(&scenario("ab", &body)) {
        assert!(said.contains("`rate_bps` says 1000 kbit/s"), "{said}");
    }
}
