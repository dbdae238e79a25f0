//! A new disk's first versions are below those of its node's past.

use rille_core::{Keys, Notice, Start, Token};
use rille_log::SimDisk;

use super::*;
use crate::team::records;

/// Node 0 has written "old", which all have seen.
fn with_a_past(broadcast: bool, policy: Policy) -> (Script, TypeId) {
    let (mut team, kind) = team(3, broadcast, policy, 600);
    team.wall_ms = 1_000_000;
    team.write(0, kind, "old", b"old");
    team.run(1);
    (team, kind)
}

/// Leaves node 0 alone, with a new disk and a clock that is behind.
fn lose_disk(team: &mut Script) {
    team.group(&[]);
    team.run(5);
    team.wall_ms = 1;
    team.replace_disk(0, SimDisk::new(9));
    team.run(1);
}

fn meet(team: &mut Script, nodes: &[usize]) {
    team.group(nodes);
    team.run(6);
}

/// The payloads after a token, which moves past them.
fn read_on(team: &mut Script, node: usize, kind: TypeId, token: &mut Token) -> Vec<Option<Vec<u8>>> {
    let (subscription, start) = team.subscribe(node, kind, Start::Token(token.clone()));
    *token = start;
    let events = team.drain(node, subscription);
    team.nodes[node].unsubscribe(subscription);
    events.iter().for_each(|event| token.advance(event));
    events.into_iter().filter_map(|event| event.record).map(|record| Some(record.payload.into())).collect()
}

/// A token that has read "old" on `reader`. Node 1 has restarted since, and so knows nothing of that.
fn token_of_the_past(broadcast: bool, reader: usize) -> (Script, TypeId, Token) {
    let ((mut team, kind), mut token) = (with_a_past(broadcast, Policy::All), Token::default());
    assert_eq!(read_on(&mut team, reader, kind, &mut token), records(["old"]));
    lose_disk(&mut team);
    team.restart(1);
    team.run(1);
    team.write(0, kind, "", b"first");
    (team, kind, token)
}

#[test]
fn a_token_gets_the_records_that_came_while_its_reader_was_away() {
    for (broadcast, is_written_before_start) in [(false, false), (true, false), (true, true)] {
        let (mut team, kind, mut token) = token_of_the_past(broadcast, 1);
        if is_written_before_start {
            team.run(1);
            team.restart(1);
        }
        meet(&mut team, &[0, 1]);
        meet(&mut team, &[]);
        assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first"]));
        assert_eq!(read_on(&mut team, 1, kind, &mut token), []);
    }
}

#[test]
fn a_token_of_another_node_gets_a_new_disks_records() {
    let (mut team, kind, mut token) = token_of_the_past(true, 2);
    meet(&mut team, &[0, 1]);
    let (open, _) = team.subscribe(1, kind, Start::Token(token.clone()));
    let mut events = team.drain(1, open);
    team.write(0, kind, "", b"second");
    team.run(1);
    events.extend(team.drain(1, open));
    let payloads = events.into_iter().filter_map(|event| event.record).map(|it| Some(it.payload.to_vec()));
    assert_eq!(payloads.collect::<Vec<_>>(), records(["first", "second"]));
    assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first", "second"]));
}

#[test]
fn a_token_repeats_no_earlier_boot_on_any_node() {
    let ((mut team, kind), mut token) = (with_a_past(true, Policy::All), Token::default());
    team.group(&[0, 1]);
    team.restart(0);
    team.write(0, kind, "", b"new");
    team.run(5);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["old", "new"]));
    for node in [1, 2, 2, 1] {
        assert_eq!(read_on(&mut team, node, kind, &mut token), [], "{node}");
    }
}

#[test]
fn a_token_that_has_read_a_low_version_does_not_get_the_past_again() {
    let (mut team, kind, mut token) = token_of_the_past(true, 1);
    meet(&mut team, &[1, 2]);
    team.restart(2);
    meet(&mut team, &[0, 2]);
    meet(&mut team, &[1, 2]);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first"]));
    assert_eq!(read_on(&mut team, 1, kind, &mut token), []);
}

#[test]
fn a_token_gets_a_new_disks_record_if_both_nodes_restart_before_they_meet() {
    let (mut team, kind, mut token) = token_of_the_past(true, 1);
    team.run(1);
    team.restart_process(0);
    team.restart(1);
    meet(&mut team, &[0, 1]);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first"]), "the record is skipped");
}

fn payloads(team: &mut Script, node: usize, kind: TypeId) -> Vec<Option<Vec<u8>>> {
    read_on(team, node, kind, &mut Token::default())
}

#[test]
fn a_new_disks_survivors_come_with_the_records_that_follow_them() {
    // Node 2 has restarted, and may get them under their low versions first.
    for (broadcast, is_met_early) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut team, kind) = with_a_past(broadcast, Policy::All);
        lose_disk(&mut team);
        team.restart(2);
        team.write(0, kind, "", b"first");
        team.restart_process(0);
        team.write(0, kind, "", b"second");
        if is_met_early {
            meet(&mut team, &[0, 2]);
        }
        meet(&mut team, &[0, 1]);
        assert_eq!(payloads(&mut team, 1, kind), records(["old", "first", "second"]), "{broadcast}");
        meet(&mut team, &[0, 2]);
        for node in [0, 2] {
            assert_eq!(
                payloads(&mut team, node, kind),
                records(["old", "first", "second"]),
                "{broadcast} {node}"
            );
        }
    }
}

#[test]
fn a_value_that_has_survived_beats_the_past_of_its_key() {
    for (broadcast, is_met_early) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut team, kind) = with_a_past(broadcast, Policy::Latest);
        lose_disk(&mut team);
        team.restart(2);
        team.write(0, kind, "old", b"new");
        if is_met_early {
            meet(&mut team, &[0, 2]);
        }
        team.restart_process(0);
        team.group(&[0, 1, 2]);
        for _ in 0..600 {
            team.step();
            assert_eq!(team.get(0, kind, "old").unwrap(), b"new", "{broadcast} {is_met_early}");
        }
        for node in 0..3 {
            let values = team.read(node, kind, Keys::One("old".into()));
            assert!(values.records[0].payload == b"new"[..] && values.in_step, "{broadcast} {node}");
        }
    }
}

#[test]
fn the_past_does_not_come_back_in_place_of_a_value_that_a_power_cut_has_taken() {
    let (mut team, kind) = with_a_past(true, Policy::Latest);
    lose_disk(&mut team);
    team.write(0, kind, "old", b"new");
    team.restart(0);
    meet(&mut team, &[0, 1, 2]);
    let values = team.read(0, kind, Keys::One("old".into()));
    assert!(values.records.is_empty() && !values.in_step);
}

#[test]
fn a_value_does_not_go_above_the_teammates_that_has_replaced_it() {
    for (broadcast, restarts) in [(false, false), (true, false), (true, true)] {
        let (mut team, kind) = with_a_past(broadcast, Policy::Latest);
        lose_disk(&mut team);
        team.restart(2);
        team.write(0, kind, "drill", b"go");
        team.write(0, kind, "light", b"on");
        meet(&mut team, &[0, 2]);
        team.write(2, kind, "drill", b"stop");
        team.run(1);
        if restarts {
            team.restart_process(0);
        }
        meet(&mut team, &[0, 1]);
        meet(&mut team, &[0, 1, 2]);
        for node in 0..3 {
            let values = team.read(node, kind, Keys::One("drill".into()));
            assert!(values.records[0].payload == b"stop"[..] && values.in_step, "{broadcast} {node}");
            assert_eq!(team.get(node, kind, "light").unwrap(), b"on");
        }
    }
}

#[test]
fn the_survivors_of_a_backup_that_went_unnoticed_stay_below_later_writes() {
    let (mut team, kind) = with_a_past(true, Policy::Latest);
    let backup = team.disks[0].snapshot();
    team.wall_ms += 60_000;
    team.write(0, kind, "old", b"new");
    team.run(1);
    team.disks[0] = backup;
    for _ in 0..2 {
        team.restart_process(0);
        team.run(5);
        assert_eq!(team.get(1, kind, "old").unwrap(), b"new");
    }
}

#[test]
fn a_value_does_not_go_above_a_successor_that_its_origin_has_not_heard_of() {
    let (mut team, kind) = with_a_past(true, Policy::Latest);
    lose_disk(&mut team);
    team.restart(2);
    team.write(0, kind, "drill", b"go");
    meet(&mut team, &[0, 2]);
    team.group(&[]);
    team.write(2, kind, "drill", b"stop");
    team.wall_ms += 60_000;
    team.write(0, kind, "light", b"on");
    meet(&mut team, &[0, 1]);
    meet(&mut team, &[0, 1, 2]);
    assert_eq!(team.get(2, kind, "drill").unwrap(), b"stop", "the replaced value wins");
}

#[test]
fn a_token_that_has_read_only_low_versions_repeats_no_records_after_a_restart() {
    let (mut team, kind, mut token) = token_of_the_past(true, 1);
    meet(&mut team, &[0, 1]);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), records(["first"]));
    team.restart(1);
    meet(&mut team, &[1, 2]);
    assert_eq!(read_on(&mut team, 1, kind, &mut token), [], "a record is repeated");
}

#[test]
fn a_new_disks_records_outlive_restarts() {
    for broadcast in [false, true] {
        let (mut team, kind) = with_a_past(broadcast, Policy::All);
        let mut tokens = [(); 3].map(|()| Token::default());
        lose_disk(&mut team);
        team.write(0, kind, "", b"first");
        team.write(0, kind, "", b"second");
        meet(&mut team, &[0, 1]);
        team.write(0, kind, "", b"third");
        team.run(1);
        for (node, token) in tokens.iter_mut().enumerate() {
            read_on(&mut team, node, kind, token);
        }
        team.group(&[]);
        for _ in 0..2 {
            team.restart_process(0);
            team.run(1);
        }
        team.write(0, kind, "", b"fourth");
        let all = records(["first", "second", "third", "fourth"]);
        assert_eq!(
            read_on(&mut team, 0, kind, &mut Token::default()),
            [&records(["old"]), &all[..]].concat()
        );
        meet(&mut team, &[0, 2]);
        assert_eq!(read_on(&mut team, 2, kind, &mut tokens[2]), all);
        meet(&mut team, &[0, 1, 2]);
        for node in [0, 1] {
            assert_eq!(read_on(&mut team, node, kind, &mut tokens[node]), records(["fourth"]), "{node}");
        }
    }
}

#[test]
fn values_that_were_written_again_outlive_restarts_under_their_new_versions() {
    for broadcast in [false, true] {
        let (mut team, kind) = with_a_past(broadcast, Policy::Latest);
        let value = |team: &mut Script, node, key: &str| {
            let values = team.read(node, kind, Keys::One(key.into())).records;
            values.first().map(|value| (value.payload.clone(), value.version))
        };
        lose_disk(&mut team);
        team.write(0, kind, "old", b"new");
        team.write(0, kind, "light", b"off");
        meet(&mut team, &[0, 1]);
        team.write(0, kind, "light", b"on");
        team.run(1);
        let shown = ["old", "light"].map(|key| value(&mut team, 1, key));
        assert_eq!(shown.clone().map(|value| value.unwrap().0), [&b"new"[..], b"on"]);
        team.group(&[]);
        for _ in 0..2 {
            team.restart_process(0);
            team.run(1);
        }
        meet(&mut team, &[0, 2]);
        for node in [0, 2] {
            assert_eq!(["old", "light"].map(|key| value(&mut team, node, key)), shown, "{node}");
        }
    }
}

#[test]
fn no_crash_of_a_busy_writer_that_passes_its_past_loses_or_reorders_a_record() {
    for policy in [Policy::All, Policy::Latest] {
        for steps in 30..70 {
            let (mut team, kind) = with_a_past(true, policy);
            lose_disk(&mut team);
            team.slow_commits = true;
            team.group(&[0, 1]);
            let mut saved = 0;
            for number in 0..steps {
                team.call_write(0, kind, &[("old", &[number])]).unwrap();
                team.step();
                saved += team.notices[0].drain(..).filter(|it| matches!(it, Notice::Saved(..))).count() as u8;
            }
            team.group(&[]);
            for _ in 0..2 {
                team.restart_process(0);
                team.run(1);
            }
            meet(&mut team, &[0, 2]);
            for node in [0, 2] {
                let got = read_on(&mut team, node, kind, &mut Token::default()).into_iter().flatten();
                let got: Vec<_> = got.filter(|payload| payload != b"old").flatten().collect();
                let end = got.last().map_or(0, |last| last + 1);
                assert!(end >= saved, "{policy:?} {steps} {node}: {got:?} of {saved}");
                assert!(
                    policy == Policy::Latest || got.iter().copied().eq(0..end),
                    "{steps} {node}: {got:?}"
                );
            }
        }
    }
}

#[test]
fn a_restart_does_not_write_a_value_again_above_its_successor() {
    let (mut team, kind) = with_a_past(true, Policy::Latest);
    let pose = team.add_urgent_type(Policy::Latest, Duration::from_secs(2));
    team.run(3);
    team.replace_disk(2, SimDisk::new(8));
    team.run(10);
    team.write(0, pose, "", b"old");
    team.run(1);
    lose_disk(&mut team);
    team.write(0, kind, "gate", b"go");
    team.write(0, pose, "", b"here");
    meet(&mut team, &[0, 1, 2]);
    team.run(10);
    team.group(&[1, 2]);
    team.write(1, kind, "gate", b"stop");
    team.run(2);
    team.restart_process(0);
    team.write(0, pose, "", b"there");
    meet(&mut team, &[0, 1, 2]);
    for node in 0..3 {
        assert_eq!(team.get(node, kind, "gate").unwrap(), b"stop", "{node}");
    }
}

#[test]
fn a_new_disks_survivors_do_not_follow_a_record_of_a_later_boot() {
    let (mut team, kind) = team(4, true, Policy::All, 600);
    team.wall_ms = 1_000_000;
    team.group(&[0, 1, 3]);
    team.write(0, kind, "", b"0");
    team.run(1);
    lose_disk(&mut team);
    team.write(0, kind, "", b"1");
    team.write(0, kind, "", b"2");
    team.restart_process(0);
    team.write(0, kind, "", b"3");
    for nodes in [[0, 2], [1, 2], [0, 3]] {
        meet(&mut team, &nodes);
    }
    team.restart_process(0);
    meet(&mut team, &[0, 1]);
    let got: Vec<_> = read_on(&mut team, 1, kind, &mut Token::default()).into_iter().flatten().collect();
    assert!(got.is_sorted_by(|first, next| first < next) && got.contains(&b"3".to_vec()), "{got:?}");
}

/// Has node 0 write a value in each step while it is told of its past, and crash `rest` steps after the last write.
/// Returns whether its value is then below the last receipt.
fn is_below_receipt_after_crash(rest: usize) -> bool {
    let (mut team, kind) = with_a_past(true, Policy::Latest);
    lose_disk(&mut team);
    team.slow_commits = true;
    team.group(&[0, 1]);
    for number in 0..60 {
        team.call_write(0, kind, &[("old", &[number]), ("light", &[number])]).unwrap();
        team.step();
    }
    (0..rest).for_each(|_| team.step());
    let receipts = team.notices[0].iter().rev().find_map(|notice| match notice {
        Notice::Saved(_, receipts) => Some(receipts.clone()),
        _ => None,
    });
    team.group(&[]);
    team.restart_process(0);
    let values = team.read(0, kind, Keys::One("light".into())).records;
    values.first().map(|value| value.version) < Some(receipts.unwrap()[1].version)
}

#[test]
fn no_crash_of_a_new_disk_lowers_a_version() {
    for rest in 0..6 {
        assert!(!is_below_receipt_after_crash(rest), "{rest}");
    }
}

#[test]
fn no_gap_comes_between_the_records_of_a_new_disks_first_two_boots() {
    let (mut team, kind) = with_a_past(true, Policy::All);
    lose_disk(&mut team);
    team.write(0, kind, "", b"first");
    team.restart_process(0);
    team.write(0, kind, "", b"second");
    meet(&mut team, &[0, 1]);
    let events = team.history(1, kind);
    assert!(events.contains(&Some(b"first".to_vec())));
    assert!(events.ends_with(&records(["first", "second"])), "a gap stands for nothing");
}

#[test]
fn a_new_disks_value_reaches_teammates_that_have_only_floors_of_its_past() {
    for broadcast in [false, true] {
        let (mut team, kind) = with_a_past(broadcast, Policy::Latest);
        lose_disk(&mut team);
        [1, 2].into_iter().for_each(|node| team.restart(node));
        team.write(0, kind, "old", b"new");
        meet(&mut team, &[0, 1, 2]);
        assert_eq!([0, 1, 2].map(|node| team.get(node, kind, "old")), [(); 3].map(|()| Some(b"new".into())));
    }
}

#[test]
fn no_teammate_is_shown_a_value_that_is_then_written_again() {
    for (broadcast, seed) in [false, true].into_iter().flat_map(|on| (0..10).map(move |seed| (on, seed))) {
        let (mut team, kind) = with_a_past(broadcast, Policy::Latest);
        let subscriptions = [1, 2].map(|node| team.subscribe(node, kind, Start::Now).0);
        lose_disk(&mut team);
        team.slow_commits = true;
        team.group(&[0, 1, 2]);
        let mut shown = [Vec::new(), Vec::new()];
        for number in 0..150 {
            team.call_write(0, kind, &[(&format!("key {}", number % 20), &[number])]).unwrap();
            team.run_lossy(10, 40, seed * 1000 + u64::from(number));
            (0..2).for_each(|at| shown[at].extend(team.drain(at + 1, subscriptions[at])));
        }
        for events in shown {
            let mut numbers: Vec<_> =
                events.iter().map(|it| it.record.as_ref().unwrap().payload[0]).collect();
            numbers.sort_unstable();
            assert!(
                numbers.len() >= 20 && numbers.is_sorted_by(|a, b| a < b),
                "{broadcast} {seed}: {numbers:?}"
            );
            let past = rille_types::version_at(0, 1_000_000);
            assert!(events.iter().all(|it| it.record.as_ref().unwrap().version > past));
        }
    }
}

#[test]
fn one_fault_starts_one_epoch() {
    let (mut team, kind) = with_a_past(true, Policy::Latest);
    lose_disk(&mut team);
    meet(&mut team, &[0, 1, 2]);
    let versions = [kind, crate::team::LATEST].map(|kind| team.write(0, kind, "key", b"").version);
    assert_eq!(versions.map(|version| version / rille_types::VERSIONS_PER_EPOCH), [1, 1]);
}

/// That is outside the conditions under which versions rise.
#[test]
fn a_value_follows_an_expired_one_though_its_node_has_lost_two_disks_before_the_team_met() {
    let (mut team, kind) = team(3, true, Policy::Latest, 12);
    let (subscription, _) = team.subscribe(1, kind, Start::Token(Token::default()));
    let mut given = Vec::new();
    for (teammate, wall_ms, payload) in [(1, 1_000_000, "old"), (2, 1, "new")] {
        team.group(&[]);
        team.run(30);
        team.wall_ms = wall_ms;
        team.replace_disk(0, SimDisk::new(9));
        team.write(0, kind, "mode", payload.as_bytes());
        meet(&mut team, &[0, teammate]);
        given.extend(team.drain(1, subscription));
    }
    team.group(&[0, 1, 2]);
    team.run(3);
    given.extend(team.drain(1, subscription));
    let given = Vec::from_iter(given.into_iter().map(|event| event.record.map(|it| it.payload.to_vec())));
    // An open subscription may keep its floor.
    assert!(given == records(["old", "new"]) || given == records(["old"]), "{given:?}");
    assert_eq!(team.history(1, kind), records(["new"]));
    (0..3).for_each(|node| assert_eq!(team.get(node, kind, "mode"), Some(b"new".into()), "{node}"));
    team.write(0, kind, "mode", b"next");
    team.run(1);
    let next = team.drain(1, subscription).pop().and_then(|event| event.record).expect("the next write");
    assert_eq!(next.payload, b"next"[..]);
}
