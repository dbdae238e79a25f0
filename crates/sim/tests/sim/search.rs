//! Without broadcast, time-sensitive records arrive within 500 ms over links that have just come up.

use crate::common::*;

/// Plays `body` with four seeds. Each run must keep every promise, over this many deliveries at least.
#[track_caller]
fn is_on_time(nodes: &str, body: &str, deliveries: u64) {
    for seed in 1..=4 {
        assert!(play(&scenario(nodes, &format!("seed = {seed}\n{body}"))).urgent.count >= deliveries);
    }
}

#[test]
fn frames_sent_in_vain_do_not_pile_up_while_the_mesh_is_down() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, rate_bps = 1_500_000, loss = 0.05, delay = 0.05 }
        outages = { up = 0.4, mean_up = "2s" }
        load = [{ type = "warning", nodes = ["a", "b", "c"], every = "500ms", bytes = 30 }]"#;
    is_on_time("abcdefghijk", body, 200);
}

#[test]
fn an_origin_finds_a_link_at_once_in_a_team_too_large_to_keep_trying_them_all() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, rate_bps = 10_000_000, frame_overhead_us = 100, loss = 0.05 }
        outages = { scope = "link", up = 0.7, mean_up = "5s" }
        load = [{ type = "warning", nodes = ["a", "b"], every = "500ms", bytes = 30 }]"#;
    is_on_time("abcdefghijklmnop", body, 1000);
}

#[test]
fn a_burst_of_loss_that_passes_for_an_outage() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, rate_bps = 15_000_000, loss = 0.15, loss_burst = 3.0, unicast_retries = 0 }
        load = [{ type = "warning", nodes = ["a", "b", "c"], every = "500ms", bytes = 30 }]"#;
    is_on_time("abcdefgh", body, 1000);
}

#[test]
fn chasing_nodes_that_have_left_leaves_air_to_find_those_that_have_come() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, rate_bps = 10_000_000, unicast_retries = 4 }
        outages = { scope = "link", up = 0.5, mean_up = "1s" }
        load = [{ type = "warning", nodes = ["a", "b", "c"], every = "150ms", bytes = 30 }]"#;
    is_on_time("abcdefg", body, 1000);
}
