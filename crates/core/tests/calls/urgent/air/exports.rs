//! An export has the boots of a stream in the order of a replay, whatever their versions and their order in the log.

use std::sync::Arc;

use rand::Rng;
use rille_core::{Node, Order, Start, Token};
use rille_log::SimDisk;
use rille_types::NodeId;

use super::copies::{confirm, meet};
use super::*;
use crate::team::{LATEST, records};

const START_MS: u64 = 1_800_000_000_000;

/// A team that has left the first epoch, and has had node 0's record "lost".
fn after_faults(expiry: u64) -> (Script, TypeId) {
    let (mut team, kind) = team(3, true, Policy::All, expiry);
    team.wall_ms = START_MS;
    for seed in 0..2 {
        team.write(2, LATEST, "", b"");
        team.run(6);
        team.replace_disk(2, SimDisk::new(seed));
        team.run(6);
    }
    confirm(&mut team, kind, "", b"lost");
    team.run(2);
    team.wall_ms += 5000;
    (team, kind)
}

#[test]
fn a_new_disks_first_boot_follows_the_lost_disk() {
    for (is_power_cut, clock_error) in [(false, 0), (false, 60_000), (true, 0), (true, 60_000)] {
        let (mut team, kind) = after_faults(600);
        team.group(&[]);
        team.wall_ms -= clock_error;
        team.replace_disk(0, SimDisk::new(9));
        team.write(0, kind, "", b"new");
        team.run(1);
        if is_power_cut {
            team.restart(0)
        } else {
            team.restart_process(0)
        }
        team.wall_ms += 1000;
        team.write(0, kind, "", b"next");
        meet(&mut team, &[0, 1, 2]);
        let case = format!("{is_power_cut} {clock_error}");
        assert_eq!(team.export(0, kind), records(["lost", "new", "next"]), "{case}");
        // Nobody can date what a new disk wrote alone before a power cut.
        let sent = if is_power_cut { records(["lost", "next"]) } else { records(["lost", "new", "next"]) };
        (1..3).for_each(|node| assert_eq!(team.export(node, kind), sent, "{case}, node {node}"));
    }
}

#[test]
fn so_it_does_when_the_lost_disks_records_have_expired() {
    let (mut team, kind) = after_faults(30);
    team.group(&[]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(30);
    team.write(0, kind, "", b"new");
    team.restart_process(0);
    team.wall_ms += 1000;
    team.write(0, kind, "", b"next");
    meet(&mut team, &[0, 1, 2]);
    assert_eq!(team.export(1, kind), records(["lost", "new", "next"]));
}

#[test]
fn what_a_backup_lacks_comes_between_its_records_and_later_ones() {
    for (before, after) in [(0, 0), (40, 0), (0, 40), (40, 40)] {
        let (mut team, kind) = team(2, true, Policy::All, 30);
        team.wall_ms = START_MS;
        confirm(&mut team, kind, "", b"saved");
        let backup = team.disks[0].snapshot();
        team.restart(0);
        team.run(before + 3);
        confirm(&mut team, kind, "", b"lost");
        team.wall_ms -= 60_000;
        restore(&mut team, &backup);
        team.run(after + 5);
        team.restart(0);
        confirm(&mut team, kind, "", b"new");
        for node in 0..2 {
            assert_eq!(team.export(node, kind), records(["saved", "lost", "new"]), "{before} {after} {node}");
        }
    }
}

fn restore(team: &mut Script, backup: &SimDisk) {
    let disk = backup.snapshot();
    Node::mark_restored(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
    team.replace_disk(0, disk);
}

fn assert_order(team: &mut Script, kind: TypeId, expected: &[Option<Vec<u8>>], case: &str) {
    for node in 0..team.nodes.len() {
        let replay = Vec::from_iter(team.history(node, kind).into_iter().filter(Option::is_some));
        assert_eq!(replay, expected, "{case}: the replay of node {node}");
        assert_eq!(team.export(node, kind), expected, "{case}: the export of node {node}");
    }
}

/// The restored disk writes alone and loses power, so those records are dated by the end of the backup's clock.
#[test]
fn a_loose_date_puts_no_record_before_a_lost_one() {
    for (wipes, lone_boots) in [(1, 1), (1, 3), (2, 2), (0, 1), (0, 3)] {
        let (mut team, kind) = team(2, true, Policy::All, 600);
        for seed in 0..wipes {
            team.replace_disk(0, SimDisk::new(seed));
            team.run(6);
        }
        confirm(&mut team, kind, "", b"saved");
        team.run(10);
        team.write(0, LATEST, "", b"");
        let backup = team.disks[0].snapshot();
        team.restart(0);
        team.run(30);
        confirm(&mut team, kind, "", b"lost");
        let (live, _) = team.subscribe(1, kind, Start::Token(Token::default()));
        team.drain(1, live);
        team.group(&[]);
        restore(&mut team, &backup);
        let mut expected = records(["saved", "lost"]);
        for boot in 0..lone_boots {
            team.write(0, kind, "", &[boot]);
            expected.push(Some(vec![boot]));
            team.run(1);
            team.restart(0);
        }
        meet(&mut team, &[0, 1]);
        let case = format!("{wipes} wipes, {lone_boots} lone boots");
        assert_order(&mut team, kind, &expected, &case);
        let orders = team.drain(1, live).into_iter().filter(|it| it.record.is_some()).map(|it| it.order);
        assert_eq!(Vec::from_iter(orders), vec![Order::Next; lone_boots.into()], "{case}");
        team.restart(1);
        meet(&mut team, &[0, 1]);
        assert_order(&mut team, kind, &expected, &format!("{case}, and a restart"));
    }
}

/// The backup itself has a record with a loose date, and another disk has come between it and the restore.
#[test]
fn a_loose_date_puts_no_record_of_a_backup_after_a_later_disks() {
    let (mut team, kind) = team(2, true, Policy::All, 600);
    team.run(10);
    team.write(0, LATEST, "", b"");
    team.group(&[]);
    team.restart(0);
    team.write(0, kind, "", b"saved");
    let backup = team.disks[0].snapshot();
    team.run(20);
    team.replace_disk(0, SimDisk::new(9));
    meet(&mut team, &[0, 1]);
    confirm(&mut team, kind, "", b"lost");
    team.run(10);
    restore(&mut team, &backup);
    meet(&mut team, &[0, 1]);
    confirm(&mut team, kind, "", b"new");
    assert_order(&mut team, kind, &records(["saved", "lost", "new"]), "a wipe between");
}

/// Each lost disk's records reach only some teammates at first. The origin's clock goes back and forth.
#[test]
fn no_history_of_lost_disks_shuffles_an_export() {
    for seed in 0..24 {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let (mut team, kind) = team(3, rng.random(), Policy::All, 900);
        for number in 0..8 {
            team.wall_ms = START_MS + rng.random_range(0..100_000);
            team.group([&[0, 1][..], &[0, 2], &[0, 1, 2]][rng.random_range(0..3)]);
            team.write(0, kind, "", &[number]);
            team.run(4);
            match rng.random_range(0..4) {
                0 => team.restart_process(rng.random_range(0..3)),
                1 => team.restart(0),
                _ => team.replace_disk(0, SimDisk::new(9)),
            }
        }
        meet(&mut team, &[0, 1, 2]);
        team.run(10);
        for node in 0..3 {
            for (what, found) in [("history", team.history(node, kind)), ("export", team.export(node, kind))]
            {
                let numbers = Vec::from_iter(found.into_iter().flatten().flatten());
                assert_eq!(numbers, Vec::from_iter(0..8), "seed {seed}, {what} of node {node}");
            }
        }
    }
}
