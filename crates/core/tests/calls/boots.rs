//! Streams of many boots, and of boots that fork.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_core::{Notice, Start, Token};
use rille_log::SimDisk;

use crate::piles::after_boots;
use crate::team::*;

#[test]
fn missed_boots_cross_as_one_run_in_a_few_frames() {
    let mut team = after_boots(1000);
    team.in_range.fill(true);
    let receipt = team.write(0, ALL, "", b"last");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(5);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
    for node in 0..2 {
        team.restart(node);
        assert_eq!(team.history(node, ALL).iter().flatten().count(), 1001);
        // Each node has a stream of claim messages too.
        assert_eq!(team.nodes[node].run_count(), 3);
    }
    assert_eq!(team.export(1, ALL), team.history(0, ALL));
}

#[test]
fn damage_to_any_one_commit_costs_a_relay_no_boot() {
    for seed in 0..60 {
        let mut team = after_boots(40);
        team.in_range.fill(true);
        team.run(3);
        team.restart(0);
        team.write(0, ALL, "", b"record");
        team.run(3);
        team.disks[1].damage(seed);
        team.restart(1);
        team.run(10);
        assert_eq!(team.history(1, ALL), vec![Some(b"record".to_vec()); 41], "seed {seed}");
    }
}

/// Node 0 restarts, and goes back to backups, while its teammates come and go. So each cuts the forks into other runs.
#[test]
fn every_node_reads_each_branch_of_a_forked_stream_once_and_in_order() {
    for seed in 0..25 {
        let (mut team, mut rng) = (Script::new(3, None), Pcg64::seed_from_u64(seed));
        // For each record, the one before it on its disk.
        let (mut before, mut last, mut backups) = (BTreeMap::new(), None, Vec::new());
        let (mut token, mut read) = (Token::default(), Vec::new());
        for number in 0..30u8 {
            match rng.random_range(0..5) {
                0 => backups.push((team.disks[0].snapshot(), last)),
                1 if !backups.is_empty() => {
                    let (disk, last_there) = &backups[rng.random_range(0..backups.len())];
                    last = *last_there;
                    team.replace_disk(0, disk.snapshot());
                }
                2 => team.restart(rng.random_range(0..3)),
                _ => {}
            }
            team.in_range = vec![true, false, false];
            let receipt = team.write(0, ALL, "", &vec![number; rng.random_range(1..3000)]);
            let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
            before.insert(number, last.replace(number));
            // Every record reaches one teammate, so none is lost.
            team.in_range[rng.random_range(1..3)] = true;
            let step = |_| {
                team.step();
                team.notices[0].contains(&Notice::Replicated(call))
            };
            assert!((0..5000).any(step), "seed {seed}, record {number}");
            let (subscription, _) = team.subscribe(1, ALL, Start::Token(token.clone()));
            for event in team.drain(1, subscription) {
                token.advance(&event);
                read.push(event.record.map(|record| record.payload.to_vec()));
            }
            team.nodes[1].unsubscribe(subscription);
        }
        team.in_range.fill(true);
        team.run(20);
        read.extend(team.events(1, ALL, Start::Token(token)));
        (0..3).for_each(|node| team.restart(node));
        for events in (0..3).map(|node| team.history(node, ALL)).chain([read]) {
            let numbers: Vec<_> = events.iter().map(|payload| payload.as_ref().expect("no gap")[0]).collect();
            let place = |number: u8| numbers.iter().position(|other| *other == number);
            let is_in_order =
                |(number, earlier): (&u8, &Option<u8>)| earlier.and_then(place) < place(*number);
            assert!(numbers.len() == 30 && before.iter().all(is_in_order), "seed {seed}: {numbers:?}");
        }
        team.run(10);
        for node in 0..3 {
            let owed: u64 = team.nodes[node].status(team.now).peers.iter().map(|peer| peer.owed_key).sum();
            assert_eq!(owed, 0, "seed {seed}");
        }
    }
}

#[test]
fn an_empty_disk_regains_its_own_boots_as_one_run() {
    let mut team = after_boots(300);
    team.in_range.fill(true);
    team.run(3);
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    assert_eq!(team.history(0, ALL).iter().flatten().count(), 300);
    assert_eq!(team.nodes[0].run_count(), 4);
}

#[test]
fn each_pruned_boot_has_a_gap_of_its_own() {
    let mut team = Script::new(2, BUDGET);
    for _ in 0..3 {
        team.restart(0);
        team.write(0, ALL, "", b"pruned");
    }
    team.run(3);
    team.prune(1);
    assert_eq!(team.history(1, ALL), [None, None, None]);
}

#[test]
fn an_acknowledgement_of_bytes_that_damage_has_taken_does_not_count_for_the_next_boots() {
    let mut team = Script::new(2, None);
    team.write(0, ALL, "", b"first");
    team.write(0, ALL, "", &[0xa5; 100]);
    // Long enough for the acknowledgement to be saved.
    team.run(45);
    team.in_range[1] = false;
    team.damage_first(0, &[0xa5; 100]);
    team.restart(0);
    let receipt = team.write(0, ALL, "", b"next");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(5);
    assert_eq!(team.notices[0], []);
    team.in_range[1] = true;
    team.run(10);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
    assert_eq!(team.history(0, ALL), [Some(b"first".into()), Some(vec![0xa5; 100]), Some(b"next".into())]);
}
