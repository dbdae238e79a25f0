//! Without broadcast, the values of many writers go through one of them.

use crate::common::*;

/// Sixteen nodes, whose poses would take more than all the air in frames of their own.
fn crowd(more: &str) -> rille_check::Report {
    let body = format!(
        r#"duration = "30s"
        check_deadline = false
        radio = {{ broadcast = false, rate_bps = 6_000_000 }}
        load = [{{ type = "pose", nodes = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p"], every = "100ms", arrivals = "periodic", bytes = 56 }}]
        {more}"#
    );
    play(&scenario("abcdefghijklmnop", &body))
}

#[test]
fn poses_do_not_cost_a_frame_for_each_writer_and_listener() {
    let report = crowd("");
    assert!(report.air.busy_share < 0.8 && report.urgent.late * 10 < report.urgent.count, "{report}");
}

#[test]
fn the_next_writer_takes_over_from_a_hub_that_is_killed() {
    let report = crowd(r#"fault = [{ at = "10s", node = "a", kind = "kill", for = "10s" }]"#);
    assert!(report.air.busy_share < 0.9 && report.urgent.late * 6 < report.urgent.count, "{report}");
}

#[test]
fn writers_serve_a_listener_that_their_hub_has_lost() {
    let cut = crowd(r#"topology = [{ at = "15s", block = [{ from = "a", to = "p" }] }]"#);
    assert!(cut.urgent.late < crowd("").urgent.late + 150, "{cut}");
}

#[test]
fn a_hub_is_used_only_where_it_saves_frames() {
    let body = r#"duration = "30s"
        check_deadline = false
        radio = { broadcast = false, rate_bps = 250_000, frame_overhead_us = 100, loss = 0.0 }
        load = [{ type = "pose", nodes = ["a", "b", "c", "d", "e", "f"], every = "140ms", arrivals = "poisson", bytes = 40, keys = 4 }]"#;
    let report = play(&scenario("abcdef", body));
    assert!(report.urgent.late * 50 < report.urgent.count, "{report}");
}
