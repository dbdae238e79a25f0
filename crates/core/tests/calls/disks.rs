//! Disks that are lost, and backups that are restored.

use rille_core::{Keys, Notice, Start, Token};
use rille_log::SimDisk;

use crate::team::*;

#[test]
fn a_restored_backup_does_not_override_what_an_emptied_disk_wrote_since() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"old");
    team.run(2);
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    team.write(0, LATEST, "key", b"new");
    team.run(2);
    team.replace_disk(0, backup);
    team.run(10);
    for node in 0..2 {
        let values = team.read(node, LATEST, Keys::Prefix { prefix: String::new(), from: None }).records;
        assert_eq!(values.iter().map(|value| &value.payload).collect::<Vec<_>>(), ["new"]);
        assert_eq!(team.history(node, LATEST), records(["new"]));
    }
}

#[test]
fn a_value_written_on_an_empty_disk_beats_the_lost_past() {
    let mut team = Script::new(2, None);
    team.write_all(0, LATEST, &[("key", &b"old"[..]); 10]).unwrap();
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    team.in_range[1] = true;
    team.run(10);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 2]);
}

#[test]
fn a_write_that_waits_for_its_commit_beats_the_lost_past() {
    // The past returns during one of these writes.
    for last in 0..100 {
        let mut team = Script::new(2, None);
        team.write_all(0, LATEST, &[("key", &b"old"[..]); 500]).unwrap();
        team.run(1);
        team.replace_disk(0, SimDisk::new(9));
        team.slow_commits = true;
        for value in 0..=last {
            team.call_write(0, LATEST, &[("key", &[value])]).unwrap();
            team.step();
        }
        team.run(3);
        assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [[last]; 2]);
    }
}

#[test]
fn a_new_value_beats_one_from_the_lost_past_that_its_origin_is_never_shown() {
    let mut team = Script::new(3, None);
    team.write_all(0, LATEST, &[("key", &b"old"[..]); 10]).unwrap();
    team.run(2);
    team.in_range[2] = false;
    team.write(0, LATEST, "key", &[1; 2_000_000]);
    team.run(5);
    // The origin is told to skip the old value, and the only other copy of its successor is lost too.
    team.replace_disk(0, SimDisk::new(9));
    let step = |_| {
        team.step();
        team.nodes[0].counters().bulk_useful > 100_000
    };
    assert!((0..5000).any(step));
    team.replace_disk(1, SimDisk::new(10));
    team.write(0, LATEST, "key", b"new");
    team.in_range[2] = true;
    team.run(30);
    assert_eq!([0, 1, 2].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 3]);
}

#[test]
fn a_value_that_is_written_again_rises_no_higher_than_it_must() {
    let mut team = Script::new(2, None);
    team.run(2);
    let backup = team.disks[0].snapshot();
    let lost = team.write_all(0, LATEST, &[("key", &b"old"[..]); 10]).unwrap().remove(9);
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, backup);
    team.write_all(0, LATEST, &[("other", &b""[..]); 100]).unwrap();
    // The backup has given out higher versions by now, so the teammate's answer does not show that it is old.
    team.restart(0);
    team.write(0, LATEST, "key", b"new");
    team.in_range[1] = true;
    team.run(5);
    let value = team.read(1, LATEST, Keys::One("key".into())).records.remove(0);
    assert_eq!((&value.payload[..], value.version), (&b"new"[..], lost.version + 1));
}

#[test]
fn a_boot_that_only_a_receipt_has_named_does_not_hold_up_the_lost_past() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write(0, LATEST, "key", b"backup");
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    let unsent = team.write(0, LATEST, "other", b"unsent");
    team.replace_disk(0, SimDisk::new(10));
    team.write_all(0, LATEST, &[("key", &b"rival"[..]); 10]).unwrap();
    team.write(0, LATEST, "last", b"behind the rival");
    team.in_range[1] = true;
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, backup);
    team.nodes[0].wait_replicated(team.now, unsent).unwrap();
    team.run(1);
    team.restart(0);
    team.in_range[1] = true;
    team.run(15);
    assert_eq!(team.get(0, LATEST, "last").unwrap(), b"behind the rival");
}

#[test]
fn a_value_that_the_team_has_given_up_is_sent_again_before_it_counts_as_replicated() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    let receipt = team.write(0, LATEST, "key", b"value");
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.in_range[1] = true;
    team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
    team.run(20);
    team.replace_disk(0, backup);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    let step = |_| {
        team.step();
        team.notices[0] == [Notice::Replicated(call)]
    };
    assert!((0..5000).any(step));
    team.restart(1);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"value");
}

#[test]
fn a_backup_gives_way_to_what_an_emptied_disk_wrote_out_of_range() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"old");
    // Long enough for the acknowledgement to be saved.
    team.run(40);
    let backup = team.disks[0].snapshot();
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(9));
    team.write_all(0, LATEST, &[("key", &b"new"[..]); 10]).unwrap();
    team.in_range[1] = true;
    team.run(5);
    team.replace_disk(0, backup);
    team.run(10);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 2]);
}

#[test]
fn a_value_that_was_skipped_for_a_lost_successor_reaches_everybody() {
    for skipper in [0, 3] {
        let mut team = Script::new(4, None);
        team.in_range[3] = false;
        team.write(0, LATEST, "key", b"kept");
        team.run(2);
        team.in_range[2] = false;
        team.write(0, LATEST, "key", &[1; 2_000_000]);
        team.run(5);
        // The relay tells one node to skip the value, and is lost with the successor as its origin was.
        team.replace_disk(0, SimDisk::new(9));
        (team.in_range[0], team.in_range[3]) = (skipper == 0, skipper == 3);
        let step = |_| {
            team.step();
            team.nodes[skipper].counters().bulk_useful > 100_000
        };
        assert!((0..5000).any(step));
        team.replace_disk(1, SimDisk::new(10));
        team.in_range = vec![true, false, true, false];
        team.run(2);
        team.in_range.fill(true);
        team.run(60);
        for node in 0..4 {
            assert_eq!(team.get(node, LATEST, "key").as_deref(), Some(&b"kept"[..]), "skipper {skipper}");
            assert_eq!(team.history(node, LATEST), records(["kept"]));
        }
    }
}

#[test]
fn a_backup_does_not_revive_a_value_that_its_own_lost_past_had_replaced() {
    // The emptied disk is lost in turn, at some point before it has told that it knew of the first.
    for steps in (0..200).step_by(2) {
        let mut team = Script::new(2, None);
        team.write(0, LATEST, "key", b"first");
        team.run(1);
        let backup = team.disks[0].snapshot();
        team.write(0, LATEST, "key", b"second");
        team.run(1);
        assert_eq!(team.get(1, LATEST, "key").unwrap(), b"second");
        team.in_range[1] = false;
        team.replace_disk(0, SimDisk::new(9));
        team.write_all(0, LATEST, &[("key", &b"third"[..]); 5]).unwrap();
        team.in_range[1] = true;
        (0..steps).for_each(|_| team.step());
        team.replace_disk(0, backup);
        team.run(10);
        let values = [0, 1].map(|node| String::from_utf8(team.get(node, LATEST, "key").unwrap()).unwrap());
        assert!(values[0] == values[1] && values[0] != "first", "{values:?} after {steps} steps");
    }
}

#[test]
fn a_backup_sends_a_value_again_that_was_skipped_for_a_successor_which_never_left() {
    // The disk is restored at each moment of the exchange in turn.
    for steps in 0..100 {
        let mut team = Script::new(2, None);
        team.write(0, LATEST, "other", b"");
        team.run(2);
        team.write(0, LATEST, "other", &[1; 100_000]);
        team.write(0, LATEST, "key", b"kept");
        let backup = team.disks[0].snapshot();
        team.write_all(0, LATEST, &[("other", &[2; 100_000]), ("key", b"newer")]).unwrap();
        (0..steps).for_each(|_| team.step());
        team.replace_disk(0, backup);
        team.run(20);
        let [origin, peer] = [0, 1].map(|node| team.get(node, LATEST, "key"));
        assert!(origin.is_some() && origin == peer, "after {steps} steps: {origin:?} and {peer:?}");
    }
}

#[test]
fn a_value_that_was_sent_twice_is_delivered_at_its_first_place() {
    // The copy is in a short run, so it can arrive before the original.
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write(0, LATEST, "other", &[1; 1_000_000]);
    let mut receipt = team.write(0, LATEST, "key", b"value");
    let first_place = receipt.id;
    team.restart(0);
    // A receipt from a lost past shows the disk that it is old.
    receipt.id.seq += 100;
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.in_range[1] = true;
    team.run(20);
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    assert!(team.drain(1, subscription).iter().any(|event| event.place == first_place));
}

#[test]
fn a_backup_that_had_regained_its_past_gives_way_to_later_boots() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"first");
    team.run(2);
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    team.write(0, LATEST, "key", b"old");
    team.run(2);
    let backup = team.disks[0].snapshot();
    team.in_range[1] = false;
    for key in ["other", "key"] {
        team.restart(0);
        team.write(0, LATEST, "other", &[1; 100]);
        team.write(0, LATEST, key, &[2; 1000]);
    }
    // The teammate meets the last boot only until it has the value.
    team.in_range[1] = true;
    let step = |_| {
        team.step();
        team.get(1, LATEST, "key") == Some(vec![2; 1000])
    };
    assert!((0..5000).any(step));
    team.replace_disk(0, backup);
    team.run(40);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [[2; 1000]; 2]);
}

#[test]
fn a_value_that_has_the_version_of_a_lost_one_rises_above_it() {
    let mut team = Script::new(2, None);
    let lost = team.write(0, LATEST, "key", b"old");
    team.run(2);
    team.replace_disk(0, SimDisk::new(9));
    // The teammate drops the old value before it sends the past back.
    team.in_range[1] = false;
    assert_eq!(team.write(0, LATEST, "key", b"new").version, lost.version);
    team.in_range[1] = true;
    team.run(10);
    for node in 0..2 {
        let value = team.read(node, LATEST, Keys::One("key".into())).records.remove(0);
        assert_eq!(
            (&value.payload[..], value.version),
            (&b"new"[..], lost.version + rille_types::VERSIONS_PER_EPOCH)
        );
    }
}

#[test]
fn a_subscriber_that_skipped_a_value_for_a_lost_successor_gets_its_copy() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write_all(0, LATEST, &[("key", b"kept"), ("other", b"read")]).unwrap();
    let backup = team.disks[0].snapshot();
    let lost = team.write(0, LATEST, "key", b"lost");
    let (subscription, mut token) = team.subscribe(0, LATEST, Start::Token(Token::default()));
    token.advance(&team.drain(0, subscription)[0]);
    team.replace_disk(0, backup);
    team.nodes[0].wait_replicated(team.now, lost).unwrap();
    team.in_range[1] = true;
    team.run(20);
    assert!(team.events(0, LATEST, Start::Token(token)).contains(&Some(b"kept".to_vec())));
    assert_eq!(team.history(0, LATEST), records(["kept", "read"]));
}

#[test]
fn the_copy_of_a_value_outlasts_pruning_and_stands_in_when_damage_takes_its_first_place() {
    let value = [0xa5; 3000];
    let mut team = Script::new(2, Some(4 << 20));
    team.in_range[1] = false;
    let receipt = team.write(0, LATEST, "key", &value);
    let backup = team.disks[0].snapshot();
    // The team gives up the first place, so the backup sends the value again.
    team.announce(&value);
    team.replace_disk(0, SimDisk::new(9));
    team.in_range[1] = true;
    for disk in [None, Some(backup)] {
        disk.into_iter().for_each(|disk| team.replace_disk(0, disk));
        team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        team.run(20);
    }
    team.write(0, ALL, "", b"pruned");
    team.run(2);
    for node in 0..2 {
        team.run_out_of_room(node);
        team.run(2);
        assert_eq!(team.history(node, ALL), [None]);
    }
    team.damage_first(0, &value[..100]);
    assert_eq!(team.history(0, LATEST), [], "the read finds the damage");
    team.run(20);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key")), [0, 1].map(|_| Some(value.to_vec())));
    assert_eq!(team.history(0, LATEST), [Some(value.to_vec())]);
}

#[test]
fn a_node_goes_back_to_its_teammates_value_when_damage_takes_the_successor() {
    for restarts in [false, true] {
        let mut team = Script::new(3, None);
        team.write(0, LATEST, "key", b"earlier");
        team.run(2);
        team.in_range[0] = false;
        team.run(10);
        // Each of two subscribers has had a newer value than the teammates hold.
        let [(lagging, _), (informed, lost)] = [&b"between"[..], b"damaged"].map(|payload| {
            let receipt = team.write(0, LATEST, "key", payload);
            let (subscription, _) = team.subscribe(0, LATEST, Start::Token(Token::default()));
            assert_eq!(team.drain(0, subscription).len(), 1);
            (subscription, receipt)
        });
        team.run(10);
        team.damage_first(0, b"damaged");
        assert_eq!(team.history(0, LATEST), [], "the read finds the damage");
        if restarts {
            team.restart(0);
        }
        let call = team.nodes[0].wait_replicated(team.now, lost).unwrap();
        team.in_range[0] = true;
        team.run(30);
        for node in 0..3 {
            assert_eq!(team.get(node, LATEST, "key").as_deref(), Some(&b"earlier"[..]), "node {node}");
            assert_eq!(team.history(node, LATEST), records(["earlier"]));
        }
        assert!(restarts || [lagging, informed].map(|open| team.drain(0, open)) == [[], []]);
        assert!(team.notices[0].contains(&Notice::Expired(call)));
    }
}
