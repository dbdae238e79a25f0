//! Records that few listeners lack, beside bytes without end that more of them do.

use std::time::Duration;

use rille_types::{TypeDef, TypeId};

use crate::team::*;

/// A team on a radio of 1 Mbps.
fn slow_team(size: usize, change: impl FnOnce(&mut Vec<TypeDef>)) -> Script {
    let mut script = Script::new(size, None);
    script.team.radio.rate_bps = 1_000_000;
    change(&mut script.team.types);
    (0..size).for_each(|node| script.restart(node));
    script
}

/// Node 1 is the only link between the other two.
fn chain(change: impl FnOnce(&mut Vec<TypeDef>)) -> Script {
    let mut script = slow_team(3, change);
    script.cut = vec![(0, 2), (2, 0)];
    script.run(3);
    script
}

/// Plays a twentieth of a second, in which `writer` rewrites a value that takes the radio twice as long.
fn rewrite(script: &mut Script, writer: usize) {
    let end = script.now + Duration::from_millis(50);
    script.write(writer, LATEST, "busy", &[1; 12_000]);
    while script.now < end {
        script.step();
    }
}

/// The best mix serves the most listeners, and both neighbours always lack the relay's own value.
#[test]
fn a_relay_with_a_busy_key_passes_on_a_teammates_value() {
    let mut script = chain(|_| ());
    (0..60).for_each(|_| rewrite(&mut script, 1));
    script.write(0, LATEST, "route", b"shut");
    (0..300).for_each(|_| rewrite(&mut script, 1));
    assert!(script.get(1, LATEST, "route").is_some());
    assert!(script.get(2, LATEST, "route").is_some());
}

/// Whether the last node has a value that it has missed `seconds` after its return, while all the others have backlogs.
fn reaches_sleeper(size: usize, priority: i32, seconds: u64) -> bool {
    let (mut script, sleeper) =
        (slow_team(size, |types| types[LATEST.index()].priority = priority), size - 1);
    script.run(3);
    script.in_range[sleeper] = false;
    script.run(10);
    script.write(0, LATEST, "route", b"shut");
    script.run(2);
    for node in 0..sleeper {
        script.write_all(node, ALL, &[("", &[1; 16_000][..]); 100]).unwrap();
    }
    script.run(2);
    script.in_range[sleeper] = true;
    script.run(seconds);
    script.get(sleeper, LATEST, "route").is_some()
}

/// A light type counts five times at most, which is less than seven listeners.
#[test]
fn a_node_that_was_away_gets_a_value_while_seven_others_want_a_backlog() {
    assert!(reaches_sleeper(9, 0, 15));
}

#[test]
fn a_node_that_was_away_gets_a_higher_priority_beside_backlogs() {
    assert!(reaches_sleeper(4, 1, 4));
}

/// Whether a value passes the only link to the last node within 15 s, while `busy` other writers overload it.
fn passes_busy_teammates(busy: usize) -> bool {
    let (quiet, far) = (busy, busy + 2);
    let mut script = slow_team(busy + 3, |_| ());
    script.cut = (0..=quiet).flat_map(|node| [(node, far), (far, node)]).collect();
    script.run(5);
    (0..360).any(|round| {
        for node in 0..busy {
            script.call_write(node, LATEST, &[(&format!("busy{node}"), &[1; 12_000])]).unwrap();
        }
        if round == 60 {
            script.write(quiet, LATEST, "route", b"shut");
        }
        (0..50).for_each(|_| script.step());
        script.get(far, LATEST, "route").is_some()
    })
}

#[test]
fn a_relay_passes_on_a_value_beside_the_busy_keys_of_seven_teammates() {
    assert!(passes_busy_teammates(7));
}

/// A listener is offered the eight oldest runs of a type, and these never end.
#[test]
fn a_relay_passes_on_a_value_beside_more_busy_keys_than_are_on_offer() {
    for busy in [8, 10, 12] {
        assert!(passes_busy_teammates(busy), "{busy}");
    }
}

#[test]
fn a_higher_priority_passes_a_relays_backlog_as_an_equal_one_does() {
    const COARSE: TypeId = LATEST;
    for priority in [0, 1] {
        let mut script = chain(|types| types[COARSE.index()].priority = priority);
        script.write_all(1, ALL, &[("", &[1; 16_000][..]); 200]).unwrap();
        script.run(3);
        script.write(0, COARSE, "tile", &[2; 500]);
        script.run(2);
        assert!(script.get(2, COARSE, "tile").is_some(), "priority {priority}");
    }
}

#[test]
fn bytes_behind_many_holes_that_no_neighbour_can_fill_are_passed_on() {
    let mut team = Script::new(6, None);
    team.run(5);
    team.group(&[0, 1]);
    team.write(0, ALL, "", &vec![1; 8_000_000]);
    for turn in 0..200 {
        team.cut = if turn % 2 == 0 { vec![(1, 0)] } else { vec![(1, 0), (0, 1)] };
        team.step();
    }
    team.cut.clear();
    team.group(&[1, 2, 3, 4, 5]);
    let owed = |team: &Script| team.nodes[1].status(team.now).peers[1].owed_key;
    assert!(owed(&team) > 100_000, "{}", owed(&team));
    team.run(60);
    assert_eq!(owed(&team), 0);
}
