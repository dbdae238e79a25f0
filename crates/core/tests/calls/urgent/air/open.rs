//! Open bugs, which `docs/known-issues.md` lists. Each test asserts the right behaviour, and is expected to fail.

use super::*;

fn meet(team: &mut Script) {
    team.in_range.fill(true);
    team.run(10);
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
