//! Where bulk gets less air than it could, each as a scenario in `less/`. The known issues list those that are expected to fail.

use crate::drawn::{mean, play_seeds};

fn assert_delivers(text: &str, least_share: f64) {
    let share = mean(&play_seeds(text, 1..=6), |report| report.delivered_share);
    assert!(share > least_share, "bulk gets less: {share}");
}

#[test]
#[should_panic(expected = "bulk gets less")]
fn a_fast_radio_with_jitter_is_used_in_full_from_the_start() {
    assert_delivers(include_str!("../less/fast-radio-with-jitter.toml"), 0.52);
}

#[test]
#[should_panic(expected = "bulk gets less")]
fn fast_poses_on_a_fast_mesh_leave_bulk_its_air() {
    assert_delivers(include_str!("../less/fast-mesh.toml"), 0.017);
}

#[test]
#[should_panic(expected = "bulk gets less")]
fn an_access_point_with_fast_and_slow_stations_is_used_in_full() {
    assert_delivers(include_str!("../less/mixed-access-point.toml"), 0.36);
}

#[test]
#[should_panic(expected = "bulk gets less")]
fn a_crowd_with_much_jitter_leaves_bulk_its_air() {
    assert_delivers(include_str!("../less/crowd-with-much-jitter.toml"), 0.4);
}

#[test]
#[should_panic(expected = "bulk gets less")]
fn short_backlogs_find_the_fast_links_of_a_line() {
    assert_delivers(include_str!("../less/line-with-short-backlogs.toml"), 0.55);
}

/// Unicast then seems six times as fast as broadcast. A team that stays with its pipes delivers 7%.
#[test]
fn pipes_do_not_hide_a_rise_of_the_rate() {
    assert_delivers(include_str!("../less/rise-beside-backlogs.toml"), 0.11);
}

#[test]
#[should_panic(expected = "a stream stalls")]
fn no_stream_stalls_after_a_rise() {
    for seed in 1..=200 {
        let report = play_seeds(include_str!("../less/rise-beside-backlogs.toml"), seed..=seed).remove(0);
        assert!(report.worst_pair_share > report.delivered_share / 2.0, "a stream stalls: {report}");
    }
}
