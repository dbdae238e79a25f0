//! A change of a type's `expiry` repeats no record, and holds up no pruning.

use rille_core::Token;

use super::marks::read_on;
use super::*;
use crate::team::{ALL, BUDGET, records};

/// Restarts some nodes' processes with another expiry.
fn set_expiry(team: &mut Script, kind: TypeId, seconds: u64, nodes: &[usize]) {
    team.team.types[kind.index()].limits.as_mut().unwrap().expiry = Duration::from_secs(seconds);
    nodes.iter().for_each(|node| team.stop_and_start(*node));
    team.run(3);
}

#[test]
fn an_expiry_that_is_lowered_and_put_back_repeats_nothing() {
    // A third node keeps the long expiry, and so its copy of the first record.
    for size in [2, 3] {
        let ((mut team, kind), mut token) = (team(size, true, Policy::All, 600), Token::default());
        team.write(0, kind, "", b"first");
        team.run(1);
        assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first"]));
        for seconds in [2, 600] {
            set_expiry(&mut team, kind, seconds, &[0, 1]);
            for _ in 0..5 {
                team.write(0, kind, "", b"next");
                team.run(1);
                assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["next"]), "{size} {seconds}");
            }
        }
    }
}

#[test]
fn nor_does_it_bring_back_a_value_that_was_beaten_meanwhile() {
    let (mut team, kind) = team(2, true, Policy::Latest, 600);
    team.write(0, kind, "drill", b"go");
    set_expiry(&mut team, kind, 2, &[0, 1]);
    team.write(1, kind, "drill", b"stop");
    team.run(10);
    set_expiry(&mut team, kind, 600, &[0, 1]);
    (0..2).for_each(|node| assert_eq!(team.history(node, kind), []));
}

#[test]
fn a_record_from_before_a_lowered_expiry_keeps_no_later_one_from_being_pruned() {
    let mut team = Script::new(1, BUDGET);
    let kind = team.add_urgent_type(Policy::All, Duration::from_secs(86_400));
    team.write(0, kind, "", b"one");
    set_expiry(&mut team, kind, 2, &[0]);
    for seed in 0..3000 {
        team.write(0, kind, "", &noise(seed, 2000));
        play(&mut team, 24, everybody);
    }
    team.write(0, ALL, "", b"");
}

#[test]
fn expired_keys_are_forgotten_though_no_boot_lasts_for_two_expiries() {
    let (mut team, kind) = team(1, true, Policy::Latest, 11);
    team.write(0, kind, "drill", b"go");
    let floors = [(); 2].map(|()| {
        team.run(15);
        team.stop_and_start(0);
        let log = rille_log::Log::open(std::sync::Arc::new(team.disks[0].snapshot()), None).unwrap();
        log.entries_from(b"F").filter(|(key, _)| key[0] == b'F').count()
    });
    assert_eq!(floors, [1, 0]);
}
