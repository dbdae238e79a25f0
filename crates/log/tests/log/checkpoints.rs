//! Checkpoints that fail, are damaged, or lack room. Nothing after the last one can be reclaimed.

use rand::Rng;
use rille_log::{Disk, Log, SimDisk};

use crate::crashes::work;
use crate::damage::{finish_upkeep, is_clean};
use crate::model::{Model, SMALL_BUDGET, open, random};

#[test]
fn a_checkpoint_that_fails_is_written_later_without_another_write() {
    for step in 0..3 {
        let disk = SimDisk::new(0);
        let mut log = open(&disk, Some(8 << 20));
        log.insert(1, 0, &vec![1; 230_000]);
        log.commit(0).unwrap();
        log.discard(1, 0..u64::MAX);
        log.insert(0, 0, &vec![1; 40_000]);
        log.commit(0).unwrap();
        // The steps of the seal follow, of which the first only writes the index.
        (0..=step).for_each(|_| log.commit(0).unwrap());
        if step < 2 {
            disk.fail_next_sync()
        } else {
            disk.halt_after(0)
        }
        log.commit(0).unwrap();
        disk.resume();
        finish_upkeep(&mut log);
        log.retry();
        finish_upkeep(&mut log);
        assert!(log.segment_bytes() < 100_000, "step {step}: {}", log.segment_bytes());
    }
}

#[test]
fn a_checkpoint_that_keeps_failing_is_tried_ever_less_often() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, Some(1 << 20));
    disk.set_capacity(Some(700_000));
    (0..1000u64).for_each(|key| log.put(&key.to_be_bytes(), &[1; 300]));
    finish_upkeep(&mut log);
    let before = disk.list().unwrap().len();
    for _ in 0..1000 {
        log.retry();
        (0..5).for_each(|_| log.commit(0).unwrap());
    }
    assert_eq!(disk.list().unwrap().len() - before, 10);
}

/// A disk that has been given new keys until bulk writes should stop.
fn full_of_keys() -> (SimDisk, Log) {
    let disk = SimDisk::new(0);
    disk.set_capacity(Some(32 << 20));
    let (mut log, mut keys) = (open(&disk, None), 0u64..);
    while log.room() > log.reserve() {
        keys.by_ref().take(200).for_each(|key| log.put(&key.to_be_bytes(), &[1; 200]));
        log.commit(0).unwrap();
        while log.wants_upkeep() {
            log.commit(0).unwrap();
        }
    }
    (disk, log)
}

/// Writes and discards as much as the disk holds.
fn pass_bytes(log: &mut Log) {
    for start in (0..32 << 20).step_by(100_000) {
        log.discard(0, 0..start);
        log.insert(0, start, &[1; 100_000]);
        log.commit(0).unwrap();
        while log.wants_upkeep() {
            log.commit(0).unwrap();
        }
    }
}

#[test]
fn a_disk_full_of_keys_has_the_room_to_rewrite_its_checkpoints() {
    let (disk, mut log) = full_of_keys();
    disk.remove("checkpoint-b").unwrap();
    pass_bytes(&mut log);
}

#[test]
fn a_damaged_checkpoint_is_replaced_on_a_disk_without_room_for_a_third() {
    for name in ["checkpoint-a", "checkpoint-b"] {
        let (disk, _) = full_of_keys();
        disk.set_capacity(Some(disk.used() + 100_000));
        disk.flip_bits(name, 5000, 1).unwrap();
        pass_bytes(&mut open(&disk, None));
        assert!(is_clean(&disk));
    }
}

#[test]
fn checkpoints_that_find_no_room_lose_nothing() {
    for seed in 0..8 {
        let (disk, random) = (SimDisk::new(seed), &mut random(seed));
        let (mut log, mut model) = (open(&disk, SMALL_BUDGET), Model::new());
        for round in 0..150 {
            disk.set_capacity(random.random_bool(0.8).then(|| disk.used() + random.random_range(0..20_000)));
            let failed;
            (model, failed) = work(&mut log, model, 10, random);
            let mut copy = open(&disk.snapshot(), SMALL_BUDGET);
            assert!(Model::of(&mut copy) == model && !copy.opened_damaged(), "seed {seed}, round {round}");
            if failed.is_some() || log.commit(0).is_err() {
                log = open(&disk, SMALL_BUDGET);
            }
            model = Model::of(&mut log);
        }
    }
}

#[test]
fn a_disk_that_checkpoints_have_filled_gets_its_room_back_at_the_next_start() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, None);
    // The checkpoints then have far more than the table.
    for size in [2000, 200] {
        (0..5000u64).for_each(|key| log.put(&key.to_be_bytes(), &vec![1; size]));
        log.commit(0).unwrap();
        finish_upkeep(&mut log);
    }
    drop(log);
    disk.remove("reserve").unwrap();
    disk.sync_names().unwrap();
    disk.set_capacity(Some(disk.used()));

    let mut log = open(&disk, None);
    (0..2000u64).for_each(|key| log.put(&key.to_be_bytes(), &[2; 200]));
    log.commit(0).unwrap();
    finish_upkeep(&mut log);
    assert!(log.room() > 12 << 20, "{}", log.room());
    disk.crash(0);
    let log = open(&disk, None);
    assert_eq!(log.entries_from(&[]).map(|(_, value)| u64::from(value[0])).sum::<u64>(), 7000);
    assert!(is_clean(&disk));
}
