//! A lander sees what each teammate has waiting, also of those that it does not hear.

use crate::common::*;
use rille_sim::Simulation;
use rille_types::NodeId;

/// What `a` knows of `d`: the age in seconds, then the mission-critical and key bytes, and those for `a`.
fn known(simulation: &Simulation) -> Option<(u64, [u64; 3])> {
    let waiting = simulation.status(NodeId(0)).unwrap().peers[2].waiting?;
    Some((waiting.age.as_secs(), [waiting.mission_critical, waiting.key, waiting.for_this_node]))
}

#[test]
fn word_crosses_relays_ages_in_an_outage_and_ends_at_nothing() {
    let body = r#"duration = "10m"
        load = [{ type = "tile", nodes = ["d"], bytes = 50000, backlog = 100 }]
        topology = [
          { groups = [["a", "b"], ["b", "c"], ["c", "d"]] },
          { at = "20s", groups = [["a", "b"], ["b", "c"]] },
          { at = "120s", groups = [["a", "b"], ["b", "c"], ["c", "d"]] },
        ]"#;
    let mut simulation = start(&scenario("abcd", body));
    simulation.run_until(seconds(119));
    let (age, [findings, tiles, for_a]) = known(&simulation).unwrap();
    assert!((99..110).contains(&age), "{age}");
    assert!(findings == 0 && (4_000_000..5_300_000).contains(&tiles) && for_a <= tiles && for_a > 4_000_000);
    simulation.run_until(seconds(590));
    assert!(matches!(known(&simulation), Some((..15, [0, 0, 0]))), "{:?}", known(&simulation));
}

#[test]
fn a_rover_carries_word_of_one_that_the_lander_has_never_met() {
    let body = r#"duration = "1m"
        load = [{ type = "finding", nodes = ["d"], bytes = 1000, backlog = 10 }]
        topology = [{ groups = [["c", "d"]] }, { at = "10s", groups = [] }, { at = "50s", groups = [["a", "c"]] }]"#;
    let mut simulation = start(&scenario("abcd", body));
    simulation.run_until(seconds(49));
    assert_eq!(known(&simulation), None);
    simulation.run_until(seconds(59));
    assert!(
        matches!(known(&simulation), Some((49..54, [9500..11_000, 0, 9500..11_000]))),
        "{:?}",
        known(&simulation)
    );
}
