//! Collisions, delay and a slow channel cost little, with no setting.

use crate::common::*;
use rille_check::Report;

const STAR: &str = r#"groups = [["a", "b"], ["a", "c"], ["a", "d"], ["a", "e"], ["a", "f"]]"#;
const CHAIN: &str = r#"groups = [["a", "b"], ["b", "c"], ["c", "d"], ["d", "e"], ["e", "f"]]"#;

/// Six nodes with more tiles than the channel carries, five of which write poses. Lateness is left to the caller.
fn saturate(radio: &str, topology: &str) -> Report {
    play(&saturated(radio, topology))
}

fn saturated(radio: &str, topology: &str) -> rille_scenario::Scenario {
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
    scenario("abcdef", &body)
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

/// The share of the frames that collide in a chain whose channel has half its declared rate.
fn collisions_at_half_rate(seed: u64) -> f64 {
    let mut scenario =
        saturated(r#"access = "carrier-sense""#, &format!("{{ rate_bps = 500_000, {CHAIN} }}"));
    scenario.seed = seed;
    let report = play(&scenario);
    assert!(report.air.account.useful > 0.35, "{report}");
    report.air.collided_share
}

#[test]
fn slots_grow_on_a_channel_that_is_slower_than_declared() {
    let mut shares: Vec<f64> = (1..=15).map(collisions_at_half_rate).collect();
    shares.sort_by(f64::total_cmp);
    assert!(shares[7] < 0.1 && shares[14] < 0.2, "{shares:?}");
}

/// An open bug, which the known issues list.
#[test]
#[should_panic(expected = "of the frames collide")]
fn few_frames_collide_in_every_run_on_a_slower_channel() {
    for seed in 1..=60 {
        let share = collisions_at_half_rate(seed);
        assert!(share < 0.1, "with seed {seed}, {share:.3} of the frames collide");
    }
}

/// `c` has only a cable to `b`, which relays.
const CABLE: &str = r#"
    duration = "60s"
    settle = "5m"
    check_deadline = false
    radio = { nodes = ["a", "b"] }
    topology = [{ radio = "cable", at = "40s", groups = [] }]
    load = [
      { type = "pose", nodes = ["a", "c"], every = "200ms", bytes = 56 },
      { type = "finding", nodes = ["a", "c"], every = "1s", bytes = 2000 },
    ]
    [radios.cable]
    nodes = ["b", "c"]
    access = "duplex"
    rate_bps = 100_000_000
    header_bytes = 14
    outages = { up = 0.5, mean_up = "2s" }"#;

#[test]
fn records_cross_between_radios_whose_links_and_figures_are_their_own() {
    let scenario = scenario("abc", CABLE);
    let report = play(&scenario);
    let cable = &report.radios["cable"];
    assert_eq!(report.air.usable_s, 60.0);
    assert!((10.0..30.0).contains(&cable.usable_s), "{}", cable.usable_s);
    assert!(cable.bytes > 2 * 40 * 2000 && cable.busy_share < report.air.busy_share, "{report}");
    assert_eq!(start(&scenario).finish_on(3.try_into().unwrap()).report.to_json(), report.to_json());
    let twice = Report::merge(vec![report.clone(), Report::from_json(&report.to_json()).unwrap()]).unwrap();
    assert_eq!((twice.radios["cable"].bytes, twice.goodput_bps), (2 * cable.bytes, report.goodput_bps));
}

#[test]
fn a_slow_link_slows_unicast_though_the_nodes_are_not_told() {
    let goodput = |rates| {
        let body = format!(
            r#"duration = "20s"
            radio = {{ broadcast = false }}
            topology = [{{ rates = [{rates}] }}]
            load = [{{ type = "tile", nodes = ["a"], backlog = 400, bytes = 10000 }}]"#
        );
        play(&scenario("ab", &body)).goodput_bps
    };
    assert!(goodput("") > 500e3);
    assert!((50e3..200e3).contains(&goodput(r#"{ between = ["a", "b"], rate_bps = 200_000 }"#)));
}

#[test]
fn nodes_fill_the_frames_that_long_headers_leave() {
    let report = saturate("header_bytes = 100", "");
    assert!(report.goodput_bps > saturate("", "").goodput_bps * 0.8, "{report}");
}
