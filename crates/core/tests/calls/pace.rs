//! A key that one node rewrites faster than versions count.

use std::time::Duration;

use rille_core::{CallId, Notice, Refusal, Write};
use rille_types::{Policy, Time};

use crate::team::*;

const START_MS: u64 = 1_000_000;

/// Two nodes that have met, and are apart.
fn apart() -> Script {
    let mut team = Script::new(2, None);
    team.run(5);
    team.group(&[]);
    step(&mut team);
    team
}

/// A step with right clocks.
fn step(team: &mut Script) {
    team.step();
    team.wall_ms = START_MS + (team.now - Time::ZERO).as_millis() as u64;
}

/// Returns how long node 0 took to answer a call.
fn answer(team: &mut Script, call: CallId) -> Duration {
    let start = team.now;
    while !team.notices[0].iter().any(|notice| matches!(notice, Notice::Saved(saved, _) if *saved == call)) {
        step(team);
    }
    team.now - start
}

fn rewrite(team: &mut Script, key: &str, times: usize) -> CallId {
    team.call_write(0, LATEST, &vec![(key, &b"go"[..]); times]).unwrap()
}

fn assert_later_write_wins(team: &mut Script) {
    (0..3).for_each(|_| step(team));
    team.write(1, LATEST, "order", b"stop");
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "order").unwrap()), [b"stop"; 2]);
}

#[test]
fn a_later_write_beats_a_key_that_was_rewritten_fast_in_one_call_or_in_many() {
    for (calls, times) in [(1, 3000), (3000, 1)] {
        let mut team = apart();
        let last = (0..calls).map(|_| rewrite(&mut team, "order", times)).last().unwrap();
        answer(&mut team, last);
        assert_later_write_wins(&mut team);
    }
}

#[test]
fn a_later_write_beats_a_key_that_a_restart_has_left_ahead() {
    let mut team = apart();
    rewrite(&mut team, "order", 3000);
    (0..10).for_each(|_| step(&mut team));
    team.restart(0);
    let call = rewrite(&mut team, "order", 1);
    answer(&mut team, call);
    assert_later_write_wins(&mut team);
}

#[test]
fn no_write_waits_for_another_key_or_for_a_clock_that_is_far_ahead() {
    let mut team = apart();
    rewrite(&mut team, "order", 3000);
    for after in [0, START_MS * 2, 0] {
        let write = Write { kind: LATEST, key: "other".into(), payload: "go".into(), after };
        let call = team.nodes[0].write(team.now, team.wall_ms, vec![write]).unwrap();
        assert!(answer(&mut team, call) < Duration::from_millis(5));
    }
}

#[test]
fn a_later_time_sensitive_write_beats_one_that_has_followed_a_burst() {
    let mut team = apart();
    let order = team.add_urgent_type(Policy::Latest, Duration::from_secs(60));
    (0..3000).for_each(|_| step(&mut team));
    let call = team.call_write(0, order, &vec![("order", &b"go"[..]); 1500]).unwrap();
    answer(&mut team, call);
    (0..3).for_each(|_| step(&mut team));
    team.write(1, order, "order", b"stop");
    team.group(&[0, 1]);
    team.run(10);
    assert_eq!([0, 1].map(|node| team.get(node, order, "order").unwrap()), [b"stop"; 2]);
}

#[test]
fn a_busy_key_is_refused_while_too_many_answers_wait_and_other_keys_are_not() {
    let mut team = apart();
    for _ in 0..4 {
        let call = rewrite(&mut team, "order", 1 << 15);
        while !team.notices[0].iter().any(|notice| matches!(notice, Notice::Paced(paced) if *paced == call)) {
            step(&mut team);
        }
    }
    for (key, times) in [("order", 1), ("other", 2)] {
        let outcome = team.call_write(0, LATEST, &vec![(key, &b"go"[..]); times]);
        assert!(matches!(outcome, Err(Refusal::OverRate(_))), "{key}: {outcome:?}");
    }
    team.write(0, LATEST, "other", b"go");
    team.run(34);
    rewrite(&mut team, "order", 1);
}
