//! Time-sensitive writes that need more air than there is are refused, lowest priority first.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_core::Refusal;
use rille_types::{Policy, TypeId};

use crate::team::Script;

/// Three nodes at 1 Mbps, and a stream for each priority.
fn team<const N: usize>(priorities: [i32; N]) -> (Script, [TypeId; N]) {
    let mut script = Script::new(3, None);
    script.team.radio.rate_bps = 1_000_000;
    let kinds = priorities.map(|priority| {
        let kind = script.add_urgent_type(Policy::All, Duration::from_secs(2));
        script.team.types[kind.index()].priority = priority;
        kind
    });
    (0..3).for_each(|node| script.restart(node));
    script.run(2);
    (script, kinds)
}

/// Each node writes so many bytes to a type, 50 times a second. Returns the share of the air that each was granted in
/// the last five of ten seconds.
fn granted<const N: usize>(script: &mut Script, flows: [(usize, TypeId, usize); N]) -> [f64; N] {
    let (mut random, mut shares) = (rand_pcg::Pcg64::seed_from_u64(1), [0.0; N]);
    for tick in 0..500 {
        for ((node, kind, size), share) in flows.into_iter().zip(&mut shares) {
            let payload: Vec<u8> = (0..size).map(|_| random.random()).collect();
            match script.call_write(node, kind, &[("k", &payload)]) {
                Ok(_) if tick >= 250 => *share += size as f64 * 8.0 / 5e6,
                Ok(_) => {}
                Err(Refusal::OverRate(why)) => {
                    assert!(why.contains(&script.team.types[kind.index()].name), "{why}")
                }
                Err(other) => panic!("{other}"),
            }
        }
        (0..10).for_each(|_| script.step());
    }
    shares
}

fn is_refusing(script: &Script, node: usize) -> bool {
    script.nodes[node].problems(script.now).iter().any(|problem| problem.contains("are refused"))
}

#[test]
fn the_lowest_priority_is_refused_on_whichever_node_and_status_says_so_while_it_lasts() {
    let (mut script, [low, high]) = team([0, 1]);
    let [low, high] = granted(&mut script, [(0, low, 2000), (1, high, 750)]);
    assert!((high - 0.3).abs() < 1e-6 && (0.05..0.2).contains(&low), "{low}, {high}");
    assert!(is_refusing(&script, 0) && !is_refusing(&script, 1));
    script.run(20);
    assert!(!is_refusing(&script, 0));
}

#[test]
fn large_flows_of_one_priority_share_evenly_what_a_small_one_leaves() {
    let (mut script, [large, small]) = team([0, 0]);
    let [a, b, small] = granted(&mut script, [(0, large, 2000), (1, large, 1000), (0, small, 100)]);
    assert!((small - 0.04).abs() < 1e-6, "{small}");
    assert!((0.3..0.5).contains(&(a + b)) && (0.75..1.33).contains(&(a / b)), "{a}, {b}");
}

#[test]
fn a_batch_that_could_not_cross_in_time_is_refused_whole_and_costs_nothing() {
    let (mut script, [kind]) = team([0]);
    let payload = [1; 2000];
    assert!(matches!(script.call_write(0, kind, &[("k", &payload[..]); 60]), Err(Refusal::OverRate(_))));
    assert!(script.call_write(0, kind, &[("k", &payload[..]); 10]).is_ok());
}
