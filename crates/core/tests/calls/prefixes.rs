//! Deleting prefixes, and each feature that this meets. [`conflicts`](crate::conflicts) has those with missed epochs.

use rille_core::{Deferred, Floor, Keys, Notice, Read, Receipt, Refusal, Start, Token, Want};
use rille_log::SimDisk;
use rille_types::{NodeId, NodeSet, Role, prefix_key};

use crate::deletion::{assert_all_have, assert_held_write_outlives, delete, values};
use crate::team::*;
use crate::waits::backlog;

/// Returns once the deletion is saved.
pub fn delete_prefix(team: &mut Script, node: usize, prefix: &str) -> Receipt {
    let wall_ms = team.wall_of(node);
    let call = team.nodes[node].delete_prefix(team.now, wall_ms, LATEST, prefix, 0).unwrap();
    team.receipts(node, call).remove(0)
}

fn write_many(team: &mut Script, node: usize, prefix: &str, count: usize) {
    let keys: Vec<_> = (0..count).map(|key| format!("{prefix}{key:05}")).collect();
    team.write_all(node, LATEST, &Vec::from_iter(keys.iter().map(|key| (key.as_str(), &b"x"[..])))).unwrap();
}

fn is_in_step(team: &mut Script, node: usize) -> bool {
    team.read(node, LATEST, Keys::One(String::new())).in_step
}

#[test]
fn one_record_takes_the_place_of_all_under_the_prefix_and_of_nothing_else() {
    for (prefix, kept) in [("a/", &["=0", "a=0", "a0=0", "b/1=0"][..]), ("a", &["=0", "b/1=0"]), ("", &[])] {
        let mut team = Script::new(3, None);
        for key in ["", "a", "a/", "a/1", "a/2", "a/b/1", "a0", "b/1"] {
            team.write(0, LATEST, key, b"0");
        }
        team.write(1, LATEST, "a/1", b"1");
        team.run(3);
        delete(&mut team, 1, "a/2");
        delete_prefix(&mut team, 0, "a/b/");
        team.run(3);
        let (subscription, _) = team.subscribe(0, LATEST, Start::Now);
        let receipt = delete_prefix(&mut team, 2, prefix);
        assert_eq!(values(&mut team, 2), kept);
        let call = team.nodes[2].wait_received(team.now, receipt.clone(), NodeId(1)).unwrap();
        assert_all_have(&mut team, kept);
        assert!(team.notices[2].contains(&Notice::Replicated(call)));
        let told: Vec<_> =
            team.drain(0, subscription).into_iter().map(|it| it.deletion.unwrap().key).collect();
        assert_eq!(told, [prefix_key(prefix)]);
        for node in 0..3 {
            team.restart(node);
            assert_eq!(team.export(node, LATEST).len(), kept.len() + 1);
        }
    }
}

#[test]
fn a_write_beats_the_deletion_that_it_follows_and_the_reverse_with_any_clock() {
    for is_saved in [false, true] {
        let mut team = Script::new(2, None);
        team.wall_ms = 1_000_000;
        team.write(1, LATEST, "a/fast", b"old");
        team.run(3);
        team.wall_ms = 1;
        let pause = |team: &mut Script| team.run(is_saved.into());
        team.call_write(0, LATEST, &[("a/1", b"old")]).unwrap();
        pause(&mut team);
        team.nodes[0].delete_prefix(team.now, 1, LATEST, "a/", 0).unwrap();
        pause(&mut team);
        team.call_write(0, LATEST, &[("a/b/1", b"old"), ("a/2", b"new")]).unwrap();
        pause(&mut team);
        team.nodes[0].delete_prefix(team.now, 1, LATEST, "a/b/", 0).unwrap();
        team.run(3);
        team.write(1, LATEST, "a/b/2", b"new");
        assert_all_have(&mut team, &["a/2=new", "a/b/2=new"]);
    }
}

#[test]
fn a_write_that_is_later_and_has_not_seen_the_deletion_stays_and_comes_once() {
    let mut team = Script::new(2, None);
    team.run(3);
    team.group(&[]);
    team.write(1, LATEST, "a/1", b"earlier");
    team.wall_ms += 1000;
    delete_prefix(&mut team, 0, "a/");
    team.wall_ms += 1000;
    team.write(1, LATEST, "a/2", b"later");
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    assert_eq!(team.drain(1, subscription).len(), 2);
    assert_all_have(&mut team, &["a/2=later"]);
    assert!(matches!(&team.drain(1, subscription)[..], [event] if event.deletion.is_some()));
}

#[test]
fn nothing_comes_back_from_a_sleeper_or_a_backup_to_an_empty_disk_or_a_newcomer() {
    let mut team = Script::new(4, None);
    write_many(&mut team, 0, "a/", 200);
    team.write(0, LATEST, "b", b"kept");
    team.run(7);
    let backup = team.disks[0].snapshot();
    team.in_range[3] = false;
    delete(&mut team, 1, "a/00007");
    delete_prefix(&mut team, 1, "a/0000");
    delete_prefix(&mut team, 1, "a/");
    team.run(3);
    team.replace_disk(0, backup);
    team.replace_disk(2, SimDisk::new(9));
    team.in_range = vec![true, false, true, true];
    team.run(5);
    assert_all_have(&mut team, &["b=kept"]);
    assert!((0..4).all(|node| is_in_step(&mut team, node)));
    assert!((0..4).all(|node| team.events(node, LATEST, Start::Token(Token::default())).len() == 2));
}

#[test]
fn a_held_deletion_beats_the_lost_past_and_spares_the_held_writes_that_follow_it() {
    for restarts in [false, true] {
        let mut team = Script::new(2, None);
        team.wall_ms = 1_000_000;
        team.write_all(0, LATEST, &[("a/1", b"old"), ("a/b/1", b"old"), ("a/c", b"old")]).unwrap();
        team.run(3);
        (team.in_range[0], team.wall_ms) = (false, 1);
        team.replace_disk(0, SimDisk::new(9));
        team.write(0, LATEST, "a/2", b"held");
        delete_prefix(&mut team, 0, "a/");
        // More than one step copies.
        write_many(&mut team, 0, "a/z/", 3000);
        team.write_all(0, LATEST, &[("a/1", b"new"), ("a/b/2", b"held")]).unwrap();
        delete_prefix(&mut team, 0, "a/b/");
        team.write(0, LATEST, "a/b/3", b"new");
        if restarts {
            team.restart(0);
        }
        let many = (0..3000).map(|key| format!("a/z/{key:05}=x"));
        let expected = Vec::from_iter(["a/1=new".into(), "a/b/3=new".into()].into_iter().chain(many));
        assert_all_have(&mut team, &Vec::from_iter(expected.iter().map(String::as_str)));
    }
}

#[test]
fn a_teammates_older_deletion_does_not_remove_a_held_write() {
    assert_held_write_outlives(|team| delete_prefix(team, 1, "k"));
}

#[test]
fn a_large_prefix_is_hidden_at_once_and_its_sweep_outlasts_a_crash() {
    let mut team = Script::new(2, None);
    write_many(&mut team, 0, "a/", 20_000);
    team.run(5);
    team.group(&[]);
    let (subscription, _) = team.subscribe(1, LATEST, Start::Token(Token::default()));
    delete_prefix(&mut team, 1, "a/");
    assert_eq!(team.get(1, LATEST, "a/19999"), None);
    assert_eq!(team.drain(1, subscription).len(), 1);
    team.write(1, LATEST, "a/19998", b"new");
    team.restart(1);
    assert_all_have(&mut team, &["a/19998=new"]);
    assert!((0..2).all(|node| team.export(node, LATEST).len() == 2 && is_in_step(&mut team, node)));
}

#[test]
fn a_deletion_passes_a_backlog() {
    let mut team = Script::new(2, None);
    write_many(&mut team, 0, "a/", 100);
    team.run(7);
    team.group(&[]);
    (0..3).for_each(|key| _ = team.write(0, LATEST, &key.to_string(), &vec![7; 5_000_000]));
    delete_prefix(&mut team, 0, "a/");
    team.group(&[0, 1]);
    team.run(4);
    assert_eq!(team.get(1, LATEST, "a/00000"), None);
    assert!(team.nodes[0].status(team.now).peers[0].owed_key > 0, "the backlog has drained");
}

#[test]
fn a_node_asks_for_no_copies_of_what_it_has_deleted() {
    let mut team = Script::new(2, None);
    (0..300).for_each(|key| _ = team.write(0, LATEST, &format!("a/{key}"), &[7; 2000]));
    (0..20).for_each(|key| _ = delete_prefix(&mut team, 0, &format!("a/gone/{key}/")));
    team.run(7);
    team.group(&[]);
    delete_prefix(&mut team, 1, "a/");
    team.restart(1);
    // Its hold and the other's wait for the deletion end at different times.
    backlog(&mut team, 1);
    team.group(&[0, 1]);
    team.run(15);
    assert!(team.nodes[1].counters().bulk_useful < 2000);
    assert!(is_in_step(&mut team, 1));
}

#[test]
fn a_deletion_meets_the_floors_under_it_and_reads_give_it() {
    let mut team = Script::new(2, None);
    let Receipt { id, key, version } = team.write(0, LATEST, "a/1", b"old");
    team.run(3);
    delete_prefix(&mut team, 1, "a/");
    let floors = vec![Floor { kind: LATEST, key, origin: id.origin, version }];
    for prefix in [None, Some(""), Some("a/"), Some("a/1")] {
        let keys =
            prefix.map_or(Keys::One("a/1".into()), |it| Keys::Prefix { prefix: it.into(), from: None });
        let read = Read { kind: LATEST, keys, each_origin: false, floors: floors.clone() };
        let values = team.nodes[1].read(team.now, &read).unwrap();
        assert!(
            values.records.is_empty() && values.deletions.iter().map(|it| &it.key).eq([&prefix_key("a/")])
        );
    }
    assert!(team.read(1, LATEST, Keys::One("a".into())).deletions.is_empty());
}

#[test]
fn waits_for_the_values_under_a_deletion_end_with_it() {
    for deleter in 0..2 {
        let mut team = Script::new(3, None);
        team.run(2);
        team.in_range[0] = false;
        // No teammate ever learns so long a key.
        let receipt = team.write(0, LATEST, &"k".repeat(200), b"skipped");
        team.write(0, LATEST, &"k".repeat(200), &[1; 5_000_000]);
        let any = team.nodes[0].wait_replicated(team.now, receipt.clone()).unwrap();
        let named = team.nodes[0].wait_received(team.now, receipt, NodeId(2)).unwrap();
        team.in_range[0] = true;
        (0..400).for_each(|_| team.step());
        team.wall_ms += 1000;
        delete_prefix(&mut team, deleter, &"k".repeat(100));
        assert_all_have(&mut team, &[]);
        assert_eq!(team.answers(0), [any, named].map(Notice::Replicated));
        assert!(team.nodes[2].counters().bulk_useful < 4_000_000, "deleted by {deleter}");
    }
}

#[test]
fn a_want_gives_the_deletions_that_bear_on_it_and_no_early_value_under_them() {
    let mut team = Script::new(2, None);
    team.run(3);
    team.group(&[]);
    backlog(&mut team, 0);
    team.write_all(0, LATEST, &[("a/1", b"old"), ("b/c/1", b"old"), ("a/", b"unwanted")]).unwrap();
    let want =
        Want { kind: LATEST, keys: vec!["a/1".into()], prefixes: vec!["b/".into()], floors: Vec::new() };
    let want = team.nodes[1].want(team.now, want).unwrap();
    team.group(&[0, 1]);
    while team.nodes[1].early_values() < 2
        || team.get(1, LATEST, "b/c/1").and(team.get(1, LATEST, "a/1")).is_none()
    {
        team.step();
    }
    team.group(&[]);
    let next = |team: &mut Script| team.nodes[1].next_wanted(team.now, want, &mut Deferred::default());
    assert_eq!(next(&mut team).unwrap().records.len(), 2);
    ["a/", "b/c/", "c/", "a/2"].into_iter().for_each(|prefix| _ = delete_prefix(&mut team, 1, prefix));
    team.run(1);
    let changes = next(&mut team).unwrap();
    assert!(
        changes.records.is_empty()
            && changes.deletions.into_iter().map(|it| it.key).eq(["a/", "b/c/"].map(prefix_key))
    );
    assert_eq!((team.get(1, LATEST, "a/1"), next(&mut team)), (None, None));
}

#[test]
fn a_value_that_follows_a_deletion_is_no_delta_against_a_deleted_one() {
    let mut team = Script::new(3, None);
    team.team.types[LATEST.index()].compress = true;
    (0..3).for_each(|node| team.restart(node));
    let mut tile: Vec<u8> = (0..20_000u32).map(|it| (it.wrapping_mul(2_654_435_761) >> 28) as u8).collect();
    for deleter in [0, 1, 0, 1] {
        team.write(0, LATEST, "a/1", &tile);
        team.run(3);
        tile[deleter] += 1;
        team.nodes[deleter].delete_prefix(team.now, team.wall_ms, LATEST, "a/", 0).unwrap();
        team.wall_ms += 1000;
        team.write(0, LATEST, "a/1", &tile);
        team.run(1);
        assert!(team.get(2, LATEST, "a/1").as_ref() == Some(&tile), "deleted by {deleter}");
    }
}

#[test]
fn a_deletion_crosses_a_relay_and_reaches_an_observer_and_a_writer_that_is_no_recipient() {
    let mut team = Script::new(5, None);
    team.team.roles.set(NodeId(3), Role::Relay);
    team.team.roles.set(NodeId(4), Role::Observer);
    team.team.types[LATEST.index()].to = Some(NodeSet::of(NodeId(2)) | NodeSet::of(NodeId(4)));
    for node in 0..5 {
        team.replace_disk(node, formatted(&team, node));
    }
    team.line_up();
    team.write_all(0, LATEST, &[("a/1", b"old"), ("b", b"kept")]).unwrap();
    team.run(10);
    assert_eq!(values(&mut team, 4).len(), 2);
    delete_prefix(&mut team, 4, "a/");
    team.run(10);
    assert!([0, 2, 4].into_iter().all(|node| values(&mut team, node) == ["b=kept"]));
}

fn formatted(team: &Script, node: usize) -> SimDisk {
    let disk = SimDisk::new(node as u64);
    rille_core::Node::format(&team.team, NodeId(node as u8), std::sync::Arc::new(disk.clone())).unwrap();
    disk
}

#[test]
fn a_damaged_deletion_is_fetched_again_and_brings_nothing_back() {
    let mut team = Script::new(3, None);
    write_many(&mut team, 0, "damaged/", 50);
    team.run(7);
    team.in_range[2] = false;
    delete_prefix(&mut team, 0, "damaged/");
    team.run(7);
    team.damage_first(1, prefix_key("damaged/").as_bytes());
    team.restart(1);
    assert_all_have(&mut team, &[]);
}

#[test]
fn a_deletion_outlives_damage_to_its_only_copy() {
    for (is_prefix, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut team = Script::new(3, None);
        team.write_all(1, LATEST, &[("damaged/", b"old"), ("kept", b"x")]).unwrap();
        team.run(7);
        team.group(&[]);
        team.wall_ms += 1000;
        let receipt = match is_prefix {
            true => delete_prefix(&mut team, 0, "damaged/"),
            false => delete(&mut team, 0, "damaged/"),
        };
        let key = if is_prefix { prefix_key("damaged/") } else { "damaged/\0".into() };
        team.write(0, ALL, "", b"later");
        team.run(2);
        team.damage_first(0, key.as_bytes());
        if restarts {
            team.restart(0);
        }
        let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
        team.in_range.fill(true);
        for _ in 0..20_000 {
            team.step();
            team.nodes[0].check_invariants();
        }
        assert_all_have(&mut team, &["kept=x"]);
        assert!(team.notices[0].contains(&Notice::Replicated(call)), "{is_prefix} {restarts}");
    }
}

#[test]
fn a_full_node_takes_the_deletion_of_a_prefix_from_itself_and_from_a_teammate() {
    for deleter in 0..2 {
        let mut team = Script::new(2, None);
        team.team.disk_budget = Some(1 << 20);
        team.restart(1);
        write_many(&mut team, 0, "a/", 20_000);
        team.write(0, LATEST, "b", b"behind");
        team.run(20);
        assert_eq!(team.get(1, LATEST, "b"), None);
        team.wall_ms += 1000;
        delete_prefix(&mut team, deleter, "a/");
        assert_all_have(&mut team, &["b=behind"]);
    }
}

#[test]
fn deleted_prefixes_free_the_room_of_deleted_keys() {
    let mut team = Script::new(2, Some(1 << 20));
    for day in 0..30 {
        for number in 0..100 {
            let key = format!("{day}/{number:0197}");
            if team.write_all(0, LATEST, &[(&key, b"")]).is_err() {
                team.run(60);
                team.write(0, LATEST, &key, b"");
            }
            delete(&mut team, 0, &key);
        }
        delete_prefix(&mut team, 0, &format!("{day}/"));
        team.run(3);
    }
    assert!((0..2).all(|node| team.export(node, LATEST).len() == 30));
}

#[test]
fn a_prefix_is_short_and_of_a_lasting_latest_type() {
    let mut team = Script::new(2, None);
    let mut refusal =
        |kind, prefix: &str| team.nodes[0].delete_prefix(team.now, 1, kind, prefix, 0).unwrap_err();
    for (kind, prefix) in [(ALL, "a"), (NONE, "a"), (LATEST, "a\0")] {
        assert!(matches!(refusal(kind, prefix), Refusal::Invalid(_)));
    }
    assert!(matches!(refusal(LATEST, &"k".repeat(101)), Refusal::TooLarge(_)));
    assert!(team.nodes[0].delete(team.now, 1, LATEST, &prefix_key("a"), 0).is_err());
}

#[test]
fn an_emptied_node_catches_up_while_prefixes_are_deleted_all_the_time() {
    let mut team = Script::new(2, None);
    write_many(&mut team, 0, "kept/", 5000);
    team.run(7);
    let churn = |team: &mut Script, day: usize| {
        // A walk finds such values, most of which never arrive.
        team.write(0, LATEST, &format!("{}/1", day + 20), &vec![1; if day < 200 { 1 } else { 600_000 }]);
        team.write(0, LATEST, "busy", b"x");
        delete_prefix(team, 0, &format!("{day}/"));
        (0..50).for_each(|_| team.step());
    };
    (0..200).for_each(|day| churn(&mut team, day));
    team.replace_disk(1, SimDisk::new(9));
    let has_caught_up = |day: usize| {
        churn(&mut team, day);
        team.nodes[1].status(team.now).catching_up.is_empty()
    };
    assert!((200..500).any(has_caught_up));
    assert_eq!(values(&mut team, 1).iter().filter(|value| value.starts_with("kept/")).count(), 5000);
}
