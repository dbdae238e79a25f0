//! The short scenarios that come with Rille keep every promise.

use crate::common::play;
use rille_scenario::Scenario;

fn play_builtin(name: &str) {
    play(&Scenario::load(name).unwrap());
}

#[test]
fn only_the_same_seed_gives_the_same_report() {
    let report = |seed| {
        let scenario = Scenario { seed, ..Scenario::load("havoc").unwrap() };
        rille_sim::simulate(&scenario).unwrap().report
    };
    let first = report(1);
    assert_eq!(first.to_json(), report(1).to_json());
    assert_ne!(first.air.bytes, report(2).air.bytes);
}

#[test]
fn kestrel_short() {
    play_builtin("kestrel-short");
}

#[test]
fn tube_short() {
    play_builtin("tube-short");
}

/// Between guarded slots this seed delivers about 0.77.
#[test]
fn patchy_short_loses_no_air_to_guards_where_frames_never_collide() {
    let mut scenario = Scenario::load("patchy-short").unwrap();
    // Single seeds deliver from 0.77 to 0.89.
    let shares = [1, 2, 3, 4].map(|seed| {
        scenario.seed = seed;
        play(&scenario).delivered_share
    });
    assert!(shares.iter().sum::<f64>() / 4.0 > 0.82, "{shares:?}");
}

#[test]
fn havoc() {
    play_builtin("havoc");
}

#[test]
fn fading() {
    play_builtin("fading");
}

#[test]
fn unicast() {
    play_builtin("unicast");
}
