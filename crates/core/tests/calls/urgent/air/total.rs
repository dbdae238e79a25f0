//! All of a node's types, and all nodes, are charged against one total.

use rille_core::{Notice, Refusal, Write};

use super::*;

/// A team on 50 kbps, with a stream for each priority.
fn slow_team(size: usize, priorities: impl Iterator<Item = i32>) -> (Script, Vec<TypeId>) {
    let mut team = Script::new(size, None);
    team.team.radio.rate_bps = 50_000;
    let kinds: Vec<_> = priorities
        .map(|priority| {
            let kind = team.add_urgent_type(Policy::All, Duration::from_secs(2));
            team.team.types[kind.index()].priority = priority;
            kind
        })
        .collect();
    change(&mut team, |_| ());
    team.run(10);
    (team, kinds)
}

/// The seconds of air that the saved records take, at 500 bytes each.
fn saved_air(team: &Script) -> f64 {
    team.notices.iter().flatten().filter(|notice| matches!(notice, Notice::Saved(..))).count() as f64 * 0.08
}

#[test]
fn a_load_gets_half_of_the_air_at_most_however_it_is_spread() {
    for (size, types) in [(2, 1), (2, 12), (2, 60), (8, 1), (8, 12)] {
        let (mut team, kinds) = slow_team(size, std::iter::repeat_n(0, types));
        for tick in 0..375 {
            for node in 1..size {
                _ = team.call_write(node, kinds[tick % types], &[("", &noise(0, 500))]);
            }
            play(&mut team, 80, everybody);
        }
        let share = saved_air(&team) / 30.0;
        assert!((0.1..0.5).contains(&share), "{size} nodes and {types} types: {share}");
    }
}

#[test]
fn bursts_of_rising_priority_do_not_each_get_all_of_the_air() {
    let (mut team, kinds) = slow_team(2, 0..12);
    let payload = noise(0, 500);
    for kind in kinds {
        _ = team.call_write(0, kind, &[("", &payload[..]); 2]);
        play(&mut team, 160, everybody);
    }
    team.run(1);
    let air = saved_air(&team) * 2.0;
    assert!((0.1..1.5).contains(&air), "{air}");
}

#[test]
fn a_batch_is_judged_whole_however_many_types_it_has() {
    let (mut team, kinds) = slow_team(2, std::iter::repeat_n(0, 12));
    let write = |kind| Write { kind, key: String::new(), payload: noise(0, 500).into(), after: 0 };
    let outcome = team.nodes[0].write(team.now, 1, kinds.into_iter().map(write).collect());
    assert!(matches!(outcome, Err(Refusal::OverRate(_))));
}
