//! When there is more to send than the channel carries, every type gets its share.

use crate::common::*;

/// What is delivered of `light`, beside four times as much of `heavy` as the channel carries.
fn share_beside(heavy: &str, light: &str) -> f64 {
    let keys = |kind| if kind == "overview" { ", keys = 100000" } else { "" };
    let (rovers, heavy_keys, light_keys) =
        (r#"nodes = ["a", "b", "c", "d", "e", "f", "g", "h"]"#, keys(heavy), keys(light));
    let body = format!(
        r#"duration = "60s"
        settle = "0s"
        load = [
          {{ type = "pose", {rovers}, every = "100ms", arrivals = "periodic", bytes = 56 }},
          {{ type = "{heavy}", {rovers}, every = "200ms", bytes = 8000{heavy_keys} }},
          {{ type = "{light}", {rovers}, every = "4s", bytes = 1500{light_keys} }},
        ]"#
    );
    play(&scenario("abcdefgh", &body)).types[light].delivered_share
}

#[test]
fn key_records_get_through_a_backlog_of_findings() {
    let share = share_beside("finding", "tile");
    assert!(share > 0.8, "{share}");
}

#[test]
fn a_heavy_type_does_not_starve_a_lower_priority() {
    let share = share_beside("overview", "tile");
    assert!(share > 0.8, "{share}");
}
