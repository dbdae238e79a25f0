//! A node that has been added is no disk fault, and no witness of the team's past either.

use std::sync::Arc;

use rille_claims::{Change, Newcomer, Outcome, Request};
use rille_core::{Node, Notice};
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::claims::{answer, problems};
use crate::team::*;

const EPOCH: u64 = rille_types::VERSIONS_PER_EPOCH;

/// A team of three that has met.
fn met() -> Script {
    let mut team = Script::new(3, None);
    team.wall_ms = 1000;
    team.run(7);
    team
}

fn first_log(team: &Script) -> SimDisk {
    let (mut grown, disk) = (team.team.clone(), SimDisk::new(8));
    grown.nodes.resize(4, "n3".into());
    grown.newcomers = 1;
    Node::format_newcomer(&grown, NodeId(3), Arc::new(disk.clone())).unwrap();
    disk
}

/// Adds a fourth node, which starts out of range.
fn grow(team: &mut Script) {
    let add = vec![Newcomer::named("n3")];
    team.nodes[0].claim(team.now, Request::Change(Change { add, ..Change::default() })).unwrap();
    team.run(3);
    team.add_node(first_log(team));
    (0..3).for_each(|node| team.restart(node));
    team.in_range[3] = false;
    team.run(3);
}

fn put(team: &mut Script, node: usize, wall_ms: u64, payload: &str) -> u64 {
    team.wall_ms = wall_ms;
    team.write(node, LATEST, "key", payload.as_bytes()).version
}

#[track_caller]
fn assert_ends_with(team: &mut Script, payload: &str) {
    team.in_range.fill(true);
    team.run(10);
    for node in 0..team.nodes.len() {
        assert_eq!(team.get(node, LATEST, "key").unwrap(), payload.as_bytes(), "node {node}");
    }
}

#[test]
fn the_later_write_wins_although_its_node_has_not_seen_the_newcomer_start() {
    let mut team = met();
    grow(&mut team);
    team.in_range = vec![true, true, false, true];
    team.run(5);
    assert_eq!(put(&mut team, 0, 2000, "earlier"), rille_types::version_at(0, 2000));
    put(&mut team, 2, 3000, "later");
    assert_ends_with(&mut team, "later");
}

#[test]
fn a_newcomers_first_write_counts_in_the_teams_present_epoch() {
    let mut team = met();
    team.replace_disk(1, SimDisk::new(9));
    team.run(7);
    grow(&mut team);
    assert_eq!(put(&mut team, 0, 2000, "earlier") / EPOCH, 1);
    put(&mut team, 3, 3000, "later");
    team.restart(3);
    assert_ends_with(&mut team, "later");
    assert_eq!(put(&mut team, 3, 4000, "last") / EPOCH, 1);
}

#[test]
fn an_emptied_node_goes_on_waiting_beside_a_newcomer() {
    let mut team = met();
    put(&mut team, 0, 5000, "older");
    grow(&mut team);
    team.in_range = vec![true, false, false, true];
    // With the newcomers in its directory.
    team.replace_disk(0, SimDisk::new(9));
    put(&mut team, 0, 2000, "newer");
    team.run(10);
    assert_eq!(team.history(3, LATEST), []);
    assert!([0, 3].iter().all(|node| team.nodes[*node].status(team.now).catching_up == [LATEST]));
    assert_ends_with(&mut team, "newer");
}

#[test]
fn a_newcomers_first_log_in_place_of_a_used_one_is_a_disk_fault() {
    let mut team = met();
    grow(&mut team);
    assert!(!team.nodes[0].have_met().contains(NodeId(3)));
    put(&mut team, 3, 5000, "older");
    assert_ends_with(&mut team, "older");
    assert!(team.nodes[0].have_met().contains(NodeId(3)));
    team.in_range[3] = false;
    team.replace_disk(3, first_log(&team));
    put(&mut team, 3, 2000, "newer");
    team.restart(3);
    assert_ends_with(&mut team, "newer");
}

/// Gives node 0 a directory that is made anew, which has no log and lists no newcomer.
fn remake_directory(team: &mut Script) {
    let grown = team.team.clone();
    team.team.nodes.pop();
    team.team.newcomers = 0;
    team.replace_disk(0, SimDisk::new(9));
    team.team = grown;
}

#[test]
fn a_founder_that_has_forgotten_the_newcomer_gives_up_nothing_that_the_newcomer_holds() {
    for is_announced in [false, true] {
        let mut team = met();
        grow(&mut team);
        team.in_range = vec![true, false, false, true];
        team.run(3);
        let receipt = team.write(0, ALL, "", b"replicated");
        team.run(3);
        team.in_range = vec![true, true, true, false];
        if is_announced {
            team.in_range[0] = false;
            team.restart(0);
            team.damage_first(0, b"replicated");
            team.in_range[0] = true;
            team.run(2);
        }
        remake_directory(&mut team);
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(60);
        assert!(!team.notices[0].contains(&Notice::Expired(call)), "announced: {is_announced}");
        team.restart(0);
        team.in_range[3] = true;
        team.run(20);
        (0..4).for_each(|node| assert_eq!(team.history(node, ALL), records(["replicated"]), "node {node}"));
    }
}

#[test]
fn a_grown_team_gives_up_what_nobody_holds() {
    let mut team = met();
    grow(&mut team);
    team.in_range = vec![true, false, false, false];
    let lost = team.write(0, ALL, "", b"lost");
    team.announce(b"lost");
    team.in_range[0] = false;
    let unheard = team.write(0, ALL, "", b"unheard");
    team.replace_disk(0, SimDisk::new(9));
    let calls = [lost, unheard].map(|receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap());
    team.in_range.fill(true);
    team.run(60);
    assert_eq!(team.answers(0), [Notice::Expired(calls[0]), Notice::Unconfirmed(calls[1])]);
    assert_eq!(team.history(3, ALL), [None]);
}

#[test]
fn two_nodes_that_took_a_newcomer_for_a_founder_keep_their_writes_although_they_have_met() {
    let mut team = met();
    grow(&mut team);
    team.team.newcomers = 0;
    for node in [0, 1] {
        team.replace_disk(node, SimDisk::new(9));
        team.write(node, ALL, "", b"saved");
    }
    team.run(5);
    assert_eq!(team.history(0, ALL), records(["saved", "saved"]));
    team.team.newcomers = 1;
    team.restart(0);
    team.restart(1);
    team.in_range.fill(true);
    team.run(15);
    assert_eq!(team.history(3, ALL), records(["saved", "saved"]));
}

#[test]
fn a_node_that_took_a_newcomer_for_a_founder_keeps_its_writes_once_it_knows_better() {
    let mut team = met();
    grow(&mut team);
    team.team.newcomers = 0;
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, ALL, "", b"saved");
    team.run(5);
    assert_eq!(team.history(1, ALL), []);
    team.team.newcomers = 1;
    team.restart(0);
    team.in_range.fill(true);
    team.run(10);
    team.restart(0);
    team.run(5);
    assert_eq!(team.history(3, ALL), records(["saved"]));
    assert!(team.nodes[0].status(team.now).voting);
}

#[test]
fn a_node_that_has_slept_through_the_change_learns_of_it_from_the_newcomer() {
    for is_broadcast in [true, false] {
        let team = Script::new(5, None);
        let mut team = if is_broadcast { team } else { team.without_broadcast() };
        team.run(7);
        team.in_range[4] = false;
        let address = (!is_broadcast).then(|| "10.0.0.9:7455".parse().unwrap());
        let add = vec![Newcomer { address, ..Newcomer::named("n5") }];
        team.nodes[0]
            .claim(team.now, Request::Change(Change { add: add.clone(), ..Change::default() }))
            .unwrap();
        team.run(3);
        team.add_node(SimDisk::new(8));
        // Until the claims have told the newcomer that it is one, it tells nobody.
        team.group(&[4, 5]);
        team.run(10);
        assert_eq!(team.nodes[4].outgrown_by(), None);
        assert!(team.nodes[4].status(team.now).problems.concat().contains("is not in this node's team"));

        (0..4).for_each(|node| team.restart(node));
        team.group(&[0, 1, 2, 3, 5]);
        team.run(5);
        team.write(5, ALL, "", b"basalt");
        team.group(&[4, 5]);
        team.run(5);
        assert_eq!(team.nodes[4].outgrown_by(), Some(&add[..]), "broadcast: {is_broadcast}");
        team.restart(4);
        team.run(5);
        assert_eq!(team.history(4, ALL), records(["basalt"]));
    }
}

#[test]
fn a_newcomer_with_the_chosen_list_need_not_have_met_the_team() {
    for address in [None, "10.0.0.9:7455".parse().ok()] {
        let team = Script::new(5, None);
        let mut team = if address.is_none() { team } else { team.without_broadcast() };
        team.run(7);
        team.in_range[4] = false;
        let add = vec![Newcomer { address, ..Newcomer::named("n5") }];
        let change = Request::Change(Change { add: add.clone(), ..Change::default() });
        assert_eq!(answer(&mut team, 0, change), Some(Outcome::Done));
        team.add_node(SimDisk::new(8));
        team.nodes[5].take_chosen_list(add.clone());
        team.group(&[4, 5]);
        team.write(5, ALL, "", b"basalt");
        team.run(5);
        assert_eq!(team.nodes[4].outgrown_by(), Some(&add[..]));
        team.restart(4);
        team.run(5);
        assert_eq!(team.history(4, ALL), records(["basalt"]));
    }
}

/// Three founders grow to five, and a newcomer is granted a task. The founders then lose their logs, and the first `listing`
/// of them keep their lists of newcomers.
fn wipe_founders(listing: usize) -> Script {
    let mut team = met();
    let add = ["n3", "n4"].map(Newcomer::named).to_vec();
    team.nodes[0].claim(team.now, Request::Change(Change { add, ..Change::default() })).unwrap();
    team.run(3);
    let founding = team.team.clone();
    (8..10).for_each(|seed| team.add_node(SimDisk::new(seed)));
    (0..5).for_each(|node| team.restart(node));
    team.run(7);
    assert_eq!(answer(&mut team, 3, Request::Claim("site".into())), Some(Outcome::Granted { fence: 1 }));
    let grown = team.team.clone();
    for node in 0..3 {
        team.team = if node < listing { grown.clone() } else { founding.clone() };
        team.replace_disk(node, SimDisk::new(20 + node as u64));
    }
    team.team = grown;
    team
}

#[test]
fn wiped_founders_grant_nothing_while_one_of_them_lists_the_newcomers() {
    for listing in [3, 1] {
        let mut team = wipe_founders(listing);
        team.group(&[0, 1, 2]);
        team.run(10);
        assert_eq!(answer(&mut team, 2, Request::Claim("site".into())), None);
        assert!(problems(&team, 0).contains("the team has added nodes"));
        team.in_range.fill(true);
        (0..3).for_each(|node| team.restart(node));
        team.run(10);
        // They are a majority of the five too, and may have changed the team again.
        assert!(team.nodes[0].resume_claims(team.now));
        let refused = Outcome::Refused { holder: NodeId(3) };
        assert_eq!(answer(&mut team, 2, Request::Claim("site".into())), Some(refused));
    }
}

#[test]
fn wiped_founders_without_a_list_wait_until_they_meet_a_newcomer() {
    let mut team = wipe_founders(0);
    team.group(&[0, 1, 2]);
    let call = team.nodes[2].claim(team.now, Request::Claim("site".into())).unwrap();
    team.run(60);
    assert!(problems(&team, 2).contains(r#"If the team has any node but "n0", "n1", "n2","#));
    team.in_range.fill(true);
    team.run(10);
    assert!(!team.notices[2].contains(&Notice::Claim(call, Outcome::Granted { fence: 1 })));
    assert!(team.nodes[2].outgrown_by().is_some());
}

/// Node 3 has been added beside nodes 1 and 2, which have pruned a finding of `origin` that the absent node 0 keeps, and hold `later` ones.
fn newcomer_beside_pruned_finding(origin: usize, later: &[&str]) -> (Script, rille_types::TypeId) {
    let mut team = Script::new(3, BUDGET);
    let finding = rille_types::TypeId(team.team.types.len() as u8);
    let def = rille_types::TypeDef { name: "finding".into(), ..team.team.types[ALL.index()].clone() };
    team.team.types.push(def);
    (0..3).for_each(|node| team.restart(node));
    team.subscribe(0, finding, rille_core::Start::Cursor("archive".into()));
    team.write(origin, finding, "", b"basalt");
    while (1..3).any(|node| team.history(node, finding) != [None]) {
        team.run(5);
        (1..3).for_each(|node| team.prune(node));
    }
    later.iter().for_each(|payload| drop(team.write(origin, finding, "", payload.as_bytes())));
    grow(&mut team);
    team.group(&[1, 2, 3]);
    (team, finding)
}

#[test]
fn a_newcomer_waits_for_an_absent_origin_that_may_hold_what_its_neighbours_have_pruned() {
    for later in [&[][..], &["later"]] {
        let (mut team, finding) = newcomer_beside_pruned_finding(0, later);
        team.run(400);
        team.group(&[0, 1, 2, 3]);
        team.run(20);
        assert_eq!(team.history(3, finding), records(["basalt", "later"])[..=later.len()]);
    }
}

#[test]
fn a_node_that_has_pruned_a_record_carries_it_from_its_holder_to_a_newcomer() {
    let (mut team, finding) = newcomer_beside_pruned_finding(0, &["later"]);
    team.run(20);
    team.group(&[0, 1]);
    team.write(0, finding, "", b"carried");
    team.run(10);
    team.restart(3);
    team.group(&[1, 2, 3]);
    team.run(45);
    assert_eq!(team.history(3, finding), records(["basalt", "later", "carried"]));
}

#[test]
fn a_newcomer_does_not_skip_just_as_the_origin_returns() {
    // After five minutes, or with more to bring, an origin that is in reach is not waited for without limit.
    for (seconds, has_written) in [(310, false), (40, true)] {
        for (seed, (lead_ms, percent)) in
            (0..).zip([(0, 40), (300, 0), (2_000, 20), (6_000, 0), (15_000, 40)])
        {
            let (mut team, finding) = newcomer_beside_pruned_finding(0, &[]);
            team.run(seconds + seed);
            if has_written {
                team.write(0, finding, "", b"later");
            }
            team.group(&[0, 1, 2, 3]);
            team.cut = vec![(0, 3), (3, 0)];
            team.run_lossy(lead_ms, percent, seed);
            team.cut.clear();
            team.run_lossy(10_000, percent, seed);
            team.run(5);
            let expected = &records(["basalt", "later"])[..=usize::from(has_written)];
            assert_eq!(team.history(3, finding), expected, "after {seconds} s, {lead_ms} ms through others");
        }
    }
}

#[test]
fn a_newcomer_gets_a_record_through_the_nodes_that_have_pruned_it() {
    for origin in 0..3 {
        let (mut team, finding) = newcomer_beside_pruned_finding(origin, &["later"]);
        team.group(&[0, 1, 2, 3]);
        team.line_up();
        team.run(30);
        assert_eq!(team.history(3, finding), records(["basalt", "later"]), "from n{origin}");
        assert!((1..3).all(|node| team.export(node, finding) == [None, Some(b"later".to_vec())]));
    }
}

#[test]
fn an_origin_that_carries_its_own_pruned_record_tells_of_no_unwritten_byte() {
    let (mut team, finding) = newcomer_beside_pruned_finding(1, &[]);
    team.write(1, finding, "", b"later");
    team.group(&[0, 1, 2, 3]);
    team.line_up();
    team.run(30);
    assert!(team.nodes.iter().flat_map(|node| node.status(team.now).peers).all(|peer| peer.missing == 0));
    team.restart(1);
    team.run(30);
    team.write(1, finding, "", b"last");
    team.run(5);
    assert_eq!(team.history(3, finding), records(["basalt", "later", "last"]));
}

#[test]
fn a_new_or_emptied_node_skips_nothing_until_each_member_has_answered_or_is_retired() {
    for (node, is_retired) in [(3, false), (3, true), (2, false)] {
        let (mut team, finding) = newcomer_beside_pruned_finding(1, &[]);
        if node == 2 {
            team.replace_disk(2, SimDisk::new(20));
        }
        team.run(90);
        assert_eq!(team.history(node, finding), []);
        assert!(problems(&team, node).contains(r#"wait for "n0", which may hold"#));
        match is_retired {
            true => assert_eq!(answer(&mut team, 1, Request::Retire(NodeId(0))), Some(Outcome::Done)),
            false => team.group(&[0, 1, 2, 3]),
        }
        team.run(20);
        assert_eq!(team.history(node, finding), if is_retired { vec![None] } else { records(["basalt"]) });
    }
}

#[test]
fn a_list_that_contradicts_the_roster_is_replaced() {
    let mut team = met();
    grow(&mut team);
    assert_eq!(team.nodes[0].outgrown_by(), None);
    team.team.nodes[3] = "other".into();
    team.restart(0);
    assert_eq!(team.nodes[0].outgrown_by().unwrap()[0].name, "n3");
}

#[test]
fn a_node_that_took_the_second_newcomer_for_a_founder_keeps_its_writes() {
    let mut team = Script::new(3, None);
    team.team.nodes.push("n4".into());
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, ALL, "", b"saved");
    team.team.nodes.insert(3, "n3".into());
    team.team.newcomers = 2;
    (0..3).for_each(|node| team.restart(node));
    team.run(10);
    assert_eq!(team.history(1, ALL), records(["saved"]));
}
