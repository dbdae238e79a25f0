//! What an operator at the first node is told of the whole team, in virtual time.

use std::time::Duration;

use rille_scenario::{Fault, FaultKind, Scenario};
use rille_types::NodeId;
use rille_view::{NodeState, NodeView, judge};

use crate::common::*;

const STOP: u64 = 60;
const OUTAGE: u64 = 35;

/// Watches an idle team, of which `victim` loses power for a while. Only that one has an alarm, `within` so many seconds.
#[track_caller]
fn watch(mut scenario: Scenario, victim: &str, within: u64) {
    let victim = scenario.team.node_id(victim).unwrap();
    (scenario.loads, scenario.claim_loads) = (Vec::new(), Vec::new());
    scenario.duration = Duration::from_secs(600);
    let length = Duration::from_secs(OUTAGE);
    scenario.faults = vec![Fault { at: seconds(STOP), node: victim, kind: FaultKind::Kill, length }];
    let mut simulation = start(&scenario).skip_invariants();
    for second in 15..=STOP + OUTAGE + within {
        simulation.run_until(seconds(second));
        for node in judge(&simulation.bulletins(NodeId(0)).unwrap()).nodes {
            let is_right = match second.checked_sub(STOP).filter(|_| node.node == victim) {
                None if second < STOP - 5 => !node.state.is_cut_off(),
                Some(since) if (within..OUTAGE).contains(&since) => node.state == NodeState::OutOfReach,
                Some(since) if since < OUTAGE + within => true,
                _ => node.state == NodeState::Up,
            };
            assert!(is_right, "at {second} s: {node:?}");
        }
    }
}

#[test]
fn a_neighbour_is_named_within_ten_seconds() {
    for radio in ["", "radio = { broadcast = false }", "radio = { rate_bps = 50_000, mtu = 250 }"] {
        watch(scenario("abc", &format!("duration = \"1m\"\n{radio}")), "c", 10);
    }
}

/// Thirty nodes send a beacon only every three seconds.
#[test]
fn a_neighbour_in_a_crowd_is_named_within_six_beacons() {
    watch(scenario("abcdefghijklmnopqrstuvwxyz0123", "duration = \"1m\""), "c", 18);
}

#[test]
fn the_end_of_a_line_of_relays_is_named_within_thirty_seconds() {
    watch(Scenario::parse(include_str!("../../../../scenarios/relay-line.toml")).unwrap(), "red-1", 30);
}

#[test]
fn the_far_corner_of_a_fleet_is_named_within_thirty_seconds() {
    watch(Scenario::parse(include_str!("../../../../scenarios/fleet.toml")).unwrap(), "east-64", 30);
}

#[test]
fn the_end_of_a_slow_line_is_not_called_up_thirty_seconds_after_it_has_stopped() {
    let body = r#"duration = "10m"
        radio = { rate_bps = 20_000, broadcast = false }
        topology = [{ lines = [["a", "b", "c", "d", "e", "f"]] }]
        fault = [{ at = "240s", node = "f", kind = "kill", for = "5m" }]"#;
    let mut simulation = start(&scenario("abcdef", body)).skip_invariants();
    let states = Vec::from_iter((1..=27).map(|step| {
        simulation.run_until(seconds(step * 10));
        judge(&simulation.bulletins(NodeId(0)).unwrap()).nodes[5].state
    }));
    assert_eq!(states[23], NodeState::Up);
    assert_ne!(states[26], NodeState::Up, "it is still called up");
}

/// What the first node of a long line says of the last, five times a second once the `outage` of 35 s has ended.
fn end_of_line(outage: (u8, FaultKind), has_died: bool) -> Vec<NodeState> {
    const NAMES: &str = "abcdefghijklmnop";
    let line = Vec::from_iter(NAMES.chars().map(String::from));
    let mut scenario = scenario(NAMES, &format!("duration = \"5m\"\ntopology = [{{ lines = [{line:?}] }}]"));
    let fault = |at, (node, kind), length| Fault {
        at: seconds(at),
        node: NodeId(node),
        kind,
        length: Duration::from_secs(length),
    };
    scenario.faults = vec![fault(40, outage, 35)];
    scenario.faults.extend(has_died.then(|| fault(50, (15, FaultKind::Kill), 200)));
    let mut simulation = start(&scenario).skip_invariants();
    let is_asked = |step: &u64| outage.0 != 0 || !(200..=375).contains(step);
    let states = (1..550).filter(is_asked).filter_map(|step| {
        simulation.run_until(seconds(0) + Duration::from_millis(200 * step));
        Some(judge(&simulation.bulletins(NodeId(0))?).nodes[15].state).filter(|_| step > 375)
    });
    states.collect()
}

#[test]
fn a_rover_that_has_died_behind_a_break_is_not_called_up_when_that_ends() {
    let outages = [(1, FaultKind::Kill), (0, FaultKind::Pause)];
    let called_up = outages.map(|outage| {
        let (dead, alive) = (end_of_line(outage, true), end_of_line(outage, false));
        assert_eq!([dead.last(), alive.last()], [Some(&NodeState::OutOfReach), Some(&NodeState::Up)]);
        dead.iter().filter(|state| **state == NodeState::Up).count()
    });
    assert_eq!(called_up, [0, 0]);
}

#[test]
fn a_rover_that_was_heard_one_way_was_last_heard_when_it_stopped() {
    let body = r#"duration = "5m"
        topology = [{ at = "0s" }, { at = "20s", block = [{ from = "a", to = "c" }, { from = "b", to = "c" }] }]
        fault = [{ at = "120s", node = "c", kind = "kill", for = "2m" }]"#;
    let mut simulation = start(&scenario("abc", body)).skip_invariants();
    simulation.run_until(seconds(150));
    let NodeView { state, seen, .. } = judge(&simulation.bulletins(NodeId(0)).unwrap()).nodes.remove(2);
    assert!(matches!(seen.map(|it| it.as_secs()), Some(29..35)) && state != NodeState::Up, "{seen:?}");
}
