//! A node takes the lasting values of its earlier boots back from its teammates.

use rand::Rng;
use rille_core::Keys;
use rille_log::SimDisk;

use super::*;
use crate::team::records;

/// Node 1 alone has seen node 0's value. Node 0 has since lost its disk, and is out of range.
fn after_a_lost_disk(broadcast: bool) -> (Script, TypeId) {
    let (mut team, kind) = team(3, broadcast, Policy::Latest, 60);
    team.group(&[0, 1]);
    team.wall_ms = 1_000_000;
    team.write(0, kind, "mode", b"stuck");
    team.run(1);
    team.group(&[]);
    team.wall_ms = 1;
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    (team, kind)
}

#[test]
fn an_own_value_comes_back_over_two_hops_and_expires_in_time() {
    for broadcast in [false, true] {
        let (mut team, kind) = after_a_lost_disk(broadcast);
        play(&mut team, 5000, |from, to, _| from == 2 || to == 2);
        assert_eq!(team.history(0, kind), records(["stuck"]), "{broadcast}");
        team.run(49);
        assert_eq!(team.get(0, kind, "mode"), None, "{broadcast}");
    }
}

#[test]
fn an_origin_passes_on_a_value_that_it_has_taken_back() {
    for broadcast in [false, true] {
        let (mut team, kind) = after_a_lost_disk(broadcast);
        team.restart(2);
        for teammate in [1, 2] {
            team.group(&[0, teammate]);
            team.run(5);
        }
        assert_eq!(team.history(2, kind), records(["stuck"]), "{broadcast}");
        assert!(team.read(2, kind, Keys::One("mode".into())).in_step, "{broadcast}");
    }
}

#[test]
fn a_value_that_comes_back_never_replaces_a_later_write_with_a_lower_version() {
    for (broadcast, seed) in [false, true].into_iter().flat_map(|on| (0..6).map(move |seed| (on, seed))) {
        let (mut team, kind) = after_a_lost_disk(broadcast);
        team.write(0, kind, "mode", b"driving");
        // Node 2 knows of no earlier boot when it greets the origin.
        team.group(&[0, 2]);
        team.run(2);
        let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
        for _ in 0..4000 {
            play(&mut team, STEP_MILLIS, |from, to, _| (from == 2 || to == 2) && random.random_bool(0.7));
            assert_eq!(team.get(0, kind, "mode").unwrap(), b"driving", "{broadcast} {seed}");
        }
        for node in [1, 2] {
            assert_eq!(team.get(node, kind, "mode").unwrap(), b"driving", "{broadcast} {seed}");
        }
    }
}

#[test]
fn no_read_goes_back_to_a_teammates_value_if_no_teammate_has_the_own_successor() {
    let (mut team, kind) = team(2, true, Policy::Latest, 60);
    team.restart_undated(1);
    team.write(0, kind, "drill", b"go");
    team.run(1);
    team.group(&[]);
    team.write(1, kind, "drill", b"stop");
    team.restart(1);
    team.group(&[0, 1]);
    team.run(3);
    let values = team.read(1, kind, Keys::One("drill".into()));
    assert_eq!(team.history(1, kind), records(["go"]));
    assert!(values.records.is_empty() && !values.in_step);
}

#[test]
fn no_value_comes_back_whose_successor_a_power_cut_has_taken() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(2, broadcast, Policy::Latest, 60);
        team.restart_undated(0);
        team.write(0, kind, "light", b"on");
        team.write(0, kind, "mode", b"driving");
        team.run(1);
        team.group(&[]);
        team.write(0, kind, "mode", b"stuck");
        team.restart(0);
        team.group(&[0, 1]);
        team.run(5);
        assert_eq!(team.history(0, kind), records(["on"]), "{broadcast}");
    }
}

#[test]
fn a_read_whose_floor_refuses_a_living_value_is_not_in_step() {
    let (mut team, kind) = team(2, true, Policy::Latest, 60);
    team.restart_undated(0);
    team.write(0, kind, "drill", b"go");
    team.run(1);
    team.group(&[]);
    team.write(0, kind, "drill", b"stop");
    team.restart(0);
    team.group(&[0, 1]);
    team.run(5);
    let is_in_step = |team: &mut Script, key: &str| team.read(0, kind, Keys::One(key.into())).in_step;
    assert!(!is_in_step(&mut team, "drill") && is_in_step(&mut team, "arm"));
    team.write(0, kind, "drill", b"wait");
    assert!(is_in_step(&mut team, "drill"));
}

#[test]
fn an_origin_does_not_go_on_sending_values_that_a_later_boot_has_replaced() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(3, broadcast, Policy::Latest, 600);
        for (seed, listeners) in [(0, &[0, 1, 2][..]), (100, &[0, 2])] {
            team.group(listeners);
            team.run(3);
            for key in 0..20 {
                team.write(0, kind, &key.to_string(), &noise(seed + key, 400));
                team.run(1);
            }
            team.restart(0);
        }
        for listeners in [&[0, 1][..], &[0, 1, 2]] {
            team.group(listeners);
            team.run(10);
        }
        let mut large_frames = 0;
        play(&mut team, 10_000, |_, _, frame| {
            large_frames += usize::from(frame.len() > 400);
            true
        });
        assert_eq!(large_frames, 0, "{broadcast}");
        assert!((0..3).all(|node| team.read(node, kind, Keys::One("0".into())).in_step));
    }
}
