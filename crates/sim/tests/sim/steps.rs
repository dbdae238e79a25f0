//! No step of a node's thread grows with what the node holds. Each scenario holds more than the simulator lets a step look at.

use rille_scenario::Scenario;

use crate::common::play;

/// Plays three nodes in a line, on a fast radio.
fn play_line(body: &str) {
    let team = r#"name = "steps"
        settle = "1m"
        node = [{ name = "a" }, { name = "b" }, { name = "c" }]
        topology = [{ at = "0s", lines = [["a", "b", "c"]] }]
        radio = { rate_bps = 20_000_000, frame_overhead_us = 100, loss = 0.02 }
        type = [
          { name = "track", policy = "latest", urgency = "time-sensitive", expiry = "10m", max_rate = 2000 },
          { name = "sighting", policy = "all", urgency = "time-sensitive", expiry = "10m", max_rate = 2000 },
          { name = "cell", policy = "latest", urgency = "key" },
        ]"#;
    play(&Scenario::parse(&format!("{team}\n{body}")).unwrap());
}

fn play_living(kind: &str) {
    play_line(&format!(
        r#"duration = "70s"
        load = [{{ type = "{kind}", nodes = ["a"], every = "1ms", arrivals = "periodic", bytes = 16, versions = 1, until = "35s" }}]
        fault = [{{ at = "36s", node = "c", kind = "kill", for = "1s" }}]"#
    ));
}

#[test]
fn a_node_restarts_behind_a_relay_with_many_living_keys() {
    play_living("track");
}

#[test]
fn a_node_restarts_behind_a_relay_with_a_long_living_stream() {
    play_living("sighting");
}

#[test]
fn a_writer_returns_after_it_has_replaced_many_values() {
    play_line(
        r#"duration = "70s"
        load = [{ type = "cell", nodes = ["a"], every = "1ms", bytes = 16, keys = 20000, until = "55s" }]
        fault = [
          { at = "1s", node = "c", kind = "cut", for = "64s" },
          { at = "28s", node = "a", kind = "cut", for = "28s" },
        ]"#,
    );
}

#[test]
fn a_node_meets_its_team_with_many_values_on_a_new_disk() {
    play_line(
        r#"duration = "55s"
        load = [{ type = "cell", nodes = ["a"], every = "1ms", arrivals = "periodic", bytes = 16, versions = 1, from = "6s", until = "42s" }]
        fault = [
          { at = "3s", node = "a", kind = "cut", for = "40s" },
          { at = "4s", node = "a", kind = "wipe", for = "1s" },
        ]"#,
    );
}
