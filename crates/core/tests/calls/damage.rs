//! Damage must hold up no subscriber and no claim, and cost no value that has a copy.

mod flips;
mod read_errors;
mod restores;

use rille_claims::{Outcome, Request};
use rille_core::{Notice, Start, Token};
use rille_log::SimDisk;

use crate::team::*;

#[test]
fn a_subscriber_that_waits_at_the_rest_of_a_damaged_value_goes_on_to_the_next_boot() {
    let torn = [&[0xa5; 100][..], &[7; 30_000]].concat();
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", &torn);
    team.run(10);
    (0..2).for_each(|node| team.damage_first(node, &torn[..100]));
    team.restart(1);
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    team.run(20);
    assert!(team.drain(1, subscription).is_empty());
    team.restart(0);
    team.write(0, LATEST, "key", b"next");
    team.run(2);
    assert_eq!(team.drain(1, subscription).len(), 1);
}

#[test]
fn a_claim_is_answered_when_damage_takes_its_only_message() {
    let mut team = Script::new(3, None);
    team.run(2);
    team.in_range[0] = false;
    let call = team.nodes[0].claim(team.now, Request::Claim("survey".into())).unwrap();
    team.run(1);
    team.damage_first(0, b"survey");
    team.in_range[0] = true;
    team.run(15);
    assert!(team.notices[0].contains(&Notice::Claim(call, Outcome::Granted { fence: 1 })));
    assert_eq!(team.nodes[0].counters().holes_given_up, 1);
}

#[test]
fn a_teammates_copy_stands_in_for_two_damaged_places_of_a_value() {
    let value = [0xa5; 3000];
    let mut team = Script::new(2, None);
    team.run(2);
    team.in_range[1] = false;
    let receipt = team.write(0, LATEST, "key", &value);
    let backup = team.disks[0].snapshot();
    // The team gives up the first place, so the backup sends a copy.
    team.announce(&value);
    team.replace_disk(0, SimDisk::new(9));
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.in_range[1] = true;
    team.run(20);
    team.replace_disk(0, backup);
    team.run(20);
    (0..2).for_each(|_| team.damage_first(0, &value));
    assert_eq!(team.history(0, LATEST), [], "the read finds the damage");
    team.run(30);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key")), [0, 1].map(|_| Some(value.to_vec())));
}

#[test]
fn a_teammate_falls_back_on_the_value_that_a_restored_origin_has() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"before");
    team.run(40);
    let backup = team.disks[0].snapshot();
    team.write(0, LATEST, "key", &[0xa5; 1000]);
    team.run(2);
    team.damage_first(1, &[0xa5; 100]);
    team.replace_disk(0, backup);
    team.run(40);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key")), [0, 1].map(|_| Some(b"before".to_vec())));
}

#[test]
fn a_superseded_value_may_lose_its_run_to_damage() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write(0, LATEST, "key", b"superseded");
    team.restart(0);
    team.write(0, NONE, "", b"first commit");
    team.write(0, LATEST, "key", b"current");
    team.run(10);
    // These two commits name the first run.
    team.damage_first(0, b"superseded");
    team.damage_first(0, b"first commit");
    team.restart(0);
    team.in_range[1] = true;
    team.run(20);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"current");
}

#[test]
fn a_value_behind_a_hole_regains_its_lost_entry_after_a_second_restart() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "first", b"a hole");
    team.write(0, LATEST, "key", b"value");
    // A value enters the table with the commit after its own.
    team.write(0, NONE, "", b"beside the entry");
    team.write(0, LATEST, "last", b"");
    team.run(10);
    team.in_range[1] = false;
    team.damage_first(0, b"a hole");
    team.damage_first(0, b"beside the entry");
    for _ in 0..2 {
        team.restart(0);
        team.run(10);
    }
    team.in_range[1] = true;
    team.run(20);
    assert_eq!(team.get(0, LATEST, "key").as_deref(), Some(&b"value"[..]));
}

#[test]
fn a_wait_ends_when_damage_takes_the_value_that_had_superseded_its_own() {
    let mut team = Script::new(2, None);
    team.in_range[0] = false;
    let receipt = team.write(0, LATEST, "key", b"superseded");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.write(0, LATEST, "key", b"damaged");
    team.write(0, LATEST, "other", b"kept");
    team.damage_first(0, b"damaged");
    team.in_range[0] = true;
    team.run(30);
    assert_eq!(team.get(1, LATEST, "key"), None);
    assert_eq!(team.notices[0], [Notice::Expired(call)]);
}

#[test]
fn a_damaged_last_value_is_given_up_although_its_origin_restarts_twice() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"before");
    team.run(2);
    team.in_range[1] = false;
    team.write(0, LATEST, "key", &[0xa5; 1000]);
    // A later commit enters it in the table.
    team.run(10);
    team.write(0, NONE, "", b"");
    team.damage_first(0, &[0xa5; 100]);
    for _ in 0..2 {
        team.restart(0);
        team.run(10);
    }
    team.in_range[1] = true;
    team.run(20);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"before"; 2]);
}

#[test]
fn a_wait_ends_when_a_lost_past_overtakes_a_value_that_is_too_damaged_to_be_copied() {
    let mut team = Script::new(2, None);
    for _ in 0..5 {
        team.write(0, LATEST, "key", b"before");
    }
    team.run(2);
    team.in_range[0] = false;
    team.replace_disk(0, SimDisk::new(9));
    let receipt = team.write(0, LATEST, "key", b"damaged");
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(2);
    team.damage_first(0, b"damaged");
    team.in_range[0] = true;
    team.run(30);
    assert_eq!([0, 1].map(|node| team.get(node, LATEST, "key").unwrap()), [b"before"; 2]);
    assert_eq!(team.notices[0], [Notice::Expired(call)]);
}

#[test]
fn a_token_that_has_gone_on_to_the_next_boot_is_not_given_the_damaged_record_before_it() {
    let mut team = Script::new(2, None);
    team.in_range[1] = false;
    team.write(0, ALL, "", &[&b"damaged"[..], &[1; 500_000]].concat());
    team.restart(0);
    team.write(0, ALL, "", b"next");
    let backup = team.disks[0].snapshot();
    team.damage_first(0, b"damaged");
    team.in_range[1] = true;
    team.run(20);
    let (subscription, mut token) = team.subscribe(0, ALL, Start::Token(Token::default()));
    let events = team.drain(0, subscription);
    events.iter().for_each(|event| token.advance(event));
    assert_eq!(events.into_iter().filter_map(|event| event.record).count(), 1);
    team.replace_disk(0, backup);
    assert_eq!(team.events(0, ALL, Start::Token(token)).len(), 0);
}

#[test]
fn a_token_that_has_gone_on_to_the_next_boot_is_not_given_the_damaged_none_record_before_it() {
    let mut team = Script::new(2, None);
    team.write(0, NONE, "key", &[&b"damaged"[..], &[1; 500_000]].concat());
    team.restart(0);
    team.write(0, NONE, "other", b"next");
    let backup = team.disks[0].snapshot();
    team.damage_first(0, b"damaged");
    team.run(20);
    let (subscription, mut token) = team.subscribe(0, NONE, Start::Token(Token::default()));
    let events = team.drain(0, subscription);
    events.iter().for_each(|event| token.advance(event));
    assert_eq!(events.into_iter().filter_map(|event| event.record).count(), 1);
    team.replace_disk(0, backup);
    assert_eq!(team.events(0, NONE, Start::Token(token)).len(), 0);
}

#[test]
fn a_subscription_that_finds_damage_as_it_starts_now_begins_at_the_hole() {
    let mut team = Script::new(2, None);
    for payload in [&b"before"[..], b"damaged", b"after"] {
        team.write(0, ALL, "", payload);
    }
    team.run(2);
    team.damage_first(0, b"damaged");
    let (subscription, _) = team.subscribe(0, ALL, Start::Now);
    team.run(5);
    let events = team.drain(0, subscription).into_iter();
    let payloads: Vec<_> = events.map(|event| event.record.unwrap().payload).collect();
    assert_eq!(payloads, [&b"damaged"[..], b"after"]);
}

#[test]
fn the_rest_of_a_damaged_none_record_is_a_gap_even_if_it_looks_like_the_start_of_a_short_one() {
    for (length, is_damaged_first) in
        (3900..4400).step_by(10).flat_map(|length| [(length, false), (length, true)])
    {
        let mut team = Script::new(2, None);
        // Each of these bytes, with the next, announces a record of under 256.
        team.write(0, NONE, "key", &[&b"damaged"[..], &[0xf0, 0x03].repeat(length / 2)].concat());
        let mut backup = team.disks[0].snapshot();
        if is_damaged_first {
            team.damage_first(0, b"damaged");
            team.history(0, NONE);
            team.run(1);
        }
        team.restart(0);
        team.write(0, NONE, "other", b"next");
        if !is_damaged_first {
            backup = team.disks[0].snapshot();
            team.damage_first(0, b"damaged");
        }
        let (subscription, mut token) = team.subscribe(0, NONE, Start::Token(Token::default()));
        let mut events = team.drain(0, subscription);
        team.run(1);
        events.extend(team.drain(0, subscription));
        events.iter().for_each(|event| token.advance(event));
        assert_eq!(events.last().and_then(|event| event.record.as_ref()).unwrap().key, "other");
        team.replace_disk(0, backup);
        assert_eq!(team.events(0, NONE, Start::Token(token)).len(), 0, "{length}, {is_damaged_first}");
    }
}
