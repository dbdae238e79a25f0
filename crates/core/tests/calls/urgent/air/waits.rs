//! A wait for a time-sensitive value is answered once the node that it names is a neighbour.

use rille_core::Notice;
use rille_types::NodeId;

use super::*;

#[test]
fn a_node_that_took_a_survivors_boot_for_the_earlier_one_still_answers() {
    for (broadcast, bytes) in [(false, 10), (true, 10), (true, 2000)] {
        let (mut team, kind) = team(3, broadcast, Policy::Latest, 600);
        let receipt = team.write(0, kind, "mode", &noise(1, bytes));
        while team.get(2, kind, "mode").is_none() {
            team.step();
        }
        team.restart_process(0);
        // The relay's bound on the new boot's age grows looser while it is alone.
        team.group(&[0, 1]);
        team.run(2);
        team.group(&[]);
        team.run(200);
        team.group(&[1, 2]);
        team.run(5);
        team.group(&[0, 2]);
        let wait = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
        team.run(5);
        assert_eq!(team.answers(0), [Notice::Replicated(wait)], "{broadcast} {bytes}");
    }
}

#[test]
fn waits_for_an_absent_node_keep_none_for_a_neighbour_from_being_asked() {
    let (mut team, kind) = team(3, true, Policy::Latest, 600);
    team.group(&[0, 1]);
    for key in 0..600 {
        let receipt = team.write(0, kind, &key.to_string(), b"");
        team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
        play(&mut team, 20, |from, to, _| from + to == 1);
    }
    let receipt = team.write(0, kind, "mode", b"");
    let wait = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
    team.run(2);
    assert_eq!(team.answers(0), [Notice::Replicated(wait)]);
}

#[test]
fn a_neighbour_whose_commit_outlasts_a_pose_still_confirms_it() {
    for (broadcast, stuck_seconds) in [(false, 4), (true, 4), (true, 7)] {
        let (mut team, kind) = team(2, broadcast, Policy::Latest, 2);
        let receipt = team.write(0, kind, "pose", b"here");
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.stuck_disks = vec![1];
        team.run(stuck_seconds);
        team.stuck_disks.clear();
        team.run(1);
        let answer = if stuck_seconds < 6 { Notice::Replicated } else { Notice::Unconfirmed };
        assert_eq!(team.answers(0), [answer(call)]);
    }
}

#[test]
fn a_large_write_ends_at_once_when_a_pose_waits_behind_it() {
    let (mut team, kind) = team(2, true, Policy::Latest, 2);
    team.write(0, kind, "pose", b"here");
    team.call_write(0, crate::team::NONE, &[("", &noise(0, 15 << 20))]).unwrap();
    team.step();
    let write = |kind| rille_core::Write { kind, key: "pose".into(), payload: "there".into(), after: 0 };
    team.nodes[0].write(team.now, team.wall_ms, vec![write(kind), write(crate::team::NONE)]).unwrap();
    team.call_write(0, kind, &[("arm", b"stowed")]).unwrap();
    team.step();
    assert_eq!(
        ["pose", "arm"].map(|key| team.get(0, kind, key))[..],
        crate::team::records(["there", "stowed"])
    );
}

#[test]
fn a_wait_ends_and_calls_no_copy_lost_whose_fsync_outlasts_the_record() {
    let (mut team, kind) = team(2, true, Policy::All, 2);
    team.stuck_disks = vec![1];
    let receipt = team.write(0, kind, "", b"steep");
    let wait = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(1);
    let commit = team.nodes[1].poll_commit(team.now, team.wall_ms).unwrap();
    team.run(6);
    team.nodes[1].handle_commit(team.now, commit.run()).unwrap();
    team.stuck_disks.clear();
    team.run(3);
    assert!([Notice::Replicated, Notice::Unconfirmed].iter().any(|answer| team.answers(0) == [answer(wait)]));
    assert_eq!(team.export(1, kind), crate::team::records(["steep"]));
}
