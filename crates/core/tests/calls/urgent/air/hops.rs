//! A type's records go as far as its `hops`.

use super::level::values_in_step;
use super::*;

fn set_hops(file: &mut Team, kind: TypeId, hops: Option<u8>) {
    file.types[kind.index()].limits.as_mut().unwrap().hops = hops;
}

/// A chain whose nodes have these limits in their team files, and have never been together.
fn line(limits: &[Option<u8>], broadcast: bool, policy: Policy) -> (Script, TypeId) {
    let (mut team, kind) = team(limits.len(), broadcast, policy, 600);
    for (node, hops) in limits.iter().enumerate() {
        set_hops(&mut team.team, kind, *hops);
        team.restart(node);
    }
    play(&mut team, 2000, chain);
    (team, kind)
}

fn counts(team: &mut Script, kind: TypeId) -> Vec<usize> {
    (0..team.nodes.len()).map(|node| team.history(node, kind).len()).collect()
}

#[test]
fn records_reach_the_last_node_within_the_limit_and_not_the_next() {
    for (broadcast, policy) in
        [true, false].into_iter().flat_map(|it| [(it, Policy::All), (it, Policy::Latest)])
    {
        for hops in [1, 2, 5] {
            let (mut team, kind) = line(&[Some(hops); 7], broadcast, policy);
            team.call_write(0, kind, &[("small", b"1"), ("large", &noise(1, 2000))]).unwrap();
            play(&mut team, 5000, chain);
            let expected: Vec<_> = (0..7).map(|node| if node <= hops { 2 } else { 0 }).collect();
            assert_eq!(counts(&mut team, kind), expected, "{broadcast}, {policy:?}");
        }
    }
}

#[test]
fn a_neighbour_is_helped_through_a_burst_of_losses_and_a_node_further_out_ignores_that_copy() {
    let (mut team, kind) = line(&[Some(1); 4], true, Policy::All);
    // The first three hear each other, and the last hears only the helper.
    let links = |from: usize, to: usize, _: &[u8]| from.max(to) < 3 || from.min(to) == 1;
    play(&mut team, 3000, links);
    team.call_write(0, kind, &[("", b"")]).unwrap();
    // An idle listener takes seconds to show that it no longer hears the origin.
    play(&mut team, 8000, |from, to, frame| links(from, to, frame) && (from, to) != (0, 2));
    assert_eq!(counts(&mut team, kind), [1, 1, 1, 0]);
}

#[test]
fn a_node_that_comes_nearer_gets_all_that_lives() {
    let (mut team, kind) = line(&[Some(2); 4], true, Policy::All);
    team.call_write(0, kind, &[("", b"1"), ("", b"2")]).unwrap();
    play(&mut team, 5000, chain);
    assert_eq!(counts(&mut team, kind), [2, 2, 2, 0]);
    play(&mut team, 5000, |from, to, frame| chain(from, to, frame) || from + to == 2);
    assert_eq!(counts(&mut team, kind), [2; 4]);
}

#[test]
fn a_node_is_in_step_without_the_values_that_stop_at_its_neighbour() {
    let (mut team, kind) = line(&[Some(1); 3], true, Policy::Latest);
    team.call_write(0, kind, &[("far", b"")]).unwrap();
    team.call_write(1, kind, &[("near", b"")]).unwrap();
    play(&mut team, 1000, chain);
    team.restart(2);
    let step = |team: &mut Script| play(team, STEP_MILLIS, chain);
    assert_eq!(values_in_step((&mut team, kind), 2, 5000, step), Some(1));
}

#[test]
fn neighbours_exchange_a_type_while_their_limits_differ() {
    let (mut team, kind) = line(&[Some(1), None, Some(1), None], true, Policy::All);
    team.call_write(0, kind, &[("", b"")]).unwrap();
    play(&mut team, 3000, chain);
    assert_eq!(counts(&mut team, kind), [1, 1, 1, 0]);
}
