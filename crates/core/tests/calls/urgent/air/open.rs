//! Open bugs, which `docs/known-issues.md` lists. Each test asserts the right behaviour, and is expected to fail.

use super::*;

fn meet(team: &mut Script) {
    team.in_range.fill(true);
    team.run(10);
}

/// Node 0 writes before and after a power cut, and then meets node 2, which cannot date the first record. Node 1 is away.
fn meet_without_the_holder(has_holder_lost_power: bool) -> (Script, TypeId) {
    let (mut team, kind) = team(3, true, Policy::All, 60);
    team.group(&[0, 1]);
    team.write(0, kind, "", b"before");
    team.run(1);
    team.group(&[]);
    (0..3).filter(|node| *node != 1 || has_holder_lost_power).for_each(|node| team.restart(node));
    team.write(0, kind, "", b"after");
    team.run(1);
    team.group(&[0, 2]);
    (team, kind)
}

#[test]
#[should_panic(expected = "a gap stands for a living record")]
fn an_old_record_waits_for_the_undated_ones_that_an_absent_teammate_holds() {
    let (mut team, kind) = meet_without_the_holder(false);
    let (subscription, _) = team.subscribe(2, kind, rille_core::Start::Token(Default::default()));
    team.run(5);
    let mut events = team.drain(2, subscription);
    meet(&mut team);
    events.extend(team.drain(2, subscription));
    let given = events.into_iter().map(|event| event.record.map(|record| record.payload.to_vec()));
    assert!(given.eq(crate::team::records(["before", "after"])), "a gap stands for a living record");
}
