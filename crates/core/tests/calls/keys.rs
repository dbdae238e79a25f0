//! Changing the team's key.

use std::time::Duration;

use rille_types::{TeamKey, TeamKeys};

use crate::team::{LATEST, Script};

const OLD: u8 = 7;
const NEW: u8 = 8;

fn give(team: &mut Script, node: usize, current: u8, old: Option<u8>) {
    let keys = TeamKeys { current: TeamKey([current; 32]), old: old.map(|old| TeamKey([old; 32])) };
    team.nodes[node].set_keys(team.now, &keys);
}

/// Has every node write `key`, and returns whose values `node` then has.
fn heard_by(team: &mut Script, node: usize, key: &str) -> Vec<usize> {
    let size = team.nodes.len();
    (0..size).for_each(|writer| _ = team.write(writer, LATEST, &format!("{key}{writer}"), b"x"));
    team.run(5);
    (0..size).filter(|writer| team.get(node, LATEST, &format!("{key}{writer}")).is_some()).collect()
}

/// The next frame of a node, with its copy. Nobody hears them.
fn next_frames(team: &mut Script, node: usize) -> Vec<Vec<u8>> {
    let mut poll = || {
        team.now += Duration::from_millis(1);
        std::iter::from_fn(|| Some(team.nodes[node].poll_frame(team.now)?.frame)).collect::<Vec<_>>()
    };
    (0..60_000).map(|_| poll()).find(|frames| !frames.is_empty()).unwrap()
}

#[test]
fn a_node_with_both_keys_joins_those_with_one_until_it_forgets_the_old() {
    for mut team in [Script::new(3, None), Script::new(3, None).without_broadcast()] {
        give(&mut team, 1, NEW, Some(OLD));
        give(&mut team, 2, NEW, None);
        assert_eq!(heard_by(&mut team, 0, "a"), [0, 1, 2]);
        assert_eq!(heard_by(&mut team, 2, "b"), [0, 1, 2]);
        assert!(team.nodes[1].problems(team.now).concat().contains(r#"missing on "n0","#));
        give(&mut team, 1, NEW, None);
        assert_eq!(heard_by(&mut team, 0, "c"), [0]);
        assert_eq!(heard_by(&mut team, 1, "d"), [1, 2]);
    }
}

#[test]
fn a_change_loses_no_frame_and_sends_none_twice() {
    for mut team in [Script::new(3, None), Script::new(3, None).without_broadcast()] {
        team.run(3);
        for old in [Some(OLD), None] {
            for node in 0..3 {
                give(&mut team, node, NEW, old);
                assert_eq!(heard_by(&mut team, node, &format!("{old:?}{node}")), [0, 1, 2]);
            }
        }
        for counters in team.nodes.iter().map(|node| node.counters()) {
            assert_eq!((counters.frames_rejected, counters.frames_replayed), (0, 0));
        }
    }
}

#[test]
fn nodes_that_were_given_different_new_keys_go_on_with_the_old() {
    let mut team = Script::new(2, None);
    give(&mut team, 0, NEW, Some(OLD));
    give(&mut team, 1, NEW + 1, Some(OLD));
    assert_eq!(heard_by(&mut team, 0, "a"), [0, 1]);
    assert!(team.nodes[0].problems(team.now).concat().contains(r#"missing on "n1","#));
}

#[test]
fn a_recording_under_the_old_key_does_not_cut_off_its_sender() {
    let mut team = Script::new(2, None);
    team.run(1);
    let recording = next_frames(&mut team, 1).remove(0);
    team.restart(1);
    give(&mut team, 0, NEW, Some(OLD));
    give(&mut team, 1, NEW, None);
    team.run(3);
    team.nodes[0].handle_frame(team.now, &recording);
    let frames = next_frames(&mut team, 0);
    assert!(frames.iter().any(|frame| team.nodes[1].handle_frame(team.now, frame).is_some()));
}
