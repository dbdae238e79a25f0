//! Busy keys reach a node that is two hops away.

use rille_core::Start;

use super::*;

/// Has node 0 of a chain write each key ten times a second for six. Returns how often the last node got each.
fn relayed(team: &mut Script, kind: TypeId, keys: usize, size: usize) -> Vec<usize> {
    play(team, 5000, chain);
    let (subscription, _) = team.subscribe(2, kind, Start::Now);
    let (names, mut counts): (Vec<_>, _) = ((0..keys).map(|key| key.to_string()).collect(), vec![0; keys]);
    for tick in 0..60 {
        let payload = noise(tick, size);
        let records: Vec<_> = names.iter().map(|key| (key.as_str(), &payload[..])).collect();
        team.call_write(0, kind, &records).unwrap();
        play(team, 100, chain);
        for record in team.drain(2, subscription).into_iter().filter_map(|event| event.record) {
            counts[record.key.parse::<usize>().unwrap()] += 1;
        }
    }
    counts
}

#[test]
fn a_relay_finishes_the_version_that_it_has_begun() {
    for (broadcast, mtu, size) in
        [(true, 1500, 2000), (false, 1500, 2000), (true, 250, 200), (true, 250, 1500)]
    {
        let (mut team, kind) = team(3, broadcast, Policy::Latest, 2);
        change(&mut team, |file| file.radio.mtu = mtu);
        let counts = relayed(&mut team, kind, 1, size);
        assert!((3..20).contains(&counts[0]), "{broadcast}, {mtu}, {size}: {counts:?}");
    }
}

#[test]
fn busy_keys_take_turns_at_a_relay() {
    for broadcast in [false, true] {
        let (mut team, kind) = team(3, broadcast, Policy::Latest, 2);
        change(&mut team, |file| file.types[kind.index()].limits.as_mut().unwrap().max_rate = 1000.0);
        let counts = relayed(&mut team, kind, 30, 100);
        assert!(counts.iter().all(|count| *count >= 2), "{broadcast}: {counts:?}");
    }
}
