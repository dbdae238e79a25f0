//! In a team that is upgraded robot by robot, the later write of a key wins, whichever release has made it.

use std::sync::Arc;
use std::time::Duration;

use rille_core::{Floor, Keys, Notice, Read, Receipt, Refusal, Start, Subscribe, Token, Want};
use rille_log::{Log, SimDisk};
use rille_types::{NodeId, Policy, TypeId, version_at};

use crate::team::*;

const START_MS: u64 = 1_800_000_000_000;

/// A team that has met, and whose nodes are now out of each other's range.
fn scattered(size: usize) -> Script {
    let mut team = Script::new(size, None);
    team.wall_ms = START_MS;
    team.run(7);
    team.group(&[]);
    team
}

/// Adds a record with 0.5.0's version to a node's log, a second after the last write, and restarts the node.
fn write_coarse(team: &mut Script, node: usize, kind: TypeId, key: &str, payload: &[u8]) -> Receipt {
    write_coarse_in_epoch(team, node, kind, (key, payload), 0)
}

fn write_coarse_in_epoch(
    team: &mut Script,
    node: usize,
    kind: TypeId,
    (key, payload): (&str, &[u8]),
    epoch: u64,
) -> Receipt {
    team.wall_ms += 1000;
    let version = (epoch << 43) + team.wall_ms;
    let marker = format!("marker {}", team.wall_ms);
    let mut id = team.write(node, kind, "marker", marker.as_bytes()).id;
    team.disks[node].crash(0);
    let mut log = Log::open(Arc::new(team.disks[node].clone()), None).unwrap();
    let has_marker = |no| {
        let (held, mut bytes) = (log.held(no).last()?.clone(), Vec::new());
        log.read(no, held.clone(), &mut bytes).ok()?;
        bytes[..bytes.len() - 4].ends_with(marker.as_bytes()).then_some((no, held.end))
    };
    let (no, end) = (0..100).find_map(has_marker).expect("the type's run");
    let body = [&postcard::to_stdvec(&(key, version)).unwrap(), payload].concat();
    let mut record = [postcard::to_stdvec(&(body.len() << 2 | 1)).unwrap(), body].concat();
    // The sequence of a time-sensitive value is no offset.
    let salt =
        (id.boot.to_u64() ^ (node as u64) << 48).wrapping_add(id.seq.min(end).wrapping_mul(0x9e37_79b9));
    let mut checksum = crc32fast::Hasher::new_with_initial((salt ^ salt >> 32) as u32);
    checksum.update(&record);
    record.extend(checksum.finalize().to_le_bytes());
    log.insert(no, end, &record);
    log.commit(0).unwrap();
    team.restart_process(node);
    id.seq += record.len() as u64;
    Receipt { id, key: key.trim_end_matches('\0').into(), version }
}

fn delete(team: &mut Script, node: usize) {
    let call = team.nodes[node].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
    team.receipts(node, call);
}

/// Lets some nodes meet. None may go back from the expected value once it has shown that, or take its disk for an old one.
fn assert_settle_on(team: &mut Script, nodes: &[usize], expected: Option<&[u8]>) {
    team.group(nodes);
    let mut has_shown = vec![false; nodes.len()];
    for _ in 0..5000 {
        for (&node, has_shown) in nodes.iter().zip(&mut has_shown) {
            let shows = team.get(node, LATEST, "key").as_deref() == expected;
            assert!(shows || !*has_shown, "node {node} has gone back");
            *has_shown = shows;
        }
        team.step();
    }
    assert!(!has_shown.contains(&false), "{has_shown:?}");
    for &node in nodes {
        assert_eq!(
            team.write(node, LATEST, &node.to_string(), b"").version >> 10,
            version_at(0, team.wall_ms) >> 10
        );
        team.nodes[node].check_invariants();
    }
}

#[test]
fn a_later_write_of_the_old_release_beats_a_write_or_a_deletion_of_this_one() {
    for (deletes, slow_commits) in [(false, false), (false, true), (true, true)] {
        let mut team = scattered(2);
        team.slow_commits = slow_commits;
        if deletes {
            delete(&mut team, 0)
        } else {
            drop(team.write(0, LATEST, "key", b"earlier"))
        }
        let receipt = write_coarse(&mut team, 1, LATEST, "key", b"later");
        let wait = team.nodes[1].wait_received(team.now, receipt, NodeId(0)).unwrap();
        assert_settle_on(&mut team, &[0, 1], Some(b"later"));
        assert_eq!(team.answers(1), [Notice::Replicated(wait)]);
    }
}

#[test]
fn so_does_a_later_deletion() {
    let mut team = scattered(2);
    team.write(0, LATEST, "key", b"earlier");
    write_coarse(&mut team, 1, LATEST, "key\0", b"");
    assert_settle_on(&mut team, &[0, 1], None);
}

#[test]
fn it_wins_without_its_writer_and_loses_to_a_reply() {
    let mut team = scattered(3);
    delete(&mut team, 0);
    write_coarse(&mut team, 1, LATEST, "key", b"later");
    assert_settle_on(&mut team, &[1, 2], Some(b"later"));
    assert_settle_on(&mut team, &[0, 2], Some(b"later"));
    team.wall_ms = START_MS + 1;
    team.write(1, LATEST, "key", b"reply");
    team.wall_ms += 5000;
    assert_settle_on(&mut team, &[0, 1, 2], Some(b"reply"));
}

#[test]
fn old_writes_keep_their_order_among_themselves() {
    let mut team = scattered(3);
    team.write(0, LATEST, "key", b"first");
    write_coarse(&mut team, 2, LATEST, "key", b"second");
    write_coarse(&mut team, 1, LATEST, "key", b"third");
    assert_settle_on(&mut team, &[0, 2], Some(b"second"));
    assert_settle_on(&mut team, &[0, 1, 2], Some(b"third"));
}

#[test]
fn an_earlier_write_of_the_old_release_loses_and_keeps_its_version() {
    let mut team = scattered(2);
    let earlier = write_coarse(&mut team, 0, LATEST, "key", b"earlier");
    team.wall_ms += 1;
    let later = team.write(1, LATEST, "key", b"later");
    assert_settle_on(&mut team, &[0, 1], Some(b"later"));
    let values = team.read_each(1, LATEST, Keys::One("key".into())).records;
    assert!(values.iter().map(|value| value.version).eq([earlier.version, later.version]));
}

#[test]
fn a_write_that_the_old_release_held_keeps_its_time_in_the_new_epoch() {
    let mut team = scattered(2);
    team.replace_disk(0, SimDisk::new(9));
    let held = write_coarse(&mut team, 0, LATEST, "key", b"held");
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!(team.read(1, LATEST, Keys::One("key".into())).records[0].version, version_at(1, held.version));
}

#[test]
fn a_later_time_sensitive_value_of_the_old_release_wins_and_is_not_given_twice() {
    let mut team = scattered(2);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(600));
    team.write(0, kind, "key", b"earlier");
    let Receipt { key, version, .. } = write_coarse(&mut team, 1, kind, "key", b"later");
    team.group(&[0, 1]);
    team.run(5);
    let floors = vec![Floor { kind, key, origin: NodeId(1), version }];
    for node in [0, 1] {
        let read = Read { kind, keys: Keys::One("key".into()), each_origin: false, floors: floors.clone() };
        assert_eq!(team.nodes[node].read(team.now, &read).unwrap().records[0].payload, "later");
        let request =
            Subscribe { kinds: vec![kind], start: Start::Token(Token::default()), floors: floors.clone() };
        let (reader, _) = team.nodes[node].subscribe(team.now, request).unwrap();
        let given = team.drain(node, reader).into_iter().filter_map(|event| event.record);
        assert!(given.filter(|value| value.key == "key").map(|value| value.payload).eq(["earlier"]));
    }
}

#[test]
fn the_first_values_of_a_clock_at_zero_are_like_any_others() {
    let mut team = Script::new(2, None);
    team.wall_ms = 0;
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(600));
    team.write(0, kind, "key", b"value");
    team.run(2);
    assert_eq!(team.get(1, kind, "key").unwrap(), b"value");
    // Clients present such a floor to get a value again.
    let Receipt { key, version, .. } = team.write(0, LATEST, "key", b"value");
    let floors = vec![Floor { kind: LATEST, key: key.clone(), origin: NodeId(0), version: version - 1 }];
    team.nodes[0]
        .read(team.now, &Read { kind: LATEST, keys: Keys::One(key), each_origin: false, floors })
        .unwrap();
}

/// Node 1 has lost a disk, so that its stream has two pasts.
fn after_lost_disk() -> Script {
    let mut team = scattered(2);
    team.write(1, LATEST, "other", b"from the lost disk");
    team.group(&[0, 1]);
    team.run(3);
    team.replace_disk(1, SimDisk::new(9));
    team.run(10);
    team.group(&[]);
    team
}

#[test]
fn a_wait_does_not_take_the_copy_of_its_value_or_of_a_successor_for_a_lost_disks() {
    for key in ["key", "key\0"] {
        let mut team = after_lost_disk();
        team.write(0, LATEST, "key", b"earlier");
        let first = write_coarse_in_epoch(&mut team, 1, LATEST, ("key", b"later"), 1);
        let receipts = [first, write_coarse_in_epoch(&mut team, 1, LATEST, (key, b""), 1)];
        team.group(&[0, 1]);
        for _ in 0..2 {
            team.run(10);
            assert_ne!(team.get(1, LATEST, "key"), Some(b"earlier".into()));
            let waits = receipts.clone().map(|it| team.nodes[1].wait_replicated(team.now, it).unwrap());
            team.run(10);
            assert_eq!(team.answers(1), waits.map(Notice::Replicated), "{key:?}");
            team.restart(1);
        }
    }
}

#[test]
fn an_earlier_write_does_not_win_while_the_backlog_behind_it_is_entered() {
    let mut team = scattered(2);
    team.write(0, LATEST, "key", b"earlier");
    let keys: Vec<_> = (0..40_000).map(|key| key.to_string()).collect();
    for batch in keys.chunks(10_000) {
        let records: Vec<_> = batch.iter().map(|key| (key.as_str(), &[0; 100][..])).collect();
        team.write_all(0, LATEST, &records).unwrap();
    }
    write_coarse(&mut team, 1, LATEST, "key", b"later");
    let begin_commit = |team: &mut Script, node: usize| {
        team.call_write(node, NONE, &[("", b"")]).unwrap();
        team.nodes[node].poll_commit(team.now, team.wall_ms).unwrap()
    };
    // So node 0 sends no copy of its own.
    let _endless = begin_commit(&mut team, 0);
    team.group(&[0, 1]);
    for _ in 0..6 {
        let slow = begin_commit(&mut team, 1);
        team.run(1);
        team.nodes[1].handle_commit(team.now, slow.run()).unwrap();
        assert_eq!(team.get(1, LATEST, "key").unwrap(), b"later");
    }
    assert_eq!(team.read_each(1, LATEST, Keys::One("key".into())).records.len(), 2);
}

#[test]
fn a_floor_of_the_old_release_admits_no_earlier_value() {
    let mut team = scattered(2);
    team.write(0, LATEST, "key", b"earlier");
    let Receipt { key, version, .. } = write_coarse(&mut team, 1, LATEST, "key", b"later");
    let floors = vec![Floor { kind: LATEST, key: key.clone(), origin: NodeId(1), version }];
    let read =
        Read { kind: LATEST, keys: Keys::One(key.clone()), each_origin: false, floors: floors.clone() };
    assert!(matches!(team.nodes[0].read(team.now, &read), Err(Refusal::CatchingUp(_))));
    let want = Want { kind: LATEST, keys: vec![key], prefixes: Vec::new(), floors };
    let want = team.nodes[0].want(team.now, want).unwrap();
    assert!(team.nodes[0].next_wanted(team.now, want, &mut Default::default()).is_none());
    assert_settle_on(&mut team, &[0, 1], Some(b"later"));
    assert_eq!(team.nodes[0].read(team.now, &read).unwrap().records[0].payload, "later");
}

#[test]
fn a_wanted_value_of_the_old_release_stays_when_an_earlier_write_comes() {
    for deletes in [false, true] {
        let mut team = scattered(3);
        if deletes {
            delete(&mut team, 0)
        } else {
            drop(team.write(0, LATEST, "key", b"earlier"))
        }
        team.write(1, LATEST, "backlog", &vec![7; 3_000_000]);
        write_coarse(&mut team, 1, LATEST, "key", b"later");
        let want = Want { kind: LATEST, keys: vec!["key".into()], prefixes: Vec::new(), floors: Vec::new() };
        team.nodes[2].want(team.now, want).unwrap();
        team.group(&[1, 2]);
        team.run(4);
        assert_eq!(team.nodes[2].early_values(), 1);
        assert_settle_on(&mut team, &[0, 2], Some(b"later"));
    }
}
