//! No value waits for another key's hole, which only its writer could fill.

use std::collections::BTreeMap;

use rand::Rng;
use rille_core::{Keys, Notice};
use rille_log::SimDisk;

use super::copies::{confirm, meet};
use super::level::values_in_step;
use super::*;

fn keys(team: &mut Script, node: usize, kind: TypeId) -> Vec<String> {
    let values = team.read_each(node, kind, Keys::Prefix { prefix: String::new(), from: None });
    values.records.into_iter().map(|record| record.key).collect()
}

/// Node 0 writes values that fill a frame each, and hears nobody. The others hear it now and then, and not each other.
fn leave_holes(team: &mut Script, kind: TypeId, count: u64) {
    team.group(&[1, 2]);
    team.write(0, kind, "missed", b"by all");
    team.run(3);
    for number in 0..count {
        team.call_write(0, kind, &[(&format!("key {number}"), &noise(number, 900))]).unwrap();
        let hears = |to| number + 1 == count || number % 4 == 2 * (to as u64 - 1);
        play(team, 600, |from, to, _| from == 0 && hears(to));
    }
    for heard in [1, 2].map(|node| keys(team, node, kind)) {
        assert!(
            heard.contains(&format!("key {}", count - 1)) && !heard.contains(&"missed".into()),
            "{heard:?}"
        );
    }
}

#[test]
fn neighbours_even_out_and_are_in_step_behind_holes_that_nobody_fills() {
    for (count, seed) in [(1, 0), (20, 1), (200, 2), (200, 3)] {
        let (mut team, kind) = team(3, true, Policy::Latest, 3600);
        leave_holes(&mut team, kind, count);
        let mut all = [keys(&mut team, 1, kind), keys(&mut team, 2, kind)].concat();
        all.sort();
        all.dedup();
        assert!((count / 4..count * 3 / 4 + 2).contains(&(all.len() as u64)), "{}", all.len());
        let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
        let mut lossy = |from, to, _: &[u8]| from > 0 && to > 0 && random.random_bool(0.8);
        if seed < 3 {
            play(&mut team, 30_000, &mut lossy);
            assert!((1..3).all(|node| keys(&mut team, node, kind) == all), "{count}: they differ");
        }
        team.restart_process(2);
        let step = |team: &mut Script| play(team, STEP_MILLIS, &mut lossy);
        let values = values_in_step((&mut team, kind), 2, 60_000, step);
        assert_eq!(values, Some(all.len()), "{count}, {seed}");

        play(&mut team, 30_000, &mut lossy);
        let mut bytes = 0;
        play(&mut team, 10_000, |from, to, frame| {
            bytes += frame.len() * usize::from(from + to == 3);
            from + to == 3
        });
        assert!(bytes < 5000, "{count}: an idle pair sends {bytes} bytes");
    }
}

/// Node 0 is restored from a backup that has its confirmed value, but not the holes.
fn restored() -> (Script, TypeId) {
    let (mut team, kind) = team(3, true, Policy::Latest, 3600);
    confirm(&mut team, kind, "drill", b"stowed");
    let backup = team.disks[0].copy_files();
    leave_holes(&mut team, kind, 1);
    team.replace_disk(0, backup);
    (team, kind)
}

#[test]
fn a_restored_node_shows_its_confirmed_value() {
    let (mut team, kind) = restored();
    meet(&mut team, &[0, 1, 2]);
    assert_eq!(team.get(0, kind, "drill").as_deref(), Some(&b"stowed"[..]));
    assert!(team.read(0, kind, Keys::One("drill".into())).in_step);
}

#[test]
fn a_value_that_a_restored_node_has_confirmed_outlasts_its_writers_disk() {
    for hears_answer in [true, false] {
        let (mut team, kind) = restored();
        team.group(&[0, 1]);
        if !hears_answer {
            // They part before all of these have crossed, so the doubt is still open.
            team.group(&[1, 2]);
            for number in 0..300 {
                team.write(2, kind, &number.to_string(), &noise(number, 900));
                (0..100).for_each(|_| team.step());
            }
            team.group(&[0, 1]);
        }
        team.run(if hears_answer { 20 } else { 1 });
        let receipt = team.write(1, kind, "hatch", b"open");
        let call = team.nodes[1].wait_replicated(team.now, receipt).unwrap();
        let end = team.now + Duration::from_secs(8);
        while !team.notices[1].contains(&Notice::Replicated(call)) {
            assert!(team.now < end, "it is not confirmed");
            team.step();
        }
        assert_eq!(team.get(0, kind, "drill").is_some(), hears_answer);
        team.group(&[]);
        team.replace_disk(1, SimDisk::new(9));
        team.stop_and_start(0);
        team.run(1);
        assert!(team.get(0, kind, "hatch").is_some(), "{hears_answer}");
        meet(&mut team, &[0, 1, 2]);
        team.run(30);
        for node in 0..3 {
            let value = team.get(node, kind, "hatch");
            assert_eq!(value.as_deref(), Some(&b"open"[..]), "{hears_answer}, n{node}");
        }
    }
}

#[test]
fn a_confirmed_value_spreads_although_it_has_been_called_dead_for_a_successor_that_is_lost() {
    for (hearers, is_wiped, bytes) in
        [(&[2, 3][..], false, 20), (&[2, 3], true, 2000), (&[1, 2, 3], true, 20)]
    {
        let (mut team, kind) = team(4, true, Policy::Latest, 3600);
        team.group(&[0, 1]);
        let names: Vec<_> = (0..12).map(|key| format!("hatch {key}")).collect();
        names.iter().for_each(|key| confirm(&mut team, kind, key, &noise(0, bytes)));
        team.group(&[]);
        names.iter().for_each(|key| drop(team.write(0, kind, key, b"shut")));
        team.run(5);
        team.call_write(0, kind, &[("mast", b"up")]).unwrap();
        play(&mut team, 2000, |from, to, _| from == 0 && hearers.contains(&to));
        assert_eq!(keys(&mut team, 3, kind), ["mast"]);
        team.group(&[1, 2, 3]);
        if is_wiped {
            team.replace_disk(0, SimDisk::new(9));
            team.in_range[0] = true;
        }
        team.line_up();
        team.run(30);
        for node in usize::from(!is_wiped)..4 {
            assert_eq!(keys(&mut team, node, kind).len(), 13, "n{node}, {hearers:?}, {is_wiped}");
            assert!(team.read(node, kind, Keys::One("mast".into())).in_step, "n{node}");
        }
    }
}

#[test]
fn many_values_that_have_been_called_dead_spread_soon() {
    let versions = |team: &mut Script, node, kind| -> BTreeMap<String, u64> {
        let values = team.read_each(node, kind, Keys::Prefix { prefix: String::new(), from: None });
        values.records.into_iter().map(|record| (record.key, record.version)).collect()
    };
    let mut seconds = Vec::new();
    for (seed, broadcast) in (0..6).zip([true, false].into_iter().cycle()) {
        let (mut team, kind) = team(4, broadcast, Policy::Latest, 3600);
        change(&mut team, |team| team.radio.mtu = 250);
        team.group(&[0, 1]);
        for key in 0..200 {
            team.write(0, kind, &key.to_string(), b"first");
            (0..5).for_each(|_| team.step());
        }
        team.run(2);
        let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
        for number in 0..200 {
            let (key, bytes) = (random.random_range(0..200), [20, 20, 2000][random.random_range(0..3)]);
            team.call_write(0, kind, &[(&key.to_string(), &noise(number, bytes))]).ok();
            play(&mut team, 26, |from, to, _| from * to == 0 && random.random_bool(0.15));
        }
        team.group(&[]);
        team.run(3);
        let mut newest = BTreeMap::new();
        for (key, version) in (1..4).flat_map(|node| versions(&mut team, node, kind)) {
            newest.entry(key).and_modify(|most: &mut u64| *most = version.max(*most)).or_insert(version);
        }
        team.group(&[1, 2, 3]);
        seconds.push((1..=90).find(|_| {
            team.run(1);
            (1..4).all(|node| versions(&mut team, node, kind) == newest)
        }));
    }
    assert!(seconds.iter().all(|took| took.is_some_and(|took| took <= 16)), "{seconds:?}");
}

#[test]
fn a_value_spreads_although_only_its_listener_has_heard_it_called_dead() {
    let (mut team, kind) = team(3, true, Policy::Latest, 3600);
    team.group(&[0, 1]);
    confirm(&mut team, kind, "hatch", b"open");
    confirm(&mut team, kind, "mast", &noise(0, 900));
    team.group(&[]);
    team.write(0, kind, "hatch", &noise(1, 900));
    team.run(5);
    let (mut large_frames, end) = (0, team.now + Duration::from_secs(5));
    while large_frames == 0 && team.now < end {
        play(&mut team, STEP_MILLIS, |from, to, frame| {
            large_frames += usize::from((from, to) == (0, 2) && frame.len() > 900);
            from + to == 2 && large_frames < 2
        });
    }
    assert_eq!(keys(&mut team, 2, kind), ["mast"]);
    team.group(&[1, 2]);
    team.run(30);
    assert!(team.get(2, kind, "hatch").is_some(), "the confirmed value does not spread");
}
