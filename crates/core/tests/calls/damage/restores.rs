//! A backup is noticed, and what a node serves from it is as durable as what it wrote.

use std::time::Duration;

use rille_core::{Keys, Read, Refusal, Write};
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

/// A pair whose first node keeps a stamp, and its type of poses. `sets_aside`: whether its tail can have room beyond its end.
fn stamped(sets_aside: bool) -> (Script, TypeId) {
    stamped_within(None, sets_aside)
}

fn stamped_within(budget: Option<u64>, sets_aside: bool) -> (Script, TypeId) {
    let mut team = Script::new(2, budget);
    team.disks[0].keep_times();
    if sets_aside {
        team.disks[0].allow_set_aside();
    }
    let poses = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(5);
    team.write(0, LATEST, "key", b"old");
    team.write(0, poses, "key", b"");
    team.run(1);
    (team, poses)
}

/// A tool that writes over files. Each skips those whose bytes never change.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Tool {
    /// `rsync --inplace`, which writes all and truncates.
    Rsync,
    /// The same with `--no-whole-file`, which leaves out the blocks that are the same.
    RsyncOfChanges,
    /// `dd conv=notrunc`.
    Dd,
}

const TOOLS: [Tool; 3] = [Tool::Rsync, Tool::RsyncOfChanges, Tool::Dd];

/// Cuts node 0's power, and puts a backup back.
fn is_noticed_after_power_cut(team: &mut Script, backup: &SimDisk, tool: Tool) -> bool {
    team.group(&[]);
    team.disks[0].crash(1);
    for name in backup.list().unwrap().iter().filter(|name| name.ends_with(".log") || *name == "synced") {
        let (from, to) = (backup.open(name).unwrap(), team.disks[0].open(name).unwrap());
        let mut bytes = vec![0; from.size().unwrap() as usize];
        from.read_at(0, &mut bytes).unwrap();
        for (position, block) in (0..).step_by(4096).zip(bytes.chunks(4096)) {
            let mut found = vec![0; block.len()];
            if tool != Tool::RsyncOfChanges || to.read_at(position, &mut found).is_err() || found != block {
                to.write_at(position, block).unwrap();
            }
        }
        if tool != Tool::Dd {
            to.truncate(bytes.len() as u64).unwrap();
        }
        to.sync().unwrap();
    }
    team.restart(0);
    is_catching_up(team)
}

fn is_catching_up(team: &mut Script) -> bool {
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
    matches!(team.nodes[0].read(team.now, &read), Err(Refusal::CatchingUp(_)))
}

#[test]
fn a_backup_that_is_written_in_place_after_a_power_cut_is_noticed() {
    let ways = [(false, Tool::Rsync)].into_iter().chain(TOOLS.map(|tool| (true, tool)));
    for ((sets_aside, tool), case) in ways.flat_map(|it| (0..9).map(move |case| (it, case))) {
        // That budget's segments are too small for a hole.
        let (mut team, poses) = stamped_within((case == 6).then_some(4 << 20), sets_aside);
        match case {
            // The last commit before the backup uses up the tail's room.
            5 => drop(team.write(0, NONE, "", &[1; 3 << 20])),
            // The tail is a new one.
            7 => {
                for size in [3 << 20, 3 << 20, 3 << 20, 1, 1] {
                    team.write(0, NONE, "", &vec![1; size]);
                }
            }
            // An earlier restore has filled its hole.
            8 => {
                let backup = team.disks[0].snapshot();
                assert!(is_noticed_after_power_cut(&mut team, &backup, Tool::Dd) || !sets_aside);
                team.group(&[0, 1]);
                team.run(10);
                assert!(!is_catching_up(&mut team));
            }
            _ => {}
        }
        let backup = team.disks[0].snapshot();
        let (node, kinds) = match case {
            0 => (0, vec![LATEST]),
            1 => (0, vec![LATEST, poses]),
            2 => (0, vec![poses]),
            3 => (1, vec![LATEST]),
            _ => (0, vec![ALL]),
        };
        let batch =
            kinds.into_iter().map(|kind| Write { kind, key: "key".into(), payload: "new".into(), after: 0 });
        let call = team.nodes[node].write(team.now, team.wall_ms, batch.collect()).unwrap();
        team.receipts(node, call);
        while node == 1 && team.get(0, LATEST, "key").unwrap() != b"new" {
            team.step();
        }
        assert!(
            is_noticed_after_power_cut(&mut team, &backup, tool),
            "case {case}, sets aside {sets_aside}, {tool:?}"
        );
    }
}

#[test]
fn commits_take_one_fsync_while_the_tail_has_room() {
    let (mut team, poses) = stamped(true);
    // In the first tail, in the next, and after a start.
    for round in 0..3 {
        for kind in [LATEST, poses, ALL].repeat(5) {
            let before = team.disks[0].syncs();
            team.write(0, kind, "key", b"new");
            assert_eq!(team.disks[0].syncs() - before, 1, "round {round}, {kind:?}");
        }
        match round {
            0 => (0..9).for_each(|_| drop(team.write(0, NONE, "", &vec![1; 1 << 20]))),
            _ => team.restart(0),
        }
        team.run(5);
        for kind in [LATEST, poses, LATEST] {
            team.write(0, kind, "key", b"");
        }
    }
}

#[test]
fn no_power_cut_or_failed_sync_passes_for_a_cut_tail() {
    let (mut team, _) = stamped(true);
    team.group(&[]);
    for round in 0..120 {
        // It may strike a start too.
        team.disks[0].halt_after(round * 7 % 190);
        if let Ok(mut node) = team.try_open(0) {
            for size in [10, 20_000, 10, 1 << 20, 10].into_iter().cycle().skip(round as usize).take(8) {
                if round % 4 == 3 && size == 20_000 {
                    team.disks[0].fail_next_sync();
                }
                let write = Write { kind: NONE, key: String::new(), payload: vec![1; size].into(), after: 0 };
                node.write(team.now, team.wall_ms, vec![write]).unwrap();
                let outcome = node.poll_commit(team.now, team.wall_ms).unwrap().run();
                if node.handle_commit(team.now, outcome).is_err() {
                    break;
                }
            }
        }
        team.restart(0);
        assert!(!is_catching_up(&mut team), "round {round}");
    }
}
