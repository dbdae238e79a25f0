//! What it costs the halves of a team to find out what the other lacks.

use std::time::Duration;

use crate::common::*;
use rille_core::Counters;
use rille_sim::Simulation;
use rille_types::{NodeId, Time};

const MEETING_SECONDS: u64 = 60;

fn counters_at(simulation: &mut Simulation, at: Time) -> Vec<Counters> {
    simulation.run_until(at);
    (0..8).map(|node| simulation.status(NodeId(node)).unwrap().counters).collect()
}

/// Two halves with `history` records of each node in common write apart, and then meet.
fn meet_cheaply_and_soon(history: u32) {
    let body = format!(
        r#"duration = "70s"
        settle = "1m"
        topology = [
          {{ at = "0s", groups = [["a", "b", "c", "d"], ["e", "f", "g", "h"]] }},
          {{ at = "{MEETING_SECONDS}s", groups = [["a", "b", "c", "d", "e", "f", "g", "h"]] }},
        ]
        [[load]]
        type = "finding"
        nodes = ["a", "b", "c", "d", "e", "f", "g", "h"]
        every = "125ms"
        bytes = [24, 72]
        history = {history}
        until = "50s""#
    );
    let mut simulation = start(&scenario("abcdefgh", &body));
    let meeting = seconds(MEETING_SECONDS);
    let before = counters_at(&mut simulation, meeting);
    let soon = counters_at(&mut simulation, meeting + Duration::from_secs(1));
    assert!(before.iter().zip(&soon).any(|(before, soon)| soon.bulk_useful > before.bulk_useful));

    // By then all that was missing has come, so this counts its acknowledgements too.
    let later = counters_at(&mut simulation, seconds(69));
    assert_eq!(simulation.delivered_share(), 1.0);
    let control: Vec<_> = before.iter().zip(&later).map(|(a, b)| b.sent.control - a.sent.control).collect();
    assert!(control.iter().all(|bytes| *bytes <= 4000), "{control:?}");
    finish(simulation);
}

#[test]
fn with_a_short_history() {
    meet_cheaply_and_soon(1000);
}

#[test]
fn with_ten_times_the_history() {
    meet_cheaply_and_soon(10_000);
}
