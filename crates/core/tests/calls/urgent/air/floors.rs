//! The floors of long-lived values on a disk that is full.

use super::*;
use crate::team::BUDGET;

/// Three nodes with values that live a minute. The first is full of records that it owes the last, which is away.
fn with_full_node() -> (Script, TypeId) {
    let mut team = Script::new(3, BUDGET);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(60));
    team.run(3);
    team.group(&[]);
    team.fill(0);
    team.group(&[0, 1]);
    (team, kind)
}

/// Has a node write 3,000 new keys, whose floors would take 3 MB, and the full one a pose after every 20.
fn write_keys(team: &mut Script, node: usize, kind: TypeId) {
    for batch in 0..150 {
        let keys: Vec<_> = (0..20).map(|number| format!("{:0200}", batch * 20 + number)).collect();
        let records: Vec<_> = keys.iter().map(|key| (key.as_str(), &b""[..])).collect();
        team.write_all(node, kind, &records).unwrap();
        team.write(0, kind, "pose", b"here");
        play(team, 20, everybody);
    }
}

/// Leaves a node no room for another floor. The team gets one more type for that.
pub fn fill_for_floors(team: &mut Script, node: usize) {
    let wall_ms = std::mem::replace(&mut team.wall_ms, 1);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(600));
    let in_range = std::mem::replace(&mut team.in_range, vec![false; team.nodes.len()]);
    team.fill(node);
    write_keys(team, node, kind);
    team.in_range = in_range;
    team.run(10);
    team.wall_ms = wall_ms;
}

#[test]
fn the_floors_of_a_teammates_keys_leave_room_for_poses() {
    let (mut team, kind) = with_full_node();
    write_keys(&mut team, 1, kind);
}

#[test]
fn the_floors_of_own_keys_leave_room_for_poses() {
    let (mut team, kind) = with_full_node();
    write_keys(&mut team, 0, kind);
}

#[test]
fn a_relay_takes_no_value_back_whose_floor_had_no_room() {
    let (mut team, kind) = with_full_node();
    write_keys(&mut team, 0, kind);
    team.group(&[1, 2]);
    team.write(1, kind, "drill", b"go");
    team.run(1);
    team.group(&[0, 1]);
    team.write(1, kind, "drill", b"stop");
    team.run(3);
    assert_eq!(team.get(0, kind, "drill").unwrap(), b"stop");
    team.group(&[0, 2]);
    team.restart(0);
    team.run(10);
    assert!(!team.history(0, kind).contains(&Some(b"go".into())));
}

#[test]
fn a_value_whose_floor_had_no_room_is_not_followed_by_one_that_it_has_replaced() {
    let (mut team, kind) = with_full_node();
    write_keys(&mut team, 0, kind);
    team.write(1, kind, "drill", b"go");
    team.run(1);
    team.write(0, kind, "drill", b"stop");
    team.restart(0);
    team.run(10);
    assert!(!team.read(0, kind, rille_core::Keys::One("drill".into())).in_step);
    assert_eq!(team.get(0, kind, "drill"), None);
}

#[test]
fn a_relay_brings_back_a_value_that_has_a_floor_though_others_had_no_room() {
    let mut team = Script::new(4, BUDGET);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(600));
    team.run(3);
    team.write(2, kind, "drill", b"go");
    team.run(1);
    team.group(&[]);
    team.fill(0);
    write_keys(&mut team, 0, kind);
    team.restart(0);
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!(team.read_each(0, kind, rille_core::Keys::One("drill".into())).records.len(), 1);
}

#[test]
fn a_clean_stop_saves_the_floors_that_had_no_room() {
    let (mut team, kind) = with_full_node();
    for batch in 0..25 {
        let keys: Vec<_> = (0..20).map(|number| format!("{:0200}", batch * 20 + number)).collect();
        team.write_all(0, kind, &Vec::from_iter(keys.iter().map(|key| (&key[..], &b""[..])))).unwrap();
        team.run_lossy(100, 0, 0);
    }
    team.group(&[1, 2]);
    team.write_all(1, kind, &[("drill", b"go"), ("light", b"on")]).unwrap();
    team.run(1);
    team.group(&[0, 1]);
    team.write(1, kind, "drill", b"stop");
    team.run(3);
    team.group(&[0, 2]);
    for _ in 0..4 {
        team.stop_and_start(0);
        team.run(5);
        assert_eq!(team.get(0, kind, "light"), Some(b"on".into()));
        assert!(!team.history(0, kind).contains(&Some(b"go".into())));
        team.write(0, kind, "pose", b"here");
    }
    team.restart_process(0);
    team.run(5);
    assert!(!team.history(0, kind).contains(&Some(b"go".into())));
}

/// An open bug.
#[test]
#[should_panic(expected = "it is withheld")]
fn a_clean_stop_withholds_nothing_though_very_many_floors_had_no_room() {
    let (mut team, kind) = with_full_node();
    write_keys(&mut team, 0, kind);
    team.group(&[1, 2]);
    team.write(1, kind, "light", b"on");
    team.run(1);
    team.group(&[0, 2]);
    team.stop_and_start(0);
    team.run(5);
    assert_eq!(team.get(0, kind, "light"), Some(b"on".into()), "it is withheld");
}
