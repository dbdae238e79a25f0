//! A channel that has faded to a third of its declared rate does not stay jammed.

mod common;

use common::*;

/// Some are still late, and now and then a run has a long jam.
#[test]
fn most_small_records_are_in_time_at_a_third_of_the_declared_rate() {
    let all = r#"nodes = ["a", "b", "c", "d", "e", "f"], arrivals = "periodic""#;
    let (mut late, mut count) = (0, 0);
    for seed in 1..=6 {
        let body = format!(
            r#"seed = {seed}
            duration = "50s"
            settle = "0s"
            radio = {{ rate_bps = 296_000, loss = 0.0, frame_overhead_us = 400, queue_frames = 200 }}
            topology = [{{ at = "0s", rate_bps = 103_000 }}]
            load = [
              {{ type = "pose", {all}, every = "389ms", bytes = 8, keys = 147 }},
              {{ type = "warning", {all}, every = "280ms", bytes = 8 }},
              {{ type = "finding", {all}, every = "500ms", bytes = 100 }},
              {{ type = "tile", nodes = ["a", "b"], every = "1s", bytes = 3000 }},
            ]"#
        );
        let urgent = start(&scenario("abcdef", &body)).finish().report.urgent;
        (late, count) = (late + urgent.late, count + urgent.count);
    }
    assert!(late * 4 < count, "{late} of {count}");
}
