//! A deleted prefix leaves the later writes of a node whose clock is slow as conflicts, and still removes the earlier ones.

use std::time::Duration;

use rille_core::{Conflict, Keys, Notice, Refusal};
use rille_log::SimDisk;

use crate::deletion::assert_all_have;
use crate::deltas::noise;
use crate::prefixes::delete_prefix;
use crate::team::*;

const LANDER: usize = 0;
const ROVER: usize = 1;
const OTHER: usize = 2;
const TODAY_MS: u64 = 1_800_000_000_000;
/// The clock has stood still during a sleep, or has gone back to 1970.
const LAGS_MS: [u64; 2] = [1_200_000, TODAY_MS];

/// A team with right clocks, which has met and parted. The rover has written `a/seen` before that, and `a/unseen` since.
fn apart(disk_budget: Option<u64>) -> Script {
    let mut team = Script::new(3, disk_budget);
    (team.wall_ms, team.clocks_run) = (TODAY_MS, true);
    team.run(3);
    team.write(ROVER, LATEST, "a/seen", b"old");
    team.run(3);
    team.group(&[]);
    team.run(10);
    team.write(ROVER, LATEST, "a/unseen", b"old");
    team.run(3);
    team
}

fn wake(team: &mut Script, node: usize, lag_ms: u64) {
    team.lags_ms.insert(node, lag_ms);
    team.restart(node);
    team.run(3);
}

/// The rover wakes with a slow clock, and writes before and after the lander deletes `a/`.
fn write_around_deletion(lag_ms: u64) -> Script {
    let mut team = apart(None);
    wake(&mut team, ROVER, lag_ms);
    team.write(ROVER, LATEST, "a/before", b"old");
    team.run(3);
    delete_prefix(&mut team, LANDER, "a/");
    team.run(1);
    team.write_all(ROVER, LATEST, &[("a/new", b"draft"), ("a/new", b"later"), ("a/seen", b"later")]).unwrap();
    team
}

/// The values that a node gives as conflicts, each as its key and payload.
fn conflicts(team: &mut Script, node: usize) -> Vec<String> {
    let text = |conflict: &Conflict| match conflict {
        Conflict::Record(it) => format!("{}={}", it.key, String::from_utf8_lossy(&it.payload)),
        other => panic!("{other:?}"),
    };
    let keys = Keys::Prefix { prefix: String::new(), from: None };
    team.read_each(node, LATEST, keys).conflicts.iter().map(text).collect()
}

/// Once the team has met, each node has no value, and just these conflicts.
#[track_caller]
fn assert_all_keep(team: &mut Script, expected: &[&str]) {
    assert_all_have(team, &[]);
    for node in 0..3 {
        assert_eq!(conflicts(team, node), expected, "node {node}");
        assert_eq!(team.nodes[node].status(team.now).conflicts[LATEST.index()], expected.len() as u64);
        assert!(team.read(node, LATEST, Keys::One("a/new".into())).in_step, "node {node}");
    }
}

const LATER: [&str; 2] = ["a/new=later", "a/seen=later"];

#[test]
fn later_writes_are_kept_and_earlier_ones_go_however_the_deletion_arrives() {
    type Way = fn(&mut Script);
    let ways: [(&str, Way); 6] = [
        ("at once", |_| ()),
        ("after a restart of the deleter", |team| team.restart(LANDER)),
        ("after a restart of the writer", |team| team.restart(ROVER)),
        ("after its clock is set", |team| team.lags_ms.clear()),
        ("from a carrier", |team| {
            for pair in [[LANDER, OTHER], [OTHER, ROVER]] {
                team.group(&pair);
                team.run(10);
            }
        }),
        ("after another slow node has carried them to the deleter", |team| {
            wake(team, OTHER, team.lags_ms[&ROVER]);
            for pair in [[OTHER, ROVER], [LANDER, OTHER]] {
                team.group(&pair);
                team.run(10);
            }
            team.group(&[LANDER, ROVER]);
            team.run(10);
        }),
    ];
    for (lag_ms, (name, way)) in LAGS_MS.into_iter().flat_map(|lag| ways.map(|way| (lag, way))) {
        println!("{name}, {lag_ms} ms behind");
        let mut team = write_around_deletion(lag_ms);
        way(&mut team);
        assert_all_keep(&mut team, &LATER);
    }
}

#[test]
fn later_writes_of_a_boot_in_1970_are_kept_if_the_next_has_the_right_time() {
    let mut team = write_around_deletion(TODAY_MS);
    wake(&mut team, ROVER, 0);
    team.in_range.fill(true);
    team.run(30);
    for node in 0..3 {
        let values = conflicts(&mut team, node);
        assert!(LATER.iter().all(|it| values.contains(&it.to_string())), "{values:?}");
        assert!(!values.contains(&"a/unseen=old".into()), "{values:?}");
    }
}

#[test]
fn later_writes_are_kept_if_the_node_that_brings_the_deletion_is_slow_too() {
    for (lag_ms, bringer) in LAGS_MS.into_iter().flat_map(|lag| [(lag, OTHER), (lag, LANDER)]) {
        let mut team = write_around_deletion(lag_ms);
        wake(&mut team, bringer, lag_ms);
        for pair in [[LANDER, OTHER], [bringer, ROVER]].into_iter().skip(usize::from(bringer == LANDER)) {
            team.group(&pair);
            team.run(15);
        }
        let kept = conflicts(&mut team, bringer);
        assert!(LATER.iter().all(|it| kept.contains(&it.to_string())), "{lag_ms} ms, {bringer}: {kept:?}");
    }
}

#[test]
fn clocks_that_have_stood_still_learn_their_lag_from_each_other() {
    let mut team = apart(None);
    team.wall_ms += LAGS_MS[0];
    [ROVER, OTHER].into_iter().for_each(|node| wake(&mut team, node, LAGS_MS[0]));
    delete_prefix(&mut team, LANDER, "a/");
    team.write(ROVER, LATEST, "a/new", b"later");
    for pair in [[LANDER, OTHER], [OTHER, ROVER]] {
        team.group(&pair);
        team.run(15);
    }
    assert_eq!(conflicts(&mut team, OTHER), LATER[..1]);
}

#[test]
fn a_lag_behind_a_third_node_counts_though_the_next_boot_has_the_right_time() {
    let mut team = apart(None);
    team.wall_ms += LAGS_MS[0];
    wake(&mut team, OTHER, 0);
    wake(&mut team, ROVER, LAGS_MS[0]);
    delete_prefix(&mut team, LANDER, "a/");
    team.group(&[ROVER, OTHER]);
    team.write(ROVER, LATEST, "a/new", b"later");
    team.run(10);
    team.group(&[]);
    wake(&mut team, ROVER, 0);
    assert_all_keep(&mut team, &LATER[..1]);
}

#[test]
fn a_node_that_gets_the_copy_before_the_deletion_does_not_show_it_in_place_of_its_reply() {
    let mut team = apart(None);
    wake(&mut team, ROVER, LAGS_MS[0]);
    wake(&mut team, OTHER, LAGS_MS[0]);
    crate::waits::backlog(&mut team, LANDER);
    delete_prefix(&mut team, LANDER, "a/");
    team.write(ROVER, LATEST, "a/new", b"later");
    team.group(&[ROVER, OTHER]);
    team.run(5);
    team.group(&[]);
    team.write(OTHER, LATEST, "a/new", b"reply");
    for pair in [[LANDER, ROVER], [ROVER, OTHER]] {
        team.group(&pair);
        for _ in 0..10_000 {
            team.step();
            assert_ne!(team.get(OTHER, LATEST, "a/new").as_deref(), Some(&b"later"[..]));
        }
    }
    assert_eq!(conflicts(&mut team, ROVER), ["a/new=reply"]);
}

#[test]
fn a_crash_at_any_step_of_the_meeting_loses_none() {
    for steps in 0..6 {
        let mut team = write_around_deletion(LAGS_MS[0]);
        team.group(&[LANDER, ROVER]);
        while team.get(ROVER, LATEST, "a/unseen").is_some() {
            team.step();
        }
        (0..steps).for_each(|_| team.step());
        team.restart(ROVER);
        assert_all_keep(&mut team, &LATER);
    }
}

#[test]
fn a_wait_ends_only_once_the_value_has_outlived_the_deletion_on_a_second_disk() {
    let mut team = write_around_deletion(LAGS_MS[0]);
    let receipt = team.write(ROVER, LATEST, "a/last", b"later");
    let call = team.nodes[ROVER].wait_replicated(team.now, receipt).unwrap();
    team.group(&[LANDER, ROVER]);
    assert!((0..10_000).any(|_| {
        team.step();
        team.notices[ROVER].contains(&Notice::Replicated(call))
    }));
    team.replace_disk(ROVER, SimDisk::new(9));
    team.in_range.fill(true);
    team.run(30);
    assert!((0..3).all(|node| conflicts(&mut team, node).contains(&"a/last=later".into())));
}

#[test]
fn they_outlive_nested_deletions_and_go_with_a_later_one() {
    let mut team = apart(None);
    wake(&mut team, ROVER, LAGS_MS[0]);
    for prefix in ["a/", "a/n", "a/new"] {
        delete_prefix(&mut team, LANDER, prefix);
    }
    team.run(1);
    team.write_all(ROVER, LATEST, &[("a/new", b"later"), ("a/seen", b"later")]).unwrap();
    assert_all_keep(&mut team, &LATER);
    team.group(&[]);
    delete_prefix(&mut team, OTHER, "a/n");
    assert_all_keep(&mut team, &LATER[1..]);
}

#[test]
fn what_the_deleter_had_stays_deleted_though_its_clock_jumps_ahead() {
    let mut team = apart(None);
    [LANDER, ROVER].into_iter().for_each(|node| wake(&mut team, node, LAGS_MS[0]));
    team.group(&[LANDER, ROVER]);
    team.write(ROVER, LATEST, "a/slow", b"old");
    team.run(5);
    team.group(&[]);
    team.run(10);
    delete_prefix(&mut team, LANDER, "a/");
    wake(&mut team, LANDER, 0);
    assert_all_keep(&mut team, &[]);
}

#[test]
fn a_third_nodes_fast_clock_saves_no_earlier_write() {
    let mut team = apart(None);
    team.write(ROVER, LATEST, "a/before", b"old");
    team.run(3);
    delete_prefix(&mut team, LANDER, "a/");
    team.wall_ms += LAGS_MS[0];
    team.lags_ms.extend([(LANDER, LAGS_MS[0]), (ROVER, LAGS_MS[0])]);
    assert_all_keep(&mut team, &[]);
}

#[test]
fn writing_the_key_again_ends_its_conflict_on_any_node() {
    let mut team = write_around_deletion(LAGS_MS[0]);
    assert_all_keep(&mut team, &LATER);
    team.write(LANDER, LATEST, "a/new", b"settled");
    team.write(ROVER, LATEST, "a/seen", b"settled");
    assert_all_have(&mut team, &["a/new=settled", "a/seen=settled"]);
    assert!((0..3).all(|node| conflicts(&mut team, node).is_empty()));
}

#[test]
fn a_value_does_not_come_back_in_place_of_a_reply_that_its_writer_never_got() {
    let mut team = write_around_deletion(LAGS_MS[0]);
    wake(&mut team, OTHER, LAGS_MS[0]);
    team.group(&[ROVER, OTHER]);
    team.run(5);
    team.group(&[]);
    team.write(OTHER, LATEST, "a/new", b"reply");
    team.group(&[LANDER, ROVER]);
    team.run(10);
    assert_all_keep(&mut team, &["a/new=reply", LATER[1]]);
}

#[test]
#[should_panic = "only their writer rescues values"]
fn later_writes_are_kept_though_their_writer_never_hears_of_the_deletion() {
    let mut team = write_around_deletion(LAGS_MS[0]);
    team.group(&[ROVER, OTHER]);
    team.run(10);
    assert_eq!(team.get(OTHER, LATEST, "a/new").unwrap(), b"later");
    team.group(&[LANDER, OTHER]);
    team.run(30);
    assert!(conflicts(&mut team, OTHER).contains(&LATER[0].into()), "only their writer rescues values");
}

#[test]
fn a_clock_that_steps_back_during_a_short_outage_is_slow_from_then_on() {
    let mut team = apart(None);
    assert_all_have(&mut team, &["a/seen=old", "a/unseen=old"]);
    team.group(&[]);
    delete_prefix(&mut team, LANDER, "a/");
    team.lags_ms.insert(ROVER, LAGS_MS[0]);
    team.write(ROVER, LATEST, "a/new", b"later");
    assert_all_keep(&mut team, &LATER[..1]);
}

#[test]
fn later_writes_are_kept_though_the_deleters_clock_falls_as_far_behind() {
    let mut team = apart(None);
    team.wall_ms += LAGS_MS[0];
    wake(&mut team, ROVER, LAGS_MS[0]);
    delete_prefix(&mut team, LANDER, "a/");
    team.write(ROVER, LATEST, "a/new", b"later");
    wake(&mut team, LANDER, LAGS_MS[0]);
    team.group(&[LANDER, ROVER]);
    team.run(30);
    assert_eq!(conflicts(&mut team, ROVER), LATER[..1]);
}

/// The rover wakes from a sleep in which its clock has stood still, and writes just after the lander's deletion. The lander then sleeps as long, and alike.
fn both_sleep_around_deletion() -> Script {
    let mut team = apart(None);
    team.wall_ms += LAGS_MS[0];
    wake(&mut team, ROVER, LAGS_MS[0]);
    delete_prefix(&mut team, LANDER, "a/");
    team.write(ROVER, LATEST, "a/new", b"later");
    team.wall_ms += LAGS_MS[0];
    team.now += Duration::from_millis(LAGS_MS[0]);
    wake(&mut team, LANDER, LAGS_MS[0]);
    team
}

#[test]
fn later_writes_are_kept_though_both_clocks_have_stood_still_if_either_has_met_a_right_one() {
    for witnessed in [ROVER, LANDER] {
        let mut team = both_sleep_around_deletion();
        wake(&mut team, OTHER, 0);
        for pair in [[witnessed, OTHER], [LANDER, ROVER]] {
            team.group(&pair);
            team.run(15);
        }
        assert!(conflicts(&mut team, ROVER).contains(&LATER[0].into()), "{witnessed}");
    }
}

#[test]
#[should_panic = "the two clocks agree"]
fn later_writes_are_kept_though_both_clocks_have_stood_still() {
    let mut team = both_sleep_around_deletion();
    team.group(&[LANDER, ROVER]);
    team.run(30);
    assert_eq!(conflicts(&mut team, ROVER), LATER[..1], "the two clocks agree");
}

#[test]
fn a_slow_carrier_tells_its_lag_after_a_restart() {
    for loses_power in [false, true] {
        let mut team = apart(None);
        team.wall_ms += LAGS_MS[0];
        [ROVER, OTHER].into_iter().for_each(|node| wake(&mut team, node, LAGS_MS[0]));
        delete_prefix(&mut team, LANDER, "a/");
        team.write(ROVER, LATEST, "a/new", b"later");
        team.group(&[LANDER, OTHER]);
        team.run(15);
        team.group(&[]);
        // No clock is behind the deletion any more.
        team.wall_ms += LAGS_MS[0];
        team.now += Duration::from_millis(LAGS_MS[0]);
        if loses_power {
            team.restart(OTHER)
        } else {
            team.restart_process(OTHER)
        }
        team.group(&[OTHER, ROVER]);
        team.run(15);
        assert_eq!(conflicts(&mut team, OTHER), LATER[..1], "{loses_power}");
    }
}

#[test]
fn a_writer_that_has_lost_its_disk_rescues_what_a_teammate_brings_back() {
    let mut team = write_around_deletion(LAGS_MS[0]);
    team.group(&[ROVER, OTHER]);
    team.run(10);
    team.replace_disk(ROVER, SimDisk::new(9));
    team.run(20);
    team.in_range.fill(true);
    team.run(40);
    for node in 0..3 {
        let values = conflicts(&mut team, node);
        assert!(LATER.iter().all(|it| values.contains(&it.to_string())), "{node}: {values:?}");
    }
}

#[test]
fn clocks_are_told_only_once_a_prefix_is_deleted_and_only_for_a_while() {
    let mut team = apart(None);
    team.in_range.fill(true);
    let idle_bytes = |team: &mut Script| {
        team.run(60);
        let before = team.nodes[OTHER].counters();
        team.run(120);
        let after = team.nodes[OTHER].counters();
        (after.sent.control - before.sent.control) as f64 / (after.frames_sent - before.frames_sent) as f64
    };
    let plain = idle_bytes(&mut team);
    delete_prefix(&mut team, LANDER, "a/");
    assert!(idle_bytes(&mut team) < plain + 1.0);
}

#[test]
fn a_teams_first_deletion_spares_the_later_writes_of_a_neighbour_that_is_a_little_slow() {
    let mut team = apart(None);
    wake(&mut team, ROVER, 4000);
    assert_all_have(&mut team, &["a/seen=old", "a/unseen=old"]);
    team.stuck_disks.push(LANDER);
    let (now, wall_ms) = (team.now, team.wall_of(LANDER));
    team.nodes[LANDER].delete_prefix(now, wall_ms, LATEST, "a/", 0).unwrap();
    team.write(ROVER, LATEST, "a/new", b"later");
    team.stuck_disks.clear();
    assert_all_keep(&mut team, &LATER[..1]);
}

#[test]
fn a_full_node_keeps_its_later_writes_within_its_budget() {
    let (mut team, tile) = (apart(BUDGET), noise(20_000));
    wake(&mut team, ROVER, LAGS_MS[0]);
    delete_prefix(&mut team, LANDER, "a/");
    team.run(1);
    let is_taken = |key: &usize| match team.write_all(ROVER, LATEST, &[(&format!("a/{key}"), &tile)]) {
        Err(Refusal::DiskFull(_)) => false,
        written => written.is_ok(),
    };
    let count = (0..).take_while(is_taken).count();
    team.group(&[LANDER, ROVER]);
    for _ in 0..20_000 {
        team.step();
        assert!(team.disks[ROVER].used() <= BUDGET.unwrap());
    }
    assert!(count > 50);
    assert_eq!(
        [LANDER, ROVER].map(|node| team.nodes[node].status(team.now).conflicts[LATEST.index()]),
        [count as u64; 2]
    );
}
