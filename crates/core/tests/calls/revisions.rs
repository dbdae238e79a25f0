//! A node whose settings may be older than the team's.

use std::sync::Arc;
use std::time::Duration;

use rille_claims::{Change, Outcome, Request, Revision};
use rille_core::{Floor, Keys, Node, Notice, Read, Refusal};
use rille_log::SimDisk;
use rille_types::Role::{Member, Observer, Relay, Voter};
use rille_types::{Keep, KeepChanges, NodeId, NodeSet, Policy, Retention};

use crate::claims::{answer, problems};
use crate::roles::{give_role, team_of};
use crate::team::*;

const SPARE: usize = 0;
const CARRIER: usize = 1;
const ROVER: usize = 3;
const DEAD: usize = 4;

fn address_to(team: &mut Script, node: usize, restarted: &[usize]) {
    team.team.types[ALL.index()].to = Some(NodeSet::of(NodeId(node as u8)));
    restarted.iter().for_each(|node| team.restart(*node));
    team.run(3);
}

/// The team chooses a revision that addresses the type to the spare, and the voters in range take it up.
fn revise(team: &mut Script, voters: &[usize]) {
    let change = Change { revise: Some(Revision { number: 1, packed: Vec::new() }), ..Change::default() };
    assert_eq!(answer(team, SPARE, Request::Change(change)), Some(Outcome::Done));
    team.run(1);
    team.revision = 1;
    address_to(team, SPARE, voters);
}

fn retire(team: &mut Script) {
    assert_eq!(answer(team, SPARE, Request::Retire(NodeId(DEAD as u8))), Some(Outcome::Done));
}

/// Three voters and a rover, whose records are for a node that has died.
fn with_dead_recipient() -> Script {
    let mut team = team_of(&[Voter, Voter, Voter, Member, Member], BUDGET);
    address_to(&mut team, DEAD, &[0, 1, 2, ROVER, DEAD]);
    team.run(11);
    team.group(&[0, 1, 2]);
    team
}

fn stored(team: &Script, node: usize) -> usize {
    team.export(node, ALL).into_iter().flatten().count()
}

fn endings(team: &Script, node: usize) -> Vec<Notice> {
    let is_ending =
        |it: &Notice| matches!(it, Notice::Replicated(_) | Notice::Expired(_) | Notice::Unconfirmed(_));
    team.notices[node].iter().filter(|it| is_ending(it)).cloned().collect()
}

#[test]
fn a_full_rover_keeps_the_records_of_a_replaced_recipient_until_it_has_the_revision() {
    let orders: [fn(&mut Script); 3] = [
        |team| _ = (revise(team, &[0, 1, 2]), retire(team)),
        |team| _ = (retire(team), revise(team, &[0, 1, 2])),
        |team| _ = (revise(team, &[0, 1, 2]), give_role(team, DEAD as u8, Observer)),
    ];
    for (order, replace) in orders.into_iter().enumerate() {
        let mut team = with_dead_recipient();
        let receipt = team.write(ROVER, ALL, "", b"first");
        let count = 1 + team.fill(ROVER);
        team.nodes[ROVER].wait_replicated(team.now, receipt.clone()).unwrap();
        replace(&mut team);
        team.group(&[0, 1, 2, ROVER]);
        team.run(15);
        assert_eq!((stored(&team, ROVER), endings(&team, ROVER)), (count, Vec::new()), "order {order}");
        assert!(problems(&team, ROVER).contains("Nothing is pruned, since this node has yet to take up"));
        // Claims go on meanwhile.
        let claim = answer(&mut team, ROVER, Request::Claim("site".into()));
        assert!(matches!(claim, Some(Outcome::Granted { .. })), "{claim:?}");

        team.restart(ROVER);
        let call = team.nodes[ROVER].wait_replicated(team.now, receipt).unwrap();
        team.run(30);
        assert_eq!(endings(&team, ROVER), [Notice::Replicated(call)]);
        let last = team.write(ROVER, ALL, "", &[2; 50_000]);
        let call = team.nodes[ROVER].wait_received(team.now, last, NodeId(SPARE as u8)).unwrap();
        team.run(5);
        assert!(endings(&team, ROVER).contains(&Notice::Replicated(call)), "order {order}");
    }
}

#[test]
fn without_a_revision_a_retirement_frees_what_was_owed() {
    let mut team = with_dead_recipient();
    let receipt = team.write(ROVER, ALL, "", b"first");
    team.fill(ROVER);
    let call = team.nodes[ROVER].wait_replicated(team.now, receipt).unwrap();
    retire(&mut team);
    team.group(&[0, 1, 2, ROVER]);
    team.run(10);
    assert_eq!(endings(&team, ROVER), [Notice::Expired(call)]);
    team.write(ROVER, ALL, "", &[2; 50_000]);
}

#[test]
fn a_carrier_keeps_the_only_copy_for_a_recipient_that_it_has_yet_to_know() {
    let mut team = with_dead_recipient();
    team.group(&[CARRIER, ROVER]);
    team.write(ROVER, ALL, "", b"sample");
    team.run(10);
    team.group(&[0, 1, 2]);
    revise(&mut team, &[]);
    retire(&mut team);
    assert_eq!(answer(&mut team, SPARE, Request::Retire(NodeId(ROVER as u8))), Some(Outcome::Done));
    team.run(10);
    (0..3).for_each(|node| team.restart(node));
    team.run(20);
    assert_eq!(team.history(SPARE, ALL), records(["sample"]));
}

#[test]
fn a_lost_disk_prunes_and_refuses_nothing_for_good_until_it_has_heard_of_the_team() {
    for is_resumed in [false, true] {
        let mut team = with_dead_recipient();
        team.group(&[ROVER, DEAD]);
        team.replace_disk(ROVER, SimDisk::new(9));
        let receipt = team.write(ROVER, ALL, "", b"first");
        team.run(11);
        let count = 1 + team.fill(ROVER);
        team.run(10);
        assert_eq!(stored(&team, ROVER), count);
        let wait = |team: &mut Script| team.nodes[ROVER].wait_received(team.now, receipt.clone(), NodeId(0));
        assert!(matches!(wait(&mut team), Err(Refusal::CatchingUp(_))));

        match is_resumed {
            true => assert!(team.nodes[ROVER].resume(team.now)),
            false => team.group(&[0, 1, 2, ROVER, DEAD]),
        }
        team.run(15);
        assert!(matches!(wait(&mut team), Err(Refusal::Invalid(_))));
        team.write(ROVER, ALL, "", &[2; 50_000]);
    }
}

#[test]
fn a_lone_voter_on_a_lost_disk_doubts_its_settings_until_it_has_met_a_teammate() {
    for role in [Member, Observer] {
        let mut team = team_of(&[Voter, role, role], None);
        team.group(&[1, 2]);
        team.replace_disk(0, SimDisk::new(9));
        team.run(15);
        assert!(team.nodes[0].settings_doubt().is_some(), "{role}");
        team.group(&[0, 1, 2]);
        team.run(15);
        assert_eq!(team.nodes[0].settings_doubt(), None, "{role}");
    }
}

#[test]
fn the_end_of_a_doubt_outlasts_restarts_and_no_further_fault() {
    for roles in [[Voter, Member, Member], [Relay, Voter, Voter]] {
        let mut team = team_of(&roles, None);
        let doubts_alone = |team: &mut Script, disk: SimDisk| {
            team.group(&[1, 2]);
            team.replace_disk(0, disk);
            team.run(15);
            let doubts = team.nodes[0].settings_doubt().is_some();
            team.group(&[0, 1, 2]);
            team.run(20);
            doubts
        };
        let disk = SimDisk::new(9);
        assert!(doubts_alone(&mut team, disk.clone()), "{roles:?}");
        assert!(!doubts_alone(&mut team, disk.clone()), "{roles:?}");
        let backup = disk.copy_files();
        assert!(!doubts_alone(&mut team, disk), "{roles:?}");
        assert!(doubts_alone(&mut team, backup), "{roles:?}");
    }
}

/// A first log cannot tell a made-up floor from one that an earlier log of its node has given out.
#[test]
fn a_first_log_that_is_shown_an_own_version_puts_off_a_write_that_a_lost_revision_allows() {
    let mut team = Script::new(3, None);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    let first_team = team.team.clone();
    let too_large = vec![0; first_team.types[kind.index()].limits.unwrap().max_bytes + 1];
    team.run(3);
    team.team.types[kind.index()].limits.as_mut().unwrap().max_bytes += 1;
    revise(&mut team, &[0, 1, 2]);
    team.write(0, kind, "", &too_large);
    let version = team.write(0, LATEST, "key", b"value").version;

    (team.team, team.revision) = (first_team, 0);
    team.group(&[1, 2]);
    let disk = SimDisk::new(9);
    Node::format(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
    team.replace_disk(0, disk);
    let floors = vec![Floor { kind: LATEST, key: "key".into(), origin: NodeId(0), version }];
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors };
    assert!(team.nodes[0].read(team.now, &read).is_err());
    team.run(1);
    assert!(matches!(team.call_write(0, kind, &[("", &too_large)]), Err(Refusal::CatchingUp(_))));
}

#[test]
fn history_that_is_kept_always_goes_only_when_that_very_setting_changes() {
    let (me, always, other) = (NodeSet::of(NodeId(0)), Some(Keep::Always), Some(Keep::WhileRoom));
    let revised = |of_type, of_nodes| Some(KeepChanges { of_type, of_nodes });
    let unchanged = revised(false, NodeSet::EMPTY);
    // What the type's table and the node's say before and after, the revision, whether the log is restored, and whether it goes.
    for (before, after, revised, is_restored, goes) in [
        ((None, always), (None, None), None, false, false),
        ((None, always), (other, None), None, false, false),
        ((None, always), (None, other), None, false, true),
        ((None, always), (None, other), None, true, false),
        ((always, None), (other, None), None, false, true),
        ((always, None), (other, None), None, true, false),
        ((None, always), (other, other), unchanged, false, false),
        ((always, None), (other, None), unchanged, false, false),
        ((None, always), (other, None), revised(true, NodeSet::EMPTY), false, false),
        ((always, None), (None, None), revised(true, NodeSet::EMPTY), false, true),
        ((None, always), (None, None), revised(false, me), false, true),
    ] {
        let mut team = Script::new(2, BUDGET);
        let state = |team: &mut Script, (of_type, of_node): (_, Option<_>), revised| {
            let of_nodes = of_node.map(|keep| (NodeId(0), keep)).into_iter().collect();
            team.team.types[ALL.index()].retention = Retention { of_type, of_nodes, revised };
        };
        state(&mut team, before, None);
        team.restart(0);
        let count = team.fill(0);
        team.run(5);
        state(&mut team, after, revised);
        if is_restored {
            let disk = std::sync::Arc::new(team.disks[0].clone());
            rille_core::Node::mark_restored(&team.team, NodeId(0), disk).unwrap();
        }
        for _ in 0..2 {
            team.restart(0);
            team.run(15);
        }
        let case = format!("{before:?} to {after:?} by {revised:?}, restored: {is_restored}");
        assert_eq!(stored(&team, 0) < count, goes, "{case}");
        assert_eq!(problems(&team, 0).contains("was told to keep [\"all\"]"), !goes, "{case}");
    }
}
