//! Disks whose fsyncs leave no time for two within the deadline.

use rille_check::Report;
use rille_scenario::Scenario;

use crate::common::play;

/// Three rovers and a lander. The rovers write poses from when all have met, beside more tiles than the air carries.
fn play_rovers(rest: &str) -> Report {
    let text = format!(
        r#"name = "slow-disks"
duration = "60s"
settle = "0s"
check_deadline = false
type = [
  {{ name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "2s" }},
  {{ name = "tile", policy = "all", urgency = "key" }},
]
load = [
  {{ type = "pose", nodes = ["a", "b", "c"], every = "100ms", arrivals = "periodic", bytes = 56, from = "3s" }},
  {{ type = "tile", nodes = ["a", "b", "c"], every = "500ms", bytes = [8000, 40000] }},
]
{rest}"#
    );
    play(&Scenario::parse(&text).unwrap())
}

const NODES: &str = r#"node = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "lander" }]"#;

#[test]
fn poses_are_in_time_and_leave_tiles_their_air_with_fsyncs_of_300_ms() {
    let [quick, slow] = ["5ms", "300ms"].map(|sync| play_rovers(&format!("{NODES}\ndisk.sync = \"{sync}\"")));
    assert!(slow.urgent.late == 0 && slow.urgent.count > 5000, "{slow}");
    assert!(slow.delivered_share > quick.delivered_share - 0.02, "{quick}\n{slow}");
}

/// One clock is 30 s ahead, and the team is apart for longer than a ceiling lasts. Only the first meeting may be late.
#[test]
fn poses_of_a_faster_clock_are_in_time_after_outages() {
    let nodes = NODES.replace(r#""a" }"#, r#""a", clock = { offset = "30s" } }"#);
    let outages: String = [10, 25, 40]
        .map(|at| format!(r#"{{ at = "{at}s", groups = [] }}, {{ at = "{}s" }}, "#, at + 10))
        .concat();
    let [steady, broken] = ["", &outages].map(|topology| {
        play_rovers(&format!("{nodes}\ndisk.sync = \"300ms\"\ntopology = [{topology}]")).urgent
    });
    assert!(
        broken.late <= steady.late && broken.count > 2000,
        "{} and {} are late",
        steady.late,
        broken.late
    );
}
