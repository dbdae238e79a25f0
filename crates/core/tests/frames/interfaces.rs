//! Interfaces that are radios of their own, with one key.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_core::{Node, Sender, Transmit};
use rille_types::{NodeId, Time};

use crate::pair::Pair;

const INTERFACES: usize = 3;

/// Plays four busy seconds, and returns the first node's frames. `deliver` gives each of those to the second.
fn play(mut deliver: impl FnMut(&mut Node, Time, &Transmit)) -> (Pair, Vec<Transmit>) {
    let (mut pair, mut sent) = (Pair::with_interfaces(1, true, INTERFACES), Vec::new());
    for step in 0..400 {
        if step % 20 == 0 {
            pair.work(700);
        }
        pair.now += Duration::from_millis(10);
        let (now, [first, second]) = (pair.now, &mut pair.nodes);
        while let Some(transmit) = first.poll_frame(now) {
            deliver(second, now, &transmit);
            sent.push(transmit);
        }
        while let Some(transmit) = second.poll_frame(now) {
            first.handle_queued_frame(now, now, transmit.radio, &transmit.frame);
        }
        for node in [first, second] {
            if let Some(commit) = node.poll_commit(now, 1) {
                node.handle_commit(now, commit.run()).unwrap();
            }
            node.check_invariants();
        }
    }
    (pair, sent)
}

#[test]
fn no_nonce_is_used_twice_and_no_frame_counts_again_on_another_interface() {
    let is_fresh = |node: &mut Node, now, radio, frame: &[u8]| {
        node.handle_queued_frame(now, now, radio % INTERFACES, frame) == Some(Sender::Fresh(NodeId(0)))
    };
    let mut counted = Vec::new();
    let (mut pair, sent) = play(|node, now, Transmit { radio, frame, .. }| {
        if is_fresh(node, now, *radio, frame) {
            assert!(!is_fresh(node, now, radio + 1, frame));
            counted.push((*radio, frame.clone()));
        }
    });
    assert_eq!(BTreeSet::from_iter(counted.iter().map(|(radio, _)| radio)).len(), INTERFACES);
    assert!(!counted.iter().any(|(radio, frame)| is_fresh(&mut pair.nodes[1], pair.now, radio + 2, frame)));
    let ticks = |Transmit { frame, .. }: &Transmit| match frame[0] {
        0 => [frame[7], frame[8]],
        _ => [frame[3], frame[2]],
    };
    assert_eq!(BTreeSet::from_iter(sent.iter().map(ticks)).len(), sent.len());
    assert!(!pair.nodes.iter().any(Node::interfaces_overlap));
}

#[test]
fn a_node_notices_that_a_teammate_hears_all_its_interfaces_on_one() {
    let (pair, _) = play(|node, now, transmit| _ = node.handle_frame(now, &transmit.frame));
    assert!(pair.nodes[0].interfaces_overlap());
}

#[test]
fn interfaces_that_count_their_frames_apart_do_not_pass_for_a_lossy_link() {
    let (pair, _) = play(|node, now, transmit| {
        if transmit.radio < 2 {
            node.handle_frame(now, &transmit.frame);
        }
    });
    let loss = pair.nodes[1].status(pair.now).peers[0].loss;
    assert!(loss < 0.5, "{loss}");
}
