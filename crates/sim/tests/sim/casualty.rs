//! The busiest sender dies during its turn, while the channel is full.

use std::time::Duration;

use crate::common::*;
use rille_scenario::Scenario;
use rille_sim::Simulation;
use rille_types::{NodeId, Time};

const VICTIM: NodeId = NodeId(0);
const STEP: Duration = Duration::from_millis(10);
/// The team has found its pace by then.
const WARM_UP_SECONDS: u64 = 8;
/// A rate is taken over this long, which is about 40 full frames.
const WINDOW: Duration = Duration::from_millis(500);

/// Everybody has more to send than the channel can carry, and the victim's records come first.
fn peak_traffic(seed: u64, fault: &str) -> Scenario {
    let body = format!(
        r#"duration = "14s"
        seed = {seed}
        load = [
          {{ type = "pose", nodes = ["a", "b", "c", "d", "e", "f"], every = "100ms", arrivals = "periodic", bytes = 56 }},
          {{ type = "warning", nodes = ["a", "b", "c", "d", "e", "f"], every = "1s", bytes = 96 }},
          {{ type = "finding", nodes = ["a"], backlog = 1000, bytes = 3000 }},
          {{ type = "tile", nodes = ["b", "c", "d", "e", "f", "g", "h"], backlog = 20, bytes = 30000 }},
        ]
        fault = [{fault}]"#
    );
    scenario("abcdefgh", &body)
}

/// An instant at which the victim has just given bulk to its radio.
fn during_its_turn(seed: u64) -> Time {
    let mut simulation = start(&peak_traffic(seed, ""));
    let mut sent_by = |at| {
        simulation.run_until(at);
        simulation.status(VICTIM).unwrap().counters.sent.bulk
    };
    let warm = seconds(WARM_UP_SECONDS);
    let before = sent_by(warm);
    (1..1000)
        .map(|ms| warm + Duration::from_millis(ms))
        .find(|&at| sent_by(at) > before)
        .expect("it has turns")
}

/// The new bulk bytes that the others have received by `at`.
fn received_by(simulation: &mut Simulation, at: Time) -> u64 {
    simulation.run_until(at);
    (1..8).map(|node| simulation.status(NodeId(node)).unwrap().counters.bulk_useful).sum()
}

/// How long after the death the first window begins in which bulk flows at two thirds of its former rate or more.
fn time_to_resume(seed: u64) -> Duration {
    let death = during_its_turn(seed);
    let fault = format!(r#"{{ at = "{}us", node = "a", kind = "kill", for = "1m" }}"#, death.0);
    let mut simulation = start(&peak_traffic(seed, &fault));
    let earlier = received_by(&mut simulation, Time(death.0 - 4 * WINDOW.as_micros() as u64));
    let totals: Vec<_> = (0..400).map(|step| received_by(&mut simulation, death + STEP * step)).collect();
    let former = (totals[0] - earlier) / 4;
    assert!(former > 200_000, "only {former} bytes a window arrived before the death");
    let report = finish(simulation);
    assert!(report.urgent.count > 0 && report.urgent.late == 0, "{report}");
    let mut windows = totals.windows(WINDOW.div_duration_f64(STEP) as usize + 1);
    let resumed = windows.position(|window| window[window.len() - 1] - window[0] >= former * 2 / 3);
    resumed.map_or(Duration::MAX, |steps| STEP * steps as u32)
}

#[test]
fn bulk_resumes_within_a_second_and_no_urgent_record_is_late() {
    let times: Vec<_> = (1..=8).map(time_to_resume).collect();
    assert!(times.iter().all(|&time| time <= Duration::from_secs(1)), "{times:?}");
}
