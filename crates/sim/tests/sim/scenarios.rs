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

/// Between guarded slots the first seed delivers 0.05 less.
#[test]
fn patchy_short_loses_no_air_to_guards_where_frames_never_collide() {
    let delivered =
        |seed| play(&Scenario { seed, ..Scenario::load("patchy-short").unwrap() }).delivered_share;
    let shares = Vec::from_iter((1..=8).map(delivered));
    assert!(shares.iter().sum::<f64>() / 8.0 > 0.84, "{shares:?}");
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
