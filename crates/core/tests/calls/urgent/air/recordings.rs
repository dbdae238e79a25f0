//! A recorded frame provokes a greeting, and changes nothing else.

use rille_claims::{Outcome, Request};
use rille_core::Notice;
use rille_types::Policy;

use super::*;

/// The frames that `node` sends in two seconds from a restart.
fn record(team: &mut Script, node: usize) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    team.restart(node);
    play(team, 2000, |from, _, frame| {
        frames.extend((from == node).then(|| frame.to_vec()));
        true
    });
    frames
}

fn has_problem(team: &Script, node: usize, words: &str) -> bool {
    team.nodes[node].problems(team.now).iter().any(|problem| problem.contains(words))
}

#[test]
fn the_frames_of_an_earlier_boot_do_not_stop_a_nodes_claims() {
    for broadcast in [false, true] {
        let (mut team, _) = team(3, broadcast, Policy::All, 2);
        let frames = record(&mut team, 0);
        team.restart(0);
        team.run(6);
        frames.iter().for_each(|frame| _ = team.nodes[0].handle_frame(team.now, frame));
        let call = team.nodes[0].claim(team.now, Request::Claim("task".into())).unwrap();
        team.run(3);
        assert!(team.notices[0].contains(&Notice::Claim(call, Outcome::Granted { fence: 1 })));
    }
}

#[test]
fn two_copies_of_a_node_that_hear_each_other_notice_that_with_or_without_teammates() {
    for with_teammate in [false, true] {
        let (mut team, _) = team(3, true, Policy::All, 2);
        let (mut other, _) = super::team(3, true, Policy::All, 2);
        other.restart(0);
        team.nodes[2] = other.nodes.remove(0);
        play(&mut team, 10_000, |from, to, _| with_teammate || from != 1 && to != 1);
        assert!([0, 2].iter().all(|node| has_problem(&team, *node, "Another robot runs")), "{with_teammate}");
        // A copy that has driven off is still running.
        play(&mut team, 40_000, |_, _, _| false);
        assert!([0, 2].iter().all(|node| has_problem(&team, *node, "Another robot runs")), "{with_teammate}");
    }
}

#[test]
fn the_frames_of_a_boot_with_another_list_of_nodes_do_not_estrange_a_teammate() {
    let (mut team, _) = team(2, true, Policy::All, 2);
    let disk = std::mem::replace(&mut team.disks[1], rille_log::SimDisk::new(9));
    let name = std::mem::replace(&mut team.team.nodes[0], "misspelt".into());
    let frames = record(&mut team, 1);
    team.team.nodes[0] = name;
    team.replace_disk(1, disk);
    team.run(5);
    let before = team.nodes[0].problems(team.now);
    frames.iter().for_each(|frame| _ = team.nodes[0].handle_frame(team.now, frame));
    assert_eq!(team.nodes[0].problems(team.now), before);
}
