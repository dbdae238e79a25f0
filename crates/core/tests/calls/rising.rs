//! Which values an origin stamps above a higher version from another boot of its own.

use std::sync::Arc;

use rille_core::{Floor, Keys, Node, Notice, Read, Receipt};
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::team::*;

/// Has node 0 write the key until its version is above that of any single write.
fn write_rival(team: &mut Script) -> Receipt {
    team.write_all(0, LATEST, &[("key", &b"rival"[..]); 10]).unwrap().remove(9)
}

/// Brings all nodes into range, and expects them to agree on this value of the key.
#[track_caller]
fn assert_ends_with(team: &mut Script, payload: &[u8], version: u64) {
    team.in_range.fill(true);
    team.run(20);
    for node in 0..team.nodes.len() {
        let value = team.read(node, LATEST, Keys::One("key".into())).records.remove(0);
        assert_eq!((&value.payload[..], value.version), (payload, version), "node {node}");
    }
}

/// Node 0 writes the key out of range, is backed up, and writes a rival on an emptied disk that knows nothing of that.
fn restore_an_unheard_backup(team: &mut Script) -> Receipt {
    team.in_range[1] = false;
    team.write(0, LATEST, "key", b"unheard");
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    team.in_range[1] = true;
    let rival = write_rival(team);
    team.run(5);
    team.replace_disk(0, backup);
    rival
}

#[test]
fn a_backups_value_stays_below_that_of_a_disk_which_never_heard_of_it() {
    let mut team = Script::new(2, None);
    let rival = restore_an_unheard_backup(&mut team);
    assert_ends_with(&mut team, b"rival", rival.version);
}

#[test]
fn a_clients_floor_shows_an_emptied_disk_that_it_has_become_a_backup() {
    let mut team = Script::new(2, None);
    team.replace_disk(0, SimDisk::new(8));
    let rival = restore_an_unheard_backup(&mut team);
    team.in_range[1] = false;
    let floors = vec![Floor { kind: LATEST, key: "key".into(), origin: NodeId(0), version: rival.version }];
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors };
    assert!(team.nodes[0].read(team.now, &read).is_err());
    team.run(10);
    team.restart(0);
    assert_ends_with(&mut team, b"rival", rival.version);
}

#[test]
fn a_backup_that_has_had_to_regain_later_writes_raises_none_of_its_values() {
    let mut team = Script::new(3, None);
    team.in_range[1] = false;
    let rival = write_rival(&mut team);
    team.run(2);
    (team.in_range[1], team.in_range[2]) = (true, false);
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"backup");
    let backup = team.disks[0].snapshot();
    team.write(0, LATEST, "key", b"regained");
    team.run(2);
    team.in_range[1] = false;
    team.write(0, LATEST, "key", b"lost");
    team.replace_disk(0, backup);
    team.in_range[1] = true;
    team.run(5);
    assert_ends_with(&mut team, b"rival", rival.version);
}

#[test]
fn a_value_that_is_sent_again_is_no_newer_for_that() {
    let value = [0xa5; 3000];
    let mut team = Script::new(3, None);
    team.in_range[0] = false;
    let receipt = team.write(0, LATEST, "key", &value);
    let backup = team.disks[0].snapshot();
    // The team gives up the first place.
    team.replace_disk(0, SimDisk::new(9));
    team.in_range[0] = true;
    team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
    team.run(20);
    team.in_range[1] = false;
    let rival = write_rival(&mut team);
    team.run(2);
    (team.in_range[1], team.in_range[2]) = (true, false);
    team.replace_disk(0, backup);
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(20);
    // Only this boot's copy is left.
    team.damage_first(0, &value[..100]);
    assert_eq!(team.history(0, LATEST), [], "the read finds the damage");
    team.run(20);
    assert_eq!(team.get(0, LATEST, "key").unwrap(), value);
    assert_ends_with(&mut team, b"rival", rival.version);
}

#[test]
fn a_value_written_on_a_backup_beats_the_rest_of_the_boot_that_it_was_taken_in() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "other", b"");
    let backup = team.disks[0].snapshot();
    let rival = write_rival(&mut team);
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, backup);
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

#[test]
fn an_emptied_disk_remembers_its_loss_when_damage_takes_its_first_commit() {
    let mut team = Script::new(2, None);
    let rival = write_rival(&mut team);
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(9));
    team.run(10);
    team.write(0, LATEST, "key", b"new");
    team.damage_first(0, b"latest");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

#[test]
fn a_value_written_on_an_empty_disk_beats_a_lost_past_that_has_lost_its_link() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    for _ in 0..2 {
        team.write(0, LATEST, "other", &[1; 100]);
        team.restart(0);
    }
    let rival = team.write(0, LATEST, "key", &[2; 1000]);
    // The teammate meets the last boot, too briefly to ask what came before it.
    team.in_range[1] = true;
    let step = |_| {
        team.step();
        team.nodes[1].counters().bulk_useful > 1000
    };
    assert!((0..5000).any(step));
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

#[test]
fn a_value_that_a_teammate_drops_for_a_lost_past_is_replicated_only_once_it_is_raised() {
    let mut team = Script::new(2, None);
    // The rival lies behind much else, so it takes a while to return.
    team.write(0, LATEST, "large", &[1; 1_000_000]);
    write_rival(&mut team);
    team.run(5);
    team.replace_disk(0, SimDisk::new(9));
    let receipt = team.write(0, LATEST, "key", b"new");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    assert!((0..10_000).any(|_| {
        team.step();
        team.notices[0].contains(&Notice::Replicated(call))
    }));
    team.replace_disk(0, SimDisk::new(10));
    team.run(20);
    for node in 0..2 {
        assert_eq!(team.get(node, LATEST, "key").unwrap(), b"new", "node {node}");
    }
}

#[test]
fn a_wait_for_a_value_that_has_been_raised_goes_on_for_the_copy() {
    // The last node stays away, so the origin keeps the value in its first place too.
    let mut team = Script::new(4, None);
    team.in_range = vec![true, false, true, false];
    let rival = write_rival(&mut team);
    team.run(5);
    team.replace_disk(0, SimDisk::new(9));
    team.in_range = vec![true, true, false, false];
    let receipt = team.write(0, LATEST, "key", &vec![2; 3_000_000]);
    team.run(5);
    team.in_range = vec![true, false, true, false];
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
    assert!((0..200).any(|_| {
        (0..50).for_each(|_| team.step());
        team.nodes[0].read(team.now, &read).is_ok_and(|values| values.records[0].version > rival.version)
    }));
    team.in_range.fill(false);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(5);
    assert!(!team.notices[0].contains(&Notice::Replicated(call)));
    team.in_range.fill(true);
    team.run(5);
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

#[test]
fn a_value_written_on_a_backup_beats_the_boots_that_the_backup_lacks() {
    for has_written_before in [true, false] {
        let mut team = Script::new(2, None);
        if has_written_before {
            team.write(0, LATEST, "other", b"");
        }
        let backup = team.disks[0].snapshot();
        team.restart(0);
        let rival = write_rival(&mut team);
        team.run(2);
        team.in_range[1] = false;
        team.replace_disk(0, backup);
        team.write(0, LATEST, "key", b"new");
        team.restart(0);
        assert_ends_with(&mut team, b"new", rival.version + 1);
    }
}

#[test]
fn a_readers_floor_from_the_lost_past_does_not_undo_a_newer_value() {
    let mut team = Script::new(2, None);
    let rival = write_rival(&mut team);
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    let floors = vec![Floor { kind: LATEST, key: "key".into(), origin: NodeId(0), version: rival.version }];
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors };
    assert!(team.nodes[0].read(team.now, &read).is_err());
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

#[test]
fn a_value_written_on_an_empty_disk_beats_a_piece_of_its_past_that_it_meets_later() {
    let mut team = Script::new(3, None);
    team.in_range[2] = false;
    team.write(0, LATEST, "key", b"first");
    team.run(2);
    team.in_range[1] = false;
    for _ in 0..2 {
        team.restart(0);
        team.write(0, LATEST, "other", &[1; 100]);
    }
    team.restart(0);
    write_rival(&mut team);
    let rival = team.write(0, LATEST, "key", &[2; 1000]);
    // The other teammate meets the last boot, too briefly to ask what came before it.
    team.in_range[2] = true;
    let step = |_| {
        team.step();
        team.nodes[2].counters().bulk_useful > 1000
    };
    assert!((0..5000).any(step));
    (team.in_range[1], team.in_range[2]) = (true, false);
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

#[test]
fn a_value_beats_an_earlier_one_of_its_own_disk_whatever_damage_takes() {
    for seed in 0..200 {
        let mut team = Script::new(2, None);
        write_rival(&mut team);
        // The rival enters the table with a later commit, if there is time for one.
        team.run([1, 10][seed as usize % 2]);
        team.write(0, ALL, "", b"");
        team.in_range[1] = false;
        team.disks[0].damage(seed);
        team.restart(0);
        team.write(0, LATEST, "key", b"new");
        if seed % 4 < 2 {
            team.restart(0);
        }
        team.in_range[1] = true;
        team.run(15);
        assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"new"; 2], "seed {seed}");
    }
}

#[test]
fn a_value_written_on_a_backup_beats_a_chain_whose_lost_link_is_too_early_to_lead_to_it() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write(0, LATEST, "other", b"");
    let backup = team.disks[0].snapshot();
    team.restart(0);
    team.write(0, LATEST, "other", &[1; 100]);
    team.restart(0);
    let rival = team.write(0, LATEST, "key", &[2; 1000]);
    // The teammate meets the last boot, too briefly to ask what came before it.
    team.in_range[1] = true;
    let step = |_| {
        team.step();
        team.nodes[1].counters().bulk_useful > 1000
    };
    assert!((0..5000).any(step));
    team.in_range[1] = false;
    team.replace_disk(0, backup);
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

/// Brings node 0 into range until `receiver` has taken more than `bytes`.
fn meet_briefly(team: &mut Script, receiver: usize, bytes: u64) {
    team.in_range[0] = true;
    let step = |_| {
        team.step();
        team.nodes[receiver].counters().bulk_useful > bytes
    };
    assert!((0..5000).any(step));
    team.in_range[0] = false;
}

#[test]
fn a_value_that_was_saved_just_before_a_restart_beats_a_past_that_came_before_it() {
    for bytes in [0, 500, 1000] {
        let mut team = Script::new(2, None);
        let rival = team.write_all(0, LATEST, &[("key", &[2; 1000][..]); 10]).unwrap().remove(9);
        team.run(2);
        team.replace_disk(0, SimDisk::new(9));
        meet_briefly(&mut team, 0, bytes);
        let version = team.write(0, LATEST, "key", b"new").version;
        team.restart(0);
        assert_ends_with(&mut team, b"new", version.max(rival.version + 1));
    }
}

#[test]
fn a_witness_proves_a_backups_new_value_later_than_a_chain_that_may_go_on_from_it() {
    let mut team = Script::new(2, None);
    team.in_range[0] = false;
    team.write(0, LATEST, "other", b"");
    let backup = team.disks[0].snapshot();
    for _ in 0..4 {
        team.restart(0);
        team.write(0, LATEST, "other", &[1; 100]);
    }
    team.restart(0);
    let rival = team.write(0, LATEST, "key", &[2; 5000]);
    meet_briefly(&mut team, 1, 5000);
    team.replace_disk(0, backup);
    team.write(0, LATEST, "key", b"new");
    // The backup hears of the rival's boot, and restarts before it has the rival.
    meet_briefly(&mut team, 0, 0);
    team.run(1);
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

/// Both nodes lose their disks, and with them a version that a client of `reader` has seen. Returns that client's read.
fn lose_a_seen_version(team: &mut Script, reader: usize) -> Read {
    let version = write_rival(team).version;
    team.run(2);
    team.replace_disk(0, SimDisk::new(8));
    team.replace_disk(1, SimDisk::new(9));
    team.write(0, LATEST, "key", b"new");
    let floors = vec![Floor { kind: LATEST, key: "key".into(), origin: NodeId(0), version }];
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors };
    team.run(2);
    assert!(team.nodes[reader].read(team.now, &read).is_err());
    read
}

#[test]
fn a_new_value_rises_above_a_version_that_only_a_client_remembers() {
    for reader in 0..2 {
        let mut team = Script::new(2, None);
        let read = lose_a_seen_version(&mut team, reader);
        assert_ends_with(&mut team, b"new", read.floors[0].version + 1);
    }
}

#[test]
fn a_clients_floor_lifts_later_writes_but_no_value_of_an_earlier_boot() {
    let mut team = Script::new(2, None);
    let read = lose_a_seen_version(&mut team, 1);
    team.restart(0);
    assert_ends_with(&mut team, b"new", 1);
    team.write(0, LATEST, "key", b"later");
    team.run(2);
    assert_eq!(&team.nodes[1].read(team.now, &read).unwrap().records[0].payload[..], b"later");
}

/// The start of 2027.
const TODAY_MS: u64 = 1_798_761_600_000;

#[test]
fn dates_show_that_a_backup_of_an_emptied_disk_is_older_than_the_next_disk() {
    let mut team = Script::new(2, None);
    team.wall_ms = TODAY_MS;
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(8));
    team.write(0, LATEST, "key", b"unheard");
    let backup = team.disks[0].snapshot();
    team.wall_ms += 1000;
    team.replace_disk(0, SimDisk::new(9));
    team.in_range[1] = true;
    let rival = write_rival(&mut team);
    team.run(5);
    team.replace_disk(0, backup);
    assert_ends_with(&mut team, b"rival", rival.version);
}

#[test]
fn dates_show_that_a_value_written_on_a_backup_is_newer_than_an_emptied_disks() {
    let mut team = Script::new(2, None);
    team.wall_ms = TODAY_MS;
    let backup = team.disks[0].snapshot();
    team.replace_disk(0, SimDisk::new(9));
    let rival = write_rival(&mut team);
    team.run(5);
    team.wall_ms += 1000;
    team.in_range[1] = false;
    team.replace_disk(0, backup);
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

#[test]
fn a_value_is_weighed_by_the_date_that_lies_behind_its_rival() {
    for bytes_between in [0, 2_000_000] {
        let mut team = Script::new(2, None);
        team.wall_ms = TODAY_MS;
        let backup = team.disks[0].snapshot();
        // This boot's scar shows the second fault, but says nothing of the next boot.
        team.replace_disk(0, SimDisk::new(9));
        team.write(0, LATEST, "other", b"");
        team.run(5);
        team.restart(0);
        let mut batch = vec![("key", &b"rival"[..]); 10];
        let between = vec![1; bytes_between];
        batch.push(("between", &between));
        let rival = team.write_all(0, LATEST, &batch).unwrap().remove(9);
        team.run(5);
        team.wall_ms += 1000;
        team.in_range[1] = false;
        team.replace_disk(0, backup);
        team.write(0, LATEST, "key", b"new");
        team.restart(0);
        assert_ends_with(&mut team, b"new", rival.version + 1);
    }
}

#[test]
fn a_third_chain_shows_a_second_fault_without_a_scar() {
    let mut team = Script::new(3, None);
    team.in_range[1] = false;
    team.write(0, LATEST, "other", b"");
    team.run(2);
    team.in_range[2] = false;
    team.replace_disk(0, SimDisk::new(8));
    team.write(0, LATEST, "key", b"unheard");
    let backup = team.disks[0].snapshot();
    // This disk is made as for a new node, and meets only the teammate that knows nothing of the past.
    let disk = SimDisk::new(9);
    Node::format(&team.team, NodeId(0), Arc::new(disk.clone())).unwrap();
    team.replace_disk(0, disk);
    team.in_range[1] = true;
    let version = write_rival(&mut team).version;
    team.run(2);
    team.replace_disk(0, backup);
    team.in_range = vec![true, false, true];
    let floors = vec![Floor { kind: LATEST, key: "key".into(), origin: NodeId(0), version }];
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors };
    assert!(team.nodes[0].read(team.now, &read).is_err());
    team.run(2);
    assert_ends_with(&mut team, b"rival", version);
}

#[test]
fn a_copy_is_no_newer_when_damage_takes_the_commit_that_wrote_it() {
    let mut team = Script::new(3, None);
    team.in_range = vec![true, false, false];
    team.write(0, LATEST, "key", b"copied");
    let backup = team.disks[0].snapshot();
    team.in_range[2] = true;
    let rival = write_rival(&mut team);
    team.run(2);
    team.in_range = vec![true, true, false];
    team.replace_disk(0, backup);
    // The receipt shows the disk to be old, so it sends its value again.
    team.nodes[0].wait_replicated(team.now, rival.clone()).unwrap();
    team.run(10);
    (0..2).for_each(|_| team.damage_first(0, b"copied"));
    team.restart(0);
    team.run(2);
    assert_ends_with(&mut team, b"rival", rival.version);
}

#[test]
fn a_date_that_lies_ahead_shows_only_that_the_clock_was_set_back() {
    let mut team = Script::new(2, None);
    team.wall_ms = TODAY_MS;
    team.replace_disk(0, SimDisk::new(8));
    let rival = write_rival(&mut team);
    team.run(5);
    team.wall_ms -= 1000;
    team.in_range[1] = false;
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}

/// A refill learns a chain from its end. Until it reaches the start, nothing says how that relates to this disk's.
#[test]
fn a_value_written_on_a_backup_beats_the_end_of_a_long_chain() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "other", b"");
    let backup = team.disks[0].snapshot();
    for _ in 0..10 {
        team.restart(0);
        team.write(0, LATEST, "other", b"");
        team.run(1);
    }
    let rival = write_rival(&mut team);
    team.run(2);
    team.in_range[1] = false;
    team.replace_disk(0, backup);
    team.write(0, LATEST, "key", b"new");
    team.restart(0);
    assert_ends_with(&mut team, b"new", rival.version + 1);
}
