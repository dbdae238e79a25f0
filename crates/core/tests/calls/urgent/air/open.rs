//! Open bugs, which `docs/known-issues.md` lists. Each test asserts the right behaviour, and is expected to fail.

use super::boots::restart_suspected;
use super::*;

/// Has node 0 write a key, a minute later by the wall clock.
fn write_later(team: &mut Script, kind: TypeId, payload: &[u8]) {
    team.wall_ms += 60_000;
    team.write(0, kind, "drill", payload);
    team.run(1);
}

fn meet(team: &mut Script) {
    team.in_range.fill(true);
    team.run(10);
}

#[test]
#[should_panic(expected = "the earlier write has won")]
fn a_held_value_in_an_image_stays_below_its_successor() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    team.group(&[]);
    restart_suspected(&mut team, false);
    write_later(&mut team, kind, b"earlier");
    let image = team.disks[0].snapshot();
    meet(&mut team);
    write_later(&mut team, kind, b"later");
    team.disks[0] = image;
    team.restart_process(0);
    meet(&mut team);
    assert_eq!(team.get(1, kind, "drill").unwrap(), b"later", "the earlier write has won");
}

#[test]
#[should_panic(expected = "the earlier write has won")]
fn a_value_between_two_restores_beats_the_lost_past() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    let backup = team.disks[0].snapshot();
    restart_suspected(&mut team, false);
    meet(&mut team);
    write_later(&mut team, kind, b"earlier");
    team.group(&[]);
    team.disks[0] = backup;
    restart_suspected(&mut team, false);
    write_later(&mut team, kind, b"later");
    restart_suspected(&mut team, false);
    meet(&mut team);
    assert_eq!(team.get(1, kind, "drill").unwrap(), b"later", "the earlier write has won");
}

#[test]
#[should_panic(expected = "a gap stands for a living record")]
fn an_old_record_waits_for_the_undated_ones_that_an_absent_teammate_holds() {
    let (mut team, kind, all) = super::restarts::after_a_power_cut(true, 1, false);
    team.group(&[0, 2]);
    team.restart_process(0);
    let (subscription, _) = team.subscribe(2, kind, rille_core::Start::Token(Default::default()));
    team.run(5);
    let mut events = team.drain(2, subscription);
    meet(&mut team);
    events.extend(team.drain(2, subscription));
    let given = events.into_iter().map(|event| event.record.map(|record| record.payload.to_vec()));
    assert!(given.eq(all), "a gap stands for a living record");
}
