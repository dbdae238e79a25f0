//! Claim messages never use up the room that claims need.

use std::time::Duration;

use rille_claims::{Change, Newcomer, Outcome, Request};
use rille_core::{Notice, Refusal};
use rille_log::SimDisk;
use rille_types::{NodeId, Policy, Role};

use crate::team::*;

fn task(number: usize) -> String {
    format!("{number:.<250}")
}

/// Makes calls on node 0, all at once. Returns their answers, unless one is missing after a minute.
fn ask(team: &mut Script, requests: impl IntoIterator<Item = Request>) -> Option<Vec<Outcome>> {
    let count = requests.into_iter().map(|request| team.nodes[0].claim(team.now, request).unwrap()).count();
    answers(team, count)
}

fn answers(team: &mut Script, count: usize) -> Option<Vec<Outcome>> {
    let mut answers = Vec::new();
    for _ in 0..30_000 {
        team.step();
        answers.extend(team.notices[0].drain(..).filter_map(|notice| match notice {
            Notice::Claim(_, outcome) => Some(outcome),
            _ => None,
        }));
        if answers.len() == count {
            return Some(answers);
        }
    }
    None
}

#[test]
fn claims_go_on_while_their_messages_are_owed_to_an_absent_node() {
    for is_retired in [false, true] {
        let mut team = Script::new(3, BUDGET);
        team.run(3);
        team.in_range[2] = false;
        team.fill(0);
        for round in 0..20 {
            for request in [Request::Release, Request::Claim] {
                assert!(
                    ask(&mut team, (0..100).map(|number| request(task(number)))).is_some(),
                    "round {round}"
                );
            }
        }
        if is_retired {
            assert_eq!(ask(&mut team, [Request::Retire(NodeId(2))]), Some(vec![Outcome::Done]));
            continue;
        }
        team.in_range.fill(true);
        team.run(40);
        assert!(
            team.nodes[2].tasks().iter().all(|task| task.fence == 20) && team.nodes[2].tasks().len() == 100
        );
    }
}

#[test]
fn snapshots_that_do_not_fit_together_pass_in_step() {
    let mut team = Script::new(8, BUDGET);
    team.run(3);
    for first in (0..1800).step_by(100) {
        ask(&mut team, (first..first + 100).map(|number| Request::Claim(task(number)))).unwrap();
    }
    team.replace_disk(7, SimDisk::new(9));
    team.run(60);
    assert!(team.nodes[7].status(team.now).voting);
    assert_eq!(
        ask(&mut team, [Request::Claim("one more".into())]),
        Some(vec![Outcome::Granted { fence: 1 }])
    );
}

#[test]
fn new_tasks_are_refused_before_they_take_the_room_for_a_retirement() {
    let mut team = Script::new(4, BUDGET);
    team.run(3);
    team.in_range[3] = false;
    (0..3).for_each(|node| _ = team.fill(node));
    let mut count = 0;
    let refusal = loop {
        let asked: Result<Vec<_>, _> = (count..count + 20)
            .map(|number| team.nodes[0].claim(team.now, Request::Claim(task(number))))
            .collect();
        match asked {
            Ok(calls) => assert!(answers(&mut team, calls.len()).is_some(), "{count} tasks"),
            Err(refusal) => break refusal,
        }
        count += 20;
    };
    assert!(matches!(refusal, Refusal::DiskFull(_)) && count > 500, "{refusal} after {count} tasks");
    team.run(5);
    team.notices[0].clear();
    assert_eq!(ask(&mut team, [Request::Release(task(0))]), Some(vec![Outcome::Done]));
    assert_eq!(ask(&mut team, [Request::Retire(NodeId(3))]), Some(vec![Outcome::Done]));
    team.run(10);
    assert_eq!(ask(&mut team, [Request::Claim(task(count + 20))]), Some(vec![Outcome::Granted { fence: 1 }]));
}

#[test]
fn full_nodes_drain_although_task_names_have_taken_the_room_for_that() {
    let mut team = Script::new(4, BUDGET);
    team.run(3);
    team.group(&[]);
    for node in 0..3 {
        team.write(node, ALL, "", &[1; 900_000]);
        team.fill(node);
    }
    team.group(&[0, 1, 2]);
    for first in (0..1000).step_by(20) {
        ask(&mut team, (first..first + 20).map(|number| Request::Claim(task(number)))).unwrap();
    }
    team.in_range.fill(true);
    team.run(240);
    let owed =
        |node: usize| team.nodes[node].status(team.now).peers.iter().map(|peer| peer.owed_key).sum::<u64>();
    assert_eq!([0, 1, 2, 3].map(owed), [0; 4]);
}

#[test]
fn poses_and_deletions_go_on_until_task_names_are_refused_and_afterwards() {
    let mut team = Script::new(3, BUDGET);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(3);
    team.write(0, LATEST, "key", b"value");
    let (mut count, mut most) = (0, 0);
    while let Ok(calls) = (count..count + 50)
        .map(|number| team.nodes[0].claim(team.now, Request::Claim(task(number))))
        .collect::<Result<Vec<_>, _>>()
    {
        answers(&mut team, calls.len()).unwrap();
        (0..100).for_each(|_| team.step());
        (0..3).for_each(|node| drop(team.write(node, pose, "", b"here")));
        (count, most) = (count + 50, team.disks.iter().map(SimDisk::used).fold(most, u64::max));
    }
    assert!(count >= 4000 && most < 6 << 20, "{count} names, {most} bytes");
    for node in 0..3 {
        team.restart(node);
        team.write(node, pose, "", b"here");
    }
    for node in 0..3 {
        team.nodes[node].delete(team.now, 1, LATEST, "key", 0).unwrap();
        team.run(5);
    }
    assert_eq!(team.get(2, LATEST, "key"), None);
}

#[test]
fn without_a_budget_new_tasks_are_refused_before_they_fill_the_disk() {
    let mut team = Script::new(3, None);
    team.disks.iter().for_each(|disk| disk.set_capacity(Some(12 << 20)));
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(3);
    let mut count = 0;
    while let Ok(calls) = (count..count + 100)
        .map(|number| team.nodes[0].claim(team.now, Request::Claim(task(number))))
        .collect::<Result<Vec<_>, _>>()
    {
        assert!(answers(&mut team, calls.len()).is_some(), "{count} tasks");
        (0..100).for_each(|_| team.step());
        count += 100;
    }
    assert!(count > 5000, "{count} tasks");
    team.run(5);
    // These take more than the disk has left.
    for _ in 0..8000 {
        team.write(0, pose, "", &[1; 500]);
        (0..5).for_each(|_| team.step());
    }
    team.notices[0].clear();
    assert_eq!(ask(&mut team, [Request::Release(task(0))]), Some(vec![Outcome::Done]));
}

#[test]
fn new_tasks_are_refused_before_they_fill_a_teammates_smaller_disk() {
    let mut team = Script::new(3, None);
    team.disks[2].set_capacity(Some(12 << 20));
    team.run(3);
    let claim = |team: &mut Script, number| team.nodes[0].claim(team.now, Request::Claim(task(number)));
    let mut count = 0;
    while let Ok(calls) =
        (count..count + 100).map(|number| claim(&mut team, number)).collect::<Result<Vec<_>, _>>()
    {
        answers(&mut team, calls.len()).unwrap();
        (0..100).for_each(|_| team.step());
        count += 100;
    }
    assert!(count > 5000, "{count} tasks");
    team.run(5);
    // The limit outlasts restarts, and holds while the node is away.
    [0, 2].into_iter().for_each(|node| team.restart(node));
    team.run(5);
    team.in_range[2] = false;
    assert!(claim(&mut team, 50_000).unwrap_err().to_string().contains(r#"of "n2""#));
    team.notices[0].clear();
    assert_eq!(ask(&mut team, [Request::Release(task(0))]), Some(vec![Outcome::Done]));

    team.disks[2].set_capacity(None);
    team.in_range[2] = true;
    team.run(15);
    assert!(claim(&mut team, 50_000).is_ok());
}

/// The bytes of claim messages on the air for a change of a team of eight, and for adding a node up to its first grant.
/// Then the milliseconds until that grant.
fn costs_after(tasks: usize, closes: bool) -> [u64; 3] {
    let mut team = Script::new(8, None);
    team.run(3);
    for first in (0..tasks).step_by(1000) {
        for request in [Request::Claim, Request::Complete] {
            ask(
                &mut team,
                (first..tasks.min(first + 1000)).map(|it| request(format!("day-01/frontier-{it}"))),
            )
            .unwrap();
        }
    }
    let close = Change { close: Some("day-01/".into()), ..Change::default() };
    assert!(ask(&mut team, closes.then_some(Request::Change(close))).is_some());
    team.run(10);
    let air =
        |team: &Script| team.nodes.iter().map(|node| node.status(team.now).counters.sent.bulk).sum::<u64>();
    let change = |team: &mut Script, change| {
        let before = air(team);
        assert_eq!(ask(team, [Request::Change(change)]), Some(vec![Outcome::Done]));
        team.run(10);
        air(team) - before
    };
    let role = change(&mut team, Change { roles: vec![(NodeId(7), Role::Member)], ..Change::default() });
    let addition = change(&mut team, Change { add: vec![Newcomer::named("n8")], ..Change::default() });
    team.add_node(SimDisk::new(9));
    (0..8).for_each(|node| team.restart(node));
    let (start, call) =
        (team.now, team.nodes[8].claim(team.now, Request::Claim("day-02/pit".into())).unwrap());
    while !team.notices[8].contains(&Notice::Claim(call, Outcome::Granted { fence: 1 })) {
        assert!(team.now < start + Duration::from_secs(120), "the newcomer has had no grant");
        team.step();
    }
    let (time, until_grant) = (team.now - start, air(&team));
    team.run(20);
    println!(
        "{tasks} tasks, closed: {closes}: a role {role} B, an addition {addition} B, a first grant {until_grant} B and {time:?}, {} B 20 s later",
        air(&team)
    );
    [role, addition + air(&team), time.as_millis() as u64]
}

#[test]
fn closed_tasks_cost_a_change_of_the_team_and_a_newcomer_nothing() {
    let (none, closed) = (costs_after(0, false), costs_after(10_000, true));
    assert!(closed.iter().zip(none).all(|(closed, none)| *closed < 2 * none), "{closed:?} against {none:?}");
}

#[test]
#[ignore = "a measurement"]
fn the_cost_of_tasks_that_are_not_closed() {
    costs_after(10_000, false);
}
