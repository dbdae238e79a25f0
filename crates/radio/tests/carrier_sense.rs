//! Carrier sense and delays, against 802.11's arithmetic.

use std::time::Duration;

use rille_radio::{Access, Channel, Event, Frame, Settings, Transmission};
use rille_types::{NodeId, NodeSet, Time};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const COUNT: u32 = 4000;

fn wifi() -> Settings {
    Settings { access: Access::CarrierSense, loss: 0.0, queue_frames: COUNT as usize, ..Settings::default() }
}

/// Nodes in a row, each of which reaches only the next on either side.
fn row(nodes: u8, settings: Settings, seed: u64) -> Channel<u32> {
    let mut channel = Channel::new(nodes.into(), settings, seed);
    for node in 0..nodes {
        let reach = (0..nodes).filter(|other| other.abs_diff(node) == 1).map(NodeId).collect();
        channel.set_reach(Time::ZERO, NodeId(node), reach);
    }
    channel
}

fn send(channel: &mut Channel<u32>, at: Time, from: NodeId, to: Option<NodeId>, count: u32) {
    for tag in 0..count {
        channel.send(at, Frame { from, to, payload: vec![0; 1472], tag }).unwrap();
    }
}

/// Every event, polled when it is due.
fn play(mut channel: Channel<u32>) -> Vec<(Time, Event<u32>)> {
    let mut events = Vec::new();
    while let now = channel.poll_at()
        && now < Time::NEVER
    {
        events.extend(channel.poll(now).map(|event| (now, event)));
    }
    events
}

fn transmissions(channel: Channel<u32>) -> Vec<Transmission<u32>> {
    let sent = |(now, event)| match event {
        Event::Sent(sent) if sent.end == now => sent,
        other => panic!("{other:?} came at {now:?}"),
    };
    play(channel).into_iter().map(sent).collect()
}

fn frames_a_second(sent: &[Transmission<u32>]) -> f64 {
    sent.len() as f64 * 1e6 / sent.last().unwrap().end.0 as f64
}

#[track_caller]
fn assert_near(measured: f64, expected: f64, tolerance: f64) {
    assert!((measured / expected - 1.0).abs() < tolerance, "measured {measured}, expected {expected}");
}

#[test]
fn a_lone_sender_gets_the_rate_of_802_11b() {
    for (to, expected) in [(None, 77.9), (Some(B), 76.0)] {
        let mut channel = row(2, wifi(), 1);
        send(&mut channel, Time::ZERO, A, to, COUNT);
        assert_near(frames_a_second(&transmissions(channel)), expected, 0.01);
    }
}

#[test]
fn senders_in_range_collide_only_in_the_same_slot() {
    let mut channel = Channel::new(8, wifi(), 1);
    (1..8).for_each(|node| send(&mut channel, Time::ZERO, NodeId(node), None, COUNT));
    let sent = transmissions(channel);
    let collided = sent.iter().filter(|sent| sent.collided.contains(A)).count();
    // Each of the six others starts in a slot with chance 2/33, and a few frames are strong enough to survive.
    assert_near(collided as f64 / sent.len() as f64, 0.29, 0.15);
}

#[test]
fn hidden_senders_destroy_each_other_and_far_ones_share_the_air() {
    for (other, is_hidden) in [(C, true), (NodeId(3), false)] {
        let mut channel = row(4, wifi(), 1);
        [A, other].into_iter().for_each(|from| send(&mut channel, Time::ZERO, from, None, COUNT));
        let sent = transmissions(channel);
        assert_near(frames_a_second(&sent), 2.0 * 77.9, 0.01);
        let heard = sent.iter().filter(|sent| sent.heard.contains(B)).count() as u32;
        // At best the stronger of two hidden senders gets through.
        assert!(if is_hidden { heard <= COUNT + 10 } else { heard == COUNT }, "{heard}");
        assert_eq!(sent.iter().any(|sent| sent.collided.contains(B)), is_hidden);
    }
}

#[test]
fn the_first_frame_survives_unless_the_second_is_much_stronger() {
    let mut survived = [0.0; 2];
    for seed in 0..2000 {
        let mut channel = row(3, wifi(), seed);
        send(&mut channel, Time::ZERO, A, None, 1);
        send(&mut channel, Time(5000), C, None, 1);
        for (count, sent) in survived.iter_mut().zip(transmissions(channel)) {
            *count += sent.heard.len() as f64;
        }
    }
    // Of two signals within 12 dB, the second is 4.5 dB stronger with chance (7.5 / 12)² / 2.
    assert_near(survived[0] / 2000.0, 0.805, 0.04);
    assert_eq!(survived[1], 0.0);
}

#[test]
fn unicast_is_retried_until_it_is_acknowledged_and_delivered_once() {
    let mut channel = row(2, Settings { loss: 0.5, ..wifi() }, 1);
    send(&mut channel, Time::ZERO, A, Some(B), COUNT);
    let sent = transmissions(channel);
    assert_near(sent.len() as f64 / f64::from(COUNT), 1.875, 0.03);

    // No acknowledgement gets back over a link that works one way.
    let mut channel = row(2, wifi(), 1);
    channel.set_reach(Time::ZERO, B, NodeSet::EMPTY);
    send(&mut channel, Time::ZERO, A, Some(B), 2);
    let tries: Vec<_> =
        transmissions(channel).iter().map(|sent| (sent.retry, sent.delivered.len())).collect();
    assert_eq!(tries, [(0, 1), (1, 0), (2, 0), (3, 0)].repeat(2));
}

#[test]
fn a_power_cut_takes_the_frame_on_the_air_and_leaves_the_radio_working() {
    let mut channel = row(2, wifi(), 1);
    send(&mut channel, Time::ZERO, A, Some(B), 3);
    channel.set_power(Time(5000), A, false);
    channel.set_power(Time(6000), A, true);
    send(&mut channel, Time(6000), A, Some(B), 1);
    assert_eq!(
        transmissions(channel).iter().map(|sent| sent.delivered).collect::<Vec<_>>(),
        [NodeSet::of(B)]
    );
}

#[test]
fn delays_keep_the_order_and_take_no_airtime() {
    let [latency, jitter, send_jitter] = [100, 50, 30].map(Duration::from_millis);
    for access in [Access::Queue, Access::CarrierSense] {
        let mut channel = row(2, Settings { access, latency, jitter, send_jitter, ..wifi() }, 1);
        send(&mut channel, Time::ZERO, A, None, COUNT);
        let (mut sent, mut delays) = (Vec::new(), Vec::new());
        for (now, event) in play(channel) {
            match event {
                Event::Sent(transmission) => sent.push(transmission),
                Event::Straggler { frame, .. } => {
                    assert_eq!(frame.tag as usize, delays.len());
                    delays.push(now - sent[delays.len()].end);
                }
            }
        }
        assert!(sent.iter().all(|sent| sent.heard == NodeSet::of(B) && sent.delivered.is_empty()));
        assert_near(frames_a_second(&sent), 77.9, 0.01);
        assert_eq!(delays.len(), sent.len());
        assert!(delays.iter().all(|delay| (latency..=latency + jitter).contains(delay)));
        assert!(delays.iter().any(|&delay| delay > latency + jitter * 9 / 10));
    }
}

#[test]
fn send_jitter_holds_a_frame_back_from_the_radio() {
    let send_jitter = Duration::from_millis(100);
    for access in [Access::Queue, Access::CarrierSense] {
        let end = |seed| {
            let mut channel = row(2, Settings { access, send_jitter, ..wifi() }, seed);
            send(&mut channel, Time::ZERO, A, None, 1);
            transmissions(channel)[0].end.0 as f64
        };
        assert_near((0..2000).map(end).sum::<f64>() / 2000.0, 50_000.0 + 12_800.0, 0.03);
    }
}
