//! What a node still takes once a neighbour's `latest` values have filled it, and what its reads say.

use rille_core::{Conflict, Keys};
use rille_types::{TypeDef, TypeId, Urgency};

use crate::team::*;

const PLAN: TypeId = TypeId(3);

/// Node 0 has room, and node 1 has not.
fn rover_beside_lander(rate_bps: u64) -> Script {
    let mut team = Script::new(2, BUDGET);
    let def =
        TypeDef { name: "plan".into(), urgency: Urgency::MissionCritical, ..team.team.types[1].clone() };
    team.team.types.push(def);
    team.team.radio.rate_bps = rate_bps as _;
    team.restart(1);
    team.team.disk_budget = Some(256 << 20);
    team.restart(0);
    team.run(3);
    team
}

fn write_keys(team: &mut Script, prefix: &str, count: usize, size: usize) -> Vec<String> {
    let (keys, payload) = (Vec::from_iter((0..count).map(|key| format!("{prefix}{key:05}"))), vec![7; size]);
    for keys in keys.chunks(200) {
        team.write_all(0, LATEST, &Vec::from_iter(keys.iter().map(|key| (key.as_str(), &payload[..]))))
            .unwrap();
    }
    keys
}

fn delete(team: &mut Script, keys: &[String]) {
    for key in keys {
        team.nodes[0].delete(team.now, team.wall_ms, LATEST, key, 0).unwrap();
    }
}

#[test]
fn a_full_node_takes_the_deletions_of_its_keys_behind_those_of_others() {
    for (rate_bps, unknown, seconds) in [(20_000_000, 3000, 12), (20_000_000, 1, 12), (1_000_000, 300, 20)] {
        let mut team = rover_beside_lander(rate_bps);
        let held = write_keys(&mut team, "cell", 700, 5700);
        let unknown = write_keys(&mut team, "other", unknown, 100);
        team.run(60);
        assert!(team.get(1, LATEST, &held[19]).is_some() && team.get(1, LATEST, &unknown[0]).is_none());
        delete(&mut team, &unknown);
        team.run(10);
        delete(&mut team, &held[..20]);
        team.run(seconds);
        let stale = held[..20].iter().filter(|key| team.get(1, LATEST, key).is_some()).count();
        assert_eq!(stale, 0, "{rate_bps} {}", unknown.len());
    }
}

#[test]
fn a_full_node_reports_a_later_deletion_that_has_missed_a_fault() {
    let mut team = Script::new(3, BUDGET);
    team.team.disk_budget = Some(256 << 20);
    [0, 2].into_iter().for_each(|node| team.restart(node));
    team.run(3);
    team.group(&[0, 1]);
    team.replace_disk(0, team.disks[0].copy_files());
    team.run(5);
    let held = write_keys(&mut team, "cell", 700, 5700);
    let unknown = write_keys(&mut team, "other", 300, 100);
    team.run(30);
    assert!(team.get(1, LATEST, &held[19]).is_some() && team.get(1, LATEST, &unknown[0]).is_none());
    team.wall_ms += 60_000;
    team.write(2, LATEST, "large", &[7; 400_000]);
    for key in unknown.iter().chain(&held[..20]) {
        team.nodes[2].delete(team.now, team.wall_ms, LATEST, key, 0).unwrap();
    }
    team.run(1);
    team.group(&[1, 2]);
    team.run(20);
    for key in &held[..20] {
        let values = team.read(1, LATEST, Keys::One(key.clone()));
        assert!(matches!(values.conflicts[..], [Conflict::Deletion(_)]), "{key}: {:?}", values.conflicts);
    }
}

#[test]
fn a_node_that_key_values_have_filled_takes_mission_critical_ones() {
    for (count, size) in [(700, 5700), (40, 400_000), (30_000, 1)] {
        let mut team = rover_beside_lander(20_000_000);
        team.write(0, PLAN, "rover", b"first");
        write_keys(&mut team, "tile", count, size);
        team.run(30);
        assert!(!team.read(1, LATEST, Keys::One("key".into())).in_step, "it is not full");
        for round in 0..60 {
            let (key, plan) =
                (if round % 10 == 9 { round.to_string() } else { "rover".into() }, [round; 2000]);
            team.write(0, PLAN, &key, &plan);
            team.run(3);
            assert!(team.get(1, PLAN, &key).is_some_and(|value| value == plan), "{size}: round {round}");
        }
        assert!(team.read(1, PLAN, Keys::One("rover".into())).in_step);
    }
}

#[test]
fn a_full_node_is_not_in_step_without_a_rewrite_until_it_has_that() {
    let mut team = rover_beside_lander(20_000_000);
    let keys = write_keys(&mut team, "tile", 700, 5700);
    team.write(0, LATEST, &keys[0], b"new");
    team.run(25);
    for group in [&[0, 1][..], &[]] {
        team.group(group);
        team.run(30);
        let values = team.read(1, LATEST, Keys::One(keys[0].clone()));
        assert!(values.records[0].payload != b"new"[..] && !values.in_step);
    }
    team.group(&[0, 1]);
    delete(&mut team, &keys[1..]);
    team.run(60);
    let values = team.read(1, LATEST, Keys::One(keys[0].clone()));
    assert!(values.records[0].payload == b"new"[..] && values.in_step);
}
