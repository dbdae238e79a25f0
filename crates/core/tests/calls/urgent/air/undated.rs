//! A record stays behind those that its origin cannot date, while a teammate may have them or date them.

use rille_core::{CallId, Notice, Start, Token};

use super::copies::meet;
use super::*;
use crate::team::records;

/// Node 0 writes before and after a power cut of `outage` seconds, and then meets node 2, which cannot date the first record.
/// Node 1 is away. Returns the wait for the second.
fn meet_without_the_holder(has_holder_lost_power: bool, outage: u64) -> (Script, TypeId, CallId) {
    let (mut team, kind) = team(3, true, Policy::All, 60);
    team.group(&[0, 1]);
    team.write(0, kind, "", b"before");
    team.run(1);
    team.group(&[]);
    team.run(outage);
    team.wall_ms += (outage + 1) * 1000;
    (0..3).filter(|node| *node != 1 || has_holder_lost_power).for_each(|node| team.restart(node));
    let receipt = team.write(0, kind, "", b"after");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(1);
    team.group(&[0, 2]);
    (team, kind, call)
}

fn is_confirmed(team: &Script, call: CallId) -> bool {
    team.notices[0].contains(&Notice::Replicated(call))
}

#[test]
fn an_old_record_waits_for_the_undated_ones_that_an_absent_teammate_holds() {
    let (mut team, kind, call) = meet_without_the_holder(false, 0);
    let (subscription, _) = team.subscribe(2, kind, Start::Token(Token::default()));
    team.run(20);
    let mut events = team.drain(2, subscription);
    assert!(!is_confirmed(&team, call));
    meet(&mut team, &[0, 1, 2]);
    events.extend(team.drain(2, subscription));
    let given = events.into_iter().map(|event| event.record.map(|record| record.payload.to_vec()));
    assert!(given.eq(records(["before", "after"])), "a gap stands for a living record");
    assert!(is_confirmed(&team, call));
}

#[test]
fn it_follows_a_gap_once_everybody_has_answered() {
    let (mut team, kind, call) = meet_without_the_holder(true, 0);
    team.run(5);
    meet(&mut team, &[0, 1, 2]);
    (1..3).for_each(|node| assert_eq!(team.history(node, kind), [None, Some("after".into())], "{node}"));
    assert!(is_confirmed(&team, call));
}

#[test]
fn the_answers_cross_its_origin() {
    let (mut team, kind, call) = meet_without_the_holder(true, 0);
    play(&mut team, 10_000, |from, to, _| from * to == 0);
    (1..3).for_each(|node| assert_eq!(team.history(node, kind), [None, Some("after".into())], "{node}"));
    assert!(is_confirmed(&team, call));
}

#[test]
fn it_waits_no_longer_than_the_wall_clock_lets_them_live() {
    for (outage, wait) in [(40, 20), (100, 3)] {
        let (mut team, kind, call) = meet_without_the_holder(true, outage);
        team.run(wait);
        assert_eq!(team.history(2, kind), [None, Some("after".into())], "{outage}");
        assert!(is_confirmed(&team, call), "{outage}");
    }
}

#[test]
fn a_fresh_record_does_not_wait_but_its_confirmation_does() {
    let (mut team, kind, _) = meet_without_the_holder(false, 0);
    team.run(5);
    let receipt = team.write(0, kind, "", b"fresh");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    play(&mut team, 490, |from, to, _| from + to == 2);
    assert_eq!(team.history(2, kind), [None, Some("after".into()), Some("fresh".into())]);
    team.run(10);
    assert!(!is_confirmed(&team, call));
    meet(&mut team, &[0, 1, 2]);
    assert!(is_confirmed(&team, call));
}

/// The holder has been restarted, or has slept and has a witness behind it. Either way the date takes a question.
#[test]
fn a_confirmation_waits_for_the_records_that_its_origin_is_still_dating() {
    for (broadcast, has_slept) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut team, kind) = team(3, broadcast, Policy::All, 600);
        team.group(&[]);
        if has_slept {
            team.restart(1)
        } else {
            team.restart_process(1)
        }
        team.write_all(0, kind, &[("", b"1"), ("", b"2")]).unwrap();
        team.run(2);
        team.restart(0);
        let receipt = team.write(0, kind, "", b"3");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(2);
        let end = team.now + Duration::from_secs(5);
        while !is_confirmed(&team, call) {
            assert!(team.now < end, "{broadcast} {has_slept}");
            play(&mut team, STEP_MILLIS, chain);
        }
        assert_eq!(team.export(1, kind), records(["1", "2", "3"]), "{broadcast} {has_slept}");
    }
}

/// Node 2 is dead, and the others lose power together again and again.
#[test]
fn a_teammate_whose_log_has_the_undated_records_confirms_the_next() {
    for case in 0..8 {
        let [is_waited_for, is_written_alone, is_restarted] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut team, kind) = team(3, true, Policy::All, 3600);
        let mut written = Vec::new();
        for round in 0..4 {
            team.group(if is_written_alone { &[] } else { &[0, 1] });
            team.run(3);
            written.push(Some(vec![round]));
            let receipt = team.write(0, kind, "", &[round]);
            team.run(1);
            team.group(&[0, 1]);
            team.run(4);
            if is_restarted {
                team.restart_process(1);
            }
            if is_waited_for || round == 3 {
                let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
                team.run(4);
                assert!(is_confirmed(&team, call), "case {case}, round {round}");
                assert_eq!(team.export(1, kind), written, "case {case}");
            }
            team.wall_ms += 20_000;
            (0..2).for_each(|node| team.restart(node));
        }
    }
}

#[test]
fn one_whose_log_lacks_any_of_them_does_not() {
    for missed in 0..3 {
        let (mut team, kind) = team(3, true, Policy::All, 3600);
        for number in 0..3 {
            // No copy of the missed one passes, since each is in large frames.
            team.write(0, kind, "", &noise(number, if number == missed { 1000 } else { 10 }));
            play(&mut team, 2000, |from, to, frame| from + to == 1 && frame.len() < 200);
        }
        assert_eq!(team.export(1, kind).len(), 2, "{missed}");
        team.group(&[0, 1]);
        (0..2).for_each(|node| team.restart(node));
        team.run(3);
        let receipt = team.write(0, kind, "", b"after");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(10);
        assert!(!is_confirmed(&team, call), "{missed}");
    }
}
