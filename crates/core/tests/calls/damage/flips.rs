//! Wherever a bit flips or a block is ruined, it costs only the records there, and they are told as a gap.

use std::time::Duration;

use rille_core::Write;
use rille_log::{Disk, SimDisk};
use rille_types::{Policy, TypeId};

use crate::team::*;

/// The tail's name, and where each of its frames starts, from `first` on.
fn frames(disk: &SimDisk, first: u64) -> (String, Vec<u64>) {
    let name = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".log")).unwrap();
    let file = disk.open(&name).unwrap();
    let next = |start: &u64| {
        let mut length = [0; 4];
        file.read_at(start + 12, &mut length).ok()?;
        Some(start + 16 + u64::from(u32::from_le_bytes(length) & !(1 << 31))).filter(|end| *end > start + 16)
    };
    let mut starts: Vec<_> = std::iter::successors(Some(16), next).collect();
    starts.pop();
    starts.retain(|start| *start >= first);
    (name, starts)
}

fn last_frame(disk: &SimDisk) -> u64 {
    *frames(disk, 0).1.last().unwrap()
}

/// The history that node 1 gets from node 0 on a copy of `disk` with a bit flipped in one frame.
fn history_after_flip(team: &Script, disk: &SimDisk, frame: u64) -> Vec<Option<Vec<u8>>> {
    let (mut replay, copy) = (Script::new(2, None), disk.snapshot());
    copy.flip_bits(&frames(disk, 0).0, frame + 17, 1).unwrap();
    replay.team = team.team.clone();
    // No boot may come twice.
    (0..20).for_each(|_| replay.restart(1));
    replay.replace_disk(0, copy);
    replay.write(0, ALL, "", b"last");
    replay.run(8);
    replay.history(1, ALL)
}

fn apart() -> Script {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team
}

fn call_batch(team: &mut Script, kind: TypeId, count: usize, size: usize) {
    let write = |_| Write { kind, key: String::new(), payload: vec![7; size].into(), after: 0 };
    team.nodes[0].write(team.now, 1, (0..count).map(write).collect()).unwrap();
}

#[test]
fn a_flip_in_any_frame_of_a_first_write_costs_that_frame_and_is_told() {
    for count in [1, 30] {
        let mut team = apart();
        call_batch(&mut team, ALL, count, 1000);
        team.step();
        (0..2).for_each(|_| drop(team.write(0, NONE, "", b"later")));
        for frame in frames(&team.disks[0], 0).1 {
            let history = history_after_flip(&team, &team.disks[0], frame);
            let lost = count + 1 - history.iter().flatten().count();
            assert!(lost <= 6 && (lost > 0) == history.contains(&None), "{count}, {frame}: {lost}");
        }
    }
}

#[test]
fn a_flip_in_a_boots_first_write_spares_the_earlier_boots() {
    for size in (3800..4100).step_by(12) {
        let mut team = apart();
        call_batch(&mut team, ALL, 20, 1000);
        team.step();
        team.restart(0);
        let first = last_frame(&team.disks[0]) + 1;
        team.write(0, ALL, "", &vec![8; size]);
        // Opening proves that the last commit was synced.
        team.restart(0);
        team.disks[0].open(&frames(&team.disks[0], 0).0).unwrap().sync().unwrap();
        for frame in frames(&team.disks[0], first).1 {
            let history = history_after_flip(&team, &team.disks[0], frame);
            assert_eq!(
                history.iter().flatten().filter(|payload| payload[0] == 7).count(),
                20,
                "{size}, {frame}"
            );
        }
    }
}

#[test]
fn a_crash_and_a_flip_leave_a_batch_whole_or_absent() {
    // The batch takes two commits and a few bytes.
    for (commits, reopens) in [(1, false), (1, true), (2, false)] {
        let mut team = apart();
        let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
        team.write(0, ALL, "", b"first");
        team.write(0, pose, "", b"here");
        call_batch(&mut team, ALL, 2085, 1000);
        let mut edges = Vec::new();
        let mut commit = |team: &mut Script| {
            let first = last_frame(&team.disks[0]) + 1;
            team.step();
            let starts = frames(&team.disks[0], first).1;
            edges.extend([starts[0], starts[starts.len() - 1]]);
        };
        (0..commits).for_each(|_| commit(&mut team));
        team.restart(0);
        if reopens {
            call_batch(&mut team, NONE, 10, 1000);
            commit(&mut team);
            team.restart(0);
        }
        team.disks[0].open(&frames(&team.disks[0], 0).0).unwrap().sync().unwrap();
        for frame in edges {
            let history = history_after_flip(&team, &team.disks[0], frame);
            let count = history.iter().flatten().filter(|payload| payload[0] == 7).count();
            assert!(if commits == 2 { count >= 2079 } else { count == 0 }, "{commits}, {frame}: {count}");
        }
    }
}

#[test]
fn a_flip_in_any_frame_leaves_the_records_behind_it_in_an_export() {
    let mut team = Script::new(2, Some(16 << 20));
    team.group(&[]);
    for _ in 0..12 {
        team.write(0, ALL, "", &[7; 12_000]);
    }
    let (name, starts) = frames(&team.disks[0], 0);
    // A flip in a sealed segment is found only when that is read.
    while frames(&team.disks[0], 0).0 == name {
        team.write(0, NONE, "", &[1; 100_000]);
    }
    team.run(1);
    let disk = team.disks[0].snapshot();
    for frame in starts {
        team.disks[0] = disk.snapshot();
        team.disks[0].flip_bits(&name, frame + 17, 1).unwrap();
        assert!(team.export(0, ALL).iter().flatten().count() >= 11, "{frame}");
    }
}

#[test]
fn a_later_boots_bytes_under_an_older_entry_are_fetched_again_and_are_no_gap() {
    let payloads = [vec![1; 30_000], vec![2; 30_000]];
    let mut team = Script::new(3, None);
    let first = team.write(0, ALL, "", &payloads[0]);
    team.run(3);
    team.restart(0);
    team.write(0, ALL, "", &payloads[1]);
    team.run(35);
    // After the first boot's name come the run's ancestry, two positions that are 0, and the count of its later boots.
    let (entry, disk) = ([&first.id.boot.0[..], &[1, 0, 0, 1]].concat(), team.disks[1].snapshot());
    let mut flips = 0;
    for name in disk.list().unwrap() {
        let file = disk.open(&name).unwrap();
        let mut content = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut content).unwrap();
        for (at, _) in content.windows(entry.len()).enumerate().filter(|(_, bytes)| **bytes == entry) {
            disk.flip_bits(&name, at as u64, 1).unwrap();
            flips += 1;
        }
    }
    assert!(flips > 1);
    team.replace_disk(1, disk);
    team.run(60);
    for node in 0..3 {
        assert!(team.history(node, ALL) == payloads.clone().map(Some), "node {node}");
    }
}
