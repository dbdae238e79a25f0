//! Collisions, delay and a slow channel cost little, with no setting.

use crate::common::*;
use rille_check::Report;

const STAR: &str = r#"groups = [["a", "b"], ["a", "c"], ["a", "d"], ["a", "e"], ["a", "f"]]"#;
const CHAIN: &str = r#"groups = [["a", "b"], ["b", "c"], ["c", "d"], ["d", "e"], ["e", "f"]]"#;

/// Six nodes with more tiles than the channel carries, five of which write poses. Lateness is left to the caller.
fn saturate(radio: &str, topology: &str) -> Report {
    let body = format!(
        r#"duration = "40s"
        check_deadline = false
        radio = {{ {radio} }}
        topology = [{topology}]
        load = [
          {{ type = "pose", nodes = ["b", "c", "d", "e", "f"], every = "100ms", arrivals = "periodic", bytes = 56 }},
          {{ type = "tile", nodes = ["b", "c", "d", "e", "f"], backlog = 400, bytes = 10000 }},
        ]"#
    );
    play(&scenario("abcdef", &body))
}

#[test]
fn hidden_nodes_take_turns() {
    let queued = saturate("", &format!("{{ {STAR} }}"));
    let sensed = saturate(r#"access = "carrier-sense""#, &format!("{{ {STAR} }}"));
    assert!(sensed.air.collided_share < 0.03, "{sensed}");
    assert!(sensed.goodput_bps > queued.goodput_bps * 0.9, "{sensed}{queued}");
    assert!(sensed.urgent.late * 500 < sensed.urgent.count, "{sensed}");
}

#[test]
fn far_nodes_send_at_once_where_the_radio_lets_them() {
    let queued = saturate("", &format!("{{ {CHAIN} }}"));
    let sensed = saturate(r#"access = "carrier-sense""#, &format!("{{ {CHAIN} }}"));
    assert!(sensed.goodput_bps > queued.goodput_bps * 1.3, "{sensed}{queued}");
    assert_eq!((sensed.urgent.late, queued.urgent.late), (0, 0));
}

#[test]
fn a_team_that_spreads_out_begins_to_guard_its_slots() {
    let report =
        saturate(r#"access = "carrier-sense""#, &format!(r#"{{ at = "0s" }}, {{ at = "10s", {CHAIN} }}"#));
    assert!(report.air.collided_share < 0.03 && report.urgent.late * 500 < report.urgent.count, "{report}");
}

#[test]
fn delay_on_the_way_to_a_listener_is_not_taken_for_a_queue() {
    let plain = saturate("", "");
    for radio in [r#"jitter = "100ms""#, r#"latency = "100ms", send_jitter = "10ms""#] {
        let delayed = saturate(radio, "");
        assert!(delayed.goodput_bps > plain.goodput_bps * 0.7, "{radio}\n{delayed}{plain}");
        assert!(delayed.urgent.late * 1000 < delayed.urgent.count, "{radio}\n{delayed}");
    }
}

#[test]
fn slots_grow_on_a_channel_that_is_slower_than_declared() {
    let report = saturate(r#"access = "carrier-sense""#, &format!("{{ rate_bps = 500_000, {CHAIN} }}"));
    assert!(report.air.collided_share < 0.1 && report.air.account.useful > 0.35, "{report}");
}
