//! Threads change how long a run takes, and nothing else.

use std::num::NonZeroUsize;

use rille_scenario::Scenario;
use rille_sim::{Focus, Simulation, swarm_case};

#[track_caller]
fn assert_same_on(threads: usize, scenario: &Scenario) {
    let [alone, together] = [1, threads].map(|threads| {
        let outcome = Simulation::new(scenario).unwrap().finish_on(NonZeroUsize::new(threads).unwrap());
        (outcome.report.to_json(), outcome.paths)
    });
    assert!(alone == together, "{} with seed {} differs on {threads} threads", scenario.name, scenario.seed);
}

#[test]
fn a_team_with_outages_and_faults() {
    assert_same_on(4, &Scenario::load("havoc").unwrap());
}

/// Its frames are handed out before their end, and the radio repeats those that are lost.
#[test]
fn a_team_without_broadcast() {
    assert_same_on(3, &Scenario::load("unicast").unwrap());
}

/// These have late and damaged frames, unicast radios, and crashes in the middle of a stint.
#[test]
fn swarm_cases() {
    for seed in 1..=12 {
        assert_same_on(
            2 + seed as usize % 3,
            &Scenario::parse(&swarm_case(Focus::Everything, seed)).unwrap(),
        );
    }
}
