//! A confirmed copy is given and passed on after its holder's restart, though its origin has lost its disk.

use rand::Rng;
use rille_core::{Keys, Notice, Start, Token};
use rille_log::SimDisk;
use rille_types::{NodeId, Role};

use super::*;
use crate::team::records;

/// Has node 0 write a record, and waits until that is replicated.
pub fn confirm(team: &mut Script, kind: TypeId, key: &str, payload: &[u8]) {
    let receipt = team.write(0, kind, key, payload);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    let end = team.now + Duration::from_secs(8);
    while !team.notices[0].contains(&Notice::Replicated(call)) {
        assert!(team.now < end, "it is not confirmed");
        team.step();
    }
    (0..100).for_each(|_| team.step());
}

pub fn meet(team: &mut Script, nodes: &[usize]) {
    team.group(nodes);
    team.run(8);
}

/// Of one part and of several, and as noise and as text.
fn payload(number: u64) -> Vec<u8> {
    let bytes = noise(number, [20, 400, 2040][number as usize % 3]);
    if number.is_multiple_of(2) { bytes } else { bytes.into_iter().map(|byte| b'a' + byte % 20).collect() }
}

#[test]
fn a_confirmed_copy_is_given_after_its_holders_restart() {
    for case in 0..16 {
        let [broadcast, is_latest, has_power_cut, compress] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let (mut team, kind) = team(3, broadcast, if is_latest { Policy::Latest } else { Policy::All }, 600);
        change(&mut team, |file| file.types[kind.index()].compress = compress);
        meet(&mut team, &[0, 1]);
        (0..6).for_each(|number| confirm(&mut team, kind, &number.to_string(), &payload(number)));
        team.replace_disk(0, SimDisk::new(9));
        if has_power_cut {
            team.restart(1);
            assert_eq!(team.history(1, kind), [], "their ages are unknown");
        }
        team.restart_process(1);
        meet(&mut team, &[0, 1, 2]);
        for node in 0..3 {
            let (mut given, mut all) =
                (team.history(node, kind), Vec::from_iter((0..6).map(payload).map(Some)));
            if is_latest {
                [&mut given, &mut all].into_iter().for_each(|values| values.sort());
                assert!(team.read(node, kind, Keys::One("0".into())).in_step, "case {case}, node {node}");
            }
            assert!(given == all, "case {case}: node {node} gives {} events", given.len());
        }
    }
}

#[test]
fn it_expires_in_time_and_does_not_wait_for_those_that_have() {
    for (has_power_cut, expiry) in [(false, 60), (true, 60), (false, 600), (true, 600)] {
        let (mut team, kind) = team(3, true, Policy::All, 60);
        meet(&mut team, &[0, 1]);
        confirm(&mut team, kind, "", b"old");
        team.run(30);
        let written = team.now;
        confirm(&mut team, kind, "", b"young");
        team.group(&[]);
        team.run(35);
        team.team.types[kind.index()].limits.as_mut().unwrap().expiry = Duration::from_secs(expiry);
        team.restart_process(2);
        if has_power_cut {
            team.restart(1)
        } else {
            team.restart_process(1)
        }
        meet(&mut team, &[1, 2]);
        team.now = written + Duration::from_secs(58);
        (1..3).for_each(|node| {
            assert_eq!(
                team.history(node, kind),
                [None, Some("young".into())],
                "{has_power_cut} {expiry} {node}"
            )
        });
        team.now = written + Duration::from_secs(60);
        (1..3).for_each(|node| assert_eq!(team.history(node, kind), [], "{has_power_cut} {expiry}"));
    }
}

#[test]
fn copies_from_both_sides_of_their_origins_suspected_restores_are_given() {
    assert_given_across_restores(&[3, 3]);
}

#[test]
fn copies_from_around_two_restores_are_passed_on() {
    assert_given_across_restores(&[2, 1, 2]);
}

/// `counts`: the records before each suspected restore.
fn assert_given_across_restores(counts: &[usize]) {
    let (mut team, kind) = team(3, true, Policy::All, 600);
    meet(&mut team, &[0, 1]);
    let mut written = Vec::new();
    for &count in counts {
        for _ in 0..count {
            written.push(payload(written.len() as u64));
            confirm(&mut team, kind, "", written.last().unwrap());
        }
        super::boots::restart_suspected(&mut team, false);
        team.run(3);
    }
    team.restart_process(1);
    meet(&mut team, &[1, 2]);
    for node in 1..3 {
        assert!(team.history(node, kind).iter().flatten().eq(&written), "node {node} lacks some");
    }
}

/// Node 2 meets only the holder, after the first records have expired.
#[test]
fn no_history_of_an_absent_origin_keeps_its_living_copies_on_their_holder() {
    // In the last four the origin writes, or restarts again, while its survivors are still crossing.
    for seed in (0..10).chain([17, 21, 141, 145]) {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let (mut team, kind) = team(3, rng.random(), Policy::All, 120);
        meet(&mut team, &[0, 1]);
        let (start, expired) = (team.now, rng.random_range(0..6));
        for number in 0..8 {
            if number == expired {
                team.run(60);
            }
            match rng.random_range(0..5) {
                0 => team.restart(0),
                1 => team.restart_process(0),
                2 => super::boots::restart_suspected(&mut team, rng.random()),
                _ => {}
            }
            team.run(rng.random_range(0..3));
            confirm(&mut team, kind, "", &payload(number));
        }
        team.run(2);
        team.group(&[]);
        team.restart_process(1);
        team.run(150 - (team.now - start).as_secs());
        meet(&mut team, &[1, 2]);
        for node in 1..3 {
            let given = team.history(node, kind).into_iter().flatten();
            assert!(given.eq((expired..8).map(payload)), "seed {seed}, node {node}");
        }
    }
}

#[test]
fn a_refilled_holder_has_its_copies_on_its_disk_again() {
    for (policy, wiped) in
        [Policy::All, Policy::Latest].into_iter().flat_map(|it| [(it, [0, 1]), (it, [1, 0])])
    {
        let (mut team, kind) = team(2, true, policy, 600);
        confirm(&mut team, kind, "", b"rockfall");
        for node in wiped {
            team.replace_disk(node, SimDisk::new(9));
            meet(&mut team, &[0, 1]);
        }
        (0..2).for_each(|node| team.restart_process(node));
        meet(&mut team, &[0, 1]);
        (0..2).for_each(|node| {
            assert_eq!(team.history(node, kind), records(["rockfall"]), "{policy:?} {wiped:?}")
        });
    }
}

#[test]
fn a_refilled_origin_has_its_confirmed_records_on_its_disk_again() {
    let (mut team, kind) = team(2, true, Policy::All, 600);
    confirm(&mut team, kind, "", b"rockfall");
    team.replace_disk(0, SimDisk::new(9));
    meet(&mut team, &[0, 1]);
    team.restart_process(0);
    team.replace_disk(1, SimDisk::new(10));
    meet(&mut team, &[0, 1]);
    assert!(team.history(0, kind) == records(["rockfall"]), "only the holder's disk had it");
}

#[test]
fn unconfirmed_values_still_come_from_their_origin() {
    // An observer logs only what it is asked to.
    let mut team = crate::roles::team_of(&[Role::Voter, Role::Observer, Role::Member], None);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(600));
    team.run(3);
    meet(&mut team, &[0, 1]);
    for number in 0..20 {
        team.write(0, kind, &format!("plain {number}"), b"on");
        let receipt = team.write(0, kind, &format!("confirmed {number}"), b"on");
        let call = team.nodes[0].wait_received(team.now, receipt, NodeId(1)).unwrap();
        team.run(1);
        assert!(team.notices[0].contains(&Notice::Replicated(call)));
    }
    team.restart_process(1);
    meet(&mut team, &[1, 2]);
    assert_eq!(team.history(2, kind).len(), 20);
    assert!(team.read(2, kind, Keys::One("confirmed 0".into())).in_step);
    meet(&mut team, &[0, 1, 2]);
    (0..3).for_each(|node| assert_eq!(team.history(node, kind).len(), 40));
}

#[test]
fn a_confirmed_value_does_not_follow_the_successor_that_its_holder_has_shown() {
    for (expiry, is_clean) in [(8, false), (8, true), (600, false)] {
        let (mut team, kind) = team(3, true, Policy::Latest, expiry);
        meet(&mut team, &[0, 1]);
        confirm(&mut team, kind, "mode", b"driving");
        team.write(0, kind, "mode", b"stuck");
        run_until_read(&mut team, 1, (kind, "mode"), b"stuck");
        team.group(&[]);
        if is_clean {
            team.stop_and_start(1)
        } else {
            team.restart_process(1)
        }
        team.group(&[1, 2]);
        team.run(3);
        assert_eq!(team.history(1, kind), [], "{expiry} {is_clean}");
        assert_eq!(team.history(2, kind), records(["driving"]), "{expiry} {is_clean}");
    }
}

/// Node 2 is away until the origin has lost its disk and the holder has restarted.
#[test]
fn no_history_of_restarts_loses_or_repeats_a_confirmed_record() {
    for seed in 0..20 {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let policy = if seed % 3 == 0 { Policy::Latest } else { Policy::All };
        let (mut team, kind) = team(3, rng.random(), policy, 900);
        let (mut token, mut given, mut written) = (Token::default(), Vec::new(), Vec::new());
        let mut read_on = |team: &mut Script| {
            let (subscription, _) = team.subscribe(1, kind, Start::Token(token.clone()));
            for event in team.drain(1, subscription) {
                token.advance(&event);
                given.push(event.record.map(|record| record.payload.to_vec()));
            }
        };
        meet(&mut team, &[0, 1]);
        for number in 0..12 {
            let node = rng.random_range(0..2);
            match rng.random_range(0..5) {
                0 => team.restart(node),
                1 => team.restart_process(node),
                2 => (0..2).for_each(|node| team.restart_process(node)),
                _ => {}
            }
            team.run_lossy(rng.random_range(0..3000), 20, seed);
            confirm(&mut team, kind, &(number % 4).to_string(), &payload(number));
            written.push(Some(payload(number)));
            team.run(2);
            read_on(&mut team);
        }
        team.group(&[]);
        team.replace_disk(0, SimDisk::new(9));
        team.restart_process(1);
        team.group(&[0, 1, 2][rng.random_range(0..2)..]);
        team.run_lossy(20_000, 20, seed);
        read_on(&mut team);
        assert!(given == written, "seed {seed}");
        for node in (0..3).filter(|node| team.in_range[*node]).collect::<Vec<_>>() {
            match policy {
                Policy::All => assert!(team.history(node, kind) == written, "seed {seed}, node {node}"),
                _ => assert!(
                    ["0", "1", "2", "3"].map(|key| team.get(node, kind, key)) == written[8..],
                    "seed {seed}, node {node}"
                ),
            }
        }
    }
}
