//! A token or a cursor alone says what its subscriber is owed.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_core::{Event, Floor, Keys, Mark, Read, Receipt, Start, Subscribe, Token};
use rille_log::SimDisk;
use rille_types::{BootId, NodeId, Policy, TypeId};

use crate::team::*;

/// Every origin's values, kept in two ways: by dropping a whole key at its deletion, and by comparing versions.
#[derive(Default)]
struct Mirror {
    in_order: BTreeMap<(String, NodeId), u64>,
    by_version: BTreeMap<(String, NodeId), u64>,
    token: Token,
    /// If it has one, it goes on from this named cursor.
    cursor: Option<&'static str>,
    floors: Vec<Floor>,
    node: usize,
}

impl Mirror {
    /// Subscribes, takes one event and stops.
    fn step(&mut self, team: &mut Script) -> Option<Event> {
        let start = self.cursor.map_or(Start::Token(self.token.clone()), |name| Start::Cursor(name.into()));
        let request = Subscribe { kinds: vec![LATEST], start, floors: self.floors.clone() };
        let (subscription, token) = team.nodes[self.node].subscribe(team.now, request).unwrap();
        let event = team.nodes[self.node].next_event(team.now, subscription);
        team.nodes[self.node].unsubscribe(subscription);
        self.token = token;
        event.iter().for_each(|event| self.apply(event));
        self.acknowledge(team);
        event
    }

    fn acknowledge(&self, team: &mut Script) {
        if let Some(name) = self.cursor {
            team.nodes[self.node].set_cursor(team.now, name, Some(&self.token)).unwrap();
        }
    }

    fn apply(&mut self, event: &Event) {
        self.token.advance(event);
        if let Some(record) = &event.record {
            for values in [&mut self.in_order, &mut self.by_version] {
                values.insert((record.key.clone(), record.id.origin), record.version);
            }
        } else if let Some(deletion) = &event.deletion {
            self.in_order.retain(|(key, _), _| *key != deletion.key);
            self.by_version.retain(|(key, _), version| *key != deletion.key || *version >= deletion.version);
        }
    }

    /// Reads all that there is, and compares itself with a scan. Returns the events.
    #[track_caller]
    fn finish(&mut self, team: &mut Script) -> Vec<Event> {
        let events: Vec<_> = std::iter::from_fn(|| self.step(team)).take(1000).collect();
        assert!(events.len() < 1000, "it does not move on");
        let keys = Keys::Prefix { prefix: String::new(), from: None };
        let read = Read { kind: LATEST, keys, each_origin: true, floors: Vec::new() };
        let records = team.nodes[self.node].read(team.now, &read).unwrap().records.into_iter();
        let scan: BTreeMap<_, _> =
            records.map(|value| ((value.key, value.id.origin), value.version)).collect();
        assert_eq!((&self.in_order, &self.by_version), (&scan, &scan));
        events
    }
}

fn mirrors() -> [Mirror; 2] {
    [Mirror::default(), Mirror { cursor: Some("mirror"), ..Mirror::default() }]
}

fn write(team: &mut Script, node: usize, key: &str) -> Receipt {
    team.wall_ms += 10;
    team.write(node, LATEST, key, b"value")
}

fn delete(team: &mut Script, node: usize, key: &str) -> Receipt {
    team.wall_ms += 10;
    let call = team.nodes[node].delete(team.now, team.wall_ms, LATEST, key, 0).unwrap();
    team.receipts(node, call).remove(0)
}

fn floor(Receipt { id, key, version }: Receipt) -> Floor {
    Floor { kind: id.kind, key, origin: id.origin, version }
}

/// Reads a type on node 0 to its end. Returns how many events that took, and the token.
fn read_on(team: &mut Script, kind: TypeId, start: Start) -> (usize, Token) {
    let (subscription, mut token) = team.subscribe(0, kind, start);
    let events = team.drain(0, subscription);
    events.iter().for_each(|event| token.advance(event));
    team.nodes[0].unsubscribe(subscription);
    (events.len(), token)
}

#[test]
fn each_value_that_survives_a_late_deletion_follows_it_once_wherever_the_subscriber_stops() {
    for mut mirror in mirrors() {
        let mut team = Script::new(4, None);
        team.run(2);
        team.in_range[3] = false;
        delete(&mut team, 3, "key");
        let written: Vec<_> = (0..3).map(|node| floor(write(&mut team, node, "key"))).collect();
        team.run(2);
        assert_eq!(mirror.finish(&mut team).len(), 3);
        mirror.floors = written;
        team.in_range[3] = true;
        team.run(5);
        assert!(mirror.step(&mut team).unwrap().deletion.is_some());
        team.run(1);
        team.restart(0);
        assert_eq!(mirror.finish(&mut team).len(), 3);
    }
}

#[test]
fn a_deletion_is_given_after_a_disk_fault_and_below_a_floor() {
    for (faulty, has_floor) in [(Some(1), false), (Some(2), false), (None, true)] {
        let (mut team, mut mirror) = (Script::new(3, None), Mirror::default());
        write(&mut team, 0, "key");
        team.run(3);
        mirror.finish(&mut team);
        delete(&mut team, 1, "key");
        team.run(3);
        faulty.into_iter().for_each(|node| team.replace_disk(node, SimDisk::new(9)));
        team.run(10);
        let read = floor(write(&mut team, 1, "key"));
        mirror.floors.extend(has_floor.then_some(Floor { version: read.version - 1, ..read }));
        team.run(3);
        mirror.finish(&mut team);
    }
}

#[test]
fn a_subscriber_gets_the_values_that_a_restore_has_made_current_again() {
    for (is_deleted, sleeps) in [(false, false), (false, true), (true, false), (true, true)] {
        for mut mirror in mirrors() {
            let mut team = Script::new(3, None);
            write(&mut team, usize::from(is_deleted), "tile");
            write(&mut team, usize::from(is_deleted), "other");
            team.run(7);
            let backup = team.disks[0].copy_files();
            team.in_range[0] = false;
            drop(if is_deleted { delete(&mut team, 0, "tile") } else { write(&mut team, 0, "tile") });
            let is_other = |event: Event| event.record.is_some_and(|value| value.key == "other");
            while !is_other(mirror.step(&mut team).unwrap()) {}
            team.replace_disk(0, backup);
            mirror.acknowledge(&mut team);
            team.in_range[0] = true;
            team.run(20);
            if sleeps {
                team.restart(0);
            }
            mirror.finish(&mut team);
            team.run(1);
            team.restart(0);
            assert_eq!(mirror.finish(&mut team), [], "the values come again only once");
        }
    }
}

#[test]
fn a_deletion_comes_again_if_a_disk_that_lacked_it_has_given_what_it_deleted() {
    for node in [0, 2] {
        let (mut team, mut mirror) = (Script::new(3, None), Mirror::default());
        write(&mut team, 2, "key");
        team.run(3);
        team.in_range[2] = false;
        delete(&mut team, 1, "key");
        team.run(3);
        mirror.finish(&mut team);
        team.in_range = vec![node == 0, false, true];
        if node == 0 {
            team.replace_disk(0, SimDisk::new(9));
        }
        team.run(10);
        mirror.node = node;
        mirror.finish(&mut team);
        team.in_range.fill(true);
        team.run(10);
        mirror.finish(&mut team);
        assert!(mirror.by_version.is_empty());
    }
}

#[test]
fn a_mirror_that_stops_after_each_event_ends_with_what_a_scan_has() {
    for seed in 0..12 {
        let (mut team, mut mirrors) = (Script::new(4, None), mirrors());
        let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(seed);
        team.run(2);
        for _ in 0..80 {
            let (node, key) = (random.random_range(0..4), ["a", "b"][random.random_range(0..2)]);
            match random.random_range(0..12) {
                0..4 => drop(write(&mut team, node, key)),
                4 => drop(delete(&mut team, node, key)),
                5 | 6 => team.in_range[node] ^= true,
                7 => team.restart(node),
                8 | 9 => team.run(2),
                _ => mirrors.iter_mut().for_each(|mirror| drop(mirror.step(&mut team))),
            }
        }
        team.in_range.fill(true);
        team.run(10);
        mirrors.iter_mut().for_each(|mirror| drop(mirror.finish(&mut team)));
    }
}

#[test]
fn a_cursor_holds_back_pruning_of_a_type_that_it_has_read_nothing_of() {
    for start in [Start::Now, Start::Token(Token::default())] {
        let mut team = Script::new(2, BUDGET);
        let (_, token) = read_on(&mut team, ALL, start);
        team.nodes[0].set_cursor(team.now, "science", Some(&token)).unwrap();
        let is_saved = |_: &usize| {
            team.run(1);
            team.write_all(0, ALL, &[("", &[1; 200_000])]).is_ok()
        };
        let saved = (0..30).filter(is_saved).count();
        let events = team.events(0, ALL, Start::Cursor("science".into()));
        assert_eq!((events.len(), events.iter().flatten().count()), (saved, saved));
    }
}

#[test]
fn two_subscriptions_of_one_cursor_do_not_undo_each_others_acknowledgements() {
    let mut team = Script::new(2, None);
    let start = || Start::Cursor("planner".into());
    for _ in 0..2 {
        let tokens = [ALL, LATEST].map(|kind| {
            team.write(0, kind, "key", b"x");
            read_on(&mut team, kind, start()).1
        });
        for token in &tokens {
            team.nodes[0].set_cursor(team.now, "planner", Some(token)).unwrap();
        }
    }
    assert_eq!([ALL, LATEST].map(|kind| read_on(&mut team, kind, start()).0), [0, 0]);
}

#[test]
fn a_late_acknowledgement_does_not_move_a_cursor_back() {
    for (kind, restarts) in [(ALL, 0), (ALL, 4), (LATEST, 4), (NONE, 0)] {
        let mut team = Script::new(3, None);
        let mut tokens = vec![Token::default()];
        for round in 0..5 {
            if round < restarts {
                team.restart(0);
            }
            team.write(0, kind, &round.to_string(), b"x");
            team.run(2);
            tokens.push(read_on(&mut team, kind, Start::Token(tokens[round].clone())).1);
        }
        for token in tokens.iter().chain(tokens.iter().rev()) {
            team.nodes[0].set_cursor(team.now, "planner", Some(token)).unwrap();
        }
        assert_eq!(read_on(&mut team, kind, Start::Cursor("planner".into())).0, 0);
    }
}

#[test]
fn a_token_or_a_cursor_gets_no_living_value_again_and_misses_none() {
    for starts_now in [false, true] {
        let mut team = Script::new(2, None);
        let order = team.add_urgent_type(Policy::Latest, Duration::from_secs(60));
        team.run(2);
        team.write_all(1, order, &[("a", b"go"), ("b", b"go"), ("c", b"go")]).unwrap();
        team.run(2);
        let (_, token) =
            read_on(&mut team, order, if starts_now { Start::Now } else { Start::Token(Token::default()) });
        team.nodes[0].set_cursor(team.now, "planner", Some(&token)).unwrap();
        team.write(1, order, "b", b"stop");
        team.run(1);
        for _ in 0..2 {
            for start in [Start::Token(token.clone()), Start::Cursor("planner".into())] {
                assert_eq!(team.events(0, order, start), records(["stop"]));
            }
            team.restart(0);
            team.run(5);
        }
    }
}

#[test]
fn a_token_keeps_few_marks_of_time_sensitive_keys() {
    let mut team = Script::new(2, None);
    let order = team.add_urgent_type(Policy::Latest, Duration::from_secs(10));
    let (subscription, mut token) = team.subscribe(0, order, Start::Now);
    let mut write_key = |team: &mut Script, key: usize| {
        team.write(0, order, &key.to_string(), b"");
        team.drain(0, subscription).iter().for_each(|event| token.advance(event));
        token.0.len()
    };
    assert_eq!((0..1100).map(|key| write_key(&mut team, key)).max(), Some(1025));
    team.run(21);
    assert_eq!(write_key(&mut team, 0), 2);
}

#[test]
fn a_subscription_that_meets_damage_gives_what_precedes_it_and_says_that_it_owes_more() {
    for (kind, origin) in [(NONE, 0), (ALL, 0), (ALL, 1), (LATEST, 0), (LATEST, 1)] {
        let mut team = Script::new(2, None);
        for number in 0..30u8 {
            team.write(origin, kind, &number.to_string(), &[number + 100; 1000]);
        }
        team.run(3);
        team.in_range[1] = false;
        team.damage_first(0, &[120; 100]);
        let (subscription, _) = team.subscribe(0, kind, Start::Token(Token::default()));
        let mut events = team.drain(0, subscription);
        assert!((15..=20).contains(&events.len()), "{}", events.len());
        assert!(team.nodes[0].is_stalled(subscription));
        team.in_range[1] = true;
        team.run(5);
        events.extend(team.drain(0, subscription));
        assert!(!team.nodes[0].is_stalled(subscription));
        assert_eq!(events.last().unwrap().record.as_ref().unwrap().key, "29");
    }
}

#[test]
fn a_token_that_is_many_boots_ahead_of_a_backup_repeats_no_local_record_and_misses_none() {
    let mut team = Script::new(2, None);
    team.write(0, NONE, "", b"read");
    let backup = team.disks[0].copy_files();
    for _ in 0..20 {
        team.restart(0);
        team.write(0, NONE, "", b"read");
    }
    let (_, token) = read_on(&mut team, NONE, Start::Token(Token::default()));
    team.replace_disk(0, backup);
    for _ in 0..2 {
        team.write(0, NONE, "", b"new");
        team.run(3);
        team.restart(0);
    }
    assert_eq!(team.events(0, NONE, Start::Token(token)), records(["new", "new"]));
}

#[test]
fn a_late_acknowledgement_moves_no_cursor_back_in_the_stream_of_a_teammate() {
    let urgent = [Policy::All, Policy::Latest].map(Some);
    for (policy, is_wiped) in [None].into_iter().chain(urgent).flat_map(|each| [(each, false), (each, true)])
    {
        let mut team = Script::new(3, None);
        let kind = policy.map_or(ALL, |policy| team.add_urgent_type(policy, Duration::from_secs(60)));
        let mut tokens = vec![Token::default()];
        for round in 0..4 {
            match round {
                2 if is_wiped => team.replace_disk(1, SimDisk::new(9)),
                2 => team.restart(1),
                _ => {}
            }
            team.run(2);
            team.write(1, kind, &round.to_string(), b"x");
            team.run(2);
            tokens.push(read_on(&mut team, kind, Start::Token(tokens[round].clone())).1);
        }
        for token in tokens.iter().chain(tokens.iter().rev()) {
            team.nodes[0].set_cursor(team.now, "planner", Some(token)).unwrap();
        }
        assert_eq!(read_on(&mut team, kind, Start::Cursor("planner".into())).0, 0, "{policy:?}, {is_wiped}");
    }
}

#[test]
fn an_acknowledgement_from_before_a_disk_fault_moves_no_cursor_back() {
    let mut team = Script::new(2, None);
    team.write(1, LATEST, "key", b"x");
    team.run(3);
    let (_, before) = read_on(&mut team, LATEST, Start::Token(Token::default()));
    team.replace_disk(0, SimDisk::new(9));
    team.run(5);
    let (_, after) = read_on(&mut team, LATEST, Start::Token(before.clone()));
    for token in [after, before] {
        team.nodes[0].set_cursor(team.now, "planner", Some(&token)).unwrap();
    }
    assert_eq!(read_on(&mut team, LATEST, Start::Cursor("planner".into())).0, 0);
}

#[test]
fn a_cursor_keeps_a_bounded_number_of_marks_of_time_sensitive_keys() {
    let mut team = Script::new(2, None);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(1));
    for first in (1..3000).step_by(100) {
        let mark = |key| ((kind, NodeId(1), BootId::from_u64(key)), Mark { seq: 0, version: key });
        let token = Token((first..first + 100).map(mark).collect());
        team.nodes[0].set_cursor(team.now, "planner", Some(&token)).unwrap();
    }
    let (_, token) = team.subscribe(0, kind, Start::Cursor("planner".into()));
    let versions: Vec<_> = token.0.values().map(|mark| mark.version).filter(|version| *version > 0).collect();
    assert_eq!((versions.len(), versions.iter().min()), (1024, Some(&1977)));
}

#[test]
fn a_living_value_of_an_earlier_boot_reaches_subscribers_after_another_key_of_a_later_one() {
    let mut team = Script::new(3, None);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(120));
    let (subscription, _) = team.subscribe(1, kind, Start::Token(Token::default()));
    team.group(&[0, 2]);
    team.run(2);
    // An acknowledgement names no boot, so that of the later one must not seem to cover this value.
    for _ in 0..20 {
        team.write(0, kind, "hazard", b"pit");
        team.run(1);
    }
    team.group(&[0, 1]);
    team.restart(0);
    team.run(2);
    team.write(0, kind, "battery", b"low");
    team.run(2);
    team.group(&[]);
    team.run(5);
    team.group(&[1, 2]);
    team.run(5);
    assert_eq!(team.get(1, kind, "hazard").unwrap(), b"pit");
    assert_eq!(team.drain(1, subscription).len(), 2);
    assert_eq!(team.history(1, kind), records(["low", "pit"]));
}

#[test]
fn damage_to_a_teammates_records_still_stalls_a_subscription_after_a_restart() {
    for is_found_first in [false, true] {
        let mut team = Script::new(2, None);
        (0..30).for_each(|number| drop(team.write(1, ALL, "", &[number; 1000])));
        team.run(3);
        team.group(&[]);
        team.damage_first(0, &[10; 100]);
        if is_found_first {
            team.history(0, ALL);
        }
        for _ in 0..2 {
            team.run(3);
            team.restart(0);
            let (subscription, _) = team.subscribe(0, ALL, Start::Token(Token::default()));
            assert!(team.drain(0, subscription).len() < 30 && team.nodes[0].is_stalled(subscription));
        }
        team.group(&[0, 1]);
        team.run(5);
        let (subscription, _) = team.subscribe(0, ALL, Start::Token(Token::default()));
        assert!(team.drain(0, subscription).len() == 30 && !team.nodes[0].is_stalled(subscription));
    }
}

#[test]
fn a_foreign_token_that_has_read_on_does_not_vouch_for_its_own_marks() {
    let mut team = Script::new(2, None);
    team.write(0, ALL, "", b"finding");
    team.write(0, LATEST, "key", b"value");
    team.run(3);
    let mark = |origin| ((ALL, NodeId(origin), BootId::from_u64(999)), Mark { seq: 10, version: 0 });
    let (subscription, mut token) = team.subscribe(0, ALL, Start::Token(Token([0, 1].map(mark).into())));
    team.run(10);
    let events = team.drain(0, subscription);
    assert_eq!(events.len(), 1);
    token.advance(&events[0]);
    team.group(&[]);
    team.restart(0);
    for node in [0, 1, 0] {
        token = team.subscribe(node, ALL, Start::Token(token)).1;
        assert_eq!(team.get(node, LATEST, "key").unwrap(), b"value");
    }
}

#[test]
fn a_cursor_does_not_vouch_for_a_foreign_token_that_was_acknowledged_to_it() {
    for order in [&[0, 1][..], &[1, 0], &[0, 1, 0]] {
        let mut team = Script::new(2, None);
        team.write(0, ALL, "", b"finding");
        team.write(0, LATEST, "key", b"value");
        team.run(3);
        team.group(&[]);
        let foreign = Token([((ALL, NodeId(0), BootId::from_u64(999)), Mark { seq: 10, version: 0 })].into());
        let tokens = [team.subscribe(0, ALL, Start::Now).1, foreign];
        for index in order {
            team.nodes[0].set_cursor(team.now, "survey", Some(&tokens[*index])).unwrap();
        }
        team.subscribe(0, ALL, Start::Cursor("survey".into()));
        assert_eq!(team.get(0, LATEST, "key").unwrap(), b"value", "{order:?}");
    }
}

#[test]
fn a_token_that_is_resumed_often_keeps_its_newest_keys_and_drops_the_dead() {
    for (expiry, first, most) in [(600, 1100, 1025), (1, 0, 10)] {
        let mut team = Script::new(2, None);
        let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(expiry));
        for key in 0..first {
            team.write(0, kind, &format!("old-{key}"), b"x");
            (0..10).for_each(|_| team.step());
        }
        let (mut token, mut newest) = (team.subscribe(0, kind, Start::Now).1, Vec::new());
        for key in 0..30 {
            team.write(0, kind, &format!("new-{key}"), b"x");
            let (subscription, start) = team.subscribe(0, kind, Start::Token(token));
            token = start;
            for event in team.drain(0, subscription) {
                token.advance(&event);
                newest.extend(event.record.map(|record| record.key).filter(|key| key.starts_with("new")));
            }
            (0..200).for_each(|_| team.step());
        }
        assert!(newest.len() == 30 && token.0.len() <= most, "{newest:?}, {}", token.0.len());
    }
}

#[test]
fn pruning_waits_for_what_is_still_in_a_subscribers_connection() {
    let mut team = Script::new(2, BUDGET);
    let (subscription, mut token) = team.subscribe(0, ALL, Start::Token(Token::default()));
    team.nodes[0].expect_checkpoints(subscription);
    team.write(1, ALL, "", b"handed over");
    team.run(15);
    team.drain(0, subscription).iter().for_each(|event| token.advance(event));
    let checkpoint = team.nodes[0].set_checkpoint(subscription);
    team.write(1, ALL, "", b"sent");
    team.run(3);
    assert_eq!(team.drain(0, subscription).len(), 1);
    team.nodes[0].set_checkpoint(subscription);
    team.nodes[0].pass_checkpoint(subscription, checkpoint);
    let has_pruned = |_| {
        team.write(0, NONE, "filler", &[1; 50_000]);
        team.run(1);
        team.history(0, ALL)[0].is_none()
    };
    assert!((0..200).any(has_pruned));
    team.restart(0);
    assert_eq!(team.events(0, ALL, Start::Token(token)), records(["sent"]));
}

#[test]
fn only_records_of_runs_need_a_checkpoint() {
    let mut team = Script::new(2, None);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(3);
    let request = Subscribe { kinds: vec![ALL, pose], start: Start::Now, floors: Vec::new() };
    let (subscription, _) = team.nodes[0].subscribe(team.now, request).unwrap();
    team.nodes[0].expect_checkpoints(subscription);
    for kind in [pose, ALL, pose, ALL] {
        team.write(1, kind, "key", b"record");
        team.run(1);
        assert_eq!(team.drain(0, subscription).len(), 1);
        assert_eq!(team.nodes[0].needs_checkpoint(subscription), kind == ALL);
        team.nodes[0].set_checkpoint(subscription);
    }
}
