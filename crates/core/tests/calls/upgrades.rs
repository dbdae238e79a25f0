//! A table of format 2 lacks notes that later boots rely on.

use std::sync::Arc;

use rille_claims::{Claims, Outcome, Request};
use rille_core::{Keys, Node, Notice, Start};
use rille_log::{Log, SimDisk};
use rille_types::{NodeId, NodeSet};

use crate::claims::answer;
use crate::team::*;

const HOUR_MS: u64 = 3_600_000;

/// Restarts a node on its disk as an older format would have left it.
pub fn restart_from_format(team: &mut Script, node: usize, format: u8) {
    let disk = team.disks[node].clone();
    disk.crash(0);
    let mut log = Log::open(Arc::new(disk.clone()), None).unwrap();
    log.put(b"I", &[&[format], &log.get(b"I").unwrap()[1..]].concat());
    // Format 1 has no witness.
    let tags = if format == 1 { &b"bfjo"[..] } else { b"fjo" };
    let keys = log.entries_from(b"").map(|(key, _)| key.to_vec()).filter(|key| tags.contains(&key[0]));
    keys.collect::<Vec<_>>().iter().for_each(|key| log.delete(key));
    log.commit(0).unwrap();
    team.replace_disk(node, disk);
}

#[test]
fn the_upgrade_prunes_nothing_under_a_subscription() {
    let mut team = Script::new(2, BUDGET);
    (0..28).for_each(|key| drop(team.write(0, NONE, &key.to_string(), &[1; 50_000])));
    team.subscribe(0, ALL, Start::Now);
    team.write(1, ALL, "", b"before");
    team.run(1);
    restart_from_format(&mut team, 0, 2);
    team.write(1, ALL, "", b"after");
    team.run(60);
    assert_eq!(team.history(0, ALL), records(["before", "after"]));
}

#[test]
fn a_former_carrier_does_not_count_as_having_a_record_of_a_type_that_the_upgrade_left_out() {
    let mut team = Script::new(3, None);
    team.team.types[ALL.index()].to = Some(NodeSet::of(NodeId(2)));
    (0..3).for_each(|node| team.restart(node));
    let receipt = team.write(0, ALL, "", b"sample");
    team.run(40);
    team.group(&[0, 2]);
    team.team.types[ALL.index()].name = "other".into();
    restart_from_format(&mut team, 0, 2);
    team.run(10);
    team.team.types[ALL.index()].name = "all".into();
    team.team.types[ALL.index()].to = None;
    [0, 2].into_iter().for_each(|node| team.restart(node));
    team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
    team.run(10);
    assert_eq!(team.notices[0], []);
}

#[test]
fn a_write_after_the_upgrade_beats_a_past_that_was_lost_before_it() {
    let mut team = Script::new(3, None);
    team.run(7);
    // Node 2 does not hear of the first epoch, so node 0 starts that one again.
    team.group(&[0, 1]);
    team.replace_disk(1, SimDisk::new(8));
    team.run(7);
    team.wall_ms = 2 * HOUR_MS;
    team.write(0, LATEST, "key", b"old");
    team.run(2);
    team.group(&[0, 2]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(7);
    restart_from_format(&mut team, 0, 2);
    team.wall_ms = HOUR_MS;
    team.write(0, LATEST, "key", b"new");
    team.run(2);
    team.restart(0);
    team.in_range.fill(true);
    team.run(20);
    for node in 0..3 {
        assert_eq!(team.read(node, LATEST, Keys::One("key".into())).records[0].payload, "new");
    }
}

#[test]
fn a_log_that_has_never_run_waits_for_no_subscriber() {
    let mut team = Script::new(2, BUDGET);
    team.disks[0] = SimDisk::new(9);
    Node::format(&team.team, NodeId(0), Arc::new(team.disks[0].clone())).unwrap();
    restart_from_format(&mut team, 0, 2);
    team.write(1, ALL, "", b"history");
    team.run(2);
    team.prune(0);
    assert_eq!(team.history(0, ALL), [None]);
}

#[test]
fn values_are_repaired_once_an_upgraded_table_has_its_checksums() {
    let mut team = crate::level::skipped_for_a_successor(false);
    let disk = team.disks[2].snapshot();
    let mut log = Log::open(Arc::new(disk.clone()), None).unwrap();
    let values = log.entries_from(b"L").take_while(|(key, _)| key[0] == b'L');
    let bare: Vec<_> = values.map(|(key, value)| (key.to_vec(), value[..value.len() - 2].to_vec())).collect();
    bare.iter().for_each(|(key, value)| log.put(key, value));
    log.commit(0).unwrap();
    drop(log);
    team.disks[2] = disk;
    restart_from_format(&mut team, 2, 2);
    team.group(&[2, 3]);
    team.run(30);
    assert_eq!(team.get(3, LATEST, "key").unwrap(), b"first");
    let sent = |team: &Script| [2, 3].map(|node| team.nodes[node].counters().sent.bulk);
    let before = sent(&team);
    team.run(60);
    assert_eq!(sent(&team), before, "the digests agree, so no more copies are sent");
}

#[test]
fn a_replay_ends_in_the_boot_that_upgrades_dated_runs_of_format_1() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"value");
    team.run(7);
    let disk = team.disks[0].snapshot();
    let mut log = Log::open(Arc::new(disk.clone()), None).unwrap();
    for no in log.runs() {
        log.put(&[&b"d"[..], &no.to_be_bytes()].concat(), &[0x80, 0x80, 0x80, 0x80, 0x80, 0x34]);
    }
    log.commit(0).unwrap();
    team.disks[0] = disk;
    restart_from_format(&mut team, 0, 1);
    let (reader, _) = team.subscribe(0, LATEST, Start::Token(Default::default()));
    assert_eq!(team.drain(0, reader).len(), 1);
    assert!(!team.nodes[0].is_stalled(reader));
}

#[test]
fn a_disk_that_was_lost_just_before_the_upgrade_counts_as_lost_for_the_claims() {
    let mut team = Script::new(3, None);
    team.team.disk_faults = 0;
    (0..3).for_each(|node| team.restart(node));
    team.run(7);
    team.group(&[0, 1]);
    assert_eq!(answer(&mut team, 0, Request::Claim("pit".into())), Some(Outcome::Granted { fence: 1 }));
    team.group(&[]);
    team.replace_disk(1, SimDisk::new(9));
    team.run(2);
    // The claims of 0.4.0 keep no note of that.
    team.disks[1].crash(0);
    let mut log = Log::open(Arc::new(team.disks[1].clone()), None).unwrap();
    let note = log.entries_from(b"C").find(|(key, _)| Claims::outlasts_damage(&key[1..])).unwrap().0.to_vec();
    log.delete(&note);
    log.commit(0).unwrap();
    drop(log);
    restart_from_format(&mut team, 1, 2);
    team.group(&[1, 2]);
    team.run(20);
    assert_eq!(answer(&mut team, 2, Request::Claim("pit".into())), None);
    team.in_range.fill(true);
    assert_eq!(
        answer(&mut team, 2, Request::Claim("pit".into())),
        Some(Outcome::Refused { holder: NodeId(0) })
    );
}

#[test]
fn a_newcomer_has_not_received_what_it_skipped_before_the_upgrade() {
    let mut team = Script::new(2, BUDGET);
    let pruned = team.write(0, ALL, "", b"before its time");
    while team.history(0, ALL)[0].is_some() || team.history(1, ALL).first() != Some(&None) {
        team.fill(0);
        team.run(5);
    }
    crate::acknowledgements::add_newcomer(&mut team);
    (0..2).for_each(|node| team.restart(node));
    let kept = team.write(0, ALL, "", b"in its time");
    team.run(30);
    for node in 0..3 {
        team.disks[node].crash(0);
        let mut log = Log::open(Arc::new(team.disks[node].clone()), None).unwrap();
        // Format 2 says only that nothing is lost.
        let entries = log.entries_from(b"Z").filter(|(key, value)| key[0] == b'Z' && value.len() > 4);
        let keys: Vec<_> = entries.map(|(key, _)| key.to_vec()).collect();
        keys.iter().for_each(|key| log.put(key, &[0; 4]));
        log.commit(0).unwrap();
        restart_from_format(&mut team, node, 2);
    }
    let [pruned, kept] =
        [pruned, kept].map(|receipt| team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap());
    team.run(30);
    let told = &team.notices[0];
    assert!(told.contains(&Notice::Expired(pruned)) && told.contains(&Notice::Replicated(kept)), "{told:?}");
}
