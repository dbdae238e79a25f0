//! A benchmark in virtual time: how long calls take when each message needs 50 to 300 ms to each listener.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_types::{NodeId, NodeSet};

use super::world::World;
use crate::Request;

/// Milliseconds until the answer. Nobody competes, so no timer runs.
fn delay_ms(world: &mut World, awake: NodeSet, caller: NodeId, request: Request, random: &mut Pcg64) -> u32 {
    world.ask(caller, request);
    let mut arrivals = BTreeSet::new();
    // For each listener and stream: the messages on their way, and when the last of them arrives.
    let mut links = BTreeMap::new();
    let mut now_ms = 0;
    while world.answers[caller.index()].is_none() {
        for node in awake.iter() {
            for (stream, unread) in world.unread(node, awake) {
                let (on_the_way, last_ms) = links.entry((node, stream)).or_insert((0, 0));
                for _ in *on_the_way..unread {
                    *last_ms = (now_ms + random.random_range(50..=300)).max(*last_ms + 1);
                    arrivals.insert((*last_ms, node, stream));
                }
                *on_the_way = unread;
            }
        }
        let (at_ms, node, stream) = arrivals.pop_first().expect("a majority is awake");
        now_ms = at_ms;
        links.entry((node, stream)).and_modify(|(on_the_way, _)| *on_the_way -= 1);
        world.deliver(node, stream, 1);
        world.run(node);
    }
    world.settle(awake);
    now_ms
}

#[test]
#[ignore = "a benchmark"]
fn delays_in_a_team_of_eight() {
    let random = &mut Pcg64::seed_from_u64(1);
    let (claim, release) = (Request::Claim("task".into()), Request::Release("task".into()));
    let calls = [("grant", 0, claim.clone()), ("refusal", 1, claim), ("release", 0, release)];
    for awake in [8, 6, 5] {
        let world = &mut World::settled(8, 2, None);
        let mut delays = [const { Vec::new() }; 3];
        for _ in 0..2000 {
            for ((_, caller, request), delays) in calls.iter().zip(&mut delays) {
                delays.push(delay_ms(world, NodeSet::all(awake), NodeId(*caller), request.clone(), random));
            }
        }
        assert_eq!(world.verdict, Ok(()));
        for ((name, ..), mut delays) in calls.iter().zip(delays) {
            delays.sort();
            println!("{awake} awake, {name}: p50 {} ms, p99 {} ms", delays[1000], delays[1980]);
        }
    }
}
