//! An acknowledgement says from where its node really holds records.

use std::sync::Arc;

use rille_core::{CallId, Node, Notice, Receipt};
use rille_log::{Log, SimDisk};
use rille_types::{NodeId, NodeSet};

use crate::team::*;
use crate::waits::{NEW, backlog, skipped_for_a_deletion};

/// Restarts a node on its disk, once `edit` has changed the table there.
pub fn restart_edited(team: &mut Script, node: usize, edit: impl FnOnce(&mut Log)) {
    team.disks[node].crash(0);
    let mut log = Log::open(Arc::new(team.disks[node].clone()), None).unwrap();
    edit(&mut log);
    log.commit(0).unwrap();
    drop(log);
    team.restart(node);
}

pub fn entries(log: &Log, tags: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let tagged = log.entries_from(b"").filter(|(key, _)| tags.contains(&key[0]));
    tagged.map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

/// Adds a node with a first log. A blank disk would look like a lost one.
pub fn add_newcomer(team: &mut Script) {
    let (mut grown, disk, place) = (team.team.clone(), SimDisk::new(9), team.nodes.len());
    grown.nodes.push(format!("n{place}"));
    grown.newcomers += 1;
    Node::format_newcomer(&grown, NodeId(place as u8), Arc::new(disk.clone())).unwrap();
    team.add_node(disk);
}

/// Restarts the team with one recipient for its `all` type.
fn address(team: &mut Script, to: u8) {
    team.team.types[ALL.index()].to = Some(NodeSet::of(NodeId(to)));
    (0..team.nodes.len()).for_each(|node| team.restart(node));
}

/// Node 2 is new, and has skipped the first of two records beside node 1. Their origin was away, and has pruned it too.
fn beside_a_newcomer() -> (Script, [Receipt; 2]) {
    let mut team = Script::new(2, BUDGET);
    let pruned = team.write(0, ALL, "", &[1; 500_000]);
    team.run(5);
    (0..2).for_each(|node| team.prune(node));
    add_newcomer(&mut team);
    (0..2).for_each(|node| team.restart(node));
    team.group(&[1, 2]);
    team.run(10);
    // It waits for the origin until more of the stream arrives.
    team.group(&[0, 1]);
    let kept = team.write(0, ALL, "", b"kept");
    team.run(5);
    team.group(&[1, 2]);
    team.run(45);
    team.group(&[]);
    (team, [pruned, kept])
}

#[test]
fn a_newcomer_that_has_lost_its_notes_has_still_not_received_what_it_skipped() {
    let (mut team, receipts) = beside_a_newcomer();
    assert_eq!(team.history(2, ALL), [None, Some(b"kept".to_vec())]);
    // As damage would take them.
    restart_edited(&mut team, 2, |log| entries(log, b"Z@").iter().for_each(|(key, _)| log.delete(key)));
    team.group(&[0, 2]);
    let [pruned, kept] = receipts.map(|it| team.nodes[0].wait_received(team.now, it, NodeId(2)).unwrap());
    team.run(20);
    assert_eq!(team.answers(0), [Notice::Expired(pruned), Notice::Replicated(kept)]);
}

#[test]
fn what_was_pruned_without_a_recipient_is_not_replicated_once_its_origin_has_lost_its_disk() {
    let mut team = Script::new(2, BUDGET);
    team.group(&[]);
    let pruned = team.write(0, ALL, "", &[1; 500_000]);
    address(&mut team, 0);
    team.run(15);
    team.prune(0);
    let kept = team.write(0, ALL, "", b"kept");
    address(&mut team, 1);
    team.group(&[0, 1]);
    team.run(45);
    assert_eq!(team.history(1, ALL), [None, Some(b"kept".to_vec())]);
    team.replace_disk(0, SimDisk::new(9));
    let [pruned, kept] = [pruned, kept].map(|it| team.nodes[0].wait_replicated(team.now, it).unwrap());
    team.run(60);
    assert_eq!(team.answers(0), [Notice::Expired(pruned), Notice::Replicated(kept)]);
}

#[test]
fn a_record_stays_replicated_when_its_only_keeper_loses_its_disk_after_both_have_pruned_it() {
    let mut team = Script::new(2, BUDGET);
    let receipt = team.write(0, ALL, "", &[1; 500_000]);
    team.run(5);
    (0..2).for_each(|node| team.prune(node));
    team.replace_disk(1, SimDisk::new(9));
    team.run(45);
    // The new disk vouches for a stretch of its own.
    team.write(0, ALL, "", b"later");
    team.run(45);
    team.restart(0);
    assert_eq!(team.history(1, ALL), [None, Some(b"later".to_vec())]);
    let any = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
    team.run(5);
    let named = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
    team.run(5);
    assert_eq!(team.answers(0), [Notice::Replicated(any), Notice::Unconfirmed(named)]);
}

/// Node 0 writes a key and is backed up, loses its disk, replaces the value, and is restored. It then waits for the first write.
fn wait_after_second_fault(
    is_deleted: bool,
    is_remembered: bool,
    is_slow: bool,
    answer: fn(CallId) -> Notice,
) {
    let mut team = Script::new(3, None);
    team.wall_ms = 600_000;
    team.run(5);
    let first = team.write(0, LATEST, "key", b"first");
    team.run(if is_remembered { 45 } else { 1 });
    let backup = team.disks[0].snapshot();
    team.wall_ms = if is_slow { 1000 } else { 660_000 };
    team.in_range[0] = !is_slow;
    team.replace_disk(0, SimDisk::new(9));
    team.run(20);
    match is_deleted {
        true => drop(crate::deletion::delete(&mut team, 0, "key")),
        false => drop(team.write(0, LATEST, "key", b"second")),
    }
    team.in_range[0] = true;
    team.run(20);
    team.wall_ms = 720_000;
    team.replace_disk(0, backup);
    team.run(20);
    let any = team.nodes[0].wait_replicated(team.now, first.clone()).unwrap();
    team.run(10);
    let named = team.nodes[0].wait_received(team.now, first, NodeId(1)).unwrap();
    team.run(10);
    assert_eq!(team.answers(0), [any, named].map(answer), "the wait has the wrong answer");
}

#[test]
fn a_value_that_a_later_disk_has_replaced_is_not_lost_when_a_restore_brings_it_back() {
    wait_after_second_fault(false, true, false, Notice::Replicated);
    wait_after_second_fault(true, true, false, Notice::Replicated);
    wait_after_second_fault(false, false, false, Notice::Unconfirmed);
    wait_after_second_fault(false, true, true, Notice::Unconfirmed);
}

#[test]
#[should_panic(expected = "the wait has the wrong answer")]
fn a_value_that_a_slow_clock_has_replaced_is_not_lost_though_its_backup_has_no_acknowledgement() {
    wait_after_second_fault(false, false, true, Notice::Unconfirmed);
}

#[test]
fn a_value_that_was_skipped_for_a_successor_which_its_origin_has_forgotten_is_not_received() {
    let mut team = Script::new(2, None);
    team.run(5);
    team.group(&[]);
    team.run(10);
    let receipt = team.write(0, LATEST, "key", b"first");
    backlog(&mut team, 0);
    let backup = team.disks[0].snapshot();
    team.write(0, LATEST, "key", b"forgotten");
    team.group(&[0, 1]);
    while team.get(1, LATEST, "other-5").is_none() {
        team.step();
    }
    team.replace_disk(0, backup);
    assert_eq!(team.get(1, LATEST, "key"), None);
    let call = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
    for _ in 0..30_000 {
        if team.notices[0].contains(&Notice::Replicated(call)) {
            return assert_eq!(team.get(1, LATEST, "key").unwrap(), b"first");
        }
        team.step();
    }
    panic!("the wait has not ended");
}

#[test]
fn a_value_that_was_skipped_under_format_3_is_not_received() {
    let (mut team, receipt) = skipped_for_a_deletion("key");
    for node in 0..4 {
        restart_edited(&mut team, node, |log| {
            log.put(b"I", &[&[3], &log.get(b"I").unwrap()[1..]].concat());
            entries(log, b"@").iter().for_each(|(key, _)| log.delete(key));
            for (key, value) in entries(log, b"A") {
                let (prefixes, _): (Vec<u64>, _) = postcard::take_from_bytes(&value).unwrap();
                log.put(&key, &postcard::to_stdvec(&prefixes).unwrap());
            }
        });
    }
    team.group(&[0, 1]);
    let call = team.nodes[1].wait_received(team.now, receipt, NodeId(0)).unwrap();
    crate::waits::run_until_answer(&mut team, 1, call);
    assert!(team.get(0, LATEST, "key").unwrap() == NEW);
}

#[test]
fn one_answer_ends_the_waits_for_many_values_of_an_earlier_boot() {
    let mut team = Script::new(2, None);
    team.group(&[]);
    let keys: Vec<_> = (0..2000).map(|key| key.to_string()).collect();
    let records: Vec<_> = keys.iter().map(|key| (key.as_str(), &b"value"[..])).collect();
    let receipts = team.write_all(0, LATEST, &records).unwrap();
    team.restart(0);
    let wait = |receipt| Notice::Replicated(team.nodes[0].wait_replicated(team.now, receipt).unwrap());
    let expected: Vec<_> = receipts.into_iter().map(wait).collect();
    team.group(&[0, 1]);
    team.run(5);
    assert!(team.answers(0) == expected, "{} have ended", team.notices[0].len());
}

#[test]
fn what_a_former_recipient_had_taken_under_format_3_stays_replicated() {
    let mut team = Script::new(3, BUDGET);
    address(&mut team, 2);
    let taken = team.write(0, ALL, "", &[1; 500_000]);
    team.run(5);
    team.group(&[0, 1]);
    address(&mut team, 0);
    let untaken = team.write(0, ALL, "", &[2; 500_000]);
    team.run(15);
    team.prune(0);
    assert_eq!(team.history(0, ALL), [None, None]);
    restart_edited(&mut team, 0, |log| {
        log.put(b"I", &[&[3], &log.get(b"I").unwrap()[1..]].concat());
        entries(log, b"@P").iter().for_each(|(key, _)| log.delete(key));
        let notes = (taken.id.seq, [(taken.id.seq, untaken.id.seq)].to_vec());
        for no in log.runs().into_iter().filter(|no| log.held(*no).is_empty()).collect::<Vec<_>>() {
            log.put(&[&b"Z"[..], &no.to_be_bytes(), &[2]].concat(), &postcard::to_stdvec(&notes).unwrap());
        }
    });
    team.run(1);
    address(&mut team, 1);
    let [taken, untaken] = [taken, untaken].map(|it| team.nodes[0].wait_replicated(team.now, it).unwrap());
    team.run(60);
    assert_eq!(team.answers(0), [Notice::Replicated(taken), Notice::Expired(untaken)]);
}

#[test]
fn waits_in_turn_for_the_values_of_an_earlier_boot_need_only_one_question() {
    let mut team = Script::new(2, None);
    let receipts: Vec<_> = (0..20).map(|key| team.write(0, LATEST, &key.to_string(), b"value")).collect();
    team.run(2);
    team.restart(0);
    for receipt in receipts {
        let call = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
        crate::waits::run_until_answer(&mut team, 0, call);
        team.group(&[]);
    }
}
