//! Which write wins after a crash and `chown -R`, and after the restores that leave the same signs.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_core::{Node, Receipt, Write};
use rille_log::{Disk, SimDisk};
use rille_types::{NodeId, Policy, TypeId, epoch_of};

use crate::conflicts::assert_outcome;
use crate::team::*;

const TODAY_MS: u64 = 1_800_000_000_000;
const HOUR_MS: u64 = 3_600_000;

/// A team that is apart, with a bulk and a time-sensitive type.
fn unmet(size: usize) -> (Script, [TypeId; 2]) {
    let mut team = Script::new(size, None);
    let urgent = team.add_urgent_type(Policy::Latest, Duration::from_secs(3600));
    for node in 0..size {
        team.disks[node].keep_times();
        team.restart(node);
    }
    team.wall_ms = TODAY_MS;
    team.group(&[]);
    (team, [LATEST, urgent])
}

fn met(size: usize) -> (Script, [TypeId; 2]) {
    let (mut team, kinds) = unmet(size);
    team.in_range.fill(true);
    pass(&mut team, 7);
    (team, kinds)
}

fn pass(team: &mut Script, seconds: u64) {
    for _ in 0..seconds {
        team.run(1);
        team.wall_ms += 1000;
    }
}

pub fn chown(team: &mut Script, node: usize) {
    team.disks[node].touch();
    team.restart_process(node);
    team.wall_ms += team.nodes[node].start_delay(team.wall_ms).as_millis() as u64;
}

pub fn copy_over(team: &mut Script, node: usize, backup: &SimDisk) {
    put_back(team, node, backup);
    chown(team, node);
}

/// As `cp -a` does, which keeps the birth times of the files that are there.
fn put_back(team: &Script, node: usize, backup: &SimDisk) {
    for name in backup.list().unwrap() {
        let (from, disk) = (backup.open(&name).unwrap(), &team.disks[node]);
        let mut bytes = vec![0; from.size().unwrap() as usize];
        from.read_at(0, &mut bytes).unwrap();
        let to = disk.open(&name).or_else(|_| disk.create(&name)).unwrap();
        to.truncate(0).and_then(|()| to.write_at(0, &bytes)).and_then(|()| to.sync()).unwrap();
    }
    team.disks[node].sync_names().unwrap();
}

fn put(team: &mut Script, node: usize, kinds: [TypeId; 2], payload: &str) -> [Receipt; 2] {
    kinds.map(|kind| team.write(node, kind, "key", payload.as_bytes()))
}

#[track_caller]
fn assert_all_read(team: &mut Script, kinds: [TypeId; 2], payload: &str) {
    team.in_range.fill(true);
    pass(team, 20);
    for (node, kind) in (0..team.nodes.len()).flat_map(|node| kinds.map(|kind| (node, kind))) {
        let value = String::from_utf8(team.get(node, kind, "key").unwrap_or_default()).unwrap();
        assert_eq!(value, payload, "{kind:?} on node {node}");
    }
}

#[test]
fn a_sleepers_later_write_wins_after_a_teammates_crash_and_chown() {
    for is_held in [false, true] {
        let (mut team, kinds) = met(3);
        put(&mut team, 0, kinds, "first");
        team.group(if is_held { &[] } else { &[0, 1] });
        chown(&mut team, 0);
        team.run(3);
        put(&mut team, 0, kinds, "earlier");
        team.wall_ms += 10;
        put(&mut team, 2, kinds, "later");
        pass(&mut team, 5);
        team.restart_process(0);
        assert_all_read(&mut team, kinds, "later");
    }
}

#[test]
fn with_right_clocks_the_last_write_wins_whoever_gets_chown() {
    for seed in 0..12 {
        let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
        let (mut team, kinds) = met(4);
        let mut last = 0;
        for step in 0..25 {
            let node = random.random_range(0..4);
            match random.random_range(0..5) {
                0 | 1 => chown(&mut team, node),
                2 => team.in_range.fill_with(|| random.random()),
                _ => {
                    let [Receipt { version, .. }, _] = put(&mut team, node, kinds, &step.to_string());
                    assert!(version > last && epoch_of(version) == 0, "seed {seed}, step {step}");
                    last = version;
                }
            }
            team.wall_ms += 1;
            pass(&mut team, random.random_range(0..3));
        }
        pass(&mut team, 10);
        put(&mut team, seed as usize % 4, kinds, "last");
        assert_all_read(&mut team, kinds, "last");
    }
}

#[test]
fn a_write_beats_the_past_that_a_restore_like_chown_has_taken_with_any_clocks() {
    // When the backup is taken and the lost value written, and what the clock says at the next start.
    let hour = HOUR_MS;
    let times =
        [[0, 500, 500], [0, hour, 0], [0, hour, hour], [hour, hour + 500, 0], [hour, hour + 500, hour]];
    for [backed_up, lost, started] in times {
        let (mut team, kinds) = met(3);
        let now = team.wall_ms;
        team.group(&[0, 2]);
        team.wall_ms = now + backed_up;
        put(&mut team, 0, kinds, "first");
        let backup = team.disks[0].snapshot();
        team.wall_ms = now + lost;
        put(&mut team, 0, kinds, "lost");
        team.run(3);
        team.group(&[0, 1]);
        team.wall_ms = now + started;
        copy_over(&mut team, 0, &backup);
        team.run(5);
        team.wall_ms = now;
        team.restart_process(0);
        put(&mut team, 0, kinds, "new");
        team.run(3);
        put(&mut team, 1, kinds, "reply");
        assert_all_read(&mut team, kinds, "reply");
    }
}

#[test]
fn chown_does_not_spare_the_epoch_of_a_real_fault() {
    let (mut team, kinds) = met(2);
    team.group(&[]);
    team.replace_disk(0, SimDisk::new(9));
    pass(&mut team, 2);
    chown(&mut team, 0);
    team.group(&[0, 1]);
    pass(&mut team, 5);
    assert_eq!(put(&mut team, 0, kinds, "value").map(|receipt| epoch_of(receipt.version)), [1; 2]);
}

#[test]
fn a_backup_of_an_earlier_boot_or_an_announced_one_starts_an_epoch() {
    for is_announced in [false, true] {
        let (mut team, kinds) = met(2);
        let backup = team.disks[0].snapshot();
        chown(&mut team, 0);
        pass(&mut team, 5);
        if is_announced {
            Node::mark_restored(&team.team, NodeId(0), Arc::new(backup.clone())).unwrap();
            team.replace_disk(0, backup);
        } else {
            copy_over(&mut team, 0, &backup);
        }
        pass(&mut team, 5);
        assert_eq!(put(&mut team, 0, kinds, "value").map(|receipt| epoch_of(receipt.version)), [1; 2]);
    }
}

#[test]
fn a_write_beats_what_its_node_had_shown_before_a_restore_like_chown() {
    let (mut team, kinds) = met(2);
    let backup = team.disks[0].snapshot();
    for kind in kinds {
        let write = Write { kind, key: "key".into(), payload: "seen".into(), after: 0 };
        team.nodes[1].write(team.now, team.wall_ms + HOUR_MS, vec![write]).unwrap();
    }
    assert_all_read(&mut team, kinds, "seen");
    team.group(&[]);
    copy_over(&mut team, 0, &backup);
    put(&mut team, 0, kinds, "new");
    assert_all_read(&mut team, kinds, "new");
}

/// Leaves node 0 alone, with a new disk and a clock that is an hour behind.
fn lose_disk(team: &mut Script, is_formatted: bool) {
    let disk = SimDisk::new(9);
    disk.keep_times();
    if is_formatted {
        Node::format(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
    }
    start_alone_on(team, disk);
}

fn start_alone_on(team: &mut Script, disk: SimDisk) {
    team.group(&[]);
    team.wall_ms -= HOUR_MS;
    team.replace_disk(0, disk);
}

#[test]
fn a_held_write_beats_the_lost_past_after_a_crash_and_chown() {
    for case in 0..8 {
        let [is_formatted, is_past_far, is_repeated] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut team, kinds) = met(3);
        team.group(if is_past_far { &[0, 2] } else { &[0, 1] });
        put(&mut team, 0, kinds, "lost");
        pass(&mut team, 2);
        lose_disk(&mut team, is_formatted);
        put(&mut team, 0, kinds, &format!("case {case}"));
        for _ in 0..=u8::from(is_repeated) {
            chown(&mut team, 0);
            pass(&mut team, 1);
        }
        team.group(&[0, 1]);
        pass(&mut team, 5);
        assert_all_read(&mut team, kinds, &format!("case {case}"));
    }
}

#[test]
fn a_held_write_stays_below_its_successor_after_a_restore_like_chown() {
    for is_formatted in [false, true] {
        let (mut team, [_, kind]) = met(3);
        lose_disk(&mut team, is_formatted);
        team.write(0, kind, "key", b"held");
        let backup = team.disks[0].snapshot();
        team.group(&[0, 1]);
        team.run(5);
        team.write(1, kind, "key", b"reply");
        team.group(&[0, 2]);
        copy_over(&mut team, 0, &backup);
        pass(&mut team, 5);
        assert_all_read(&mut team, [kind; 2], "reply");
    }
}

#[test]
fn chown_lifts_no_write_of_a_node_that_has_met_nobody() {
    let (mut team, kinds) = unmet(3);
    put(&mut team, 0, kinds, "earlier");
    chown(&mut team, 0);
    team.group(&[1, 2]);
    pass(&mut team, 5);
    team.replace_disk(2, SimDisk::new(9));
    pass(&mut team, 5);
    put(&mut team, 1, kinds, "later");
    assert_all_read(&mut team, kinds, "later");
}

#[test]
fn a_newcomers_second_log_beats_its_first_after_chown() {
    let (mut team, kinds) = met(2);
    put(&mut team, 0, kinds, "lost");
    pass(&mut team, 2);
    let disk = SimDisk::new(9);
    disk.keep_times();
    Node::format_newcomer(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
    start_alone_on(&mut team, disk);
    put(&mut team, 0, kinds, "new");
    chown(&mut team, 0);
    assert_all_read(&mut team, kinds, "new");
}

#[test]
fn a_clock_that_is_put_right_after_chown_leaves_no_lead() {
    for has_met_all in [true, false] {
        let (mut team, _) = met(3);
        team.in_range[2] = has_met_all;
        team.wall_ms += HOUR_MS;
        team.write(0, LATEST, "other", b"");
        chown(&mut team, 0);
        pass(&mut team, 5);
        team.group(&[]);
        team.wall_ms -= HOUR_MS;
        team.restart(0);
        team.write(0, LATEST, "key", b"earlier");
        pass(&mut team, 5);
        team.write(1, LATEST, "key", b"later");
        // The absent node may have a lost write from that hour, which the new one must beat.
        let (winner, conflict) = if has_met_all { ("later", None) } else { ("earlier", Some("later")) };
        assert_all_read(&mut team, [LATEST; 2], winner);
        assert_outcome(&mut team, LATEST, winner, conflict);
    }
}

#[test]
fn a_write_beats_the_lost_past_of_a_clock_that_was_put_right() {
    for has_met_all in [true, false] {
        let (mut team, _) = met(3);
        team.group(&[0, 2]);
        team.wall_ms += HOUR_MS;
        team.write(0, LATEST, "other", b"");
        team.run(1);
        let backup = team.disks[0].snapshot();
        team.write(0, LATEST, "key", b"lost");
        team.run(1);
        team.group(if has_met_all { &[0, 1, 2] } else { &[0, 1] });
        copy_over(&mut team, 0, &backup);
        pass(&mut team, 5);
        team.group(&[]);
        team.wall_ms -= HOUR_MS;
        team.restart(0);
        team.write(0, LATEST, "key", b"new");
        assert_all_read(&mut team, [LATEST; 2], "new");
    }
}

#[test]
fn a_newcomers_chown_moves_no_value_above_a_later_one() {
    let (mut team, kinds) = met(2);
    team.group(&[]);
    let disk = SimDisk::new(9);
    disk.keep_times();
    let mut grown = team.team.clone();
    grown.nodes.push("n2".into());
    grown.newcomers += 1;
    Node::format_newcomer(&grown, NodeId(2), Arc::new(disk.clone())).unwrap();
    team.add_node(disk);
    (0..2).for_each(|node| team.restart(node));
    team.group(&[]);
    pass(&mut team, 5);
    put(&mut team, 2, kinds, "earlier");
    pass(&mut team, 2);
    chown(&mut team, 2);
    put(&mut team, 0, kinds, "later");
    pass(&mut team, 2);
    assert_all_read(&mut team, kinds, "later");
}

/// Runs for a tenth of a second, on the wall clock too.
fn pass_tenth(team: &mut Script) {
    for _ in 0..50 {
        team.step();
        team.wall_ms += 2;
    }
}

#[test]
fn a_lease_lasts_for_seconds_while_values_come_and_go() {
    let (mut team, kinds) = met(2);
    let births = |team: &Script| ["lease-a", "lease-b"].map(|file| team.disks[0].times(file).unwrap().born);
    let mut ended = 0;
    for step in 0..300 {
        let before = births(&team);
        put(&mut team, step % 2, kinds, "value");
        pass_tenth(&mut team);
        ended += usize::from(births(&team) != before);
    }
    assert!((3..=9).contains(&ended), "{ended} leases in 30 s");
}

#[test]
fn a_write_beats_what_was_written_or_shown_at_any_time_of_a_lease() {
    for case in 0..48 {
        let (writer, is_power_cut, is_ahead) = (case & 1, case & 2 > 0, case & 4 > 0);
        let (mut team, kinds) = met(2);
        put(&mut team, 0, kinds, "first");
        let backup = team.disks[0].snapshot();
        for _ in 0..1 + case / 8 * 17 {
            let wall_ms = team.wall_ms + if is_ahead { 200 } else { 0 };
            for kind in kinds {
                let write = Write { kind, key: "key".into(), payload: "lost".into(), after: 0 };
                team.nodes[writer].write(team.now, wall_ms, vec![write]).unwrap();
            }
            pass_tenth(&mut team);
        }
        team.group(&[]);
        // Only the bound can put the write above those.
        team.wall_ms -= 300;
        put_back(&team, 0, &backup);
        team.disks[0].touch();
        if is_power_cut {
            team.restart(0)
        } else {
            team.restart_process(0)
        }
        let delay = team.nodes[0].start_delay(team.wall_ms).as_millis();
        assert!(is_power_cut || delay < 800, "case {case} waits {delay} ms");
        put(&mut team, 0, kinds, &format!("case {case}"));
        assert_all_read(&mut team, kinds, &format!("case {case}"));
    }
}
