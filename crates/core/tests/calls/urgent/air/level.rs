//! A read says that it is in step only once the node shows what a neighbour had.

use rand::Rng;
use rille_core::Keys;

use super::*;

/// Plays `step` until a node is in step, for at most `millis`. Returns how many values it then shows.
pub fn values_in_step(
    (team, kind): (&mut Script, TypeId),
    node: usize,
    millis: u64,
    mut step: impl FnMut(&mut Script),
) -> Option<usize> {
    let end = team.now + Duration::from_millis(millis);
    while team.now < end {
        let keys = Keys::Prefix { prefix: String::new(), from: None };
        let (winners, values) = (team.read(node, kind, keys.clone()), team.read_each(node, kind, keys));
        assert!(!winners.in_step || winners == values);
        if values.in_step {
            return Some(values.records.len());
        }
        step(team);
    }
    None
}

#[test]
fn a_node_that_has_restarted_is_in_step_only_with_all_living_values() {
    for (broadcast, expiry) in [(false, 10), (true, 10), (false, 60), (true, 60)] {
        for seed in 0..5 {
            let (mut team, kind) = team(2, broadcast, Policy::Latest, expiry);
            for key in 0..20 {
                team.write(0, kind, &key.to_string(), &noise(key, 100));
                play(&mut team, 50, everybody);
            }
            team.restart(1);
            let mut random = rand_pcg::Pcg64::seed_from_u64(seed);
            let lossy = |team: &mut Script| play(team, STEP_MILLIS, |_, _, _| random.random_bool(0.8));
            let values = values_in_step((&mut team, kind), 1, 8000, lossy);
            assert_eq!(values, Some(20), "{broadcast}, {expiry}, {seed}");
        }
    }
}

#[test]
fn busy_keys_do_not_keep_a_node_out_of_step() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(2, broadcast, Policy::Latest, 60);
        let mut steps = 0;
        let mut step = |team: &mut Script| {
            if steps % 25 == 0 {
                team.call_write(0, kind, &[("a", b"pose"), ("b", b"pose")]).unwrap();
            }
            steps += 1;
            play(team, STEP_MILLIS, everybody);
        };
        (0..500).for_each(|_| step(&mut team));
        team.restart(1);
        assert_eq!(values_in_step((&mut team, kind), 1, 3000, step), Some(2), "{broadcast}");
    }
}

#[test]
fn a_node_is_not_in_step_while_a_value_lives_that_it_may_not_show() {
    for origin in [0, 2] {
        let (mut team, kind) = team(3, true, Policy::Latest, 10);
        team.write(origin, kind, "mode", b"reversing");
        team.run(1);
        team.restart(2);
        let step = |team: &mut Script| play(team, STEP_MILLIS, chain);
        assert_eq!(values_in_step((&mut team, kind), 2, 8000, step), None, "{origin}");
        assert_eq!(values_in_step((&mut team, kind), 2, 4000, step), Some(0), "{origin}");
    }
}
