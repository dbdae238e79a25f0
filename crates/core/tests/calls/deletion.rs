//! Deleting keys of `latest` types.

use std::time::Duration;

use rille_core::{
    Event, Floor, Keys, Notice, Read, Receipt, Refusal, Start, Subscribe, SubscriptionId, Token,
};
use rille_log::SimDisk;
use rille_types::{NodeId, Policy};

use crate::team::*;
use crate::waits::backlog;

/// Returns once the deletion is saved.
pub fn delete(team: &mut Script, node: usize, key: &str) -> Receipt {
    let call = team.nodes[node].delete(team.now, team.wall_ms, LATEST, key, 0).unwrap();
    team.receipts(node, call).remove(0)
}

/// Every origin's values on a node, each as its key and payload.
pub fn values(team: &mut Script, node: usize) -> Vec<String> {
    let (mut rest, mut records) = (Some(Keys::Prefix { prefix: String::new(), from: None }), Vec::new());
    while let Some(keys) = rest {
        let page = team.read_each(node, LATEST, keys.clone());
        records.extend(page.records);
        rest = keys.from(page.next);
    }
    records.iter().map(|value| format!("{}={}", value.key, String::from_utf8_lossy(&value.payload))).collect()
}

#[track_caller]
pub fn assert_all_have(team: &mut Script, expected: &[&str]) {
    team.in_range.fill(true);
    team.run(30);
    (0..team.nodes.len()).for_each(|node| assert_eq!(values(team, node), expected, "node {node}"));
}

#[test]
fn any_node_deletes_every_origins_value_and_subscribers_are_told() {
    for key in ["key", ""] {
        let mut team = Script::new(3, None);
        for node in 0..2 {
            team.write(node, LATEST, key, b"old");
        }
        team.write(0, LATEST, "key2", b"kept");
        team.run(3);
        let (subscription, _) = team.subscribe(0, LATEST, Start::Now);
        let receipt = delete(&mut team, 2, key);
        let call = team.nodes[2].wait_replicated(team.now, receipt.clone()).unwrap();
        assert_all_have(&mut team, &["key2=kept"]);
        assert!(team.notices[2].contains(&Notice::Replicated(call)));
        let [event] = &team.drain(0, subscription)[..] else { panic!("not one event") };
        let deletion = event.deletion.clone().filter(|_| event.record.is_none()).unwrap();
        assert_eq!(Receipt { id: deletion.id, key: deletion.key, version: deletion.version }, receipt);
        assert_eq!(receipt.key, key);
        team.restart(1);
        assert_eq!(team.get(1, LATEST, key), None);
        assert_eq!(team.export(1, LATEST), [Some(b"kept".to_vec()), None]);
    }
}

#[test]
fn a_deletion_cancels_what_is_owed_of_its_key_and_ends_its_wait() {
    for deleter in 0..2 {
        let mut team = Script::new(3, None);
        team.run(2);
        team.in_range[0] = false;
        let receipt = team.write(0, LATEST, "key", &[1; 10_000_000]);
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.wall_ms += 1000;
        delete(&mut team, deleter, "key");
        assert_all_have(&mut team, &[]);
        assert!(team.nodes[2].counters().bulk_useful < 2_000_000, "deleted by {deleter}");
        assert!(team.notices[0].contains(&Notice::Replicated(call)));
        assert!(team.nodes[0].status(team.now).peers.iter().all(|peer| peer.owed_key == 0));
    }
}

#[test]
fn a_deleted_value_does_not_come_back_from_a_sleeper_or_a_backup_even_if_the_key_is_written_again() {
    for expected in [&[][..], &["key=new"]] {
        let mut team = Script::new(4, None);
        team.write(0, LATEST, "key", b"old");
        team.run(7);
        let backup = team.disks[0].snapshot();
        team.in_range[3] = false;
        delete(&mut team, 1, "key");
        if !expected.is_empty() {
            team.write(1, LATEST, "key", b"new");
        }
        team.run(3);
        team.replace_disk(0, backup);
        team.replace_disk(2, SimDisk::new(9));
        team.in_range = vec![true, false, true, true];
        team.run(5);
        assert_all_have(&mut team, expected);
        // A subscriber that applies events in order must not end without a key that has a value.
        let last = team.history(2, LATEST).pop().unwrap();
        assert_eq!(last, expected.first().map(|_| b"new".to_vec()));
    }
}

#[test]
fn a_deletion_on_an_emptied_disk_beats_the_lost_past_and_loses_to_a_later_write() {
    for expected in [&[][..], &["key=new"]] {
        let mut team = Script::new(2, None);
        team.wall_ms = 1_000_000;
        team.write(0, LATEST, "key", b"old");
        team.run(3);
        (team.in_range[0], team.wall_ms) = (false, 1);
        team.replace_disk(0, SimDisk::new(9));
        delete(&mut team, 0, "key");
        if !expected.is_empty() {
            team.write(0, LATEST, "key", b"new");
        }
        team.restart(0);
        assert_all_have(&mut team, expected);
    }
}

#[test]
fn a_teammates_older_deletion_does_not_put_the_lost_past_above_a_held_write() {
    assert_held_write_outlives(|team| delete(team, 1, "key"));
}

/// Node 1 removes "key" by `older_deletion`, and node 0 writes it later, before and after both lose their disks.
pub fn assert_held_write_outlives(older_deletion: impl FnOnce(&mut Script) -> Receipt) {
    let mut team = Script::new(3, None);
    team.run(2);
    team.in_range[1] = false;
    team.wall_ms = 1000;
    older_deletion(&mut team);
    team.wall_ms = 2000;
    team.write(0, LATEST, "key", b"old");
    team.run(3);
    // The emptied node takes the deletion from a teammate that is behind too, so its hold goes on.
    let backup = team.disks[1].copy_files();
    (team.in_range, team.wall_ms) = (vec![true, true, false], 1);
    team.replace_disk(1, backup);
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"new");
    team.run(5);
    assert_all_have(&mut team, &["key=new"]);
}

#[test]
fn a_subscriber_is_told_of_a_deletion_that_a_later_value_has_undone_and_ends_with_that_value() {
    for (deleter, writer) in [(1, 1), (1, 2), (2, 1)] {
        let mut team = Script::new(3, None);
        for node in 0..3 {
            team.write(node, LATEST, "key", b"old");
            team.run(1);
        }
        let (subscription, _) = team.subscribe(0, LATEST, Start::Now);
        delete(&mut team, deleter, "key");
        team.run(1);
        team.write(writer, LATEST, "key", b"new");
        team.run(1);
        let events = team.drain(0, subscription);
        assert_eq!(events.iter().filter(|event| event.deletion.is_some()).count(), 1, "{events:?}");
        assert_eq!(events.last().unwrap().record.as_ref().unwrap().payload, "new", "{events:?}");
    }
}

#[test]
fn a_deletion_meets_the_floors_of_what_it_deleted_and_is_a_floor_itself() {
    let mut team = Script::new(2, None);
    let written = team.write(0, LATEST, "key", b"old");
    team.run(3);
    team.in_range[0] = false;
    let deleted = delete(&mut team, 1, "key");
    for each_origin in [false, true] {
        let read = |Receipt { id, key, version }: Receipt| {
            let floors = vec![Floor { kind: LATEST, key: key.clone(), origin: id.origin, version }];
            Read { kind: LATEST, keys: Keys::One(key), each_origin, floors }
        };
        let answer = team.nodes[1].read(team.now, &read(written.clone())).unwrap();
        assert_eq!((answer.records.len(), answer.deletions[0].version), (0, deleted.version));
        assert!(matches!(team.nodes[0].read(team.now, &read(deleted.clone())), Err(Refusal::CatchingUp(_))));
    }
}

#[test]
fn a_value_returns_if_its_deletion_is_lost_before_it_is_replicated() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"old");
    team.run(3);
    team.in_range[0] = false;
    delete(&mut team, 1, "key");
    team.replace_disk(1, SimDisk::new(9));
    assert_all_have(&mut team, &["key=old"]);
}

#[test]
fn an_undone_deletion_below_what_was_seen_of_a_lost_past_is_followed_by_a_higher_value() {
    let mut team = Script::new(2, None);
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    team.wall_ms += 1000;
    let old = team.write(0, LATEST, "key", b"old");
    team.run(3);
    assert_eq!(team.drain(1, subscription).len(), 1);
    team.wall_ms -= 1000;
    team.in_range[0] = false;
    team.replace_disk(0, SimDisk::new(9));
    delete(&mut team, 0, "key");
    team.write(0, LATEST, "key", b"new");
    assert_all_have(&mut team, &["key=new"]);
    let events = team.drain(1, subscription);
    assert_eq!(events.iter().map(|event| event.deletion.is_some()).collect::<Vec<_>>(), [true, false]);
    assert!(events.last().unwrap().record.as_ref().unwrap().version > old.version);
}

#[test]
fn a_value_at_its_floor_follows_a_repeated_deletion_if_the_subscriber_resumes_between_them() {
    let mut team = Script::new(2, None);
    team.run(2);
    delete(&mut team, 1, "key");
    team.run(3);
    let backup = team.disks[0].snapshot();
    let Receipt { id, key, version } = team.write(1, LATEST, "key", b"new");
    team.run(3);
    let (subscription, mut token) = team.subscribe(0, LATEST, Start::Token(Token::default()));
    team.drain(0, subscription).iter().for_each(|event| token.advance(event));
    let floors = vec![Floor { kind: LATEST, key, origin: id.origin, version }];
    let mut resume = |team: &mut Script| {
        let request =
            Subscribe { kinds: vec![LATEST], start: Start::Token(token.clone()), floors: floors.clone() };
        let subscription;
        (subscription, token) = team.nodes[0].subscribe(team.now, request).unwrap();
        let events = team.drain(0, subscription);
        events.iter().for_each(|event| token.advance(event));
        events.iter().map(|event| event.deletion.is_some()).collect::<Vec<_>>()
    };
    rille_log::mark_restored(&backup).unwrap();
    team.replace_disk(0, backup);
    assert_eq!(resume(&mut team), [true]);
    team.run(10);
    assert_eq!(resume(&mut team), [false]);
    assert_eq!(resume(&mut team), [false; 0]);
}

#[test]
fn a_rewound_token_gets_each_deletion_and_then_no_value_below_one_that_it_has_passed() {
    for is_written_again in [false, true] {
        let mut team = Script::new(2, None);
        let (subscription, mut token) = team.subscribe(0, LATEST, Start::Now);
        team.run(2);
        delete(&mut team, 1, "key");
        let seen = team.write(1, LATEST, "key", b"new");
        team.run(3);
        team.drain(0, subscription).iter().for_each(|event| token.advance(event));
        if is_written_again {
            team.write(1, LATEST, "key", b"newer");
        }
        delete(&mut team, 1, "unread");
        team.write(1, LATEST, "unread", b"new");
        team.run(3);
        // Another client's floor has the node catch up, which rewinds tokens.
        let floors = vec![Floor { kind: LATEST, key: "key".into(), origin: NodeId(0), version: 1 << 40 }];
        let read = Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors };
        assert!(matches!(team.nodes[0].read(team.now, &read), Err(Refusal::CatchingUp(_))));

        let (subscription, _) = team.subscribe(0, LATEST, Start::Token(token));
        let events = team.drain(0, subscription);
        let deleted = events.iter().filter_map(|event| Some(event.deletion.as_ref()?.key.as_str()));
        assert_eq!(deleted.collect::<Vec<_>>(), ["key", "unread"]);
        assert!(events[1].record.as_ref().is_some_and(|value| value.version >= seen.version), "{events:?}");
    }
}

#[test]
fn a_key_that_is_deleted_again_and_again_keeps_one_deletion() {
    let mut team = Script::new(3, None);
    for round in 0..12 {
        team.write(round % 3, LATEST, "key", b"value");
        team.run(1);
        delete(&mut team, round % 2, "key");
        team.run(1);
    }
    assert_all_have(&mut team, &[]);
    (0..3).for_each(|node| assert_eq!(team.events(node, LATEST, Start::Token(Token::default())), [None]));
}

#[test]
fn deleting_frees_a_team_whose_budgets_are_full_of_values() {
    let mut team = Script::new(2, BUDGET);
    let put = |team: &mut Script, key: usize| team.write_all(0, LATEST, &[(&key.to_string(), &[1; 50_000])]);
    let is_saved = |key: &usize| {
        team.run(1);
        put(&mut team, *key).is_ok()
    };
    let count = (0..).take_while(is_saved).count();
    // Too few bytes are left even for a deletion.
    (0..).find(|key| team.write_all(0, LATEST, &[(&format!("small {key}"), &[1; 500])]).is_err());
    (0..).find(|key| team.write_all(0, LATEST, &[(&format!("{key:x}."), b"")]).is_err());
    assert!(matches!(team.nodes[0].delete(team.now, 1, LATEST, "no such key", 0), Err(Refusal::DiskFull(_))));
    (0..count).for_each(|key| drop(delete(&mut team, 0, &key.to_string())));
    team.run(60);
    assert!(team.get(1, LATEST, "0").is_none());
    assert!((0..count / 2).all(|key| put(&mut team, key).is_ok()));
}

#[test]
fn only_keys_of_lasting_latest_types_can_be_deleted() {
    let mut team = Script::new(2, None);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    for (kind, key) in [(ALL, "key"), (NONE, "key"), (pose, "key"), (LATEST, "key\0")] {
        assert!(matches!(team.nodes[0].delete(team.now, 1, kind, key, 0), Err(Refusal::Invalid(_))));
    }
    assert!(matches!(team.call_write(0, LATEST, &[("key\0", b"")]), Err(Refusal::Invalid(_))));
    assert!(matches!(
        team.nodes[0].delete(team.now, 1, LATEST, &"k".repeat(256), 0),
        Err(Refusal::TooLarge(_))
    ));
    assert_eq!(delete(&mut team, 0, &"k".repeat(255)).key.len(), 255);
}

#[test]
fn a_wait_for_a_lost_deletion_is_not_answered_for_a_later_write() {
    let mut team = Script::new(2, None);
    team.write(1, LATEST, "key", b"theirs");
    team.run(5);
    team.wall_ms += 1000;
    team.in_range[1] = false;
    backlog(&mut team, 0);
    let receipt = delete(&mut team, 0, "key");
    // A new boot tells how long its runs are.
    team.restart(0);
    team.in_range[1] = true;
    while team.get(1, LATEST, "other-5").is_none() {
        team.step();
    }
    team.replace_disk(0, SimDisk::new(9));
    team.write(0, LATEST, "key", b"later");
    team.run(60);
    assert!(values(&mut team, 1).contains(&"key=theirs".to_owned()));
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(10);
    assert_eq!(team.notices[0], [Notice::Expired(call)]);
}

#[test]
fn all_that_a_deletion_supersedes_goes_once_one_teammate_has_it() {
    let mut team = Script::new(3, None);
    team.run(5);
    team.group(&[0, 1]);
    for _ in 0..3 {
        (0..2).for_each(|node| _ = team.write(node, LATEST, "key", b"tile"));
        team.run(2);
        delete(&mut team, 0, "key");
        team.run(2);
    }
    team.run(10);
    assert_eq!(team.export(0, LATEST), [None], "only the last tombstone is left");
}

#[test]
fn a_version_goes_if_a_teammate_deletes_its_successor_at_once() {
    let mut team = Script::new(3, None);
    team.team.types[LATEST.index()].urgency = rille_types::Urgency::MissionCritical;
    (0..3).for_each(|node| team.restart(node));
    team.run(5);
    team.group(&[0, 1]);
    for key in (0..20).map(|key| key.to_string()) {
        team.write(0, LATEST, &key, b"draft");
        team.run(1);
        team.write(0, LATEST, &key, b"final");
        while team.get(1, LATEST, &key).unwrap() != b"final" {
            team.step();
        }
        delete(&mut team, 1, &key);
    }
    team.run(40);
    assert_eq!(team.export(0, LATEST).iter().flatten().count(), 0);
}

/// Node 1's subscriber has had "route" and then an older deletion of it, and is owed the value again.
pub fn owed_after_deletion() -> (Script, SubscriptionId, Token, Vec<Event>) {
    let mut team = Script::new(2, None);
    team.run(6);
    team.group(&[]);
    team.nodes[0].delete(team.now, team.wall_ms, LATEST, "route", 0).unwrap();
    team.wall_ms += 60_000;
    team.write(1, LATEST, "route", b"first");
    let (subscription, token) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    let mut events = team.drain(1, subscription);
    team.group(&[0, 1]);
    team.run(5);
    events.extend(team.nodes[1].next_event(team.now, subscription));
    assert!(events[1].deletion.is_some());
    (team, subscription, token, events)
}

#[test]
fn a_value_that_replaces_one_which_is_owed_after_a_deletion_comes_once() {
    for stays_open in [false, true] {
        let (mut team, subscription, mut token, mut events) = owed_after_deletion();
        team.write(1, LATEST, "route", b"second");
        if stays_open {
            events.extend(team.drain(1, subscription));
        }
        events.iter().for_each(|event| token.advance(event));
        for _ in 0..3 {
            let subscription;
            (subscription, token) = team.subscribe(1, LATEST, Start::Token(token));
            events.extend(team.drain(1, subscription).into_iter().inspect(|event| token.advance(event)));
        }
        let values = events.into_iter().filter_map(|event| event.record);
        assert_eq!(values.filter(|value| value.payload == b"second"[..]).count(), 1, "{stays_open}");
    }
}

#[test]
fn a_node_is_not_in_step_beside_a_neighbour_that_tells_no_digest() {
    let mut team = Script::new(2, None);
    team.write(0, LATEST, "key", b"value");
    team.run(7);
    team.group(&[]);
    team.run(60);
    team.restart(0);
    delete(&mut team, 0, "key");
    // Its hold cannot end.
    team.stuck_disks = vec![0];
    team.group(&[0, 1]);
    let read_after = |team: &mut Script, seconds| {
        team.run(seconds);
        let values = team.read(1, LATEST, Keys::One("key".into()));
        (values.records.len(), values.in_step)
    };
    assert_eq!(read_after(&mut team, 15), (1, false));
    team.stuck_disks = vec![1];
    for _ in 0..5000 {
        team.step();
        assert_ne!(read_after(&mut team, 0), (1, true), "a late digest has put it in step");
    }
    team.stuck_disks.clear();
    assert_eq!(read_after(&mut team, 10), (0, true));
}

#[test]
fn a_node_that_keys_have_filled_takes_a_teammates_deletion() {
    let mut team = Script::new(2, None);
    team.team.disk_budget = Some(1 << 20);
    team.restart(1);
    team.write(0, LATEST, "key", &vec![7; 200_000]);
    team.run(12);
    let keys: Vec<_> = (0..3860).map(|key| format!("key/{key:06}")).collect();
    team.write_all(0, LATEST, &Vec::from_iter(keys.iter().map(|key| (key.as_str(), &b"x"[..])))).unwrap();
    team.run(10);
    team.nodes[0].delete(team.now, team.wall_ms, LATEST, "key", 0).unwrap();
    team.run(60);
    assert!(team.get(1, LATEST, "key").is_none(), "the value is still there");
}
