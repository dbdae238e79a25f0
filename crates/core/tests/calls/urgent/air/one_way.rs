//! A one-way link is no reason not to relay.

use super::*;

#[test]
fn a_listener_that_its_origin_does_not_hear_is_relayed_to_without_broadcast() {
    for size in [3, 4] {
        for policy in [Policy::All, Policy::Latest] {
            let (mut team, kind) = team(size, false, policy, 2);
            let links = |from, to, frame: &[u8]| chain(from, to, frame) || (from, to) == (0, size - 1);
            play(&mut team, 10_000, links);
            for tick in 0..40 {
                team.call_write(0, kind, &[("", &noise(tick, 300))]).unwrap();
                play(&mut team, 100, links);
            }
            let count = team.history(size - 1, kind).len();
            assert!(count >= if policy == Policy::All { 10 } else { 1 }, "{size}, {policy:?}: {count}");
        }
    }
}

#[test]
fn a_relay_does_not_leave_a_listener_to_relays_that_do_not_hear_it() {
    let (mut team, kind) = team(5, true, Policy::All, 60);
    let links = |from, to, _: &[u8]| !matches!((from, to), (0, 4) | (4, 0..=2));
    play(&mut team, 10_000, links);
    for tick in 0..20 {
        team.call_write(0, kind, &[("", &[tick])]).unwrap();
        play(&mut team, 200, links);
    }
    play(&mut team, 2000, links);
    assert_eq!(team.history(4, kind).len(), 20);
}

#[test]
fn a_listener_that_its_origin_does_not_hear_gets_what_it_has_missed_with_broadcast() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(3, true, policy, 60);
        let links = |from, to, _: &[u8]| (from, to) != (2, 0);
        play(&mut team, 10_000, links);
        for key in ["a", "b", "c", "d", "e"] {
            team.call_write(0, kind, &[(key, b"")]).unwrap();
            play(&mut team, 100, |from, to, frame| to != 2 && links(from, to, frame));
        }
        play(&mut team, 600, |from, to, frame| to != 2 && links(from, to, frame));
        play(&mut team, 4000, links);
        assert_eq!(team.history(2, kind).len(), 5, "{policy:?}");
    }
}

#[test]
fn a_teammate_that_is_back_gets_a_record_before_its_origin_has_heard_of_that() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(2, true, policy, 2);
        play(&mut team, 30_000, everybody);
        play(&mut team, 8000, |_, _, _| false);
        team.call_write(0, kind, &[("", b"stop")]).unwrap();
        play(&mut team, 200, |_, _, _| false);
        play(&mut team, 290, |from, _, _| from == 0);
        assert_eq!(team.history(1, kind).len(), 1, "{policy:?}");
    }
}
