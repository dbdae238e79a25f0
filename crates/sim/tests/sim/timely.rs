//! Scenarios in `timely/`, on radios that are slow, crowded or of unknown rate.

use rille_check::{Promise, Report};
use rille_scenario::Scenario;

/// Plays three seeds, which must keep every promise but P6.
fn play_seeds(name: &str) -> [Report; 3] {
    play_first_seeds(name)
}

fn play_first_seeds<const COUNT: usize>(name: &str) -> [Report; COUNT] {
    let path = format!("{}/tests/timely/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let mut scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
    std::array::from_fn(|index| {
        scenario.seed = index as u64 + 1;
        let report = rille_sim::simulate(&scenario).unwrap().report;
        assert!(report.violations_by_promise.keys().all(|promise| *promise == Promise::P6), "{report}");
        report
    })
}

/// These radios lose frames and have time for few tries, so P6 is statistical. A seed has `deliveries` at least.
#[track_caller]
fn assert_late_at_most_once_in(one_in: u64, deliveries: u64, reports: &[Report]) {
    let counts: Vec<_> = reports.iter().map(|report| (report.urgent.late, report.urgent.count)).collect();
    let (late, count) = counts.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(late * one_in <= count && counts.iter().all(|it| it.1 >= deliveries), "{counts:?}");
}

#[test]
fn warnings_are_in_time_on_a_slow_radio_whose_rate_is_measured() {
    assert_late_at_most_once_in(1000, 5000, &play_seeds("slow-radio-on-auto"));
}

#[test]
fn poses_are_in_time_beside_a_backlog_at_a_measured_rate() {
    assert_late_at_most_once_in(2000, 9000, &play_seeds("poses-on-auto"));
}

#[test]
fn beacons_follow_the_measured_rate_without_broadcast() {
    for report in play_seeds("unicast-on-auto") {
        assert!(report.air.busy_share < 0.95 && report.urgent.delay_ms.p99 < Some(400.0), "{report}");
    }
}

#[test]
fn admission_and_bulk_follow_the_measured_rate_down_and_up() {
    let reports = play_seeds("flood-on-auto");
    assert_late_at_most_once_in(1000, 900, &reports);
    for report in reports {
        assert!(report.delivered_share > 0.99, "{report}");
    }
}

#[test]
fn a_link_that_becomes_fast_is_not_held_to_the_rate_of_the_others() {
    for report in play_seeds("dock-on-auto") {
        assert!(report.delivered_share > 0.99, "{report}");
    }
}

/// Those that are late were mostly accepted before the jam showed.
#[test]
fn small_records_are_refused_once_their_frames_jam_the_channel() {
    assert_late_at_most_once_in(8, 1200, &play_seeds("tiny-records-fill-slow-radio"));
    assert_late_at_most_once_in(3, 1200, &play_seeds("../late/small-records-collide-without-broadcast"));
}

#[test]
fn the_table_of_bids_leaves_a_crowd_air_for_its_bulk() {
    for report in play_seeds("crowd-with-hidden-node") {
        assert!(report.delivered_share > 0.31, "{report}");
    }
}

#[test]
fn bulk_takes_the_home_slots_where_those_leave_it_no_bodies() {
    for report in play_seeds("crowd-fills-round-with-homes") {
        assert!(report.delivered_share > 0.4, "{report}");
    }
}

#[test]
fn repeated_answers_about_being_level_leave_a_crowd_air_for_its_bulk() {
    for report in play_seeds("crowd-asks-to-be-level") {
        assert!(report.delivered_share > 0.93, "{report}");
    }
}

#[test]
fn a_measured_rate_is_in_time_from_the_start() {
    for name in ["modem-starts-on-auto", "slow-links-start-on-auto"] {
        assert_late_at_most_once_in(1000, 150, &play_seeds(name));
    }
}

#[test]
fn a_quiet_pair_repeats_its_first_warnings_in_time() {
    assert_late_at_most_once_in(1000, 1, &play_first_seeds::<40>("pair-starts-on-auto"));
}

/// A queue that stands costs more than the few poses that meet its peak.
#[test]
fn the_queue_of_a_link_whose_rate_has_fallen_drains_at_once() {
    let reports = play_seeds("uplink-falls-to-a-quarter");
    assert_late_at_most_once_in(10_000, 900, &reports);
    assert!(reports.iter().all(|report| report.urgent.delay_ms.p95 < Some(150.0)), "{reports:?}");
}

/// Charged as one frame each, floods made 1 to 2% late.
#[test]
fn poses_are_in_time_where_their_floods_nearly_fill_a_mesh() {
    assert_late_at_most_once_in(1000, 4500, &play_seeds("poses-fill-slow-mesh"));
}

/// Charged as one frame each, floods left 0.75 Mbit/s, and made over 1% late.
#[test]
fn a_mesh_that_floods_leaves_its_air_to_pipes() {
    let reports = play_seeds("flooded-mesh");
    assert_late_at_most_once_in(2000, 7000, &reports);
    reports.iter().for_each(|report| assert!(report.goodput_bps > 5e6, "{report}"));
}

/// An open bug, which the known issues list. Without a charge for floods it delivered 1.7%, though 0.4% of its poses were late.
#[test]
#[should_panic(expected = "bulk gets less")]
fn a_mesh_with_long_overhead_leaves_bulk_its_air() {
    let reports = play_seeds("mesh-with-long-overhead");
    assert_late_at_most_once_in(500, 10_000, &reports);
    let share = reports.iter().map(|report| report.delivered_share).sum::<f64>() / 3.0;
    assert!(share > 0.016, "bulk gets less: {share}");
}
