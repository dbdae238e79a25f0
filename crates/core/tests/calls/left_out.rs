//! A team file that lacks a type destroys nothing of it.

use rille_content::{Content, Source};
use rille_core::{Keys, Read, Start, Token};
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
        assert_eq!((&value.payload[..], value.version), (&b"later"[..], rille_types::version_at(1, 1000)));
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

/// Has node 0 run short of room without its `all` type, and then puts that back. Returns whether it had kept none of it.
pub fn run_short_without_records(team: &mut Script) -> bool {
    restart_without(team, ALL);
    team.run(11);
    team.prune(0);
    let why = team.call_write(0, NONE, &[("", &[1; 4 << 20])]).unwrap_err().to_string();
    team.restart(0);
    !why.contains("\"all\"")
}

#[test]
fn a_teammates_records_are_pruned_in_a_team_of_two() {
    let mut team = Script::new(2, BUDGET);
    (0..10).for_each(|_| drop(team.write(1, ALL, "", &[1; 50_000])));
    team.run(5);
    assert!(run_short_without_records(&mut team));
    assert_eq!(team.history(0, ALL), [None]);
}

#[test]
fn pruning_spares_a_record_that_is_arriving_and_those_in_a_hole() {
    for (size, count, has_hole) in [(2000, 300, true), (300_000, 2, false)] {
        let mut team = Script::new(3, BUDGET);
        team.run(2);
        team.write(1, ALL, "", b"first");
        team.run(2);
        team.in_range[0] = false;
        let payloads: Vec<_> = (0..count).map(|number| vec![number as u8; size]).collect();
        payloads.iter().for_each(|payload| drop(team.write(1, ALL, "", payload)));
        team.run(5);
        let receive = |team: &mut Script, bytes: u64| {
            let goal = team.nodes[0].counters().bulk_useful + bytes;
            team.in_range[0] = true;
            while team.nodes[0].counters().bulk_useful < goal {
                team.step();
            }
            team.in_range[0] = false;
        };
        receive(&mut team, 50_000);
        if has_hole {
            team.cut = vec![(0, 1), (0, 2)];
            (0..3).for_each(|_| team.step());
            receive(&mut team, 1);
            team.cut.clear();
        }
        team.run(40);
        let had = team.history(0, ALL).len();
        run_short_without_records(&mut team);
        team.in_range[0] = true;
        let (reader, _) = team.subscribe(0, ALL, Start::Token(Token::default()));
        team.run(10);
        let events =
            team.drain(0, reader).into_iter().map(|event| event.record.map(|record| record.payload.into()));
        let owed = payloads[had - 1..].iter().cloned().map(Some);
        assert!(events.eq([None].into_iter().chain(owed)), "has a hole: {has_hole}");
    }
}

#[test]
fn pruning_spares_the_base_of_a_delta_that_is_still_to_come() {
    let mut team = Script::new(3, BUDGET);
    team.team.types[ALL.index()].compress = true;
    (0..3).for_each(|node| team.restart(node));
    let mut source = Source::new(Content::Terrain, 16 << 10, 1);
    team.write(1, ALL, "tile", &source.next_version());
    team.run(40);
    team.in_range[0] = false;
    run_short_without_records(&mut team);
    let version = source.next_version();
    team.write(1, ALL, "tile", &version);
    team.in_range[0] = true;
    team.run(10);
    assert!(team.history(0, ALL).last() == Some(&Some(version)));
}

#[test]
fn a_type_that_only_an_emptied_node_has_stops_no_other_and_hides_no_later_fault() {
    let mut team = met();
    team.write(1, LATEST, "key", b"value");
    let mut added = team.team.types[LATEST.index()].clone();
    added.name = "further".into();
    team.team.types.push(added);
    team.replace_disk(0, SimDisk::new(9));
    team.run(15);
    team.group(&[]);
    team.restart(0);
    assert_eq!(team.get(0, LATEST, "key").unwrap(), b"value");
    team.replace_disk(0, team.disks[0].copy_files());
    let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
    assert!(team.nodes[0].read(team.now, &read).is_err());
}
