//! A wait ends when a node has the record, and not when it has only skipped its place.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rille_content::{Content, Source};
use rille_core::{CallId, Notice};
use rille_log::SimDisk;
use rille_types::{NodeId, Policy};

use crate::team::*;

fn delete(team: &mut Script, node: usize, key: &str) {
    let call = team.nodes[node].delete(team.now, team.wall_ms, LATEST, key, 0).unwrap();
    team.receipts(node, call);
}

/// Writes values that take about a second of air.
pub fn backlog(team: &mut Script, node: usize) {
    for tile in 0..100 {
        let noise: Vec<u8> = rand_pcg::Pcg64::seed_from_u64(tile).random_iter().take(20_000).collect();
        team.write(node, LATEST, &format!("other-{tile}"), &noise);
    }
}

/// Leaves only `nodes` in range, until the first of them has the start of a [`backlog`].
fn short_contact(team: &mut Script, nodes: [usize; 2]) {
    team.group(&[]);
    team.run(10);
    team.group(&nodes);
    while team.get(nodes[0], LATEST, "other-5").is_none() {
        team.step();
    }
    team.group(&[]);
}

pub fn run_until_answer(team: &mut Script, node: usize, call: CallId) {
    let end = team.now + std::time::Duration::from_secs(60);
    while !team.notices[node].contains(&Notice::Replicated(call)) {
        assert!(team.now < end, "{:?}", team.notices[node]);
        team.step();
    }
}

/// Node 0 has written a tile, whose next version is a delta. Node 1 has deleted it, and dropped it as a base.
fn dropped_base() -> (Script, Vec<u8>) {
    let (mut team, mut source) = (Script::new(2, None), Source::new(Content::Terrain, 16 << 10, 1));
    team.team.types[LATEST.index()].compress = true;
    (0..2).for_each(|node| team.restart(node));
    team.write(0, LATEST, "tile", &source.next_version());
    team.run(5);
    team.group(&[]);
    team.run(10);
    delete(&mut team, 1, "tile");
    backlog(&mut team, 1);
    delete(&mut team, 1, "tile");
    short_contact(&mut team, [0, 1]);
    // Only the acknowledgement crosses.
    (team.in_range, team.cut) = (vec![true; 2], vec![(1, 0)]);
    team.run(1);
    team.cut.clear();
    team.group(&[]);
    team.run(70);
    team.wall_ms += 1000;
    (team, source.next_version())
}

#[test]
fn a_delta_whose_base_a_teammate_has_dropped_is_replicated_only_by_a_copy() {
    for is_named in [false, true] {
        let (mut team, tile) = dropped_base();
        let receipt = team.write(0, LATEST, "tile", &tile);
        let call = match is_named {
            true => team.nodes[0].wait_received(team.now, receipt, NodeId(1)),
            false => team.nodes[0].wait_replicated(team.now, receipt),
        };
        team.group(&[0, 1]);
        run_until_answer(&mut team, 0, call.unwrap());
        assert!(team.get(1, LATEST, "tile") == Some(tile));
    }
}

/// Takes a while to cross.
pub static NEW: [u8; 1 << 20] = [2; _];

/// Node 0 has node 1's "old", and has skipped its [`NEW`] for a deletion that it has not got.
pub fn skipped_for_a_deletion(key: &str) -> (Script, rille_core::Receipt) {
    let mut team = Script::new(4, None);
    team.write(1, LATEST, key, b"old");
    team.run(5);
    team.group(&[1, 2]);
    team.run(10);
    let receipt = team.write(1, LATEST, key, &NEW);
    team.run(10);
    team.group(&[2, 3]);
    backlog(&mut team, 2);
    delete(&mut team, 2, key);
    team.run(10);
    short_contact(&mut team, [0, 2]);
    team.run(10);
    assert_eq!(team.get(0, LATEST, key).unwrap(), b"old");
    (team, receipt)
}

#[test]
fn a_node_that_has_skipped_a_value_for_a_third_nodes_deletion_has_not_received_it() {
    for key in ["key".to_owned(), "long".repeat(60)] {
        let (mut team, receipt) = skipped_for_a_deletion(&key);
        (0..2).for_each(|node| team.restart(node));
        team.group(&[0, 1]);
        let call = team.nodes[1].wait_received(team.now, receipt, NodeId(0)).unwrap();
        run_until_answer(&mut team, 1, call);
        assert!(team.get(0, LATEST, &key).unwrap() == NEW);
    }
    let (mut team, receipt) = skipped_for_a_deletion("key");
    team.group(&[0, 1]);
    let call = team.nodes[1].wait_received(team.now, receipt, NodeId(0)).unwrap();
    run_until_answer(&mut team, 1, call);
    assert!(team.get(0, LATEST, "key").unwrap() == NEW);
}

#[test]
fn a_newcomer_has_not_received_what_was_pruned_before_it_came() {
    let mut team = Script::new(2, BUDGET);
    let pruned = team.write(0, ALL, "", b"before its time");
    while team.history(0, ALL)[0].is_some() || team.history(1, ALL).first() != Some(&None) {
        team.fill(0);
        team.run(5);
    }
    crate::acknowledgements::add_newcomer(&mut team);
    (0..2).for_each(|node| team.restart(node));
    let kept = team.write(0, ALL, "", b"in its time");
    let [pruned, kept] =
        [pruned, kept].map(|receipt| team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap());
    team.run(30);
    let told = &team.notices[0];
    assert!(told.contains(&Notice::Expired(pruned)) && told.contains(&Notice::Replicated(kept)), "{told:?}");
}

#[test]
fn a_skipped_record_is_not_received_although_a_later_run_vouches_for_its_place() {
    for seed in 0..12 {
        let mut team = Script::new(3, BUDGET);
        team.subscribe(0, ALL, rille_core::Start::Cursor("archive".into()));
        let pruned = team.write(0, ALL, "", &[1; 500_000]);
        team.run(5);
        (1..3).for_each(|node| team.prune(node));
        team.write(0, ALL, "", b"between");
        team.run(5);
        team.group(&[]);
        team.run(15);
        // A disk with a hole starts a new run.
        team.restart(0);
        team.damage_first(0, b"between");
        team.history(0, ALL);
        team.run(1);
        let kept = team.write(0, ALL, "", b"kept");
        team.group(&[0, 1, 2]);
        team.run(10);
        // Only an observer skips what an absent teammate holds.
        team.team.roles.set(NodeId(3), rille_types::Role::Observer);
        crate::acknowledgements::add_newcomer(&mut team);
        (0..3).for_each(|node| team.restart(node));
        team.group(&[1, 3]);
        team.run(45);
        assert_eq!(team.history(3, ALL), [None, Some(b"between".to_vec()), Some(b"kept".to_vec())]);
        // Its next boot speaks only of the last run.
        team.restart(3);
        team.group(&[0, 3]);
        let [pruned, kept] =
            [pruned, kept].map(|receipt| team.nodes[0].wait_received(team.now, receipt, NodeId(3)).unwrap());
        team.run_lossy(3_000, 50, seed);
        team.run(15);
        let told = &team.notices[0];
        assert!(told.contains(&Notice::Expired(pruned)), "seed {seed}: {told:?}");
        assert!(told.contains(&Notice::Replicated(kept)), "seed {seed}: {told:?}");
    }
}

/// Node 0 writes a key at 20 Hz.
fn rewrite(team: &mut Script, versions: Range<u32>) -> Vec<rille_core::Receipt> {
    let write = |version: u32| {
        (0..24).for_each(|_| team.step());
        team.write(0, LATEST, "battery", &version.to_le_bytes())
    };
    versions.map(write).collect()
}

#[test]
fn waits_on_a_busy_key_end_while_it_is_being_rewritten() {
    let mut team = Script::new(3, None);
    team.cut = vec![(0, 2), (2, 0)];
    team.run(5);
    let mut calls = Vec::new();
    for receipt in rewrite(&mut team, 0..30).split_off(25) {
        let node = &mut team.nodes[0];
        calls.push(node.wait_replicated(team.now, receipt.clone()).unwrap());
        calls.extend([1, 2].map(|to| node.wait_received(team.now, receipt.clone(), NodeId(to)).unwrap()));
    }
    rewrite(&mut team, 30..400);
    calls.retain(|call| !team.notices[0].contains(&Notice::Replicated(*call)));
    assert_eq!(calls, []);
}

#[test]
fn a_receipt_comes_by_a_relay_if_the_direct_link_works_only_one_way() {
    for mut team in [Script::new(3, None), Script::new(3, None).without_broadcast()] {
        team.run(3);
        team.cut = vec![(0, 2)];
        team.run(10);
        let receipt = team.write(0, ALL, "", b"finding");
        let call = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
        run_until_answer(&mut team, 0, call);
    }
}

#[test]
fn a_receipt_comes_along_a_line_whose_far_end_is_heard_one_way() {
    let mut team = Script::new(4, None).without_broadcast();
    team.run(3);
    team.cut = vec![(0, 2), (2, 0), (1, 3), (3, 1), (0, 3)];
    team.run(10);
    let receipt = team.write(0, ALL, "", b"finding");
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(3)).unwrap();
    team.run(20);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
}

#[test]
fn a_time_sensitive_record_that_arrives_two_hops_away_is_not_called_lost() {
    let mut team = Script::new(3, None);
    let command = team.add_urgent_type(Policy::All, std::time::Duration::from_secs(10));
    team.cut = vec![(0, 2), (2, 0)];
    team.run(5);
    let receipt = team.write(0, command, "", b"drill");
    let call = team.nodes[0].wait_received(team.now, receipt.clone(), NodeId(2)).unwrap();
    team.run(2);
    assert_eq!(team.history(2, command), records(["drill"]));
    team.run(10);
    let late = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
    team.step();
    assert_eq!(team.answers(0), [Notice::Replicated(call), Notice::Unconfirmed(late)]);
}

/// Node 2 is retired, and has not heard of anything since the team was together.
pub fn with_one_retired() -> Script {
    let mut team = Script::new(3, None);
    team.run(5);
    team.group(&[0, 1]);
    team.nodes[0].claim(team.now, rille_claims::Request::Retire(NodeId(2))).unwrap();
    team.run(10);
    team
}

#[test]
fn a_wait_for_a_retired_node_ends_though_nobody_is_in_range() {
    let mut team = with_one_retired();
    team.group(&[]);
    let receipt = team.write(0, ALL, "", b"finding");
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
    team.run(2);
    assert!(team.notices[0].contains(&Notice::Unconfirmed(call)));
}

#[test]
fn a_wait_between_deleted_values_ends_over_carriers_that_sleep() {
    let mut team = Script::new(4, None);
    team.run(5);
    team.group(&[0, 1]);
    team.run(10);
    let receipts = ["1", "2", "3"].map(|key| team.write(0, LATEST, key, b"tile"));
    team.run(2);
    ["1", "3"].into_iter().for_each(|key| delete(&mut team, 1, key));
    let call = team.nodes[0].wait_received(team.now, receipts[1].clone(), NodeId(3)).unwrap();
    team.run(2);
    for first in [1, 2, 1, 0].repeat(2) {
        team.group(&[]);
        team.run(40);
        (1..3).for_each(|carrier| team.restart(carrier));
        team.group(&[first, first + 1]);
        team.run(18);
    }
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

#[test]
fn a_wait_that_needs_a_probe_ends_whatever_the_length_of_its_key_and_after_a_restart() {
    for length in [64, 65, 255] {
        let mut team = Script::new(2, None);
        let keys = ['a', 'b', 'c'].map(|last| format!("{}{last}", "k".repeat(length - 1)));
        let [_, receipt, _] = keys.each_ref().map(|key| team.write(0, LATEST, key, b"value"));
        team.run(5);
        for key in [&keys[0], &keys[2]] {
            team.nodes[1].delete(team.now, team.wall_ms, LATEST, key, 0).unwrap();
        }
        team.run(10);
        team.restart(1);
        let call = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
        team.run(10);
        assert_eq!(team.notices[0], [Notice::Replicated(call)], "{length} bytes");
    }
}

#[test]
fn a_delta_that_a_teammate_fails_to_read_is_not_replicated_before_it_has_found_the_base() {
    let (mut team, tile) = dropped_base();
    let receipt = team.write(0, LATEST, "tile", &tile);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.fail_reads(1, 0..u64::MAX);
    team.group(&[0, 1]);
    team.run(5);
    assert!(!team.notices[0].iter().any(|notice| matches!(notice, Notice::Replicated(of) if *of == call)));
    team.disks[1].mend_reads();
    run_until_answer(&mut team, 0, call);
    assert!(team.get(1, LATEST, "tile") == Some(tile));
}

#[test]
fn a_wait_is_not_called_overtaken_when_its_successor_returns_as_a_copy() {
    let mut team = Script::new(3, None);
    team.run(5);
    let receipt = team.write(0, LATEST, "key", b"first");
    team.run(7);
    let backup = team.disks[0].copy_files();
    team.write(0, LATEST, "key", b"second");
    team.run(5);
    team.group(&[0, 2]);
    backlog(&mut team, 0);
    team.write(0, LATEST, "key", b"a successor that stays away");
    team.run(10);
    team.group(&[]);
    team.replace_disk(0, backup);
    team.run(10);
    team.group(&[0, 2]);
    while team.history(0, LATEST).len() < 5 {
        team.step();
    }
    team.group(&[0, 1]);
    team.run(40);
    assert_eq!(team.get(0, LATEST, "key").unwrap(), b"second");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    run_until_answer(&mut team, 0, call);
}

#[test]
fn a_relay_whose_answer_was_lost_sends_it_along_the_way_of_the_next_question() {
    let line = |nodes: &[usize]| {
        let is_link = |a, b| nodes.windows(2).any(|pair| pair == [a, b] || pair == [b, a]);
        (0..4).flat_map(|a| (0..4).map(move |b| (a, b))).filter(|(a, b)| !is_link(*a, *b)).collect()
    };
    let mut team = Script::new(4, None);
    team.cut = line(&[0, 2, 3]);
    let receipt = team.write(0, LATEST, "key", b"value");
    team.run(10);
    team.restart(0);
    team.run(10);
    team.cut.push((2, 0));
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(3)).unwrap();
    team.run(3);
    assert_eq!(team.notices[0], []);
    team.cut = line(&[0, 1, 2, 3]);
    team.run(15);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
}

#[test]
fn debts_to_far_nodes_end_without_a_wait_although_acknowledgements_are_lost() {
    let mut team = Script::new(5, None);
    let write_everywhere = |team: &mut Script| {
        for (node, kind) in (0..5).flat_map(|node| [(node, ALL), (node, LATEST)]) {
            team.write(node, kind, "key", b"record");
        }
    };
    team.write(4, ALL, "", &vec![1; 3 << 20]);
    write_everywhere(&mut team);
    team.run(10);
    // Only the first node hears that the last lacks its own records, and does not hear that it has them again.
    team.group(&[0, 4]);
    team.replace_disk(4, SimDisk::new(9));
    team.run_lossy(700, 0, 0);
    team.group(&[0, 1, 2, 3, 4]);
    team.line_up();
    team.run(30);
    team.cut.push((3, 2));
    write_everywhere(&mut team);
    team.run(2);
    team.cut.pop();
    team.run(25);
    for node in &mut team.nodes {
        let peers = node.status(team.now).peers;
        assert!(peers.iter().all(|peer| peer.owed_key == 0), "{peers:?}");
    }
}

#[test]
fn a_wait_fetches_an_acknowledgement_that_has_got_stuck_three_hops_away() {
    let mut team = Script::new(5, None);
    team.line_up();
    for (node, kind) in (0..5).flat_map(|node| [(node, ALL), (node, LATEST)]) {
        team.write(node, kind, "key", b"makes the tour of all figures long");
    }
    team.run(10);
    for _ in 0..3 {
        team.cut.push((3, 2));
        let receipt = team.write(0, ALL, "", b"record");
        team.run(2);
        team.cut.pop();
        let call = team.nodes[0].wait_received(team.now, receipt, NodeId(4)).unwrap();
        team.run(10);
        assert_eq!(std::mem::take(&mut team.notices[0]), [Notice::Replicated(call)]);
    }
}
