//! The problems and debts that status names.

use std::time::Duration;

use rille_claims::Request;
use rille_core::{Obstacle, TypeMark};
use rille_types::{NodeId, Radio, Urgency};

use crate::team::*;

#[test]
fn another_radio_in_a_team_file_is_named_on_both_sides() {
    type Change = fn(&mut Radio);
    let changes: [(&str, Change); 3] = [
        ("`rate_bps` is 1000000 there and 20000000 here", |radio| radio.rate_bps = 1_000_000),
        ("`mtu` is 250 there and 1500 here", |radio| radio.mtu = 250),
        ("`broadcast` is false there and true here", |radio| radio.broadcast = false),
    ];
    for (words, change) in changes {
        let mut script = Script::new(2, None);
        let problems = |script: &Script, node: usize| script.nodes[node].status(script.now).problems;
        change(&mut script.team.radio);
        script.restart(1);
        script.write(0, ALL, "", b"flows");
        script.run(5);
        assert!(matches!(&problems(&script, 0)[..], [problem] if problem.contains(words)), "{words}");
        assert!(matches!(&problems(&script, 1)[..], [problem] if problem.contains("\"n0\" differs")));
        assert_eq!(script.history(1, ALL), records(["flows"]));

        script.restart(0);
        script.run(5);
        assert!(problems(&script, 0).is_empty() && problems(&script, 1).is_empty());
    }
}

#[test]
fn each_teammate_is_owed_what_it_lacks_of_each_class_until_it_is_retired() {
    let mut script = Script::new(4, None);
    script.team.types[LATEST.index()].urgency = Urgency::MissionCritical;
    (0..4).for_each(|node| script.restart(node));
    // In thousands of bytes, which leaves out the records' headers.
    let owed = |script: &Script| -> Vec<_> {
        let peers = script.nodes[0].status(script.now).peers;
        peers.iter().map(|peer| [peer.owed_mission_critical / 1000, peer.owed_key / 1000]).collect()
    };
    script.in_range[3] = false;
    script.write(0, ALL, "", &[1; 10_000]);
    script.write(1, LATEST, "relayed", &[2; 3000]);
    script.write(0, NONE, "local", &[3; 50_000]);
    script.restart(0);
    script.run(5);
    assert_eq!(owed(&script), [[0, 0], [0, 0], [3, 10]]);

    script.in_range[2] = false;
    script.write(0, ALL, "", &[4; 20_000]);
    script.write(0, LATEST, "own", &[5; 4000]);
    for task in 0..20 {
        script.nodes[0].claim(script.now, Request::Claim(format!("{task:0255}"))).unwrap();
    }
    script.run(5);
    assert_eq!(owed(&script), [[0, 0], [4, 20], [7, 30]]);

    script.in_range[2] = true;
    script.nodes[0].claim(script.now, Request::Retire(NodeId(3))).unwrap();
    script.run(10);
    assert_eq!(owed(&script), [[0, 0]; 3]);
}

#[test]
fn status_does_not_search_a_relayed_record_again_as_it_arrives() {
    let mut team = Script::new(3, None);
    team.team.radio.rate_bps = 1_000_000;
    (0..3).for_each(|node| team.restart(node));
    team.group(&[1, 2]);
    team.write(1, ALL, "", &vec![1; 1_000_000]);
    team.run(15);
    team.group(&[0, 2]);
    let (mut read, mut missing) = (0, Vec::new());
    for _ in 0..15 {
        team.run(1);
        let before = team.disks[0].read_bytes();
        team.nodes[0].measure_missing();
        read += team.disks[0].read_bytes() - before;
        missing.push(team.nodes[0].status(team.now).peers[0].missing);
    }
    assert!(missing[4] > 0 && missing[14] == 0, "{missing:?}");
    assert!(read < 1_000_000, "{read} bytes");
}

#[test]
fn a_full_disk_blames_only_the_teammate_that_is_away() {
    let mut script = Script::new(4, BUDGET);
    // Node 2 is two hops away.
    script.cut = vec![(0, 2), (2, 0)];
    script.run(3);
    script.in_range[3] = false;
    script.run(20);
    while script.write_all(0, ALL, &[("", &[1; 50_000])]).is_ok() {
        script.run(1);
    }
    let why = script.call_write(0, ALL, &[("", &[1; 50_000])]).unwrap_err().to_string();
    assert!(
        why.contains(r#"owed to "n3", out of range"#) && !why.contains("n1") && !why.contains("n2"),
        "{why}"
    );
}

#[test]
fn a_disk_that_fills_faster_than_the_radio_drains_it_advises_no_retirement() {
    let mut script = Script::new(3, BUDGET);
    script.team.radio.rate_bps = 200_000;
    (0..3).for_each(|node| script.restart(node));
    script.cut = vec![(0, 2), (2, 0)];
    script.run(3);
    script.fill(0);
    script.run(1);
    let why = script.call_write(0, ALL, &[("", &[1; 50_000])]).unwrap_err().to_string();
    assert!(why.contains(r#"owed to "n1", "n2", in range"#) && !why.contains("retire"), "{why}");
}

#[test]
fn the_drain_time_of_a_teammate_behind_a_dead_relay_counts_no_way_that_has_gone() {
    let mut script = crate::bulletins::line(5, true);
    for second in 0..50 {
        script.in_range[3] = second < 15;
        script.write(0, ALL, "", &[1; 8000]);
        script.run(1);
        // A way outlasts an outage of 20 s.
        for node in (0..3).filter(|_| second >= 40) {
            let peers = script.nodes[node].status(script.now).peers;
            assert!(peers[3].drain.as_secs() < 20, "at {second} s, on node {node}: {:?}", peers[3]);
        }
    }
}

#[test]
fn the_drain_time_of_a_teammate_that_has_stopped_stays_that_of_a_neighbour() {
    let mut script = crate::bulletins::line(5, true);
    script.cut.clear();
    script.run(10);
    script.in_range[4] = false;
    (0..5).for_each(|_| drop(script.write(0, ALL, "", &[1; 50_000])));
    script.run(10);
    let drains =
        |script: &mut Script| [0, 1, 2, 3].map(|node| script.nodes[node].status(script.now).peers[3].drain);
    let at_first = drains(&mut script)[0];
    for second in 0..40 {
        script.run(1);
        let drains = drains(&mut script);
        assert!(
            drains.iter().all(|it| it.abs_diff(at_first) < at_first / 4),
            "{at_first:?}, and {drains:?} after {second} s"
        );
    }
}

/// What `node` says of the time to drain to the last node, and of the obstacle.
fn drain_to_last(script: &Script, node: usize) -> (Duration, Option<Obstacle>) {
    let peer = script.nodes[node].status(script.now).peers.pop().unwrap();
    (peer.drain, peer.obstacle)
}

#[test]
fn a_type_that_a_relay_lacks_has_no_time_to_drain_while_the_others_flow() {
    let mut script = crate::bulletins::line(4, true);
    let types = script.team.types.clone();
    script.team.types.truncate(1);
    script.replace_disk(2, rille_log::SimDisk::new(9));
    script.run(10);
    script.write(0, LATEST, "stuck", &[1; 50_000]);
    for _ in 0..5 {
        script.write(0, ALL, "", b"flows");
        script.run(5);
    }
    let mark = TypeMark::of_name("latest");
    assert_eq!(script.history(3, ALL).len(), 5);
    assert_eq!(drain_to_last(&script, 0), (Duration::MAX, Some(Obstacle::Stalled(mark))));
    assert_eq!(drain_to_last(&script, 1), (Duration::MAX, Some(Obstacle::Unshared(NodeId(2), mark))));

    script.team.types = types;
    script.restart(2);
    script.run(20);
    assert_eq!([0, 1].map(|node| drain_to_last(&script, node)), [(Duration::ZERO, None); 2]);
}

#[test]
fn a_distant_obstacle_never_leaves_a_time_to_drain() {
    for backlog_bytes in [0, 3_000_000] {
        let mut script = crate::bulletins::line(4, true);
        script.team.types.truncate(1);
        script.replace_disk(2, rille_log::SimDisk::new(9));
        script.run(10);
        script.write(0, ALL, "", &vec![1; backlog_bytes]);
        script.run(15);
        script.write(0, LATEST, "stuck", &[1; 50_000]);
        for second in 0..40 {
            let (time, obstacle) = drain_to_last(&script, 0);
            assert!(obstacle.is_some() && time == Duration::MAX, "{time:?} at {second} s");
            script.run(1);
        }
    }
}

#[test]
fn a_far_backlog_keeps_its_time_to_drain_beside_a_trickle_of_another_type() {
    let mut script = crate::bulletins::line(4, true);
    script.write(0, LATEST, "backlog", &vec![1; 3_000_000]);
    for second in 0..60 {
        if second % 8 == 0 {
            script.write(0, ALL, "", b"finding");
        }
        let (time, obstacle) = drain_to_last(&script, 0);
        assert!(second < 10 || obstacle.is_none() && time.as_secs() < 300, "{obstacle:?} at {second} s");
        script.run(1);
    }
}

#[test]
fn a_teammate_that_is_away_or_full_is_the_obstacle() {
    let mut script = Script::new(2, None);
    script.run(3);
    script.in_range[1] = false;
    script.write(0, ALL, "", &[1; 50_000]);
    script.run(5);
    assert!(matches!(drain_to_last(&script, 0), (time, Some(Obstacle::OutOfReach)) if time.as_secs() < 1));

    script.disks[1].set_capacity(Some(1 << 20));
    script.run(3);
    script.in_range[1] = true;
    script.run(30);
    assert_eq!(drain_to_last(&script, 0), (Duration::MAX, Some(Obstacle::Full)));
}

#[test]
fn one_large_record_on_its_way_along_a_line_has_not_stalled() {
    let mut script = crate::bulletins::line(5, true);
    script.write(0, ALL, "", &vec![1; 8_000_000]);
    script.write(0, LATEST, "behind", &[2; 500_000]);
    for second in 0..50 {
        script.run(1);
        let (time, obstacle) = drain_to_last(&script, 0);
        let awaits_first_word = second < 4 && matches!(obstacle, Some(Obstacle::Unknown(_)));
        assert!(awaits_first_word || obstacle.is_none() && !time.is_zero(), "{obstacle:?} at {second} s");
    }
}

#[test]
fn a_paused_node_blames_no_radio_and_dates_the_frames_that_waited_for_it() {
    let mut script = Script::new(3, None);
    script.run(10);
    let (mut socket, paused_at) = (Vec::new(), script.now);
    // Node 0 is paused for a minute, with room for a few frames, and node 2 dies meanwhile.
    while script.now < paused_at + Duration::from_secs(60) {
        script.now += Duration::from_millis(10);
        for node in [1, 2] {
            while let Some(transmit) = script.nodes[node].poll_frame(script.now) {
                if socket.len() < 8 {
                    socket.push((script.now, transmit.frame));
                }
            }
        }
    }
    script.in_range[2] = false;
    for (arrived, frame) in socket {
        script.nodes[0].handle_queued_frame(script.now, arrived, 0, &frame);
    }
    script.run(2);
    let status = script.nodes[0].status(script.now);
    assert!(status.problems.is_empty() && status.peers[0].loss < 0.1, "{status:?}");
    assert!(status.peers[1].last_heard.unwrap() > Duration::from_secs(55), "{status:?}");
}
