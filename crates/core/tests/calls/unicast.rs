//! Without broadcast, what is meant for one node must leave in a frame for that node.

use std::time::Duration;

use rille_claims::{Outcome, Request};
use rille_core::Notice;
use rille_types::{Policy, TypeId};

use crate::team::*;

/// Four nodes that have met, and a type whose records live for a second.
fn team_with(policy: Policy) -> (Script, TypeId) {
    let mut team = Script::new(4, None).without_broadcast();
    let kind = team.add_urgent_type(policy, Duration::from_secs(1));
    team.run(3);
    (team, kind)
}

fn assert_replicated(team: &mut Script, node: usize, kind: TypeId) {
    let receipt = team.write(node, kind, "key", b"value");
    let call = team.nodes[node].wait_replicated(team.now, receipt).unwrap();
    team.run(2);
    assert_eq!(std::mem::take(&mut team.notices[node]), [Notice::Replicated(call)], "node {node}");
}

#[test]
fn every_node_is_told_that_its_time_sensitive_record_is_replicated() {
    for policy in [Policy::Latest, Policy::All] {
        let (mut team, kind) = team_with(policy);
        (0..4).for_each(|node| assert_replicated(&mut team, node, kind));
    }
}

#[test]
fn a_wait_turns_to_other_neighbours_if_the_first_has_just_left() {
    let (mut team, kind) = team_with(Policy::All);
    team.in_range[0] = false;
    assert_replicated(&mut team, 1, kind);
}

#[test]
fn an_answer_for_an_origin_that_has_left_costs_no_frames() {
    let (mut team, kind) = team_with(Policy::All);
    let frames_in_a_while = |team: &mut Script| {
        team.run(20);
        let before = [0, 1, 2].map(|node| team.nodes[node].counters().frames_sent);
        team.run(10);
        [0, 1, 2].map(|node| team.nodes[node].counters().frames_sent - before[node])
    };
    team.in_range[3] = false;
    let usual = frames_in_a_while(&mut team);
    team.in_range[3] = true;
    team.run(5);
    let commits = |team: &Script| (0..3).map(|node| team.nodes[node].counters().commits).sum::<u64>();
    let (receipt, before) = (team.write(3, kind, "", b"warning"), commits(&team));
    team.nodes[3].wait_replicated(team.now, receipt).unwrap();
    assert!((0..500).any(|_| {
        team.step();
        commits(&team) > before
    }));
    team.in_range[3] = false;
    assert!(frames_in_a_while(&mut team).into_iter().zip(usual).all(|(frames, usual)| frames < 2 * usual));
}

#[test]
fn nodes_whose_team_files_differ_tell_each_other_their_types() {
    let mut team = Script::new(6, None).without_broadcast();
    let mut extra = team.team.types[0].clone();
    for node in 0..6 {
        extra.name = format!("extra-{node}");
        team.team.types.push(extra.clone());
        team.restart(node);
    }
    (0..6).for_each(|node| drop(team.write(node, ALL, "", b"record")));
    team.run(2);
    assert_eq!([0, 1, 2, 3, 4, 5].map(|node| team.history(node, ALL).len()), [6; 6]);
}

#[test]
fn a_claim_does_not_wait_seconds_for_each_boot_that_a_teammate_had_out_of_range() {
    let mut team = Script::new(2, None).without_broadcast();
    team.run(2);
    team.in_range[1] = false;
    for _ in 0..20 {
        team.restart(1);
        team.step();
    }
    team.in_range[1] = true;
    let call = team.nodes[0].claim(team.now, Request::Claim("task".into())).unwrap();
    team.run(3);
    assert!(team.notices[0].contains(&Notice::Claim(call, Outcome::Granted { fence: 1 })));
}

#[test]
fn probes_for_a_teammate_that_never_answers_leave_turns_for_the_others() {
    for gone in 0..6 {
        let mut team = Script::new(6, None).without_broadcast();
        team.in_range.fill(false);
        team.run(30);
        let present: Vec<_> = (0..6).filter(|node| *node != gone).collect();
        for &node in &present {
            team.in_range[node] = true;
            team.write(node, ALL, "", b"record");
        }
        team.run(10);
        assert!(present.iter().all(|&node| team.history(node, ALL).len() == 5), "without node {gone}");
    }
}
