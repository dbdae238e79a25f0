//! The log in a real directory, and the simulated disk's own promises.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rille_log::{Disk, FsDisk, Log, OpenError, SimDisk, check};

use crate::crashes::work;
use crate::model::{Model, SMALL_BUDGET, open, random, read};

#[test]
fn a_real_directory_keeps_what_was_committed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("new/node");
    let mut model = Model::new();
    for life in 0..3 {
        let mut log = Log::open(Arc::new(FsDisk::open(&path).unwrap()), SMALL_BUDGET).unwrap();
        assert!(Model::of(&mut log) == model);
        (model, _) = work(&mut log, model, 100, &mut random(life));
    }
    let disk = Arc::new(FsDisk::open_read_only(&path).unwrap());
    let report = check(disk.clone()).unwrap();
    assert!(report.is_clean() && report.segments > 1);
    assert_eq!(report.table_entries, model.table.len() as u64);
    assert!(Model::of(&mut Log::open_read_only(disk).unwrap()) == model);
}

#[test]
fn a_commit_fails_once_its_files_have_lost_their_names() {
    fn segment(log: &Path) -> PathBuf {
        let mut files = fs::read_dir(log).unwrap().map(|entry| entry.unwrap().path());
        files.find(|file| file.extension().is_some_and(|extension| extension == "log")).unwrap()
    }
    let mishaps: [fn(&Path) -> io::Result<()>; 5] = [
        |log| fs::remove_dir_all(log),
        |log| fs::remove_file(segment(log)),
        |log| fs::rename(log, log.with_extension("old")),
        |log| fs::rename(log, log.with_extension("old")).and_then(|()| fs::create_dir(log)),
        |log| {
            fs::copy(segment(log), log.join("copy")).and_then(|_| fs::rename(log.join("copy"), segment(log)))
        },
    ];
    for (index, mishap) in mishaps.into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        let mut log = Log::open(Arc::new(FsDisk::open(&path).unwrap()), None).unwrap();
        log.put(b"key", b"before");
        log.commit(0).unwrap();
        mishap(&path).unwrap();
        log.put(b"key", b"after");
        let error = log.commit(0).expect_err(&format!("mishap {index}"));
        assert!(error.to_string().contains("deleted, moved or replaced"), "{error}");
    }
}

/// Copying onto a file keeps its identity. Nothing may be reported as saved in what is left.
#[test]
fn a_commit_fails_once_a_backup_was_copied_over_the_files() {
    for (ending, budget) in [("", None), (".log", None), ("", SMALL_BUDGET)] {
        let directory = tempfile::tempdir().unwrap();
        let open = || Log::open(Arc::new(FsDisk::open(&directory).unwrap()), budget);
        let mut log = open().unwrap();
        let witness = log.renew_witness(1, None).unwrap();
        log.put(b"key", b"first");
        log.commit(0).unwrap();
        let files = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let files = files.filter(|file| file.to_str().unwrap().ends_with(ending));
        let backup: Vec<_> = files.map(|file| (fs::read(&file).unwrap(), file)).collect();
        log.insert(0, 0, &[1; 100_000]);
        log.commit(0).unwrap();
        backup.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
        log.put(b"key", b"last");
        assert!(log.commit(0).unwrap_err().to_string().contains("overwritten"));
        drop(log);
        match open() {
            Ok(log) => {
                assert_eq!(log.get(b"key"), Some(&b"first"[..]));
                assert!(log.opened_damaged() || !log.has_witness(&witness).unwrap(), "{ending:?}");
            }
            Err(error) => assert!(budget.is_some() && matches!(error, OpenError::Mixed(..))),
        }
    }
}

#[test]
fn a_directory_in_use_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let first = FsDisk::open(&directory).unwrap();
    for refusal in [FsDisk::open(&directory).unwrap_err(), FsDisk::open_read_only(&directory).unwrap_err()] {
        assert_eq!(refusal.kind(), ErrorKind::ResourceBusy);
        assert!(refusal.to_string().contains("is in use by another process"));
    }
    drop(first);
    FsDisk::open(&directory).unwrap();
}

#[test]
fn a_snapshot_is_untouched_by_later_writes_even_once_archived() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk, None);
    let mut snapshot = None;
    for megabyte in 0..100u64 {
        log.insert(0, megabyte << 20, &vec![megabyte as u8; 1 << 20]);
        log.commit(0).unwrap();
        snapshot = snapshot.or_else(|| (megabyte == 89).then(|| disk.snapshot()));
    }
    log.discard(0, 0..u64::MAX);
    while log.wants_upkeep() {
        log.commit(0).unwrap();
    }
    let mut old = open(&snapshot.unwrap(), None);
    assert_eq!(old.held(0).first(), Some(&(0..90 << 20)));
    for megabyte in 0..90u64 {
        assert!(
            read(&mut old, 0, megabyte << 20..(megabyte + 1) << 20) == Some(vec![megabyte as u8; 1 << 20])
        );
    }
}

#[test]
fn a_simulated_power_cut_keeps_loses_and_tears_unsynced_writes() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..100 {
        let disk = SimDisk::new(0);
        let file = disk.create("synced").unwrap();
        file.write_at(0, &[1; 8192]).and_then(|()| file.sync()).and_then(|()| disk.sync_names()).unwrap();
        file.write_at(0, &[2; 8192]).unwrap();
        disk.create("unsynced").unwrap();
        disk.crash(seed);
        assert!(file.sync().is_err());
        let mut bytes = [0; 8192];
        disk.open("synced").unwrap().read_at(0, &mut bytes).unwrap();
        outcomes.insert((bytes.contains(&1), bytes.contains(&2), disk.open("unsynced").is_ok()));
    }
    assert_eq!(outcomes.len(), 6);
}

#[test]
fn a_simulated_fsync_that_failed_is_not_made_good_by_the_next() {
    let disk = SimDisk::new(0);
    let (file, mut bytes) = (disk.create("file").unwrap(), vec![0; 1 << 16]);
    file.write_at(0, &[1; 1 << 16]).unwrap();
    disk.fail_next_sync();
    assert!(file.sync().is_err() && file.sync().is_ok());
    file.read_at(0, &mut bytes).unwrap();
    assert!(!bytes.contains(&0));
    file.forget_cache().and_then(|()| file.read_at(0, &mut bytes)).unwrap();
    assert!(bytes.contains(&0));
}

#[test]
fn a_reserve_that_a_sparse_copy_has_left_hollow_gets_its_room_again() {
    let directory = tempfile::tempdir().unwrap();
    let reserve = directory.path().join("reserve");
    let commit = || {
        let mut log = Log::open(Arc::new(FsDisk::open(directory.path()).unwrap()), None).unwrap();
        log.put(b"key", b"value");
        log.commit(0).unwrap();
        fs::metadata(&reserve).unwrap()
    };
    let whole = commit().len();
    fs::File::create(&reserve).unwrap().set_len(whole).unwrap();
    assert!(whole > 0 && commit().blocks() * 512 >= whole);
}
