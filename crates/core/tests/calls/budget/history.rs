//! Which history goes first, and which is spared.

use rille_types::{TypeDef, TypeId};

use super::intake::{FINDING, fill_up, with_findings};
use super::write_plenty;
use crate::team::*;

fn kept(team: &mut Script, node: usize, kind: TypeId) -> usize {
    team.history(node, kind).into_iter().flatten().count()
}

fn write_small(team: &mut Script, node: usize, kind: TypeId) {
    (0..100)
        .for_each(|number| drop(team.write(node, kind, "", format!("basalt, {number} m wide").as_bytes())));
    team.run(3);
}

#[test]
fn small_history_outlives_large_bulk_that_is_delivered() {
    let mut team = with_findings(3);
    team.team.types.push(TypeDef { name: "log".into(), ..team.team.types[0].clone() });
    (0..3).for_each(|node| team.restart(node));
    let log = TypeId(4);
    [FINDING, log].into_iter().for_each(|kind| write_small(&mut team, 0, kind));
    for _ in 0..120 {
        team.write(0, ALL, "", &[1; 100_000]);
        team.run(1);
    }
    for node in 0..3 {
        assert!(kept(&mut team, node, ALL) < 30);
        assert_eq!([FINDING, log].map(|kind| kept(&mut team, node, kind)), [100, 100], "node {node}");
    }
}

#[test]
fn findings_outlive_large_bulk_that_is_owed_and_its_draining() {
    for compress in [false, true] {
        let mut team = with_findings(3);
        team.team.types[FINDING.index()].compress = compress;
        (0..3).for_each(|node| team.restart(node));
        (0..2).for_each(|node| write_small(&mut team, node, FINDING));
        team.group(&[]);
        (0..3).for_each(|node| _ = fill_up(&mut team, node, ALL, 100_000));
        team.group(&[0, 1, 2]);
        team.run(60);
        for node in 0..3 {
            assert!(team.nodes[node].status(team.now).peers.iter().all(|peer| peer.owed_key == 0));
            assert_eq!(kept(&mut team, node, FINDING), 200, "node {node}");
        }
    }
}

#[test]
fn the_newest_findings_of_each_origin_are_spared_and_the_rest_make_room() {
    let mut team = with_findings(2);
    write_small(&mut team, 1, FINDING);
    write_plenty(&mut team, 0, FINDING);
    team.run(5);
    // Compaction alone may make room for the first refused write.
    (0..2).for_each(|_| team.prune(0));
    let sizes = Vec::from_iter(team.history(0, FINDING).into_iter().flatten().map(|payload| payload.len()));
    assert_eq!(sizes.iter().filter(|size| **size < 100).count(), 100);
    assert_eq!(sizes.iter().filter(|size| **size == 50_000).count(), 2);
}

#[test]
fn spared_findings_give_way_to_a_record_that_has_no_other_room() {
    let mut team = with_findings(2);
    team.team.disk_budget = Some(64 << 20);
    team.restart(0);
    (0..70).for_each(|key| drop(team.write(0, LATEST, &key.to_string(), &[1; 60_000])));
    team.run(30);
    for size in [10_000; 20].into_iter().chain([300_000; 2]) {
        let receipt = team.write(0, FINDING, "", &vec![1; size]);
        team.run(5);
        assert_eq!(team.nodes[0].status(team.now).peers[0].owed_mission_critical, 0, "{receipt:?}");
    }
}

/// An open bug.
#[test]
#[should_panic(expected = "DiskFull")]
fn a_burst_waits_for_the_room_that_history_takes() {
    let mut team = Script::new(2, BUDGET);
    team.run(12);
    for round in 0..6 {
        // Each round leaves the history at another level.
        for _ in 0..10 + round {
            team.write(0, ALL, "", &[1; 50_000]);
            team.run(1);
        }
        team.run(10);
        let calls = [(); 3].map(|()| team.call_write(0, ALL, &[("", &[2; 500_000])]).unwrap());
        calls.into_iter().for_each(|call| drop(team.receipts(0, call)));
        team.run(30);
    }
}

/// An open bug.
#[test]
#[should_panic(expected = "DiskFull")]
fn a_writer_that_is_faster_than_pruning_is_not_refused() {
    let mut team = Script::new(1, BUDGET);
    team.run(12);
    for kind in [NONE, ALL] {
        (0..60).for_each(|_| drop(team.write(0, kind, "", &[1; 300_000])));
    }
}

/// A node without a budget whose disk is full of history, of which a snapshot of its file system has just been taken.
fn full_and_frozen() -> (Script, usize) {
    let mut team = super::on_disks_of(2, 96 << 20);
    (0..8).for_each(|_| write_plenty(&mut team, 0, ALL));
    team.run(10);
    let before = kept(&mut team, 0, ALL);
    assert!((1000..2000).contains(&before), "{before}");
    team.disks[0].set_frozen(true);
    (team, before)
}

/// Offers a record each second. Returns the last refusal, if that one was refused.
fn offer(team: &mut Script, seconds: usize) -> Option<String> {
    let mut offer_one = |_| {
        team.run(1);
        team.call_write(0, ALL, &[("", &[1; 50_000])]).err().map(|refusal| refusal.to_string())
    };
    (0..seconds).map(&mut offer_one).last().flatten()
}

#[test]
fn history_stays_while_pruning_frees_nothing() {
    let (mut team, before) = full_and_frozen();
    let why = offer(&mut team, 400).unwrap();
    let after = kept(&mut team, 0, ALL);
    assert!(after > before * 3 / 4, "{after} of {before}");
    assert!(why.contains("delete any snapshot"), "{why}");

    team.disks[0].set_frozen(false);
    assert_eq!(offer(&mut team, 2), None);
    (0..2).for_each(|_| write_plenty(&mut team, 0, ALL));
}

#[test]
fn pruning_goes_on_if_another_program_takes_the_room_that_comes_back() {
    let (mut team, _) = full_and_frozen();
    assert!(offer(&mut team, 200).is_some());
    let used = team.disks[0].used();
    team.disks[0].set_frozen(false);
    team.disks[0].set_capacity(Some((96 << 20) - (used - team.disks[0].used())));
    assert_eq!(offer(&mut team, 200), None);
    (0..2).for_each(|_| write_plenty(&mut team, 0, ALL));
}
