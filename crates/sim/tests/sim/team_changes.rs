//! Teams that lose and gain nodes, and whose operators take tasks away.

use crate::common::{play, scenario, seconds, start};
use rille_scenario::Scenario;
use rille_sim::Path;
use rille_types::NodeId;

#[test]
fn claims_go_on_after_three_of_eight_are_lost() {
    let report = play(&Scenario::load("three-lost").unwrap());
    assert!(report.claims.pending == 0 && report.claims.granted > 500, "{report}");
}

#[test]
fn claims_go_on_at_the_operators_word_after_most_disks_are_lost() {
    let report = play(&scenario(
        "abc",
        r#"
        duration = "30s"
        claims = [{ nodes = ["c"], every = "2s", tasks = 40, hold = "5s" }]
        fault = [{ at = "10s", node = "a", kind = "wipe", for = "2s" }, { at = "10s", node = "b", kind = "wipe", for = "2s" }]"#,
    ));
    assert!(report.claims.pending == 0 && report.claims.granted > 8, "{report}");
}

#[test]
fn every_founder_is_replaced_under_load() {
    let scenario = scenario(
        "abcde",
        r#"
        duration = "6m"
        settle = "2m"
        check_deadline = false
        outages = { scope = "link", up = 0.8, mean_up = "10s" }
        load = [
          { type = "finding", nodes = ["a", "b", "c", "d", "e"], every = "2s", bytes = 200 },
          { type = "overview", nodes = ["a", "c", "d", "e"], every = "3s", bytes = 2000, keys = 5 },
          { type = "pose", nodes = ["a", "b", "c", "d", "e"], every = "200ms", bytes = 40, keys = 1 },
        ]
        claims = [{ nodes = ["a", "b", "c", "d", "e"], every = "4s", tasks = 40, hold = "20s", complete = 0.1 }]
        fault = [
          { at = "30s", node = "d", kind = "join" },
          { at = "60s", node = "e", kind = "join" },
          { at = "61s", node = "b", kind = "kill", for = "5s" },
          { at = "90s", node = "c", kind = "cut", for = "20s" },
          { at = "95s", node = "c", kind = "revoke" },
          { at = "120s", node = "a", kind = "wipe", for = "2s" },
          { at = "150s", node = "a", kind = "retire" },
          { at = "210s", node = "b", kind = "retire" },
          { at = "270s", node = "c", kind = "retire" },
          { at = "330s", node = "e", kind = "kill", for = "2s" },
        ]"#,
    );
    let mut simulation = start(&scenario);
    simulation.run_until(seconds(360));
    assert!(simulation.status(NodeId(4)).unwrap().voting);
    let outcome = simulation.finish();
    assert!(outcome.report.violations.is_empty(), "{}", outcome.report);
    let counts = [Path::TeamChanged, Path::NodeRetired].map(|path| outcome.paths[&path]);
    assert!(counts == [2, 3] && outcome.paths[&Path::TaskTakenAway] > 0, "{:?}", outcome.paths);
}
