//! Each expected value is worked out in the test from the definition.

use std::time::Duration;

use rille_check::{Counters, Frame, FrameBytes, Observation, Phase, Process};

use crate::story::*;

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found - expected).abs() < 1e-5, "{found} is not {expected}");
}

#[test]
fn shares_goodput_and_delay_of_an_all_type() {
    let mut story = Story::new();
    story.write_sized(A, FINDING, 9000, Phase::History);
    let backlog = story.write_sized(A, FINDING, 1000, Phase::Backlog);
    story.write_sized(A, DIARY, 5000, Phase::Run);
    story.at(10.5).deliver(&backlog, &[A, B]);
    let other = story.at(50.5).write_sized(B, FINDING, 500, Phase::Run);
    story.deliver(&other, &[A, B, C]);
    story.at(80.0).link(&[]);
    story.at(120.0).deliver(&backlog, &[C]);
    let report = story.finish();

    // Samples 1 to 10 have nothing, 11 to 50 have 1000 of 2000, and 51 to 100 have 2000 of 3000.
    assert_near(report.picture_share, (40.0 * 0.5 + 50.0 * 2.0 / 3.0) / 100.0);
    assert_near(report.delivered_share, 2.0 / 3.0);
    assert_near(report.worst_node_share, 500.0 / 1500.0);
    assert_eq!((report.worst_pair_share, report.settle_s), (0.0, 20.0));
    assert_eq!(report.goodput_bps, 2000.0 * 8.0 / 80.0);
    let delay = report.types["finding"].delay_ms;
    assert_eq!((delay.count, delay.p50, delay.max), (4, Some(0.0), Some(120_000.0)));
    assert_eq!(report.types.keys().collect::<Vec<_>>(), ["finding", "tile"]);
}

#[test]
fn only_the_newest_version_counts_and_types_weigh_equally() {
    let mut story = Story::unsettled();
    let first = story.at(0.5).write_sized(A, TILE, 1000, Phase::Run);
    story.deliver(&first, &[B, C]);
    let second = story.at(20.5).write_sized(A, TILE, 2000, Phase::Run);
    let third = story.at(30.5).write_sized(A, TILE, 3000, Phase::Run);
    story.at(35.5).deliver(&second, &[C]);
    story.at(40.5).deliver(&third, &[B]);
    let finding = story.at(60.5).write_sized(A, FINDING, 10, Phase::Run);
    story.deliver(&finding, &[B, C]);
    let report = story.finish();

    // Tiles: all for 20 samples, none for 20, then half. Findings are owed, and whole, for the last 40.
    assert_near(report.picture_share, (20.0 + 20.0 * 0.5 + 40.0 * 0.75) / 100.0);
    assert_near(report.delivered_share, 3020.0 / 6020.0);
    let tile = &report.types["tile"];
    assert_eq!((tile.delivered_share, tile.owed_bytes), (0.5, 6000));
    // B lacks a version from 20.5 s to 40.5 s. C lacks one from 20.5 s, and after 35.5 s the one of 30.5 s.
    let age = (20.0 * 10.0 + 15.0 * 7.5 + 65.0 * 37.5) / 100.0;
    assert_eq!(
        (report.picture_age_s, tile.age_s, report.types["finding"].age_s),
        (Some(age), Some(age), None)
    );
    // 0, 0, 10, 15 and 20 s, and one that never came.
    assert_eq!((tile.delay_ms.count, tile.delay_ms.p50, tile.delay_ms.p95), (6, Some(10_000.0), None));
}

#[test]
fn records_that_come_again_after_a_wipe_count_once() {
    let mut story = Story::unsettled();
    let record = story.write(A, FINDING);
    story.deliver(&record, &[B]);
    story.at(5.0).wipe(B);
    story.deliver(&record, &[B]);
    assert_eq!(story.finish().delivered_share, 0.5);
}

#[test]
fn percentiles_take_the_nearest_rank_and_are_at_most_one_percent_high() {
    let mut story = Story::unsettled();
    let records: Vec<_> = (0..1000).map(|_| story.write(A, FINDING)).collect();
    for (record, step) in records.iter().zip(1..) {
        story.at(f64::from(step) * 0.0123).deliver(record, &[B, C]);
    }
    let delay = story.finish().types["finding"].delay_ms;
    // The true values are 6150, 11685, 12177, 12287.7 and 12300.
    let expected = [6150.0, 11_700.0, 12_200.0, 12_300.0, 12_300.0].map(Some);
    assert_eq!([delay.p50, delay.p95, delay.p99, delay.p999, delay.max], expected);
}

#[test]
fn the_account_of_the_air_adds_up_whoever_tells_the_parts() {
    let parts = FrameBytes { header: 22, control: 50, urgent: 100, bulk: 800 };
    for labelled in [true, false] {
        let mut story = Story::unsettled();
        story.write_sized(A, FINDING, 500_000, Phase::Run);
        // 1000 bytes at 1 Mbit/s take 8 ms.
        let (airtime, overhead) = (Duration::from_millis(10), Duration::from_millis(2));
        let frame = Frame {
            radio: 0,
            payload_bytes: 972,
            header_bytes: 28,
            airtime,
            overhead,
            listeners: 2,
            collided: 0,
            heard: 2,
            had: 0,
            parts: labelled.then_some(parts),
        };
        for index in 0..1000 {
            let (heard, collided) = (2 - (index % 2) as u8, u8::from(index % 8 == 1));
            story.at(f64::from(index) * 0.02).observe(Observation::Frame(Frame { heard, collided, ..frame }));
        }
        story.at(20.0).link(&[]);
        story.at(30.0).observe(Observation::Frame(Frame { listeners: 0, heard: 0, ..frame }));
        let counters =
            Counters { sent: parts, bulk_useful: 7, bulk_duplicate: 2, bulk_undecodable: 1, device_bytes: 9 };
        story.observe(Observation::Counters(A, counters));
        let report = story.finish();

        let air = report.air;
        assert_eq!((air.bytes, air.amplification, air.control_share), (1_001_000, 2.002, 0.05));
        assert_eq!((air.usable_s, air.busy_share, air.collided_share), (20.0, 0.5, 0.0625));
        // Of the 20 s, bulk took 6.4 s, of which a quarter was missed, and a quarter of that through collisions.
        let seconds = [4.8 * 0.7, 4.8 * 0.2, 4.8 * 0.1, 1.2, 0.4, 0.4, 2.0, 0.8, 0.4, 10.0];
        for ((_, share), seconds) in air.account.parts().into_iter().zip(seconds) {
            assert_near(share, seconds / 20.0);
        }
        assert_eq!((report.nodes.device_bytes["a"], report.nodes.max_rss_mb), (9, None));
    }
}

#[test]
fn process_figures() {
    let mut story = Story::new();
    for (node, megabytes, cpu, running, start) in [(A, 20, 1, 100, 30), (B, 10, 2, 50, 80)] {
        let (cpu, running) = (Duration::from_secs(cpu), Duration::from_secs(running));
        let max_start = Duration::from_millis(start);
        story.observe(Observation::Process(
            node,
            Process { max_rss_bytes: megabytes * 1_000_000, cpu, running, max_start },
        ));
    }
    let nodes = story.finish().nodes;
    assert_eq!([nodes.max_rss_mb, nodes.mean_cpu_percent, nodes.max_start_ms], [20.0, 2.0, 80.0].map(Some));
}
