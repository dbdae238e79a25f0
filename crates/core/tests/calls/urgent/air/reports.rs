//! Only a teammate's fresh report refuses a write.

use std::time::Duration;

use rille_types::Policy;

use super::*;

#[test]
fn a_teammate_that_is_lost_after_a_large_warning_does_not_have_poses_refused() {
    let (mut team, pose) = team(8, false, Policy::Latest, 2);
    let warning = team.add_urgent_type(Policy::All, Duration::from_secs(2));
    team.team.types[warning.index()].priority = 1;
    team.team.types[warning.index()].limits.as_mut().unwrap().max_bytes = 20_000;
    (0..8).for_each(|node| team.restart(node));
    (3..8).for_each(|node| team.in_range[node] = false);
    team.run(4);
    team.write(0, warning, "", &noise(0, 20_000));
    team.in_range[0] = false;
    team.run(3);
    for tick in 0..50 {
        team.write_all(1, pose, &[("", &noise(tick, 64))]).unwrap();
        (0..50).for_each(|_| team.step());
    }
}

#[test]
fn a_flood_that_goes_on_keeps_its_priority_however_seldom_reports_are_due() {
    let (mut team, low) = team(8, false, Policy::All, 2);
    let high = team.add_urgent_type(Policy::All, Duration::from_secs(2));
    team.team.types[high.index()].priority = 1;
    (0..8).for_each(|node| team.restart(node));
    (2..8).for_each(|node| team.in_range[node] = false);
    team.run(4);
    let mut low_bytes = 0;
    for tick in 0..500 {
        _ = team.call_write(0, high, &[("", &noise(tick, 900))]);
        let is_accepted = team.call_write(1, low, &[("", &noise(tick, 500))]).is_ok();
        low_bytes += if is_accepted && tick >= 250 { 500 } else { 0 };
        (0..10).for_each(|_| team.step());
    }
    // The flood takes 36% of the air, and the other type asks for 20%.
    assert!(low_bytes < 5 * 125_000 / 6, "{low_bytes}");
}
