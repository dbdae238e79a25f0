//! On `"auto"`, a slow bridge or a shaper on a fast network leaves warnings in time.

use rille_check::Report;

use crate::common::*;

/// The deliveries that one queue of just over the deadline makes late. That is an open bug, which `shaper-with-large-burst` shows.
const FIRST_QUEUE: u64 = 8;

/// Four nodes on 100 Mbit/s write warnings, and `writers` a backlog, for 20 s from the third on. Of about 11,000 deliveries,
/// `most_late` may be late. Over a thousand are if the rate of single frames is believed.
fn play_seeds(writers: &str, shaper: &str, most_late: u64) -> [Report; 12] {
    let reports = std::array::from_fn(|index| {
        let seed = index + 1;
        let body = format!(
            r#"seed = {seed}
            duration = "23s"
            check_deadline = false
            radio = {{ declared = false, rate_bps = 100_000_000, frame_overhead_us = 10, loss = 0, queue_frames = 200, shapers = [{{ {shaper} }}] }}
            load = [
              {{ type = "warning", nodes = ["a", "b", "c", "d"], every = "300ms", bytes = 100 }},
              {{ type = "tile", nodes = [{writers}], bytes = 200_000, every = "20ms", from = "3s", until = "4s" }},
            ]"#
        );
        let report = play(&scenario("abcd", &body));
        assert!(report.urgent.count > 700, "{report}");
        report
    });
    let late = reports.each_ref().map(|report| report.urgent.late);
    assert!(late.iter().sum::<u64>() <= most_late, "{shaper}: {late:?} are late");
    reports
}

/// The others get their bulk by pipes, and the node behind the bridge by broadcast.
#[test]
fn fast_teammates_do_not_jam_a_slow_bridge() {
    for (writers, rate, burst) in [(r#""a""#, 1e6, 1600), (r#""a", "b""#, 1e6, 0), (r#""a""#, 3e5, 1600)] {
        let shaper = format!(
            r#"to = ["d"], from = ["d"], rate_bps = {rate}, burst_bytes = {burst}, queue_bytes = 150_000"#
        );
        // Below the nominal rate, the first frames of a backlog can still be too many. The known issues list that.
        let reports = play_seeds(writers, &shaper, if rate < 1e6 { FIRST_QUEUE } else { 1 });
        for report in &reports {
            let slow_bps =
                report.worst_node_share * report.types["tile"].owed_bytes as f64 / 3.0 * 8.0 / 20.0;
            assert!(report.goodput_bps > 4e6 && slow_bps > rate * 0.2, "{shaper}: {slow_bps}\n{report}");
        }
        // Single runs have 4.4 to 9 Mbit/s with one writer.
        let goodput = reports.iter().map(|report| report.goodput_bps).sum::<f64>() / reports.len() as f64;
        assert!(goodput > 5.8e6, "{shaper}: {goodput}");
    }
}

#[test]
fn a_shapers_burst_is_not_taken_for_its_rate() {
    for (writers, burst) in [(r#""b", "c", "d""#, 64_000), (r#""b""#, 128_000)] {
        let shaper = format!(
            r#"to = ["a", "b", "c", "d"], rate_bps = 1_000_000, burst_bytes = {burst}, queue_bytes = 250_000"#
        );
        for report in play_seeds(writers, &shaper, FIRST_QUEUE) {
            assert!(report.goodput_bps > 1.2e6, "{shaper}\n{report}");
        }
    }
}
