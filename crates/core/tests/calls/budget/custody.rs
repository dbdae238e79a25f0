//! A node counts as a copy only for the bytes that it holds, whatever its role and its `keep`.

use rille_core::Notice;
use rille_log::SimDisk;
use rille_types::Role::{self, Member, Observer, Voter};
use rille_types::{Keep, NodeId};

use super::retention::{AMPLE, pass, stored, with_absent_observer};
use crate::roles::{give_role, team_of};
use crate::team::*;

const COUNT: usize = 60;

fn reopen(team: &mut Script, node: usize, budget: Option<u64>) {
    team.team.disk_budget = budget;
    team.restart(node);
}

/// Changes the team file, which no node has yet.
fn name_custodians(team: &mut Script, nodes: &[u8]) {
    team.team.types[ALL.index()].retention.of_nodes =
        nodes.iter().map(|node| (NodeId(*node), Keep::Delivered)).collect();
}

fn write_records(team: &mut Script, node: usize) {
    for _ in 0..COUNT {
        team.write(node, ALL, "", &[1; 10_000]);
        (0..20).for_each(|_| team.step());
    }
    team.run(12);
}

/// Node 0 writes while the member 1 is away. The observer 2 prunes, and the observer 3 then skips what that has pruned.
fn promoted(node: u8) -> (Script, Vec<rille_core::Receipt>) {
    let mut team = team_of(&[Voter, Member, Observer, Observer], None);
    reopen(&mut team, 2, BUDGET);
    team.team.disk_budget = None;
    team.group(&[0, 2]);
    let mut receipts = Vec::new();
    for _ in 0..COUNT {
        receipts.push(team.write(0, ALL, "", &[1; 100_000]));
        team.run(1);
    }
    team.run(30);
    assert!(stored(&team, 2, ALL) < COUNT / 2);
    if node == 3 {
        team.group(&[2, 3]);
        team.run(30);
        assert!(team.history(3, ALL).contains(&None));
    }
    team.group(&[0, node.into()]);
    give_role(&mut team, node, Member);
    (team, receipts)
}

#[test]
fn a_promoted_observer_confirms_a_record_only_with_all_that_a_member_lacks_before_it() {
    for (node, has_room) in [(2, false), (2, true), (3, true)] {
        let (mut team, receipts) = promoted(node);
        reopen(&mut team, node.into(), if has_room { None } else { BUDGET });
        team.team.disk_budget = None;
        let wait = |receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        let calls: Vec<_> = receipts.into_iter().map(wait).collect();
        team.run(60);
        let is_confirmed = |call: &_| team.notices[0].contains(&Notice::Replicated(*call));
        let confirmed = calls.iter().rposition(is_confirmed).map_or(0, |last| last + 1);
        assert!(!team.notices[0].iter().any(|notice| matches!(notice, Notice::Expired(_))), "n{node}");
        assert!(confirmed == COUNT || !has_room, "n{node} confirms only {confirmed}");

        team.replace_disk(0, SimDisk::new(9));
        team.group(&[0, 1, node.into()]);
        team.run(120);
        let got = team.history(1, ALL).into_iter().take_while(Option::is_some).count();
        assert!(got >= confirmed, "n{node}, {has_room}: {got} of {confirmed} confirmed records are left");
    }
}

#[test]
fn a_promoted_observer_without_room_confirms_once_the_member_has_all() {
    let (mut team, receipts) = promoted(2);
    let call = team.nodes[0].wait_replicated(team.now, receipts[COUNT - 1].clone()).unwrap();
    team.run(30);
    assert!(!team.notices[0].contains(&Notice::Replicated(call)));
    team.group(&[0, 1, 2]);
    team.run(30);
    team.group(&[0, 2]);
    let receipt = team.write(0, ALL, "", b"later");
    let later = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(10);
    assert!([call, later].iter().all(|call| team.notices[0].contains(&Notice::Replicated(*call))));
}

/// Node 1 is the custodian for the last node, and alone holds the records of node 0.
fn held_by_custodian(roles: &[Role]) -> Script {
    let mut team = with_absent_observer(roles);
    name_custodians(&mut team, &[1]);
    (0..=roles.len()).for_each(|node| team.restart(node));
    write_records(&mut team, 0);
    (0..roles.len()).for_each(|node| team.prune(node));
    assert!((0..roles.len()).all(|node| stored(&team, node, ALL) == if node == 1 { COUNT } else { 0 }));
    team
}

#[test]
fn a_former_custodian_keeps_what_the_new_one_has_pruned_until_that_has_it_again() {
    for is_line in [false, true] {
        let mut team = held_by_custodian(&[Voter, Member, Member]);
        if is_line {
            team.cut = vec![(0, 2), (2, 0)];
        }
        name_custodians(&mut team, &[2]);
        [0, 1].into_iter().for_each(|node| team.restart(node));
        // The new one has yet to get the settings, and has pruned by the old.
        write_records(&mut team, 0);
        (0..3).for_each(|node| team.prune(node));
        assert_eq!([1, 2].map(|node| stored(&team, node, ALL)), [2 * COUNT, COUNT]);

        team.restart(2);
        team.run(60);
        (0..3).for_each(|node| team.prune(node));
        assert_eq!([0, 1].map(|node| stored(&team, node, ALL)), [0, 0], "they are not relieved");
        reopen(&mut team, 3, AMPLE);
        assert_eq!(pass(&mut team, 60), (2 * COUNT, 0));
    }
}

#[test]
fn an_observer_skips_nothing_that_a_sleeping_node_keeps_for_it() {
    for case in ["demoted", "second", "older file", "older file that keeps nothing", "former"] {
        let mut team = held_by_custodian(&[Voter, Member, Member]);
        let retention = &mut team.team.types[ALL.index()].retention;
        retention.of_nodes.clear();
        match case {
            "demoted" => give_role(&mut team, 1, Observer),
            "older file" => team.restart(3),
            "older file that keeps nothing" => {
                retention.of_type = Some(Keep::WhileRoom);
                team.restart(3);
            }
            "second" => {
                retention.of_type = Some(Keep::Delivered);
                retention.of_nodes.insert(NodeId(0), Keep::WhileRoom);
                team.in_range[1] = false;
                (0..4).for_each(|node| team.restart(node));
            }
            _ => {
                name_custodians(&mut team, &[2]);
                team.in_range[1] = false;
                (0..4).for_each(|node| team.restart(node));
            }
        }
        team.run(5);
        team.group(&[0, 2]);
        team.run(60);
        assert_eq!(pass(&mut team, 60), (0, 0), "{case}");
        team.in_range[1] = true;
        assert_eq!(pass(&mut team, 60), (COUNT, 0), "{case}");
    }
}

#[test]
fn a_far_custodian_relieves_a_node_of_its_own_records_and_of_others_through_losses_and_restores() {
    for (writer, is_restored, seed) in
        [(0, false, 0), (0, true, 1), (1, true, 2), (3, false, 3), (3, true, 4)]
    {
        let mut team = with_absent_observer(&[Voter, Member, Member, Member]);
        team.line_up();
        let backup = team.disks[writer].copy_files();
        write_records(&mut team, writer);
        if is_restored {
            team.replace_disk(writer, backup);
            team.run(30);
            team.write(writer, ALL, "", b"in a second run");
        }
        team.run(20);
        name_custodians(&mut team, &[0]);
        (0..4).for_each(|node| team.restart(node));
        team.run_lossy(60_000, 50, seed);
        team.run(30);
        (0..4).for_each(|node| team.prune(node));
        let held = [0, 1, 2, 3].map(|node| stored(&team, node, ALL));
        assert_eq!(held, [COUNT + usize::from(is_restored), 0, 0, 0], "{writer}, {is_restored}");
    }
}

#[test]
fn a_custodians_word_does_not_outlive_its_duty() {
    for step in [0, 1] {
        let mut team = with_absent_observer(&[Voter, Member, Member]);
        team.cut = vec![(1, 2), (2, 1)];
        for custodian in [1, 2, 1] {
            let is_first = stored(&team, 2, ALL) == 0;
            name_custodians(&mut team, &[custodian]);
            team.revision += step;
            (0..4).for_each(|node| team.restart(node));
            if is_first {
                write_records(&mut team, 0);
                continue;
            }
            // The second time, node 2 has yet to hear from anybody.
            team.in_range[2] = custodian == 2;
            team.run(30);
            (0..3).for_each(|node| team.prune(node));
            assert_eq!([0, 1, 2].map(|node| stored(&team, node, ALL)), [0, 0, COUNT], "{step}, n{custodian}");
        }
        team.group(&[0, 1, 2]);
        team.run(30);
        (0..3).for_each(|node| team.prune(node));
        assert_eq!(pass(&mut team, 60), (COUNT, 0), "{step}");
    }
}
