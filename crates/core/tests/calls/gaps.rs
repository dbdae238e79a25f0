//! Holes that the team gives up, and those that it must not.

use rille_core::{Notice, Receipt, Start, Token};
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::team::*;

/// Wipes the first node, and shows it the receipt of a record that it has lost.
fn lose(team: &mut Script, receipt: &Receipt, seed: u64) {
    team.replace_disk(0, SimDisk::new(seed));
    team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
}

fn meet(team: &mut Script, nodes: &[usize]) {
    team.in_range = (0..team.nodes.len()).map(|node| nodes.contains(&node)).collect();
    team.run(15);
}

#[test]
fn a_record_that_the_team_has_given_up_is_not_replicated_when_a_backup_returns() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    let receipt = team.write(0, ALL, "", b"lost");
    let backup = team.disks[0].snapshot();
    team.announce(b"lost");
    team.replace_disk(0, SimDisk::new(9));
    team.in_range[1] = true;
    for disk in [None, Some(backup)] {
        disk.into_iter().for_each(|disk| team.replace_disk(0, disk));
        let call = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        team.run(15);
        assert_eq!(team.notices[0], [Notice::Expired(call)]);
    }
    assert_eq!(team.history(1, ALL), [None]);
}

#[test]
fn boots_that_reached_different_teammates_are_read_in_order() {
    let mut team = Script::new(3, None);
    team.in_range.fill(false);
    // The bytes of every other boot are damaged before any teammate meets them.
    for (boot, teammate) in (0..).zip([None, Some(2), None, Some(1)]) {
        team.restart(0);
        team.write(0, ALL, "", &[0xa0 + boot; 1000]);
        match teammate {
            Some(node) => meet(&mut team, &[0, node]),
            None => {
                team.write(0, ALL, "", &[0xb0 + boot]);
                team.damage_first(0, &[0xa0 + boot; 1000]);
            }
        }
        team.in_range.fill(false);
    }
    team.replace_disk(0, SimDisk::new(9));
    team.in_range.fill(true);
    team.run(60);
    for node in 0..3 {
        let boots: Vec<_> = team.history(node, ALL).into_iter().map(|event| Some(event?[0])).collect();
        assert_eq!(boots, [None, Some(0xb0), Some(0xa1), None, Some(0xb2), Some(0xa3)]);
    }
}

#[test]
fn an_empty_disk_that_hears_of_a_lost_boot_first_reads_the_boots_before_it_first() {
    let mut team = Script::new(3, None);
    team.write(0, ALL, "", b"first");
    team.run(2);
    team.in_range[0] = false;
    team.restart(0);
    let receipt = team.write(0, ALL, "", b"lost");
    team.announce(b"lost");
    lose(&mut team, &receipt, 9);
    team.in_range[0] = true;
    let step = |_| {
        team.step();
        team.history(1, ALL).len() == 2
    };
    assert!((0..30_000).any(step));
    team.replace_disk(2, SimDisk::new(10));
    let (subscription, _) = team.subscribe(2, ALL, Start::Token(Token::default()));
    let mut are_records = Vec::new();
    for _ in 0..10_000 {
        team.step();
        are_records.extend(team.drain(2, subscription).iter().map(|event| event.record.is_some()));
    }
    assert_eq!(are_records, [true, false]);
}

#[test]
fn a_node_that_was_away_hears_of_a_gap_before_a_backup_can_fill_it() {
    let mut team = Script::new(3, None);
    team.in_range[2] = false;
    team.write(0, ALL, "", &[1; 8_000_000]);
    team.run(10);
    team.in_range[1] = false;
    let earlier = team.disks[0].snapshot();
    let receipt = team.write(0, ALL, "", &[2; 100_000]);
    let later = team.disks[0].snapshot();
    team.announce(&[2; 100]);
    team.replace_disk(0, earlier);
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.in_range[1] = true;
    team.run(10);
    // The last node signs both rounds of the inquiry, and leaves before it is complete.
    (team.in_range[1], team.in_range[2]) = (false, true);
    (0..250).for_each(|_| team.step());
    (team.in_range[1], team.in_range[2]) = (true, false);
    team.run(5);
    assert_eq!([1, 2].map(|node| team.nodes[node].counters().holes_given_up), [1, 0]);
    team.replace_disk(0, later);
    team.run(2);
    team.in_range[2] = true;
    (0..250).for_each(|_| team.step());
    team.in_range[1] = false;
    team.run(10);
    assert_eq!([1, 2].map(|node| team.history(node, ALL).iter().flatten().count()), [1, 1]);
}

#[test]
fn signatures_from_before_a_backup_returned_do_not_count_after_it() {
    let mut team = Script::new(5, None);
    team.in_range.fill(false);
    let receipt = team.write(0, ALL, "", b"record");
    let backup = team.disks[0].snapshot();
    team.announce(b"record");
    lose(&mut team, &receipt, 9);
    meet(&mut team, &[0, 1, 2]);
    // One node carries the signatures away, and another that has signed gets the record after all.
    team.replace_disk(0, backup);
    meet(&mut team, &[0, 2]);
    lose(&mut team, &receipt, 10);
    for nodes in [&[0, 3, 4][..], &[1, 3], &[0, 1, 2, 3], &[0, 1, 2, 3, 4]] {
        meet(&mut team, nodes);
    }
    for node in 0..5 {
        assert_eq!(team.history(node, ALL), records(["record"]));
    }
}

#[test]
fn an_inquiry_does_not_end_far_from_an_origin_whose_backup_has_handed_the_record_out() {
    for goes_back_again in [false, true] {
        let mut team = Script::new(4, None);
        team.in_range.fill(false);
        let receipt = team.write(0, ALL, "", b"record");
        let backup = team.disks[0].snapshot();
        team.announce(b"record");
        lose(&mut team, &receipt, 9);
        meet(&mut team, &[0, 1, 2]);
        let inquiring = team.disks[0].snapshot();
        team.replace_disk(0, backup);
        let later = team.write(0, LATEST, "key", b"value");
        meet(&mut team, &[0, 2]);
        // The last node signs, beside one that knows nothing of the backup.
        meet(&mut team, &[1, 3]);
        if goes_back_again {
            team.replace_disk(0, inquiring);
            team.nodes[0].wait_replicated(team.now, later).unwrap();
            meet(&mut team, &[0, 1]);
        }
        meet(&mut team, &[0, 1, 2, 3]);
        for node in 0..4 {
            assert_eq!(team.history(node, ALL), records(["record"]));
        }
    }
}

#[test]
fn an_inquiry_outlasts_restarts_of_its_origin() {
    let mut team = Script::new(3, None);
    team.in_range.fill(false);
    let receipt = team.write(0, ALL, "", b"lost");
    team.announce(b"lost");
    lose(&mut team, &receipt, 9);
    for nodes in [[0, 1], [1, 2], [0, 1]] {
        meet(&mut team, &nodes);
        team.restart(0);
    }
    assert_eq!(team.history(1, ALL), [None]);
}

#[test]
fn a_relay_keeps_what_it_acknowledged_after_an_older_commit_was_damaged() {
    for seed in 0..40 {
        let mut team = Script::new(2, None);
        team.write(0, ALL, "", &[1; 500]);
        team.run(2);
        team.disks[1].damage(seed);
        team.write(0, ALL, "", b"later");
        team.run(2);
        team.replace_disk(0, SimDisk::new(9));
        team.restart(1);
        team.run(20);
        assert_eq!(team.history(1, ALL).pop(), Some(Some(b"later".to_vec())), "seed {seed}");
    }
}

#[test]
fn damage_to_the_newest_record_is_a_gap_without_another_write() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write(0, ALL, "", b"kept");
    let receipt = team.write(0, ALL, "", b"damaged");
    team.damage_first(0, b"damaged");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    meet(&mut team, &[0, 1]);
    assert_eq!(team.notices[0], [Notice::Expired(call)]);
    for node in 0..2 {
        assert_eq!(team.history(node, ALL), [Some(b"kept".into()), None]);
    }
}

#[test]
fn a_record_of_which_a_part_was_given_up_is_not_replicated_once_the_rest_is_pruned() {
    for pruner in 0..2 {
        let mut team = Script::new(2, BUDGET);
        team.in_range[1] = false;
        let lost = team.write(0, ALL, "", &[&b"damaged"[..], &[1; 500_000]].concat());
        let kept = team.write(0, ALL, "", b"kept");
        let backup = team.disks[0].snapshot();
        team.damage_first(0, b"damaged");
        meet(&mut team, &[0, 1]);
        team.replace_disk(0, backup);
        team.run(5);
        team.prune(pruner);
        let [lost, kept] =
            [lost, kept].map(|receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap());
        team.run(5);
        assert_eq!(team.answers(0), [Notice::Expired(lost), Notice::Replicated(kept)]);
    }
}

#[test]
fn a_record_that_an_empty_disk_has_skipped_as_pruned_is_still_replicated() {
    for wiped in 0..2 {
        let mut team = Script::new(3, BUDGET);
        let receipt = team.write(0, ALL, "", b"delivered");
        team.run(2);
        team.in_range[0] = false;
        team.restart(0);
        (1..3).for_each(|node| team.prune(node));
        team.replace_disk(wiped, SimDisk::new(9));
        // The writer answers from an empty disk in either case.
        let writers = team.disks[0].snapshot();
        team.replace_disk(0, SimDisk::new(10));
        team.in_range[0] = true;
        team.run(40);
        if wiped != 0 {
            team.replace_disk(0, writers);
        }
        assert_eq!(team.history(wiped, ALL), [None]);
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        meet(&mut team, &[0, 1]);
        assert_eq!(team.notices[0], [Notice::Replicated(call)]);
    }
}

#[test]
fn a_backup_that_has_heard_of_a_gap_does_not_fill_it_for_a_node_that_has_not() {
    for restarts in [false, true] {
        let mut team = Script::new(3, None);
        team.in_range.fill(false);
        let receipt = team.write(0, ALL, "", b"lost");
        let backup = team.disks[0].snapshot();
        team.announce(b"lost");
        lose(&mut team, &receipt, 9);
        for nodes in [[0, 1], [1, 2], [0, 1]] {
            meet(&mut team, &nodes);
        }
        team.replace_disk(0, backup);
        for (informed, nodes) in [(1, [0, 1]), (0, [0, 2])] {
            if restarts {
                team.restart(informed);
            }
            meet(&mut team, &nodes);
        }
        assert_eq!([1, 2].map(|node| team.history(node, ALL)), [[None], [None]]);
    }
}

#[test]
fn a_backup_that_brings_back_boots_that_nobody_knew_has_them_read_in_order() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write(0, ALL, "", &[1; 100_000]);
    team.restart(0);
    let receipt = team.write(0, ALL, "", &[2]);
    team.write(0, ALL, "", &[3]);
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    let (subscription, token) = team.subscribe(1, ALL, Start::Token(Token::default()));
    meet(&mut team, &[0, 1]);
    assert_eq!(team.drain(1, subscription), []);

    team.replace_disk(0, backup);
    team.write(0, ALL, "", &[4]);
    let mut read = Vec::new();
    for _ in 0..10_000 {
        team.step();
        read.extend(team.drain(1, subscription).into_iter().map(|event| event.record.unwrap().payload[0]));
    }
    assert_eq!(read, [1, 2, 3, 4]);
    team.restart(1);
    let resumed = team.events(1, ALL, Start::Token(token));
    assert!(resumed.into_iter().map(|payload| payload.unwrap()[0]).eq(read));
}

#[test]
fn a_record_that_its_only_holder_passes_on_before_losing_its_disk_is_not_given_up() {
    let mut team = Script::new(4, None);
    team.in_range.fill(false);
    let receipt = team.write(0, ALL, "", b"record");
    meet(&mut team, &[0, 1]);
    lose(&mut team, &receipt, 9);
    meet(&mut team, &[0, 2, 3]);
    // One that has signed gets the record, and then its holder signs too.
    meet(&mut team, &[1, 2]);
    team.replace_disk(1, SimDisk::new(10));
    meet(&mut team, &[0, 1, 3]);
    meet(&mut team, &[0, 1, 2, 3]);
    for node in 0..4 {
        assert_eq!(team.history(node, ALL), records(["record"]));
    }
}

#[test]
fn a_record_between_two_gaps_is_not_called_lost_by_a_neighbour_that_skipped_it_as_pruned() {
    for gaps in [2, 8] {
        let mut team = Script::new(3, BUDGET);
        team.in_range[0] = false;
        let mut receipts = Vec::new();
        for gap in 0..gaps {
            receipts.push([&[0xa0 + gap; 100][..], b"kept"].map(|payload| team.write(0, ALL, "", payload)));
            team.damage_first(0, &[0xa0 + gap; 100]);
        }
        team.in_range[0] = true;
        team.run(90);
        assert_eq!(team.history(2, ALL).iter().flatten().count(), gaps.into());
        (0..3).for_each(|node| team.prune(node));
        team.replace_disk(1, SimDisk::new(9));
        team.run(40);
        // The origin forgets what it knew to be replicated.
        team.replace_disk(0, SimDisk::new(10));
        team.run(40);
        let mut expected = Vec::new();
        for receipts in receipts {
            let [lost, kept] =
                receipts.map(|receipt| team.nodes[0].wait_replicated(team.now, receipt).unwrap());
            expected.extend([Notice::Expired(lost), Notice::Replicated(kept)]);
        }
        meet(&mut team, &[0, 1]);
        assert!(team.notices[0].iter().all(|notice| expected.contains(notice)), "{:?}", team.notices[0]);
        meet(&mut team, &[0, 1, 2]);
        assert_eq!(team.answers(0), expected);
    }
}

#[test]
fn a_wait_ends_when_its_value_is_sent_again_just_behind_a_newer_write() {
    let waiting = || {
        let mut team = Script::new(2, None);
        team.in_range[1] = false;
        let receipt = team.write(0, LATEST, "key", b"given up");
        let backup = team.disks[0].snapshot();
        team.announce(b"given up");
        team.in_range[1] = true;
        lose(&mut team, &receipt, 9);
        team.run(15);
        team.replace_disk(0, backup);
        team.run(5);
        team.slow_commits = true;
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        (team, call)
    };
    let (mut team, _) = waiting();
    let commits = |_: &u32| {
        let before = team.nodes[0].counters().commits;
        team.step();
        team.nodes[0].counters().commits > before
    };
    // One of these commits saves the copy.
    for steps in (0..2000).filter(commits).flat_map(|step| step.saturating_sub(3)..step) {
        let (mut team, call) = waiting();
        (0..steps).for_each(|_| team.step());
        team.write(0, LATEST, "key", b"newer");
        team.run(5);
        assert_eq!(team.notices[0], [Notice::Replicated(call)], "after {steps} steps");
    }
}

#[test]
fn a_new_recipient_waits_for_a_holder_in_range_that_has_the_old_team_file() {
    let mut team = Script::new(3, BUDGET);
    let address = |team: &mut Script, to: &[u8]| {
        team.team.types[ALL.index()].to = Some(to.iter().copied().map(rille_types::NodeId).collect());
    };
    address(&mut team, &[1]);
    (0..3).for_each(|node| team.restart(node));
    team.write(0, ALL, "", b"sample");
    team.run(15);
    team.prune(0);
    assert_eq!(team.history(0, ALL), [None]);
    address(&mut team, &[1, 2]);
    [0, 2].into_iter().for_each(|node| team.restart(node));
    team.run(60);
    team.in_range[1] = false;
    team.run(15);
    team.restart(1);
    team.in_range[1] = true;
    team.run(10);
    assert_eq!(team.history(2, ALL), records(["sample"]));
}

/// Has node 1 go back to a backup and skip what node 0 has pruned. The `holders` answer from empty disks, and then get theirs back.
fn skip_on_backup(team: &mut Script, backup: SimDisk, holders: &[usize]) {
    let disks = Vec::from_iter(holders.iter().map(|node| (*node, team.disks[*node].snapshot())));
    holders.iter().for_each(|node| team.replace_disk(*node, SimDisk::new(20 + *node as u64)));
    team.group(&[&[0, 1], holders].concat());
    team.replace_disk(1, backup);
    team.run(45);
    team.group(&[0, 1]);
    disks.into_iter().for_each(|(node, disk)| team.replace_disk(node, disk));
}

/// Node 0 has pruned the second of three records, and node 2 holds all. Node 1 has skipped it on a disk that went back to the
/// first. Then node 3 gets a new disk.
fn beside_a_node_that_has_skipped(is_broadcast: bool) -> (Script, Vec<Option<Vec<u8>>>) {
    let mut team = Script::new(4, None);
    team.team.radio.broadcast = is_broadcast;
    (1..4).for_each(|node| team.restart(node));
    team.team.disk_budget = BUDGET;
    team.restart(0);
    team.team.disk_budget = None;
    let payloads = [vec![1; 300_000], vec![2; 500_000], vec![3; 10]];
    team.write(0, ALL, "", &payloads[0]);
    team.run(5);
    let backup = team.disks[1].snapshot();
    team.write(0, ALL, "", &payloads[1]);
    team.run(5);
    team.prune(0);
    team.write(0, ALL, "", &payloads[2]);
    skip_on_backup(&mut team, backup, &[2, 3]);
    assert!(team.history(1, ALL)[1].is_none());
    team.replace_disk(3, SimDisk::new(9));
    (team, payloads.map(Some).into())
}

#[test]
fn a_node_that_has_skipped_pruned_records_does_not_hand_on_its_gap() {
    for is_broadcast in [true, false] {
        let (mut team, written) = beside_a_node_that_has_skipped(is_broadcast);
        team.group(&[1, 3]);
        team.run(10);
        team.group(&[0, 1, 2, 3]);
        team.run(20);
        assert!(team.history(3, ALL) == written);
    }
}

#[test]
fn a_new_disk_gets_what_such_a_node_holds_and_skips_the_rest_once_no_other_holds_it() {
    let (mut team, mut written) = beside_a_node_that_has_skipped(true);
    team.group(&[1, 3]);
    team.run(60);
    assert!(team.history(3, ALL) == written[..1]);
    team.replace_disk(2, SimDisk::new(10));
    team.group(&[0, 1, 2, 3]);
    team.run(30);
    written[1] = None;
    assert!(team.history(3, ALL) == written);
}

#[test]
fn a_carrier_passes_a_stretch_that_a_restored_recipient_has_skipped() {
    for is_broadcast in [true, false] {
        // Nodes 2 and 3 carry from node 1, which has skipped the second of three records, to the new disk of node 4.
        let mut team = Script::new(5, None);
        team.team.radio.broadcast = is_broadcast;
        team.team.types[ALL.index()].to = Some([NodeId(1), NodeId(4)].into_iter().collect());
        (1..5).for_each(|node| team.restart(node));
        team.team.disk_budget = BUDGET;
        team.restart(0);
        team.team.disk_budget = None;
        let payloads = [vec![1; 300_000], vec![2; 500_000], vec![3; 10]];
        team.write(0, ALL, "", &payloads[0]);
        team.run(5);
        let backup = team.disks[1].snapshot();
        team.write(0, ALL, "", &payloads[1]);
        team.run(5);
        team.prune(0);
        team.write(0, ALL, "", &payloads[2]);
        skip_on_backup(&mut team, backup, &[4]);
        let skipped = team.history(1, ALL);
        assert!(skipped.iter().map(Option::is_some).eq([true, false, true]));
        team.group(&[]);
        team.run(20);
        team.replace_disk(4, SimDisk::new(9));
        team.group(&[0, 1, 2, 3, 4]);
        let far = [(0, 2), (0, 3), (0, 4), (1, 3), (1, 4), (2, 4)];
        team.cut = far.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect();
        team.run(150);
        assert!(team.history(4, ALL) == skipped, "broadcast: {is_broadcast}");
    }
}

#[test]
fn an_inquiry_along_a_line_outlasts_a_fade_at_any_moment() {
    for fade_at in (4000..9000).step_by(250) {
        let mut team = Script::new(4, None);
        team.in_range.fill(false);
        let receipt = team.write(0, ALL, "", b"lost");
        team.announce(b"lost");
        team.group(&[1, 2, 3]);
        team.line_up();
        lose(&mut team, &receipt, 9);
        team.in_range.fill(true);
        team.run_lossy(fade_at, 0, 0);
        // Too short for the last two to part and meet again.
        team.cut.push((2, 3));
        team.run_lossy(700, 0, 0);
        team.cut.pop();
        team.run(20);
        assert!(matches!(team.answers(0)[..], [Notice::Expired(_)]), "with a fade after {fade_at} ms");
    }
}
