//! What must go on flowing among nodes whose budgets are full.

use std::time::Duration;

use rille_core::{Keys, Node, Start};
use rille_log::SimDisk;
use rille_types::{Policy, TypeDef, TypeId, Urgency};

use crate::team::*;

pub const FINDING: TypeId = TypeId(3);

fn add_findings(team: &mut Script) {
    let def =
        TypeDef { name: "finding".into(), urgency: Urgency::MissionCritical, ..team.team.types[0].clone() };
    team.team.types.push(def);
}

pub fn with_findings(size: usize) -> Script {
    let mut team = Script::new(size, BUDGET);
    add_findings(&mut team);
    (0..size).for_each(|node| team.restart(node));
    team
}

/// Writes records under new keys until they have been refused for three seconds. Returns how many were taken.
pub fn fill_up(team: &mut Script, node: usize, kind: TypeId, size: usize) -> usize {
    let (mut count, mut refusals) = (0, 0);
    while refusals < 3 {
        let is_taken = team.write_all(node, kind, &[(&count.to_string(), &vec![count as u8; size])]).is_ok();
        (count, refusals) = if is_taken { (count + 1, 0) } else { (count, refusals + 1) };
        (0..if is_taken { 25 } else { 500 }).for_each(|_| team.step());
    }
    count
}

/// Three nodes of which the last is asleep, and the others are full of the first one's values.
fn full_while_one_sleeps() -> (Script, usize) {
    let mut team = Script::new(3, BUDGET);
    team.run(2);
    team.in_range[2] = false;
    team.write(0, ALL, "", b"a finding");
    let count = fill_up(&mut team, 0, LATEST, 20_000);
    fill_up(&mut team, 1, NONE, 2000);
    (team, count)
}

#[test]
fn a_full_node_fetches_damaged_bytes_again_while_a_teammate_is_away() {
    let (mut team, _) = full_while_one_sleeps();
    team.damage_first(1, &[40; 1000]);
    team.history(1, LATEST);
    team.run(10);
    assert_eq!(team.get(1, LATEST, "40").unwrap(), [40; 20_000]);
}

#[test]
fn a_wiped_node_regains_the_values_of_a_full_team_while_a_teammate_is_away() {
    let mut team = Script::new(3, BUDGET);
    team.run(2);
    team.in_range[2] = false;
    let count = fill_up(&mut team, 0, LATEST, 20_000);
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, NONE, "", &[1; 100_000]);
    team.run(40);
    assert!(team.get(0, LATEST, &(count - 5).to_string()).is_some());
}

#[test]
fn deletions_free_full_nodes_while_a_teammate_is_away() {
    let mut team = Script::new(3, BUDGET);
    team.run(2);
    team.in_range[2] = false;
    // The first node goes on long after the second is full.
    team.write(1, NONE, "", &vec![1; 700_000]);
    let count = fill_up(&mut team, 0, LATEST, 20_000);
    for key in 0..count {
        team.nodes[0].delete(team.now, 1, LATEST, &key.to_string(), 0).unwrap();
    }
    team.run(20);
    let all = Keys::Prefix { prefix: String::new(), from: None };
    assert_eq!(team.read(1, LATEST, all).records.len(), 0);
    (0..2).for_each(|node| drop(team.write(node, LATEST, "new", &[1; 20_000])));
}

#[test]
fn findings_pass_the_transits_of_key_records() {
    let mut team = with_findings(4);
    team.team.radio.rate_bps = 1_000_000;
    team.in_range.fill(false);
    for node in 1..4 {
        team.restart(node);
        [900_000, 100_000, 20_000].into_iter().for_each(|size| _ = fill_up(&mut team, node, ALL, size));
    }
    team.team.disk_budget = Some(64 << 20);
    team.restart(0);
    let readers: Vec<_> = (1..4).map(|node| (node, team.subscribe(node, FINDING, Start::Now).0)).collect();
    team.in_range.fill(true);
    team.run(3);
    for round in 0..20 {
        team.write(0, FINDING, "", &[1; 200]);
        team.run(4);
        for (node, reader) in &readers {
            assert_eq!(team.drain(*node, *reader).len(), 1, "round {round}, node {node}");
        }
    }
}

#[test]
fn a_cursor_that_nobody_reads_stops_only_its_own_type() {
    // The larger findings need transits, and a writer with more room.
    for (size, budget) in [(50_000, BUDGET), (300_000, Some(16 << 20))] {
        let mut team = with_findings(3);
        team.team.disk_budget = budget;
        team.restart(1);
        team.events(2, ALL, Start::Cursor("leftover".into()));
        fill_up(&mut team, 0, ALL, 50_000);
        let (reader, _) = team.subscribe(2, FINDING, Start::Now);
        let mut read = 0;
        for _ in 0..120 {
            team.call_write(1, FINDING, &[("", &vec![1; size])]).ok();
            team.run(1);
            read += team.drain(2, reader).len();
        }
        assert!(read * size > 2_000_000, "{read} of {size} bytes");
    }
}

#[test]
fn a_writer_that_outruns_the_air_leaves_room_for_other_types_when_a_cursor_stops_its_own() {
    outrun_the_air(Urgency::MissionCritical);
}

/// An open bug.
#[test]
#[should_panic(expected = "no room after the pause")]
fn a_writer_of_key_records_that_outruns_the_air_leaves_room_for_other_types() {
    outrun_the_air(Urgency::Key);
}

fn outrun_the_air(urgency: Urgency) {
    // The reader's node pauses, in some of these just before it stops taking the type.
    for pause in (700..1600).step_by(20) {
        let mut team = Script::new(2, BUDGET);
        [ALL, LATEST].iter().for_each(|kind| team.team.types[kind.index()].urgency = urgency);
        (0..2).for_each(|node| team.restart(node));
        team.run(12);
        team.events(1, ALL, Start::Cursor("leftover".into()));
        for step in 0..5000 {
            team.in_range[1] = !(pause..pause + 500).contains(&step);
            team.call_write(0, ALL, &[("", &[1; 5000])]).ok();
            team.step();
        }
        let reader = &team.nodes[0].status(team.now).peers[0];
        assert!(reader.owed_key + reader.owed_mission_critical > 1_000_000);
        assert!(
            team.call_write(0, LATEST, &[("", &[1; 20_000])]).is_ok(),
            "no room after the pause at {pause}"
        );
    }
}

/// An open bug.
#[test]
#[should_panic(expected = "DiskFull")]
fn a_writer_that_fills_while_away_has_room_for_other_types_beside_an_unread_cursor() {
    let mut team = Script::new(2, BUDGET);
    team.events(1, ALL, Start::Cursor("leftover".into()));
    fill_up(&mut team, 0, ALL, 50_000);
    team.in_range[1] = false;
    team.run(30);
    fill_up(&mut team, 0, ALL, 50_000);
    team.in_range[1] = true;
    team.run(30);
    team.write(0, LATEST, "", &[1; 60_000]);
}

#[test]
fn a_type_that_only_one_node_has_does_not_keep_the_others_from_draining() {
    for edited in 0..2 {
        let mut team = Script::new(2, BUDGET);
        add_findings(&mut team);
        team.restart(edited);
        team.in_range.fill(false);
        team.write(edited, FINDING, "", b"first");
        for node in 0..2 {
            [700_000, 50_000].into_iter().for_each(|size| _ = fill_up(&mut team, node, ALL, size));
        }
        fill_up(&mut team, edited, FINDING, 20_000);
        team.in_range.fill(true);
        team.run(60);
        assert_eq!([0, 1].map(|node| team.nodes[node].status(team.now).peers[0].owed_key), [0, 0]);
    }
}

#[test]
fn a_type_that_is_left_out_is_pruned_if_it_was_delivered_and_named_otherwise() {
    for is_delivered in [false, true] {
        let mut team = with_findings(2);
        team.in_range[1] = is_delivered;
        (0..18).for_each(|_| drop(team.write(0, FINDING, "", &[1; 50_000])));
        team.run(40);
        let def = team.team.types.pop().unwrap();
        team.restart(0);
        let count = fill_up(&mut team, 0, NONE, 50_000);
        let why = team.call_write(0, NONE, &[("", &[1; 500_000])]).unwrap_err().to_string();
        assert_eq!(
            (count > 30, why.contains("\"finding\"")),
            (is_delivered, !is_delivered),
            "{count}: {why}"
        );

        team.team.types.push(def);
        team.restart(0);
        assert_eq!(team.history(0, FINDING).len(), if is_delivered { 1 } else { 18 });
    }
}

#[test]
fn a_node_whose_budget_was_lowered_below_what_it_owes_drains_first() {
    // The transit of the other's findings is agreed before the budget is lowered, or proposed after.
    for is_agreed_before in [false, true] {
        let mut team = with_findings(2);
        team.in_range.fill(false);
        [900_000, 20_000].into_iter().for_each(|size| _ = fill_up(&mut team, 0, FINDING, size));
        team.team.disk_budget = Some(16 << 20);
        team.restart(1);
        (0..50).for_each(|_| drop(team.write(1, ALL, "", &[1; 100_000])));
        team.in_range.fill(is_agreed_before);
        (0..100).for_each(|_| team.step());
        team.team.disk_budget = BUDGET;
        team.restart(1);
        team.in_range.fill(true);
        team.run(90);
        let owed = |node: &Node| node.status(team.now).peers[0].owed_key;
        assert_eq!(owed(&team.nodes[1]), 0, "agreed before: {is_agreed_before}");
        team.write(0, FINDING, "", &[1; 900_000]);
    }
}

#[test]
fn two_nodes_that_are_each_too_full_for_a_record_of_the_other_drain() {
    let mut team = Script::new(2, Some(16 << 20));
    team.in_range.fill(false);
    for node in 0..2 {
        (0..4).for_each(|_| drop(team.write(node, ALL, "", &[1; 900_000])));
    }
    team.team.disk_budget = BUDGET;
    (0..2).for_each(|node| team.restart(node));
    team.in_range.fill(true);
    let mut most = 0;
    for _ in 0..200 {
        team.run(1);
        most = most.max(team.disks[0].used()).max(team.disks[1].used());
    }
    assert_eq!([0, 1].map(|node| team.nodes[node].status(team.now).peers[0].owed_key), [0, 0]);
    assert!(most < 6 << 20 && team.disks.iter().all(|disk| Some(disk.used()) < BUDGET), "{most} bytes");
}

#[test]
fn a_node_whose_values_fill_its_lowered_budget_takes_poses_and_deletions() {
    let mut team = Script::new(2, Some(16 << 20));
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    (0..40).for_each(|key| drop(team.write(0, LATEST, &key.to_string(), &[1; 100_000])));
    team.run(10);
    team.team.disk_budget = BUDGET;
    team.restart(0);
    team.run(12);
    team.write(0, pose, "", b"here");
    team.nodes[0].delete(team.now, 1, LATEST, "0", 0).unwrap();
    (1..40).for_each(|key| _ = team.nodes[1].delete(team.now, 1, LATEST, &key.to_string(), 0).unwrap());
    team.run(30);
    assert_eq!(team.read(0, LATEST, Keys::Prefix { prefix: String::new(), from: None }).records.len(), 0);
    // It is back at its budget.
    team.in_range[1] = false;
    assert!((30..50).contains(&fill_up(&mut team, 0, ALL, 50_000)));
}

#[test]
fn restarts_and_teammates_values_do_not_make_an_overdraft_grow() {
    let mut team = Script::new(2, Some(32 << 20));
    (0..40).for_each(|key| drop(team.write(0, NONE, &key.to_string(), &[1; 100_000])));
    (0..100).for_each(|key| drop(team.call_write(1, LATEST, &[(&key.to_string(), &[1; 100_000])])));
    team.team.disk_budget = BUDGET;
    for _ in 0..5 {
        team.restart(0);
        team.run(20);
    }
    assert!(team.disks[0].used() < 6 << 20, "{} bytes", team.disks[0].used());
}

#[test]
fn full_nodes_drain_after_one_has_proposed_a_transit_from_each_of_two_disks() {
    let mut team = Script::new(3, BUDGET);
    team.run(2);
    let fill = |team: &mut Script, node| {
        team.in_range.fill(false);
        [900_000, 20_000].into_iter().for_each(|size| _ = fill_up(team, node, ALL, size));
    };
    // Each partner signs one of the two, and then fills up.
    for (partner, next_disk) in [(1, Some(SimDisk::new(9))), (2, None)] {
        team.in_range.fill(false);
        team.write(0, ALL, "", b"small");
        [900_000, 20_000, 2000].into_iter().for_each(|size| _ = fill_up(&mut team, 0, NONE, size));
        team.group(&[0, partner]);
        team.run(10);
        fill(&mut team, partner);
        next_disk.into_iter().for_each(|disk| team.replace_disk(0, disk));
    }
    team.in_range.fill(true);
    team.run(90);
    for node in &team.nodes {
        assert!(node.status(team.now).peers.iter().all(|peer| peer.owed_key == 0));
    }
}
