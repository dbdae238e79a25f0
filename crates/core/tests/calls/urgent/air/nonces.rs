//! No nonce is used twice.

use super::*;

#[test]
fn a_boot_asks_to_be_replaced_before_its_nonces_run_out_and_then_sends_nothing() {
    let (mut team, _) = team(2, true, Policy::All, 2);
    let year = Duration::from_secs(365 * 24 * 3600);
    let mut after = |time| {
        team.now += time;
        let mut frames = 0;
        play(&mut team, 3000, |_, _, _| {
            frames += 1;
            true
        });
        (team.nodes[0].is_worn_out(team.now), frames > 0)
    };
    assert_eq!(after(year * 3), (false, true));
    assert_eq!(after(year * 5 / 4), (true, true));
    assert_eq!(after(year / 4), (true, false));
}
