//! Among hidden nodes, fast links get the air and tries do not destroy each other.

use crate::drawn::{late, mean, play_seeds};

#[test]
fn mission_critical_records_do_not_keep_the_air_from_fast_links() {
    let reports = play_seeds(include_str!("../hidden/yard.toml"), 1..=48);
    let goodput = mean(&reports, |report| report.goodput_bps);
    let critical = mean(&reports, |report| report.types["stack"].delivered_share);
    assert!(goodput > 5e6 && critical > 0.85, "{goodput} {critical}");
}

/// Most runs have about 5 Mbit/s. None should be below the 3.2 that 0.8.0 has on average.
#[test]
fn fast_links_get_the_air_of_a_yard_in_every_run() {
    let reports = play_seeds(include_str!("../hidden/yard.toml"), 1..=32);
    let least = reports.iter().map(|report| report.goodput_bps).fold(f64::MAX, f64::min);
    let goodput = mean(&reports, |report| report.goodput_bps);
    assert!(goodput > 5e6 && least > 3.2e6, "they deliver less: {goodput}, and at the least {least}");
}

#[test]
fn last_calls_on_faint_links_do_not_drown_in_their_collisions() {
    let reports = play_seeds(include_str!("../hidden/faint-field.toml"), 1..=3);
    let collided = mean(&reports, |report| report.air.collided_share);
    let goodput = mean(&reports, |report| report.goodput_bps);
    assert!(collided < 0.14 && goodput > 1.6e6, "{collided} {goodput}");
}

#[test]
fn last_calls_get_through_between_hidden_pipes() {
    let reports = play_seeds(include_str!("../hidden/star.toml"), 1..=6);
    let late = late(&reports);
    assert!(late < 15, "{late}");
}

#[test]
fn two_groups_with_one_faint_link_are_seldom_late_when_they_start() {
    let reports = play_seeds(include_str!("../hidden/pit.toml"), 1..=40);
    let late = late(&reports);
    assert!(late < 35, "{late}");
}

/// An open bug, which the known issues list.
#[test]
#[should_panic(expected = "of the frames collide")]
fn last_calls_beside_pipes_do_not_drown_in_their_collisions() {
    let reports = play_seeds(include_str!("../hidden/fast-field.toml"), 1..=3);
    let collided = mean(&reports, |report| report.air.collided_share);
    assert!(collided < 0.1, "{collided} of the frames collide");
}

#[test]
fn findings_cross_the_slow_links_of_a_line_with_pipes() {
    let reports = play_seeds(include_str!("../hidden/line-with-slow-links.toml"), 1..=3);
    let findings = mean(&reports, |report| report.types["finding"].delivered_share);
    assert!(findings > 0.85, "{findings}");
}

#[test]
fn cheap_pipes_do_not_starve_the_end_of_a_line() {
    let reports = play_seeds(include_str!("../hidden/line-of-uneven-links.toml"), 1..=3);
    let worst = mean(&reports, |report| report.worst_node_share);
    assert!(worst > 0.16, "{worst}");
}

/// An open bug, which the known issues list.
#[test]
#[should_panic(expected = "are late")]
fn a_star_of_fast_links_that_its_poses_fill_is_in_time() {
    let reports = play_seeds(include_str!("../hidden/full-star.toml"), 1..=3);
    let late = late(&reports);
    assert!(late == 0, "{late} are late");
}

/// Jitter makes the frames of a burst seem short, and large broadcasts that wait behind them make the channel seem slow.
#[test]
fn pipes_leave_the_home_slots_of_hidden_nodes_free() {
    for (text, least_share) in [
        (include_str!("../hidden/star-with-jitter.toml"), 0.095),
        (include_str!("../hidden/star-on-auto.toml"), 0.12),
    ] {
        let reports = play_seeds(text, 1..=6);
        let (late, share) = (late(&reports), mean(&reports, |report| report.delivered_share));
        assert!(late < 8 && share > least_share, "{late} {share}");
    }
}

#[test]
fn hidden_nodes_keep_one_grid_when_they_find_a_slow_rate() {
    let late = late(&play_seeds(include_str!("../hidden/groups-on-slow-auto.toml"), 1..=6));
    assert!(late < 45, "{late}");
}

/// With tries 40 ms apart, about 80 are late.
#[test]
fn last_calls_follow_each_other_closely_among_few_nodes() {
    let late = late(&play_seeds(include_str!("../hidden/line-with-loss-bursts.toml"), 1..=6));
    assert!(late < 55, "{late}");
}

#[test]
fn broadcasts_of_bulk_leave_bodies_for_a_pipe_to_begin() {
    for report in play_seeds(include_str!("../hidden/line-with-one-backlog.toml"), 1..=4) {
        assert!(report.delivered_share > 0.18, "{report}");
    }
}

/// An open bug, which the known issues list.
#[test]
#[should_panic(expected = "bulk gets less")]
fn joined_groups_whose_home_slots_fill_the_round_leave_bulk_its_air() {
    let reports = play_seeds(include_str!("../hidden/joined-groups.toml"), 1..=4);
    let share = mean(&reports, |report| report.delivered_share);
    assert!(share > 0.035, "bulk gets less: {share}");
}
