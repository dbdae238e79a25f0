//! Which `latest` value wins after a disk was emptied, damaged or restored.

use std::sync::Arc;
use std::time::Duration;

use rille_claims::Request;
use rille_core::{
    Config, Floor, Keys, MAX_VERSION, Node, Notice, Read, Receipt, Refusal, Start, Token, Write,
};
use rille_log::{Disk, Log, SimDisk};
use rille_types::{BootId, NodeId, Policy, TeamKey, TypeId};

use crate::team::*;

/// The start of 2027.
const TODAY_MS: u64 = 1_798_761_600_000;
const HOUR_MS: u64 = 3_600_000;
const EPOCH: u64 = rille_types::VERSIONS_PER_EPOCH;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Emptied,
    Announced,
    Copied,
    NewLog,
}

const KNOWN_FAULTS: [Fault; 4] = [Fault::Emptied, Fault::Announced, Fault::Copied, Fault::NewLog];

/// Replaces node 0's disk in a way that it can know of.
fn strike(team: &mut Script, fault: Fault, backup: &SimDisk) {
    let disk = match fault {
        Fault::Emptied | Fault::NewLog => SimDisk::new(9),
        Fault::Announced => backup.snapshot(),
        Fault::Copied => backup.copy_files(),
    };
    match fault {
        Fault::Announced => Node::mark_restored(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap(),
        Fault::NewLog => Node::format(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap(),
        Fault::Emptied | Fault::Copied => {}
    }
    team.replace_disk(0, disk);
}

/// A team that has met, and a backup of node 0.
fn met(size: usize) -> (Script, SimDisk) {
    let mut team = Script::new(size, None);
    team.run(7);
    let backup = team.disks[0].snapshot();
    (team, backup)
}

/// Writes the key by a clock that is right, but for `ahead_ms`.
fn put(team: &mut Script, node: usize, ahead_ms: u64, payload: &str) -> Receipt {
    team.wall_ms = TODAY_MS + team.now.0 / 1000 + ahead_ms;
    team.write(node, LATEST, "key", payload.as_bytes())
}

fn read_key(kind: TypeId, floors: Vec<Floor>) -> Read {
    Read { kind, keys: Keys::One("key".into()), each_origin: false, floors }
}

/// Brings all nodes into range, and expects them to agree on this value of the key. Returns its version.
#[track_caller]
fn assert_ends_with(team: &mut Script, payload: &str) -> u64 {
    team.in_range.fill(true);
    team.run(20);
    let values: Vec<_> =
        (0..team.nodes.len()).map(|node| team.read(node, LATEST, Keys::One("key".into())).records).collect();
    assert!(values.iter().all(|value| value[0].payload == payload), "{values:?}");
    assert!(values.iter().all(|value| value[0].version == values[0][0].version), "{values:?}");
    values[0][0].version
}

#[test]
fn a_team_without_faults_keeps_the_versions_of_its_receipts() {
    let mut team = Script::new(3, None);
    team.in_range[0] = false;
    for round in 0..3 {
        put(&mut team, 0, 0, "alone");
        team.restart(0);
        let receipt = put(&mut team, 0, 0, "value");
        assert_eq!(receipt.version, rille_types::version_at(0, team.wall_ms));
        // Each step of the first meeting is cut short in turn.
        for steps in 0..150 {
            team.in_range[0] = true;
            (0..steps).for_each(|_| team.step());
            assert_eq!(team.nodes[0].status(team.now).catching_up, [], "round {round}");
            team.restart(0);
        }
        assert_eq!(assert_ends_with(&mut team, "value"), receipt.version);
    }
}

#[test]
fn a_write_after_a_known_fault_beats_the_lost_past_and_loses_to_a_reply() {
    for (fault, restarts) in KNOWN_FAULTS.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        let (mut team, backup) = met(3);
        team.in_range[1] = false;
        put(&mut team, 0, HOUR_MS, "old");
        team.run(2);
        team.in_range.fill(false);
        strike(&mut team, fault, &backup);
        put(&mut team, 0, 0, "new");
        if restarts {
            team.restart(0);
        }
        team.in_range = vec![true, true, false];
        team.run(5);
        assert_eq!(team.get(1, LATEST, "key").unwrap(), b"new", "{fault:?}");
        put(&mut team, 1, 0, "reply");
        assert_ends_with(&mut team, "reply");
        let each = Read { each_origin: true, ..read_key(LATEST, Vec::new()) };
        assert_eq!(team.nodes[2].read(team.now, &each).unwrap().records[0].payload, "new", "{fault:?}");
    }
}

#[test]
fn a_false_alarm_of_a_restore_keeps_the_writes_of_a_hold_above_the_lost_past() {
    // It comes at each step of the hold's end in turn.
    for steps in 0..60 {
        let (mut team, backup) = met(2);
        put(&mut team, 0, HOUR_MS, "old");
        team.run(2);
        team.in_range[0] = false;
        strike(&mut team, Fault::Emptied, &backup);
        put(&mut team, 0, 0, "new");
        team.in_range[0] = true;
        (0..steps).for_each(|_| team.step());
        team.replace_disk(0, team.disks[0].copy_files());
        assert_ends_with(&mut team, "new");
    }
}

#[test]
fn marking_a_node_as_restored_keeps_the_writes_of_its_hold() {
    let (mut team, backup) = met(2);
    put(&mut team, 0, HOUR_MS, "old");
    team.run(2);
    team.in_range[0] = false;
    strike(&mut team, Fault::Copied, &backup);
    put(&mut team, 0, 0, "new");
    let disk = team.disks[0].snapshot();
    strike(&mut team, Fault::Announced, &disk);
    assert_ends_with(&mut team, "new");
}

#[test]
fn a_held_deletion_removes_teammates_values_although_its_node_has_written_the_key_again() {
    let (mut team, backup) = met(2);
    strike(&mut team, Fault::Emptied, &backup);
    team.run(7);
    put(&mut team, 1, 0, "stale");
    team.run(2);
    team.in_range[0] = false;
    strike(&mut team, Fault::Emptied, &backup);
    team.nodes[0].delete(team.now, team.wall_ms + 1, LATEST, "key", 0).unwrap();
    put(&mut team, 0, 0, "fresh");
    assert_ends_with(&mut team, "fresh");
    for node in &mut team.nodes {
        let values =
            node.read(team.now, &Read { each_origin: true, ..read_key(LATEST, Vec::new()) }).unwrap();
        assert_eq!(values.records.len(), 1, "{values:?}");
    }
}

/// Restarts node 0 as from an emptied disk of format 1, which has no hold and notes the highest version from before the loss.
fn turn_into_format_1(team: &mut Script) {
    let disk = team.disks[0].snapshot();
    let mut log = Log::open(Arc::new(disk.clone()), None).unwrap();
    let identity = [&[1], &log.get(b"I").unwrap()[1..]].concat();
    log.put(b"I", &identity);
    log.put(b"D", &[0]);
    [&b"h"[..], b"b", b"e", b"f", &[b'f', LATEST.0]].into_iter().for_each(|key| log.delete(key));
    let outcome = log.begin_commit(0).run();
    log.finish_commit(outcome).unwrap();
    team.replace_disk(0, disk);
}

#[test]
fn a_write_that_format_1_has_replicated_after_a_fault_beats_the_lost_past() {
    let mut team = write_in_a_used_epoch(Fault::Emptied);
    team.run(40);
    turn_into_format_1(&mut team);
    assert_ends_with(&mut team, "new");
}

#[test]
fn a_held_deletion_removes_teammates_values_although_its_key_is_written_while_the_hold_ends() {
    for (slow_commits, is_late) in [(false, false), (true, false), (true, true)] {
        let (mut team, backup) = met(2);
        strike(&mut team, Fault::Emptied, &backup);
        team.run(7);
        put(&mut team, 1, 0, "stale");
        team.run(2);
        team.in_range[0] = false;
        strike(&mut team, Fault::Emptied, &backup);
        // The deletion's turn to be copied comes after this value's.
        team.write(0, LATEST, "large", &vec![7; 1 << 20]);
        team.slow_commits = slow_commits;
        team.wall_ms += 1;
        team.nodes[0].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
        team.run(u64::from(!is_late));
        team.nodes[0].resume(team.now);
        // The key is never at rest.
        for _ in 0..100 {
            team.call_write(0, LATEST, &[("key", b"fresh")]).unwrap();
            team.step();
        }
        team.in_range[0] = true;
        team.run(60);
        for node in &mut team.nodes {
            let read = Read { each_origin: true, ..read_key(LATEST, Vec::new()) };
            let values = node.read(team.now, &read).unwrap();
            assert!(values.records.iter().map(|it| it.id.origin).eq([NodeId(0)]), "{values:?}");
        }
    }
}

#[test]
fn held_values_are_not_copied_into_the_room_that_a_full_disk_keeps_for_poses() {
    let (mut team, backup) = met(2);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(1));
    team.in_range[0] = false;
    strike(&mut team, Fault::Emptied, &backup);
    for key in 0..200 {
        team.write(0, LATEST, &key.to_string(), &vec![7; 50_000]);
    }
    let disk = team.disks[0].clone();
    let reserve = || disk.open("reserve").unwrap().size().unwrap();
    let before = reserve();
    disk.set_capacity(Some(disk.used()));
    team.run(2);
    team.in_range[0] = true;
    for _ in 0..20 {
        team.write(0, pose, "", &[1; 100]);
        team.run(1);
    }
    assert!(reserve() > before / 2, "{} of {before}", reserve());
    disk.set_capacity(None);
    team.run(200);
    assert!(team.get(1, LATEST, "199").is_some());
}

#[test]
fn many_held_values_are_copied_a_few_at_a_time() {
    let (mut team, backup) = met(2);
    team.in_range[0] = false;
    strike(&mut team, Fault::Emptied, &backup);
    let keys: Vec<_> = (0..10_000).map(|key| key.to_string()).collect();
    let records: Vec<_> = keys.iter().map(|key| (&key[..], &b"x"[..])).collect();
    team.call_write(0, LATEST, &records).unwrap();
    team.run(1);
    let (subscription, _) = team.subscribe(0, LATEST, Start::Now);
    team.nodes[0].resume(team.now);
    let mut copies = 0;
    for _ in 0..100 {
        team.step();
        let count = team.drain(0, subscription).len();
        assert!(count < keys.len() / 2, "{count} in one commit");
        copies += count;
    }
    assert_eq!(copies, keys.len());
}

#[test]
fn a_write_that_format_1_took_while_catching_up_beats_the_lost_past() {
    for is_entered in [false, true] {
        let (mut team, backup) = met(2);
        put(&mut team, 0, HOUR_MS, "old");
        team.run(2);
        team.in_range[0] = false;
        strike(&mut team, Fault::Emptied, &backup);
        put(&mut team, 0, 0, "new");
        team.run(if is_entered { 10 } else { 0 });
        turn_into_format_1(&mut team);
        assert_ends_with(&mut team, "new");
    }
}

#[test]
fn a_power_cut_during_a_start_neither_hides_a_restore_nor_passes_for_one() {
    for seed in 0.. {
        let (is_copied, operations) = (seed % 2 == 0, seed / 12);
        let mut team = Script::new(2, BUDGET);
        team.run(1);
        team.in_range[0] = false;
        let disk = if is_copied { team.disks[0].copy_files() } else { team.disks[0].snapshot() };
        disk.halt_after(operations);
        let boot = BootId::from_u64(1000);
        let config = Config {
            team: Arc::new(team.team.clone()),
            revision: 0,
            keys: TeamKey([7; 32]).into(),
            me: NodeId(0),
            boot,
            clock: None,
            fingerprint: Default::default(),
        };
        if let Ok(mut node) = Node::open(config, Arc::new(disk.clone()), team.now) {
            let write = Write { kind: ALL, key: String::new(), payload: "record".into(), after: 0 };
            node.write(team.now, 1, vec![write]).unwrap();
            node.poll_commit(team.now, 1).unwrap().run();
        }
        let is_past_first_commit = !disk.halted();
        disk.crash(seed);
        team.replace_disk(0, disk);
        let is_behind = !team.nodes[0].status(team.now).catching_up.is_empty();
        assert_eq!(is_behind, is_copied, "after {operations} operations");
        if is_past_first_commit && !is_copied {
            return;
        }
    }
}

#[test]
fn a_time_sensitive_write_beats_what_was_shown_just_before_a_crash() {
    // The first value, one after a silence, and one among many. The reader's clock is far behind.
    for (earlier, gap_ms) in [(0, 0), (1, 20_000), (73, 100)] {
        let mut team = Script::new(2, None);
        let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
        team.run(7);
        let mut delays = Vec::new();
        for round in 0..=earlier {
            (0..gap_ms / 2).for_each(|_| team.step());
            let payload = round.to_string();
            let write = Write { kind: pose, key: "key".into(), payload: payload.clone().into(), after: 0 };
            team.nodes[1].write(team.now, TODAY_MS + team.now.0 / 1000, vec![write]).unwrap();
            let commits = team.nodes[0].counters().commits;
            while team.get(0, pose, "key").is_none_or(|shown| shown != payload.as_bytes()) {
                team.step();
            }
            delays.push(team.nodes[0].counters().commits - commits);
        }
        assert!(delays.iter().sum::<u64>() <= 5, "few values wait for a commit: {delays:?}");
        let seen = team.read(0, pose, Keys::One("key".into())).records[0].version;
        team.in_range[0] = false;
        team.restart(0);
        assert!(team.write(0, pose, "key", b"reply").version > seen, "after {earlier} values");
    }
}

#[test]
fn a_time_sensitive_write_beats_a_lost_past_that_only_an_absent_teammates_client_remembers() {
    let (mut team, backup) = met(3);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    let mut token = Token::default();
    // Tokens must still be taken once the versions have passed every offset.
    for round in 0..10 {
        team.in_range = vec![true, false, true];
        team.run(2);
        let (subscription, _) = team.subscribe(2, pose, Start::Token(token.clone()));
        let write = Write { kind: pose, key: "key".into(), payload: round.to_string().into(), after: 0 };
        team.nodes[0].write(team.now, TODAY_MS - round * HOUR_MS, vec![write]).unwrap();
        team.run(1);
        let [event] = &team.drain(2, subscription)[..] else { panic!("not one event in round {round}") };
        assert_eq!(event.record.as_ref().unwrap().payload, round.to_string());
        token.advance(event);
        team.run(3);
        team.restart(2);
        team.in_range = vec![true, true, false];
        strike(&mut team, Fault::Emptied, &backup);
        team.run(2);
    }
}

#[test]
fn each_of_many_known_faults_starts_an_epoch_whatever_the_clock_says() {
    let (mut team, backup) = met(3);
    for (round, fault) in (1..).zip(KNOWN_FAULTS.repeat(2)) {
        team.in_range[0] = false;
        strike(&mut team, fault, &backup);
        put(&mut team, 0, (10 - round) * HOUR_MS, &round.to_string());
        assert_eq!(assert_ends_with(&mut team, &round.to_string()) / EPOCH, round, "{fault:?}");
    }
}

#[test]
fn an_epoch_is_carried_to_a_node_that_has_none_of_its_values() {
    let (mut team, backup) = met(4);
    team.in_range = vec![true, true, false, false];
    strike(&mut team, Fault::Emptied, &backup);
    team.run(3);
    for in_range in [[false, true, true, false], [false, false, true, true]] {
        team.in_range = in_range.into();
        team.run(3);
    }
    assert_eq!(put(&mut team, 3, 0, "value").version / EPOCH, 1);
}

#[test]
fn a_teammate_sees_a_held_write_only_in_its_new_epoch_wherever_its_origin_restarts() {
    for steps in (0..400).step_by(7) {
        let (mut team, backup) = met(2);
        put(&mut team, 0, HOUR_MS, "old");
        team.run(1);
        team.in_range[0] = false;
        strike(&mut team, Fault::Emptied, &backup);
        let receipt = put(&mut team, 0, 0, "new");
        // These take several commits to copy.
        let large = vec![1; 600_000];
        team.write_all(0, LATEST, &[("a", &large), ("b", &large), ("c", &large)]).unwrap();
        let (subscription, _) = team.subscribe(1, LATEST, Start::Now);
        (team.in_range[0], team.slow_commits) = (true, true);
        (0..steps).for_each(|_| team.step());
        team.restart(0);
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(6);
        let records = team.drain(1, subscription).into_iter().filter_map(|event| event.record);
        let epochs: Vec<_> = records.map(|record| (record.key, record.version / EPOCH)).collect();
        assert!(epochs.len() == 4 && epochs.iter().all(|(_, epoch)| *epoch > 0), "{steps}: {epochs:?}");
        assert!(team.notices[0].contains(&Notice::Replicated(call)), "{steps}");
    }
}

#[test]
fn a_held_write_is_replicated_only_once_a_teammate_has_its_copy() {
    let (mut team, backup) = met(2);
    team.write(0, LATEST, "large", &[1; 1_000_000]);
    put(&mut team, 0, HOUR_MS, "old");
    team.run(5);
    strike(&mut team, Fault::Emptied, &backup);
    let receipt = put(&mut team, 0, 0, "new");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    assert!((0..10_000).any(|_| {
        team.step();
        team.notices[0].contains(&Notice::Replicated(call))
    }));
    strike(&mut team, Fault::Emptied, &backup);
    assert_ends_with(&mut team, "new");
}

#[test]
fn nodes_that_are_all_behind_wait_for_a_sound_one_or_for_the_operator() {
    let (mut team, _) = met(3);
    team.in_range[2] = false;
    (0..2).for_each(|node| team.replace_disk(node, SimDisk::new(9)));
    put(&mut team, 0, 0, "new");
    team.run(10);
    assert_eq!(team.history(1, LATEST), []);
    assert!(team.nodes[0].problems(team.now).iter().any(|problem| problem.contains("rille resume")));
    assert!(!team.nodes[2].resume(team.now) && team.nodes[0].resume(team.now));
    team.run(3);
    assert_eq!(team.history(1, LATEST), records(["new"]));
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 2]);
    // Two empty disks of three cannot vote without the third.
    for node in 0..2 {
        assert!(
            matches!(&team.nodes[node].problems(team.now)[..], [problem] if problem.starts_with("Claims"))
        );
    }
}

#[test]
fn a_retired_node_is_no_witness_of_the_past() {
    let (mut team, _) = met(4);
    team.in_range[3] = false;
    team.nodes[0].claim(team.now, Request::Retire(NodeId(3))).unwrap();
    team.run(7);
    let backup = team.disks[0].snapshot();
    for node in [1, 2] {
        team.replace_disk(node, SimDisk::new(8));
        team.run(10);
    }
    put(&mut team, 0, 0, "old");
    team.run(2);
    team.in_range = vec![true, false, false, true];
    strike(&mut team, Fault::Copied, &backup);
    put(&mut team, 0, 0, "new");
    team.run(10);
    assert_eq!(team.nodes[0].status(team.now).catching_up, [LATEST]);
    team.restart(0);
    team.in_range = vec![true, true, true, false];
    team.run(20);
    assert_eq!([0, 1, 2].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 3]);
}

/// Node 3 is retired unawares, and misses two epochs. Node 0 writes a key, gets a new disk, meets only node 3, and writes it again.
fn misled_by_a_retired_node(is_urgent: bool) -> (Script, TypeId) {
    let mut team = Script::new(4, None);
    let kind =
        if is_urgent { team.add_urgent_type(Policy::Latest, Duration::from_secs(600)) } else { LATEST };
    team.run(7);
    team.group(&[0, 1, 2]);
    team.nodes[0].claim(team.now, Request::Retire(NodeId(3))).unwrap();
    team.run(7);
    for node in [1, 2] {
        team.replace_disk(node, SimDisk::new(8));
        team.run(10);
    }
    team.wall_ms = HOUR_MS;
    team.write(0, kind, "key", b"old");
    team.run(2);
    team.group(&[0, 3]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(7);
    team.wall_ms = 2 * HOUR_MS;
    for key in ["key", "question"] {
        team.write(0, kind, key, b"new");
    }
    team.run(2);
    assert_eq!(team.get(3, kind, "key").unwrap(), b"new");
    (team, kind)
}

#[test]
fn a_write_on_the_word_of_an_unaware_retired_node_beats_the_lost_past_and_no_reply() {
    for (is_urgent, sleeps) in [(false, true), (false, false), (true, true), (true, false)] {
        let (mut team, kind) = misled_by_a_retired_node(is_urgent);
        team.group(&[1, 2, 3]);
        team.run(7);
        team.write(1, kind, "question", b"reply");
        team.group(&[1, 2]);
        team.run(2);
        if sleeps {
            team.restart_process(0);
        }
        team.group(&[0, 1, 2]);
        team.run(20);
        for node in 0..3 {
            let values = ["key", "question"].map(|key| team.get(node, kind, key).unwrap());
            assert_eq!(values, [&b"new"[..], b"reply"], "{is_urgent} {sleeps} {node}");
        }
    }
}

#[test]
fn it_does_not_beat_the_write_of_a_later_disk_when_its_own_comes_back_unnoticed() {
    let (mut team, _) = misled_by_a_retired_node(false);
    team.group(&[0, 1, 2]);
    team.run(20);
    let card = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(10));
    team.run(10);
    team.write(0, LATEST, "key", b"newest");
    team.run(2);
    team.replace_disk(0, card);
    team.run(20);
    assert_eq!([0, 1, 2].map(|node| team.get(node, LATEST, "key").unwrap()), [b"newest"; 3]);
}

#[test]
fn a_backup_that_is_resumed_alone_answers_reads_and_says_that_it_is_not_in_step() {
    let (mut team, _) = met(2);
    put(&mut team, 0, 0, "value");
    team.in_range[0] = false;
    let backup = team.disks[0].snapshot();
    strike(&mut team, Fault::Copied, &backup);
    assert!(team.nodes[0].read(team.now, &read_key(LATEST, Vec::new())).is_err());
    assert!(team.nodes[0].resume(team.now));
    team.run(1);
    team.restart(0);
    let values = team.read(0, LATEST, Keys::One("key".into()));
    assert!(values.records[0].payload == "value" && !values.in_step);
}

#[test]
fn a_whole_team_that_is_behind_needs_no_operator() {
    let (mut team, _) = met(2);
    (0..2).for_each(|node| team.replace_disk(node, SimDisk::new(9)));
    put(&mut team, 0, 0, "new");
    assert_ends_with(&mut team, "new");
}

#[test]
fn two_silent_restores_with_right_clocks_end_with_the_newer_value() {
    let (mut team, _) = met(2);
    put(&mut team, 0, 0, "first");
    team.run(3);
    let first = team.disks[0].snapshot();
    team.in_range[1] = false;
    team.restart(0);
    put(&mut team, 0, 0, "older");
    let second = team.disks[0].snapshot();
    team.replace_disk(0, first);
    team.in_range[1] = true;
    team.run(3);
    put(&mut team, 0, 0, "newer");
    team.run(5);
    team.replace_disk(0, second);
    assert_ends_with(&mut team, "newer");
}

/// Node 0 writes "old" in an epoch that node 2 has not heard of. After a fault it meets only that node, writes "new" with a
/// clock that is an hour behind, and restarts.
fn write_in_a_used_epoch(fault: Fault) -> Script {
    let (mut team, backup) = met(3);
    team.in_range[2] = false;
    team.replace_disk(1, SimDisk::new(8));
    team.run(7);
    put(&mut team, 0, HOUR_MS, "old");
    team.run(2);
    team.in_range = vec![true, false, true];
    strike(&mut team, fault, &backup);
    team.run(7);
    put(&mut team, 0, 0, "new");
    team.run(2);
    team.restart(0);
    team
}

#[test]
fn a_write_after_a_second_fault_beats_the_lost_past_without_a_meeting_in_between() {
    for fault in KNOWN_FAULTS {
        for (is_answered, has_reply) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut team = write_in_a_used_epoch(fault);
            team.run(if is_answered { 3 } else { 0 });
            if has_reply {
                put(&mut team, 2, 2 * HOUR_MS, "reply");
            }
            assert_ends_with(&mut team, if has_reply { "reply" } else { "new" });
        }
    }
}

#[test]
fn a_write_after_a_fault_does_not_beat_that_of_a_later_disk_when_its_own_comes_back_unnoticed() {
    let (mut team, backup) = met(2);
    strike(&mut team, Fault::Emptied, &backup);
    team.run(7);
    put(&mut team, 0, 0, "older");
    team.run(7);
    let first = team.disks[0].snapshot();
    strike(&mut team, Fault::Emptied, &backup);
    team.run(7);
    put(&mut team, 0, 0, "newer");
    team.run(7);
    team.replace_disk(0, first);
    assert_ends_with(&mut team, "newer");
}

#[test]
fn a_write_after_a_fault_does_not_beat_what_a_silent_restore_has_taken_since() {
    let (mut team, backup) = met(2);
    strike(&mut team, Fault::Emptied, &backup);
    team.run(7);
    put(&mut team, 0, 0, "first");
    team.run(3);
    let first = team.disks[0].snapshot();
    team.in_range[1] = false;
    team.restart(0);
    put(&mut team, 0, 0, "older");
    let second = team.disks[0].snapshot();
    team.replace_disk(0, first);
    team.in_range[1] = true;
    team.run(3);
    put(&mut team, 0, 0, "newer");
    team.run(5);
    team.replace_disk(0, second);
    assert_ends_with(&mut team, "newer");
}

#[test]
fn a_backup_of_a_hold_does_not_bring_its_writes_into_a_new_epoch() {
    for is_emptied in [false, true] {
        let mut team = Script::new(2, None);
        team.in_range[0] = false;
        if is_emptied {
            team.replace_disk(0, SimDisk::new(9));
        }
        put(&mut team, 0, 0, "older");
        let backup = team.disks[0].snapshot();
        team.in_range[0] = true;
        team.run(3);
        put(&mut team, 0, 0, "newer");
        team.run(3);
        team.replace_disk(0, backup);
        assert_ends_with(&mut team, "newer");
    }
}

/// Node 0's clock goes back by an hour, and its disk silently, after only the last node has got a value.
fn write_on_a_silent_backup() -> (Script, Receipt) {
    let (mut team, backup) = met(3);
    team.in_range[1] = false;
    put(&mut team, 0, HOUR_MS, "old");
    team.run(2);
    team.in_range.fill(false);
    team.replace_disk(0, backup);
    let receipt = put(&mut team, 0, 0, "new");
    (team, receipt)
}

#[test]
fn a_write_on_a_silent_backup_wins_if_the_past_shows_in_its_own_boot() {
    // The first teammate to answer knows of the past, or does not.
    for first in [2, 1] {
        let (mut team, receipt) = write_on_a_silent_backup();
        (team.in_range[0], team.in_range[first]) = (true, true);
        team.run(3);
        assert_ends_with(&mut team, "new");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.run(3);
        assert!(team.notices[0].contains(&Notice::Replicated(call)));
        assert_eq!(team.nodes[0].counters().values_overtaken, 0);
    }
}

#[test]
fn a_write_on_a_silent_backup_that_loses_after_a_restart_is_reported() {
    let (mut team, receipt) = write_on_a_silent_backup();
    team.restart(0);
    // By the meeting, nothing shows any more that the clock has gone back.
    team.wall_ms += 2 * HOUR_MS;
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    assert_ends_with(&mut team, "old");
    assert!(team.notices[0].contains(&Notice::Expired(call)));
    assert_eq!(team.nodes[0].counters().values_overtaken, 1);
}

#[test]
fn a_write_that_loses_to_another_of_the_same_version_is_reported() {
    let (mut team, backup) = met(3);
    team.in_range[1] = false;
    let old = team.write(0, LATEST, "key", b"z");
    team.run(2);
    team.in_range = vec![true, true, false];
    team.replace_disk(0, backup);
    let receipt = team.write(0, LATEST, "key", b"a");
    assert_eq!(receipt.version, old.version);
    team.run(2);
    // The absent node makes the origin keep the loser.
    team.in_range = vec![true, false, true];
    team.restart(0);
    team.run(5);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    assert_ends_with(&mut team, "z");
    assert!(team.notices[0].contains(&Notice::Expired(call)));
}

#[test]
fn a_subscriber_without_floors_ends_with_the_newest_value_on_a_restored_backup() {
    let (mut team, _) = met(2);
    team.in_range[0] = false;
    put(&mut team, 0, 0, "own");
    let backup = team.disks[0].snapshot();
    team.in_range[0] = true;
    put(&mut team, 1, 0, "newest");
    team.run(3);
    let (_, token) = team.subscribe(0, LATEST, Start::Now);
    strike(&mut team, Fault::Copied, &backup);
    let (subscription, _) = team.subscribe(0, LATEST, Start::Token(token));
    team.run(5);
    assert_eq!(team.drain(0, subscription).pop().unwrap().record.unwrap().payload, "newest");
}

#[test]
fn a_value_beats_an_earlier_one_of_its_own_disk_whatever_damage_takes() {
    for seed in 0..200 {
        let mut team = Script::new(2, None);
        put(&mut team, 0, HOUR_MS, "old");
        // The old value enters the table with a later commit, if there is time for one.
        team.run([1, 10][seed as usize % 2]);
        team.write(0, ALL, "", b"");
        team.in_range[1] = false;
        team.disks[0].damage(seed);
        team.restart(0);
        put(&mut team, 0, 0, "new");
        if seed % 4 < 2 {
            team.restart(0);
        }
        team.in_range[1] = true;
        team.run(15);
        assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 2], "seed {seed}");
    }
}

#[test]
fn no_floor_changes_a_version() {
    let (mut team, _) = met(2);
    let pose = team.add_urgent_type(Policy::Latest, std::time::Duration::from_secs(5));
    team.run(3);
    for (kind, origin, version) in
        [(LATEST, 0, MAX_VERSION >> 3), (LATEST, 1, MAX_VERSION), (pose, 0, MAX_VERSION)]
    {
        let floors = vec![Floor { kind, key: "key".into(), origin: NodeId(origin), version }];
        let answer = team.nodes[0].read(team.now, &read_key(kind, floors));
        assert!(answer.is_err() || answer.is_ok_and(|values| values.records.is_empty()));
        team.run(3);
        for (node, kind) in [(0, LATEST), (1, LATEST), (0, pose), (1, pose)] {
            assert!(team.write(node, kind, "key", b"value").version < rille_types::version_at(0, 100));
        }
    }
    assert!(assert_ends_with(&mut team, "value") < rille_types::version_at(0, 100));
}

#[test]
fn a_write_after_the_highest_version_affects_no_other_key_and_no_emptied_disk() {
    let (mut team, backup) = met(2);
    let write = |after| vec![Write { kind: LATEST, key: "key".into(), payload: "high".into(), after }];
    team.nodes[0].write(team.now, 1, write(MAX_VERSION)).unwrap();
    let highest = assert_ends_with(&mut team, "high");
    assert_eq!(
        [0, 1].map(|node| team.write(node, LATEST, &node.to_string(), b"").version),
        [rille_types::version_at(0, 1); 2]
    );
    strike(&mut team, Fault::Emptied, &backup);
    team.nodes[0].write(team.now, 1, write(highest)).unwrap();
    assert!(matches!(team.nodes[0].write(team.now, 1, write(u64::MAX)), Err(Refusal::Invalid(_))));
    assert!(assert_ends_with(&mut team, "high") >= highest);
}

#[test]
fn a_node_is_catching_up_until_it_has_the_successor_of_a_value_that_it_was_told_to_skip() {
    for (fault, delay) in KNOWN_FAULTS.into_iter().flat_map(|fault| [100, 250].map(|delay| (fault, delay))) {
        let mut team = Script::new(3, None);
        put(&mut team, 1, 0, "stale");
        team.run(7);
        let backup = team.disks[0].snapshot();
        team.write(1, LATEST, "filler", &[1; 2_000_000]);
        put(&mut team, 1, 0, "known");
        team.run(5);
        strike(&mut team, fault, &backup);
        (0..delay).for_each(|_| team.step());
        // Its question is open by now. The others replace the value while it is away.
        team.in_range[0] = false;
        team.write(1, LATEST, "key", &[2; 4_000_000]);
        team.run(5);
        team.in_range[0] = true;
        let (mut was_catching_up, read) = (false, read_key(LATEST, Vec::new()));
        let answer = (0..20_000).find_map(|_| {
            team.step();
            let answer = team.nodes[0].read(team.now, &read).ok();
            was_catching_up |= answer.is_none();
            answer.filter(|answer| was_catching_up || answer.in_step)
        });
        let records = answer.unwrap().records;
        assert!(records.len() == 1 && records[0].payload != "stale", "{fault:?} after {delay} steps");
    }
}

#[test]
fn repair_brings_back_each_of_many_values_whose_successors_are_lost() {
    let (mut team, _) = met(3);
    let keys: Vec<_> = (0..3000).map(|key| key.to_string()).collect();
    let batch =
        |payload: &'static [u8], step| keys.iter().step_by(step).map(|key| (&**key, payload)).collect();
    let [kept, lost]: [Vec<_>; 2] = [batch(b"kept", 1), batch(b"lost", 10)];
    team.write_all(0, LATEST, &kept).unwrap();
    team.run(3);
    // The origin tells an emptied disk to skip some values, and is emptied before it has sent their successors.
    team.in_range.fill(false);
    team.write(0, LATEST, "filler", &[1; 5_000_000]);
    team.write_all(0, LATEST, &lost).unwrap();
    team.replace_disk(1, SimDisk::new(8));
    team.in_range = vec![true, true, false];
    assert!((0..500).any(|_| {
        (0..10).for_each(|_| team.step());
        team.history(1, LATEST).len() == 2700
    }));
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    team.drain(1, subscription);
    team.replace_disk(0, SimDisk::new(9));
    team.in_range.fill(true);
    team.run(120);
    assert_eq!(team.drain(1, subscription).len(), 300);
    for node in 0..3 {
        assert_eq!(team.history(node, LATEST), vec![Some(b"kept".to_vec()); 3000], "node {node}");
    }
}

#[test]
fn a_read_that_withholds_a_value_below_its_floor_is_not_in_step() {
    let mut team = Script::new(2, None);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(600));
    let Receipt { key, version, .. } = team.write(0, kind, "key", b"loser");
    team.run(7);
    for (floors, expected) in
        [(vec![], (1, true)), (vec![Floor { kind, key, origin: NodeId(1), version }], (0, false))]
    {
        let values = team.nodes[0].read(team.now, &read_key(kind, floors)).unwrap();
        assert_eq!((values.records.len(), values.in_step), expected);
    }
}
