//! A node's disk fault orders only its own writes: those of teammates that have not heard of it still win by their times.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_core::{Floor, Keys, Notice, Read, Receipt, Refusal, Start, Subscribe, Token, Write};
use rille_log::SimDisk;
use rille_types::{NodeId, Policy, TypeId, epoch_of};

use crate::team::*;

const TODAY_MS: u64 = 1_800_000_000_000;
const HOUR_MS: u64 = 3_600_000;

fn met(size: usize) -> Script {
    let mut team = Script::new(size, None);
    team.wall_ms = TODAY_MS;
    team.run(7);
    team
}

/// Writes the key, or deletes it if `payload` is empty.
fn write_at(team: &mut Script, node: usize, kind: TypeId, after_ms: u64, payload: &str) -> Receipt {
    team.wall_ms = TODAY_MS + after_ms;
    let call = match payload {
        "" => team.nodes[node].delete(team.now, team.wall_ms, kind, "key", 0),
        _ => team.call_write(node, kind, &[("key", payload.as_bytes())]),
    };
    let receipt = team.receipts(node, call.unwrap()).remove(0);
    team.run(1);
    receipt
}

/// Only node 1 hears that node 0 has had a fault.
fn strike(team: &mut Script, is_real: bool) {
    team.group(&[0, 1]);
    team.replace_disk(0, if is_real { SimDisk::new(9) } else { team.disks[0].copy_files() });
    team.run(5);
}

#[track_caller]
fn assert_all_read(team: &mut Script, kind: TypeId, payload: &str) {
    team.in_range.fill(true);
    team.run(20);
    for node in 0..team.nodes.len() {
        let value = String::from_utf8(team.get(node, kind, "key").unwrap_or_default()).unwrap();
        assert_eq!(value, payload, "on node {node}");
    }
}

fn floor_of(Receipt { id, key, version }: Receipt) -> Floor {
    Floor { kind: id.kind, key, origin: id.origin, version }
}

#[test]
fn a_group_that_has_missed_a_fault_wins_by_its_time() {
    for (earlier, later) in [("earlier", "later"), ("", "later"), ("earlier", "")] {
        for (is_real, group) in [(false, &[2, 3][..]), (true, &[2, 3]), (true, &[2])] {
            let mut team = met(4);
            write_at(&mut team, 0, LATEST, 0, "first");
            strike(&mut team, is_real);
            write_at(&mut team, usize::from(is_real), LATEST, 5000, earlier);
            team.group(group);
            team.restart(2);
            team.run(3);
            let receipt = write_at(&mut team, 2, LATEST, 26_000, later);
            let (call, shown) =
                (team.nodes[2].wait_replicated(team.now, receipt), team.get(2, LATEST, "key"));
            team.in_range.fill(true);
            for _ in 0..3000 {
                team.step();
                assert!(
                    group.iter().all(|node| team.get(*node, LATEST, "key") == shown),
                    "a reader went back"
                );
            }
            assert_all_read(&mut team, LATEST, later);
            assert!(team.notices[2].contains(&Notice::Replicated(call.unwrap())));
            // The copies of its value do not make the sleeper think that its own disk is old.
            team.restart(2);
            team.run(5);
            assert_eq!(epoch_of(team.write(2, LATEST, "other", b"").version), 1);
            assert_eq!(team.nodes[2].counters().values_overtaken, 0);
        }
    }
}

#[test]
fn a_sleepers_earlier_write_still_loses() {
    let mut team = met(3);
    strike(&mut team, true);
    write_at(&mut team, 2, LATEST, 1000, "earlier");
    write_at(&mut team, 0, LATEST, 2000, "later");
    assert_all_read(&mut team, LATEST, "later");
}

#[test]
fn a_held_write_loses_to_one_that_a_teammate_made_before_the_meeting() {
    let mut team = met(2);
    team.group(&[]);
    team.replace_disk(0, SimDisk::new(9));
    write_at(&mut team, 0, LATEST, 1000, "earlier");
    write_at(&mut team, 1, LATEST, 2000, "later");
    team.wall_ms += 1000;
    team.write(0, LATEST, "other", b"");
    assert_all_read(&mut team, LATEST, "later");
}

/// Node 3 gets a value and its successor. Node 4 carries only the first to the others, who have a still earlier one in a new epoch.
fn lift_first_of_two(second_writer: usize) -> (Script, Receipt) {
    let mut team = met(5);
    strike(&mut team, true);
    write_at(&mut team, 0, LATEST, 1000, "earlier");
    team.group(&[2, 3, 4]);
    team.run(3);
    write_at(&mut team, 2, LATEST, 9000, "first");
    team.group(&[2, 3]);
    let receipt = write_at(&mut team, second_writer, LATEST, 0, "second");
    team.group(&[0, 1, 4]);
    team.run(7);
    assert_eq!(team.get(1, LATEST, "key").unwrap(), b"first");
    (team, receipt)
}

#[test]
fn a_lifted_value_beats_no_successor_though_their_writers_are_away() {
    for writer in [2, 3] {
        let (mut team, _) = lift_first_of_two(writer);
        team.group(&[0, 1, 5 - writer]);
        team.run(7);
        assert_eq!(team.get(1, LATEST, "key").unwrap(), b"second");
        assert_all_read(&mut team, LATEST, "second");
    }
}

#[test]
fn floors_keep_out_a_lifted_value_that_is_earlier_than_they_are() {
    let (mut team, receipt) = lift_first_of_two(2);
    let floors = vec![floor_of(receipt)];
    let read =
        Read { kind: LATEST, keys: Keys::One("key".into()), each_origin: false, floors: floors.clone() };
    assert!(matches!(team.nodes[1].read(team.now, &read), Err(Refusal::CatchingUp(_))));
    let request = Subscribe { kinds: vec![LATEST], start: Start::Token(Token::default()), floors };
    let (subscription, _) = team.nodes[1].subscribe(team.now, request).unwrap();
    let mut events = team.drain(1, subscription);
    assert_all_read(&mut team, LATEST, "second");
    events.extend(team.drain(1, subscription));
    let theirs = events.into_iter().filter_map(|it| it.record).filter(|it| it.id.origin == NodeId(2));
    assert_eq!(theirs.map(|record| record.payload).collect::<Vec<_>>(), ["second"]);
    assert_eq!(team.nodes[1].read(team.now, &read).unwrap().records[0].payload, "second");
}

#[test]
fn a_write_in_a_new_epoch_beats_what_its_node_or_its_client_has_seen_of_a_fast_clock() {
    for is_in_range in [true, false] {
        let mut team = met(3);
        team.in_range[2] = is_in_range;
        let after = write_at(&mut team, 2, LATEST, HOUR_MS, "seen").version * u64::from(!is_in_range);
        strike(&mut team, true);
        let write = Write { kind: LATEST, key: "key".into(), payload: "reply".into(), after };
        team.nodes[1].write(team.now, TODAY_MS, vec![write]).unwrap();
        assert_all_read(&mut team, LATEST, "reply");
    }
}

#[test]
fn a_value_that_the_lost_past_has_replaced_is_not_lifted() {
    let mut team = met(3);
    team.group(&[0, 2]);
    write_at(&mut team, 2, LATEST, HOUR_MS, "replaced");
    write_at(&mut team, 0, LATEST, 1000, "reply");
    strike(&mut team, true);
    write_at(&mut team, 0, LATEST, 9000, "last");
    assert_all_read(&mut team, LATEST, "last");
}

#[test]
fn a_sleeper_wins_by_its_time_though_it_has_missed_several_faults() {
    let mut team = met(3);
    (0..5).for_each(|round| strike(&mut team, round % 2 == 0));
    write_at(&mut team, 0, LATEST, 1000, "earlier");
    write_at(&mut team, 2, LATEST, 2000, "later");
    (0..3).for_each(|node| team.restart(node));
    assert_all_read(&mut team, LATEST, "later");
}

#[test]
fn a_write_after_an_unnoticed_restore_wins_across_a_restart() {
    let mut team = met(2);
    let image = team.disks[0].snapshot();
    write_at(&mut team, 0, LATEST, HOUR_MS, "earlier");
    team.group(&[]);
    team.replace_disk(0, image);
    let receipt = write_at(&mut team, 0, LATEST, 2000, "later");
    team.restart(0);
    let call = team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    assert_all_read(&mut team, LATEST, "later");
    assert!(team.notices[0].contains(&Notice::Replicated(call)));
}

#[test]
fn a_write_after_faults_back_to_back_wins() {
    let mut team = met(3);
    (0..2).for_each(|_| strike(&mut team, true));
    write_at(&mut team, 0, LATEST, 1000, "earlier");
    team.group(&[0, 2]);
    team.replace_disk(0, SimDisk::new(9));
    team.run(7);
    write_at(&mut team, 0, LATEST, 9000, "later");
    team.restart(0);
    assert_all_read(&mut team, LATEST, "later");
}

/// Groups form and part, and write one key by right clocks. Nodes restart, and one has a fault between the team's meetings.
fn play_history(seed: u64, mut team: Script, kind: TypeId) {
    let mut rng = Pcg64::seed_from_u64(seed);
    let (mut last, mut shown) = (String::new(), [0; 4]);
    let subscribe = |team: &mut Script, node| team.subscribe(node, kind, Start::Token(Token::default())).0;
    for step in 1..=36u64 {
        team.wall_ms = TODAY_MS + step * 10_000;
        team.in_range.fill_with(|| rng.random_bool(0.5));
        let node = rng.random_range(0..4);
        if step % 12 == 1 {
            let disk = if rng.random() { SimDisk::new(step) } else { team.disks[node].copy_files() };
            team.replace_disk(node, disk);
            shown[node] = 0;
        } else if rng.random_bool(0.2) {
            team.restart_process(node);
        }
        if rng.random_bool(0.5) {
            last = if kind == LATEST && rng.random_bool(0.25) { String::new() } else { step.to_string() };
            write_at(&mut team, node, kind, step * 10_000, &last);
        }
        for _ in 0..rng.random_range(0..1000) {
            team.step();
            for (node, shown) in shown.iter_mut().enumerate() {
                let read = Read { kind, keys: Keys::One("key".into()), each_origin: false, floors: vec![] };
                for record in team.nodes[node].read(team.now, &read).into_iter().flat_map(|it| it.records) {
                    let written: u64 = str::from_utf8(&record.payload).unwrap().parse().unwrap();
                    assert!(
                        written >= *shown,
                        "seed {seed}, step {step}: node {node} went back to {written}"
                    );
                    *shown = written;
                }
            }
        }
        if step % 12 == 0 {
            println!("seed {seed}, step {step}");
            assert_all_read(&mut team, kind, &last);
            let subscription = subscribe(&mut team, node);
            let records = team.drain(node, subscription).into_iter().filter_map(|event| event.record);
            assert_eq!(records.max_by_key(|it| it.version).map(|it| it.payload).unwrap_or_default(), last);
        }
    }
}

#[test]
fn with_right_clocks_the_last_write_wins_and_no_reader_goes_back() {
    (0..12).for_each(|seed| play_history(seed, met(4), LATEST));
}

fn met_with_urgent_type(size: usize) -> (Script, TypeId) {
    let mut team = met(size);
    let kind = team.add_urgent_type(Policy::Latest, Duration::from_secs(3600));
    team.run(7);
    (team, kind)
}

#[test]
fn the_same_holds_for_time_sensitive_values() {
    for seed in 0..12 {
        let (team, kind) = met_with_urgent_type(4);
        play_history(seed, team, kind);
    }
}

#[test]
fn a_time_sensitive_write_that_has_missed_a_fault_wins_by_its_time() {
    for is_held in [false, true] {
        let (mut team, kind) = met_with_urgent_type(4);
        strike(&mut team, true);
        if is_held {
            team.group(&[]);
            team.replace_disk(0, SimDisk::new(10));
        }
        write_at(&mut team, 0, kind, 20_000, "earlier");
        team.group(&[2, 3]);
        write_at(&mut team, 2, kind, 30_000, "later");
        team.wall_ms += 10_000;
        assert_all_read(&mut team, kind, "later");
        (0..4).for_each(|node| team.restart_process(node));
        assert_all_read(&mut team, kind, "later");
        write_at(&mut team, 1, kind, 0, "reply");
        assert_all_read(&mut team, kind, "reply");
    }
}

#[test]
fn a_quick_restart_gives_a_time_sensitive_write_no_lead() {
    let (mut team, kind) = met_with_urgent_type(2);
    team.group(&[]);
    write_at(&mut team, 0, LATEST, 60_000, "commit");
    team.restart_process(0);
    write_at(&mut team, 0, kind, 61_000, "earlier");
    write_at(&mut team, 1, kind, 62_000, "later");
    assert_all_read(&mut team, kind, "later");
}

#[test]
fn the_later_time_sensitive_write_wins_after_a_clock_has_been_a_day_ahead() {
    for sleeps in [false, true] {
        let (mut team, kind) = met_with_urgent_type(3);
        let glitch = Write { kind, key: "other".into(), payload: "".into(), after: 0 };
        team.nodes[2].write(team.now, TODAY_MS + 24 * HOUR_MS, vec![glitch]).unwrap();
        team.run(5);
        team.group(&[]);
        let asleep = team.disks[1].snapshot();
        team.run(60);
        (0..10).for_each(|_| drop(team.write(0, kind, "other", b"")));
        write_at(&mut team, 0, kind, 65_000, "earlier");
        team.run(5);
        team.wall_ms += 6000;
        if sleeps {
            team.replace_disk(1, asleep);
        }
        write_at(&mut team, 1, kind, 71_000, "later");
        assert_all_read(&mut team, kind, "later");
    }
}

#[test]
#[should_panic(expected = "on node 0")]
fn a_lost_reply_keeps_down_a_value_whose_clock_has_been_put_right_since() {
    let mut team = met(4);
    team.group(&[0, 2, 3]);
    write_at(&mut team, 2, LATEST, HOUR_MS, "replaced");
    team.group(&[0, 3]);
    write_at(&mut team, 0, LATEST, 1000, "reply");
    strike(&mut team, true);
    write_at(&mut team, 0, LATEST, 9000, "last");
    team.group(&[0, 1, 2]);
    team.run(7);
    assert_all_read(&mut team, LATEST, "last");
}

#[test]
#[should_panic(expected = "on node 0")]
fn a_write_that_has_missed_a_fault_wins_though_its_own_node_has_one_next() {
    let mut team = met(4);
    strike(&mut team, true);
    write_at(&mut team, 0, LATEST, 1000, "earlier");
    team.group(&[2, 3]);
    write_at(&mut team, 2, LATEST, 2000, "later");
    team.replace_disk(2, team.disks[2].copy_files());
    team.run(7);
    assert_all_read(&mut team, LATEST, "later");
}
