//! The order of an `all` stream's records from before and after a fault of their origin's disk.

use rand::{Rng, SeedableRng};
use rille_core::{Start, Token};
use rille_log::SimDisk;
use rille_types::NodeId;

use crate::team::*;

fn write(team: &mut Script, numbers: std::ops::Range<u16>, size: usize) {
    let payloads = Vec::from_iter(numbers.map(|number| number.to_be_bytes().repeat(size / 2)));
    team.write_all(0, ALL, &Vec::from_iter(payloads.iter().map(|payload| ("", &payload[..])))).unwrap();
}

fn number(payload: &[u8]) -> u16 {
    u16::from_be_bytes([payload[0], payload[1]])
}

#[track_caller]
fn assert_counts_to(numbers: &[u16], end: u16, case: &str) {
    let jumps = Vec::from_iter(numbers.windows(2).filter(|pair| pair[1] != pair[0] + 1));
    assert!(
        numbers.iter().copied().eq(0..end),
        "{case}: {} records, with the jumps {jumps:?}",
        numbers.len()
    );
}

fn replay(team: &mut Script, node: usize) -> Vec<u16> {
    team.history(node, ALL).into_iter().map(|payload| number(&payload.unwrap())).collect()
}

/// Node 0 writes 1,800 records, with a fault after each 600 but the last. Node 2 is away.
fn twice_faulty(is_restored: bool, is_refilled: bool, size: usize) -> Script {
    let mut team = Script::new(3, None);
    team.group(&[0, 1]);
    for first in [0, 600, 1200] {
        write(&mut team, first..first + 300, size);
        team.restart(0);
        team.group(&[0, 1]);
        team.run(5);
        let backup = team.disks[0].snapshot();
        write(&mut team, first + 300..first + 600, size);
        team.run(5);
        if first < 1200 {
            team.in_range[0] = is_refilled;
            team.replace_disk(0, if is_restored { backup } else { SimDisk::new(first.into()) });
            team.run(5);
        }
    }
    team
}

const CASES: [(bool, bool); 4] = [(false, true), (false, false), (true, true), (true, false)];

#[test]
fn a_replay_gives_the_records_of_an_earlier_disk_first() {
    for case @ (is_restored, is_refilled) in CASES {
        let mut team = twice_faulty(is_restored, is_refilled, 2);
        team.restart(1);
        team.group(&[1, 2]);
        team.run(10);
        for node in 0..3 {
            team.restart(node);
            assert_counts_to(&replay(&mut team, node), 1800, &format!("{case:?} on n{node}"));
        }
    }
}

#[test]
fn a_subscriber_that_was_away_gets_the_records_of_an_earlier_disk_first() {
    for case @ (is_restored, is_refilled) in CASES {
        let mut team = twice_faulty(is_restored, is_refilled, 2000);
        let (subscription, _) = team.subscribe(2, ALL, Start::Token(Token::default()));
        team.group(&[1, 2]);
        let mut numbers = Vec::new();
        for seed in 0..200 {
            team.run_lossy(100, 20, seed);
            numbers.extend(
                team.drain(2, subscription).into_iter().map(|it| number(&it.record.unwrap().payload)),
            );
        }
        assert_counts_to(&numbers, 1800, &format!("{case:?}"));
    }
}

#[test]
fn a_new_disks_records_do_not_wait_for_ones_that_no_neighbour_has() {
    let mut team = Script::new(3, None);
    team.group(&[]);
    team.write(0, ALL, "", b"lost");
    team.announce(b"lost");
    team.group(&[0, 1]);
    let (subscription, _) = team.subscribe(1, ALL, Start::Token(Token::default()));
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, ALL, "", b"next");
    assert_eq!(team.drain(1, subscription), []);
    team.run(8);
    assert_eq!((team.drain(1, subscription).len(), team.history(0, ALL)), (1, records(["next"])));
}

#[test]
fn a_carrier_brings_a_restored_origin_its_own_records() {
    let mut failed = Vec::new();
    for seed in 0..60 {
        let (mut team, mut rng) = (Script::new(3, None), rand_pcg::Pcg64::seed_from_u64(seed));
        team.team.types[ALL.index()].to = Some([NodeId(1)].into_iter().collect());
        team.team.radio.broadcast = seed % 2 == 0;
        (0..3).for_each(|node| team.restart(node));
        let mut backup = None;
        for first in 0..4 {
            write(&mut team, first..first + 1, 2);
            team.group(
                [&[0, 1][..], &[0, 1, 2], &[0, 2], &[]][rng.random_range(0..if first < 2 { 2 } else { 4 })],
            );
            team.run_lossy(if first < 2 { 3000 } else { rng.random_range(0..3000) }, 0, 0);
            match first {
                0 => backup = Some(team.disks[0].snapshot()),
                1 => {
                    team.disks[0] = backup.take().unwrap();
                    team.cut = vec![(0, 1)];
                    team.cut.extend(rng.random_bool(0.5).then_some((1, 0)));
                }
                _ => {}
            }
            (0..3).filter(|node| *node == 0 || rng.random()).for_each(|node| team.restart(node));
        }
        team.in_range.fill(true);
        let is_whole = |_| {
            team.run(3);
            replay(&mut team, 0) == [0, 1, 2, 3]
        };
        failed.extend((!(0..4).any(is_whole)).then(|| (seed, replay(&mut team, 0))));
    }
    assert_eq!(failed, []);
}

#[test]
fn after_any_noticed_faults_replays_are_in_order_and_a_token_gets_each_record_once() {
    let mut failed = Vec::new();
    for seed in 0..8 {
        let (mut team, mut rng) = (Script::new(4, None), rand_pcg::Pcg64::seed_from_u64(seed));
        if seed % 2 == 0 {
            team.line_up();
        }
        let (mut backups, mut token, mut read) = (vec![Vec::new(); 4], Token::default(), Vec::new());
        let reader = seed as usize / 2 % 4;
        let mut resume = |team: &mut Script, seconds| {
            let subscription;
            (subscription, token) = team.subscribe(reader, ALL, Start::Token(token.clone()));
            team.run(seconds);
            for event in team.drain(reader, subscription) {
                token.advance(&event);
                read.extend(event.record.map(|record| number(&record.payload)));
            }
            team.nodes[reader].unsubscribe(subscription);
        };
        for first in (0..24).step_by(2) {
            let node = if rng.random() { 0 } else { rng.random_range(0..4) };
            team.in_range[node] = rng.random();
            match rng.random_range(0..4) {
                0 => team.replace_disk(node, SimDisk::new(first.into())),
                1 | 2 if first > 0 => {
                    let disk = SimDisk::snapshot(&backups[node][rng.random_range(0..usize::from(first / 2))]);
                    rille_log::void_witnesses(&disk).unwrap();
                    team.replace_disk(node, disk);
                }
                _ => team.restart(node),
            }
            for number in first..first + 2 {
                write(&mut team, number..number + 1, 2);
                resume(&mut team, rng.random_range(0..2));
                (0..4).filter(|_| rng.random_bool(0.3)).for_each(|node| team.restart(node));
            }
            team.in_range.fill(true);
            resume(&mut team, 8);
            (0..4).for_each(|node| backups[node].push(team.disks[node].snapshot()));
        }
        resume(&mut team, 20);
        read.sort_unstable();
        let all = (0..4).map(|node| replay(&mut team, node)).chain([read]).enumerate();
        failed.extend(all.filter(|(_, it)| !it.iter().copied().eq(0..24)).map(|it| (seed, it)).take(1));
    }
    assert_eq!(failed, []);
}

#[test]
fn a_subscription_from_the_present_gets_what_waits_for_an_earlier_disk() {
    for is_restored in [false, true] {
        let mut team = Script::new(2, None);
        write(&mut team, 0..1, 2);
        team.run(3);
        let backup = team.disks[0].snapshot();
        write(&mut team, 1..1000, 2000);
        team.run(30);
        team.group(&[]);
        team.replace_disk(0, if is_restored { backup } else { SimDisk::new(9) });
        write(&mut team, 1000..1001, 2);
        let (older, _) = team.subscribe(0, ALL, Start::Now);
        team.group(&[0, 1]);
        while team.nodes[0].counters().bulk_useful < 1_000_000 {
            team.step();
        }
        write(&mut team, 1001..1002, 2);
        let numbers = |team: &mut Script, subscription| {
            Vec::from_iter(
                team.drain(0, subscription).into_iter().map(|it| number(&it.record.unwrap().payload)),
            )
        };
        assert!(!numbers(&mut team, older).contains(&1001), "nothing waits");
        let (present, token) = team.subscribe(0, ALL, Start::Now);
        team.run(30);
        let (rest, (resumed, _)) = (numbers(&mut team, older), team.subscribe(0, ALL, Start::Token(token)));
        for subscription in [present, resumed] {
            let got = numbers(&mut team, subscription);
            let missed = Vec::from_iter(rest.iter().filter(|it| !got.contains(it)));
            assert!(missed.is_empty() && got.is_sorted() && got[0] == rest[0], "{is_restored}: {missed:?}");
        }
    }
}
