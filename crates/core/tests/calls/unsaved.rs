//! A brief value leaves before its fsync when that is slow, and a crash that takes it misleads nobody.

use std::sync::Arc;
use std::time::Duration;

use rille_core::{Keys, Node, Notice, Receipt, Refusal};
use rille_types::{NodeId, Policy, TypeId, epoch_of};

use crate::team::*;

const POSE: TypeId = TypeId(3);
const GOAL: TypeId = TypeId(4);
const WARNING: TypeId = TypeId(5);

/// Two nodes that have met. Both have node 0's pose "saved", and its disk has been slow.
fn pair() -> Script {
    let mut script = healthy_pair();
    save_slowly(&mut script);
    script
}

/// Node 0 saves the pose "saved" twice, and its first commit takes 100 ms.
fn save_slowly(script: &mut Script) -> Receipt {
    script.slow_commits = true;
    script.call_write(0, POSE, &[("", b"saved")]).unwrap();
    script.step();
    script.stuck_disks = vec![0];
    run(script, 100);
    script.stuck_disks.clear();
    let receipt = script.write(0, POSE, "", b"saved");
    run(script, 200);
    script.notices[0].clear();
    receipt
}

fn healthy_pair() -> Script {
    let mut script = Script::new(2, BUDGET);
    script.add_urgent_type(Policy::Latest, Duration::from_secs(10));
    script.add_urgent_type(Policy::Latest, Duration::from_secs(11));
    script.add_urgent_type(Policy::All, Duration::from_secs(10));
    script.wall_ms = 1_000_000;
    run(&mut script, 2000);
    script.write(0, POSE, "", b"saved");
    run(&mut script, 200);
    assert_eq!(pose(&mut script, 1), "saved");
    script
}

/// With wall clocks that run.
fn run(script: &mut Script, millis: u64) {
    for _ in 0..millis / 2 {
        script.wall_ms += 2;
        script.step();
    }
}

/// Node 0's pose as a node gives it, which no restart withholds. It is empty if there is none.
fn pose(script: &mut Script, node: usize) -> String {
    let record = script.read_each(node, POSE, Keys::One(String::new())).records.pop();
    record.map_or(String::new(), |record| String::from_utf8_lossy(&record.payload).into())
}

/// Node 0's disk stalls, and it writes the pose "unsaved". Returns whether node 1 has that in time.
fn write_in_stall(script: &mut Script) -> bool {
    script.stuck_disks = vec![0];
    script.call_write(0, POSE, &[("", b"unsaved")]).unwrap();
    run(script, 450);
    pose(script, 1) == "unsaved"
}

/// Kills both processes, and checks that node 1 is given the older pose unless it has had the newer.
fn assert_no_regress_after_crashes(script: &mut Script, has_left: bool) {
    script.stuck_disks.clear();
    script.restart_process(0);
    script.restart_process(1);
    run(script, 1000);
    assert_eq!(pose(script, 0), "saved");
    assert_eq!(pose(script, 1), if has_left { "" } else { "saved" });
    script.write(0, POSE, "", b"next");
    run(script, 200);
    assert_eq!(pose(script, 1), "next");
}

#[test]
fn a_pose_passes_a_stalled_disk_and_its_own_node_waits_for_that() {
    let mut script = pair();
    assert!(write_in_stall(&mut script));
    assert_eq!(pose(&mut script, 0), "saved");
    assert!(script.notices[0].is_empty());

    script.stuck_disks.clear();
    run(&mut script, 10);
    assert_eq!(pose(&mut script, 0), "unsaved");
    assert!(matches!(script.notices[0][..], [Notice::Saved(..)]));
}

#[test]
fn a_write_beats_an_unsaved_value_though_its_type_now_lives_long_and_the_clock_has_gone_back() {
    for boots_between in [0, 1] {
        let mut script = pair();
        assert!(write_in_stall(&mut script));
        let unsaved = script.read_each(1, POSE, Keys::One(String::new())).records[0].version;
        script.stuck_disks.clear();
        script.group(&[]);
        script.wall_ms -= 30_000;
        for _ in 0..boots_between {
            script.restart_process(0);
            run(&mut script, 100);
        }
        script.team.types[POSE.index()].limits.as_mut().unwrap().expiry = Duration::from_secs(60);
        script.restart_process(0);
        assert!(script.write(0, POSE, "", b"next").version > unsaved, "{boots_between}");
    }
}

#[test]
fn warnings_long_lived_values_batches_and_what_follows_those_wait_for_the_disk() {
    let mut script = pair();
    script.stuck_disks = vec![0];
    script.call_write(0, WARNING, &[("", b"warning")]).unwrap();
    script.call_write(0, GOAL, &[("", b"goal")]).unwrap();
    script.call_write(0, POSE, &[("", b"in a batch"), ("other", b"in a batch")]).unwrap();
    assert!(!write_in_stall(&mut script));
    let seen = |script: &mut Script| (pose(script, 1), script.get(1, GOAL, ""), script.history(1, WARNING));
    assert_eq!(seen(&mut script), ("saved".into(), None, vec![]));

    script.stuck_disks.clear();
    run(&mut script, 200);
    assert_eq!(seen(&mut script), ("unsaved".into(), Some("goal".into()), records(["warning"])));
    assert!(script.get(1, POSE, "other").is_some());
}

#[test]
fn of_a_burst_in_a_stall_just_the_accepted_writes_leave() {
    let mut script = pair();
    script.stuck_disks = vec![0];
    let mut accepted = 0;
    let refusal = loop {
        match script.call_write(0, POSE, &[(&format!("burst/{accepted}"), b"")]) {
            Ok(_) => accepted += 1,
            Err(refusal) => break refusal,
        }
    };
    assert!(matches!(refusal, Refusal::OverRate(_)) && accepted > 10, "{refusal} after {accepted}");
    run(&mut script, 450);
    let has = |script: &mut Script, number: usize| script.get(1, POSE, &format!("burst/{number}")).is_some();
    assert!((0..accepted).all(|number| has(&mut script, number)) && !has(&mut script, accepted));
}

#[test]
fn a_crash_that_takes_a_pose_is_no_disk_fault_and_the_next_pose_beats_it() {
    let crashes: [fn(&mut Script, usize); 2] = [Script::restart, Script::restart_process];
    // A pose that a step of the clock puts above the disk's ceiling has to wait.
    let steps = |crash| [(crash, 0, 0), (crash, 0, 60_000), (crash, 60_000, 60_000)];
    for (crash, step_ms, step_back_ms) in crashes.into_iter().flat_map(steps) {
        let mut script = pair();
        script.wall_ms += step_ms;
        assert!(write_in_stall(&mut script) || step_ms > 0);
        script.stuck_disks.clear();
        script.wall_ms -= step_back_ms;
        crash(&mut script, 0);
        script.write(0, POSE, "", b"next");
        run(&mut script, 1000);
        assert_eq!(pose(&mut script, 1), "next");
        assert_eq!(epoch_of(script.write(0, LATEST, "tile", b"").version), 0);
    }
}

#[test]
fn a_reader_that_has_crashed_too_is_not_given_the_pose_before_a_lost_one() {
    let mut script = pair();
    assert!(write_in_stall(&mut script));
    assert_no_regress_after_crashes(&mut script, true);
}

#[test]
fn nor_is_it_after_a_first_stall_a_clean_stop_or_ten_quick_minutes() {
    let set_ups: [fn(&mut Script); 4] = [
        |_| {},
        |script| {
            save_slowly(script);
            script.nodes[0].flush(script.now);
        },
        |script| {
            save_slowly(script);
            script.stop_and_start(0);
        },
        |script| {
            save_slowly(script);
            run(script, 601_000);
            script.write(0, POSE, "", b"saved");
        },
    ];
    for set_up in set_ups {
        let mut script = healthy_pair();
        set_up(&mut script);
        run(&mut script, 1000);
        assert!(!write_in_stall(&mut script));
        assert_no_regress_after_crashes(&mut script, false);
    }
}

#[test]
fn a_wait_says_that_a_reader_has_a_survivor_just_if_that_gives_it() {
    for is_slow in [false, true] {
        let mut script = healthy_pair();
        script.group(&[]);
        let receipt = if is_slow { save_slowly(&mut script) } else { script.write(0, POSE, "", b"saved") };
        script.restart_process(0);
        script.restart_process(1);
        script.group(&[0, 1]);
        let call = script.nodes[0].wait_received(script.now, receipt, NodeId(1)).unwrap();
        run(&mut script, 2000);
        assert_eq!(pose(&mut script, 1), if is_slow { "" } else { "saved" });
        run(&mut script, 14_000);
        assert_eq!(
            script.answers(0),
            [if is_slow { Notice::Unconfirmed(call) } else { Notice::Replicated(call) }]
        );
    }
}

#[test]
fn a_hold_that_a_crash_brings_back_puts_no_older_pose_above_a_lost_one() {
    for is_restored in [false, true] {
        let mut script = Script::new(3, None);
        script.group(&[]);
        script.add_urgent_type(Policy::Latest, Duration::from_secs(10));
        script.wall_ms = 1_000_000;
        if is_restored {
            Node::mark_restored(&script.team, NodeId(0), Arc::new(script.disks[0].clone())).unwrap();
            script.restart(0);
        }
        run(&mut script, 100);
        save_slowly(&mut script);
        script.stuck_disks = vec![0];
        script.group(&[0, 1]);
        run(&mut script, 1000);
        let has_left = write_in_stall(&mut script);

        // The first to greet the next boot has heard of the last only from another.
        script.group(&[1, 2]);
        run(&mut script, 1000);
        script.stuck_disks.clear();
        script.restart_process(0);
        for group in [&[0, 2][..], &[0, 1, 2]] {
            script.group(group);
            run(&mut script, 1000);
        }
        assert_eq!(pose(&mut script, 1), if has_left { "unsaved" } else { "saved" });
        save_slowly(&mut script);
        assert!(write_in_stall(&mut script));
    }
}
