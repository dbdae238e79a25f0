//! A write that loses only by its epoch is reported beside the winner.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_core::{Conflict, Keys, Notice, Receipt, Start, Token, Write};
use rille_log::SimDisk;
use rille_types::{Policy, TypeId};

use crate::team::*;

const TODAY_MS: u64 = 1_800_000_000_000;
const HOUR_MS: u64 = 3_600_000;
const DELETED: &str = "deleted";
const SWEPT: &str = "deleted by prefix";

/// A team that has met, with a bulk and a time-sensitive type.
fn met(size: usize) -> (Script, [TypeId; 2]) {
    let mut team = Script::new(size, None);
    team.wall_ms = TODAY_MS;
    let urgent = team.add_urgent_type(Policy::Latest, Duration::from_secs(3600));
    pass(&mut team, 7);
    (team, [LATEST, urgent])
}

/// The same, in which only node 1 has heard that node 0 has lost its disk. All are then apart.
fn struck(size: usize) -> (Script, [TypeId; 2]) {
    let (mut team, kinds) = met(size);
    team.group(&[0, 1]);
    team.replace_disk(0, SimDisk::new(9));
    pass(&mut team, 7);
    team.group(&[]);
    (team, kinds)
}

fn pass(team: &mut Script, seconds: u64) {
    for _ in 0..seconds {
        team.run(1);
        team.wall_ms += 1000;
    }
}

fn meet(team: &mut Script) {
    team.in_range.fill(true);
    pass(team, 20);
}

/// Writes the key, or deletes it or a prefix of it, and lets a second pass.
fn put(team: &mut Script, node: usize, kind: TypeId, payload: &str) -> Receipt {
    let receipt = if payload == SWEPT {
        crate::prefixes::delete_prefix(team, node, "k")
    } else if payload == DELETED {
        let call = team.nodes[node].delete(team.now, team.wall_ms, kind, "key", 0).unwrap();
        team.receipts(node, call).remove(0)
    } else {
        team.write(node, kind, "key", payload.as_bytes())
    };
    pass(team, 1);
    receipt
}

/// A node's winner and its conflict. Each way to read, and status, must agree on the latter.
#[track_caller]
pub fn outcome(team: &mut Script, node: usize, kind: TypeId) -> (String, Option<String>) {
    let text = |payload: &[u8]| String::from_utf8(payload.to_vec()).unwrap();
    let values = team.read(node, kind, Keys::One("key".into()));
    let scanned = team.read_each(node, kind, Keys::Prefix { prefix: String::new(), from: None });
    assert_eq!(scanned.conflicts, values.conflicts);
    let status = team.nodes[node].status(team.now);
    assert_eq!(status.conflicts[kind.index()], values.conflicts.len() as u64);
    let is_told = status.problems.iter().any(|problem| problem.contains("conflict"));
    assert_eq!(is_told, status.conflicts.iter().any(|count| *count > 0));
    let conflict = values.conflicts.first().map(|conflict| match conflict {
        Conflict::Record(record) => text(&record.payload),
        Conflict::Deletion(_) => DELETED.into(),
        Conflict::PrefixDeletion(..) => SWEPT.into(),
    });
    (values.records.first().map_or(DELETED.into(), |record| text(&record.payload)), conflict)
}

#[track_caller]
pub fn assert_outcome(team: &mut Script, kind: TypeId, winner: &str, conflict: Option<&str>) {
    for node in 0..team.nodes.len() {
        let expected = (winner.to_owned(), conflict.map(str::to_owned));
        assert_eq!(outcome(team, node, kind), expected, "{kind:?} on node {node}");
    }
}

#[test]
fn a_later_write_that_has_missed_a_fault_is_reported_until_the_key_is_written_again() {
    for (earlier, later, is_urgent) in [
        ("earlier", "later", false),
        ("earlier", "later", true),
        (DELETED, "later", false),
        ("earlier", DELETED, false),
    ] {
        let (mut team, kinds) = struck(3);
        let kind = kinds[usize::from(is_urgent)];
        put(&mut team, 1, kind, earlier);
        put(&mut team, 2, kind, later);
        meet(&mut team);
        assert_outcome(&mut team, kind, earlier, Some(later));
        // It outlasts a restart, and refills a disk.
        team.restart_process(1);
        team.replace_disk(0, SimDisk::new(10));
        meet(&mut team);
        assert_outcome(&mut team, kind, earlier, Some(later));
        // The clock of the write that ends it may be behind.
        team.wall_ms -= HOUR_MS;
        let last = if is_urgent || later == DELETED { "last" } else { DELETED };
        put(&mut team, 0, kind, last);
        pass(&mut team, 5);
        assert_outcome(&mut team, kind, last, None);
    }
}

#[test]
fn an_earlier_write_that_has_missed_a_fault_is_no_conflict() {
    let (mut team, kinds) = struck(3);
    for (node, payload) in [(2, "earlier"), (1, "later")] {
        kinds.into_iter().for_each(|kind| drop(put(&mut team, node, kind, payload)));
    }
    meet(&mut team);
    kinds.into_iter().for_each(|kind| assert_outcome(&mut team, kind, "later", None));
}

#[test]
fn a_reply_to_a_fast_clock_is_no_conflict_and_nor_is_a_lost_past() {
    for (writer, is_urgent) in [(2, false), (2, true), (0, false), (0, true)] {
        let (mut team, kinds) = met(3);
        let kind = kinds[usize::from(is_urgent)];
        let write = Write { kind, key: "key".into(), payload: "fast".into(), after: 0 };
        team.nodes[writer].write(team.now, team.wall_ms + HOUR_MS, vec![write]).unwrap();
        pass(&mut team, 2);
        team.group(if writer == 0 { &[] } else { &[0, 1] });
        team.replace_disk(0, SimDisk::new(9));
        pass(&mut team, 7);
        put(&mut team, usize::from(writer != 0), kind, "reply");
        meet(&mut team);
        assert_outcome(&mut team, kind, "reply", None);
    }
}

#[test]
fn a_later_deletion_is_kept_beside_an_earlier_one_of_a_higher_epoch() {
    let (mut team, _) = struck(4);
    put(&mut team, 1, LATEST, DELETED);
    put(&mut team, 0, LATEST, "earlier");
    put(&mut team, 3, LATEST, "deleted later");
    put(&mut team, 2, LATEST, DELETED);
    meet(&mut team);
    assert_outcome(&mut team, LATEST, "earlier", Some(DELETED));
}

#[test]
fn subscribers_get_nothing_below_a_deletion() {
    let (mut team, _) = struck(4);
    put(&mut team, 1, LATEST, DELETED);
    put(&mut team, 3, LATEST, DELETED);
    put(&mut team, 2, LATEST, "later");
    meet(&mut team);
    assert_outcome(&mut team, LATEST, DELETED, Some("later"));
    let (subscription, _) = team.subscribe(0, LATEST, Start::Token(Token::default()));
    let events = team.drain(0, subscription);
    let given: Vec<_> = events.iter().map(|event| (event.place.origin.0, event.deletion.is_some())).collect();
    assert_eq!(given, [(1, true)]);
}

#[test]
fn an_earlier_deletion_does_not_stand_in_for_a_second_disk() {
    let (mut team, _) = struck(3);
    put(&mut team, 1, LATEST, DELETED);
    let receipt = put(&mut team, 2, LATEST, "later");
    team.group(&[1, 2]);
    team.stuck_disks = vec![1];
    let call = team.nodes[2].wait_replicated(team.now, receipt).unwrap();
    pass(&mut team, 10);
    assert_eq!(outcome(&mut team, 2, LATEST).0, DELETED);
    assert!(!team.notices[2].contains(&Notice::Replicated(call)));
    team.stuck_disks.clear();
    pass(&mut team, 10);
    assert!(team.notices[2].contains(&Notice::Replicated(call)));
    team.replace_disk(2, SimDisk::new(10));
    meet(&mut team);
    assert_outcome(&mut team, LATEST, DELETED, Some("later"));
}

#[test]
fn with_right_clocks_the_last_write_wins_or_is_reported() {
    for seed in 0..24 {
        let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
        let (mut team, kinds) = met(4);
        let kind = kinds[seed as usize % 2];
        for fault in 0..2 {
            team.in_range.fill_with(|| random.random());
            team.replace_disk(random.random_range(0..4), SimDisk::new(9 + fault));
            let mut last = String::new();
            for step in 0..8 {
                last = if kind == LATEST && random.random_bool(0.3) {
                    DELETED.into()
                } else {
                    format!("{fault}.{step}")
                };
                put(&mut team, random.random_range(0..4), kind, &last);
                if random.random() {
                    team.in_range.fill_with(|| random.random_bool(0.4));
                    pass(&mut team, 3);
                }
            }
            meet(&mut team);
            let (winner, conflict) = outcome(&mut team, 0, kind);
            assert_eq!(conflict.as_ref().unwrap_or(&winner), &last, "seed {seed}");
            assert_outcome(&mut team, kind, &winner, conflict.as_deref());
        }
    }
}

#[test]
fn a_held_write_keeps_its_time() {
    for is_restarted in [false, true] {
        let (mut team, kinds) = met(3);
        team.group(&[]);
        team.replace_disk(0, SimDisk::new(9));
        for (node, payload) in [(0, "earlier"), (1, "later")] {
            kinds.into_iter().for_each(|kind| drop(put(&mut team, node, kind, payload)));
        }
        if is_restarted {
            team.restart_process(0);
        }
        meet(&mut team);
        kinds.into_iter().for_each(|kind| assert_outcome(&mut team, kind, "earlier", Some("later")));
    }
}

#[test]
fn a_held_write_keeps_its_time_if_the_first_teammate_is_behind_too() {
    for case in 0..4 {
        let [is_restarted, has_earlier_fault] = [1, 2].map(|bit| case & bit > 0);
        let (mut team, [_, kind]) = if has_earlier_fault { struck(3) } else { met(3) };
        meet(&mut team);
        put(&mut team, 0, kind, "lost");
        team.group(&[]);
        team.replace_disk(0, SimDisk::new(10));
        team.replace_disk(1, team.disks[1].copy_files());
        team.write(0, kind, "other", b"held");
        put(&mut team, 0, kind, "earlier");
        put(&mut team, 2, kind, "later");
        if is_restarted {
            team.restart_process(0);
        }
        pass(&mut team, 10);
        team.group(&[0, 1]);
        pass(&mut team, 5);
        assert_eq!(outcome(&mut team, 1, kind).0, "earlier", "case {case}");
        meet(&mut team);
        assert_outcome(&mut team, kind, "later", None);
        assert_eq!(team.get(2, kind, "other").unwrap(), b"held");
    }
}

#[test]
fn a_clock_that_is_set_before_that_meeting_dates_the_held_write() {
    let (mut team, [_, kind]) = met(3);
    team.group(&[0, 2]);
    put(&mut team, 0, kind, "lost");
    team.group(&[]);
    (0..2).for_each(|node| team.replace_disk(node, SimDisk::new(10)));
    pass(&mut team, 5);
    for key in ["key", "other"] {
        let write = Write { kind, key: key.into(), payload: "held".into(), after: 0 };
        team.nodes[0].write(team.now, 1, vec![write]).unwrap();
    }
    pass(&mut team, 2);
    team.write(2, kind, "other", b"later");
    pass(&mut team, 5);
    team.write(0, LATEST, "commit", b"");
    team.group(&[0, 1]);
    pass(&mut team, 5);
    meet(&mut team);
    assert_outcome(&mut team, kind, "held", None);
    assert_eq!(team.get(1, kind, "other").unwrap(), b"later");
}

#[test]
fn after_two_faults_at_once_a_write_with_a_slow_clock_wins_or_is_reported() {
    for case in 0..8 {
        let [is_urgent, is_backup, restarts] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut team, kinds) = met(3);
        let (kind, backups) = (kinds[usize::from(is_urgent)], [0, 1].map(|node| team.disks[node].snapshot()));
        put(&mut team, 0, kind, "lost");
        pass(&mut team, 5);
        team.group(&[0, 1]);
        team.wall_ms -= HOUR_MS;
        for (node, backup) in backups.into_iter().enumerate() {
            team.replace_disk(
                node,
                if is_backup { backup.copy_files() } else { SimDisk::new(7 + node as u64) },
            );
        }
        put(&mut team, 0, kind, "new");
        pass(&mut team, 10);
        if restarts {
            team.restart(0);
        }
        meet(&mut team);
        let expected = if is_urgent { ("lost".into(), Some("new".into())) } else { ("new".into(), None) };
        assert_eq!(
            [0, 1].map(|node| outcome(&mut team, node, kind)),
            [expected.clone(), expected],
            "case {case}"
        );
        put(&mut team, 0, kind, "again");
        assert_outcome(&mut team, kind, "again", None);
    }
}

#[test]
fn a_deleted_prefix_destroys_no_later_write_that_has_missed_an_epoch() {
    for (first, second, winner) in
        [(SWEPT, "later", DELETED), ("earlier", SWEPT, "earlier"), (SWEPT, DELETED, DELETED)]
    {
        for (ending, last) in [("settled", "settled"), (SWEPT, DELETED)] {
            let (mut team, _) = struck(3);
            put(&mut team, 1, LATEST, first);
            put(&mut team, 2, LATEST, second);
            meet(&mut team);
            assert_outcome(&mut team, LATEST, winner, Some(second));
            (0..3).for_each(|node| team.restart(node));
            meet(&mut team);
            assert_outcome(&mut team, LATEST, winner, Some(second));
            put(&mut team, 0, LATEST, ending);
            meet(&mut team);
            assert_outcome(&mut team, LATEST, last, None);
        }
    }
}

#[test]
fn a_deleted_prefix_removes_an_earlier_write_that_has_missed_an_epoch() {
    let (mut team, _) = struck(3);
    put(&mut team, 2, LATEST, "earlier");
    put(&mut team, 1, LATEST, SWEPT);
    meet(&mut team);
    assert_outcome(&mut team, LATEST, DELETED, None);
}
