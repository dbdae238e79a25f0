//! The channel against figures that can be worked out on paper.

use std::time::Duration;

use rille_radio::{Access, Channel, Dropped, Event, Frame, Mischief, Settings, Speed, Transmission};
use rille_types::{NodeId, NodeSet, Time};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
/// 800 µs, and 1,500 bytes at 1 Mbps.
const FULL_FRAME_US: u64 = 12_800;
const LATER: Time = Time(1 << 40);

fn full(from: NodeId, to: Option<NodeId>, tag: u32) -> Frame<u32> {
    Frame { from, to, payload: vec![0; 1472], tag }
}

fn lossless() -> Settings {
    Settings { loss: 0.0, ..Settings::default() }
}

fn drain(channel: &mut Channel<u32>) -> Vec<Transmission<u32>> {
    std::iter::from_fn(|| channel.poll(LATER))
        .map(|event| match event {
            Event::Sent(sent) => sent,
            Event::Straggler { .. } => panic!("no mischief was asked for"),
        })
        .collect()
}

/// A channel of three on which each of `senders` has queued `count` full frames at time 0.
fn loaded(settings: Settings, senders: &[NodeId], to: Option<NodeId>, count: u32) -> Channel<u32> {
    let mut channel = Channel::new(3, Settings { queue_frames: count as usize, ..settings }, 1);
    for tag in 0..count {
        for &from in senders {
            channel.send(Time::ZERO, full(from, to, tag)).unwrap();
        }
    }
    channel
}

fn share<T>(items: &[T], test: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| test(item)).count() as f64 / items.len() as f64
}

#[track_caller]
fn assert_near(measured: f64, expected: f64) {
    assert!((measured / expected - 1.0).abs() < 0.05, "measured {measured}, expected {expected}");
}

#[test]
fn frames_follow_each_other_and_a_late_poll_costs_no_capacity() {
    let mut channel = loaded(lossless(), &[A], None, 3);
    assert_eq!(channel.poll_at(), Time(FULL_FRAME_US));
    assert_eq!(channel.poll(Time(FULL_FRAME_US - 1)), None);
    let sent: Vec<_> =
        drain(&mut channel).iter().map(|sent| (sent.frame.tag, sent.end.0, sent.heard)).collect();
    let others = NodeSet::from_iter([B, C]);
    assert_eq!(sent, [0, 1, 2].map(|tag| (tag, u64::from(tag + 1) * FULL_FRAME_US, others)));
    assert_eq!(channel.poll_at(), Time::NEVER);
}

#[test]
fn rounding_does_not_slow_a_fast_channel() {
    let mut channel = loaded(Settings { rate_bps: 7_000_000, ..lossless() }, &[A], None, 7000);
    assert!(drain(&mut channel).last().unwrap().end.0.abs_diff(7000 * 800 + 12_000_000) < 10);
}

#[test]
fn a_new_rate_holds_from_the_next_frame() {
    let mut channel = loaded(lossless(), &[A], None, 2);
    channel.set_rate(Time(1), 500_000);
    assert_eq!(drain(&mut channel)[1].end, Time(FULL_FRAME_US + 24_800));
}

#[test]
fn waiting_nodes_are_drawn_evenly_and_at_random() {
    let sent = drain(&mut loaded(lossless(), &[A, B, C], None, 10_000));
    assert_near(share(&sent[..15_000], |sent| sent.frame.from == C), 1.0 / 3.0);
    let pairs: Vec<_> = sent[..15_000].windows(2).collect();
    assert_near(share(&pairs, |pair| pair[0].frame.from == pair[1].frame.from), 1.0 / 3.0);
}

#[test]
fn listeners_lose_frames_independently() {
    let sent = drain(&mut loaded(Settings { loss: 0.3, ..lossless() }, &[A], None, 50_000));
    assert_near(share(&sent, |sent| !sent.heard.contains(B)), 0.3);
    assert_near(share(&sent, |sent| sent.heard.is_empty()), 0.09);
}

#[test]
fn bursts_have_the_stated_mean_and_length() {
    for (loss, run_length) in [(0.2, 4.0), (0.9, 9.0)] {
        let sent = drain(&mut loaded(Settings { loss, loss_burst: 4.0, ..lossless() }, &[A], None, 100_000));
        let lost: Vec<_> = sent.iter().map(|sent| !sent.heard.contains(B)).collect();
        let runs: Vec<_> = lost.chunk_by(|a, b| a == b).filter(|run| run[0]).map(<[_]>::len).collect();
        assert_near(share(&lost, |&lost| lost), loss);
        assert_near(runs.iter().sum::<usize>() as f64 / runs.len() as f64, run_length);
    }
}

#[test]
fn unicast_is_repeated_and_heard_by_its_addressee_alone() {
    let sent = drain(&mut loaded(Settings { loss: 0.5, ..lossless() }, &[A], Some(B), 20_000));
    assert_near(sent.len() as f64, 20_000.0 * 1.875);
    assert_near(share(&sent, |sent| sent.heard.contains(B)), 0.5);
    assert!(sent.iter().all(|sent| !sent.heard.contains(C) && sent.retry <= 3));
    assert!(sent.is_sorted_by_key(|sent| sent.frame.tag));
}

#[test]
fn links_and_their_loss_have_a_direction() {
    let mut channel = loaded(lossless(), &[A, B, C], None, 1);
    channel.set_reach(Time::ZERO, A, NodeSet::EMPTY);
    channel.set_loss(Time::ZERO, B, C, 1.0);
    let mut heard: Vec<_> = drain(&mut channel).iter().map(|sent| (sent.frame.from, sent.heard)).collect();
    heard.sort();
    assert_eq!(heard, [(A, NodeSet::EMPTY), (B, NodeSet::of(A)), (C, NodeSet::from_iter([A, B]))]);
}

#[test]
fn frames_are_dropped_for_each_reason() {
    let mut channel = loaded(Settings { broadcast: false, ..lossless() }, &[A], Some(B), 64);
    assert_eq!(channel.send(Time::ZERO, full(A, Some(B), 0)), Err(Dropped::QueueFull));
    assert_eq!(channel.send(Time::ZERO, full(B, None, 0)), Err(Dropped::NoBroadcast));
    let oversized = Frame { payload: vec![0; 1473], ..full(B, Some(A), 0) };
    assert_eq!(channel.send(Time::ZERO, oversized), Err(Dropped::Oversized));
    channel.set_power(Time::ZERO, C, false);
    assert_eq!(channel.send(Time::ZERO, full(C, Some(A), 0)), Err(Dropped::NoPower));
    assert_eq!(channel.send(Time(FULL_FRAME_US), full(A, Some(B), 0)), Ok(()));
}

#[test]
fn a_power_cut_empties_the_queue_and_spoils_the_frame_on_the_air() {
    let mut channel = loaded(lossless(), &[A], Some(B), 10);
    channel.set_power(Time(FULL_FRAME_US + 1), A, false);
    channel.set_power(Time(FULL_FRAME_US + 2), A, true);
    let heard: Vec<_> = drain(&mut channel).iter().map(|sent| sent.heard).collect();
    assert_eq!(heard, [NodeSet::of(B), NodeSet::EMPTY]);
}

#[test]
fn mischief_repeats_and_delays_but_loses_nothing() {
    let (reorder_by, delay_by) = (Duration::from_millis(50), Duration::from_secs(30));
    let mischief = Mischief { duplicate: 0.2, reorder: 0.1, reorder_by, delay: 0.1, delay_by };
    let mut channel = loaded(Settings { mischief, ..lossless() }, &[A], Some(B), 20_000);
    let mut arrivals = Vec::new();
    while let now = channel.poll_at()
        && now < Time::NEVER
    {
        match channel.poll(now).unwrap() {
            Event::Sent(sent) if sent.delivered.is_empty() => {}
            Event::Sent(Transmission { frame, .. }) | Event::Straggler { frame, .. } => {
                assert!(now <= Time(u64::from(frame.tag + 1) * FULL_FRAME_US) + delay_by);
                arrivals.push(frame.tag);
            }
        }
    }
    assert_near(arrivals.len() as f64 - 20_000.0, 4000.0);
    assert!(!arrivals.is_sorted());
    arrivals.sort();
    arrivals.dedup();
    assert_eq!(arrivals.len(), 20_000);
}

#[test]
fn a_seed_replays() {
    let play = || drain(&mut loaded(Settings::default(), &[A, B, C], None, 200));
    assert_eq!(play(), play());
}

/// When each frame left the air, in microseconds, by its tag.
fn ends(channel: &mut Channel<u32>) -> Vec<u64> {
    let mut sent = drain(channel);
    sent.sort_by_key(|sent| sent.frame.tag);
    sent.iter().map(|sent| sent.end.0).collect()
}

#[test]
fn on_a_duplex_radio_only_frames_of_one_direction_wait_for_each_other() {
    let mut channel = Channel::new(3, Settings { access: Access::Duplex, ..lossless() }, 1);
    let frames = [(A, Some(B)), (B, Some(A)), (A, Some(B)), (A, Some(C)), (A, None), (A, Some(C)), (C, None)];
    for ((from, to), tag) in frames.into_iter().zip(0..) {
        channel.send(Time::ZERO, full(from, to, tag)).unwrap();
    }
    assert_eq!(ends(&mut channel), [1, 1, 2, 1, 3, 4, 1].map(|frames| frames * FULL_FRAME_US));
}

#[test]
fn a_duplex_radio_repeats_a_lost_frame_before_the_next_and_forgets_both_with_its_power() {
    let settings = Settings { access: Access::Duplex, loss: 1.0, ..lossless() };
    let tries: Vec<_> =
        drain(&mut loaded(settings, &[A], Some(B), 2)).iter().map(|sent| sent.frame.tag).collect();
    assert_eq!(tries, [0, 0, 0, 0, 1, 1, 1, 1]);

    let mut channel = loaded(Settings { loss: 0.0, ..settings }, &[A], Some(B), 2);
    [false, true].into_iter().for_each(|on| channel.set_power(Time(10), A, on));
    channel.send(Time(10), full(A, Some(B), 7)).unwrap();
    let heard: Vec<_> =
        drain(&mut channel).iter().map(|sent| (sent.frame.tag, sent.end.0, sent.heard.len())).collect();
    assert_eq!(heard, [(0, FULL_FRAME_US, 0), (7, 2 * FULL_FRAME_US, 1)]);
}

#[test]
fn headers_take_airtime_and_count_towards_the_mtu() {
    let mut channel = loaded(Settings { header_bytes: 3, ..lossless() }, &[A], None, 1);
    assert_eq!(ends(&mut channel), [FULL_FRAME_US - 25 * 8]);
    let mut channel = Channel::new(3, Settings { header_bytes: 29, ..lossless() }, 1);
    assert_eq!(channel.send(Time::ZERO, full(A, None, 0)), Err(Dropped::Oversized));
}

/// 150 µs, and 1,500 bytes in 240 µs.
const FAST: Speed = Speed { rate_bps: 50_000_000, frame_overhead: Duration::from_micros(150) };

#[test]
fn only_unicast_frames_on_a_fast_link_are_fast_and_they_share_the_channel() {
    let mut channel = Channel::new(3, lossless(), 1);
    channel.set_speeds(Time::ZERO, &[([B, A], FAST)]);
    assert_eq!(channel.unheard_until(Time::ZERO), Time(155));
    for (to, tag) in [Some(B), None, Some(C), Some(B)].into_iter().zip(0..) {
        channel.send(Time::ZERO, full(A, to, tag)).unwrap();
    }
    channel.set_speeds(Time(1000), &[]);
    assert_eq!(ends(&mut channel), [0, 1, 2, 3].map(|slow| 390 + slow * FULL_FRAME_US));
}

#[test]
fn a_fast_link_contends_in_its_own_slots_and_starves_no_broadcast() {
    let settings = Settings { access: Access::CarrierSense, queue_frames: 2000, ..lossless() };
    let mut channel = Channel::new(3, settings, 1);
    channel.set_speeds(Time::ZERO, &[([A, B], FAST)]);
    (0..2000).for_each(|tag| channel.send(Time::ZERO, full(A, Some(B), tag)).unwrap());
    channel.send(Time::ZERO, full(C, None, 2000)).unwrap();
    let ends = ends(&mut channel);
    // As on any link, the acknowledgement takes two fifths of the overhead more.
    assert_near(ends[1999] as f64, 2000.0 * (390.0 + 60.0) + FULL_FRAME_US as f64);
    assert!(ends[ends.len() - 1] < 3 * FULL_FRAME_US);
}
