//! A type's `to` changes one node at a time, while records flow.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rille_core::{Notice, Start};
use rille_types::{NodeId, NodeSet, Role, Urgency};

use crate::claims::problems;
use crate::roles::team_of;
use crate::team::*;

fn give_file(team: &mut Script, nodes: &[usize], to: &[u8]) {
    team.team.types[ALL.index()].to = Some(to.iter().copied().map(NodeId).collect());
    nodes.iter().for_each(|node| team.restart(*node));
}

#[test]
fn records_reach_the_common_recipients_while_files_differ_and_status_says_so() {
    let mut team = Script::new(4, None);
    give_file(&mut team, &[0, 1, 2, 3], &[2]);
    team.line_up();
    team.team.types[ALL.index()].urgency = Urgency::MissionCritical;
    give_file(&mut team, &[1], &[2, 3]);
    let receipt = team.write(0, ALL, "", b"sample");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(15);
    assert_eq!(
        (team.history(2, ALL), &team.notices[0]),
        (records(["sample"]), &vec![Notice::Replicated(call)])
    );
    assert!(problems(&team, 0).contains("\"n1\" differs: it gives \"all\" another `to`"));
}

#[test]
fn the_word_of_a_node_that_takes_itself_for_a_carrier_is_not_a_recipients() {
    for role in [Role::Member, Role::Observer] {
        let mut team = team_of(&[Role::Voter, Role::Member, role], BUDGET);
        give_file(&mut team, &[1, 2], &[1]);
        give_file(&mut team, &[0], &[1, 2]);
        team.group(&[0, 2]);
        let receipt = team.write(0, ALL, "", b"sample");
        team.run(5);
        team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
        team.run(10);
        assert_eq!(team.notices[0], []);
        team.group(&[0, 1, 2]);
        team.run(15);
        team.prune(0);
        team.group(&[0, 2]);
        give_file(&mut team, &[2], &[1, 2]);
        team.run(15);
        assert_eq!(team.history(2, ALL), records(["sample"]), "{role}");
    }
}

/// Node 0 writes more than a budget holds, while nodes restart with any of three files, and meet in any groups. In the end all have the last.
fn play(seed: u64) {
    let (mut rng, mut team) = (rand_pcg::Pcg64::seed_from_u64(seed), Script::new(4, BUDGET));
    let lists = [(); 3].map(|()| {
        let one = NodeSet::of(NodeId(rng.random_range(1..4)));
        one | NodeSet::all(4).iter().filter(|_| rng.random()).collect()
    });
    let mut files = [0; 4];
    let mut give = |team: &mut Script, node: usize, file: usize| {
        (team.team.types[ALL.index()].to, files[node]) = (Some(lists[file]), file);
        team.restart(node);
        files[0]
    };
    let (mut writers_file, mut written) = (0, 0_u8);
    (0..4).for_each(|node| _ = give(&mut team, node, 0));
    if rng.random() {
        team.line_up();
    }
    // A cursor has each node keep what it has got, until that is noted here.
    let (mut got, mut owed) = ([(); 4].map(|()| BTreeSet::new()), [(); 4].map(|()| BTreeSet::new()));
    let mut read = |team: &mut Script| {
        for (node, got) in got.iter_mut().enumerate() {
            let (subscription, mut token) = team.subscribe(node, ALL, Start::Cursor("reader".into()));
            for event in team.drain(node, subscription) {
                token.advance(&event);
                got.extend(event.record.map(|record| record.payload[0]));
            }
            team.nodes[node].set_cursor(team.now, "reader", Some(&token)).unwrap();
            team.nodes[node].unsubscribe(subscription);
        }
    };
    for round in 0..44 {
        match rng.random_range(0..3) {
            _ if round == 30 => {
                team.group(&[0, 1, 2, 3]);
                (0..4).for_each(|node| writers_file = give(&mut team, node, 2));
            }
            _ if round > 30 => team.run(4),
            0 => writers_file = give(&mut team, rng.random_range(0..4), rng.random_range(0..3)),
            1 => team.in_range = (0..4).map(|_| rng.random_bool(0.75)).collect(),
            _ => {}
        }
        read(&mut team);
        for _ in 0..if round < 30 { 4 } else { 0 } {
            if team.write_all(0, ALL, &[("", &[written; 50_000])]).is_ok() {
                lists[writers_file].iter().for_each(|node| _ = owed[node.index()].insert(written));
                written += 1;
            }
        }
        // A node is owed a record only for as long as the writer's file names it.
        (NodeSet::all(4) - lists[writers_file]).iter().for_each(|node| owed[node.index()].clear());
        team.run(2);
    }
    read(&mut team);
    assert!(written > 20, "seed {seed}");
    for node in 0..4 {
        assert_eq!(Vec::from_iter(owed[node].difference(&got[node])), [&0; 0], "seed {seed}, node {node}");
    }
    team.write(0, ALL, "", &[0; 500_000]);
}

#[test]
fn a_node_gets_all_that_was_written_while_the_writers_file_named_it() {
    (0..6).for_each(play);
}
