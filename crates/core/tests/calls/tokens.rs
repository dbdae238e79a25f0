//! Where subscriptions start, and what a token or a receipt that a client presents may do.

use std::time::Duration;

use rille_core::{Event, Mark, Notice, Receipt, Record, RecordId, Start, Token, Write};
use rille_log::SimDisk;
use rille_types::{BootId, NodeId, Policy};

use crate::team::*;

const FOREIGN: BootId = BootId([0xab; 6]);

fn first_bytes(events: &[Event]) -> Vec<Option<u8>> {
    events.iter().map(|event| event.record.as_ref().map(|record| record.payload[0])).collect()
}

fn token(origin: u8, boot: BootId, seq: u64) -> Start {
    // A foreign mark has the link of a boot on another chain.
    let version = if boot == FOREIGN { 1 << 61 | 1 } else { 0 };
    Start::Token(Token([((ALL, NodeId(origin), boot), Mark { seq, version })].into()))
}

#[test]
fn a_subscription_that_starts_now_gets_what_waits_behind_a_hole_in_order() {
    for is_one_run in [true, false] {
        let mut team = Script::new(2, None);
        team.write(0, ALL, "", &[0]);
        team.run(2);
        team.in_range[1] = false;
        team.write(0, ALL, "", &[1; 4_000_000]);
        if !is_one_run {
            team.write(0, NONE, "", b"damaged");
            team.write(0, NONE, "", b"intact");
            team.damage_first(0, b"damaged");
        }
        team.restart(0);
        team.write(0, ALL, "", &[2]);
        team.in_range[1] = true;
        while team.nodes[1].counters().bulk_useful < 2_000_000 {
            team.step();
        }
        let (subscription, start) = team.subscribe(1, ALL, Start::Now);
        team.restart(0);
        team.write(0, ALL, "", &[3]);
        team.run(10);
        assert_eq!(first_bytes(&team.drain(1, subscription)), [Some(1), Some(2), Some(3)]);
        let (resumed, _) = team.subscribe(1, ALL, Start::Token(start));
        assert_eq!(first_bytes(&team.drain(1, resumed)), [Some(1), Some(2), Some(3)]);
    }
}

#[test]
fn a_foreign_token_holds_up_only_its_own_subscription_until_every_teammate_has_answered() {
    for origin in [0, 1] {
        let mut team = Script::new(3, None);
        team.in_range[2] = false;
        team.write(origin, ALL, "", b"a");
        team.restart(origin);
        team.run(5);
        let (subscription, _) = team.subscribe(0, ALL, token(origin as u8, FOREIGN, 500));
        team.run(30);
        assert_eq!(team.drain(0, subscription), []);
        let problems = team.nodes[0].problems(team.now);
        assert!(
            problems.iter().any(|problem| problem.ends_with(r#"waits for word from "n2"."#)),
            "{problems:?}"
        );
        team.write(origin, ALL, "", b"b");
        // The last teammate's word comes by way of another.
        for in_range in [[true, true, false], [false, true, true], [true, true, false]] {
            team.in_range = in_range.into();
            team.run(10);
        }
        assert_eq!(first_bytes(&team.drain(0, subscription)), [Some(b'a'), Some(b'b')]);
        team.in_range.fill(true);
        team.run(30);
        for node in 0..3 {
            assert_eq!(team.history(node, ALL), records(["a", "b"]));
        }

        team.in_range.fill(false);
        team.restart(0);
        assert_eq!(team.events(0, ALL, token(origin as u8, FOREIGN, 500)), records(["a", "b"]));
    }
}

#[test]
fn no_place_that_a_client_makes_up_becomes_a_gap() {
    let mut team = Script::new(3, None);
    let receipt = team.write(0, ALL, "", b"a");
    team.restart(0);
    team.write(0, ALL, "", b"b");
    team.run(3);
    let mut expected = Vec::new();
    for boot in [receipt.id.boot, FOREIGN] {
        for node in 0..3 {
            let Start::Token(made_up) = token(0, boot, 1 << 40) else { unreachable!() };
            team.nodes[node].set_cursor(team.now, "made up", Some(&made_up)).unwrap();
            team.subscribe(node, ALL, Start::Cursor("made up".into()));
        }
        let made_up = Receipt { id: RecordId { boot, seq: 1 << 40, ..receipt.id }, ..receipt.clone() };
        expected.push(Notice::Unconfirmed(team.nodes[0].wait_replicated(team.now, made_up).unwrap()));
        team.run(30);
    }
    team.notices[0].retain(|notice| {
        matches!(notice, Notice::Expired(_) | Notice::Unconfirmed(_) | Notice::Replicated(_))
    });
    assert_eq!(team.notices[0], expected);
    team.write(0, ALL, "", b"c");
    team.run(3);
    for node in 0..3 {
        assert_eq!(team.history(node, ALL), records(["a", "b", "c"]));
        assert_eq!(team.nodes[node].counters().holes_given_up, 0);
    }
}

#[test]
fn a_token_that_is_many_boots_ahead_of_a_backup_repeats_nothing() {
    let mut team = Script::new(4, None);
    team.write(0, ALL, "", b"read");
    team.run(2);
    let backup = team.disks[1].snapshot();
    let (subscription, mut token) = team.subscribe(1, ALL, Start::Token(Token::default()));
    for _ in 0..10 {
        team.restart(0);
        team.write(0, ALL, "", b"read");
        team.run(3);
        team.drain(1, subscription).iter().for_each(|event| token.advance(event));
    }
    assert!(token.0.len() <= 2, "{token:?}");
    team.write(0, ALL, "", b"new");
    for disk in [backup, SimDisk::new(9)] {
        team.in_range[1] = false;
        team.replace_disk(1, disk);
        let (subscription, _) = team.subscribe(1, ALL, Start::Token(token.clone()));
        let mut events = team.drain(1, subscription);
        team.in_range[1] = true;
        for _ in 0..5000 {
            team.step();
            events.extend(team.drain(1, subscription));
        }
        assert_eq!(first_bytes(&events), [Some(b'n')]);
    }
}

#[test]
fn a_wait_on_an_empty_disk_finds_the_one_teammate_that_has_its_record() {
    let mut team = Script::new(3, None);
    team.in_range[1] = false;
    let receipt = team.write(0, ALL, "", b"record");
    team.run(3);
    team.in_range = vec![true, true, false];
    team.replace_disk(0, SimDisk::new(9));
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(30);
    assert_eq!(team.notices[0], []);
    team.in_range.fill(true);
    team.run(10);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
}

#[test]
fn a_foreign_version_changes_no_time_sensitive_record() {
    for (policy, node) in [(Policy::All, 0), (Policy::All, 1), (Policy::Latest, 0), (Policy::Latest, 1)] {
        let mut team = Script::new(3, None);
        let kind = team.add_urgent_type(policy, Duration::from_secs(60));
        team.run(2);
        let (bystander, _) = team.subscribe(2, kind, Start::Now);
        let mut receipts = vec![team.write(0, kind, "before", b"before")];
        team.run(1);
        let version = rille_types::version_at(0, 1 << 40);
        let foreign = Token([((kind, NodeId(0), FOREIGN), Mark { seq: 7, version })].into());
        let (stranger, _) = team.subscribe(node, kind, Start::Token(foreign));
        for key in ["a", "b"] {
            team.run(1);
            receipts.push(team.write(0, kind, key, key.as_bytes()));
        }
        team.run(2);
        let [seen, shown] = [(2, bystander), (node, stranger)].map(|(node, subscription)| {
            let records = team.drain(node, subscription).into_iter().filter_map(|event| event.record);
            records.map(|Record { id, key, version, .. }| Receipt { id, key, version }).collect::<Vec<_>>()
        });
        assert_eq!(seen, receipts);
        assert!(receipts[2].version < version);
        // Its own subscriber gets every new `all` record, and no value below the version that it has presented.
        assert!(
            if policy == Policy::All { shown.ends_with(&receipts[1..]) } else { shown.is_empty() },
            "{shown:?}"
        );
    }
}

#[test]
fn a_token_gets_the_poses_of_an_emptied_origin_whose_clock_has_stopped() {
    let mut team = Script::new(2, None);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(2);
    let (subscription, mut token) = team.subscribe(1, pose, Start::Now);
    team.wall_ms = 1_800_000_000_000;
    let old = Write { kind: pose, key: "key".into(), payload: "old".into(), after: 0 };
    team.nodes[0].write(team.now, team.wall_ms, vec![old]).unwrap();
    team.run(1);
    token.advance(&team.drain(1, subscription)[0]);
    // The teammate forgets what it has seen, and the origin's next write is dated 1970.
    team.wall_ms += 1000;
    team.restart(1);
    team.replace_disk(0, SimDisk::new(9));
    let (subscription, _) = team.subscribe(1, pose, Start::Token(token));
    team.run(2);
    let new = Write { kind: pose, key: "key".into(), payload: "new".into(), after: 0 };
    team.nodes[0].write(team.now, 1, vec![new]).unwrap();
    team.run(1);
    assert_eq!(first_bytes(&team.drain(1, subscription)), [Some(b'n')]);
}

#[test]
fn a_foreign_token_or_receipt_stops_no_read_and_rewinds_no_other_token() {
    let mut team = Script::new(2, None);
    let receipt = team.write(0, LATEST, "key", b"value");
    team.run(3);
    let (_, own) = team.subscribe(0, LATEST, Start::Now);
    team.in_range[1] = false;
    team.subscribe(0, ALL, token(0, FOREIGN, 500));
    let foreign = Receipt { id: RecordId { boot: FOREIGN, ..receipt.id }, ..receipt };
    team.nodes[0].wait_replicated(team.now, foreign).unwrap();
    team.run(3);
    assert_eq!(team.get(0, LATEST, "key"), Some(b"value".into()));
    assert_eq!(team.events(0, LATEST, Start::Token(own)), []);
}

#[test]
fn local_records_move_no_version_of_a_shared_type() {
    let mut team = Script::new(2, None);
    let local = team.add_urgent_type(Policy::None, Duration::from_secs(2));
    let order = team.add_urgent_type(Policy::Latest, Duration::from_secs(60));
    team.wall_ms = 1_000_000;
    let ahead = rille_types::version_at(0, 1 << 30);
    for kind in [NONE, local] {
        let write = |after| Write { kind, key: "imu".into(), payload: "sample".into(), after };
        let call = team.nodes[0].write(team.now, team.wall_ms, [0, 0, ahead, 0].map(write).into()).unwrap();
        let receipts = team.receipts(0, call);
        assert!(receipts.is_sorted_by(|a, b| a.version < b.version) && receipts[2].version > ahead);
    }
    assert_eq!(team.write(0, NONE, "other key", b"sample").version, rille_types::version_at(0, team.wall_ms));
    assert_eq!(team.write(0, order, "rover", b"go").version, rille_types::version_at(0, team.wall_ms));
    team.wall_ms += 10_000;
    team.restart(0);
    assert_eq!(team.write(0, order, "rover", b"go").version, rille_types::version_at(0, team.wall_ms));
    team.write(0, NONE, "imu", b"last");
    assert_eq!(team.get(0, NONE, "imu"), Some(b"last".into()));
}

#[test]
fn one_dead_teammate_holds_up_no_token_whose_boot_was_lost() {
    let mut team = Script::new(4, None);
    team.write(0, ALL, "", b"shared");
    team.run(3);
    team.in_range[0] = false;
    team.restart(0);
    team.write(0, ALL, "", b"lost");
    let (subscription, mut token) = team.subscribe(0, ALL, Start::Token(Token::default()));
    team.drain(0, subscription).iter().for_each(|event| token.advance(event));
    // Without its links, as version 0.6.0 made it.
    token.0.values_mut().for_each(|mark| mark.version = 0);
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, ALL, "", b"next");
    team.restart(0);
    let (subscription, _) = team.subscribe(0, ALL, Start::Token(token));
    for (group, expected) in [(&[0, 1][..], &[][..]), (&[0, 1, 2], &[Some(b'n')])] {
        team.group(group);
        team.run(20);
        assert_eq!(first_bytes(&team.drain(0, subscription)), expected);
    }
}

#[test]
fn a_token_repeats_nothing_when_two_disks_are_lost_and_the_third_that_knew_is_away() {
    let mut team = Script::new(4, None);
    team.write(0, ALL, "", b"first");
    team.run(3);
    team.group(&[0, 1, 2]);
    let (subscription, mut token) = team.subscribe(1, ALL, Start::Token(Token::default()));
    for _ in 0..3 {
        team.restart(0);
        team.write(0, ALL, "", b"second");
        team.run(3);
        team.drain(1, subscription).iter().for_each(|event| token.advance(event));
    }
    team.group(&[0, 1, 3]);
    (0..2).for_each(|node| team.replace_disk(node, SimDisk::new(9)));
    let (subscription, _) = team.subscribe(3, ALL, Start::Token(token));
    team.run(30);
    assert_eq!(team.drain(3, subscription), []);
}

/// Resumes a subscriber, runs the team, and returns the first byte of each record that it gets.
fn resume(team: &mut Script, node: usize, token: &mut Token, seconds: u64) -> Vec<Option<u8>> {
    let subscription;
    (subscription, *token) = team.subscribe(node, ALL, Start::Token(token.clone()));
    team.run(seconds);
    let events = team.drain(node, subscription);
    events.iter().for_each(|event| token.advance(event));
    team.nodes[node].unsubscribe(subscription);
    first_bytes(&events)
}

#[test]
fn no_number_of_dead_teammates_holds_up_a_token_whose_own_last_boots_were_lost() {
    for (size, is_restored, lone_boots) in [(3, false, 1), (3, true, 1), (5, false, 3), (5, true, 3)] {
        let (mut team, mut token) = (Script::new(size, None), Token::default());
        let mut backup = SimDisk::new(9);
        for boot in 0..4 + lone_boots {
            team.in_range[0] = boot < 4;
            team.restart(0);
            // It subscribes before its boot has written anything.
            let subscription;
            (subscription, token) = team.subscribe(0, ALL, Start::Token(token));
            team.write(0, ALL, "", &[boot]);
            team.run(3);
            team.drain(0, subscription).iter().for_each(|event| token.advance(event));
            if is_restored && boot == 1 {
                backup = team.disks[0].snapshot();
            }
        }
        team.group(&[0, 1]);
        team.replace_disk(0, backup);
        team.write(0, ALL, "", b"next");
        team.run(3);
        team.restart(0);
        assert_eq!(
            resume(&mut team, 0, &mut token, 20),
            [Some(b'n')],
            "{size} nodes, restored: {is_restored}"
        );
    }
}

/// Puts a backup in place, and tells the node so.
fn restore(team: &mut Script, node: usize, disk: SimDisk) {
    rille_log::void_witnesses(&disk).unwrap();
    team.replace_disk(node, disk);
}

#[test]
fn a_wait_does_not_call_a_record_lost_that_a_backup_may_bring() {
    let mut team = Script::new(2, None);
    team.group(&[]);
    let receipt = team.write(0, ALL, "", b"in a drawer");
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.group(&[0, 1]);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(20);
    assert_eq!(team.answers(0), [Notice::Unconfirmed(call)]);
    restore(&mut team, 0, backup);
    team.run(5);
    assert_eq!(team.history(1, ALL), records(["in a drawer"]));
}

#[test]
fn a_token_is_refused_rather_than_repeat_records_when_all_disks_go_back() {
    for case @ (reader, backed_up) in [(0, Some(0)), (1, Some(0)), (1, Some(2)), (0, None), (1, None)] {
        let (mut team, mut token) = (Script::new(2, None), Token::default());
        let mut backups = [SimDisk::new(8), SimDisk::new(9)];
        for boot in 0..5 {
            let subscription;
            team.restart(0);
            (subscription, token) = team.subscribe(reader, ALL, Start::Token(token));
            team.write(0, ALL, "", &[boot]);
            team.run(3);
            team.drain(reader, subscription).iter().for_each(|event| token.advance(event));
            if backed_up == Some(boot) {
                backups = [0, 1].map(|node| team.disks[node].snapshot());
            }
        }
        backups.into_iter().enumerate().for_each(|(node, disk)| team.replace_disk(node, disk));
        team.write(0, ALL, "", b"next");
        team.restart(0);
        let (subscription, _) = team.subscribe(reader, ALL, Start::Token(token));
        team.run(20);
        let got = first_bytes(&team.drain(reader, subscription));
        let is_refused = team.nodes[reader].check_subscription(subscription).is_err();
        // Empty disks have nothing that it may have read.
        let expected = if backed_up.is_some() { (vec![], true) } else { (vec![Some(b'n')], false) };
        assert_eq!((got, is_refused), expected, "{case:?}");
    }
}

#[test]
fn a_dead_teammate_holds_up_no_token_that_has_just_read_anothers_lost_boot() {
    let mut team = Script::new(3, None);
    team.write(0, ALL, "", b"first");
    team.run(3);
    team.group(&[0, 1]);
    let backups = [0, 1].map(|node| team.disks[node].snapshot());
    let (subscription, mut token) = team.subscribe(1, ALL, Start::Token(Token::default()));
    team.restart(0);
    team.write(0, ALL, "", b"lost");
    team.run(3);
    team.drain(1, subscription).iter().for_each(|event| token.advance(event));
    backups.into_iter().enumerate().for_each(|(node, disk)| team.replace_disk(node, disk));
    team.write(0, ALL, "", b"next");
    assert_eq!(resume(&mut team, 1, &mut token, 20), [Some(b'n')]);
    // The lost boot's mark outlasts that of its parent, which is no reason to refuse the token.
    team.group(&[0, 1, 2]);
    for boot in 0..4 {
        team.restart(0);
        team.write(0, ALL, "", &[boot]);
        assert_eq!(resume(&mut team, 1, &mut token, 10), [Some(boot)]);
    }
}

#[test]
fn a_mark_beyond_a_boot_that_teammates_have_brought_back_shows_no_further_fault() {
    let mut team = Script::new(2, None);
    team.write(1, LATEST, "tile", b"rock");
    team.write(0, ALL, "", b"shared");
    team.run(3);
    team.group(&[]);
    let lost = team.write(0, ALL, "", b"lost").id;
    team.replace_disk(0, SimDisk::new(9));
    team.group(&[0, 1]);
    team.run(15);
    team.group(&[]);
    team.stop_and_start(0);
    team.subscribe(0, ALL, token(0, lost.boot, lost.seq));
    assert_eq!(team.get(0, LATEST, "tile").unwrap(), b"rock");
}

#[test]
fn a_restored_cursor_repeats_nothing_that_a_token_of_unknown_boots_has_passed() {
    for later_boots in [1, 3] {
        let mut team = Script::new(2, None);
        let (subscription, mut token) = team.subscribe(0, ALL, Start::Cursor("archive".into()));
        let mut pass_on = |team: &mut Script| {
            team.write(1, ALL, "", b"read");
            team.run(3);
            team.drain(0, subscription).iter().for_each(|event| token.advance(event));
            token.clone()
        };
        let first = pass_on(&mut team);
        team.nodes[0].set_cursor(team.now, "archive", Some(&first)).unwrap();
        let mut last = pass_on(&mut team);
        let backup = team.disks[0].snapshot();
        for _ in 0..later_boots {
            team.restart(1);
            last = pass_on(&mut team);
        }
        team.group(&[]);
        team.replace_disk(0, backup);
        team.nodes[0].set_cursor(team.now, "archive", Some(&last)).unwrap();
        let (resumed, _) = team.subscribe(0, ALL, Start::Cursor("archive".into()));
        assert_eq!(team.drain(0, resumed), []);
        team.write(1, ALL, "", b"new");
        team.group(&[0, 1]);
        team.run(10);
        assert_eq!(first_bytes(&team.drain(0, resumed)), [Some(b'n')]);
    }
}

/// The writer, node 0, and `reader` go back to backups. Two workers share a cursor on `reader`, before it learns of the lost boots.
/// One acknowledges a record
/// from after the restore, and then the other its token from before. Returns the records that the cursor then gives.
fn after_a_late_acknowledgement(reader: usize, had_fault: bool, restarts: bool) -> Vec<Option<u8>> {
    let mut team = Script::new(3, None);
    team.write(0, ALL, "", b"first");
    team.run(3);
    if had_fault {
        team.replace_disk(0, team.disks[0].copy_files());
        team.write(0, ALL, "", b"second");
        team.run(15);
    }
    let backups = [0, 1].map(|node| team.disks[node].snapshot());
    for _ in 0..3 {
        team.restart(0);
        team.write(0, ALL, "", b"lost");
        team.run(3);
    }
    let mut slow = Token::default();
    resume(&mut team, 0, &mut slow, 1);
    team.group(&[0, reader]);
    (0..=reader).for_each(|node| team.replace_disk(node, backups[node].copy_files()));
    team.write(0, ALL, "", b"new");
    team.run(3);
    if restarts {
        team.restart(0);
    }
    let mut quick = Token::default();
    assert_eq!(resume(&mut team, reader, &mut quick, 1).last(), Some(&Some(b'n')));
    for token in [quick, slow] {
        team.nodes[reader].set_cursor(team.now, "workers", Some(&token)).unwrap();
    }
    team.group(&[0, 1, 2]);
    team.write(0, ALL, "", b"over");
    team.run(20);
    let (subscription, _) = team.subscribe(reader, ALL, Start::Cursor("workers".into()));
    first_bytes(&team.drain(reader, subscription))
}

#[test]
fn a_token_of_lost_boots_takes_no_later_branch_out_of_a_cursor() {
    let cases = [(0, false), (0, true), (1, false)].into_iter();
    for case @ ((reader, had_fault), restarts) in cases.flat_map(|it| [(it, false), (it, true)]) {
        assert_eq!(after_a_late_acknowledgement(reader, had_fault, restarts), [Some(b'o')], "{case:?}");
    }
}

#[test]
fn a_cursor_keeps_the_branch_of_a_teammates_second_restore() {
    for restarts in [false, true] {
        assert_eq!(after_a_late_acknowledgement(1, true, restarts), [Some(b'o')], "the cursor has gone back");
    }
}

#[test]
fn a_cursor_repeats_nothing_of_a_boot_that_a_token_of_unknown_boots_has_passed() {
    let mut team = Script::new(3, None);
    team.write(0, ALL, "", b"first");
    team.run(3);
    team.replace_disk(0, team.disks[0].copy_files());
    team.write(0, ALL, "", b"second");
    team.run(15);
    let (mut slow, mut quick) = (Token::default(), Token::default());
    resume(&mut team, 1, &mut slow, 1);
    team.write(0, ALL, "", b"third");
    team.run(3);
    let backup = team.disks[1].snapshot();
    for _ in 0..3 {
        team.restart(0);
        team.write(0, ALL, "", b"later");
        team.run(3);
    }
    resume(&mut team, 0, &mut quick, 1);
    team.group(&[0, 2]);
    team.replace_disk(1, backup.copy_files());
    for token in [slow, quick] {
        team.nodes[1].set_cursor(team.now, "workers", Some(&token)).unwrap();
    }
    let (subscription, start) = team.subscribe(1, ALL, Start::Cursor("workers".into()));
    let (resumed, _) = team.subscribe(1, ALL, Start::Token(start));
    assert_eq!([subscription, resumed].map(|it| team.drain(1, it).len()), [0; 2]);
    team.group(&[0, 1, 2]);
    team.write(0, ALL, "", b"over");
    team.run(20);
    assert_eq!([subscription, resumed].map(|it| first_bytes(&team.drain(1, it))), [[Some(b'o')]; 2]);
}

#[test]
fn a_cursor_keeps_the_marks_of_a_type_that_its_node_has_yet_to_get() {
    let mut team = Script::new(2, None);
    let added = rille_types::TypeId(team.team.types.len() as u8);
    let old_types = team.team.types.clone();
    team.team.types.push(rille_types::TypeDef { name: "added".into(), ..old_types[ALL.index()].clone() });
    team.restart(0);
    team.write(0, added, "", b"read");
    let (subscription, mut token) = team.subscribe(0, added, Start::Token(Token::default()));
    team.drain(0, subscription).iter().for_each(|event| token.advance(event));
    let marks: Vec<_> = token.0.iter().map(|(&(_, origin, boot), mark)| (origin, boot, *mark)).collect();
    team.nodes[1].set_cursor(team.now, "reader", Some(&Token::default())).unwrap();
    team.nodes[1].defer_marks("reader", "added", &marks);
    team.write(0, added, "", b"unread");
    team.run(3);
    team.restart(1);
    team.run(10);
    assert_eq!(team.events(1, added, Start::Cursor("reader".into())), records(["unread"]));
}

#[test]
fn many_cursors_take_several_steps_and_still_keep_what_any_has_yet_to_read() {
    let mut team = Script::new(2, BUDGET);
    let mut token = Token::default();
    team.write(0, ALL, "", b"read");
    resume(&mut team, 0, &mut token, 1);
    let acknowledge = |team: &mut Script, token: &Token| {
        for number in 0..3000 {
            team.nodes[0].set_cursor(team.now, &number.to_string(), Some(token)).unwrap();
        }
    };
    let prune = |team: &mut Script| (0..12).for_each(|_| team.prune(0));
    acknowledge(&mut team, &token);
    team.write(0, ALL, "", b"kept");
    prune(&mut team);
    assert_eq!(team.history(0, ALL)[..2], [None, Some(b"kept".to_vec())]);
    // This one comes between two rounds, and before the others in each.
    team.nodes[0].set_cursor(team.now, "-late", Some(&token)).unwrap();
    resume(&mut team, 0, &mut token, 1);
    acknowledge(&mut team, &token);
    prune(&mut team);
    assert_eq!(team.history(0, ALL)[..2], [None, Some(b"kept".to_vec())]);
    team.nodes[0].set_cursor(team.now, "-late", None).unwrap();
    prune(&mut team);
    assert!(!team.history(0, ALL).contains(&Some(b"kept".to_vec())));
}
