//! A team file that lacks a type destroys nothing of it.

use rille_core::{Keys, Read};
use rille_log::SimDisk;
use rille_types::TypeId;

use crate::team::*;

/// Starts node 0 with another name for one type.
fn restart_without(team: &mut Script, kind: TypeId) {
    let name = std::mem::replace(&mut team.team.types[kind.index()].name, "other".into());
    team.restart(0);
    team.team.types[kind.index()].name = name;
}

fn met() -> Script {
    let mut team = Script::new(3, None);
    team.run(7);
    team
}

#[test]
fn a_delta_keeps_its_base() {
    let mut team = Script::new(3, None);
    team.team.types[LATEST.index()].compress = true;
    (0..3).for_each(|node| team.restart(node));
    team.run(3);
    team.in_range[2] = false;
    let mut tile: Vec<u8> =
        (0..16_384u32).map(|cell| [0, 0, 100, 255][(cell * cell / 7 % 13 % 4) as usize]).collect();
    team.write(0, LATEST, "tile", &tile);
    team.run(3);
    team.in_range[1] = false;
    tile[100..120].fill(100);
    team.write(0, LATEST, "tile", &tile);
    team.run(7);
    restart_without(&mut team, LATEST);
    team.write(0, ALL, "", b"");
    team.restart(0);
    team.in_range[1] = true;
    team.run(10);
    team.in_range = vec![true, false, true];
    team.run(10);
    assert!([0, 2].iter().all(|node| team.get(*node, LATEST, "tile").as_ref() == Some(&tile)));
}

#[test]
fn a_disk_that_is_behind_catches_up_with_a_type_when_that_comes_back() {
    for is_emptied in [false, true] {
        let mut team = met();
        team.write(0, LATEST, "key", b"old");
        let backup = team.disks[0].copy_files();
        team.write(0, LATEST, "key", b"new");
        team.run(3);
        team.disks[0] = if is_emptied { SimDisk::new(9) } else { backup };
        restart_without(&mut team, LATEST);
        // Nobody has the type that stands in for it.
        team.run(7);
        team.nodes[0].resume(team.now);
        team.write(0, ALL, "", b"");
        team.in_range[0] = false;
        team.restart(0);
        let read =
            Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
        assert!(team.nodes[0].read(team.now, &read).is_err(), "emptied: {is_emptied}");
        team.in_range[0] = true;
        team.run(7);
        assert_eq!(team.get(0, LATEST, "key").unwrap(), b"new");
    }
}

#[test]
fn a_held_write_gets_the_epoch_that_began_without_it() {
    let mut team = met();
    team.wall_ms = 5000;
    team.write(0, LATEST, "key", b"earlier");
    team.run(3);
    (team.in_range[0], team.wall_ms) = (false, 1000);
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"later");
    restart_without(&mut team, LATEST);
    team.in_range[0] = true;
    team.run(7);
    team.restart(0);
    team.run(10);
    for node in 0..3 {
        let value = team.read(node, LATEST, Keys::One("key".into())).records.remove(0);
        assert_eq!((&value.payload[..], value.version), (&b"later"[..], (1 << 43) + 1000));
    }
}

#[test]
fn a_value_whose_entry_damage_has_taken_is_entered_anew() {
    for kind in [LATEST, NONE] {
        let mut team = met();
        team.write(0, kind, "first", b"value");
        // Each value enters the table in the commit after its own.
        team.write(0, ALL, "", b"beside the entry");
        team.write(0, kind, "second", b"value");
        (0..3).for_each(|_| drop(team.write(0, ALL, "", b"")));
        team.in_range[0] = false;
        team.restart(0);
        team.damage_first(0, b"first\0");
        restart_without(&mut team, kind);
        team.write(0, ALL, "", b"");
        team.run(10);
        team.restart(0);
        team.nodes[0].resume(team.now);
        team.run(1);
        assert_eq!(team.get(0, kind, "first").as_deref(), Some(&b"value"[..]));
    }
}
