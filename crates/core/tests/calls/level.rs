//! Connected nodes end with the same values, and say that they are in step only then.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_core::{Keys, Notice, Read, Receipt, Start, Values, Want};
use rille_log::SimDisk;
use rille_types::{NodeId, Time};

use crate::team::*;
use crate::waits::{NEW, backlog, skipped_for_a_deletion, with_one_retired};

fn try_read(team: &mut Script, node: usize) -> Option<Values> {
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
    team.nodes[node].read(team.now, &read).ok()
}

/// The key's value when a node first says that it is in step. `meanwhile` is called at each step.
fn first_in_step(team: &mut Script, node: usize, mut meanwhile: impl FnMut(&mut Script)) -> Option<Vec<u8>> {
    let end = team.now + Duration::from_secs(120);
    loop {
        if let Some(mut values) = try_read(team, node).filter(|values| values.in_step) {
            return values.records.pop().map(|record| record.payload.into());
        }
        assert!(team.now < end, "it is never in step");
        team.step();
        meanwhile(team);
    }
}

/// Node 2 has node 0's "first". Node 3 has skipped it for a value that lies behind a backlog, and has yet to get that.
pub fn skipped_for_a_successor(is_emptied: bool) -> Script {
    let mut team = Script::new(4, None);
    team.run(5);
    team.group(&[0, 1, 2]);
    team.run(10);
    team.write(0, LATEST, "key", b"first");
    team.run(5);
    team.group(&[0, 1]);
    backlog(&mut team, 0);
    team.write(0, LATEST, "key", b"second");
    team.run(10);
    if is_emptied {
        team.replace_disk(3, SimDisk::new(9));
    }
    team.group(&[]);
    team.run(10);
    team.group(&[0, 3]);
    while team.history(3, LATEST).len() < 5 {
        team.step();
    }
    team.group(&[]);
    team.run(10);
    team
}

#[test]
fn a_node_gets_the_value_that_it_has_skipped_while_its_successor_is_away() {
    let mut team = skipped_for_a_successor(false);
    team.group(&[2, 3]);
    team.run(30);
    assert_eq!(team.get(3, LATEST, "key").unwrap(), b"first");
}

/// Has `node` write a new key ten times a second, and delete it if `deletes`.
fn churn(team: &mut Script, node: usize, deletes: bool, seconds: u64) {
    for turn in 0..seconds * 10 {
        let key = format!("scratch-{turn}");
        team.call_write(node, LATEST, &[(&key, b"x")]).unwrap();
        (0..25).for_each(|_| team.step());
        if deletes {
            team.nodes[node].delete(team.now, team.wall_ms, LATEST, &key, 0).unwrap();
        }
        (0..25).for_each(|_| team.step());
    }
}

#[test]
fn a_node_gets_the_value_that_it_has_skipped_while_other_keys_are_being_deleted() {
    for deleter in [2, 3] {
        let mut team = skipped_for_a_successor(false);
        churn(&mut team, deleter, true, 1);
        team.group(&[2, 3]);
        churn(&mut team, deleter, true, 40);
        assert_eq!(team.get(3, LATEST, "key").unwrap(), b"first");
    }
}

#[test]
fn a_neighbour_that_insists_on_another_stream_in_the_same_rhythm_keeps_no_value_away() {
    for phase in 0..9 {
        let mut team = skipped_for_a_successor(false);
        (0..phase * 137).for_each(|_| team.step());
        churn(&mut team, 3, true, 1);
        team.group(&[2, 3]);
        churn(&mut team, 3, true, 40);
        assert_eq!(team.get(3, LATEST, "key"), Some(b"first".into()), "{phase}");
    }
}

#[test]
fn a_node_gets_the_value_whose_successor_is_lost_while_its_origin_goes_on_writing() {
    let mut team = skipped_for_a_successor(false);
    team.replace_disk(1, SimDisk::new(8));
    team.replace_disk(0, SimDisk::new(9));
    team.group(&[0, 2]);
    team.run(20);
    churn(&mut team, 0, false, 1);
    team.group(&[0, 1, 2, 3]);
    churn(&mut team, 0, false, 60);
    assert_eq!(team.get(3, LATEST, "key").unwrap(), b"first");
}

#[test]
fn a_sleep_does_not_put_a_node_in_step_that_has_skipped_a_value() {
    for is_emptied in [false, true] {
        let mut team = skipped_for_a_successor(is_emptied);
        team.restart(3);
        team.group(&[2, 3]);
        assert_eq!(first_in_step(&mut team, 3, |_| ()).unwrap(), b"first");
    }
}

#[test]
fn a_node_that_has_skipped_a_value_for_a_deletion_is_not_in_step_with_one_that_has_it() {
    let (mut team, _) = skipped_for_a_deletion("key");
    team.restart(0);
    team.group(&[0, 1]);
    assert!(first_in_step(&mut team, 0, |_| ()).unwrap() == NEW);
}

/// A team of four on a slow radio, in which all have node 0's value.
fn slow_team_with_a_value(has_broadcast: bool) -> Script {
    let mut team = Script::new(4, None);
    (team.team.radio.rate_bps, team.team.radio.broadcast) = (100_000, has_broadcast);
    (0..4).for_each(|node| team.restart(node));
    team.write(0, LATEST, "key", b"value");
    team.run(20);
    team
}

fn delete(team: &mut Script, node: usize) {
    let call = team.nodes[node].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
    team.receipts(node, call);
}

/// Asserts that node 3 soon stops saying that its value is in step, and then drops it within `seconds`.
fn assert_learns_of_deletion(team: &mut Script, notice_seconds: u64, seconds: u64) {
    assert!(team.get(3, LATEST, "key").is_some(), "it must lack the deletion at first");
    let began = team.now;
    while let Some(values) = try_read(team, 3).filter(|values| !values.records.is_empty()) {
        let waited = (team.now - began).as_secs();
        assert!(!values.in_step || waited < notice_seconds, "it is in step beside a deletion that it lacks");
        assert!(waited < seconds, "it still has the deleted value");
        team.step();
    }
}

#[test]
fn a_node_soon_gets_a_deletion_that_it_has_skipped_for_a_second_one() {
    for has_broadcast in [false, true] {
        let mut team = slow_team_with_a_value(has_broadcast);
        team.group(&[1, 2]);
        delete(&mut team, 1);
        team.run(20);
        team.group(&[0, 1]);
        team.write_all(1, LATEST, &[("a", &[1; 500]), ("b", &[1; 20_000])]).unwrap();
        delete(&mut team, 1);
        team.run(60);
        team.group(&[1, 3]);
        while team.get(3, LATEST, "a").is_none() {
            team.step();
        }
        team.group(&[]);
        team.run(30);
        team.group(&[2, 3]);
        // The first beacon takes up to 5 s.
        assert_learns_of_deletion(&mut team, 8, 12);
        team.run(2);
        assert!(try_read(&mut team, 3).unwrap().in_step);
    }
}

#[test]
fn a_deletion_does_not_wait_for_a_backlog_of_its_type() {
    let mut team = slow_team_with_a_value(true);
    team.write(1, LATEST, "backlog", &vec![1; 2_000_000]);
    delete(&mut team, 1);
    assert_learns_of_deletion(&mut team, 8, 12);
}

#[test]
fn an_emptied_disk_catches_up_while_values_are_rewritten_faster_than_the_radio() {
    let (mut team, mut rng) = (Script::new(2, None), rand_pcg::Pcg64::seed_from_u64(1));
    team.team.radio.rate_bps = 1_000_000;
    (0..2).for_each(|node| team.restart(node));
    team.write(0, LATEST, "key", b"written once");
    let mut steps = 0;
    let mut survey = |team: &mut Script| {
        steps += 1;
        if steps % 10 == 0 {
            // One key is rewritten so often that each version is superseded before its turn comes.
            let tile = format!("tile-{}", rng.random_range(0..200));
            team.call_write(0, LATEST, &[(&tile, &[1; 4000]), ("battery", b"full")]).unwrap();
        }
    };
    for _ in 0..10_000 {
        team.step();
        survey(&mut team);
    }
    team.replace_disk(1, SimDisk::new(9));
    assert_eq!(first_in_step(&mut team, 1, survey).unwrap(), b"written once");
    assert!(team.get(1, LATEST, "battery").is_some());
}

#[test]
fn an_emptied_disk_catches_up_soon_while_some_of_many_keys_are_rewritten() {
    let (mut team, mut rng) = (Script::new(3, None), rand_pcg::Pcg64::seed_from_u64(1));
    team.team.radio.rate_bps = 3_000_000;
    (0..3).for_each(|node| team.restart(node));
    let keys: Vec<_> = (0..30_000).map(|key| key.to_string()).collect();
    team.write_all(1, LATEST, &keys.iter().map(|key| (&**key, &b"x"[..])).collect::<Vec<_>>()).unwrap();
    team.run(10);
    // A void for a deletion does not say where its successor lies.
    team.nodes[2].delete(team.now, team.wall_ms, LATEST, "0", 0).unwrap();
    team.run(2);
    team.replace_disk(0, SimDisk::new(9));
    let began = team.now;
    first_in_step(&mut team, 0, |team| {
        team.call_write(1, LATEST, &[(&keys[rng.random_range(1..keys.len())], b"y")]).unwrap();
    });
    assert!(team.now - began < Duration::from_secs(27), "{:?}", team.now - began);
}

#[test]
fn the_keys_behind_a_hole_are_entered_in_steps_and_all_before_the_node_is_in_step() {
    const KEYS: usize = 40_000;
    let mut team = Script::new(3, None);
    team.write(0, LATEST, "first", b"");
    team.run(3);
    team.group(&[1]);
    team.run(10);
    let keys: Vec<_> = (1..KEYS).map(|key| key.to_string()).chain(["key".into()]).collect();
    let receipts =
        team.write_all(0, LATEST, &Vec::from_iter(keys.iter().map(|key| (&**key, &b"x"[..])))).unwrap();
    // Node 2 returns when most of the keys have crossed, and its hole is the last thing to be filled.
    let (subscription, _) = team.subscribe(1, LATEST, Start::Now);
    team.group(&[0, 1]);
    while team.drain(1, subscription).is_empty() {
        team.step();
    }
    team.restart(2);
    let (subscription, _) = team.subscribe(2, LATEST, Start::Now);
    let call = team.nodes[0].wait_received(team.now, receipts[KEYS - 1].clone(), NodeId(2)).unwrap();
    team.group(&[0, 1, 2]);
    let mut counts = Vec::new();
    let value = first_in_step(&mut team, 2, |team| counts.push(team.drain(2, subscription).len()));
    assert!(value.is_some() && counts.iter().sum::<usize>() == KEYS, "it is in step too early");
    assert!(counts.iter().all(|count| *count <= 2 * 4096), "{:?} in one step", counts.iter().max());
    team.run(10);
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

#[test]
fn values_that_are_rewritten_between_sleeps_out_of_range_cross_once() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"home");
    team.run(5);
    team.group(&[]);
    team.run(10);
    for round in 1..=6 {
        team.write(0, LATEST, "key", &[round; 100_000]);
        team.restart(0);
    }
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!(team.get(1, LATEST, "key").unwrap()[0], 6);
    assert!(team.nodes[0].counters().sent.bulk < 150_000);
}

#[test]
fn two_slow_neighbours_both_go_on_getting_versions_of_a_large_busy_key() {
    for is_relayed in [false, true] {
        let (mut team, mut rng) = (Script::new(4, None), rand_pcg::Pcg64::seed_from_u64(1));
        team.team.radio.rate_bps = 1_000_000;
        (0..4).for_each(|node| team.restart(node));
        if is_relayed {
            team.cut = vec![(0, 2), (0, 3), (2, 0), (3, 0)];
        }
        let mut versions = [BTreeSet::new(), BTreeSet::new()];
        for version in 0..80 {
            team.call_write(0, LATEST, &[("key", &[version; 100_000])]).unwrap();
            for _ in 0..750 {
                (2..4).for_each(|node| team.in_range[node] = rng.random());
                team.step();
            }
            for (node, versions) in (2..).zip(&mut versions) {
                versions.extend(team.get(node, LATEST, "key").map(|value| value[0]));
            }
        }
        assert!(
            versions.iter().all(|versions| versions.range(20..).count() >= 6),
            "{is_relayed}: {versions:?}"
        );
    }
}

#[test]
fn relays_leave_nothing_to_an_origin_that_the_listener_hears_faintly() {
    for seed in 0..3 {
        let (mut team, mut rng) = (Script::new(4, None), rand_pcg::Pcg64::seed_from_u64(seed));
        team.team.radio.rate_bps = 1_000_000;
        (0..4).for_each(|node| team.restart(node));
        for second in 0..35 {
            if (5..20).contains(&second) {
                team.call_write(0, LATEST, &[("key", &[second; 100_000])]).unwrap();
            }
            for _ in 0..500 {
                team.cut = if rng.random_bool(0.2) { vec![] } else { vec![(0, 3), (3, 0)] };
                team.step();
            }
        }
        assert_eq!(team.get(3, LATEST, "key").map(|value| value[0]), Some(19), "{seed}");
    }
}

#[test]
fn a_node_that_is_slower_than_the_writer_gets_versions_of_a_large_busy_key() {
    let (mut team, mut rng) = (Script::new(3, None), rand_pcg::Pcg64::seed_from_u64(1));
    team.team.radio.rate_bps = 1_000_000;
    (0..3).for_each(|node| team.restart(node));
    let mut versions = BTreeSet::new();
    for version in 0..60 {
        team.call_write(0, LATEST, &[("key", &[version; 100_000])]).unwrap();
        for _ in 0..750 {
            team.in_range[2] = rng.random();
            team.step();
        }
        versions.extend(team.get(2, LATEST, "key").map(|value| value[0]));
    }
    assert!(versions.len() >= 5, "{versions:?}");
    team.in_range[2] = false;
    team.run(40);
    assert_eq!([0, 1].map(|node| team.export(node, LATEST).iter().flatten().count()), [1, 1]);
}

#[test]
fn a_large_value_that_a_node_has_begun_is_sent_no_further_once_its_key_is_deleted() {
    for (deleter, is_rewritten) in [(0, false), (0, true), (1, false)] {
        let mut team = Script::new(3, None);
        team.team.radio.rate_bps = 1_000_000;
        (0..3).for_each(|node| team.restart(node));
        team.group(&[0, 1]);
        team.write(0, LATEST, "key", &vec![1; 2_000_000]);
        team.run(30);
        team.group(&[0, 1, 2]);
        team.run(3);
        if is_rewritten {
            team.write(0, LATEST, "key", b"small");
            team.run(3);
        }
        team.nodes[deleter].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
        team.write(0, LATEST, "next", b"behind it");
        team.run(5);
        assert!(team.get(2, LATEST, "next").is_some(), "{deleter} {is_rewritten}");
    }
}

/// A team on 1 Mbps, in which node 0 has been sending a value of 2 MB for two seconds.
fn sending_a_large_value(size: usize, cut: Vec<(usize, usize)>) -> (Script, Receipt) {
    let mut team = Script::new(size, None);
    (team.team.radio.rate_bps, team.cut) = (1_000_000, cut);
    (0..size).for_each(|node| team.restart(node));
    team.run(3);
    let receipt = team.write(0, LATEST, "key", &vec![1; 2_000_000]);
    team.run(2);
    (team, receipt)
}

#[test]
fn a_large_value_that_nobody_has_yet_is_sent_no_further_once_it_is_deleted_or_small() {
    for case in 0..8 {
        let [is_deleted, is_rewritten, has_slept] = [1, 2, 4].map(|bit| case & bit != 0);
        let (mut team, _) = sending_a_large_value(3, vec![(0, 2), (2, 0)]);
        if has_slept {
            team.run(5);
            team.restart(0);
            team.run(1);
        }
        if is_rewritten {
            team.write(0, LATEST, "key", &vec![2; 2_000_000]);
        }
        match is_deleted {
            true => delete(&mut team, 0),
            false => drop(team.write(0, LATEST, "key", b"small")),
        }
        let before = team.nodes[0].counters().sent.bulk;
        team.write(0, LATEST, "next", b"behind it");
        team.run(4);
        assert!(team.get(2, LATEST, "next").is_some(), "{case}");
        assert_eq!(team.get(2, LATEST, "key"), (!is_deleted).then(|| b"small".into()), "{case}");
        assert!(team.nodes[0].counters().sent.bulk - before < 100_000, "{case}");
    }
}

#[test]
fn a_slower_node_is_not_sent_the_rest_of_a_large_value_that_a_small_one_has_replaced() {
    let (mut team, _) = sending_a_large_value(3, vec![(0, 2), (2, 0), (1, 2), (2, 1)]);
    team.run(30);
    team.cut.clear();
    team.run(3);
    team.write(0, LATEST, "key", b"small");
    team.run(4);
    assert_eq!(team.get(2, LATEST, "key").unwrap(), b"small");
}

#[test]
fn a_large_value_that_only_an_absent_node_has_is_cut_short_and_outlasts_its_origins_disk() {
    for is_lost in [false, true] {
        let (mut team, _) = sending_a_large_value(3, vec![(0, 2), (2, 0), (1, 2), (2, 1)]);
        team.run(30);
        team.cut.clear();
        team.group(&[]);
        team.run(60);
        team.write(0, LATEST, "between", &[1; 300_000]);
        team.write(0, LATEST, "key", b"small");
        team.group(&[0, 2]);
        let before = team.nodes[0].counters().sent.bulk;
        while team.nodes[0].counters().sent.bulk < before + 100_000 {
            team.step();
        }
        if is_lost {
            team.replace_disk(0, rille_log::SimDisk::new(9));
            team.group(&[0, 1, 2]);
            team.run(150);
        }
        team.run(5);
        let expected = Some(if is_lost { 2_000_000 } else { b"small".len() });
        assert_eq!([0, 2].map(|node| team.get(node, LATEST, "key").map(|value| value.len())), [expected; 2]);
    }
}

#[test]
fn a_value_that_was_cut_short_is_not_replicated_until_its_successor_is() {
    let (mut team, receipt) = sending_a_large_value(2, Vec::new());
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.write(0, LATEST, "between", &vec![1; 1_000_000]);
    team.write(0, LATEST, "key", b"small");
    while !team.notices[0].contains(&Notice::Replicated(call)) {
        assert!(team.now < Time::ZERO + Duration::from_secs(60));
        team.step();
    }
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"small");
}

#[test]
fn a_large_busy_key_arrives_though_a_small_value_precedes_each_version() {
    let (mut team, _) = sending_a_large_value(2, Vec::new());
    for _ in 0..25 {
        team.write_all(0, LATEST, &[("key", b"working"), ("key", &vec![2; 2_000_000])]).unwrap();
        team.run(1);
    }
    assert_eq!(team.get(1, LATEST, "key").map(|value| value.len()), Some(2_000_000));
}

#[test]
fn a_deletion_leaves_a_value_of_its_own_version() {
    for (writer, deleter) in [(0, 1), (1, 0)] {
        let mut team = Script::new(2, None);
        team.write(0, LATEST, "key", b"old");
        team.run(5);
        team.group(&[]);
        let call = team.nodes[deleter].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
        let deletion = team.receipts(deleter, call).remove(0);
        assert_eq!(team.write(writer, LATEST, "key", b"later").version, deletion.version);
        team.group(&[0, 1]);
        team.run(10);
        (0..2).for_each(|node| assert_eq!(team.get(node, LATEST, "key").unwrap(), b"later"));
    }
}

#[test]
fn a_retired_node_puts_nobody_in_step() {
    let mut team = with_one_retired();
    team.write(1, LATEST, "key", b"value");
    team.group(&[0, 2]);
    team.restart(0);
    team.run(10);
    assert!(try_read(&mut team, 0).is_none_or(|values| !values.in_step));
    team.group(&[0, 1]);
    assert_eq!(first_in_step(&mut team, 0, |_| ()).unwrap(), b"value");
}

#[test]
fn a_deletion_that_a_held_write_beats_holds_up_no_other_value() {
    let mut team = Script::new(3, None);
    team.run(5);
    team.group(&[]);
    team.nodes[1].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
    team.write(1, LATEST, "goal", b"new goal");
    // Both are behind, so their holds last.
    (0..2).for_each(|node| team.replace_disk(node, team.disks[node].copy_files()));
    team.wall_ms += 1000;
    team.write(0, LATEST, "key", b"held");
    team.group(&[0, 1]);
    team.run(10);
    assert!(team.history(0, LATEST).contains(&Some(b"new goal".to_vec())));
}

#[test]
fn a_copy_goes_once_its_value_is_superseded() {
    let mut team = skipped_for_a_successor(false);
    team.group(&[2, 3]);
    team.run(30);
    team.group(&[0, 1, 2, 3]);
    team.run(70);
    assert!((0..4).all(|node| !team.export(node, LATEST).contains(&Some(b"first".to_vec()))));
}

#[test]
fn nodes_agree_on_two_values_of_one_version_though_one_has_skipped_the_winner() {
    let mut team = Script::new(4, None);
    team.write(0, LATEST, "before", b"the backup");
    team.run(7);
    let backup = team.disks[0].snapshot();
    team.group(&[0, 1, 2]);
    team.run(10);
    let winner = team.write(0, LATEST, "key", b"z");
    team.run(5);
    team.group(&[0, 1]);
    backlog(&mut team, 0);
    team.write(0, LATEST, "key", b"a successor that stays away");
    team.run(10);
    team.group(&[]);
    team.run(10);
    team.group(&[0, 3]);
    while team.history(3, LATEST).len() < 5 {
        team.step();
    }
    team.replace_disk(0, backup);
    assert_eq!(team.write(0, LATEST, "key", b"a").version, winner.version);
    team.run(10);
    assert_eq!(team.get(3, LATEST, "key").unwrap(), b"a");
    team.group(&[2, 3]);
    team.run(60);
    assert_eq!([2, 3].map(|node| team.get(node, LATEST, "key").unwrap()), [b"z"; 2]);
}

#[test]
fn a_retired_node_puts_no_emptied_node_in_step_that_has_yet_to_hear_of_the_retirement() {
    let mut team = Script::new(4, None);
    team.run(5);
    team.nodes[0].claim(team.now, rille_claims::Request::Retire(NodeId(3))).unwrap();
    team.run(10);
    team.group(&[0, 1, 2]);
    backlog(&mut team, 0);
    team.write(0, LATEST, "key", b"value");
    team.run(10);
    team.replace_disk(0, SimDisk::new(9));
    team.group(&[0, 3]);
    team.run(10);
    team.group(&[0, 1]);
    assert_eq!(first_in_step(&mut team, 0, |_| ()).unwrap(), b"value");
}

/// Here no node ever enters both values.
#[test]
fn nodes_agree_on_two_values_of_one_version_though_each_has_skipped_the_other() {
    let mut team = Script::new(5, None);
    team.write(0, LATEST, "before", b"the backup");
    team.run(7);
    let backup = team.disks[0].snapshot();
    let mut versions = Vec::new();
    // In each of node 0's two pasts one node gets the value, and another its successor.
    for (holder, relay, payload) in [(1, 3, b"a"), (2, 4, b"z")] {
        team.group(&[]);
        team.replace_disk(0, backup.snapshot());
        team.group(&[0, holder]);
        team.run(10);
        versions.push(team.write(0, LATEST, "key", payload).version);
        team.run(5);
        team.group(&[0, relay]);
        backlog(&mut team, 0);
        team.write(0, LATEST, "key", b"a successor that stays away");
        team.run(10);
    }
    assert_eq!(versions[0], versions[1]);
    for (holder, relay) in [(1, 4), (2, 3)] {
        team.group(&[]);
        team.run(10);
        team.group(&[holder, relay]);
        while team.history(holder, LATEST).len() < 6 {
            team.step();
        }
    }
    team.group(&[1, 2]);
    team.run(60);
    assert_eq!(team.get(1, LATEST, "key"), team.get(2, LATEST, "key"), "the neighbours disagree");
}

/// Expects node 1 to give the key's `stale` value with `in_step` for a few seconds at most.
fn assert_owns_up(team: &mut Script, stale: &[u8]) {
    team.run(12);
    for _ in 0..50 {
        let values = team.read(1, LATEST, Keys::One("key".into()));
        assert!(!values.in_step || values.records.iter().all(|value| value.payload != stale));
        team.run(1);
    }
}

#[test]
fn a_full_node_is_not_in_step_without_a_deletion() {
    for count in [2000, 3860] {
        let (mut team, value) = (Script::new(2, None), vec![7; 200_000]);
        team.team.disk_budget = Some(1 << 20);
        team.restart(1);
        team.write(0, LATEST, "key", &value);
        team.run(12);
        let keys: Vec<_> = (0..count).map(|key| format!("key/{key:06}")).collect();
        team.write_all(0, LATEST, &Vec::from_iter(keys.iter().map(|key| (key.as_str(), &b"x"[..])))).unwrap();
        team.run(10);
        team.nodes[0].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
        assert_owns_up(&mut team, &value);
    }
}

#[test]
fn a_full_node_is_not_in_step_without_a_neighbours_early_value() {
    let mut team = Script::new(3, None);
    team.team.radio.rate_bps = 1_000_000;
    team.team.types[ALL.index()].to = Some([NodeId(0), NodeId(2)].into_iter().collect());
    team.team.types[ALL.index()].priority = 1;
    for node in 0..3 {
        team.team.disk_budget = BUDGET.filter(|_| node == 1);
        team.restart(node);
    }
    team.write(0, LATEST, "key", b"old");
    team.run(5);
    // The neighbour will not have come further than the full node.
    team.group(&[0, 1]);
    team.write(0, LATEST, "lead", &[7; 300_000]);
    team.run(15);
    for size in [100_000, 5_000] {
        let is_taken = |key| team.write_all(1, NONE, &[(&format!("{size}/{key}"), &vec![7; size])]).is_ok();
        (0..1000).map(is_taken).take_while(|is_taken| *is_taken).for_each(drop);
    }
    team.group(&[0, 2]);
    team.write_all(0, ALL, &[("", &[7; 50_000][..]); 60]).unwrap();
    team.run(3);
    team.write(0, LATEST, "other", &[7; 20_000]);
    team.write(0, LATEST, "key", b"new");
    let want = Want { kind: LATEST, keys: vec!["key".into()], prefixes: Vec::new(), floors: Vec::new() };
    team.nodes[2].want(team.now, want).unwrap();
    while team.nodes[2].early_values() == 0 {
        team.step();
    }
    team.group(&[1, 2]);
    team.run(3);
    assert_owns_up(&mut team, b"old");
    assert_eq!(team.get(2, LATEST, "key"), Some(b"new".into()));
    team.team.disk_budget = None;
    team.restart(1);
    assert_eq!(first_in_step(&mut team, 1, |_| {}), Some(b"new".into()));
}

#[test]
fn a_full_writer_stays_in_step_beside_a_neighbour_that_has_one_of_its_values_early() {
    let mut team = Script::new(2, None);
    team.team.radio.rate_bps = 250_000;
    for node in 0..2 {
        team.team.disk_budget = BUDGET.filter(|_| node == 0);
        team.restart(node);
    }
    team.run(5);
    let mut last = 0;
    while team.write_all(0, LATEST, &[(&(last + 1).to_string(), &[7; 10_000])]).is_ok() {
        last += 1;
    }
    let want = Want { kind: LATEST, keys: vec![last.to_string()], prefixes: Vec::new(), floors: Vec::new() };
    team.nodes[1].want(team.now, want).unwrap();
    team.run(45);
    assert_eq!(team.nodes[1].early_values(), 1);
    assert!(try_read(&mut team, 0).unwrap().in_step);
}

#[test]
fn a_node_is_not_in_step_while_a_skipped_values_successor_is_behind_a_backlog() {
    let mut team = Script::new(4, None);
    team.team.radio.rate_bps = 1_000_000;
    (0..4).for_each(|node| team.restart(node));
    team.write(0, LATEST, "key", b"first");
    team.run(5);
    team.group(&[0, 2, 3]);
    team.write(0, LATEST, "key", b"second");
    team.run(2);
    team.group(&[0, 3]);
    (0..90).for_each(|key| drop(team.write(0, LATEST, &key.to_string(), &vec![7; 50_000])));
    team.write(0, LATEST, "key", b"third");
    team.run(60);
    team.group(&[0, 1]);
    team.run(2);
    team.in_range.fill(true);
    assert_owns_up(&mut team, b"first");
    assert!(team.read(1, LATEST, Keys::One("key".into())).in_step);
}

/// An open bug.
#[test]
#[should_panic(expected = "it still lacks")]
fn a_node_gets_the_value_that_it_has_skipped_while_its_type_has_a_backlog() {
    let mut team = skipped_for_a_successor(false);
    team.team.radio.rate_bps = 100_000;
    (0..4).for_each(|node| team.restart(node));
    let mut random = rand_pcg::Pcg64::seed_from_u64(1);
    for number in 0..900 {
        team.group(if number < 300 { &[] } else { &[2, 3] });
        let tile = Vec::from_iter((0..5000).map(|_| random.random::<u8>()));
        team.write(2, LATEST, &format!("tile-{number}"), &tile);
        team.run_lossy(100, 0, 0);
    }
    assert_eq!(team.get(3, LATEST, "key"), Some(b"first".into()), "it still lacks the value");
}

/// The seconds since node 1 was last level with each teammate.
fn level_ages(team: &mut Script) -> Vec<(usize, u64)> {
    let ages = try_read(team, 1).unwrap().level_with.into_iter();
    ages.map(|(node, age)| (node.index(), age.as_secs())).collect()
}

#[test]
fn a_read_says_with_whom_it_was_level_and_how_long_ago() {
    for team in [Script::new(3, None), Script::new(3, None).without_broadcast()] {
        let mut team = team;
        assert_eq!(level_ages(&mut team), []);
        team.write(0, LATEST, "key", b"value");
        team.run(300);
        let ages = level_ages(&mut team);
        assert!(ages.len() == 2 && ages.iter().all(|(_, age)| *age <= 40), "{ages:?}");
        team.group(&[1, 2]);
        team.nodes[0].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
        team.run(100);
        assert_eq!(team.get(1, LATEST, "key").unwrap(), b"value");
        let ages = level_ages(&mut team);
        assert!(matches!(ages[..], [(2, ..=40), (0, 100..=140)]), "{ages:?}");
        team.group(&[0, 1]);
        let deleted_at = team.now - Duration::from_secs(100);
        for _ in 0..10_000 {
            team.step();
            let values = try_read(&mut team, 1).unwrap();
            let age = values.level_with.iter().find(|(node, _)| node.index() == 0).unwrap().1;
            assert!(values.records.is_empty() || team.now - age <= deleted_at);
        }
        assert!(matches!(level_ages(&mut team)[..], [(0, ..=20), (2, 20..)]));
    }
}

#[test]
fn a_node_is_soon_in_step_with_a_neighbour_that_loses_the_value_that_it_has_listed() {
    let mut team = skipped_for_a_successor(false);
    team.damage_first(2, b"first");
    team.restart(3);
    team.group(&[2, 3]);
    let began = team.now;
    assert_eq!(first_in_step(&mut team, 3, |_| ()), None);
    assert!(team.now < began + Duration::from_secs(20), "it took {:?}", team.now - began);
}
