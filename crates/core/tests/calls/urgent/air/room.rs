//! Parts that P6 does not cover get room on idle air, though they fit in no frame that leaves anyway.

use super::*;

#[test]
fn a_warning_that_is_larger_than_the_relays_home_slot_is_relayed() {
    for (size, rate_bps) in [(8, 500_000), (9, 1_000_000), (8, 100_000)] {
        let (mut team, kind) = team(size, true, Policy::All, 5);
        change(&mut team, |file| file.radio.rate_bps = rate_bps);
        let links = |from, to, _: &[u8]| from + to < 3 && from * to == 0;
        play(&mut team, 20_000, links);
        for tick in 0..5 {
            team.call_write(1, kind, &[("", &noise(tick, 300))]).unwrap();
            play(&mut team, if rate_bps < 500_000 { 4000 } else { 1500 }, links);
            let last = team.history(2, kind).pop().flatten();
            assert_eq!(last, Some(noise(tick, 300)), "{size} nodes at {rate_bps}");
        }
    }
}

#[test]
fn a_living_value_of_many_parts_returns_to_a_neighbour_that_has_restarted() {
    for (broadcast, rate_bps, mtu, size) in [(true, 1_000_000, 250, 2000), (false, 20_000_000, 1500, 16_000)]
    {
        let (mut team, kind) = team(8, broadcast, Policy::Latest, 10);
        change(&mut team, |file| {
            (file.radio.rate_bps, file.radio.mtu) = (rate_bps, mtu);
            file.types[kind.index()].limits.as_mut().unwrap().max_bytes = size;
        });
        (3..8).for_each(|node| team.in_range[node] = false);
        team.write(0, kind, "route", &noise(0, size));
        team.run(1);
        team.restart(1);
        team.run(2);
        assert!(team.history(1, kind) == [Some(noise(0, size))], "{broadcast}");
    }
}
