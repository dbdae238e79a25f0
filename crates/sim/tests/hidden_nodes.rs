//! Nodes that share the channel and cannot hear each other.

mod common;

use common::*;

#[test]
fn a_hub_that_runs_dry_hands_the_channel_to_the_node_that_feeds_it() {
    let star = scenario(
        "habcd",
        r#"duration = "20s"
        topology = [{ at = "0s", groups = [["h", "a"], ["h", "b"], ["h", "c"], ["h", "d"]] }]
        load = [
          { type = "pose", nodes = ["a", "b", "c"], every = "100ms", arrivals = "periodic", bytes = 56 },
          { type = "tile", nodes = ["a"], backlog = 100, bytes = 30000 },
        ]"#,
    );
    let report = play(&star);
    assert!(report.air.busy_share > 0.85, "{report}");
}
