//! The winner of a short-lived key after its reader's crash.

use rille_core::Keys;

use super::*;
use crate::team::{BUDGET, records};

const START_MS: u64 = 1_800_000_000_000;

/// Three nodes with values that live for 8 s. Node 1 hears only node 0.
fn reader_beside_one_writer(budget: Option<u64>) -> (Script, TypeId) {
    let mut team = Script::new(3, budget);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(8));
    team.run(5);
    team.group(&[0, 1]);
    team.wall_ms = START_MS;
    (team, kind)
}

/// Node 1 crashes, and then hears only node 2, which writes a key.
fn crash_and_meet_other_writer(team: &mut Script, kind: TypeId, key: &str) {
    team.run(1);
    assert_eq!(team.get(1, kind, "drill").unwrap(), b"high");
    team.group(&[]);
    team.restart(1);
    team.wall_ms = START_MS + 1000;
    team.run(1);
    team.write(2, kind, key, b"low");
    team.group(&[1, 2]);
    team.run(1);
    assert_eq!(team.history(1, kind), records(["low"]));
}

fn assert_withheld(team: &mut Script, kind: TypeId) {
    let values = team.read(1, kind, Keys::One("drill".into()));
    assert!(values.records.is_empty() && !values.in_step, "{values:?}");
}

#[test]
fn a_value_that_its_writers_restart_put_ahead_gives_way_to_no_lower_one_until_it_has_expired() {
    for budget in [None, BUDGET] {
        let (mut team, kind) = reader_beside_one_writer(budget);
        if budget.is_some() {
            floors::fill_for_floors(&mut team, 1);
        }
        team.write(0, kind, "light", b"on");
        team.restart(0);
        team.write(0, kind, "drill", b"high");
        crash_and_meet_other_writer(&mut team, kind, "drill");
        assert_withheld(&mut team, kind);
        team.run(6);
        assert_eq!(team.get(1, kind, "drill").unwrap(), b"low");
    }
}

#[test]
fn nor_does_one_from_a_fast_clock_after_further_restarts() {
    let (mut team, kind) = reader_beside_one_writer(None);
    team.wall_ms += 3_600_000;
    let call = team.call_write(0, kind, &[("drill", b"high")]).unwrap();
    team.wall_ms = START_MS;
    team.receipts(0, call);
    crash_and_meet_other_writer(&mut team, kind, "drill");
    assert_withheld(&mut team, kind);
    team.stop_and_start(1);
    team.run(1);
    assert_withheld(&mut team, kind);
}

#[test]
fn a_key_with_one_writer_is_read_at_once() {
    let (mut team, kind) = reader_beside_one_writer(None);
    team.write(0, kind, "drill", b"high");
    crash_and_meet_other_writer(&mut team, kind, "arm");
    assert_eq!(team.get(1, kind, "arm").unwrap(), b"low");
}

#[test]
fn a_shared_key_is_read_once_each_writer_is_back_or_a_version_is_above_all_from_before() {
    for is_back in [false, true] {
        let (mut team, kind) = reader_beside_one_writer(None);
        team.write(0, kind, "drill", b"high");
        crash_and_meet_other_writer(&mut team, kind, "drill");
        if is_back {
            team.group(&[0, 1, 2]);
        } else {
            team.wall_ms += 4000;
        }
        team.write(2, kind, "drill", b"higher");
        team.run(2);
        assert_eq!(team.get(1, kind, "drill").unwrap(), b"higher", "{is_back}");
    }
}

#[test]
fn only_a_writers_first_value_of_a_key_waits_for_the_readers_disk() {
    let (mut team, kind) = reader_beside_one_writer(None);
    team.write(0, kind, "drill", b"first");
    team.run(1);
    team.restart(1);
    team.run(6);
    team.write(0, kind, "light", b"on");
    team.run(1);
    team.call_write(1, crate::team::NONE, &[("", b"")]).unwrap();
    let slow = team.nodes[1].poll_commit(team.now, team.wall_ms).unwrap();
    team.write_all(0, kind, &[("drill", b"next"), ("light", b"next"), ("arm", b"next")]).unwrap();
    team.run(1);
    assert_eq!((team.history(1, kind), team.get(1, kind, "arm")), (records(["next"; 2]), None));
    team.nodes[1].handle_commit(team.now, slow.run()).unwrap();
    team.step();
    assert_eq!(team.get(1, kind, "arm").unwrap(), b"next");
}

#[test]
fn a_winner_that_only_a_subscriber_has_had_does_not_fall_after_a_crash() {
    [0, 2].into_iter().for_each(assert_subscribers_winner_stays);
}

/// After slow commits the value must not wait for another.
fn assert_subscribers_winner_stays(slow_commits: usize) {
    let (mut team, kind) = reader_beside_one_writer(None);
    team.write(0, kind, "light", b"on");
    team.run(1);
    for _ in 0..slow_commits {
        team.stuck_disks = vec![1];
        team.call_write(1, crate::team::NONE, &[("", b"")]).unwrap();
        let slow = team.nodes[1].poll_commit(team.now, team.wall_ms).unwrap();
        team.run(1);
        team.nodes[1].handle_commit(team.now, slow.run()).unwrap();
    }
    let deadline = team.now + rille_types::DEADLINE;
    team.wall_ms += 500;
    team.call_write(0, kind, &[("drill", b"high")]).unwrap();
    team.wall_ms = START_MS;
    while !team.history(1, kind).contains(&Some(b"high".into())) {
        assert!(team.now < deadline);
        team.step();
    }
    team.stuck_disks.clear();
    team.group(&[]);
    team.restart(1);
    team.run(1);
    team.write(2, kind, "drill", b"low");
    team.group(&[1, 2]);
    team.run(1);
    assert_eq!(team.history(1, kind), records(["low"]));
    assert_withheld(&mut team, kind);
}
