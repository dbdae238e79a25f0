//! Pruning under a disk budget.

mod branches;
mod carriers;
mod custody;
mod history;
mod intake;
mod keys;
mod pruning;
mod reclaiming;
mod retention;
mod values;

use std::collections::BTreeSet;
use std::time::Duration;

use rille_core::{Notice, Refusal, Start};
use rille_log::SimDisk;
use rille_types::{Policy, TypeId};

use crate::team::*;

/// Writes three budgets' worth, waiting for room when it must.
fn write_plenty(team: &mut Script, node: usize, kind: TypeId) {
    for _ in 0..250 {
        let taken = (0..20).any(|_| {
            let is_taken = team.write_all(node, kind, &[("hot", &[1; 50_000])]).is_ok();
            team.run(u64::from(!is_taken));
            is_taken
        });
        assert!(taken, "no room was made");
    }
}

#[test]
fn a_cursor_holds_records_until_it_is_deleted() {
    let mut team = Script::new(2, BUDGET);
    assert_eq!(team.events(0, ALL, Start::Cursor("slow".into())), []);
    let count = team.fill(0);
    team.run(10);
    let count = count + team.fill(0);
    assert!(count * 50_000 < 4 << 20);
    team.restart(0);
    let events = team.events(0, ALL, Start::Cursor("slow".into()));
    assert_eq!((events.iter().flatten().count(), events.len()), (count, count));

    team.nodes[0].set_cursor(team.now, "slow", None).unwrap();
    write_plenty(&mut team, 0, ALL);
    assert_eq!(team.history(0, ALL)[0], None);
}

#[test]
fn local_records_are_pruned_but_not_their_current_values() {
    let mut team = Script::new(2, BUDGET);
    team.write(0, NONE, "cold", b"kept");
    write_plenty(&mut team, 0, NONE);
    team.write(0, NONE, "hot", b"last");
    team.restart(0);
    assert_eq!(team.get(0, NONE, "cold").unwrap(), b"kept");
    assert_eq!(team.get(0, NONE, "hot").unwrap(), b"last");
    assert_eq!(team.history(0, NONE)[..2], [Some(b"kept".to_vec()), None]);
}

#[test]
fn an_absent_node_is_owed_only_the_newest_value() {
    let mut team = Script::new(3, BUDGET);
    team.run(2);
    team.in_range[2] = false;
    for round in 0..100 {
        // The first of these is superseded before it is sent.
        team.write_all(0, LATEST, &[("hot", &[0; 50_000]), ("hot", &[round; 100_000])]).unwrap();
        team.run(1);
    }
    team.in_range[2] = true;
    team.run(5);
    assert_eq!(team.get(2, LATEST, "hot").unwrap(), [99; 100_000]);
}

#[test]
fn a_wiped_node_refills_with_what_is_left() {
    let mut team = Script::new(3, BUDGET);
    team.write(1, LATEST, "key", b"value");
    write_plenty(&mut team, 0, ALL);
    team.replace_disk(1, SimDisk::new(9));
    team.run(20);
    team.write(0, ALL, "", b"last");
    team.run(5);
    let history = team.history(1, ALL);
    assert_eq!((history.first(), history.last()), (Some(&None), Some(&Some(b"last".to_vec()))));
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"value");
}

#[test]
fn nodes_that_filled_their_budgets_apart_still_exchange_everything() {
    let mut team = Script::new(3, BUDGET);
    team.in_range.fill(false);
    let written: usize = (0..3).map(|node| team.fill(node)).sum();
    let (subscription, _) = team.subscribe(0, ALL, Start::Cursor("reader".into()));
    team.in_range.fill(true);
    let (mut token, mut read) = (rille_core::Token::default(), 0);
    for _ in 0..120 {
        team.run(1);
        for event in team.drain(0, subscription) {
            token.advance(&event);
            read += usize::from(event.record.is_some());
        }
        team.nodes[0].set_cursor(team.now, "reader", Some(&token)).unwrap();
    }
    assert_eq!(read, written);
}

/// Fills each node while it is alone with records of `size` bytes, and then with small ones. Has them meet, and `disturb`s
/// them each second. Checks that a named cursor on each node gets every record.
fn drain_after_filling(team: &mut Script, size: usize, mut disturb: impl FnMut(&mut Script, usize)) {
    let nodes = 0..team.nodes.len();
    team.in_range.fill(false);
    let (payload, mut written) = (vec![1; size], 0);
    for node in nodes.clone() {
        team.events(node, ALL, Start::Cursor("reader".into()));
        let large = (0..).take_while(|_| team.write_all(node, ALL, &[("", &payload)]).is_ok()).count();
        assert!(large > 0);
        written += large + team.fill(node);
    }
    team.in_range.fill(true);
    let mut read = vec![BTreeSet::new(); nodes.len()];
    for second in 0..1000 {
        disturb(team, second);
        team.run(1);
        for node in nodes.clone() {
            let (subscription, mut token) = team.subscribe(node, ALL, Start::Cursor("reader".into()));
            for event in team.drain(node, subscription) {
                token.advance(&event);
                let id = event.record.expect("no gap").id;
                read[node].insert((id.origin, id.seq));
            }
            team.nodes[node].unsubscribe(subscription);
            team.nodes[node].set_cursor(team.now, "reader", Some(&token)).unwrap();
        }
        if read.iter().all(|read| read.len() == written) {
            return;
        }
    }
    panic!("of {written} records the nodes got {:?}", read.iter().map(BTreeSet::len).collect::<Vec<_>>());
}

#[test]
fn full_nodes_drain_the_largest_records_that_their_budget_takes() {
    drain_after_filling(&mut Script::new(8, BUDGET), 1 << 20, |_, _| {});
    drain_after_filling(&mut Script::new(3, Some(70_000_000)), 16 << 20, |_, _| {});
}

/// A team without a budget.
fn on_disks_of(nodes: usize, bytes: u64) -> Script {
    let mut team = Script::new(nodes, None);
    for node in 0..nodes {
        team.disks[node].set_capacity(Some(bytes));
        team.restart(node);
    }
    team
}

/// Has two nodes fill their disks with values that stay, and last with one record of `size` bytes, which must cross.
fn drain_a_last_write(team: impl Fn() -> Script, size: usize) {
    let keep =
        |team: &mut Script, node, key: usize| team.write_all(node, NONE, &[(&key.to_string(), &[1; 50_000])]);
    let mut trial = team();
    let fitting = (0..).take_while(|key| keep(&mut trial, 0, *key).is_ok()).count();
    let mut team = team();
    team.in_range.fill(false);
    for node in 0..2 {
        (0..fitting - size / 50_000 - 4).for_each(|key| drop(keep(&mut team, node, key).unwrap()));
        team.write(node, ALL, "", &vec![1; size]);
    }
    team.in_range.fill(true);
    team.run(90);
    assert_eq!([0, 1].map(|node| team.nodes[node].status(team.now).peers[0].owed_key), [0, 0]);
}

#[test]
fn the_largest_record_leaves_the_room_to_drain_if_it_is_the_last_that_fits() {
    drain_a_last_write(|| Script::new(2, Some(16_000_000)), 4_000_000);
    drain_a_last_write(|| on_disks_of(2, 32 << 20), 4_500_000);
}

#[test]
fn full_disks_without_a_budget_drain_the_largest_records_that_they_take() {
    let mut team = on_disks_of(3, 48 << 20);
    assert!(team.call_write(0, ALL, &[("", &vec![1; 7 << 20])]).is_err());
    drain_after_filling(&mut team, 6_700_000, |_, _| {});
}

#[test]
fn full_nodes_drain_although_they_restart_and_are_never_all_together() {
    drain_after_filling(&mut Script::new(4, BUDGET), 900_000, |team, second| {
        team.in_range = (0..4).map(|node| node != second / 3 % 4).collect();
        if second % 7 == 6 {
            team.restart(second % 4);
        }
    });
}

#[test]
fn a_record_that_a_full_teammate_could_not_take_is_refused() {
    let mut team = Script::new(2, BUDGET);
    let refusal = team.call_write(0, ALL, &[("", &vec![1; (1 << 20) + 1])]).unwrap_err();
    assert!(matches!(&refusal, Refusal::DiskFull(why) if why.contains("1048576 bytes")), "{refusal}");
    team.write(0, NONE, "", &vec![1; (1 << 20) + 1]);
}

#[test]
fn a_full_disk_without_a_budget_says_why_and_frees_what_nobody_is_owed() {
    let mut team = Script::new(2, None);
    team.disks[0].set_capacity(Some(40 << 20));
    team.in_range[1] = false;
    team.run(1);
    let refusal = |team: &mut Script| {
        team.fill(0);
        team.run(2);
        team.fill(0);
        team.call_write(0, ALL, &[("", &[1; 50_000])]).unwrap_err().to_string()
    };
    assert!(refusal(&mut team).contains("owed to \"n1\""));

    team.events(0, ALL, Start::Cursor("slow".into()));
    team.in_range[1] = true;
    team.run(45);
    let why = team.call_write(0, ALL, &[("", &[1; 1_000_000])]).unwrap_err().to_string();
    assert!(why.contains("named cursors") && !why.contains("owed"), "{why}");

    team.nodes[0].set_cursor(team.now, "slow", None).unwrap();
    (0..4).for_each(|_| write_plenty(&mut team, 0, ALL));
    team.run(10);
    assert_eq!(team.history(0, ALL)[0], None);
    assert!(team.history(1, ALL).iter().all(Option::is_some));
}

#[test]
fn a_write_is_taken_as_soon_as_the_disk_has_room_again() {
    let mut team = on_disks_of(2, 16 << 20);
    team.in_range[1] = false;
    team.fill(0);
    team.disks[0].set_capacity(None);
    team.call_write(0, ALL, &[("", &[1; 50_000])]).unwrap();
}

#[test]
fn a_subscriber_that_keeps_up_is_told_of_no_gap_while_writes_are_refused() {
    let mut team = Script::new(2, BUDGET);
    let (subscription, _) = team.subscribe(0, ALL, Start::Now);
    for _ in 0..40 {
        team.run_out_of_room(0);
        team.call_write(1, ALL, &[("", b"record")]).unwrap();
        (0..190).for_each(|_| team.step());
        assert!(team.drain(0, subscription).iter().all(|event| event.record.is_some()));
    }
    assert_eq!(team.history(0, ALL)[0], None);
}

#[test]
fn a_wiped_node_waits_for_a_teammate_that_has_pruned_less() {
    for absence in [15, 45, 400] {
        let mut team = Script::new(3, BUDGET);
        assert_eq!(team.events(2, ALL, Start::Cursor("slow".into())), []);
        team.write(0, ALL, "", b"first");
        team.run(2);
        team.prune(0);
        assert_eq!(team.history(0, ALL), [None]);
        team.in_range[2] = false;
        team.replace_disk(1, SimDisk::new(9));
        team.run(absence);
        team.in_range[2] = true;
        team.run(5);
        assert_eq!(team.history(1, ALL), records(["first"]));
    }
}

#[test]
fn time_sensitive_records_are_pruned_only_once_they_have_expired() {
    let mut team = Script::new(2, BUDGET);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(60));
    team.write(0, kind, "", b"old");
    team.run(40);
    let receipt = team.write(0, kind, "", b"young");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(1);
    assert_eq!(team.notices[0], [Notice::Replicated(call)]);
    (0..2).for_each(|node| team.prune(node));
    assert_eq!(team.export(0, kind), records(["old", "young"]));
    assert_eq!(team.export(1, kind), records(["old", "young"]));

    team.run(25);
    team.prune(0);
    assert_eq!(team.export(0, kind), [None, Some("young".into())]);
    team.run(40);
    (0..2).for_each(|node| team.prune(node));
    assert_eq!([0, 1].map(|node| team.export(node, kind)), [[None], [None]]);
}

#[test]
fn a_long_lived_value_is_pruned_once_it_is_superseded() {
    let mut team = Script::new(2, BUDGET);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(3600));
    team.write(0, kind, "cold", b"kept");
    // Three budgets' worth.
    for _ in 0..800 {
        team.write(0, kind, "hot", &[1; 16_000]);
        (0..20).for_each(|_| team.step());
    }
    team.write(0, kind, "hot", b"last");
    team.prune(0);
    team.run(6);
    assert_eq!(team.export(0, kind), records(["kept", "last"]));
}

#[test]
fn a_local_value_that_pruning_has_passed_over_is_freed_once_it_is_superseded() {
    let mut team = Script::new(2, BUDGET);
    let keys = ["a", "b", "c"];
    keys.iter().for_each(|key| _ = team.write(0, NONE, key, key.as_bytes()));
    team.prune(0);
    assert_eq!(team.history(0, NONE), records(keys));
    team.write(0, NONE, "b", b"new");
    team.prune(0);
    assert_eq!(team.history(0, NONE), [Some("a".into()), None, Some("c".into()), Some("new".into())]);
}

#[test]
fn a_refusal_blames_cursors_only_if_there_are_any() {
    let mut team = Script::new(2, BUDGET);
    team.subscribe(0, ALL, Start::Token(Default::default()));
    team.run(3);
    team.stop_and_start(0);
    team.write_all(0, ALL, &[("", &[1; 50_000][..]); 20]).unwrap();
    team.run(3);
    team.fill(0);
    let why = team.write_all(0, ALL, &[("", &[1; 50_000])]).unwrap_err().to_string();
    assert!(why.contains("subscribers that may come back") && !why.contains("cursors"), "{why}");
}
