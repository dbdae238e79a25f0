//! Crowds whose poses are repaired by parities, and that change under them.

use rille_check::Report;
use rille_scenario::Scenario;

use crate::common::play;

/// Twenty nodes that write poses from when they have met, beside a backlog.
fn play_crowd(seconds: u64, rest: &str) -> Report {
    let text = format!(
        r#"name = "crowd"
duration = "{seconds}s"
node = [{{ name = "a" }}, {{ name = "b" }}, {{ name = "c" }}, {{ name = "m", count = 17, role = "member" }}]
type = [
  {{ name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "2s" }},
  {{ name = "warning", policy = "all", urgency = "time-sensitive", expiry = "2s" }},
  {{ name = "tile", policy = "all", urgency = "key" }},
]
load = [
  {{ type = "pose", nodes = ["a", "b", "c", "m-*"], every = "100ms", arrivals = "periodic", bytes = 56, from = "2s" }},
  {{ type = "warning", nodes = ["a", "b"], every = "300ms", bytes = 40, from = "2s" }},
  {{ type = "tile", nodes = ["c"], backlog = 200, bytes = 10000 }},
]
{rest}"#
    );
    let report = play(&Scenario::parse(&text).unwrap_or_else(|error| panic!("{error}")));
    assert!(report.urgent.count > 2000 * (seconds - 2), "{report}");
    report
}

/// Has the crowd take the shape of `groups` for a second, four times.
fn now_and_then(groups: &str) -> String {
    let once = |at: u64| {
        format!("[[topology]]\nat = \"{at}ms\"\ngroups = {groups}\n[[topology]]\nat = \"{}ms\"\n", at + 1000)
    };
    [3000, 5530, 8060, 10_590].map(once).concat()
}

#[test]
fn a_crowd_leaves_the_air_of_acknowledgements_and_tries_to_its_bulk() {
    let report = play_crowd(12, "radio = { loss = 0.15 }");
    assert!(report.air.account.useful > 0.275, "{report}");
}

#[test]
fn two_nodes_that_leave_a_crowd_together_stay_in_time() {
    play_crowd(12, &now_and_then(r#"[["a", "b"], ["c", "m-*"]]"#));
}

#[test]
fn a_node_that_only_one_other_hears_any_more_stays_in_time() {
    play_crowd(12, &now_and_then(r#"[["a", "b"], ["b", "c", "m-*"]]"#));
}
