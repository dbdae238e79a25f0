//! What keeps claims from being granted, and that status says so.

use std::sync::Arc;

use rille_claims::{Change, Newcomer, Outcome, Request, Revocation, TaskState};
use rille_core::{Node, Notice};
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::team::*;

pub fn problems(team: &Script, node: usize) -> String {
    team.nodes[node].status(team.now).problems.concat()
}

pub fn answer(team: &mut Script, node: usize, request: Request) -> Option<Outcome> {
    let call = team.nodes[node].claim(team.now, request).unwrap();
    team.run(5);
    team.notices[node].iter().find_map(|notice| match notice {
        Notice::Claim(answered, outcome) if *answered == call => Some(outcome.clone()),
        _ => None,
    })
}

#[test]
fn status_shows_a_lost_majority_although_no_call_waits() {
    let mut team = Script::new(5, None);
    team.run(3);
    team.in_range[3..].fill(false);
    team.run(40);
    assert_eq!(problems(&team, 0), "");
    team.in_range[2] = false;
    team.run(40);
    assert!(problems(&team, 0).contains(r#"3 of the 5 voters. Out of range: "n2", "n3", "n4"."#));
    assert!(!problems(&team, 0).contains("retire"));
    team.in_range[2] = true;
    team.run(5);
    assert_eq!(problems(&team, 0), "");
}

#[test]
fn both_survivors_show_that_one_of_them_cannot_vote_again() {
    let mut team = Script::new(3, None);
    team.run(3);
    team.in_range[2] = false;
    team.restart(0);
    team.run(40);
    assert!((0..2).all(|node| problems(&team, node).contains("Claims cannot be granted")));
    assert!(problems(&team, 0).contains(r#"answered by 1 more of its teammates. Out of range: "n2"."#));
    assert!(problems(&team, 1).contains(r#"until more teammates have answered: "n0". Out of range: "n2"."#));
    assert_eq!(answer(&mut team, 1, Request::Retire(NodeId(2))), None);
    assert!(problems(&team, 0).contains("Lower `disk_faults`"));
}

#[test]
fn another_number_of_disk_faults_in_a_team_file_stops_no_record() {
    let mut team = Script::new(3, None);
    team.team.disk_faults = 0;
    team.restart(2);
    team.write(2, ALL, "", b"basalt");
    team.run(5);
    assert_eq!(team.history(0, ALL), records(["basalt"]));
    assert!(problems(&team, 0).contains(r#"of "n2" have another `disk_faults`"#));
}

#[test]
fn a_dead_nodes_team_file_does_not_hide_the_way_out() {
    let mut team = Script::new(3, None);
    team.run(3);
    team.in_range[2] = false;
    team.team.disk_faults = 0;
    team.restart(0);
    team.replace_disk(1, SimDisk::new(9));
    team.run(5);
    assert!(problems(&team, 1).contains("resume --claims"));
}

#[test]
fn a_node_works_with_a_newcomer_once_it_has_been_opened_again() {
    let mut team = Script::new(3, None);
    team.write(0, ALL, "", b"early");
    let add = vec![Newcomer::named("n3")];
    assert_eq!(
        answer(&mut team, 0, Request::Change(Change { add: add.clone(), ..Change::default() })),
        Some(Outcome::Done)
    );
    assert!(team.nodes.iter().all(|node| node.outgrown_by() == Some(&add[..])));

    // The last founder goes on with its old team for now, and hears of a task that the newcomer holds.
    team.add_node(SimDisk::new(9));
    (0..2).for_each(|node| team.restart(node));
    team.write(3, ALL, "", b"new");
    assert_eq!(answer(&mut team, 3, Request::Claim("pit".into())), Some(Outcome::Granted { fence: 1 }));
    assert_eq!(team.history(2, ALL), records(["early"]));
    assert!(team.nodes[2].tasks().iter().all(|task| task.fence == 0));

    team.restart(2);
    assert_eq!(
        answer(&mut team, 2, Request::Claim("pit".into())),
        Some(Outcome::Refused { holder: NodeId(3) })
    );
    for node in 0..4 {
        assert_eq!((team.history(node, ALL).len(), team.nodes[node].outgrown_by()), (2, None));
        assert_eq!(problems(&team, node), "");
    }
}

#[test]
fn a_newcomer_gets_the_claims_from_snapshots_and_all_that_was_written_since_it_was_added() {
    let mut team = Script::new(3, BUDGET);
    team.write(0, ALL, "", b"pruned");
    assert_eq!(answer(&mut team, 1, Request::Claim("pit".into())), Some(Outcome::Granted { fence: 1 }));
    (0..3).for_each(|node| team.prune(node));
    let add = vec![Newcomer::named("n3")];
    assert_eq!(
        answer(&mut team, 0, Request::Change(Change { add, ..Change::default() })),
        Some(Outcome::Done)
    );
    team.add_node(SimDisk::new(9));
    team.in_range[3] = false;
    (0..3).for_each(|node| team.restart(node));
    team.write(0, ALL, "", b"owed");
    team.run(5);
    (0..3).for_each(|node| team.prune(node));

    team.in_range[3] = true;
    team.run(40);
    assert_eq!(team.history(3, ALL), [None, Some(b"owed".into())]);
    assert_eq!(
        answer(&mut team, 3, Request::Claim("pit".into())),
        Some(Outcome::Refused { holder: NodeId(1) })
    );
    assert!(team.nodes[3].status(team.now).voting);
}

#[test]
fn an_emptied_node_waits_for_the_holder_although_the_team_is_set_to_survive_no_fault() {
    let mut team = Script::new(3, None);
    team.team.disk_faults = 0;
    (0..3).for_each(|node| team.restart(node));
    team.run(3);
    team.group(&[0, 2]);
    assert_eq!(answer(&mut team, 2, Request::Claim("site".into())), Some(Outcome::Granted { fence: 1 }));
    team.group(&[0, 1]);
    team.replace_disk(0, SimDisk::new(9));
    assert_eq!(answer(&mut team, 1, Request::Claim("site".into())), None);
    assert!(problems(&team, 0).contains(r#"more of "n2" have answered"#));
    // The word for values is none for claims.
    team.nodes[0].resume(team.now);
    assert_eq!(answer(&mut team, 0, Request::Claim("site".into())), None);
    assert!(team.nodes[0].resume_claims(team.now));
    assert_eq!(answer(&mut team, 1, Request::Claim("other".into())), Some(Outcome::Granted { fence: 1 }));
}

#[test]
fn damage_does_not_erase_that_a_directory_was_handed_out_twice() {
    // The second is the entry that says so.
    for bytes in [&b"a record"[..], b"\x03C\x01\x07\x02\x01\x03"] {
        let mut team = Script::new(4, None);
        assert_eq!(answer(&mut team, 3, Request::Claim("site".into())), Some(Outcome::Granted { fence: 1 }));
        let copy = SimDisk::new(9);
        Node::format(&team.team, NodeId(3), Arc::new(copy.clone())).unwrap();
        team.replace_disk(3, copy);
        team.run(5);
        [b"a record", b"the next"].into_iter().for_each(|payload| drop(team.write(3, ALL, "", payload)));
        team.restart(3);
        team.damage_first(3, bytes);
        team.restart(3);
        team.run(10);
        assert_eq!(answer(&mut team, 3, Request::Claim("site".into())), None);
        assert!(problems(&team, 3).contains("handed out twice"));
    }
}

#[test]
fn a_directory_that_is_handed_out_twice_gives_the_second_robot_no_task_without_the_operators_word() {
    let mut team = Script::new(4, None);
    let claim = || Request::Claim("site".into());
    assert_eq!(answer(&mut team, 3, claim()), Some(Outcome::Granted { fence: 1 }));
    let copy = SimDisk::new(9);
    Node::format(&team.team, NodeId(3), Arc::new(copy.clone())).unwrap();
    // The second robot is tried out alone first.
    team.in_range[3] = false;
    team.replace_disk(3, copy);
    team.run(1);
    team.in_range[3] = true;
    for request in [claim(), Request::Mine, Request::Release("site".into())] {
        team.restart(3);
        team.nodes[3].resume(team.now);
        assert_eq!(answer(&mut team, 3, request), None);
        assert!(problems(&team, 3).contains("handed out twice") && team.nodes[3].status(team.now).voting);
    }
    team.restart(3);
    assert!(team.nodes[3].resume_claims(team.now));
    team.run(1);
    team.restart(3);
    assert_eq!(
        answer(&mut team, 3, claim()),
        Some(Outcome::Granted { fence: 3 }),
        "a cut-off claim may have had 2"
    );
}

#[test]
fn a_repeated_word_about_a_copy_does_not_end_the_wait_for_the_holder() {
    let mut team = Script::new(3, None);
    team.team.disk_faults = 0;
    (0..3).for_each(|node| team.restart(node));
    team.run(3);
    team.group(&[0, 2]);
    assert_eq!(answer(&mut team, 2, Request::Claim("site".into())), Some(Outcome::Granted { fence: 1 }));
    team.group(&[0, 1]);
    let copy = SimDisk::new(9);
    Node::format(&team.team, NodeId(0), Arc::new(copy.clone())).unwrap();
    team.replace_disk(0, copy);
    team.run(3);
    assert_eq!([(); 2].map(|()| team.nodes[0].resume_claims(team.now)), [true, false]);
    assert_eq!(answer(&mut team, 1, Request::Claim("site".into())), None);
    assert!(problems(&team, 0).contains("restart this node and run"));
    team.restart(0);
    team.run(3);
    assert!(team.nodes[0].resume_claims(team.now));
}

#[test]
fn a_node_that_cannot_take_up_a_growth_shows_no_task_as_its_own_and_says_why_a_call_waits() {
    let mut team = Script::new(4, None);
    let claim = || Request::Claim("pit".into());
    assert_eq!(answer(&mut team, 3, claim()), Some(Outcome::Granted { fence: 1 }));
    team.in_range[3] = false;
    let add = vec![Newcomer::named("n4")];
    assert_eq!(
        answer(&mut team, 0, Request::Change(Change { add, ..Change::default() })),
        Some(Outcome::Done)
    );
    team.add_node(SimDisk::new(9));
    (0..3).for_each(|node| team.restart(node));
    answer(&mut team, 4, Request::Revoke("pit".into(), Default::default())).unwrap();
    assert_eq!(answer(&mut team, 4, claim()), Some(Outcome::Granted { fence: 2 }));
    team.in_range[3] = true;
    team.run(10);
    let held = TaskState::Held(NodeId(3));
    assert!(team.nodes[3].tasks().iter().all(|task| task.state != held));
    let told = team.notices[3].iter().rev().find(|notice| matches!(notice, Notice::Task(_)));
    assert!(matches!(told, Some(Notice::Task(task)) if task.state != held), "{told:?}");
    assert_eq!(answer(&mut team, 3, claim()), None);
    assert_eq!(team.nodes[3].status(team.now).pending_claims.len(), 1);
}

fn make_long_history(team: &mut Script) {
    assert_eq!(answer(team, 2, Request::Claim("kept".into())), Some(Outcome::Granted { fence: 1 }));
    for _ in 0..200 {
        for request in [Request::Claim, Request::Release] {
            team.nodes[0].claim(team.now, request("a task with a long name ".repeat(10))).unwrap();
        }
    }
    team.run(60);
}

/// Wipes the third node, which must then read little of that history.
fn assert_little_is_read(team: &mut Script) {
    team.replace_disk(2, rille_log::SimDisk::new(9));
    team.run(5);
    assert_eq!(answer(team, 2, Request::Mine), Some(Outcome::Mine(vec![("kept".into(), 1)])));
    let [read, history] = [2, 1].map(|node| team.nodes[node].counters().bulk_useful);
    println!("read {read} of {history} bytes");
    assert!(history > 400_000);
    assert!(read < 110_000, "read too much: {read} of {history} bytes");
}

#[test]
fn a_wiped_node_does_not_read_a_long_history_of_messages_before_it_votes() {
    let mut team = Script::new(3, None);
    make_long_history(&mut team);
    assert_little_is_read(&mut team);
}

#[test]
fn a_wiped_node_reads_no_long_history_while_a_teammate_is_absent() {
    let mut team = Script::new(5, None);
    team.run(3);
    team.in_range[4] = false;
    make_long_history(&mut team);
    while !team.nodes[0].status(team.now).pending_claims.is_empty() {
        team.run(5);
    }
    assert_little_is_read(&mut team);
}

#[test]
fn a_mule_that_has_pruned_a_long_history_still_brings_a_grant_in_one_tour() {
    let mut team = Script::new(5, None);
    team.run(3);
    team.group(&[3, 4]);
    let call = team.nodes[4].claim(team.now, Request::Claim("far".into())).unwrap();
    team.run(3);
    team.group(&[0, 1, 2, 3]);
    for request in [Request::Claim, Request::Release].repeat(200) {
        team.nodes[0].claim(team.now, request("a task with a long name ".repeat(10))).unwrap();
    }
    team.run(60);
    team.group(&[3, 4]);
    team.run(20);
    assert!(team.notices[4].contains(&Notice::Claim(call, Outcome::Granted { fence: 1 })));
    assert!(team.nodes[4].counters().bulk_useful * 2 < team.nodes[3].counters().bulk_useful);
}

#[test]
fn a_completion_is_called_saved_only_once_a_power_cut_cannot_take_it() {
    let (mut team, task) = (Script::new(3, None), || String::from("site-7"));
    team.run(3);
    assert_eq!(answer(&mut team, 0, Request::Claim(task())), Some(Outcome::Granted { fence: 1 }));
    team.group(&[1, 2]);
    let are_saved = |team: &Script| {
        Vec::from_iter(team.nodes[0].status(team.now).pending_claims.iter().map(|it| it.is_saved))
    };
    team.nodes[0].claim_until_saved(team.now, Request::Complete(task())).unwrap();
    assert_eq!((are_saved(&team), team.nodes[0].poll_notice().is_none()), (vec![false], true));
    team.restart(0);
    assert_eq!(team.nodes[0].held().unwrap().len(), 1);

    let call = team.nodes[0].claim_until_saved(team.now, Request::Complete(task())).unwrap();
    team.run(1);
    assert!(team.notices[0].contains(&Notice::Claim(call, Outcome::Saved)) && are_saved(&team) == [true]);
    team.restart(0);
    assert_eq!((team.nodes[0].held().unwrap(), are_saved(&team)), (vec![], vec![true]));
    team.group(&[0, 1, 2]);
    team.run(5);
    assert_eq!(team.nodes[1].tasks()[0].state, TaskState::Completed(NodeId(0)));
}

#[test]
fn a_node_that_has_heard_of_a_revocation_refuses_an_ending_alone() {
    for (request, is_taken) in [(Request::Complete as fn(_) -> _, false), (Request::Release, true)] {
        let (mut team, task) = (Script::new(3, None), || String::from("site-7"));
        team.run(3);
        answer(&mut team, 0, Request::Claim(task()));
        answer(&mut team, 1, Request::Revoke(task(), Revocation { fence: Some(1), reopen: false }));
        if is_taken {
            answer(&mut team, 1, Request::Claim(task()));
        }
        team.group(&[1, 2]);
        team.run(20);
        let answered = |team: &mut Script, task: String| {
            let call = team.nodes[0].claim_until_saved(team.now, request(task)).unwrap();
            team.run(1);
            team.notices[0].contains(&Notice::Claim(call, Outcome::NotHolder))
        };
        assert!(answered(&mut team, task()));
        assert!(!answered(&mut team, "unheard of".into()));
        // A disk that has been put back would not know of a later grant.
        team.restart(0);
        assert!(!answered(&mut team, task()));
    }
}

#[test]
fn claims_that_are_given_up_do_not_hide_a_lost_majority() {
    let mut team = Script::new(3, None);
    team.run(3);
    team.group(&[1, 2]);
    for number in 0..8 {
        let request = Request::ClaimWithin(format!("site-{number}"), std::time::Duration::from_secs(3));
        assert_eq!(answer(&mut team, 0, request), Some(Outcome::GivenUp));
    }
    assert!(problems(&team, 0).contains("Claims cannot be granted"));
}

#[test]
fn a_claim_that_ends_at_its_deadline_or_at_a_stop_is_not_left_held() {
    let mut team = Script::new(3, None);
    team.run(3);
    team.group(&[1, 2]);
    let mut claim = |task: &str, seconds| {
        let request = Request::ClaimWithin(task.into(), std::time::Duration::from_secs(seconds));
        Notice::Claim(team.nodes[0].claim(team.now, request).unwrap(), Outcome::GivenUp)
    };
    let (short, long) = (claim("near", 2), claim("far", 600));
    team.run(1);
    assert!(!team.notices[0].contains(&short));
    team.run(2);
    assert!(team.notices[0].contains(&short) && !team.notices[0].contains(&long));
    team.nodes[0].flush(team.now);
    team.run(1);
    assert!(team.notices[0].contains(&long));
    team.restart(0);
    assert!(team.nodes[0].status(team.now).pending_claims.iter().map(|it| it.is_saved).eq([true; 2]));
    team.group(&[0, 1, 2]);
    assert_eq!(answer(&mut team, 0, Request::Mine), Some(Outcome::Mine(Vec::new())));
    let either = Request::ClaimAny(vec!["far".into(), "near".into()], None);
    for (node, picked) in [(1, "far"), (2, "near"), (1, "far")] {
        let outcome = answer(&mut team, node, either.clone());
        assert!(matches!(&outcome, Some(Outcome::Picked { task, .. }) if task == picked), "{outcome:?}");
    }
    assert_eq!(answer(&mut team, 0, either), Some(Outcome::NoneFree));
}

#[test]
fn a_node_that_has_become_a_relay_withdraws_the_claim_that_it_gave_up() {
    let mut team = Script::new(4, None);
    team.run(3);
    // Its teammates hear the claim and grant it, and it hears nothing.
    let call =
        team.nodes[3].claim(team.now, Request::ClaimWithin("pit".into(), std::time::Duration::from_secs(4)));
    team.cut = vec![(0, 3), (1, 3), (2, 3)];
    team.run(3);
    team.in_range[3] = false;
    let refusal = Some(Outcome::Refused { holder: NodeId(3) });
    assert_eq!(answer(&mut team, 0, Request::Claim("pit".into())), refusal);
    assert!(team.notices[3].contains(&Notice::Claim(call.unwrap(), Outcome::GivenUp)));
    let change = Change { roles: vec![(NodeId(3), rille_types::Role::Relay)], ..Change::default() };
    assert_eq!(answer(&mut team, 0, Request::Change(change)), Some(Outcome::Done));
    (team.in_range[3], team.cut) = (true, Vec::new());
    team.run(20);
    assert_eq!(answer(&mut team, 0, Request::Claim("pit".into())), Some(Outcome::Granted { fence: 2 }));
}

#[test]
fn voters_at_the_far_end_of_a_line_are_not_called_out_of_range() {
    let mut team = Script::new(7, None);
    team.line_up();
    team.stuck_disks = vec![3, 4, 5, 6];
    assert_eq!(answer(&mut team, 0, Request::Claim("task".into())), None);
    team.run(10);
    let text = problems(&team, 0);
    assert!(
        text.contains(r#"yet to answer: "n3", "n4", "n5", "n6"."#) && !text.contains("Out of range"),
        "{text}"
    );
}

#[test]
fn a_claim_can_be_given_up_while_its_grant_is_being_synced() {
    let within = || Request::ClaimWithin("pit".into(), std::time::Duration::from_secs(60));
    for request in [within(), Request::ClaimAny(vec!["pit".into()], None)] {
        let begin = || {
            let mut team = Script::new(3, None);
            team.slow_commits = true;
            team.run(3);
            let call = team.nodes[0].claim(team.now, request.clone()).unwrap();
            (team, call)
        };
        let (mut team, _) = begin();
        let is_answered = |_: &u32| {
            team.step();
            team.notices[0].iter().any(|it| matches!(it, Notice::Claim(..)))
        };
        let whole = (1..5000).find(is_answered).unwrap();
        for steps in whole - 4..=whole {
            let (mut team, call) = begin();
            (0..steps).for_each(|_| team.step());
            team.nodes[0].give_up_claim(team.now, call);
            team.run(2);
            let is_given_up = team.notices[0].contains(&Notice::Claim(call, Outcome::GivenUp));
            let is_free = matches!(answer(&mut team, 1, within()).unwrap(), Outcome::Granted { .. });
            assert_eq!([is_given_up, is_free], [steps < whole; 2], "after {steps} of {whole} steps");
        }
    }
}

#[test]
fn a_grant_whose_answer_was_not_read_is_released_unless_another_call_may_know_of_it() {
    let pit = || Request::ClaimWithin("pit".into(), std::time::Duration::from_secs(60));
    for other in ["none", "another task", "held before", "claims beside", "claims after", "asks", "lists"] {
        for request in [pit(), Request::ClaimAny(vec!["pit".into()], None)] {
            let mut team = Script::new(3, None);
            team.run(3);
            let call = |team: &mut Script, when: &str, request| {
                (other == when).then(|| team.nodes[0].claim(team.now, request).unwrap());
            };
            call(&mut team, "held before", pit());
            team.run(2);
            let unread = team.nodes[0].claim(team.now, request).unwrap();
            call(&mut team, "claims beside", pit());
            team.run(2);
            call(&mut team, "claims after", pit());
            call(&mut team, "another task", Request::Claim("rim".into()));
            call(&mut team, "asks", Request::Mine);
            (other == "lists").then(|| team.nodes[0].held());
            team.nodes[0].release_unread_grant(team.now, unread);
            team.run(2);
            let is_free = matches!(answer(&mut team, 1, pit()).unwrap(), Outcome::Granted { .. });
            assert_eq!(is_free, ["none", "another task"].contains(&other), "{other}");
        }
    }
}

#[test]
fn a_list_whose_caller_has_left_is_forgotten() {
    let mut team = Script::new(3, None);
    team.run(3);
    team.group(&[1, 2]);
    let [left, stays] = [(); 2].map(|()| team.nodes[0].claim(team.now, Request::Mine).unwrap());
    team.nodes[0].give_up_claim(team.now, left);
    assert_eq!(team.nodes[0].status(team.now).pending_claims.len(), 1);
    team.group(&[0, 1, 2]);
    team.run(5);
    assert_eq!(team.notices[0], [Notice::Claim(stays, Outcome::Mine(Vec::new()))]);
}
