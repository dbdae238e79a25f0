//! Snapshots of a log that goes on being written.

use std::sync::Arc;

use rille_log::{DiskSnapshot, FsDisk, Log, SimDisk, check};

use crate::crashes::work;
use crate::model::{Model, SMALL_BUDGET, open, random};

fn shown(snapshot: DiskSnapshot, context: &str) -> Model {
    let snapshot = Arc::new(snapshot);
    let report = check(snapshot.clone()).unwrap();
    assert!(report.is_clean(), "{context}: {report:?}");
    Model::of(&mut Log::open_read_only(snapshot).unwrap())
}

#[test]
fn a_snapshot_at_any_operation_has_a_synced_commit_and_keeps_it() {
    let base = SimDisk::new(0);
    let (start, _) = work(&mut open(&base, SMALL_BUDGET), Model::new(), 300, &mut random(0));
    let mut taken = 0;
    for operations in 0..400 {
        let (disk, context) = (base.snapshot(), format!("after {operations} operations"));
        let mut log = open(&disk, SMALL_BUDGET);
        disk.halt_after(operations);
        let (committed, _) = work(&mut log, start.clone(), 100, &mut random(1));
        drop(log);
        disk.resume();
        let after_cut = disk.snapshot();
        after_cut.crash(operations);
        let durable = Model::of(&mut open(&after_cut, SMALL_BUDGET));
        let snapshot = match DiskSnapshot::of_running(Arc::new(disk.clone())) {
            Err(stuck) if stuck.to_string().contains("does not finish a commit") => continue,
            snapshot => snapshot.unwrap(),
        };
        taken += 1;

        let mut log = open(&disk, SMALL_BUDGET);
        let model = Model::of(&mut log);
        work(&mut log, model, 60, &mut random(2));
        let shown = shown(snapshot, &context);
        assert!(shown == committed || shown == durable, "{context}: {}", shown.difference(&committed));
    }
    // A commit has a proof for two of its five operations or more.
    assert!(taken >= 160, "{taken}");
}

#[test]
fn a_snapshot_of_a_stopped_log_outlasts_its_next_start() {
    for seed in 0..20 {
        let disk = SimDisk::new(seed);
        let (committed, _) = work(&mut open(&disk, SMALL_BUDGET), Model::new(), 100, &mut random(seed));
        disk.crash(seed);
        let snapshot = DiskSnapshot::of_stopped(&disk, Arc::new(disk.clone())).unwrap();
        work(&mut open(&disk, SMALL_BUDGET), committed.clone(), 200, &mut random(seed + 1));
        assert!(shown(snapshot, &format!("seed {seed}")) == committed, "seed {seed}");
    }
}

#[test]
fn snapshots_beside_a_thread_that_seals_and_removes_segments_have_whole_commits() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = Log::open(Arc::new(FsDisk::open(&folder).unwrap()), SMALL_BUDGET).unwrap();
    let (report, reported) = std::sync::mpsc::channel();
    let writer = std::thread::spawn(move || {
        for count in 1..=600_u64 {
            log.insert(0, (count - 1) * 3000, &[count as u8; 3000]);
            log.discard(0, 0..count.saturating_sub(20) * 3000);
            log.put(b"count", &count.to_le_bytes());
            log.commit(0).unwrap();
            report.send(count).unwrap();
        }
    });
    while let Ok(next) = reported.recv() {
        let saved = reported.try_iter().last().unwrap_or(next);
        let snapshot = DiskSnapshot::of_running(Arc::new(FsDisk::open_beside_node(&folder).unwrap()));
        let snapshot = Arc::new(snapshot.unwrap());
        let found = check(snapshot.clone()).unwrap();
        assert!(found.is_clean(), "{found:?}");
        let log = Log::open_read_only(snapshot).unwrap();
        let count = u64::from_le_bytes(log.get(b"count").unwrap().try_into().unwrap());
        assert!(count >= saved && log.held(0).last().unwrap().end == count * 3000);
    }
    writer.join().unwrap();
}

#[test]
fn a_log_that_is_short_of_space_takes_removed_segments_back_from_snapshots() {
    for is_short in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let snapshot = || {
            Arc::new(DiskSnapshot::of_running(Arc::new(FsDisk::open_beside_node(&folder).unwrap())).unwrap())
        };
        let mut log = Log::open(Arc::new(FsDisk::open(&folder).unwrap()), SMALL_BUDGET).unwrap();
        // Run 0 is pruned, and run 1 is moved.
        for count in 0..50 {
            log.insert(0, count * 4000, &[1; 4000]);
            log.insert(1, count * 100, &[count as u8; 100]);
            log.commit(0).unwrap();
        }
        let old = snapshot();
        let mut reader = Log::open_read_only(old.clone()).unwrap();
        log.set_short_of_space(is_short);
        log.discard(0, 0..200_000);
        (0..50).for_each(|_| log.commit(0).unwrap());

        assert!(check(old).unwrap().is_clean());
        let mut moved = Vec::new();
        assert_eq!(reader.read(1, 0..5000, &mut moved).is_err(), is_short);
        assert_eq!(reader.is_overtaken(), is_short);
        if is_short {
            reader.read_from(snapshot()).unwrap();
            reader.read(1, 0..5000, &mut moved).unwrap();
        }
        assert_eq!(moved, Vec::from_iter((0..50).flat_map(|count| [count; 100])));
        assert_eq!(reader.read(0, 0..4000, &mut Vec::new()).is_err(), is_short);
        assert_eq!(reader.take_damaged(), Vec::from_iter(is_short.then_some(0)));
    }
}
