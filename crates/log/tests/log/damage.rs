//! Bytes that were synced, and then went wrong.

use std::sync::Arc;

use rand::{Rng, RngCore};
use rille_log::{Disk, Log, OpenError, SimDisk, check};

use crate::crashes::work;
use crate::model::{Model, SMALL_BUDGET, open, random, read};

pub fn files(disk: &SimDisk, ending: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(ending)).collect()
}

pub fn contents(disk: &SimDisk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn overwrite(disk: &SimDisk, name: &str, position: u64, bytes: &[u8]) {
    let file = disk.open(name).unwrap();
    file.write_at(position, bytes).and_then(|()| file.sync()).unwrap();
}

pub fn is_clean(disk: &SimDisk) -> bool {
    check(Arc::new(disk.clone())).unwrap().is_clean()
}

pub fn finish_upkeep(log: &mut Log) {
    for _ in 0..200 {
        log.commit(0).unwrap();
    }
    assert!(!log.wants_upkeep());
}

/// A log with a history, closed and opened once so that all of it is known to have been synced.
pub fn aged(seed: u64) -> (SimDisk, Model) {
    let disk = SimDisk::new(seed);
    let (model, _) = work(&mut open(&disk, SMALL_BUDGET), Model::new(), 300, &mut random(seed));
    drop(open(&disk, SMALL_BUDGET));
    disk.open(files(&disk, ".log").last().unwrap()).unwrap().sync().unwrap();
    (disk, model)
}

const TILE: u64 = 1300;
/// What the tail holds ahead of its commits.
const FILLER: u8 = 0xc6;

/// Where the durable commits of a segment end.
pub fn durable_end(disk: &SimDisk, tail: &str) -> u64 {
    contents(&disk.snapshot(), tail).iter().rposition(|byte| *byte != FILLER).unwrap() as u64 + 1
}

/// Tiles in one run, ten to a commit, with a table entry for each commit.
pub fn tiles(commits: u64, budget: Option<u64>) -> (SimDisk, Vec<u8>) {
    let disk = SimDisk::new(0);
    let (mut log, mut bytes) = (open(&disk, budget), vec![0; (commits * 10 * TILE) as usize]);
    random(0).fill_bytes(&mut bytes);
    for (commit, bytes) in (0u64..).zip(bytes.chunks(10 * TILE as usize)) {
        log.insert(0, commit * 10 * TILE, bytes);
        log.put(&commit.to_be_bytes(), b"done");
        log.commit(0).unwrap();
    }
    (disk, bytes)
}

/// Reads every tile, and inserts again what is lost. Returns how many bytes that was.
pub fn refill(log: &mut Log, bytes: &[u8]) -> u64 {
    for (start, tile) in (0..).step_by(TILE as usize).zip(bytes.chunks(TILE as usize)) {
        assert!(read(log, 0, start..start + TILE).is_none_or(|found| found == tile));
    }
    let gaps: Vec<_> = log.held(0).gaps(&(0..bytes.len() as u64)).collect();
    gaps.iter().for_each(|gap| log.insert(0, gap.start, &bytes[gap.start as usize..gap.end as usize]));
    gaps.iter().map(|gap| gap.end - gap.start).sum()
}

#[test]
fn a_flipped_bit_anywhere_is_reported_or_harmless_and_then_mended() {
    let (mut harmless, mut found_by_reading, mut found_at_open) = (0, 0, 0);
    for seed in 0..8 {
        let (base, model) = aged(seed);
        for flip in 0..200 {
            let disk = base.snapshot();
            let place = disk.damage(flip).unwrap();
            let checked_clean = is_clean(&disk);
            let mut log = open(&disk, SMALL_BUDGET);
            let shown = Model::of(&mut log);
            let damaged_runs = log.take_damaged();
            if log.opened_damaged() {
                found_at_open += 1;
            } else {
                assert_eq!(shown.table, model.table, "{place:?}");
                for (number, (shown, expected)) in (0..).zip(shown.runs.iter().zip(&model.runs)) {
                    let mut expected = expected.clone();
                    let lost: Vec<_> =
                        expected.held.iter().flat_map(|range| shown.held.gaps(range)).collect();
                    lost.iter().for_each(|range| expected.discard(range));
                    assert!(*shown == expected, "{place:?}");
                    assert_eq!(damaged_runs.contains(&number), !lost.is_empty(), "{place:?}");
                    assert!(lost.iter().map(|range| range.end - range.start).sum::<u64>() <= 8192);
                }
                *if damaged_runs.is_empty() { &mut harmless } else { &mut found_by_reading } += 1;
            }
            assert!(!checked_clean || shown == model, "{place:?}");

            finish_upkeep(&mut log);
            disk.crash(flip);
            let mut log = open(&disk, SMALL_BUDGET);
            assert!(!log.opened_damaged() && Model::of(&mut log) == shown, "{place:?}");
        }
    }
    let counts = [harmless, found_by_reading, found_at_open];
    assert!(counts.iter().all(|&count| count > 20), "{counts:?}");
}

#[test]
fn a_ruined_block_takes_only_its_frames_and_leaves_the_disk_once_refilled() {
    for (budget, in_tail) in [(None, true), (Some(16 << 20), false)] {
        let (base, bytes) = tiles(100, budget);
        for block in [0, 1, 7, 50] {
            let disk = base.snapshot();
            overwrite(&disk, &files(&disk, ".log")[0], block * 4096, &[block as u8; 4096]);
            assert!(!is_clean(&disk));

            let mut log = open(&disk, budget);
            assert_eq!(log.opened_damaged(), in_tail);
            let mut lost = refill(&mut log, &bytes);
            finish_upkeep(&mut log);
            lost += refill(&mut log, &bytes);
            assert!((1..3 * 4096).contains(&lost), "{lost}");
            assert!(log.entries_from(&[]).count() >= 99);
            finish_upkeep(&mut log);
            assert!(is_clean(&disk));
            assert_eq!(refill(&mut open(&disk, budget), &bytes), 0);
        }
    }
}

#[test]
fn damage_to_the_last_commit_is_not_taken_for_a_torn_tail() {
    let (disk, bytes) = tiles(1, None);
    disk.flip_bits(&files(&disk, ".log")[0], 5000, 1).unwrap();
    for _ in 0..2 {
        let mut log = open(&disk, None);
        assert!(log.opened_damaged());
        assert!((1..4096).contains(&refill(&mut log, &bytes)));
    }
}

#[test]
fn losing_indexes_and_one_checkpoint_costs_nothing() {
    let (base, model) = aged(0);
    for checkpoint in ["checkpoint-a", "checkpoint-b"] {
        let disk = base.snapshot();
        overwrite(&disk, checkpoint, 20, b"scribble");
        files(&disk, ".index").iter().for_each(|name| disk.remove(name).unwrap());
        let report = check(Arc::new(disk.clone())).unwrap();
        assert!(!report.damage.is_empty() && report.lost.is_empty() && !report.commits_skipped);

        let mut log = open(&disk, SMALL_BUDGET);
        assert!(Model::of(&mut log) == model && !log.opened_damaged());
        finish_upkeep(&mut log);
        assert!(is_clean(&disk));
        assert!(Model::of(&mut open(&disk, SMALL_BUDGET)) == model);
    }
}

#[test]
fn without_checkpoints_the_segments_are_replayed() {
    let (disk, bytes) = tiles(100, Some(16 << 20));
    disk.remove("checkpoint-a").and_then(|()| disk.remove("checkpoint-b")).unwrap();
    let mut log = open(&disk, None);
    assert!(!log.opened_damaged());
    assert_eq!((refill(&mut log, &bytes), log.entries_from(&[]).count()), (0, 100));

    let (disk, _) = aged(0);
    disk.remove("checkpoint-a").and_then(|()| disk.remove("checkpoint-b")).unwrap();
    assert!(open(&disk, None).opened_damaged(), "compaction has removed a part of the history");
}

#[test]
fn checkpoints_ruined_under_a_running_log_are_written_afresh() {
    let (disk, model) = aged(0);
    let mut log = open(&disk, SMALL_BUDGET);
    ["checkpoint-a", "checkpoint-b"].iter().for_each(|name| overwrite(&disk, name, 20, b"scribble"));
    let (model, _) = work(&mut log, model, 400, &mut random(1));
    let mut log = open(&disk, SMALL_BUDGET);
    assert!(Model::of(&mut log) == model && !log.opened_damaged());
}

#[test]
fn a_missing_segment_is_reported_at_once() {
    let (base, bytes) = tiles(100, Some(16 << 20));
    let segments = files(&base, ".log");
    let disk = base.snapshot();
    disk.remove(&segments[1]).unwrap();
    assert_eq!(check(Arc::new(disk.clone())).unwrap().lost.len(), 1);
    let mut log = open(&disk, None);
    assert_eq!((log.take_damaged(), log.held(0).len()), (vec![0], 2));
    assert!(refill(&mut log, &bytes) < 600_000);
    finish_upkeep(&mut log);
    assert!(is_clean(&disk));

    base.remove(segments.last().unwrap()).unwrap();
    assert!(open(&base, None).opened_damaged());
}

#[test]
fn a_payload_that_is_a_copy_of_a_log_is_not_taken_for_commits() {
    // The same seed gives the same salt, so only the positions tell the copy from the real thing.
    let other = SimDisk::new(0);
    let mut log = open(&other, None);
    for round in 0..50u8 {
        log.put(b"forged", &[round]);
        log.commit(0).unwrap();
    }
    let payload = contents(&other, &files(&other, ".log")[0]);

    let disk = SimDisk::new(0);
    let mut log = open(&disk, None);
    log.insert(0, 0, &payload[..2000]);
    log.commit(0).unwrap();
    log.put(b"real", b"");
    log.commit(0).unwrap();
    assert_eq!(files(&disk, ".log"), files(&other, ".log"));
    disk.flip_bits(&files(&disk, ".log")[0], 17, 1).unwrap();
    let log = open(&disk, None);
    assert!(log.opened_damaged() && log.get(b"real").is_some() && log.get(b"forged").is_none());
}

#[test]
fn only_entries_from_before_the_last_damage_may_be_outdated() {
    let keys = [b"a", b"b", b"c"];
    for (flips, outdated) in [(&[][..], 0), (&[1000], 1), (&[3000], 2), (&[1000, 3000], 2)] {
        let disk = SimDisk::new(0);
        let mut log = open(&disk, None);
        for (run, key) in (0..).zip(keys) {
            log.put(key, b"");
            log.commit(0).unwrap();
            log.insert(run, 0, &[1; 2000]);
            log.commit(0).unwrap();
        }
        flips.iter().for_each(|&at| disk.flip_bits(&files(&disk, ".log")[0], at, 1).unwrap());
        let log = open(&disk, None);
        for (index, key) in keys.into_iter().enumerate() {
            assert!(log.get(key).is_some());
            assert_eq!(log.may_be_outdated(key), index < outdated, "{flips:?}, {index}");
        }
    }
}

#[test]
fn heavy_damage_never_panics_or_stops_the_log() {
    let (base, _) = aged(0);
    for seed in 0..300 {
        let (disk, random) = (base.snapshot(), &mut random(seed));
        for _ in 0..random.random_range(1..6) {
            let names = disk.list().unwrap();
            let name = &names[random.random_range(0..names.len())];
            let file = disk.open(name).unwrap();
            let position = random.random_range(0..=file.size().unwrap());
            match random.random_range(0..3) {
                0 => disk.remove(name).unwrap(),
                1 => file.truncate(position).and_then(|()| file.sync()).unwrap(),
                _ => overwrite(&disk, name, position, &vec![random.random(); random.random_range(1..9000)]),
            }
        }
        check(Arc::new(disk.clone())).unwrap();
        let mut log = open(&disk, SMALL_BUDGET);
        let shown = Model::of(&mut log);
        let (committed, failed) = work(&mut log, shown, 40, random);
        disk.crash(seed);
        let shown = Model::of(&mut open(&disk, SMALL_BUDGET));
        assert!(failed.is_none() && shown == committed, "seed {seed}: {}", shown.difference(&committed));
    }
}

#[test]
fn an_unknown_version_and_a_mixture_of_logs_are_refused() {
    let (disk, _) = tiles(1, None);
    let mut header = [&b"RILLELOG"[..], &2u32.to_le_bytes()].concat();
    header.extend(crc32fast::hash(&header).to_le_bytes());
    overwrite(&disk, &files(&disk, ".log")[0], 0, &header);
    let refusal = Log::open(Arc::new(disk.clone()), None).err().unwrap();
    assert!(refusal.to_string().contains("has format version 2, and this Rille reads version 1"));

    disk.create("0000000000-0000000000000001.log").unwrap();
    assert!(matches!(Log::open(Arc::new(disk), None), Err(OpenError::Mixed(..))));
}

#[test]
fn discarded_bytes_never_stand_in_for_those_that_took_their_place() {
    fn fill_segment(log: &mut Log) {
        let end = log.held(1).last().map_or(0, |range| range.end);
        log.insert(1, end, &[0xee; 600_000]);
        finish_upkeep(log);
    }
    let base = SimDisk::new(0);
    let mut log = open(&base, Some(16 << 20));
    log.insert(0, 0, &[1; 30_000]);
    fill_segment(&mut log);
    log.discard(0, 10_000..30_000);
    log.insert(0, 10_000, &[2; 15_000]);
    fill_segment(&mut log);
    let (segment, index) = (&files(&base, ".log")[1], &files(&base, ".index")[1]);
    for (loses_segment, loses_index) in [(true, false), (true, true), (false, true)] {
        let disk = base.snapshot();
        if loses_segment { disk.remove(segment) } else { disk.flip_bits(segment, 6000, 1) }.unwrap();
        if loses_index {
            disk.remove(index).unwrap();
        }
        assert!(check(Arc::new(disk.clone())).unwrap().lost.iter().any(|loss| loss.run == 0));
        let mut log = open(&disk, Some(16 << 20));
        assert_eq!(read(&mut log, 0, 10_000..25_000), None);
        assert_eq!(read(&mut log, 0, 0..10_000), Some(vec![1; 10_000]));
        assert!(log.take_damaged().contains(&0));
    }
}

#[test]
fn damage_that_takes_the_last_commits_with_their_proof_is_noticed() {
    let ruin: [fn(&SimDisk, &str); 3] = [
        |disk, tail| overwrite(disk, tail, 13_000, &[0xa5; 30_000]),
        |disk, tail| overwrite(disk, tail, 13_000, &[0; 30_000]),
        |disk, tail| disk.open(tail).unwrap().truncate(10).unwrap(),
    ];
    for ruin in ruin {
        let (disk, bytes) = tiles(3, None);
        ruin(&disk, &files(&disk, ".log")[0]);
        assert!(!is_clean(&disk) && open(&disk, None).opened_damaged());
        let mut log = open(&disk, None);
        assert!(log.opened_damaged() && refill(&mut log, &bytes) > 0);
        finish_upkeep(&mut log);
        let mut log = open(&disk, None);
        assert!(!log.opened_damaged() && refill(&mut log, &bytes) == 0);
    }
}

#[test]
fn a_passing_read_error_does_not_hide_the_proof_that_shows_damage() {
    let (disk, _) = tiles(3, None);
    overwrite(&disk, &files(&disk, ".log")[0], 13_000, &[0; 30_000]);
    disk.fail_reads("synced", 0..16, std::time::Duration::from_secs(2)).unwrap();
    assert!(open(&disk, None).opened_damaged());
}

#[test]
fn a_flipped_bit_in_the_last_commit_costs_nothing_if_a_power_cut_has_taken_its_proofs() {
    let (base, bytes) = tiles(2, None);
    let tail = files(&base, ".log").remove(0);
    let end = durable_end(&base, &tail) - 1;
    for position in (0..20).map(|step| end - step * step * 33) {
        let disk = base.snapshot();
        disk.flip_bits(&tail, position, 4).unwrap();
        let mut log = open(&disk, None);
        assert_eq!((refill(&mut log, &bytes), log.entries_from(&[]).count()), (0, 2), "{position}");
    }
}

#[test]
fn damage_that_no_tear_could_leave_is_noticed_although_a_power_cut_has_taken_the_proofs() {
    let base = SimDisk::new(0);
    let mut log = open(&base, None);
    let mut bytes = vec![0; 30 * TILE as usize];
    random(0).fill_bytes(&mut bytes);
    // The last commits are of several frames, and of a part of a sector.
    for range in [0..TILE, TILE..20 * TILE, 20 * TILE..30 * TILE - 20, 30 * TILE - 20..30 * TILE] {
        log.insert(0, range.start, &bytes[range.start as usize..range.end as usize]);
        log.commit(0).unwrap();
    }
    let tail = files(&base, ".log").remove(0);
    let end = durable_end(&base, &tail) - 1;
    let erased = (4096..end)
        .step_by(4096)
        .map(|block| (block, vec![0xff; (end - block).next_multiple_of(4096) as usize]));
    for (position, ruin) in
        erased.chain([(end - 5, vec![0; 6]), (end - 10, vec![0xa5; 3]), (end - 200, vec![7; 190])])
    {
        let disk = base.snapshot();
        overwrite(&disk, &tail, position, &ruin);
        assert!(!is_clean(&disk) && open(&disk, None).opened_damaged(), "{position} of {end}");
        let mut log = open(&disk, None);
        assert!(log.opened_damaged() && refill(&mut log, &bytes) > 0, "{position} of {end}");
        finish_upkeep(&mut log);
        assert_eq!(refill(&mut open(&disk, None), &bytes), 0);
    }
}

#[test]
fn a_last_commit_that_is_zeroed_or_cut_off_is_noticed_although_a_power_cut_has_taken_the_proofs() {
    let (base, random) = (SimDisk::new(0), &mut random(0));
    let mut log = open(&base, None);
    let (mut offset, mut start) = (0, 16);
    // Small commits start at every place in a sector. Large ones lie on filler, or go beyond it.
    for size in [40_000].into_iter().chain([41; 600]).chain([3000, 20_000, 300_000, 50, 9000, 50]) {
        let mut bytes = vec![0; size];
        random.fill_bytes(&mut bytes);
        log.insert(0, offset, &bytes);
        log.put(b"last", b"!");
        log.commit(0).unwrap();
        offset += size as u64;
        let tail = files(&base, ".log").remove(0);
        let (end, length) = (durable_end(&base, &tail), base.open(&tail).unwrap().size().unwrap());
        let last_sector = (end - 1) / 512 * 512;
        let zero = |disk: &SimDisk, from, to| overwrite(disk, &tail, from, &vec![0; (to - from) as usize]);
        let cut = |disk: &SimDisk, at| disk.open(&tail).unwrap().truncate(at).unwrap();
        let ruins: [&dyn Fn(&SimDisk); 6] = [
            &|disk| zero(disk, start, length),
            &|disk| zero(disk, start, end),
            &|disk| zero(disk, last_sector, last_sector + 512),
            &|disk| cut(disk, start),
            &|disk| cut(disk, end - 1),
            &|disk| {
                zero(disk, start, length);
                overwrite(disk, "synced", 0, &vec![0; contents(disk, "synced").len()]);
            },
        ];
        assert!(!open(&base.snapshot(), None).opened_damaged());
        for (number, ruin) in ruins.iter().enumerate() {
            let disk = base.snapshot();
            ruin(&disk);
            assert!(!is_clean(&disk), "ruin {number} of {start}..{end}");
            for _ in 0..2 {
                assert!(open(&disk, None).opened_damaged(), "ruin {number} of {start}..{end}");
                disk.crash(start);
            }
        }
        start = end;
    }
}
