//! A backup is noticed, and what a node serves from it is as durable as what it wrote.

use std::time::Duration;

use rille_core::{Keys, Notice, Read, Refusal, Write};
use rille_log::{Disk, SimDisk};
use rille_types::{Policy, TypeId};

use crate::team::*;

#[test]
fn a_power_cut_after_a_restore_that_nobody_synced_loses_nothing() {
    let mut team = Script::new(2, BUDGET);
    team.in_range[1] = false;
    (0..20).for_each(|number| drop(team.write(0, ALL, "", &[number; 50_000])));
    team.run(1);
    let (backup, disk) = (team.disks[0].snapshot(), SimDisk::new(9));
    for name in backup.list().unwrap().iter().filter(|name| !name.starts_with("witness")) {
        let file = backup.open(name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).and_then(|()| disk.create(name)?.write_at(0, &bytes)).unwrap();
    }
    team.disks[0] = disk;
    team.nodes[0] = team.open(0);
    team.run(1);
    team.restart(0);
    assert_eq!(team.history(0, ALL).iter().flatten().count(), 20);
}

/// A pair whose first node keeps a stamp, and its type of poses.
fn stamped() -> (Script, TypeId) {
    let mut team = Script::new(2, None);
    team.disks[0].keep_times();
    let poses = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(5);
    team.write(0, LATEST, "key", b"old");
    team.write(0, poses, "key", b"");
    team.run(1);
    team.group(&[]);
    (team, poses)
}

#[test]
fn a_backup_that_is_written_in_place_after_a_power_cut_is_noticed() {
    for has_pose in [false, true] {
        let (mut team, poses) = stamped();
        let backup = team.disks[0].snapshot();
        let kinds = [LATEST].into_iter().chain(has_pose.then_some(poses));
        let batch = kinds.map(|kind| Write { kind, key: "key".into(), payload: "new".into(), after: 0 });
        let call = team.nodes[0].write(team.now, team.wall_ms, batch.collect()).unwrap();
        team.receipts(0, call);
        team.disks[0].crash(1);
        // As `rsync --inplace` does, which skips the files whose bytes never change.
        for name in backup.list().unwrap().iter().filter(|name| name.ends_with(".log") || *name == "synced") {
            let (from, to) = (backup.open(name).unwrap(), team.disks[0].open(name).unwrap());
            let mut bytes = vec![0; from.size().unwrap() as usize];
            from.read_at(0, &mut bytes).unwrap();
            to.truncate(0).and_then(|()| to.write_at(0, &bytes)).and_then(|()| to.sync()).unwrap();
        }
        team.restart(0);
        let read =
            Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
        let answer = team.nodes[0].read(team.now, &read);
        assert!(matches!(answer, Err(Refusal::CatchingUp(_))), "with a pose {has_pose}: {answer:?}");
    }
}

#[test]
fn commits_of_poses_take_one_fsync_and_keep_no_value_waiting_for_good() {
    let (mut team, poses) = stamped();
    let write = |kind| vec![Write { kind, key: "key".into(), payload: "new".into(), after: 0 }];
    let (began, node) = (team.now, &mut team.nodes[0]);
    let call = node.write(began, team.wall_ms, write(LATEST)).unwrap();
    let mut syncs = Vec::new();
    for step in 0..20 {
        let now = began + Duration::from_millis(100) * step;
        node.write(now, team.wall_ms, write(poses)).unwrap();
        let before = team.disks[0].syncs();
        let outcome = node.poll_commit(now, team.wall_ms).unwrap().run();
        node.handle_commit(now, outcome).unwrap();
        syncs.push(team.disks[0].syncs() - before);
        if std::iter::from_fn(|| node.poll_notice())
            .any(|it| matches!(it, Notice::Saved(saved, _) if saved == call))
        {
            break;
        }
    }
    assert_eq!(syncs, [1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2]);
}
