//! A backup that is copied over the files of a log that has gone another way.

use std::sync::Arc;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_log::{Disk, Log, OpenError, SimDisk, void_witnesses};

use crate::crashes::work;
use crate::damage::{contents, files, overwrite};
use crate::model::{Model, SMALL_BUDGET, open, random};

/// One boot, which a power cut ends at any operation.
fn boot(disk: &SimDisk, most_operations: u64, random: &mut Pcg64Mcg) {
    let mut log = open(disk, SMALL_BUDGET);
    log.renew_witness(random.random::<u32>().into(), None).unwrap();
    let model = Model::of(&mut log);
    log.put(b"boot", &random.random::<[u8; 8]>());
    log.commit(0).unwrap();
    disk.halt_after(random.random_range(0..most_operations));
    work(&mut log, model, usize::MAX, random);
    disk.crash(random.random());
}

fn shown(disk: &SimDisk) -> Model {
    Model::of(&mut open(&disk.snapshot(), SMALL_BUDGET))
}

#[test]
fn the_result_is_the_backup_or_the_log_that_was_there_or_a_refusal() {
    let mut refused = 0;
    for seed in 0..1000 {
        let (disk, random) = (SimDisk::new(seed), &mut random(seed));
        boot(&disk, 200, random);
        // The log goes on from an older backup, or from nothing. A copy would draw the same salts.
        let present = if seed % 2 == 0 { disk.snapshot() } else { SimDisk::new(!seed) };
        present.random();
        boot(&disk, 100, random);
        (0..2).for_each(|_| boot(&present, 300, random));
        let allowed = [shown(&disk), shown(&present)];

        for name in files(&disk, "") {
            present.create(&name).unwrap();
            overwrite(&present, &name, 0, &contents(&disk, &name));
        }
        if seed % 3 == 0 {
            void_witnesses(&present).unwrap();
        }
        let before = files(&present, "");
        match Log::open(Arc::new(present.clone()), SMALL_BUDGET) {
            Ok(mut log) => assert!(allowed.contains(&Model::of(&mut log)), "seed {seed}"),
            Err(error) => {
                assert!(matches!(error, OpenError::Mixed(..)) && files(&present, "") == before);
                refused += 1;
            }
        }
    }
    assert!(refused < 1000);
}

#[test]
fn crashes_at_starts_and_during_seals_are_no_mixture() {
    for seed in 0..30 {
        let (disk, random) = (SimDisk::new(seed), &mut random(seed));
        for _ in 0..30 {
            boot(&disk, 60, random);
            disk.create("witness-of-a-start-that-crashed").unwrap();
            assert!(!open(&disk, SMALL_BUDGET).opened_damaged());
        }
    }
}

/// An expected failure, listed in the README's known issues.
#[test]
fn a_damaged_seal_after_a_crashed_start_is_still_refused() {
    let is_shown = (0..300).any(|seed| {
        let disk = SimDisk::new(seed);
        boot(&disk, 200, &mut random(seed));
        let [.., sealed, _] = &files(&disk, ".log")[..] else { return false };
        let last = contents(&disk, sealed).iter().rposition(|byte| *byte != 0).unwrap();
        disk.flip_bits(sealed, last as u64, 0x55).unwrap();
        // The damage alone does not stop it.
        open(&disk.snapshot(), SMALL_BUDGET);
        disk.create("witness-of-a-start-that-crashed").unwrap();
        matches!(Log::open(Arc::new(disk), SMALL_BUDGET), Err(OpenError::Mixed(..)))
    });
    assert!(is_shown, "the fault no longer shows");
}
