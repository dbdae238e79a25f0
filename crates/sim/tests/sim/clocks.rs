//! No promise rests on the wall clock.
//!
//! The checker demands that fresh records arrive, that expired ones never do, that no value regresses, and that
//! everybody ends with the newest.

use crate::common::*;
use rille_scenario::Scenario;

const DAY_MS: i64 = 86_400_000;

fn team_with_faults(faults: &str) -> Scenario {
    let body = format!(
        r#"duration = "60s"
        settle = "1m"
        load = [
          {{ type = "pose", nodes = ["a", "b", "c"], every = "100ms", arrivals = "periodic", bytes = 56 }},
          {{ type = "warning", nodes = ["a", "b", "c"], every = "1s", bytes = 96 }},
          {{ type = "overview", nodes = ["a", "b", "c"], every = "500ms", bytes = 200, keys = 2, shared_keys = true }},
        ]
        fault = [{faults}]"#
    );
    scenario("abc", &body)
}

#[test]
fn clocks_at_1970_and_nineteen_days_apart() {
    let mut scenario = team_with_faults(r#"{ at = "20s", node = "a", kind = "kill", for = "5s" }"#);
    scenario.nodes[0].clock_offset_ms = -100 * 365 * DAY_MS;
    scenario.nodes[1].clock_offset_ms = 19 * DAY_MS;
    let report = play(&scenario);
    assert!(report.urgent.received_share > 0.85, "{report}");
}

#[test]
fn a_clock_stepped_an_hour_while_running_frozen_or_off() {
    for by in ["1h", "-1h"] {
        for state in ["", "pause", "kill"] {
            let mut faults = format!(r#"{{ at = "22s", node = "a", kind = "clock-step", by = "{by}" }}"#);
            if !state.is_empty() {
                faults += &format!(r#", {{ at = "20s", node = "a", kind = "{state}", for = "5s" }}"#);
            }
            let report = play(&team_with_faults(&faults));
            assert!(report.urgent.received_share > 0.85, "{report}");
            assert!(longest_delay(&report, "overview") < 10.0, "{report}");
        }
    }
}
