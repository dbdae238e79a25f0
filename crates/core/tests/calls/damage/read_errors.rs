//! A read that fails is tried again. It costs no record, and gives no wrong answer meanwhile.

use std::time::Duration;

use rille_core::{Keys, Read, Refusal, Start, Token};
use rille_log::Disk;
use rille_types::TypeId;

use crate::deletion::owed_after_deletion;
use crate::team::*;

fn is_put_off(team: &mut Script, kind: TypeId) -> bool {
    let read = Read { kind, keys: Keys::One("key".into()), each_origin: false, floors: Vec::new() };
    matches!(team.nodes[0].read(team.now, &read), Err(Refusal::CatchingUp(_)))
}

#[test]
fn a_minute_of_read_errors_costs_no_record() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    (0..100).for_each(|number| drop(team.write(0, ALL, "", &[number; 1000])));
    team.write(0, NONE, "key", b"local");
    team.fail_reads(0, 0..u64::MAX);
    team.in_range[1] = true;
    team.run(60);
    assert!(is_put_off(&mut team, NONE));
    assert!(team.nodes[0].problems(team.now).iter().any(|problem| problem.contains("simulated read error")));

    team.disks[0].mend_reads();
    team.run(5);
    assert_eq!(team.history(1, ALL), (0..100).map(|number| Some(vec![number; 1000])).collect::<Vec<_>>());
    assert_eq!(team.get(0, NONE, "key").unwrap(), b"local");
    assert!(team.nodes[0].problems(team.now).is_empty());
}

#[test]
fn a_block_that_stays_unreadable_becomes_a_gap_of_its_own_size() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    (0..100).for_each(|number| drop(team.write(0, ALL, "", &[number; 1000])));
    team.fail_reads(0, 40_960..45_056);
    team.in_range[1] = true;
    team.run(40);
    let history = team.history(1, ALL);
    assert!(history.contains(&None) && history.iter().flatten().count() >= 92, "{}", history.len());
}

#[test]
fn a_saved_value_that_could_not_be_read_back_is_never_passed_over() {
    for kind in [LATEST, NONE] {
        let mut team = Script::new(2, None);
        team.run(2);
        team.write(0, kind, "key", b"old");
        team.fail_reads(0, 0..u64::MAX);
        team.write(0, kind, "key", b"new");
        team.disks[0].mend_reads();
        assert!(is_put_off(&mut team, kind));
        team.run(1);
        assert_eq!(team.get(0, kind, "key").unwrap(), b"new");
    }
}

#[test]
fn a_start_waits_for_the_own_values_that_it_must_enter_or_fails() {
    for seconds in [2, 60] {
        let mut team = Script::new(2, BUDGET);
        team.run(2);
        team.in_range[1] = false;
        team.write(0, LATEST, "key", b"old");
        team.run(6);
        // The value fills its segment, and cannot be read until a checkpoint has covered that.
        team.fail_reads(0, 4096..u64::MAX);
        team.write(0, LATEST, "key", &[7; 200_000]);
        team.run(1);
        let first = team.disks[0].list().unwrap().into_iter().find(|name| name.ends_with(".log")).unwrap();
        team.disks[0].mend_reads();
        team.disks[0].fail_reads(&first, 4096..u64::MAX, Duration::from_secs(seconds)).unwrap();

        let opened = team.try_open(0);
        assert_eq!(opened.is_ok(), seconds == 2);
        team.disks[0].mend_reads();
        team.nodes[0] = opened.unwrap_or_else(|_| team.open(0));
        team.run(2);
        assert_eq!(team.get(0, LATEST, "key").unwrap().len(), 200_000);
    }
}

#[test]
fn a_subscription_that_meets_read_errors_says_that_it_owes_more_and_gives_it_later() {
    for (kind, origin) in [(ALL, 0), (ALL, 1), (LATEST, 0), (LATEST, 1), (NONE, 0)] {
        let mut team = Script::new(2, None);
        (0..100).for_each(|number: u8| drop(team.write(origin, kind, &number.to_string(), &[number; 1000])));
        team.run(5);
        team.fail_reads(0, 0..u64::MAX);
        let (subscription, _) = team.subscribe(0, kind, Start::Token(Token::default()));
        for _ in 0..3 {
            assert!(team.drain(0, subscription).is_empty() && team.nodes[0].is_stalled(subscription));
            team.run(1);
        }
        team.disks[0].mend_reads();
        team.run(2);
        assert_eq!(team.drain(0, subscription).iter().filter(|event| event.record.is_some()).count(), 100);
        assert!(!team.nodes[0].is_stalled(subscription));
    }
}

#[test]
fn a_subscription_from_now_that_starts_while_reads_fail_gets_nothing_older() {
    for kind in [ALL, LATEST, NONE] {
        let mut team = Script::new(2, None);
        team.run(2);
        team.fail_reads(0, 0..u64::MAX);
        team.write(0, kind, "key", b"before");
        let (subscription, _) = team.subscribe(0, kind, Start::Now);
        team.disks[0].mend_reads();
        team.write(0, kind, "other", b"after");
        team.run(1);
        let payloads = team.drain(0, subscription).into_iter().map(|event| event.record.unwrap().payload);
        assert_eq!(payloads.collect::<Vec<_>>(), ["after"]);
    }
}

#[test]
fn a_subscription_from_now_that_starts_while_reads_fail_gets_the_value_that_is_on_its_way() {
    let mut team = Script::new(2, None);
    team.write(1, LATEST, "key", b"old");
    team.run(2);
    team.write(1, LATEST, "key", &vec![7; 3_000_000]);
    (0..250).for_each(|_| team.step());
    team.fail_reads(0, 0..u64::MAX);
    assert!(is_put_off(&mut team, LATEST));
    let (subscription, _) = team.subscribe(0, LATEST, Start::Now);
    team.disks[0].mend_reads();
    team.run(5);
    let sizes = team.drain(0, subscription).into_iter().map(|event| event.record.unwrap().payload.len());
    assert_eq!(sizes.collect::<Vec<_>>(), [3_000_000]);
}

#[test]
fn a_token_gets_a_value_once_if_its_copy_overtook_it_just_before_a_crash() {
    let mut team = Script::new(2, None);
    team.run(2);
    let (subscription, mut token) = team.subscribe(0, LATEST, Start::Token(Token::default()));
    team.fail_reads(0, 16_384..20_480);
    let receipt = team.write(1, LATEST, "key", &[7; 30_000]);
    team.nodes[1].wait_replicated(team.now, receipt.clone()).unwrap();
    let events =
        (0..5000).map(|_| (team.step(), team.drain(0, subscription)).1).find(|events| !events.is_empty());
    let [event] = &events.unwrap()[..] else { panic!("one value was written") };
    assert_ne!(event.place.boot, receipt.id.boot, "the copy comes first");
    token.advance(event);

    team.disks[0].mend_reads();
    team.restart(0);
    team.run(2);
    assert_eq!(team.events(0, LATEST, Start::Token(token)), []);
}

#[test]
fn a_value_comes_once_if_it_replaces_one_that_is_owed_after_a_deletion_and_cannot_be_read() {
    // Reads fail before the token resumes, and the owed value is replaced before or after that.
    for is_replaced_first in [false, true] {
        let (mut team, _, mut token, mut events) = owed_after_deletion();
        events.drain(..).for_each(|event| token.advance(&event));
        if is_replaced_first {
            team.write(1, LATEST, "route", b"second");
        }
        team.fail_reads(1, 0..u64::MAX);
        for round in 0..3 {
            let subscription;
            (subscription, token) = team.subscribe(1, LATEST, Start::Token(token));
            team.disks[1].mend_reads();
            if round == 0 && !is_replaced_first {
                team.write(1, LATEST, "route", b"second");
            }
            team.run(2);
            events.extend(team.drain(1, subscription).into_iter().inspect(|event| token.advance(event)));
        }
        let values = events.into_iter().filter_map(|event| event.record).map(|value| value.payload);
        assert_eq!(Vec::from_iter(values), ["second"], "replaced first: {is_replaced_first}");
    }
}
