//! Busy keys reach a node that is two hops away.

use rille_core::{Notice, Start};

use super::*;
use crate::team::ALL;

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

/// Whether two of eight nodes hear each other, if the last hears only the one before it.
fn one_far(from: usize, to: usize, _: &[u8]) -> bool {
    from.max(to) < 7 || from.min(to) == 6
}

#[test]
fn a_lone_relay_uses_the_air_that_the_others_leave_and_its_own_bulk_still_moves() {
    let (mut team, kind) = team(8, true, Policy::All, 5);
    play(&mut team, 8000, one_far);
    let (subscription, _) = team.subscribe(7, kind, Start::Now);
    let (count, findings, mut given) = (300, 20, 0);
    (0..findings).for_each(|seed| _ = team.call_write(6, ALL, &[("", &noise(seed, 10_000))]));
    for seed in 0..count + 40 {
        if seed < count {
            team.call_write(0, kind, &[("", &noise(seed, 500))]).unwrap();
        }
        play(&mut team, 50, one_far);
        given += team.drain(7, subscription).iter().filter(|event| event.record.is_some()).count();
    }
    assert_eq!((given as u64, team.history(7, ALL).len() as u64), (count, findings));
}

#[test]
fn many_living_keys_pass_a_relay_to_a_node_that_has_restarted() {
    let (mut team, kind) = team(3, true, Policy::Latest, 600);
    change(&mut team, |file| file.types[kind.index()].limits.as_mut().unwrap().max_rate = 1000.0);
    for batch in 0..40 {
        let keys: Vec<_> = (0..50).map(|key| format!("{batch} {key}")).collect();
        team.call_write(0, kind, &Vec::from_iter(keys.iter().map(|key| (key.as_str(), &b""[..])))).unwrap();
        play(&mut team, 100, chain);
    }
    team.restart(2);
    play(&mut team, 10_000, chain);
    assert_eq!(team.history(2, kind).len(), 2000);
}

/// Whether two nodes hear each other, if node 0 reaches only node 1.
fn behind_one(from: usize, to: usize, _: &[u8]) -> bool {
    from.min(to) > 0 || from.max(to) == 1
}

#[test]
fn a_relay_does_not_leave_a_lost_part_to_nodes_that_cannot_send_it() {
    for policy in [Policy::All, Policy::Latest] {
        for (hops, size) in [(Some(2), 40), (None, 1800)] {
            let (mut team, kind) = team(5, true, policy, 600);
            change(&mut team, |file| file.types[kind.index()].limits.as_mut().unwrap().hops = hops);
            assert_eq!(given_after_losses(&mut team, kind, size), [100; 3], "{policy:?} {hops:?}");
        }
    }
}

#[test]
fn nor_to_nodes_that_are_silent_for_a_reason_that_it_cannot_see() {
    for (broadcast, policy) in [(true, Policy::All), (false, Policy::All), (true, Policy::Latest)] {
        let (mut team, kind) = team(5, broadcast, policy, 600);
        team.team.types[kind.index()].limits.as_mut().unwrap().hops = Some(2);
        (2..5).for_each(|node| team.restart(node));
        assert_eq!(given_after_losses(&mut team, kind, 40), [100; 3], "{broadcast} {policy:?}");
    }
}

/// Has node 0 write 100 records while 30% of the frames are lost. Returns how many those behind node 1 have in the end.
fn given_after_losses(team: &mut Script, kind: TypeId, size: usize) -> [usize; 3] {
    let mut rng = rand_pcg::Pcg64::seed_from_u64(1);
    play(team, 10_000, behind_one);
    for seed in 0..100 {
        team.call_write(0, kind, &[(&seed.to_string(), &noise(seed, size))]).unwrap();
        play(team, 400, |from, to, frame| behind_one(from, to, frame) && rng.next_u32() % 10 >= 3);
    }
    play(team, 20_000, behind_one);
    [2, 3, 4].map(|node| team.history(node, kind).iter().flatten().count())
}

#[test]
fn a_wait_for_a_far_node_ends_once_that_has_saved_the_record() {
    for policy in [Policy::All, Policy::Latest] {
        let (mut team, kind) = team(4, true, policy, 30);
        play(&mut team, 10_000, chain);
        team.group(&[]);
        let receipt = team.write(0, kind, "slope", b"steep");
        let [near, far] = [2, 3].map(|node| {
            team.nodes[0].wait_received(team.now, receipt.clone(), rille_types::NodeId(node)).unwrap()
        });
        play(&mut team, 3000, |from, to, frame| chain(from, to, frame) && to != 3);
        assert_eq!(team.answers(0), [Notice::Replicated(near)], "{policy:?}");
        play(&mut team, 15_000, chain);
        assert_eq!(team.answers(0), [near, far].map(Notice::Replicated), "{policy:?}");
        assert_eq!(team.export(3, kind), [Some(b"steep".into())]);
    }
}

#[test]
fn a_far_node_confirms_a_pose_though_its_answer_outlasts_that() {
    confirm_far_poses(&[(true, 3), (false, 3)]);
}

#[test]
fn a_pose_is_confirmed_over_several_idle_relays() {
    confirm_far_poses(&[(true, 4), (true, 5), (true, 6), (false, 5)]);
}

/// Demands that the last node of each line confirms just the poses that reach it, with a commit that takes as long as they live.
fn confirm_far_poses(lines: &[(bool, usize)]) {
    for &(broadcast, size) in lines {
        let (mut team, kind) = team(size, broadcast, Policy::Latest, 2);
        team.line_up();
        // Idle relays are slow to pass on the first poses.
        for _ in 0..10 {
            team.write(0, kind, "pose", b"there");
            team.run(1);
        }
        let mut arrivals = 0;
        for _ in 0..8 {
            let receipt = team.write(0, kind, "pose", b"here");
            let version = receipt.version;
            let call =
                team.nodes[0].wait_received(team.now, receipt, rille_types::NodeId(size as u8 - 1)).unwrap();
            team.stuck_disks.extend([size - 1]);
            let mut has_arrived = false;
            for _ in 0..1000 {
                team.step();
                let values = team.read(size - 1, kind, rille_core::Keys::One("pose".into()));
                has_arrived |= values.records.iter().any(|value| value.version == version);
            }
            team.stuck_disks.clear();
            team.run(3);
            assert_eq!(
                team.answers(0).contains(&Notice::Replicated(call)),
                has_arrived,
                "the answer is not whether the pose has arrived: {broadcast} {size}"
            );
            arrivals += usize::from(has_arrived);
        }
        assert!(arrivals > 0, "{broadcast} {size}");
    }
}
