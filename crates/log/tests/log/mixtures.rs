//! A backup that is copied over the files of a log that has gone another way.

use std::sync::Arc;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_log::{Disk, Log, OpenError, SimDisk, Witness, void_witnesses};

use crate::crashes::work;
use crate::damage::{contents, durable_end, files, overwrite};
use crate::model::{Model, SMALL_BUDGET, open, random};

/// One boot, which a power cut ends at any operation. Returns its witness.
fn boot(disk: &SimDisk, noted: Option<&Witness>, most_operations: u64, random: &mut Pcg64Mcg) -> Witness {
    let mut log = open(disk, SMALL_BUDGET);
    let witness = log.renew_witness(random.random::<u32>().into(), noted).unwrap();
    let model = Model::of(&mut log);
    log.put(b"boot", &random.random::<[u8; 8]>());
    log.commit(0).unwrap();
    disk.halt_after(random.random_range(0..most_operations));
    work(&mut log, model, usize::MAX, random);
    disk.crash(random.random());
    witness
}

fn shown(disk: &SimDisk) -> Model {
    Model::of(&mut open(&disk.snapshot(), SMALL_BUDGET))
}

/// Asserts that the result is otherwise one of the two.
fn is_refused_when_copied_over(backup: &SimDisk, present: &SimDisk, seed: u64) -> bool {
    let allowed = [shown(backup), shown(present)];
    for name in files(backup, "") {
        present.create(&name).unwrap();
        overwrite(present, &name, 0, &contents(backup, &name));
    }
    if seed.is_multiple_of(3) {
        void_witnesses(present).unwrap();
    }
    let before = files(present, "");
    match Log::open(Arc::new(present.clone()), SMALL_BUDGET) {
        Ok(mut log) => {
            assert!(allowed.contains(&Model::of(&mut log)), "seed {seed}");
            false
        }
        Err(error) => {
            assert!(matches!(error, OpenError::Mixed(..)) && files(present, "") == before);
            true
        }
    }
}

#[test]
fn the_result_is_the_backup_or_the_log_that_was_there_or_a_refusal() {
    let mut refused = 0;
    for seed in 0..1000 {
        let (disk, random) = (SimDisk::new(seed), &mut random(seed));
        let first = boot(&disk, None, 200, random);
        // The log goes on from an older backup, or from nothing. A copy would draw the same salts.
        let present = if seed % 2 == 0 { disk.snapshot() } else { SimDisk::new(!seed) };
        present.random();
        boot(&disk, Some(&first), 100, random);
        let second = boot(&present, Some(&first), 300, random);
        boot(&present, Some(&second), 300, random);
        refused += usize::from(is_refused_when_copied_over(&disk, &present, seed));
    }
    assert!(refused < 1000);
}

#[test]
fn a_backup_is_not_mixed_with_the_boot_that_followed_it() {
    for seed in 0..300 {
        let (disk, random) = (SimDisk::new(seed), &mut random(seed));
        let first = boot(&disk, None, 200, random);
        let present = disk.snapshot();
        boot(&present, Some(&first), 300, random);
        is_refused_when_copied_over(&disk, &present, seed);
    }
}

#[test]
fn crashes_at_starts_and_during_seals_are_no_mixture() {
    for seed in 0..30 {
        let (disk, random) = (SimDisk::new(seed), &mut random(seed));
        for _ in 0..30 {
            boot(&disk, None, 60, random);
            disk.create("witness-of-a-start-that-crashed").unwrap();
            assert!(!open(&disk, SMALL_BUDGET).opened_damaged());
        }
    }
}

#[test]
fn a_damaged_seal_after_a_crashed_start_is_no_mixture() {
    let mut unchecked_seals = 0;
    for seed in 0..300 {
        let disk = SimDisk::new(seed);
        let noted = boot(&disk, None, 200, &mut random(seed));
        let mut log = open(&disk, SMALL_BUDGET);
        log.renew_witness(seed, Some(&noted)).unwrap();
        // The first commit may have to create the tail, and its removal of the old witness is not synced.
        log.put(b"boot", b"next");
        let before = disk.snapshot();
        log.commit(0).unwrap();
        let is_pending =
            files(&disk.snapshot(), "").iter().filter(|file| file.starts_with("witness")).count() == 2;
        let disk = if is_pending && seed % 5 > 0 { disk.snapshot() } else { before };
        let [.., sealed, _] = &files(&disk, ".log")[..] else { continue };
        let last = durable_end(&disk, sealed) - 1;
        match seed % 3 {
            0 => disk.flip_bits(sealed, last, 0x55).unwrap(),
            1 => overwrite(&disk, sealed, last.saturating_sub(4095), &[0; 4096]),
            _ => disk.remove(sealed).unwrap(),
        }
        if seed % 2 == 0 {
            void_witnesses(&disk).unwrap();
        }
        unchecked_seals += usize::from(open(&disk, SMALL_BUDGET).opened_damaged());
    }
    assert!(unchecked_seals > 0);
}
