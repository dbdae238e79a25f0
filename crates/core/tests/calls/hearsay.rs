//! Acknowledgements come back promptly over relays and carriers.

use rille_core::{CallId, Notice};
use rille_types::{NodeId, NodeSet, TypeDef, TypeId};

use crate::team::*;

/// A team in which each node has written a record of each of five `all` types.
fn busy_team(size: usize, broadcast: bool) -> (Script, Vec<TypeId>) {
    let mut team = Script::new(size, None);
    (team.team.radio.rate_bps, team.team.radio.broadcast) = (1_000_000, broadcast);
    let all = team.team.types[ALL.index()].clone();
    team.team.types = (0..5).map(|kind| TypeDef { name: format!("t{kind}"), ..all.clone() }).collect();
    team.disks.iter_mut().zip(0..).for_each(|(disk, node)| {
        *disk = rille_log::SimDisk::new(node.into());
        rille_core::Node::format(&team.team, NodeId(node), std::sync::Arc::new(disk.clone())).unwrap();
    });
    (0..size).for_each(|node| team.restart(node));
    let kinds: Vec<_> = (0..5).map(TypeId).collect();
    (0..size).for_each(|node| kinds.iter().for_each(|kind| _ = team.write(node, *kind, "", b"x")));
    team.run(10);
    (team, kinds)
}

/// Node 0 writes a record of each type, and waits for the last node to have it.
fn write_and_wait(team: &mut Script, kinds: &[TypeId]) -> Vec<CallId> {
    let last = NodeId(team.nodes.len() as u8 - 1);
    let wait = |kind: &TypeId| {
        let receipt = team.write(0, *kind, "", b"y");
        team.nodes[0].wait_received(team.now, receipt, last).unwrap()
    };
    kinds.iter().map(wait).collect()
}

fn open(team: &Script, calls: &[CallId]) -> usize {
    calls.iter().filter(|call| !team.notices[0].contains(&Notice::Replicated(**call))).count()
}

fn meet(team: &mut Script, nodes: &[usize], seconds: u64) {
    team.group(&[]);
    team.run(40);
    team.group(nodes);
    team.run(seconds);
}

#[test]
fn a_mule_brings_all_acknowledgements_back_in_one_short_contact() {
    for (broadcast, sleeps) in [(true, false), (true, true), (false, false)] {
        let (mut team, kinds) = busy_team(8, broadcast);
        meet(&mut team, &[0, 1], 10);
        let calls = write_and_wait(&mut team, &kinds);
        team.run(5);
        meet(&mut team, &[1, 2, 3, 4, 5, 6, 7], 20);
        meet(&mut team, &[], 0);
        if sleeps {
            team.restart(1);
        }
        meet(&mut team, &[0, 1], 10);
        assert_eq!(open(&team, &calls), 0, "broadcast: {broadcast}, sleeps: {sleeps}");
    }
}

#[test]
fn acknowledgements_come_back_over_two_mules() {
    let (mut team, kinds) = busy_team(8, true);
    meet(&mut team, &[0, 1], 5);
    let calls = write_and_wait(&mut team, &kinds);
    team.run(5);
    for nodes in [&[1, 2][..], &[2, 3, 4, 5, 6, 7], &[1, 2], &[0, 1]] {
        meet(&mut team, nodes, 15);
    }
    assert_eq!(open(&team, &calls), 0);
}

#[test]
fn a_wait_asks_for_an_acknowledgement_that_was_told_in_vain() {
    let (mut team, kinds) = busy_team(8, true);
    meet(&mut team, &[0, 1], 5);
    let receipts: Vec<_> = kinds.iter().map(|kind| team.write(0, *kind, "", b"y")).collect();
    team.run(5);
    meet(&mut team, &[1, 2, 3, 4, 5, 6, 7], 20);
    meet(&mut team, &[0, 1], 0);
    // Node 0 gets just enough frames to stay a neighbour.
    for _ in 0..20 {
        team.cut = Vec::new();
        (0..300).for_each(|_| team.step());
        team.cut = vec![(1, 0)];
        (0..800).for_each(|_| team.step());
    }
    team.cut = Vec::new();
    let wait = |receipt| team.nodes[0].wait_received(team.now, receipt, NodeId(7)).unwrap();
    let calls: Vec<_> = receipts.into_iter().map(wait).collect();
    team.run(6);
    assert_eq!(open(&team, &calls), 0);
}

#[test]
fn acknowledgements_come_back_along_a_chain_in_which_every_node_writes() {
    let (mut team, kinds) = busy_team(6, true);
    let pairs = (0..6).flat_map(|a| (0..6).map(move |b| (a, b)));
    team.cut = pairs.filter(|&(a, b): &(usize, usize)| a.abs_diff(b) > 1).collect();
    team.run(15);
    (1..6).for_each(|node| kinds.iter().for_each(|kind| _ = team.write(node, *kind, "", b"y")));
    let calls = write_and_wait(&mut team, &kinds);
    team.run(20);
    assert_eq!(open(&team, &calls), 0);
}

#[test]
fn an_acknowledgement_comes_from_a_recipient_that_has_just_moved_behind_a_relay() {
    // If the recipient is the first to notice, the relay tells a writer that still takes it for a neighbour.
    for (broadcast, lead) in [(true, 0), (false, 0), (true, 1), (true, 2), (false, 2)] {
        let (mut team, kinds) = busy_team(4, broadcast);
        kinds.iter().for_each(|kind| team.team.types[kind.index()].to = Some(NodeSet::of(NodeId(3))));
        (0..4).for_each(|node| team.restart(node));
        team.run(40);
        team.cut = vec![(0, 3)];
        team.run(lead);
        team.cut = vec![(0, 3), (3, 0)];
        let receipts: Vec<_> = kinds.iter().map(|kind| team.write(0, *kind, "", b"y")).collect();
        let wait = |receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        let calls: Vec<_> = receipts.into_iter().map(wait).collect();
        team.run(10);
        assert_eq!(open(&team, &calls), 0, "broadcast: {broadcast}, lead: {lead}");
    }
}

#[test]
fn probes_cross_a_relay_whose_two_links_fade_in_turn() {
    let mut team = Script::new(3, None);
    team.run(3);
    meet(&mut team, &[0, 1], 5);
    let receipts: Vec<_> = (0..12).map(|key| team.write(0, LATEST, &key.to_string(), b"rock")).collect();
    team.run(2);
    for key in ["0", "11"] {
        team.nodes[1].delete(team.now, team.wall_ms, LATEST, key, 0).unwrap();
    }
    team.run(2);
    let wait =
        |receipt: &rille_core::Receipt| team.nodes[0].wait_received(team.now, receipt.clone(), NodeId(2));
    let calls: Vec<_> = receipts[1..11].iter().map(wait).map(Result::unwrap).collect();
    for side in [0, 2].repeat(4) {
        team.group(&[side, 1]);
        team.run(10);
    }
    assert_eq!(open(&team, &calls), 0);
}

/// Node 0 has been restored two hops from node 2, and has missed a second and a half of its relay's news.
fn restored_behind_a_relay(fade_at: u64) -> (Script, Vec<TypeId>) {
    let (mut team, kinds) = busy_team(3, true);
    let write = |team: &mut Script| kinds.iter().for_each(|kind| _ = team.write(0, *kind, "", b"x"));
    // The backup does not know that node 2 has these.
    team.group(&[]);
    write(&mut team);
    let backup = team.disks[0].copy_files();
    team.group(&[0, 1, 2]);
    for _ in 0..12 {
        team.restart(0);
        write(&mut team);
    }
    team.run(10);
    team.group(&[1, 2]);
    team.run(6);
    team.replace_disk(0, backup);
    team.group(&[0, 1, 2]);
    team.cut = vec![(0, 2), (2, 0)];
    team.run_lossy(fade_at, 0, 0);
    team.cut.push((1, 0));
    team.run_lossy(1500, 0, 0);
    team.cut.pop();
    (team, kinds)
}

#[test]
fn a_wait_asks_for_a_distant_nodes_acknowledgement_of_what_preceded_a_restore() {
    for fade_at in [50, 150, 300, 450] {
        let (mut team, kinds) = restored_behind_a_relay(fade_at);
        let calls = write_and_wait(&mut team, &kinds);
        team.run(8);
        assert_eq!(open(&team, &calls), 0, "{fade_at}");
    }
}

#[test]
fn a_distant_nodes_acknowledgement_covers_what_preceded_a_restore() {
    for fade_at in [50, 150, 300, 450] {
        let (mut team, kinds) = restored_behind_a_relay(fade_at);
        let receipts: Vec<_> = kinds.iter().map(|kind| team.write(0, *kind, "", b"y")).collect();
        team.run(8);
        // No question gets an answer now.
        team.group(&[]);
        let wait = |receipt| team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
        let calls: Vec<_> = receipts.into_iter().map(wait).collect();
        team.step();
        assert_eq!(open(&team, &calls), 0, "{fade_at}");
    }
}

/// A line of three whose ends also get a tenth of each other's frames. Both write poses.
fn run_faint(team: &mut Script, pose: rille_types::TypeId, seconds: u64, rng: &mut impl rand::Rng) {
    for step in 0..seconds * 500 {
        team.cut = [(0, 2), (2, 0)].into_iter().filter(|_| rng.random_bool(0.9)).collect();
        if step % 50 == 0 {
            [0, 2].into_iter().for_each(|node| _ = team.call_write(node, pose, &[("pose", b"here")]));
        }
        team.step();
    }
}

#[test]
fn a_faint_link_beside_good_ones_holds_up_no_wait_and_leaves_nothing_owed() {
    let mut slow = Vec::new();
    for seed in 0..8 {
        let mut team = Script::new(3, None);
        team.team.radio.broadcast = seed % 2 == 0;
        let pose = team.add_urgent_type(rille_types::Policy::Latest, std::time::Duration::from_secs(2));
        let mut rng: rand_pcg::Pcg64 = rand::SeedableRng::seed_from_u64(seed);
        team.run(6);
        team.group(&[0, 1]);
        let mut receipts =
            Vec::from_iter((0..20).map(|key| team.write(0, LATEST, &key.to_string(), b"value")));
        (0..2).for_each(|_| _ = team.write(0, LATEST, "busy", b"value"));
        team.run(10);
        team.in_range.fill(true);
        run_faint(&mut team, pose, 15, &mut rng);
        for round in 0..4 {
            receipts.push(team.write(0, ALL, "", &[1; 20_000]));
            let wait = |receipt| {
                Notice::Replicated(team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap())
            };
            let answers = Vec::from_iter(receipts.drain(..).map(wait));
            let is_settled = |_: &u64| {
                run_faint(&mut team, pose, 1, &mut rng);
                answers.iter().all(|answer| team.notices[0].contains(answer))
            };
            let seconds = (1..60).find(is_settled).unwrap_or(60);
            slow.extend((seconds > 8).then_some((seed, round, seconds)));
        }
    }
    assert_eq!(slow, [], "seed, round and seconds");
}
