//! Radios that forward, against figures that can be worked out on paper.

use std::time::Duration;

use rille_radio::{Access, Channel, Event, Frame, Routing, Settings, Speed, Transmission};
use rille_types::{NodeId, NodeSet, Time};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const D: NodeId = NodeId(3);
const LINE: [[NodeId; 2]; 3] = [[A, B], [B, C], [C, D]];
const MESH: Routing = Routing::Mesh { flood_copies: 1 };
/// 800 µs, and 1,500 bytes at 1 Mbps.
const FULL_FRAME_US: u64 = 12_800;
const HOP_LATENCY_US: u64 = 500;

fn lossless(routing: Routing) -> Settings {
    Settings { loss: 0.0, routing, ..Settings::default() }
}

fn linked(settings: Settings, links: &[[NodeId; 2]]) -> Channel<()> {
    let mut channel = Channel::new(4, settings, 1);
    for node in [A, B, C, D] {
        let own = links.iter().filter(|link| link.contains(&node));
        channel.set_reach(Time::ZERO, node, own.flatten().copied().collect());
    }
    channel
}

fn full(from: NodeId, to: Option<NodeId>) -> Frame<()> {
    Frame { from, to, payload: vec![0; 1472], tag: () }
}

/// The hops that follow, and who gets a frame when.
fn play(mut channel: Channel<()>, frame: Frame<()>) -> (Vec<Transmission<()>>, Vec<(NodeId, u64)>) {
    channel.send(Time::ZERO, frame).unwrap();
    let (mut hops, mut arrivals) = (Vec::new(), Vec::new());
    while channel.poll_at() != Time::NEVER {
        let now = channel.poll_at().0;
        match channel.poll(Time(now)) {
            Some(Event::Sent(hop)) => {
                arrivals.extend(hop.delivered.iter().map(|node| (node, now)));
                hops.push(hop);
            }
            Some(Event::Straggler { to, .. }) => arrivals.push((to, now)),
            None => {}
        }
    }
    (hops, arrivals)
}

fn heard(hops: &[Transmission<()>]) -> Vec<NodeSet> {
    hops.iter().map(|hop| hop.heard).collect()
}

#[test]
fn unicast_crosses_a_line_unseen_and_pays_latency_once() {
    let settings = Settings { latency: Duration::from_millis(7), ..lossless(MESH) };
    let (hops, arrivals) = play(linked(settings, &LINE), full(A, Some(D)));
    assert_eq!(heard(&hops), [B, C, D].map(NodeSet::of));
    assert_eq!(arrivals, [(D, 3 * FULL_FRAME_US + 2 * HOP_LATENCY_US + 7000)]);
    assert!(hops.iter().all(|hop| (hop.frame.from, hop.frame.to) == (A, Some(D))));
}

#[test]
fn unicast_takes_the_path_of_least_air_and_else_the_first_listed() {
    let diamond = [[A, B], [A, C], [B, D], [C, D]];
    let path = |links: &[[NodeId; 2]], fast: &[[NodeId; 2]]| {
        let mut channel = linked(lossless(MESH), links);
        let speed = Speed { rate_bps: 20_000_000, frame_overhead: Duration::ZERO };
        channel.set_speeds(Time::ZERO, &fast.iter().map(|link| (*link, speed)).collect::<Vec<_>>());
        heard(&play(channel, full(A, Some(D))).0)
    };
    assert_eq!(path(&diamond, &[]), [B, D].map(NodeSet::of));
    assert_eq!(path(&diamond, &[[C, D]]), [C, D].map(NodeSet::of));
    assert_eq!(path(&[&LINE[..], &[[A, D]]].concat(), &LINE), [B, C, D].map(NodeSet::of));
}

#[test]
fn without_a_path_that_works_both_ways_a_frame_takes_no_air() {
    let mut unpowered = linked(lossless(MESH), &LINE);
    unpowered.set_power(Time::ZERO, C, false);
    let mut one_way = linked(lossless(MESH), &LINE);
    one_way.set_reach(Time::ZERO, D, NodeSet::EMPTY);
    for channel in [unpowered, one_way] {
        assert!(play(channel, full(A, Some(D))).0.is_empty());
    }
}

#[test]
fn every_radio_repeats_a_flood_and_every_other_node_gets_it_once() {
    for access in [Access::Queue, Access::Duplex, Access::CarrierSense] {
        let settings = Settings { access, ..lossless(Routing::Mesh { flood_copies: 3 }) };
        let (hops, arrivals) = play(linked(settings, &LINE), full(A, None));
        assert_eq!(hops.len(), 4 * 3, "{access:?}");
        assert_eq!(hops.iter().map(|hop| (hop.heard - hop.had).len()).sum::<usize>(), 3, "{access:?}");
        assert_eq!(arrivals.iter().map(|(node, _)| *node).collect::<Vec<_>>(), [B, C, D], "{access:?}");
    }
}

#[test]
fn everything_goes_through_a_hub() {
    let channel = || Channel::new(4, lossless(Routing::Hub(B)), 1);
    let (up, down) = (FULL_FRAME_US, 2 * FULL_FRAME_US + HOP_LATENCY_US);
    assert_eq!(play(channel(), full(A, Some(B))).1, [(B, up)]);
    assert_eq!(play(channel(), full(A, Some(C))).1, [(C, down)]);
    assert_eq!(play(channel(), full(A, None)).1, [(B, up), (C, down), (D, down)]);
    assert_eq!(play(channel(), full(B, None)).1, [(A, up), (C, up), (D, up)]);
    let (hops, arrivals) = play(linked(lossless(Routing::Hub(B)), &LINE), full(C, Some(D)));
    assert_eq!((hops.len(), arrivals), (1 + 4, Vec::new()), "up once, and each try down");
}

#[test]
fn a_forwarder_with_a_full_queue_drops_the_hop() {
    let settings = Settings { access: Access::Duplex, queue_frames: 2, ..lossless(MESH) };
    let mut channel = linked(settings, &LINE);
    let slow = Speed { rate_bps: 1000, frame_overhead: Duration::ZERO };
    channel.set_speeds(Time::ZERO, &[([B, C], slow)]);
    (0..2).for_each(|_| channel.send(Time::ZERO, full(B, Some(C))).unwrap());
    let (hops, arrivals) = play(channel, full(A, Some(C)));
    assert_eq!(hops.iter().map(|hop| hop.forwarders_drops).collect::<Vec<_>>(), [1, 0, 0]);
    assert_eq!(arrivals.len(), 2);
}
