//! Reads that fail, for a while or for good.

use std::sync::Arc;
use std::time::Duration;

use rille_log::{Disk, Log, OpenError, SimDisk};

use crate::damage::{aged, files, finish_upkeep, is_clean, refill, tiles};
use crate::model::{Model, SMALL_BUDGET, open, read};

const BUDGET: Option<u64> = Some(16 << 20);
const FOR_GOOD: Duration = Duration::MAX;

/// Reads all of run 0 once at each of so many tries, with the upkeep that a node would do.
fn keep_reading(log: &mut Log, tries: u32) {
    for _ in 0..tries {
        for range in log.held(0).clone() {
            read(log, 0, range);
        }
        finish_upkeep(log);
        log.retry();
    }
}

#[test]
fn opening_waits_for_reads_that_fail_for_a_while_and_then_refuses_without_a_change() {
    let (base, model) = aged(0);
    for ending in [".log", "checkpoint-a", ""] {
        for (first_bad, seconds) in [(0, 2), (4096, 2), (0, 60)] {
            let disk = base.snapshot();
            for name in files(&disk, ending) {
                disk.fail_reads(&name, first_bad..u64::MAX, Duration::from_secs(seconds)).unwrap();
            }
            let opened = Log::open(Arc::new(disk.clone()), SMALL_BUDGET);
            assert_eq!(opened.is_err(), seconds == 60 && ending != "checkpoint-a");
            assert!(matches!(opened, Ok(_) | Err(OpenError::Unreadable(..))));
            disk.mend_reads();
            let mut log = opened.unwrap_or_else(|_| open(&disk, SMALL_BUDGET));
            assert!(Model::of(&mut log) == model && !log.opened_damaged(), "{ending} {first_bad} {seconds}");
        }
    }
}

#[test]
fn a_segment_whose_first_commit_has_failed_need_not_be_readable() {
    for commits in 1..12 {
        let (disk, bytes) = tiles(commits, SMALL_BUDGET);
        let mut log = open(&disk, SMALL_BUDGET);
        // This seals the segment, and the upkeep then makes the next.
        log.insert(1, 0, &[7; 40_000]);
        finish_upkeep(&mut log);
        log.put(b"refused", b"");
        disk.fail_next_sync();
        assert!(log.commit(0).is_err());
        drop(log);
        disk.fail_reads(files(&disk, ".log").last().unwrap(), 0..u64::MAX, FOR_GOOD).unwrap();

        let mut log = open(&disk, SMALL_BUDGET);
        assert!(!log.opened_damaged() && log.get(b"refused").is_none() && refill(&mut log, &bytes) == 0);
        log.put(b"saved", b"");
        log.commit(0).unwrap();
        disk.crash(commits);
        assert!(open(&disk, SMALL_BUDGET).get(b"saved").is_some() && is_clean(&disk));
    }
}

#[test]
fn a_block_of_the_tail_that_stays_unreadable_is_damage_and_never_a_torn_write() {
    let (base, bytes) = tiles(20, None);
    let tail = files(&base, ".log").remove(0);
    let mut damaged = 0;
    for start in (0..base.open(&tail).unwrap().size().unwrap()).step_by(4096) {
        let disk = base.snapshot();
        disk.fail_reads(&tail, start..start + 4096, FOR_GOOD).unwrap();
        let mut log = open(&disk, None);
        let is_whole = log.entries_from(&[]).count() == 20;
        let lost = refill(&mut log, &bytes);
        assert!(lost < 3 * 4096 && (log.opened_damaged() || lost == 0 && is_whole), "{start}: {lost}");
        damaged += usize::from(log.opened_damaged());
        finish_upkeep(&mut log);
        assert_eq!(refill(&mut open(&disk, None), &bytes), 0);
    }
    assert!(damaged > 60);
}

#[test]
fn reads_that_fail_for_a_while_discard_nothing() {
    for (bad, tries) in [(40_960..45_056, 15), (4096..u64::MAX, 500)] {
        let (disk, bytes) = tiles(100, BUDGET);
        let mut log = open(&disk, BUDGET);
        files(&disk, "").iter().for_each(|name| disk.fail_reads(name, bad.clone(), FOR_GOOD).unwrap());
        keep_reading(&mut log, tries);
        assert!(log.take_damaged().is_empty() && log.read_error().is_some());
        disk.mend_reads();
        assert_eq!(refill(&mut log, &bytes), 0);
        keep_reading(&mut log, 2);
        assert!(log.read_error().is_none() && is_clean(&disk));
    }
}

#[test]
fn blocks_that_stay_unreadable_cost_only_their_frames() {
    for (bad, tries, most) in [(40_960..45_056, 22, 8192), (40_960..409_600, 602, 380_000)] {
        let (disk, bytes) = tiles(100, BUDGET);
        let mut log = open(&disk, BUDGET);
        disk.fail_reads(&files(&disk, ".log")[0], bad, FOR_GOOD).unwrap();
        keep_reading(&mut log, tries);
        let lost = refill(&mut log, &bytes);
        assert!((1..=most).contains(&lost), "{lost}");
        finish_upkeep(&mut log);
        assert!(is_clean(&disk));
    }
}

#[test]
fn compaction_waits_for_a_segment_that_it_cannot_read_without_spinning() {
    let fail_reads =
        |disk: &SimDisk| disk.fail_reads(&files(disk, ".log")[0], 0..u64::MAX, FOR_GOOD).unwrap();
    for fail in [fail_reads, |disk: &SimDisk| disk.fail_opens(u64::MAX)] {
        let (disk, bytes) = tiles(100, BUDGET);
        let mut log = open(&disk, BUDGET);
        finish_upkeep(&mut log);
        let first = files(&disk, ".log").remove(0);
        fail(&disk);
        log.discard(0, 1000..500_000);
        finish_upkeep(&mut log);
        disk.mend_reads();
        log.retry();
        finish_upkeep(&mut log);
        assert!(disk.open(&first).is_err() && read(&mut log, 0, 0..1000).unwrap() == bytes[..1000]);
    }
}

#[test]
fn a_segment_that_was_cut_short_keeps_what_is_left() {
    let (disk, bytes) = tiles(100, BUDGET);
    let file = disk.open(&files(&disk, ".log")[0]).unwrap();
    file.truncate(file.size().unwrap() - 100).and_then(|()| file.sync()).unwrap();
    let mut log = open(&disk, BUDGET);
    keep_reading(&mut log, 1);
    assert!(refill(&mut log, &bytes) <= 4096);
}
