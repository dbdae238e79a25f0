//! A held value rises above its node's lost past, and not above its own successors.

use std::sync::Arc;

use rille_core::Node;
use rille_log::SimDisk;
use rille_types::NodeId;

use super::boots::restart_suspected;
use super::*;

/// Has node 0 write a key, a minute later by the wall clock.
fn write_later(team: &mut Script, kind: TypeId, payload: &[u8]) {
    team.wall_ms += 60_000;
    team.write(0, kind, "drill", payload);
    team.run(1);
}

fn meet(team: &mut Script) {
    team.in_range.fill(true);
    team.run(10);
}

/// Node 0 is alone, and holds its writes. An image of it is put back after it has rewritten their key beside a teammate.
fn assert_image_stays_below_successor(team: &mut Script, kind: TypeId) {
    write_later(team, kind, b"earlier");
    let image = team.disks[0].snapshot();
    meet(team);
    write_later(team, kind, b"later");
    team.disks[0] = image;
    team.restart_process(0);
    meet(team);
    assert_eq!(team.get(1, kind, "drill").unwrap(), b"later", "the earlier write has won");
}

#[test]
fn a_held_value_in_an_image_stays_below_its_successor() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    team.group(&[]);
    restart_suspected(&mut team, false);
    assert_image_stays_below_successor(&mut team, kind);
}

#[test]
fn a_value_between_two_restores_beats_the_lost_past() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    let backup = team.disks[0].snapshot();
    restart_suspected(&mut team, false);
    meet(&mut team);
    write_later(&mut team, kind, b"earlier");
    team.group(&[]);
    team.disks[0] = backup;
    restart_suspected(&mut team, false);
    write_later(&mut team, kind, b"later");
    restart_suspected(&mut team, false);
    meet(&mut team);
    assert_eq!(team.get(1, kind, "drill").unwrap(), b"later", "the earlier write has won");
}

#[test]
fn that_outlasts_restarts_on_both_sides_and_a_write_on_the_image_still_wins() {
    for case in 0..8 {
        let [broadcast, is_noticed, is_clock_back] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut team, kind) = team(2, broadcast, Policy::Latest, 600);
        team.group(&[]);
        team.wall_ms = 10_000_000;
        restart_suspected(&mut team, false);
        write_later(&mut team, kind, b"earlier");
        let image = team.disks[0].snapshot();
        if is_clock_back {
            team.wall_ms = 1;
        }
        team.restart_process(0);
        meet(&mut team);
        team.wall_ms += 60_000;
        let receipt = team.write(0, kind, "drill", b"later");
        team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.write(0, kind, "light", b"off");
        team.run(1);
        team.group(&[]);
        team.disks[0] = image;
        if is_noticed {
            restart_suspected(&mut team, false);
            team.run(6);
        }
        (0..2).for_each(|node| team.restart_process(node));
        team.write(0, kind, "light", b"on");
        meet(&mut team);
        for node in 0..2 {
            let values = ["drill", "light"].map(|key| team.get(node, kind, key));
            assert_eq!(values[..], crate::team::records(["later", "on"]), "case {case}, node {node}");
        }
    }
}

#[test]
fn a_hold_whose_end_a_crash_has_undone_does_not_count_as_ended() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    team.wall_ms = 10_000_000;
    let backup = team.disks[0].snapshot();
    write_later(&mut team, kind, b"earlier");
    team.group(&[]);
    (team.disks[0], team.wall_ms) = (backup, 1);
    restart_suspected(&mut team, false);
    write_later(&mut team, kind, b"later");
    team.stuck_disks = vec![0];
    meet(&mut team);
    team.restart_process(0);
    team.stuck_disks.clear();
    meet(&mut team);
    assert_eq!(team.get(1, kind, "drill").unwrap(), b"later");
}

#[test]
fn a_value_in_the_image_of_a_new_log_stays_below_its_successor() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    team.group(&[]);
    let disk = rille_log::SimDisk::new(9);
    rille_core::Node::format(&team.team, rille_types::NodeId(0), std::sync::Arc::new(disk.clone())).unwrap();
    team.replace_disk(0, disk);
    assert_image_stays_below_successor(&mut team, kind);
}

#[test]
fn an_image_that_first_meets_a_far_teammate_stays_below_its_successor() {
    let (mut team, kind) = team(3, true, Policy::Latest, 600);
    team.group(&[]);
    restart_suspected(&mut team, false);
    write_later(&mut team, kind, b"earlier");
    let image = team.disks[0].snapshot();
    team.group(&[0, 1]);
    team.run(10);
    write_later(&mut team, kind, b"later");
    team.group(&[1, 2]);
    team.run(10);
    team.disks[0] = image;
    [0, 2].into_iter().for_each(|node| team.restart_process(node));
    team.group(&[0, 2]);
    team.run(10);
    meet(&mut team);
    assert_eq!(team.get(1, kind, "drill").unwrap(), b"later", "the earlier write has won");
}

#[test]
fn an_image_stays_below_its_successor_after_any_number_of_later_faults() {
    for (broadcast, struck) in [(true, vec![3, 4, 5, 6]), (true, vec![0]), (false, [0, 3, 4].repeat(5))] {
        let (mut team, kind) = team(7, broadcast, Policy::Latest, 600);
        team.group(&[]);
        restart_suspected(&mut team, false);
        write_later(&mut team, kind, b"earlier");
        let image = team.disks[0].snapshot();
        team.group(&[0, 1]);
        team.run(5);
        write_later(&mut team, kind, b"later");
        for &node in &struck {
            team.group(&[1, node]);
            team.replace_disk(node, team.disks[node].copy_files());
            team.write(node, kind, "light", b"on");
            team.run(4);
        }
        // Node 2 has met none of them.
        team.group(&[1, 2]);
        team.run(5);
        team.disks[0] = image;
        [0, 2].into_iter().for_each(|node| team.restart_process(node));
        team.group(&[0, 2]);
        team.run(5);
        team.group(&[0, 1, 2]);
        team.run(10);
        assert_eq!(team.get(1, kind, "drill").unwrap(), b"later", "after faults of {struck:?}");
    }
}

/// Node 0 gets an unused log, and writes alone in each of its boots. Frames are small.
fn assert_image_stays_below_successor_after(boots: usize) {
    let mut team = Script::new(2, None);
    (team.team.radio.mtu, team.team.radio.rate_bps) = (250, 1_000_000);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(3600));
    meet(&mut team);
    team.group(&[]);
    team.disks[0] = SimDisk::new(77);
    Node::format(&team.team, NodeId(0), Arc::new(team.disks[0].clone())).unwrap();
    for boot in 0..boots {
        team.restart_process(0);
        team.write(0, kind, &format!("k{boot}"), b"");
        team.run(1);
    }
    assert_image_stays_below_successor(&mut team, kind);
}

#[test]
fn an_image_of_a_new_log_with_a_few_boots_stays_below_its_successor() {
    assert_image_stays_below_successor_after(8);
}

#[test]
fn an_image_of_a_new_log_with_many_boots_stays_below_its_successor() {
    assert_image_stays_below_successor_after(70);
}
