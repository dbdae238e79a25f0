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

#[test]
fn on_a_radio_of_a_gigabit_stamps_lie_between_ticks_and_none_is_used_twice() {
    for broadcast in [true, false] {
        let (mut team, _) = team(2, broadcast, Policy::All, 2);
        change(&mut team, |team| team.radio.rate_bps = 1_000_000_000);
        let (mut headers, mut fine) = (std::collections::BTreeSet::new(), 0);
        team.write(0, crate::team::ALL, "map", &noise(1, 2_000_000));
        play(&mut team, 10_000, |_, _, frame| {
            assert!(frame.len() <= 1500 - 28 && headers.insert(frame[..13].to_vec()));
            fine += usize::from(frame[1] > 0);
            true
        });
        assert!(fine * 2 > headers.len(), "{fine} of {}", headers.len());
        assert_eq!(team.nodes[1].counters().frames_replayed, 0);
        assert_eq!(team.history(1, crate::team::ALL), [Some(noise(1, 2_000_000))]);
    }
}
