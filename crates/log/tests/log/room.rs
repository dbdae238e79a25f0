//! Budgets, compaction and full disks.

use std::ops::Range;

use rand::Rng;
use rille_log::{Disk, Log, RunNo, SimDisk};

use crate::model::{open, random, read};

const TILE: u64 = 1300;

fn tile(number: u64) -> Vec<u8> {
    number.to_le_bytes().into_iter().cycle().take(TILE as usize).collect()
}

fn takes_bulk(log: &Log) -> bool {
    log.room() > log.reserve()
}

fn save_pose(log: &mut Log, number: u64) -> std::io::Result<()> {
    log.insert(1, number * 60, &[number as u8; 60]);
    log.put(b"cursor", &number.to_le_bytes());
    log.commit(number)
}

#[test]
fn a_log_that_is_kept_at_its_budget_goes_on_taking_writes_and_never_passes_it() {
    for (budget, tiles_in_commit) in [(1 << 20, 3), (4 << 20, 1), (4 << 20, 400), (16 << 20, 30)] {
        let (disk, random) = (SimDisk::new(0), &mut random(0));
        let mut log = open(&disk, Some(budget));
        let (mut held, mut written, mut fullest) = (Vec::new(), 0, 0);
        while written * TILE < 5 * budget {
            for _ in 0..tiles_in_commit {
                if takes_bulk(&log) {
                    log.insert(0, written * TILE, &tile(written));
                    held.push(written);
                    written += 1;
                } else if !log.wants_upkeep() && log.staged_bytes() == 0 {
                    // Discarding at random leaves no segment wholly dead.
                    fullest = fullest.max(held.len() as u64 * TILE);
                    assert!(
                        held.len() as u64 * TILE > budget / 2,
                        "stuck with {} tiles in {budget}",
                        held.len()
                    );
                    for _ in 0..held.len() / 10 {
                        let number = held.swap_remove(random.random_range(0..held.len()));
                        log.discard(0, number * TILE..(number + 1) * TILE);
                    }
                }
            }
            log.commit(0).unwrap();
            assert!(disk.used() <= budget && disk.used().abs_diff(log.used()) <= 4096, "{}", disk.used());
        }
        assert!(fullest > budget * 6 / 10, "{fullest} of {budget}");
        let mut log = open(&disk, Some(budget));
        for number in held {
            assert_eq!(read(&mut log, 0, number * TILE..(number + 1) * TILE), Some(tile(number)));
        }
    }
}

#[test]
fn rewritten_table_values_and_discarded_poses_leave_nothing_behind() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, Some(4 << 20));
    for number in 0..100_000 {
        log.discard(1, 0..number * 60);
        save_pose(&mut log, number).unwrap();
    }
    assert!(disk.used() < 600_000, "{}", disk.used());
    assert!(disk.device_bytes() < 100_000 * 4700, "{}", disk.device_bytes());
}

#[test]
fn a_large_table_is_not_written_again_at_every_seal() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, Some(64 << 20));
    (0..200_000u64).for_each(|key| log.put(&key.to_be_bytes(), &[1; 16]));
    log.commit(0).unwrap();
    let before = disk.device_bytes();
    for commit in 0..400u64 {
        log.insert(0, commit * 100_000, &[1; 100_000]);
        log.put(&commit.to_be_bytes(), &[2; 16]);
        log.commit(0).unwrap();
    }
    assert!(disk.device_bytes() - before < 46_000_000, "{}", disk.device_bytes() - before);
    let log = open(&disk, None);
    assert_eq!(log.entries_from(&[]).filter(|(_, value)| value[0] == 2).count(), 400);
    assert_eq!(log.entries_from(&[]).count(), 200_000);
}

#[test]
fn checkpoints_of_a_busy_table_do_not_fill_a_small_disk() {
    for changes in [10, 100, 400] {
        let disk = SimDisk::new(0);
        disk.set_capacity(Some(12 << 20));
        let mut log = open(&disk, None);
        for commit in 0..60_000 / changes {
            for number in commit * changes..(commit + 1) * changes {
                log.put(&u64::to_be_bytes(number % 5000), &[(number / 5000) as u8; 290]);
            }
            log.commit(0).unwrap();
        }
        assert!(log.room() > 5 << 20, "{changes}: {}", log.room());
        assert_eq!(open(&disk, None).entries_from(&[]).filter(|(_, value)| value[0] == 11).count(), 5000);
    }
}

#[test]
fn a_checkpoint_makes_way_for_a_rewrite_that_has_no_room_and_a_power_cut_then_loses_nothing() {
    const KEYS: usize = 9000;
    /// Rewrites a hundred keys in each commit, until one fails. Returns how many have succeeded.
    fn rewrite(log: &mut Log, commits: Range<usize>) -> usize {
        let is_saved = |commit: &usize| {
            let keys = commit % 90 * 100..(commit % 90 + 1) * 100;
            keys.for_each(|key| log.put(&key.to_be_bytes(), &[(commit / 90) as u8; 290]));
            log.commit(0).is_ok()
        };
        commits.take_while(is_saved).count()
    }
    let full = SimDisk::new(0);
    full.set_capacity(Some(12 << 20));
    assert_eq!(rewrite(&mut open(&full, None), 0..900), 900);
    let mut cuts_without_twin = 0;
    for operations in 0..300 {
        let disk = full.snapshot();
        let mut log = open(&disk, None);
        disk.halt_after(operations);
        let saved = rewrite(&mut log, 900..990);
        cuts_without_twin += usize::from(!disk.list().unwrap().contains(&"checkpoint-b".into()));
        disk.crash(operations);
        let log = open(&disk, None);
        let is_saved = |(key, (_, value)): &(usize, (_, &[u8]))| value[0] >= 9 + u8::from(*key < saved * 100);
        let whole = log.entries_from(&[]).enumerate().filter(is_saved).count();
        assert_eq!((log.opened_damaged(), whole), (false, KEYS), "{operations}");
    }
    assert!(cuts_without_twin > 0);
}

#[test]
fn small_commits_go_on_when_another_process_fills_the_disk() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, None);
    // The tail is nearly full, so that it must be sealed on the full disk.
    log.insert(0, 0, &vec![1; 8_000_000]);
    log.commit(0).unwrap();

    let mut saved = 0;
    let error = loop {
        // The other process takes whatever is given back.
        disk.set_capacity(Some(disk.used()));
        if saved % 10_000 == 5000 {
            disk.crash(saved);
            log = open(&disk, None);
        }
        log.refresh_room();
        assert!(!takes_bulk(&log));
        match save_pose(&mut log, saved) {
            Ok(()) => saved += 1,
            Err(error) => break error,
        }
    };
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    assert!(saved > 30_000, "{saved}");

    let mut log = open(&disk, None);
    assert_eq!((log.held(1).first(), log.room()), (Some(&(0..saved * 60)), 0));
    disk.set_capacity(Some(100 << 20));
    log.refresh_room();
    assert!(takes_bulk(&log));
    save_pose(&mut log, saved).unwrap();
    disk.set_capacity(Some(disk.used()));
    log.refresh_room();
    assert_eq!(log.room(), 4 << 20, "the reserve is back");
    assert_eq!(read(&mut log, 0, 0..8_000_000), Some(vec![1; 8_000_000]));
}

#[test]
fn a_large_commit_that_finds_the_disk_full_leaves_the_reserve_alone() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, None);
    save_pose(&mut log, 0).unwrap();
    disk.set_capacity(Some(disk.used()));
    log.insert(0, 0, &vec![1; 16 << 20]);
    assert!(log.commit(0).is_err());
    disk.set_capacity(Some(disk.used()));
    let mut log = open(&disk, None);
    assert!(log.held(0).is_empty() && log.room() == 4 << 20);
    save_pose(&mut log, 1).unwrap();
}

#[test]
fn discarding_frees_a_full_disk() {
    let disk = SimDisk::new(0);
    disk.set_capacity(Some(60 << 20));
    let (mut log, mut end) = (open(&disk, None), 0);
    while takes_bulk(&log) {
        log.insert(0, end, &[1; 100_000]);
        end += 100_000;
        log.commit(0).unwrap();
    }
    disk.set_capacity(Some(disk.used()));
    log.refresh_room();
    (0..end).step_by(100_000).for_each(|start| log.discard(0, start..start + 90_000));
    while log.wants_upkeep() {
        log.commit(0).unwrap();
    }
    assert!(log.room() > 25 << 20, "{}", log.room());
    assert_eq!(read(&mut log, 0, 90_000..100_000), Some(vec![1; 10_000]));
}

#[test]
fn compaction_keeps_the_times_of_commits() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, Some(4 << 20));
    for commit in 0..100 {
        log.insert(0, commit * 3000, &[1; 3000]);
        log.insert(1, commit * 20_000, &[1; 20_000]);
        log.commit(1000 + commit).unwrap();
    }
    log.discard(1, 0..u64::MAX);
    while log.wants_upkeep() {
        log.commit(9999).unwrap();
    }
    assert!(log.used() < 900_000);
    let expected: Vec<_> =
        (0..100).map(|commit| (commit * 3000..(commit + 1) * 3000, 1000 + commit)).collect();
    let times =
        log.commit_times(0, 0..300_000).unwrap().into_iter().map(|(part, wall_ms, _)| (part, wall_ms));
    assert_eq!(Vec::from_iter(times), expected);
}

#[test]
fn the_entry_that_describes_a_run_moves_with_its_bytes() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, Some(4 << 20));
    log.describe_runs_by(b'R');
    let key = [&b"R"[..], &RunNo::to_be_bytes(7)].concat();
    log.put(&key, b"its name");
    log.put(b"other", b"entry");
    log.insert(7, 0, b"kept");
    for start in (0..600_000).step_by(20_000) {
        log.insert(0, start, &[1; 20_000]);
        log.commit(0).unwrap();
    }
    log.discard(0, 0..600_000);
    while log.wants_upkeep() {
        log.commit(0).unwrap();
    }
    drop(log);
    ["checkpoint-a", "checkpoint-b"].into_iter().for_each(|name| disk.remove(name).unwrap());
    let mut log = open(&disk, Some(4 << 20));
    assert_eq!(read(&mut log, 7, 0..4), Some(b"kept".to_vec()));
    assert_eq!((log.get(&key), log.get(b"other")), (Some(&b"its name"[..]), None));
}

#[test]
fn commits_go_on_when_the_last_inodes_are_taken_during_a_seal() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, Some(4 << 20));
    save_pose(&mut log, 0).unwrap();
    while !log.wants_upkeep() {
        log.discard(0, 0..30_000);
        log.insert(0, 0, &[1; 30_000]);
        log.commit(0).unwrap();
        disk.set_most_files(if log.wants_upkeep() { 0 } else { usize::MAX });
    }
    (1..5000).for_each(|number| save_pose(&mut log, number).unwrap());
    disk.crash(0);
    assert_eq!(open(&disk, None).held(1).first(), Some(&(0..5000 * 60)));
}

#[test]
fn a_commit_that_finds_no_room_leaves_the_tail_its_own() {
    let disk = SimDisk::new(0);
    disk.allow_set_aside();
    let mut log = open(&disk, Some(4 << 20));
    log.put(b"first", b"");
    log.commit(0).unwrap();
    disk.set_greed(1.0);
    log.insert(0, 0, &[7; 400_000]);
    assert!(log.commit(0).is_err());
    drop(log);

    let mut log = open(&disk, Some(4 << 20));
    log.insert(0, 0, &[7; 20_000]);
    log.commit(0).unwrap();
}

#[test]
fn a_commit_can_take_the_free_room_and_the_reserve_together() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, Some(4 << 20));
    save_pose(&mut log, 0).unwrap();
    disk.set_capacity(Some(disk.used() + 250_000));
    log.refresh_room();
    assert!(log.room() > 350_000);
    log.insert(0, 0, &[7; 300_000]);
    log.commit(0).unwrap();
    save_pose(&mut log, 1).unwrap();
}
