//! On idle air, a wait for replication ends within about a round trip.

use std::time::Duration;

use rille_core::Notice;
use rille_types::{NodeId, TypeId};

use crate::team::*;

fn team(size: usize, broadcast: bool) -> Script {
    let mut team = Script::new(size, None);
    (team.team.radio.rate_bps, team.team.radio.broadcast) = (1_000_000, broadcast);
    (0..size).for_each(|node| team.restart(node));
    team.run(10);
    team
}

/// The time from a write until its wait ends.
fn replicate(team: &mut Script, kind: TypeId, bytes: usize, named: Option<NodeId>) -> Duration {
    let (start, receipt) = (team.now, team.write(0, kind, "key", &vec![7; bytes]));
    let call = match named {
        Some(node) => team.nodes[0].wait_received(team.now, receipt, node),
        None => team.nodes[0].wait_replicated(team.now, receipt),
    };
    let answer = Notice::Replicated(call.unwrap());
    while !team.notices[0].contains(&answer) && team.now - start < Duration::from_secs(5) {
        team.step();
    }
    team.now - start
}

/// The longest of many such times, at all places in the round, and also straight after one another.
fn longest(mut team: Script, bytes: usize, named: Option<NodeId>) -> Duration {
    let time = |(pause, kind)| {
        (0..pause).for_each(|_| team.step());
        replicate(&mut team, kind, bytes, named)
    };
    (0..20).flat_map(|turn| [(300 + 7 * turn, ALL), (0, LATEST)]).map(time).max().unwrap()
}

/// The script's steps make the two commits and the round trip take 8 ms.
#[test]
fn without_slots_it_takes_a_round_trip() {
    for size in [3, 8] {
        assert!(longest(team(size, false), 50, None) <= Duration::from_millis(18));
    }
}

#[test]
fn a_named_teammate_may_get_its_copy_after_the_others() {
    assert!(longest(team(8, false), 50, Some(NodeId(5))) <= Duration::from_millis(80));
}

/// A round takes 104 ms.
#[test]
fn with_slots_it_takes_about_a_round() {
    for size in [2, 8] {
        assert!(longest(team(size, true), 50, None) <= Duration::from_millis(112));
    }
}

/// The record takes 110 ms of air.
#[test]
fn a_record_of_several_frames_is_acknowledged_after_its_last() {
    assert!(longest(team(2, false), 12_000, None) <= Duration::from_millis(180));
}

#[test]
fn a_program_that_waits_for_each_of_many_records_does_not_get_a_frame_for_each() {
    let mut team = team(2, false);
    let before = team.nodes[0].counters().frames_sent;
    for _ in 0..5000 {
        let receipt = team.write(0, ALL, "", b"sample");
        team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    }
    team.run(2);
    assert_eq!(team.answers(0).iter().filter(|it| matches!(it, Notice::Replicated(_))).count(), 5000);
    assert!(team.nodes[0].counters().frames_sent - before < 750);
}
